//! The fleet shows its trouble, and replaces its lost voters.

use std::fs;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, ReplyExt, Shape, command, wait_for};
use serde_json::{Value, json};

use crate::bad_disks::give_disk;
use crate::data::{Crates, placement};
use crate::fleet::{fleet, row_of};
use crate::{plan, start};

/// What the fields are promised in.
const AGE_MAX: Duration = Duration::from_secs(30);

async fn status(cluster: &Cluster, cell: &str) -> Result<Value> {
    cluster.connect(cell).await?.run("MESH STATUS").await?.json()
}

fn has_fields(object: &Value, fields: &Value) -> Result<()> {
    let differing = fields.as_object().into_iter().flatten().find(|(name, value)| object.get(name) != Some(value));
    differing.map_or(Ok(()), |(name, _)| anyhow::bail!("{name} is {} in {object}", object[name]))
}

async fn status_says(cluster: &Cluster, cell: &str, fields: Value) -> Result<()> {
    let says = || async { has_fields(&status(cluster, cell).await?, &fields) };
    wait_for(&format!("{cell} to say {fields}"), AGE_MAX, says).await
}

async fn row_says(cluster: &Cluster, asked: &str, cell: &str, is_right: impl Fn(&Value) -> bool) -> Result<()> {
    let says = || async {
        let row = row_of(cluster, asked, cell).await?.context("it has no row")?;
        ensure!(is_right(&row), "{row}");
        Ok(())
    };
    wait_for(&format!("the row of {cell} at {asked}"), AGE_MAX, says).await
}

/// The cell says so in time, and a change bears it out.
async fn map_can_change(cluster: &Cluster, cell: &str, expected: bool) -> Result<()> {
    status_says(cluster, cell, json!({"map_can_change": expected})).await?;
    let reply =
        cluster.connect(cell).await?.show(command!["MESH", "PRIORITY", "{probe}", rand::random::<u16>()]).await?;
    ensure!((reply == "OK") == expected, "a change at {cell} gets {reply}");
    status_says(cluster, cell, json!({"map_can_change": expected})).await
}

