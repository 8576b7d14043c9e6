//! How a command meets the [seals](crate::finals) of its key: it makes them, ends them, or clears what lost to them.

use cellmesh_crdt::{Blob, Key, probe};

use super::Entry;
use crate::finals::{self, KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT};
use crate::kind::{Kind, Tags, for_each_unit};
use crate::memory_key::MemoryKey;
use crate::{index, number, parked, removal, value};

const STOCK_UNIT: &[u8] = &[Kind::Stock.tag()];

/// What a command sees in place of a sealed key.
pub(super) struct Veil {
    /// It has only what deleted stock has left.
    pub(super) blank: MemoryKey,
    /// Those of the key behind it.
    tags: Tags,
}

impl Entry<'_> {
    /// Hides the key if it has a seal. Stock never loses to one, and hides the other types by itself.
    #[cold]
    pub(super) fn draw_veil(&mut self) {
        if finals::is_key_sealed(&mut self.key.under) && !self.is_stock() {
            let mut blank = MemoryKey::beside(&mut self.key.under);
            blank.surroundings.seen = self.key.under.seen();
            self.key.under.unit(STOCK_UNIT).into_iter().for_each(|unit| blank.replace_unit(unit.clone()));
            self.veil = Some(Box::new(Veil { blank, tags: std::mem::take(&mut self.tags) }));
        }
    }

    /// Whether a seal hides the whole key.
    pub(crate) fn is_veiled(&self) -> bool {
        self.veil.is_some()
    }

    /// It asks the stored key, since an erasure or a deadline would hide the seal along with the rest.
    pub(crate) fn is_member_sealed(&mut self, unit_name: &[u8]) -> bool {
        self.has_seals
            && Kind::named(unit_name).is_some_and(Kind::can_be_sealed)
            && self.key.under.under.unit(unit_name).is_some_and(finals::is_sealed)
    }

    /// Shows what the key's seal hides, and says whether there was one.
    pub(crate) fn lift_veil(&mut self) -> bool {
        self.veil.take().map(|veil| self.tags = veil.tags).is_some()
    }

    pub(super) fn behind_veil<T>(&mut self, work: impl FnOnce(&mut Self) -> T) -> T {
        let was_veiled = self.lift_veil();
        let result = work(self);
        if was_veiled {
            self.draw_veil();
        }
        result
    }

    /// Whether the key has values that a seal hides.
    pub(crate) fn has_losers(&mut self) -> bool {
        if self.is_veiled() {
            return self.behind_veil(|entry| entry.exists() || entry.has_lost_edits() || entry.has_losers());
        }
        self.has_seals && self.key.under.unit(SEALED_MEMBERS_UNIT).is_some() && {
            let closings = self.closings.clone();
            let names = finals::occupied_sealed_members(self.key.under.under);
            // Some may have expired, or been erased.
            names.iter().any(|name| self.unit(name).is_some_and(|unit| finals::has_losers(unit, &closings)))
        }
    }

    /// `MESH FINAL DEL`. Says whether the key existed.
    pub(crate) fn delete_finally(&mut self) -> bool {
        let was_veiled = self.lift_veil();
        let payload = finals::next_payload(&mut self.key.under, KEY_SEAL_UNIT);
        // The new seal stands for those that it has seen. Without them, a large key can be cleared at once.
        finals::unseal(&mut self.key.under, KEY_SEAL_UNIT);
        let existed = if was_veiled { self.delete() } else { parked::delete_shown(self) };
        self.seal(KEY_SEAL_UNIT, payload);
        self.draw_veil();
        existed && !was_veiled
    }

    /// `MESH FINAL` of a member. Says whether it showed.
    pub(crate) fn remove_finally(&mut self, unit_name: &[u8]) -> bool {
        let was_there = self.remove_unit(unit_name);
        let payload = finals::next_payload(&mut self.key.under, unit_name);
        self.seal(unit_name, payload);
        was_there
    }

    fn seal(&mut self, unit_name: &[u8], payload: Blob) {
        finals::seal(&mut self.key.under, unit_name, payload);
        self.note_change_of(unit_name);
        self.tags.add(SEALED_MEMBERS_UNIT);
        self.has_seals = true;
    }

    /// Removes what has lost at a place that does not show.
    #[cold]
    pub(super) fn clear_losers(&mut self, unit_name: &[u8]) {
        let is_veiled = self.is_veiled();
        self.behind_veil(|entry| {
            let is_hidden = |unit: &_| (is_veiled || finals::is_sealed(unit)) && index::is_occupied(unit);
            if entry.unit(unit_name).is_some_and(is_hidden) {
                entry.remove_unclaimed(unit_name);
                finals::forget_listing(&mut entry.key.under, KEY_SEAL_UNIT);
            }
        });
    }

    /// Removes a unit by a write that falls under no deadline, and so moves none of its cell's earlier writes under one.
    pub(crate) fn remove_unclaimed(&mut self, unit_name: &[u8]) {
        self.begin_write();
        removal::remove_unit(&mut self.key.under, unit_name);
        self.note_change_of(unit_name);
    }

    /// Ends the seals over a unit that is about to get a value.
    #[inline]
    pub(crate) fn make_room_in(&mut self, unit_name: &[u8]) {
        if self.has_seals {
            self.end_seals_over(unit_name);
        }
    }

    /// The same before a part is written.
    #[cold]
    pub(super) fn make_room_for_part(&mut self, unit_name: &[u8], part: &[u8]) {
        if self.is_veiled() || *part == *value::ASSIGNMENT || number::is_run_name(part) {
            self.end_seals_over(unit_name);
        }
    }

    #[cold]
    fn end_seals_over(&mut self, unit_name: &[u8]) {
        match Kind::named(unit_name) {
            // Stock that shows is moved about by the cells themselves, which ends nothing.
            Some(Kind::Stock) if self.is_veiled() => self.end_seal_for_stock(),
            _ => self.end_key_seal(),
        }
        let closings = self.closings.clone();
        if self.is_member_sealed(unit_name) {
            probe!("a write ends a member's seal");
            finals::unseal(&mut self.key.under, unit_name);
            if self.key.under.unit(unit_name).is_some_and(|unit| value::is_held(unit, &closings)) {
                removal::remove_unit(&mut self.key.under, unit_name);
            }
            self.note_change_of(unit_name);
        }
    }

    /// Ends the seal of a key that is about to get a value.
    #[inline]
    pub(crate) fn end_key_seal(&mut self) {
        if self.lift_veil() {
            probe!("a write ends a key's seal");
            finals::unseal(&mut self.key.under, KEY_SEAL_UNIT);
            self.note_change_of(KEY_SEAL_UNIT);
            self.delete();
        }
    }

    /// The same for stock, which must stay. If the losers are too many for one write, it is left to hide them.
    pub(crate) fn end_seal_for_stock(&mut self) {
        if !self.has_seals || !finals::is_key_sealed(&mut self.key.under) {
            return;
        }
        self.lift_veil();
        finals::unseal(&mut self.key.under, KEY_SEAL_UNIT);
        self.note_change_of(KEY_SEAL_UNIT);
        let (mut losers, mut bytes) = (Vec::new(), 0);
        if self.key.under.under.index().is_none() {
            for_each_unit(&mut self.key.under, b"", |unit| {
                if *unit.name != *STOCK_UNIT && index::is_occupied(unit) {
                    losers.push(unit.name.clone());
                    bytes += unit.name.len();
                }
            });
        }
        if self.key.under.has_room_to_delete(losers.len(), bytes) {
            for name in &losers {
                removal::remove_unit(&mut self.key.under, name);
                self.note_change_of(name);
            }
        }
    }

    fn note_change_of(&mut self, unit_name: &[u8]) {
        self.survivors.iter_mut().for_each(|survivors| survivors.note_change(unit_name));
    }
}
