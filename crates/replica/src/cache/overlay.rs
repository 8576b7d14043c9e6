//! The cached part of a large key, laid over its rows, so that work on one unit never loads the others.

use std::collections::BTreeMap;
use std::mem::take;
use std::ops::{Bound, ControlFlow};

use cellmesh_crdt::{Blob, Position, Unit, probe};

use super::entry::weight;
use super::{Backing, Epoch};
use crate::StorageError;
use crate::store::row::{Content, Fingerprints, Units};
use crate::store::{Batch, Table, damaged, row_key};

/// What a slot costs beyond its unit: its other fields, and its share of the tree.
const SLOT_BYTES: usize = 72;

/// The key that an overlay belongs to, and where its rows are.
pub(super) struct Owner<'a> {
    pub backing: &'a Backing,
    pub position: Position,
    pub key: &'a [u8],
}

impl Owner<'_> {
    fn decode(&self, row: &[u8], name: &[u8], value: &[u8]) -> Result<Slot, StorageError> {
        let (mut units, payloads) = self.backing.codec.decode_unit(name, value)?.complete(&*self.backing.store, row)?;
        let unit = units.pop().ok_or_else(|| damaged("a unit's row is empty"))?;
        Ok(Slot { unit, changed_in: 0, payloads })
    }

    fn read(&self, name: &[u8]) -> Result<Slot, StorageError> {
        let row = row_key::unit(self.position, self.key, name);
        let value = self.backing.store.get(Table::Items, &row)?;
        value.map_or_else(|| Ok(Slot::absent(name)), |value| self.decode(&row, name, &value))
    }

    /// Visits the stored units at or after `from`, each with a way to decode it.
    fn scan(
        &self,
        from: &[u8],
        mut visit: impl FnMut(&[u8], &dyn Fn() -> Result<Slot, StorageError>) -> Result<ControlFlow<()>, StorageError>,
    ) -> Result<(), StorageError> {
        let rows = row_key::units_from(self.position, self.key, from);
        let name_offset = rows.start.len() - from.len();
        self.backing.store.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
            let name = &row[name_offset..];
            visit(name, &|| self.decode(row, name, value))
        })
    }
}

/// A cached unit. With no parts, it says that there is no such unit, whatever the store has.
struct Slot {
    unit: Unit,
    changed_in: Epoch,
    payloads: Fingerprints,
}

impl Slot {
    fn absent(name: &[u8]) -> Self {
        Self { unit: Unit::named(name.into()), changed_in: 0, payloads: Fingerprints::default() }
    }

    fn live(&self) -> Option<&Unit> {
        (!self.unit.parts.is_empty()).then_some(&self.unit)
    }

    fn memory_bytes(&self) -> usize {
        SLOT_BYTES + weight(&self.unit)
    }
}

#[derive(Default)]
pub(super) struct Overlay {
    slots: BTreeMap<Blob, Box<Slot>>,
    /// Whether every unit is here, so that the store need not be asked.
    complete: bool,
    /// The number of units in the key.
    units: u64,
    /// The changed units that are in no batch yet.
    unwritten: Vec<Blob>,
    /// The units in the last batch, which may not have reached the store yet.
    written: Vec<Blob>,
    /// The epoch of that batch.
    written_in: Epoch,
    /// The last stored epoch and the number of slots after the last shedding.
    shed_at: (Epoch, usize),
    bytes: usize,
}

impl Overlay {
    pub fn over_store(units: u64) -> Self {
        Self { units, ..Self::default() }
    }

    /// The overlay of a key that has just outgrown one row.
    pub fn of_new_units(units: Units, epoch: Epoch) -> Self {
        let mut overlay = Self { complete: true, units: units.len() as u64, ..Self::default() };
        for unit in units {
            overlay.unwritten.push(unit.name.clone());
            overlay.insert(Slot { unit, changed_in: epoch, payloads: Fingerprints::default() });
        }
        overlay
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes
    }

    fn insert(&mut self, slot: Slot) {
        self.bytes += slot.memory_bytes();
        self.slots.insert(slot.unit.name.clone(), Box::new(slot));
    }

    pub fn unit(&mut self, owner: &Owner, name: &[u8]) -> Result<Option<&Unit>, StorageError> {
        if !self.complete && !self.slots.contains_key(name) {
            self.insert(owner.read(name)?);
        }
        Ok(self.slots.get(name).and_then(|slot| slot.live()))
    }

    pub fn cached_unit(&mut self, name: &[u8]) -> Option<&mut Unit> {
        self.slots.get_mut(name).map(|slot| &mut slot.unit)
    }

