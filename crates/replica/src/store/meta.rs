//! The row that says what all other rows amount to: the knowledge, and the place in the log.

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Vector};

use super::actors::ActorTable;
use super::{Rows, Table, put, take};
use crate::{Lsn, StorageError};

/// The version of everything in the store: this row, row keys and row values. Version 2 adds shorter forms and
/// indexes, so the rows of version 1 are read as they are.
const FORMAT_VERSION: u8 = 2;

pub(crate) const ROW_KEY: &[u8] = b"m";

/// One stretch of knowledge, as the entries that differ from the stretch before it. Each names its actor by index.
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
        let mut previous = &Vector::default();
        let mut stretches: Vec<Stretch> = Vec::new();
        for (span, vector) in knowledge.iter() {
            let differing = vector.pairs(previous).filter(|(_, here, before)| here != before);
            stretches.push((span.clone(), differing.map(|(actor, here, _)| (actors.index(actor), here)).collect()));
            previous = vector;
        }
        let mut value = vec![FORMAT_VERSION];
        put(&mut value, &(lsn, actors.all(), stretches));
        value
    }

    pub fn decode(mut value: &[u8]) -> Result<Self, StorageError> {
        let found = take(&mut value)?;
        if !(1..=FORMAT_VERSION).contains(&found) {
            return Err(StorageError::Format { what: "store", found, supported: FORMAT_VERSION });
        }
        let (lsn, actors, stretches): (Lsn, Vec<Actor>, Vec<Stretch>) = take(&mut value)?;
        let mut meta = Self { lsn, knowledge: Knowledge::default(), actors: ActorTable::new(actors) };
        let mut entries = std::collections::BTreeMap::new();
        for (span, differing) in stretches {
            for (index, sequence) in differing {
                entries.insert(meta.actors.actor(index)?, sequence);
            }
            meta.knowledge.set(span, entries.iter().map(|(&actor, &sequence)| Dot { actor, sequence }).collect());
        }
        Ok(meta)
    }
}
