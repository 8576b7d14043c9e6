//! Spans for which a new link is about to speak. Reads there wait for its first announcement, and then are stale.
//!
//! Otherwise they would lack a backlog without knowing it, between a cell's old home and its new one, and while a field
//! cell that was dark finds its homes.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Border, RING};
use rangemap::RangeMap;

use super::AheadConfig;
use super::announce::{HOPS_MAX, Origin, Pending, add};
use crate::spans::entries_within;

#[derive(Default)]
pub(super) struct Handovers {
    /// With the hops of the announcement that has ended, and the ships that have not been heard of since.
    awaited: Pending,
    awaited_since: RangeMap<Border, Duration>,
    /// Where links have lately begun to speak, oldest first.
    renewed: VecDeque<(Duration, u64, Pending)>,
}

impl Handovers {
    pub fn spans(&self) -> &Pending {
        &self.awaited
    }

    /// Until when reads wait, if a new link is awaited here. Peers wait only where they were told to.
    pub fn waits_until(&self, border: &Border, is_for_peer: bool, config: &AheadConfig) -> Option<Duration> {
        let is_backlog = self.awaited.get(border)?.hops < HOPS_MAX;
        let wait = if is_backlog { config.handover } else { config.arrival };
        self.awaited_since.get(border).filter(|_| is_backlog || !is_for_peer).map(|since| *since + wait)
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
        let successors = self.renewed.iter().filter(|(_, other, _)| *other != link);
        for spans in Vec::from_iter(successors.map(|(.., spans)| spans.clone())) {
            self.end_without_ships(&spans);
            self.note_pending(&spans);
        }
    }

    pub fn note_renewed(&mut self, link: u64, spans: &Pending, now: Duration) {
        self.renewed.extend((!spans.is_empty()).then(|| (now, link, spans.clone())));
        self.end_without_ships(spans);
        self.note_pending(spans);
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

    /// A cell that has found no home is dark again. A backlog that has found none counts for longer.
    pub fn expire(&mut self, config: &AheadConfig, now: Duration) {
        for (span, since) in std::mem::take(&mut self.awaited_since) {
            for (span, origin) in entries_within(&self.awaited, &span) {
                let is_backlog = origin.hops < HOPS_MAX;
                if now > since + if is_backlog { config.handover_max } else { config.arrival } {
                    self.awaited.remove(span);
                } else {
                    self.awaited_since.insert(span, since);
                }
            }
        }
        self.renewed.retain(|(at, ..)| now <= *at + config.arrival);
    }
}
