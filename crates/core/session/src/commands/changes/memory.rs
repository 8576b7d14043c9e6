//! Whether the reads that a cell has taken since a page went to the replicas that gave it.
//!
//! If not, they may have shown less than the page, or writes of a replica that no cursor names. The page then comes again.

use cellmesh_crdt::Spans;
use cellmesh_map::Stretch;

use super::cursor::hash;
use crate::Service;

/// Stands for the present, in a later call of [`has_kept_replicas`].
pub(super) fn memory_of(service: &Service) -> u64 {
    origin(service).wrapping_add(service.forwarder.turn_count())
}

/// Whether the cell has since neither forgotten what it has shown, nor turned from a replica in these stretches.
pub(crate) fn has_kept_replicas(service: &Service, memory: u64, stretches: &[Stretch]) -> bool {
    // From another origin it is a random number.
    let (forwarder, turn_count) = (&service.forwarder, memory.wrapping_sub(origin(service)));
    turn_count <= forwarder.turn_count() && !stretches.iter().any(|it| forwarder.has_turned_since(turn_count, *it))
}

pub(super) fn stretches_around(spans: &Spans) -> Vec<Stretch> {
    spans.iter().filter_map(Stretch::around).collect()
}

/// What changes when a cell forgets what it has shown its clients.
fn origin(service: &Service) -> u64 {
    hash(&(service.executor.replica.actor(), service.forwarder.waiver_count()))
}
