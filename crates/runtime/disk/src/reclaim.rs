//! Gives back the space of what was replaced or deleted, in steps that need little room.
//!
//! A large payload lies in a blob file, and a small table says where. RocksDB learns that a payload is garbage only when a
//! compaction of those tables meets the row that replaced it, and frees a file only once it has moved out all that is left
//! there. It moves payloads only out of its oldest files, which may have no garbage. So the store has *sweeps*: each
//! compacts all those tables, and empties the oldest files while there is too much garbage in any. Between sweeps, small files
//! are [joined](crate::joining).
//!
//! The items' tables are swept once their deletions may hide as much garbage. RocksDB would go by each file's share of deletions,
//! and rewrite a whole level for a flush of a hundred rows.

use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use cellmesh_replica::{Replica, StorageError, Store, Table};
use rocksdb::{BottommostLevelCompaction, CompactOptions, LiveFile};

use crate::blob_files::BlobFile;
use crate::joining::Joiner;
use crate::options::table_name;
use crate::rocks::{RocksStore, Written, family, holds_payloads, storage_error};
use crate::volume::{free_bytes, is_short_of_room, reserve_bytes};

/// Blob files are emptied once this many hundredths of them are garbage, or on a disk with little room at least this many.
const GARBAGE_PERCENT_MAX: u64 = 40;
const GARBAGE_PERCENT_MIN: u64 = 1;
/// A sweep empties at most this part of them, and of the free space, since it frees nothing until its end.
const FILES_SHARE: u64 = 8;
const ROOM_SHARE: u64 = 2;
/// A few changes may have replaced large payloads. Sweeps that only look for such take this part of the time, or the second
/// while nothing is deleted.
const TIME_SHARE: u32 = 100;
const TIME_SHARE_WITHOUT_DELETIONS: u32 = 1000;
/// A sweep that frees joined files rewrites all tables. It is due once it frees one for each so many bytes of those, or half of all.
const TABLE_BYTES_PER_JOINED_FILE: u64 = 256 << 10;
/// Nor does one begin so soon after a backlog or a fill has brought a table. It would copy them all while more come.
const INGESTION_REST: Duration = Duration::from_secs(3);
/// How many files of tables one step compacts. It is one of the items' on a disk with little room.
const TABLES_PER_STEP: usize = 16;
/// What a deleted item is taken to hide, since a larger payload lies apart. Less garbage than the second is left alone.
const ITEM_BYTES_MAX: u64 = 1 << 10;
const ITEM_GARBAGE_BYTES_MIN: u64 = 64 << 10;

pub(crate) struct Reclaimer {
    folder: PathBuf,
    sweep: Option<Sweep>,
    /// Whether the last sweep emptied files. They then go on until half of the allowed garbage is left.
    is_emptying: bool,
    /// What went to the payloads and the items since the last sweep of each began.
    payloads: Written,
    items: Written,
    /// When the last sweep that only looked ended, and how long it took.
    last_look: (Instant, Duration),
    /// What was unswept when the last sweep of the items began.
    swept_bytes: u64,
    joiner: Joiner,
    /// How many files have been joined since a sweep last freed such, and the store's sequence number after that.
    joined: (u64, u64),
}

struct Sweep {
    table: Table,
    /// Where the next step starts.
    from: Vec<u8>,
    /// The number of the last blob file to be emptied.
    last_emptied: Option<u64>,
    /// About the most that its further steps copy out of those files.
    uncopied_bytes: u64,
    /// Whether it also rewrites the tables that no later row overlaps.
    is_thorough: bool,
    took: Duration,
}

fn is_ingesting(store: &RocksStore) -> bool {
    store.ingested_at.lock().is_some_and(|at| at.elapsed() < INGESTION_REST)
}

fn tables(store: &RocksStore, table: Table) -> Result<impl Iterator<Item = LiveFile>, StorageError> {
    let files = store.database().live_files().map_err(storage_error)?.into_iter();
    Ok(files.filter(move |file| file.column_family_name == table_name(table)))
}

impl Reclaimer {
    /// For the store in this folder. Nothing tells what its last run had left to do.
    pub fn new(folder: &Path) -> Self {
        let unknown = Written { bytes: 0, rows: 1, deletions: u32::MAX.into() };
        Self {
            folder: folder.to_owned(),
            sweep: None,
            is_emptying: false,
            payloads: unknown,
            items: unknown,
            last_look: (Instant::now(), Duration::ZERO),
            swept_bytes: 0,
            joiner: Joiner::default(),
            joined: (0, 0),
        }
    }

    /// Takes a step, and returns whether one was due.
    pub fn step(&mut self, store: &RocksStore, replica: &Replica) -> Result<bool, StorageError> {
        let was_due = self.take_step(store, replica);
        store.keep_for_emptying(self.sweep.as_ref().map_or(0, |sweep| sweep.uncopied_bytes));
        was_due
    }

