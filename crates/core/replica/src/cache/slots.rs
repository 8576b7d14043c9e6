//! The cached units of a large key.

use std::collections::BTreeSet;
use std::hint::black_box;
use std::mem::take;
use std::ops::Bound;

use cellmesh_crdt::{Blob, Unit};
use hashbrown::{HashTable, hash_table};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Epoch;
use super::entry::weight;
use crate::StorageError;
use crate::store::row::Fingerprints;

/// What a slot costs beyond its unit: its other fields, and its share of the table and of the order.
const SLOT_BYTES: usize = 72;
/// How many places of the table one step of shedding looks at, at least and at most.
const SHED_STEP: std::ops::RangeInclusive<usize> = 2_048..=65_536;

/// A cached unit. With no parts, it says that there is no such unit, whatever the store has.
pub(super) struct Slot {
    pub unit: Unit,
    pub changed_in: Epoch,
    pub payloads: Fingerprints,
    /// Whether it was looked up again since the last shedding.
    reused: bool,
}

impl Slot {
    pub fn new(unit: Unit, changed_in: Epoch, payloads: Fingerprints) -> Self {
        Self { unit, changed_in, payloads, reused: false }
    }

    pub fn absent(name: &[u8]) -> Self {
        Self::new(Unit::named(name.into()), 0, Fingerprints::default())
    }

    /// Like [`Slot::live`], for a command, which makes it worth keeping.
    pub fn look_up(&mut self) -> Option<&Unit> {
        if !self.reused && !self.unit.parts.is_empty() {
            self.reused = true;
        }
        self.live()
    }

    pub fn live(&self) -> Option<&Unit> {
        (!self.unit.parts.is_empty()).then_some(&self.unit)
    }

    pub fn memory_bytes(&self) -> usize {
        SLOT_BYTES + weight(&self.unit)
    }
}

/// Slots by name. Their order is worked out only when a scan needs it, and from then on kept up.
pub(super) struct Slots {
    seed: u64,
    /// Each with the hash of its name, so that the table grows without reading them.
    table: HashTable<(u64, Box<Slot>)>,
    /// It may also have names whose slots were shed.
    order: Option<BTreeSet<Blob>>,
    /// The names that the order lacks so far.
    unordered: Vec<Blob>,
    /// The next place in the table that shedding looks at.
    hand: usize,
    /// How many slots were made since the last step of shedding.
    made: usize,
    pub bytes: usize,
}

impl Slots {
    pub fn new(seed: u64) -> Self {
        Self { seed, table: HashTable::new(), order: None, unordered: Vec::new(), hand: 0, made: 0, bytes: 0 }
    }

    fn hash(&self, name: &[u8]) -> u64 {
        hash_name(name, self.seed)
    }

    pub fn get(&self, name: &[u8]) -> Option<&Slot> {
        let hash = self.hash(name);
        self.table.find(hash, |(other, slot)| *other == hash && *slot.unit.name == *name).map(|(_, slot)| &**slot)
    }

