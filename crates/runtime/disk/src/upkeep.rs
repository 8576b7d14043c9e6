//! The room that the store's compactions and [spares](crate::spares) need, which nothing that adds data may take.
//!
//! A compaction frees its tables only once it has copied them all. One that meets a full disk stops all of RocksDB's writes,
//! and then not even a deletion could give room back. So where other files have taken that room, RocksDB's own compactions of
//! the items are *paused*, and only those steps of a [sweep](crate::reclaim) run that fit.

use std::collections::BTreeSet;
use std::fs;
use std::ops::RangeInclusive;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cellmesh_replica::Table;
use rocksdb::LiveFile;

use crate::aside::names_in;
use crate::blob_files::BlobFile;
use crate::rocks::{RocksStore, family, file_name};
use crate::segment_files::{AMPLE_BYTES, AMPLE_TIME};
use crate::spares::Spares;
use crate::volume::{free_bytes, reserve_bytes, space_of};

/// While compactions are behind, a store with threads for it runs several at once. They copy this many times as much.
const BEHIND_FACTOR: u64 = 2;
/// A look lists every file, so looks take at most this part of the time.
const TIME_SHARE: u32 = 20;

/// What the last look at the store's tables found.
#[derive(Clone, Copy)]
pub(crate) struct Upkeep {
    /// The most that compactions may yet write before they free anything.
    pub compacting_bytes: u64,
    /// What the vital spares will take that are not made yet.
    sparing_bytes: u64,
    /// What a sweep will yet copy out of the blob files that it empties.
    emptying_bytes: u64,
    holds_until: Instant,
    /// Where room is short, it holds only for these versions of the tables, and while about so much is free.
    basis: Option<([u64; Table::ALL.len()], u64)>,
}

/// What a compaction may take. The rest of the reserve is for the log and for flushes.
fn room_bytes(folder: &Path) -> u64 {
    free_bytes(folder).saturating_sub(reserve_bytes(folder) / 8)
}

/// Whether the store in this folder must be opened paused, until its tables have been looked at.
pub(crate) fn may_lack_room(folder: &Path) -> bool {
    let room_bytes = room_bytes(folder);
    room_bytes < BEHIND_FACTOR * AMPLE_BYTES && room_bytes < table_bytes(folder, |_| true)
}

fn table_bytes(folder: &Path, counts: impl Fn(&String) -> bool) -> u64 {
    let names = names_in(folder).unwrap_or_default().into_iter().filter(|name| name.ends_with(".sst") && counts(name));
    // RocksDB takes a table's room before it writes it.
    names.flat_map(|name| fs::metadata(folder.join(name))).map(|file| file.len().max(file.blocks() * 512)).sum()
}

/// About the most that one compaction writes, while these keys go down through the levels of these tables.
/// Each table that is made on the way overlaps up to `overlap_bytes` of the next level.
fn written_bytes(tables: &[LiveFile], keys: &RangeInclusive<&[u8]>, overlap_bytes: u64) -> u64 {
    fn keys_of(table: &LiveFile) -> RangeInclusive<&[u8]> {
        table.start_key.as_deref().unwrap_or_default()..=table.end_key.as_deref().unwrap_or_default()
    }
    let within = |level: i32, keys: &RangeInclusive<&[u8]>| {
        let overlaps = |it: RangeInclusive<&[u8]>| it.start() <= keys.end() && it.end() >= keys.start();
        Vec::from_iter(tables.iter().filter(|table| table.level == level && overlaps(keys_of(table))))
    };
    let levels = BTreeSet::from_iter(tables.iter().map(|table| table.level));
    let read_bytes = |level: &i32| {
        let upper = within(*level, keys);
        let start = upper.iter().map(|table| *keys_of(table).start()).min()?;
        let wider = start..=upper.iter().map(|table| *keys_of(table).end()).max()?;
        // Flushed files overlap each other.
        let upper = if *level == 0 { within(0, &wider) } else { upper };
        let lower = levels.range(level + 1..).next().map(|next| within(*next, &wider)).unwrap_or_default();
        Some(upper.iter().chain(&lower).map(|table| table.size as u64).sum::<u64>())
    };
    // Each deletion takes a row with it.
    let deletions: u64 = tables.iter().map(|table| table.num_deletions).sum();
    let rows = tables.iter().map(|table| table.num_entries).sum::<u64>().saturating_sub(deletions);
    let kept_share = rows.saturating_sub(deletions) as f64 / rows.max(1) as f64;
    let later_bytes = overlap_bytes.min(tables.iter().map(|table| table.size as u64).sum());
    (levels.iter().filter_map(read_bytes).fold(later_bytes, u64::max) as f64 * kept_share) as u64
}

