//! Backlogs that are between two links. Reads in their spans wait for the next link's announcement.
//!
//! Otherwise they would lack a backlog without knowing it, between a field cell's old home and its new one, and while a
//! field cell that was dark finds its homes.
//!
//! Core cells tell each other which field cells they reach, whether those have a backlog or not. So a wait ends wherever
//! its field cell is in reach again, in whatever order the news comes.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, RING, Span, Spans};
use serde::{Deserialize, Serialize};

use super::AheadConfig;
use super::announce::Pending;
use crate::{Link, source_of};

/// Whose backlog it is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Owner {
    /// A field cell, by a hash of its name.
    Ship(u32),
    /// At a field cell: the core, for which any home speaks.
    Core,
}

impl Owner {
    fn ship(cell: &CellId) -> Self {
        Self::Ship(source_of(cell).0 as u32)
    }

    /// The owner of all that the link's peer announces, unless the peer names them.
    pub fn behind(link: &Link) -> Option<Self> {
        link.is_to_holder().then_some(Self::Ship(link.source.0 as u32)).or(link.is_uplink().then_some(Self::Core))
    }

    /// Whether the link's peer follows this owner by itself. Any other peer only hears that a span is pending.
    pub fn is_named_on(self, link: &Link) -> bool {
        self != Self::Core && Self::behind(link).is_none()
    }
}

/// The cells that the map lists in a span, each with a part of the span.
pub(super) type Listings = Arc<dyn Fn(&Span) -> Vec<(CellId, Span)> + Send + Sync>;

/// A backlog that no link speaks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Wait {
    pub owner: Owner,
    pub span: Span,
    /// The uptime at which it began. On the wire it is the time since then.
    pub since: Duration,
}

impl Wait {
    /// Turns an uptime into an age, and back.
    pub fn turned(self, now: Duration) -> Self {
        Self { since: now.saturating_sub(self.since), ..self }
    }
}

#[derive(Default)]
pub(super) struct Handovers {
    waits: Vec<Wait>,
    /// Whether one has begun since the peers were last told. They must hear of it before any answer to a fetch.
    pub has_news: bool,
    /// Where a field cell that has just reached the core has not heard from a home yet, and since when.
    arriving: (Spans, Duration),
    pub listings: Option<Listings>,
}

impl Handovers {
    pub fn waits(&self) -> &[Wait] {
        &self.waits
    }

    pub fn spans(&self) -> impl Iterator<Item = &Span> {
        self.waits.iter().map(|wait| &wait.span).chain(self.arriving.0.iter())
    }

    /// The waits that hold up this cell's reads, or those of the link's peer.
    pub fn waits_for<'a>(&'a self, link: Option<&'a Link>) -> impl Iterator<Item = &'a Wait> {
        self.waits.iter().filter(move |wait| link.is_none_or(|link| !link.is_uplink() && !wait.owner.is_named_on(link)))
    }

    /// Until when such reads wait, if a link is awaited here. After that they are stale.
    pub fn waits_until(&self, border: &Border, link: Option<&Link>, config: &AheadConfig) -> Option<Duration> {
        let waits = self.waits_for(link).filter(|wait| wait.span.contains(border));
        let (arriving, arrived_at) = &self.arriving;
        let arrival = (link.is_none() && arriving.contains(border)).then(|| *arrived_at + config.arrival);
        waits.map(|wait| wait.since + config.queue_time_max).min().or(arrival)
    }

    /// This cell has just reached the core. Its peers need not hear of that.
    pub fn expect_homes(&mut self, now: Duration) {
        self.arriving = (Spans::from_iter([RING.clone()]), now);
    }

    /// A wait that has begun already keeps its time, so that no move can prolong it.
    pub fn expect(&mut self, wait: Wait) {
        let begun = self.waits.iter().filter(|other| other.owner == wait.owner).map(|other| other.span.clone());
        let (begun, count) = (Spans::from_iter(begun), self.waits.len());
        self.waits.extend(begun.gaps(&wait.span).map(|span| Wait { span, ..wait.clone() }));
        self.has_news |= self.waits.len() > count;
    }

    /// Ends the waits for what a link reaches.
    pub fn note_reached(&mut self, reached: &Pending) {
        self.narrow(|wait| {
            let found = reached.overlapping(&wait.span).filter(|(_, origin)| origin.owners.contains(&wait.owner));
            Spans::from_iter(found.map(|(span, _)| span.clone())).gaps(&wait.span).collect()
        });
        let homes = reached.iter().filter(|(_, origin)| origin.owners.contains(&Owner::Core));
        homes.for_each(|(span, _)| self.arriving.0.remove(span.clone()));
    }

    /// A backlog that has found no link is dark again. So is a cell that has found no home.
    pub fn expire(&mut self, config: &AheadConfig, now: Duration) {
        self.waits.retain(|wait| now <= wait.since + config.handover_max);
        if now > self.arriving.1 + config.arrival {
            self.arriving.0.clear();
        }
    }

    /// A field cell leaves a range only when its homes have all that it had there.
    pub fn forget_unlisted(&mut self) {
        let Some(listings) = self.listings.clone() else { return };
        self.narrow(|wait| {
            let listed = listings(&wait.span).into_iter();
            let listed = listed.filter(|(cell, _)| wait.owner == Owner::Core || wait.owner == Owner::ship(cell));
            &Spans::from_iter(listed.map(|(_, span)| span)) & &Spans::from_iter([wait.span.clone()])
        });
    }

    fn narrow(&mut self, left_of: impl Fn(&Wait) -> Spans) {
        let narrowed =
            |wait: &Wait| Vec::from_iter(left_of(wait).into_iter().map(|span| Wait { span, ..wait.clone() }));
        self.waits = self.waits.iter().flat_map(narrowed).collect();
    }
}
