//! Removing a unit or a whole key. Only numbers, deadlines and seals leave anything behind.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Dot, Key, Part};
use smallvec::SmallVec;

use crate::finals::{self, KEY_SEAL_UNIT};
use crate::kind::{Kind, Tags, for_each_unit, scan_prefix};
use crate::memory_key::MemoryKey;
use crate::{erasure, expiry, index, number, payload};

/// Removes all that this cell sees of a unit.
pub(crate) fn remove_unit(key: &mut dyn Key, unit_name: &[u8]) {
    remove_plain_versions(key, unit_name, b"", |_, _| true);
    number::reset(key, unit_name, &[number::WHOLE_UNIT]);
}

/// Removes the chosen versions of those parts at and under a place that belong to no number.
pub(crate) fn remove_plain_versions(
    key: &mut dyn Key,
    unit_name: &[u8],
    place: &[u8],
    is_chosen: impl Fn(&[u8], Dot) -> bool,
) {
    let Some(unit) = key.unit(unit_name) else { return };
    let plain_parts = payload::parts_under(&unit.parts, place).iter().filter(|part| !number::is_number_part(part));
    let chosen_parts =
        plain_parts.filter(|part| part.versions.iter().any(|version| is_chosen(&part.name, version.dot)));
    for part in chosen_parts.map(|part| part.name.clone()).collect::<SmallVec<[Blob; 2]>>() {
        key.retain(unit_name, &part, &|version| !is_chosen(&part, version.dot));
    }
}

/// Removes all that this cell sees of a key, in every type, and its expiry.
pub(crate) fn remove_key(key: &mut dyn Key, tags: Tags) {
    let has_seals = tags.has_seals() && finals::may_have_seals(key);
    if has_seals {
        finals::forget_listing(key, KEY_SEAL_UNIT);
    }
    match erasure::is_needed(key, tags) {
        true => erasure::erase(key),
        false if has_seals => remove_all_but_seals(key),
        false => remove_all_units(key, tags),
    }
}

fn remove_all_but_seals(key: &mut dyn Key) {
    let names = occupied_beside_seals(key);
    expiry::leaving_traces(key, expiry::remove_deadlines);
    names.iter().for_each(|name| remove_unit(key, name));
}

/// The names of the units that a removal changes, in a key with seals.
pub(crate) fn occupied_beside_seals(key: &mut dyn Key) -> Vec<Blob> {
    let mut names = Vec::new();
    match index::few_occupied(key) {
        Some(few) => names.extend(few.into_iter().chain(finals::occupied_sealed_members(key))),
        None => for_each_unit(key, b"", |unit| names.extend(index::is_occupied(unit).then(|| unit.name.clone()))),
    }
    names.sort_unstable();
    names.dedup();
    names
}

fn remove_all_units(key: &mut dyn Key, tags: Tags) {
    let few_units = match tags.has_collection() {
        true => index::few_occupied(key).map(Into::into).or_else(|| units_cheaper_than_notes(key, tags)),
        false => Some(tags.kinds().map(|kind| Blob::new(&[kind.tag()])).collect())
            .filter(|_| !(tags.has(Kind::Document) && is_much_edited(key))),
    };
    if let Some(unit_names) = few_units {
        expiry::leaving_traces(key, expiry::remove_deadlines);
        return unit_names.iter().for_each(|name| remove_unit(key, name));
    }
    // Clearing costs one record however many members there are. What numbers must leave is then put back.
    assert!(!finals::may_have_seals(key), "clearing the key would end its seals");
    let mut count = 0;
    if key.index().is_some() {
        index::for_each_numbered(key, tags, |_| count += 1);
        key.take_room(count, size_of::<[Blob; 3]>());
    }
    let (mut scratch, mut remains) = (MemoryKey::beside(key), Vec::with_capacity(count));
    index::for_each_numbered(key, tags, |unit| {
        scratch.replace_unit(unit.clone());
        remove_unit(&mut scratch, &unit.name);
        if let Some(left) = scratch.unit(&unit.name) {
            let carried = |part: &Part| Some((unit.name.clone(), part.name.clone(), number::carried_over(left, part)?));
            remains.extend(left.parts.iter().filter_map(carried));
        }
        scratch.clear();
    });
    expiry::leaving_traces(key, |key| key.clear());
    remains.into_iter().for_each(|(unit_name, part, payload)| key.put(&unit_name, &part, 0, payload));
}

fn is_much_edited(key: &mut dyn Key) -> bool {
    const PARTS_MIN: usize = 4096;
    key.unit(&[Kind::Document.tag()]).is_some_and(|unit| unit.parts.len() >= PARTS_MIN)
}

/// The names of all units of a collection, if removing each takes fewer bytes than writing its expiry's notes again.
fn units_cheaper_than_notes(key: &mut dyn Key, tags: Tags) -> Option<SmallVec<[Blob; 1]>> {
    let mut bytes_left = tags.has_expiry().then(|| expiry::note_bytes(key)).filter(|bytes| *bytes > 0)?;
    let mut names = SmallVec::new();
    let has_too_many = scan_prefix(key, b"", |unit| {
        names.extend(Kind::of(unit).map(|_| unit.name.clone()));
        bytes_left = bytes_left.saturating_sub(unit.name.len());
        if bytes_left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    (!has_too_many).then_some(names)
}
