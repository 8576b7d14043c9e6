//! How RocksDB is tuned for each table.

use std::path::Path;
use std::time::Duration;

use cellmesh_replica::Table;
use rocksdb::{
    BlockBasedIndexType, BlockBasedOptions, Cache, ColumnFamilyDescriptor, DBCompressionType, DataBlockIndexType,
    LogLevel, Options, WriteBufferManager,
};
use rustix::process::{Resource, getrlimit};

use crate::rocks::Written;
use crate::sorted_files::Dock;
use crate::volume::{reserve_bytes, space_of};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// A compaction then needs a sixteenth of the disk.
const MEMTABLES_PER_DISK: u64 = 320;
/// A table's flushed files are sorted into its levels once there are this many, or once they are as large as the first level.
///
/// Each time, all of that level is rewritten, so files that add little to it wait longer. But each new key asks every file.
const LARGE_FILES_DUE: i32 = 4;
const SMALL_FILES_DUE: i32 = 10;
/// A flush is large if it has a row for each so many bytes of a memtable, or may have made garbage of this part of the store.
const LARGE_FLUSH_BYTES_PER_ROW: usize = 256;
const LARGE_FLUSH_SHARE: u64 = 20;
/// A run of deletions is long if it has one for each so many bytes of a memtable, and at least this many.
const MEMTABLE_BYTES_PER_DELETION: usize = 2 * KIB;
const DELETIONS_IN_A_RUN_MIN: usize = 8192;
/// With this many, backlogs wait for the store. RocksDB slows all batches at the second.
pub(crate) const UNSORTED_FILES_MAX: i32 = 18;
const UNSORTED_FILES_SLOWING: i32 = 48;

/// What the store may use.
#[derive(Clone, Debug)]
pub struct StoreConfig {
    /// The budget for memtables and the block cache together.
    pub memory_bytes: usize,
    /// The most flushes and compactions at once.
    pub background_jobs: usize,
    /// The most reads that wait for the disk at once, beside those of commands.
    pub reader_threads_max: usize,
    /// How long a busy store with room leaves emptied ranges as they are. Compacting any of them rewrites all of the first level.
    pub cleared_patience: Duration,
    /// The most that a memtable takes, whatever the memory. Files and levels follow it, and so does what a compaction copies.
    pub memtable_bytes_max: usize,
}

impl Default for StoreConfig {
    fn default() -> Self {
        Self {
            memory_bytes: 256 * MIB,
            background_jobs: 2,
            reader_threads_max: 8,
            cleared_patience: Duration::ZERO,
            memtable_bytes_max: 128 * MIB,
        }
    }
}

/// The size of the first level of items, and how many flushed files are sorted into it at a time.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct FirstLevel {
    pub bytes: u64,
    pub files_due: i32,
}

impl StoreConfig {
    /// The same, where the room that is [kept for compactions](crate::upkeep) is a small part of this folder's disk.
    pub(crate) fn fitted_to(&self, folder: &Path) -> Self {
        let fitting_bytes = space_of(folder).map_or(usize::MAX, |it| (it.total_bytes / MEMTABLES_PER_DISK) as usize);
        Self { memtable_bytes_max: self.memtable_bytes_max.min(fitting_bytes).max(MIB), ..self.clone() }
    }

    /// A table has two memtables at most, and each may be overrun by one batch.
    fn memtable_bytes(&self) -> usize {
        (self.memory_bytes / 5).min(self.memtable_bytes_max).max(MIB)
    }

    /// The size of the first level of items while flushes have few of them, and while they fill the memtables.
    ///
    /// Every few flushes rewrite that whole level, so it should be about as large as what they add to it.
    fn first_level_bytes(&self) -> [u64; 2] {
        let at_least = |bytes: usize| self.memtable_bytes().max(bytes.min(self.memtable_bytes_max)) as u64;
        [at_least(4 * MIB), 4 * at_least(8 * MIB)]
    }

    /// About the most that one compaction takes in: the first level and the flushed files, or a file and those below it.
    pub(crate) fn compaction_bytes_max(&self) -> u64 {
        4 * self.first_level_bytes()[1]
    }

    /// How much of the next level a new table may overlap. While compactions are [paused](crate::upkeep), the reserve holds that.
    pub(crate) fn overlap_bytes(&self, folder: &Path, is_paused: bool) -> u64 {
        let usual_bytes = self.compaction_bytes_max() / 4 * 3;
        if is_paused { usual_bytes.min(reserve_bytes(folder) / 2) } else { usual_bytes }
    }

