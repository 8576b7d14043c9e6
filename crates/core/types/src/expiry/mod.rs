//! Expiry: a deadline is a deletion that waits, and that a longer life can still overrule.
//!
//! It covers what its setter saw and what was written under it. Once the longest life has ended, reads hide what is
//! covered. A write that replaces it deletes it, and one that only adds to the key leaves it hidden behind a [`lapse`].
//! Writes that were concurrent with the deadline live on.

mod exposure;
mod lapse;
mod retired;
mod steps;
mod stored;
mod stretches;
mod survivors;
mod traces;

use std::ops::ControlFlow;

use cellmesh_crdt::{Closing, Dot, Key, Unit, probe};
use itertools::Itertools;

pub use self::exposure::{key_rests_on, rests_on};
pub(crate) use self::exposure::{origin, origin_in_transaction};
use self::lapse::{EARLIER_PAST, LAPSES, Lapse, Past};
use self::retired::Retired;
pub use self::steps::delete_some_expired;
use self::stored::Successor;
pub use self::stored::deadline_ms;
pub(crate) use self::stored::{DEADLINES, Expiry};
pub(crate) use self::survivors::Survivors;
pub(crate) use self::traces::{leaving_traces, note_bytes, remove_deadlines, remove_lives};
use crate::index::{self, Writers};
use crate::kind::{Kind, for_each_unit, scan_prefix};
use crate::memory_key::MemoryKey;
use crate::number::{self, Number};
use crate::{payload, removal, value};

/// The name of the unit that holds a key's deadlines. It sorts before every other unit.
pub const EXPIRY_UNIT: &[u8] = &[0];

/// Stored for a deadline that had passed when it was set, so that it has passed by every clock.
pub(crate) const LONG_AGO_MS: u64 = 0;

pub(crate) fn has_passed(deadline_ms: u64, clock_ms: u64) -> bool {
    deadline_ms < clock_ms || deadline_ms == LONG_AGO_MS
}

/// Deletes what has expired of a key that nobody writes, and says whether there was any.
///
/// A dark cell may hold a longer life. So this cell must have all that every replica had written by `settled_ms`.
pub fn delete_expired(key: &mut dyn Key, settled_ms: u64) -> bool {
    let settled_ms = settled_ms.min(key.clock_ms());
    let is_due = key.unit(EXPIRY_UNIT).and_then(deadline_ms).is_some_and(|deadline| has_passed(deadline, settled_ms));
    if is_due {
        let mut expiry = revise_lapse(key);
        match expiry.lapse.take_if(|lapse| !has_passed(lapse.past.ended_ms, settled_ms)) {
            Some(lapse) => delete_earlier_lives(key, &lapse, settled_ms),
            None => key.remove(EXPIRY_UNIT, EARLIER_PAST),
        }
        if !expiry.ended(settled_ms).is_empty() {
            delete_ended(key, &expiry, settled_ms);
        }
        traces::forget_notes(key, settled_ms);
    }
    is_due
}

/// A key that starts anew every second never has a settled lapse. So one visit notes what has ended, and a later one
/// deletes that.
fn delete_earlier_lives(key: &mut dyn Key, lapse: &Lapse, settled_ms: u64) {
    if let Some(earlier) = key.unit(EXPIRY_UNIT).and_then(Past::read_earlier) {
        if !has_passed(earlier.ended_ms, settled_ms) {
            return;
        }
        probe!("the earlier lives of a busy key deleted");
        let (ended, mut unit_names) = (Expiry::of_lapse(lapse.within(&earlier)), Vec::new());
        for_each_unit(key, b"", |unit| unit_names.extend(Kind::of(unit).map(|_| unit.name.clone())));
        unit_names.iter().for_each(|name| expire_unit(key, name, &ended, settled_ms));
    }
    key.put(EXPIRY_UNIT, EARLIER_PAST, 0, payload::encode(&lapse.to_past()));
}

