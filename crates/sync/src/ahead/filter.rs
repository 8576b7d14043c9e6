//! The filter of pending keys: in the spans that were surveyed, only a key with a mark needs a fetch.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use cellmesh_crdt::{Border, Position, Span, Spans, hash_tag};
use serde::{Deserialize, Serialize};

use super::Lag;

/// What a mark takes in memory.
const MARK_BYTES: usize = 16;

/// The bits of a position that tell the keys of one hash tag apart.
const KEY_BITS: u32 = 24;

/// Stands for a key: its position, less the bits that a key with no hash tag does not need.
///
/// Unlike the bits of a Bloom filter, marks can be cut to a span and joined by the cells that pass them on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Mark(Position);

impl Mark {
    pub fn of(position: Position, key: &[u8]) -> Self {
        Self(if hash_tag(key).is_some() { position } else { *position.tag_range().start() })
    }

    /// Where the keys with this mark lie.
    pub fn positions(self) -> RangeInclusive<Position> {
        Some(self.0.tag_range()).filter(|range| *range.start() == self.0).unwrap_or(self.0..=self.0)
    }

    pub fn span(self) -> Span {
        Border::around(self.positions())
    }
}

/// Marks on the wire: the gaps between them, each with a bit that says whether its low zeros are left out.
#[derive(Debug, Default, Serialize, Deserialize)]
pub(super) struct PackedMarks(Vec<u128>);

impl PackedMarks {
    pub fn of(marks: &BTreeSet<Mark>) -> Self {
        let mut last = 0;
        let gaps = marks.iter().map(|Mark(position)| position.0 - std::mem::replace(&mut last, position.0));
        let pack = |gap: u128| if gap.trailing_zeros() >= KEY_BITS { gap >> KEY_BITS << 1 | 1 } else { gap << 1 };
        Self(gaps.map(u128::from).map(pack).collect())
    }

    pub fn unpack(&self) -> BTreeSet<Mark> {
        let gaps = self.0.iter().map(|packed| ((packed >> 1) as u64) << if packed & 1 == 1 { KEY_BITS } else { 0 });
        let positions = gaps.scan(0_u64, |sum, gap| {
            *sum = sum.wrapping_add(gap);
            Some(*sum)
        });
        positions.map(|position| Mark(Position(position))).collect()
    }
}

/// What is known of the keys that one peer has pending.
#[derive(Default)]
pub(super) struct Filter {
    /// Where the peer's page of a survey has come, so that its later marks must be kept.
    opened: Spans,
    /// The part of that in which the removals have been found too.
    complete: Spans,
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
        let mark = Mark::of(position, key);
        match (self.complete.contains(&Border::before(position)), self.marks.contains(&mark)) {
            (false, _) => Lag::Unknown,
            (true, false) => Lag::Level,
            (true, true) => self.recent.get(&mark).map_or(Lag::Unknown, |at| Lag::since(*at, now)),
        }
    }

    /// The marks that keys in the span may have.
    pub fn marks_in(&self, span: &Span) -> impl Iterator<Item = Mark> {
        let first = span.start.position().map_or(Position(u64::MAX), |start| *start.tag_range().start());
        let from = span.start.position().map(|start| Mark(Position(start.0.max(first.0 + 1))));
        let of_tag = self.marks.get(&Mark(first)).into_iter();
        let rest = from.into_iter().flat_map(|from| self.marks.range(from..));
        of_tag.chain(rest.take_while(|mark| Border::before(mark.0) < span.end)).copied()
    }

    /// Takes the marks that the peer found in a span.
    pub fn open(&mut self, span: Span, marks: &BTreeSet<Mark>) {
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

    /// Takes the mark of a key that was just written.
    pub fn touch(&mut self, mark: Mark, now: Duration) {
        if self.opened.overlaps(&mark.span()) && self.marks.insert(mark) {
            self.recent.insert(mark, now);
        }
    }

    /// Stops telling the marks from before this time from those of the backlog.
    pub fn age(&mut self, before: Duration) {
        self.recent.retain(|_, at| *at >= before);
    }

    pub fn forget(&mut self, span: &Span) {
        self.opened.remove(span.clone());
        self.complete.remove(span.clone());
        let unused = Vec::from_iter(self.marks_in(span).filter(|mark| !self.opened.overlaps(&mark.span())));
        for mark in unused {
            self.marks.remove(&mark);
            self.recent.remove(&mark);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_come_back_from_a_few_bytes_each() {
        for (prefix, bytes_each) in [("{east}:", 2.0), ("", 4.5)] {
            let keys = (0..10_000).map(|index| format!("{prefix}{index}"));
            let marks = keys.map(|key| Mark::of(Position::of(key.as_bytes()), key.as_bytes())).collect();
            let packed = PackedMarks::of(&marks);
            assert_eq!(packed.unpack(), marks);
            let bytes = postcard::to_stdvec(&packed).expect("it is plain data").len();
            assert!(bytes as f64 <= bytes_each * 10_000.0, "{bytes} bytes");
        }
    }
}
