//! When the open window closes, and when history is next read.

use std::time::Duration;

use cellmesh_replica::Lsn;

use super::tail::Tail;
use crate::{Config, Pace, Path, Step};

/// What TLS, TCP and the confirmation add to each window.
const WINDOW_OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct WindowTimer {
    closed_at: Option<Duration>,
    /// Since when there has been no pause between windows.
    unbroken_since: Duration,
    /// The bytes sent from history since then.
    sent_bytes: usize,
    /// Somebody waits for the log up to here, so no window stays open until that has gone.
    hurried_to: Option<Lsn>,
    /// Whether the last window was one of a [crowd](super::crowd), whose ticks the link then keeps.
    pub is_in_crowd: bool,
}

/// The first multiple of the gap after this time.
pub(crate) fn next_tick(time: Duration, gap: Duration) -> Duration {
    time + gap - Duration::from_nanos((time.as_nanos() % gap.as_nanos().max(1)) as u64)
}

impl WindowTimer {
    pub fn hurry(&mut self, lsn: Lsn) {
        self.hurried_to = Some(lsn);
    }

    pub fn is_hurried(&self) -> bool {
        self.hurried_to.is_some()
    }

    pub fn note_published(&mut self, lsn: Lsn, window_is_empty: bool) {
        self.hurried_to.take_if(|hurried_to| *hurried_to <= lsn && window_is_empty);
    }

    pub fn note_sent(&mut self, wire_bytes: usize) {
        self.sent_bytes += wire_bytes;
    }

    fn due(&self, is_behind: bool, config: &Config, path: Path) -> Duration {
        let Some(closed_at) = self.closed_at.filter(|_| self.hurried_to.is_none()) else { return Duration::ZERO };
        let (pace, unbroken) = (&config.pace, closed_at - self.unbroken_since);
        if self.is_in_crowd {
            next_tick(closed_at, pace.tick(is_behind))
        } else if is_behind {
            closed_at + pace.with_backlog
        } else if unbroken >= Pace::SUSTAINED_AFTER {
            next_tick(closed_at, pace.sustained)
        } else {
            closed_at
                + pace.after(self.sent_bytes + WINDOW_OVERHEAD_BYTES, path.round_trip, unbroken >= Pace::STEADY_AFTER)
        }
    }

    /// Whether windows have followed each other for so long that another is likely.
    pub fn is_steady(&self) -> bool {
        self.is_in_crowd || self.closed_at.is_some_and(|at| at >= self.unbroken_since + Pace::STEADY_AFTER)
    }

    /// Whether the window closes now. One that fills its part of the share does not wait.
    pub fn closes(
        &mut self,
        tail: &Tail,
        is_behind: bool,
        is_full: bool,
        config: &Config,
        path: Path,
        now: Duration,
    ) -> bool {
        let closes = tail.has_open_window() && (is_full || now >= self.due(is_behind, config, path));
        if closes {
            if self.closed_at.is_none_or(|closed_at| now > closed_at + 3 * config.pace.most) {
                self.unbroken_since = now;
            }
            (self.closed_at, self.sent_bytes) = (Some(now), 0);
        }
        closes
    }

    /// Says what to wait for.
    pub fn wait(&self, tail: &Tail, is_behind: bool, config: &Config, path: Path, step: &mut Step) {
        let due = self.due(is_behind, config, path);
        if tail.has_open_window() {
            step.again_at(due);
        }
        (step.on_history, step.history_from) = (true, due);
        step.is_awaited |= self.is_hurried();
    }
}
