//! When the open window closes, and when history is next read.

use std::time::Duration;

use cellmesh_replica::Lsn;

use super::tail::Tail;
use crate::{Config, Path, Step};

/// History that keeps growing is read this often, and not for each record.
const READ_EVERY: Duration = Duration::from_millis(50);

/// What TLS, TCP and the confirmation add to each window.
const WINDOW_OVERHEAD_BYTES: usize = 200;

#[derive(Default)]
pub(super) struct WindowTimer {
    closed_at: Option<Duration>,
    /// The bytes sent from history since then.
    sent_bytes: usize,
    /// Somebody waits for the log up to here, so no window stays open until that has gone.
    hurried_to: Option<Lsn>,
}

impl WindowTimer {
    pub fn hurry(&mut self, lsn: Lsn) {
        self.hurried_to = Some(lsn);
    }

    pub fn note_published(&mut self, lsn: Lsn, window_is_empty: bool) {
        self.hurried_to.take_if(|hurried_to| *hurried_to <= lsn && window_is_empty);
    }

    pub fn note_sent(&mut self, wire_bytes: usize) {
        self.sent_bytes += wire_bytes;
    }

    fn due(&self, tail: &Tail, is_long: bool, config: &Config, path: Path) -> Duration {
        let spacing = match is_long || tail.queue.weight() > 0 {
            true => config.pace.with_backlog,
            false => config.pace.after(self.sent_bytes + WINDOW_OVERHEAD_BYTES, path.round_trip),
        };
        self.closed_at.filter(|_| self.hurried_to.is_none()).map_or(Duration::ZERO, |closed_at| closed_at + spacing)
    }

    /// Whether the window closes now. One that fills its part of the share does not wait.
    pub fn closes(
        &mut self,
        tail: &Tail,
        is_long: bool,
        share_bytes: usize,
        config: &Config,
        path: Path,
        now: Duration,
    ) -> bool {
        let full = tail.window.weight() >= share_bytes / 2;
        let closes = !tail.window.is_empty() && (full || now >= self.due(tail, is_long, config, path));
        if closes {
            (self.closed_at, self.sent_bytes) = (Some(now), 0);
        }
        closes
    }

    /// Says what to wait for.
    #[expect(clippy::too_many_arguments, reason = "the timer keeps none of the sender's state")]
    pub fn wait(
        &self,
        tail: &Tail,
        is_long: bool,
        busy_history: bool,
        config: &Config,
        path: Path,
        now: Duration,
        step: &mut Step,
    ) {
        let due = self.due(tail, is_long, config, path);
        if !tail.window.is_empty() {
            step.again_at(due);
        }
        if busy_history && self.hurried_to.is_none() {
            step.again_at(due.max(now + config.pace.least).min(now + READ_EVERY));
        } else {
            step.on_history = true;
        }
    }
}
