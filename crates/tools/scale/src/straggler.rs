//! A ship that never catches up: its contacts are short, and it writes more between them than they carry.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, Reply, ReplyExt, Shape, command, wait_for};
use itertools::Itertools;
use rand::distr::{Alphanumeric, SampleString};
use rand::{SeedableRng, rngs::StdRng};
use serde::Deserialize;
use tokio::time::sleep;

use crate::gauges::Gauges;
use crate::homecoming::run_all;

const SHIP: &str = "ship";
const DEPOT: &str = "core-1";
const URGENT_COUNTERS: usize = 200;
const LINK: Shape = Shape { bytes_per_second: Some(50_000.0), round_trip: Duration::from_millis(600) };
const VALUE_BYTES: usize = 1000;
/// How many times what a contact carries it writes before each.
const EXCESS: usize = 3;
const LOOK_GAP: Duration = Duration::from_millis(100);
const PATIENCE: Duration = Duration::from_secs(600);

#[derive(clap::Args)]
pub struct Straggler {
    /// How many contacts it has
    #[arg(long, default_value_t = 40)]
    contacts: usize,
    /// How long each lasts, at 400 kbit/s and 600 ms
    #[arg(long, default_value_t = 15)]
    contact_seconds: u64,
    /// How long it is dark between them
    #[arg(long, default_value_t = 10)]
    dark_seconds: u64,
}

#[derive(Deserialize)]
struct KeyInfo {
    metadata_bytes: u64,
}

impl Straggler {
    pub fn plan(program: &std::path::Path) -> ClusterPlan {
        let serve_arguments = ["--threads=1", "--memory=192MiB"].map(String::from).into();
        ClusterPlan { serve_arguments, ..ClusterPlan::new(program, 3, 0) }
            .with(CellPlan::field(SHIP, ["{urgent}", "{bulk}"]))
    }

    pub async fn measure(&self, cluster: &Cluster) -> Result<()> {
        cluster.change_map(DEPOT, "MESH PRIORITY {urgent} 1").await?;
        cluster.wait_until_caught_up().await?;
        cluster.relay.shape(SHIP, LINK);
        let contact = Duration::from_secs(self.contact_seconds);
        let carried_bytes = LINK.bytes_per_second.expect("it has a cap") * contact.as_secs_f64();
        let values_per_contact = EXCESS * carried_bytes as usize / VALUE_BYTES;
        println!(
            "contact | s until current | kB unsent | B of knowledge: ship | depot | B of a counter's metadata | MB: ship | depot"
        );
        for number in 1..=self.contacts {
            cluster.relay.isolate(SHIP, Cut::BlackHole);
            let new = (number - 1) * values_per_contact..number * values_per_contact;
            run_all(cluster, SHIP, new.map(|index| command!["SET", bulk_key(index), bulk_value(index)])).await?;
            for cell in [SHIP, DEPOT] {
                run_all(cluster, cell, (0..URGENT_COUNTERS).map(|index| command!["INCR", urgent_key(index)])).await?;
            }
            sleep(Duration::from_secs(self.dark_seconds)).await;
            let unsent_bytes = Gauges::of(cluster, SHIP).await?.backlog_bytes;

            cluster.relay.rejoin(SHIP);
            let began_at = Instant::now();
            while !is_current(cluster, 2 * number).await? {
                ensure!(began_at.elapsed() < contact, "the urgent tag was not current after contact {number}");
                sleep(LOOK_GAP).await;
            }
            print!("{number} | {:.1} | {} | ", began_at.elapsed().as_secs_f64(), unsent_bytes / 1000);
            sleep(contact.saturating_sub(began_at.elapsed())).await;
            report_metadata(cluster).await?;
        }
        cluster.relay.shape(SHIP, Shape::default());
        wait_for("the rest to merge", PATIENCE, || check_bulk(cluster, self.contacts * values_per_contact)).await?;
        println!("on a link with no cap, every cell came to have every value");
        Ok(())
    }
}

/// Whether every cell stores this total in every urgent counter.
async fn is_current(cluster: &Cluster, total: usize) -> Result<bool> {
    let reads = (0..URGENT_COUNTERS).map(|index| command!["GET", urgent_key(index)]).collect_vec();
    let mut replies = Vec::new();
    for cell in cluster.names() {
        replies.extend(cluster.connect_local(&cell).await?.pipeline(&reads).await?);
    }
    Ok(replies.iter().all(|reply| *reply == Reply::bulk(total.to_string())))
}

async fn report_metadata(cluster: &Cluster) -> Result<()> {
    let (ship, depot) = (Gauges::of(cluster, SHIP).await?, Gauges::of(cluster, DEPOT).await?);
    let info: KeyInfo = cluster.connect(DEPOT).await?.run(command!["MESH", "KEYINFO", urgent_key(0)]).await?.json()?;
    let [at_ship, at_depot] = [&ship, &depot].map(|cell| cell.memory_bytes / 1_000_000);
    println!("{} | {} | {} | {at_ship} | {at_depot}", ship.knowledge_bytes, depot.knowledge_bytes, info.metadata_bytes);
    Ok(())
}

async fn check_bulk(cluster: &Cluster, count: usize) -> Result<()> {
    for cell in cluster.names() {
        let mut client = cluster.connect_local(&cell).await?;
        for page in (0..count).collect_vec().chunks(1000) {
            let replies =
                client.pipeline(&page.iter().map(|index| command!["GET", bulk_key(*index)]).collect_vec()).await?;
            let wrong = page.iter().zip(replies).find(|(index, reply)| *reply != Reply::bulk(bulk_value(**index)));
            ensure!(wrong.is_none(), "{cell} has {wrong:?}");
        }
    }
    Ok(())
}

fn urgent_key(index: usize) -> String {
    format!("{{urgent}}:{index}")
}

fn bulk_key(index: usize) -> String {
    format!("{{bulk}}:{index}")
}

fn bulk_value(index: usize) -> String {
    Alphanumeric.sample_string(&mut StdRng::seed_from_u64(index as u64), VALUE_BYTES)
}
