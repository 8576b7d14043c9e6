//! Open-loop load on counters, from one session at each core cell.
//!
//! Each answer must lie between what its session has seen and what all have sent. At the end every counter must have
//! the increments that were acknowledged, and no others but uncertain ones.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cellmesh_drill::{Latencies, Percentiles};
use cellmesh_harness::{Client, Cluster, Command, Reply, Tier, render};
use parking_lot::Mutex;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

const SPREAD_KEYS: usize = 50_000;
const HOT_KEYS: usize = 10_000;
const PIPELINE_MAX: usize = 4096;

fn key(index: usize) -> String {
    if index < SPREAD_KEYS { format!("count:{index}") } else { format!("{{hot}}count:{index}") }
}

#[derive(Default)]
struct Shared {
    /// For each key, the increments that were sent and not refused.
    sent: Vec<AtomicU64>,
    /// Those of them that were answered `UNCERTAIN`.
    uncertain: Mutex<HashMap<usize, u64>>,
    is_hot: AtomicBool,
    is_over: AtomicBool,
    refusals: AtomicU64,
    latencies: Mutex<Latencies>,
}

pub struct Counters {
    shared: Arc<Shared>,
    sessions: JoinSet<Result<()>>,
}

impl Counters {
    pub async fn start(cluster: &Cluster, per_second: u32) -> Result<Self> {
        let sent = (0..SPREAD_KEYS + HOT_KEYS).map(|_| AtomicU64::new(0)).collect();
        let (shared, mut sessions) = (Arc::new(Shared { sent, ..Shared::default() }), JoinSet::new());
        for cell in cluster.names_in(Tier::Core) {
            sessions.spawn(session(cluster.connect(&cell).await?, shared.clone(), per_second));
        }
        Ok(Self { shared, sessions })
    }

    /// Turns half the requests to the keys of one hash tag.
    pub fn heat(&self) {
        self.shared.is_hot.store(true, SeqCst);
    }

    /// The latencies since the last call.
    pub fn take_latencies(&self) -> Percentiles {
        std::mem::take(&mut *self.shared.latencies.lock()).percentiles()
    }

    /// Stops the load, and checks every counter.
    pub async fn finish(self, cluster: &Cluster) -> Result<()> {
        self.shared.is_over.store(true, SeqCst);
        self.sessions.join_all().await.into_iter().collect::<Result<()>>()?;
        let (sent, uncertain) = (&self.shared.sent, self.shared.uncertain.lock().clone());
        let reads: Vec<_> = (0..sent.len()).map(|index| Command::from("GET").with(key(index))).collect();
        let check = || async {
            let replies = cluster.connect("core-1").await?.pipeline(&reads).await?;
            for (index, reply) in replies.iter().enumerate() {
                let most = sent[index].load(SeqCst);
                let expected = most - uncertain.get(&index).unwrap_or(&0)..=most;
                ensure!(expected.contains(&count(reply)?), "{} is {}, not {expected:?}", key(index), render(reply));
            }
            Ok(())
        };
        cluster.wait_for("every counter to have its total", check).await?;
        let total: u64 = sent.iter().map(|sent| sent.load(SeqCst)).sum();
        let (refusals, uncertain) = (self.shared.refusals.load(SeqCst), uncertain.values().sum::<u64>());
        println!("all {total} increments count once; {refusals} requests were refused, and {uncertain} uncertain");
        Ok(())
    }
}

fn count(reply: &Reply) -> Result<u64> {
    match render(reply).as_str() {
        "nil" => Ok(0),
        text => text.parse().or_else(|_| bail!("the answer was {text}")),
    }
}

async fn session(client: Client, shared: Arc<Shared>, per_second: u32) -> Result<()> {
    let (mut requests, mut replies) = client.split();
    let (pending, mut awaited) = mpsc::channel(PIPELINE_MAX);
    let shared = &*shared;
    let send = async move {
        let gap = Duration::from_secs(1) / per_second;
        let mut due = Instant::now() + gap.mul_f64(rand::random());
        while !shared.is_over.load(SeqCst) {
            sleep_until(due).await;
            while due <= Instant::now() && pending.capacity() > 0 {
                let is_hot = shared.is_hot.load(SeqCst) && rand::random();
                let index =
                    rand::random_range(if is_hot { SPREAD_KEYS..SPREAD_KEYS + HOT_KEYS } else { 0..SPREAD_KEYS });
                let is_write = rand::random_ratio(1, 5);
                shared.sent[index].fetch_add(is_write.into(), SeqCst);
                requests.push(&Command::from(if is_write { "INCR" } else { "GET" }).with(key(index)));
                pending.send((due, index, is_write)).await?;
                due += gap;
            }
            requests.flush().await?;
            drop(pending.reserve().await?);
        }
        anyhow::Ok(requests)
    };
    let receive = async {
        let mut seen = HashMap::new();
        while let Some((due, index, is_write)) = awaited.recv().await {
            let reply = replies.next().await?;
            shared.latencies.lock().record(due.elapsed());
            if ["BEHIND", "NOTREADY", "NOREPLICA", "OVERLOAD"].iter().any(|refusal| render(&reply).contains(refusal)) {
                shared.sent[index].fetch_sub(is_write.into(), SeqCst);
                shared.refusals.fetch_add(1, SeqCst);
                continue;
            }
            if is_write && render(&reply).contains("UNCERTAIN") {
                *shared.uncertain.lock().entry(index).or_default() += 1;
                continue;
            }
            let value = count(&reply)?;
            let least = seen.insert(index, value).unwrap_or(0) + u64::from(is_write);
            let most = shared.sent[index].load(SeqCst);
            ensure!((least..=most).contains(&value), "{} gave {value}, outside {least} to {most}", key(index));
        }
        Ok(())
    };
    tokio::try_join!(send, receive).map(drop)
}
