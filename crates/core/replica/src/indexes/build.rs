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

impl Replica {
    /// Takes one step, of some tens of milliseconds, and returns whether it found anything to do.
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
        // A full disk takes only the removal of an index.
        if catalog == stored && !catalog.indexes.is_empty() {
            self.health()?;
            let rows = store.snapshot();
            let built = self.index_postponed(&*rows, &catalog, &mut changes).and_then(|()| match changes.bytes {
                0 => self.index_ranges(&*rows, &mut catalog, &mut changes),
                _ => Ok(()),
            });
            built.map_err(|error| self.health.read_failed(error))?;
        }
        if catalog == stored && changes.bytes == 0 {
            return Ok(false);
        }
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

    fn index_postponed(&self, rows: &dyn Rows, catalog: &Catalog, changes: &mut Changes) -> Result<(), StorageError> {
        let postponed =
            recorded_keys(rows, rows::POSTPONED, Position(0)..=Position(u64::MAX), self.config.indexed_keys_max)?;
        let targets = self.targets(&catalog.indexes, false);
        for keys in postponed.keys.chunks(KEYS_PER_READ) {
            self.refresh(rows, keys, &targets, changes)?;
            keys.iter().for_each(|name| changes.set_postponed(name, false));
            if changes.bytes > self.step_bytes() {
                break;
            }
        }
        Ok(())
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
            self.refresh(rows, keys, &targets, changes)?;
            if let Some((position, _)) = rest.first().filter(|_| changes.bytes > self.step_bytes()) {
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
