//! A large key's stored index: tallies of its units, who wrote them, and entries in order.
//!
//! Its rows go to the store in the same batch as the units that they follow, so it is never stale. It has a row for
//! the tallies and writers, one for each entry, and one with the count of each *bucket*, which is a stretch of entries.

mod bucket;
mod keeper;
mod order;

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Actor, Blob, Derive, Dot, TALLIES, Unit, Vector};
use hashbrown::HashTable;
use parking_lot::Mutex;
use smallvec::SmallVec;

pub(crate) use self::keeper::CutOrder;
use self::keeper::{Keeper, Moved};
pub(crate) use self::order::Order;
use super::Epoch;
use super::owner::Owner;
use super::pressure::Need;
use super::slots::hash_name;
use crate::StorageError;
use crate::store::{Batch, Table, put, take};

/// The kinds of row. Other entries or tallies for the same units need a new kind for the tallies.
const TALLIES_ROW: u8 = 0;
const BUCKET_ROW: u8 = 1;
const ENTRY_ROW: u8 = 2;

/// About how much memory a [`Moved`] takes. Like a batch's, it counts towards what is unwritten and not towards the cache.
const MOVED_BYTES: usize = 192;

pub(crate) struct StoredIndex {
    derive: Derive,
    pub tallies: [usize; TALLIES],
    writers: BTreeMap<Actor, u64>,
    /// Read when it is first needed.
    keeper: Option<Arc<Mutex<Keeper>>>,
    /// Its memory when it was last looked at.
    order_bytes: usize,
    /// The order hears of these when it is read or written. So a unit that changes often costs it one change, and many
    /// changes go in sorted.
    moved: Vec<Moved>,
    /// Indexes into `moved`.
    moved_by_name: HashTable<usize>,
    /// Until the store has this epoch, it may have rows of an earlier index instead.
    built_in: Epoch,
}

impl StoredIndex {
    /// An index of no units. [`StoredIndex::add`] and [`StoredIndex::set_entries`] build it.
    pub(super) fn new(derive: Derive, built_in: Epoch) -> Box<Self> {
        let (tallies, writers, keeper, order_bytes, moved, moved_by_name) = Default::default();
        Box::new(Self { derive, tallies, writers, keeper, order_bytes, moved, moved_by_name, built_in })
    }

    pub(super) fn load(owner: &Owner) -> Result<Option<Box<Self>>, StorageError> {
        let Some(derive) = owner.backing.large_keys.derive else { return Ok(None) };
        let Some(row) = owner.backing.store.get(Table::Items, &owner.index_row(TALLIES_ROW, &[]))? else {
            return Ok(None);
        };
        let mut index = Self::new(derive, 0);
        (index.tallies, index.writers) = take(&mut &*row)?;
        Ok(Some(index))
    }

    /// Counts a unit that was there before the index, and returns its entries.
    pub(super) fn add(&mut self, unit: &Unit) -> SmallVec<[Blob; 2]> {
        let derived = (self.derive)(unit);
        self.count(0, derived.tallies);
        self.note_writers(unit);
        derived.entries
    }

    pub(super) fn set_entries(&mut self, owner: &Owner, entries: Vec<Blob>) {
        let order = Order::of(owner, entries);
        (self.order_bytes, self.keeper) = (order.bytes, Some(Keeper::new(order)));
    }

    /// [`StoredIndex::add`], with the entries' rows put in a batch. Returns their size.
    pub(super) fn add_to_batch(&mut self, owner: &Owner, unit: &Unit, batch: &mut Batch) -> usize {
        let rows = self.add(unit).into_iter().map(|entry| owner.index_row(ENTRY_ROW, &entry));
        rows.inspect(|row| batch.set(Table::Items, row, Some(&[]))).map(|row| row.len()).sum()
    }

    /// Takes the entries that the store has been given.
    pub(super) fn read_entries(&mut self, owner: &Owner) -> Result<(), StorageError> {
        let order = Order::of_rows(owner)?;
        (self.order_bytes, self.keeper) = (order.bytes, Some(Keeper::new(order)));
        Ok(())
    }

    pub fn writers(&self) -> Vector {
        self.writers.iter().map(|(&actor, &sequence)| Dot { actor, sequence }).collect()
    }

