//! Bounds the collection rounds that a field cell may tell of. One that no round could follow would end collection.

use std::sync::atomic::Ordering;

use cellmesh_crdt::{Actor, Closing, Span, Vector};

use crate::Replica;

/// More rounds than a cell with an old map, or none, can have missed.
const MISSED_ROUNDS_MAX: u64 = 1 << 32;

impl Replica {
    /// Sets the version of the cell's map. Opening a round takes a version, so the limit stays ahead of the rounds even
    /// after a forger has reached it, and a cell can pass on whatever it has taken.
    pub fn set_map_version(&self, version: u64) {
        self.map_version.store(version, Ordering::Relaxed);
    }

    /// Whether the core can have opened the rounds that a frame and its closings name.
    pub fn believes_rounds(&self, span: &Span, upto: &Vector, closings: &[(Span, Closing)]) -> bool {
        let round = closings.iter().map(|(_, closing)| closing.round).fold(upto.get(Actor::ROUND), u64::max);
        round <= self.map_version.load(Ordering::Relaxed).saturating_add(MISSED_ROUNDS_MAX)
            || round <= self.latest(span).0.least(span).get(Actor::ROUND)
    }
}
