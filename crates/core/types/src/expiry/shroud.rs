//! A *shroud* names writes that were deleted together with their deadlines.
//!
//! A large key merges in pieces, and its deadlines come first. Without a shroud, its other members would show with no
//! deadline until their own piece came. So a shroud hides its writes at a cell that has it for only a part of the key.

use std::ops::ControlFlow;

use cellmesh_crdt::{Dot, Key, Unit, probe};

use super::stretches::{Stretches, up_to};
use super::{EXPIRY_UNIT, Expiry, deadline_ms, has_passed, read};
use crate::kind::{is_member, scan_prefix};
use crate::{erasure, index, payload};

/// The name of the part that holds a key's shrouds.
pub(super) const SHROUDS: &[u8] = &[0, 0, 2];

/// Neither a link nor a merge cuts a key of fewer members and bytes.
const UNCUT_UNITS_MAX: usize = 32;
const UNCUT_BYTES_MAX: usize = 8 << 10;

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

    /// Like every record, it starts with its writes' end, which is none.
    fn put(key: &mut dyn Key, writes: &Stretches) {
        key.put(EXPIRY_UNIT, SHROUDS, 0, payload::encode(&(None::<u64>, key.clock_ms(), writes)));
    }
}

fn all_writes(shrouds: &[Shroud]) -> Stretches {
    shrouds.iter().flat_map(|shroud| shroud.writes.iter()).collect()
}

/// The writes that these shrouds hide at this cell.
pub(super) fn hidden(key: &mut dyn Key, shrouds: &[Shroud]) -> Stretches {
    let (actor, seen) = (key.actor(), key.seen());
    let arriving = shrouds.iter().filter(|shroud| shroud.dot.actor != actor && !seen.has(shroud.dot));
    arriving.flat_map(|shroud| shroud.writes.iter()).collect()
}

/// Deletes the whole key by `delete`, and shrouds the writes that had a deadline.
pub(crate) fn shrouding_all(key: &mut dyn Key, delete: impl FnOnce(&mut dyn Key)) {
    if !index::tags(key).has_expiry() {
        return delete(key);
    }
    let expiry = read(key);
    shrouding(key, &expiry, &expiry.timed(), delete);
}

/// Deletes these writes by `delete`, and shrouds them if the key may merge in pieces.
pub(super) fn shrouding(key: &mut dyn Key, expiry: &Expiry, writes: &Stretches, delete: impl FnOnce(&mut dyn Key)) {
    let mut shrouded = all_writes(&expiry.shrouds);
    if !writes.is_empty() && (!shrouded.is_empty() || may_be_cut(key)) {
        shrouded = shrouded.with(&writes.common(&key.seen().dots().map(up_to).collect()));
    }
    delete(key);
    // An earlier shroud hides nothing at a cell that has all of its write, so this write needs its own.
    if !shrouded.is_empty() && (!has_shroud(key) || !writes.is_empty()) {
        probe!("the members of a large key are shrouded");
        Shroud::put(key, &shrouded);
    }
}

/// A key that has shrunk merges in pieces too, at a cell that still has its members.
fn may_be_cut(key: &mut dyn Key) -> bool {
    let (mut count, mut bytes) = (0, 0);
    key.has_been_large()
        || index::tags(key).has_collection()
            && scan_prefix(key, b"", |unit| {
                if !is_member(unit) {
                    return ControlFlow::Continue(());
                }
                (count, bytes) = (count + 1, bytes + unit.content_bytes());
                if count > UNCUT_UNITS_MAX || bytes > UNCUT_BYTES_MAX {
                    ControlFlow::Break(())
                } else {
                    ControlFlow::Continue(())
                }
            })
}

/// Whether nothing in an expiry unit is due before this time, but perhaps its shrouds.
pub(super) fn is_due_only_for_shrouds(expiry: &Unit, before_ms: u64) -> bool {
    let parts = expiry.parts.iter().filter(|part| *part.name != *SHROUDS).cloned().collect();
    deadline_ms(&Unit { parts, ..Unit::default() }).is_none_or(|at_ms| !has_passed(at_ms, before_ms))
}

pub(crate) fn has_shroud(key: &mut dyn Key) -> bool {
    key.unit(EXPIRY_UNIT).is_some_and(|unit| !unit.versions(SHROUDS).is_empty())
}

/// Writes the key's shrouds again as one, which is empty if there were none.
pub(crate) fn renew_shroud(key: &mut dyn Key) {
    let shrouds = Vec::from_iter(key.unit(EXPIRY_UNIT).into_iter().flat_map(Shroud::read_all));
    Shroud::put(key, &all_writes(&shrouds));
}

/// Removes the shrouds and the echoes of erasures once every replica has the whole key.
///
/// A roll call shows that only for what the keeper had before it. So one visit writes them again, and a later one removes that.
pub(super) fn lift(key: &mut dyn Key, settled_ms: u64) {
    let (actor, shrouds) = (key.actor(), read(key).shrouds);
    if shrouds.is_empty() || !shrouds.iter().all(|shroud| has_passed(shroud.made_ms, settled_ms)) {
        return;
    }
    if shrouds.iter().all(|shroud| shroud.dot.actor == actor) {
        key.remove(EXPIRY_UNIT, SHROUDS);
        erasure::remove_echoes(key);
    } else if hidden(key, &shrouds).is_empty() {
        renew_shroud(key);
    }
}
