//! Shuts out retired cells, without shutting out the news that one was admitted again.
//!
//! A cell with an old map may know the only core cell that is left as retired. So one that reaches no voter hears
//! the retired core cells out: it links to each just long enough to take a later map, if there is one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, probe};

use crate::Mesh;

#[derive(Default)]
pub(crate) struct Retired {
    /// The retired core cells that may have a link now.
    pub hearing: BTreeSet<CellId>,
    /// When each may have its next one.
    again_at: BTreeMap<CellId, Duration>,
}

impl Mesh {
    /// The retired cells that may have a link for now, as of the last poll.
    pub fn hearing(&self) -> &BTreeSet<CellId> {
        &self.retired.hearing
    }

    /// Ends the links to retired cells that have had their say, and chooses those that may have it next.
    pub(crate) fn review_retired(&mut self) {
        let Some(map) = self.map().cloned() else { return };
        // The only voter has no other to wait for, and may be a restored copy of one that has since been retired.
        let is_only_voter = map.voters() == [self.name().clone()];
        let patience = if is_only_voter { Duration::ZERO } else { self.config.reach_patience };
        let period = self.config.hearing_period;
        let heard = std::mem::take(&mut self.retired.hearing);
        self.retired.again_at.retain(|cell, _| map.cell(cell).is_some_and(|cell| cell.is_retired()));
        for cell in map.cells().filter(|cell| cell.is_retired()) {
            let name = cell.name();
            if let Some(peer) = self.peers.get(name) {
                // An earlier map may be of a lost history, which its cell finds out only by taking this one.
                let may_be_lost =
                    self.is_core() && cell.is_core() && peer.map.is_some_and(|it| Some(it) != self.notebook.stamp);
                let has_nothing_new = peer.disk.is_some() && peer.version() <= map.version() && !may_be_lost;
                let deadline = peer.linked_at + period;
                if heard.contains(name) && !has_nothing_new && !self.has_passed(deadline) {
                    self.retired.hearing.insert(name.clone());
                    continue;
                }
                if heard.contains(name) || has_nothing_new {
                    self.retired.again_at.insert(name.clone(), self.now.uptime + period);
                }
                probe!("mesh: closed a link to a retired cell");
                self.close(name, "it is retired".into());
            }
            let again_at = self.retired.again_at.get(name).copied().unwrap_or_default();
            let due = self.tree.cut_off_at.map(|cut_off_at| again_at.max(cut_off_at + patience));
            if cell.is_core() && name != self.name() && due.is_some_and(|due| self.has_passed(due)) {
                self.retired.hearing.insert(name.clone());
            }
        }
    }
}
