//! The cached keys under one lock.

use std::mem::{replace, take};
use std::ops::{Deref, DerefMut};
use std::sync::Arc;

use cellmesh_crdt::{Blob, Now, Position, probe};
use hashbrown::{HashTable, hash_table};

use super::entry::Entry;
use super::hot::HotKey;
use super::index::CutOrder;
use super::{Backing, Cache, Epoch};
use crate::scope::Layout;
use crate::store::Batch;
use crate::{Lsn, Positions, StorageError};

/// Work on this much of a value, such as a document, can take as long as work on one part.
const BYTES_PER_PART: usize = 256;

/// For how many seconds after its last use a very large key keeps its memo and what it knows of its units.
const COSTLY_KEY_SECONDS: u32 = 60;

/// What the shard keeps track of for each entry.
#[derive(Default)]
pub(crate) struct Usage {
    /// The memory that the shard has counted for it.
    charged_bytes: usize,
    /// The epoch whose list of changed positions has it.
    listed_in: Epoch,
    used_at_second: u32,
    recency: Recency,
}

/// How much a key has earned its place in the cache.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Recency {
    /// Only a sweep has touched it. It goes once it is stored, so that a long merge does not push out the hot keys.
    #[default]
    Passing,
    /// It goes when the eviction hand comes.
    Used,
    /// It was used again since the hand last passed.
    Reused,
}

impl Usage {
    pub fn count_use(&mut self) {
        // A read of a hot key writes nothing, so that processors can share its memory.
        match self.recency {
            Recency::Passing => self.recency = Recency::Used,
            Recency::Used => self.recency = Recency::Reused,
            Recency::Reused => {}
        }
    }
}

/// What a shard keeps beside its entries.
pub(crate) struct Ledger {
    /// The epoch that changes belong to now. It is the same in all shards.
    pub epoch: Epoch,
    /// What is served. It is the same in all shards, and kept in each so that a key's lock guards it.
    pub layout: Arc<Layout>,
    bytes: usize,
    reported_bytes: usize,
    /// The position of the last command, and the number of commands since that was last taken.
    pub heat: (Position, u32),
    pub use_count: u64,
    pub hot: HotKey,
    /// The size and the position of the largest key that has grown or shrunk in this hold of the lock.
    pub largest: Option<(usize, Position)>,
    /// The positions of the keys that changed in this epoch.
    changed: Vec<Position>,
    /// The same for the epoch before, until the store has it.
    cut: Vec<Position>,
    /// Those of them that only a sweep has touched.
    passing: Vec<Position>,
    /// The rows of the epoch before, as far as they are encoded.
    batch: Batch,
    /// Those that are encoded later, with no key locked.
    orders: Vec<CutOrder>,
}

impl Ledger {
    /// Counts one command's use of a key.
    pub fn count_use(&mut self, position: Position, now: Now) {
        self.hot.count_use(position, now.uptime.as_secs() as u32);
        self.use_count += 1;
        self.heat = (position, self.heat.1.saturating_add(1));
    }

    /// Takes note of what was done to an entry. It must be called before the shard is unlocked.
    pub fn account(&mut self, entry: &mut Entry) {
        if entry.unwritten && entry.usage.listed_in != self.epoch {
            entry.usage.listed_in = self.epoch;
            self.changed.push(entry.position);
        }
        let bytes = entry.memory_bytes();
        if bytes != entry.usage.charged_bytes {
            self.bytes = self.bytes + bytes - entry.usage.charged_bytes;
            entry.usage.charged_bytes = bytes;
            self.largest =
                self.largest.max(Some((entry.size().max(entry.row_bytes() / BYTES_PER_PART), entry.position)));
        }
    }

    /// A key that changed before the cut is encoded before anything else can change it.
    fn write_if_cut(&mut self, entry: &mut Entry, backing: &Backing) {
        if entry.unwritten && entry.changed_in < self.epoch {
            self.orders.extend(entry.write(backing, &mut self.batch));
        }
    }
}

