//! A transaction whose disk is lost in mid-upload is whole, absent, or reported.

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Command, Cut, Shape, command, render};
use itertools::Itertools;

use crate::data::{Crates, noise, placement, run_all, run_when_ready};
use crate::leaving::{SLOW, wait_for_loss_at};
use crate::{plan, start};

const TRANSFERS: usize = 1000;

fn sides(tag: &str, index: usize) -> [String; 2] {
    ["from", "to"].map(|side| format!("{tag}{side}:{index}"))
}

/// Has the cell make transfers in the dark, and kills it when `core-1` has a part of them.
pub async fn kill_in_mid_upload(cluster: &Cluster, cell: &str, tag: &str) -> Result<()> {
    cluster.relay.isolate(cell, Cut::Reset);
    let transfer = |index| -> [Command; 4] {
        let [from, to] = sides(tag, index).map(|key| command!["SET", key, noise(index, 2500)]);
        ["MULTI".into(), from, to, "EXEC".into()]
    };
    run_all(cluster, cell, (0..TRANSFERS).flat_map(transfer)).await?;
    cluster.relay.shape(cell, SLOW);
    cluster.relay.heal();
    let has_some = || async {
        ensure!(cluster.connect_local("core-1").await?.show("DBSIZE").await? != "0");
        Ok(())
    };
    cluster.wait_for("the upload to begin", has_some).await?;
    cluster.kill(cell).await?;
    cluster.relay.shape(cell, Shape::default());
    Ok(())
}

async fn replace_disk(cluster: &Cluster, cell: &str) -> Result<()> {
    cluster.wipe(cell)?;
    cluster.relay.heal();
    cluster.serve(cell).await?;
    cluster.wait_until_caught_up().await
}

/// The keys that are missing of the transfers that `core-1` has one side of.
async fn missing_sides(cluster: &Cluster, tag: &str) -> Result<Vec<String>> {
    let keys = (0..TRANSFERS).flat_map(|index| sides(tag, index)).collect_vec();
    let reads = keys.iter().map(|key| command!["EXISTS", key]).collect_vec();
    let exist = cluster.connect("core-1").await?.pipeline(&reads).await?.iter().map(|n| render(n) == "1").collect_vec();
    ensure!(exist.contains(&true) && exist.contains(&false), "the disk was not lost in mid-upload");
    let torn = keys.into_iter().zip(exist).tuples().filter(|((_, has_from), (_, has_to))| has_from != has_to);
    Ok(torn.map(|((from, has_from), (to, _))| if has_from { to } else { from }).collect())
}

#[tokio::test(flavor = "multi_thread")]
async fn each_transaction_is_whole_or_absent_in_one_slot_across_slots_and_at_a_depot() -> Result<()> {
    for (cell, tag, has_synced_before) in
        [("field-1", "{bank}", false), ("field-1", "{bank}", true), ("field-1", "", true), ("core-2", "{bank}", true)]
    {
        let cluster = start(3, 1).await?;
        if has_synced_before {
            run_all(&cluster, "core-1", ["SET {bank}opened 1".into(), "DEL {bank}opened".into()]).await?;
            cluster.wait_until_caught_up().await?;
        }
        kill_in_mid_upload(&cluster, cell, tag).await?;
        replace_disk(&cluster, cell).await?;
        assert_eq!(missing_sides(&cluster, tag).await?, [""; 0], "{cell} '{tag}'");
    }
    Ok(())
}

/// A depot sends each slot to the first of its homes, so the parts of these cross different links.
#[tokio::test(flavor = "multi_thread")]
async fn each_transaction_across_a_depots_slots_is_whole_absent_or_reported() -> Result<()> {
    let cluster = start(3, 0).await?;
    kill_in_mid_upload(&cluster, "core-2", "").await?;
    replace_disk(&cluster, "core-2").await?;
    for key in missing_sides(&cluster, "").await? {
        wait_for_loss_at(&cluster, "core-2", &["core-1", "core-2"], &key).await?;
    }
    Ok(())
}

