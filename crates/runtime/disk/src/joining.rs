//! Joins small blob files in tiers, so that their count follows the size of the data and not the number of flushes.
//!
//! RocksDB moves payloads only out of its oldest files, and the small ones are the youngest. So their payloads are written again
//! as they are, and one flush puts them all in one file. The small files are then garbage, which the next sweep frees.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use cellmesh_replica::{Readers, Replica, StorageError, Store, Table};
use parking_lot::Mutex;

use crate::blob_files::BlobFile;
use crate::rocks::RocksStore;
use crate::volume::has_room_for;

/// At least so many are joined at a time.
const FILES_MIN: usize = 8;
/// A file joins smaller ones only if they have this many times its size together, so that a payload is seldom moved.
const GROWTH_MIN: u64 = 3;
/// A file is small under this part of a full one.
const SMALL_SHARE: u64 = 4;
/// A file counts as this much larger than it is, for the block that it takes and the time to open it.
const FILE_COST_BYTES: u64 = 4096;
/// An old store has many thousands, and a disk reads this many at once in about the time of one.
const READERS_MAX: usize = 16;
const FILES_PER_READER: usize = 64;
/// The store's other writes wait while so many payloads are read.
const PAYLOADS_PER_BATCH: usize = 32;

#[derive(Default)]
pub(crate) struct Joiner {
    /// The files that are to be joined, the oldest last.
    due: Vec<BlobFile>,
    /// Those whose payloads have been written again.
    emptied: BTreeSet<BlobFile>,
    /// The fewest files that the store has had since they were last listed.
    fewest_files: u64,
}

impl Joiner {
    /// Whether it has chosen files that are not joined yet.
    pub fn is_under_way(&self) -> bool {
        !self.due.is_empty()
    }

    /// Makes at most about one full file, and returns how many it has emptied, with the store's sequence number after that.
    pub fn step(&mut self, store: &RocksStore, replica: &Replica) -> Result<Option<(u64, u64)>, StorageError> {
        let (full_bytes, count) = (store.flushed_blob_file_bytes(), store.blob_file_count());
        self.fewest_files = self.fewest_files.min(count);
        if self.due.is_empty() && count >= self.fewest_files + FILES_MIN as u64 {
            let mut files = BlobFile::list(store.folder())?;
            self.emptied.retain(|file| files.binary_search(file).is_ok());
            files.retain(|file| file.bytes < full_bytes / SMALL_SHARE && !self.emptied.contains(file));
            (self.due, self.fewest_files) = (choose(files), count);
        }
        let kept_bytes = || store.upkeep_bytes() + replica.kept_bytes() as u64;
        if self.due.is_empty() || !has_room_for(store.folder(), 2 * full_bytes + kept_bytes()) {
            self.due.clear();
            return Ok(None);
        }
        let (mut files, mut cost_bytes) = (Vec::new(), 0);
        while cost_bytes < full_bytes - full_bytes / SMALL_SHARE
            && let Some(file) = self.due.pop()
        {
            cost_bytes += cost(files.push_mut(file));
        }
        // The system keeps the pages of tiny files for the reads below, which go one by one.
        let records = Mutex::new(BTreeSet::new());
        store.readers(files.len().div_ceil(FILES_PER_READER).min(READERS_MAX)).for_each(files.len(), &|index| {
            // A compaction may have deleted it. What cannot be read stays where it is.
            let (file, add) = (files[index], |key, bytes| _ = records.lock().insert((key, bytes)));
            if let Err(error) = file.for_each_record(store.folder(), add) {
                tracing::debug!(%error, file.number, "cannot join a blob file");
            }
        });
        for batch in Vec::from_iter(records.into_inner()).chunks(PAYLOADS_PER_BATCH) {
            store.write_again(Table::Payloads, batch)?;
        }
        // Its snapshot keeps the old rows. The flush may start a compaction, and a sweep skips the tables that one writes
        // meanwhile, so the snapshot goes first. If the disk is full, the next write-back lets go of it.
        let sequence_number = store.database().latest_sequence_number();
        _ = replica.renew_snapshot();
        store.flush()?;
        self.emptied.extend(&files);
        Ok(Some((files.len() as u64, sequence_number)))
    }
}

fn cost(file: &BlobFile) -> u64 {
    file.bytes + FILE_COST_BYTES
}

/// Of these small files, those that are worth joining now. They lie on the disk by age, so the oldest comes last.
fn choose(mut files: Vec<BlobFile>) -> Vec<BlobFile> {
    files.sort_unstable_by_key(|file| (file.bytes, file.number));
    let (mut count, mut smaller_bytes) = (0, 0);
    for (index, file) in files.iter().enumerate() {
        if index + 1 >= FILES_MIN && cost(file) * GROWTH_MIN <= smaller_bytes {
            count = index + 1;
        }
        smaller_bytes += cost(file);
    }
    files.truncate(count);
    files.sort_unstable_by_key(|file| Reverse(file.number));
    files
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_year_of_flushes_leaves_few_small_files_and_moves_each_byte_a_few_times() {
        const SMALL_BYTES: u64 = 8 << 20;
        for flush_bytes_max in [2_000, 100_000, 4_000_000] {
            let (mut small, mut new_bytes, mut moved_bytes) = (Vec::new(), 0, 0);
            for number in 0..200_000 {
                let bytes = 1_000 + number * 7_919 % flush_bytes_max;
                small.push(BlobFile { number, bytes });
                new_bytes += bytes;
                let joined = choose(small.clone());
                small.retain(|file| !joined.contains(file));
                let bytes = joined.iter().map(|file| file.bytes).sum();
                small.extend((1..SMALL_BYTES).contains(&bytes).then_some(BlobFile { number, bytes }));
                moved_bytes += bytes;
                assert!(small.len() < 40, "{} files", small.len());
            }
            assert!(moved_bytes < 6 * new_bytes, "{moved_bytes} for {new_bytes}");
        }
    }
}
