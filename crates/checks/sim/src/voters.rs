//! Stands in for Raft: a change is one step, which needs a majority in reach. Under faults a proposal may be late or
//! applied twice, and its answer may be lost.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_map::{Change, Map, Version};
use cellmesh_mesh::{ProposalError, Ticket};
use itertools::Itertools;

use crate::cell::{Cell, Process};
use crate::driver::Task;
use crate::timing::Timing;
use crate::world::{self, World};

/// The longest that a proposal lingers in a log before it is committed.
const LINGER_MAX: Duration = Duration::from_secs(8);
const WAKE_RETRY: Duration = Duration::from_secs(1);

#[derive(Debug)]
pub enum Event {
    Commit(Proposer, Change),
    Committed(usize),
    Wake { cell: usize, run: u64 },
    Verdict(Proposer, Result<Version, ProposalError>),
}

#[derive(Clone, Copy, Debug)]
pub struct Proposer {
    cell: usize,
    run: u64,
    ticket: Ticket,
}

impl World {
    fn voters(&self) -> Vec<usize> {
        self.map.voters().iter().map(|name| self.index_of(name)).collect()
    }

    fn schedule_voters(&mut self, extra: Duration, event: Event) {
        let at = self.arrival() + extra;
        self.schedule(at, world::Event::Voters(event));
    }

    pub(crate) fn propose(&mut self, cell: usize, ticket: Ticket, change: Change) {
        let proposer = Proposer { cell, run: self.process(cell).run, ticket };
        if !self.is_healed && self.happens(1, 10) {
            let linger = self.up_to(LINGER_MAX);
            self.schedule_voters(linger, Event::Commit(proposer, change.clone()));
        }
        self.schedule_voters(Duration::ZERO, Event::Commit(proposer, change));
    }

    /// A voter that starts has Raft bring it up to date, as soon as it reaches a majority.
    pub(crate) fn wake_voter(&mut self, cell: usize) {
        let Some(Process { run, mesh: Some(_), .. }) = self.cells[cell].process else { return };
        self.schedule_voters(Duration::ZERO, Event::Wake { cell, run });
    }

    /// For a test that sets the map itself, or restores voters: Raft takes a later map that a voter has from elsewhere,
    /// and tells the voters that lack its own.
    pub fn align_voters(&mut self) {
        let maps = self.voters().into_iter().filter_map(|voter| self.awake(voter)?.view().map.clone());
        if let Some(later) = maps.filter(|map| map.version() > self.map.version()).max_by_key(|map| map.version()) {
            self.map = Map::clone(&later);
        }
        for voter in self.voters() {
            if self.awake(voter).is_some_and(|process| process.view().map.as_deref() != Some(&self.map)) {
                self.tell_majority(voter);
            }
        }
    }

    fn wake(&mut self, cell: usize, run: u64) {
        let is_running = self.cells[cell].process.as_ref().is_some_and(|process| process.run == run);
        if is_running && self.voters().contains(&cell) && !self.tell_majority(cell) {
            self.schedule_voters(WAKE_RETRY, Event::Wake { cell, run });
        }
    }

    /// Tells the voters in the cell's reach of the committed map, if they are a majority.
    fn tell_majority(&mut self, cell: usize) -> bool {
        let voters = self.voters();
        let in_reach = voters.iter().copied().filter(|&voter| self.reaches(cell, voter)).collect_vec();
        let is_majority = self.is_formed && in_reach.len() * 2 > voters.len();
        if is_majority {
            in_reach.into_iter().for_each(|voter| self.schedule_voters(Duration::ZERO, Event::Committed(voter)));
        }
        is_majority
    }

    /// Whether the voter was admitted again, and has yet to hear so from a depot that knows. Real Raft needs their link too.
    fn awaits_admission(&self, voter: usize) -> bool {
        let Some(admitted) = self.map.cell(&self.cells[voter].spec.name).filter(|it| it.is_back()) else {
            return false;
        };
        let knows = |cell: &Cell| cell.on_disk.map.as_ref().is_some_and(|map| map.version() >= admitted.changed());
        !knows(&self.cells[voter]) && self.cells.iter().any(|cell| cell.is_core() && knows(cell))
    }

    pub(crate) fn handle_voters(&mut self, event: Event) {
        match event {
            Event::Commit(proposer, change) => self.commit(proposer, &change),
            Event::Wake { cell, run } => self.wake(cell, run),
            Event::Committed(voter) if self.awake(voter).is_some() && !self.awaits_admission(voter) => {
                let map = Arc::new(self.map.clone());
                self.process(voter).mesh().handle_committed(map);
                self.run_soon(voter, Task::Mesh);
            }
            Event::Verdict(Proposer { cell, run, ticket }, verdict)
                if self.awake(cell).is_some_and(|process| process.run == run) =>
            {
                self.process(cell).mesh().handle_verdict(ticket, verdict);
                self.run_soon(cell, Task::Mesh);
            }
            // It finds the map waiting when it goes on, or has linked.
            Event::Committed(voter) if self.cells[voter].process.is_some() => self.schedule_voters(WAKE_RETRY, event),
            Event::Committed(_) | Event::Verdict(..) => {}
        }
    }

    fn commit(&mut self, proposer: Proposer, change: &Change) {
        let mut verdict = Err(ProposalError::NoMajority);
        if self.tell_majority(proposer.cell) {
            let applied = self.map.apply(change);
            self.round_steps += u64::from(matches!(change, Change::Collect(..)));
            self.trace(format_args!("MAP {applied:?} after {change:?}"));
            if self.is_healed || self.timing != Timing::Random || self.happens(19, 20) {
                verdict = applied.map_err(ProposalError::Refused);
            }
        }
        let extra = if verdict == Err(ProposalError::NoMajority) { self.up_to(LINGER_MAX) } else { Duration::ZERO };
        self.schedule_voters(extra, Event::Verdict(proposer, verdict));
    }
}