async fn wait_for_voters(cluster: &Cluster, asked: &str, numbers: [usize; 5]) -> Result<()> {
    let are_these = || async {
        let voters = fleet(cluster, asked).await?.into_iter().filter(|row| row["voter"] == true);
        let voters = Vec::from_iter(voters.map(|mut row| row["name"].take()));
        ensure!(voters == numbers.map(|number| format!("core-{number}")), "they are {voters:?}");
        Ok(())
    };
    cluster.wait_for("the voters", are_these).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_voters_of_a_lost_zone_are_replaced_with_its_copies_and_may_return() -> Result<()> {
    let mut plan = ClusterPlan { environment: vec![("CELLMESH_PLANT".into(), "early-loss".into())], ..plan(8, 0) };
    plan.cells.iter_mut().zip("aabbbccc".chars()).for_each(|(cell, zone)| cell.zone = Some(zone.into()));
    let cluster = Cluster::start(plan).await?;
    wait_for_voters(&cluster, "core-8", [1, 2, 3, 4, 6]).await?;
    cluster.run("core-8", "SET kept 1").await?;
    cluster.wait_for_reply_everywhere("GET kept", "1").await?;
    cluster.kill("core-1").await?;
    cluster.relay.isolate("core-2", Cut::BlackHole);
    wait_for_voters(&cluster, "core-8", [3, 4, 5, 6, 7]).await?;
    let is_mended = || async { has_fields(&status(&cluster, "core-8").await?, &json!({"slots_short_of_copies": 0})) };
    cluster.wait_for("the copies", is_mended).await?;
    status_says(&cluster, "core-2", json!({"voter": true, "map_can_change": false})).await?;

    // Without heirs, a voter that restarts would now wait for the lost ones.
    for cell in ["core-3", "core-4", "core-6"] {
        cluster.stop(cell).await?;
        cluster.serve(cell).await?;
        map_can_change(&cluster, cell, true).await?;
    }
    cluster.change_map("core-8", "MESH BALANCE OFF").await?;
    cluster.relay.heal();
    cluster.serve("core-1").await?;
    for cell in ["core-1", "core-2"] {
        status_says(&cluster, cell, json!({"voter": false})).await?;
        map_can_change(&cluster, cell, true).await?;
    }
    cluster.change_map("core-8", "MESH BALANCE ON").await?;
    let voters = fleet(&cluster, "core-8").await?.into_iter().filter(|row| row["voter"] == true).count();
    assert_eq!((voters, cluster.run("core-1", "GET kept").await?), (5, "1".into()));
    cluster.kill("core-3").await?;
    row_says(&cluster, "core-8", "core-3", |row| row["voter"] == false).await?;
    row_says(&cluster, "core-8", "core-1", |row| row["voter"] == true).await?;
    map_can_change(&cluster, "core-1", true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn map_can_change_goes_by_links_and_by_voters_that_wait_at_their_start() -> Result<()> {
    let cluster = start(3, 1).await?;
    status_says(&cluster, "field-1", json!({"voter": false, "map_can_change": null, "slots_short_of_copies": null}))
        .await?;
    status_says(&cluster, "core-1", json!({"voter": true, "map_can_change": true, "slots_short_of_copies": 0})).await?;
    cluster.relay.isolate("core-3", Cut::BlackHole);
    status_says(&cluster, "core-3", json!({"map_can_change": false, "slots_short_of_copies": 12})).await?;
    status_says(&cluster, "core-1", json!({"slots_short_of_copies": 12})).await?;
    map_can_change(&cluster, "core-1", true).await?;

    // Two of three voters are linked, but one of them must first hear the third.
    cluster.stop("core-2").await?;
    cluster.serve("core-2").await?;
    row_says(&cluster, "core-1", "core-2", |row| row["state"] == "linked").await?;
    tokio::try_join!(map_can_change(&cluster, "core-1", false), map_can_change(&cluster, "core-2", false))?;
    cluster.relay.heal();
    for cell in ["core-1", "core-2", "core-3"] {
        status_says(&cluster, cell, json!({"map_can_change": true, "slots_short_of_copies": 0})).await?;
    }
    map_can_change(&cluster, "core-2", true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_map_cannot_change_once_most_voters_have_no_byte_free() -> Result<()> {
    let cluster = Cluster::provision(plan(3, 0)).await?;
    let disks = [give_disk(&cluster, "core-2", 96).await?, give_disk(&cluster, "core-3", 96).await?];
    cluster.serve_all().await?;
    // The next change would show them up, so none may be due.
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    disks.iter().for_each(|(_, filler)| _ = fs::write(filler, vec![0; 96 << 20]));
    map_can_change(&cluster, "core-1", false).await.context("the full voters still count")?;
    disks.iter().try_for_each(|(_, filler)| fs::remove_file(filler))?;
    map_can_change(&cluster, "core-1", true).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_core_shows_a_trucks_disk_as_last_heard_and_nothing_of_one_that_was_never_heard() -> Result<()> {
    let cluster = Cluster::provision(plan(2, 2)).await?;
    let (_disk, filler) = give_disk(&cluster, "field-1", 96).await?;
    ["core-1", "core-2", "field-1"].into_iter().try_for_each(|cell| cluster.spawn(cell))?;
    cluster.wait_until_caught_up().await?;
    let unheard = json!({"voter": false, "writable": null, "disk_free_bytes": null, "stalled_seconds": 0});
    row_says(&cluster, "core-1", "field-2", |row| has_fields(row, &unheard).is_ok()).await?;
    row_says(&cluster, "field-1", "core-1", |row| row["writable"] == true && row["voter"] == true).await?;
    let is_shown = async |asked: &str, writable: bool| {
        let own = status(&cluster, "field-1").await?["disk_free_bytes"].as_u64().context("no figure")?;
        let is_near = |row: &Value| row["disk_free_bytes"].as_u64().is_some_and(|it| it.abs_diff(own) < 3 << 20);
        row_says(&cluster, asked, "field-1", |row| is_near(row) && row["writable"] == writable).await
    };
    is_shown("core-2", true).await?;
    fs::write(&filler, vec![0; 68 << 20])?;
    is_shown("core-1", true).await?;

    _ = fs::write(&filler, vec![0; 93 << 20]);
    let refuses = || async {
        ensure!(cluster.connect("field-1").await?.call("SET probe 1").await?.error_code() == Some("MISCONF"));
        Ok(())
    };
    cluster.wait_for("the disk to be full", refuses).await?;
    status_says(&cluster, "field-1", json!({"writable": false})).await?;
    for asked in ["field-1", "core-1", "core-2"] {
        is_shown(asked, false).await?;
    }
    cluster.relay.isolate("field-1", Cut::Reset);
    row_says(&cluster, "core-1", "field-1", |row| row["state"] == "dark").await?;
    cluster.kill("core-2").await?;
    cluster.stop("core-1").await?;
    cluster.serve("core-1").await?;
    is_shown("core-1", false).await?;
    fs::remove_file(&filler)?;
    cluster.relay.heal();
    is_shown("core-1", true).await
}

async fn stalls_until(
    cluster: &Cluster,
    asked: &str,
    cell: &str,
    remedy: impl AsyncFnOnce() -> Result<()>,
) -> Result<()> {
    let is_stalled = |row: &Value| row["stalled_seconds"].as_u64() > Some(0) && row["unsent_writes"] == true;
    row_says(cluster, asked, cell, is_stalled).await?;
    row_says(cluster, cell, cell, is_stalled).await?;
    remedy().await?;
    row_says(cluster, asked, cell, |row| row["stalled_seconds"] == 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_is_stalled_by_its_quota_and_by_the_loss_of_its_home_but_not_by_a_thin_line() -> Result<()> {
    let plan = ClusterPlan { copies: Some(1), ..plan(2, 0) }.with(CellPlan::field("ship", ["{crates}"]));
    let cluster = Cluster::start(plan).await?;
    let (_, homes, others) = placement(&cluster, "{crates}").await?;
    cluster.relay.shape("ship", Shape { bytes_per_second: Some(20e3), round_trip: Duration::from_millis(100) });
    Crates { count: 2, size_bytes: 1_000_000 }.write(&cluster, "ship").await?;
    for _ in 0..15 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(status(&cluster, "ship").await?["stalled_seconds"], 0);
    }
    row_says(&cluster, &others[0], "ship", |row| row["unsent_writes"] == true && row["stalled_seconds"] == 0).await?;
    cluster.relay.shape("ship", Shape::default());
    cluster.wait_until_caught_up().await?;

    cluster.change_map(&others[0], "MESH LIMIT ship DAILY 1MB").await?;
    status_says(&cluster, "ship", json!({"at_quota": true})).await?;
    cluster.run("ship", "SET {crates}late 1").await?;
    stalls_until(&cluster, &others[0], "ship", async || cluster.change_map(&others[0], "MESH LIMIT ship OFF").await)
        .await?;

    cluster.kill(&homes[0]).await?;
    cluster.run("ship", "DEL {crates}late").await?;
    stalls_until(&cluster, &others[0], "ship", async || cluster.serve(&homes[0]).await).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_and_the_truck_behind_it_are_stalled_by_a_full_home() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".into()], ..CellPlan::field("truck", ["*"]) };
    let cluster = Cluster::provision(plan(1, 1).with(truck)).await?;
    let (_disk, filler) = give_disk(&cluster, "core-1", 96).await?;
    cluster.serve_all().await?;
    cluster.relay.separate("truck", "core-1", Cut::Reset);
    _ = fs::write(&filler, vec![0; 93 << 20]);
    Crates { count: 40, size_bytes: 100_000 }.write(&cluster, "truck").await?;
    row_says(&cluster, "core-1", "field-1", |row| row["stalled_seconds"].as_u64() > Some(0)).await?;
    stalls_until(&cluster, "core-1", "truck", async || Ok(fs::remove_file(&filler)?)).await?;
    row_says(&cluster, "core-1", "field-1", |row| row["stalled_seconds"] == 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_truck_whose_writes_have_arrived_is_not_stalled_with_its_ship() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".into()], ..CellPlan::field("truck", ["{truck}"]) };
    let cluster = Cluster::provision(plan(1, 1).with(truck)).await?;
    let (_disk, filler) = give_disk(&cluster, "core-1", 96).await?;
    cluster.serve_all().await?;
    cluster.relay.separate("truck", "core-1", Cut::Reset);
    cluster.run("truck", "SET {truck}early 1").await?;
    cluster.wait_for_reply("truck", "MESH SENT {truck}early", "[1]").await?;
    _ = fs::write(&filler, vec![0; 93 << 20]);
    Crates { count: 40, size_bytes: 100_000 }.write(&cluster, "field-1").await?;
    row_says(&cluster, "truck", "field-1", |row| row["stalled_seconds"].as_u64() > Some(0)).await?;
    for _ in 0..12 {
        tokio::time::sleep(Duration::from_secs(1)).await;
        assert_eq!(status(&cluster, "truck").await?["stalled_seconds"], 0);
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_truck_is_stalled_by_its_ships_quota() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["field-1".into()], ..CellPlan::field("truck", ["{truck}"]) };
    let cluster = Cluster::start(plan(1, 1).with(truck)).await?;
    cluster.relay.separate("truck", "core-1", Cut::Reset);
    Crates { count: 2, size_bytes: 1_000_000 }.write(&cluster, "field-1").await?;
    cluster.change_map("core-1", "MESH LIMIT field-1 DAILY 1MB").await?;
    status_says(&cluster, "field-1", json!({"at_quota": true})).await?;
    cluster.run("truck", "SET {truck}late 1").await?;
    stalls_until(&cluster, "core-1", "truck", async || cluster.change_map("core-1", "MESH LIMIT field-1 OFF").await)
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_ship_is_stalled_while_its_only_linked_home_has_a_disk_that_the_map_lacks() -> Result<()> {
    let cluster = start(3, 1).await?;
    for cell in ["core-1", "core-2", "core-3"] {
        cluster.kill(cell).await?;
    }
    cluster.wipe("core-1")?;
    cluster.spawn("core-1")?;
    row_says(&cluster, "field-1", "core-1", |row| row["disk_replaced"] == true).await?;
    cluster.run("field-1", "SET late 1").await?;
    let return_of_voters = async || ["core-2", "core-3"].into_iter().try_for_each(|cell| cluster.spawn(cell));
    stalls_until(&cluster, "core-1", "field-1", return_of_voters).await
}
