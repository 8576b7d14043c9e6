//! Takes sorted files of several tables into the store as one change.
//!
//! RocksDB's C interface ingests into one table at a time. So a *marker* that lists the files is first flushed together with
//! their batch, and is deleted once all are in. A start that finds it ingests them again. That is safe, since the store then
//! has no later batch. The files keep their names in the dock until the deletion is flushed.
//!
//! When an ingestion fails, RocksDB deletes its tables, though the manifest may already list them. So their files stay in the
//! dock too, until a later flush has replaced that manifest, and a start puts back the tables that it lacks.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering;
use std::time::Instant;

use cellmesh_crdt::Spans;
use cellmesh_durable::sync;
use cellmesh_replica::{Batch, Rows, SortedFiles, StorageError, Store, Table, mark_unreadable};
use rocksdb::IngestExternalFileOptions;

use crate::aside::names_in;
use crate::folder::ignore_missing;
use crate::rocks::{RocksStore, family, file_name, storage_error};
use crate::sorted_files::Docked;
use crate::volume::{free_bytes, reserve_bytes};
use crate::{StoreConfig, manifest};

/// The marker's row in the table of notes.
pub(crate) const MARKER: &[u8] = b"i";

/// Each file's table and number.
type Files = Vec<(usize, u64)>;

fn unpack(files: SortedFiles) -> Vec<Docked> {
    *files.0.downcast().expect("this store made the files")
}

fn list(docked: &[Docked]) -> Files {
    docked.iter().map(|file| (file.table as usize, file.number)).collect()
}

/// Gives a closed store the tables back that a failed ingestion has deleted.
pub(crate) fn put_back_tables(store: &Path, config: &StoreConfig) -> Result<(), StorageError> {
    let dock = config.dock(store);
    if names_in(dock.folder())?.is_empty() {
        return Ok(());
    }
    for table in manifest::tables(store, config).into_iter().flatten() {
        let path = store.join(file_name(&table));
        if !path.try_exists()?
            && let Some(source) = dock.source_of(&table)?
        {
            tracing::warn!(file = table.name, "a table of a failed ingestion is put back");
            fs::hard_link(source, path).and_then(|()| sync(store))?;
        }
    }
    Ok(())
}

impl RocksStore {
    /// For files that nothing refers to yet, and that so need no marker.
    pub(crate) fn ingest_alone(&self, files: SortedFiles) -> Result<(), StorageError> {
        // Snapshots may as well see them. Otherwise RocksDB numbers their rows, and soon rewrites them to drop the numbers.
        let mut options = IngestExternalFileOptions::default();
        options.set_snapshot_consistency(false);
        let mut docked = unpack(files);
        self.link_in_with(&list(&docked), options).inspect_err(|_| {
            docked.iter_mut().for_each(|file| file.is_needed = true);
            self.ingested.lock().extend(docked);
        })
    }

    pub(crate) fn ingest_whole(
        &self,
        batch: &Batch,
        files: Vec<SortedFiles>,
        spans: &Spans,
    ) -> Result<(), StorageError> {
        let (mut docked, folder) = (Vec::from_iter(files.into_iter().flat_map(unpack)), self.database().path());
        if free_bytes(folder) < reserve_bytes(folder) / 2 {
            return Err(StorageError::Full);
        }
        let files = list(&docked);
        let marker = postcard::to_stdvec(&(&files, spans))?;
        let mut is_torn = self.is_torn.lock();
        *is_torn = true;
        docked.iter_mut().for_each(|file| file.is_needed = true);
        let ingested = (self.write_with_marker(batch, Some(Some(&marker))).and_then(|()| self.flush()))
            .and_then(|()| self.link_in(&files))
            .and_then(|()| self.write_with_marker(&Batch::default(), Some(None)));
        ingested.map_err(StorageError::cutting_short)?;
        *is_torn = false;
        self.ingested.lock().extend(docked);
        Ok(())
    }

    fn link_in(&self, files: &Files) -> Result<(), StorageError> {
        self.link_in_with(files, IngestExternalFileOptions::default())
    }

    fn link_in_with(&self, files: &Files, mut options: IngestExternalFileOptions) -> Result<(), StorageError> {
        options.set_move_files(true);
        *self.ingested_at.lock() = Some(Instant::now());
        // A row must never show before its payloads.
        for table in Table::ALL.into_iter().rev() {
            let mut links = Vec::new();
            for path in files.iter().filter(|file| file.0 == table as usize).map(|file| self.dock.path(file.1)) {
                // RocksDB deletes the name that it is given.
                let link = links.push_mut(path.with_extension("link"));
                ignore_missing(fs::remove_file(&link)).and_then(|()| fs::hard_link(path, link))?;
            }
            if !links.is_empty() {
                let family = family(self.database(), table);
                let ingested = self.database().ingest_external_file_cf_opts(family, &options, links.clone());
                ingested.inspect_err(|_| links.iter().for_each(|it| _ = fs::remove_file(it))).map_err(storage_error)?;
            }
        }
        Ok(())
    }

