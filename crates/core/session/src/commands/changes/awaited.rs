//! The writes that a consumer may have read, and that its cursor does not cover.
//!
//! Mostly they soon come again. One that was lost with an unnoticed snapshot never does, and the consumer would keep it.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Knowledge, Now, Span, Spans, Vector};
use serde::{Deserialize, Serialize};

use crate::work::Executor;

/// How long a write may take to reach every replica while its cell is linked and has no backlog.
pub(super) const PATIENCE_SECONDS: u64 = 30;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Awaited {
    /// By their actor, and the second from which they should have been on their way.
    writes: BTreeMap<(Actor, u64), Knowledge>,
    /// When the present page began.
    #[serde(skip)]
    second: u64,
}

impl Awaited {
    pub fn set_time(&mut self, now: Now) {
        self.second = now.unix_ms / 1000;
    }

    /// A later write stands for its actor's earlier ones. The wait still ends, since a run that has lost writes makes no more.
    pub fn add(&mut self, writes: &Knowledge) {
        if writes.is_empty() {
            return;
        }
        let writes = writes.beyond(&Knowledge::joined(self.writes.values()));
        self.settle(&writes, &Spans::new());
        for (span, vector) in writes.iter() {
            for dot in vector.dots() {
                self.writes.entry((dot.actor, self.second)).or_default().raise(span, &Vector::from_iter([dot]));
            }
        }
    }

    /// Starts the wait again for the cells that are known to be dark or merging.
    pub fn excuse_absent_cells(&mut self, executor: &Executor) {
        let (Some(map), fleet) = (executor.view.load().map.clone(), executor.host.fleet()) else { return };
        for ((actor, since), writes) in std::mem::take(&mut self.writes) {
            // The other entries of a vector stand for no writes.
            let Some(writer) = map.cells().find(|cell| actor.is_of(cell.name())) else { continue };
            let is_absent = fleet.cells.get(writer.name()).is_some_and(|it| !it.is_linked || it.is_merging);
            let since = if is_absent && !writer.is_retired() { self.second } else { since };
            self.writes.entry((actor, since)).or_default().join(&writes);
        }
    }

    /// Where this cell made such writes, and no longer has them.
    pub fn lost_here(&self, executor: &Executor) -> Spans {
        let served = &executor.view.load().served;
        let lost = |writes| served.iter().flat_map(move |span| executor.own_writes_lacking(writes, span));
        self.writes.values().flat_map(lost).collect()
    }

    /// Where a replica that has this much of the span lacks writes that should have come.
    pub fn overdue(&self, span: &Span, has: &Knowledge) -> Spans {
        let due = self.writes.iter().filter(|((_, since), _)| since.abs_diff(self.second) >= PATIENCE_SECONDS);
        due.flat_map(|(_, writes)| has.lacks(&writes.within(span))).collect()
    }

    /// Drops those that have come again, and all where the consumer reads its keys anew.
    pub fn settle(&mut self, has: &Knowledge, rescan: &Spans) {
        self.writes.retain(|_, writes| {
            *writes = writes.beyond(has);
            rescan.iter().for_each(|span| writes.set(span.clone(), Vector::default()));
            !writes.is_empty()
        });
    }

    /// The second from which each should have been on its way.
    pub fn seconds(&self) -> impl Iterator<Item = u64> {
        self.writes.keys().map(|(_, since)| *since)
    }

    pub fn entry_count(&self) -> usize {
        self.writes.values().map(|writes| 1 + writes.stretch_count()).sum()
    }
}
