//! The store stays near the size of its data, however that is replaced or deleted.

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use cellmesh_crdt::{Blob, Now};
use cellmesh_disk::Disk;
use cellmesh_replica::Access;
use tempfile::TempDir;
use xxhash_rust::xxh3::xxh3_64;

use crate::support::{files, key, open, read};

const VALUE_BYTES: u64 = 4000;

struct Store {
    disk: Arc<Disk>,
    folder: TempDir,
    /// The size and the round of each key's last value.
    values: Vec<(u64, u64)>,
    round: u64,
}

fn noise(index: usize, (bytes, round): (u64, u64)) -> Option<Blob> {
    let word = |word: u64| xxh3_64(&[word, index as u64, round].map(u64::to_le_bytes).concat()).to_le_bytes();
    (bytes > 0).then(|| (0..bytes / 8).flat_map(word).collect())
}

impl Store {
    fn new() -> Self {
        let folder = tempfile::tempdir().expect("a folder");
        Self { disk: open(folder.path(), 1).into(), folder, values: vec![(0, 0); 20_000], round: 0 }
    }

    /// Gives these keys values of this size, or deletes them, and then does as a cell would.
    fn set(&mut self, indexes: impl Iterator<Item = usize>, bytes: u64) {
        self.flush(indexes, bytes);
        while self.disk.reclaim() {}
    }

    fn flush(&mut self, indexes: impl Iterator<Item = usize>, bytes: u64) {
        self.round += 1;
        for index in indexes {
            self.values[index] = (bytes, self.round);
            let value = noise(index, self.values[index]);
            let name = key(index as u32);
            let set =
                self.disk.replica().execute(&[name.as_bytes()], Access::Write, Now::default(), |keys, _| match value {
                    Some(value) => keys[0].put(b"", b"", 0, value),
                    None => keys[0].clear(),
                });
            set.expect("the write is taken");
            if index % 500 == 0 {
                self.disk.replica().settle().expect("the log syncs");
            }
        }
        self.disk.replica().trim_log().expect("the store is flushed");
    }

    #[track_caller]
    fn check_size(&self) {
        let stored = files(&self.folder.path().join("store")).into_iter().flat_map(|file| file.metadata());
        let stored_bytes: u64 = stored.map(|file| file.len()).sum();
        let data_bytes: u64 = self.values.iter().map(|(bytes, _)| bytes).sum();
        assert!(
            stored_bytes < 2 * data_bytes + (2 << 20),
            "{data_bytes} bytes take {stored_bytes} in round {}",
            self.round
        );
    }

    fn blob_files(&self) -> Vec<PathBuf> {
        let files = files(&self.folder.path().join("store")).into_iter();
        files.filter(|file| file.extension().is_some_and(|it| it == "blob")).collect()
    }

    /// RocksDB deletes files a moment after they fall free.
    #[track_caller]
    fn check_blob_file_count(&self, count_max: usize) {
        let is_reached = |_| {
            self.blob_files().len() <= count_max || {
                std::thread::sleep(Duration::from_millis(10));
                false
            }
        };
        assert!((0..1000).any(is_reached), "{} files in round {}", self.blob_files().len(), self.round);
    }

    fn check_values(&self) {
        for (index, value) in self.values.iter().enumerate() {
            assert_eq!(read(self.disk.replica(), index as u32), Ok(noise(index, *value)));
        }
    }
}

#[test]
fn values_that_are_saved_again_beside_older_ones_that_rest_leave_little_garbage() {
    const OPEN: Range<usize> = 10_000..11_000;
    let mut store = Store::new();
    (0..10).for_each(|part| store.set(part * 500..(part + 1) * 500, VALUE_BYTES));
    for round in 0..25 {
        // Each file keeps a few values for good.
        store.set(OPEN.chain(OPEN.end + 10 * round..OPEN.end + 10 * (round + 1)), VALUE_BYTES);
        store.check_size();
    }
    store.check_values();
}

#[test]
fn deleting_or_shrinking_most_values_of_every_file_gives_their_space_back_with_no_later_write() {
    for bytes in [0, 8, 1024] {
        let mut store = Store::new();
        (0..4).for_each(|part| store.set(part * 500..(part + 1) * 500, 4 * VALUE_BYTES));
        store.set((0..2000).filter(|index| index % 10 > 0), bytes);
        store.check_size();
        store.check_values();
    }
}

#[test]
fn small_values_that_are_saved_again_and_again_leave_little_garbage() {
    let mut store = Store::new();
    for _ in 0..12 {
        store.set(0..20_000, 800);
        store.disk.keep_spares();
    }
    store.check_size();
    store.check_values();
}

#[test]
fn a_few_deletions_rewrite_no_table_and_many_give_their_space_back() {
    let mut store = Store::new();
    (0..4).for_each(|part| store.set((part..20_000).step_by(4), 800));
    while store.disk.keep_spares() {}
    let tables = files(&store.folder.path().join("store")).into_iter();
    let large = tables.max_by_key(|file| file.metadata().map(|it| it.len()).ok()).expect("there are tables");
    for round in 0..40 {
        store.set((round..20_000).step_by(40), 0);
        while store.disk.keep_spares() {}
        assert!(round > 2 || large.exists(), "a flush of 500 deletions rewrote the table");
    }
    store.check_size();
    store.check_values();
}

#[test]
fn a_trickle_of_values_leaves_few_files_and_the_large_ones_in_peace() {
    let mut store = Store::new();
    store.set(1000..2000, 4 * VALUE_BYTES);
    let large = store.blob_files().into_iter().max_by_key(|file| file.metadata().map(|it| it.len()).ok());
    for index in 0..100 {
        store.set(index..index + 1, VALUE_BYTES);
        store.check_blob_file_count(20);
    }
    assert!(large.is_some_and(|file| file.exists()));
    store.check_values();
}

#[test]
fn many_files_that_an_earlier_run_left_are_joined_around_a_damaged_one() {
    let mut store = Store::new();
    (0..60).for_each(|index| store.flush(index..index + 1, VALUE_BYTES));
    let damaged = store.blob_files().into_iter().min().expect("each flush has left a file");
    let mut bytes = std::fs::read(&damaged).expect("it is there");
    bytes[2000] ^= 1;
    std::fs::write(&damaged, bytes).expect("it is written");
    while store.disk.reclaim() {}
    store.check_blob_file_count(2);
    assert!(damaged.exists());
    store.set(0..1, VALUE_BYTES);
    store.check_values();
}

#[test]
fn joining_brings_back_no_value_that_is_replaced_or_deleted_meanwhile() {
    let (mut store, is_done) = (Store::new(), AtomicBool::new(false));
    let disk = store.disk.clone();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            while !is_done.load(Relaxed) {
                if !disk.reclaim() {
                    std::thread::sleep(Duration::from_millis(1));
                }
            }
        });
        for round in 0..120 {
            store.flush((round % 11..2000).step_by(11), if round % 7 == 6 { 0 } else { 1200 });
        }
        is_done.store(true, Relaxed);
    });
    drop((disk, store.disk));
    Store { disk: open(store.folder.path(), 2).into(), ..store }.check_values();
}
