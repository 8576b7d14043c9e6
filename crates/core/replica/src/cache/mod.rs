//! The cache of decoded keys, which is also where keys are locked. They change here, or in [bundles].
//!
//! Changes belong to numbered epochs. A write-back ends the epoch in all shards at one place in the log, and then
//! encodes each changed key once, however often it changed. Whoever needs such a key sooner encodes it first, so
//! the batch shows every key exactly as of that place. A key is evicted only once the store has its last change.

mod annex;
pub(crate) mod bundles;
mod directory;
pub(crate) mod entry;
mod hot;
mod index;
mod likeness;
mod long_holds;
mod overlay;
mod owner;
mod packed;
mod page;
mod preload;
mod pressure;
mod rest;
pub(crate) mod shard;
mod slots;
mod through;

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use cellmesh_crdt::planted::{self, Spot};
use cellmesh_crdt::{Blob, Position, probe};
use crossbeam_utils::CachePadded;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use self::annex::Annexes;
use self::bundles::{Bundle, Bundles};
use self::entry::Entry;
pub use self::long_holds::LongHold;
use self::long_holds::LongHolds;
pub(crate) use self::preload::StoredUnits;
use self::pressure::Pressure;
use self::shard::Shard;
use crate::scope::Layout;
use crate::store::row::RowCodec;
use crate::store::{Batch, Store};
use crate::stow::Stowage;
use crate::witness::Interludes;
use crate::{Config, LargeKeys, Lsn, Positions, Readers};

/// The number of a stretch of the log that goes to the store as one batch.
pub(crate) type Epoch = u64;

/// How many keys are encoded or looked at for eviction in one hold of a shard's lock.
const KEYS_PER_HOLD: usize = 32;
/// From how many shards each use of one evicts at most, and for how much that it has added it takes one more.
const HOLDS_PER_USE: usize = 16;
const BYTES_PER_HOLD: usize = 1024;
/// How often to try a busy shard, while holding others, before letting go of them.
const LOCK_TRIES: usize = 200;
/// How often a command tries a busy shard before it sleeps: some tens of microseconds, in which a pipeline's writes to
/// a hot key end. Waking a thread takes as long again, and the key would be idle meanwhile.
const COMMAND_LOCK_TRIES: usize = 4000;
const COMMAND_KEYS_USUAL: usize = 16;
/// However much is lent, the cache keeps this part of its budget.
const BUDGET_KEPT_DIVISOR: usize = 8;
/// How often to let go before waiting for a busy shard with the others held.
const LOCK_RESTARTS: usize = 16;
/// How long whoever gathers figures waits for the first busy shard.
const FIGURES_WAIT_MAX: Duration = Duration::from_millis(50);

/// Where keys come from and go to.
pub(crate) struct Backing {
    pub store: Arc<dyn Store>,
    pub readers: Arc<dyn Readers>,
    pub codec: Arc<RowCodec>,
    /// Keeps clients from choosing names that collide in a table.
    pub hash_seed: u64,
    pub units_per_row_max: usize,
    pub shared_row_bytes_max: usize,
    pub units_cached_by_scan_max: u64,
    pub bytes_cached_by_scan_max: usize,
    pub large_keys: LargeKeys,
    pub bookings: crate::bookings::Bookings,
}

pub(crate) struct Cache {
    pub backing: Backing,
    shards: Box<[CachePadded<Mutex<Shard>>]>,
    /// Each shard's count of uses, as it was last read.
    use_counts: Box<[AtomicU64]>,
    annexes: Annexes,
    pub bundles: Bundles,
    pub stowage: Stowage,
    pub long_holds: LongHolds,
    pub interludes: Interludes,
    budget_bytes: AtomicUsize,
    /// What commands and buffers have taken, which comes out of the budget.
    lent_bytes: AtomicUsize,
    report_bytes: usize,
    bytes: CachePadded<AtomicUsize>,
    /// The next shard to evict from.
    hand: CachePadded<AtomicUsize>,
    stored_epoch: AtomicU64,
    second: AtomicU32,
}

impl Cache {
    pub fn new(config: &Config, backing: Backing, layout: &Arc<Layout>) -> Self {
        let annexes = Annexes::new(config.shards);
        let count = annexes.shard_count();
        Self {
            backing,
            shards: (0..count).map(|_| Mutex::new(Shard::new(layout.clone())).into()).collect(),
            use_counts: (0..count).map(|_| AtomicU64::new(0)).collect(),
            annexes,
            bundles: Bundles::default(),
            stowage: Stowage::default(),
            long_holds: LongHolds::default(),
            interludes: Interludes::default(),
            lent_bytes: AtomicUsize::new(0),
            budget_bytes: config.cache_bytes.into(),
            report_bytes: config.cache_bytes / count / 32,
            bytes: CachePadded::default(),
            hand: CachePadded::default(),
            stored_epoch: AtomicU64::new(0),
            second: AtomicU32::new(0),
        }
    }

