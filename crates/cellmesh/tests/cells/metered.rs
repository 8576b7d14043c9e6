//! An operator limits what a ship's line carries.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, Command, Shape};
use serde_json::{Value, json};

use crate::plan;

async fn start(depots: usize) -> Result<Cluster> {
    Cluster::start(plan(depots, 0).with(CellPlan::field("ship", ["{stock}", "{photos}"]))).await
}

fn set_noise(key: &str, bytes: usize) -> Command {
    Command::from("SET").with(key).with(Vec::from_iter(std::iter::repeat_with(rand::random::<u8>).take(bytes)))
}

async fn reply(cluster: &Cluster, cell: &str, command: &str) -> Result<String> {
    cluster.connect(cell).await?.show(command).await
}

async fn json(cluster: &Cluster, cell: &str, command: &str) -> Result<Value> {
    Ok(serde_json::from_str(&cluster.run(cell, command).await?)?)
}

async fn limit(cluster: &Cluster, words: &str) -> Result<()> {
    cluster.run("core-1", &*format!("MESH LIMIT ship {words}")).await?;
    cluster.wait_for_reply("ship", "MESH LIMIT ship", &cluster.run("core-1", "MESH LIMIT ship").await?).await
}

async fn wait_for_limit(cluster: &Cluster, reached: Value) -> Result<()> {
    let is_shown = || async {
        let fleet = json(cluster, "core-1", "MESH FLEET").await?;
        let ship = fleet.as_array().and_then(|rows| rows.last()).context("no rows")?;
        ensure!(ship["at_limit"] == reached, "{ship}");
        Ok(())
    };
    cluster.wait_for("the fleet to show the ship's limit", is_shown).await
}