impl RocksStore {
    /// Pauses the compactions of items, or lets them go on. It must come before each flush, which may start one.
    pub(crate) fn steer_compactions(&self) {
        let mut is_paused = self.is_paused.lock();
        let (room_bytes, copied_bytes) =
            (room_bytes(self.folder()), self.copied_bytes(self.config.compaction_bytes_max()));
        let lacks_room = room_bytes < copied_bytes && room_bytes + self.unlisted_bytes() < copied_bytes;
        if std::mem::replace(&mut *is_paused, lacks_room) != lacks_room {
            let overlap_bytes = self.config.overlap_bytes(self.folder(), lacks_room).to_string();
            let option =
                [("disable_auto_compactions", &*lacks_room.to_string()), ("max_compaction_bytes", &*overlap_bytes)];
            // It holds even if the disk has no room for RocksDB's list of options.
            _ = self.database().set_options_cf(family(self.database(), Table::Items), &option);
        }
    }

    /// Whether the disk has room to compact these keys of the items, which have these tables.
    pub(crate) fn can_compact(&self, tables: &[LiveFile], keys: &RangeInclusive<&[u8]>) -> bool {
        // Nothing tells how much the deletion of a range hides, and it may be all.
        let has_emptied_ranges = || {
            let name = "rocksdb.aggregated-table-properties-at-level0";
            let found = self.database().property_value_cf(family(self.database(), Table::Items), name);
            found.is_ok_and(|found| found.is_some_and(|text| !text.contains("# range deletions=0")))
        };
        let overlap_bytes = self.config.overlap_bytes(self.folder(), *self.is_paused.lock());
        written_bytes(tables, keys, overlap_bytes) <= room_bytes(self.folder()) || has_emptied_ranges()
    }

    /// The most that the store may yet write without being given anything.
    pub(crate) fn owed_bytes(&self) -> u64 {
        let Upkeep { compacting_bytes, sparing_bytes, emptying_bytes, .. } = self.upkeep();
        compacting_bytes + sparing_bytes + emptying_bytes
    }

    /// Keeps so much room for what a sweep copies out of blob files.
    pub(crate) fn keep_for_emptying(&self, bytes: u64) {
        if self.emptying_bytes.swap(bytes, Relaxed) != bytes {
            *self.upkeep.lock() = None;
        }
    }

    /// That room, less the files that the sweep's step has begun. Nothing else writes a blob file that is not listed for long.
    fn left_to_empty_bytes(&self) -> u64 {
        let bytes = self.emptying_bytes.load(Relaxed);
        let files = if bytes > 0 { BlobFile::list(self.folder()).unwrap_or_default() } else { Vec::new() };
        let listed_bytes = self.property(Table::Payloads, "rocksdb.total-blob-file-size");
        bytes.saturating_sub(files.iter().map(|file| file.bytes).sum::<u64>().saturating_sub(listed_bytes))
    }

