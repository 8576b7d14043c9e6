//! One cached key: its units, its memo, and what of it the store still lacks.

use std::mem::{replace, size_of, take};
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Border, Dot, KeyDelta, Memo, Part, Position, Span, Unit, Version, probe};

use super::bundles::Bundle;
use super::index::{CutOrder, Order, StoredIndex};
use super::overlay::Overlay;
use super::owner::Owner;
use super::pressure::Pressure;
use super::shard::Usage;
use super::{Backing, Epoch, StoredUnits};
use crate::store::row::{Content, Fingerprint, Fingerprints, Head, Units, fill};
use crate::store::{Batch, Rows, Table, row_key};
use crate::{Lsn, StorageError};

/// What a heap allocation costs beyond its content.
const ALLOCATION_BYTES: usize = 32;
/// A key with no more units than this stays in one row whatever their size, as a document with its expiry should.
pub(crate) const FEW_UNITS: usize = 4;

/// About how much memory a unit takes.
pub(crate) fn weight(unit: &Unit) -> usize {
    frame_weight(unit) + unit.content_bytes()
}

/// Which parts of a unit a change may touch.
#[derive(Clone, Copy)]
pub(crate) enum Changing<'a> {
    Any,
    One(&'a [u8]),
    Listed(&'a [Part]),
}

/// The same, but without the names and payloads of the parts that stay. A document may have thousands, and they cancel
/// out of a difference.
fn weight_of_change(unit: &Unit, changing: Changing) -> usize {
    let of_part = |part: &Part| {
        let payloads = part.versions.iter().map(|version| version.payload.len());
        payloads.reduce(|sum, bytes| sum + bytes).map_or(0, |sum| sum + part.name.len())
    };
    let content_bytes = match changing {
        _ if unit.parts.is_empty() => return 0,
        Changing::One(name) => unit.find(name).map_or(0, |index| of_part(&unit.parts[index])),
        Changing::Listed(parts) => unit.parts_like(parts).map(of_part).sum(),
        Changing::Any => return weight(unit),
    };
    frame_weight(unit) + unit.name.len() + content_bytes
}

fn frame_weight(unit: &Unit) -> usize {
    frames_weight(1, unit.parts.len())
}

/// The memory of so many units with so many parts in all, but for their names and payloads.
pub(crate) fn frames_weight(units: usize, parts: usize) -> usize {
    units * (size_of::<Unit>() + ALLOCATION_BYTES) + parts.saturating_sub(units) * size_of::<Part>()
}

impl Backing {
    /// Whether a key with so many units, which take this much memory, needs a row for each.
    pub fn outgrows_row(&self, units: usize, bytes: usize) -> bool {
        units > self.units_per_row_max || (units > FEW_UNITS && bytes > self.shared_row_bytes_max)
    }
}

enum Body {
    /// A small key, which is one row.
    Whole(Units),
    /// A large key, of which only some units may be here.
    Split(Box<Overlay>),
}

/// All that a key held before it was cleared.
pub(crate) struct Taken {
    body: Body,
    unit_bytes: usize,
}

impl Taken {
    /// Frees its units, if they were one row. It cannot be put back after this.
    pub fn free_row(&mut self) {
        if let Body::Whole(units) = &mut self.body {
            *units = Units::new();
        }
    }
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
    /// The units of a large key that were all removed since its last batch. Their rows and memory are yet to go.
    cleared: Option<Box<Overlay>>,
    payloads: Fingerprints,
    /// Whether payloads of its one row may be unread or squeezed. Only merges work on it then, since they go by dots.
    is_raw: bool,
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
            cleared: None,
            payloads: Fingerprints::default(),
            is_raw: false,
            unit_bytes: 0,
            dirtied_bytes: 0,
            usage: Usage::default(),
        }
    }

    /// Reads what the store has of a key that was taken for absent.
    pub fn load(&mut self, backing: &Backing) -> Result<(), StorageError> {
        self.load_raw(backing).and_then(|()| self.complete(backing))
    }

    /// The same, for a merge.
    pub fn load_raw(&mut self, backing: &Backing) -> Result<(), StorageError> {
        let head = backing.store.get(Table::Items, &row_key::head(self.position, &self.key))?;
        head.map_or(Ok(()), |head| self.take_head(backing, &head))
    }

    /// The same, given the store's head row.
    pub fn take_head(&mut self, backing: &Backing, head: &[u8]) -> Result<(), StorageError> {
        match backing.codec.decode_head(head)? {
            Head::Whole(decoded) => {
                self.unit_bytes = decoded.units.iter().map(weight).sum();
                let is_squeezed = |unit: &Unit| unit.all_versions().any(Version::is_squeezed);
                self.is_raw = !decoded.apart.is_empty() || decoded.units.iter().any(is_squeezed);
                (self.payloads, self.body) = (decoded.fingerprints(), Body::Whole(decoded.units));
            }
            Head::Split { units } => {
                let owner = Owner { backing, position: self.position, key: &self.key };
                self.body = Body::Split(Box::new(Overlay::over_store(&owner, units)?));
            }
        }
        Ok(())
    }

    /// The same, from the bundle that has it.
    pub fn take_from(&mut self, backing: &Backing, bundle: &Bundle) -> Result<(), StorageError> {
        let head = row_key::head(self.position, &self.key);
        bundle.head(&head).map_or(Ok(()), |row| self.take_head(backing, row))?;
        self.lsn = bundle.lsn;
        let Body::Whole(units) = &mut self.body else { unreachable!("a bundle has only small keys") };
        for_each_unread(&self.payloads, units, |stored, version| {
            bundle.payload(&stored.place.row_key(&head)).inspect(|own| version.clone_from(own));
            Ok(())
        })?;
        self.unit_bytes = units.iter().map(weight).sum();
        Ok(())
    }

    /// Makes it fit for commands.
    #[inline]
    pub fn complete(&mut self, backing: &Backing) -> Result<(), StorageError> {
        if self.is_raw { self.complete_from(&*backing.store) } else { Ok(()) }
    }

    /// The same with these rows. After a failure it has some more of its payloads at most.
    pub fn complete_from(&mut self, rows: &dyn Rows) -> Result<(), StorageError> {
        let (true, Body::Whole(units)) = (self.is_raw, &mut self.body) else { return Ok(()) };
        let read = read_unread(rows, (self.position, &self.key), &self.payloads, units);
        read.is_ok().then(|| units.iter_mut().for_each(Unit::expand));
        (self.unit_bytes, self.is_raw) = (units.iter().map(weight).sum(), read.is_err());
        read
    }

    /// The same if a payload that is unread or squeezed is needed. `needs` is given all units, and its unit and part.
    pub fn complete_for(
        &mut self,
        backing: &Backing,
        needs: impl Fn(&[Unit], &Unit, &Part) -> bool,
    ) -> Result<(), StorageError> {
        let (true, Body::Whole(units)) = (self.is_raw, &self.body) else { return Ok(()) };
        let is_raw = |unit: &Unit, part: &Part, version: &Version| {
            version.is_squeezed() || self.payloads.iter().any(|it| it.is_unread(&unit.name, &part.name, version))
        };
        let mut parts = units.iter().flat_map(|unit| unit.parts.iter().map(move |part| (unit, part)));
        let is_needed =
            parts.any(|(unit, part)| part.versions.iter().any(|it| is_raw(unit, part, it)) && needs(units, unit, part));
        if is_needed { self.complete(backing) } else { Ok(()) }
    }

    /// The most that [`Self::complete`] would read.
    #[inline]
    pub fn unread_bytes(&self) -> usize {
        if self.is_raw { self.payloads.iter().map(|stored| stored.bytes).sum() } else { 0 }
    }

    /// The row keys of the payloads that [`Self::complete`] would read.
    pub fn unread_rows(&self) -> Vec<Vec<u8>> {
        let (true, Body::Whole(units)) = (self.is_raw, &self.body) else { return Vec::new() };
        let is_unread = |stored: &&Fingerprint| {
            let mut parts = units.iter().flat_map(|unit| unit.parts.iter().map(move |part| (unit, part)));
            parts.any(|(unit, part)| part.versions.iter().any(|it| stored.is_unread(&unit.name, &part.name, it)))
        };
        let head = row_key::head(self.position, &self.key);
        self.payloads.iter().filter(is_unread).map(|stored| stored.place.row_key(&head)).collect()
    }

    /// Reads the payloads that copies of its units lack, so that they can be logged.
    pub fn read_into(&self, backing: &Backing, copies: &mut [Unit]) -> Result<(), StorageError> {
        read_unread(&*backing.store, (self.position, &self.key), &self.payloads, copies)
    }

    /// Must follow a merge. A payload that has moved within the row is written again, and so must be read.
    pub fn end_merge(&mut self, backing: &Backing) -> Result<(), StorageError> {
        match &self.body {
            Body::Whole(units) if self.is_raw && !backing.codec.are_in_place(units, &self.payloads) => {
                probe!("a merge moved a payload that it had not read");
                self.complete(backing)
            }
            _ => Ok(()),
        }
    }

    /// Changes a unit by a listing whose payloads may be squeezed. They stay so unless something here reads them.
    pub fn merge_unit<R>(
        &mut self,
        backing: &Backing,
        epoch: Epoch,
        (listed, changing): (&Unit, Changing),
        change: impl FnOnce(&mut Unit) -> R,
    ) -> Result<R, StorageError> {
        let is_squeezed = listed.all_versions().any(Version::is_squeezed);
        let expands = is_squeezed && (self.memo.is_some() || self.is_split());
        self.is_raw |= is_squeezed && !expands;
        self.change_parts(backing, epoch, (&listed.name, changing), |unit| {
            let result = change(unit);
            expands.then(|| unit.expand());
            result
        })
    }

    pub fn memory_bytes(&self) -> usize {
        let units = match &self.body {
            // The first unit lies inside the entry.
            Body::Whole(_) => self.unit_bytes.saturating_sub(size_of::<Unit>()),
            Body::Split(overlay) => overlay.memory_bytes(),
        };
        size_of::<Self>()
            + size_of::<Position>()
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

    /// The number of parts in its one row, unless it is split.
    pub fn row_part_count(&self) -> usize {
        if let Body::Whole(units) = &self.body { units.iter().map(|unit| unit.parts.len()).sum() } else { 0 }
    }

    /// The number of parts in its one row, or else of its rows.
    pub fn size(&self) -> usize {
        if let Body::Split(overlay) = &self.body { overlay.unit_count() as usize } else { self.row_part_count() }
    }

    /// The memory of its one row, unless it is split.
    pub fn row_bytes(&self) -> usize {
        self.unit_bytes
    }

    pub fn is_split(&self) -> bool {
        matches!(self.body, Body::Split(_))
    }

    /// Whether [`Entry::unit`] would ask the store.
    pub fn needs_store(&self, backing: &Backing, name: &[u8]) -> bool {
        let owner = Owner { backing, position: self.position, key: &self.key };
        matches!(&self.body, Body::Split(overlay) if overlay.needs_store(&owner, name))
    }

    /// Caches those of the units that still hold, now that the store has this epoch.
    pub fn take_units(&mut self, backing: &Backing, stored: Epoch, units: StoredUnits) {
        if let Body::Split(overlay) = &mut self.body
            && units.stored_in == stored
        {
            probe!("a large key's units are read in one pass");
            overlay.take_slots(&Owner { backing, position: self.position, key: &self.key }, units.slots);
        }
    }

    /// Brings these units of a large key into the processor's cache. No name is taken for a small key.
    pub fn prefetch(&self, names: impl Iterator<Item = Blob>) {
        if let Body::Split(overlay) = &self.body {
            overlay.prefetch(names);
        }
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
    pub fn for_each_recent_unit(&self, backing: &Backing, visit: impl FnMut(&Unit)) {
        match &self.body {
            Body::Whole(units) => units.iter().for_each(visit),
            Body::Split(overlay) => {
                overlay.for_each_recent_unit(&Owner { backing, position: self.position, key: &self.key }, visit);
            }
        }
    }

    /// Lets a large key put away the units that have just changed. None may have a pending dot.
    #[inline]
    pub fn settle(&mut self, backing: &Backing) {
        if let Body::Split(overlay) = &mut self.body {
            overlay.settle(&Owner { backing, position: self.position, key: &self.key });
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
        self.change_parts(backing, epoch, (name, Changing::Any), change)
    }

    /// The same, and quicker if the parts that change are named.
    pub fn change_parts<R>(
        &mut self,
        backing: &Backing,
        epoch: Epoch,
        (name, changing): (&[u8], Changing),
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
                let had_index = overlay.index.is_some();
                let result = overlay.change(&owner, epoch, name, &mut self.dirtied_bytes, change);
                // What suited a small key would go on growing with it.
                self.memo.take_if(|_| !had_index && overlay.index.is_some());
                return result;
            }
        };
        let found = find(units, name);
        let before_bytes = found.map_or(0, |index| weight_of_change(&units[index], changing));
        let index = found.unwrap_or_else(|index| {
            units.insert(index, Unit::named(name.into()));
            index
        });
        let result = change(&mut units[index]);
        let after_bytes = weight_of_change(&units[index], changing);
        if units[index].parts.is_empty() {
            units.remove(index);
        }
        self.unit_bytes = self.unit_bytes + after_bytes - before_bytes;
        self.dirtied_bytes += if was_written { self.unit_bytes } else { after_bytes.saturating_sub(before_bytes) };
        if backing.outgrows_row(units.len(), self.unit_bytes) {
            probe!("a key is split into rows");
            if take(&mut self.is_raw) {
                read_unread(&*backing.store, (self.position, &self.key), &self.payloads, units)?;
                units.iter_mut().for_each(Unit::expand);
            }
            self.body = Body::Split(Box::new(Overlay::of_new_units(backing, take(units), epoch)?));
            self.unit_bytes = 0;
        }
        Ok(result)
    }

    /// Removes every unit without reading any. They must be discarded or put back before the key is unlocked.
    pub fn take_content(&mut self, epoch: Epoch) -> Taken {
        self.mark_changed(epoch);
        self.memo = None;
        Taken { body: replace(&mut self.body, Body::Whole(Units::new())), unit_bytes: take(&mut self.unit_bytes) }
    }

    /// Has the next batch delete the rows of this content.
    pub fn discard(&mut self, content: Taken) {
        if let Body::Split(overlay) = content.body {
            self.cleared = Some(overlay);
        }
    }

    pub fn put_content_back(&mut self, content: Taken) {
        (self.body, self.unit_bytes) = (content.body, content.unit_bytes);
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
                let content = self.take_content(epoch);
                self.discard(content);
            } else {
                probe!("a key is replaced in part");
                let mut names = Vec::new();
                self.scan_within(backing, span, |unit| names.push(unit.name.clone()))?;
                names.iter().try_for_each(|name| self.change(backing, epoch, name, |unit| unit.parts.clear()))?;
            }
        }
        delta.units.iter().try_for_each(|listed| self.set_parts(backing, epoch, listed))
    }

    /// Takes on the state of the listed parts.
    pub fn set_parts(&mut self, backing: &Backing, epoch: Epoch, listed: &Unit) -> Result<(), StorageError> {
        self.merge_unit(backing, epoch, (listed, Changing::Listed(&listed.parts)), |unit| {
            unit.set_all(listed.parts.iter().cloned());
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

    /// Adds to the batch all that has changed since the last call, but for what it returns.
    pub fn write(&mut self, backing: &Backing, batch: &mut Batch) -> Option<CutOrder> {
        self.unwritten = false;
        if let Some(overlay) = self.cleared.take() {
            batch.clear_items(row_key::units_from(self.position, &self.key, &[]));
            batch.free_later(overlay);
        }
        let (head, order) = match &mut self.body {
            Body::Whole(units) if units.is_empty() => (Content::Nothing, None),
            Body::Whole(units) => (Content::Whole(units), None),
            Body::Split(overlay) => overlay.write(&Owner { backing, position: self.position, key: &self.key }, batch),
        };
        backing.codec.write(&row_key::head(self.position, &self.key), &head, &mut self.payloads, batch);
        order
    }

    /// Gives up some of a large key's memory.
    pub fn shed(&mut self, backing: &Backing, stored: Epoch, pressure: Pressure) {
        if let Body::Split(overlay) = &mut self.body {
            overlay.shed(&Owner { backing, position: self.position, key: &self.key }, stored, pressure);
        }
    }

    pub fn index(&self) -> Option<&StoredIndex> {
        if let Body::Split(overlay) = &self.body { overlay.index.as_deref() } else { None }
    }

    /// Takes note that pending dots have become this one.
    pub fn note_writer(&mut self, dot: Dot) {
        if let Body::Split(overlay) = &mut self.body {
            overlay.index.iter_mut().for_each(|index| index.note_writer(dot));
        }
    }

    /// Gives a large key an index, if it has none. The next batch has it.
    pub fn ensure_index(&mut self, backing: &Backing, epoch: Epoch) -> Result<(), StorageError> {
        if let Body::Split(overlay) = &mut self.body
            && overlay.ensure_index(&Owner { backing, position: self.position, key: &self.key }, epoch)?
        {
            self.mark_changed(epoch);
        }
        Ok(())
    }

    /// How many of the index's entries sort before these bytes.
    pub fn rank(&mut self, backing: &Backing, entry: &[u8]) -> Result<usize, StorageError> {
        self.with_order(backing, |order, owner| order.rank(owner, entry))
    }

    /// Visits the index's entries with these ranks.
    pub fn entries(
        &mut self,
        backing: &Backing,
        ranks: Range<usize>,
        visit: &mut dyn FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        self.with_order(backing, |order, owner| order.visit(owner, ranks, visit))
    }

    fn with_order<R: Default>(
        &mut self,
        backing: &Backing,
        work: impl FnOnce(&mut Order, &Owner) -> Result<R, StorageError>,
    ) -> Result<R, StorageError> {
        let Body::Split(overlay) = &mut self.body else { return Ok(R::default()) };
        let owner = Owner { backing, position: self.position, key: &self.key };
        overlay.index.as_mut().map_or(Ok(R::default()), |index| index.with_order(&owner, |order| work(order, &owner)))
    }
}

/// Reads the unread payloads among some units of a key that is stored as one row.
fn read_unread(
    rows: &dyn Rows,
    (position, key): (Position, &[u8]),
    stored: &[Fingerprint],
    units: &mut [Unit],
) -> Result<(), StorageError> {
    for_each_unread(stored, units, |stored, version| {
        let row = stored.place.row_key(&row_key::head(position, key));
        let mut read = version.clone();
        fill(&mut read, stored.bytes, rows.get(Table::Payloads, &row)?).map(|()| *version = read)
    })
}

/// Visits the versions whose payloads are unread, each with what the store has of it.
fn for_each_unread(
    stored: &[Fingerprint],
    units: &mut [Unit],
    mut visit: impl FnMut(&Fingerprint, &mut Version) -> Result<(), StorageError>,
) -> Result<(), StorageError> {
    for Unit { name: unit, parts } in units.iter_mut().filter(|_| !stored.is_empty()) {
        for Part { name: part, versions } in parts {
            for version in versions {
                if let Some(stored) = stored.iter().find(|it| it.is_unread(unit, part, version)) {
                    visit(stored, version)?;
                }
            }
        }
    }
    Ok(())
}

fn find(units: &[Unit], name: &[u8]) -> Result<usize, usize> {
    units.binary_search_by(|unit| (*unit.name).cmp(name))
}
