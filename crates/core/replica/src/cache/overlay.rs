//! The cached part of a large key, laid over its rows, so that work on one unit never loads the others.

use std::mem::{size_of, take};
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Derive, Unit, probe};

use super::entry::weight;
use super::index::{CutOrder, StoredIndex};
use super::owner::Owner;
use super::pressure::{Need, Pressure};
use super::rest::Rest;
use super::slots::{Slot, Slots};
use super::through::Through;
use super::{Backing, Epoch};
use crate::StorageError;
use crate::store::row::{Content, Fingerprints, Units};
use crate::store::{Batch, row_key};

/// The store has a batch once the next is made.
const BATCHES_TO_SETTLE: u8 = 2;

pub(super) struct Overlay {
    slots: Slots,
    rest: Rest,
    /// The unit that was last found without the store. It gets a slot only if it changes.
    last_found: Option<Slot>,
    pub index: Option<Box<StoredIndex>>,
    /// For so many more batches, one that the store lacks may have rows of an earlier index to write or clear.
    batches_to_settle: u8,
    /// Whether it needs an index for the size of its entries, however few they are.
    has_long_entries: bool,
    /// The size of its entries, when it last found no room for them.
    order_bytes: usize,
    /// The number of units in the key.
    units: u64,
    /// The changed units that are in no batch yet.
    unwritten: Vec<Blob>,
    /// How many of those keep their slots until then.
    settled: usize,
    /// The others that changed.
    through: Option<Box<Through>>,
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
    fn new(backing: &Backing, rest: Rest, units: u64) -> Self {
        let (last_found, index, unwritten, settled, through, written, written_in, shed_at, was_scanned) =
            Default::default();
        let slots = Slots::new(backing.hash_seed);
        Self {
            slots,
            rest,
            last_found,
            index,
            batches_to_settle: BATCHES_TO_SETTLE,
            has_long_entries: false,
            order_bytes: 0,
            units,
            unwritten,
            settled,
            through,
            written,
            written_in,
            shed_at,
            was_scanned,
        }
    }

    pub fn over_store(owner: &Owner, units: u64) -> Result<Self, StorageError> {
        let index = StoredIndex::load(owner)?;
        Ok(Self { index, batches_to_settle: 0, ..Self::new(owner.backing, Rest::unknown(), units) })
    }

    /// The overlay of a key that has just outgrown one row.
    pub fn of_new_units(backing: &Backing, units: Units, epoch: Epoch) -> Result<Self, StorageError> {
        let mut overlay = Self::new(backing, Rest::nothing(), units.len() as u64);
        for unit in units {
            let name = unit.name.clone();
            overlay.slots.get_or_make(&name, || Ok(Slot::new(unit, epoch, Fingerprints::default())))?;
            overlay.unwritten.push(name);
        }
        Ok(overlay)
    }

    pub fn memory_bytes(&self) -> usize {
        let index_bytes = self.index.as_ref().map_or(0, |index| index.memory_bytes());
        let names_bytes = self.written.len() * size_of::<Blob>();
        size_of::<Self>() + self.passing_bytes() + self.rest.memory_bytes() + index_bytes + names_bytes
    }

    /// The memory that can go once the store has the changes.
    fn passing_bytes(&self) -> usize {
        self.slots.bytes + self.through.as_ref().map_or(0, |through| through.memory_bytes())
    }

    pub fn unit_count(&self) -> u64 {
        self.units
    }

    pub fn unit(&mut self, owner: &Owner, name: &[u8]) -> Result<Option<&Unit>, StorageError> {
        if self.rest.is_nothing() || self.slots.get(name).is_some() {
            return Ok(self.slots.get_mut(name).and_then(Slot::look_up));
        }
        let (needs_store, units) = (self.rest.needs_store(owner, name), self.units);
        let mut read = || self.rest.read(owner, name, units);
        if needs_store {
            return Ok(self.slots.get_or_make(name, read)?.0.look_up());
        }
        let found = self.last_found.take().filter(|slot| *slot.unit.name == *name).map_or_else(&mut read, Ok)?;
        Ok(self.last_found.insert(found).live())
    }

