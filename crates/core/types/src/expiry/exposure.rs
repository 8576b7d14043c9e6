//! Whether a cell that has certain writes may know a key, and so could give it a longer life.
//!
//! An assignment or a member may have taken the place of older ones without a trace. So only two kinds of key can show
//! when they began: a string that `SET … EX` made, and a key of increments alone.

use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Dot, Key, Unit};

use super::retired::Retired;
use super::{EXPIRY_UNIT, Expiry};
use crate::kind::{Kind, scan_prefix};
use crate::number::{self, Cut, Item, Run};
use crate::value::ASSIGNMENT;

/// The origin of a key that may be of any age. Every cell has this dot.
const LONG_BEFORE: Dot = Dot { actor: Actor::ROUND, sequence: 0 };

const STRING_UNIT: &[u8] = &[Kind::String.tag()];

/// Whether the key holds one of the chosen writes, or may have gone on from one.
pub fn key_rests_on(key: &mut dyn Key, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    let expiry = super::read(key);
    scan_prefix(key, b"", |unit| match rests_on(unit, is_chosen) || hides_its_age(unit, &expiry) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    })
}

/// Whether one unit shows that it does.
pub fn rests_on(unit: &Unit, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    let run_of = |item| Run::decode(item).map(|run| run.first).or_else(|| Cut::decode(item).map(|cut| cut.run));
    unit.parts.iter().flat_map(|part| &part.versions).any(|version| is_chosen(version.dot))
        || Item::all(number::number_parts(unit)).filter_map(run_of).any(is_chosen)
        || (*unit.name == *EXPIRY_UNIT
            && (Expiry::read(unit, u64::MAX).origins().any(|dot| dot == LONG_BEFORE || is_chosen(dot))
                || Retired::read_all(unit).flat_map(|note| note.roots).any(is_chosen)))
}

/// Only the first deadline of a line can say what the value that was written with it replaced.
fn hides_its_age(unit: &Unit, expiry: &Expiry) -> bool {
    let is_dated = |dot| *unit.name == *STRING_UNIT && expiry.origins().any(|origin| origin == dot);
    let plain_parts = unit.parts.iter().filter(|part| !number::is_number_part(part));
    Kind::of(unit).is_some() && !plain_parts.flat_map(|part| &part.versions).all(|version| is_dated(version.dot))
}

/// The key's first write, unless it has none. A `SET … EX` that replaces the key keeps it in its deadline.
pub(crate) fn origin(key: &mut dyn Key) -> Option<Dot> {
    let expiry = super::read(key);
    let is_dated_string = key.unit(STRING_UNIT).is_some_and(|unit| !hides_its_age(unit, &expiry));
    let has_data =
        scan_prefix(key, b"", |unit| Kind::of(unit).map_or(ControlFlow::Continue(()), |_| ControlFlow::Break(())));
    let has_increments = key.unit(STRING_UNIT).is_some_and(|unit| !number::number_parts(unit).is_empty());
    match expiry.origins().next().filter(|_| is_dated_string && !has_increments) {
        // This transaction made it.
        Some(origin) if origin.is_pending() => None,
        origin => origin.or(has_data.then_some(LONG_BEFORE)),
    }
}

/// The origin for a deadline that is set by itself, if it would pass for that of a `SET … EX` in the same transaction.
pub(crate) fn origin_in_transaction(key: &mut dyn Key) -> Option<Dot> {
    let is_new = key.unit(STRING_UNIT)?.versions(ASSIGNMENT).iter().any(|version| version.dot.is_pending());
    is_new.then(|| origin(key))?
}
