//! The row that says which indexes the store has, and where they are unindexed. No copy of it is kept in memory, so it
//! holds exactly when the batch that wrote it does.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Blob, Border, Position, Span, Spans};
use rangemap::RangeInclusiveSet;
use serde::{Deserialize, Serialize};

use super::{Indexer, rows};
use crate::store::{Batch, Rows, Table, put};
use crate::{Event, Replica, StorageError};

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Catalog {
    last_number: u32,
    pub indexes: Vec<Listed>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct Listed {
    /// Its rows start with this, which no other index of the store has had.
    pub number: u32,
    pub definition: Blob,
    pub unindexed: RangeInclusiveSet<u64>,
}

impl Catalog {
    pub fn read(store: &dyn Rows) -> Result<Self, StorageError> {
        Ok(store
            .get(Table::Items, rows::CATALOG)?
            .map(|row| postcard::from_bytes(&row))
            .transpose()?
            .unwrap_or_default())
    }

    pub fn write(&self, batch: &mut Batch) {
        batch.put(Table::Items, rows::CATALOG, |value| put(value, self));
    }

    pub fn add(&mut self, definition: Blob, indexer: &dyn Indexer) {
        self.last_number += 1;
        let unindexed = indexer.ranges().iter().map(|range| range.start().0..=range.end().0).collect();
        self.indexes.push(Listed { number: self.last_number, definition, unindexed });
    }

    /// Has the batch delete the other indexes.
    pub fn retain(&mut self, batch: &mut Batch, keeps: impl Fn(&Listed) -> bool) {
        let gone = self.indexes.extract_if(.., |listed| !keeps(listed));
        batch.cleared.extend(gone.map(|listed| (Table::Items, rows::of_index(listed.number))));
    }

    pub fn unindex(&mut self, span: &Span) {
        let last = match span.end.position() {
            Some(end) if span.end == Border::before(end) => end.0.checked_sub(1),
            end => Some(end.map_or(u64::MAX, |end| end.0)),
        };
        if let (Some(Position(first)), Some(last)) = (span.start.position(), last)
            && first <= last
        {
            self.indexes.iter_mut().for_each(|listed| listed.unindexed.insert(first..=last));
        }
    }
}

impl Replica {
    /// Says which indexes to keep. Until the first call they are those that the store has.
    pub fn set_indexes(&self, definitions: Vec<Blob>) {
        if self.indexes.wanted.lock().replace(definitions.clone()) != Some(definitions) {
            self.health.announce(Event::IndexingDue);
        }
    }

    /// For rows that come in any other way than a write-back's batch. The write-back's lock must be held until this batch is
    /// written, which must be no later than those rows are.
    pub(crate) fn note_ingestion(&self, spans: &Spans, batch: &mut Batch) -> Result<(), StorageError> {
        self.indexes.viewed_lsn_min.store(self.stored.lock().lsn.0 + 1, Ordering::Release);
        spans.iter().try_for_each(|span| self.mark_unindexed(span, batch))
    }

    pub(super) fn mark_unindexed(&self, span: &Span, batch: &mut Batch) -> Result<(), StorageError> {
        if let Some(mut catalog) = self.catalog_after(batch)? {
            catalog.unindex(span);
            catalog.write(batch);
            self.health.announce(Event::IndexingDue);
        }
        Ok(())
    }

    /// The catalog as a batch leaves it, unless it has no index. The write-back's lock must be held.
    pub(super) fn catalog_after(&self, batch: &Batch) -> Result<Option<Catalog>, StorageError> {
        if self.indexes.are_absent.load(Ordering::Relaxed) {
            return Ok(None);
        }
        let written = batch.changes().filter(|change| change.table == Table::Items && change.key == rows::CATALOG);
        let catalog = match written.last().and_then(|change| change.value) {
            Some(row) => postcard::from_bytes(row)?,
            None => Catalog::read(&*self.cache.backing.store)?,
        };
        Ok(Some(catalog).filter(|catalog| !catalog.indexes.is_empty()))
    }

    pub(super) fn indexer(&self, definition: &Blob) -> Option<Arc<dyn Indexer>> {
        let mut made = self.indexes.indexers.lock();
        if !made.contains_key(definition) {
            made.insert(definition.clone(), self.config.make_indexer?(definition)?);
        }
        made.get(definition).cloned()
    }
}
