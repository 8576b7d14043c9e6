//! Values that need longer than their link stays up.

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Reply, Shape, Traffic, command};

use crate::data::{Crates, noise, run_all};
use crate::start;

const SHIP: &str = "field-1";
const DEPOT: &str = "core-1";
/// What [`noise`] compresses to.
const NOISE_SHARE: f64 = 0.75;

async fn shows(cluster: &Cluster, cell: &str, read: &Command, expected: &str) -> Result<()> {
    let reply = cluster.connect_local(cell).await?.call(read.clone()).await?;
    ensure!(reply == Reply::bulk(expected), "{cell} lacks the value");
    Ok(())
}

/// Writes in the dark, and then cuts a link of 2 Mbit/s each time that a third of the value has crossed.
async fn cross_in_spells(from: &str, to: &str, writes: Vec<Command>, read: Command) -> Result<()> {
    let cluster = start(1, 1).await?;
    cluster.relay.isolate(SHIP, Cut::Reset);
    run_all(&cluster, from, writes).await?;
    let small = Crates { count: 1000, size_bytes: 10 };
    small.write(&cluster, from).await?;
    let value = cluster.connect_local(from).await?.show(read.clone()).await?;
    let value_bytes = (value.len() as f64 * NOISE_SHARE) as u64;
    cluster.relay.shape(SHIP, Shape { bytes_per_second: Some(250e3), ..Shape::default() });
    let total = |traffic: Traffic| traffic.sent_bytes + traffic.received_bytes;
    let bytes_before = total(cluster.relay.traffic(SHIP));
    let carried_bytes = || total(cluster.relay.traffic(SHIP)) - bytes_before;

    while shows(&cluster, to, &read, &value).await.is_err() {
        let limit_bytes = carried_bytes() + value_bytes / 3;
        cluster.relay.heal();
        let is_due =
            || async { if carried_bytes() < limit_bytes { shows(&cluster, to, &read, &value).await } else { Ok(()) } };
        cluster.wait_for("more bytes to cross", is_due).await?;
        cluster.relay.isolate(SHIP, Cut::Reset);
        small.wait_for_all(&cluster, to).await?;
        ensure!(carried_bytes() < value_bytes * 6 / 5, "{} bytes crossed for {value_bytes}", carried_bytes());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_resumes_after_cuts_either_way_and_small_writes_pass_it() -> Result<()> {
    let cross =
        |from, to| cross_in_spells(from, to, vec![command!["SET", "photo", noise(0, 3_000_000)]], "GET photo".into());
    tokio::try_join!(cross(SHIP, DEPOT), cross(DEPOT, SHIP)).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn so_does_a_document_of_many_edits() -> Result<()> {
    let edit = |index| command!["JSON.SET", "log", format!("$.day{index}"), format!("\"{}\"", noise(index, 30_000))];
    let writes = || std::iter::once("JSON.SET log $ {}".into()).chain((0..100).map(edit)).collect();
    let cross = |from, to| cross_in_spells(from, to, writes(), "JSON.GET log".into());
    tokio::try_join!(cross(SHIP, DEPOT), cross(DEPOT, SHIP)).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_byte_appended_in_the_dark_costs_little_after_restarts_and_through_a_home() -> Result<()> {
    let cluster = start(1, 2).await?;
    let (value, read) = (noise(0, 20_000_000), Command::from("GET log"));
    cluster.run(SHIP, command!["SET", "log", &value]).await?;
    cluster.wait_for("the value", || shows(&cluster, "field-2", &read, &value)).await?;
    cluster.wait_until_caught_up().await?;
    for cell in [SHIP, "field-2"] {
        cluster.relay.isolate(cell, Cut::Reset);
    }
    run_all(&cluster, SHIP, ["APPEND log a".into(), "SETRANGE log 5000000 b".into()]).await?;
    for cell in cluster.names() {
        cluster.kill(&cell).await?;
        cluster.serve(&cell).await?;
    }
    let bytes_before = cluster.relay.traffic(DEPOT);
    cluster.relay.heal();
    let value = format!("{}b{}a", &value[..5_000_000], &value[5_000_001..]);
    cluster.wait_for("the change", || shows(&cluster, "field-2", &read, &value)).await?;
    let Traffic { sent_bytes, received_bytes } = cluster.relay.traffic(DEPOT);
    let bytes = sent_bytes + received_bytes - bytes_before.sent_bytes - bytes_before.received_bytes;
    ensure!(bytes < 200_000, "{bytes} bytes crossed two links");
    Ok(())
}
