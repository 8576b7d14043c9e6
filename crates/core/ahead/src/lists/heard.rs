//! One peer's list, as far as it has come.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Position, Span, Spans, Vector, without};

use super::mark::Mark;
use super::{NAME_BYTES_MAX, NAMES_MAX, Page};
use crate::Name;

/// The memory of a mark in a list, and of a name.
const MARK_BYTES: usize = 64;
const NAME_BYTES: usize = 128;

/// The marks that are looked at in one go, since reads wait for the list meanwhile.
pub(super) const MARKS_PER_STEP: usize = 1 << 14;

/// One page's part in the list.
struct Step {
    round: u64,
    before: Knowledge,
    after: Knowledge,
}

/// A cell on the way may pass one mark on in this many rounds.
const REPEAT_ROUNDS: u64 = 2;

/// The pages that marked a key.
struct Marked {
    first: Arc<Step>,
    /// Those on either side of its last long pause. With them a key that is marked again stays cleared of earlier writes.
    pause: Option<[Arc<Step>; 2]>,
    last: Arc<Step>,
}

/// What a list says of one key.
#[derive(Default)]
pub(crate) struct Listing {
    /// The key lacks none of these.
    pub cleared: Vector,
    /// Whether it lacks a later one.
    pub is_marked: bool,
}

#[derive(Default)]
pub(crate) struct List {
    marks: BTreeMap<Mark, Marked>,
    names: BTreeMap<Mark, Blob>,
    pub(super) listed: Knowledge,
    /// What was listed when the last round began, and the one before.
    by_round: [Knowledge; 2],
    /// Where the list says nothing, since marks were dropped for want of memory, or the replica dropped its data.
    void: Spans,
    /// The next mark to be checked against the replica.
    cursor: Option<Mark>,
}

impl List {
    pub fn is_empty(&self) -> bool {
        self.listed.is_empty() && self.marks.is_empty()
    }

    pub fn memory_bytes(&self) -> usize {
        self.marks.len() * MARK_BYTES + self.names.len() * NAME_BYTES
    }

    /// The keys that it names in these spans, and perhaps a few beside them.
    pub fn names<'a>(&'a self, spans: &'a Spans) -> impl Iterator<Item = &'a Blob> {
        self.names.iter().filter(|(mark, _)| spans.overlaps(&mark.span())).map(|(_, name)| name)
    }

    pub(super) fn name_of(&self, mark: Mark) -> Option<&Blob> {
        self.names.get(&mark)
    }

    pub fn forget(&mut self, spans: &Spans) {
        self.void.extend(spans & &self.listed.spans());
    }

    /// All lists take `used_bytes` of `bytes_max`. Names get only the first half, since a list that lacks a mark is void.
    pub fn add(
        &mut self,
        Page { span, marks, names, listed, .. }: Page,
        round: u64,
        [used_bytes, bytes_max]: [usize; 2],
    ) {
        if span.is_empty() {
            return;
        }
        // The mark of a key with no hash tag stands for a range, which a page may cut.
        let last = span.end.position().unwrap_or(Position(u64::MAX));
        let around =
            Border::around(*span.start.position().unwrap_or(last).tag_range().start()..=*last.tag_range().end());
        let before = self.listed.within(&around);
        self.listed.join(&listed.0);
        if used_bytes > bytes_max {
            return self.void.insert(span);
        }
        let step = Arc::new(Step { round, before, after: self.listed.within(&around) });
        for mark in marks.unpack() {
            let again = |marked: &mut Marked| {
                let earlier = std::mem::replace(&mut marked.last, step.clone());
                (round > earlier.round + REPEAT_ROUNDS).then(|| marked.pause = Some([earlier, step.clone()]));
            };
            let first = || Marked { first: step.clone(), pause: None, last: step.clone() };
            self.marks.entry(mark).and_modify(again).or_insert_with(first);
        }
        let room = (NAMES_MAX - self.names.len()).min((bytes_max / 2).saturating_sub(used_bytes) / NAME_BYTES);
        let names = names.iter().filter(|name| name.len() <= NAME_BYTES_MAX).take(room);
        // A copy, so that no name keeps its message in memory.
        let names = names.map(|name| (Mark::of(Position::of(name), name), Blob::from(&name[..])));
        self.names.extend(names.filter(|(mark, _)| self.marks.contains_key(mark)));
    }

