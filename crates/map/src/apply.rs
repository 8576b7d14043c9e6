//! Applies one change to the map. The result depends on nothing else, so every voter gets the same.

use crate::{Cell, Change, Map, Refusal, Version};
use cellmesh_crdt::{CellId, Tier};

/// How many tokens the map remembers. A proposal is retried for seconds, and these take minutes to make.
const TOKENS_MAX: usize = 1024;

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
            Change::Move { slot, from, to } => self.move_home(*slot, from, to)?,
            Change::Hold(cell, stretch) => self.hold(cell, *stretch)?,
            Change::Release(cell, stretch) => self.release(cell, *stretch)?,
            Change::Drain(cell) => self.drain(cell)?,
            Change::Retire(cell) => self.retire(cell)?,
            Change::Admit(cell) => self.admit(cell)?,
            Change::Recover(slot) => self.recover(*slot)?,
            Change::Priority(stretch, 0) => self.policy_mut().priorities.remove(stretch.span()),
            Change::Priority(stretch, priority) => self.policy_mut().priorities.insert(stretch.span(), *priority),
            Change::Balance(on) => self.policy_mut().balancing = *on,
            Change::Announce { spec, disk, replaces } => self.announce(spec, *disk, *replaces)?,
            Change::Activate(cell, claims) => self.activate(cell, claims),
            Change::Remove(cell, claims) => self.remove(cell, claims),
            Change::Relist(cell, claims) => self.relist(cell, claims)?,
        }
        Ok(())
    }

    fn once(&mut self, token: u64, change: &Change) -> Result<(), Refusal> {
        if self.tokens.iter().all(|(seen, _)| *seen != token) {
            self.edit(change)?;
            self.remember_token(token, self.version);
        }
        Ok(())
    }

    pub(crate) fn remember_token(&mut self, token: u64, version: Version) {
        if self.tokens.len() >= TOKENS_MAX {
            self.tokens.pop_front();
        }
        self.tokens.push_back((token, version));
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
