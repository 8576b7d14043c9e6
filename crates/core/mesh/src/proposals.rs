//! Carries proposals to consensus and their outcomes back, and proposes what the cell itself needs of the map.
//!
//! A field cell asks any core cell, and a core cell its own part in Raft. Each step tries again until its time is up.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, probe};
use cellmesh_map::{Change, Refusal, Version};
use itertools::Itertools;

use crate::lineage::Lineage;
use crate::local::Local;
use crate::message::Message;
use crate::petition::Petition;
use crate::{Effect, ProposalError};

type Outcome = Result<Version, ProposalError>;

/// Names one proposal at one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

#[derive(Default)]
pub(crate) struct Proposals {
    open: BTreeMap<Ticket, Proposal>,
    issued: u64,
    /// The outcomes of checks, until they are taken.
    checked: BTreeMap<Ticket, Outcome>,
    /// The latest change of each field cell. They go to Raft together, so that a thousand cells can join in seconds.
    gathered: BTreeMap<CellId, (u64, Change)>,
    /// The cell's own latest change, when it may be made again, and the pause after that.
    last_own: Option<(Change, Duration, Duration)>,
}

struct Proposal {
    change: Change,
    origin: Origin,
    deadline: Duration,
    attempts: usize,
    stage: Stage,
}

/// Who waits for the outcome.
#[derive(PartialEq, Eq)]
pub(crate) enum Origin {
    Caller,
    /// One of this cell's duties, which looks at the map instead.
    Duty,
    Balancer,
    /// The balancer's change of the voters, which must not hold up its other steps.
    Voters,
    /// A part of the mesh, which [takes](Proposals::take_checked) it.
    Check,
    /// This cell's collection rounds, which look at the map too.
    Rounds,
    /// The field cells whose changes it gathers, each with its own number for its change.
    Peers(Vec<(CellId, u64)>),
}

enum Stage {
    /// It is to be sent from this time on.
    Due(Duration),
    /// It was sent to this cell, perhaps this one, and is sent elsewhere at this time.
    Sent(CellId, Duration),
    /// The last attempt found no majority.
    Failed,
    Decided(Outcome),
}

impl Proposals {
    /// Only the cell that was asked last is believed.
    pub fn hear(&mut self, ticket: Ticket, from: &CellId, outcome: Outcome) {
        if let Some(proposal) = self.open.get_mut(&ticket)
            && matches!(&proposal.stage, Stage::Sent(to, _) if to == from)
        {
            proposal.stage = match outcome {
                Err(ProposalError::NoMajority) => Stage::Failed,
                outcome => Stage::Decided(outcome),
            };
        }
    }

    pub fn forget(&mut self, cell: &CellId) {
        self.gathered.remove(cell);
        for proposal in self.open.values_mut() {
            if let Origin::Peers(peers) = &mut proposal.origin {
                peers.retain(|(peer, _)| peer != cell);
            }
            if matches!(&proposal.stage, Stage::Sent(to, _) if to == cell) {
                proposal.stage = Stage::Due(Duration::ZERO);
            }
        }
    }

    pub fn has_open(&self, origin: &Origin) -> bool {
        self.open.values().any(|proposal| proposal.origin == *origin)
    }

    pub fn on_propose(&mut self, from: &CellId, id: u64, petition: Petition, local: &mut Local) {
        if !local.is_core() {
            return local.close(from, "it sent a proposal to a field cell".into());
        }
        let map = local.map().map(AsRef::as_ref);
        match petition.into_change(from.clone(), local.peers[from].tier, &local.identity.proof, map) {
            Some(change) => drop(self.gathered.insert(from.clone(), (id, change))),
            None => local.close(from, "its zone, address and neighbours are too long for the map".into()),
        }
    }

    pub fn issue(&mut self) -> Ticket {
        self.issued += 1;
        Ticket(self.issued)
    }

    pub fn take_checked(&mut self, ticket: Ticket) -> Option<Outcome> {
        self.checked.remove(&ticket)
    }

    /// Proposes a change of nothing, as a check. Its outcome is the version that the voters have now.
    pub fn refresh_map(&mut self, local: &Local) -> Ticket {
        self.open(Change::NOTHING, Origin::Check, local)
    }

    /// Proposes a change that must take effect at most once.
    pub fn open_once(&mut self, change: Change, origin: Origin, local: &mut Local) -> Ticket {
        let token = local.random();
        let change = match local.map() {
            // A token would make a new version of the map.
            _ if change == Change::NOTHING => change,
            Some(map) => map.with_token(change, token),
            None => Change::Once { token, change: Box::new(change) },
        };
        self.open(change, origin, local)
    }

