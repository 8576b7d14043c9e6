//! Bringing the records and entries of some keys up to date.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cellmesh_crdt::{Blob, Position, Span, Unit, probe};
use itertools::{EitherOrBoth, Itertools};
use parking_lot::Mutex;

use super::catalog::Listed;
use super::rows::{self, IndexEntry};
use super::source::{AfterBatch, KeyName};
use super::{Indexer, TERM_BYTES_MAX};
use crate::store::row::{Decoded, Head, fill};
use crate::store::{Batch, Rows, Table, row_key};
use crate::uses::Use;
use crate::{Event, Replica, StorageError};

/// The rows of so many keys are read together.
pub(super) const KEYS_PER_READ: usize = 64;
/// A write-back takes one more thread for each so many keys.
const KEYS_PER_THREAD: usize = 4096;
const THREADS_MAX: usize = 4;
/// Larger payloads are read one at a time.
const PAYLOAD_READ_TOGETHER_BYTES_MAX: usize = 64 << 10;

/// An index, and which of its keys are to be brought up to date.
pub(super) struct Target<'a> {
    pub listed: &'a Listed,
    pub indexer: Arc<dyn Indexer>,
    /// Whether they are those in its unindexed ranges, or the others.
    pub is_building: bool,
}

impl Target<'_> {
    fn has(&self, (position, key): &KeyName) -> bool {
        self.indexer.covers(key) && self.listed.unindexed.contains(&position.0) == self.is_building
    }
}

/// Changes to the rows of indexes.
#[derive(Default)]
pub(super) struct Changes {
    pub batch: Batch,
    pub bytes: usize,
    /// About what its new rows take in the store.
    pub added_bytes: usize,
    /// How much of those the disk takes.
    pub room_bytes: usize,
    row: Vec<u8>,
    /// Room for the entries of the old record and of the new one.
    lists: [EntryList; 2],
}

/// Terms and values, one after the other.
#[derive(Default)]
struct EntryList {
    bytes: Vec<u8>,
    /// Where each term starts and ends, and where its value ends.
    bounds: Vec<[usize; 3]>,
}

impl EntryList {
    fn fill(&mut self, indexer: &dyn Indexer, record: Option<&[u8]>, position: Position) {
        self.bytes.clear();
        self.bounds.clear();
        let Some(record) = record else { return };
        indexer.entries(record, position, &mut |term, value| {
            debug_assert!(term.len() <= TERM_BYTES_MAX && self.iter().next_back().is_none_or(|(last, _)| last < term));
            let start = self.bytes.len();
            self.bytes.extend_from_slice(term);
            self.bytes.extend_from_slice(value);
            self.bounds.push([start, start + term.len(), self.bytes.len()]);
        });
    }

    fn iter(&self) -> impl DoubleEndedIterator<Item = (&[u8], &[u8])> {
        self.bounds.iter().map(|&[start, middle, end]| (&self.bytes[start..middle], &self.bytes[middle..end]))
    }
}

impl Changes {
    /// What a row takes in a batch beside its bytes, and while that is sorted.
    const ROW_BYTES: usize = 128;
    /// The same in the store.
    const STORED_ROW_BYTES: usize = 12;
    /// A record's entries are taken to have this many times its size, until they are made.
    const ENTRIES_FACTOR: usize = 4;

    /// Whether the disk takes a record of this size.
    pub fn has_room_for(&self, record_bytes: usize) -> bool {
        self.added_bytes + Self::ENTRIES_FACTOR * record_bytes < self.room_bytes
    }

    fn set(&mut self, number: u32, entry: IndexEntry, is_there: bool) {
        entry.write_key(number, &mut self.row);
        self.bytes += Self::ROW_BYTES + self.row.len() + entry.value.len();
        self.added_bytes += if is_there { Self::STORED_ROW_BYTES + self.row.len() + entry.value.len() } else { 0 };
        match is_there {
            true => self.batch.put(Table::Items, &self.row, |value| entry.write_value(value)),
            false => self.batch.set(Table::Items, &self.row, None),
        }
    }

    pub fn set_postponed(&mut self, (position, key): &KeyName, is_postponed: bool) {
        let mark = IndexEntry { term: rows::RECORD, position: *position, key, value: &[], stamp: 0 };
        self.set(rows::POSTPONED, mark, is_postponed);
    }

