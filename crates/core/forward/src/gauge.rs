//! The lag that a cell tells its links.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

const SAMPLES: usize = 5;
/// Less is not told.
const LAG_MIN_MS: u64 = 48;
/// A lag is taken back once it has been lower for this long.
const RECOVERY: Duration = Duration::from_secs(10);

/// Makes a figure that changes seldom of the times for which a cell has held up requests.
#[derive(Debug, Default)]
pub struct LagGauge {
    samples: VecDeque<Duration>,
    told: Duration,
    /// When the lag was last as high as it was told to be.
    confirmed_at: Duration,
}

impl LagGauge {
    /// The gap between samples varies, so that it cannot fall in step with pauses.
    pub const GAP_MS: Range<u64> = 150..450;

    /// What was last to be told.
    pub fn told(&self) -> Duration {
        self.told
    }

    /// Takes a sample, and returns what to tell if that has changed.
    pub fn add(&mut self, sample: Duration, now: Duration) -> Option<Duration> {
        self.samples.push_front(sample);
        self.samples.resize(SAMPLES, Duration::ZERO);
        let mut sorted = Vec::from(self.samples.clone());
        sorted.sort_unstable();
        self.note(sorted[SAMPLES / 2], now)
    }

    /// The same for a lag that is certain. It is rounded down to the least that is told, doubled some times.
    pub fn note(&mut self, lag: Duration, now: Duration) -> Option<Duration> {
        let doublings = (lag.as_millis() as u64 / LAG_MIN_MS).checked_ilog2();
        let lag = Duration::from_millis(doublings.map_or(0, |count| LAG_MIN_MS << count));
        if lag < self.told && now < self.confirmed_at + RECOVERY {
            return None;
        }
        self.confirmed_at = now;
        (std::mem::replace(&mut self.told, lag) != lag).then_some(lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_lag_that_lasts_is_told_and_it_is_taken_back_late() {
        let (mut gauge, mut now) = (LagGauge::default(), Duration::ZERO);
        let mut told_after = |sample_ms: u64, count: usize| {
            for _ in 0..count {
                now += Duration::from_millis(300 + sample_ms);
                gauge.add(Duration::from_millis(sample_ms), now);
            }
            gauge.told.as_millis()
        };
        let steps = [(5000, 1), (40, 20), (200, 2), (200, 1), (2, 30), (2, 10)];
        assert_eq!(steps.map(|(sample_ms, count)| told_after(sample_ms, count)), [0, 0, 0, 192, 192, 0]);
    }
}
