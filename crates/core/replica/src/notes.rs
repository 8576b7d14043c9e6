//! Notes: small named values that are saved through the log, in order with the data, and never replicated.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;

use cellmesh_crdt::Blob;
use hashbrown::HashTable;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::glimpse::Glimpses;
use crate::log::entry::Head;
use crate::store::{Batch, Table, put};
use crate::{Effect, Lsn, Refusal, Replica, StorageError, TokenId};

/// Starts the row key of every note.
const ROW_PREFIX: u8 = b'n';

/// A note to save or delete.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Note {
    /// Its name. Each user of notes starts its names with a prefix of its own.
    pub name: Blob,
    /// Its value, or none to delete it.
    pub value: Option<Blob>,
}

impl Note {
    /// One of the replica's own notes.
    pub(crate) fn encoding(name: &[u8], value: &impl Serialize) -> Self {
        let mut bytes = Vec::with_capacity(128);
        put(&mut bytes, value);
        Self { name: name.into(), value: Some(bytes.into()) }
    }

    pub(crate) fn write(&self, batch: &mut Batch) {
        batch.set(Table::Meta, &row_key(&self.name), self.value.as_deref());
    }
}

/// Names that differ within so many bytes are of different kinds.
const KIND_BYTES: usize = 10;

type Values = BTreeMap<Blob, Option<Blob>>;

/// The notes that have changed in one epoch.
#[derive(Default)]
pub(crate) struct Changed {
    /// Each with the hash of its name.
    notes: HashTable<(u64, Note)>,
    order: Mutex<Order>,
}

/// Most kinds of notes are seldom read in order, so their names are sorted only when they are.
#[derive(Default)]
struct Order {
    sorted: BTreeSet<Blob>,
    unsorted: BTreeMap<[u8; KIND_BYTES], Vec<Blob>>,
}

/// A later name never has an earlier kind.
fn kind_of(name: &[u8]) -> [u8; KIND_BYTES] {
    std::array::from_fn(|at| name.get(at).copied().unwrap_or(0))
}

impl Order {
    fn between(&mut self, from: &[u8], until: &[u8]) -> impl Iterator<Item = &Blob> + use<'_> {
        let kinds = self.unsorted.range_mut(kind_of(from)..=kind_of(until));
        self.sorted.extend(kinds.flat_map(|(_, names)| take(names)));
        self.sorted.range::<[u8], _>((Bound::Included(from), Bound::Excluded(until)))
    }
}

impl Changed {
    fn insert(&mut self, hash: u64, note: Note) {
        if let Some((_, earlier)) = self.notes.find_mut(hash, |(other, it)| *other == hash && it.name == note.name) {
            earlier.value = note.value;
        } else {
            self.order.get_mut().unsorted.entry(kind_of(&note.name)).or_default().push(note.name.clone());
            self.notes.insert_unique(hash, (hash, note), |(hash, _)| *hash);
        }
    }

    fn get(&self, name: &[u8], hash: u64) -> Option<&Option<Blob>> {
        self.notes.find(hash, |(other, it)| *other == hash && *it.name == *name).map(|(_, note)| &note.value)
    }

    pub fn write(&self, batch: &mut Batch) {
        self.notes.iter().for_each(|(_, note)| note.write(batch));
    }
}

/// The notes that the store does not have yet.
pub(crate) struct UnstoredNotes {
    /// Keeps clients from choosing tokens that collide.
    hash_seed: u64,
    changed: Changed,
    /// Those from before the last cut. They are written and freed with no lock held.
    pub cut: Arc<Changed>,
    /// The record of the last change to any note.
    lsn: Lsn,
    /// How many cuts have gone to the store. What was read there before the last may be out of date.
    pub stored_cuts: u64,
}

impl UnstoredNotes {
    pub fn new(hash_seed: u64) -> Self {
        let (changed, cut, lsn, stored_cuts) = Default::default();
        Self { hash_seed, changed, cut, lsn, stored_cuts }
    }

    pub fn record(&mut self, notes: Vec<Note>, lsn: Lsn) {
        notes.into_iter().for_each(|note| self.changed.insert(xxh3_64_with_seed(&note.name, self.hash_seed), note));
        self.lsn = lsn;
    }

