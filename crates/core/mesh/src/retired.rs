//! Shuts out retired cells, without shutting out the news that one was admitted again.
//!
//! A cell with an old map may know the only core cell that is left as retired. So one that reaches no voter hears
//! the retired core cells out: it links to each that has a [warrant](crate::warrants) just long enough to take a later map.
//!
//! A retired cell is shut out before it can hear of that map. So it goes by the refusal, and keeps that on disk.
//! That a cell takes its link shows nothing, since that one's map may be as old as its own.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier, probe};
use cellmesh_map::{Cell, Version};
use cellmesh_replica::Replica;

use crate::Ticket;
use crate::attach::Tree;
use crate::local::Local;
use crate::notebook::{self, NotebookError};
use crate::peers::Peer;
use crate::proposals::Proposals;
use crate::warrants::Warrants;

const NOTE: &str = "mesh/refused-as-retired";

/// The reason with which a retired cell's links are refused.
pub fn refusal_as_retired(cell: &CellId) -> String {
    format!("{cell} is retired")
}

pub(crate) struct Retired {
    /// When each retired core cell may have its next link.
    again_at: BTreeMap<CellId, Duration>,
    /// Whether a core cell has refused this one as retired, and no later map has it in service.
    is_refused: bool,
    /// The version of its map at the last refusal, or at its start.
    refused_under: Option<Version>,
    /// Its question to the voters, and whether it was asked since the last refusal.
    question: Option<(Ticket, bool)>,
    /// What the log says of that.
    is_logged_as_refused: bool,
}

impl Retired {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let is_refused = notebook::read(replica, NOTE)?.unwrap_or(false);
        Ok(Self {
            again_at: BTreeMap::new(),
            is_refused,
            refused_under: None,
            question: None,
            is_logged_as_refused: is_refused,
        })
    }

    /// Whether this cell is retired, for all that it has heard.
    pub fn is_own_fate(&self, local: &Local) -> bool {
        self.is_refused || local.map().and_then(|map| map.cell(local.name())).is_some_and(Cell::is_retired)
    }

    /// A neighbour's map may be out of date for days, so only a core cell in service is believed.
    pub fn handle_refusal(&mut self, by: &CellId, local: &Local) {
        let is_believed = match local.map().and_then(|map| map.cell(by)) {
            Some(cell) => cell.is_core() && !cell.is_retired(),
            None => local.identity.seeds.contains(by),
        };
        if is_believed {
            (self.is_refused, self.refused_under) = (true, Some(local.notebook.version()));
            self.question = self.question.map(|(ticket, _)| (ticket, false));
        }
    }

    /// The refusal ends with a map that admits this cell. But the cell that refused may have had an old map, or the voters may
    /// have lost theirs. So they are asked whenever a core cell takes a link.
    fn keep_refusal(&mut self, proposals: &mut Proposals, local: &mut Local) {
        let version = local.notebook.version();
        let is_back = local.map().and_then(|map| map.cell(local.name())).is_some_and(Cell::is_back);
        self.is_refused &= !(version > *self.refused_under.get_or_insert(version) && is_back);
        if let Some((ticket, is_fresh)) = self.question
            && let Some(outcome) = proposals.take_checked(ticket)
        {
            self.is_refused &= !(is_fresh && outcome.is_ok_and(|present| present <= version));
            self.question = None;
        }
        let has_welcomed = |(cell, peer): (&CellId, &Peer)| {
            peer.tier == Tier::Core && peer.disk.is_some() && !local.hearing.contains(cell)
        };
        if self.is_refused && self.question.is_none() && local.peers.iter().any(has_welcomed) {
            self.question = Some((proposals.refresh_map(local), true));
        }
        // What cannot be logged now is tried again at the next poll.
        if self.is_refused != self.is_logged_as_refused
            && notebook::write(&local.replica, NOTE, &self.is_refused).is_ok()
        {
            self.is_logged_as_refused = self.is_refused;
        }
    }

    /// Ends the links to retired cells that have had their say, and chooses those that may have it next.
    pub fn poll(&mut self, tree: &Tree, warrants: &mut Warrants, proposals: &mut Proposals, local: &mut Local) {
        self.keep_refusal(proposals, local);
        let Some(map) = local.map().cloned() else { return };
        // The only voter has no other to wait for, and may be a restored copy of one that has since been retired.
        let is_only_voter = map.voters() == [local.name().clone()];
        let patience = if is_only_voter { Duration::ZERO } else { local.config.reach_patience };
        let period = local.config.hearing_period;
        let heard = std::mem::take(&mut local.hearing);
        for (name, asked_at) in warrants.asked.clone() {
            let is_doubted = map.cell(&name).is_some_and(|cell| warrants.doubts(cell));
            if !is_doubted {
                local.close(&name, "it is in service again, and may link anew".into());
            } else if !heard.contains(&name) || local.has_passed(asked_at + period) {
                warrants.refuted.extend(heard.get(&name).cloned());
                local.close(&name, "it is retired".into());
            }
        }
        self.again_at.extend(warrants.refuted.drain(..).map(|name| (name, local.now.uptime + period)));
        self.again_at.retain(|cell, _| map.cell(cell).is_some_and(|cell| cell.is_retired()));
        for cell in local.retired.clone().iter().filter_map(|cell| map.cell(cell)) {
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
