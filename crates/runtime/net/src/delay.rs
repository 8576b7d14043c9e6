//! How old the bytes are that a link brings.
//!
//! Bytes that keep arriving show that a link works, but not that it is current: a buffer on the line may hold minutes of
//! them. So each end puts its clock among what it sends anyway, and the other holds that against its own.

use std::time::{Duration, Instant};

/// The least time between two readings on the wire.
const STAMP_GAP: Duration = Duration::from_millis(250);

/// Two clocks are taken to drift apart by no more than this.
const DRIFT_MAX: f64 = 0.001;

pub(crate) struct Delay {
    started_at: Instant,
    stamped_at: Option<Instant>,
    /// The peer's last reading, and when it would have come by the quickest way so far.
    heard: Option<(Duration, Instant)>,
}

impl Delay {
    pub(crate) fn new(now: Instant) -> Self {
        Self { started_at: now, stamped_at: None, heard: None }
    }

    /// The reading that goes before the next bytes, if one is due. It goes no further than `spoken_until`.
    pub(crate) fn stamp(&mut self, now: Instant, spoken_until: impl FnOnce() -> Option<Instant>) -> Option<Duration> {
        self.stamped_at.is_none_or(|at| now >= at + STAMP_GAP).then(|| {
            self.stamped_at = Some(now);
            spoken_until().unwrap_or(now).saturating_duration_since(self.started_at)
        })
    }

    pub(crate) fn handle_stamp(&mut self, reading: Duration, now: Instant) {
        let Some((last, due_at)) = self.heard else { return self.heard = Some((reading, now)) };
        if let Some(passed) = reading.checked_sub(last) {
            self.heard = Some((reading, now.min(due_at + passed.mul_f64(1.0 + DRIFT_MAX))));
        }
    }

    /// How late the bytes are that have just come.
    pub(crate) fn of_bytes(&self, now: Instant) -> Duration {
        self.heard.map_or(Duration::ZERO, |(_, due_at)| now.saturating_duration_since(due_at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn seconds(seconds: u64) -> Duration {
        Duration::from_secs(seconds)
    }

    #[test]
    fn bytes_from_a_full_buffer_are_late_until_it_has_drained() {
        let start = Instant::now();
        let mut delay = Delay::new(start);
        // The peer's clock is 100 s ahead. It sends a burst within a second, and then nothing for a while.
        let mut late_by = |reading: Option<u64>, now: u64| {
            reading.inspect(|reading| delay.handle_stamp(seconds(100 + reading), start + seconds(now)));
            delay.of_bytes(start + seconds(now)).as_secs_f64().round() as u64
        };
        let arrivals = [(Some(0), 0), (Some(4), 4), (None, 30), (Some(5), 90), (Some(94), 94), (Some(9000), 9001)];
        assert_eq!(arrivals.map(|(reading, now)| late_by(reading, now)), [0, 0, 26, 85, 0, 0]);
    }

    #[test]
    fn a_cell_that_has_not_said_all_holds_its_clock_back() {
        let start = Instant::now();
        let mut delay = Delay::new(start);
        assert_eq!(delay.stamp(start + seconds(9), || Some(start + seconds(2))), Some(seconds(2)));
        assert_eq!(delay.stamp(start + seconds(9), || None), None);
        assert_eq!(delay.stamp(start + seconds(10), || None), Some(seconds(10)));
    }
}
