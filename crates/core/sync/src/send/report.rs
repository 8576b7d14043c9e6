//! Tells the peer when a backlog begins and ends, and now and then how large it is.

use std::time::Duration;

use cellmesh_crdt::Span;
use cellmesh_replica::Replica;

use super::{Sender, expected};
use crate::wire::{Message, ToReceiver};
use crate::{Backlog, Path, Step, SyncLane};

/// About how often a backlog is sampled.
const SAMPLINGS: u32 = 6;

#[derive(Default)]
pub(super) struct Reports {
    last_at: Duration,
    began_at: Duration,
    /// When the sweep was last sampled as a whole.
    sampled_at: Duration,
}

impl Sender {
    pub(super) fn report(&mut self, replica: &Replica, path: Path, now: Duration, step: &mut Step) {
        let (reported, has_backlog) = (self.peer.lock().outgoing, self.has_backlog());
        let due = self.reports.last_at + self.config.report_every;
        if has_backlog == (reported.bytes > 0) && (!has_backlog || now < due) {
            has_backlog.then(|| step.again_at(due));
            return;
        }
        // Sampling costs some reading, so it is repeated only when a fair part of the backlog's time has passed.
        let Reports { began_at, sampled_at, .. } = &mut self.reports;
        if reported.bytes == 0 {
            (*began_at, *sampled_at) = (now, now);
        } else if now - *sampled_at > (now - *began_at + Duration::from_millis(reported.milliseconds)) / SAMPLINGS {
            *sampled_at = now;
            self.sweep.forget_sizes();
        }
        let backlog = if has_backlog { self.estimate(replica, path, now) } else { Backlog::default() };
        (self.reports.last_at, self.peer.lock().outgoing) = (now, backlog);
        // A backlog that stands still, as it does behind a full disk, is not worth a word or a timer.
        if backlog != reported {
            step.send(SyncLane::Control, &Message::ToReceiver(ToReceiver::Backlog(backlog)));
            has_backlog.then(|| step.again_at(now + self.config.report_every));
        }
    }

    /// When the backlog will have been sent, by the last report.
    pub(super) fn backlog_ends_at(&self) -> Duration {
        self.reports.last_at + Duration::from_millis(self.peer.lock().outgoing.milliseconds)
    }

    fn estimate(&mut self, replica: &Replica, path: Path, now: Duration) -> Backlog {
        // Most sweeps between homes are over sooner than anyone asks.
        let is_worth_sampling = !self.config.is_in_core || now >= self.reports.began_at + self.config.report_every;
        let theirs = |span: &Span| expected(&self.peer, &self.told, span);
        // A replica that cannot be read has stopped, and the sweep says so.
        let unswept_bytes = if is_worth_sampling { self.sweep.size_left(replica, theirs).unwrap_or(0) } else { 0 };
        let weight = (self.tail.queue.weight() + (self.oversize.left_bytes() + self.unpacked.weight())) as f64;
        let bytes = unswept_bytes + (weight * self.outlet.wire_bytes_per_weight()) as u64 + 1;
        Backlog { bytes, milliseconds: bytes.saturating_mul(1000) / self.outlet.bytes_per_second(path) }
    }
}
