//! Times the merge by what the replicas store.
//!
//! Reading every key all the time would slow the merge that it measures. So each replica is polled for a random sample of
//! the keys changed in the dark, and when all samples are in, for every other key. The merge has ended when the last key
//! that was ever found missing is found there. Foreground writes go on meanwhile, so a key counts as merged when it is
//! legal with every earlier write and any of the later ones.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use rand::seq::SliceRandom;
use tokio::task::JoinSet;
use tokio::time::{interval, sleep};

use super::Checker;
use crate::mix::{BATCH_KEYS, Key, read_keys};
use crate::oracle::Reader;

const SAMPLE_KEYS: usize = 500;
/// Each tag and model is in the sample too, however few keys it has.
const SAMPLE_KEYS_PER_GROUP: usize = 4;
const POLL_KEYS: usize = 16;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(250);

/// The keys to look for at each cell.
pub type Targets = BTreeMap<u16, Vec<Key>>;

/// Splits `targets` into a sample and the rest.
pub fn take_sample(mut targets: Targets, seed: u64) -> (Targets, Targets) {
    let mut random = SmallRng::seed_from_u64(seed);
    let mut samples = Targets::new();
    for (cell, keys) in &mut targets {
        keys.shuffle(&mut random);
        let (mut group_sizes, mut passed) = (HashMap::new(), 0);
        let sample = keys.extract_if(.., |key| {
            let group_size = group_sizes.entry((key.tag, key.model)).or_insert(0);
            (*group_size, passed) = (*group_size + 1, passed + 1);
            passed <= SAMPLE_KEYS || *group_size <= SAMPLE_KEYS_PER_GROUP
        });
        samples.insert(*cell, sample.collect());
    }
    (samples, targets)
}

/// How looking for some keys went.
pub struct Watched {
    /// All were found before patience ran out.
    pub is_complete: bool,
    /// When a key that had been missing was last found, or 0 if none was missing.
    pub last_arrival_ns: u64,
    /// The share found, at times on the oracle's clock.
    pub progress: Vec<(u64, f64)>,
}

#[derive(Default)]
struct Counters {
    found: AtomicUsize,
    last_arrival_ns: AtomicU64,
    /// When a key was last found that nobody has written since. A wrong key may turn legal as more writes are in doubt.
    progressed_ns: AtomicU64,
}

impl Checker {
    /// Polls until each cell stores its targets with every write saved before `before_ns`.
    pub async fn watch(&self, targets: Targets, before_ns: u64) -> Result<Watched> {
        let total: usize = targets.values().map(Vec::len).sum();
        let counters = Arc::new(Counters { progressed_ns: self.oracle.now_ns().into(), ..Counters::default() });
        let poll = |(cell, keys)| self.clone().poll(cell, keys, before_ns, Arc::clone(&counters));
        let mut pollers: JoinSet<_> = targets.into_iter().map(poll).collect();
        let (mut progress, mut ticks) = (Vec::new(), interval(PROGRESS_INTERVAL));
        let mut found_before = 0;
        loop {
            tokio::select! {
                Some(poller) = pollers.join_next() => poller??,
                _ = ticks.tick() => {}
            }
            let (now_ns, found) = (self.oracle.now_ns(), counters.found.load(Relaxed));
            if found > found_before {
                found_before = found;
                progress.push((now_ns, found as f64 / total as f64));
                self.cells.progress.set_message(format!("{found} of {total} found at their replicas"));
            }
            let stalled = Duration::from_nanos(now_ns.saturating_sub(counters.progressed_ns.load(Relaxed)));
            if pollers.is_empty() || stalled > self.patience {
                let last_arrival_ns = counters.last_arrival_ns.load(Relaxed);
                return Ok(Watched { is_complete: pollers.is_empty(), last_arrival_ns, progress });
            }
        }
    }

    async fn poll(self, cell: u16, keys: Vec<Key>, before_ns: u64, counters: Arc<Counters>) -> Result<()> {
        let connect = || self.cells.cluster.wait_for("a cell to listen", || self.cells.connect_local(cell));
        let mut client = connect().await?;
        let (mut unread, mut missing) = (VecDeque::from(keys), VecDeque::new());
        let mut batch_size = POLL_KEYS;
        while !unread.is_empty() || !missing.is_empty() {
            // A missing key is asked for again at once, or its time would be that of the whole pass.
            let again_count = missing.len().min(if unread.is_empty() { batch_size } else { batch_size / 2 });
            let unread_count = unread.len().min(batch_size - again_count);
            let keys: Vec<_> = missing.drain(..again_count).chain(unread.drain(..unread_count)).collect();
            let contents = loop {
                match read_keys(&mut client, &keys).await {
                    Ok(contents) => break contents,
                    Err(_) => client = connect().await?,
                }
            };
            let (answered_ns, missing_before) = (self.oracle.now_ns(), missing.len());
            for (index, (key, contents)) in keys.into_iter().zip(contents).enumerate() {
                let expected = self.oracle.expect(key, None, Reader::Merged { before_ns });
                if contents.and_then(|contents| expected.check(&contents)).is_err() {
                    missing.push_back(key);
                    continue;
                }
                counters.found.fetch_add(1, Relaxed);
                if !self.oracle.was_written_since(key, before_ns) {
                    counters.progressed_ns.fetch_max(answered_ns, Relaxed);
                }
                if index < again_count {
                    counters.last_arrival_ns.fetch_max(answered_ns, Relaxed);
                }
            }
            // It slows down only while most keys are missing, so that it never trails far behind the merge.
            if (missing.len() - missing_before) * 2 > again_count + unread_count {
                batch_size = POLL_KEYS;
                sleep(self.poll_pause).await;
            } else {
                batch_size = (batch_size * 2).min(BATCH_KEYS);
            }
        }
        Ok(())
    }
}
