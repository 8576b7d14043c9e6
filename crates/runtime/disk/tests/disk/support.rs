//! Opening a folder, and writing and reading numbered keys.

use std::fs;
use std::path::{Path, PathBuf};

use cellmesh_crdt::{Actor, Blob, Now, Position, RING, Spans};
use cellmesh_disk::{Disk, StoreConfig};
use cellmesh_replica::{Access, Config, Refusal, Replica};
use xxhash_rust::xxh3::xxh3_64;

pub const EVERYWHERE: cellmesh_replica::Positions = Position(0)..=Position(u64::MAX);

pub fn open(folder: &Path, actor: u64) -> Disk {
    let config = Config { segment_bytes_min: 64 << 10, ..Config::default() };
    let disk = Disk::open(folder, &config, &StoreConfig::default(), Actor(actor)).expect("the folder opens");
    disk.replica().set_served(vec![EVERYWHERE]);
    disk.replica().set_accepted(Spans::from_iter([RING.clone()]));
    disk
}

pub fn key(index: u32) -> String {
    format!("key {index}")
}

/// Bytes that do not compress. Every tenth value is large enough to be stored apart.
pub fn value(index: u32) -> Blob {
    let words = if index.is_multiple_of(10) { 200 } else { 8 };
    (0..words).flat_map(|word| xxh3_64(&(u64::from(index) << 32 | word).to_le_bytes()).to_le_bytes()).collect()
}

pub fn write(replica: &Replica, indexes: std::ops::Range<u32>) {
    for index in indexes {
        let put = replica.execute(&[key(index).as_bytes()], Access::Write, Now::default(), |keys, _| {
            keys[0].put(b"", b"", 0, value(index));
        });
        put.expect("the write is taken");
    }
    replica.settle().expect("the log syncs");
}

pub fn read(replica: &Replica, index: u32) -> Result<Option<Blob>, Refusal> {
    let read = replica.execute(&[key(index).as_bytes()], Access::Read, Now::default(), |keys, _| {
        keys[0].refuse_lost(&|_, _| true);
        keys[0].unit(b"").map(|unit| unit.parts[0].versions[0].payload.clone())
    });
    read.map(|executed| executed.value)
}

pub fn files(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).expect("the folder is there").map(|entry| entry.expect("it is listed").path());
    paths.flat_map(|path| if path.is_dir() { files(&path) } else { vec![path] }).collect()
}

/// Copies a folder while it is open, which keeps what a killed process would leave. No compaction may be due.
pub fn copy(from: &Path, to: &Path) {
    for file in files(from) {
        let copy = to.join(file.strip_prefix(from).expect("it is in the folder"));
        fs::create_dir_all(copy.parent().expect("it is in a folder")).expect("the folder is made");
        // After a flush that changes its options, RocksDB deletes an earlier list of them on another thread.
        let is_outdated = || file.to_string_lossy().contains("/OPTIONS-") && !file.exists();
        let copied = fs::copy(&file, copy);
        assert!(copied.is_ok() || is_outdated(), "{file:?} is not copied: {copied:?}");
    }
}
