//! Which spans a cell tells a peer are pending: where the peer lacks what is overdue, and what other peers announce.
//!
//! A span stays pending until the peer has confirmed what made it so. No timer can end it while data is on its way.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Span, Spans};
use cellmesh_replica::Replica;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::inner;
use crate::Link;
use crate::link::Outlook;
use crate::spans::{entries_within, without};

/// Links form a tree, but may hold a cycle for a while. Whatever is passed on then ends after this many hops.
pub(super) const HOPS_MAX: u8 = 6;

/// How often knowledge is sampled in the time that it takes to fall due.
const SAMPLES_PER_LAG: u32 = 8;

pub(super) type Pending = RangeMap<Border, Origin>;

/// Where a pending span comes from.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Origin {
    /// The number of cells that have passed it on.
    pub hops: u8,
    /// The field cells that have a backlog in it, each by some random bits of its actor.
    pub ships: BTreeSet<u16>,
    /// Those that had one, and are between two homes.
    pub moving_ships: BTreeSet<u16>,
}

/// Adds a span. Where it overlaps others, all their ships count, and the fewest hops.
pub(super) fn add(pending: &mut Pending, span: Span, origin: Origin) {
    let earlier = entries_within(pending, &span);
    pending.insert(span, origin.clone());
    for (span, Origin { hops, ships, moving_ships }) in earlier {
        let (ships, moving_ships) = (&ships | &origin.ships, &moving_ships | &origin.moving_ships);
        pending.insert(span, Origin { hops: hops.min(origin.hops), ships, moving_ships });
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Announcement {
    pub pending: Vec<(Span, Origin)>,
    /// Where a link has just begun to sync, here or further away, so that earlier answers say nothing of its data.
    pub renewed: Vec<(Span, Origin)>,
    /// What stops being pending only because this link no longer syncs it.
    pub unshared: Vec<Span>,
}

/// Makes the announcements for one peer.
#[derive(Default)]
pub(super) struct Herald {
    announced: Pending,
    shared: Spans,
    passed_on: Spans,
    /// What the peer must confirm before its spans stop being pending.
    owed: Knowledge,
    /// What this cell knew while the peer lacked some of it, with the time at which it is overdue.
    falling_due: VecDeque<(Duration, Arc<Knowledge>)>,
}

impl Herald {
    pub fn announced(&self) -> &Pending {
        &self.announced
    }

    /// Whether there is nothing to announce until something else happens.
    pub fn is_idle(&self) -> bool {
        self.announced.is_empty() && self.falling_due.is_empty()
    }

    /// The next announcement, if there is news. `heard` and `renewed` are from the cell's other peers.
    pub fn update<'a>(
        &mut self,
        link: &Link,
        heard: impl Iterator<Item = &'a Pending>,
        renewed: impl Iterator<Item = &'a Pending>,
        replica: &Replica,
        now: Duration,
    ) -> Option<Announcement> {
        let outlook = &link.outlook();
        let ships = BTreeSet::from_iter(link.is_uplink().then(|| replica.actor().0 as u16));
        let (passed_on, mut renewed) = (pass_on(heard, &outlook.shared), pass_on(renewed, &outlook.shared));
        let passed_spans = passed_on.iter().map(|(span, _)| span.clone()).collect();
        // What has just arrived here has still to reach the peer.
        for span in without(&self.passed_on, &passed_spans) {
            self.owed.join(&replica.latest(&span).0);
        }
        // Nothing says how old the writes are that a new peer lacks.
        let known = replica.published().knowledge;
        for span in without(&outlook.shared, &self.shared) {
            self.owed.join(&known.within(&span));
            add(&mut renewed, span, Origin { ships: ships.clone(), ..Origin::default() });
        }
        let unshared = Vec::from_iter(self.announced.iter().flat_map(|(span, _)| outlook.shared.gaps(span)));
        (self.passed_on, self.shared) = (passed_spans, outlook.shared.clone());
        self.owe_overdue(outlook, known, now);

        let lacked: Spans = outlook.confirmed.lacks(&self.owed).intersection(&self.shared).collect();
        self.owed = Vec::from_iter(lacked.iter().flat_map(|span| self.owed.pieces(span))).into();
        let mut pending = passed_on;
        for span in lacked.iter().map(whole_positions) {
            // What was passed on keeps its hops while it is owed, or it could go round a cycle of links for ever.
            let mut hops = RangeMap::from_iter([(span.clone(), 0)]);
            for earlier in [&self.announced, &pending] {
                hops.extend(entries_within(earlier, &span).into_iter().map(|(span, origin)| (span, origin.hops)));
            }
            for (span, hops) in hops {
                add(&mut pending, span, Origin { hops, ships: ships.clone(), ..Origin::default() });
            }
        }
        let has_news = pending != self.announced || !renewed.is_empty();
        self.announced = pending.clone();
        has_news.then(|| Announcement { pending: Vec::from_iter(pending), renewed: Vec::from_iter(renewed), unshared })
    }

    fn owe_overdue(&mut self, outlook: &Outlook, known: Arc<Knowledge>, now: Duration) {
        let due_at = now + outlook.lag_max;
        let is_time =
            self.falling_due.back().is_none_or(|(last, _)| *last + outlook.lag_max / SAMPLES_PER_LAG <= due_at);
        // Frames that were all sent may still wait long, on a stalled link or at a slow peer.
        let lacks_any = || self.shared.iter().any(|span| !outlook.confirmed.covers_all(&known.within(span)));
        if is_time && (outlook.has_backlog || lacks_any()) {
            self.falling_due.push_back((due_at, known));
        }
        while let Some((_, overdue)) = self.falling_due.pop_front_if(|(due_at, _)| *due_at <= now) {
            self.shared.iter().for_each(|span| self.owed.join(&overdue.within(span)));
        }
    }
}

/// The shared parts of other peers' spans, one hop further.
fn pass_on<'a>(others: impl Iterator<Item = &'a Pending>, shared: &Spans) -> Pending {
    let heard = others.flat_map(|pending| shared.iter().flat_map(|span| entries_within(pending, span)));
    let mut all = Pending::new();
    for (span, origin) in heard.filter(|(_, origin)| origin.hops < HOPS_MAX) {
        add(&mut all, span, Origin { hops: origin.hops + 1, ..origin });
    }
    all
}

/// Widens a span to whole positions, so that keys which were merged by themselves cut no holes in an announcement.
pub(super) fn whole_positions(Span { start, end }: &Span) -> Span {
    let end = inner(end).map_or(end.clone(), |(position, _)| Border::after(position));
    start.position().map_or(Border::End, Border::before)..end
}
