//! Clients that write faster than the only other home can merge.

use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, ClusterPlan, Reply, command};
use tokio::time::sleep;

use crate::data::{noise, run_all};
use crate::plan;

const WRITES_PER_ROUND: usize = 1000;

/// Lag is counted in writes, as a share of them all, so the test holds on a machine of any speed.
#[tokio::test(flavor = "multi_thread")]
async fn writers_are_slowed_to_the_rate_of_a_home_that_is_short_of_processor_time() -> Result<()> {
    let serve_arguments = vec!["--threads=2".to_owned(), "--memory=256MiB".to_owned()];
    let cluster = Cluster::start(ClusterPlan { serve_arguments, ..plan(2, 0) }).await?;
    cluster.change_map("core-1", "MESH BALANCE OFF").await?;
    let (rounds, is_done) = (AtomicUsize::new(0), AtomicBool::new(false));
    let key = |round: usize, index: usize| format!("order:{round}:{index}");
    let write = async {
        while !is_done.load(Relaxed) {
            let round = rounds.load(Relaxed);
            let set = |index| command!["SET", key(round, index), noise(index, 100)];
            run_all(&cluster, "core-1", (0..WRITES_PER_ROUND).map(set)).await?;
            rounds.fetch_add(1, Relaxed);
        }
        anyhow::Ok(())
    };
    let starve = async {
        for _ in 0..400 {
            cluster.pause("core-2")?;
            sleep(Duration::from_millis(45)).await;
            cluster.resume("core-2")?;
            sleep(Duration::from_millis(5)).await;
        }
        is_done.store(true, Relaxed);
        let written = rounds.load(Relaxed);
        let samples = Vec::from_iter((0..written).map(|round| command!["GET", key(round, round % WRITES_PER_ROUND)]));
        let replies = cluster.connect_local("core-2").await?.pipeline(&samples).await?;
        Ok((written, replies.iter().filter(|reply| **reply == Reply::Null).count()))
    };
    let ((), (written, lacked)) = tokio::try_join!(write, starve)?;
    println!("the slow home lacks {lacked} of {written} rounds");
    ensure!(lacked * 5 < written * 2, "the slow home lacks {lacked} of {written} rounds");
    cluster.wait_until_caught_up().await
}