    /// Brings these names' slots into the processor's cache, and returns the names that seem to have none.
    ///
    /// Each step is taken for all names before the next, so that their waits for memory overlap.
    pub fn prefetch<'a>(&self, names: &'a [Blob]) -> impl Iterator<Item = &'a [u8]> {
        let hashes = Vec::from_iter(names.iter().map(|name| self.hash(name)));
        let slots = Vec::from_iter(hashes.into_iter().map(|hash| self.table.find(hash, |(other, _)| *other == hash)));
        let units = || slots.iter().flatten().map(|(_, slot)| &slot.unit);
        black_box(units().map(|unit| unit.name.len() + unit.parts.len()).sum::<usize>());
        let payloads = units().filter_map(|unit| unit.parts.first()?.versions.first()).map(|version| &version.payload);
        black_box(
            units().map(|unit| &unit.name).chain(payloads).filter_map(|it| it.first()).fold(0, |all, it| all ^ it),
        );
        names.iter().zip(slots).filter(|(_, slot)| slot.is_none()).map(|(name, _)| &**name)
    }

    pub fn get_mut(&mut self, name: &[u8]) -> Option<&mut Slot> {
        let hash = self.hash(name);
        self.table
            .find_mut(hash, |(other, slot)| *other == hash && *slot.unit.name == *name)
            .map(|(_, slot)| &mut **slot)
    }

    /// The slot with this name, which is made if there is none, and the count of bytes to keep up.
    pub fn get_or_make(
        &mut self,
        name: &[u8],
        make: impl FnOnce() -> Result<Slot, StorageError>,
    ) -> Result<(&mut Slot, &mut usize), StorageError> {
        let hash = self.hash(name);
        let is_it = |(other, slot): &(u64, Box<Slot>)| *other == hash && *slot.unit.name == *name;
        let (_, slot) = match self.table.entry(hash, is_it, |(hash, _)| *hash) {
            hash_table::Entry::Occupied(occupied) => occupied.into_mut(),
            hash_table::Entry::Vacant(vacant) => {
                let slot = Box::new(make()?);
                self.bytes += slot.memory_bytes();
                self.made += 1;
                // Once it is as long as the order, making that anew costs no more than adding to it.
                if self.order.take_if(|order| self.unordered.len() > order.len()).is_some() {
                    self.unordered = Vec::new();
                }
                self.unordered.extend(self.order.is_some().then(|| slot.unit.name.clone()));
                vacant.insert((hash, slot)).into_mut()
            }
        };
        Ok((slot, &mut self.bytes))
    }

    pub fn remove(&mut self, name: &[u8]) {
        let hash = self.hash(name);
        if let Ok(found) = self.table.find_entry(hash, |(_, slot)| *slot.unit.name == *name) {
            self.bytes -= found.remove().0.1.memory_bytes();
            let was_unordered = self.unordered.pop_if(|last| **last == *name).is_some();
            if let Some(order) = self.order.as_mut().filter(|_| !was_unordered) {
                order.extend(self.unordered.drain(..));
                order.remove(name);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Whether a pass of [`Slots::shed`] over the table has begun and not ended.
    pub fn is_shedding(&self) -> bool {
        self.hand > 0
    }

    /// Takes out some slots that have not changed since this epoch nor been used lately. It keeps ahead of the making
    /// of slots, but never does a large table at once, since the key is locked meanwhile.
    pub fn shed(&mut self, stored: Epoch, mut take_out: impl FnMut(&Slot)) {
        let step = (take(&mut self.made) * 8).clamp(*SHED_STEP.start(), *SHED_STEP.end());
        let end = self.table.num_buckets().min(self.hand + step);
        for index in self.hand..end {
            let Ok(mut found) = self.table.get_bucket_entry(index) else { continue };
            let (_, slot) = found.get_mut();
            if slot.changed_in <= stored && !take(&mut slot.reused) {
                self.bytes -= slot.memory_bytes();
                take_out(&found.remove().0.1);
            }
        }
        self.hand = end % self.table.num_buckets();
        if !self.is_shedding() {
            self.table.shrink_to(self.table.len() * 2, |(hash, _)| *hash);
        }
        if self.order.take_if(|order| order.len() + self.unordered.len() > self.table.len() * 2).is_some() {
            self.unordered = Vec::new();
        }
    }

    /// The slots at or after this name, in order.
    pub fn in_order(&mut self, from: &[u8]) -> impl Iterator<Item = &Slot> {
        let names = || self.table.iter().map(|(_, slot)| slot.unit.name.clone()).collect();
        self.order.get_or_insert_with(names).extend(self.unordered.drain(..));
        let (slots, range) = (&*self, (Bound::Included(from), Bound::Unbounded));
        slots.order.iter().flat_map(move |order| order.range::<[u8], _>(range)).filter_map(|name| slots.get(name))
    }
}

pub(super) fn hash_name(name: &[u8], seed: u64) -> u64 {
    xxh3_64_with_seed(name, seed)
}
