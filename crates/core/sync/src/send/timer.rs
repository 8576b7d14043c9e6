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

    fn due(&self, tail: &Tail, long_gap: Option<Duration>, config: &Config, path: Path) -> Duration {
        let Some(closed_at) = self.closed_at.filter(|_| self.hurried_to.is_none()) else { return Duration::ZERO };
        let (pace, unbroken) = (&config.pace, closed_at - self.unbroken_since);
        if tail.queue.weight() > 0 {
            closed_at + pace.with_backlog
        } else if let Some(gap) = long_gap {
            closed_at + gap
        } else if unbroken >= Pace::SUSTAINED_AFTER {
            pace.sustained.mul_f64(closed_at.div_duration_f64(pace.sustained).floor() + 1.0)
        } else {
            closed_at
                + pace.after(self.sent_bytes + WINDOW_OVERHEAD_BYTES, path.round_trip, unbroken >= Pace::STEADY_AFTER)
        }
    }

    /// Whether windows have followed each other for so long that another is likely.
    pub fn is_steady(&self) -> bool {
        self.closed_at.is_some_and(|at| at >= self.unbroken_since + Pace::STEADY_AFTER)
    }

    /// Whether the window closes now. One that fills its part of the share does not wait.
    pub fn closes(
        &mut self,
        tail: &Tail,
        long_gap: Option<Duration>,
        share_bytes: usize,
        config: &Config,
        path: Path,
        now: Duration,
    ) -> bool {
        let full = tail.window.weight() >= share_bytes / 2;
        let closes = !tail.window.is_empty() && (full || now >= self.due(tail, long_gap, config, path));
        if closes {
            if self.closed_at.is_none_or(|closed_at| now > closed_at + 3 * config.pace.most) {
                self.unbroken_since = now;
            }
            (self.closed_at, self.sent_bytes) = (Some(now), 0);
        }
        closes
    }

    /// Says what to wait for.
    pub fn wait(&self, tail: &Tail, long_gap: Option<Duration>, config: &Config, path: Path, step: &mut Step) {
        let due = self.due(tail, long_gap, config, path);
        if !tail.window.is_empty() {
            step.again_at(due);
        }
        (step.on_history, step.history_from) = (true, due);
        step.is_awaited |= self.is_hurried();
    }
}
