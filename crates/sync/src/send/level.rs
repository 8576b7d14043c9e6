//! Picks the zstd level by what holds a backlog back: the link or the CPU.
//!
//! It goes by the bytes that really left. The network's own figure is the best burst, which a shaper lets through.

use std::time::Duration;

/// A change of level starts the stream anew, so it is judged over some time.
const PERIOD: Duration = Duration::from_millis(250);
const BATCHES_MIN: u32 = 6;

const DEFAULT: i32 = zstd::DEFAULT_COMPRESSION_LEVEL;
const LIGHT: i32 = 1;
/// Little more than a copy.
const LIGHTEST: i32 = -30;

/// No satellite or mobile link is this fast, so bytes are not billed.
const FAST_BYTES_PER_SECOND: f64 = 12e6;
/// What the light level can produce.
const LIGHT_BYTES_PER_SECOND: f64 = 100e6;

pub(super) struct Level {
    /// Whether the link may be billed, unless it proves fast.
    bytes_are_dear: bool,
    level: i32,
    period: Option<Period>,
}

struct Period {
    started: Duration,
    bytes: usize,
    batches: u32,
    /// The batches that found the network still busy with others.
    queued_batches: u32,
}

impl Level {
    pub fn new(bytes_are_dear: bool) -> Self {
        Self { bytes_are_dear, level: DEFAULT, period: None }
    }

    pub fn get(&self) -> i32 {
        self.level
    }

    /// Notes a batch. Only a link with a backlog shows what it can carry.
    pub fn note_batch(&mut self, wire_bytes: usize, was_queued: bool, backlog: bool, now: Duration) {
        let Some(period) = self.period.as_mut().filter(|_| backlog) else {
            self.period = backlog.then_some(Period { started: now, bytes: 0, batches: 0, queued_batches: 0 });
            self.level = if backlog { self.level } else { self.level.max(LIGHT) };
            return;
        };
        period.bytes += wire_bytes;
        period.batches += 1;
        period.queued_batches += u32::from(was_queued);
        if now < period.started + PERIOD || period.batches < BATCHES_MIN {
            return;
        }
        let rate = period.bytes as f64 / (now - period.started).as_secs_f64();
        let link_is_full = 2 * period.queued_batches > period.batches;
        self.level = match (link_is_full, self.level) {
            (true, LIGHTEST) if rate > LIGHT_BYTES_PER_SECOND => LIGHTEST,
            (true, _) if rate < FAST_BYTES_PER_SECOND => DEFAULT,
            (false, _) if !self.bytes_are_dear || rate >= FAST_BYTES_PER_SECOND => LIGHTEST,
            _ => LIGHT,
        };
        self.period = Some(Period { started: now, bytes: 0, batches: 0, queued_batches: 0 });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_level_follows_the_bottleneck() {
        let (mut level, mut now) = (Level::new(true), Duration::ZERO);
        let phases = [(6_000_000, true), (3_000_000, false), (40_000_000, false), (40_000_000, true)];
        let levels = phases.map(|(bytes_per_second, was_queued)| {
            for _ in 0..100 {
                now += Duration::from_millis(10);
                level.note_batch(bytes_per_second / 100, was_queued, true, now);
            }
            level.get()
        });
        assert_eq!(levels, [DEFAULT, LIGHT, LIGHTEST, LIGHT]);
    }
}
