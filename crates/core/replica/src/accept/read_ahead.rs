//! Reading a piece's keys before they are locked.

use cellmesh_crdt::KeyDelta;
use itertools::Itertools;

use super::Merge;
use crate::StorageError;
use crate::cache::StoredUnits;
use crate::cache::shard::StoredHead;
use crate::store::row::RowCodec;
use crate::store::row_key::Heads;
use crate::store::walk::read_sorted;

/// New writes to fewer of a large key's units read them as commands do, which has the cache pack the key if that pays.
const BULK_UNITS_MIN: usize = 64;

/// What the store has of a piece's keys, in their order.
pub(super) struct Read {
    /// The head row of each that is not cached.
    pub heads: Vec<Option<StoredHead>>,
    /// The listed units that some large ones lack in the cache, each by its key's index.
    pub units: Vec<(usize, StoredUnits)>,
}

impl Merge<'_> {
    /// Reads with no key locked, so that few reads remain for when all are.
    pub(super) fn read_ahead(&self, deltas: &[KeyDelta], names: &Heads) -> Result<Read, StorageError> {
        let cache = &self.replica.cache;
        let (stored_in, mut large) = (cache.stored_epoch(), Vec::new());
        let is_cold = |(at, delta): (usize, &KeyDelta)| {
            let is_split = cache.lock(delta.position).find(delta.position, &delta.key).map(|entry| entry.is_split());
            large.extend((is_split == Some(true)).then_some(at));
            is_split.is_none()
        };
        let cold = Vec::from_iter(deltas.iter().enumerate().positions(is_cold));
        let names = Vec::from_iter(cold.iter().map(|at| names.get(*at)));
        let mut heads = vec![None; deltas.len()];
        for (at, row) in cold.into_iter().zip(read_sorted(&*cache.backing.store, &names)?) {
            let (delta, is_split) = (&deltas[at], row.as_deref().is_some_and(RowCodec::is_split));
            heads[at] = Some(StoredHead { stored_in, row });
            if is_split {
                let mut shard = cache.lock(delta.position);
                let (entry, ledger) = shard.open_raw(cache, delta.position, &delta.key, heads[at].take())?;
                ledger.account(entry);
                large.push(at);
            }
        }
        large
            .retain(|at| self.frame.swept || deltas[*at].units.len() >= BULK_UNITS_MIN || self.replica.is_disk_bound());
        large.sort_unstable();
        let units = cache.read_units(large.iter().map(|at| &deltas[*at]))?;
        Ok(Read { heads, units: large.into_iter().zip(units).collect() })
    }
}
