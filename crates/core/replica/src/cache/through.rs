//! The rows of a large key's units that changed and gave up their slots at once. Its pages have them too.
//!
//! Most members of a large key are written once in an epoch. A slot for each would be found again by the write-back and
//! then by eviction, each time with the key locked and nothing in the processor's cache.

use std::sync::Arc;

use super::Epoch;
use super::owner::Owner;
use super::slots::hash_name;
use crate::store::{Batch, Changes, Table, row_key};

#[derive(Default)]
pub(super) struct Through {
    unwritten: Changes,
    /// The rows in the last batch, which may not have reached the store yet.
    written: Option<Arc<Changes>>,
    /// The epoch of the latest row.
    changed_in: Epoch,
    /// A part of the hash of some names, each in the place that the rest of it gives.
    recent: Vec<u16>,
    /// The key of the latest row, and where the name starts in it.
    row: (Vec<u8>, usize),
    /// Whether pages are due to go, which they cannot while the store lacks some of their rows.
    pub is_paused: bool,
}

impl Through {
    /// Whether the unit was written just before, and so is better off with a slot.
    pub fn is_hot(&mut self, owner: &Owner, name: &[u8]) -> bool {
        let (hash, places) = (hash_name(name, owner.backing.hash_seed), owner.backing.large_keys.units_min.div_ceil(8));
        self.recent.resize(places as usize, 0);
        let mark = (hash >> 48) as u16;
        std::mem::replace(&mut self.recent[(hash % places) as usize], mark) == mark
    }

    pub fn add(&mut self, owner: &Owner, epoch: Epoch, name: &[u8], value: &[u8]) {
        let (row, name_offset) = &mut self.row;
        if row.is_empty() {
            *row = row_key::unit(owner.position, owner.key, &[]);
            *name_offset = row.len();
        }
        row.truncate(*name_offset);
        row.extend_from_slice(name);
        self.unwritten.set(Table::Items, row, Some(value));
        self.changed_in = epoch;
    }

    /// The names of the units that the store may not have as they are now. Some may come twice.
    pub fn names(&self) -> impl Iterator<Item = &[u8]> {
        let batches = self.written.as_deref().into_iter().chain([&self.unwritten]);
        batches.flat_map(Changes::iter).map(|change| &change.key[self.row.1..])
    }

    pub fn write(&mut self, batch: &mut Batch) {
        let has_rows = !self.unwritten.is_empty();
        self.written = has_rows.then(|| batch.share(std::mem::take(&mut self.unwritten)));
    }

    /// Whether the store has all rows, given its last epoch. If pages are due to go, no more are added until it has.
    pub fn lets_pages_go(&mut self, stored: Epoch, are_due: bool) -> bool {
        self.is_paused = are_due;
        self.written.take_if(|_| self.changed_in <= stored);
        self.changed_in <= stored
    }

    pub fn memory_bytes(&self) -> usize {
        self.unwritten.memory_bytes() + self.written.as_deref().map_or(0, Changes::memory_bytes) + 2 * self.recent.len()
    }
}
