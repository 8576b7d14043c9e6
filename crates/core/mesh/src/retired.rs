//! Shuts out retired cells, without shutting out the news that one was admitted again.
//!
//! A cell with an old map may know the only core cell that is left as retired. So one that reaches no voter hears
//! the retired core cells out: it links to each just long enough to take a later map, if there is one.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, probe};

use crate::attach::Tree;
use crate::local::Local;

#[derive(Default)]
pub(crate) struct Retired {
    /// When each retired core cell may have its next link.
    again_at: BTreeMap<CellId, Duration>,
}

impl Retired {
    /// Ends the links to retired cells that have had their say, and chooses those that may have it next.
    pub fn poll(&mut self, tree: &Tree, local: &mut Local) {
        let Some(map) = local.map().cloned() else { return };
        // The only voter has no other to wait for, and may be a restored copy of one that has since been retired.
        let is_only_voter = map.voters() == [local.name().clone()];
        let patience = if is_only_voter { Duration::ZERO } else { local.config.reach_patience };
        let period = local.config.hearing_period;
        let heard = std::mem::take(&mut local.hearing);
        self.again_at.retain(|cell, _| map.cell(cell).is_some_and(|cell| cell.is_retired()));
        for cell in map.cells().filter(|cell| cell.is_retired()) {
            let name = cell.name();
            if let Some(peer) = local.peers.get(name) {
                // An earlier map may be of a lost history, which its cell finds out only by taking this one.
                let may_be_lost =
                    local.is_core() && cell.is_core() && peer.map.is_some_and(|it| Some(it) != local.notebook.stamp);
                let has_nothing_new = peer.disk.is_some() && peer.version() <= map.version() && !may_be_lost;
                let deadline = peer.linked_at + period;
                if heard.contains(name) && !has_nothing_new && !local.has_passed(deadline) {
                    local.hearing.insert(name.clone());
                    continue;
                }
                if heard.contains(name) || has_nothing_new {
                    self.again_at.insert(name.clone(), local.now.uptime + period);
                }
                probe!("mesh: closed a link to a retired cell");
                local.close(name, "it is retired".into());
            }
            let again_at = self.again_at.get(name).copied().unwrap_or_default();
            let due = tree.cut_off_at.map(|cut_off_at| again_at.max(cut_off_at + patience));
            if cell.is_core() && name != local.name() && due.is_some_and(|due| local.has_passed(due)) {
                local.hearing.insert(name.clone());
            }
        }
    }
}
