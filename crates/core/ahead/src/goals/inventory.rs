//! What a field cell had when a link to the core or to a neighbour came up.
//!
//! Its first word takes several round trips, and may come by way of another home. This takes half of one and comes
//! directly, so the home knows where that word can bring nothing new, and when it has come.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, RING, Spans, without};
use cellmesh_replica::Replica;

use super::own::STRETCHES_MAX;
use super::{Reach, Source};
use crate::knowledge::Packed;
pub(crate) use crate::wire::Inventory;

impl Inventory {
    /// None while a neighbour other than this link's has yet to say what it has, or if it would be too large.
    pub fn take(link: u64, replica: &Replica, reach: &Reach, now: Duration) -> Option<Self> {
        let neighbors = || reach.working(Some(link)).filter(|source| !source.is_uplink);
        if replica.published().knowledge.stretch_count() > STRETCHES_MAX || !neighbors().all(Source::has_said_all) {
            return None;
        }
        let all = Knowledge::joined([&replica.latest(&RING).0, &reach.in_reach]);
        let all =
            if reach.sources[&link].is_uplink { all.over(without(&all.spans(), &reach.paused).iter()) } else { all };
        let old =
            all.meet(&Knowledge::joined([&reach.timeline.due_by(now + reach.config.gap()), &reach.timeline.undated]));
        (all.stretch_count() <= STRETCHES_MAX).then(|| Self { recent: Packed(all.lacked_by(&old)), old: Packed(old) })
    }
}

/// The part of a peer's inventory that this cell has neither got nor heard of. Until one comes, that may be anything.
#[derive(Default)]
pub(super) struct Owed(Option<Inventory>);

impl Owed {
    pub fn new(inventory: Inventory) -> Self {
        Self(Some(inventory))
    }

    pub fn is_open(&self) -> bool {
        self.0.as_ref().is_some_and(|it| !it.old.0.is_empty() || !it.recent.0.is_empty())
    }

    pub fn is_known(&self) -> bool {
        self.0.is_some()
    }

    /// A cell may be a home of only a part of what the peer holds, so each part is settled by itself, unless they are single keys.
    pub fn settle(&mut self, heard: &Knowledge) {
        for Packed(writes) in self.0.iter_mut().flat_map(|it| [&mut it.old, &mut it.recent]) {
            *writes =
                if heard.stretch_count() > STRETCHES_MAX { writes.lacked_by(heard) } else { writes.beyond(heard) };
        }
    }

    /// Nothing waits for it any longer.
    pub fn forgive(&mut self) {
        self.0 = Some(Inventory { old: Packed::default(), recent: Packed::default() });
    }

    pub fn spans(&self) -> Spans {
        self.spans_by(|it| &it.old.0.spans() | &it.recent.0.spans())
    }

    /// Where some of it may be due.
    pub fn old_spans(&self) -> Spans {
        self.spans_by(|it| it.old.0.spans())
    }

    fn spans_by(&self, spans_of: impl Fn(&Inventory) -> Spans) -> Spans {
        self.0.as_ref().map_or_else(|| Spans::from_iter([RING.clone()]), spans_of)
    }
}
