//! Expiry: a deadline is a deletion that waits, and that a longer life can still overrule.
//!
//! It covers what its setter saw and what was written under it. Once the longest life has ended, reads hide what is
//! covered, and the first write deletes it. Writes that were concurrent with the deadline live on.

mod retired;
mod stored;
mod traces;

use std::ops::ControlFlow;

use cellmesh_crdt::{Closing, Key, Unit, probe};
use itertools::Itertools;

pub use self::stored::deadline_ms;
pub(crate) use self::stored::{DEADLINES, Expiry};
pub(crate) use self::traces::{leaving_traces, note_bytes, remove_deadlines};
use crate::index::{self, Writers};
use crate::kind::{Kind, Tags, for_each_unit, scan_prefix};
use crate::memory_key::MemoryKey;
use crate::number::{self, Number};
use crate::{removal, value};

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
        if read(key).ends_ms().any(|end_ms| has_passed(end_ms, settled_ms)) {
            delete_ended(key, settled_ms);
        }
        traces::forget_notes(key, settled_ms);
    }
    is_due
}

/// Replaces every deadline that this cell has seen. `None` is `PERSIST`.
pub(crate) fn set_deadline(key: &mut dyn Key, tags: Tags, deadline_ms: Option<u64>) {
    let replaced = read(key);
    let (seen, unmarked) = match deadline_ms {
        None => Default::default(),
        Some(_) if tags.has_collection() => index::writers(key).summary(),
        Some(_) => Writers::read(key).summary(),
    };
    for unit_name in unmarked {
        number::mark(key, &unit_name);
    }
    let payload = replaced.replacement(key.actor(), deadline_ms, seen);
    leaving_traces(key, |key| {
        remove_deadlines(key);
        key.put(EXPIRY_UNIT, DEADLINES, 0, payload);
    });
}

pub(crate) fn read(key: &mut dyn Key) -> Expiry {
    key.unit(EXPIRY_UNIT).map(Expiry::read).unwrap_or_default()
}

/// What a write falls under. Deadlines that cover nothing are removed first.
pub(crate) fn read_for_write(key: &mut dyn Key) -> Expiry {
    let mut expiry = read(key);
    if expiry.deadline_ms().is_some() {
        if covers_anything(key, &expiry) {
            return expiry;
        }
        probe!("a deadline that covers nothing removed");
        let spent = expiry.spent_parts(key.clock_ms(), true);
        leaving_traces(key, |key| spent.for_each(|part| key.remove(EXPIRY_UNIT, part)));
        expiry = read(key);
    }
    // `TTL` shows this time, so a write must keep it.
    if expiry.ends_ms().next().is_some()
        && let Some(end_ms) = own_end_of_key_ms(key, &expiry)
    {
        probe!("a write shares the time of one that outlived a deletion");
        expiry.join(key.actor(), end_ms);
    }
    expiry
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
        let seen = key.seen();
        !expiry.is_set_within(|dot| seen.has(dot))
    }
}

fn covers_some_of(unit: &Unit, expiry: &Expiry, closings: &[Closing]) -> bool {
    let is_covered = |dot| expiry.covers(dot);
    let mut plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part));
    plain_parts.any(|part| value::winner(&part.versions).is_some_and(|winner| is_covered(winner.dot)))
        || number::places(unit).into_iter().any(|place| Number::read(unit, place, closings).loses_to(is_covered))
}

/// A key as it is without what has expired.
pub(crate) struct Survivors {
    pub(crate) key: MemoryKey,
    /// The latest time at which something ended, which tells whether this is still current.
    last_end_ms: u64,
}

/// What is left of the key, if anything has expired. It is taken out of the key's indexes, if it was kept there.
pub(crate) fn survivors(key: &mut dyn Key) -> Option<Box<Survivors>> {
    let clock_ms = key.clock_ms();
    let expiry = Expiry::read(key.unit(EXPIRY_UNIT).filter(|unit| stored::may_have_ended(unit, clock_ms))?);
    let last_end_ms = expiry.ends_ms().filter(|end_ms| has_passed(*end_ms, clock_ms)).max()?;
    let kept = index::of(key).survivors.take().filter(|kept| kept.last_end_ms == last_end_ms);
    kept.or_else(|| {
        let mut survivors = MemoryKey::beside(key);
        let prefix = if has_all_ended(key, &expiry, clock_ms) { EXPIRY_UNIT } else { b"" };
        for_each_unit(key, prefix, |unit| {
            if may_survive(unit, &expiry, clock_ms) || *unit.name == *EXPIRY_UNIT {
                survivors.replace_unit(unit.clone());
                expire_unit(&mut survivors, &unit.name, &expiry, clock_ms);
            }
        });
        survivors.surroundings.seen = key.seen();
        Some(Box::new(Survivors { key: survivors, last_end_ms }))
    })
}

/// Deletes all that had expired by this time, and the deadlines and claims that said so.
pub(crate) fn delete_ended(key: &mut dyn Key, clock_ms: u64) {
    let expiry = read(key);
    let survives = |unit: &Unit| {
        if may_survive(unit, &expiry, clock_ms) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    };
    if expiry.ends_ms().all(|end_ms| has_passed(end_ms, clock_ms))
        && expiry.has_deadline_passed(clock_ms)
        && (has_all_ended(key, &expiry, clock_ms) || !scan_prefix(key, b"", survives))
    {
        let tags = index::tags(key);
        return removal::remove_key(key, tags);
    }
    probe!("a write outlived a deadline");
    let mut unit_names = Vec::new();
    for_each_unit(key, b"", |unit| unit_names.push(unit.name.clone()));
    leaving_traces(key, |key| unit_names.iter().for_each(|name| expire_unit(key, name, &expiry, clock_ms)));
}

/// Whether a large key's index shows that nothing of it survives, so that it need not be read.
fn has_all_ended(key: &mut dyn Key, expiry: &Expiry, clock_ms: u64) -> bool {
    let writers = (expiry.has_deadline_passed(clock_ms) && key.index().is_some()).then(|| index::plain_writers(key));
    writers.flatten().is_some_and(|writers| writers.dots().all(|last| expiry.covers_all_up_to(last)))
}

fn may_survive(unit: &Unit, expiry: &Expiry, clock_ms: u64) -> bool {
    let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
    Kind::of(unit).is_some() && versions.any(|version| !expiry.has_ended(version.dot, clock_ms))
}

fn expire_unit(key: &mut dyn Key, unit_name: &[u8], expiry: &Expiry, clock_ms: u64) {
    if unit_name == EXPIRY_UNIT {
        let has_deadline_passed = expiry.has_deadline_passed(clock_ms);
        return expiry.spent_parts(clock_ms, has_deadline_passed).for_each(|part| key.remove(EXPIRY_UNIT, part));
    }
    removal::remove_plain_versions(key, unit_name, |dot| expiry.has_ended(dot, clock_ms));
    number::expire(key, unit_name, expiry, clock_ms);
}
