//! The row that says what all other rows amount to: the knowledge, and the place in the log.
//!
//! It goes with every batch. Once the store names many actors, most of them have ended. The row then has only what it adds to a
//! *foundation*, which is a second row of the same form that is seldom written. Version 7 is the first with that.

use std::sync::atomic::Ordering;

use cellmesh_crdt::{Actor, Dot, Knowledge, Packed, Span, Vector, protocol};
use itertools::Itertools;

use super::actors::ActorTable;
use super::{Batch, Rows, Store, Table, malformed, put, take};
use crate::receipts::UNFLOORED;
use crate::{Lsn, Refusal, Replica, StorageError, notes};

/// The version of everything in the store: this row, row keys and row values. Version 2 adds shorter forms and
/// indexes, version 3 the journals, and versions 4 to 6 notes and parts of keys, so the rows of earlier versions are read as they are.
/// From 6 on it is the number of a [protocol], and rises only once the upgrade to that is finished.
const FIRST_VERSION: u8 = 1;
/// Floors came with version 4. But releases 0.4.0 and 0.5.0 gave none to what an earlier one had been spared.
const FIRST_VERSION_WITH_ALL_FLOORS: u8 = 6;

pub(crate) const ROW_KEY: &[u8] = b"m";
pub(crate) const FOUNDATION_ROW_KEY: &[u8] = b"mf";

/// A foundation pays from this many actors on, unless a merge has cut the knowledge into more than so many stretches.
const FOUNDED_ACTORS_MIN: usize = 1024;
const FOUNDED_STRETCHES_MAX: usize = 1024;

/// A stretch of knowledge in version 1: the entries that differ from the last stretch. Each names its actor by index.
type Stretch = (Span, Vec<(usize, u64)>);

#[derive(Default)]
pub(crate) struct Meta {
    /// It is 0 in a new store.
    found_version: u8,
    pub lsn: Lsn,
    pub knowledge: Knowledge,
    pub actors: ActorTable,
}

impl Meta {
    /// Reads the row. A new store has none.
    pub fn read(rows: &dyn Rows) -> Result<Self, StorageError> {
        let Some(value) = rows.get(Table::Meta, ROW_KEY)? else { return Ok(Self::default()) };
        Self::decode(&value, rows.get(Table::Meta, FOUNDATION_ROW_KEY)?.as_deref())
    }

    /// That in which the store is written.
    pub fn version(&self) -> u8 {
        self.found_version.max(protocol::OLDEST)
    }

    /// Gives the store that version, so that a release before it refuses the folder before it misreads the log.
    pub fn claim(&self, store: &dyn Store) -> Result<(), StorageError> {
        let found = store.get(Table::Meta, ROW_KEY)?.and_then(|row| row.first().copied());
        if found == Some(self.version()) {
            return Ok(());
        }
        let mut batch = Batch::default();
        if found.is_some_and(|found| found < FIRST_VERSION_WITH_ALL_FLOORS) {
            batch.set(Table::Meta, &notes::row_key(UNFLOORED), Some(&[]));
        }
        batch.set(Table::Meta, ROW_KEY, Some(&Self::encode(self.version(), self.lsn, &self.knowledge, &self.actors)));
        store.write(&batch).and_then(|()| store.flush())
    }

    /// Call this after the batch's other rows are encoded, since they may add to the table of actors.
    pub fn encode(version: u8, lsn: Lsn, knowledge: &Knowledge, actors: &ActorTable) -> Vec<u8> {
        encode_beyond(0, version, lsn, knowledge, actors).0
    }

    pub fn decode(mut value: &[u8], foundation: Option<&[u8]>) -> Result<Self, StorageError> {
        let found = take(&mut value)?;
        if !(FIRST_VERSION..=protocol::latest()).contains(&found) {
            return Err(StorageError::Format { what: "store", found, supported: protocol::latest() });
        }
        let (lsn, mut actors) = take(&mut value)?;
        if found == 1 {
            let actors = ActorTable::new(actors);
            return Ok(Self { found_version: found, lsn, knowledge: take_stretches(value, &actors)?, actors });
        }
        let ((indexes, packed), mut knowledge): ((Vec<usize>, Packed), _) = (take(&mut value)?, Knowledge::default());
        if !value.is_empty() {
            let under = Self::decode(foundation.ok_or_else(|| malformed("the knowledge lacks its foundation"))?, None)?;
            if take::<usize>(&mut value)? != under.actors.count() {
                return Err(malformed("the knowledge has another foundation"));
            }
            (actors, knowledge) = ([under.actors.all(), actors].concat(), under.knowledge);
        }
        let actors = ActorTable::new(actors);
        let named: Vec<Actor> = indexes.into_iter().map(|index| actors.actor(index)).try_collect()?;
        knowledge.join(&packed.unpack(&named).ok_or_else(|| malformed("the knowledge is malformed"))?);
        Ok(Self { found_version: found, lsn, knowledge, actors })
    }
}

/// A row that leaves out the first so many of the table's actors, and how many that table has.
fn encode_beyond(
    founded: usize,
    version: u8,
    lsn: Lsn,
    knowledge: &Knowledge,
    actors: &ActorTable,
) -> (Vec<u8>, usize) {
    let (known_actors, packed) = Packed::of(knowledge);
    let (indexes, mut value) = (actors.indexes(&known_actors), vec![version]);
    let others = actors.after(founded);
    put(&mut value, &(lsn, &others, indexes, packed));
    (founded > 0).then(|| put(&mut value, &founded));
    (value, founded + others.len())
}

