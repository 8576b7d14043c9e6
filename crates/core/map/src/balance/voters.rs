//! Chooses the heirs of voters that are lost.
//!
//! That a voter counts as lost settles nothing. The old voters must commit the change, and Raft then needs a majority of
//! both the old and the new ones to follow it.

use cellmesh_crdt::protocol::V8;
use itertools::Itertools;

use super::Observations;
use crate::{Cell, Change, Map, has_most_of};

impl Map {
    /// The change that replaces the lost voters, as far as there are cells for that.
    pub fn plan_voters(&self, observations: &Observations) -> Option<Change> {
        let from = self.voters();
        let reporting = self.reporting_cells(observations).map(Cell::name).cloned().collect_vec();
        if self.finished_protocol() < Some(V8) || !self.may_balance(observations) || !has_most_of(&reporting, from) {
            return None;
        }
        let is_lost = |voter: &&_| observations.lost.contains(*voter);
        let mut to = from.to_vec();
        for lost in from.iter().filter(is_lost) {
            let rank = |cell: &&Cell| {
                let among_living = self.zone_clashes(cell, to.iter().filter(|voter| !is_lost(voter)));
                (observations.reports[cell.name()].is_full, among_living, self.zone_clashes(cell, &to))
            };
            let spare = self.reporting_cells(observations).filter(|cell| !to.contains(cell.name()));
            let Some(heir) = spare.min_by_key(rank) else { break };
            // The balancer runs at the first voter in reach. An heir in that place would begin its wait anew.
            to.retain(|voter| voter != lost);
            to.push(heir.name().clone());
        }
        (to != from).then(|| Change::Reseat { from: from.to_vec(), to })
    }
}
