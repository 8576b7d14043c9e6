//! Gives back the space of what was replaced or deleted, in steps that need little room.
//!
//! A large payload lies in a blob file, and a small table says where. RocksDB learns that a payload is garbage only when a
//! compaction of those tables meets the row that replaced it, and frees a file only once it has moved out all that is left
//! there. It moves payloads only out of its oldest files, which may have no garbage. So the store has *sweeps*: each
//! compacts all those tables, and empties the oldest files while there is too much garbage in any.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use cellmesh_replica::{StorageError, Store, Table};
use rocksdb::{BottommostLevelCompaction, CompactOptions};

use crate::aside::names_in;
use crate::options::table_name;
use crate::rocks::{RocksStore, Written, family, holds_payloads, storage_error};
use crate::segment_files::{free_bytes, is_short_of_room};

/// Blob files are emptied once this many hundredths of them are garbage, or on a disk with little room at least this many.
const GARBAGE_PERCENT_MAX: u64 = 40;
const GARBAGE_PERCENT_MIN: u64 = 1;
/// A sweep empties at most this part of them, and of the free space, since it frees nothing until its end.
const FILES_SHARE: u64 = 8;
const ROOM_SHARE: u64 = 2;
/// A few changes may have replaced large payloads. Sweeps that only look for such take this part of the time.
const TIME_SHARE: u32 = 100;
/// Nor does one begin so soon after a backlog or a fill has brought a table. It would copy them all while more come.
const INGESTION_REST: Duration = Duration::from_secs(3);
/// How many files of tables one step compacts, of payloads and of items.
const PAYLOAD_TABLES_PER_STEP: usize = 16;
const ITEM_TABLES_PER_STEP: usize = 1;

pub(crate) struct Reclaimer {
    folder: PathBuf,
    sweep: Option<Sweep>,
    /// Whether the last sweep emptied files. They then go on until half of the allowed garbage is left.
    is_emptying: bool,
    /// What went to the payloads and the items since the last sweep of each began.
    payloads: Written,
    items: Written,
    rests_until: Instant,
}

struct Sweep {
    table: Table,
    /// Where the next step starts.
    from: Vec<u8>,
    /// The number of the last blob file to be emptied.
    last_emptied: Option<u64>,
    took: Duration,
}

impl Reclaimer {
    /// For the store in this folder. Nothing tells what its last run had left to do.
    pub fn new(folder: &Path) -> Self {
        let unknown = Written { bytes: 0, rows: 1, deletions: 1 };
        let (folder, rests_until) = (folder.to_owned(), Instant::now());
        Self { folder, sweep: None, is_emptying: false, payloads: unknown, items: unknown, rests_until }
    }

    /// Takes a step, and returns whether one was due.
    pub fn step(&mut self, store: &RocksStore) -> Result<bool, StorageError> {
        let Some(mut sweep) = self.sweep.take().map_or_else(|| self.due_sweep(store), |it| Ok(Some(it)))? else {
            return Ok(false);
        };
        let began = Instant::now();
        let has_more = self.compact_next(&mut sweep, store)?;
        sweep.took += began.elapsed();
        if has_more {
            self.sweep = Some(sweep);
        } else if sweep.last_emptied.is_none() && sweep.table == Table::Payloads {
            self.rests_until = Instant::now() + sweep.took * TIME_SHARE;
        } else if sweep.last_emptied.is_some() && self.blob_files()?.first().map(|it| it.0) <= sweep.last_emptied {
            // A reader keeps the files, or the compaction failed. Another sweep at once would do no better.
            return Ok(false);
        }
        Ok(true)
    }