/// A key's head row, which was read with no lock held. It holds for a key that is not cached until another epoch is stored.
#[derive(Clone)]
pub(crate) struct StoredHead {
    pub stored_in: Epoch,
    pub row: Option<Blob>,
}

/// An entry in the table. Its position is there too, so that a walk over the table reads no entry's memory.
pub(super) struct Listed {
    position: Position,
    entry: Box<Entry>,
}

impl Deref for Listed {
    type Target = Entry;

    fn deref(&self) -> &Entry {
        &self.entry
    }
}

impl DerefMut for Listed {
    fn deref_mut(&mut self) -> &mut Entry {
        &mut self.entry
    }
}

/// The ranges that are about to be forgotten, each with the only positions where it may have entries.
#[derive(Default)]
struct Sifted(Vec<(Positions, Vec<Position>)>);

impl Sifted {
    /// Every entry must pass this on its way into the table.
    fn list(&mut self, entry: Box<Entry>) -> Listed {
        let position = entry.position;
        self.0.iter_mut().filter(|(range, _)| range.contains(&position)).for_each(|(_, left)| left.push(position));
        Listed { position, entry }
    }
}

pub(crate) struct Shard {
    entries: HashTable<Listed>,
    sifted: Sifted,
    pub ledger: Ledger,
    hand: usize,
}

/// Spreads a position's entropy, which for keys with one tag is all in the low bits, over the whole word.
fn hash(position: Position) -> u64 {
    let product = u128::from(position.0) * 0x9e37_79b9_7f4a_7c15;
    product as u64 ^ (product >> 64) as u64 ^ position.0 >> 10
}

impl Shard {
    pub fn new(layout: Arc<Layout>) -> Self {
        let (heat, hot, changed, cut, passing, batch, orders) = Default::default();
        let ledger = Ledger {
            epoch: 1,
            layout,
            bytes: 0,
            reported_bytes: 0,
            use_count: 0,
            largest: None,
            heat,
            hot,
            changed,
            cut,
            passing,
            batch,
            orders,
        };
        Self { entries: HashTable::new(), sifted: Sifted::default(), ledger, hand: 0 }
    }

    pub fn hot_keys(&self, second: u32) -> Vec<(Blob, u32)> {
        let named = self.ledger.hot.during(second).filter_map(|(position, uses)| {
            let cached = self.entries.find(hash(position), |entry| entry.position == position).map(|entry| &entry.key);
            Some((cached.or(self.ledger.hot.name_of(position))?.clone(), uses))
        });
        named.collect()
    }

    pub fn find(&self, position: Position, key: &[u8]) -> Option<&Entry> {
        self.entries
            .find(hash(position), |entry| entry.position == position && *entry.key == *key)
            .map(|entry| &**entry)
    }

    pub fn has_position(&self, position: Position) -> bool {
        self.entries.find(hash(position), |entry| entry.position == position).is_some()
    }

    /// Moves the keys at a position to a later shard, so that a walk over the shards in order cannot miss them.
    pub fn hand_over(&mut self, position: Position, to: &mut Self) {
        while let Ok(found) = self.entries.find_entry(hash(position), |entry| entry.position == position) {
            let entry = to.sifted.list(found.remove().0.entry);
            self.ledger.bytes -= entry.usage.charged_bytes;
            to.ledger.bytes += entry.usage.charged_bytes;
            to.entries.insert_unique(hash(position), entry, |entry| hash(entry.position));
        }
        to.ledger.changed.extend(self.ledger.changed.contains(&position).then_some(position));
        to.ledger.cut.extend(self.ledger.cut.contains(&position).then_some(position));
    }

    /// A key, ready to be read and changed, and the ledger to account for it in.
    pub fn open(
        &mut self,
        cache: &Cache,
        position: Position,
        key: &[u8],
        head: Option<StoredHead>,
    ) -> Result<(&mut Entry, &mut Ledger), StorageError> {
        let (entry, ledger) = self.open_raw(cache, position, key, head)?;
        entry.complete(&cache.backing).map(|()| (entry, ledger))
    }

