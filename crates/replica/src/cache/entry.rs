//! One cached key: its units, its memo, and what of it the store still lacks.

use std::mem::{size_of, take};
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, KeyDelta, Memo, Part, Position, Span, Unit, probe};

use super::overlay::{Overlay, Owner};
use super::shard::Usage;
use super::{Backing, Epoch};
use crate::store::row::{Content, Fingerprints, Head, Units};
use crate::store::{Batch, Table, row_key};
use crate::{Lsn, StorageError};

/// What a heap allocation costs beyond its content.
const ALLOCATION_BYTES: usize = 32;
/// A key with no more units than this stays in one row whatever their size, as a document with its expiry should.
const FEW_UNITS: usize = 4;

/// About how much memory a unit takes.
pub(crate) fn weight(unit: &Unit) -> usize {
    size_of::<Unit>() + ALLOCATION_BYTES + unit.parts.len().saturating_sub(1) * size_of::<Part>() + unit.content_bytes()
}

enum Body {
    /// A small key, which is one row.
    Whole(Units),
    /// A large key, of which only some units may be here.
    Split(Box<Overlay>),
}

pub(crate) struct Entry {
    pub position: Position,
    pub key: Blob,
    body: Body,
    pub memo: Option<Box<dyn Memo>>,
    /// The record of the last change, which must be synced before anything that was read here is told.
    pub lsn: Lsn,
    /// The epoch of the last change.
    pub changed_in: Epoch,
    /// Whether the last change is in no batch yet.
    pub unwritten: bool,
    /// Whether the store has rows of units that were all removed since.
    stale_unit_rows: bool,
    payloads: Fingerprints,
    /// The memory of the units that are here.
    unit_bytes: usize,
    /// How much more the next batch holds because of the changes since this was last reset.
    pub dirtied_bytes: usize,
    pub usage: Usage,
}

impl Entry {
    /// A key that the store does not have.
    pub fn absent(position: Position, key: &[u8]) -> Self {
        Self {
            position,
            key: key.into(),
            body: Body::Whole(Units::new()),
            memo: None,
            lsn: Lsn::default(),
            changed_in: 0,
            unwritten: false,
            stale_unit_rows: false,
            payloads: Fingerprints::default(),
            unit_bytes: 0,
            dirtied_bytes: 0,
            usage: Usage::default(),
        }
    }

    /// Reads what the store has of a key that was taken for absent.
    pub fn load(&mut self, backing: &Backing) -> Result<(), StorageError> {
        let row = row_key::head(self.position, &self.key);
        let Some(value) = backing.store.get(Table::Items, &row)? else { return Ok(()) };
        match backing.codec.decode_head(&value)? {
            Head::Whole(decoded) => {
                let (units, payloads) = decoded.complete(&*backing.store, &row)?;
                self.unit_bytes = units.iter().map(weight).sum();
                (self.body, self.payloads) = (Body::Whole(units), payloads);
            }
            Head::Split { units } => self.body = Body::Split(Box::new(Overlay::over_store(backing, units))),
        }
        Ok(())
    }

    pub fn memory_bytes(&self) -> usize {
        let units = match &self.body {
            // The first unit lies inside the entry.
            Body::Whole(_) => self.unit_bytes.saturating_sub(size_of::<Unit>()),
            Body::Split(overlay) => overlay.memory_bytes(),
        };
        size_of::<Self>()
            + ALLOCATION_BYTES
            + self.key.len()
            + units
            + self.memo.as_ref().map_or(0, |memo| memo.memory_bytes())
    }

    /// Whether it would take long to learn again what is kept of this key beside its units.
    pub fn is_costly(&self) -> bool {
        const COSTLY_UNITS: u64 = 16_384;
        matches!(&self.body, Body::Split(overlay) if overlay.unit_count() >= COSTLY_UNITS)
    }

    pub fn is_split(&self) -> bool {
        matches!(self.body, Body::Split(_))
    }

    /// The unit with this name, unless it has no parts.
    pub fn unit(&mut self, backing: &Backing, name: &[u8]) -> Result<Option<&Unit>, StorageError> {
        match &mut self.body {
            Body::Whole(units) => Ok(find(units, name).ok().map(|index| &units[index])),
            Body::Split(overlay) => overlay.unit(&Owner { backing, position: self.position, key: &self.key }, name),
        }
    }

    /// A unit that was changed since the key was locked, if anything is left of it.
    pub fn changed_unit(&mut self, name: &[u8]) -> Option<&mut Unit> {
        match &mut self.body {
            Body::Whole(units) => find(units, name).ok().map(|index| &mut units[index]),
            Body::Split(overlay) => overlay.cached_unit(name),
        }
    }

    /// Visits the units at or after `from`, in order.
    pub fn scan(
        &mut self,
        backing: &Backing,
        from: &[u8],
        visit: &mut dyn FnMut(&Unit) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        match &mut self.body {
            Body::Whole(units) => {
                let _ = units[find(units, from).unwrap_or_else(|index| index)..].iter().try_for_each(visit);
                Ok(())
            }
            Body::Split(overlay) => {
                overlay.scan(&Owner { backing, position: self.position, key: &self.key }, from, visit)
            }
        }
    }

