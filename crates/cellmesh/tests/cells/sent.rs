//! `MESH SENT` and `MESH UNSENT` over real lines, and with real courier files and backups.

use std::time::{Duration, Instant};

use anyhow::Result;
use cellmesh_harness::{CellPlan, Cluster, Cut, Shape, command};

use crate::data::{noise, run_all, run_when_ready};
use crate::operations::courier;
use crate::plan;

const DEPOT: &str = "core-1";
const THIN: Shape = Shape { bytes_per_second: Some(100e3), round_trip: Duration::from_millis(100) };
const PROMISED: Duration = Duration::from_secs(5);

/// The ship is dark, and has a minute of photos for its line.
async fn ship_with_photos() -> Result<Cluster> {
    let cluster = Cluster::start(plan(1, 0).with(CellPlan::field("ship", ["{east}", "{stock}"]))).await?;
    cluster.change_map(DEPOT, "MESH PRIORITY {stock} 10").await?;
    cluster.wait_for_reply("ship", "SET {east}old 1", "OK").await?;
    cluster.wait_until_caught_up().await?;
    cluster.wait_for_reply("ship", "MESH SENT {east}old", "[1]").await?;
    cluster.relay.isolate("ship", Cut::Reset);
    run_all(&cluster, "ship", (0..80).map(|it| command!["SET", format!("{{east}}photo:{it}"), noise(it, 100_000)]))
        .await?;
    cluster.relay.shape("ship", THIN);
    Ok(cluster)
}

async fn unsent_count(cluster: &Cluster) -> Result<usize> {
    let page: serde_json::Value = serde_json::from_str(&cluster.run("ship", "MESH UNSENT 0").await?)?;
    assert_eq!((&page["cursor"], &page["complete"]), (&"0".into(), &true.into()));
    Ok(page["keys"].as_array().map_or(0, Vec::len))
}

#[tokio::test(flavor = "multi_thread")]
async fn an_order_is_sent_soon_after_it_has_merged_whether_it_passed_the_backlog_or_went_by_courier() -> Result<()> {
    let (cluster, drive) = (ship_with_photos().await?, tempfile::tempdir()?);
    cluster.run("ship", "SET {stock}order urgent").await?;
    assert_eq!(cluster.run("ship", "MESH SENT {stock}order {east}old {west}any").await?, "[0, 1, nil]");
    cluster.relay.heal();
    let mut depot = cluster.connect_local(DEPOT).await?;
    while depot.show("EXISTS {stock}order").await? == "0" {
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let merged = Instant::now();
    cluster.wait_for_reply("ship", "MESH SENT {stock}order", "[1]").await?;
    assert!(merged.elapsed() < PROMISED, "{:?}", merged.elapsed());
    assert!(unsent_count(&cluster).await? > 40);

    let file = drive.path().join("file").display().to_string();
    courier(&cluster, "ship", &["pack", &file]).await?;
    courier(&cluster, DEPOT, &["unpack", &file]).await?;
    let merged = Instant::now();
    while unsent_count(&cluster).await? > 0 {
        assert!(merged.elapsed() < PROMISED, "{} keys are still unsent", unsent_count(&cluster).await?);
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dark_ship_hears_by_courier_and_keeps_its_answers_through_a_crash_and_a_restore() -> Result<()> {
    const ASKED: &str = "MESH SENT {east}photo:1 {east}old {east}photo:2 {east}later";
    let (cluster, drive) = (ship_with_photos().await?, tempfile::tempdir()?);
    let [out, back] = ["out", "back"].map(|name| drive.path().join(name).display().to_string());
    cluster.run("ship", "DEL {east}old").await?;
    courier(&cluster, "ship", &["pack", &out]).await?;
    courier(&cluster, DEPOT, &["unpack", &out]).await?;
    run_all(&cluster, "ship", [command!["DEL", "{east}photo:2"], command!["SET", "{east}later", 1]]).await?;
    assert_eq!(cluster.run("ship", ASKED).await?, "[0, 0, 0, 0]");
    courier(&cluster, DEPOT, &["pack", &back, "--for", "ship"]).await?;
    courier(&cluster, "ship", &["unpack", &back]).await?;
    cluster.kill("ship").await?;
    cluster.serve("ship").await?;
    assert_eq!(run_when_ready(&cluster, "ship", ASKED).await?, "[1, 1, 0, 0]");

    let backup = cluster.back_up("ship").await?;
    cluster.restore("ship", &backup).await?;
    assert_eq!(run_when_ready(&cluster, "ship", ASKED).await?, "[1, 1, 0, 0]");
    assert_eq!(unsent_count(&cluster).await?, 2);
    cluster.relay.shape("ship", Shape::default());
    cluster.relay.heal();
    cluster.wait_for_reply("ship", ASKED, "[1, 1, 1, 1]").await
}
