//! `MESH FLEET`: who is linked, merging or dark, as every core cell tells it.

use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Cut, ReplyExt, Shape, Tier};
use itertools::Itertools;
use serde_json::{Value, json};

use crate::data::Crates;
use crate::leaving::at;
use crate::{output_of, plan, start};

pub async fn fleet(cluster: &Cluster, cell: &str) -> Result<Vec<Value>> {
    cluster.connect(cell).await?.run("MESH FLEET").await?.json()
}

/// Waits until all running core cells give the same fleet, in which just these cells are not linked. Returns their rows.
async fn wait_for_fleet(cluster: &Cluster, unlinked: &[(&str, &str)]) -> Result<Vec<Value>> {
    let cores =
        cluster.names_in(Tier::Core).into_iter().filter(|core| cluster.process_id(core).is_some()).collect_vec();
    cluster
        .wait_for(&format!("the core cells to agree on {unlinked:?}"), || async {
            let mut fleets = Vec::new();
            for core in &cores {
                let mut rows = fleet(cluster, core).await?;
                ensure!(rows.iter().all(|row| row["disk_free_bytes"].is_u64() || row["state"] != "linked"), "{rows:?}");
                // Other tests keep changing it, and a cell's own row has the present figure.
                rows.iter_mut().for_each(|row| row["disk_free_bytes"] = Value::Null);
                fleets.push(rows);
            }
            ensure!(fleets.iter().all_equal() && fleets[0].len() == cluster.names().len(), "{fleets:?}");
            let rows = fleets[0].iter().filter(|row| row["state"] != "linked").cloned().collect_vec();
            ensure!(
                rows.iter().map(|row| json!([row["name"], row["state"]])).eq(unlinked.iter().map(|row| json!(row))),
                "{rows:?}"
            );
            Ok(rows)
        })
        .await
}

fn now_ms() -> Result<u64> {
    Ok(SystemTime::now().duration_since(UNIX_EPOCH)?.as_millis().try_into()?)
}

