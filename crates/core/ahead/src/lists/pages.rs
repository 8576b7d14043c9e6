//! Makes the list for one peer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Position, RING, Span, Spans, overlap, without};
use cellmesh_replica::{ChangedKeys, Snapshot};
use itertools::Itertools;
use rangemap::RangeMap;

use super::heard::MARKS_PER_STEP;
use super::mark::{Mark, PackedMarks};
use super::{List, Lists, NAME_BYTES_MAX, NAMES_MAX, Page};
use crate::goals::Offers;
use crate::knowledge::Packed;
use crate::overlay::{UNITS_MAX, versions};
use crate::share::Share;
use crate::{Config, Neighbor, ReadAhead};

/// Fetches wait behind a page, so it has about this many marks, at 3 bytes each.
const PAGE_MARKS: usize = 1024;

/// A key is small if its content takes no more.
const SMALL_BYTES_MAX: usize = 512;
/// One that several cells have written is named up to this size.
const SHARED_BYTES_MAX: usize = 40 << 10;

/// The states of this cell that lists are made from. One serves all links, since it may cost a write to the store.
#[derive(Default)]
pub(crate) struct Rounds {
    /// The last that has begun, and when.
    pub number: u64,
    began_at: Duration,
    /// What this cell knew then, until the round is ready.
    next: Option<Arc<Knowledge>>,
    /// A round is used only after a pause, in which peers that keep up confirm this cell's own writes.
    ready: Option<(u64, Snapshot)>,
}

impl Rounds {
    /// Returns whether one has begun.
    pub fn advance(&mut self, is_needed: bool, ahead: &ReadAhead, now: Duration) -> bool {
        let (replica, config) = (&ahead.overlay.replica, &ahead.config);
        if let Some(known) = self.next.take_if(|_| now >= self.began_at + config.lag()) {
            // By now the store mostly has it, and nothing needs to be written.
            let has_all = |snapshot: &Snapshot| snapshot.knowledge().covers_all(&known);
            let stored = || replica.stored_snapshot(&RING).ok().filter(has_all);
            // On a disk that takes no writes, even a new snapshot may not.
            let snapshot =
                is_needed.then(|| stored().or_else(|| replica.snapshot(&RING).ok().filter(has_all))).flatten();
            self.ready = snapshot.map(|snapshot| (self.number, snapshot));
        }
        self.ready.take_if(|_| !is_needed);
        if now < self.began_at + config.round() {
            return false;
        }
        // A peer's list leaves out what this cell had confirmed, so the snapshot must be the later of the two.
        ahead.lists.write().values_mut().for_each(List::begin_round);
        (self.number, self.began_at) = (self.number + 1, now);
        self.next = Some(replica.published().knowledge);
        self.ready.take_if(|(number, _)| *number + 1 < self.number);
        true
    }

    /// Whether it keeps a snapshot.
    pub fn is_in_use(&self) -> bool {
        self.ready.is_some()
    }

    /// What the oldest round in use has. A mark that it covers need not be passed on.
    pub fn known(&self) -> Option<&Knowledge> {
        self.ready.as_ref().map(|(_, snapshot)| snapshot.knowledge()).or(self.next.as_ref()).map(|known| &**known)
    }
}

#[derive(Default)]
pub(crate) struct Lister {
    /// The goal of the last round, and where the peer still lacks that of the round before, since when.
    told: Knowledge,
    behind: Spans,
    behind_since: Duration,
    /// The goal of that time. Once the peer has it, the link has only trailed.
    first_told: Knowledge,
    pub is_listing: bool,
    /// Where this cell no longer knows all that it has removed.
    forgotten: Spans,
    /// The writes that are listed. Those of a list that was passed on need not be listed again when they arrive here.
    listed: Knowledge,
    /// The keys that the peer has been told by name.
    named: BTreeSet<Mark>,
    /// The round in which each span was last listed.
    rounds: RangeMap<Border, u64>,
    /// By link, the lists that the last page passed on. Every page after that round has had them.
    passed_on_since: BTreeMap<u64, u64>,
    pub share: Share<4>,
}

impl Lister {
    pub fn needs_rounds(&self) -> bool {
        self.is_listing || self.told.stretch_count() > 0
    }

    pub fn begin_round(&mut self, to: &Neighbor, (offers, lists): (&Offers, &Lists), config: &Config, now: Duration) {
        let told = &offers.told(to.id);
        if self.behind.is_empty() {
            (self.behind_since, self.is_listing) = (now.saturating_sub(config.round()), false);
            self.named.clear();
        }
        let confirmed = to.link.confirmed();
        if !self.is_listing && confirmed.covers_all(&self.first_told.meet(told)) {
            (self.first_told, self.behind_since) = (told.clone(), now.saturating_sub(config.round()));
        }
        let earlier = std::mem::replace(&mut self.told, told.clone());
        let behind = told.meet(&earlier).lacked_by(&confirmed).spans();
        self.behind = behind.iter().map(whole_positions).collect();
        self.forgotten = &self.forgotten & &self.behind;
        // A backlog that ends before it is due needs no list.
        let is_long = now + to.link.backlog_time() + 2 * config.round() >= self.behind_since + config.due();
        let is_of_use =
            |list: &List| self.behind.iter().any(|span| list.listed.stretches_over(span.clone()).next().is_some());
        let passes_on = || passed_on(to, offers, lists).any(|(_, list)| is_of_use(list));
        self.is_listing = !self.behind.is_empty() && (self.is_listing || is_long || passes_on());
    }

