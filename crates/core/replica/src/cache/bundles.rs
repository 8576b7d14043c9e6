//! The rows that a backlog has merged past the cache, until the store has them.
//!
//! Nobody uses most keys of a backlog. So a merge encodes those that are not cached at once, with no key locked, and keeps a
//! piece's rows as one *bundle*. A key's latest state is in the cache, or else in a bundle, or else in the store.
//!
//! A key is in one bundle at most, and enters it while it is locked and not cached. See `journal/merging-past-the-cache.md`.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use cellmesh_crdt::{Position, Version};
use parking_lot::RwLock;

use super::Epoch;
use crate::store::{Batch, Changes, PayloadChange, Table, row_key};
use crate::{Lsn, Positions, StorageError};

/// A key that is not cached is looked for in so many bundles at most.
const LAYERS_MAX: usize = 16;
/// What a write-back takes for each row, for its mark and to sort it.
const WRITE_BACK_BYTES_PER_ROW: usize = 128;
const KEYS_PER_SIEVE_WORD: usize = 4;
/// Bundled rows do not change again, so a longer epoch than one with this much of them would only need larger buffers.
const DUE_BYTES: usize = 16 << 20;

pub(crate) struct Bundle {
    /// Those of its first and its last key.
    positions: Positions,
    /// One bit for each key, by its position. Where bundles overlap, it spares most searches.
    sieve: Box<[u64]>,
    /// Head rows, in order.
    rows: Arc<Changes>,
    /// The changes to their large payloads.
    payloads: Vec<PayloadChange>,
    /// That of the merge.
    pub lsn: Lsn,
    epoch: Epoch,
}

/// A position's word and bit in a sieve of so many words, which is a power of two. Its low bits are a hash of the key.
fn in_sieve(position: Position, words: usize) -> (usize, u64) {
    ((position.0 / 64) as usize & (words - 1), 1 << (position.0 % 64))
}

impl Bundle {
    /// The rows must be those of small keys, in order.
    pub fn new(positions: Positions, mut rows: Changes, payloads: Vec<PayloadChange>) -> Self {
        rows.shrink_to_fit();
        let words = (rows.len() / KEYS_PER_SIEVE_WORD).next_power_of_two();
        let mut sieve = vec![0; words].into_boxed_slice();
        let keys = rows.iter().filter_map(|row| row_key::glance(row.key));
        keys.map(|(position, _)| in_sieve(position, words)).for_each(|(word, bit)| sieve[word] |= bit);
        Self { positions, sieve, rows: Arc::new(rows), payloads, lsn: Lsn::default(), epoch: 0 }
    }

    /// Whether the store has it. The store may then also have later changes to its keys, which have left the cache.
    pub fn is_stored(&self, stored: Epoch) -> bool {
        self.epoch <= stored
    }

    pub fn memory_bytes(&self) -> usize {
        let payloads = self.payloads.iter().map(|(row, it)| row.len() + it.as_ref().map_or(0, |it| it.payload.len()));
        size_of_val(&*self.sieve) + self.rows.memory_bytes() + size_of_val(&self.payloads[..]) + payloads.sum::<usize>()
    }

    /// What it adds to the store's next batch.
    pub fn dirtied_bytes(&self) -> usize {
        self.memory_bytes() + self.rows.len() * WRITE_BACK_BYTES_PER_ROW
    }

    /// The keys of its head rows, deleted ones too.
    pub fn row_keys(&self) -> impl Iterator<Item = &[u8]> {
        self.rows.iter().map(|row| row.key)
    }

    pub fn has(&self, position: Position, key: &[u8]) -> bool {
        let (word, bit) = in_sieve(position, self.sieve.len());
        self.sieve[word] & bit != 0
            && self.positions.contains(&position)
            && self.rows.find_in_order(&row_key::head(position, key)).is_some()
    }

    /// The value of one of its head rows, unless it deletes that.
    pub fn head(&self, row: &[u8]) -> Option<&[u8]> {
        self.rows.find_in_order(row)?.value
    }

    /// A payload that it has, and the store may not.
    pub fn payload(&self, row: &[u8]) -> Option<&Version> {
        self.payloads.iter().find(|(own, _)| own == row)?.1.as_ref()
    }

    fn meets(&self, positions: &Positions) -> bool {
        self.positions.start() <= positions.end() && positions.start() <= self.positions.end()
    }

    fn without(&self, positions: &Positions) -> Self {
        let stays = |row: &[u8]| row_key::glance(row).is_none_or(|(position, _)| !positions.contains(&position));
        let mut rows = Changes::default();
        self.rows.iter().filter(|row| stays(row.key)).for_each(|row| rows.set(Table::Items, row.key, row.value));
        let payloads = self.payloads.iter().filter(|(row, _)| stays(row)).cloned().collect();
        Self { positions: self.positions.clone(), sieve: self.sieve.clone(), rows: Arc::new(rows), payloads, ..*self }
    }
}

/// Bundles that do not overlap, by their last positions.
type Layer = BTreeMap<Position, Arc<Bundle>>;

