//! Reads that fail where they would wait for the disk.

use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::Blob;
use cellmesh_replica::{RowVisitor, Rows, StorageError, Table};
use rocksdb::{Env, ErrorKind, ReadOptions, ReadTier};

use crate::rocks::{Database, family, scan, storage_error};
use crate::waits::Waits;

/// What a store must be opened in, or else [`Reach::PageCache`] waits.
#[expect(unsafe_code, reason = "RocksDB takes a file system only from C++")]
pub(crate) fn environment() -> Env {
    unsafe extern "C" {
        safe fn cellmesh_impatient_env() -> *mut librocksdb_sys::rocksdb_env_t;
    }
    // SAFETY: each call makes a new handle.
    unsafe { Env::from_raw(cellmesh_impatient_env()) }
}

/// How far a read looks.
#[derive(Clone, Copy)]
pub(crate) enum Reach {
    /// The memtables and the block cache.
    Store,
    /// The kernel's pages too. It starts to read the first that it lacks.
    PageCache,
}

impl Reach {
    fn options(self) -> ReadOptions {
        let mut options = ReadOptions::default();
        match self {
            Self::Store => options.set_read_tier(ReadTier::BlockCache),
            Self::PageCache => options.set_io_timeout(1),
        }
        options
    }
}

/// The rows, where a read fails unless memory can answer it.
pub(crate) struct InMemory {
    database: Arc<Database>,
    reach: Reach,
    options: ReadOptions,
    waits: Arc<Waits>,
}

impl InMemory {
    pub fn new(database: Arc<Database>, reach: Reach, waits: Arc<Waits>) -> Self {
        Self { database, reach, options: reach.options(), waits }
    }
}

impl Rows for InMemory {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Blob>, StorageError> {
        let value = self.database.get_pinned_cf_opt(family(&self.database, table), key, &self.options);
        value.map(|value| value.map(|value| Blob::new(&value))).map_err(|error| {
            (error.kind() == ErrorKind::TimedOut).then(|| self.waits.note_started_read());
            storage_error(error)
        })
    }

    fn scan(&self, table: Table, keys: Range<&[u8]>, visit: &mut RowVisitor) -> Result<(), StorageError> {
        scan(&self.database, self.reach.options(), table, keys, visit)
    }
}

#[cfg(test)]
mod tests {
    use std::fs::File;

    use cellmesh_replica::{Batch, Readers, Store};
    use rustix::fs::{Advice, fadvise};
    use rustix::io::{Errno, ReadWriteFlags, preadv2};

    use super::*;
    use crate::StoreConfig;
    use crate::rocks::RocksStore;

    #[test]
    fn a_row_is_found_in_the_page_cache_and_one_on_the_disk_is_never_taken_for_absent_or_damaged() {
        let folder = tempfile::tempdir().unwrap();
        let store = RocksStore::open(&folder.path().join("store"), &StoreConfig::default()).unwrap();
        let (mut batch, readers) = (Batch::default(), store.readers(1));
        let rows = [Table::Items, Table::Payloads].into_iter().flat_map(|table| {
            (0..2000u32).step_by(7).map(move |number| (table, number.to_be_bytes(), number.to_le_bytes().repeat(750)))
        });
        rows.clone().for_each(|(table, key, value)| batch.set(table, &key, Some(&value)));
        store.write(&batch).and_then(|()| store.flush()).unwrap();
        let files = std::fs::read_dir(&**store.folder()).unwrap().map(|file| File::open(file.unwrap().path()));
        let files = Vec::from_iter(files.flatten().filter(|file| file.metadata().unwrap().is_file()));
        let tried = preadv2(&files[0], &mut [std::io::IoSliceMut::new(&mut [0])], 0, ReadWriteFlags::NOWAIT);
        for (at, (table, key, value)) in rows.enumerate() {
            let is_dropped = at % 2 == 1;
            for file in &files {
                match is_dropped {
                    true => fadvise(file, 0, None, Advice::DontNeed).unwrap(),
                    false => _ = std::fs::read(format!("/proc/self/fd/{}", std::os::fd::AsRawFd::as_raw_fd(file))),
                }
            }
            match readers.in_memory().get(table, &key) {
                Ok(found) => assert_eq!(found.as_deref(), Some(&value[..])),
                Err(StorageError::Failed(_)) => assert!(is_dropped || tried == Err(Errno::OPNOTSUPP)),
                Err(error) => panic!("{error}"),
            }
            assert_eq!(store.get(table, &key).unwrap().as_deref(), Some(&value[..]));
        }
    }
}