#[tokio::test(flavor = "multi_thread")]
async fn every_core_cell_knows_who_is_dark_since_when_and_with_how_much_also_after_restarts() -> Result<()> {
    // Two of the core cells are no voters, and most have no link to the ship.
    let cluster = Cluster::start(plan(7, 0).with(CellPlan::field("ship", ["{crates}", "0-99"]))).await?;
    wait_for_fleet(&cluster, &[]).await?;
    let crates = Crates { count: 1000, size_bytes: 5000 };
    cluster.relay.shape("ship", Shape { bytes_per_second: Some(50e3), round_trip: Duration::ZERO });
    crates.write(&cluster, "ship").await?;
    let has_figures = || async {
        let row = wait_for_fleet(&cluster, &[("ship", "merging")]).await?.remove(0);
        ensure!(
            row["backlog_bytes"].as_u64() > Some(crates.total_bytes() / 4) && row["seconds_left"].as_u64() > Some(10)
        );
        Ok(())
    };
    cluster.wait_for("the backlog's size", has_figures).await?;

    let cut_at = now_ms()?;
    cluster.relay.isolate("ship", Cut::BlackHole);
    let dark = wait_for_fleet(&cluster, &[("ship", "dark")]).await?.remove(0);
    // It is the time of the last byte, which is long before the links are given up.
    assert!(dark["last_heard"].as_u64().context("no time")?.abs_diff(cut_at) < 4000, "{dark}");
    assert!(dark["backlog_bytes"].as_u64() > Some(crates.total_bytes() / 4) && dark["unsent_writes"] == true, "{dark}");
    assert_eq!(dark["holds"], json!(["0-99", "{crates}"]));
    let status = at(&cluster, "core-7", &["status"], output_of).await?;
    assert!(status.contains("1 dark, 7 linked") && status.contains("needs attention:\nNAME"), "{status}");
    assert_eq!(at(&cluster, "core-7", &["fleet"], output_of).await?.lines().count(), 9);

    for core in cluster.names_in(Tier::Core) {
        cluster.kill(&core).await?;
    }
    cluster.wipe("core-6")?;
    cluster.names_in(Tier::Core).iter().try_for_each(|core| cluster.spawn(core))?;
    let is_kept = || async {
        let row = wait_for_fleet(&cluster, &[("ship", "dark")]).await?.remove(0);
        ensure!(row["last_heard"] == dark["last_heard"] && row["backlog_bytes"] == dark["backlog_bytes"], "{row}");
        Ok(())
    };
    cluster.wait_for("the same ship", is_kept).await?;

    cluster.relay.shape("ship", Shape::default());
    cluster.relay.heal();
    wait_for_fleet(&cluster, &[]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_is_cut_as_soon_as_its_backlog_shows_is_dark_with_that_backlog() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.shape("field-1", Shape { bytes_per_second: Some(50e3), round_trip: Duration::ZERO });
    // The home hears of this write at once, and of the next ones with the next mark.
    cluster.run("field-1", "SET first 1").await?;
    cluster.wait_for_reply("core-1", "GET first", "1").await?;
    let crates = Crates { count: 100, size_bytes: 50_000 };
    let cut = cluster.wait_for("the backlog's size", || async {
        ensure!(fleet(&cluster, "core-1").await?[1]["backlog_bytes"].as_u64() > Some(100_000));
        cluster.relay.isolate("field-1", Cut::Reset);
        Ok(())
    });
    tokio::try_join!(crates.write(&cluster, "field-1"), cut)?;
    let dark = wait_for_fleet(&cluster, &[("field-1", "dark")]).await?.remove(0);
    assert!(dark["backlog_bytes"].as_u64() > Some(100_000) && dark["unsent_writes"] == true, "{dark}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_that_goes_dark_with_its_only_depot_is_known_as_dark() -> Result<()> {
    let cluster = start(3, 1).await?;
    cluster.relay.separate("field-1", "core-2", Cut::Reset);
    cluster.relay.separate("field-1", "core-3", Cut::Reset);
    wait_for_fleet(&cluster, &[]).await?;
    let killed_at = now_ms()?;
    cluster.kill("core-1").await?;
    let dark = wait_for_fleet(&cluster, &[("core-1", "dark"), ("field-1", "dark")]).await?;
    assert!(dark.iter().all(|row| row["last_heard"].as_u64() >= Some(killed_at - 3000)), "{dark:?}");
    cluster.change_map("core-2", "MESH RETIRE field-1 FORCE").await?;
    wait_for_fleet(&cluster, &[("core-1", "dark"), ("field-1", "retired")]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_truck_behind_a_neighbour_is_linked_for_as_long_as_that_is() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".into()], ..CellPlan::field("truck", ["*"]) };
    let cluster = Cluster::start(plan(1, 1).with(truck)).await?;
    cluster.relay.separate("truck", "core-1", Cut::Reset);
    cluster.run("truck", "SET via neighbour").await?;
    cluster.wait_for_reply("core-1", "GET via", "neighbour").await?;
    wait_for_fleet(&cluster, &[]).await?;
    cluster.relay.separate("truck", "field-1", Cut::Reset);
    wait_for_fleet(&cluster, &[("truck", "dark")]).await?;
    cluster.relay.reunite("truck", "field-1");
    wait_for_fleet(&cluster, &[]).await?;
    cluster.relay.separate("field-1", "core-1", Cut::Reset);
    wait_for_fleet(&cluster, &[("field-1", "dark"), ("truck", "dark")]).await.map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_retired_cell_says_so_in_the_dark_and_after_a_restart_until_it_is_admitted() -> Result<()> {
    let cluster = start(1, 1).await?;
    let status = async || cluster.connect("field-1").await?.run("MESH STATUS").await?.json::<Value>();
    let is_retired = async |expected: bool| {
        let status = status().await?;
        ensure!(status["retired"] == expected && !(expected && status["caught_up"] == true), "{status}");
        Ok(())
    };
    cluster.change_map("core-1", "MESH RETIRE field-1 FORCE").await?;
    cluster.wait_for("the refusal", || is_retired(true)).await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    // Its reply follows the note in the log.
    cluster.run("field-1", "SET stranded 1").await?;
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    is_retired(true).await?;
    assert_eq!(status().await?["homes_apart"], json!(["core-1"]));

    cluster.change_map("core-1", "MESH ADMIT field-1").await?;
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET stranded", "1").await?;
    is_retired(false).await?;
    cluster.run("field-1", "SET stranded 2").await?;
    cluster.relay.isolate("field-1", Cut::Reset);
    cluster.kill("field-1").await?;
    cluster.serve("field-1").await?;
    is_retired(false).await
}

pub async fn row_of(cluster: &Cluster, asked: &str, name: &str) -> Result<Option<Value>> {
    Ok(fleet(cluster, asked).await?.into_iter().find(|row| row["name"] == name))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_has_never_started_is_shut_out_until_it_is_admitted() -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.add_to_file(vec![CellPlan::field("laptop", ["{east}"]), CellPlan::core("spare")]).await?;
    cluster.run("core-1", "SET {east}patient cholera").await?;
    let mut operator = cluster.connect("field-1").await?;
    for refused in ["MESH RETIRE laptop", "MESH RETIRE {east} FORCE"] {
        assert!(operator.run(refused).await.is_err());
    }
    for cell in ["laptop", "spare"] {
        assert_eq!(
            cluster.run("field-1", format!("MESH RETIRE {cell} FORCE")).await?,
            "OK no cell of that name has joined"
        );
    }
    let printed = at(&cluster, "core-1", &["retire", "tablet", "--force"], output_of).await?;
    assert!(printed.contains("OK no cell of that name has joined"), "{printed}");
    cluster.kill("core-1").await?;
    cluster.serve("core-1").await?;
    for cell in ["laptop", "spare"] {
        cluster.serve(cell).await?;
        let is_refused = async || {
            ensure!(cluster.log(cell)?.contains(&format!("{cell} is retired")));
            Ok(())
        };
        cluster.wait_for("its refusal", is_refused).await?;
        let refuses_at_once = async || {
            let reply = cluster.connect(cell).await?.show("GET {east}patient").await?;
            assert!(!reply.contains("cholera"));
            ensure!(reply.contains("NOREPLICA"), "{reply}");
            Ok(())
        };
        cluster.wait_for("it to refuse its clients", refuses_at_once).await?;
        // A cell that has just started lists nobody.
        let row = async || row_of(&cluster, "core-1", cell).await?.context("it is not listed");
        assert_eq!(cluster.wait_for("its row", row).await?["state"], "retired");
        cluster.kill(cell).await?;
        cluster.change_map("core-1", format!("MESH ADMIT {cell}")).await?;
        assert_eq!(row_of(&cluster, "core-1", cell).await?, None);
        cluster.serve(cell).await?;
        cluster.wait_for_reply(cell, "GET {east}patient", "cholera").await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("laptop", Cut::Reset);
    assert_eq!(cluster.run("laptop", "GET {east}patient").await?, "cholera");
    let status: Value = cluster.connect("core-1").await?.run("MESH STATUS").await?.json()?;
    assert_eq!(status["lost_disks"], json!([]));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cell_that_is_cut_off_shows_its_unsent_writes_in_its_own_row() -> Result<()> {
    let cluster = start(2, 1).await?;
    for (cell, state) in [("field-1", "dark"), ("core-2", "merging")] {
        cluster.relay.isolate(cell, Cut::Reset);
        let crates = Crates { count: 20, size_bytes: 5000 };
        crates.write(&cluster, cell).await?;
        let agrees = async |is_unsent: bool| {
            let status: Value = cluster.connect(cell).await?.run("MESH STATUS").await?.json()?;
            let row = row_of(&cluster, cell, cell).await?.context("it has no row")?;
            ensure!(row["backlog_bytes"] == status["backlog_bytes"] && row["unsent_writes"] == is_unsent, "{row}");
            ensure!((row["backlog_bytes"].as_u64() > Some(crates.total_bytes() / 4)) == is_unsent, "{row}");
            ensure!(row["state"] == if is_unsent { state } else { "linked" }, "{row}");
            Ok(())
        };
        cluster.wait_for("the row to show the writes", || agrees(true)).await?;
        cluster.relay.heal();
        cluster.wait_for("the row to show none", || agrees(false)).await?;
    }
    Ok(())
}
