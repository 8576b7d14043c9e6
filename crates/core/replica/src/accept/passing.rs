//! Merging the keys of a backlog's piece that nobody uses, past the cache and with no key locked.

use cellmesh_crdt::{KeyDelta, Span, probe};

use super::Merge;
use crate::cache::bundles::Bundle;
use crate::cache::entry::Entry;
use crate::cache::shard::StoredHead;
use crate::cache::{Epoch, LockedShards};
use crate::store::Batch;

/// Keys that are merged, if nothing has touched them by the time that they are locked.
pub(super) struct Passing {
    pub bundle: Bundle,
    /// For each key of the piece that is among them, the delta to log.
    pub touched: Vec<Option<KeyDelta>>,
    stored_in: Epoch,
}

impl Merge<'_> {
    /// Merges the small keys whose heads were read from the store, if there are enough.
    pub(super) fn merge_passing(
        &self,
        span: &Span,
        deltas: &[KeyDelta],
        heads: &[Option<StoredHead>],
    ) -> Option<Passing> {
        let (cache, backing) = (&self.replica.cache, &self.replica.cache.backing);
        let positions = deltas.first()?.position..=deltas.last()?.position;
        let is_worth_it = self.frame.swept && heads.iter().flatten().count() >= self.replica.config.bundled_keys_min;
        let stored_in =
            heads.iter().flatten().next().filter(|_| is_worth_it && cache.bundles.has_room(&positions))?.stored_in;
        let (earlier, mut batch) = (cache.bundles.over(&positions), Batch::default());
        let merge = |(delta, head): (&KeyDelta, &Option<StoredHead>)| {
            let is_bundled = || earlier.iter().any(|bundle| bundle.has(delta.position, &delta.key));
            let head = head.as_ref().filter(|_| delta.units.len() <= backing.units_per_row_max && !is_bundled())?;
            let mut entry = Entry::absent(delta.position, &delta.key);
            // A read may fail because the key has just changed. Any other failure comes again with the key locked.
            head.row.iter().try_for_each(|row| entry.take_head(backing, row)).ok()?;
            let touched = self.merge_key(&mut entry, stored_in + 1, span, delta).ok().filter(|_| !entry.is_split())?;
            entry.write(backing, &mut batch);
            Some(touched)
        };
        let touched = Vec::from_iter(deltas.iter().zip(heads).map(merge));
        touched.iter().any(Option::is_some).then(|| Passing {
            bundle: Bundle::new(positions, batch),
            touched,
            stored_in,
        })
    }

    /// Whether the store still has each passing key as it was read. A key that has changed is cached until it is stored.
    pub(super) fn is_untouched(&self, passing: &Passing, locked: &mut LockedShards) -> bool {
        let (cache, lost) = (&self.replica.cache, &self.replica.lost);
        let is_untouched = cache.stored_epoch() == passing.stored_in
            && passing.touched.iter().flatten().all(|KeyDelta { position, key, .. }| {
                let shard = locked.shard(*position);
                let is_cached = shard.find(*position, key).is_some();
                !is_cached && !shard.ledger.layout.hides(*position, passing.stored_in) && !lost.has(*position)
            });
        if is_untouched {
            probe!("keys are merged past the cache");
        }
        is_untouched
    }
}