/// The depot is a home too, and is told what the others are waiting for. Its own copy must not count.
#[tokio::test(flavor = "multi_thread")]
async fn a_depots_loss_is_reported_though_it_had_heard_of_its_own_backlog() -> Result<()> {
    let (cluster, crates) = (start(3, 0).await?, Crates { count: 2000, size_bytes: 5000 });
    cluster.relay.shape("core-2", SLOW);
    crates.write(&cluster, "core-2").await?;
    let has_heard = || async {
        ensure!(cluster.run("core-2", "MESH FLEET").await?.contains(r#""unsent_writes":true"#));
        Ok(())
    };
    cluster.wait_for("the depot to hear of its backlog", has_heard).await?;
    cluster.kill("core-2").await?;
    cluster.relay.shape("core-2", Shape::default());
    replace_disk(&cluster, "core-2").await?;
    wait_for_loss_at(&cluster, "core-2", &["core-1", "core-2", "core-3"], &Crates::key(0)).await
}

/// A key that this cell is not a home of, in a cluster whose slots have two homes each.
async fn key_elsewhere(cluster: &Cluster, cell: &str) -> Result<String> {
    for key in (0..100).map(|number| format!("far:{number}")) {
        if !placement(cluster, &key).await?.1.iter().any(|home| home == cell) {
            return Ok(key);
        }
    }
    anyhow::bail!("{cell} is a home of everything")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_is_reported_if_only_one_of_its_slots_was_in_reach() -> Result<()> {
    for (is_by_neighbor, restarts) in [(false, false), (false, true), (true, false), (true, true)] {
        let ship = CellPlan { neighbors: vec!["truck".into()], ..CellPlan::field("field-1", ["*"]) };
        let cells = plan(3, 0).with(ship).with(CellPlan::field("truck", ["{near}"]));
        let cluster = Cluster::start(ClusterPlan { copies: Some(2), ..cells }).await?;
        cluster.change_map("core-1", "MESH BALANCE OFF").await?;
        cluster.wait_until_caught_up().await?;
        let receiver = if is_by_neighbor { "truck".into() } else { placement(&cluster, "{near}").await?.1.remove(0) };
        let far = if is_by_neighbor { "far".into() } else { key_elsewhere(&cluster, &receiver).await? };
        let others = cluster.names().into_iter().filter(|cell| ![&*receiver, "field-1"].contains(&&**cell));
        for cell in others {
            cluster.relay.bar_dials(&receiver, &cell);
            cluster.relay.separate("field-1", &cell, Cut::Reset);
        }
        if is_by_neighbor {
            cluster
                .names_in(cellmesh_harness::Tier::Core)
                .iter()
                .for_each(|core| cluster.relay.separate("truck", core, Cut::Reset));
        }
        cluster.run("field-1", "SET {near}linked 1").await?;
        cluster.wait_for_reply(&receiver, "GET {near}linked", "1").await?;

        if restarts {
            cluster.relay.separate("field-1", &receiver, Cut::Reset);
        }
        cluster.run("field-1", command!["MSET", "{near}from", 1, &far, 1]).await?;
        if restarts {
            cluster.kill("field-1").await?;
            cluster.serve("field-1").await?;
            run_when_ready(&cluster, "field-1", "EXISTS {near}from").await?;
            cluster.relay.reunite("field-1", &receiver);
        }
        cluster.wait_for_reply(&receiver, "GET {near}from", "1").await?;
        cluster.kill("field-1").await?;
        replace_disk(&cluster, "field-1").await?;
        assert_eq!(cluster.run("core-1", command!["EXISTS", "{near}from", &far]).await?, "1");
        wait_for_loss_at(&cluster, "field-1", &["core-1", "core-2", "core-3"], &far).await?;
    }
    Ok(())
}
