//! Makes forged knowledge harmless.
//!
//! A field cell may rightly pass on any cell's dots, so no replica can refuse its claim to have writes that an actor has
//! yet to make. Those would then count as held, and never be sent. Nobody can claim the writes of a new actor.

use cellmesh_crdt::{Knowledge, probe};
use cellmesh_map::Map;

use crate::local::Local;

/// A field cell that the next map retires may have been stolen, and may have made such a claim where this cell cannot see.
pub(crate) fn before_map(next: &Map, local: &mut Local) {
    let Some(map) = local.map() else { return };
    let retired = next.cells().filter(|cell| cell.is_retired() && !cell.is_core() && cell.name() != local.name());
    let mut newly_retired = retired.filter(|cell| map.cell(cell.name()).is_none_or(|earlier| !earlier.is_retired()));
    if newly_retired.any(|cell| local.listed.iter().any(|stretch| cell.granted.overlaps(&stretch.span()))) {
        probe!("mesh: took a new actor after a retirement");
        local.renew_actor();
    }
}

/// Looks for such a claim in this cell's own knowledge.
pub(crate) fn review(known: &Knowledge, local: &mut Local) {
    let last = local.replica.last_dot();
    if known.iter().any(|(_, vector)| vector.get(last.actor) > last.sequence) {
        local.renew_actor();
    }
}