/// Replaces every deadline that this cell has seen. `None` is `PERSIST`.
pub(crate) fn set_deadline(
    key: &mut dyn Key,
    mut survivors: Option<&mut Survivors>,
    origin: Option<Dot>,
    deadline_ms: Option<u64>,
) {
    let (replaced, clock_ms) = (read(key), key.clock_ms());
    let has_ended = |dot| replaced.has_ended(dot, clock_ms);
    for unit_name in survivors.as_mut().map(|left| left.watched(key)).into_iter().flatten() {
        number::renew_notches(key, unit_name, has_ended);
    }
    let (seen, unmarked) = match deadline_ms {
        None => Default::default(),
        Some(_) if index::tags(key).has_collection() => index::writers(key).summary(),
        Some(_) => Writers::read(key).summary(),
    };
    for unit_name in unmarked {
        number::mark(key, &unit_name, has_ended);
        survivors.iter_mut().for_each(|left| left.note_change(&unit_name));
    }
    let (lifted, other_notes) = Retired::recent(key);
    let successor = Successor { actor: key.actor(), at_ms: deadline_ms, seen, origin, lifted: &lifted };
    let (began_ms, payload) = replaced.replacement(successor, clock_ms);
    leaving_traces(key, |key| {
        remove_lives(key);
        if !lifted.is_empty() {
            Retired::replace_recent(key, other_notes);
        }
        key.put(EXPIRY_UNIT, DEADLINES, began_ms, payload);
    });
}

pub(crate) fn read(key: &mut dyn Key) -> Expiry {
    let clock_ms = key.clock_ms();
    key.unit(EXPIRY_UNIT).map(|unit| Expiry::read(unit, clock_ms)).unwrap_or_default()
}

/// Writes down what concurrent lives have made of the lapses, so that it stays when those lives are replaced.
pub(crate) fn revise_lapse(key: &mut dyn Key) -> Expiry {
    let mut expiry = read(key);
    if std::mem::take(&mut expiry.is_lapse_revised) {
        probe!("a lapse met a concurrent life");
        key.retain(EXPIRY_UNIT, DEADLINES, &|deadline| expiry.has_deadline(deadline.dot));
        match &expiry.lapse {
            Some(lapse) => key.put(EXPIRY_UNIT, LAPSES, 0, payload::encode(lapse)),
            None => key.remove(EXPIRY_UNIT, LAPSES),
        }
    }
    expiry
}

/// Replaces deadlines that have passed by a lapse, so that new writes do not fall under them.
fn start_anew(key: &mut dyn Key, expiry: &Expiry, survivors: &mut Survivors) {
    let (clock_ms, closings, mut anchors) = (key.clock_ms(), key.closings(), Vec::new());
    if expiry.is_pending() {
        return delete_ended(key, expiry, clock_ms);
    }
    probe!("an expired key started anew");
    for name in survivors.watched(key) {
        match key.unit(name).map(|unit| number::anchors_at_end(unit, &closings, expiry, clock_ms)) {
            Some(None) => expire_unit(key, name, expiry, clock_ms),
            ended => anchors.extend(ended.flatten().unwrap_or_default()),
        }
    }
    let lapse = payload::encode(&expiry.next_lapse(anchors, clock_ms));
    leaving_traces(key, |key| {
        expiry.spent_parts(clock_ms, true).for_each(|part| key.remove(EXPIRY_UNIT, part));
        key.put(EXPIRY_UNIT, LAPSES, 0, lapse);
    });
}

