//! Whether this cell's links get their turns. A cell that is only slow must neither look dark, nor take others for dark.
//!
//! Silence counts only for as long as the links were read. And a cell that keeps being held up tells its peers for how long,
//! so that they bear with that much more. One that freezes without warning cannot be told from a dead one.

use std::collections::VecDeque;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

const GAP: Duration = Duration::from_millis(500);
/// A beat that is this late shows a pause.
const PAUSE_MIN: Duration = Duration::from_millis(400);
/// For this long after a pause, more are expected.
const MEMORY: Duration = Duration::from_secs(30);
/// The next pause may be this many times as long as those before it.
const GROWTH_MAX: u32 = 3;
/// A cell that dies while it is slow holds up reads for this much longer.
pub(crate) const GRACE_MAX: Duration = Duration::from_secs(26);

/// It also has the time of its start.
pub(crate) struct Pulse(Mutex<Beats>, Instant);

struct Beats {
    last: Instant,
    /// Every link that had bytes by then has had a turn since.
    before_last: Instant,
    /// When each recent pause ended, and its length.
    pauses: VecDeque<(Instant, Duration)>,
    grace: Duration,
}

impl Pulse {
    pub(crate) fn new(now: Instant) -> Arc<Self> {
        Arc::new(Self(
            Mutex::new(Beats { last: now, before_last: now, pauses: VecDeque::new(), grace: Duration::ZERO }),
            now,
        ))
    }

    /// Run it where the links run.
    pub(crate) async fn run(pulse: Weak<Self>) {
        pulse.upgrade().inspect(|pulse| pulse.0.lock().last = Instant::now());
        while let Some(pulse) = pulse.upgrade() {
            pulse.beat(Instant::now());
            tokio::time::sleep(GAP).await;
        }
    }

    fn beat(&self, now: Instant) {
        let beats = &mut *self.0.lock();
        beats.before_last = std::mem::replace(&mut beats.last, now);
        let late = (now - beats.before_last).saturating_sub(GAP);
        beats.pauses.extend((late >= PAUSE_MIN).then_some((now, late + GAP / 2)));
        beats.pauses.retain(|(ended_at, _)| now < *ended_at + MEMORY);
        // One pause alone, as when a machine is moved, says nothing of the next.
        let mut lengths = Vec::from_iter(beats.pauses.iter().map(|(_, length)| *length));
        lengths.sort_unstable();
        let grace = lengths.iter().rev().nth(1).map_or(Duration::ZERO, |length| (*length * GROWTH_MAX).min(GRACE_MAX));
        if std::mem::replace(&mut beats.grace, grace).is_zero() && !grace.is_zero() {
            tracing::warn!(pause = ?late, "this cell keeps being held up, so its peers wait longer for it");
        }
    }

    /// The next moment at which a whole number of these has passed since the start. Timers that are set so share a wake-up.
    pub(crate) fn next_multiple_of(&self, period: Duration) -> Instant {
        let (now, period_ns) = (Instant::now(), period.as_nanos().max(1));
        now + Duration::from_nanos((period_ns - (now - self.1).as_nanos() % period_ns) as u64)
    }

    /// For how long bytes may have lain unread.
    pub(crate) fn unread_time(&self, now: Instant) -> Duration {
        now.saturating_duration_since(self.0.lock().before_last + 2 * GAP + PAUSE_MIN)
    }

    /// The silence that peers should bear with, beyond the usual.
    pub(crate) fn grace(&self) -> Duration {
        self.0.lock().grace
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_pauses_that_repeat_earn_grace_and_it_ends_after_them() {
        let mut now = Instant::now();
        let pulse = Pulse::new(now);
        let mut grace_after = |pause_seconds: u64, beats: usize| {
            for _ in 0..beats {
                now += GAP + Duration::from_secs(pause_seconds);
                pulse.beat(now);
            }
            pulse.grace().as_secs()
        };
        assert_eq!(
            [(0, 9), (8, 1), (2, 1), (10, 2), (0, 60)].map(|(pause, beats)| grace_after(pause, beats)),
            [0, 0, 6, 26, 0]
        );
    }

    #[test]
    fn bytes_count_as_read_only_once_the_links_have_had_a_turn_after_a_pause() {
        let start = Instant::now();
        let (pulse, at) = (Pulse::new(start), |seconds| start + Duration::from_secs(seconds));
        assert_eq!([1, 9].map(|seconds| pulse.unread_time(at(seconds)).as_secs()), [0, 7]);
        pulse.beat(at(9));
        assert_eq!(pulse.unread_time(at(9)).as_secs(), 7);
        pulse.beat(at(10));
        assert_eq!(pulse.unread_time(at(10)), Duration::ZERO);
    }
}
