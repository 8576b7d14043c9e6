//! Spans for which a new link is about to speak. Reads there wait for its first announcement, or a few seconds.
//!
//! Otherwise they would lack a backlog without knowing it, between a cell's old home and its new one, and while a field
//! cell that was dark finds its homes.

use std::time::Duration;

use cellmesh_crdt::{Border, RING};
use rangemap::RangeMap;

use super::announce::{HOPS_MAX, Pending};

#[derive(Default)]
pub(super) struct Handovers {
    /// With the hops of the announcement that has ended.
    awaited: Pending,
    awaited_since: RangeMap<Border, Duration>,
    /// Which link has lately begun to speak for each span, and when.
    renewed: RangeMap<Border, (u64, Duration)>,
}

impl Handovers {
    pub fn spans(&self) -> &Pending {
        &self.awaited
    }

    /// Peers wait only where they were told to.
    pub fn is_awaited(&self, border: &Border, is_for_peer: bool) -> bool {
        self.awaited.get(border).is_some_and(|hops| !is_for_peer || *hops < HOPS_MAX)
    }

    /// This cell has just reached the core. Its peers need not hear of that.
    pub fn expect_homes(&mut self, now: Duration) {
        self.awaited.insert(RING.clone(), HOPS_MAX);
        self.awaited_since.insert(RING.clone(), now);
    }

    /// This link has stopped syncing these pending spans. Its successor may have spoken already.
    pub fn expect_other_than(&mut self, link: u64, mut spans: Pending, now: Duration) {
        self.renewed.iter().filter(|(_, (other, _))| *other != link).for_each(|(span, _)| spans.remove(span.clone()));
        self.awaited_since.extend(spans.iter().map(|(span, _)| (span.clone(), now)));
        self.awaited.extend(spans);
    }

    pub fn note_renewed(&mut self, link: u64, spans: &Pending, now: Duration) {
        for (span, _) in spans.iter() {
            self.awaited.remove(span.clone());
            self.renewed.insert(span.clone(), (link, now));
        }
    }

    /// Forgets all from before this time.
    pub fn expire(&mut self, before: Duration) {
        for (span, since) in std::mem::take(&mut self.awaited_since) {
            if since < before { self.awaited.remove(span) } else { self.awaited_since.insert(span, since) }
        }
        self.renewed = std::mem::take(&mut self.renewed).into_iter().filter(|(_, (_, at))| *at >= before).collect();
    }
}
