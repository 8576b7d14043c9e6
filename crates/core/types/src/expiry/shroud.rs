//! A *shroud* names writes that were deleted together with their deadlines. Only releases before 0.6 wrote them.
//!
//! Those merged a large key in place, deadlines first, and a store of theirs may still hold half of one. There a shroud
//! hides its writes, which would otherwise show with no deadline until the rest has come.

use cellmesh_crdt::{Dot, Key, Unit};

use super::stretches::Stretches;
use super::{EXPIRY_UNIT, deadline_ms, has_passed, read};
use crate::payload;

/// The name of the part that holds a key's shrouds.
pub(super) const SHROUDS: &[u8] = &[0, 0, 2];

pub(super) struct Shroud {
    pub dot: Dot,
    pub made_ms: u64,
    pub writes: Stretches,
}

impl Shroud {
    pub fn read_all(expiry: &Unit) -> impl Iterator<Item = Self> {
        expiry.versions(SHROUDS).iter().filter_map(|version| {
            let (_, made_ms, writes): (Option<u64>, _, _) = payload::decode(version)?;
            Some(Self { dot: version.dot, made_ms, writes })
        })
    }
}

/// The writes that these shrouds hide at this cell.
pub(super) fn hidden(key: &mut dyn Key, shrouds: &[Shroud]) -> Stretches {
    let seen = key.seen();
    shrouds.iter().filter(|shroud| !seen.has(shroud.dot)).flat_map(|shroud| shroud.writes.iter()).collect()
}

/// Whether nothing in an expiry unit is due before this time, but perhaps its shrouds.
pub(super) fn is_due_only_for_shrouds(expiry: &Unit, before_ms: u64) -> bool {
    let parts = expiry.parts.iter().filter(|part| *part.name != *SHROUDS).cloned().collect();
    deadline_ms(&Unit { parts, ..Unit::default() }).is_none_or(|at_ms| !has_passed(at_ms, before_ms))
}

/// Removes the shrouds once they hide nothing here. Any other replica gets that only with the rest of the key.
pub(super) fn lift(key: &mut dyn Key, settled_ms: u64) {
    let shrouds = read(key).shrouds;
    let are_due = !shrouds.is_empty() && shrouds.iter().all(|shroud| has_passed(shroud.made_ms, settled_ms));
    if are_due && hidden(key, &shrouds).is_empty() {
        key.remove(EXPIRY_UNIT, SHROUDS);
    }
}
