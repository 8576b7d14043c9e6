//! The keys that a replay leaves as they were before a lost block of the log.
//!
//! The block has changed them, and later entries may build on that. So those keep their earlier items and their earlier
//! knowledge, like an old copy of the disk, and other replicas bring them up to date.

use std::collections::BTreeSet;

use cellmesh_crdt::{Border, Knowledge, Packed, Position, Span, Vector, overlap};
use serde::{Deserialize, Serialize};

use crate::store::{Batch, Table, put};
use crate::{Note, Positions, Refusal, Replica, notes};

/// The note with the [`Withheld`] of a replay that has not ended. It goes to the store with what was replayed.
const WITHHOLDING: &[u8] = b"replica/withholding";
/// The note with the [`Lack`], from the end of that replay until it is noted as a loss.
pub(crate) const WITHHELD: &[u8] = b"replica/withheld";

/// What the cell knew of the withheld keys, with the writes to them that were not replayed.
#[derive(Default, Serialize, Deserialize)]
struct Lack(#[serde(with = "Packed")] Knowledge);

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Withheld {
    positions: BTreeSet<Position>,
    /// The knowledge that goes with their items.
    #[serde(with = "Packed")]
    before: Knowledge,
    lack: Lack,
}

impl Withheld {
    /// That of a replay that a crash has cut short.
    pub fn resumed(replica: &Replica) -> Result<Option<Self>, Refusal> {
        replica.decoded_note(WITHHOLDING)
    }

    pub fn note(&self) -> Note {
        Note::encoding(WITHHOLDING, self)
    }

    pub fn has(&self, position: Position) -> bool {
        self.positions.contains(&position)
    }

    /// Withholds an entry's change at this position, by which it gains this over the span. `known` must be from before it.
    pub fn add(&mut self, position: Position, known: &Knowledge, span: &Span, gain: &Vector) {
        let around = Border::around(position..=position);
        if self.positions.insert(position) {
            for (span, vector) in known.within(&around).iter() {
                self.before.set(span.clone(), vector.clone());
                self.lack.0.raise(span, vector);
            }
        }
        overlap(span, &around).iter().for_each(|span| self.lack.0.raise(span, gain));
    }

    /// Nothing builds on what a dropped range had.
    pub fn release(&mut self, dropped: &Positions) {
        self.positions.retain(|position| !dropped.contains(position));
        for knowledge in [&mut self.before, &mut self.lack.0] {
            knowledge.set(Border::around(dropped.clone()), Vector::default());
        }
    }

    /// Takes back what the replay has added to their knowledge.
    pub fn hold_back(&self, knowledge: &mut Knowledge) {
        let pieces = self.positions.iter().flat_map(|&at| self.before.pieces(&Border::around(at..=at)));
        pieces.for_each(|(span, vector)| knowledge.set(span, vector));
    }

    /// Ends the withholding. The store must have all that was replayed.
    pub fn finish(mut self, replica: &Replica) -> Result<(), Refusal> {
        self.lack.0.join(&replica.withheld_writes()?);
        let (mut batch, mut lack, store) = (Batch::default(), Vec::new(), &replica.cache.backing.store);
        put(&mut lack, &self.lack);
        batch.set(Table::Meta, &notes::row_key(WITHHELD), (!self.lack.0.is_empty()).then_some(&lack));
        batch.set(Table::Meta, &notes::row_key(WITHHOLDING), None);
        Ok(store.write(&batch).and_then(|()| store.flush())?)
    }
}

impl Replica {
    /// What the cell would know of the keys that a replay has withheld, unless that is noted as a loss already.
    pub(crate) fn withheld_writes(&self) -> Result<Knowledge, Refusal> {
        Ok(self.decoded_note::<Lack>(WITHHELD)?.unwrap_or_default().0)
    }
}