    /// The last epoch that the store has.
    pub fn stored_epoch(&self) -> Epoch {
        self.stored_epoch.load(Ordering::Acquire)
    }

    /// The uptime of the latest command.
    fn second(&self) -> u32 {
        self.second.load(Ordering::Relaxed)
    }

    pub fn set_second(&self, second: u32) {
        if second > self.second() {
            self.second.store(second, Ordering::Relaxed);
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes.load(Ordering::Relaxed)
    }

    fn adjust_bytes(&self, old: usize, new: usize) {
        self.bytes.fetch_add(new.wrapping_sub(old), Ordering::Relaxed);
    }

    pub fn set_budget(&self, bytes: usize) {
        self.budget_bytes.store(bytes, Ordering::Relaxed);
        self.evict(self.shards.len() * HOLDS_PER_USE);
    }

    /// Changes the size of one loan, and makes room for it. Returns the size of all loans.
    pub fn lend(&self, earlier_bytes: usize, bytes: usize) -> usize {
        let others = self.lent_bytes.fetch_add(bytes.wrapping_sub(earlier_bytes), Ordering::Relaxed) - earlier_bytes;
        self.evict_for(bytes.saturating_sub(earlier_bytes));
        others + bytes
    }

    pub fn lent_bytes(&self) -> usize {
        self.lent_bytes.load(Ordering::Relaxed)
    }

    fn budget_bytes(&self) -> usize {
        let bytes = self.budget_bytes.load(Ordering::Relaxed);
        bytes.saturating_sub(self.lent_bytes()).max(bytes / BUDGET_KEPT_DIVISOR)
    }

    fn is_over_budget(&self) -> bool {
        self.bytes() > self.budget_bytes()
    }

    fn is_far_over_budget(&self) -> bool {
        self.bytes() / 2 > self.budget_bytes()
    }

    fn pressure(&self) -> Pressure {
        Pressure { second: self.second(), bytes: self.bytes(), budget_bytes: self.budget_bytes() }
    }

    pub fn index(&self, position: Position) -> usize {
        self.annexes.index(position)
    }

    /// Locks one position's shard.
    pub fn lock(&self, position: Position) -> LockedShard<'_> {
        loop {
            let index = self.index(position);
            let shard = self.lock_at(index, COMMAND_LOCK_TRIES);
            if self.index(position) == index {
                return shard;
            }
        }
    }

    /// Whether anyone holds a position's shard.
    pub fn is_locked(&self, position: Position) -> bool {
        self.shards[self.index(position)].is_locked()
    }

    /// Moves a position to its annex, unless another needs the place or either shard is busy.
    fn move_to_annex(&self, position: Position) {
        let [ordinary, annex] = self.annexes.choices(position);
        if self.index(position) == ordinary
            && let Some(mut from) = self.shards[ordinary].try_lock()
            && let Some(mut to) = self.shards[annex].try_lock()
            && self.annexes.rival(position).is_none_or(|rival| !to.has_position(rival))
        {
            probe!("a heavy key moves to an annex");
            from.hand_over(position, &mut to);
            self.annexes.note_moved(position);
            from.report(self);
            to.report(self);
        }
    }

    /// Whether work on this many parts or units of a key takes about a millisecond or more.
    fn is_heavy(&self, count: usize) -> bool {
        count as u64 >= self.backing.large_keys.units_min.div_ceil(8)
    }

