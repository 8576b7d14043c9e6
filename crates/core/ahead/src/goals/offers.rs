//! What each link can bring, for those who fetch. It is published after each turn of the speaker.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Spans, Vector};

/// Where a link leads.
#[derive(PartialEq, Eq)]
pub(super) enum Bearing {
    /// From a field cell to the core, with the spans that it syncs.
    ToCore(Spans),
    Other,
}

impl Bearing {
    /// Whether what this link brings is passed on over that one. Homes hear of each other without a field cell between them,
    /// unless they are so far apart that it syncs a span with both.
    pub fn feeds(&self, to: &Self) -> bool {
        match (self, to) {
            (Self::ToCore(from), Self::ToCore(to)) => from.iter().any(|span| to.overlaps(span)),
            _ => true,
        }
    }
}

pub(crate) struct Offer {
    pub(super) bearing: Bearing,
    pub is_holder: bool,
    /// Where the peer can be asked, and all that the link has ever synced.
    pub spoken: Spans,
    pub ever_synced: Spans,
    /// What it has last said that it can bring.
    pub writes: Knowledge,
    /// What counts as in reach through it, parked goals included.
    pub(super) counted: Knowledge,
    /// What this cell has last said that it can bring to the peer.
    pub(super) told: Knowledge,
    /// Until when the link only trails steady writes.
    pub trails_until: Option<Duration>,
}

/// By link. One outlasts its link, since its list stays true.
#[derive(Default)]
pub(crate) struct Offers(pub(super) BTreeMap<u64, Offer>);

impl Offers {
    pub fn get(&self, link: u64) -> Option<&Offer> {
        self.0.get(&link)
    }

    pub fn told(&self, link: u64) -> Knowledge {
        self.get(link).map(|offer| offer.told.clone()).unwrap_or_default()
    }

    /// Whether any link has writes to bring, either way.
    pub fn name_any(&self) -> bool {
        self.0.values().any(|offer| !offer.counted.is_empty() || !offer.told.is_empty())
    }

    /// The last of the links that can bring any write in the span.
    pub fn newest_link_for(&self, span: &Span) -> Option<u64> {
        let has_any =
            |offer: &Offer| !offer.writes.is_empty() && offer.writes.stretches_over(span.clone()).next().is_some();
        self.0.iter().rfind(|(_, offer)| has_any(offer) && offer.spoken.contains(&span.start)).map(|(link, _)| *link)
    }

    /// Those that a link's peer hears of through this cell.
    pub fn behind(&self, link: Option<u64>) -> impl Iterator<Item = (u64, &Offer)> {
        let to = link.and_then(|link| self.get(link)).map_or(&Bearing::Other, |offer| &offer.bearing);
        let offers = self.0.iter().map(|(id, offer)| (*id, offer));
        offers.filter(move |(id, offer)| Some(*id) != link && offer.bearing.feeds(to))
    }

    /// Those of these writes that are in reach in the span for a link's peer, beyond this cell.
    pub fn within(&self, writes: &Vector, span: &Span, link: u64) -> Vector {
        let mut all = Vector::default();
        for (_, offer) in self.behind(Some(link)).filter(|(_, offer)| !offer.counted.is_empty()) {
            all = all.join(&offer.counted.most(span).meet(writes));
            if all == *writes {
                break;
            }
        }
        all
    }
}
