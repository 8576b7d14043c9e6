//! Tells overload from a few bulk pipelines, by how many connections have been kept waiting at one time.
//!
//! A connection is counted only in its turn, and turns may be seconds apart. So each says since when it has waited.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::time::Duration;

use parking_lot::Mutex;

/// A refusal empties a connection's queue, and the crowd must outlast the time in which that fills again.
const LIFE: Duration = Duration::from_secs(3);
/// A connection is counted at most this often, and is taken to wait on for twice as long.
const COUNT_GAP: Duration = Duration::from_millis(500);
/// The time of the last turn is kept no more exactly, so that threads seldom write it.
const TURN_GRAIN_MS: u64 = 50;

#[derive(Default)]
pub(crate) struct Crowd {
    /// The connections that were counted last, each with the uptimes in which it was kept waiting.
    latest: Mutex<VecDeque<(u64, Range<Duration>)>>,
    ends_at_ms: AtomicU64,
    /// About when any connection last had a turn, and when turns last began again.
    turn_at_ms: AtomicU64,
    resumed_at_ms: AtomicU64,
}

/// When a connection may be counted again.
#[derive(Debug, Default)]
pub(crate) struct Counted(Duration);

impl Crowd {
    /// Counts a connection that has been kept waiting for too long until now. `many` of them at once make a crowd.
    pub fn count(&self, (id, counted): (u64, &mut Counted), many: usize, too_long: Range<Duration>) {
        let now = too_long.end;
        if now < counted.0 {
            return;
        }
        counted.0 = now + COUNT_GAP;
        let mut latest = self.latest.lock();
        latest.retain(|(other, _)| *other != id);
        latest.push_back((id, too_long.start..now + COUNT_GAP * 2));
        if latest.len() > many {
            latest.pop_front();
        }
        let spells = || latest.iter().map(|(_, spell)| spell);
        if latest.len() == many && spells().map(|spell| spell.start).max() < spells().map(|spell| spell.end).min() {
            self.ends_at_ms.fetch_max((now + LIFE).as_millis() as u64, Relaxed);
        }
    }

    /// Returns since when turns have followed each other within `gap_max`. A pause of the whole cell makes every connection
    /// late, however little they ask for, so only waits since then make a crowd.
    #[inline]
    pub fn note_turn(&self, gap_max: Duration, now: Duration) -> Duration {
        let now_ms = now.as_millis() as u64;
        let gap_ms = now_ms.saturating_sub(self.turn_at_ms.load(Acquire));
        if gap_ms >= TURN_GRAIN_MS {
            (Duration::from_millis(gap_ms) > gap_max).then(|| self.resumed_at_ms.fetch_max(now_ms, Relaxed));
            self.turn_at_ms.fetch_max(now_ms, Release);
        }
        Duration::from_millis(self.resumed_at_ms.load(Relaxed))
    }

    #[inline]
    pub fn is_there(&self, now: Duration) -> bool {
        now < Duration::from_millis(self.ends_at_ms.load(Relaxed))
    }
}
