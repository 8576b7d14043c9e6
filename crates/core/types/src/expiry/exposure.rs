//! Whether a cell that has certain writes may know a key, and so could give it a longer life.

use std::ops::ControlFlow;

use cellmesh_crdt::{Dot, Key, Unit};

use super::retired::Retired;
use super::{EXPIRY_UNIT, Expiry};
use crate::kind::scan_prefix;
use crate::number::{self, Cut, Item, Run};

/// Whether the key holds one of the chosen writes, or went on from one.
pub fn key_rests_on(key: &mut dyn Key, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    scan_prefix(key, b"", |unit| match rests_on(unit, is_chosen) {
        true => ControlFlow::Break(()),
        false => ControlFlow::Continue(()),
    })
}

/// The same for one unit.
pub fn rests_on(unit: &Unit, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    let run_of = |item| Run::decode(item).map(|run| run.first).or_else(|| Cut::decode(item).map(|cut| cut.run));
    unit.parts.iter().flat_map(|part| &part.versions).any(|version| is_chosen(version.dot))
        || Item::all(number::number_parts(unit)).filter_map(run_of).any(is_chosen)
        || (*unit.name == *EXPIRY_UNIT
            && (Expiry::read(unit, u64::MAX).origins().any(is_chosen)
                || Retired::read_all(unit).flat_map(|note| note.roots).any(is_chosen)))
}

/// The earliest write of the key that is still known. A value that replaces the key keeps it in its deadline.
pub(crate) fn origin(key: &mut dyn Key) -> Option<Dot> {
    let mut origin = super::read(key).origins().next();
    scan_prefix(key, b"", |unit| {
        let first_run = Item::all(number::number_parts(unit)).find_map(Run::decode).map(|run| run.first);
        let first_version =
            || unit.parts.first().map(|part| part.versions[0].dot).filter(|_| *unit.name != *EXPIRY_UNIT);
        origin = origin.or(first_run).or_else(first_version);
        if origin.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
    });
    origin.filter(|dot| !dot.is_pending())
}