fn meeting<'a>(layer: &'a Layer, positions: &'a Positions) -> impl Iterator<Item = &'a Arc<Bundle>> {
    layer.range(positions.start()..).map(|(_, bundle)| bundle).take_while(|bundle| bundle.meets(positions))
}

#[derive(Default)]
pub(crate) struct Bundles {
    has_any: AtomicBool,
    /// About what those of this epoch add to its batch.
    dirtied_bytes: AtomicUsize,
    /// No other lock is taken under this one.
    layers: RwLock<Vec<Layer>>,
}

impl Bundles {
    /// Those that may have keys in the range.
    pub fn over(&self, positions: &Positions) -> Vec<Arc<Bundle>> {
        if !self.has_any.load(Ordering::Acquire) {
            return Vec::new();
        }
        self.layers.read().iter().flat_map(|layer| meeting(layer, positions)).cloned().collect()
    }

    /// The one that has this key.
    #[inline]
    pub fn find(&self, position: Position, key: &[u8]) -> Option<Arc<Bundle>> {
        let (layers, only) = (self.has_any.load(Ordering::Acquire).then(|| self.layers.read())?, position..=position);
        layers.iter().flat_map(|layer| meeting(layer, &only)).find(|bundle| bundle.has(position, key)).cloned()
    }

    /// Whether one more may lie over the range.
    pub fn has_room(&self, positions: &Positions) -> bool {
        let layers = self.layers.read();
        layers.len() < LAYERS_MAX || layers.iter().any(|layer| meeting(layer, positions).next().is_none())
    }

    /// Its keys must be locked.
    pub fn add(&self, bundle: Bundle, lsn: Lsn, epoch: Epoch) {
        self.dirtied_bytes.fetch_add(bundle.dirtied_bytes(), Ordering::Relaxed);
        let mut layers = self.layers.write();
        let free = layers.iter().position(|layer| meeting(layer, &bundle.positions).next().is_none());
        let layer = if let Some(free) = free { &mut layers[free] } else { layers.push_mut(Layer::new()) };
        layer.insert(*bundle.positions.end(), Arc::new(Bundle { lsn, epoch, ..bundle }));
        self.has_any.store(true, Ordering::Release);
    }

    /// Whether they are many, and most of an epoch that has so much in all. Clients' keys gain from long epochs.
    ///
    /// It says so once.
    pub fn take_due(&self, dirty_bytes: usize) -> bool {
        let restart = |bytes| (bytes >= DUE_BYTES.max(dirty_bytes / 4 * 3)).then_some(0);
        self.dirtied_bytes.fetch_update(Ordering::Relaxed, Ordering::Relaxed, restart).is_ok()
    }

    /// The changes of an epoch that has ended. Those of cached keys come after them.
    pub fn batch_of(&self, epoch: Epoch) -> Batch {
        self.dirtied_bytes.store(0, Ordering::Relaxed);
        let mut batch = Batch::default();
        for bundle in self.layers.read().iter().flat_map(Layer::values).filter(|bundle| bundle.epoch == epoch) {
            batch.add_shared(bundle.rows.clone(), &bundle.payloads);
        }
        batch
    }

    /// Forgets those that the store has, and returns the memory that they took.
    pub fn forget_stored(&self, stored: Epoch) -> usize {
        let mut layers = self.layers.write();
        let gone = Vec::from_iter(layers.iter_mut().flat_map(|it| it.extract_if(.., |_, it| it.epoch <= stored)));
        layers.retain(|layer| !layer.is_empty());
        self.has_any.store(!layers.is_empty(), Ordering::Release);
        drop(layers);
        gone.iter().map(|(_, bundle)| bundle.memory_bytes()).sum()
    }

    /// Takes a dropped range out of this epoch's bundles, and returns the memory that is freed. All keys must be locked.
    pub fn forget(&self, positions: &Positions, epoch: Epoch) -> usize {
        let (mut layers, mut freed_bytes) = (self.layers.write(), 0);
        let all = layers.iter_mut().flat_map(Layer::values_mut);
        for bundle in all.filter(|bundle| bundle.epoch == epoch && bundle.meets(positions)) {
            let left = Arc::new(bundle.without(positions));
            freed_bytes += bundle.memory_bytes() - left.memory_bytes();
            *bundle = left;
        }
        freed_bytes
    }

    /// Visits the head rows in the range, each bundle's in order. A break skips the rest of that bundle.
    pub fn scan(
        &self,
        positions: &Positions,
        mut visit: impl FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, StorageError>,
    ) -> Result<(), StorageError> {
        let start = row_key::prefix(*positions.start());
        let is_within = |row: &[u8]| row_key::glance(row).is_some_and(|(position, _)| position <= *positions.end());
        for bundle in self.over(positions) {
            let rows = bundle.rows.in_order_from(&start).take_while(|row| is_within(row.key));
            for (row, value) in rows.filter_map(|row| Some((row.key, row.value?))) {
                if visit(row, value)?.is_break() {
                    break;
                }
            }
        }
        Ok(())
    }
}
