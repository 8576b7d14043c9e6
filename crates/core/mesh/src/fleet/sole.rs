//! Writes that one cell alone has among the homes, whoever made them. Retiring that cell would lose them.
//!
//! Steady writes are always in flight, so only those count that have waited from one reading to the next.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Knowledge};
use cellmesh_map::{Member, Range, Version};

use super::Surroundings;

#[derive(Default)]
pub(super) struct SoleWrites {
    /// What each cell has confirmed, and the version that announced that disk. A core cell's stays when its link ends.
    confirmed: BTreeMap<CellId, (Version, Knowledge)>,
    /// What this home lacked of each linked field cell at the last reading, and whether it lacked any of the one before.
    holders: BTreeMap<CellId, (Knowledge, bool)>,
    /// Whether this core cell has writes that no other home has confirmed.
    pub are_here: bool,
}

impl SoleWrites {
    pub fn note_confirmed(&mut self, cell: &CellId, theirs: &Knowledge, around: &Surroundings) {
        if let Some(announced) = around.announced(cell) {
            self.confirmed.insert(cell.clone(), (announced, theirs.clone()));
        }
    }

    /// Whether the linked field cell has writes that this home lacks.
    pub fn are_at(&self, holder: &CellId) -> bool {
        self.holders.get(holder).is_some_and(|(_, is_lacked)| *is_lacked)
    }

    /// Whether the next reading may differ though no disk has changed since the last.
    pub fn needs_reading(&self) -> bool {
        self.are_here || self.holders.values().any(|(lacked, was_lacked)| *was_lacked || !lacked.is_empty())
    }

    /// `earlier` is what this disk had at the last reading. Returns whether any answer has changed.
    pub fn take_reading(&mut self, earlier: &Knowledge, around: &Surroundings) -> bool {
        let is_core = |cell: &CellId| around.map.cell(cell).is_some_and(|cell| cell.is_core());
        self.confirmed.retain(|cell, (announced, _)| {
            let is_same_disk = around.map.cell(cell).is_some_and(|cell| cell.announced == *announced);
            is_same_disk && (is_core(cell) || around.peers.contains_key(cell))
        });
        let mut holders = BTreeMap::new();
        for (holder, (_, theirs)) in self.confirmed.iter().filter(|(cell, _)| !is_core(cell)) {
            let is_shared = |range: &&Range| around.is_home_of(range) && range.member(holder).is_some();
            let shared = |known: &Knowledge| {
                let lacked = around.known.lacks(known);
                known.over(&Vec::from_iter(around.map.ranges_over(&lacked).filter(is_shared).map(Range::span)))
            };
            let is_lacked = self.holders.get(holder).is_some_and(|(earlier, _)| !shared(earlier).is_empty());
            holders.insert(holder.clone(), (shared(theirs), is_lacked));
        }
        let are_here = around.map.ranges_of(around.own.name()).any(|(range, _)| self.is_alone(range, earlier, around));
        let has_changed = are_here != self.are_here
            || holders.iter().any(|(holder, (_, is_lacked))| *is_lacked != self.are_at(holder));
        (self.holders, self.are_here) = (holders, are_here);
        has_changed
    }

    /// The map itself refuses to retire a range's only home.
    fn is_alone(&self, range: &Range, known: &Knowledge, around: &Surroundings) -> bool {
        let is_other_home = |member: &&Member| member.is_staying_home() && member.cell != *around.own.name();
        let (mut homes, known) = (range.members().iter().filter(is_other_home).peekable(), known.within(&range.span()));
        let has_all =
            |home: &Member| self.confirmed.get(&home.cell).is_some_and(|(_, theirs)| theirs.covers_all(&known));
        homes.peek().is_some() && !known.is_empty() && !homes.any(has_all)
    }
}