    /// Whether looking at this unit would ask the store.
    pub fn needs_store(&self, owner: &Owner, name: &[u8]) -> bool {
        self.slots.get(name).is_none() && self.rest.needs_store(owner, name)
    }

    /// Takes what the store has of some units, where nothing else is known of them.
    pub fn take_slots(&mut self, owner: &Owner, slots: Vec<Slot>) {
        for slot in slots.into_iter().filter(|slot| self.rest.needs_store(owner, &slot.unit.name)) {
            _ = self.slots.get_or_make(&slot.unit.name.clone(), || Ok(slot));
        }
    }

    pub fn prefetch(&self, names: impl Iterator<Item = Blob>) {
        /// Fewer slots stay in the processor's cache.
        const SLOTS_MIN: usize = 4096;
        if self.rest.packed().page_count() > 0 || self.slots.len() >= SLOTS_MIN {
            let names = Vec::from_iter(names);
            self.rest.packed().prefetch(self.slots.prefetch(&names));
        }
    }

    pub fn cached_unit(&mut self, name: &[u8]) -> Option<&mut Unit> {
        self.slots.get_mut(name).map(|slot| &mut slot.unit)
    }

    pub fn for_each_recent_unit(&self, owner: &Owner, mut visit: impl FnMut(&Unit)) {
        self.unwritten.iter().chain(&self.written).filter_map(|name| self.slots.get(name)?.live()).for_each(&mut visit);
        for name in self.through.iter().flat_map(|through| through.names()) {
            match self.slots.get(name) {
                Some(slot) => slot.live().into_iter().for_each(&mut visit),
                // Only reading a payload can fail. The store has a unit whose payload it has.
                None => {
                    let slot = self.rest.packed().get(name).and_then(|row| owner.decode(name, &row).ok());
                    slot.inspect(|slot| visit(&slot.unit));
                }
            }
        }
    }

    /// Moves the units that have just changed, and whose dots are numbered, from their slots to their pages.
    pub fn settle(&mut self, owner: &Owner) {
        let (mut row, mut apart) = (Vec::new(), Vec::new());
        for at in (self.settled..self.unwritten.len()).rev() {
            let name = &self.unwritten[at];
            if !self.rest.packed().covers(name) {
                continue;
            }
            let (through, slot) = (self.through.get_or_insert_default(), self.slots.get(name));
            let is_plain = |slot: &&Slot| slot.live().is_some() && slot.payloads.is_empty();
            let Some(slot) = slot.filter(is_plain).filter(|_| !through.is_paused && !through.is_hot(owner, name))
            else {
                continue;
            };
            row.clear();
            row.reserve(64);
            owner.backing.codec.encode(&Content::Unit(&slot.unit), &mut row, &mut apart);
            if take(&mut apart).is_empty() {
                probe!("a unit is written through to its page");
                through.add(owner, slot.changed_in, name, &row);
                self.rest.set(owner, name, Some(&row));
                self.slots.remove(name);
                self.unwritten.swap_remove(at);
            }
        }
        self.settled = self.unwritten.len();
    }

    pub fn change<R>(
        &mut self,
        owner: &Owner,
        epoch: Epoch,
        name: &[u8],
        dirtied_bytes: &mut usize,
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let found = self.last_found.take().filter(|slot| *slot.unit.name == *name);
        let (slot, bytes) =
            self.slots.get_or_make(name, || found.map_or_else(|| self.rest.read(owner, name, self.units), Ok))?;
        let (before_bytes, was_live) = (slot.memory_bytes(), slot.live().is_some());
        let result = match &mut self.index {
            Some(index) => index.follow(owner, &mut slot.unit, dirtied_bytes, change)?,
            None => change(&mut slot.unit),
        };
        let after_bytes = slot.memory_bytes();
        *bytes = *bytes + after_bytes - before_bytes;
        let was_large = owner.is_large(self.units);
        self.units = self.units + u64::from(slot.live().is_some()) - u64::from(was_live);
        if slot.changed_in == epoch {
            *dirtied_bytes += after_bytes.saturating_sub(before_bytes);
        } else {
            *dirtied_bytes += after_bytes;
            slot.changed_in = epoch;
            self.unwritten.push(slot.unit.name.clone());
        }
        let has_entries = |derive: Derive| !derive(&slot.unit).entries.is_empty();
        let is_long = name.len().saturating_mul(self.units as usize) >= owner.order_bytes_min();
        if self.index.is_none() && !was_large {
            self.has_long_entries |= is_long && owner.backing.large_keys.derive.is_some_and(has_entries);
            self.ensure_index(owner, epoch)?;
        }
        Ok(result)
    }

