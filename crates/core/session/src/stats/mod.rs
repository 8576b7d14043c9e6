//! What a cell's clients have sent, how long it took, and what the slow commands waited for.

mod keys;
mod latency;
mod slow_log;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

pub(crate) use keys::KeyCount;
pub use latency::Latencies;
use parking_lot::Mutex;
pub(crate) use slow_log::{Quote, SlowCommand, SlowLog, WAIT_NAMES, Wait, Waits};

/// Each thread counts in one of these, so that they seldom share a lock or a line of the cache.
const SHARDS: usize = 16;

#[derive(Default)]
pub(crate) struct Stats {
    shards: [Shard; SHARDS],
    pub slow_log: SlowLog,
    pub keys: KeyCount,
    /// The connections in a command that waits for as long as its client likes.
    pub blocked: AtomicUsize,
}

/// Few commands are in use, so they are searched in turn.
#[derive(Default)]
#[repr(align(128))]
struct Shard(Mutex<Vec<(&'static str, Box<Tally>)>>);

/// The calls of one command.
#[derive(Default)]
pub(crate) struct Tally {
    pub failed_calls: u64,
    /// The time that they ran at this cell.
    pub ran: Duration,
    /// From each request to its reply.
    pub latencies: Latencies,
    /// How much of that went to each [`Wait`].
    pub wait_nanos: [u128; 5],
}

impl Stats {
    /// Counts calls that each waited like this, and of which so many failed.
    pub fn count(&self, name: &'static str, (calls, failed_calls): (u64, u64), ran: Duration, waits: &Waits) {
        static THREADS: AtomicUsize = AtomicUsize::new(0);
        thread_local!(static SHARD: usize = THREADS.fetch_add(1, Ordering::Relaxed) % SHARDS);
        let mut tallies = self.shards[SHARD.with(|shard| *shard)].0.lock();
        let index = tallies.iter().position(|(known, _)| std::ptr::eq(*known, name)).unwrap_or_else(|| {
            tallies.push((name, Box::default()));
            tallies.len() - 1
        });
        let tally = &mut tallies[index].1;
        tally.failed_calls += failed_calls;
        tally.ran += ran;
        tally.latencies.count(calls, waits.total());
        for (nanos, (_, each)) in tally.wait_nanos.iter_mut().zip(waits.named()) {
            *nanos += each.as_nanos() * u128::from(calls);
        }
    }

    /// Each command that has been called.
    pub fn tallies(&self) -> BTreeMap<&'static str, Tally> {
        let mut totals = BTreeMap::<_, Tally>::new();
        for shard in &self.shards {
            for (name, tally) in &*shard.0.lock() {
                let total = totals.entry(*name).or_default();
                total.failed_calls += tally.failed_calls;
                total.ran += tally.ran;
                total.latencies.add(&tally.latencies);
                total.wait_nanos.iter_mut().zip(tally.wait_nanos).for_each(|(nanos, more)| *nanos += more);
            }
        }
        totals
    }

    pub fn reset(&self) {
        self.shards.iter().for_each(|shard| shard.0.lock().clear());
    }
}
