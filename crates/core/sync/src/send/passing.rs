//! Passing a fast backlog on to another home, as the frames that were merged here.
//!
//! Those come a lot at a time, and history has room for little more than one. A link that misses them must read them back
//! from the store. So it reads at once while they come, and the next lot waits a moment for it to have room.

use std::time::Duration;

use cellmesh_replica::Lsn;

use super::Sender;
use crate::Step;

/// The link still has a backlog for this long after a lot, so that the peer keeps its credit up for the next.
const LINGER: Duration = Duration::from_millis(250);

/// How far such a link is.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Passing {
    /// It has room for a lot, and has read history up to this place in the log.
    Ready(Lsn),
    Full,
}

impl Sender {
    /// Comes before each reading of history.
    pub(super) fn expect_lots(&mut self, now: Duration) {
        self.tail.takes_lots = self.config.is_in_core && self.share.last_lot_at().is_some_and(|at| now < at + LINGER);
    }

    /// Follows each reading of history, before which it was published up to this place.
    pub(super) fn note_chunks(&mut self, read: Lsn, now: Duration) {
        let is_lot = std::mem::take(&mut self.tail.has_new_chunks) && self.tail.takes_lots;
        self.passing_until.take_if(|until| *until <= now && self.tail.queue.weight() == 0);
        if is_lot {
            self.passing_until = Some(now + LINGER);
        }
        let is_full = self.tail.weight() > self.share.bytes(&self.config) / 4;
        self.share.set_passing(self.passing_until.map(|_| if is_full { Passing::Full } else { Passing::Ready(read) }));
    }

    pub(super) fn await_chunks(&self, now: Duration, step: &mut Step) {
        if let Some(until) = self.passing_until {
            step.again_at(until.max(now + self.config.retry));
            step.history_from = now;
        }
    }
}
