//! About how much memory decoded items take. Batches and the budget are counted in it.
//!
//! A squeezed payload counts in full, since a slow link expands it.

use cellmesh_crdt::{Frame, KeyDelta, Part, Unit, Vector, Version};

/// What a key or a part takes besides its bytes.
pub(crate) const OVERHEAD_BYTES: usize = 96;
/// What a frame with nothing in it takes.
pub(crate) const EMPTY_FRAME_BYTES: usize = 4 * OVERHEAD_BYTES;

pub(crate) fn of_part(part: &Part) -> usize {
    OVERHEAD_BYTES + part.name.len() + part.versions.iter().map(Version::full_bytes).sum::<usize>()
}

pub(crate) fn of_unit(unit: &Unit) -> usize {
    unit.name.len() + unit.parts.iter().map(of_part).sum::<usize>()
}

pub(crate) fn of_key(delta: &KeyDelta) -> usize {
    OVERHEAD_BYTES + delta.key.len() + delta.units.iter().map(of_unit).sum::<usize>()
}

/// The weight of the parts that a cell with this knowledge has, or has seen removed.
pub(crate) fn known(delta: &KeyDelta, theirs: &Vector) -> usize {
    let parts = delta.units.iter().flat_map(|unit| &unit.parts).filter(|part| !part.versions.is_empty());
    parts.filter(|part| part.versions.iter().all(|version| theirs.has(version.dot))).map(of_part).sum()
}

pub(crate) fn of_frame(frame: &Frame) -> usize {
    EMPTY_FRAME_BYTES + frame.keys.iter().map(of_key).sum::<usize>() + frame.removals.memory_bytes()
}
