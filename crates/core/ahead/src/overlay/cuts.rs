//! Keeps the fetched keys few enough for every replica to bear their merge.
//!
//! Any of them may have to be merged by itself, as when its source goes dark, and that can no longer be refused. It then has a
//! stretch of knowledge at every replica, and so has the gap after it. So it counts as those two from the start.

use std::sync::Arc;

use cellmesh_crdt::{Border, Knowledge, Position};
use cellmesh_replica::MemoryLimit;

use super::Room;

pub(super) const STRETCHES_PER_KEY: usize = 2;

/// How many fetched keys lie under each of the replica's limits.
#[derive(Default)]
pub(super) struct Cuts {
    limits: Arc<[MemoryLimit]>,
    key_counts: Vec<usize>,
}

impl Cuts {
    pub fn count(limits: Arc<[MemoryLimit]>, keys_under: impl Fn(&MemoryLimit) -> usize) -> Self {
        Self { key_counts: limits.iter().map(keys_under).collect(), limits }
    }

    pub fn is_under(&self, limits: &Arc<[MemoryLimit]>) -> bool {
        Arc::ptr_eq(&self.limits, limits)
    }

    /// Notes that a key has come or gone.
    pub fn note(&mut self, position: Position, has_come: bool) {
        let (border, counts) = (Border::before(position), self.limits.iter().zip(&mut self.key_counts));
        for (_, count) in counts.filter(|(limit, _)| limit.spans.contains(&border)) {
            *count = if has_come { *count + 1 } else { *count - 1 };
        }
    }

    /// Whether one more key may come, given how many of the known stretches no backlog in reach will join up.
    pub fn allow(&self, position: Position, room: Room, known: &Knowledge, lasting_stretches: usize) -> bool {
        let (border, counts) = (Border::before(position), self.limits.iter().zip(&self.key_counts));
        counts.filter(|(limit, _)| limit.spans.contains(&border)).all(|(limit, keys)| {
            let stretches: usize = limit.spans.iter().map(|span| known.stretch_count_over(span)).sum();
            let most = room.of(limit.stretches_max);
            let most = most.max(stretches.min(lasting_stretches) + most / MemoryLimit::LEFT_DIVISOR);
            stretches + STRETCHES_PER_KEY * (keys + 1) <= most
        })
    }
}
