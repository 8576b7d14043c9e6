//! What deadlines leave behind when they are removed, for the sake of writes that are not here yet.

use cellmesh_crdt::{Blob, Dot, Key, Part, Unit, Vector, probe};
use smallvec::SmallVec;

use super::claim::Terms;
use super::lapse::LAPSES;
use super::life::Life;
use super::record::{NEVER, Record};
use super::retired::{Retired, holds_notes};
use super::shroud::SHROUDS;
use super::stretches::Stretches;
use super::{EXPIRY_UNIT, Expiry, has_passed, read};

/// Makes a change that may remove records, and then writes what they must leave.
pub(crate) fn leaving_traces(key: &mut dyn Key, change: impl FnOnce(&mut dyn Key)) {
    let Some(unit) = key.unit(EXPIRY_UNIT) else { return change(key) };
    let tiers =
        Unit { parts: unit.parts.iter().filter(|part| holds_notes(part)).cloned().collect(), ..Unit::default() };
    let (before, actor) = (read(key), key.actor());
    change(key);
    let after = read(key);
    before.overruled.keep(key, &after.overruled);

    let goes_on = |Life { record, .. }: &Life| {
        after.lives.iter().any(|heir| heir.record.dot == record.dot || heir.replaced(record.dot, &record.roots))
    };
    let removed = SmallVec::<[&Life; 2]>::from_iter(before.lives.iter().filter(|life| !goes_on(life)));
    let mut notes = Vec::from_iter(Retired::of(&removed, || Dot { actor, sequence: key.seen().get(actor) }));
    if key.unit(EXPIRY_UNIT).is_none() {
        notes.extend(Retired::read_all(&tiers));
    }
    if !notes.is_empty() {
        Retired::add(key, notes);
    }
    claim_what_is_to_come(key, &before, &after);
}

/// An earlier release may have left the key half merged, with some of the writes that were to end still to come.
fn claim_what_is_to_come(key: &mut dyn Key, before: &Expiry, after: &Expiry) {
    let (actor, clock_ms, mut seen) = (key.actor(), key.clock_ms(), None::<Vector>);
    for (end_ms, ending) in before.ends.iter().filter(|(end_ms, _)| *end_ms != NEVER) {
        let is_over = has_passed(*end_ms, clock_ms);
        let listed = after.ends.iter().filter(|(at_ms, _)| !is_over || has_passed(*at_ms, clock_ms));
        let unlisted: Stretches = listed.fold(ending.clone(), |left, (_, writes)| left.without(writes));
        for record in before.records() {
            for (first, last) in unlisted.common(&record.writes).iter() {
                if last.actor != actor && !last.is_pending() && !seen.get_or_insert_with(|| key.seen()).has(last) {
                    probe!("a deadline removed ahead of its writes");
                    // Writes that have ended count as deleted, so no later life of their line may bring them back.
                    let terms = match is_over {
                        true => Terms { end_ms: *end_ms, is_dated: true, ..Terms::default() },
                        false => Terms::of(record, *end_ms),
                    };
                    terms.put_closed(key, (first, last));
                }
            }
        }
    }
}

/// Removes every life, claim and lapse, but not the notes and shrouds. What has ended must go too.
pub(crate) fn remove_deadlines(key: &mut dyn Key) {
    remove_parts(key, |part| !holds_notes(part) && *part.name != *SHROUDS);
}

/// Removes the lives and claims of a key that shows nothing any more, but for those that hide what has ended.
pub(crate) fn remove_lives(key: &mut dyn Key) {
    let (expiry, clock_ms) = (read(key), key.clock_ms());
    let running = expiry.records().filter(|it| *it.part != *LAPSES && !expiry.has_ended_some(it, clock_ms));
    leaving_traces(key, |key| remove_records(key, running));
}

/// Claims the writes that records or notes, which have now been removed, had tied to one of the chosen times.
pub(super) fn keep_ends(key: &mut dyn Key, before: &Expiry, is_chosen: impl Fn(u64) -> bool) {
    let after = read(key);
    for (end_ms, ending) in before.ends.iter().filter(|(end_ms, _)| is_chosen(*end_ms)) {
        // A lapse that waits to be settled goes on hiding its writes.
        let waiting = before.lapses.iter().filter(|lapse| lapse.record.end_ms == *end_ms);
        let ending = waiting.fold(ending.clone(), |left, lapse| left.without(&lapse.record.writes));
        let listed = |is_then: bool| -> Stretches {
            let ends = after.ends.iter().filter(|(at_ms, _)| (at_ms == end_ms) == is_then);
            ends.flat_map(|(_, writes)| writes.iter()).collect()
        };
        let loose = if *end_ms == NEVER { ending.common(&listed(false)) } else { ending.without(&listed(true)) };
        // A claim cannot be endless, so it ends within a life that is.
        let endless = after.lives.iter().find(|life| *end_ms == NEVER && !life.has_time());
        let terms = match endless {
            Some(life) => Terms { is_dated: true, ..Terms::of(&life.record, life.began_ms) },
            None => Terms { end_ms: *end_ms, is_dated: true, ..Terms::default() },
        };
        for stretch in loose.iter().filter(|(_, last)| !last.is_pending()) {
            probe!("a longer life kept a part of what had ended");
            terms.put_closed(key, stretch);
        }
    }
}

pub(super) fn remove_records<'a>(key: &mut dyn Key, records: impl Iterator<Item = &'a Record>) {
    records.for_each(|record| key.retain(EXPIRY_UNIT, &record.part, &|version| version.dot != record.dot));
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
    let expiry = read(key);
    // Without the notes, these claims would fall back to the time they were made under.
    let spared = expiry.claims.iter().filter(|claim| claim.is_spared() && !claim.record.named.is_empty());
    remove_records(key, spared.map(|claim| &claim.record));
    remove_parts(key, holds_notes);
    if !needed.is_empty() {
        Retired::add(key, needed);
    }
    let after = read(key);
    expiry.overruled.keep(key, &after.overruled);
    keep_ends(key, &expiry, |end_ms| !has_passed(end_ms, settled_ms));
}

pub(super) fn remove_parts(key: &mut dyn Key, is_chosen: impl Fn(&Part) -> bool) {
    let parts = key.unit(EXPIRY_UNIT).into_iter().flat_map(|unit| &unit.parts).filter(|part| is_chosen(part));
    for name in parts.map(|part| part.name.clone()).collect::<SmallVec<[Blob; 2]>>() {
        key.remove(EXPIRY_UNIT, &name);
    }
}