#[tokio::test(flavor = "multi_thread")]
async fn limits_are_set_one_by_one_and_bad_ones_change_nothing() -> Result<()> {
    let cluster = start(1).await?;
    limit(&cluster, "RATE 400kbit DAILY 500MB").await?;
    cluster.run("ship", "MESH LIMIT ship MINPRIORITY -3 DAILY OFF").await?;
    let bad = ["core-1 RATE 1MB", "boat OFF", "ship RATE 400k", "ship RATE 0", "ship DAILY 9", "ship RATE 1MB DAILY"];
    for words in bad {
        let refusal = reply(&cluster, "core-1", &format!("MESH LIMIT {words}")).await?;
        assert!(refusal.contains("ERR"), "{words}: {refusal}");
    }
    let set = json!({"bytes_per_second": 50_000, "daily_bytes": null, "min_priority": -3, "knowledge_entries": null});
    assert_eq!(json(&cluster, "core-1", "MESH LIMIT ship").await?, set);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rate_holds_for_all_of_a_ships_links_together_and_for_forwarded_bytes_too() -> Result<()> {
    const RATE: f64 = 200_000.0;
    let cluster = start(5).await?;
    let keys = Vec::from_iter((0..12).map(|number| format!("far-{number}")));
    for key in &keys {
        cluster.run("core-1", set_noise(key, 8_000)).await?;
    }
    limit(&cluster, "RATE 200kB").await?;
    let (began, before) = (Instant::now(), cluster.relay.traffic("ship"));
    cluster.run("ship", set_noise("{photos}up", 1_000_000)).await?;
    cluster.run("core-1", set_noise("{photos}down", 1_000_000)).await?;
    let forward = async |key: &String| {
        let mut client = cluster.connect("ship").await?;
        while began.elapsed() < Duration::from_secs(20) {
            client.pipeline(&[Command::from("GET").with(key), set_noise(key, 8_000)]).await?;
        }
        anyhow::Ok(())
    };
    futures_util::future::try_join_all(keys.iter().map(forward)).await?;
    let (carried, seconds) = (cluster.relay.traffic("ship").since(before), began.elapsed().as_secs_f64());
    for bytes in [carried.sent_bytes, carried.received_bytes] {
        assert!((0.4..1.2).contains(&(bytes as f64 / seconds / RATE)), "{carried:?} in {seconds:.1} s");
    }
    cluster.wait_for_reply_everywhere("EXISTS {photos}up {photos}down", "2").await
}

#[tokio::test(flavor = "multi_thread")]
async fn at_its_daily_quota_a_ship_is_dark_but_for_the_ranges_of_a_priority() -> Result<()> {
    let cluster = start(3).await?;
    for tag in ["{stock}", "{orders}"] {
        cluster.change_map("core-1", &*format!("MESH PRIORITY {tag} 5")).await?;
    }
    limit(&cluster, "RATE 500kB DAILY 500kB MINPRIORITY 5").await?;
    for number in 0..40 {
        cluster.run("ship", set_noise(&format!("{{photos}}{number}"), 100_000)).await?;
    }
    wait_for_limit(&cluster, json!("daily")).await?;
    for round in 1..=2 {
        for cell in ["ship", "core-1"] {
            cluster.run(cell, "INCR {photos}count").await?;
            cluster.run(cell, "INCR {stock}count").await?;
        }
        cluster.wait_for_reply_everywhere("GET {stock}count", &(2 * round).to_string()).await?;
        assert_eq!(cluster.run("ship", "INCR {orders}count").await?, round.to_string());
        assert!(reply(&cluster, "ship", "GET far").await?.contains("NOREPLICA"));
        if round == 1 {
            cluster.kill("ship").await?;
            cluster.serve("ship").await?;
        }
    }
    assert!(reply(&cluster, "core-1", "MESH RETIRE ship").await?.contains("FORCE"));
    for cell in ["ship", "core-1"] {
        let mut client = cluster.connect(cell).await?;
        assert_eq!(client.show("GET {photos}count").await?, "2", "at {cell}");
    }
    let carried = cluster.relay.traffic("ship");
    assert!(carried.sent_bytes + carried.received_bytes < 1_500_000, "{carried:?}");
    let counts_backlog = || async {
        let status = json(&cluster, "ship", "MESH STATUS").await?;
        ensure!(status["caught_up"] == false && status["backlog_bytes"].as_u64() > Some(1_000_000), "{status}");
        Ok(())
    };
    cluster.wait_for("the ship to count its unsent writes", counts_backlog).await?;
    let (depot, file) = (cluster.address("core-1")?, cluster.folder("export.jsonl"));
    let target = [format!("--host={}", depot.ip()), format!("--port={}", depot.port())];
    let warnings = String::from_utf8(cluster.program().arg("export").arg(file).args(target).output().await?.stderr)?;
    assert!(warnings.contains("dark cells: ship"), "{warnings}");

    limit(&cluster, "RATE 100kB DAILY 1GB").await?;
    tokio::time::sleep(Duration::from_secs(10)).await;
    for cell in ["ship", "core-1"] {
        let mut client = cluster.connect(cell).await?;
        client.run("MESH READS STRICT").await?;
        let count = client.show("GET {photos}count").await?;
        assert!(count == "4" || count.contains("BEHIND"), "{count} at {cell}");
    }
    limit(&cluster, "OFF").await?;
    wait_for_limit(&cluster, Value::Null).await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply_everywhere("GET {photos}count", "4").await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_of_a_large_value_that_a_ship_does_not_hold_ends_and_carries_it_once() -> Result<()> {
    const BYTES: usize = 2_000_000;
    let cluster = start(3).await?;
    cluster.run("core-1", set_noise("photo", BYTES)).await?;
    cluster.wait_until_caught_up().await?;
    cluster.stop("ship").await?;
    cluster.relay.shape("ship", Shape { bytes_per_second: Some(250_000.0), round_trip: Duration::from_millis(600) });
    cluster.serve("ship").await?;
    cluster.wait_until_caught_up().await?;
    let before = cluster.relay.traffic("ship");
    let read = || async { cluster.connect("ship").await?.run("GET photo").await };
    let value = cluster.wait_for("the value to cross", read).await?;
    assert!(value == cluster.connect("core-1").await?.run("GET photo").await?);
    let carried = cluster.relay.traffic("ship").since(before);
    assert!(carried.received_bytes < BYTES as u64 * 11 / 10, "{carried:?}");

    cluster.run("ship", "SETRANGE photo 1000000 retouched").await?;
    cluster.wait_until_caught_up().await?;
    assert!(read().await? == cluster.connect("core-1").await?.run("GET photo").await?);
    Ok(())
}

/// The link bytes, both ways together, of a ship that holds so many tags and returns with one write.
async fn bytes_of_a_return(tags: usize) -> Result<u64> {
    let holds = (0..tags).map(|tag| format!("{{tag-{tag}}}"));
    let cluster = Cluster::start(plan(3, 0).with(CellPlan::field("ship", holds.clone()))).await?;
    for cell in ["core-1", "ship"] {
        crate::data::run_all(&cluster, cell, holds.clone().map(|tag| format!("INCR {tag}:count").into())).await?;
    }
    cluster.wait_until_caught_up().await?;
    cluster.relay.isolate("ship", cellmesh_harness::Cut::Reset);
    cluster.run("ship", "INCR {tag-0}:count").await?;
    tokio::time::sleep(Duration::from_secs(6)).await;
    let before = cluster.relay.traffic("ship");
    cluster.relay.heal();
    cluster.wait_for_reply("core-1", "GET {tag-0}:count", "3").await?;
    tokio::time::sleep(Duration::from_secs(5)).await;
    let traffic = cluster.relay.traffic("ship").since(before);
    Ok(traffic.sent_bytes + traffic.received_bytes)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_return_with_one_write_costs_few_bytes_for_each_tag_that_the_ship_holds() -> Result<()> {
    let (one, many) = tokio::try_join!(bytes_of_a_return(1), bytes_of_a_return(301))?;
    assert!(many < one + 300 * 350, "{one} bytes with one tag, and {many} with 301");
    Ok(())
}
