//! Finding out whether a command would wait for the disk, and reading what it needs with no lock held.

use cellmesh_crdt::{Blob, Position};

use super::Cache;
use super::entry::Entry;
use super::shard::StoredHead;
use crate::store::row::Head;
use crate::store::{Rows, Table, row_key};
use crate::{Loan, StorageError};

impl Cache {
    /// Whether opening the key and looking at these units needs no disk.
    pub fn is_in_memory<'a>(&self, position: Position, key: &[u8], units: impl Iterator<Item = &'a Blob>) -> bool {
        let (backing, mut shard) = (&self.backing, self.lock(position));
        let rows = backing.readers.in_memory();
        if shard.find(position, key).is_none() && self.bundles.find(position, key).is_some() {
            _ = shard.open_raw(self, position, key, None).map(|(entry, ledger)| ledger.account(entry));
        }
        if let Some(entry) = shard.find(position, key) {
            let is_read = |row: &Vec<u8>| rows.get(Table::Payloads, row).is_ok();
            let mut stored = units.filter(|name| entry.needs_store(backing, name));
            return entry.unread_rows().iter().all(is_read)
                && stored.all(|name| self.read_unit(rows, position, key, name).is_ok());
        }
        let (stored, row) = (self.stored_epoch(), row_key::head(position, key));
        match rows
            .get(Table::Items, &row)
            .and_then(|value| value.map(|value| backing.codec.decode_head(&value)).transpose())
        {
            Ok(Some(Head::Whole(decoded))) => decoded.complete(rows, &row).is_ok(),
            // Finding that out is most of what a new key costs, so it is kept.
            Ok(None) => shard
                .open(self, position, key, Some(StoredHead { stored_in: stored, row: None }))
                .map(|(entry, ledger)| ledger.account(entry))
                .is_ok(),
            _ => false,
        }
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
        self.preload_units(position, key, units);
    }

    /// Reads these units of a cached key into the store's cache.
    pub fn preload_units<'a>(&self, position: Position, key: &[u8], units: impl Iterator<Item = &'a Blob>) {
        for name in units {
            if self.lock(position).find(position, key).is_some_and(|entry| entry.needs_store(&self.backing, name)) {
                let _ = self.read_unit(&*self.backing.store, position, key, name);
            }
        }
    }

    fn preload_head(&self, position: Position, key: &[u8], loan: &Loan) {
        let stored = self.stored_epoch();
        let mut entry = Box::new(Entry::absent(position, key));
        if entry.load_raw(&self.backing).is_err()
            || (loan.grow_to_read(entry.unread_bytes()).is_ok() && entry.complete(&self.backing).is_err())
        {
            return;
        }
        let mut shard = self.lock(position);
        // A key that has changed meanwhile is still here or in a bundle, or else a later epoch has been stored.
        let is_unchanged = shard.find(position, key).is_none() && self.bundles.find(position, key).is_none();
        let is_current = is_unchanged && self.stored_epoch() == stored;
        if is_current && !shard.ledger.layout.hides(position, stored) {
            shard.put_back(entry);
        }
    }

    fn read_unit(&self, rows: &dyn Rows, position: Position, key: &[u8], name: &[u8]) -> Result<(), StorageError> {
        let row = row_key::unit(position, key, name);
        let Some(value) = rows.get(Table::Items, &row)? else { return Ok(()) };
        self.backing.codec.decode_unit(name, &value)?.complete(rows, &row).map(drop)
    }
}
