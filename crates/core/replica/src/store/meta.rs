//! The row that says what all other rows amount to: the knowledge, and the place in the log.

use cellmesh_crdt::{Actor, Dot, Knowledge, Packed, Span, Vector};
use itertools::Itertools;

use super::actors::ActorTable;
use super::{Batch, Rows, Store, Table, malformed, put, take};
use crate::receipts::UNFLOORED;
use crate::{Lsn, StorageError, notes};

/// The version of everything in the store: this row, row keys and row values. Version 2 adds shorter forms and
/// indexes, version 3 the journals, and versions 4 to 6 notes and parts of keys, so the rows of earlier versions are read as they are.
const FORMAT_VERSION: u8 = 6;
const FIRST_VERSION_WITH_FLOORS: u8 = 4;

pub(crate) const ROW_KEY: &[u8] = b"m";

/// A stretch of knowledge in version 1: the entries that differ from the last stretch. Each names its actor by index.
type Stretch = (Span, Vec<(usize, u64)>);

#[derive(Default)]
pub(crate) struct Meta {
    pub lsn: Lsn,
    pub knowledge: Knowledge,
    pub actors: ActorTable,
}

impl Meta {
    /// Reads the row. A new store has none.
    pub fn read(rows: &dyn Rows) -> Result<Self, StorageError> {
        rows.get(Table::Meta, ROW_KEY)?.map_or_else(|| Ok(Self::default()), |value| Self::decode(&value))
    }

    /// Gives the store this release's version, so that an older one refuses the folder before it misreads the log.
    pub fn claim(&self, store: &dyn Store) -> Result<(), StorageError> {
        let found = store.get(Table::Meta, ROW_KEY)?.and_then(|row| row.first().copied());
        if found == Some(FORMAT_VERSION) {
            return Ok(());
        }
        let mut batch = Batch::default();
        if found.is_some_and(|found| found < FIRST_VERSION_WITH_FLOORS) {
            batch.set(Table::Meta, &notes::row_key(UNFLOORED), Some(&[]));
        }
        batch.set(Table::Meta, ROW_KEY, Some(&Self::encode(self.lsn, &self.knowledge, &self.actors)));
        store.write(&batch).and_then(|()| store.flush())
    }

    /// Call this after the batch's other rows are encoded, since they may add to the table of actors.
    pub fn encode(lsn: Lsn, knowledge: &Knowledge, actors: &ActorTable) -> Vec<u8> {
        let (known_actors, packed) = Packed::of(knowledge);
        let indexes = Vec::from_iter(known_actors.into_iter().map(|actor| actors.index(actor)));
        let mut value = vec![FORMAT_VERSION];
        put(&mut value, &(lsn, actors.all(), indexes, packed));
        value
    }

    pub fn decode(mut value: &[u8]) -> Result<Self, StorageError> {
        let found = take(&mut value)?;
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(StorageError::Format { what: "store", found, supported: FORMAT_VERSION });
        }
        let (lsn, actors) = take(&mut value)?;
        let actors = ActorTable::new(actors);
        let knowledge = if found == 1 { take_stretches(value, &actors) } else { take_packed(value, &actors) }?;
        Ok(Self { lsn, knowledge, actors })
    }
}

fn take_packed(mut value: &[u8], table: &ActorTable) -> Result<Knowledge, StorageError> {
    let (indexes, packed): (Vec<usize>, Packed) = take(&mut value)?;
    let actors: Vec<Actor> = indexes.into_iter().map(|index| table.actor(index)).try_collect()?;
    packed.unpack(&actors).ok_or_else(|| malformed("the knowledge is malformed"))
}

fn take_stretches(mut value: &[u8], table: &ActorTable) -> Result<Knowledge, StorageError> {
    let (mut knowledge, mut vector) = (Knowledge::default(), Vector::default());
    for (span, differing) in take::<Vec<Stretch>>(&mut value)? {
        let dot = |(index, sequence)| table.actor(index).map(|actor| Dot { actor, sequence });
        vector = differing.into_iter().map(dot).process_results(|dots| vector.changed(dots))?;
        knowledge.set(span, vector.clone());
    }
    Ok(knowledge)
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Border, Position};

    use super::*;

    #[test]
    fn the_actors_of_a_cell_that_serves_every_other_range_are_stored_once() {
        let of_cell = |cell: u64| (1..=500).map(move |run| Dot { actor: Actor(cell << 32 | run), sequence: 1_000 });
        let stretch = |index: u64| {
            let vector = of_cell(1).chain(of_cell(2).filter(|_| index % 2 == 1)).collect();
            (Border::around(Position(index * 10)..=Position(index * 10 + 9)), vector)
        };
        let knowledge = Knowledge::from(Vec::from_iter((0..200).map(stretch)));
        let row = Meta::encode(Lsn(1), &knowledge, &ActorTable::default());
        assert!(row.len() < 16 * 1_000, "{} bytes", row.len());
        assert_eq!(Meta::decode(&row).unwrap().knowledge, knowledge);
    }
}
