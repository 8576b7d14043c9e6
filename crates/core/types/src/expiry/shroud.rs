//! A *shroud* names writes that were deleted together with their deadlines.
//!
//! A large key merges in pieces, and its deadlines come first. Without a shroud, its other members would show with no
//! deadline until their own piece came. So a shroud hides its writes at a cell that has it for only a part of the key.

use cellmesh_crdt::{Dot, Key, Unit, probe};
use smallvec::smallvec;

use super::record::{Dots, Record, distinct};
use super::stretches::{Stretches, up_to};
use super::{EXPIRY_UNIT, Expiry, LONG_BEFORE, deadline_ms, has_passed, read};
use crate::{erasure, index, payload};

/// The name of the part that holds a key's shrouds.
pub(super) const SHROUDS: &[u8] = &[0, 0, 2];

pub(super) struct Shroud {
    pub dot: Dot,
    pub made_ms: u64,
    pub writes: Stretches,
    /// A cell that has none of these has none of the deadlines that went, and so does not need the shroud.
    pub firsts: Dots,
}

impl Shroud {
    pub fn read_all(expiry: &Unit) -> impl Iterator<Item = Self> {
        expiry.versions(SHROUDS).iter().filter_map(|version| {
            let ((_, made_ms, writes), rest): ((Option<u64>, _, _), _) =
                postcard::take_from_bytes(&version.payload).ok()?;
            // Release 0.5.0 stored no more.
            let firsts = postcard::from_bytes(rest).unwrap_or_else(|_| smallvec![LONG_BEFORE]);
            Some(Self { dot: version.dot, made_ms, writes, firsts })
        })
    }

    /// Like every record, it starts with its writes' end, which is none.
    fn put(key: &mut dyn Key, writes: &Stretches, earlier: &[Self], more_firsts: impl Iterator<Item = Dot>) {
        let firsts = Vec::from_iter(earlier.iter().flat_map(|it| it.firsts.clone()).chain(more_firsts));
        let mut firsts = distinct(firsts.iter());
        firsts.dedup_by_key(|dot| dot.actor);
        key.put(EXPIRY_UNIT, SHROUDS, 0, payload::encode(&(None::<u64>, key.clock_ms(), writes, firsts)));
    }
}

fn all_writes(shrouds: &[Shroud]) -> Stretches {
    shrouds.iter().flat_map(|shroud| shroud.writes.iter()).collect()
}

/// A cell that has this record, or a life that it stands for, has one of these writes.
fn firsts_of(record: &Record) -> Dots {
    match (record.roots.is_empty(), record.held.is_empty()) {
        (false, _) => record.roots.clone(),
        (true, false) => record.held.firsts().collect(),
        (true, true) => smallvec![LONG_BEFORE],
    }
}

fn all_records(expiry: &Expiry) -> impl Iterator<Item = &Record> {
    expiry.records().chain(expiry.claims.iter().filter(|claim| claim.is_spared()).map(|claim| &claim.record))
}

/// The writes that these shrouds hide at this cell.
pub(super) fn hidden(key: &mut dyn Key, shrouds: &[Shroud]) -> Stretches {
    let (actor, seen) = (key.actor(), key.seen());
    let arriving = shrouds.iter().filter(|shroud| shroud.dot.actor != actor && !seen.has(shroud.dot));
    arriving.flat_map(|shroud| shroud.writes.iter()).collect()
}

/// Deletes the whole key by `delete`, and shrouds the writes that may have a deadline at some cell.
pub(crate) fn shrouding_all(key: &mut dyn Key, delete: impl FnOnce(&mut dyn Key)) {
    if !index::tags(key).has_expiry() {
        return delete(key);
    }
    let expiry = read(key);
    let writes: Stretches = all_records(&expiry).flat_map(|record| record.writes.iter()).collect();
    // The writes between those go too. So a key that is deleted again and again keeps one stretch for each actor.
    let writes = if writes.is_empty() { writes } else { writes.with(&all_writes(&expiry.shrouds)).without_gaps() };
    shrouding(key, &expiry, &writes, delete);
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
        Shroud::put(key, &shrouded, &expiry.shrouds, all_records(expiry).flat_map(firsts_of));
    }
}

/// Any key may, but for a string or a document, which comes with its deadlines. A peer may still have a small key as it
/// was before it shrank, or may get it after it has grown.
fn may_be_cut(key: &mut dyn Key) -> bool {
    let tags = index::tags(key);
    tags.has_collection() || tags.kinds().next().is_none() || key.has_been_large()
}

/// Whether nothing in an expiry unit is due before this time, but perhaps its shrouds.
pub fn is_due_only_for_shrouds(expiry: &Unit, before_ms: u64) -> bool {
    let parts = expiry.parts.iter().filter(|part| *part.name != *SHROUDS).cloned().collect();
    deadline_ms(&Unit { parts, ..Unit::default() }).is_none_or(|at_ms| !has_passed(at_ms, before_ms))
}

pub(crate) fn has_shroud(key: &mut dyn Key) -> bool {
    key.unit(EXPIRY_UNIT).is_some_and(|unit| !unit.versions(SHROUDS).is_empty())
}

/// Writes the key's shrouds again as one that waits for every replica. It is empty if there were none.
pub(crate) fn renew_shroud(key: &mut dyn Key) {
    let shrouds = Vec::from_iter(key.unit(EXPIRY_UNIT).into_iter().flat_map(Shroud::read_all));
    Shroud::put(key, &all_writes(&shrouds), &shrouds, std::iter::once(LONG_BEFORE));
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
        Shroud::put(key, &all_writes(&shrouds), &shrouds, std::iter::empty());
    }
}
