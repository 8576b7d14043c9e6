//! What a cell costs as the cluster grows.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Tier};
use futures_util::future::try_join_all;
use tokio::time::sleep;

use crate::counters::Counters;
use crate::gauges::{Gauges, rises, spread};

/// Long enough for spare links to close, and for freed memory to go back to the kernel.
const SETTLING: Duration = Duration::from_secs(90);
const IDLING: Duration = Duration::from_secs(60);
const LOADING: Duration = Duration::from_secs(15);
const POLL_GAP: Duration = Duration::from_millis(250);
const SECONDS_PER_DAY: f64 = 86_400.0;
const MEGABYTE: f64 = 1e6;

pub async fn measure(cluster: &Cluster) -> Result<()> {
    println!("a map change reached every cell in {:.2} s", spread_a_change(cluster).await?.as_secs_f64());
    sleep(SETTLING).await;
    let tiers = [Tier::Core, Tier::Field];
    let before = try_join_all(tiers.map(|tier| Gauges::of_tier(cluster, tier))).await?;
    sleep(IDLING).await;
    println!("idle, as mean / most of a cell:");
    for (tier, before) in tiers.into_iter().zip(before) {
        let after = Gauges::of_tier(cluster, tier).await?;
        let per_second = |gauge| rises(&before, &after, gauge).into_iter().map(|rise| rise / IDLING.as_secs_f64());
        let bytes = per_second(|cell| (cell.link_bytes_sent + cell.link_bytes_received) as f64);
        let rows = [
            ("links", spread(after.iter().map(|cell| cell.link_count() as f64))),
            ("MB of memory", spread(after.iter().map(|cell| cell.memory_bytes as f64 / MEGABYTE))),
            ("MB a day on its links", spread(bytes.map(|bytes| bytes * SECONDS_PER_DAY / MEGABYTE))),
            ("% of a core", spread(per_second(|cell| cell.cpu_seconds).map(|share| share * 100.0))),
        ];
        for (what, (mean, most)) in rows {
            println!("  {tier:?}: {mean:.2} / {most:.2} {what}");
        }
    }
    Ok(())
}

async fn spread_a_change(cluster: &Cluster) -> Result<Duration> {
    let names = cluster.names();
    let clients = try_join_all(names.iter().map(|cell| cluster.connect(cell))).await?;
    let started = Instant::now();
    cluster.change_map("core-1", "MESH PRIORITY {stock} 1").await?;
    let version = cluster.connect("core-1").await?.status().await?.map_version;
    let waits = clients.into_iter().map(|mut client| async move {
        while client.status().await?.map_version < version {
            ensure!(started.elapsed() < IDLING, "a cell never heard of version {version}");
            sleep(POLL_GAP).await;
        }
        Ok(())
    });
    try_join_all(waits).await?;
    Ok(started.elapsed())
}

/// On one machine the cells share its cores, so this stands in for throughput per cell.
pub async fn cost(cluster: &Cluster, rate: u32) -> Result<()> {
    let load = Counters::start(cluster, rate).await?;
    sleep(LOADING / 3).await;
    load.take_latencies();
    let before = Gauges::of_tier(cluster, Tier::Core).await?;
    sleep(LOADING).await;
    let cpu_seconds: f64 =
        rises(&before, &Gauges::of_tier(cluster, Tier::Core).await?, |cell| cell.cpu_seconds).iter().sum();
    let latencies = load.take_latencies();
    let microseconds = cpu_seconds * 1e6 / latencies.count as f64;
    println!("{} requests took {microseconds:.1} us of CPU each; p99 {:.1} ms", latencies.count, latencies.p99_ms);
    load.finish(cluster).await
}