    /// About the largest blob file that a flush makes.
    pub(crate) fn flushed_blob_file_bytes(&self, folder: &Path) -> u64 {
        blob_file_bytes(folder).min(self.memtable_bytes() as u64)
    }

    /// The one that a store is opened with. Most runs end with it, and another would move data.
    pub(crate) fn opening_first_level(&self) -> FirstLevel {
        FirstLevel { bytes: self.first_level_bytes()[0], files_due: SMALL_FILES_DUE }
    }

    /// What suits a flush of these items, after recent ones of up to so many bytes, in a store of this size.
    pub(crate) fn first_level(&self, items: Written, recent_bytes: u64, stored_bytes: u64) -> FirstLevel {
        let is_large = items.rows as usize >= self.memtable_bytes() / LARGE_FLUSH_BYTES_PER_ROW
            || items.bytes >= stored_bytes / LARGE_FLUSH_SHARE;
        FirstLevel {
            bytes: self.first_level_bytes()[usize::from(recent_bytes >= self.memtable_bytes() as u64 / 2)],
            files_due: if is_large { LARGE_FILES_DUE } else { SMALL_FILES_DUE },
        }
    }

    /// The options of the database and of its tables.
    pub(crate) fn options(&self, folder: &Path) -> (Options, Vec<ColumnFamilyDescriptor>) {
        self.options_with(folder, false)
    }

    /// The same, where the compactions of items may be [paused](crate::upkeep).
    pub(crate) fn options_with(&self, folder: &Path, is_paused: bool) -> (Options, Vec<ColumnFamilyDescriptor>) {
        let blob_file_bytes = blob_file_bytes(folder);
        // Memtables take their room from the block cache, which has it all while little is written.
        let cache = Cache::new_lru_cache(self.memory_bytes);
        let memtables =
            WriteBufferManager::new_write_buffer_manager_with_cache(self.memory_bytes / 2, false, cache.clone());
        let mut database = database(self);
        database.set_write_buffer_manager(&memtables);
        let describe = |table| {
            let mut options = table_options(self, &cache, table, blob_file_bytes);
            if table == Table::Items {
                options.set_disable_auto_compactions(is_paused);
                options.set_max_compaction_bytes(self.overlap_bytes(folder, is_paused));
            }
            ColumnFamilyDescriptor::new(table_name(table), options)
        };
        (database, Table::ALL.map(describe).into())
    }

    /// Where sorted files for the store in this folder are written.
    pub(crate) fn dock(&self, folder: &Path) -> Dock {
        let options = Table::ALL.map(|table| {
            let mut options = table_options(self, &Cache::new_lru_cache(0), table, 0);
            options.set_enable_blob_files(false);
            options
        });
        Dock::new(folder.with_file_name("dock"), options, blob_file_bytes(folder) as usize)
    }
}

/// A full disk must have room to copy one. The store's own folder may not be there yet.
fn blob_file_bytes(folder: &Path) -> u64 {
    (reserve_bytes(folder.parent().filter(|_| !folder.exists()).unwrap_or(folder)) / 8).max(256 * KIB as u64)
}

pub(crate) fn table_name(table: Table) -> &'static str {
    match table {
        Table::Meta => rocksdb::DEFAULT_COLUMN_FAMILY_NAME,
        Table::Items => "items",
        Table::Payloads => "payloads",
    }
}

fn database(config: &StoreConfig) -> Options {
    // The manifest is written anew once it has grown by a quarter. By default it would list files that were joined long ago,
    // and the next start would try to delete each of them again.
    let options = Options::default().get_options_from_string("max_manifest_space_amp_pct=25");
    let mut options = options.expect("RocksDB knows the option");
    options.set_env(&crate::impatient::environment());
    options.create_if_missing(true);
    options.create_missing_column_families(true);
    // Its own log is off, so only this keeps the tables at one batch after a crash.
    options.set_atomic_flush(true);
    options.set_max_background_jobs(config.background_jobs as i32);
    // One thread writes, so the memtables can keep a hint of where the last sorted row went.
    options.set_allow_concurrent_memtable_write(false);
    // A flush that syncs as it goes does not stall the log's syncs with one large one at its end.
    options.set_bytes_per_sync(MIB as u64);
    // A file beyond this is opened anew for each read. A quarter of them are reached without a lock.
    // A small cell has small blob files, and a sweep reads them all in turn.
    let files_max = getrlimit(Resource::Nofile).current.map_or(usize::MAX, |limit| limit as usize / 2);
    options.set_max_open_files((config.memory_bytes / (4 * KIB)).clamp(1024, 1 << 20).min(files_max) as i32);
    // The default starts sixteen threads for each table, and aborts the process if it cannot.
    options.set_max_file_opening_threads(1);
    options.set_avoid_unnecessary_blocking_io(true);
    // A sweep or a fill reads each blob file from front to back. The kernel reads ahead only where it sees that.
    options.set_advise_random_on_open(false);
    // An idle cell stays small and quiet.
    options.set_manifest_preallocation_size(64 * KIB);
    // Each flush adds to the manifest, and copies it to its spare. RocksDB raises this for a store that needs more.
    options.set_max_manifest_file_size(128 * KIB);
    options.set_max_total_wal_size(64 * KIB as u64);
    options.set_stats_dump_period_sec(0);
    options.set_stats_persist_period_sec(0);
    options.set_log_level(LogLevel::Warn);
    options.set_max_log_file_size(MIB);
    options.set_keep_log_file_num(2);
    options
}