    /// The next span to list, and the round in which it last was. Those that have never been come first.
    fn next_span(&self, to: &Neighbor, round: u64) -> Option<(Span, u64)> {
        let open = &without(&self.behind, &self.forgotten) & &to.link.shared();
        let unlisted = open.iter().find_map(|span| self.rounds.gaps(span).next().map(|gap| (gap, 0)));
        unlisted.or_else(|| {
            let listed = open.iter().flat_map(|span| {
                self.rounds.overlapping(span).filter_map(|(piece, last)| Some((overlap(piece, span)?, *last)))
            });
            listed.filter(|(_, last)| *last < round).min_by_key(|(_, last)| *last)
        })
    }

    pub fn has_work(&self, to: &Neighbor, rounds: &Rounds) -> bool {
        self.is_listing && rounds.ready.as_ref().is_some_and(|(round, _)| self.next_span(to, *round).is_some())
    }

    pub fn next_page(&mut self, to: &Neighbor, rounds: &Rounds, (offers, lists): (&Offers, &Lists)) -> Option<Page> {
        let (round, snapshot) = rounds.ready.as_ref()?;
        let (mut span, last_round) = self.next_span(to, *round)?;
        let confirmed = to.link.confirmed().within(&span);
        // A cell that is being filled serves no reads yet.
        if to.link.is_in_core()
            && confirmed.stretch_count() == 0
            && snapshot.knowledge().within(&span).stretch_count() > 0
        {
            self.behind.remove(span);
            return None;
        }
        let (mut marks, mut small) = (BTreeSet::new(), Vec::new());
        let since = |(link, _)| (link, self.passed_on_since.get(&link).copied().unwrap_or(*round));
        self.passed_on_since = passed_on(to, offers, lists).map(since).collect();
        for (link, list) in passed_on(to, offers, lists) {
            // A page speaks for all of a list, so it brings the marks of any rounds in which that was not passed on.
            let first_round = if last_round > self.passed_on_since[&link] { last_round } else { 0 };
            let mut count = 0;
            for (index, (mark, is_new)) in list.marks(&span.clone(), first_round..*round).enumerate() {
                if (count >= PAGE_MARKS || index >= MARKS_PER_STEP) && span.start < mark.span().start {
                    span.end = mark.span().start;
                    break;
                }
                count += usize::from(is_new && marks.insert(mark));
                small.extend(list.name_of(mark).filter(|_| is_new).map(|name| (mark, name.clone())));
            }
        }
        let theirs = Knowledge::joined([&confirmed, &self.listed.within(&span)]);
        let Ok(ChangedKeys { keys, end, forgotten }) = snapshot.changed_keys(&span, &theirs, PAGE_MARKS) else {
            self.behind.clear();
            return None;
        };
        for (position, key) in keys {
            let mark = Mark::of(position, &key);
            marks.insert(mark);
            let may_be_named = self.named.len() < NAMES_MAX && !self.named.contains(&mark);
            small.extend((may_be_named && is_worth_naming(position, &key, snapshot)).then_some((mark, key)));
        }
        self.forgotten.extend(forgotten.iter().map(whole_positions));
        span.end = end.position().map_or(Border::End, Border::before).max(span.start.clone());
        if span.is_empty() {
            // More keys share one position than a page holds.
            self.forgotten.insert(whole_positions(&(span.start..end)));
            return None;
        }
        let complete = Vec::from_iter(self.forgotten.gaps(&span));
        marks.retain(|mark| complete.iter().any(|span| overlap(span, &mark.span()).is_some()));
        let mut listed = snapshot.knowledge().over(&complete);
        for (_, list) in passed_on(to, offers, lists) {
            listed.join(&list.listed_before((rounds.number - round) as usize, &span).over(&complete));
        }
        self.rounds.extend(complete.into_iter().map(|span| (span, *round)));
        let listed = listed.lacked_by(&confirmed);
        let base = listed.meet(&theirs);
        self.listed.join(&listed);
        small.retain(|(mark, _)| marks.contains(mark) && self.named.len() < NAMES_MAX && self.named.insert(*mark));
        // Names that are alike then lie together, and compress well.
        let names = small.into_iter().map(|(_, name)| name).sorted_unstable().collect();
        Some(Page { span, marks: PackedMarks::of(&marks), names, base: Packed(base), listed: Packed(listed) })
    }
}

/// A backlog's bulk is mostly large keys that one cell has written. Those that are small or that several share are cheap to fetch, or
/// likely to be read. One that has been removed is small. A failed read is in the replica's health.
fn is_worth_naming(position: Position, key: &[u8], snapshot: &Snapshot) -> bool {
    let (mut bytes, mut units, mut writers) = (0, 0, BTreeSet::new());
    let fits = |bytes, units| bytes <= SHARED_BYTES_MAX && units <= UNITS_MAX;
    let read = snapshot.scan(&Border::around_key(position, key), |stored| {
        (bytes, units) = (bytes + stored.content_bytes(), units + 1);
        writers.extend(versions(std::slice::from_ref(&stored.unit)).map(|version| version.dot.actor.name_bits()));
        if fits(bytes, units) { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    read.is_ok() && key.len() <= NAME_BYTES_MAX && fits(bytes, units) && (bytes <= SMALL_BYTES_MAX || writers.len() > 1)
}

/// The lists that are passed on to this peer, each with its link.
fn passed_on<'a>(to: &Neighbor, offers: &'a Offers, lists: &'a Lists) -> impl Iterator<Item = (u64, &'a List)> {
    offers.behind(Some(to.id)).filter_map(|(link, _)| Some((link, lists.get(&link)?)))
}

fn whole_positions(Span { start, end }: &Span) -> Span {
    let after =
        |position: Position| if Border::before(position) == *end { end.clone() } else { Border::after(position) };
    start.position().map_or(Border::End, Border::before)..end.position().map_or(Border::End, after)
}
