//! Merging and logging one piece of a frame, with all its keys locked.

use std::mem::take;

use cellmesh_crdt::{Border, Frame, KeyDelta, Reach, Span, Unit};
use itertools::Itertools;
use smallvec::SmallVec;

use super::Merge;
use crate::cache::Epoch;
use crate::cache::entry::{Changing, Entry};
use crate::health::StopOnPanic;
use crate::log::entry::Head;
use crate::log::tail::Merged;
use crate::{Lsn, Origin, Refusal, StorageError};

impl Merge<'_> {
    /// Returns the place of the piece's entry.
    pub(super) fn merge_piece(&self, span: Span, deltas: &[KeyDelta]) -> Result<Lsn, Refusal> {
        let (replica, cache) = (self.replica, &self.replica.cache);
        let absent_in = self.read_ahead(deltas).map_err(|error| replica.health.read_failed(error))?;
        let parts_of = |delta: &KeyDelta| delta.units.iter().map(|unit| unit.parts.len()).sum::<usize>();
        deltas.iter().for_each(|delta| cache.expect_parts(delta.position, parts_of(delta)));
        let part_count = deltas.iter().map(parts_of).sum();
        let _long_hold = cache.begin_long_hold(part_count, deltas.iter().map(|delta| delta.position));
        let mut locked = cache.lock_many(deltas.iter().map(|delta| delta.position));
        let stop_on_panic = StopOnPanic(&replica.health);
        replica.health.check_not_stopped()?;
        replica.health.frame_observer.get().inspect(|observer| observer(self.frame, deltas));
        let Frame { upto, swept, .. } = self.frame;
        let (mut keys, mut dirtied_bytes) = (Vec::with_capacity(deltas.len()), 0);
        let merged = deltas.iter().zip(absent_in).try_for_each(|(delta, absent_in)| {
            let (entry, ledger) = locked.shard(delta.position).open(cache, delta.position, &delta.key, absent_in)?;
            let touched = self.merge_key(entry, ledger.epoch, &span, delta)?;
            if touched.whole || !touched.units.is_empty() {
                keys.push(touched);
            }
            if !swept {
                entry.usage.count_use();
            }
            entry.settle(&cache.backing);
            dirtied_bytes += take(&mut entry.dirtied_bytes);
            ledger.account(entry);
            Ok(())
        });
        merged.map_err(|error| replica.health.read_failed(error))?;

        let gain = upto.beyond(&self.known).collect();
        let mut body = Vec::with_capacity(keys.iter().map(|delta| delta.content_bytes() + 64).sum());
        let removals = self.frame.removals.between(&span, &self.known, upto);
        dirtied_bytes += removals.memory_bytes();
        Head::Merge { span: span.clone(), gain, removals: removals.clone() }.encode(&keys, &mut body);
        let origin = Origin::Frame { source: self.source, upto: upto.clone(), swept: *swept };

        let mut knowledge = replica.knowledge.lock();
        knowledge.raise(&span, upto);
        replica.removals.lock().add_merged(&span, &removals);
        let mut tail = replica.log.lock_tail();
        tail.keep_merged(Merged { origin, keys });
        let appended = replica.log.append(tail, &body, dirtied_bytes);
        drop(knowledge);
        deltas.iter().for_each(|delta| locked.shard(delta.position).stamp(delta.position, &delta.key, appended.lsn));
        drop((stop_on_panic, locked));
        Ok(appended.lsn)
    }

    /// Returns the delta to log.
    fn merge_key(
        &self,
        entry: &mut Entry,
        epoch: Epoch,
        span: &Span,
        delta: &KeyDelta,
    ) -> Result<KeyDelta, StorageError> {
        let backing = &self.replica.cache.backing;
        let mut touched = KeyDelta { units: SmallVec::new(), key: delta.key.clone(), ..*delta };
        if delta.whole {
            touched.units = self.survivors(entry, span, delta)?;
            entry.apply(backing, epoch, span, &touched)?;
            return Ok(touched);
        }
        for listed in &delta.units {
            let merge = |mine: &mut Unit| self.frame.merge_unit(&self.known, mine, listed, self.reach);
            let changing = if self.reach == Reach::Listed { Changing::Listed(&listed.parts) } else { Changing::Any };
            let unit = entry.change_parts(backing, epoch, (&listed.name, changing), merge)?;
            touched.units.extend((!unit.parts.is_empty()).then_some(unit));
        }
        Ok(touched)
    }

    /// All that is left in the span of a key that the frame touches as a whole.
    fn survivors(&self, entry: &mut Entry, span: &Span, delta: &KeyDelta) -> Result<SmallVec<[Unit; 1]>, StorageError> {
        let (backing, upto) = (&self.replica.cache.backing, &self.frame.upto);
        // The deletion of a large key that saw all there is here reads none of its rows.
        let saw_all = entry.is_split() && {
            let (known, _) = self.replica.latest(&Border::around_key(delta.position, &delta.key));
            known.iter().all(|(_, known)| upto.covers(known))
        };
        let mut unseen = Vec::new();
        if !saw_all {
            entry.scan_within(backing, span, |unit| {
                if unit.parts.iter().flat_map(|part| &part.versions).any(|version| !upto.has(version.dot)) {
                    unseen.push(Unit::named(unit.name.clone()));
                }
            })?;
        }
        let mut survivors = SmallVec::new();
        for pair in delta.units.iter().merge_join_by(&unseen, |listed, unseen| listed.name.cmp(&unseen.name)) {
            let listed = pair.into_left();
            let mut mine =
                entry.unit(backing, &listed.name)?.cloned().unwrap_or_else(|| Unit::named(listed.name.clone()));
            self.frame.merge_unit(&self.known, &mut mine, listed, Reach::Whole);
            survivors.extend((!mine.parts.is_empty()).then_some(mine));
        }
        Ok(survivors)
    }
}
