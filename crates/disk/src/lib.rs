//! A replica's disk: its store on RocksDB, and its log on segment files.
//!
//! This crate moves bytes. What they mean is up to `cellmesh-replica`.

mod options;
mod rocks;
mod segment_files;

use std::path::Path;
use std::sync::Arc;

use cellmesh_crdt::Actor;
use cellmesh_replica::{Config, Replica, StorageError};

pub use options::StoreConfig;
pub use rocks::RocksStore;
pub use segment_files::SegmentFiles;

const STORE_FOLDER: &str = "store";
const LOG_FOLDER: &str = "log";

/// A replica's store and log in one folder.
#[derive(Clone)]
pub struct Disk {
    /// The store.
    pub store: Arc<RocksStore>,
    /// The log.
    pub log: Arc<SegmentFiles>,
}

impl Disk {
    /// Opens the folder, or sets it up if it is new.
    pub fn open(folder: &Path, config: &StoreConfig) -> Result<Self, StorageError> {
        let log = Arc::new(SegmentFiles::open(&folder.join(LOG_FOLDER))?);
        let store = Arc::new(RocksStore::open(&folder.join(STORE_FOLDER), config)?);
        // The new folders' own names must be durable before anything in them counts as saved.
        for folder in folder.canonicalize()?.ancestors().take(2) {
            segment_files::sync_folder(folder)?;
        }
        Ok(Self { store, log })
    }

    /// Opens the replica that the disk holds.
    pub fn replica(&self, config: Config, actor: Actor) -> Result<Replica, StorageError> {
        Replica::open(config, self.store.clone(), self.log.clone(), actor)
    }

    /// Writes a folder that opens as this one would have when the call began, while the replica goes on.
    ///
    /// On the same file system it shares the store's files by hard links.
    pub fn checkpoint(&self, replica: &Replica, folder: &Path) -> Result<(), cellmesh_replica::Refusal> {
        replica.write_back()?;
        std::fs::create_dir_all(folder).map_err(StorageError::from)?;
        self.store.checkpoint(&folder.join(STORE_FOLDER))?;
        Ok(segment_files::sync_folder(folder).map_err(StorageError::from)?)
    }
}
