//! Carries proposals to consensus and their outcomes back, and proposes what the cell itself needs of the map.
//!
//! A field cell asks any core cell, and a core cell its own part in Raft. Each step tries again until its time is up.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, probe};
use cellmesh_map::{Change, Map, Version};
use itertools::Itertools;

use crate::message::Message;
use crate::{Effect, Mesh, ProposalError};

type Outcome = Result<Version, ProposalError>;

/// Names one proposal at one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

#[derive(Default)]
pub(crate) struct Proposals {
    open: BTreeMap<Ticket, Proposal>,
    issued: u64,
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
    /// This cell's collection rounds, which look at the map too.
    Rounds,
    Peer(CellId, u64),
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
        self.open.retain(|_, proposal| !matches!(&proposal.origin, Origin::Peer(from, _) if from == cell));
        for proposal in self.open.values_mut() {
            if matches!(&proposal.stage, Stage::Sent(to, _) if to == cell) {
                proposal.stage = Stage::Due(Duration::ZERO);
            }
        }
    }

    pub fn has_open(&self, origin: &Origin) -> bool {
        self.open.values().any(|proposal| proposal.origin == *origin)
    }
}

impl Mesh {
    /// Proposes an operator's change, to take effect at most once. An [`Effect::Outcome`] follows; if that is a
    /// version, this cell's map has reached it.
    pub fn propose(&mut self, change: Change, now: Now) -> Ticket {
        self.now = now;
        let change = Change::Once { token: self.random(), change: Box::new(change) };
        self.open_proposal(change, Origin::Caller)
    }

    /// Consensus has answered an [`Effect::Propose`].
    pub fn handle_verdict(&mut self, ticket: Ticket, verdict: Result<Version, ProposalError>) {
        self.proposals.hear(ticket, &self.identity.spec.name, verdict);
    }

    pub(crate) fn on_propose(&mut self, from: &CellId, id: u64, change: Change) {
        let origin = Origin::Peer(from.clone(), id);
        if !self.is_core() || self.proposals.open.len() >= self.config.proposals_max {
            self.send(from, &Message::Outcome(id, Err(ProposalError::NoMajority)));
        } else if !self.proposals.has_open(&origin) {
            self.open_proposal(change, origin);
        }
    }

    pub(crate) fn open_proposal(&mut self, change: Change, origin: Origin) -> Ticket {
        let allowed = match &origin {
            Origin::Peer(from, _) => change.authorize(from, self.peers[from].tier),
            _ => change.authorize(self.name(), self.identity.spec.tier),
        };
        let stage = match allowed {
            Ok(()) if self.proposals.open.len() < self.config.proposals_max => Stage::Due(Duration::ZERO),
            Ok(()) => Stage::Decided(Err(ProposalError::NoMajority)),
            Err(refusal) => Stage::Decided(Err(refusal.into())),
        };
        self.proposals.issued += 1;
        let (ticket, deadline) = (Ticket(self.proposals.issued), self.now.uptime + self.config.proposal_timeout);
        self.proposals.open.insert(ticket, Proposal { change, origin, deadline, attempts: 0, stage });
        ticket
    }

    pub(crate) fn pursue_proposals(&mut self) {
        for ticket in self.proposals.open.keys().copied().collect_vec() {
            let mut proposal = self.proposals.open.remove(&ticket).expect("it was just listed");
            match (self.pursue(ticket, &mut proposal), &proposal.origin) {
                (None, _) => drop(self.proposals.open.insert(ticket, proposal)),
                (Some(outcome), Origin::Caller) => self.effects.push(Effect::Outcome(ticket, outcome)),
                (Some(outcome), Origin::Peer(from, id)) => self.send_after_map(from, &Message::Outcome(*id, outcome)),
                // The next of the cell's own changes may be waiting for this one.
                (Some(_), _) => self.wake_by(self.now.uptime),
            }
        }
    }

    /// Takes the proposal one step on, and returns its outcome once it has one.
    fn pursue(&mut self, ticket: Ticket, proposal: &mut Proposal) -> Option<Outcome> {
        let is_late = self.has_passed(proposal.deadline);
        let due_at = match &proposal.stage {
            // Whoever proposed a change should find it in the map of the cell that answered.
            Stage::Decided(Ok(version)) if self.notebook.version() < *version && !is_late => return None,
            Stage::Decided(outcome) => return Some(outcome.clone()),
            _ if is_late => return Some(Err(ProposalError::NoMajority)),
            Stage::Due(at) | Stage::Sent(_, at) => *at,
            Stage::Failed => {
                let at = self.now.uptime + self.config.retry_pause;
                proposal.stage = Stage::Due(at);
                at
            }
        };
        if self.has_passed(due_at)
            && let Some(to) = self.next_proposer(proposal.attempts)
        {
            if proposal.attempts > 0 {
                probe!("mesh: sent a proposal again");
            }
            if to == *self.name() {
                self.effects.push(Effect::Propose(ticket, proposal.change.clone()));
            } else {
                self.send(&to, &Message::Propose(ticket.0, proposal.change.clone()));
            }
            let retry_at = self.now.uptime + self.config.attempt_timeout;
            self.wake_by(retry_at);
            (proposal.stage, proposal.attempts) = (Stage::Sent(to, retry_at), proposal.attempts + 1);
        }
        None
    }

    /// A core cell has a part in consensus. For a field cell, the core cells in reach take turns.
    fn next_proposer(&self, attempts: usize) -> Option<CellId> {
        let cells = if self.is_core() { vec![self.name().clone()] } else { self.uplinks() };
        cells.get(attempts % cells.len().max(1)).cloned()
    }

    /// What the map should change for this cell next. The notes behind it must be on disk by now.
    fn own_change(&self, map: &Map) -> Option<Change> {
        let (name, spec, disk) = (self.name().clone(), &self.identity.spec, self.notebook.state.disk);
        let known = map.cell(&name);
        if known.is_some_and(|cell| cell.is_retired()) {
            return None;
        }
        if !known.is_some_and(|cell| cell.disk == Some(disk) && cell.is_described_by(spec)) {
            let replaces = known.map_or(0, |cell| cell.announced);
            return Some(Change::Announce { spec: spec.clone(), disk, replaces });
        }
        let (joined, handed, strays) = (self.joined(map), self.handed_over(map), self.strays(map));
        if !joined.is_empty() {
            Some(Change::Activate(name, joined))
        } else if !handed.is_empty() {
            Some(Change::Remove(name, handed))
        } else {
            (!strays.is_empty()).then_some(Change::Relist(name, strays))
        }
    }

    /// Proposes one change of the cell's own at a time, and backs off from one that had no effect.
    pub(crate) fn propose_own_change(&mut self) {
        let Some(map) = self.map().cloned() else { return };
        if self.next_proposer(0).is_none() || self.proposals.has_open(&Origin::Duty) {
            return;
        }
        let Some(change) = self.own_change(&map).or_else(|| self.pin_change()) else { return };
        let pause = match self.proposals.last_own.clone().filter(|(last, ..)| *last == change) {
            Some((_, again_at, _)) if !self.has_passed(again_at) => return,
            Some((.., pause)) => (pause * 2).min(self.config.retry_pause_max),
            None => self.config.retry_pause,
        };
        self.proposals.last_own = Some((change.clone(), self.now.uptime + pause, pause));
        self.open_proposal(change, Origin::Duty);
    }
}
