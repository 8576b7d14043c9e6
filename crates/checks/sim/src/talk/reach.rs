//! Which cells have been in reach of which, and so which answered writes a pool is owed.
//!
//! A pool may miss a write only while every cell that has it is out of reach. That is judged from the faults and the replicas
//! themselves, and never from what a cell believes.

use std::collections::BTreeSet;
use std::time::Duration;

use itertools::Itertools;

use super::record::{Member, Owed, RequestId, Verb};
use crate::world::World;

/// After a fault has ended, a link may take this long to be found dead and to be made again.
const MENDING: Duration = Duration::from_secs(8);

/// A write that a cell has answered.
pub struct Answered {
    pub cell: usize,
    pub set: usize,
    pub member: Member,
    pub is_removal: bool,
    /// How many requests had been sent by then.
    pub request_count: RequestId,
    pub at: Duration,
    /// The cells that had it then.
    pub keepers: Vec<usize>,
}

pub struct Reach {
    /// For each cell, until when each other may have been out of its reach.
    troubled_until: Vec<Vec<Duration>>,
    pub answered: Vec<Answered>,
    /// The additions that got `UNCERTAIN`.
    pub uncertain: Vec<Answered>,
}

impl Reach {
    pub fn new(world: &World) -> Self {
        let troubled_until = vec![vec![Duration::ZERO; world.cells.len()]; world.cells.len()];
        Self { troubled_until, answered: Vec::new(), uncertain: Vec::new() }
    }

    /// A request has been answered. An uncertain addition of its cell comes before it or never, while all stay in reach.
    pub fn note_removal(&mut self, at: (usize, usize), (id, verb): (RequestId, Verb), request_count: RequestId) {
        let is_taken = |it: &mut Answered| {
            (it.cell, it.set) == at && it.request_count <= id && [Verb::Delete, Verb::Remove(it.member)].contains(&verb)
        };
        let taken = self.uncertain.extract_if(.., is_taken);
        self.answered.extend(taken.map(|write| Answered { is_removal: true, request_count, ..write }));
    }

    /// Notes the faults that last. Call it before and after each step.
    pub fn look(&mut self, world: &World) {
        for (cell, other) in world.all().tuple_combinations() {
            if [(cell, other), (other, cell)].iter().any(|pair| world.network.blocked.contains(pair)) {
                self.note_parted(cell, other, world.now);
            }
        }
        for cell in world.all() {
            let Some(process) = &world.cells[cell].process else {
                self.note_down(cell, world.now);
                continue;
            };
            let is_retired =
                |map: &cellmesh_map::Map| map.cell(&world.cells[cell].spec.name).is_none_or(|it| it.is_retired());
            let mut maps = world.cells.iter().filter_map(|cell| cell.on_disk.map.as_deref()).chain([&world.map]);
            let is_apart = maps.any(is_retired) || process.service.is_stopping() || process.replica.health().is_err();
            if is_apart || process.paused_until > world.now {
                self.note_apart(cell, world.now.max(process.paused_until));
            }
        }
    }

    /// No other cell reaches this one. When it starts again, it must itself ask before it answers.
    pub fn note_down(&mut self, cell: usize, now: Duration) {
        for (_, troubles) in self.troubled_until.iter_mut().enumerate().filter(|(other, _)| *other != cell) {
            troubles[cell] = troubles[cell].max(now + MENDING);
        }
    }

    /// This cell reaches no other either.
    pub fn note_apart(&mut self, cell: usize, until: Duration) {
        (0..self.troubled_until.len())
            .filter(|other| *other != cell)
            .for_each(|other| self.note_parted(cell, other, until));
    }

    pub fn note_parted(&mut self, cell: usize, other: usize, until: Duration) {
        for (from, to) in [(cell, other), (other, cell)] {
            self.troubled_until[from][to] = self.troubled_until[from][to].max(until + MENDING);
        }
    }

    /// The cell has forgotten what it has answered, and a write that no other had is gone.
    pub fn note_lost_disk(&mut self, cell: usize, now: Duration) {
        self.note_apart(cell, now);
        self.answered.iter_mut().for_each(|write| write.keepers.retain(|keeper| *keeper != cell));
        self.answered.retain(|write| write.cell != cell && !write.keepers.is_empty());
    }

    /// Whether every cell has been in reach of every other since then.
    pub fn is_whole_since(&self, time: Duration) -> bool {
        self.troubled_until.iter().flatten().all(|until| *until <= time)
    }

    /// What a request to a cell, which was sent at that time, must show of a set. `copies` is what each cell has of it now.
    pub fn owed(
        &self,
        (cell, set): (usize, usize),
        (request, sent_at): (RequestId, Duration),
        copies: &[Option<BTreeSet<Member>>],
        world: &World,
    ) -> Owed {
        let mut owed = Owed::default();
        for write in self.answered.iter().filter(|it| (it.cell, it.set) == (cell, set) && it.request_count <= request) {
            // Nobody dials a field cell.
            let is_in_reach = |keeper: &usize| {
                (*keeper == cell || world.cells[*keeper].is_core())
                    && self.troubled_until[cell][*keeper] <= sent_at
                    && copies[*keeper].as_ref().is_some_and(|copy| copy.contains(&write.member) != write.is_removal)
            };
            if self.is_whole_since(write.at) || write.keepers.iter().any(is_in_reach) {
                let members = if write.is_removal { &mut owed.removed } else { &mut owed.added };
                members.insert(write.member);
            }
        }
        owed
    }
}
