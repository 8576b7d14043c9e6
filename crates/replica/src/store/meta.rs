//! The row that says what all other rows amount to: the knowledge, and the place in the log.

use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Vector};

use super::actors::ActorTable;
use super::{Rows, Table, put, take};
use crate::{Lsn, StorageError};

/// The version of everything in the store: this row, row keys and row values. Version 2 adds shorter forms and
/// indexes, so the rows of version 1 are read as they are.
const FORMAT_VERSION: u8 = 2;

pub(crate) const ROW_KEY: &[u8] = b"m";

/// A cell that has restarted often has its actors in the ranges that it serves and not in those between. So a stretch
/// that differs from the last in more entries than this looks for a closer one, among this many before it.
const NEAR_ENTRIES: usize = 8;
const STRETCHES_SEARCHED: usize = 16;

/// One stretch of knowledge, as the entries that differ from an earlier stretch. Each names its actor by index.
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

    /// Call this after the batch's other rows are encoded, since they may add to the table of actors.
    pub fn encode(lsn: Lsn, knowledge: &Knowledge, actors: &ActorTable) -> Vec<u8> {
        let (nothing, mut vectors) = (Vector::default(), Vec::new());
        let (mut stretches, mut skipped): (Vec<Stretch>, Vec<usize>) = Default::default();
        for (span, vector) in knowledge.iter() {
            let differing = |skipped: usize| {
                let earlier = vectors.iter().nth_back(skipped).copied().unwrap_or(&nothing);
                vector.pairs(earlier).filter(|(_, here, before)| here != before)
            };
            let mut closest = (differing(0).count(), 0);
            for skipped in 1..STRETCHES_SEARCHED.min(vectors.len()) {
                if closest.0 > NEAR_ENTRIES {
                    closest = closest.min((differing(skipped).take(closest.0).count(), skipped));
                }
            }
            let entries = differing(closest.1).map(|(actor, here, _)| (actors.index(actor), here));
            stretches.push((span.clone(), entries.collect()));
            skipped.push(closest.1);
            vectors.push(vector);
        }
        let mut value = vec![FORMAT_VERSION];
        put(&mut value, &(lsn, actors.all(), stretches, skipped));
        value
    }

    pub fn decode(mut value: &[u8]) -> Result<Self, StorageError> {
        let found = take(&mut value)?;
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(StorageError::Format { what: "store", found, supported: FORMAT_VERSION });
        }
        let (lsn, actors, stretches): (Lsn, Vec<Actor>, Vec<Stretch>) = take(&mut value)?;
        let mut meta = Self { lsn, knowledge: Knowledge::default(), actors: ActorTable::new(actors) };
        // In version 1 each stretch differs from the one just before it.
        let skipped: Vec<usize> = if value.is_empty() { Vec::new() } else { take(&mut value)? };
        let mut vectors: Vec<Vector> = Vec::new();
        for ((span, differing), skipped) in stretches.into_iter().zip(skipped.into_iter().chain(std::iter::repeat(0))) {
            let earlier = vectors.iter().nth_back(skipped).map_or(&[][..], Vector::dots);
            let mut entries = BTreeMap::from_iter(earlier.iter().map(|dot| (dot.actor, dot.sequence)));
            for (index, sequence) in differing {
                entries.insert(meta.actors.actor(index)?, sequence);
            }
            vectors.push(entries.into_iter().map(|(actor, sequence)| Dot { actor, sequence }).collect());
            meta.knowledge.set(span, vectors[vectors.len() - 1].clone());
        }
        Ok(meta)
    }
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
