//! Applies one change to the map. The result depends on nothing else, so every voter gets the same.

use std::sync::Arc;

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{CellId, HASH_SLOTS, Tier};

use crate::{Cell, Change, Map, Refusal, Step, Version};

impl Map {
    /// Applies the change, and returns the version from which the map has it.
    ///
    /// A change that is refused, or that has nothing left to do, leaves the map and its version as they were.
    pub fn apply(&mut self, change: &Change) -> Result<Version, Refusal> {
        let mut next = self.clone();
        next.version += 1;
        next.edit(change)?;
        if !next.diff_since(self.version).is_empty() {
            *self = next;
        }
        Ok(self.version)
    }

    fn edit(&mut self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::Once { token, change } => self.once(*token, change)?,
            Change::Split { slot, at } => self.split(*slot, *at)?,
            Change::Move { slot, from, to } => {
                let start = self.change_homes(*slot, Some(from), Some(to))?;
                self.slot_mut(start).moved_by_hand = self.version;
            }
            Change::Widen(slot, to) => drop(self.change_homes(*slot, None, Some(to))?),
            Change::Narrow(slot, from) => drop(self.change_homes(*slot, Some(from), None)?),
            Change::Unite(slot) => self.unite(*slot)?,
            Change::Rebalance(step) => self.rebalance(step)?,
            Change::Filled(cell) => {
                self.known_cell(cell)?;
                self.cell_mut(cell).is_new = false;
            }
            Change::Pin(hash_slots) => {
                for hash_slot in hash_slots {
                    Arc::make_mut(&mut self.pins).entry(hash_slot % HASH_SLOTS).or_insert(self.version);
                }
            }
            Change::Join(position) => {
                self.edit(&Change::Pin(vec![position.hash_slot()]))?;
                self.join(position.tag_range().into());
            }
            Change::Hold(cell, stretch) => self.hold(cell, *stretch)?,
            Change::Release(cell, stretch) => self.release(cell, *stretch)?,
            Change::Drain(cell) => self.drain(cell)?,
            Change::Retire(cell) | Change::RetireByForce(cell) => self.retire(cell)?,
            Change::Enrol(cell) if self.lacks_voter(cell) => self.policy_mut().voters.push(cell.clone()),
            Change::Enrol(_) => {}
            Change::Reseat { from, to } => self.reseat(from, to),
            Change::RetireAmong(cell, others) => {
                if let Some(other) = others.iter().find(|other| self.cell(other).is_some_and(|it| it.is_retired())) {
                    return Err(Refusal::RetiredMeanwhile(other.clone()));
                }
                self.retire(cell)?;
            }
            Change::Admit(cell) => self.admit_and_list(cell)?,
            Change::RecoverAt { slot, heir, gone } => self.recover_at(*slot, heir, gone)?,
            Change::Recover(slot) => self.recover(*slot)?,
            Change::Priority(stretch, priority) => self.set_priority(*stretch, *priority),
            Change::Balance(on) => self.policy_mut().balancing = *on,
            Change::Outlive(seen) => self.outlive(*seen),
            Change::Each(changes) => {
                for change in changes {
                    let mut tried = self.clone();
                    if tried.edit(change).is_ok() {
                        *self = tried;
                    }
                }
            }
            Change::Announce { spec, disk, replaces } => self.announce(spec, *disk, *replaces)?,
            Change::Activate(cell, claims) => self.activate(cell, claims),
            Change::Rejoin(cell, claims) => self.rejoin(cell, claims),
            Change::Remove(cell, claims) => self.remove(cell, claims),
            Change::Collect(home, steps) => self.step_rounds(home, steps),
            Change::Restored(cell, claims) => self.note_restored(cell, claims),
            Change::AwaitFieldCells => self.await_field_cells(),
            Change::EditSettings { seen, edits } => {
                let finished_before = self.settings().finished_protocol();
                self.edit_settings(seen, edits)?;
                if finished_before < Some(V8) && self.settings().finished_protocol() >= Some(V8) {
                    self.keep_earlier_retirements();
                }
            }
            Change::EditMapSettings { seen, .. } if *seen != self.settings_stamp() => {
                return Err(Refusal::Overtaken(self.settings()));
            }
            Change::EditMapSettings { edits, .. } => {
                self.edit(&Change::EditSettings { seen: self.settings(), edits: edits.clone() })?;
            }
            Change::RecallSettings(settings) => self.join_settings(settings),
            Change::JoinRanges(claims) => self.join_ranges(claims),
            Change::Heard(cells) => self.note_heard(cells),
            Change::Relist(cell, claims) => self.relist(cell, claims)?,
        }
        Ok(())
    }

    /// A plan is void once the slots or the pins that it saw have changed, so a second copy of it has no effect.
    fn rebalance(&mut self, step: &Step) -> Result<(), Refusal> {
        let splits_pinned_tag = |change: &Change| matches!(change, Change::Split { at, .. } if self.is_pinned(at.hash_slot()) && at.tag_range().start() != at);
        let is_outdated = self.slots().any(|slot| slot.changed > step.version)
            || self.last_step().is_some_and(|(version, _)| *version > step.version);
        if !self.is_balancing() || is_outdated || step.changes.iter().any(splits_pinned_tag) {
            return Ok(());
        }
        for change in &step.changes {
            self.take_step(change)?;
        }
        self.policy_mut().last_step = Some((self.version, step.reason.clone()));
        Ok(())
    }

    /// Makes one of the balancer's changes, whose moves do not count as an operator's.
    pub(crate) fn take_step(&mut self, change: &Change) -> Result<(), Refusal> {
        match change {
            Change::Move { slot, from, to } => self.change_homes(*slot, Some(from), Some(to)).map(drop),
            change => self.edit(change),
        }
    }

    fn once(&mut self, token: u64, change: &Change) -> Result<(), Refusal> {
        if !self.has_token(token) {
            self.edit(change)?;
            self.remember_token(token, self.version);
        }
        Ok(())
    }

    pub(crate) fn known_cell(&self, name: &CellId) -> Result<&Cell, Refusal> {
        self.cell(name).ok_or_else(|| Refusal::NoSuchCell(name.clone()))
    }

    pub(crate) fn unretired_cell(&self, name: &CellId) -> Result<&Cell, Refusal> {
        Some(self.known_cell(name)?).filter(|cell| !cell.is_retired()).ok_or_else(|| Refusal::Retired(name.clone()))
    }

    pub(crate) fn cell_of_tier(&self, name: &CellId, needed: Tier) -> Result<&Cell, Refusal> {
        let cell = self.unretired_cell(name)?;
        if cell.spec.tier == needed { Ok(cell) } else { Err(Refusal::WrongTier { cell: name.clone(), needed }) }
    }
}
