//! Tells what removals and deadlines leave behind from values. A nearly full disk takes the one and not the other.

use cellmesh_crdt::{Part, Unit};

use crate::kind::Kind;
use crate::number;
use crate::stream::layout::Role;

/// Whether this part of a delta's unit may come of a command that only takes away.
pub fn is_trace(unit: &Unit, part: &Part) -> bool {
    match Kind::of(unit) {
        // Deadlines, erasures, and the seals of whole keys.
        None => true,
        // A removal may list the increments that it has spared.
        Some(_) if number::is_number_part(part) => !number::is_run_name(&part.name) || unit.lists_all_counts(),
        Some(Kind::Document) => crate::json::is_trace(part),
        Some(Kind::Stream) => !matches!(Role::of(&unit.name), Some(Role::Entry | Role::Consumer | Role::Pending)),
        Some(_) => false,
    }
}
