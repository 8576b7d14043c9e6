//! The background work on indexes: adding and removing them, and indexing what write-backs have not.

use std::ops::ControlFlow;
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Position, probe};
use itertools::Itertools;

use super::catalog::Catalog;
use super::derive::{Changes, KEYS_PER_READ, Target};
use super::rows::{self, IndexEntry};
use super::source::first_keys;
use crate::store::{Rows, Table};
use crate::{Event, KeyPage, Positions, Refusal, Replica, StorageError};

/// With less room than this, or less more than there was, it is not worth a try.
const ROOM_BYTES_MIN: usize = 16 << 10;

/// How far the indexing of the postponed keys has come. Those that are gone give room back, so it passes the ones that do not fit.
#[derive(Default)]
pub(super) struct Pass {
    /// Where it goes on, if it has passed any.
    rest: Option<Position>,
    /// The room at the end of the last pass, if that left any.
    lacked_room_at: Option<usize>,
    /// Whether keys were postponed since it began that may be gone.
    pub has_unseen_keys: bool,
}

impl Pass {
    fn is_due(&mut self, room_bytes: usize) -> bool {
        self.lacked_room_at = self.lacked_room_at.map(|earlier_bytes| earlier_bytes.min(room_bytes));
        let may_fit = self.lacked_room_at.is_none_or(|earlier_bytes| room_bytes - earlier_bytes >= ROOM_BYTES_MIN);
        self.rest.is_some() || self.has_unseen_keys || may_fit
    }
}

impl Replica {
    /// Takes one step, of some tens of milliseconds, and returns whether it found anything to do.
    ///
    /// After [`Refusal::DiskFull`] nothing tells when there is room again, so the caller must try again.
    pub fn build_indexes(&self) -> Result<bool, Refusal> {
        let unstored_cut = self.write_backs.unstored_cut.lock();
        self.health.check_not_stopped()?;
        if unstored_cut.is_some() {
            // Its changes were derived from the records as they are now.
            return Err(Refusal::DiskFull);
        }
        let (store, mut changes) = (&self.cache.backing.store, Changes::default());
        let stored = Catalog::read(&**store).map_err(|error| self.health.read_failed(error))?;
        self.indexes.are_absent.store(stored.indexes.is_empty(), Ordering::Relaxed);
        let mut catalog = stored.clone();
        self.follow_wanted(&mut catalog, &mut changes);
        let may_build = catalog == stored && !catalog.indexes.is_empty();
        let has_found_work = may_build && self.build_some(&mut catalog, &mut changes)?;
        if catalog == stored && changes.bytes == 0 {
            return Ok(has_found_work);
        }
        self.bookings().add(changes.added_bytes);
        catalog.write(&mut changes.batch);
        self.indexes.are_absent.store(false, Ordering::Relaxed);
        store.write(&changes.batch).map_err(|error| self.health.write_failed(error))?;
        // Views show it after the next write-back, which also leads to a flush.
        self.log.append_nothing(0);
        if catalog.indexes.iter().all(|listed| listed.unindexed.is_empty()) {
            self.health.announce(Event::WriteBackDue);
        }
        Ok(true)
    }

    fn follow_wanted(&self, catalog: &mut Catalog, changes: &mut Changes) {
        let Some(wanted) = self.indexes.wanted.lock().clone() else { return };
        catalog.retain(&mut changes.batch, |listed| wanted.contains(&listed.definition));
        self.indexes.indexers.lock().retain(|definition, _| wanted.contains(definition));
        if catalog.indexes.is_empty() {
            changes.batch.cleared.push((Table::Items, rows::of_index(rows::POSTPONED)));
        }
        for definition in wanted.into_iter().filter(|_| self.health().is_ok()) {
            if catalog.indexes.iter().all(|listed| listed.definition != definition)
                && let Some(indexer) = self.indexer(&definition)
            {
                catalog.add(definition, &*indexer);
            }
        }
    }

    /// A step ends once its batch has this much.
    fn step_bytes(&self) -> usize {
        self.config.unwritten_bytes_max / 8
    }

    /// Returns [`Refusal::DiskFull`] if all that is left waits for room.
    fn build_some(&self, catalog: &mut Catalog, changes: &mut Changes) -> Result<bool, Refusal> {
        self.check_reserve_for_notes()?;
        changes.room_bytes = self.derived_room_bytes();
        let (rows, failed) = (self.cache.backing.store.snapshot(), |error| self.health.read_failed(error));
        let pass = &mut *self.indexes.postponed.lock();
        if pass.is_due(changes.room_bytes) && self.index_postponed(&*rows, catalog, changes, pass).map_err(failed)? {
            return Ok(true);
        }
        let is_built = catalog.indexes.iter().all(|listed| listed.unindexed.is_empty());
        if !is_built && changes.has_room_for(ROOM_BYTES_MIN) {
            return self.index_ranges(&*rows, catalog, changes).map_err(failed).map(|()| true);
        }
        if is_built && pass.lacked_room_at.is_none() {
            return Ok(false);
        }
        if self.bookings().unflushed() > 0 {
            // That leads to a flush, which tells what the last rows have really taken.
            self.log.append_nothing(0);
        }
        Err(Refusal::DiskFull)
    }