    fn replace(&mut self, outdated: &Outdated, name: &KeyName, new: Option<&[u8]>) -> Result<(), StorageError> {
        let (number, (position, key)) = (outdated.target.listed.number, name);
        let record_row = rows::of_entry(number, rows::RECORD, *position, key);
        let old = outdated.stored.as_ref().map(|value| IndexEntry::parse(&record_row, value)).transpose()?;
        let (old_record, stamp) = (old.map(|old| old.value), outdated.stamp);
        let entry = |(term, value)| IndexEntry { term, position: *position, key, value, stamp };
        if old_record != new || old.is_some_and(|old| old.stamp != stamp) {
            self.set(number, entry((rows::RECORD, new.unwrap_or_default())), new.is_some());
        }
        if old_record == new {
            return Ok(());
        }
        let [mut old_entries, mut new_entries] = std::mem::take(&mut self.lists);
        old_entries.fill(&*outdated.target.indexer, old_record, *position);
        new_entries.fill(&*outdated.target.indexer, new, *position);
        for pair in old_entries.iter().merge_join_by(new_entries.iter(), |old, new| old.0.cmp(new.0)) {
            match pair {
                EitherOrBoth::Both(old, new) if old.1 == new.1 => {}
                EitherOrBoth::Both(_, new) | EitherOrBoth::Right(new) => self.set(number, entry(new), true),
                EitherOrBoth::Left(old) => self.set(number, entry(old), false),
            }
        }
        self.lists = [old_entries, new_entries];
        Ok(())
    }
}

/// A record that may differ from its key.
struct Outdated<'a> {
    /// The key's place among those at hand.
    at: usize,
    target: &'a Target<'a>,
    stored: Option<Blob>,
    /// The key's present one.
    stamp: u64,
}

impl Replica {
    /// Adds to a write-back's batch what it changes in the indexes. It empties the `dropped` spans first.
    pub(crate) fn derive_indexes(&self, batch: &mut Batch, dropped: &[Span]) -> Result<(), StorageError> {
        dropped.iter().try_for_each(|span| self.mark_unindexed(span, batch))?;
        let Some(mut catalog) = self.catalog_after(batch)? else { return Ok(()) };
        let can_keep = |listed: &Listed| self.indexer(&listed.definition).is_some();
        if !catalog.indexes.iter().all(can_keep) {
            catalog.retain(batch, can_keep);
            catalog.write(batch);
        }
        let (targets, backing) = (self.targets(&catalog.indexes, false), &self.cache.backing);
        let is_covered = |key: &[u8]| targets.iter().any(|target| target.indexer.covers(key));
        let (rows, keys) = AfterBatch::new(&*backing.store, batch, is_covered)?;
        let (unread, bytes, results) =
            (Mutex::new(keys.chunks(KEYS_PER_READ)), AtomicUsize::new(0), Mutex::new(Vec::new()));
        let (room_bytes, added_bytes) = (self.take_derived_room(), AtomicUsize::new(0));
        // The removal of a key's entries takes about as much as they do, until a compaction meets them.
        let freeing_bytes = self.room_for(Use::Freeing).map_or(usize::MAX, |bytes| bytes as usize);
        let bytes_max = self.config.unwritten_bytes_max.min(freeing_bytes);
        let work = || {
            let mut changes = Changes::default();
            while let Some(keys) = { unread.lock().next() } {
                let before_bytes = changes.bytes;
                changes.room_bytes = room_bytes.saturating_sub(added_bytes.load(Ordering::Relaxed));
                let left = if bytes.load(Ordering::Relaxed) <= bytes_max {
                    self.refresh(&rows, keys, &targets, &mut changes)?
                } else {
                    probe!("a write-back postpones the indexing of keys");
                    self.indexes.postponed.lock().has_unseen_keys = true;
                    Vec::from_iter(keys)
                };
                left.iter().for_each(|name| changes.set_postponed(name, true));
                if !left.is_empty() {
                    self.health.announce(Event::IndexingDue);
                }
                bytes.fetch_add(changes.bytes - before_bytes, Ordering::Relaxed);
                added_bytes.fetch_add(std::mem::take(&mut changes.added_bytes), Ordering::Relaxed);
            }
            Ok::<_, StorageError>(changes.batch)
        };
        backing.readers.for_each(keys.len().div_ceil(KEYS_PER_THREAD).min(THREADS_MAX), &|_| {
            let result = work();
            results.lock().push(result);
        });
        self.bookings().add(added_bytes.into_inner());
        results.into_inner().into_iter().try_for_each(|derived| derived.map(|derived| batch.append(derived)))
    }

