//! The stored form of a list: a unit for each element, named by a rank like those of a document's arrays.
//!
//! The pushed value makes the element exist. `LSET` writes another part beside it, so it cannot bring back one that was popped.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Dot, Key, Unit, Version};

use crate::entry::Entry;
use crate::index::sorted;
use crate::json::place::rank::{NEIGHBOURS, Opening};
use crate::kind::Kind;
use crate::value::{self, ASSIGNMENT};
use crate::{parked, precedents};

const PREFIX: &[u8] = &[Kind::List.tag()];

/// The part that `LSET` writes.
pub(crate) const REPLACEMENT: &[u8] = &[1];

/// What the unit shows, unless it has left the list or is parked.
pub(crate) fn element(unit: &Unit) -> Option<&Blob> {
    kept_element(unit).filter(|_| !parked::is_marked(unit))
}

/// The same, also if it is parked.
pub(crate) fn kept_element(unit: &Unit) -> Option<&Blob> {
    let pushed = value::assigned(unit)?;
    Some(value::winner(unit.versions(REPLACEMENT)).map_or(pushed, |version| &version.payload))
}

/// Whether the unit is an element whose push has not ended.
pub(crate) fn outlasts(unit: &Unit, has_ended: impl Fn(Dot) -> bool) -> bool {
    Kind::of(unit) == Some(Kind::List) && unit.versions(ASSIGNMENT).iter().any(|push| !has_ended(push.dot))
}

/// The versions among which the element's value is chosen.
pub(crate) fn rivals(unit: &Unit) -> &[Version] {
    Some(unit.versions(REPLACEMENT)).filter(|versions| !versions.is_empty()).unwrap_or(unit.versions(ASSIGNMENT))
}

pub(crate) fn length(key: &mut dyn Key) -> usize {
    sorted(key).ranks(PREFIX).len()
}

/// The names of the units with these indexes, which must all exist.
pub(crate) fn names(key: &mut dyn Key, indexes: Range<usize>) -> Vec<Blob> {
    if indexes.is_empty() {
        return Vec::new();
    }
    let mut sorted = sorted(key);
    let first = sorted.rank(PREFIX);
    sorted.map(first + indexes.start..first + indexes.end, Blob::new)
}

/// Visits the elements with these indexes, each with its index and its unit's name, until the visitor breaks.
pub(crate) fn visit(
    entry: &mut Entry,
    mut indexes: Range<usize>,
    is_reversed: bool,
    mut visit: impl FnMut(&mut Entry, usize, Blob, Blob) -> ControlFlow<()>,
) {
    const STEP_MAX: usize = 1024;
    let mut step = 8;
    while !indexes.is_empty() {
        let count = step.min(indexes.len());
        let start = if is_reversed { indexes.end - count } else { indexes.start };
        indexes = if is_reversed { indexes.start..start } else { start + count..indexes.end };
        let mut elements = Vec::from_iter((start..).zip(run(entry.shown(), start, count)));
        if is_reversed {
            elements.reverse();
        }
        if elements.into_iter().try_for_each(|(index, (name, value))| visit(entry, index, name, value)).is_break() {
            return;
        }
        step = STEP_MAX.min(4 * step);
    }
}

/// The names and values of so many elements from an index on.
fn run(key: &mut dyn Key, start: usize, count: usize) -> Vec<(Blob, Blob)> {
    let pair = |unit: &Unit| element(unit).map(|value| (unit.name.clone(), value.clone()));
    let Some(first) = names(key, start..start + 1).pop() else { return Vec::new() };
    if count == 1 {
        return Vec::from_iter(key.unit(&first).and_then(pair));
    }
    let mut found = Vec::with_capacity(count);
    key.scan(&first, &mut |unit| {
        found.extend(pair(unit));
        if found.len() < count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    found
}

/// Makes the values the elements from this index on, in a list of this length.
pub(crate) fn insert<'a>(
    entry: &mut Entry,
    index: usize,
    length: usize,
    values: impl ExactSizeIterator<Item = &'a [u8]>,
) {
    let reach = if index == 0 || index == length { 1 } else { NEIGHBOURS };
    let mut before = names(entry.shown(), index.saturating_sub(reach)..index);
    if index == length && index > 0 {
        // The rest of a list that is on its way back from a backup comes before these too.
        before.extend(entry.unfinished().and_then(|it| it.last_unit).filter(|last| Some(last) > before.last()));
    }
    let after = names(entry.shown(), index..length.min(index + reach));
    let opening = Opening::among(before.iter().rev().map(|name| &name[1..]), after.iter().map(|name| &name[1..]));
    let mut stem = None;
    for value in values {
        let name = entry.fresh_name();
        let mut unit_name = Kind::List.unit_name(stem.get_or_insert_with(|| opening.stem(&name)));
        unit_name.extend_from_slice(&name);
        entry.put(&unit_name, ASSIGNMENT, 0, value.into());
        precedents::store(entry, &unit_name, value);
    }
}
