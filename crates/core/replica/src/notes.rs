//! Notes: small named values that are saved through the log, in order with the data, and never replicated.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Bound, ControlFlow};

use cellmesh_crdt::Blob;
use itertools::{EitherOrBoth, Itertools};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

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
        let mut bytes = Vec::new();
        put(&mut bytes, value);
        Self { name: name.into(), value: Some(bytes.into()) }
    }
}

type Values = BTreeMap<Blob, Option<Blob>>;

/// The notes that the store does not have yet.
#[derive(Default)]
pub(crate) struct UnstoredNotes {
    changed: Values,
    /// Those from before the last cut.
    cut: Values,
    /// The record of the last change to any note.
    lsn: Lsn,
    /// How many cuts have gone to the store. What was read there before the last may be out of date.
    pub stored_cuts: u64,
}

impl UnstoredNotes {
    pub fn record(&mut self, notes: Vec<Note>, lsn: Lsn) {
        self.changed.extend(notes.into_iter().map(|note| (note.name, note.value)));
        self.lsn = lsn;
    }

    /// A note's value, if it has changed.
    pub fn get(&self, name: &[u8]) -> Option<Option<Blob>> {
        self.changed.get(name).or_else(|| self.cut.get(name)).cloned()
    }

    /// The changes between two names, as far as it takes to find so many that are not deletions.
    fn first(&self, from: &[u8], until: &[u8], count_max: usize) -> Values {
        let bounds = (Bound::Included(from), Bound::Excluded(until));
        let [newer, older] = [&self.changed, &self.cut].map(|values| values.range::<[u8], _>(bounds));
        let (mut first, mut count) = (Values::new(), 0);
        for (name, value) in
            newer.merge_join_by(older, |newer, older| newer.0.cmp(older.0)).map(EitherOrBoth::into_left)
        {
            if count == count_max {
                break;
            }
            count += usize::from(value.is_some());
            first.insert(name.clone(), value.clone());
        }
        first
    }

    pub fn cut(&mut self) {
        self.cut = take(&mut self.changed);
    }

    pub fn write_cut(&self, batch: &mut Batch) {
        for (name, value) in &self.cut {
            batch.set(Table::Meta, &row_key(name), value.as_deref());
        }
    }

    pub fn cut_is_stored(&mut self) {
        self.stored_cuts += u64::from(!self.cut.is_empty());
        self.cut.clear();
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
}

impl<'a> Notes<'a> {
    pub(crate) fn new(replica: &'a Replica) -> Self {
        Self { replica, written: Vec::new(), receipt: None, read_lsn: Cell::default() }
    }

    /// A note's value. If the store cannot be read, the whole command is refused.
    pub fn get(&self, name: &[u8]) -> Option<Blob> {
        if let Some(note) = self.written.iter().rfind(|note| *note.name == *name) {
            return note.value.clone();
        }
        let value = self.replica.note(name).ok().flatten();
        self.read_lsn.set(self.replica.notes.lock().lsn);
        value
    }

    /// Saves a note, or deletes it.
    pub fn put(&mut self, name: &[u8], value: Option<Blob>) {
        self.written.push(Note { name: name.into(), value });
    }
}

impl Replica {
    /// A note's latest value, synced or not.
    pub fn note(&self, name: &[u8]) -> Result<Option<Blob>, Refusal> {
        if let Some(value) = self.notes.lock().get(name) {
            return Ok(value);
        }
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
    pub(crate) fn log_riding_notes(&self, notes: Vec<Note>) {
        let (mut unstored, mut tail) = (self.notes.lock(), self.log.lock_tail());
        tail.let_next_ride();
        self.append_notes(&mut unstored, tail, notes);
    }

    fn append_notes(&self, unstored: &mut UnstoredNotes, tail: crate::log::tail::LockedTail, notes: Vec<Note>) -> Lsn {
        let head = Head::Write { actor: tail.last_dot.actor, ranges: SmallVec::new(), notes: notes.clone() };
        let lsn = self.log.append_head(tail, &head).lsn;
        unstored.record(notes, lsn);
        lsn
    }
}