    /// A note's value, if it has changed.
    pub fn get(&self, name: &[u8]) -> Option<Option<Blob>> {
        let hash = xxh3_64_with_seed(name, self.hash_seed);
        self.changed.get(name, hash).or_else(|| self.cut.get(name, hash)).cloned()
    }

    /// The changes between two names, as far as it takes to find so many that are not deletions.
    fn first(&self, from: &[u8], until: &[u8], count_max: usize) -> Values {
        let [mut newer, mut older] = [&self.changed, &self.cut].map(|it| it.order.lock());
        let (mut first, mut count) = (Values::new(), 0);
        for name in newer.between(from, until).merge(older.between(from, until)).dedup() {
            if count == count_max {
                break;
            }
            let value = self.get(name).flatten();
            count += usize::from(value.is_some());
            first.insert(name.clone(), value);
        }
        first
    }

    pub fn cut(&mut self) {
        self.cut = Arc::new(take(&mut self.changed));
    }

    /// Returns what is to be freed.
    pub fn cut_is_stored(&mut self) -> Arc<Changed> {
        self.stored_cuts += u64::from(!self.cut.notes.is_empty());
        take(&mut self.cut)
    }
}

pub(crate) fn row_key(name: &[u8]) -> Vec<u8> {
    [&[ROW_PREFIX], name].concat()
}

/// The notes as one command sees them. What it puts is saved in the command's own record.
pub struct Notes<'a> {
    pub(crate) replica: &'a Replica,
    pub(crate) written: Vec<Note>,
    pub(crate) receipt: Option<(TokenId, Vec<Effect>)>,
    /// The record that what was read depends on.
    pub(crate) read_lsn: Cell<Lsn>,
    pub(crate) glimpses: Option<Glimpses<'a>>,
    /// The last name that the store lacked, with its count of cuts by then.
    last_absent: RefCell<(SmallVec<[u8; 32]>, Option<u64>)>,
}

impl<'a> Notes<'a> {
    pub(crate) fn new(replica: &'a Replica) -> Self {
        Self {
            replica,
            written: Vec::new(),
            receipt: None,
            glimpses: None,
            read_lsn: Cell::default(),
            last_absent: RefCell::default(),
        }
    }

    /// A note's value. If the store cannot be read, the whole command is refused.
    pub fn get(&self, name: &[u8]) -> Option<Blob> {
        if let Some(note) = self.written.iter().rfind(|note| *note.name == *name) {
            return note.value.clone();
        }
        let unstored = self.replica.lock_notes();
        let (changed, asked) = (unstored.get(name), (SmallVec::from_slice(name), Some(unstored.stored_cuts)));
        self.read_lsn.set(unstored.lsn);
        drop(unstored);
        changed.unwrap_or_else(|| {
            let stored = (*self.last_absent.borrow() != asked).then(|| self.replica.stored_note(name).ok())??;
            stored.is_none().then(|| self.last_absent.replace(asked));
            stored
        })
    }

    /// Saves a note, or deletes it.
    pub fn put(&mut self, name: &[u8], value: Option<Blob>) {
        self.written.push(Note { name: name.into(), value });
    }
}

