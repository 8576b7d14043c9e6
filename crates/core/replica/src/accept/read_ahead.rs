//! Reading a piece's keys before they are locked.

use std::ops::ControlFlow;

use cellmesh_crdt::KeyDelta;

use super::Merge;
use crate::StorageError;
use crate::cache::Epoch;
use crate::store::{Table, row_key};

/// A piece with fewer keys looks each one up, instead of walking the store beside them.
const WALK_KEYS_MIN: usize = 8;
/// A walk gives up once it has passed this many rows for each key, since lookups are then cheaper.
const WALK_ROWS_PER_KEY: usize = 4;
/// Fewer reads than this are not worth starting a thread for.
const KEYS_PER_READER: usize = 8;

impl Merge<'_> {
    /// Brings a piece's keys into the cache one at a time, so that few reads remain for when all are locked.
    ///
    /// For each key that the store lacks, it returns instead the stored epoch as of which that is so.
    pub(super) fn read_ahead(&self, deltas: &[KeyDelta]) -> Result<Vec<Option<Epoch>>, StorageError> {
        let cache = &self.replica.cache;
        let stored = cache.stored_epoch();
        let mut absent_in: Vec<_> = self.walk(deltas)?.into_iter().map(|absent| absent.then_some(stored)).collect();
        absent_in.resize(deltas.len(), None);
        let wanted = deltas.iter().zip(&absent_in).filter(|(_, absent_in)| absent_in.is_none()).map(|(delta, _)| delta);
        if self.replica.is_disk_bound() {
            self.load_together(wanted.clone());
        }
        for delta in wanted {
            let mut shard = cache.lock(delta.position);
            let (entry, ledger) = shard.open(cache, delta.position, &delta.key, None)?;
            ledger.account(entry);
        }
        Ok(absent_in)
    }

    /// One read after the other would hold a link to a few thousand keys a second.
    fn load_together<'a>(&self, deltas: impl Iterator<Item = &'a KeyDelta>) {
        let cache = &self.replica.cache;
        let names = |delta: &'a KeyDelta| delta.units.iter().map(|unit| &unit.name);
        let cold: Vec<_> =
            deltas.filter(|delta| !cache.is_in_memory(delta.position, &delta.key, names(delta))).collect();
        let shares: Vec<_> = cold.chunks(KEYS_PER_READER).collect();
        cache.backing.readers.for_each(shares.len(), &|index| {
            shares[index].iter().for_each(|delta| cache.preload(delta.position, &delta.key, names(delta)));
        });
    }

    /// Walks the store beside the sorted keys. Returns whether it lacks each, for as many as it was worth walking.
    fn walk(&self, deltas: &[KeyDelta]) -> Result<Vec<bool>, StorageError> {
        if deltas.len() < WALK_KEYS_MIN {
            return Ok(Vec::new());
        }
        let head = |index: usize| row_key::head(deltas[index].position, &deltas[index].key);
        let last = &deltas[deltas.len() - 1];
        let rows = head(0)..row_key::unit(last.position, &last.key, &[]);
        let mut absent = Vec::with_capacity(deltas.len());
        let (mut passed, mut gave_up) = (0, false);
        self.replica.cache.backing.store.scan(Table::Items, row_key::borrow(&rows), &mut |row, _| {
            let row = row_key::parse(row)?;
            let reached = deltas[absent.len()..].iter().take_while(|delta| delta.order() <= (row.position, &row.key));
            absent.extend(reached.map(|delta| delta.order() != (row.position, &row.key)));
            passed += 1;
            gave_up = passed > (absent.len() + 2) * WALK_ROWS_PER_KEY;
            Ok(if gave_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        })?;
        if !gave_up {
            absent.resize(deltas.len(), true);
        }
        Ok(absent)
    }
}
