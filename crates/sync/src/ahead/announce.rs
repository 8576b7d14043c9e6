//! Which spans a cell tells each peer are pending: its own backlog to that peer, and what its other peers announce.

use std::time::Duration;

use cellmesh_crdt::{Border, Span, Spans};
use rangemap::RangeMap;

use crate::spans::entries_within;

/// Links form a tree, but may hold a cycle for a while. An announcement or a fetch then ends after this many hops.
pub(super) const HOPS_MAX: u8 = 6;

/// Pending spans, each with the number of cells that have passed it on.
pub(super) type Pending = RangeMap<Border, u8>;

/// The announcement for a peer with which `shared` is synced.
pub(super) fn announcement<'a>(own: &Spans, others: impl Iterator<Item = &'a Pending>, shared: &Spans) -> Pending {
    let heard = others.flat_map(|pending| shared.iter().flat_map(|span| entries_within(pending, span)));
    let passed_on = heard.filter(|(_, hops)| *hops < HOPS_MAX).map(|(span, hops)| (span, hops + 1));
    union(passed_on.chain(own.iter().map(|span| (span.clone(), 0))))
}

/// Where spans overlap, the fewest hops count.
fn union(spans: impl Iterator<Item = (Span, u8)>) -> Pending {
    let mut all = Vec::from_iter(spans);
    // Later entries win, so the fewest hops go last.
    all.sort_by_key(|(_, hops)| std::cmp::Reverse(*hops));
    all.into_iter().collect()
}

/// What one peer has announced.
///
/// A span that it no longer has pending may still be on its way, and so lingers. Only the peer's own spans do: those
/// that it passed on would go round a cycle of links for a long time.
#[derive(Default)]
pub(super) struct Announced {
    latest: Pending,
    lingering_until: RangeMap<Border, Duration>,
    both: Pending,
}

impl Announced {
    pub fn pending(&self) -> &Pending {
        &self.both
    }

    pub fn replace(&mut self, latest: Pending, linger_until: Duration) {
        let own = std::mem::replace(&mut self.latest, latest).into_iter().filter(|(_, hops)| *hops == 0);
        self.lingering_until.extend(own.map(|(span, _)| (span, linger_until)));
        self.combine();
    }

    pub fn expire(&mut self, now: Duration) {
        if self.lingering_until.iter().any(|(_, until)| *until < now) {
            let all = std::mem::take(&mut self.lingering_until);
            self.lingering_until = all.into_iter().filter(|(_, until)| *until >= now).collect();
            self.combine();
        }
    }

    fn combine(&mut self) {
        let lingering = self.lingering_until.iter().map(|(span, _)| (span.clone(), 0));
        self.both = union(lingering.chain(self.latest.clone()));
    }
}
