//! One index as of the last write-back, and the keys and ranges for which it does not speak.

use std::ops::{ControlFlow, Range};
use std::sync::Arc;
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Blob, Border, Closings, Position, Unit, Version};
use rangemap::RangeInclusiveSet;

use super::build::recorded_keys;
use super::catalog::Catalog;
use super::rows::{self, IndexEntry};
use super::source::{KeyName, first_keys};
use crate::snapshot::visit_units;
use crate::store::row::RowCodec;
use crate::store::{Hop, Table, damaged, row_key};
use crate::{Event, KeyPage, Lsn, Positions, Refusal, Replica, Snapshot, StorageError, StoredUnit};

/// With more keys than this newer than the store, the next write-back is brought forward.
const RECENT_KEYS_USUAL: usize = 128;
/// With more than this it is quicker to wait for one than to read them.
const RECENT_KEYS_MAX: usize = 4096;

/// Where a walk over entries goes next.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Seek {
    /// To the next entry.
    Next,
    /// To the term's entries from this later position on.
    Position(Position),
    /// Nowhere.
    Stop,
}

/// What it shows of a key is a state that the key had after the view was asked for, unless the key is named as recent.
pub struct IndexView<'a> {
    replica: &'a Replica,
    snapshot: Snapshot,
    number: u32,
    /// Where entries and records say nothing, so that keys must be [listed](Self::keys).
    pub unindexed: RangeInclusiveSet<u64>,
    /// The keys that only a command can read, in order.
    pub recent: Vec<(Position, Blob)>,
}

impl Replica {
    /// A view for the wanted keys in a range, which must stay served. It may wait for a write-back.
    pub fn index_view(
        &self,
        definition: &[u8],
        positions: Positions,
        is_wanted: impl Fn(Position, &[u8]) -> bool,
    ) -> Result<IndexView<'_>, Refusal> {
        let (span, failed) = (Border::around(positions.clone()), |error| self.health.read_failed(error));
        let lsn_min = Lsn(self.indexes.viewed_lsn_min.load(Ordering::Acquire));
        if self.stored.lock().lsn < lsn_min {
            self.write_back_to(lsn_min)?;
        }
        let mut may_wait = true;
        let (snapshot, mut recent) = loop {
            let snapshot = self.stored_snapshot(&span)?;
            let recent = self.unstored_keys(&positions, &is_wanted).map_err(failed)?;
            if recent.len() > RECENT_KEYS_MAX && std::mem::take(&mut may_wait) {
                // A disk that takes no writes can still be read.
                drop(self.write_back_to(self.appended()));
            }
            if Arc::ptr_eq(&snapshot.stored, &self.stored.lock()) {
                break (snapshot, recent);
            }
        };
        if recent.len() > RECENT_KEYS_USUAL {
            self.health.announce(Event::WriteBackDue);
        }
        let rows = &*snapshot.stored.rows;
        let postponed = recorded_keys(rows, rows::POSTPONED, positions, usize::MAX).map_err(failed)?;
        recent.extend(postponed.keys.into_iter().filter(|(position, key)| is_wanted(*position, key)));
        recent.sort_unstable();
        recent.dedup();
        let listed = Catalog::read(rows).map_err(failed)?.indexes.into_iter().find(|it| *it.definition == *definition);
        let (number, unindexed) = listed.map_or((u32::MAX, [0..=u64::MAX].into()), |it| (it.number, it.unindexed));
        Ok(IndexView { replica: self, snapshot, number, unindexed, recent })
    }

    /// The wanted keys that the last write-back may not have as they show now. Some come twice.
    fn unstored_keys(
        &self,
        positions: &Positions,
        is_wanted: impl Fn(Position, &[u8]) -> bool,
    ) -> Result<Vec<KeyName>, StorageError> {
        // A key moves from each of these places to a later one.
        let mut keys = self.shut_names();
        keys.retain(|(position, key)| positions.contains(position) && is_wanted(*position, key));
        self.cache.for_each_unstored(positions, |entry| {
            keys.extend(is_wanted(entry.position, &entry.key).then(|| (entry.position, entry.key.clone())));
        });
        for bundle in self.cache.bundles.over(positions) {
            for row in bundle.row_keys() {
                let row_key::Parsed { position, key, .. } = row_key::parse(row)?;
                keys.extend((positions.contains(&position) && is_wanted(position, &key)).then_some((position, key)));
            }
        }
        Ok(keys)
    }

    /// Where views of an index are unindexed.
    pub fn unindexed(&self, definition: &[u8]) -> Result<RangeInclusiveSet<u64>, Refusal> {
        let listed = self.stored_catalog()?.indexes.into_iter().find(|listed| *listed.definition == *definition);
        Ok(listed.map_or([0..=u64::MAX].into(), |listed| listed.unindexed))
    }

    fn stored_catalog(&self) -> Result<Catalog, Refusal> {
        let stored = self.stored.lock().clone();
        Catalog::read(&*stored.rows).map_err(|error| self.health.read_failed(error))
    }
}