    /// Returns whether it found any key.
    fn index_postponed(
        &self,
        rows: &dyn Rows,
        catalog: &Catalog,
        changes: &mut Changes,
        pass: &mut Pass,
    ) -> Result<bool, StorageError> {
        pass.has_unseen_keys &= pass.rest.is_some();
        let from = pass.rest.unwrap_or(Position(0));
        let page = recorded_keys(rows, rows::POSTPONED, from..=Position(u64::MAX), self.config.indexed_keys_max)?;
        let (targets, mut last_left) = (self.targets(&catalog.indexes, false), None);
        for keys in page.keys.chunks(KEYS_PER_READ) {
            let left = self.refresh(rows, keys, &targets, changes)?;
            keys.iter().filter(|name| !left.contains(name)).for_each(|name| changes.set_postponed(name, false));
            last_left = left.iter().map(|(position, _)| *position).chain(last_left).max();
            if changes.bytes > self.step_bytes() {
                break;
            }
        }
        let next = last_left.map(|last| last.0.checked_add(1).map(Position));
        if page.keys.is_empty() || next == Some(None) {
            pass.lacked_room_at = (pass.rest.take().is_some() || next.is_some()).then_some(changes.room_bytes);
        } else {
            pass.rest = next.flatten().or(pass.rest);
        }
        Ok(!page.keys.is_empty())
    }

    /// Indexes the start of the smallest range that any index lacks, since a move may be waiting for that.
    fn index_ranges(&self, rows: &dyn Rows, catalog: &mut Catalog, changes: &mut Changes) -> Result<(), StorageError> {
        let ranges = catalog.indexes.iter().flat_map(|listed| listed.unindexed.iter());
        let Some(range) = ranges.min_by_key(|range| range.end() - range.start()).cloned() else { return Ok(()) };
        probe!("a range is indexed in the background");
        let mut targets = self.targets(&catalog.indexes, true);
        targets.retain(|target| target.listed.unindexed.overlaps(&range));
        let page = self.keys_to_build(rows, Position(*range.start())..=Position(*range.end()), &targets)?;
        let (mut next, mut rest) = (page.next, &page.keys[..]);
        while let Some((last, _)) = rest.get(KEYS_PER_READ).or(rest.last()) {
            let keys;
            (keys, rest) = rest.split_at(rest.partition_point(|(position, _)| position <= last));
            self.refresh(rows, keys, &targets, changes)?.into_iter().for_each(|name| changes.set_postponed(name, true));
            let is_done = changes.bytes > self.step_bytes() || !changes.has_room_for(ROOM_BYTES_MIN);
            if let Some((position, _)) = rest.first().filter(|_| is_done) {
                next = Some(*position);
                break;
            }
        }
        let built = *range.start()..=next.map_or(*range.end(), |next| next.0 - 1);
        catalog.indexes.iter_mut().for_each(|listed| listed.unindexed.remove(built.clone()));
        Ok(())
    }

    /// The first keys that are covered, or that have left a record behind.
    fn keys_to_build(
        &self,
        rows: &dyn Rows,
        positions: Positions,
        targets: &[Target],
    ) -> Result<KeyPage, StorageError> {
        let is_covered = |key: &[u8]| targets.iter().any(|target| target.indexer.covers(key));
        let mut all = first_keys(rows, positions.clone(), self.config.indexed_keys_max, is_covered)?;
        for target in targets {
            let within = *positions.start()..=all.next.map_or(*positions.end(), |next| Position(next.0 - 1));
            let recorded = recorded_keys(rows, target.listed.number, within, self.config.indexed_keys_max)?;
            let next = recorded.next.or(all.next);
            let keys = all.keys.into_iter().merge(recorded.keys).dedup();
            all = KeyPage { keys: keys.take_while(|(at, _)| next.is_none_or(|next| *at < next)).collect(), next };
        }
        Ok(all)
    }
}

/// About `count` of the first keys that have a record. Keys at one position always share a page.
pub(super) fn recorded_keys(
    rows: &dyn Rows,
    number: u32,
    positions: Positions,
    count: usize,
) -> Result<KeyPage, StorageError> {
    let start = rows::of_entry(number, rows::RECORD, *positions.start(), &[]);
    let mut page = KeyPage { keys: Vec::new(), next: None };
    rows.scan(Table::Items, &start[..]..&rows::from_term(number, rows::RECORDS.end), &mut |row, value| {
        let IndexEntry { position, key, .. } = IndexEntry::parse(row, value)?;
        let is_full = page.keys.len() >= count && page.keys.last().is_some_and(|(last, _)| *last < position);
        if is_full || !positions.contains(&position) {
            page.next = Some(position).filter(|position| positions.contains(position));
            return Ok(ControlFlow::Break(()));
        }
        page.keys.push((position, key.into()));
        Ok(ControlFlow::Continue(()))
    })?;
    Ok(page)
}
