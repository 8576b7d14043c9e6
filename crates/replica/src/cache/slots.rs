//! The cached units of a large key, and what is known of the others.

use std::collections::BTreeSet;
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
    order: Option<BTreeSet<Blob>>,
    /// The names that the order lacks so far.
    unordered: Vec<Blob>,
    pub bytes: usize,
}

impl Slots {
    pub fn new(seed: u64) -> Self {
        Self { seed, table: HashTable::new(), order: None, unordered: Vec::new(), bytes: 0 }
    }

    pub fn hash(&self, name: &[u8]) -> u64 {
        xxh3_64_with_seed(name, self.seed)
    }

    pub fn get(&self, name: &[u8]) -> Option<&Slot> {
        let hash = self.hash(name);
        self.table.find(hash, |(other, slot)| *other == hash && *slot.unit.name == *name).map(|(_, slot)| &**slot)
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
            if let Some(order) = &mut self.order {
                order.extend(self.unordered.drain(..));
                order.remove(name);
            }
        }
    }

    pub fn len(&self) -> usize {
        self.table.len()
    }

    /// Forgets the slots that have not changed since this epoch nor been used lately, and adds their units to the rest.
    pub fn shed(&mut self, stored: Epoch, rest: &mut Rest) {
        let count_before = self.table.len();
        for (hash, slot) in
            self.table.extract_if(|(_, slot)| slot.changed_in <= stored && !std::mem::take(&mut slot.reused))
        {
            self.bytes -= slot.memory_bytes();
            if slot.live().is_some() {
                rest.add(hash);
            }
        }
        if self.table.len() < count_before {
            self.table.shrink_to(self.table.len() * 2, |(hash, _)| *hash);
            (self.order, self.unordered) = (None, Vec::new());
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

/// What is known of the units that have no slot.
pub(super) enum Rest {
    /// There are none.
    Nothing,
    /// The hash of each one's name is here, cut to 32 bits, so a new name seldom has to be looked up.
    Hashed(HashTable<u32>),
    /// Only the store knows.
    Unknown,
}

impl Rest {
    pub fn may_have(&self, hash: u64) -> bool {
        match self {
            Self::Nothing => false,
            Self::Hashed(hashes) => hashes.find(spread(hash as u32), |other| *other == hash as u32).is_some(),
            Self::Unknown => true,
        }
    }

    fn add(&mut self, hash: u64) {
        if let Self::Nothing = self {
            *self = Self::Hashed(HashTable::new());
        }
        if let Self::Hashed(hashes) = self {
            let short = hash as u32;
            hashes.entry(spread(short), |other| *other == short, |other| spread(*other)).or_insert(short);
        }
    }

    pub fn is_nothing(&self) -> bool {
        matches!(self, Self::Nothing)
    }
}

/// The table reads both ends of a hash.
fn spread(short: u32) -> u64 {
    u64::from(short) << 32 | u64::from(short)
}