    /// The same for a merge, which needs no payloads.
    #[inline]
    pub fn open_raw(
        &mut self,
        cache: &Cache,
        position: Position,
        key: &[u8],
        head: Option<StoredHead>,
    ) -> Result<(&mut Entry, &mut Ledger), StorageError> {
        let is_it = |entry: &Listed| entry.position == position && *entry.key == *key;
        let entry = match self.entries.entry(hash(position), is_it, |entry| hash(entry.position)) {
            hash_table::Entry::Occupied(occupied) => {
                let entry = occupied.into_mut();
                self.ledger.write_if_cut(entry, &cache.backing);
                entry
            }
            hash_table::Entry::Vacant(vacant) => {
                // A bundle goes only after its epoch counts as stored.
                let (bundle, stored) = (cache.bundles.find(position, key), cache.stored_epoch());
                let mut entry = Box::new(Entry::absent(position, key));
                match (bundle.filter(|bundle| !bundle.is_stored(stored)), head.filter(|head| head.stored_in == stored))
                {
                    _ if self.ledger.layout.hides(position, stored) => {}
                    (Some(bundle), _) => entry.take_from(&cache.backing, &bundle)?,
                    (_, Some(head)) => head.row.iter().try_for_each(|row| entry.take_head(&cache.backing, row))?,
                    _ => entry.load_raw(&cache.backing)?,
                }
                vacant.insert(self.sifted.list(entry)).into_mut()
            }
        };
        if entry.is_split() {
            entry.usage.used_at_second = cache.second();
        }
        Ok((entry, &mut self.ledger))
    }

    /// Whether opening the key would read the store.
    pub fn must_read(&self, cache: &Cache, position: Position, key: &[u8]) -> bool {
        self.find(position, key).is_none()
            && cache.bundles.find(position, key).is_none()
            && !self.ledger.layout.hides(position, cache.stored_epoch())
    }

    /// Takes a key out, so that it can be used beside others of this shard. It must be [`Shard::put_back`].
    pub fn take(&mut self, cache: &Cache, position: Position, key: &[u8]) -> Result<Box<Entry>, StorageError> {
        let opened = std::ptr::from_ref(self.open(cache, position, key, None)?.0);
        let found = self.entries.find_entry(hash(position), |entry| std::ptr::eq(&**entry, opened));
        Ok(found.ok().expect("the key was just opened").remove().0.entry)
    }

    /// Notes the place of a change that was made to an open key.
    pub fn stamp(&mut self, position: Position, key: &[u8], lsn: Lsn) {
        let found = self.entries.find_mut(hash(position), |entry| entry.position == position && *entry.key == *key);
        found.expect("the shard has stayed locked").lsn = lsn;
    }

    pub fn put_back(&mut self, mut entry: Box<Entry>) {
        self.ledger.account(&mut entry);
        self.entries.insert_unique(hash(entry.position), self.sifted.list(entry), |entry| hash(entry.position));
    }

    /// Brings the cache's total up to date, once this shard's share of it is noticeably off. Returns the rise.
    pub fn report(&mut self, cache: &Cache) -> usize {
        let Ledger { bytes, reported_bytes, .. } = &mut self.ledger;
        if bytes.abs_diff(*reported_bytes) <= cache.report_bytes {
            return 0;
        }
        cache.adjust_bytes(*reported_bytes, *bytes);
        bytes.saturating_sub(replace(reported_bytes, *bytes))
    }

    /// Moves the eviction hand over some buckets, and evicts the keys that were not used since it last passed.
    pub fn evict(&mut self, cache: &Cache, buckets: usize) {
        let stored = cache.stored_epoch();
        for _ in 0..buckets.min(self.entries.num_buckets()) {
            self.hand = (self.hand + 1) & (self.entries.num_buckets() - 1);
            let Ok(mut bucket) = self.entries.get_bucket_entry(self.hand) else { continue };
            let entry = bucket.get_mut();
            let idle_seconds = cache.second().saturating_sub(entry.usage.used_at_second);
            let costly = entry.is_costly() && idle_seconds < COSTLY_KEY_SECONDS && !cache.is_far_over_budget();
            let reused = replace(&mut entry.usage.recency, Recency::Used) == Recency::Reused;
            if !reused && !costly && entry.changed_in <= stored {
                probe!("a key is evicted");
                self.ledger.bytes -= bucket.remove().0.usage.charged_bytes;
            } else if entry.is_split() {
                entry.shed(&cache.backing, stored, cache.pressure());
                self.ledger.account(entry);
            }
        }
        self.report(cache);
    }

