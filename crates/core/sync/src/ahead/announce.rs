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

use super::handover::{Owner, Wait};
use super::inner;
use crate::Link;
use crate::link::Outlook;
use crate::spans::{entries_within, within, without};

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
    /// Whose backlogs it holds, as far as those may move to another link.
    pub owners: BTreeSet<Owner>,
}

/// Adds a span. Where it overlaps others, all their owners count, and the fewest hops.
pub(super) fn add(pending: &mut Pending, span: Span, origin: Origin) {
    let earlier = entries_within(pending, &span);
    pending.insert(span, origin.clone());
    for (span, Origin { hops, owners }) in earlier {
        pending.insert(span, Origin { hops: hops.min(origin.hops), owners: &owners | &origin.owners });
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct Announcement {
    /// The spans that it speaks for.
    pub shared: Vec<Span>,
    pub pending: Vec<(Span, Origin)>,
    /// Where a link has just begun to sync, here or further away, so that earlier answers say nothing of its data.
    pub renewed: Vec<(Span, Origin)>,
    /// The field cells whose backlogs it would show, if that has changed.
    pub reached: Option<Vec<(Span, Origin)>>,
    /// The waits that the peer has not been told of.
    pub waits: Vec<Wait>,
}

/// What a cell has heard from its other peers.
pub(super) struct Heard<'a> {
    pub pending: Vec<&'a Pending>,
    pub renewed: Vec<&'a Pending>,
    pub reached: Vec<&'a Pending>,
    /// Whether `reached` may have changed since the last announcement.
    pub has_new_reach: bool,
    pub waits: &'a [Wait],
}

/// Makes the announcements for one peer.
#[derive(Default)]
pub(super) struct Herald {
    announced: Pending,
    shared: Spans,
    /// The spans that it has begun to share since, and for which the peer owes already.
    noted: Spans,
    passed_on: Spans,
    reached: Pending,
    waits: Vec<Wait>,
    /// What the peer must confirm before its spans stop being pending.
    owed: Knowledge,
    /// What this cell knew while the peer lacked some of it, with the time at which it is overdue.
    falling_due: VecDeque<(Duration, Arc<Knowledge>)>,
}

impl Herald {
    pub fn announced(&self) -> &Pending {
        &self.announced
    }

    pub fn shared(&self) -> &Spans {
        &self.shared
    }

    /// Whether there is nothing to announce until something else happens.
    pub fn is_idle(&self) -> bool {
        self.announced.is_empty() && self.falling_due.is_empty()
    }

    /// Whether the link syncs other spans than the last announcement spoke for.
    pub fn is_outdated(&self, link: &Link) -> bool {
        link.shared() != self.shared
    }

    /// Has the peer owe what this cell knows of the spans that they have begun to share, since nothing says how old the
    /// writes are that it lacks there.
    pub fn note_new_spans(&mut self, shared: &Spans, replica: &Replica) {
        for span in without(&without(shared, &self.shared), &self.noted) {
            self.owed.join(&replica.published().knowledge.within(&span));
            self.noted.insert(span);
        }
    }

    /// Has the peer owe what this cell knows by the next announcement, too.
    pub fn forget_new_spans(&mut self) {
        self.noted.clear();
    }

    /// Whether the peer has confirmed all that keeps some span pending.
    pub fn is_paid(&self, link: &Link) -> bool {
        let mut own = self.announced.iter().filter(|(span, _)| !self.passed_on.overlaps(span));
        own.any(|(span, _)| link.confirms_all(&self.owed.within(span)))
    }

    /// The next announcement, if there is news.
    pub fn update(&mut self, link: &Link, heard: Heard, replica: &Replica, now: Duration) -> Option<Announcement> {
        let outlook = &link.outlook();
        let has_new_spans = outlook.shared != self.shared;
        let pass_on = |others: &[&Pending]| pass_on(others, &outlook.shared, link);
        let (mut passed_on, mut renewed) = (pass_on(&heard.pending), pass_on(&heard.renewed));
        let reached = (Owner::behind(link).is_none() && (heard.has_new_reach || has_new_spans))
            .then(|| pass_on(&heard.reached))
            .filter(|reached| *reached != self.reached);
        reached.iter().for_each(|reached| self.reached.clone_from(reached));
        let told = std::mem::take(&mut self.waits);
        for wait in heard.waits.iter().filter(|_| !link.is_uplink()) {
            for span in within(&outlook.shared, &wait.span) {
                match wait.owner.is_named_on(link) {
                    true => self.waits.push(Wait { span, ..wait.clone() }),
                    false => add(&mut passed_on, span, Origin::default()),
                }
            }
        }
        let waits = self.waits.iter().filter(|wait| !told.contains(wait));
        let waits = Vec::from_iter(waits.map(|wait| wait.clone().turned(now)));
        let passed_spans = passed_on.iter().map(|(span, _)| span.clone()).collect();
        // What has just arrived here has still to reach the peer.
        for span in without(&self.passed_on, &passed_spans) {
            self.owed.join(&replica.latest(&span).0);
        }
        self.note_new_spans(&outlook.shared, replica);
        self.forget_new_spans();
        for span in without(&outlook.shared, &self.shared) {
            add(&mut renewed, span, Origin::default());
        }
        (self.passed_on, self.shared) = (passed_spans, outlook.shared.clone());
        self.owe_overdue(outlook, replica.published().knowledge, now);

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
                add(&mut pending, span, Origin { hops, ..Origin::default() });
            }
        }
        let has_news =
            has_new_spans || pending != self.announced || !renewed.is_empty() || reached.is_some() || !waits.is_empty();
        self.announced = pending.clone();
        has_news.then(|| Announcement {
            shared: self.shared.iter().cloned().collect(),
            pending: Vec::from_iter(pending),
            renewed: Vec::from_iter(renewed),
            reached: reached.map(Vec::from_iter),
            waits,
        })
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
fn pass_on(others: &[&Pending], shared: &Spans, link: &Link) -> Pending {
    let heard = others.iter().flat_map(|pending| shared.iter().flat_map(|span| entries_within(pending, span)));
    let mut all = Pending::new();
    for (span, Origin { hops, mut owners }) in heard.filter(|(_, origin)| origin.hops < HOPS_MAX) {
        owners.retain(|owner| owner.is_named_on(link));
        add(&mut all, span, Origin { hops: hops + 1, owners });
    }
    all
}

/// Widens a span to whole positions, so that keys which were merged by themselves cut no holes in an announcement.
pub(super) fn whole_positions(Span { start, end }: &Span) -> Span {
    let end = inner(end).map_or(end.clone(), |(position, _)| Border::after(position));
    start.position().map_or(Border::End, Border::before)..end
}