    fn due_sweep(&mut self, store: &RocksStore) -> Result<Option<Sweep>, StorageError> {
        self.payloads += store.take_flushed(Table::Payloads);
        self.items += store.take_flushed(Table::Items);
        let (free_bytes, is_short) = (free_bytes(&self.folder)?, is_short_of_room(&self.folder, store.upkeep_bytes()));
        let [all_bytes, garbage_bytes, rows] =
            ["rocksdb.live-blob-file-size", "rocksdb.live-blob-file-garbage-size", "rocksdb.estimate-num-keys"]
                .map(|name| store.property(Table::Payloads, name));
        let spare_bytes = if is_short { 0 } else { free_bytes / 2 };
        let allowed_of =
            |bytes| spare_bytes.clamp(bytes / 100 * GARBAGE_PERCENT_MIN, bytes / 100 * GARBAGE_PERCENT_MAX);
        let allowed_bytes = allowed_of(all_bytes);
        self.is_emptying = garbage_bytes > if self.is_emptying { allowed_bytes / 2 } else { allowed_bytes };
        let rests_until =
            store.ingested_at.lock().map_or(self.rests_until, |at| self.rests_until.max(at + INGESTION_REST));
        let table_bytes = store.property(Table::Payloads, "rocksdb.live-sst-files-size");
        let unknown_bytes = self.payloads.rows * ((all_bytes + table_bytes) / rows.max(1));
        // A look rewrites ingested tables, so those count as what it may hide in.
        let is_look_due = unknown_bytes > allowed_of(all_bytes + table_bytes) / 4
            || (unknown_bytes > 0 && (is_short || Instant::now() >= rests_until));
        let sweep = |table, last_emptied| Sweep { table, from: Vec::new(), last_emptied, took: Duration::ZERO };
        let room_bytes = free_bytes / ROOM_SHARE;
        let last_emptied = if self.is_emptying { self.oldest(all_bytes / FILES_SHARE, room_bytes)? } else { None };
        if last_emptied.is_some() || is_look_due {
            self.payloads = Written::default();
            return Ok(Some(sweep(Table::Payloads, last_emptied)));
        }
        // RocksDB compacts the items as they grow, which they do not on a full disk.
        let are_items_due = is_short && self.items.deletions > 0;
        Ok(are_items_due.then(|| self.items = Written::default()).map(|()| sweep(Table::Items, None)))
    }

    /// The last of the oldest blob files that together have about the wanted size, and surely fit the room.
    fn oldest(&self, wanted_bytes: u64, room_bytes: u64) -> Result<Option<u64>, StorageError> {
        let (mut last, mut sum_bytes) = (None, 0);
        for (number, bytes) in self.blob_files()? {
            if sum_bytes > wanted_bytes || sum_bytes + bytes > room_bytes {
                break;
            }
            (last, sum_bytes) = (Some(number), sum_bytes + bytes);
        }
        Ok(last)
    }

    /// The number and size of each, the oldest first.
    fn blob_files(&self) -> Result<Vec<(u64, u64)>, StorageError> {
        let describe = |name: String| {
            Some((name.strip_suffix(".blob")?.parse().ok()?, fs::metadata(self.folder.join(&name)).ok()?.len()))
        };
        let mut files = Vec::from_iter(names_in(&self.folder)?.into_iter().filter_map(describe));
        files.sort_unstable();
        Ok(files)
    }

    /// Returns whether the sweep goes on.
    fn compact_next(&self, sweep: &mut Sweep, store: &RocksStore) -> Result<bool, StorageError> {
        let (database, is_of_items) = (store.database(), sweep.table == Table::Items);
        let files = database.live_files().map_err(storage_error)?.into_iter();
        let files = files.filter(|file| file.column_family_name == table_name(sweep.table));
        let mut ends = Vec::from_iter(files.filter_map(|file| Some((file.end_key.clone()?, holds_payloads(&file)))));
        ends.retain(|(end, _)| *end >= sweep.from);
        ends.sort_unstable();
        let count = if is_of_items { ITEM_TABLES_PER_STEP } else { PAYLOAD_TABLES_PER_STEP };
        // A table that was ingested is as large as a blob file.
        let count = ends.iter().position(|(_, is_large)| *is_large).map_or(count, |index| count.min(index + 1));
        let Some((last, _)) = ends[..count.min(ends.len())].last() else { return Ok(false) };

        let (family, mut options) = (family(database, sweep.table), CompactOptions::default());
        let set = |options: &[(&str, &str)]| database.set_options_cf(family, options).map_err(storage_error);
        if let Some(last_emptied) = sweep.last_emptied {
            let files = self.blob_files()?;
            let count = files.partition_point(|(number, _)| *number <= last_emptied);
            let share = ((count as f64 + 0.5) / files.len() as f64).min(1.0).to_string();
            set(&[("enable_blob_garbage_collection", "true"), ("blob_garbage_collection_age_cutoff", &share)])?;
            options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        }
        database.compact_range_cf_opt(family, Some(&sweep.from), Some(last), &options);
        if sweep.last_emptied.is_some() {
            set(&[("enable_blob_garbage_collection", "false")])?;
        }
        sweep.from = [&last[..], &[0]].concat();
        Ok(ends.len() > count)
    }
}
