//! The cached part of a large key, laid over its rows, so that work on one unit never loads the others.

use std::mem::{size_of, take};
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Position, Unit, probe};

use super::slots::{Rest, Slot, Slots};
use super::{Backing, Epoch};
use crate::StorageError;
use crate::store::row::{Content, Fingerprints, Units};
use crate::store::{Batch, Table, damaged, row_key};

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
        Ok(Slot::new(unit, 0, payloads))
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

pub(super) struct Overlay {
    slots: Slots,
    rest: Rest,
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
    /// Whether it was read whole since then.
    was_scanned: bool,
}

impl Overlay {
    pub fn over_store(backing: &Backing, units: u64) -> Self {
        let (unwritten, written, written_in, shed_at) = Default::default();
        Self {
            slots: Slots::new(backing.hash_seed),
            rest: Rest::Unknown,
            units,
            unwritten,
            written,
            written_in,
            shed_at,
            was_scanned: false,
        }
    }

    /// The overlay of a key that has just outgrown one row.
    pub fn of_new_units(backing: &Backing, units: Units, epoch: Epoch) -> Result<Self, StorageError> {
        let mut overlay = Self { rest: Rest::Nothing, ..Self::over_store(backing, units.len() as u64) };
        for unit in units {
            let name = unit.name.clone();
            overlay.slots.get_or_make(&name, || Ok(Slot::new(unit, epoch, Fingerprints::default())))?;
            overlay.unwritten.push(name);
        }
        Ok(overlay)
    }

    pub fn memory_bytes(&self) -> usize {
        let rest_bytes = if let Rest::Hashed(hashes) = &self.rest { hashes.allocation_size() } else { 0 };
        size_of::<Self>() + self.slots.bytes + rest_bytes + self.written.len() * size_of::<Blob>()
    }

    pub fn unit_count(&self) -> u64 {
        self.units
    }

    pub fn unit(&mut self, owner: &Owner, name: &[u8]) -> Result<Option<&Unit>, StorageError> {
        if self.rest.may_have(self.slots.hash(name)) {
            return Ok(self.slots.get_or_make(name, || owner.read(name))?.0.look_up());
        }
        Ok(self.slots.get_mut(name).and_then(Slot::look_up))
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
        let hash = self.slots.hash(name);
        let make = || if self.rest.may_have(hash) { owner.read(name) } else { Ok(Slot::absent(name)) };
        let (slot, bytes) = self.slots.get_or_make(name, make)?;
        let (before_bytes, was_live) = (slot.memory_bytes(), slot.live().is_some());
        let result = change(&mut slot.unit);
        let after_bytes = slot.memory_bytes();
        *bytes = *bytes + after_bytes - before_bytes;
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
        let mut visited = 0;
        self.scan_both(owner, from, &mut |unit| {
            visited += 1;
            visit(unit)
        })?;
        // A key that is read whole is likely to be read whole again. One that is only peeked at is not.
        if visited > self.units / 2 && self.units <= owner.backing.units_cached_by_scan_max {
            self.was_scanned = true;
            if !self.rest.is_nothing() {
                owner.scan(&[], |name, decode| {
                    self.slots.get_or_make(name, decode).map(|_| ControlFlow::Continue(()))
                })?;
                self.rest = Rest::Nothing;
            }
        }
        Ok(())
    }

    /// Visits the slots and the store's rows together.
    fn scan_both(
        &mut self,
        owner: &Owner,
        from: &[u8],
        visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let mut cached = self.slots.in_order(from).peekable();
        let mut visit_slot = |slot: &Slot| slot.live().map_or(ControlFlow::Continue(()), &mut *visit);
        let mut flow = ControlFlow::Continue(());
        if !self.rest.is_nothing() {
            probe!("a large key is scanned in the store");
            owner.scan(from, |name, decode| {
                let mut overlaid = false;
                while flow.is_continue()
                    && let Some(slot) = cached.next_if(|slot| *slot.unit.name <= *name)
                {
                    overlaid = *slot.unit.name == *name;
                    flow = visit_slot(slot);
                }
                if flow.is_continue() && !overlaid {
                    flow = visit_slot(&decode()?);
                }
                Ok(flow)
            })?;
        }
        if flow.is_continue() {
            let _ = cached.try_for_each(visit_slot);
        }
        Ok(())
    }

    /// Adds the changed units to the batch, and returns what the key's head row is to hold.
    pub fn write(&mut self, owner: &Owner, batch: &mut Batch) -> Content<'static> {
        self.written = take(&mut self.unwritten);
        let mut row = row_key::unit(owner.position, owner.key, &[]);
        let name_offset = row.len();
        for name in &self.written {
            let slot = self.slots.get_mut(name).expect("an unwritten unit is never shed");
            let content = if slot.unit.parts.is_empty() { Content::Nothing } else { Content::Unit(&slot.unit) };
            row.truncate(name_offset);
            row.extend_from_slice(name);
            owner.backing.codec.write(&row, &content, &mut slot.payloads, batch);
            self.written_in = slot.changed_in;
            if self.rest.is_nothing() && slot.live().is_none() {
                self.slots.remove(name);
            }
        }
        if self.units == 0 { Content::Nothing } else { Content::Split { units: self.units } }
    }

    /// Forgets the units that the store has and that were not used lately.
    pub fn shed(&mut self, stored: Epoch) {
        // With every unit here no slot is kept for a removed one, so the store must not be read until its row is gone.
        let awaits_removals = self.rest.is_nothing() && self.written_in > stored;
        let little_to_gain = self.shed_at.0 == stored && self.slots.len() <= self.shed_at.1 + self.shed_at.1 / 4;
        if awaits_removals || little_to_gain || take(&mut self.was_scanned) {
            return;
        }
        probe!("a large key sheds units");
        self.slots.shed(stored, &mut self.rest);
        // Hashes of removed units stay, so a key whose units keep changing would gather them for ever.
        if matches!(&self.rest, Rest::Hashed(hashes) if hashes.len() as u64 > self.units * 2) {
            self.rest = Rest::Unknown;
        }
        if self.written_in <= stored {
            self.written = Vec::new();
        }
        self.shed_at = (stored, self.slots.len());
    }
}
