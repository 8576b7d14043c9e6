//! A histogram of times, with four buckets to each doubling of their microseconds.

use std::time::Duration;

const STEPS: usize = 4;
/// The last bucket begins after about a minute, and has no end.
const BUCKETS: usize = 25 * STEPS + 1;

/// How many commands took how long.
#[derive(Clone, Debug)]
pub struct Latencies {
    counts: [u64; BUCKETS],
    sum_nanos: u128,
}

impl Default for Latencies {
    fn default() -> Self {
        Self { counts: [0; BUCKETS], sum_nanos: 0 }
    }
}

fn bucket_of(micros: u64) -> usize {
    let shift = (micros | 1).ilog2().saturating_sub(STEPS.ilog2());
    (shift as usize * STEPS + (micros >> shift) as usize).min(BUCKETS - 1)
}

/// The first time that is too long for the bucket.
fn end_of(bucket: usize) -> Duration {
    let shift = (bucket / STEPS).saturating_sub(1);
    Duration::from_micros(((bucket - shift * STEPS) as u64 + 1) << shift)
}

impl Latencies {
    pub(crate) fn count(&mut self, calls: u64, each: Duration) {
        self.counts[bucket_of(each.as_micros() as u64)] += calls;
        self.sum_nanos += each.as_nanos() * u128::from(calls);
    }

    pub(crate) fn add(&mut self, more: &Self) {
        self.counts.iter_mut().zip(more.counts).for_each(|(count, more)| *count += more);
        self.sum_nanos += more.sum_nanos;
    }

    /// How many there were.
    pub fn calls(&self) -> u64 {
        self.counts.iter().sum()
    }

    /// How long they took together.
    pub fn sum_seconds(&self) -> f64 {
        self.sum_nanos as f64 / 1e9
    }

    /// A time that this share of them did not reach. It is up to a quarter too long.
    pub(crate) fn quantile(&self, share: f64) -> Duration {
        let (wanted, mut seen) = ((self.calls() as f64 * share).ceil() as u64, 0);
        let reaches = |count: &u64| {
            seen += count;
            seen >= wanted
        };
        end_of(self.counts.iter().position(reaches).unwrap_or(BUCKETS - 1))
    }

    /// For each doubling from 64 µs on, its end in seconds and how many lay between that and the one before. The last has no end.
    pub fn by_doublings(&self) -> Vec<(f64, u64)> {
        let (first, rest) = self.counts.split_at(bucket_of(64));
        let ends = (first.len() - 1..).step_by(STEPS).map(|last| match last < BUCKETS - 1 {
            true => end_of(last).as_secs_f64(),
            false => f64::INFINITY,
        });
        ends.zip([first].into_iter().chain(rest.chunks(STEPS)).map(|counts| counts.iter().sum())).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_time_lies_less_than_a_quarter_before_the_end_of_its_bucket() {
        for micros in (0..5000).chain((5000..60_000_000).step_by(997)) {
            let end = end_of(bucket_of(micros)).as_micros() as u64;
            assert!(micros < end && end <= micros + micros / 4 + 1, "{micros} is in the bucket before {end}");
        }
    }

    #[test]
    fn quantiles_and_doublings_place_every_call() {
        let mut latencies = Latencies::default();
        for (calls, micros) in [(90, 10), (9, 1000), (1, 3_600_000_000)] {
            latencies.count(calls, Duration::from_micros(micros));
        }
        assert_eq!([0.5, 0.99].map(|share| latencies.quantile(share).as_micros()), [12, 1024]);
        let used = Vec::from_iter(latencies.by_doublings().into_iter().filter(|(_, calls)| *calls > 0));
        assert_eq!(used, [(64e-6, 90), (1024e-6, 9), (f64::INFINITY, 1)]);
    }
}