    /// What it says of the key with this span, given that the key `shows` some writes.
    pub fn look_up(&self, (position, key): &Name, span: &Span, shows: impl Fn(&Vector) -> bool) -> Listing {
        // A sweep may have stopped inside the key.
        let listed = self.listed.least(span);
        if listed.is_empty() || self.void.overlaps(span) {
            return Listing::default();
        }
        let is_shown = |step: &Arc<Step>| shows(&step.after.most(span));
        match self.marks.get(&Mark::of(*position, key)) {
            Some(Marked { first, pause, last }) if !is_shown(last) => {
                let unshown = pause.as_ref().filter(|[earlier, _]| is_shown(earlier)).map_or(first, |[_, later]| later);
                Listing { cleared: unshown.before.least(span), is_marked: true }
            }
            _ => Listing { cleared: listed, is_marked: false },
        }
    }

    /// Whether it says that no key in the span lacks this write, or an earlier one of its actor, at a replica that knows this much.
    pub fn clears(&self, span: &Span, write: Dot, known: &Knowledge) -> bool {
        let is_spared = |(mark, _): (Mark, bool)| {
            let (Marked { first, last, .. }, span) = (&self.marks[&mark], mark.span());
            first.before.least(&span).has(write) || known.least(&span).covers(&last.after.most(&span))
        };
        self.listed.least(span).has(write) && !self.void.overlaps(span) && self.marks(span, 0..0).all(is_spared)
    }

    pub(super) fn begin_round(&mut self) {
        self.by_round = [self.listed.clone(), std::mem::take(&mut self.by_round[0])];
    }

    /// What was listed in the span, this many rounds before the last began.
    pub(super) fn listed_before(&self, rounds: usize, span: &Span) -> Knowledge {
        self.by_round[rounds].over(without(&Spans::from_iter([span.clone()]), &self.void).iter())
    }

    /// The marks in the span in order, each with whether it came in one of these rounds.
    pub(super) fn marks(&self, span: &Span, rounds: std::ops::Range<u64>) -> impl Iterator<Item = (Mark, bool)> {
        let (start, end) = (span.start.position().unwrap_or(Position(u64::MAX)), span.end.clone());
        let across_start = self.marks.get_key_value(&Mark::any_at(*start.tag_range().start()));
        let marks = across_start.into_iter().chain(self.marks.range(Mark::any_at(start)..));
        let marks = marks.take_while(move |(mark, _)| Border::before(mark.position()) < end);
        marks.map(move |(mark, Marked { first, last, .. })| {
            (*mark, first.round < rounds.end && last.round >= rounds.start)
        })
    }

    /// Drops some of the marks whose writes have arrived.
    pub fn tidy(&mut self, known: &Knowledge) {
        if known.covers_all(&self.listed) {
            *self = Self::default();
        }
        let mut marks = self.marks.range(self.cursor.unwrap_or(Mark::any_at(Position(0)))..);
        // Neighbouring marks mostly come from one page, and lie in one stretch.
        let mut judged = ([Vector::default(), Vector::default()], true);
        let has_arrived = |(mark, Marked { last, .. }): &(&Mark, &Marked)| {
            let pair = [known.least(&mark.span()), last.after.most(&mark.span())];
            if pair != judged.0 {
                judged = (pair.clone(), pair[0].covers(&pair[1]));
            }
            judged.1
        };
        let arrived =
            Vec::from_iter(marks.by_ref().take(MARKS_PER_STEP / 8).filter(has_arrived).map(|(mark, _)| *mark));
        self.cursor = marks.next().map(|(mark, _)| *mark);
        arrived.iter().for_each(|mark| _ = (self.marks.remove(mark), self.names.remove(mark)));
    }
}
