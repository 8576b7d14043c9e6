//! What an element keeps when its pop is [undone](crate::Undoing), so that a cell which has given it meanwhile knows it again.
//!
//! An element's *identity* is a hash of its unit and of the writes that made it. One that has gone back stores the identity that it had.

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::entry::Entry;
use crate::kind::Kind;
use crate::number::{self, WHOLE_UNIT};
use crate::value::{self, ASSIGNMENT};
use crate::{list, payload};

/// Tells an element of a list or a sorted set from all others that its key has ever had.
pub type Identity = [u8; 8];

/// The part that has a list element's. A member's follows its score, and so goes when that is replaced.
const IDENTITY: &[u8] = &[4];

/// The identity of the unit's element.
pub fn identity(unit: &Unit, closings: &[Closing]) -> Identity {
    let has_increments = Kind::of(unit) == Some(Kind::Ranked) && number::sum(unit, WHOLE_UNIT, closings).is_some();
    let is_unchanged = !has_increments && unit.versions(ASSIGNMENT).len() == 1;
    kept(unit).filter(|_| is_unchanged).unwrap_or_else(|| {
        let parts = unit.parts.iter().filter(|part| has_increments || *part.name == *ASSIGNMENT);
        let dots = parts.flat_map(|part| &part.versions).map(|version| version.dot);
        let hashes = dots.map(|dot| xxh3_64_with_seed(&unit.name, dot.actor.0.wrapping_add(dot.sequence)));
        hashes.fold(0, u64::wrapping_add).to_be_bytes()
    })
}

/// The one that it stores, if it has gone back. The unit may be that of a change.
#[inline]
pub fn kept(unit: &Unit) -> Option<Identity> {
    match Kind::of(unit)? {
        Kind::List => (*unit.versions(IDENTITY).first()?.payload).try_into().ok(),
        Kind::Ranked => {
            unit.versions(ASSIGNMENT).iter().find_map(|it| it.payload.get(size_of::<f64>()..)?.try_into().ok())
        }
        _ => None,
    }
}

/// Stores that of the element which has just been pushed to this end.
pub(crate) fn keep_at_end(entry: &mut Entry, is_right: bool, identity: Identity) {
    let Some(last) = list::length(entry.shown()).checked_sub(1) else { return };
    let index = if is_right { last } else { 0 };
    let name = list::names(entry.shown(), index..index + 1).remove(0);
    entry.put(&name, IDENTITY, 0, Blob::new(&identity));
}

/// The same for a member that has just been added with this score.
pub(crate) fn keep_with_score(entry: &mut Entry, unit_name: &[u8], score: f64, identity: Identity) {
    value::assign(entry, unit_name, Blob::new(&payload::join(&[&score.to_le_bytes(), &identity])));
}

/// Removes the unit if it still is that element.
pub fn remove(key: &mut dyn Key, unit_name: &[u8], wanted: Identity) {
    Entry::despite_loss(key, |entry| {
        let is_same = entry.read(unit_name, |unit, closings| Some(identity(unit, closings))) == Some(wanted);
        if is_same && Kind::named(unit_name).is_some_and(|kind| entry.expect(kind).is_ok()) {
            entry.remove_unit(unit_name);
        }
    });
}
