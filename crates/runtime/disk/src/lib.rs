//! A replica's disk: its store on RocksDB, and its log on segment files.
//!
//! This crate moves bytes. What they mean is up to `cellmesh-replica`.

mod folder;
mod options;
mod progress;
mod readers;
mod rocks;
mod salvage;
mod segment_files;
mod waits;

pub use folder::Disk;
pub use options::StoreConfig;
