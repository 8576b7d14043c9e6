//! Spans for which a new link is about to speak. Reads there wait for its first announcement, or a few seconds.
//!
//! Otherwise they would lack a backlog without knowing it, between a cell's old home and its new one, and while a field
//! cell that was dark finds its homes.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Border, RING};
use rangemap::RangeMap;

use super::announce::{HOPS_MAX, Origin, Pending, add};
use crate::spans::entries_within;

#[derive(Default)]
pub(super) struct Handovers {
    /// With the hops of the announcement that has ended, and the ships that have not been heard of since.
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
        self.awaited.get(border).is_some_and(|origin| !is_for_peer || origin.hops < HOPS_MAX)
    }

    /// This cell has just reached the core. Its peers need not hear of that.
    pub fn expect_homes(&mut self, now: Duration) {
        self.awaited.insert(RING.clone(), Origin { hops: HOPS_MAX, ..Origin::default() });
        self.awaited_since.insert(RING.clone(), now);
    }

    /// This link has stopped syncing these pending spans. Its successor may have spoken already.
    pub fn expect_other_than(&mut self, link: u64, spans: Pending, now: Duration) {
        for (span, Origin { hops, ships, moving_ships }) in spans {
            self.awaited_since.insert(span.clone(), now);
            add(&mut self.awaited, span, Origin { hops, ships: BTreeSet::new(), moving_ships: &ships | &moving_ships });
        }
        let successors = self.renewed.iter().filter(|(_, (other, _))| *other != link);
        self.end_without_ships(&successors.map(|(span, _)| (span.clone(), Origin::default())).collect());
    }

    pub fn note_renewed(&mut self, link: u64, spans: &Pending, now: Duration) {
        self.renewed.extend(spans.iter().map(|(span, _)| (span.clone(), (link, now))));
        self.end_without_ships(spans);
    }

    /// While homes change, many links begin. Only the ships' own announcements show that their backlogs are in reach.
    fn end_without_ships(&mut self, renewed: &Pending) {
        let awaited = Vec::from_iter(renewed.iter().flat_map(|(span, _)| entries_within(&self.awaited, span)));
        awaited
            .into_iter()
            .filter(|(_, it)| it.moving_ships.is_empty())
            .for_each(|(span, _)| self.awaited.remove(span));
    }

    /// Stops waiting for the ships in what a link has pending.
    pub fn note_pending(&mut self, pending: &Pending) {
        for (span, heard) in pending.iter() {
            for (span, origin) in entries_within(&self.awaited, span) {
                match &origin.moving_ships - &heard.ships {
                    left if left.len() == origin.moving_ships.len() => (),
                    left if left.is_empty() => self.awaited.remove(span),
                    moving_ships => self.awaited.insert(span, Origin { moving_ships, ..origin }),
                }
            }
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
