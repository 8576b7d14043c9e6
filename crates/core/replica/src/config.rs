//! The replica's limits.

use cellmesh_crdt::Derive;

use crate::{IsTrace, MakeIndexer};

const KIB: usize = 1 << 10;
const MIB: usize = 1 << 20;

/// The replica's limits. Each may be shrunk as far as 1, so that short runs reach every path.
#[derive(Clone, Debug)]
pub struct Config {
    /// The number of locks for ordinary keys. It is rounded up to a power of two.
    pub shards: usize,
    /// The budget for decoded keys. Keys that the store does not have yet stay, whatever it says.
    pub cache_bytes: usize,
    /// What large commands and clients' buffers may take together, while the cache gives way.
    pub room_bytes: usize,
    /// How much of that a command may take to delete keys item by item.
    pub deletion_bytes_max: usize,
    /// No write's changes may take more of the log. An entry's length must fit in 32 bits, with its notes.
    pub entry_bytes_max: usize,
    /// No write may make a value larger than this, since each replica must hold all of it in memory.
    pub value_bytes_max: usize,
    /// No write may add a member with a longer name. The store keeps names in memory, outside any budget.
    pub name_bytes_max: usize,
    /// Writes wait while this much is changed and not yet in the store. Half of it makes a write-back due.
    pub unwritten_bytes_max: usize,
    /// Writes wait while this much of the log is not yet published.
    pub unpublished_bytes_max: usize,
    /// The budget for the history that links tail.
    pub history_bytes: usize,
    /// This much closed log makes a trim due, and writes wait at eight times as much. It bounds the restart time.
    pub log_trim_bytes: usize,
    /// The size of the first log segments.
    pub segment_bytes_min: usize,
    /// The size that log segments grow to under load.
    pub segment_bytes_max: usize,
    /// The next blocks of the log repeat one that has up to this much beside its large payloads.
    pub repeated_bytes_max: usize,
    /// A key with more units than this is stored as one row for each.
    pub units_per_row_max: usize,
    /// So is a key with more than a few units that take more memory than this, since a change rewrites its row.
    pub shared_row_bytes_max: usize,
    /// A scan of a key with at most this many units keeps them all in the cache, if they take a small part of it.
    pub units_cached_by_scan_max: u64,
    /// How keys with very many units are kept.
    pub large_keys: LargeKeys,
    /// What goes in the indexes over many keys. Without it, the store's are deleted.
    pub make_indexer: Option<MakeIndexer>,
    /// Which parts of other cells' writes a nearly full disk still takes.
    pub is_trace: IsTrace,
    /// The keys that one step of building such an index reads.
    pub indexed_keys_max: usize,
    /// The size of the journals of changes.
    pub journal: JournalLimits,
    /// A payload of this size or more is stored apart from its dot.
    pub payload_apart_bytes_min: usize,
    /// In a map range with more stretches of knowledge than this, a write is published over its own stretch at once,
    /// and over the others with the next write-back.
    pub raised_stretches_max: usize,
    /// A backlog's piece with this many keys that are not cached merges them past the cache.
    pub bundled_keys_min: usize,
    /// The most units of a frame that are merged under one set of key locks.
    pub piece_units_max: usize,
    /// The most bytes of a frame that are merged under one set of key locks, but for a single larger key.
    pub piece_bytes_max: usize,
}

/// A large key has a stored index, and the cache packs those of its units that it cannot keep decoded.
#[derive(Clone, Copy, Debug)]
pub struct LargeKeys {
    /// The units that make a key large. A smaller one is read whole in some tens of milliseconds.
    pub units_min: u64,
    /// The size at which a page of packed rows or index entries is split.
    pub page_bytes_max: usize,
    /// What goes in the indexes. A store that has any must always be opened with it.
    pub derive: Option<Derive>,
}

/// The journals of written and of removed items take a share of the data's size, within these limits.
#[derive(Clone, Copy, Debug)]
pub struct JournalLimits {
    /// What each may keep however little data there is.
    pub bytes_min: usize,
    /// The size at which a leaf is split.
    pub leaf_bytes_max: usize,
    /// The most pages of a leaf.
    pub pages_max: usize,
}

impl Config {
    /// Limits that keep the replica's own memory within this budget. Large commands also use the slack beside it.
    pub fn for_memory(bytes: usize) -> Self {
        // Each commit takes two pages of log however little it holds, so a small cell's log would be most of its disk.
        let log_trim_bytes = (bytes / 2).clamp(6 * MIB, 192 * MIB);
        let cache_bytes = bytes / 16 * 9;
        // A smaller key's order is kept in the cache. If a few did not fit, each read would make one again, under its shard's lock.
        let units_min = (cache_bytes / KIB).clamp(4096, 32_768) as u64;
        Self {
            shards: 1024,
            cache_bytes,
            room_bytes: (bytes / 2 * 3).max(32 * MIB),
            deletion_bytes_max: (bytes / 2).clamp(8 * MIB, 128 * MIB),
            entry_bytes_max: 2048 * MIB,
            value_bytes_max: 512 * MIB,
            name_bytes_max: 64 * KIB,
            // A key is stored once for each epoch, so longer ones cost far less. A small cell has no room for their batches.
            // But merges wait for each epoch, so with less than the floor they fall behind on a busy machine.
            unwritten_bytes_max: (bytes / 8).max(bytes.saturating_sub(64 * MIB) / 3).clamp(2 * MIB, 256 * MIB),
            unpublished_bytes_max: (bytes / 16).min(32 * MIB),
            // If one merged batch could push all else out, every link would have to sweep after each.
            history_bytes: (bytes / 8).clamp(3 * MIB, 256 * MIB),
            log_trim_bytes,
            repeated_bytes_max: 16 * KIB,
            segment_bytes_min: 256 * KIB,
            segment_bytes_max: log_trim_bytes / 6,
            units_per_row_max: 32,
            shared_row_bytes_max: 6 * KIB,
            units_cached_by_scan_max: 4096,
            large_keys: LargeKeys { units_min, page_bytes_max: 2 * KIB, derive: None },
            make_indexer: None,
            is_trace: |_, _| false,
            indexed_keys_max: 2048,
            journal: JournalLimits { bytes_min: 512 * KIB, leaf_bytes_max: 256 * KIB, pages_max: 16 },
            payload_apart_bytes_min: KIB,
            raised_stretches_max: 64,
            bundled_keys_min: 8,
            piece_units_max: 256,
            piece_bytes_max: 512 * KIB,
        }
    }
}

impl Default for Config {
    fn default() -> Self {
        Self::for_memory(512 * MIB)
    }
}
