//! Follows history for the keys that are written while a backlog lasts, so that peers can be told to fetch them again.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Border, Spans};
use cellmesh_replica::{Origin, Record, Replica, Source};

use super::announce::Pending;
use super::channel::Marks;
use super::mark::Mark;

const RECORDS_PER_READ: u64 = 256;

/// History turns over fast if one read takes more than this part of it.
const FAST_DIVISOR: u64 = 8;

#[derive(Default)]
pub(super) struct Written {
    /// What each link has announced. Its chunks there are left out, since it has marked their keys already.
    pub announced: BTreeMap<Source, Pending>,
    /// The first record that was not read.
    position: u64,
    /// By the link that brought the change.
    marks: BTreeMap<Option<Source>, BTreeSet<Mark>>,
    /// Whether records left history before they were read.
    has_gap: bool,
}

impl Written {
    /// Takes the new records in these spans. Returns whether the next read must come soon.
    pub fn read(&mut self, spans: &Spans, replica: &Replica) -> bool {
        let history = replica.published().history;
        let first = std::mem::replace(&mut self.position, history.end);
        if spans.is_empty() {
            return false;
        }
        for start in (first..history.end).step_by(RECORDS_PER_READ as usize) {
            let records = replica.history(start, RECORDS_PER_READ.min(history.end - start) as usize);
            self.has_gap |= records.is_none();
            records.iter().flatten().for_each(|record| self.take(record, spans));
        }
        (history.end - first) * FAST_DIVISOR > history.end - history.start
    }

    fn take(&mut self, record: &Record, spans: &Spans) {
        let (source, is_chunk) = match record.origin {
            Origin::Frame { source, swept, .. } => (Some(source), swept),
            _ => (None, false),
        };
        let announced = source.filter(|_| is_chunk).and_then(|source| self.announced.get(&source));
        if spans.overlaps(&record.span) && announced.is_none_or(|it| it.gaps(&record.span).next().is_some()) {
            let deltas = record.keys.iter().filter(|delta| spans.contains(&Border::before(delta.position)));
            self.marks.entry(source).or_default().extend(deltas.map(|delta| Mark::of(delta.position, &delta.key)));
        }
    }

    /// The keys that were written since the last [`Self::clear`], but not by this peer.
    pub fn marks_for(&self, peer: Source) -> Marks {
        let others = self.marks.iter().filter(|(source, _)| **source != Some(peer));
        (!self.has_gap).then(|| others.flat_map(|(_, marks)| marks).copied().collect())
    }

    pub fn clear(&mut self) {
        (self.marks, self.has_gap) = Default::default();
    }
}
