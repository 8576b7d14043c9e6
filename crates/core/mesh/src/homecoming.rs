//! Decides when a field cell goes back to the home that it prefers.
//!
//! Going back spreads the field cells evenly, but the cell then sends that home all that it lacks. So the cell waits
//! until its own links are calm, and until the home keeps up with it by way of the other homes.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::{Claim, Range};

use crate::attach::Tree;
use crate::handover::{Handovers, claim_on};
use crate::local::Local;

/// What one home was asked to cover, by the first position of each range.
#[derive(Default)]
pub(crate) struct Trials(BTreeMap<Position, Trial>);

struct Trial {
    claim: Claim,
    asked_at: Duration,
    is_covered: bool,
}

impl Trials {
    pub fn confirm(&mut self, claims: &[Claim]) {
        for claim in claims {
            self.0.entry(claim.stretch.start).and_modify(|trial| trial.is_covered |= trial.claim == *claim);
        }
    }
}

/// It must not be asked for a range that the cell is leaving, since the handover would take the answer for its own.
pub(crate) fn may_return_to(
    home: &CellId,
    range: &Range,
    handovers: &mut Handovers,
    tree: &Tree,
    local: &mut Local,
) -> bool {
    // A backlog comes in waves, so a moment without one is not its end.
    let (now, delay) = (local.now.uptime, local.config.return_delay);
    if !local.has_passed(local.peers[home].linked_at.max(tree.calm_since.unwrap_or(now)) + delay) {
        return false;
    }
    let (claim, trials) = (claim_on(range), &mut local.peer_mut(home).trials.0);
    match trials.get(&range.stretch.start).filter(|trial| trial.claim == claim) {
        Some(trial) if !trial.is_covered => false,
        Some(trial) if now <= trial.asked_at + delay => true,
        // A late answer says nothing of the writes since.
        _ => {
            trials.insert(range.stretch.start, Trial { claim, asked_at: now, is_covered: false });
            let goal = local.replica.published().knowledge.within(&range.span());
            handovers.ask_to_cover(home, claim, &goal);
            false
        }
    }
}