    /// Visits the units that lie in the span, in order.
    pub fn scan_within(
        &mut self,
        backing: &Backing,
        span: &Span,
        mut visit: impl FnMut(&Unit),
    ) -> Result<(), StorageError> {
        let (position, key) = (self.position, self.key.clone());
        let from = match &span.start {
            Border::At { position: at, key: at_key, unit } if (*at, at_key) == (position, &key) => &**unit,
            _ => &[],
        };
        self.scan(backing, from, &mut |unit| {
            if span.end.precedes(position, &key, &unit.name) {
                return ControlFlow::Break(());
            }
            visit(unit);
            ControlFlow::Continue(())
        })
    }

    /// Visits every unit that the store may not have as it is now, and perhaps others.
    pub fn for_each_recent_unit(&self, visit: impl FnMut(&Unit)) {
        match &self.body {
            Body::Whole(units) => units.iter().for_each(visit),
            Body::Split(overlay) => overlay.recent_units().for_each(visit),
        }
    }

    /// Changes one unit, which starts with no parts if it is new and goes if it ends with none.
    pub fn change<R>(
        &mut self,
        backing: &Backing,
        epoch: Epoch,
        name: &[u8],
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let was_written = self.mark_changed(epoch);
        let memo = &mut self.memo;
        let change = |unit: &mut Unit| {
            memo.iter_mut().for_each(|memo| memo.before_change(unit));
            let result = change(unit);
            memo.iter_mut().for_each(|memo| memo.after_change(unit));
            result
        };
        let units = match &mut self.body {
            Body::Whole(units) => units,
            Body::Split(overlay) => {
                let owner = Owner { backing, position: self.position, key: &self.key };
                return overlay.change(&owner, epoch, name, &mut self.dirtied_bytes, change);
            }
        };
        let found = find(units, name);
        let before_bytes = found.map_or(0, |index| weight(&units[index]));
        let index = found.unwrap_or_else(|index| {
            units.insert(index, Unit::named(name.into()));
            index
        });
        let result = change(&mut units[index]);
        let after_bytes = if units[index].parts.is_empty() {
            units.remove(index);
            0
        } else {
            weight(&units[index])
        };
        self.unit_bytes = self.unit_bytes + after_bytes - before_bytes;
        self.dirtied_bytes += if was_written { self.unit_bytes } else { after_bytes.saturating_sub(before_bytes) };
        let is_bulky = units.len() > FEW_UNITS && self.unit_bytes > backing.shared_row_bytes_max;
        if units.len() > backing.units_per_row_max || is_bulky {
            probe!("a key is split into rows");
            self.body = Body::Split(Box::new(Overlay::of_new_units(backing, take(units), epoch)?));
            self.unit_bytes = 0;
        }
        Ok(result)
    }

    /// Removes every unit without reading any.
    pub fn clear(&mut self, epoch: Epoch) {
        self.mark_changed(epoch);
        self.stale_unit_rows |= self.is_split();
        (self.body, self.memo, self.unit_bytes) = (Body::Whole(Units::new()), None, 0);
    }

    /// Takes on the state that a logged delta lists for the part of this key that lies in the span.
    pub fn apply(
        &mut self,
        backing: &Backing,
        epoch: Epoch,
        span: &Span,
        delta: &KeyDelta,
    ) -> Result<(), StorageError> {
        if delta.whole {
            let around = Border::around_key(self.position, &self.key);
            if span.start <= around.start && around.end <= span.end {
                self.clear(epoch);
            } else {
                probe!("a key is replaced in part");
                let mut names = Vec::new();
                self.scan_within(backing, span, |unit| names.push(unit.name.clone()))?;
                names.iter().try_for_each(|name| self.change(backing, epoch, name, |unit| unit.parts.clear()))?;
            }
        }
        delta.units.iter().try_for_each(|listed| {
            self.change(backing, epoch, &listed.name, |unit| {
                listed.parts.iter().for_each(|part| unit.set(part.clone()))
            })
        })
    }

    /// Returns whether this is the first change since the key was last put in a batch.
    fn mark_changed(&mut self, epoch: Epoch) -> bool {
        let was_written = !self.unwritten;
        if was_written {
            self.dirtied_bytes += size_of::<Self>() + self.key.len();
        }
        (self.changed_in, self.unwritten) = (epoch, true);
        was_written
    }

    /// Adds to the batch all that has changed since the last call.
    pub fn write(&mut self, backing: &Backing, batch: &mut Batch) {
        self.unwritten = false;
        if take(&mut self.stale_unit_rows) {
            batch.clear_items(row_key::units_from(self.position, &self.key, &[]));
        }
        let head = match &mut self.body {
            Body::Whole(units) if units.is_empty() => Content::Nothing,
            Body::Whole(units) => Content::Whole(units),
            Body::Split(overlay) => overlay.write(&Owner { backing, position: self.position, key: &self.key }, batch),
        };
        backing.codec.write(&row_key::head(self.position, &self.key), &head, &mut self.payloads, batch);
    }

    /// Forgets the units of a large key that the store has.
    pub fn shed(&mut self, stored: Epoch) {
        if let Body::Split(overlay) = &mut self.body {
            overlay.shed(stored);
        }
    }
}

fn find(units: &[Unit], name: &[u8]) -> Result<usize, usize> {
    units.binary_search_by(|unit| (*unit.name).cmp(name))
}
