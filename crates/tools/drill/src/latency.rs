//! Latency histograms and their summaries.

use std::fmt;
use std::time::Duration;

use hdrhistogram::Histogram;
use serde::{Deserialize, Serialize};

const SIGNIFICANT_DIGITS: u8 = 3;

/// Latencies, to the microsecond.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(from = "Counts", into = "Counts")]
pub struct Latencies(Histogram<u64>);

/// Each latency that occurred, and how often.
type Counts = Vec<(u64, u64)>;

impl From<Counts> for Latencies {
    fn from(counts: Counts) -> Self {
        let mut latencies = Self::default();
        for (micros, count) in counts {
            latencies.0.record_n(micros, count).expect("the histogram grows as needed");
        }
        latencies
    }
}

impl From<Latencies> for Counts {
    fn from(latencies: Latencies) -> Self {
        latencies.0.iter_recorded().map(|step| (step.value_iterated_to(), step.count_at_value())).collect()
    }
}

impl Default for Latencies {
    fn default() -> Self {
        Self(Histogram::new(SIGNIFICANT_DIGITS).expect("up to five digits are allowed"))
    }
}

impl Latencies {
    /// Adds one.
    pub fn record(&mut self, latency: Duration) {
        self.0.record(latency.as_micros() as u64).expect("the histogram grows as needed");
    }

    /// Adds all of `other`.
    pub fn absorb(&mut self, other: &Self) {
        self.0.add(&other.0).expect("the histogram grows as needed");
    }

    /// Each step's upper bound in milliseconds, with how many fell in it. Steps are 5% wide, and empty ones are left out.
    pub fn counts(&self) -> Vec<(f64, u64)> {
        let steps = self.0.iter_log(100, 1.05).filter(|step| step.count_since_last_iteration() > 0);
        steps.map(|step| (step.value_iterated_to() as f64 / 1000.0, step.count_since_last_iteration())).collect()
    }

    /// The milliseconds within which this share of the requests was answered.
    pub fn quantile_ms(&self, share: f64) -> f64 {
        self.0.value_at_quantile(share) as f64 / 1000.0
    }

    /// The usual percentiles.
    pub fn percentiles(&self) -> Percentiles {
        let at = |share| self.quantile_ms(share);
        Percentiles { count: self.0.len(), p50_ms: at(0.5), p99_ms: at(0.99), p999_ms: at(0.999), max_ms: at(1.0) }
    }
}

/// A summary of [`Latencies`].
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Percentiles {
    /// How many requests it covers.
    pub count: u64,
    /// The median.
    pub p50_ms: f64,
    /// The 99th percentile.
    pub p99_ms: f64,
    /// The 99.9th percentile.
    pub p999_ms: f64,
    /// The slowest.
    pub max_ms: f64,
}

impl fmt::Display for Percentiles {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50_ms, p99_ms, p999_ms, max_ms, .. } = self;
        write!(formatter, "p50 {p50_ms:.2} ms, p99 {p99_ms:.2} ms, p99.9 {p999_ms:.2} ms, max {max_ms:.2} ms")
    }
}
