//! A ship returns with minutes of bulk, among which lie small counters: how long other cells' reads of those wait.

use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_drill::Latencies;
use cellmesh_harness::{CellPlan, Cluster, ClusterPlan, Cut, Shape, command, render};
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::distr::Alphanumeric;
use rand::{RngExt, random_range, rng};
use tokio::time::{Instant, sleep, sleep_until};

use crate::gauges::Gauges;
use crate::homecoming::run_all;

const SHIP: &str = "ship";
const BYSTANDERS: [&str; 4] = ["core-1", "core-2", "core-3", "camp"];
const LINK: Shape = Shape { bytes_per_second: Some(250e3), round_trip: Duration::from_millis(600) };
/// Each takes about 3,750 bytes of the link.
const BULK_BYTES: usize = 5000;
/// Each bystander has this many connections, and each of those reads once in this time. So most keys are read less than once a minute.
const READERS: usize = 16;
const READ_GAP: Duration = Duration::from_millis(640);
const INCREMENT_GAP: Duration = Duration::from_millis(50);
const DARK_INCREMENT: u64 = 1_000_000;
const PERIOD: Duration = Duration::from_secs(30);
const PROMISE: Duration = Duration::from_secs(60);
/// A shorter gap would not start the minute again.
const DARK_TIME: Duration = Duration::from_secs(17);
const JOB_PIPELINE: usize = 1000;

#[derive(clap::Args)]
pub struct LongMerge {
    /// About how long the bulk takes at 2 Mbit/s
    #[arg(long, default_value_t = 600)]
    seconds: usize,
    /// The counters. The ship changes all in the dark, and goes on with 20 a second
    #[arg(long, default_value_t = 2000)]
    counters: usize,
    /// Small keys of the backlog that a job at a depot reads and rewrites, from the end of the first minute
    #[arg(long, default_value_t = 0)]
    job: usize,
    /// The hash tag of the job's keys. The bulk and the counters are in `east`
    #[arg(long, default_value = "west", value_parser = ["east", "west"])]
    job_tag: String,
}

#[derive(Default)]
struct Tally {
    latencies: Latencies,
    refusals: u64,
    /// From then on every read must show the dark increments.
    fresh_at: Option<Instant>,
}

fn counter(index: usize) -> String {
    format!("{{east}}:count:{index}")
}

impl LongMerge {
    pub fn plan(program: &std::path::Path) -> ClusterPlan {
        let holder = |name| CellPlan::field(name, ["{east}", "{west}"]);
        ClusterPlan::new(program, 3, 0).with(holder(SHIP)).with(holder("camp"))
    }

    pub async fn measure(&self, cluster: &Cluster) -> Result<()> {
        cluster.change_map("core-1", "MESH BALANCE OFF").await?;
        cluster.change_map("core-1", "MESH PRIORITY {east} 1").await?;
        run_all(cluster, "core-1", (0..self.counters).map(|index| command!["INCR", counter(index)])).await?;
        cluster.wait_until_caught_up().await?;
        cluster.relay.shape(SHIP, LINK);
        let tally = Mutex::default();
        let readers = BYSTANDERS.repeat(READERS).into_iter().map(|cell| self.read(cluster, cell, &tally));
        tokio::select! {
            failure = try_join_all(readers) => failure.map(drop),
            failure = self.increment(cluster) => failure,
            done = self.go_dark_and_return(cluster, &tally) => done,
        }
    }

