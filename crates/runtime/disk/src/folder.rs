//! The data folder: opening it, also when the disk is full or the store is damaged, and copying it.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use cellmesh_crdt::Actor;
use cellmesh_replica::{Config, LogDevice, Refusal, Replica, StorageError};

use crate::StoreConfig;
use crate::rocks::RocksStore;
use crate::segment_files::{SegmentFiles, sync_folder};

const STORE: &str = "store";
/// While this file is there, the store is known to be damaged.
const DAMAGE_FLAG: &str = "store.is-damaged";
/// The copy that a salvage makes. Once there is no store beside it, it is complete.
const SALVAGED_STORE: &str = "store.salvaged";
/// Where the last damaged store is kept for the operator.
const DAMAGED_STORE: &str = "store.damaged";
/// A file that is deleted to make room when the store must be opened on a full disk.
const BALLAST: &str = "ballast";
const BALLAST_BYTES: usize = 1 << 20;

/// A replica on its store and log, in one folder.
pub struct Disk {
    replica: Arc<Replica>,
    store: Arc<RocksStore>,
    folder: PathBuf,
}

impl Disk {
    /// Opens the folder, or sets it up if it is new. A damaged store is first replaced by what can be read of it.
    pub fn open(
        folder: &Path,
        config: &Config,
        store_config: &StoreConfig,
        actor: Actor,
    ) -> Result<Self, StorageError> {
        let open = || Self::open_as_it_is(folder, config, store_config, actor);
        if folder.join(DAMAGE_FLAG).exists() {
            salvage(folder, store_config)?;
        }
        match open() {
            Err(StorageError::Full) => {
                ignore_missing(fs::remove_file(folder.join(BALLAST)))?;
                open()
            }
            Err(StorageError::Damaged(cause)) => {
                flag_damage(folder, &cause)?;
                salvage(folder, store_config)?;
                open()
            }
            opened => opened,
        }
    }

    fn open_as_it_is(
        folder: &Path,
        config: &Config,
        store_config: &StoreConfig,
        actor: Actor,
    ) -> Result<Self, StorageError> {
        let log = Arc::new(SegmentFiles::open(folder)?);
        let store = Arc::new(RocksStore::open(&folder.join(STORE), store_config)?);
        if !folder.join(BALLAST).exists() && log.has_room() {
            fs::write(folder.join(BALLAST), vec![0; BALLAST_BYTES])?;
        }
        // The new folders' own names must be durable before anything in them counts as saved.
        folder.canonicalize()?.ancestors().take(2).try_for_each(sync_folder)?;
        let readers = Arc::new(store.readers(store_config.reader_threads_max));
        let replica = Replica::open(config.clone(), store.clone(), readers, log, actor)?;
        Ok(Self { replica: Arc::new(replica), store, folder: folder.to_owned() })
    }

    /// The replica.
    pub fn replica(&self) -> &Arc<Replica> {
        &self.replica
    }

    /// Has the next [`Disk::open`] salvage the store.
    pub fn flag_damage(&self, cause: &str) -> io::Result<()> {
        flag_damage(&self.folder, cause)
    }

    /// Gives back the space of dropped ranges and of deleted large keys. It blocks.
    pub fn reclaim(&self) {
        self.store.reclaim();
    }

    /// Writes a folder with all that was saved before the call, while the replica goes on.
    ///
    /// On the same file system it shares the store's files by hard links.
    pub fn checkpoint(&self, folder: &Path) -> Result<(), Refusal> {
        self.replica.write_back()?;
        fs::create_dir_all(folder).map_err(StorageError::from)?;
        self.store.checkpoint(&folder.join(STORE))?;
        Ok(sync_folder(folder).map_err(StorageError::from)?)
    }
}

fn ignore_missing(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}

fn flag_damage(folder: &Path, cause: &str) -> io::Result<()> {
    fs::write(folder.join(DAMAGE_FLAG), cause)?;
    sync_folder(folder)
}

/// Replaces the store by a copy of what can be read. After a crash at any point, a second call finishes the job.
fn salvage(folder: &Path, config: &StoreConfig) -> Result<(), StorageError> {
    let [store, salvaged, damaged] = [STORE, SALVAGED_STORE, DAMAGED_STORE].map(|name| folder.join(name));
    if store.exists() {
        let cause = fs::read_to_string(folder.join(DAMAGE_FLAG)).unwrap_or_default();
        tracing::error!(cause, "the store is damaged; copying what can be read of it");
        let new_store = || {
            ignore_missing(fs::remove_dir_all(&salvaged))?;
            RocksStore::open(&salvaged, config)
        };
        ignore_missing(fs::remove_dir_all(&damaged))?;
        match RocksStore::open_damaged(&store, config).and_then(|old| cellmesh_replica::salvage(&old, &new_store()?)) {
            Ok(ranges) => tracing::warn!(?ranges, "these ranges could not be read, and wait to be refilled"),
            Err(StorageError::Damaged(cause)) => {
                tracing::error!(cause, "nothing in the store can be trusted; all ranges wait to be refilled");
                cellmesh_replica::mark_all_damaged(&new_store()?)?;
            }
            Err(other) => return Err(other),
        }
        fs::rename(&store, &damaged)?;
        tracing::warn!(folder = %damaged.display(), "the damaged store is kept here, and may be deleted");
    }
    ignore_missing(fs::rename(&salvaged, &store))?;
    sync_folder(folder)?;
    fs::remove_file(folder.join(DAMAGE_FLAG))?;
    Ok(sync_folder(folder)?)
}
