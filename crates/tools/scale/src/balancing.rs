//! The balancer under load.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_drill::Percentiles;
use cellmesh_harness::{CellPlan, Cluster, Command, Slot, Tier};
use itertools::Itertools;
use tokio::time::{interval, sleep};

use crate::churn::change_a_slot;
use crate::counters::Counters;
use crate::gauges::{Gauges, rises, spread};

const LOOK_GAP: Duration = Duration::from_secs(10);
const HOT_SPOT_LOOKS: u32 = 12;
const CALM: Duration = Duration::from_secs(10);
const CHANGE_GAP: Duration = Duration::from_millis(500);
const JOIN_TIME_MAX: Duration = Duration::from_secs(300);
const VALUE_BYTES: usize = 1000;
const BATCH_VALUES: usize = 2000;

async fn slots(cluster: &Cluster) -> Result<Vec<Slot>> {
    cluster.connect("core-1").await?.slots().await
}

pub async fn hot_spot(cluster: &Cluster, rate: u32) -> Result<()> {
    let load = Counters::start(cluster, rate).await?;
    let mut before = Gauges::of_tier(cluster, Tier::Core).await?;
    println!("seconds  busiest/mean  slots  map version  p99 ms  balancer");
    for look in 0..=HOT_SPOT_LOOKS {
        sleep(LOOK_GAP).await;
        load.heat();
        let after = Gauges::of_tier(cluster, Tier::Core).await?;
        let (mean, most) = spread(rises(&before, &after, |cell| cell.key_uses as f64));
        let (seconds, slot_count) = ((LOOK_GAP * look).as_secs(), slots(cluster).await?.len());
        let (Gauges { map_version, balancer, .. }, p99_ms) = (&after[0], load.take_latencies().p99_ms);
        println!("{seconds:>7}  {:>12.2}  {slot_count:>5}  {map_version:>11}  {p99_ms:>6.1}  {balancer}", most / mean);
        before = after;
    }
    load.finish(cluster).await
}

/// Stores values, starts the load, and takes its latencies while nothing moves.
async fn calm_load(cluster: &Cluster, rate: u32, values: usize) -> Result<(Counters, Percentiles)> {
    let mut client = cluster.connect("core-1").await?;
    for batch in (0..values).collect_vec().chunks(BATCH_VALUES) {
        let value = || (0..VALUE_BYTES).map(|_| rand::random()).collect::<Vec<u8>>();
        let writes = batch.iter().map(|index| Command::from("SET").with(format!("value:{index}")).with(value()));
        client.pipeline(&writes.collect_vec()).await?;
    }
    cluster.wait_until_caught_up().await?;
    let load = Counters::start(cluster, rate).await?;
    sleep(CALM / 2).await;
    load.take_latencies();
    sleep(CALM).await;
    let calm = load.take_latencies();
    Ok((load, calm))
}

fn show(Percentiles { p50_ms, p99_ms, p999_ms, max_ms, .. }: Percentiles) -> String {
    format!("p50 {p50_ms:.1}, p99 {p99_ms:.1}, p99.9 {p999_ms:.1}, most {max_ms:.1} ms")
}

pub async fn moves(cluster: &Cluster, rate: u32, values: usize) -> Result<()> {
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let (load, calm) = calm_load(cluster, rate, values).await?;
    println!("calm: {}", show(calm));
    for (is_split, name) in [(false, "moves"), (true, "splits")] {
        let (mut turns, started, mut count) = (interval(CHANGE_GAP), Instant::now(), 0);
        while started.elapsed() < LOOK_GAP {
            change_a_slot(cluster, is_split).await?;
            count += 1;
            turns.tick().await;
        }
        println!("{count} {name}: {}", show(load.take_latencies()));
    }
    load.finish(cluster).await
}

pub async fn join(cluster: &Cluster, rate: u32, values: usize) -> Result<()> {
    let (load, calm) = calm_load(cluster, rate, values).await?;
    let before = slots(cluster).await?;

    let cell_count = cluster.names_in(Tier::Core).len() + 1;
    let (name, started) = (format!("core-{cell_count}"), Instant::now());
    cluster.add(crate::direct(CellPlan::core(&name))).await?;
    // The balancer has finished when the map has stood still for a whole look.
    let (mut version, mut took, mut looks) = (0, Duration::ZERO, Vec::new());
    loop {
        sleep(LOOK_GAP).await;
        let gauges = Gauges::of(cluster, "core-1").await?;
        if std::mem::replace(&mut version, gauges.map_version) == gauges.map_version && gauges.moving_slots == 0 {
            break;
        }
        took = started.elapsed();
        looks.push(show(load.take_latencies()));
        ensure!(took < JOIN_TIME_MAX, "the moves never stop");
    }

    let width =
        |slot: &Slot| anyhow::Ok((u64::from_str_radix(&slot.end, 16)? - u64::from_str_radix(&slot.start, 16)?) as f64);
    let (mut moved, mut all) = (0.0, 0.0);
    for slot in slots(cluster).await? {
        let old_homes = before.iter().rfind(|old| old.start <= slot.start).map_or(&[][..], |old| &old.homes);
        moved += width(&slot)? * slot.homes.iter().filter(|home| !old_homes.contains(home)).count() as f64;
        all += width(&slot)? * slot.homes.len() as f64;
    }
    let stored = Gauges::of(cluster, &name).await?.stored_bytes / 1_000_000;
    println!(
        "{name} had {stored} MB within {} s; {:.2} x its fair share moved",
        took.as_secs(),
        moved / all * cell_count as f64
    );
    println!("calm: {}", show(calm));
    looks.iter().for_each(|look| println!("joining: {look}"));
    load.finish(cluster).await
}
