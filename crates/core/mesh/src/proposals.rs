//! Carries proposals to consensus and their outcomes back, and proposes what the cell itself needs of the map.
//!
//! A field cell asks any core cell, and a core cell its own part in Raft. Each step tries again until its time is up.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, probe};
use cellmesh_map::{Change, Claim, Map, Refusal, Version};
use itertools::Itertools;

use crate::message::Message;
use crate::petition::Petition;
use crate::{Effect, Mesh, ProposalError};

type Outcome = Result<Version, ProposalError>;

/// Names one proposal at one cell.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Ticket(pub(crate) u64);

#[derive(Default)]
pub(crate) struct Proposals {
    open: BTreeMap<Ticket, Proposal>,
    issued: u64,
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
}

impl Mesh {
    /// Proposes an operator's change, to take effect at most once. An [`Effect::Outcome`] follows; if that is a
    /// version, this cell's map has reached it.
    pub fn propose(&mut self, change: Change, now: Now) -> Ticket {
        self.set_time(now);
        let change = Change::Once { token: self.random(), change: Box::new(change) };
        self.open_proposal(change, Origin::Caller)
    }

    /// Consensus has answered an [`Effect::Propose`].
    pub fn handle_verdict(&mut self, ticket: Ticket, verdict: Result<Version, ProposalError>) {
        self.proposals.hear(ticket, &self.identity.spec.name, verdict);
    }

    pub(crate) fn on_propose(&mut self, from: &CellId, id: u64, petition: Petition) {
        if !self.is_core() {
            return self.close(from, "it sent a proposal to a field cell".into());
        }
        let map = self.map().map(AsRef::as_ref);
        match petition.into_change(from.clone(), self.peers[from].tier, &self.identity.proof, map) {
            Some(change) => drop(self.proposals.gathered.insert(from.clone(), (id, change))),
            None => self.close(from, "its zone, address and neighbours are too long for the map".into()),
        }
    }

    pub(crate) fn open_proposal(&mut self, change: Change, origin: Origin) -> Ticket {
        let stage = if !self.is_core() && Petition::of(change.clone(), &self.identity.proof).is_none() {
            Stage::Decided(Err(Refusal::NotAllowed.into()))
        } else if self.proposals.open.len() >= self.config.proposals_max {
            Stage::Decided(Err(ProposalError::NoMajority))
        } else {
            Stage::Due(Duration::ZERO)
        };
        self.proposals.issued += 1;
        let (ticket, deadline) = (Ticket(self.proposals.issued), self.now.uptime + self.config.proposal_timeout);
        self.proposals.open.insert(ticket, Proposal { change, origin, deadline, attempts: 0, stage });
        ticket
    }

    pub(crate) fn pursue_proposals(&mut self) {
        let is_relaying = self.proposals.open.values().any(|proposal| matches!(proposal.origin, Origin::Peers(_)));
        if !is_relaying && !self.proposals.gathered.is_empty() {
            let gathered = std::mem::take(&mut self.proposals.gathered).into_iter();
            let (peers, changes) = gathered.map(|(peer, (id, change))| ((peer, id), change)).unzip();
            self.open_proposal(Change::Each(changes), Origin::Peers(peers));
        }
        for ticket in self.proposals.open.keys().copied().collect_vec() {
            let mut proposal = self.proposals.open.remove(&ticket).expect("it was just listed");
            let Some(outcome) = self.pursue(ticket, &mut proposal) else {
                self.proposals.open.insert(ticket, proposal);
                continue;
            };
            // The next change may be waiting for this one.
            self.wake_by(self.now.uptime);
            match (proposal.origin, proposal.change) {
                (Origin::Caller, _) => self.effects.push(Effect::Outcome(ticket, outcome)),
                (Origin::Peers(peers), _) => {
                    for (peer, id) in peers {
                        self.send_after_map(&peer, &Message::Outcome(id, outcome.clone()));
                    }
                }
                (_, Change::Outlive(version)) if outcome.is_ok() => self.note_outlived(version),
                _ => {}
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
            } else if let Some(petition) = Petition::of(proposal.change.clone(), &self.identity.proof) {
                self.send(&to, &Message::Propose(ticket.0, petition));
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
        type Request = fn(CellId, Vec<Claim>) -> Change;
        let requests: [(Request, _); 4] = [
            (Change::Activate, self.joined(map)),
            (Change::Rejoin, self.unfilled(map)),
            (Change::Remove, self.handed_over(map)),
            (Change::Relist, self.strays(map)),
        ];
        let (request, claims) = requests.into_iter().find(|(_, claims)| !claims.is_empty())?;
        Some(request(name, claims))
    }

    /// Proposes one change of the cell's own at a time, and backs off from one that had no effect.
    pub(crate) fn propose_own_change(&mut self) {
        let Some(map) = self.map().cloned() else { return };
        if self.next_proposer(0).is_none() || self.proposals.has_open(&Origin::Duty) {
            return;
        }
        let change = self.lineage_change(&map).or_else(|| self.lost_maps.change(&map).filter(|_| self.is_core()));
        let Some(change) = change.or_else(|| self.own_change(&map)).or_else(|| self.pin_change()) else { return };
        let pause = match self.proposals.last_own.clone().filter(|(last, ..)| *last == change) {
            Some((_, again_at, _)) if !self.has_passed(again_at) => return,
            Some((.., pause)) => (pause * 2).min(self.config.retry_pause_max),
            None => self.config.retry_pause,
        };
        self.proposals.last_own = Some((change.clone(), self.now.uptime + pause, pause));
        self.open_proposal(change, Origin::Duty);
    }
}
