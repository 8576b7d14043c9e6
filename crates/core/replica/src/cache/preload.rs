//! Finding out whether a command would wait for the disk, and reading what it needs with no lock held.

use std::sync::Arc;

use cellmesh_crdt::{Blob, KeyDelta, Position};

use super::entry::Entry;
use super::owner::Owner;
use super::shard::StoredHead;
use super::slots::Slot;
use super::{Cache, Epoch};
use crate::store::row::RowCodec;
use crate::store::walk::read_sorted;
use crate::store::{Rows, Table, row_key};
use crate::{Loan, StorageError};

/// Larger payloads are left to other threads even if memory has them, since a command's thread has many clients.
const AT_ONCE_BYTES_MAX: usize = 64 << 10;

/// Units of a large key, which were read with no lock held. Each holds while the cache lacks it, until another epoch is stored.
pub(crate) struct StoredUnits {
    pub(super) stored_in: Epoch,
    pub(super) slots: Vec<Slot>,
}

impl Cache {
    /// For each of some cached large keys, in order, the listed units that only the store knows. They are read in one pass.
    pub fn read_units<'a>(&self, deltas: impl Iterator<Item = &'a KeyDelta>) -> Result<Vec<StoredUnits>, StorageError> {
        let (backing, stored_in) = (&self.backing, self.stored_epoch());
        let lacked = |delta: &'a KeyDelta| {
            let shard = self.lock(delta.position);
            let entry = shard.find(delta.position, &delta.key);
            let names = delta.units.iter().map(|unit| &unit.name);
            let names = Vec::from_iter(names.filter(|name| entry.is_some_and(|it| it.needs_store(backing, name))));
            (Owner { backing, position: delta.position, key: &delta.key }, names)
        };
        let lacked = Vec::from_iter(deltas.map(lacked));
        let rows =
            lacked.iter().flat_map(|(it, names)| names.iter().map(|name| row_key::unit(it.position, it.key, name)));
        let rows = Vec::from_iter(rows);
        let values = read_sorted(&*backing.store, &rows)?;
        if backing.readers.is_disk_bound() {
            let stored = rows.iter().zip(&values).filter_map(|(row, value)| Some((row, value.as_ref()?)));
            let apart =
                stored.filter_map(|(row, value)| Some((row, backing.codec.decode_unit(&[], value).ok()?.apart)));
            let payloads = apart.flat_map(|(row, apart)| apart.into_iter().map(|it| it.row_key(row)));
            // The system keeps their pages for the reads below.
            _ = backing.store.get_many(Table::Payloads, payloads.collect());
        }
        let mut values = values.into_iter();
        let decode = |(owner, names): (Owner, Vec<&Blob>)| {
            // A payload may have been replaced since its row was read. Any other failure is left for the merge to find.
            let slots = names.into_iter().zip(&mut values).filter_map(|(name, value)| match value {
                Some(value) => owner.decode(name, &value).ok(),
                None => Some(Slot::absent(name)),
            });
            StoredUnits { stored_in, slots: slots.collect() }
        };
        Ok(lacked.into_iter().map(decode).collect())
    }

    /// Reads a key into the cache as far as that needs no disk. Returns whether opening it and looking at these units needs none.
    pub fn preload_at_once<'a>(
        &self,
        position: Position,
        key: &[u8],
        mut units: impl Iterator<Item = &'a Blob>,
    ) -> bool {
        let (backing, mut shard) = (&self.backing, self.lock(position));
        let rows = backing.readers.in_memory();
        let mut has_units = |entry: &Entry| {
            let is_at_hand = |name| self.read_unit(rows, (position, key), name, AT_ONCE_BYTES_MAX) == Ok(true);
            units.all(|name| !entry.needs_store(backing, name) || is_at_hand(name))
        };
        let head = match shard.find(position, key) {
            Some(entry) if entry.unread_bytes() == 0 => return has_units(entry),
            None if shard.must_read(self, position, key) => {
                let stored_in = self.stored_epoch();
                match rows.get(Table::Items, &row_key::head(position, key)) {
                    // A large key takes further reads to open.
                    Ok(row) if !row.as_deref().is_some_and(RowCodec::is_split) => Some(StoredHead { stored_in, row }),
                    _ => return false,
                }
            }
            _ => None,
        };
        let Ok((entry, ledger)) = shard.open_raw(self, position, key, head) else { return false };
        let is_complete = match entry.unread_bytes() {
            ..=AT_ONCE_BYTES_MAX => entry.complete_from(rows).is_ok(),
            _ => entry.unread_rows().is_empty(),
        };
        ledger.account(entry);
        is_complete && has_units(entry)
    }

    /// Reads a key into the cache, and these units into the store's. A failure is left for whoever opens the key to find.
    ///
    /// So is a large value for which there is no memory now.
    pub fn preload<'a>(&self, (position, key): (Position, &[u8]), units: impl Iterator<Item = &'a Blob>, loan: &Loan) {
        let unread = self.lock(position).find(position, key).map(|entry| (entry.unread_bytes(), entry.unread_rows()));
        match unread {
            Some((bytes, _)) if loan.grow_to_read(bytes).is_err() => {}
            // The system keeps their pages for the command's own read.
            Some((_, rows)) => rows.iter().for_each(|row| drop(self.backing.store.get(Table::Payloads, row))),
            None => self.preload_head(position, key, loan),
        }
        for name in units {
            if self.lock(position).find(position, key).is_some_and(|entry| entry.needs_store(&self.backing, name)) {
                let _ = self.read_unit(&*self.backing.store, (position, key), name, usize::MAX);
            }
        }
    }

    fn preload_head(&self, position: Position, key: &[u8], loan: &Loan) {
        let (stored, layout) = (self.stored_epoch(), self.lock(position).ledger.layout.clone());
        let mut entry = Box::new(Entry::absent(position, key));
        if entry.load_raw(&self.backing).is_err()
            || (loan.grow_to_read(entry.unread_bytes()).is_ok() && entry.complete(&self.backing).is_err())
        {
            return;
        }
        let mut shard = self.lock(position);
        // A key that has changed meanwhile is still here or in a bundle, or else a later epoch has been stored.
        let is_unchanged = shard.find(position, key).is_none() && self.bundles.find(position, key).is_none();
        // An ingestion ends no epoch, but changes the layout.
        let is_current = is_unchanged && self.stored_epoch() == stored && Arc::ptr_eq(&shard.ledger.layout, &layout);
        if is_current && !shard.ledger.layout.hides(position, stored) {
            shard.put_back(entry);
        }
    }

    /// Reads a unit and its payloads, unless those have more than so many bytes. Returns whether it did.
    fn read_unit(
        &self,
        rows: &dyn Rows,
        (position, key): (Position, &[u8]),
        name: &[u8],
        bytes_max: usize,
    ) -> Result<bool, StorageError> {
        let row = row_key::unit(position, key, name);
        let Some(value) = rows.get(Table::Items, &row)? else { return Ok(true) };
        let decoded = self.backing.codec.decode_unit(name, &value)?;
        let fits = decoded.apart.iter().map(|it| it.bytes).sum::<usize>() <= bytes_max;
        Ok(fits && decoded.complete(rows, &row).map(|_| true)?)
    }
}
