//! Makes a cell with many busy links send on a common beat.
//!
//! Among dozens of cells each link carries few requests, so each would have a packet and its wake-ups to itself. On the
//! beat, a link's requests, answers and acknowledgements share one, and one wake-up serves all the links.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;

/// A link is busy if it sends this many batches with clients' requests or answers within one period.
const BUSY_BATCHES: u32 = 8;
const PERIOD: Duration = Duration::from_millis(32);
/// Fewer links gather their messages well enough by themselves.
const BUSY_LINKS_MIN: u32 = 8;
/// A beat is about one round trip, so a message waits half of one on average. The timer counts whole milliseconds.
const BEAT_MAX_MS: u128 = 2;

/// Counts the busy links of one cell.
pub(crate) struct Beat {
    start: Instant,
    counts: Mutex<Counts>,
}

#[derive(Default)]
struct Counts {
    period: u128,
    busy_links: u32,
    busy_links_before: u32,
}

impl Beat {
    pub(crate) fn new(start: Instant) -> Arc<Self> {
        Arc::new(Self { start, counts: Mutex::default() })
    }

    /// Returns how many links were busy in the period before this one.
    fn count(&self, period: u128, busy_links: u32) -> u32 {
        let mut counts = self.counts.lock();
        if period > counts.period {
            let busy_links_before = if period == counts.period + 1 { counts.busy_links } else { 0 };
            *counts = Counts { period, busy_links: 0, busy_links_before };
        }
        counts.busy_links += busy_links;
        counts.busy_links_before
    }
}

/// One link's part in the beat.
pub(crate) struct Rhythm {
    beat: Arc<Beat>,
    period: u128,
    batches: u32,
}

impl Rhythm {
    pub(crate) fn new(beat: Arc<Beat>) -> Self {
        Self { beat, period: 0, batches: 0 }
    }

    /// Counts a batch with requests or answers. Returns the next beat, if the link should send nothing until then.
    pub(crate) fn handle_batch(&mut self, now: Instant, round_trip: Duration) -> Option<Instant> {
        let elapsed = now.saturating_duration_since(self.beat.start);
        let period = elapsed.as_millis() / PERIOD.as_millis();
        self.batches = if std::mem::replace(&mut self.period, period) == period { self.batches + 1 } else { 1 };
        let busy_links = self.beat.count(period, (self.batches == BUSY_BATCHES).into());
        let beat_ms = ((round_trip.as_micros() + 500) / 1000).min(BEAT_MAX_MS);
        let beats = elapsed.as_millis().checked_div(beat_ms).filter(|_| busy_links >= BUSY_LINKS_MIN)?;
        Some(self.beat.start + Duration::from_millis(((beats + 1) * beat_ms) as u64))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long the last batch holds its link, after each link has sent one every `gap_us` for 100 ms.
    fn hold_us(links: usize, gap_us: usize, round_trip_us: u64) -> Option<u128> {
        let beat = Beat::new(Instant::now());
        let mut rhythms: Vec<_> = (0..links).map(|_| Rhythm::new(beat.clone())).collect();
        let mut hold = None;
        for now in (300..100_400).step_by(gap_us).map(|micros| beat.start + Duration::from_micros(micros)) {
            for rhythm in &mut rhythms {
                hold = rhythm.handle_batch(now, Duration::from_micros(round_trip_us)).map(|until| until - now);
            }
        }
        hold.map(|hold| hold.as_micros())
    }

    #[test]
    fn only_many_busy_links_with_some_delay_wait_for_the_beat() {
        assert_eq!([hold_us(13, 1000, 80_000), hold_us(13, 1000, 900)], [Some(1700), Some(700)]);
        assert_eq!([hold_us(7, 100, 2000), hold_us(39, 10_000, 2000), hold_us(13, 1000, 200)], [None; 3]);
    }
}