impl Replica {
    /// A write under a token holds them for less time than a sleep would take.
    pub(crate) fn lock_notes(&self) -> MutexGuard<'_, UnstoredNotes> {
        const TRIES: usize = 400;
        crate::cache::spin_for(&self.notes, TRIES).unwrap_or_else(|| self.notes.lock())
    }

    /// A note's latest value, synced or not.
    pub fn note(&self, name: &[u8]) -> Result<Option<Blob>, Refusal> {
        if let Some(value) = self.lock_notes().get(name) {
            return Ok(value);
        }
        self.stored_note(name)
    }

    fn stored_note(&self, name: &[u8]) -> Result<Option<Blob>, Refusal> {
        self.cache.backing.store.get(Table::Meta, &row_key(name)).map_err(|error| self.health.read_failed(error))
    }

    pub(crate) fn decoded_note<T: DeserializeOwned>(&self, name: &[u8]) -> Result<Option<T>, Refusal> {
        Ok(self.note(name)?.map(|value| postcard::from_bytes(&value)).transpose().map_err(StorageError::from)?)
    }

    /// The first notes, in order of name, that have this prefix and are not before `from`.
    pub fn notes(&self, prefix: &[u8], from: &[u8], count_max: usize) -> Result<Vec<(Blob, Blob)>, Refusal> {
        let end = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("a prefix starts with text");
        self.notes_between(from.max(prefix), &[&prefix[..end], &[prefix[end] + 1]].concat(), count_max)
    }

    /// The first notes, in order of name, from one name on and before another.
    pub(crate) fn notes_between(
        &self,
        from: &[u8],
        until: &[u8],
        count_max: usize,
    ) -> Result<Vec<(Blob, Blob)>, Refusal> {
        if from >= until {
            return Ok(Vec::new());
        }
        let (mut found, mut stored_count) = (self.notes.lock().first(from, until, count_max), 0);
        let rows = &row_key(from)[..]..&row_key(until)[..];
        let scanned = self.cache.backing.store.scan(Table::Meta, rows, &mut |row, value| {
            let name = &row[1..];
            if stored_count == count_max {
                return Ok(ControlFlow::Break(()));
            }
            stored_count += usize::from(found.entry(name.into()).or_insert_with(|| Some(value.into())).is_some());
            Ok(ControlFlow::Continue(()))
        });
        scanned.map_err(|error| self.health.read_failed(error))?;
        Ok(found.into_iter().filter_map(|(name, value)| Some((name, value?))).take(count_max).collect())
    }

    /// Saves or deletes notes, all or none. It is never refused as busy.
    pub fn put_notes(&self, notes: Vec<Note>) -> Result<Lsn, Refusal> {
        self.check_reserve_for_notes()?;
        Ok(self.log_notes(notes))
    }

    /// The same, also where the disk has hardly any reserve left. The caller must bound what it takes of the reserve.
    pub fn put_notes_in_reserve(&self, notes: Vec<Note>) -> Result<Lsn, Refusal> {
        self.health.check_not_stopped()?;
        Ok(self.log_notes(notes))
    }

    pub(crate) fn log_notes(&self, notes: Vec<Note>) -> Lsn {
        self.log_notes_with(|_| notes)
    }

    /// Saves notes that depend on the latest ones.
    pub(crate) fn log_notes_with(&self, make: impl FnOnce(&UnstoredNotes) -> Vec<Note>) -> Lsn {
        let mut unstored = self.notes.lock();
        let notes = make(&unstored);
        self.append_notes(&mut unstored, self.log.lock_tail(), notes)
    }

    /// Saves notes that go before a merge, and so can ride on a commit as that does.
    pub(crate) fn log_riding_notes(&self, notes: Vec<Note>) -> Lsn {
        let (mut unstored, mut tail) = (self.notes.lock(), self.log.lock_tail());
        tail.let_next_ride();
        self.append_notes(&mut unstored, tail, notes)
    }

    fn append_notes(&self, unstored: &mut UnstoredNotes, tail: crate::log::tail::LockedTail, notes: Vec<Note>) -> Lsn {
        let head = Head::Write { actor: tail.last_dot.actor, ranges: SmallVec::new(), notes: notes.clone() };
        let lsn = self.log.append_head(tail, &head).lsn;
        unstored.record(notes, lsn);
        lsn
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn no_note_is_missed_in_a_listing_whichever_kinds_were_sorted_before(
            steps in prop::collection::vec(("a{8}[\0ab]{0,4}", "a{8}[\0ab]{0,4}", any::<bool>()), 1..40),
        ) {
            let (mut notes, mut model) = (UnstoredNotes::new(7), Values::new());
            for (index, (name, other, is_kept)) in steps.iter().enumerate() {
                (index == steps.len() / 2).then(|| notes.cut());
                let note = Note { name: name.as_bytes().into(), value: is_kept.then(|| other.as_bytes().into()) };
                model.insert(note.name.clone(), note.value.clone());
                notes.record(vec![note], Lsn::default());
                let (from, until) = (name.min(other).as_bytes(), name.max(other).as_bytes());
                let mut expected = model.clone();
                expected.retain(|name, _| (from..until).contains(&&**name));
                prop_assert_eq!(notes.first(from, until, usize::MAX), expected);
            }
        }
    }
}
