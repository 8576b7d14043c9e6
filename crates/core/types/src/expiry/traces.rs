//! What deadlines leave behind when they are removed, for the sake of writes that are not here yet.

use cellmesh_crdt::{Blob, Dot, Key, Part, Unit, Vector, probe};
use smallvec::SmallVec;

use super::lapse::{EARLIER_PAST, LAPSES};
use super::retired::{Retired, holds_notes};
use super::{DEADLINES, EXPIRY_UNIT, has_passed, read};

/// Makes a change that may remove deadlines and claims, and then writes what they must leave.
pub(crate) fn leaving_traces(key: &mut dyn Key, change: impl FnOnce(&mut dyn Key)) {
    let Some(unit) = key.unit(EXPIRY_UNIT) else { return change(key) };
    let tiers =
        Unit { parts: unit.parts.iter().filter(|part| holds_notes(part)).cloned().collect(), ..Unit::default() };
    let (before, actor) = (read(key), key.actor());
    change(key);
    let is_line_over = key.unit(EXPIRY_UNIT).is_none_or(|unit| unit.versions(DEADLINES).is_empty());

    let last_write = || Dot { actor, sequence: key.seen().get(actor) };
    let mut notes = Vec::from_iter(is_line_over.then(|| before.retired(last_write)).flatten());
    if key.unit(EXPIRY_UNIT).is_none() {
        notes.extend(Retired::read_all(&tiers));
    }
    if !notes.is_empty() {
        Retired::add(key, notes);
    }

    // A frame may have been cut inside the key, with some of the writes that were to end still to come.
    let (mut seen, mut after): (Option<Vector>, _) = (None, None);
    for stretch in before.ending_stretches(is_line_over).filter(|stretch| stretch.last.actor != actor) {
        if !after.get_or_insert_with(|| read(key).ended(key.clock_ms())).has_all(stretch.dots())
            && !seen.get_or_insert_with(|| key.seen()).has(stretch.last)
        {
            probe!("a deadline removed ahead of its writes");
            let (name, payload) = stretch.into_claim(key.clock_ms());
            key.put(EXPIRY_UNIT, &name, 0, payload);
        }
    }
}

/// Removes every deadline, claim and lapse, but not the notes. What has ended must go too.
pub(crate) fn remove_deadlines(key: &mut dyn Key) {
    remove_parts(key, |part| !holds_notes(part));
}

/// Removes the deadlines and claims, but for those that hide what has ended.
pub(crate) fn remove_lives(key: &mut dyn Key) {
    let (expiry, clock_ms) = (read(key), key.clock_ms());
    let hides = |part: &Part| {
        [LAPSES, EARLIER_PAST].contains(&&*part.name) || expiry.spent_parts(clock_ms, false).any(|it| *it == *part.name)
    };
    remove_parts(key, |part| !holds_notes(part) && !hides(part));
}

/// How much clearing the key would have to write again.
pub(crate) fn note_bytes(key: &mut dyn Key) -> usize {
    let tiers = key.unit(EXPIRY_UNIT).into_iter().flat_map(|unit| &unit.parts).filter(|part| holds_notes(part));
    tiers.flat_map(|part| &part.versions).map(|version| version.payload.len()).sum()
}

/// Removes the notes that no more writes can need. What had ended by this time must have been deleted.
pub(super) fn forget_notes(key: &mut dyn Key, settled_ms: u64) {
    let notes = key.unit(EXPIRY_UNIT).into_iter().flat_map(Retired::read_all);
    let (spent, needed): (Vec<_>, Vec<_>) = notes.partition(|note| has_passed(note.needed_until_ms, settled_ms));
    if spent.is_empty() {
        return;
    }
    // Without the notes, these claims would fall back to the time they were made under.
    read(key).spared_parts().for_each(|part| key.remove(EXPIRY_UNIT, part));
    remove_parts(key, holds_notes);
    if !needed.is_empty() {
        Retired::add(key, needed);
    }
}

fn remove_parts(key: &mut dyn Key, is_chosen: impl Fn(&Part) -> bool) {
    let parts = key.unit(EXPIRY_UNIT).into_iter().flat_map(|unit| &unit.parts).filter(|part| is_chosen(part));
    for name in parts.map(|part| part.name.clone()).collect::<SmallVec<[Blob; 2]>>() {
        key.remove(EXPIRY_UNIT, &name);
    }
}
