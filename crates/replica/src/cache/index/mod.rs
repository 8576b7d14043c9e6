//! A large key's stored index: tallies of its units, and entries in order.
//!
//! Its rows go to the store in the same batch as the units that they follow, so it is never stale. It has a row for
//! the tallies, one for each entry, and one with the count of each *bucket*, which is a stretch of entries.

mod bucket;
mod order;

use cellmesh_crdt::{Derive, Derived, TALLIES, Unit};

pub(crate) use self::order::Order;
use super::Epoch;
use super::owner::Owner;
use super::page::Pressure;
use crate::StorageError;
use crate::store::{Batch, Table, put, take};

/// The kinds of row. Other entries or tallies for the same units need a new kind for the tallies.
const TALLIES_ROW: u8 = 0;
const BUCKET_ROW: u8 = 1;
const ENTRY_ROW: u8 = 2;

pub(crate) struct StoredIndex {
    derive: Derive,
    pub tallies: [usize; TALLIES],
    /// Read when it is first needed.
    order: Option<Order>,
    /// Until the store has this epoch, it may have rows of an earlier index instead.
    built_in: Epoch,
}

impl StoredIndex {
    pub(super) fn load(owner: &Owner) -> Result<Option<Box<Self>>, StorageError> {
        let Some(derive) = owner.backing.large_keys.derive else { return Ok(None) };
        let row = owner.backing.store.get(Table::Items, &owner.index_row(TALLIES_ROW, &[]))?;
        row.map(|row| Ok(Box::new(Self { derive, tallies: take(&mut &*row)?, order: None, built_in: 0 }))).transpose()
    }

    /// The index of a key whose units give this.
    pub(super) fn of(owner: &Owner, derive: Derive, derived: Vec<Derived>, epoch: Epoch) -> Box<Self> {
        let mut index = Self { derive, tallies: [0; TALLIES], order: None, built_in: epoch };
        derived.iter().for_each(|unit| index.count(0, unit.tallies));
        index.order = Some(Order::of(owner, derived.into_iter().flat_map(|unit| unit.entries).collect()));
        Box::new(index)
    }

    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.order.as_ref().map_or(0, |order| order.bytes)
    }

    pub(super) fn order(&mut self, owner: &Owner) -> Result<&mut Order, StorageError> {
        match &mut self.order {
            Some(order) => Ok(order),
            unread => Ok(unread.insert(Order::load(owner)?)),
        }
    }

    /// Changes a unit, and the index with it.
    pub(super) fn follow<R>(
        &mut self,
        owner: &Owner,
        unit: &mut Unit,
        dirtied_bytes: &mut usize,
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let before = (self.derive)(unit);
        let result = change(unit);
        let after = (self.derive)(unit);
        self.count(before.tallies, after.tallies);
        for (these, others, is_there) in
            [(&before.entries, &after.entries, false), (&after.entries, &before.entries, true)]
        {
            for entry in these.iter().filter(|entry| !others.contains(entry)) {
                *dirtied_bytes += bucket::CHANGE_BYTES + entry.len();
                self.order(owner)?.set(owner, entry, is_there)?;
            }
        }
        Ok(result)
    }

    fn count(&mut self, before: u16, after: u16) {
        for (bit, tally) in self.tallies.iter_mut().enumerate().filter(|_| before != after) {
            *tally = *tally + usize::from(after >> bit & 1) - usize::from(before >> bit & 1);
        }
    }

    /// Adds to the batch all that has changed since the last call.
    pub(super) fn write(&mut self, owner: &Owner, batch: &mut Batch) {
        batch.put(Table::Items, &owner.index_row(TALLIES_ROW, &[]), |value| put(value, &self.tallies));
        self.order.iter_mut().for_each(|order| order.write(owner, batch));
    }

    pub(super) fn shed(&mut self, stored: Epoch, pressure: Pressure) {
        self.order.iter_mut().filter(|_| self.built_in <= stored).for_each(|order| order.shed(pressure));
    }
}