    fn lock_at(&self, index: usize, tries: usize) -> LockedShard<'_> {
        let shard = &self.shards[index];
        let shard = spin_for(shard, tries).unwrap_or_else(|| lock_shard(shard));
        LockedShard { shard, evict: EvictOnDrop { cache: self, added_bytes: 0, heavy: None } }
    }

    /// The shards with their indexes, but for those that a long command holds. Figures need not wait for that.
    fn shards_at_hand(&self) -> impl Iterator<Item = (usize, MutexGuard<'_, Shard>)> {
        let mut patience = FIGURES_WAIT_MAX;
        self.shards.iter().enumerate().filter_map(move |(index, shard)| {
            let locked = shard.try_lock_for(patience);
            patience /= if locked.is_some() { 1 } else { 2 };
            Some((index, locked?))
        })
    }

    pub fn count_named_use(&self, position: Position, key: &[u8], second: u32) {
        if let Some(mut shard) = self.shards[self.index(position)].try_lock() {
            shard.ledger.hot.count_named_use(position, key, second);
        }
    }

    pub fn use_count(&self) -> u64 {
        for (index, shard) in self.shards_at_hand() {
            self.use_counts[index].store(shard.ledger.use_count, Ordering::Relaxed);
        }
        self.use_counts.iter().map(|count| count.load(Ordering::Relaxed)).sum()
    }

    /// Takes each shard's count of uses, with the position of its last one.
    pub fn take_heat(&self) -> Vec<(Position, u32)> {
        let heat = self.shards_at_hand().map(|(_, mut shard)| std::mem::take(&mut shard.ledger.heat));
        heat.filter(|(_, uses)| *uses > 0).collect()
    }

    /// Each shard's most used keys in that second of uptime.
    pub fn hot_keys(&self, second: u32) -> impl Iterator<Item = (Blob, u32)> {
        self.shards_at_hand().flat_map(move |(_, shard)| shard.hot_keys(second))
    }

    /// Says that a key is about to gain this many parts, so that no other key need wait for that.
    pub fn expect_parts(&self, position: Position, count: usize) {
        if self.is_heavy(count) {
            self.move_to_annex(position);
        }
    }

    /// Says that the shards of these positions will be locked for long, if work on this many parts takes that.
    pub fn begin_long_hold(
        &self,
        part_count: usize,
        positions: impl IntoIterator<Item = Position>,
    ) -> Option<LongHold<'_>> {
        let shards = positions.into_iter().map(|position| self.index(position));
        self.is_heavy(part_count).then(|| self.long_holds.begin(shards.collect()))
    }

    /// Locks the shards of these positions.
    pub fn lock_many(&self, positions: impl Iterator<Item = Position> + Clone) -> LockedShards<'_> {
        self.interludes.allow(None);
        loop {
            let indexes = positions.clone().map(|position| self.index(position)).sorted_unstable();
            // Whoever takes many is a merge, which mostly waits for another, and for longer than spinning is worth.
            let tries = if indexes.len() <= COMMAND_KEYS_USUAL { COMMAND_LOCK_TRIES } else { 1 };
            let shards = indexes.dedup().map(|index| (index, self.lock_at(index, tries))).collect();
            let locked = LockedShards { cache: self, shards };
            if positions.clone().all(|position| locked.find(position).is_some()) {
                return locked;
            }
        }
    }

    /// Locks nothing yet.
    #[inline]
    pub fn lock_none(&self) -> LockedShards<'_> {
        LockedShards { cache: self, shards: Vec::new() }
    }

    /// Locks every shard. It waits for a slow command with none held, so that the command stalls nothing else.
    pub fn lock_all(&self) -> Vec<MutexGuard<'_, Shard>> {
        self.interludes.allow(None);
        let mut held = Vec::with_capacity(self.shards.len());
        let mut restarts = 0;
        while let Some(shard) = self.shards.get(held.len()) {
            match spin_for(shard, LOCK_TRIES) {
                Some(guard) => held.push(guard),
                None if restarts == LOCK_RESTARTS => held.push(lock_shard(shard)),
                None => {
                    restarts += 1;
                    held.clear();
                    drop(lock_shard(shard));
                }
            }
        }
        held
    }

    /// The rows of the keys that changed in the epoch that was last ended.
    pub fn write_cut(&self) -> Batch {
        self.interludes.allow(None);
        let ended = lock_shard(&self.shards[0]).ledger.epoch - 1;
        let mut batch = self.bundles.batch_of(ended);
        for shard in &self.shards {
            let mut holds = (0..).map(|hold| hold * KEYS_PER_HOLD..(hold + 1) * KEYS_PER_HOLD);
            let (rows, orders) = holds.find_map(|keys| lock_shard(shard).write_cut(self, keys)).unwrap_or_default();
            batch.append(rows);
            orders.into_iter().for_each(|order| batch.append(order.rows(&self.backing)));
        }
        batch.squeeze_payloads(&*self.backing.readers);
        batch
    }

    /// Notes that the store has the epoch that was last ended, and evicts what that sets free.
    pub fn cut_is_stored(&self) {
        self.interludes.allow(None);
        let stored = self.stored_epoch.fetch_add(1, Ordering::Release) + 1;
        self.interludes.allow(None);
        self.adjust_bytes(self.bundles.forget_stored(stored), 0);
        for shard in &self.shards {
            lock_shard(shard).cut_is_stored(self);
        }
        // Commands evict as they go. This is for when there are none.
        self.evict(self.shards.len() * HOLDS_PER_USE);
    }

    /// Keeps a merge's bundle until the store has it. Its keys must be locked.
    pub fn add_bundle(&self, bundle: Bundle, lsn: Lsn, epoch: Epoch) {
        self.adjust_bytes(0, bundle.memory_bytes());
        self.bundles.add(bundle, lsn, epoch);
    }

    /// Does the long part of forgetting a range, which is a walk over the whole cache, with one shard locked at a time.
    pub fn sift(&self, positions: &Positions) {
        self.interludes.allow(Some(positions));
        for shard in &self.shards {
            // They are freed once the shard is unlocked.
            let _evicted = lock_shard(shard).sift(self, positions);
        }
        self.interludes.allow(Some(positions));
    }

    /// Forgets every key in a range that has just been [sifted](Self::sift), changed or not. These must be all the shards.
    pub fn forget(&self, shards: &mut [MutexGuard<Shard>], positions: &Positions) {
        self.stowage.note_drop(shards[0].ledger.epoch);
        self.adjust_bytes(self.bundles.forget(positions, shards[0].ledger.epoch), 0);
        for shard in shards {
            shard.forget(&self.backing, positions);
            shard.report(self);
        }
    }

    fn evict_for(&self, added_bytes: usize) {
        self.evict(HOLDS_PER_USE + (added_bytes / BYTES_PER_HOLD).min(self.shards.len() * HOLDS_PER_USE));
    }

    /// Evicts from the shards in turn, so that keys age alike however busy their own shard is.
    fn evict(&self, holds_max: usize) {
        for _ in (0..holds_max).take_while(|_| self.is_over_budget()) {
            let index = self.hand.fetch_add(1, Ordering::Relaxed) % self.shards.len();
            if let Some(mut shard) = self.shards[index].try_lock() {
                shard.evict(self, KEYS_PER_HOLD);
            }
        }
    }

    /// Visits the keys in the range that the store may not have as they are now, some perhaps twice.
    ///
    /// Every other key is current in its bundle or the store, when those are read after this call and in that order.
    pub fn for_each_unstored(&self, positions: &Positions, mut visit: impl FnMut(&Entry)) {
        for shard in &self.shards {
            lock_shard(shard).unstored(positions).for_each(&mut visit);
        }
    }
}

