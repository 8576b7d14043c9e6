//! What the sender does after a rejection or a stall, so that it never tries the same thing for ever.
//!
//! A span usually starts again by whatever way is cheapest: from history, on top of staged pieces, with patches. If that
//! fails too, it goes the *plain* way until the peer has caught up there: whole values from a fresh snapshot, on top of
//! only what the peer has merged.

use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Span, Spans, probe};
use cellmesh_replica::Replica;
use rangemap::RangeMap;

use super::{Sender, ask};
use crate::far_end::Rejection;
use crate::spans::{within, without};
use crate::{Repair, Step, Trouble};

#[derive(Default)]
pub(super) struct Setbacks {
    /// What did not arrive. A span is like any other again once the peer confirms this.
    owed: Knowledge,
    /// The first batch after each span's last rejection. Earlier ones built on the rejected frame, and fail with it.
    retried_from: RangeMap<Border, u64>,
    /// The spans that go the plain way, each with the position in history that its snapshot must have reached.
    plain: RangeMap<Border, u64>,
}

impl Setbacks {
    pub fn plain_spans(&self) -> Spans {
        self.plain.iter().map(|(span, _)| span.clone()).collect()
    }

    /// The position in history that a snapshot of the span must have reached, if any of it goes the plain way.
    pub fn plain_from(&self, span: &Span) -> Option<u64> {
        self.plain.overlapping(span).map(|(_, position)| *position).max()
    }

    pub fn forget(&mut self, span: Span) {
        self.retried_from.remove(span.clone());
        self.plain.remove(span.clone());
        self.owed.set(span, Default::default());
    }

    pub fn forget_confirmed(&mut self, confirmed: &Knowledge) {
        if !self.owed.is_empty() {
            without(&self.owed.spans(), &confirmed.lacks(&self.owed)).into_iter().for_each(|span| self.forget(span));
        }
    }
}

impl Sender {
    pub(super) fn handle_rejection(&mut self, rejection: Rejection, replica: &Replica, now: Duration, step: &mut Step) {
        probe!("sync: a frame was rejected");
        let Rejection { span, upto, batch, was_compared, confirmed } = rejection;
        // An earlier retry may have been confirmed since the last poll.
        self.setbacks.forget_confirmed(&confirmed);
        // No other way would find a voucher.
        let failed = if self.vouching.has_fallen_short() { Vec::new() } else { within(&self.running, &span) };
        // A peer that has let a part of the span go rejects the rest with it. The frames that built on that still fail too.
        let is_blameless = self.running.gaps(&span).next().is_some();
        for span in failed {
            if is_blameless {
                probe!("sync: a frame was rejected for a part that has stopped");
            } else if self.setbacks.retried_from.overlapping(&span).any(|(_, retried_from)| *retried_from <= batch) {
                probe!("sync: a span that was rejected twice is repaired");
                self.repair(&span, Trouble::RejectedTwice, replica, step);
            } else if was_compared {
                // The peer cannot search staged pieces, and history would stage the same ones again.
                probe!("sync: a rejected comparison goes the plain way");
                self.setbacks.plain.insert(span.clone(), replica.published().history.end);
            }
            self.setbacks.owed.raise(&span, &upto);
            self.setbacks.retried_from.insert(span, self.peer.lock().batches_sent());
        }
        self.halt(&span, replica);
        self.vouching.handle_rejection(span, now, step);
    }

    /// Starts a span again the plain way, from what the peer will say that it has. All of a key goes together.
    pub(super) fn repair(&mut self, span: &Span, trouble: Trouble, replica: &Replica, step: &mut Step) {
        let published = replica.published();
        for span in within(&self.running, &Border::around_cut_keys(span)) {
            self.setbacks.owed.join(&published.knowledge.within(&span));
            self.setbacks.plain.insert(span.clone(), published.history.end);
            self.setbacks.retried_from.insert(span.clone(), self.peer.lock().batches_sent());
            self.halt(&span, replica);
            ask(span.clone(), step);
            self.share.note_repair(Repair { peer: self.source, span, trouble });
        }
    }
}