    pub(super) fn note_writer(&mut self, dot: Dot) {
        let highest = self.writers.entry(dot.actor).or_default();
        *highest = dot.sequence.max(*highest);
    }

    fn note_writers(&mut self, unit: &Unit) {
        let dots = unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot);
        dots.filter(|dot| !dot.is_pending()).for_each(|dot| self.note_writer(dot));
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.order_bytes
    }

    fn keeper(&mut self, owner: &Owner) -> Result<&Arc<Mutex<Keeper>>, StorageError> {
        Ok(match &mut self.keeper {
            Some(keeper) => keeper,
            unread => unread.insert(Keeper::new(Order::load(owner)?)),
        })
    }

    fn take_moved(&mut self) -> Vec<Moved> {
        self.moved_by_name = HashTable::new();
        std::mem::take(&mut self.moved)
    }

    /// Works on the entries as they are now.
    pub(super) fn with_order<R>(
        &mut self,
        owner: &Owner,
        work: impl FnOnce(&mut Order) -> Result<R, StorageError>,
    ) -> Result<R, StorageError> {
        let moved = (!self.moved.is_empty()).then(|| self.take_moved());
        let mut keeper = self.keeper(owner)?.lock();
        keeper.write_cut(owner);
        moved.into_iter().for_each(|moved| keeper.hear(owner, moved));
        let (result, bytes) = (work(&mut keeper.order), keeper.order.bytes);
        drop(keeper);
        self.order_bytes = bytes;
        result
    }

    /// Changes a unit, and the index with it.
    pub(super) fn follow<R>(
        &mut self,
        owner: &Owner,
        unit: &mut Unit,
        dirtied_bytes: &mut usize,
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let hash = || hash_name(&unit.name, owner.backing.hash_seed);
        let is_it = |at: &usize| self.moved[*at].name == unit.name;
        if let Some(&at) = self.moved.first().and_then(|_| self.moved_by_name.find(hash(), is_it)) {
            let result = change(unit);
            self.note_writers(unit);
            let before = std::mem::replace(&mut self.moved[at].after, (self.derive)(unit));
            self.count(before.tallies, self.moved[at].after.tallies);
            return Ok(result);
        }
        let before = (self.derive)(unit);
        let result = change(unit);
        self.note_writers(unit);
        let after = (self.derive)(unit);
        self.count(before.tallies, after.tallies);
        if before.entries != after.entries {
            // A batch cannot fail, so the order is read now.
            self.keeper(owner)?;
            let bytes = |entries: &[Blob]| entries.iter().map(|entry| entry.len()).sum::<usize>();
            let added_bytes = bytes(&after.entries);
            owner.backing.bookings.add(added_bytes);
            // An entry is in the order and in the batch.
            *dirtied_bytes += MOVED_BYTES + 2 * (bytes(&before.entries) + added_bytes);
            let hash = hash_name(&unit.name, owner.backing.hash_seed);
            self.moved_by_name.insert_unique(hash, self.moved.len(), |at| self.moved[*at].hash);
            self.moved.push(Moved { hash, name: unit.name.clone(), before: before.entries, after });
        }
        Ok(result)
    }

    fn count(&mut self, before: u16, after: u16) {
        for (bit, tally) in self.tallies.iter_mut().enumerate().filter(|_| before != after) {
            *tally = *tally + usize::from(after >> bit & 1) - usize::from(before >> bit & 1);
        }
    }

    /// Adds to the batch all that has changed since the last call, but for the order, which it returns.
    pub(super) fn write(&mut self, owner: &Owner, batch: &mut Batch) -> Option<CutOrder> {
        batch
            .put(Table::Items, &owner.index_row(TALLIES_ROW, &[]), |value| put(value, &(&self.tallies, &self.writers)));
        let shared = self.keeper.clone()?;
        let mut keeper = shared.lock();
        (keeper.cut, self.order_bytes) = (Some(self.take_moved()), keeper.order.bytes);
        drop(keeper);
        Some(CutOrder { position: owner.position, key: owner.key.into(), keeper: shared })
    }

    pub(super) fn shed(&mut self, stored: Epoch, need: Need) {
        if let Some(mut keeper) = self.keeper.as_ref().filter(|_| self.built_in <= stored).and_then(|it| it.try_lock())
        {
            keeper.order.shed(need);
            self.order_bytes = keeper.order.bytes;
        }
    }
}
