//! The writes that the cell has fetched ahead of its backlog. It may pass them on, though the replica lacks them.

use cellmesh_crdt::Vector;

use crate::Replica;

/// An upper bound on the fetched writes, in any key.
#[derive(Clone, Debug, Default)]
pub struct FetchedWrites {
    /// Those that earlier runs left.
    pub before_start: Vector,
    /// Those of this run.
    pub since_start: Vector,
}

impl Replica {
    /// Adds to the fetched writes, before any read shows them.
    pub fn note_fetched(&self, add: impl FnOnce(&mut FetchedWrites)) {
        add(&mut self.fetched.lock());
    }

    /// The fetched writes.
    pub fn fetched(&self) -> FetchedWrites {
        self.fetched.lock().clone()
    }
}