    pub(super) fn targets<'a>(&self, indexes: &'a [Listed], is_building: bool) -> Vec<Target<'a>> {
        let target =
            |listed: &'a Listed| Some(Target { listed, indexer: self.indexer(&listed.definition)?, is_building });
        indexes.iter().filter_map(target).collect()
    }

    /// Makes the store's records of these keys agree with `rows`. The keys are in order.
    ///
    /// Returns those that the disk has no room for. A key that is gone needs none.
    pub(super) fn refresh<'k>(
        &self,
        rows: &dyn Rows,
        keys: &'k [KeyName],
        targets: &[Target],
        changes: &mut Changes,
    ) -> Result<Vec<&'k KeyName>, StorageError> {
        let heads = Vec::from_iter(keys.iter().map(|(position, key)| row_key::head(*position, key)));
        let decode = |row: Option<Blob>| match row.map(|row| self.cache.backing.codec.decode_head(&row)).transpose()? {
            Some(Head::Whole(decoded)) => Ok::<_, StorageError>(Some(decoded)),
            Some(Head::Split { .. }) => Ok(None),
            None => Ok(Some(Decoded::default())),
        };
        let mut small: Vec<_> = rows.get_many(Table::Items, heads.clone())?.into_iter().map(decode).try_collect()?;
        let mut outdated = self.outdated(keys, &small, targets)?;
        let is_gone = |at: usize| small[at].as_ref().is_some_and(|decoded| decoded.units.is_empty());
        let unfit = outdated.extract_if(.., |outdated| !changes.has_room_for(0) && !is_gone(outdated.at));
        let mut left = Vec::from_iter(unfit.map(|outdated| &keys[outdated.at]));
        read_payloads(rows, &heads, &mut small, outdated.iter().map(|outdated| outdated.at).dedup())?;
        for of_key in outdated.chunk_by(|left, right| left.at == right.at) {
            let at = of_key[0].at;
            let whole = small[at].take().map(|decoded| decoded.complete(rows, &heads[at])).transpose()?;
            for outdated in of_key {
                let indexer = &outdated.target.indexer;
                let record = match &whole {
                    Some((units, _)) if units.is_empty() => None,
                    Some((units, _)) => indexer.record(units, true),
                    None => indexer.record(&self.named_units(rows, &keys[at], &indexer.unit_names())?, false),
                };
                if record.as_ref().is_none_or(|record| changes.has_room_for(record.len())) {
                    changes.replace(outdated, &keys[at], record.as_deref())?;
                } else {
                    left.push(&keys[at]);
                }
            }
        }
        left.dedup();
        Ok(left)
    }

    /// In the order of their keys. `small` has the row of each key that is not large.
    fn outdated<'a>(
        &self,
        keys: &[KeyName],
        small: &[Option<Decoded>],
        targets: &'a [Target],
    ) -> Result<Vec<Outdated<'a>>, StorageError> {
        let mut all = Vec::new();
        for target in targets {
            let places = Vec::from_iter(keys.iter().positions(|name| target.has(name)));
            let row_of = |at: &usize| rows::of_entry(target.listed.number, rows::RECORD, keys[*at].0, &keys[*at].1);
            let records = self.cache.backing.store.get_many(Table::Items, places.iter().map(row_of).collect())?;
            for (at, stored) in places.into_iter().zip(records) {
                let stamp = small[at].as_ref().and_then(|decoded| target.indexer.stamp(&decoded.units)).unwrap_or(0);
                let stamp_of = |value: &Blob| IndexEntry::parse(&row_of(&at), value).map(|record| record.stamp);
                if stamp == 0 || stored.as_ref().map(stamp_of).transpose()? != Some(stamp) {
                    all.push(Outdated { at, target, stored, stamp });
                }
            }
        }
        all.sort_by_key(|outdated| outdated.at);
        Ok(all)
    }

    fn named_units(
        &self,
        rows: &dyn Rows,
        (position, key): &KeyName,
        names: &[Blob],
    ) -> Result<Vec<Unit>, StorageError> {
        let mut units = Vec::new();
        for name in names {
            let row = row_key::unit(*position, key, name);
            if let Some(value) = rows.get(Table::Items, &row)? {
                units.extend(self.cache.backing.codec.decode_unit(name, &value)?.complete(rows, &row)?.0);
            }
        }
        Ok(units)
    }
}

/// Reads together the payloads of the small keys at these places, but for very large ones.
fn read_payloads(
    rows: &dyn Rows,
    heads: &[Vec<u8>],
    small: &mut [Option<Decoded>],
    places: impl Iterator<Item = usize>,
) -> Result<(), StorageError> {
    let mut unread = Vec::new();
    for at in places {
        let Some(decoded) = &mut small[at] else { continue };
        let modest = decoded.apart.extract_if(.., |apart| apart.bytes <= PAYLOAD_READ_TOGETHER_BYTES_MAX);
        unread.extend(modest.map(|apart| (at, apart)));
    }
    let names = unread.iter().map(|(at, apart)| apart.row_key(&heads[*at]));
    for (payload, (at, apart)) in rows.get_many(Table::Payloads, names.collect())?.into_iter().zip(unread) {
        let units = &mut small[at].as_mut().expect("it had a payload").units;
        fill(&mut units[apart.unit].parts[apart.part].versions[apart.version], apart.bytes, payload)?;
    }
    Ok(())
}