    async fn go_dark_and_return(&self, cluster: &Cluster, tally: &Mutex<Tally>) -> Result<()> {
        sleep(PERIOD / 2).await;
        report("calm", tally);
        cluster.relay.isolate(SHIP, Cut::Reset);
        let dark_until = Instant::now() + DARK_TIME;
        let noise = || String::from_iter(rng().sample_iter(Alphanumeric).take(BULK_BYTES).map(char::from));
        let bulk =
            (0..self.seconds * 250_000 / 3750).map(|index| command!["SET", format!("{{east}}:{index}"), noise()]);
        let increments = (0..self.counters).map(|index| command!["INCRBY", counter(index), DARK_INCREMENT]);
        let states = (0..self.job).map(|index| command!["SET", self.state(index), "packed"]);
        run_all(cluster, SHIP, bulk.chain(increments).chain(states)).await?;
        sleep_until(dark_until).await;
        report("dark", tally);
        cluster.relay.heal();
        let healed_at = Instant::now();
        tally.lock().fresh_at = Some(healed_at + PROMISE);
        let watch = async {
            for period in 1.. {
                while Instant::now() < healed_at + PERIOD * period {
                    sleep(Duration::from_secs(1)).await;
                    if healed_at.elapsed() > PERIOD && cluster.connect(SHIP).await?.status().await?.caught_up {
                        report(&format!("merged after {:.0?}", healed_at.elapsed()), tally);
                        return Ok(());
                    }
                }
                report(&format!("to {:.0?}", PERIOD * period), tally);
            }
            anyhow::Ok(())
        };
        tokio::try_join!(watch, self.rewrite(cluster, healed_at + PROMISE))?;
        for cell in BYSTANDERS {
            let (status, cpu) =
                (cluster.connect(cell).await?.status().await?, Gauges::of(cluster, cell).await?.cpu_seconds);
            println!(
                "{cell}: {} reads waited, {} bytes fetched, {cpu:.1} s of CPU",
                status.fetched_reads, status.fetch_bytes_received
            );
        }
        Ok(())
    }

    /// Latency counts from when a read was due, but for the timer's own lateness.
    async fn read(&self, cluster: &Cluster, cell: &str, tally: &Mutex<Tally>) -> Result<()> {
        let (mut client, mut due) = (cluster.connect(cell).await?, Instant::now());
        loop {
            due += READ_GAP.mul_f64(random_range(0.0..2.0));
            let behind = Instant::now().saturating_duration_since(due);
            sleep_until(due).await;
            let (key, sent_at) = (counter(random_range(0..self.counters)), Instant::now());
            let reply = client.show(command!["GET", &key]).await?;
            let mut tally = tally.lock();
            tally.latencies.record(behind + sent_at.elapsed());
            let least = if tally.fresh_at.is_some_and(|at| sent_at >= at) { DARK_INCREMENT } else { 1 };
            let is_refused = reply.contains("BEHIND");
            tally.refusals += u64::from(is_refused);
            ensure!(is_refused || reply.parse().is_ok_and(|count: u64| count >= least), "{key} is {reply} at {cell}");
        }
    }

    async fn increment(&self, cluster: &Cluster) -> Result<()> {
        let mut client = cluster.connect(SHIP).await?;
        loop {
            client.run(command!["INCR", counter(random_range(0..self.counters))]).await?;
            sleep(INCREMENT_GAP).await;
        }
    }

    fn state(&self, index: usize) -> String {
        format!("{{{}}}:state:{index}", self.job_tag)
    }

    /// Reads that are refused are sent again.
    async fn rewrite(&self, cluster: &Cluster, start: Instant) -> Result<()> {
        sleep_until(start).await;
        let (mut client, mut refusals, mut first_refused) = (cluster.connect("core-1").await?, 0, None);
        for first in (0..self.job).step_by(JOB_PIPELINE) {
            let keys = (first..self.job.min(first + JOB_PIPELINE)).map(|index| self.state(index)).collect_vec();
            let mut unread = keys.clone();
            while !unread.is_empty() {
                let replies = client.pipeline(&unread.iter().map(|key| command!["GET", key]).collect_vec()).await?;
                let mut replies = replies.iter().map(render);
                ensure!(replies.clone().all(|it| it == "packed" || it.contains("BEHIND")), "the job read an old value");
                unread.retain(|_| replies.next().is_some_and(|reply| reply != "packed"));
                refusals += unread.len();
                if !unread.is_empty() {
                    first_refused.get_or_insert(first);
                    sleep(Duration::from_millis(500)).await;
                }
            }
            run_all(cluster, "core-1", keys.iter().map(|key| command!["SET", key, "sent"])).await?;
        }
        if self.job > 0 {
            let from = first_refused.map_or(String::new(), |first| format!(", from key {first} on"));
            println!("the job took {:.0?}, with {refusals} refusals{from}", start.elapsed());
        }
        Ok(())
    }
}

fn report(period: &str, tally: &Mutex<Tally>) {
    let Tally { latencies, refusals, .. } = &mut *tally.lock();
    let ([p50, p99, most], refusals) =
        ([0.5, 0.99, 1.0].map(|share| latencies.quantile_ms(share)), std::mem::take(refusals));
    println!("{period}: p50 {p50:.1} ms, p99 {p99:.1} ms, longest {most:.0} ms, {refusals} refused");
    *latencies = Latencies::default();
}