impl IndexView<'_> {
    fn failed(&self, error: StorageError) -> Refusal {
        self.replica.health.read_failed(error)
    }

    /// Visits the entries of a range of terms, in the order of term, position and key.
    pub fn entries(&self, terms: Range<&[u8]>, mut visit: impl FnMut(IndexEntry) -> Seek) -> Result<(), Refusal> {
        let within = rows::from_term(self.number, terms.start)..rows::from_term(self.number, terms.end);
        let walked = self.snapshot.stored.rows.hop(Table::Items, row_key::borrow(&within), &mut |row, value| {
            let entry = IndexEntry::parse(row, value)?;
            Ok(match visit(entry) {
                Seek::Position(next) if next > entry.position => {
                    Hop::To(rows::of_entry(self.number, entry.term, next, &[]))
                }
                Seek::Next | Seek::Position(_) => Hop::Next,
                Seek::Stop => Hop::Stop,
            })
        });
        walked.map_err(|error| self.failed(error))
    }

    /// The terms whose entries have the records as their values.
    pub const RECORDS: Range<&'static [u8]> = rows::RECORDS;

    /// The record of a key that has an entry.
    pub fn record(&self, position: Position, key: &[u8]) -> Result<Blob, Refusal> {
        let row = rows::of_entry(self.number, rows::RECORD, position, key);
        let read = self.snapshot.stored.rows.get(Table::Items, &row).and_then(|value| {
            let value = value.ok_or_else(|| damaged("an index lacks a record"))?;
            Ok(value.slice(value.len() - IndexEntry::parse(&row, &value)?.value.len()..))
        });
        read.map_err(|error| self.failed(error))
    }

    /// About `count` of the wanted keys at the start of a range. Recent ones may be missing.
    pub fn keys(
        &self,
        positions: Positions,
        count: usize,
        is_wanted: impl Fn(&[u8]) -> bool,
    ) -> Result<KeyPage, Refusal> {
        first_keys(&*self.snapshot.stored.rows, positions, count, is_wanted).map_err(|error| self.failed(error))
    }

    /// All units of a key that is not recent, unless they take more than `bytes_max`, and the rounds that closed over it.
    pub fn read(&self, position: Position, key: &[u8], bytes_max: usize) -> Result<(Vec<Unit>, Closings), Refusal> {
        let (mut stored, mut bytes) = (Vec::new(), 0);
        let mut add = |unit: StoredUnit| {
            bytes += size_of::<StoredUnit>() + unit.content_bytes();
            stored.push(unit);
            if bytes > bytes_max { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        };
        // Most keys are one row, which the store finds sooner than the start of a range.
        let (span, row) = (Border::around_key(position, key), row_key::head(position, key));
        match self.snapshot.stored.rows.get(Table::Items, &row).map_err(|error| self.failed(error))? {
            Some(head) if RowCodec::is_split(&head) => self.snapshot.scan(&span, add)?,
            Some(head) => {
                let _ = visit_units(&self.snapshot.codec, (&row, &head), &span, &mut add)
                    .map_err(|error| self.failed(error))?;
            }
            None => {}
        }
        if bytes > bytes_max {
            return Err(Refusal::NoRoom);
        }
        let units: Vec<Unit> =
            stored.iter().map(|unit| self.snapshot.load(unit, |_| true)).collect::<Result<_, _>>()?;
        if units.iter().any(|unit| unit.all_versions().any(Version::is_lost)) {
            return Err(Refusal::PayloadLost(key.into()));
        }
        Ok((units, self.replica.cache.lock(position).ledger.layout.closings.of_key(position, key)))
    }
}
