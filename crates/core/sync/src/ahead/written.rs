//! Follows history while a backlog lasts, for the changes that end answers: this cell's own, and those of its peers.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Border, Spans};
use cellmesh_replica::{Origin, Record, Source};

use super::channel::{Marks, Touch};
use super::mark::Mark;
use super::turn::Turn;

const RECORDS_PER_READ: u64 = 256;

#[derive(Default)]
pub(super) struct Written {
    /// The first record that was not read.
    position: u64,
    /// By the link that brought the change.
    marks: BTreeMap<Option<Source>, BTreeSet<Mark>>,
    /// Whether records left history before they were read.
    has_gap: bool,
}

impl Written {
    /// Takes the new records, and returns whether any were of use. Peers must hear of those in `followed`.
    pub fn read(&mut self, followed: &Spans, links: &BTreeMap<Source, u64>, turn: &mut Turn) -> bool {
        let (ahead, now) = (turn.ahead, turn.now.uptime);
        let history = ahead.replica.published().history;
        let first = std::mem::replace(&mut self.position, history.end);
        if followed.is_empty() && !ahead.table.lock().has_answers() {
            return false;
        }
        for start in (first..history.end).step_by(RECORDS_PER_READ as usize) {
            let Some(records) = ahead.replica.history(start, RECORDS_PER_READ.min(history.end - start) as usize) else {
                self.has_gap = true;
                ahead.table.lock().sources.values_mut().for_each(|source| source.touch_all(now));
                continue;
            };
            records.iter().for_each(|record| self.take(record, followed, links, turn));
        }
        first < history.end
    }

    fn take(&mut self, record: &Record, followed: &Spans, links: &BTreeMap<Source, u64>, turn: &mut Turn) {
        let (source, is_chunk) = match record.origin {
            Origin::Frame { source, swept, .. } => (Some(source), swept),
            _ => (None, false),
        };
        let link = source.and_then(|source| links.get(&source)).filter(|_| !record.keys.is_empty());
        let was_announced = link.is_some_and(|&link| {
            let mut table = turn.ahead.table.lock();
            let revived = table.revived(link, record);
            table.touch(link, &revived, None);
            turn.touched
                .extend((!revived.is_empty()).then_some((link, Touch { hops: 0, is_old: true, marks: Some(revived) })));
            table.sources.get(&link).is_some_and(|source| source.pending.gaps(&record.span).next().is_none())
        });
        // The sender of an announced backlog has marked the keys of its chunks already.
        if !(is_chunk && was_announced) && followed.overlaps(&record.span) {
            let deltas = record.keys.iter().filter(|delta| followed.contains(&Border::before(delta.position)));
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