    /// Takes out the range's keys that the store has, and keeps track of its others until they are [forgotten](Self::forget).
    pub(super) fn sift(&mut self, cache: &Cache, positions: &Positions) -> Vec<Listed> {
        let (stored, mut left) = (cache.stored_epoch(), Vec::new());
        let mut may_go = |entry: &Listed| {
            left.extend((entry.changed_in > stored).then_some(entry.position));
            entry.changed_in <= stored
        };
        let gone = Vec::from_iter(self.entries.extract_if(|it| positions.contains(&it.position) && may_go(it)));
        self.ledger.bytes -= gone.iter().map(|entry| entry.usage.charged_bytes).sum::<usize>();
        self.sifted.0.push((positions.clone(), left));
        self.report(cache);
        gone
    }

    /// Forgets every key in a range that has been sifted, changed or not.
    pub fn forget(&mut self, backing: &Backing, positions: &Positions) {
        let index = self.sifted.0.iter().position(|(range, _)| range == positions).expect("the range was sifted");
        for position in self.sifted.0.swap_remove(index).1 {
            while let Ok(found) = self.entries.find_entry(hash(position), |entry| entry.position == position) {
                let mut entry = found.remove().0;
                self.ledger.write_if_cut(&mut entry, backing);
                self.ledger.bytes -= entry.usage.charged_bytes;
            }
        }
    }

    /// Ends the epoch.
    pub fn cut(&mut self) {
        self.ledger.epoch += 1;
        self.ledger.cut = take(&mut self.ledger.changed);
    }

    /// Encodes some of the keys that changed before the cut. Once there are none left, it returns all their rows.
    pub fn write_cut(&mut self, cache: &Cache, keys: std::ops::Range<usize>) -> Option<(Batch, Vec<CutOrder>)> {
        for index in keys.start..keys.end.min(self.ledger.cut.len()) {
            let position = self.ledger.cut[index];
            for entry in self.entries.iter_hash_mut(hash(position)).filter(|entry| entry.position == position) {
                let _long_hold = cache.begin_long_hold(entry.row_part_count(), [position]);
                self.ledger.write_if_cut(entry, &cache.backing);
                self.ledger.passing.extend((entry.usage.recency == Recency::Passing).then_some(position));
            }
        }
        (keys.end >= self.ledger.cut.len()).then(|| (take(&mut self.ledger.batch), take(&mut self.ledger.orders)))
    }

    /// Notes that the store has the epoch before the cut.
    pub fn cut_is_stored(&mut self, cache: &Cache) {
        self.ledger.cut = Vec::new();
        let stored = cache.stored_epoch();
        for position in take(&mut self.ledger.passing) {
            let can_go = |entry: &Entry| {
                entry.position == position
                    && entry.usage.recency == Recency::Passing
                    && entry.changed_in <= stored
                    && !entry.is_split()
            };
            if let Ok(found) = self.entries.find_entry(hash(position), |entry| can_go(entry)) {
                self.ledger.bytes -= found.remove().0.usage.charged_bytes;
            }
        }
        self.report(cache);
    }

    /// The keys in the range that the store may not have as they are now. Some may come twice.
    pub fn unstored<'a>(&'a self, positions: &'a Positions) -> impl Iterator<Item = &'a Entry> {
        let listed = self.ledger.changed.iter().chain(&self.ledger.cut).filter(|position| positions.contains(position));
        listed.flat_map(|&position| {
            self.entries.iter_hash(hash(position)).map(|entry| &**entry).filter(move |entry| entry.position == position)
        })
    }
}
