//! Which spans a cell tells a peer are pending: where the peer lacks what is overdue, and what other peers announce.
//!
//! A span stays pending until the peer has confirmed what made it so. No timer can end it while data is on its way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Span, Spans};
use cellmesh_replica::Replica;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use super::inner;
use crate::link::Outlook;
use crate::spans::{entries_within, without};

/// Links form a tree, but may hold a cycle for a while. Whatever is passed on then ends after this many hops.
pub(super) const HOPS_MAX: u8 = 6;

/// How often knowledge is sampled in the time that it takes to fall due.
const SAMPLES_PER_LAG: u32 = 8;

/// Spans, each with the number of cells that have passed it on.
pub(super) type Pending = RangeMap<Border, u8>;

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Announcement {
    pub pending: Vec<(Span, u8)>,
    /// Where a link has just begun to sync, here or further away, so that earlier answers say nothing of its data.
    pub renewed: Vec<(Span, u8)>,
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
        outlook: &Outlook,
        heard: impl Iterator<Item = &'a Pending>,
        renewed: impl Iterator<Item = &'a Pending>,
        replica: &Replica,
        now: Duration,
    ) -> Option<Announcement> {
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
            renewed.insert(span, 0);
        }
        let unshared = Vec::from_iter(self.announced.iter().flat_map(|(span, _)| outlook.shared.gaps(span)));
        (self.passed_on, self.shared) = (passed_spans, outlook.shared.clone());
        self.owe_overdue(outlook, known, now);

        let lacked: Spans = outlook.confirmed.lacks(&self.owed).intersection(&self.shared).collect();
        self.owed = Vec::from_iter(lacked.iter().flat_map(|span| self.owed.pieces(span))).into();
        // What was passed on keeps its hops while it is owed, or it could go round a cycle of links for ever.
        let owed = lacked.iter().map(whole_positions).flat_map(|span| {
            let new = self.announced.gaps(&span).map(|gap| (gap, 0)).collect::<Vec<_>>();
            entries_within(&self.announced, &span).into_iter().chain(new)
        });
        let pending: Pending = owed.chain(passed_on).collect();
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

/// The shared parts of other peers' spans, one hop further. Where they overlap, the fewest hops count.
fn pass_on<'a>(others: impl Iterator<Item = &'a Pending>, shared: &Spans) -> Pending {
    let heard = others.flat_map(|pending| shared.iter().flat_map(|span| entries_within(pending, span)));
    let mut all = Vec::from_iter(heard.filter(|(_, hops)| *hops < HOPS_MAX).map(|(span, hops)| (span, hops + 1)));
    // Later entries win, so the fewest hops go last.
    all.sort_by_key(|(_, hops)| std::cmp::Reverse(*hops));
    all.into_iter().collect()
}

/// Widens a span to whole positions, so that keys which were merged by themselves cut no holes in an announcement.
pub(super) fn whole_positions(Span { start, end }: &Span) -> Span {
    let end = inner(end).map_or(end.clone(), |(position, _)| Border::after(position));
    start.position().map_or(Border::End, Border::before)..end
}