    fn take_step(&mut self, store: &RocksStore, replica: &Replica) -> Result<bool, StorageError> {
        let Some(mut sweep) = self.sweep.take().map_or_else(|| self.due_sweep(store, replica), |it| Ok(Some(it)))?
        else {
            let joined = if is_ingesting(store) { None } else { self.joiner.step(store, replica)? };
            if let Some((count, sequence_number)) = joined {
                self.joined = (self.joined.0 + count, sequence_number);
            }
            return Ok(joined.is_some());
        };
        let began = Instant::now();
        let has_more = self.compact_next(&mut sweep, store)?;
        sweep.took += began.elapsed();
        if has_more {
            self.sweep = Some(sweep);
        } else if sweep.table == Table::Items {
            store.unswept_bytes.fetch_sub(self.swept_bytes, Ordering::Relaxed);
        } else if sweep.last_emptied.is_none() {
            self.last_look = (Instant::now(), sweep.took);
        } else if sweep.last_emptied.is_some()
            && BlobFile::list(&self.folder)?.first().map(|it| it.number) <= sweep.last_emptied
        {
            // A reader keeps the files, or the compaction failed. Another sweep at once would do no better.
            return Ok(false);
        }
        Ok(true)
    }

    fn due_sweep(&mut self, store: &RocksStore, replica: &Replica) -> Result<Option<Sweep>, StorageError> {
        self.payloads += store.take_flushed(Table::Payloads);
        self.items += store.take_flushed(Table::Items);
        let (free_bytes, is_short) = (free_bytes(&self.folder), is_short_of_room(&self.folder, store.upkeep_bytes()));
        let [all_bytes, garbage_bytes, rows] =
            ["rocksdb.live-blob-file-size", "rocksdb.live-blob-file-garbage-size", "rocksdb.estimate-num-keys"]
                .map(|name| store.property(Table::Payloads, name));
        let spare_bytes = if is_short { 0 } else { free_bytes / 2 };
        let allowed_of =
            |bytes| spare_bytes.clamp(bytes / 100 * GARBAGE_PERCENT_MIN, bytes / 100 * GARBAGE_PERCENT_MAX);
        let allowed_bytes = allowed_of(all_bytes);
        self.is_emptying = garbage_bytes > if self.is_emptying { allowed_bytes / 2 } else { allowed_bytes };
        let time_share = if self.payloads.deletions > 0 { TIME_SHARE } else { TIME_SHARE_WITHOUT_DELETIONS };
        let has_rested = self.last_look.0.elapsed() >= self.last_look.1 * time_share && !is_ingesting(store);
        let table_bytes = store.property(Table::Payloads, "rocksdb.live-sst-files-size");
        let unknown_bytes = self.payloads.rows * ((all_bytes + table_bytes) / rows.max(1));
        // A look rewrites ingested tables, so those count as what it may hide in.
        let is_look_due =
            unknown_bytes > allowed_of(all_bytes + table_bytes) / 4 || (unknown_bytes > 0 && (is_short || has_rested));
        let sweep = |table| Sweep {
            table,
            from: Vec::new(),
            last_emptied: None,
            uncopied_bytes: 0,
            is_thorough: false,
            took: Duration::ZERO,
        };
        let (last_emptied, uncopied_bytes) =
            if self.is_emptying { self.plan_emptying(all_bytes / FILES_SHARE, store, replica)? } else { (None, 0) };
        let frees_joined = self.joined.0 > (table_bytes / TABLE_BYTES_PER_JOINED_FILE).min(store.blob_file_count() / 2)
            && store.property(Table::Payloads, "rocksdb.oldest-snapshot-sequence") >= self.joined.1
            && !is_ingesting(store)
            && !self.joiner.is_under_way();
        if frees_joined {
            self.joined.0 = 0;
        }
        let is_thorough = last_emptied.is_some() || frees_joined;
        if is_thorough || is_look_due {
            self.payloads = Written::default();
            return Ok(Some(Sweep { last_emptied, uncopied_bytes, is_thorough, ..sweep(Table::Payloads) }));
        }
        // RocksDB compacts the items as they grow, which they do not on a full disk.
        let unswept_bytes = store.unswept_bytes.load(Ordering::Relaxed);
        let is_much_unswept = unswept_bytes > reserve_bytes(&self.folder) / 8;
        let are_items_due =
            (is_short && (self.items.deletions > 0 || is_much_unswept)) || self.may_deletions_hide_much(store)?;
        self.swept_bytes = unswept_bytes;
        if !is_short && !are_items_due {
            store.unswept_bytes.fetch_sub(unswept_bytes, Ordering::Relaxed);
        }
        Ok(are_items_due.then(|| self.items = Written::default()).map(|()| sweep(Table::Items)))
    }

