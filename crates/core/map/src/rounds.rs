//! The map's part in collection: it numbers each range's rounds, lets one home run them, and carries its roll calls.

use std::collections::BTreeSet;

use cellmesh_crdt::{CellId, Dot};
use serde::{Deserialize, Serialize};

use crate::{Claim, Map, Member, Range};

/// How far collection has come in one map range. Both halves of a split keep it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Rounds {
    /// The home that last took a step.
    pub keeper: Option<CellId>,
    /// The number of the latest round, or 0.
    pub latest: u64,
    /// Whether that round can still close.
    pub is_open: bool,
    /// A write of the keeper's. Each replica reports to the keeper once it has that write.
    pub roll_call: Option<Dot>,
    /// Some of the replicas that this roll call has long been waiting for, so that any cell can name them.
    pub late: Vec<CellId>,
}

/// One step that a range's keeper asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum RoundStep {
    /// Opens this round if it is later than any before, which cancels an open one.
    Open(u64),
    /// Starts, repeats or ends a roll call.
    Call(Option<Dot>),
    /// Names the replicas that hold the roll call back.
    Late(Vec<CellId>),
    /// Closes this round if it is still open, and the replica list is the one that the keeper heard from.
    Close(u64),
    /// From protocol 9 on: makes this home the keeper, which cancels an open round.
    Cede(CellId),
}

impl Map {
    /// The home that collects in this range: the last one to have done so while it is active, or else the first.
    pub fn keeper<'a>(&self, range: &'a Range) -> Option<&'a CellId> {
        let last = range.rounds.keeper.as_ref().and_then(|keeper| range.member(keeper));
        let first = || self.homes(range).into_iter().find(|home| home.is_active_home());
        last.filter(|last| Member::is_active_home(last)).or_else(first).map(|keeper| &keeper.cell)
    }

    /// The cells that hold collection back in any range.
    pub fn late_cells(&self) -> BTreeSet<&CellId> {
        self.ranges().flat_map(|range| &range.rounds.late).chain(self.awaited_in_service()).collect()
    }

    pub(crate) fn step_rounds(&mut self, home: &CellId, steps: &[(Claim, RoundStep)]) {
        for (claim, step) in steps {
            let range = self.range_at(claim.stretch.start);
            if range.stretch != claim.stretch || self.keeper(range) != Some(home) {
                continue;
            }
            if let RoundStep::Cede(heir) = step
                && range.member(heir).is_some_and(Member::is_active_home)
            {
                let rounds = Rounds { keeper: Some(heir.clone()), latest: range.rounds.latest, ..Rounds::default() };
                self.range_mut(claim.stretch.start).rounds = rounds;
                continue;
            }
            let Rounds { keeper, latest, is_open, .. } = &range.rounds;
            // Only the home that opened a round can close it.
            let is_open = *is_open && keeper.as_ref() == Some(home);
            let (latest, is_open, roll_call) = match *step {
                RoundStep::Late(_) => (*latest, is_open, range.rounds.roll_call),
                RoundStep::Open(round) if round > *latest => (round, true, None),
                RoundStep::Call(roll_call) => (*latest, is_open, roll_call),
                RoundStep::Close(_) if self.awaits_field_cells() => continue,
                RoundStep::Close(round) if is_open && round == *latest && claim.version == range.list_version => {
                    (round, false, None)
                }
                RoundStep::Open(_) | RoundStep::Close(_) | RoundStep::Cede(_) => continue,
            };
            let late = match step {
                RoundStep::Late(late) => late.clone(),
                RoundStep::Call(Some(_)) => range.rounds.late.clone(),
                _ => Vec::new(),
            };
            let rounds = Rounds { keeper: Some(home.clone()), latest, is_open, roll_call, late };
            if rounds != range.rounds {
                self.range_mut(claim.stretch.start).rounds = rounds;
            }
        }
    }
}