    pub fn open(&mut self, change: Change, origin: Origin, local: &Local) -> Ticket {
        let stage = if !local.is_core() && Petition::of(change.clone(), &local.identity.proof).is_none() {
            Stage::Decided(Err(Refusal::NotAllowed.into()))
        } else if self.open.len() >= local.config.proposals_max {
            Stage::Decided(Err(ProposalError::NoMajority))
        } else {
            Stage::Due(Duration::ZERO)
        };
        let (ticket, deadline) = (self.issue(), local.now.uptime + local.config.proposal_timeout);
        self.open.insert(ticket, Proposal { change, origin, deadline, attempts: 0, stage });
        ticket
    }

    pub fn poll(&mut self, lineage: &mut Lineage, local: &mut Local) {
        let is_relaying = self.open.values().any(|proposal| matches!(proposal.origin, Origin::Peers(_)));
        if !is_relaying && !self.gathered.is_empty() {
            let gathered = std::mem::take(&mut self.gathered).into_iter();
            let (peers, changes) = gathered.map(|(peer, (id, change))| ((peer, id), change)).unzip();
            self.open(Change::Each(changes), Origin::Peers(peers), local);
        }
        for ticket in self.open.keys().copied().collect_vec() {
            let mut proposal = self.open.remove(&ticket).expect("it was just listed");
            let Some(outcome) = pursue(ticket, &mut proposal, local) else {
                self.open.insert(ticket, proposal);
                continue;
            };
            // The next change may be waiting for this one.
            local.wake_by(local.now.uptime);
            match (proposal.origin, proposal.change) {
                (Origin::Caller, _) => local.effects.push(Effect::Outcome(ticket, outcome)),
                (Origin::Check, _) => drop(self.checked.insert(ticket, outcome)),
                (Origin::Peers(peers), _) => {
                    for (peer, id) in peers {
                        local.send_after_map(&peer, &Message::Outcome(id, outcome.clone()));
                    }
                }
                (_, Change::Outlive(version)) if outcome.is_ok() => lineage.note_outlived(version),
                _ => {}
            }
        }
    }

    /// Backs off from a change that had no effect.
    pub fn propose_with_backoff(&mut self, change: Change, local: &mut Local) {
        let pause = match self.last_own.clone().filter(|(last, ..)| *last == change) {
            Some((_, again_at, _)) if !local.has_passed(again_at) => return,
            Some((.., pause)) => (pause * 2).min(local.config.retry_pause_max),
            None => local.config.retry_pause,
        };
        self.last_own = Some((change.clone(), local.now.uptime + pause, pause));
        self.open(change, Origin::Duty, local);
    }
}

/// Takes the proposal one step on, and returns its outcome once it has one.
fn pursue(ticket: Ticket, proposal: &mut Proposal, local: &mut Local) -> Option<Outcome> {
    let is_late = local.has_passed(proposal.deadline);
    let due_at = match &proposal.stage {
        // Whoever proposed a change should find it in the map of the cell that answered.
        Stage::Decided(Ok(version)) if local.notebook.version() < *version && !is_late => return None,
        Stage::Decided(outcome) => return Some(outcome.clone()),
        _ if is_late => return Some(Err(ProposalError::NoMajority)),
        Stage::Due(at) | Stage::Sent(_, at) => *at,
        Stage::Failed => {
            let at = local.now.uptime + local.config.retry_pause;
            proposal.stage = Stage::Due(at);
            at
        }
    };
    if local.has_passed(due_at)
        && let Some(to) = next_proposer(proposal.attempts, local)
    {
        if proposal.attempts > 0 {
            probe!("mesh: sent a proposal again");
        }
        if to == *local.name() {
            local.effects.push(Effect::Propose(ticket, proposal.change.clone()));
        } else if let Some(petition) = Petition::of(proposal.change.clone(), &local.identity.proof) {
            local.send(&to, &Message::Propose(ticket.0, petition));
        }
        let retry_at = local.now.uptime + local.config.attempt_timeout;
        local.wake_by(retry_at);
        (proposal.stage, proposal.attempts) = (Stage::Sent(to, retry_at), proposal.attempts + 1);
    }
    None
}

/// A core cell has a part in consensus. For a field cell, the core cells in reach take turns.
pub(crate) fn next_proposer(attempts: usize, local: &Local) -> Option<CellId> {
    let cells = if local.is_core() { vec![local.name().clone()] } else { local.uplinks() };
    cells.get(attempts % cells.len().max(1)).cloned()
}