    pub(crate) fn upkeep(&self) -> Upkeep {
        let versions = || Table::ALL.map(|table| self.property(table, "rocksdb.current-super-version-number"));
        // What has been taken since may be what the last look counted.
        let is_near = |free_bytes| space_of(self.folder()).is_none_or(|space| space.is_near(free_bytes));
        let mut last = self.upkeep.lock();
        let holds = |it: &Upkeep| {
            Instant::now() < it.holds_until && it.basis.is_none_or(|(then, free)| then == versions() && is_near(free))
        };
        if let Some(upkeep) = last.filter(holds) {
            return upkeep;
        }
        let (began, versions, copied_bytes) = (Instant::now(), versions(), self.copied_bytes_max());
        // The copies get spares and parities too.
        let (bytes, free_bytes) = (copied_bytes + copied_bytes / 4, free_bytes(self.folder()));
        let emptying_bytes = self.emptying_bytes.load(Relaxed);
        let upkeep = if free_bytes < 2 * bytes + emptying_bytes + AMPLE_BYTES {
            let compacting_bytes = bytes - self.unlisted_bytes().min(copied_bytes);
            let (sparing_bytes, emptying_bytes) = (Spares::owed_bytes(self).unwrap_or(0), self.left_to_empty_bytes());
            let holds_until = began + (began.elapsed() * TIME_SHARE).max(Duration::from_millis(2));
            Upkeep { compacting_bytes, sparing_bytes, emptying_bytes, holds_until, basis: Some((versions, free_bytes)) }
        } else {
            let holds_until = began + AMPLE_TIME;
            Upkeep { compacting_bytes: bytes, sparing_bytes: 0, emptying_bytes: 0, holds_until, basis: None }
        };
        *last.insert(upkeep)
    }

    fn sum_of(&self, name: &str) -> u64 {
        Table::ALL.into_iter().map(|table| self.property(table, name)).sum()
    }

    /// The most that compactions copy, if those of the deeper levels take in so much.
    fn copied_bytes(&self, deeper_bytes: u64) -> u64 {
        // One batch can be far larger than a memtable.
        self.sum_of("rocksdb.live-sst-files-size").min(deeper_bytes.max(self.first_level_bytes()))
    }

    fn copied_bytes_max(&self) -> u64 {
        let usual_bytes = self.config.compaction_bytes_max();
        let count = if self.config.background_jobs > 2 { BEHIND_FACTOR } else { 1 };
        self.copied_bytes(
            self.sum_of("rocksdb.estimate-pending-compaction-bytes").clamp(usual_bytes, count * usual_bytes),
        )
    }

    /// The size of the items' flushed files and of the level that they go to, which the next flush may have compacted.
    fn first_level_bytes(&self) -> u64 {
        let text = self.database().property_value_cf(family(self.database(), Table::Items), "rocksdb.levelstats");
        let text = text.ok().flatten().unwrap_or_default();
        let first = self.property(Table::Items, "rocksdb.base-level");
        // Each line has a level, its count of files and their size in whole MiB.
        let levels = text.lines().filter_map(|line| {
            let mut figures = line.split_whitespace().map(|figure| figure.parse::<u64>().ok());
            Some((figures.next()??, figures.nth(1)??))
        });
        levels.filter(|(level, _)| *level <= first).map(|(_, mebibytes)| mebibytes << 20).sum()
    }

    /// What removals must leave free, so that the rows which they write can meet the ones that they replace.
    ///
    /// Other files may have taken that room already, so a few may always come before each sweep.
    pub(crate) fn sweeping_bytes(&self, unstored_bytes: u64) -> u64 {
        let unflushed_bytes = self.unflushed.lock()[Table::Items as usize].bytes;
        if self.unswept_bytes.load(Relaxed) + unflushed_bytes + unstored_bytes < reserve_bytes(self.folder()) / 4 {
            return 0;
        }
        // Their copies need no spares at once.
        self.upkeep().compacting_bytes / 5 * 4 + 2 * unflushed_bytes
    }

    /// The size of the tables that are still being written, or are about to be deleted.
    fn unlisted_bytes(&self) -> u64 {
        let Ok(live) = self.database().live_files() else { return 0 };
        let live = BTreeSet::from_iter(live.iter().map(file_name));
        table_bytes(self.folder(), |name| !live.contains(name))
    }
}