    /// Gives the key an index if it is large and has none, and says whether it did. On a disk with no room it goes without.
    pub fn ensure_index(&mut self, owner: &Owner, epoch: Epoch) -> Result<bool, StorageError> {
        /// What an entry's row takes beside its bytes.
        const ROW_BYTES: usize = 16;
        let is_due = self.index.is_none() && (owner.is_large(self.units) || self.has_long_entries);
        let Some(derive) = owner.backing.large_keys.derive.filter(|_| is_due) else { return Ok(false) };
        let room_bytes = owner.backing.bookings.order_room_bytes();
        if room_bytes < self.order_bytes {
            return Ok(false);
        }
        let kept_bytes_max = if self.batches_to_settle == 0 { 2 * owner.order_bytes_min() } else { usize::MAX };
        let (mut index, mut entries, mut bytes) = (StoredIndex::new(derive, epoch), Vec::new(), 0);
        self.scan_both(owner, &[], &mut |unit| {
            let of_unit = index.add(unit);
            bytes += of_unit.iter().map(|entry| ROW_BYTES + entry.len()).sum::<usize>();
            entries.extend(of_unit.into_iter().filter(|_| bytes <= kept_bytes_max));
            ControlFlow::Continue(())
        })?;
        self.order_bytes = bytes;
        if room_bytes < bytes {
            return Ok(false);
        }
        probe!("a key is indexed");
        owner.backing.bookings.add(bytes);
        if bytes <= kept_bytes_max {
            index.set_entries(owner, entries);
        } else {
            drop(entries);
            index = match self.index_in_store(owner, derive) {
                Err(StorageError::Full) => return Ok(false),
                index => index?,
            };
        }
        self.index = Some(index);
        Ok(true)
    }

    /// Builds the index of a key that may be far larger than memory. Its entries go straight to the store, which sorts them.
    ///
    /// They count for nothing until the next batch has the tallies, so a crash leaves no index.
    fn index_in_store(&mut self, owner: &Owner, derive: Derive) -> Result<Box<StoredIndex>, StorageError> {
        const STEP_BYTES: usize = 1 << 20;
        let (mut index, mut batch, mut next) = (StoredIndex::new(derive, 0), Batch::default(), Some(Blob::default()));
        batch.clear_index(row_key::units_from(owner.position, owner.key, &[]));
        while let Some(from) = next.take() {
            let mut bytes = 0;
            self.scan_both(owner, &from, &mut |unit| {
                if bytes >= STEP_BYTES {
                    next = Some(unit.name.clone());
                    return ControlFlow::Break(());
                }
                bytes += index.add_to_batch(owner, unit, &mut batch);
                ControlFlow::Continue(())
            })?;
            owner.backing.store.write(&take(&mut batch))?;
        }
        index.read_entries(owner)?;
        Ok(index)
    }

    pub fn scan(
        &mut self,
        owner: &Owner,
        from: &[u8],
        visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let (mut visited, mut bytes, may_load) = (0, 0, !self.rest.is_nothing());
        self.scan_both(owner, from, &mut |unit| {
            visited += 1;
            bytes += if may_load { weight(unit) } else { 0 };
            visit(unit)
        })?;
        // A key that is read whole is likely to be read whole again. One that is only peeked at is not.
        let Backing { units_cached_by_scan_max, bytes_cached_by_scan_max, .. } = *owner.backing;
        if visited > self.units / 2 && self.units <= units_cached_by_scan_max && bytes <= bytes_cached_by_scan_max {
            self.was_scanned = true;
            // A slot made from a page counts as stored.
            if may_load && self.through.as_ref().is_none_or(|through| through.names().next().is_none()) {
                self.rest.scan(owner, &[], 0, &mut |name, value| {
                    self.slots.get_or_make(name, || owner.decode(name, value)).map(|_| ControlFlow::Continue(()))
                })?;
                (self.rest, self.last_found) = (Rest::nothing(), None);
            }
        }
        Ok(())
    }

