//! Reading a piece's keys before they are locked.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, KeyDelta};
use itertools::Itertools;

use super::Merge;
use crate::StorageError;
use crate::cache::shard::StoredHead;
use crate::store::Table;
use crate::store::row::RowCodec;
use crate::store::row_key::Heads;

/// A piece with fewer keys looks each one up, instead of walking the store beside them.
const WALK_KEYS_MIN: usize = 8;
/// A walk gives up once it has passed this many rows for each key, since lookups are then cheaper.
const WALK_ROWS_PER_KEY: usize = 6;
/// Fewer large keys than this are not worth starting a thread for.
const KEYS_PER_READER: usize = 8;

impl Merge<'_> {
    /// The head row of each of a piece's keys that is not cached, so that few reads remain for when all are locked.
    pub(super) fn read_ahead<'a>(
        &self,
        deltas: &'a [KeyDelta],
        names: &Heads,
    ) -> Result<Vec<Option<StoredHead>>, StorageError> {
        let cache = &self.replica.cache;
        let (stored_in, mut large) = (cache.stored_epoch(), Vec::new());
        let is_cold = |delta: &'a KeyDelta| {
            let is_split = cache.lock(delta.position).find(delta.position, &delta.key).map(|entry| entry.is_split());
            large.extend((is_split == Some(true)).then_some(delta));
            is_split.is_none()
        };
        let cold = Vec::from_iter(deltas.iter().positions(is_cold));
        let names = Vec::from_iter(cold.iter().map(|at| names.get(*at)));
        let mut heads = vec![None; deltas.len()];
        for (at, row) in cold.into_iter().zip(self.read_heads(&names)?) {
            let (delta, is_split) = (&deltas[at], row.as_deref().is_some_and(RowCodec::is_split));
            heads[at] = Some(StoredHead { stored_in, row });
            if is_split {
                let mut shard = cache.lock(delta.position);
                let (entry, ledger) = shard.open_raw(cache, delta.position, &delta.key, heads[at].take())?;
                ledger.account(entry);
                large.push(delta);
            }
        }
        if !large.is_empty() && self.replica.is_disk_bound() {
            self.load_units_together(large);
        }
        Ok(heads)
    }

    /// One read after the other would hold a link to a few thousand members a second.
    fn load_units_together<'a>(&self, mut large: Vec<&'a KeyDelta>) {
        let cache = &self.replica.cache;
        let names = |delta: &'a KeyDelta| delta.units.iter().map(|unit| &unit.name);
        large.retain(|delta| !cache.is_in_memory(delta.position, &delta.key, names(delta)));
        let shares = Vec::from_iter(large.chunks(KEYS_PER_READER));
        cache.backing.readers.for_each(shares.len(), &|index| {
            shares[index].iter().for_each(|delta| cache.preload_units(delta.position, &delta.key, names(delta)));
        });
    }

    /// Walks the store beside the sorted row keys for as long as that pays, and looks up the others.
    fn read_heads(&self, names: &[&[u8]]) -> Result<Vec<Option<Blob>>, StorageError> {
        let (store, mut rows) = (&self.replica.cache.backing.store, Vec::with_capacity(names.len()));
        if let [first, .., last] = *names
            && names.len() >= WALK_KEYS_MIN
        {
            let (mut passed, mut gave_up) = (0, false);
            store.scan(Table::Items, first..&[last, &[0][..]].concat()[..], &mut |row, value| {
                let reached = names[rows.len()..].iter().take_while(|name| name[..] <= *row);
                rows.extend(reached.map(|name| (*name == row).then(|| Blob::new(value))));
                passed += 1;
                gave_up = passed > (rows.len() + 2) * WALK_ROWS_PER_KEY;
                Ok(if gave_up { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
            })?;
            if !gave_up {
                rows.resize(names.len(), None);
            }
        }
        rows.extend(store.get_many(Table::Items, names[rows.len()..].iter().map(|name| name.to_vec()).collect())?);
        Ok(rows)
    }
}
