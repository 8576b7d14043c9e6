//! Values that need longer than their link stays up, and values of which only a little has changed.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, Command, Cut, Shape, Traffic, command};

use crate::data::{Crates, noise, run_all};
use crate::start;

const SHIP: &str = "field-1";
const DEPOT: &str = "core-1";
/// What [`noise`] compresses to.
const NOISE_SHARE: f64 = 0.75;

fn total(traffic: Traffic) -> u64 {
    traffic.sent_bytes + traffic.received_bytes
}

async fn shows(cluster: &Cluster, cell: &str, read: &Command, expected: &str) -> Result<()> {
    let reply = cluster.connect_local(cell).await?.show(read.clone()).await?;
    ensure!(reply == expected, "{cell} lacks the value");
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
async fn a_document_of_many_edits_resumes_after_cuts() -> Result<()> {
    let edit = |index| command!["JSON.SET", "log", format!("$.day{index}"), format!("\"{}\"", noise(index, 30_000))];
    let writes = || std::iter::once("JSON.SET log $ {}".into()).chain((0..100).map(edit)).collect();
    let cross = |from, to| cross_in_spells(from, to, writes(), "JSON.GET log".into());
    tokio::try_join!(cross(SHIP, DEPOT), cross(DEPOT, SHIP)).map(drop)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_value_resumes_after_its_receiver_is_killed_or_stopped() -> Result<()> {
    const BYTES: usize = 4_000_000;
    let cluster = start(1, 1).await?;
    cluster.relay.shape(SHIP, Shape { bytes_per_second: Some(250e3), ..Shape::default() });
    let (value, value_bytes) = (noise(0, BYTES), (BYTES as f64 * NOISE_SHARE) as u64);
    cluster.run(DEPOT, command!["SET", "film", value.clone()]).await?;
    let carried_bytes = || total(cluster.relay.traffic(SHIP));
    for thirds in [1, 2] {
        let is_due = || async { (carried_bytes() > value_bytes * thirds / 3).then_some(()).context("too few") };
        cluster.wait_for("more bytes to cross", is_due).await?;
        match thirds {
            1 => cluster.kill(SHIP).await?,
            _ => ensure!(cluster.stop(SHIP).await?.success()),
        }
        cluster.serve(SHIP).await?;
    }
    cluster.wait_until_caught_up().await?;
    shows(&cluster, SHIP, &"GET film".into(), &value).await?;
    ensure!(carried_bytes() < value_bytes * 13 / 10, "{} bytes crossed for {value_bytes}", carried_bytes());
    let mut left = std::fs::read_dir(cluster.folder(SHIP).join("data"))?.flatten();
    ensure!(!left.any(|entry| entry.file_name().to_string_lossy().starts_with("arriving-")), "its pieces are left");
    Ok(())
}

/// The ship makes the first writes, and then the second in the dark. Every cell is restarted before the links return.
/// Returns the bytes on both ships' links until the other ship shows the value.
async fn bytes_for_change(first: Vec<Command>, second: Vec<Command>, read: Command) -> Result<u64> {
    let (cluster, ships) = (start(2, 2).await?, [SHIP, "field-2"]);
    let is_level = || async {
        let value = cluster.connect_local(SHIP).await?.show(read.clone()).await?;
        ensure!(value.len() > 1_000_000, "the ship shows {value}");
        shows(&cluster, "field-2", &read, &value).await
    };
    run_all(&cluster, SHIP, first).await?;
    cluster.wait_for("the first writes", is_level).await?;
    cluster.wait_until_caught_up().await?;
    ships.iter().for_each(|ship| cluster.relay.isolate(ship, Cut::Reset));
    run_all(&cluster, SHIP, second).await?;
    for cell in cluster.names() {
        cluster.kill(&cell).await?;
        cluster.serve(&cell).await?;
    }
    let total_bytes = || ships.iter().map(|ship| total(cluster.relay.traffic(ship))).sum::<u64>();
    let bytes_before = total_bytes();
    cluster.relay.heal();
    cluster.wait_for("the change", is_level).await?;
    Ok(total_bytes() - bytes_before)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_byte_appended_in_the_dark_costs_little_after_restarts_and_through_homes() -> Result<()> {
    let changes = vec!["APPEND log a".into(), "SETRANGE log 5000000 !".into()];
    let bytes = bytes_for_change(vec![command!["SET", "log", noise(0, 20_000_000)]], changes, "GET log".into()).await?;
    ensure!(bytes < 200_000, "{bytes} bytes crossed two links");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn documents_that_are_saved_whole_with_two_fields_changed_cost_little() -> Result<()> {
    const DOCUMENTS: usize = 2000;
    let keys = || (0..DOCUMENTS).map(|index| format!("shipment:{index}"));
    let save_all = |status: &'static str| {
        keys().enumerate().map(move |(index, key)| {
            let [head, tail] = [0, 1].map(|half| noise(2 * index + half, 2500));
            let text = format!(r#"{{"head":"{head}","status":"{status}","tail":"{tail}","length":{}}}"#, status.len());
            command!["JSON.SET", key, "$", text]
        })
    };
    let read = keys().fold(command!["JSON.MGET"], Command::with).with("$");
    let changes = save_all("at sea").chain(save_all("delivered")).collect();
    let bytes = bytes_for_change(save_all("new").collect(), changes, read).await?;
    let floor_bytes = 2.0 * (DOCUMENTS * 5000) as f64 * NOISE_SHARE;
    ensure!((bytes as f64) < 0.2 * floor_bytes, "{bytes} bytes crossed two links");
    Ok(())
}

/// Stops a depot cleanly just after it has taken 2 MB, and reads that at the other.
async fn stop_after_a_large_write(bytes_per_second: f64, drops_link: bool) -> Result<()> {
    let cluster = start(2, 0).await?;
    cluster.wait_until_caught_up().await?;
    cluster.relay.shape("core-1", Shape { bytes_per_second: Some(bytes_per_second), ..Shape::default() });
    assert_eq!(cluster.run("core-1", command!["SET", "photo", noise(0, 2_000_000)]).await?, "OK");
    let sent_bytes = || cluster.relay.traffic("core-1").sent_bytes;
    let halfway_bytes = sent_bytes() + 1_000_000;
    let drop_link = async {
        while drops_link && sent_bytes() < halfway_bytes {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
        if drops_link {
            cluster.relay.isolate("core-1", Cut::Reset);
            tokio::time::sleep(Duration::from_millis(200)).await;
            cluster.relay.rejoin("core-1");
        }
    };
    let (stopped, _) = tokio::join!(cluster.stop("core-1"), tokio::time::timeout(Duration::from_secs(30), drop_link));
    assert!(stopped?.success());
    let length = cluster.connect_local("core-2").await?.run("STRLEN photo").await?;
    assert_eq!(cellmesh_harness::render(&length), "2000000", "the write was not handed over");
    Ok(())
}

#[tokio::test]
async fn a_clean_stop_hands_over_a_write_that_takes_seconds_to_cross() -> Result<()> {
    stop_after_a_large_write(400_000.0, false).await
}

#[tokio::test]
async fn a_clean_stop_hands_over_a_write_though_its_link_drops_meanwhile() -> Result<()> {
    stop_after_a_large_write(400_000.0, true).await
}

#[tokio::test]
async fn a_clean_stop_hands_over_a_write_that_takes_a_minute_to_cross() -> Result<()> {
    stop_after_a_large_write(20_000.0, false).await
}