    /// Finishes what a crash has interrupted, and empties the dock. It must follow each opening, before any batch of items.
    pub(crate) fn resume_ingestion(&self) -> Result<(), StorageError> {
        if let Some(marker) = self.get(Table::Meta, MARKER)? {
            let (files, spans): (Files, Spans) = postcard::from_bytes(&marker)?;
            let are_there = files.iter().all(|(_, number)| self.dock.path(*number).exists());
            let missing = || Err(StorageError::Damaged("a file is missing".to_owned()));
            match if are_there { self.link_in(&files) } else { missing() } {
                Err(StorageError::Damaged(cause)) => {
                    tracing::error!(
                        cause,
                        ?spans,
                        "files of these spans cannot be ingested, so they wait to be refilled"
                    );
                    mark_unreadable(self, &spans)?;
                }
                ingested => ingested?,
            }
            self.write_with_marker(&Batch::default(), Some(None)).and_then(|()| self.flush())?;
        }
        // Damage may bring an old marker back, which must not find new files under its numbers.
        self.dock.next_number.store(self.database().latest_sequence_number() << 20, Ordering::Relaxed);
        Ok(ignore_missing(fs::remove_dir_all(self.dock.folder()))?)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use cellmesh_crdt::RING;
    use cellmesh_replica::Change;

    use super::*;

    const ROWS: [(Table, &[u8]); 3] = [(Table::Items, &[1, 1]), (Table::Items, &[3, 1]), (Table::Payloads, &[1, 1, 0])];

    fn open(folder: &Path) -> RocksStore {
        let store = RocksStore::open(&folder.join("store"), &StoreConfig::default()).unwrap();
        store.resume_ingestion().unwrap();
        store
    }

    /// Leaves a store as a crash would after the marker is flushed and so many files are in.
    fn interrupt(folder: &Path, ingested_count: usize) {
        let store = open(folder);
        let mut writer = store.sorted_writer();
        ROWS.into_iter().for_each(|(table, key)| writer.add(Change { table, key, value: Some(b"value") }).unwrap());
        let mut docked = *writer.finish().unwrap().0.downcast::<Vec<Docked>>().unwrap();
        docked.iter_mut().for_each(|file| file.is_needed = true);
        let files = Files::from_iter(docked.iter().map(|file| (file.table as usize, file.number)));
        let marker = postcard::to_stdvec(&(&files, Spans::from([RING.clone()]))).unwrap();
        store.write_with_marker(&Batch::default(), Some(Some(&marker))).and_then(|()| store.flush()).unwrap();
        store.link_in(&files[..ingested_count].to_vec()).unwrap();
    }

    fn rows_in(store: &RocksStore) -> usize {
        ROWS.iter().filter(|(table, key)| store.get(*table, key).unwrap().is_some()).count()
    }

    #[test]
    fn only_payloads_in_the_range_that_are_not_flushed_stand_in_the_way_of_a_file() {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        let found = || [[1, 3], [3, 5]].map(|[start, end]| store.has_unflushed_payloads(&[start][..]..&[end][..]));
        store.database().put_cf(family(store.database(), Table::Payloads), [2], b"value").unwrap();
        assert_eq!(found(), [true, false]);
        store.flush().unwrap();
        assert_eq!(found(), [false, false]);
    }

    #[test]
    fn a_start_finishes_an_ingestion_wherever_it_was_interrupted() {
        for ingested_count in 0..=ROWS.len() {
            let folder = tempfile::tempdir().unwrap();
            interrupt(folder.path(), ingested_count);
            let store = open(folder.path());
            assert_eq!((rows_in(&store), store.get(Table::Meta, MARKER).unwrap()), (ROWS.len(), None));
            assert!(!store.dock.folder().exists());
        }
    }

    #[test]
    fn an_interrupted_ingestion_whose_file_is_lost_or_damaged_leaves_a_hole() {
        for is_lost in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            interrupt(folder.path(), 1);
            let name = fs::read_dir(folder.path().join("dock")).unwrap().next().unwrap().unwrap().path();
            let file = name.with_extension("sst");
            if is_lost { fs::remove_file(file) } else { fs::remove_file(&file).and(fs::write(file, [0; 999])) }
                .unwrap();
            let store = open(folder.path());
            assert_eq!(rows_in(&store), 0);
            assert!(store.get(Table::Meta, b"nreplica/holes").unwrap().is_some());
        }
    }
}