    /// Those that the last sweep could not drop do not count, and nor do those that compactions have dropped since.
    fn may_deletions_hide_much(&mut self, store: &RocksStore) -> Result<bool, StorageError> {
        let table_bytes = store.property(Table::Items, "rocksdb.live-sst-files-size");
        let deletions_max = (table_bytes / 100 * GARBAGE_PERCENT_MAX).max(ITEM_GARBAGE_BYTES_MIN) / ITEM_BYTES_MAX;
        if self.items.deletions > deletions_max {
            let left = tables(store, Table::Items)?.map(|file| file.num_deletions).sum();
            self.items.deletions = self.items.deletions.min(left);
        }
        Ok(self.items.deletions > deletions_max)
    }

    /// Chooses the files to empty, and keeps the room for their copies from all writes.
    fn plan_emptying(
        &self,
        wanted_bytes: u64,
        store: &RocksStore,
        replica: &Replica,
    ) -> Result<(Option<u64>, u64), StorageError> {
        let upkeep_bytes = store.upkeep_bytes();
        let room_bytes = |promised_bytes| {
            let free_bytes = free_bytes(&self.folder).saturating_sub(promised_bytes);
            // A compaction of the items may run meanwhile.
            (free_bytes - upkeep_bytes.min(free_bytes.saturating_sub(reserve_bytes(&self.folder)))) / ROOM_SHARE
        };
        // The room is kept first, so that each write either leaves it or is counted.
        let (_, kept_bytes) = self.oldest(wanted_bytes, room_bytes(0))?;
        store.keep_for_emptying(kept_bytes);
        let (last, bytes) = self.oldest(wanted_bytes, room_bytes(replica.recall_room()).min(kept_bytes))?;
        store.keep_for_emptying(bytes);
        Ok((last, bytes))
    }

    /// The last of the oldest blob files that together have about the wanted size and surely fit the room, and that size.
    fn oldest(&self, wanted_bytes: u64, room_bytes: u64) -> Result<(Option<u64>, u64), StorageError> {
        let (mut last, mut sum_bytes) = (None, 0);
        for BlobFile { number, bytes } in BlobFile::list(&self.folder)? {
            if sum_bytes > wanted_bytes || sum_bytes + bytes > room_bytes {
                break;
            }
            (last, sum_bytes) = (Some(number), sum_bytes + bytes);
        }
        Ok((last, sum_bytes))
    }

    /// Returns whether the sweep goes on.
    fn compact_next(&self, sweep: &mut Sweep, store: &RocksStore) -> Result<bool, StorageError> {
        let (database, files) = (store.database(), Vec::from_iter(tables(store, sweep.table)?));
        let mut ends =
            Vec::from_iter(files.iter().filter_map(|file| Some((file.end_key.clone()?, holds_payloads(file)))));
        ends.retain(|(end, _)| *end >= sweep.from);
        ends.sort_unstable();
        let is_tight = sweep.table == Table::Items && is_short_of_room(&self.folder, store.upkeep_bytes());
        let count = if is_tight { 1 } else { TABLES_PER_STEP };
        // A table that was ingested is as large as a blob file.
        let count = ends.iter().position(|(_, is_large)| *is_large).map_or(count, |index| count.min(index + 1));
        let Some((last, _)) = ends[..count.min(ends.len())].last() else { return Ok(false) };

        let (family, mut options) = (family(database, sweep.table), CompactOptions::default());
        let set = |options: &[(&str, &str)]| database.set_options_cf(family, options).map_err(storage_error);
        if let Some(last_emptied) = sweep.last_emptied {
            let files = BlobFile::list(&self.folder)?;
            let count = files.partition_point(|file| file.number <= last_emptied);
            let share = ((count as f64 + 0.5) / files.len() as f64).min(1.0).to_string();
            set(&[("enable_blob_garbage_collection", "true"), ("blob_garbage_collection_age_cutoff", &share)])?;
        }
        if sweep.is_thorough {
            options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        }
        // No other compaction may take its room.
        options.set_exclusive_manual_compaction(is_tight);
        store.steer_compactions();
        if !is_tight || store.can_compact(&files, &(&sweep.from[..]..=&last[..])) {
            database.compact_range_cf_opt(family, Some(&sweep.from), Some(last), &options);
        }
        if sweep.last_emptied.is_some() {
            set(&[("enable_blob_garbage_collection", "false")])?;
        }
        sweep.from = [&last[..], &[0]].concat();
        sweep.uncopied_bytes = sweep.uncopied_bytes / ends.len() as u64 * ends.len().saturating_sub(count) as u64;
        Ok(ends.len() > count)
    }
}