fn lock_shard(shard: &Mutex<Shard>) -> MutexGuard<'_, Shard> {
    if planted::ENABLED && shard.is_locked() {
        planted::pass(Spot::Blocked);
    }
    shard.lock()
}

#[inline]
pub(crate) fn spin_for<T>(mutex: &Mutex<T>, tries: usize) -> Option<MutexGuard<'_, T>> {
    (0..tries).find_map(|_| {
        mutex.try_lock().or_else(|| {
            std::hint::spin_loop();
            None
        })
    })
}

/// A locked shard. Unlocking it moves a heavy key out, and evicts a little if the cache is over its budget.
pub(crate) struct LockedShard<'a> {
    shard: MutexGuard<'a, Shard>,
    /// It comes second so that it drops after the guard.
    evict: EvictOnDrop<'a>,
}

struct EvictOnDrop<'a> {
    cache: &'a Cache,
    added_bytes: usize,
    heavy: Option<Position>,
}

impl Drop for EvictOnDrop<'_> {
    fn drop(&mut self) {
        self.heavy.inspect(|position| self.cache.move_to_annex(*position));
        self.cache.evict_for(self.added_bytes);
    }
}

impl Deref for LockedShard<'_> {
    type Target = Shard;

    fn deref(&self) -> &Shard {
        &self.shard
    }
}

impl DerefMut for LockedShard<'_> {
    fn deref_mut(&mut self) -> &mut Shard {
        &mut self.shard
    }
}

impl Drop for LockedShard<'_> {
    fn drop(&mut self) {
        let cache = self.evict.cache;
        self.evict.added_bytes = self.shard.report(cache);
        self.evict.heavy = self.shard.ledger.largest.take().filter(|(count, _)| cache.is_heavy(*count)).map(|it| it.1);
    }
}

/// Locked shards with their indexes, in order.
pub(crate) struct LockedShards<'a> {
    cache: &'a Cache,
    shards: Vec<(usize, LockedShard<'a>)>,
}

impl LockedShards<'_> {
    fn find(&self, position: Position) -> Option<usize> {
        self.shards.binary_search_by_key(&self.cache.index(position), |(index, _)| *index).ok()
    }

    /// A position's shard, if it is among these or can be added at once.
    pub fn try_shard(&mut self, position: Position) -> Option<&mut Shard> {
        let (cache, index) = (self.cache, self.cache.index(position));
        if let Err(place) = self.shards.binary_search_by_key(&index, |(index, _)| *index) {
            let shard = spin_for(&cache.shards[index], COMMAND_LOCK_TRIES)?;
            self.shards.insert(
                place,
                (index, LockedShard { shard, evict: EvictOnDrop { cache, added_bytes: 0, heavy: None } }),
            );
        }
        self.find(position).map(|found| &mut *self.shards[found].1)
    }

    pub fn shard(&mut self, position: Position) -> &mut Shard {
        let found = self.find(position).expect("the key's shard is locked");
        &mut self.shards[found].1
    }
}