/// The last foundation that this run has written.
#[derive(Default)]
pub(crate) struct Foundation {
    knowledge: Knowledge,
    actor_count: usize,
    bytes: usize,
}

impl Foundation {
    /// Adds the row to a batch, with a new foundation if that is due. Start anew if the batch cannot be written.
    pub fn add_rows(&mut self, batch: &mut Batch, version: u8, lsn: Lsn, knowledge: &Knowledge, actors: &ActorTable) {
        let pays = actors.count() >= FOUNDED_ACTORS_MIN && knowledge.stretch_count() <= FOUNDED_STRETCHES_MAX;
        if !pays {
            return batch.set(Table::Meta, ROW_KEY, Some(&Meta::encode(version, lsn, knowledge, actors)));
        }
        let row_on = |under: &Self| {
            encode_beyond(under.actor_count, version, lsn, &knowledge.beyond(&under.knowledge), actors).0
        };
        let holds = self.actor_count > 0 && knowledge.covers_all(&self.knowledge);
        let row = holds.then(|| row_on(self)).filter(|row| row.len() < self.bytes / 2).unwrap_or_else(|| {
            let (whole, actor_count) = encode_beyond(0, version, lsn, knowledge, actors);
            batch.set(Table::Meta, FOUNDATION_ROW_KEY, Some(&whole));
            *self = Self { knowledge: knowledge.clone(), actor_count, bytes: whole.len() };
            row_on(self)
        });
        batch.set(Table::Meta, ROW_KEY, Some(&row));
    }
}

impl Replica {
    /// The latest protocol whose forms this cell may hold. What is copied out of the store must carry this version.
    pub fn format_version(&self) -> u8 {
        self.format_version.load(Ordering::Relaxed)
    }

    /// Whether this cell may store and send what that protocol has brought. Once it may, it links to no cell that lacks it.
    pub fn allows(&self, protocol: u8) -> bool {
        self.format_version() >= protocol
    }

    /// The upgrade to this protocol is finished. The disk says so first, so an earlier release never finds a new form in the log.
    pub fn allow_format(&self, protocol: u8) -> Result<(), Refusal> {
        if self.allows(protocol) {
            return Ok(());
        }
        self.health()?;
        let (store, mut unstored) = (&*self.cache.backing.store, self.write_backs.unstored_cut.lock());
        // A batch that has found the disk full has the earlier version.
        self.store_synced(&mut unstored)?;
        let claim = |meta: Meta| Meta { found_version: protocol.max(meta.found_version), ..meta }.claim(store);
        // An earlier try may have written the row and failed to flush it.
        let claimed = Meta::read(store).and_then(claim).and_then(|()| store.flush());
        claimed.map_err(|error| self.health.write_failed(error))?;
        self.format_version.fetch_max(protocol, Ordering::Relaxed);
        Ok(())
    }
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
    use std::collections::BTreeMap;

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
        let row = Meta::encode(protocol::OLDEST, Lsn(1), &knowledge, &ActorTable::default());
        assert!(row.len() < 16 * 1_000, "{} bytes", row.len());
        assert_eq!(Meta::decode(&row, None).unwrap().knowledge, knowledge);
    }

    #[test]
    fn a_store_that_may_go_back_to_0_6_has_no_foundation() {
        let ended = Vector::from_iter((1..=5_000).map(|actor| Dot { actor: Actor(actor), sequence: 9 }));
        let (knowledge, mut batch) = (Knowledge::from(vec![(cellmesh_crdt::RING.clone(), ended)]), Batch::default());
        Foundation::default().add_rows(&mut batch, 6, Lsn(1), &knowledge, &ActorTable::default());
        let row = batch.changes().find(|change| change.key == ROW_KEY).unwrap();
        assert_eq!(Meta::decode(row.value.unwrap(), None).unwrap().knowledge, knowledge);
    }

    #[test]
    fn a_batch_repeats_the_ended_actors_only_after_a_drop() {
        let span = |index: u64| Border::around(Position(index * 10)..=Position(index * 10 + 9));
        let dot = |actor, sequence| Dot { actor: Actor(actor), sequence };
        let (mut foundation, actors, mut rows) = (Foundation::default(), ActorTable::default(), BTreeMap::new());
        let mut written_bytes = |knowledge: &Knowledge| {
            let mut batch = Batch::default();
            foundation.add_rows(&mut batch, protocol::V7, Lsn(1), knowledge, &actors);
            rows.extend(batch.changes().map(|change| (change.key.to_vec(), change.value.unwrap().to_vec())));
            let read = Meta::decode(&rows[ROW_KEY], rows.get(FOUNDATION_ROW_KEY).map(Vec::as_slice)).unwrap();
            assert!(read.knowledge == *knowledge && read.actors.all() == actors.all());
            assert_eq!(Meta::decode(&rows[ROW_KEY], None).is_err(), rows.len() == 2);
            batch.changes().map(|change| change.value.unwrap().len()).sum::<usize>()
        };
        let ended = Vector::from_iter((1..=5_000).map(|actor| dot(actor, 9)));
        let mut knowledge = Knowledge::from(vec![(span(0).start..span(2).end, ended)]);
        for step in 10..20 {
            knowledge.raise(&span(step % 4), &Vector::from_iter([dot(7, step), dot(6_000 + step, 1)]));
            assert_eq!(written_bytes(&knowledge) < 400, step >= 12, "step {step}");
        }
        knowledge.set(span(1), Vector::default());
        assert!(written_bytes(&knowledge) > 40_000 && written_bytes(&knowledge) < 20);
    }
}
