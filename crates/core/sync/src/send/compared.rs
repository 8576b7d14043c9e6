//! What a sender keeps of a chunk until the peer has found its removals, and how it answers the peer's needs.

use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::{Span, Vector};
use cellmesh_replica::{Difference, Snapshot, StoredUnit};

use crate::Error;
use crate::fingerprint::Fingerprinter;
use crate::sketch::{Evidence, Need, Summary, Supply};
use crate::spans::within;
use crate::wire::{Malformed, span_set};

/// The symbols that go with blocks unasked. They are enough if up to a twenty-fifth of the blocks have changed.
const BLOCK_SYMBOLS: usize = 36;

#[derive(Clone)]
pub(crate) struct Compared {
    /// The fingerprints that the peer compares now.
    set: Arc<[u64]>,
    /// While those are of blocks, where their items can be read.
    items: Option<Arc<Unread>>,
    /// The size that it had at first, which its credit goes by.
    pub kept_bytes: usize,
}

/// A chunk's items, as of its frame.
pub(super) struct Unread {
    pub snapshot: Snapshot,
    pub difference: Difference,
    /// What the snapshot's blocks stand for.
    pub blocks_known: Vector,
}

/// Adds the fingerprints of those of a unit's versions that a frame does not list.
pub(super) fn add_unlisted(stored: &StoredUnit, difference: &Difference, fingerprints: &mut Vec<u64>) {
    let fingerprinter = Fingerprinter::new(&stored.key, &stored.unit.name);
    for part in stored.unit.parts.iter().filter(|part| !difference.lists(stored, part)) {
        fingerprints.extend(part.versions.iter().map(|version| fingerprinter.of(&part.name, version.dot)));
    }
}

impl Compared {
    pub(super) fn new(set: Vec<u64>, items: Option<Arc<Unread>>) -> Self {
        Self { kept_bytes: size_of_val(&set[..]), set: set.into(), items }
    }

    pub(super) fn len(&self) -> usize {
        self.set.len()
    }

    pub(super) fn summary(&self, symbols: usize) -> Summary {
        let Some(items) = &self.items else { return Summary::of(&self.set, symbols) };
        let of_blocks = Some(items.difference.base.meet(&items.blocks_known));
        Summary { of_blocks, ..Summary::of(&self.set, BLOCK_SYMBOLS) }
    }

    /// Answers a need of the frame with this span.
    pub(super) fn supply(&mut self, need: Need, span: &Span) -> Result<Supply, Error> {
        Ok(match need {
            Need::Symbols(range) => Supply::Evidence(Evidence::of(&self.set, range)),
            Need::List => Supply::Evidence(Evidence::list(&self.set)),
            Need::Sieve(sieve) => Supply::Sieve(sieve.fill(&self.set)?),
            Need::Rest { sieve, unmatched, symbols } => {
                self.set = sieve.rest(&self.set, &unmatched)?.into();
                Supply::Evidence(Evidence::of(&self.set, 0..symbols))
            }
            Need::Items { spans, symbols } => {
                let (items, mut set) = (self.items.take().ok_or(Malformed("a frame has no blocks"))?, Vec::new());
                for span in within(&span_set(spans), span) {
                    items.snapshot.sweep(&span, |stored| {
                        add_unlisted(&stored, &items.difference, &mut set);
                        ControlFlow::Continue(())
                    })?;
                }
                self.set = set.into();
                Supply::Items(Summary::of(&self.set, symbols))
            }
        })
    }
}
