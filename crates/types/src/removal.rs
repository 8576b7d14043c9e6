//! Removing a unit or a whole key. Only numbers and deadlines leave anything behind.

use cellmesh_crdt::{Blob, Dot, Key};
use smallvec::SmallVec;

use crate::kind::{Tags, for_each_unit};
use crate::memory_key::MemoryKey;
use crate::{expiry, number};

/// Removes all that this cell sees of a unit.
pub(crate) fn remove_unit(key: &mut dyn Key, unit_name: &[u8]) {
    remove_plain_versions(key, unit_name, |_| true);
    number::reset(key, unit_name, |_| true);
}

/// Removes the chosen versions of those parts of a unit that belong to no number.
pub(crate) fn remove_plain_versions(key: &mut dyn Key, unit_name: &[u8], is_chosen: impl Fn(Dot) -> bool) {
    let Some(unit) = key.unit(unit_name) else { return };
    let plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part));
    let chosen_parts = plain_parts.filter(|part| part.versions.iter().any(|version| is_chosen(version.dot)));
    for part in chosen_parts.map(|part| part.name.clone()).collect::<SmallVec<[Blob; 2]>>() {
        key.retain(unit_name, &part, &|version| !is_chosen(version.dot));
    }
}

/// Removes all that this cell sees of a key, in every type, and its expiry.
pub(crate) fn remove_key(key: &mut dyn Key, tags: Tags) {
    if !tags.has_collection() {
        expiry::leaving_traces(key, expiry::remove_deadlines);
        return tags.kinds().for_each(|kind| remove_unit(key, &[kind.tag()]));
    }
    // Clearing costs one record however many members there are. What numbers must leave is then put back.
    let mut remains = MemoryKey::beside(key);
    for kind in tags.kinds().filter(|kind| kind.has_numbers()) {
        for_each_unit(key, &[kind.tag()], |unit| {
            if !number::number_parts(unit).is_empty() {
                remains.replace_unit(unit.clone());
                remove_unit(&mut remains, &unit.name);
            }
        });
    }
    expiry::leaving_traces(key, |key| key.clear());
    for unit in remains.units() {
        for part in &unit.parts {
            if let Some(version) = number::strongest_version(part) {
                key.put(&unit.name, &part.name, 0, version.payload.clone());
            }
        }
    }
}