    pub fn recent_units(&self) -> impl Iterator<Item = &Unit> {
        self.unwritten.iter().chain(&self.written).filter_map(|name| self.slots.get(name)?.live())
    }

    pub fn change<R>(
        &mut self,
        owner: &Owner,
        epoch: Epoch,
        name: &[u8],
        dirtied_bytes: &mut usize,
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let slot = match self.slots.entry(name.into()) {
            std::collections::btree_map::Entry::Occupied(occupied) => occupied.into_mut(),
            std::collections::btree_map::Entry::Vacant(vacant) => {
                let slot = if self.complete { Slot::absent(name) } else { owner.read(name)? };
                self.bytes += slot.memory_bytes();
                vacant.insert(Box::new(slot))
            }
        };
        let (before_bytes, was_live) = (slot.memory_bytes(), slot.live().is_some());
        let result = change(&mut slot.unit);
        let after_bytes = slot.memory_bytes();
        self.bytes = self.bytes + after_bytes - before_bytes;
        self.units = self.units + u64::from(slot.live().is_some()) - u64::from(was_live);
        if slot.changed_in == epoch {
            *dirtied_bytes += after_bytes.saturating_sub(before_bytes);
        } else {
            *dirtied_bytes += after_bytes;
            slot.changed_in = epoch;
            self.unwritten.push(slot.unit.name.clone());
        }
        Ok(result)
    }

    pub fn scan(
        &mut self,
        owner: &Owner,
        from: &[u8],
        visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        if !self.complete && self.units <= owner.backing.units_cached_by_scan_max {
            self.load_all(owner)?;
        }
        let mut cached = self.slots.range::<[u8], _>((Bound::Included(from), Bound::Unbounded)).peekable();
        let mut visit_slot = |slot: &Slot| slot.live().map_or(ControlFlow::Continue(()), &mut *visit);
        let mut flow = ControlFlow::Continue(());
        if !self.complete {
            probe!("a large key is scanned in the store");
            owner.scan(from, |name, decode| {
                let mut overlaid = false;
                while flow.is_continue()
                    && let Some((cached_name, slot)) = cached.next_if(|(cached_name, _)| ***cached_name <= *name)
                {
                    overlaid = **cached_name == *name;
                    flow = visit_slot(slot);
                }
                if flow.is_continue() && !overlaid {
                    flow = visit_slot(&decode()?);
                }
                Ok(flow)
            })?;
        }
        if flow.is_continue() {
            let _ = cached.try_for_each(|(_, slot)| visit_slot(slot));
        }
        Ok(())
    }

    fn load_all(&mut self, owner: &Owner) -> Result<(), StorageError> {
        owner.scan(&[], |name, decode| {
            if !self.slots.contains_key(name) {
                self.insert(decode()?);
            }
            Ok(ControlFlow::Continue(()))
        })?;
        self.complete = true;
        Ok(())
    }

    /// Adds the changed units to the batch, and returns what the key's head row is to hold.
    pub fn write(&mut self, owner: &Owner, batch: &mut Batch) -> Content<'static> {
        self.written = take(&mut self.unwritten);
        // In order of name, the walks through the tree find their nodes in the processor's cache.
        self.written.sort_unstable();
        for name in &self.written {
            let slot = self.slots.get_mut(name).expect("an unwritten unit is never shed");
            let content = if slot.unit.parts.is_empty() { Content::Nothing } else { Content::Unit(&slot.unit) };
            let row = row_key::unit(owner.position, owner.key, name);
            owner.backing.codec.write(row, &content, &mut slot.payloads, batch);
            self.written_in = slot.changed_in;
            if self.complete && slot.live().is_none() {
                self.bytes -= slot.memory_bytes();
                self.slots.remove(name);
            }
        }
        if self.units == 0 { Content::Nothing } else { Content::Split { units: self.units } }
    }

    /// Forgets the units that the store has.
    pub fn shed(&mut self, stored: Epoch) {
        // A complete overlay keeps no slot for a removed unit, so it must stay complete until the row is gone.
        let awaits_removals = self.complete && self.written_in > stored;
        let little_to_gain = self.shed_at.0 == stored && self.slots.len() <= self.shed_at.1 * 2;
        if awaits_removals || little_to_gain {
            return;
        }
        probe!("a large key sheds units");
        let count_before = self.slots.len();
        self.slots.retain(|_, slot| slot.changed_in > stored);
        self.complete &= self.slots.len() == count_before;
        self.bytes = self.slots.values().map(|slot| slot.memory_bytes()).sum();
        self.shed_at = (stored, self.slots.len());
    }
}