fn table_options(config: &StoreConfig, cache: &Cache, table: Table, blob_file_bytes: u64) -> Options {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_block_cache(cache);
    blocks.set_bloom_filter(10.0, false);
    blocks.set_data_block_index_type(DataBlockIndexType::BinaryAndHash);
    // Indexes and filters grow with the data, so they are partitioned and live inside the cache's budget.
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_cache_index_and_filter_blocks_with_high_priority(true);
    blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    blocks.set_partition_filters(true);
    blocks.set_pin_top_level_index_and_filter(true);
    blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);

    // Each write-back releases a snapshot, upon which RocksDB would at once rewrite every new file that overlaps no other.
    let delay = Options::default().get_options_from_string("bottommost_file_compaction_delay=3600");
    let mut options = delay.expect("RocksDB knows the option");
    options.set_block_based_table_factory(&blocks);
    // Flushed files are soon compacted, so compressing them would be wasted work.
    options.set_compression_per_level(&[DBCompressionType::None, DBCompressionType::Lz4]);
    let memtable_bytes = if table == Table::Meta { config.memtable_bytes() / 4 } else { config.memtable_bytes() };
    options.set_write_buffer_size(memtable_bytes);
    options.set_arena_block_size(256 * KIB);
    let [small_level_bytes, large_level_bytes] = config.first_level_bytes();
    options.set_max_bytes_for_level_base(large_level_bytes);
    options.set_target_file_size_base((large_level_bytes / 4).min(64 * MIB as u64));
    options.set_level_zero_file_num_compaction_trigger(LARGE_FILES_DUE);
    options.set_level_zero_slowdown_writes_trigger(UNSORTED_FILES_SLOWING);
    options.set_level_zero_stop_writes_trigger(UNSORTED_FILES_SLOWING + 16);
    if table == Table::Items {
        let FirstLevel { bytes, files_due } = config.opening_first_level();
        options.set_max_bytes_for_level_base(bytes);
        options.set_level_zero_file_num_compaction_trigger(files_due);
        // A long run of deletions slows each scan over it, so its file is compacted soon. That rewrites all of the first level,
        // so the run must be longer than the journals make them. Space comes back by [sweeps](crate::reclaim).
        let run = (memtable_bytes / MEMTABLE_BYTES_PER_DELETION).max(DELETIONS_IN_A_RUN_MIN);
        options.add_compact_on_deletion_collector_factory(2 * run, run, 0.0);
    } else {
        // Files that are mostly deletions are compacted soon, so that their space comes back.
        options.add_compact_on_deletion_collector_factory(4096, 2048, 0.3);
    }
    // A write to a new key, or under a new token, first asks whether it exists.
    options.set_memtable_whole_key_filtering(true);
    options.set_memtable_prefix_bloom_ratio(if table == Table::Payloads { 0.002 } else { 0.02 });
    if table == Table::Payloads {
        options.set_enable_blob_files(true);
        options.set_blob_file_size(blob_file_bytes);
        // They come squeezed.
        options.set_blob_compression_type(DBCompressionType::None);
        // The sorted files hold only keys here. Small ones make each compaction move few blobs.
        options.set_target_file_size_base(MIB as u64);
        options.set_max_bytes_for_level_base(small_level_bytes / 4);
        options.set_compression_per_level(&[DBCompressionType::None]);
        // Nothing looks here for a row that is absent, so more files cost little.
        options.set_level_zero_file_num_compaction_trigger(8);
    }
    options
}
