//! Clients that write faster than a home can merge.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Reply, ReplyExt, command};
use tokio::time::sleep;

use crate::data::{noise, run_all};
use crate::plan;

const WRITES_PER_ROUND: usize = 1000;
const WRITER: &str = "core-1";
const LIMPING: &str = "core-2";

fn key(round: usize, index: usize) -> String {
    format!("order:{round}:{index}")
}

/// Every core cell is a home of every key.
async fn start(home_count: usize) -> Result<Cluster> {
    let serve_arguments = vec!["--threads=2".to_owned(), "--memory=256MiB".to_owned()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(home_count, 0) }).await?;
    cluster.change_map(WRITER, "MESH BALANCE OFF").await?;
    Ok(cluster)
}

/// Of how many of the first `rounds` a cell lacks a sample. It fails at a wrong value.
async fn lacked_rounds(cluster: &Cluster, cell: &str, rounds: usize) -> Result<usize> {
    let samples = Vec::from_iter((0..rounds).map(|round| command!["GET", key(round, round % WRITES_PER_ROUND)]));
    let replies = cluster.connect_local(cell).await?.pipeline(&samples).await?;
    let mut lacked = 0;
    for (round, reply) in replies.into_iter().enumerate() {
        match reply.accepted()? {
            Reply::Null => lacked += 1,
            value => ensure!(value == Reply::Bulk(noise(round % WRITES_PER_ROUND, 100).into()), "{cell} has {value:?}"),
        }
    }
    Ok(lacked)
}

/// Writes without pause while one home runs for a tenth of the time. No write may be refused.
///
/// Returns the rounds that were written, and how many of them `watched` lacked at the end.
async fn flood(cluster: &Cluster, watched: &str) -> Result<(usize, usize)> {
    let (rounds, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let write = async {
        while !is_done.load(Relaxed) {
            let round = rounds.load(Relaxed);
            let set = |index| command!["SET", key(round, index), noise(index, 100)];
            run_all(cluster, WRITER, (0..WRITES_PER_ROUND).map(set)).await?;
            rounds.fetch_add(1, Relaxed);
        }
        anyhow::Ok(())
    };
    let starve = async {
        for _ in 0..400 {
            cluster.pause(LIMPING)?;
            sleep(Duration::from_millis(45)).await;
            cluster.resume(LIMPING)?;
            sleep(Duration::from_millis(5)).await;
        }
        is_done.store(true, Relaxed);
        let written = rounds.load(Relaxed);
        Ok((written, lacked_rounds(cluster, watched, written).await?))
    };
    let ((), (written, lacked)) = tokio::try_join!(write, starve)?;
    println!("{watched} lacks {lacked} of {written} rounds");
    Ok((written, lacked))
}

/// Lag is counted in writes, as a share of them all, so the test holds on a machine of any speed.
#[tokio::test(flavor = "multi_thread")]
async fn writers_are_slowed_to_the_rate_of_a_home_that_is_short_of_processor_time() -> Result<()> {
    let cluster = start(2).await?;
    let (written, lacked) = flood(&cluster, LIMPING).await?;
    ensure!(lacked * 5 < written * 2, "the slow home lacks {lacked} of {written} rounds");
    cluster.wait_until_caught_up().await
}

/// The limping home is the first of some slots, and so relays them until the others go round it.
#[tokio::test(flavor = "multi_thread")]
async fn a_third_home_keeps_up_beside_one_that_limps_and_that_catches_up_afterwards() -> Result<()> {
    let cluster = start(3).await?;
    let (written, lacked) = flood(&cluster, "core-3").await?;
    ensure!(lacked * 5 < written * 2, "the sound home lacks {lacked} of {written} rounds");
    cluster.wait_until_caught_up().await?;
    for cell in [LIMPING, "core-3"] {
        let lacked = lacked_rounds(&cluster, cell, written).await?;
        ensure!(lacked == 0, "{cell} has caught up, and lacks {lacked} of {written} rounds");
    }
    Ok(())
}