    /// Visits the slots and the other rows together.
    fn scan_both(
        &mut self,
        owner: &Owner,
        from: &[u8],
        visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let mut cached = self.slots.in_order(from).peekable();
        let mut visit_slot = |slot: &Slot| slot.live().map_or(ControlFlow::Continue(()), &mut *visit);
        let mut flow = ControlFlow::Continue(());
        self.rest.scan(owner, from, self.units, &mut |name, value| {
            let mut overlaid = false;
            while flow.is_continue()
                && let Some(slot) = cached.next_if(|slot| *slot.unit.name <= *name)
            {
                overlaid = *slot.unit.name == *name;
                flow = visit_slot(slot);
            }
            if flow.is_continue() && !overlaid {
                flow = visit_slot(&owner.decode(name, value)?);
            }
            Ok(flow)
        })?;
        if flow.is_continue() {
            let _ = cached.try_for_each(visit_slot);
        }
        Ok(())
    }

    /// Adds the changed units to the batch. Returns what the key's head row is to hold, and what the index has yet to add.
    pub fn write(&mut self, owner: &Owner, batch: &mut Batch) -> (Content<'static>, Option<CutOrder>) {
        self.through.iter_mut().for_each(|through| through.write(batch));
        (self.written, self.settled) = (take(&mut self.unwritten), 0);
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
        self.batches_to_settle = self.batches_to_settle.saturating_sub(1);
        if self.index.take_if(|_| self.units == 0).is_some() {
            (self.batches_to_settle, self.has_long_entries, self.order_bytes) = (BATCHES_TO_SETTLE, false, 0);
            batch.clear_index(row_key::units_from(owner.position, owner.key, &[]));
        }
        let order = self.index.as_mut().and_then(|index| index.write(owner, batch));
        (if self.units == 0 { Content::Nothing } else { Content::Split { units: self.units } }, order)
    }

    /// Gives up some memory: first the slots of units that the store has and that were not used lately, then pages.
    pub fn shed(&mut self, owner: &Owner, stored: Epoch, pressure: Pressure) {
        // With every unit here no slot is kept for a removed one, so the store must not be read until its row is gone.
        let awaits_removals = self.rest.is_nothing() && self.written_in > stored;
        let little_to_gain = self.shed_at.0 == stored && self.slots.len() <= self.shed_at.1 + self.shed_at.1 / 4;
        // A large key's stored units are ten times smaller in pages, so one more pass for those that were spared pays.
        let recent = self.unwritten.len() + self.written.len();
        let is_bloated = owner.is_large(self.slots.len().saturating_sub(recent) as u64);
        let is_due = !awaits_removals
            && (self.slots.is_shedding() || is_bloated || !little_to_gain)
            && !take(&mut self.was_scanned);
        let slots_before = self.slots.len();
        if is_due {
            probe!("a large key sheds units");
            let began_in = if self.slots.is_shedding() { self.shed_at.0 } else { stored };
            self.slots.shed(stored, |slot| self.rest.add(owner, slot, self.units));
            if self.written_in <= stored {
                self.written = Vec::new();
            }
            self.shed_at = (began_in, self.slots.len());
        }
        let is_high = pressure.is_high(self.passing_bytes(), self.memory_bytes() - self.passing_bytes());
        let need = Need { second: pressure.second, is_high, is_met: self.slots.len() < slots_before };
        let pages = self.rest.pages_to_drop(need);
        if self.through.as_mut().is_none_or(|through| through.lets_pages_go(stored, pages > 0)) {
            self.rest.drop_pages(owner, pages);
        }
        self.index.iter_mut().for_each(|index| index.shed(stored, need));
    }
}