/// What a write falls under. Deadlines that have passed or cover nothing are removed first.
pub(crate) fn read_for_write(key: &mut dyn Key, survivors: &mut Option<Box<Survivors>>) -> Expiry {
    let mut expiry = revise_lapse(key);
    if let Some(left) = survivors.as_mut().filter(|_| expiry.has_deadline_passed(key.clock_ms())) {
        start_anew(key, &expiry, left);
        left.note_change(EXPIRY_UNIT);
        // Deleting, where that was needed, has ended less than before.
        (expiry, *survivors) = (read(key), Survivors::renew(survivors.take(), key));
    }
    if expiry.deadline_ms().is_some() {
        if covers_anything(shown(key, survivors), &expiry) {
            return expiry;
        }
        probe!("a deadline that covers nothing removed");
        leaving_traces(key, |key| expiry.line_parts().for_each(|part| key.remove(EXPIRY_UNIT, part)));
        survivors.iter_mut().for_each(|left| left.note_change(EXPIRY_UNIT));
        expiry = read(key);
    }
    // `TTL` shows this time, so a write must keep it.
    if expiry.ends_ms().next().is_some()
        && let Some(end_ms) = end_of_key_ms(shown(key, survivors))
    {
        probe!("a write shares the time of one that outlived a deletion");
        expiry.join(key.actor(), end_ms);
    }
    expiry
}

/// The units that reads see.
pub(crate) fn shown<'a>(key: &'a mut dyn Key, survivors: &'a mut Option<Box<Survivors>>) -> &'a mut dyn Key {
    match survivors {
        Some(survivors) => survivors.shown(key),
        None => key,
    }
}

/// Puts the present write under the deadlines.
pub(crate) fn claim(key: &mut dyn Key, expiry: &Expiry) {
    if let Some((name, payload)) = expiry.claim(key.actor()) {
        key.put(EXPIRY_UNIT, &name, 0, payload);
    }
}

/// When the key expires: at its deadline or, without one, when the last of its writes has reached a time of its own.
pub(crate) fn end_of_key_ms(key: &mut dyn Key) -> Option<u64> {
    let expiry = read(key);
    expiry.deadline_ms().filter(|_| covers_anything(key, &expiry)).or_else(|| own_end_of_key_ms(key, &expiry))
}

/// When the last write that shows reaches a time of its own, unless one has none.
fn own_end_of_key_ms(key: &mut dyn Key, expiry: &Expiry) -> Option<u64> {
    let mut own_ends_ms = expiry.ends_ms().filter(|end_ms| Some(*end_ms) != expiry.deadline_ms()).sorted();
    own_ends_ms.as_slice().first()?;
    index::of(key).own_end_ms.unwrap_or_else(|| {
        let closings = key.closings();
        let shows = |unit: &Unit| match value::is_visible(unit, &closings) {
            true => ControlFlow::Break(()),
            false => ControlFlow::Continue(()),
        };
        let exists = scan_prefix(key, b"", shows);
        let end_ms = own_ends_ms.find(|end_ms| exists && !shows_anything_at(key, expiry, end_ms.saturating_add(1)));
        *index::of(key).own_end_ms.insert(end_ms)
    })
}

