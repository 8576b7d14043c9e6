//! The core cells are dealt into as many teams as there are copies. Where each team has a copy of every slot, a cell can forward to
//! its own team alone. A link outside it carries so few requests that each takes two packets of its own.

use std::iter::repeat_n;

use cellmesh_crdt::{CellId, Position};

use crate::{Cell, Map};

/// Fewer cells make teams of unequal size, and have few links anyway.
const TEAM_CELLS_MIN: usize = 4;

impl Map {
    /// Whether the core is large enough for its cells to go by team.
    pub fn has_teams(&self) -> bool {
        self.cells().filter(|cell| cell.takes_slots()).nth(TEAM_CELLS_MIN * self.copies()).is_some()
    }

    /// The number of a core cell's team.
    pub fn team_of(&self, cell: &CellId) -> usize {
        self.cells[cell].number as usize % self.copies()
    }

    /// Whether a slot would lose a team's copy by a move between these cells.
    pub(crate) fn changes_team(&self, from: &CellId, to: &CellId) -> bool {
        self.team_of(from) != self.team_of(to) && self.has_teams()
    }

    /// The active home that a core cell forwards a position to. Each home gets the same share, as the balancer assumes, and within that
    /// as many cells as possible stay in their team.
    ///
    /// Each home has one *seat* for every team. A team takes the seats of its own homes first, and then those that others have left.
    pub fn seat_of(&self, cell: &Cell, position: Position) -> Option<&CellId> {
        let (homes, teams) = (Vec::from_iter(self.range_at(position).active_homes()), self.copies());
        let (wanted, team) = (homes.len(), self.team_of(cell.name()));
        let seats = |team: usize| {
            homes.iter().filter(move |home| self.team_of(home) == team).flat_map(move |home| repeat_n(*home, teams))
        };
        let taken_before = (0..team).map(|earlier| wanted.saturating_sub(seats(earlier).count())).sum();
        let left = (0..teams).flat_map(|other| seats(other).skip(wanted)).skip(taken_before);
        let turn = (cell.number as usize / teams + self.slot_at(position).id as usize).checked_rem(wanted)?;
        seats(team).chain(left).nth(turn)
    }
}
