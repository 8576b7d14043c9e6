//! Merging the keys of a backlog's piece that nobody uses, past the cache and with no key locked.

use std::ops::Range;

use cellmesh_crdt::{Border, KeyDelta, Span, probe};

use super::Merge;
use crate::cache::bundles::Bundle;
use crate::cache::entry::frames_weight;
use crate::cache::shard::StoredHead;
use crate::cache::{Epoch, LockedShards};
use crate::store::row::splice::Splicer;
use crate::store::row_key::Heads;
use crate::store::{Changes, Table, put};
use crate::stow::{Lot, Stowed};

/// More than a counter takes, as a row or in the log.
const KEY_BYTES_USUAL: usize = 96;

/// Keys that are merged, if nothing has touched them by the time that they are locked.
pub(super) struct Passing<'a> {
    pub bundle: Bundle,
    /// For each key of the piece that is among them, its delta, and where `logged` has that.
    pub touched: Vec<Option<(KeyDelta, Range<usize>)>>,
    /// The deltas as the log is to have them.
    pub logged: Vec<u8>,
    pub adopted: Vec<&'a Stowed>,
    stored_in: Epoch,
}

impl Merge<'_> {
    /// Splices the small keys whose heads were read from the store, if there are enough.
    pub(super) fn merge_passing<'a>(
        &'a self,
        span: &Span,
        deltas: &[KeyDelta],
        (names, heads): (&'a Heads, &[Option<StoredHead>]),
        lots: &'a [Lot],
    ) -> Option<Passing<'a>> {
        let (cache, backing) = (&self.replica.cache, &self.replica.cache.backing);
        let positions = deltas.first()?.position..=deltas.last()?.position;
        let (config, cold_count) = (&self.replica.config, heads.iter().flatten().count());
        // New writes that fill most of a piece with cold keys are a load in bulk, which nobody uses soon either.
        let is_bulk = self.frame.swept || cold_count > config.piece_units_max / 4 * 3;
        let is_worth_it = is_bulk && cold_count >= config.bundled_keys_min;
        let stored_in =
            heads.iter().flatten().next().filter(|_| is_worth_it && cache.bundles.has_room(&positions))?.stored_in;
        let (earlier, mut splicer) =
            (cache.bundles.over(&positions), Splicer::new(&backing.codec, self.frame, self.reach, &self.known, lots));
        let (mut payloads, mut adopted, bytes) = (Vec::new(), Vec::new(), deltas.len() * KEY_BYTES_USUAL);
        let (mut rows, mut logged) = (Changes::with_capacity(deltas.len(), bytes), Vec::with_capacity(bytes));
        let merge = |(index, (delta, head)): (usize, (&KeyDelta, &Option<StoredHead>))| {
            let (name, is_bundled) = (names.get(index), || earlier.iter().any(|it| it.has(delta.position, &delta.key)));
            let head = head.as_ref().filter(|_| is_logged_as_listed(delta, span) && !is_bundled())?;
            let spliced = splicer.splice(name, head.row.as_deref(), delta)?;
            let bytes = spliced.content_bytes + frames_weight(spliced.unit_count, spliced.part_count);
            (!backing.outgrows_row(spliced.unit_count, bytes)).then(|| {
                rows.set(Table::Items, name, spliced.value());
                payloads.append(&mut spliced.payloads);
                adopted.extend(spliced.adopted.iter().map(|(_, stowed)| *stowed));
                let start = logged.len();
                match &spliced.adopted[..] {
                    [] => put(&mut logged, delta),
                    adopted => put(&mut logged, &lighten(delta, adopted)),
                }
                (delta.clone(), start..logged.len())
            })
        };
        let touched = Vec::from_iter(deltas.iter().zip(heads).enumerate().map(merge));
        touched.iter().any(Option::is_some).then(|| Passing {
            bundle: Bundle::new(positions, rows, payloads),
            touched,
            logged,
            adopted,
            stored_in,
        })
    }

    /// Whether the store still has each passing key as it was read. A key that has changed is cached until it is stored.
    pub(super) fn is_untouched(&self, passing: &Passing, locked: &mut LockedShards) -> bool {
        let (cache, lost) = (&self.replica.cache, &self.replica.lost);
        let is_untouched = cache.stored_epoch() == passing.stored_in
            && passing.touched.iter().flatten().all(|(KeyDelta { position, key, .. }, _)| {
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

/// Whether it can stand for the change that a splice makes.
fn is_logged_as_listed(delta: &KeyDelta, span: &Span) -> bool {
    match delta.whole.then(|| Border::around_key(delta.position, &delta.key)) {
        Some(key) => span.start <= key.start && key.end <= span.end,
        None => {
            !delta.units.is_empty() && delta.units.iter().all(|unit| !unit.parts.is_empty() && !unit.lists_all_counts())
        }
    }
}

/// The delta with stand-ins for stowed payloads, each of which comes with the index of its version.
fn lighten(delta: &KeyDelta, adopted: &[(usize, &Stowed)]) -> KeyDelta {
    let (mut delta, mut left) = (delta.clone(), adopted.iter().peekable());
    let versions = delta.units.iter_mut().flat_map(|unit| &mut unit.parts).flat_map(|part| &mut part.versions);
    for (index, version) in versions.enumerate() {
        if let Some((_, stowed)) = left.next_if(|next| next.0 == index) {
            version.payload = stowed.stand_in(version);
        }
    }
    delta
}
