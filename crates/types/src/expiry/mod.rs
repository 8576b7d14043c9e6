//! Expiry: a deadline is a deletion that waits, and that a longer life can still overrule.
//!
//! It covers what its setter saw and what was written under it. Once the longest life has ended, reads hide what is
//! covered, and the first write deletes it. Writes that were concurrent with the deadline live on.

mod coverage;

use std::ops::ControlFlow;

use cellmesh_crdt::{Closing, Key, Unit, Version, probe};

pub(crate) use self::coverage::Coverage;
pub use self::coverage::deadline_ms;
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
        delete_covered(key);
    }
    is_due
}

/// Replaces every deadline that this cell has seen. `None` is `PERSIST`.
pub(crate) fn set_deadline(key: &mut dyn Key, tags: Tags, deadline_ms: Option<u64>) {
    removal::remove_unit(key, EXPIRY_UNIT);
    let (seen, unmarked) = match deadline_ms {
        None => Default::default(),
        Some(_) if tags.has_collection() => index::writers(key).summary(),
        Some(_) => Writers::read(key).summary(),
    };
    for unit_name in unmarked {
        number::mark(key, &unit_name);
    }
    key.put(EXPIRY_UNIT, coverage::DEADLINES, 0, coverage::deadline_payload(deadline_ms, &seen));
}

/// Puts the present write under the deadlines.
pub(crate) fn claim(key: &mut dyn Key, coverage: &Coverage) {
    let actor = key.actor();
    if let Some((name, payload)) = key.unit(EXPIRY_UNIT).and_then(|expiry| coverage.claim(expiry, actor)) {
        key.put(EXPIRY_UNIT, &name, 0, payload);
    }
}

/// Whether the deadlines would take anything that shows. If not, concurrent writes have replaced all that they were
/// set for, and the key has no time to live.
pub(crate) fn covers_anything(key: &mut dyn Key, coverage: &Coverage) -> bool {
    let closings = key.closings();
    let is_covered = |unit: &Unit| value::is_visible(unit, &closings) && covers_some_of(unit, coverage, &closings);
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
    found.is_some() || !coverage.is_set_within(&key.seen())
}

fn covers_some_of(unit: &Unit, coverage: &Coverage, closings: &[Closing]) -> bool {
    let is_covered = |version: &Version| coverage.has(version.dot);
    let mut plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part));
    plain_parts.any(|part| value::winner(&part.versions).is_some_and(is_covered))
        || number::places(unit).into_iter().any(|place| Number::read(unit, place, closings).loses_to(is_covered))
}

/// The key as it is once the deadlines have taken their share.
pub(crate) fn survivors(key: &mut dyn Key) -> MemoryKey {
    let mut survivors = MemoryKey::beside(key);
    if let Some(units) = index::of(key).survivors.clone() {
        units.into_iter().for_each(|unit| survivors.replace_unit(unit));
        return survivors;
    }
    let coverage = key.unit(EXPIRY_UNIT).and_then(Coverage::read).unwrap_or_default();
    for_each_unit(key, b"", |unit| {
        if may_survive(unit, &coverage) {
            survivors.replace_unit(unit.clone());
            expire_unit(&mut survivors, &unit.name, &coverage);
        }
    });
    index::of(key).survivors = Some(survivors.units().cloned().collect());
    survivors
}

/// Deletes the deadlines and all that they cover.
pub(crate) fn delete_covered(key: &mut dyn Key) {
    let coverage = key.unit(EXPIRY_UNIT).and_then(Coverage::read).unwrap_or_default();
    let survives =
        |unit: &Unit| if may_survive(unit, &coverage) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    if !scan_prefix(key, b"", survives) {
        let tags = index::tags(key);
        return removal::remove_key(key, tags);
    }
    probe!("a write outlived a deadline");
    removal::remove_unit(key, EXPIRY_UNIT);
    let mut unit_names = Vec::new();
    for_each_unit(key, b"", |unit| unit_names.push(unit.name.clone()));
    for unit_name in unit_names {
        expire_unit(key, &unit_name, &coverage);
    }
}

fn may_survive(unit: &Unit, coverage: &Coverage) -> bool {
    let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
    Kind::of(unit).is_some() && versions.any(|version| !coverage.has(version.dot))
}

fn expire_unit(key: &mut dyn Key, unit_name: &[u8], coverage: &Coverage) {
    removal::remove_plain_versions(key, unit_name, |dot| coverage.has(dot));
    number::expire(key, unit_name, |dot| coverage.has(dot));
}
