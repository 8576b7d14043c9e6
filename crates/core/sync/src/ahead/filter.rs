//! The filter of pending keys: in the spans that were surveyed, only a key with a mark needs a fetch.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Position, Span, Spans, Vector};

use super::Lag;
use super::mark::Mark;

/// What a mark takes in memory.
const MARK_BYTES: usize = 16;

/// What is known of the keys that one peer has pending.
#[derive(Default)]
pub(super) struct Filter {
    /// Where the peer's page of a survey has come, so that its later marks must be kept.
    opened: Spans,
    /// The part of that in which the removals have been found too.
    complete: Spans,
    /// What the peer knew when it made its pages.
    upto: Knowledge,
    marks: BTreeSet<Mark>,
    /// When the marks came that are only for a write of the last few seconds.
    recent: BTreeMap<Mark, Duration>,
}

impl Filter {
    pub fn memory_bytes(&self) -> usize {
        (self.marks.len() + 2 * self.recent.len()) * MARK_BYTES
    }

    pub fn opened(&self) -> &Spans {
        &self.opened
    }

    pub fn complete(&self) -> &Spans {
        &self.complete
    }

    /// How far this cell's replica is behind the peer in a key.
    pub fn lag(&self, position: Position, key: &[u8], now: Duration) -> Lag {
        if !self.complete.contains(&Border::before(position)) {
            return Lag::Unknown;
        }
        let marks = [Mark::of(position, key), Mark::any_at(position)].into_iter();
        let lag = |mark: Mark| self.recent.get(&mark).map_or(Lag::Unknown, |at| Lag::since(*at, now));
        marks.filter(|mark| self.marks.contains(mark)).map(lag).max().unwrap_or(Lag::Level)
    }

    /// The marks that keys in the span may have.
    pub fn marks_in(&self, span: &Span) -> impl Iterator<Item = Mark> {
        let start = span.start.position().unwrap_or(Position(u64::MAX));
        let untagged = Some(*start.tag_range().start()).filter(|first| *first < start);
        let untagged = untagged.and_then(|first| self.marks.get(&Mark::any_at(first)));
        let rest =
            self.marks.range(Mark::any_at(start)..).take_while(|mark| Border::before(mark.position()) < span.end);
        untagged.into_iter().chain(rest).copied()
    }

    /// Takes the marks that the peer found in a span.
    pub fn open(&mut self, span: Span, upto: &Vector, marks: &BTreeSet<Mark>) {
        self.upto.set(span.clone(), upto.clone());
        self.opened.insert(span);
        self.add_old(marks.iter().copied());
    }

    /// Takes the marks that this cell found there. Whatever was forgotten since the span was opened stays so.
    pub fn close(&mut self, span: Span, marks: impl Iterator<Item = Mark>) {
        self.complete.extend(self.opened.intersection(&Spans::from_iter([span])));
        self.add_old(marks);
    }

    fn add_old(&mut self, marks: impl Iterator<Item = Mark>) {
        for mark in marks {
            self.marks.insert(mark);
            self.recent.remove(&mark);
        }
    }

    /// Takes the mark of a key that was written at this time, or at any.
    pub fn touch(&mut self, mark: Mark, at: Option<Duration>) {
        match at {
            _ if !self.opened.overlaps(&mark.span()) => (),
            Some(at) => self.recent.extend(self.marks.insert(mark).then_some((mark, at))),
            None => self.add_old([mark].into_iter()),
        }
    }

    /// What the peer knew when it surveyed the key, unless the filter has long held it for pending.
    pub fn cleared_as_of(&self, position: Position, key: &[u8]) -> Option<Vector> {
        let mark = Mark::of(position, key);
        let is_cleared = !self.marks.contains(&mark) || self.recent.contains_key(&mark);
        is_cleared.then(|| self.upto.at(&Border::before(position)))
    }

    /// Stops telling the marks from before this time from those of the backlog.
    pub fn age(&mut self, before: Duration) {
        self.recent.retain(|_, at| *at >= before);
    }

    pub fn forget(&mut self, span: &Span) {
        self.opened.remove(span.clone());
        self.complete.remove(span.clone());
        self.upto.set(span.clone(), Vector::default());
        let unused = Vec::from_iter(self.marks_in(span).filter(|mark| !self.opened.overlaps(&mark.span())));
        for mark in unused {
            self.marks.remove(&mark);
            self.recent.remove(&mark);
        }
    }
}
