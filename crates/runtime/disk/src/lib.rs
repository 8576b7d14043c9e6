//! A replica's disk: its store on RocksDB, and its log on segment files.
//!
//! This crate moves bytes. What they mean is up to `cellmesh-replica`.

mod aside;
mod ballast;
mod blob_files;
mod folder;
mod given_up;
mod impatient;
mod ingest;
mod joining;
mod manifest;
mod options;
mod parity;
mod progress;
mod readers;
mod reclaim;
mod rocks;
mod room;
mod salvage;
mod segment_files;
mod sizes;
mod sorted_files;
mod spares;
mod upkeep;
mod volume;
mod waits;

pub use folder::Disk;
pub use given_up::Remains;
pub use options::StoreConfig;
pub use spares::SPARES;
