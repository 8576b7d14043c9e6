//! What deadlines leave behind when they are removed, for the sake of writes that are not here yet.

use cellmesh_crdt::{Blob, Key, Vector, probe};
use smallvec::SmallVec;

use super::retired::{RETIRED, Retired};
use super::{DEADLINES, EXPIRY_UNIT, has_passed, read};

/// Makes a change that may remove deadlines and claims, and then writes what they must leave.
pub(crate) fn leaving_traces(key: &mut dyn Key, change: impl FnOnce(&mut dyn Key)) {
    let Some(had_notes) = key.unit(EXPIRY_UNIT).map(|unit| !unit.versions(RETIRED).is_empty()) else {
        return change(key);
    };
    let (before, actor) = (read(key), key.actor());
    let mut notes = read_notes(key);
    change(key);
    let mut has_part = |part| key.unit(EXPIRY_UNIT).is_some_and(|unit| !unit.versions(part).is_empty());
    let (is_line_over, were_notes_cleared) = (!has_part(DEADLINES), had_notes && !has_part(RETIRED));

    let note = is_line_over.then(|| before.retired(actor)).flatten();
    if note.is_some() || were_notes_cleared {
        notes.extend(note);
        key.put(EXPIRY_UNIT, RETIRED, 0, Retired::encode_all(notes));
    }

    // A frame may have been cut inside the key, with some of the writes that were to end still to come.
    let mut seen: Option<Vector> = None;
    for stretch in before.ending_stretches(is_line_over).filter(|stretch| stretch.last.actor != actor) {
        if !seen.get_or_insert_with(|| key.seen()).has(stretch.last) {
            probe!("a deadline removed ahead of its writes");
            let (name, payload) = stretch.into_claim(key.clock_ms());
            key.put(EXPIRY_UNIT, &name, 0, payload);
        }
    }
}

/// Removes every deadline and claim, but not the notes.
pub(crate) fn remove_deadlines(key: &mut dyn Key) {
    let parts = key.unit(EXPIRY_UNIT).into_iter().flat_map(|unit| &unit.parts).map(|part| part.name.clone());
    for part in parts.filter(|part| **part != *RETIRED).collect::<SmallVec<[Blob; 2]>>() {
        key.remove(EXPIRY_UNIT, &part);
    }
}

/// Removes the notes that no more writes can need. What had ended by this time must have been deleted.
pub(super) fn forget_notes(key: &mut dyn Key, settled_ms: u64) {
    let (spent, needed): (Vec<_>, Vec<_>) =
        read_notes(key).into_iter().partition(|note| has_passed(note.needed_until_ms, settled_ms));
    if spent.is_empty() {
        return;
    }
    // Without the notes, these claims would fall back to the time they were made under.
    read(key).spared_parts().for_each(|part| key.remove(EXPIRY_UNIT, part));
    if needed.is_empty() {
        key.remove(EXPIRY_UNIT, RETIRED);
    } else {
        key.put(EXPIRY_UNIT, RETIRED, 0, Retired::encode_all(needed));
    }
}

fn read_notes(key: &mut dyn Key) -> Vec<Retired> {
    key.unit(EXPIRY_UNIT).map(Retired::read_all).unwrap_or_default()
}