fn shows_anything_at(key: &mut dyn Key, expiry: &Expiry, clock_ms: u64) -> bool {
    let (closings, mut left) = (key.closings(), MemoryKey::beside(key));
    scan_prefix(key, b"", |unit| {
        if may_survive(unit, expiry, clock_ms) {
            left.replace_unit(unit.clone());
            expire_unit(&mut left, &unit.name, expiry, clock_ms);
        }
        let shows = left.unit(&unit.name).is_some_and(|unit| value::is_visible(unit, &closings));
        if shows { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    })
}

/// Whether the deadlines would take anything that shows. If not, concurrent writes have replaced all that they were
/// set for, and the key has no time to live.
pub(crate) fn covers_anything(key: &mut dyn Key, expiry: &Expiry) -> bool {
    let closings = key.closings();
    let is_covered = |unit: &Unit| value::is_visible(unit, &closings) && covers_some_of(unit, expiry, &closings);
    // Every write under a deadline asks this, and a scan of a large key reads the disk.
    let last_found = index::existing(key).and_then(|indexes| indexes.covered_unit.clone());
    if last_found.is_some_and(|name| key.unit(&name).is_some_and(is_covered)) {
        return true;
    }
    let mut found = None;
    scan_prefix(key, b"", |unit| {
        found = is_covered(unit).then(|| unit.name.clone());
        if found.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    if let Some(indexes) = index::existing(key) {
        indexes.covered_unit.clone_from(&found);
    }
    // A frame may have been cut inside the key, with what the deadlines cover still to come.
    found.is_some() || {
        let (actor, seen) = (key.actor(), key.seen());
        !expiry.is_set_within(|dot| dot.actor == actor || seen.has(dot))
    }
}

fn covers_some_of(unit: &Unit, expiry: &Expiry, closings: &[Closing]) -> bool {
    let is_covered = |dot| expiry.covers(dot);
    let mut plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part));
    plain_parts.any(|part| value::winner(&part.versions).is_some_and(|winner| is_covered(winner.dot)))
        || number::places(unit).into_iter().any(|place| Number::read(unit, place, closings).loses_to(is_covered))
}

/// Deletes all that had expired by this time, and the deadlines, claims and lapse that said so.
pub(crate) fn delete_ended(key: &mut dyn Key, expiry: &Expiry, clock_ms: u64) {
    let survives = |unit: &Unit| {
        if may_survive(unit, expiry, clock_ms) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    if expiry.ends_ms().all(|end_ms| has_passed(end_ms, clock_ms))
        && (expiry.has_deadline_passed(clock_ms) || expiry.lapse.is_some())
        && (has_all_ended(key, expiry, clock_ms) || !scan_prefix(key, b"", survives))
    {
        let tags = index::tags(key);
        return removal::remove_key(key, tags);
    }
    probe!("a write outlived a deadline");
    let mut unit_names = Vec::new();
    for_each_unit(key, b"", |unit| unit_names.push(unit.name.clone()));
    leaving_traces(key, |key| unit_names.iter().for_each(|name| expire_unit(key, name, expiry, clock_ms)));
}

/// Whether a large key's index shows that nothing of it survives, so that it need not be read.
fn has_all_ended(key: &mut dyn Key, expiry: &Expiry, clock_ms: u64) -> bool {
    let writers = (expiry.has_deadline_passed(clock_ms) && key.index().is_some()).then(|| index::plain_writers(key));
    writers.flatten().is_some_and(|writers| writers.dots().all(|last| expiry.covers_all_up_to(last)))
}

fn may_survive(unit: &Unit, expiry: &Expiry, clock_ms: u64) -> bool {
    let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
    Kind::of(unit).is_some_and(|kind| kind == Kind::Stock || versions.any(|it| !expiry.has_ended(it.dot, clock_ms)))
}

fn expire_unit(key: &mut dyn Key, unit_name: &[u8], expiry: &Expiry, clock_ms: u64) {
    if unit_name != EXPIRY_UNIT {
        return expire_place(key, unit_name, b"", expiry, clock_ms);
    }
    let spent = expiry.spent_parts(clock_ms, expiry.has_deadline_passed(clock_ms));
    spent
        .chain(expiry.lapse.iter().flat_map(|_| [LAPSES, EARLIER_PAST]))
        .for_each(|part| key.remove(EXPIRY_UNIT, part));
    key.retain(EXPIRY_UNIT, DEADLINES, &|deadline| expiry.has_deadline(deadline.dot));
}

/// Deletes what has expired at and under one place of a unit. A deadline that was set for another type takes no stock.
pub(crate) fn expire_place(key: &mut dyn Key, unit_name: &[u8], place: &[u8], expiry: &Expiry, clock_ms: u64) {
    if unit_name == [Kind::Stock.tag()] {
        return;
    }
    removal::remove_plain_versions(key, unit_name, place, |dot| expiry.has_ended(dot, clock_ms));
    number::expire(key, unit_name, place, expiry, clock_ms);
}
