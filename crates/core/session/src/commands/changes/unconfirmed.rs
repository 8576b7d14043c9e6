//! The replicas at which a consumer has read, and which have not been asked since what they have.
//!
//! A read comes after its page, and so may show a write that no cursor names. If the replica then goes back to a snapshot
//! that nothing gives away, the consumer would keep that write. A replica that is still in the same run has all that it
//! showed, so the cursor awaits what it has. After a restart, or with no answer, its pages come again.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, CellId, Span, Spans};
use serde::{Deserialize, Serialize};

use super::awaited::PATIENCE_SECONDS;
use super::cursor::Listed;

#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Unconfirmed(BTreeMap<CellId, Reads>);

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Reads {
    /// The run of the replica that gave the first of the pages.
    pub actor: Actor,
    pub spans: Spans,
    pub listed: Listed,
    /// The second in which it first gave no answer. The consumer may still come back to a cell that reaches it.
    silent_since: Option<u64>,
}

impl Reads {
    pub fn has_waited(&self, second: u64) -> bool {
        self.silent_since.is_some_and(|since| since.abs_diff(second) >= PATIENCE_SECONDS)
    }
}

impl Unconfirmed {
    /// Returns the pages to give again if the replica does not confirm its reads.
    pub fn add(&mut self, (cell, actor): (&CellId, Actor), span: Span) -> &mut Listed {
        let (spans, listed, silent_since) = Default::default();
        let reads = self.0.entry(cell.clone()).or_insert(Reads { actor, spans, listed, silent_since });
        reads.spans.insert(span);
        &mut reads.listed
    }

    /// Takes out those to ask now. Another cell that was silent is asked only once more, since that takes time.
    pub fn take_due(&mut self, here: &CellId, second: u64, may_go_back: bool) -> Vec<(CellId, Reads)> {
        let is_due = |cell: &CellId, reads: &mut Reads| {
            cell == here || reads.silent_since.is_none() || (may_go_back && reads.has_waited(second))
        };
        self.0.extract_if(.., is_due).collect()
    }

    pub fn put_off(&mut self, cell: CellId, reads: Reads, second: u64) {
        self.0.insert(cell, Reads { silent_since: reads.silent_since.or(Some(second)), ..reads });
    }

    /// The second since which each has been silent.
    pub fn seconds(&self) -> impl Iterator<Item = u64> {
        self.0.values().filter_map(|reads| reads.silent_since)
    }

    pub fn entry_count(&self) -> usize {
        self.0.values().map(|reads| 1 + reads.spans.len() + reads.listed.entry_count()).sum()
    }
}
