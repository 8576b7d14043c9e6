//! The cached keys under one lock.

use std::mem::take;
use std::sync::Arc;

use cellmesh_crdt::{Position, probe};
use hashbrown::HashTable;

use super::entry::Entry;
use super::{Backing, Cache, Epoch};
use crate::scope::Layout;
use crate::store::Batch;
use crate::{Positions, StorageError};

/// A memo this large takes long to build again, so it is kept while its key is in use.
const COSTLY_MEMO_BYTES: usize = 1 << 20;
/// For how many seconds after its last use a key with a costly memo counts as in use.
const COSTLY_MEMO_SECONDS: u32 = 60;

/// What the shard keeps track of for each entry.
#[derive(Default)]
pub(crate) struct Usage {
    /// The memory that the shard has counted for it.
    charged_bytes: usize,
    /// The epoch whose list of changed positions has it.
    listed_in: Epoch,
    used_at_second: u32,
    /// Whether it was used again since the eviction hand last passed.
    reused: bool,
}

#[repr(align(128))]
pub(crate) struct Shard {
    entries: HashTable<Box<Entry>>,
    /// The epoch that changes belong to now. It is the same in all shards.
    pub epoch: Epoch,
    /// What is served. It is the same in all shards, and kept in each so that a key's lock guards it.
    pub layout: Arc<Layout>,
    /// The positions of the keys that changed in this epoch.
    changed: Vec<Position>,
    /// The same for the epoch before, until the store has it.
    cut: Vec<Position>,
    /// The rows of the epoch before, as far as they are encoded.
    batch: Batch,
    bytes: usize,
    reported_bytes: usize,
    hand: usize,
}

/// Spreads a position's entropy, which for keys with one tag is all in the low bits, over the whole word.
fn hash(position: Position) -> u64 {
    let product = u128::from(position.0) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64 ^ position.0 >> 10
}

impl Shard {
    pub fn new(layout: Arc<Layout>) -> Self {
        Self {
            entries: HashTable::new(),
            epoch: 1,
            layout,
            changed: Vec::new(),
            cut: Vec::new(),
            batch: Batch::default(),
            bytes: 0,
            reported_bytes: 0,
            hand: 0,
        }
    }

    /// Takes a key out, ready to be changed. The caller must [`Shard::put_back`] before it unlocks the shard.
    ///
    /// `absent_in` is a stored epoch in which the store is known to have lacked the key.
    pub fn take(
        &mut self,
        cache: &Cache,
        position: Position,
        key: &[u8],
        absent_in: Option<Epoch>,
    ) -> Result<Box<Entry>, StorageError> {
        let found = self.entries.find_entry(hash(position), |entry| entry.position == position && *entry.key == *key);
        let Ok(found) = found else {
            let stored = cache.stored_epoch();
            let absent = absent_in == Some(stored) || self.layout.hides(position, stored);
            let entry = if absent { Entry::absent(position, key) } else { Entry::load(&cache.backing, position, key)? };
            return Ok(Box::new(entry));
        };
        let mut entry = found.remove().0;
        entry.usage.reused = true;
        write_if_cut(&mut entry, self.epoch, &cache.backing, &mut self.batch);
        Ok(entry)
    }

    /// Returns how much the entry's changes add to the next batch.
    pub fn put_back(&mut self, cache: &Cache, mut entry: Box<Entry>) -> usize {
        if entry.unwritten && entry.usage.listed_in != self.epoch {
            entry.usage.listed_in = self.epoch;
            self.changed.push(entry.position);
        }
        entry.usage.used_at_second = cache.second();
        recharge(&mut entry, &mut self.bytes);
        let dirtied_bytes = take(&mut entry.dirtied_bytes);
        self.entries.insert_unique(hash(entry.position), entry, |entry| hash(entry.position));
        dirtied_bytes
    }

    /// Brings the cache's total up to date, once this shard's share of it is noticeably off.
    pub fn report(&mut self, cache: &Cache) {
        if self.bytes.abs_diff(self.reported_bytes) > cache.report_bytes {
            cache.adjust_bytes(self.reported_bytes, self.bytes);
            self.reported_bytes = self.bytes;
        }
    }

    /// Moves the eviction hand over some buckets, and evicts the keys that were not used since it last passed.
    pub fn evict(&mut self, cache: &Cache, buckets: usize) {
        let stored = cache.stored_epoch();
        for _ in 0..buckets.min(self.entries.num_buckets()) {
            self.hand = (self.hand + 1) & (self.entries.num_buckets() - 1);
            let Ok(mut bucket) = self.entries.get_bucket_entry(self.hand) else { continue };
            let entry = bucket.get_mut();
            let idle_seconds = cache.second().saturating_sub(entry.usage.used_at_second);
            let costly = entry.is_split()
                && entry.memo_bytes() >= COSTLY_MEMO_BYTES
                && idle_seconds < COSTLY_MEMO_SECONDS
                && !cache.is_far_over_budget();
            let reused = take(&mut entry.usage.reused);
            if !reused && !costly && entry.changed_in <= stored {
                probe!("a key is evicted");
                self.bytes -= bucket.remove().0.usage.charged_bytes;
            } else if !reused || entry.usage.charged_bytes > cache.budget_bytes / 8 {
                entry.shed(stored);
                recharge(entry, &mut self.bytes);
            }
        }
        self.report(cache);
    }

    /// Forgets every key in the range, changed or not.
    pub fn forget(&mut self, backing: &Backing, positions: &Positions) {
        for mut entry in self.entries.extract_if(|entry| positions.contains(&entry.position)) {
            write_if_cut(&mut entry, self.epoch, backing, &mut self.batch);
            self.bytes -= entry.usage.charged_bytes;
        }
    }

    /// Ends the epoch.
    pub fn cut(&mut self) {
        self.epoch += 1;
        self.cut = take(&mut self.changed);
    }

    /// Encodes some of the keys that changed before the cut. Once there are none left, it returns all their rows.
    pub fn write_cut(&mut self, backing: &Backing, keys: std::ops::Range<usize>) -> Option<Batch> {
        for &position in self.cut.iter().take(keys.end).skip(keys.start) {
            for entry in self.entries.iter_hash_mut(hash(position)).filter(|entry| entry.position == position) {
                write_if_cut(entry, self.epoch, backing, &mut self.batch);
            }
        }
        (keys.end >= self.cut.len()).then(|| take(&mut self.batch))
    }

    /// Notes that the store has the epoch before the cut.
    pub fn cut_is_stored(&mut self) {
        self.cut = Vec::new();
    }

    /// The keys in the range that the store may not have as they are now. Some may come twice.
    pub fn unstored<'a>(&'a self, positions: &'a Positions) -> impl Iterator<Item = &'a Entry> {
        let listed = self.changed.iter().chain(&self.cut).filter(|position| positions.contains(position));
        listed.flat_map(|&position| {
            self.entries.iter_hash(hash(position)).map(|entry| &**entry).filter(move |entry| entry.position == position)
        })
    }
}

/// A key that changed before the cut is encoded before anything else can change it.
fn write_if_cut(entry: &mut Entry, epoch: Epoch, backing: &Backing, batch: &mut Batch) {
    if entry.unwritten && entry.changed_in < epoch {
        entry.write(backing, batch);
    }
}

fn recharge(entry: &mut Entry, shard_bytes: &mut usize) {
    let bytes = entry.memory_bytes();
    *shard_bytes = *shard_bytes + bytes - entry.usage.charged_bytes;
    entry.usage.charged_bytes = bytes;
}
