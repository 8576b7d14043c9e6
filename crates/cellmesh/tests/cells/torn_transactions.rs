//! A disk is lost after a part of its transaction has reached another cell.

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, ReplyExt};
use itertools::Itertools;
use serde_json::Value;

use crate::data::run_when_ready;
use crate::plan;

const DEPOT: &str = "core-1";

/// Waits until a depot lists the range of this key as having lost writes of this cell.
async fn wait_until_listed(cluster: &Cluster, cell: &str, key: &str) -> Result<()> {
    let is_listed = || async {
        let mut client = cluster.connect(DEPOT).await?;
        let place: Value = client.run(format!("MESH LOCATE {key}")).await?.json()?;
        let status: Value = client.run("MESH STATUS").await?.json()?;
        let mut losses = status["lost_writes"].as_array().context("there is no list")?.iter();
        ensure!(losses.any(|loss| loss["cell"] == cell && has(loss, &place)), "no range is listed");
        Ok(())
    };
    cluster.wait_for("the lost half", is_listed).await
}

fn has(range: &Value, place: &Value) -> bool {
    (range["start"].as_str()..=range["end"].as_str()).contains(&place["position"].as_str())
}

/// The cell that has a half crashes with its link still up. Then the author's disk is lost.
async fn crash_and_lose(cluster: &Cluster, witness: &str, author: &str) -> Result<()> {
    cluster.kill(witness).await?;
    cluster.kill(author).await?;
    cluster.serve(witness).await?;
    cluster.wipe(author)?;
    cluster.relay.heal();
    cluster.serve(author).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_half_is_listed_if_the_depot_with_the_other_crashes_before_its_link_has_ended() -> Result<()> {
    let cluster = Cluster::start(ClusterPlan { copies: Some(2), ..plan(3, 0) }).await?;
    cluster.change_map(DEPOT, "MESH BALANCE OFF").await?;
    cluster.wait_until_caught_up().await?;
    let key_at = async |other: &str| {
        for key in (0..1000).map(|index| format!("k{index}")) {
            let replicas = cluster.connect(DEPOT).await?.locate(&key).await?.replicas;
            if ["core-2", other].iter().all(|home| replicas.iter().any(|it| it == home)) {
                return Ok(key);
            }
        }
        anyhow::bail!("core-2 shares no slot with {other}")
    };
    let (arrives, lost) = (key_at(DEPOT).await?, key_at("core-3").await?);
    cluster.relay.isolate("core-3", Cut::Reset);
    run_when_ready(&cluster, "core-2", &format!("MSET {arrives} 1 {lost} 1")).await?;
    cluster.wait_for_reply(DEPOT, format!("GET {arrives}").as_str(), "1").await?;
    crash_and_lose(&cluster, DEPOT, "core-2").await?;
    cluster.wait_for_reply(DEPOT, format!("MGET {arrives} {lost}").as_str(), "[1, nil]").await?;
    wait_until_listed(&cluster, "core-2", &lost).await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_lost_half_is_listed_if_the_neighbour_with_the_other_crashes_before_its_link_has_ended() -> Result<()> {
    let truck = CellPlan { neighbors: vec!["ship".into()], ..CellPlan::field("truck", ["{a}", "{b}"]) };
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{a}"])).with(truck)).await?;
    cluster.wait_until_caught_up().await?;
    ["ship", "truck"].into_iter().for_each(|cell| cluster.relay.separate(cell, DEPOT, Cut::Reset));
    run_when_ready(&cluster, "truck", "MSET {a}x 1 {b}x 1").await?;
    cluster.wait_for_reply("ship", "GET {a}x", "1").await?;
    crash_and_lose(&cluster, "ship", "truck").await?;
    cluster.wait_for_reply(DEPOT, "MGET {a}x {b}x", "[1, nil]").await?;
    wait_until_listed(&cluster, "truck", "{b}x").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_depots_transaction_whose_half_reached_only_a_ship_is_listed() -> Result<()> {
    let cluster = lose_all_but_a_ships_half(ShipFault::None).await?;
    wait_until_listed(&cluster, "core-2", "{b}x").await
}

#[tokio::test(flavor = "multi_thread")]
async fn half_a_transaction_is_listed_though_its_ship_crashes_before_the_link_ends() -> Result<()> {
    let cluster = lose_all_but_a_ships_half(ShipFault::Crash).await?;
    wait_until_listed(&cluster, "core-2", "{b}x").await
}

/// No cell then knows of the other half, and what is left has the bytes of a write to one key.
#[tokio::test(flavor = "multi_thread")]
async fn if_the_ship_is_lost_too_the_range_is_among_those_of_the_lost_disk() -> Result<()> {
    let cluster = lose_all_but_a_ships_half(ShipFault::Loss).await?;
    let mut client = cluster.connect(DEPOT).await?;
    let place: Value = client.run("MESH LOCATE {b}x").await?.json()?;
    let status: Value = client.run("MESH STATUS").await?.json()?;
    let disks = status["lost_disks"].as_array().into_iter().flatten().filter(|disk| disk["cell"] == "core-2");
    let mut ranges = disks.flat_map(|disk| disk["ranges"].as_array()).flatten();
    ensure!(ranges.any(|range| has(range, &place)), "{status}");
    Ok(())
}

#[derive(Clone, Copy, PartialEq)]
enum ShipFault {
    None,
    Crash,
    Loss,
}

async fn lose_all_but_a_ships_half(fault: ShipFault) -> Result<Cluster> {
    let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("ship", ["{a}"]))).await?;
    cluster.wait_until_caught_up().await?;
    for (cell, other) in ["core-2", "ship"].into_iter().cartesian_product([DEPOT, "core-3"]) {
        cluster.relay.separate(cell, other, Cut::Reset);
    }
    run_when_ready(&cluster, "core-2", "MSET {a}x 1 {b}x 1").await?;
    cluster.wait_for_reply("ship", "GET {a}x", "1").await?;
    if fault == ShipFault::Crash {
        cluster.kill("ship").await?;
    }
    cluster.kill("core-2").await?;
    if fault == ShipFault::Crash {
        cluster.serve("ship").await?;
    }
    cluster.wipe("core-2")?;
    cluster.relay.heal();
    if fault == ShipFault::Loss {
        cluster.wait_for_reply(DEPOT, "GET {a}x", "1").await?;
        cluster.wait_for_reply("core-3", "GET {a}x", "1").await?;
        cluster.kill("ship").await?;
        cluster.wipe("ship")?;
        cluster.serve("ship").await?;
    }
    cluster.serve("core-2").await?;
    cluster.wait_for_reply(DEPOT, "MGET {a}x {b}x", "[1, nil]").await?;
    cluster.wait_until_caught_up().await?;
    let once_lost = || async {
        let status: Value = cluster.connect(DEPOT).await?.run("MESH STATUS").await?.json()?;
        ensure!(status["lost_disks"].as_array().into_iter().flatten().any(|disk| disk["cell"] == "core-2"), "{status}");
        Ok(())
    };
    cluster.wait_for("the lost disk", once_lost).await?;
    Ok(cluster)
}

#[tokio::test(flavor = "multi_thread")]
async fn one_that_had_reached_the_other_depots_is_not() -> Result<()> {
    lose_a_depot_that_had_sent_all(false).await?;
    lose_a_depot_that_had_sent_all(true).await
}

async fn lose_a_depot_that_had_sent_all(does_ship_crash: bool) -> Result<()> {
    let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("ship", ["{a}"]))).await?;
    [DEPOT, "core-3"].into_iter().for_each(|other| cluster.relay.separate("ship", other, Cut::Reset));
    run_when_ready(&cluster, "core-2", "MSET {a}x 1 {b}x 1").await?;
    cluster.wait_for_reply("ship", "GET {a}x", "1").await?;
    cluster.wait_until_caught_up().await?;
    if does_ship_crash {
        cluster.kill("ship").await?;
    }
    cluster.kill("core-2").await?;
    cluster.wipe("core-2")?;
    cluster.relay.isolate("ship", Cut::Reset);
    if does_ship_crash {
        cluster.serve("ship").await?;
    }
    cluster.serve("core-2").await?;
    let losses = async || -> Result<Value> {
        let status: Value = cluster.connect(DEPOT).await?.run("MESH STATUS").await?.json()?;
        ensure!(status["lost_disks"][0]["cell"] == "core-2", "{status}");
        Ok(status["lost_writes"][0].clone())
    };
    cluster.wait_for("the lost disk", losses).await?;
    cluster.relay.heal();
    cluster.wait_until_caught_up().await?;
    assert_eq!(losses().await?, Value::Null);
    Ok(())
}
