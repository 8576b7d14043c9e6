//! Names each try of a token that is bound to a replica, so that the replica can promise never to run it.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::CellId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use crate::wire::Ticket;

/// Far longer than a request may wait at its replica.
const BARRED_FOR: Duration = Duration::from_secs(600);
/// A stolen cell could ask about any number.
const BARRED_MAX: usize = 1 << 18;

impl Ticket {
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.run) << 64 | u128::from(self.number)).to_be_bytes()
    }

    /// As a replica keeps it. No cell can then speak of another's.
    pub fn of(self, origin: &CellId) -> Self {
        Self { run: xxh3_64_with_seed(origin.as_str().as_bytes(), self.run), ..self }
    }
}

/// The tries that must not run. Memory is enough, since no request outlives its replica's process.
#[derive(Default)]
pub(super) struct Barred {
    tickets: BTreeSet<Ticket>,
    /// The same, oldest first, each with the uptime at which it was barred.
    by_age: VecDeque<(Duration, Ticket)>,
}

impl Barred {
    pub fn has(&self, ticket: Ticket) -> bool {
        self.tickets.contains(&ticket)
    }

    /// Returns whether there was room.
    pub fn add(&mut self, ticket: Ticket, uptime: Duration) -> bool {
        while let Some((_, old)) = self.by_age.pop_front_if(|(since, _)| *since + BARRED_FOR < uptime) {
            self.tickets.remove(&old);
        }
        if self.tickets.len() < BARRED_MAX && self.tickets.insert(ticket) {
            self.by_age.push_back((uptime, ticket));
        }
        self.has(ticket)
    }
}
