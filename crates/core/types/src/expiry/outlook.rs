//! Until when each value of a key shows. Writes that were concurrent with a deadline end later than the key's `TTL` says.

use cellmesh_crdt::{Closing, Key, Unit};

use super::{EXPIRY_UNIT, Expiry, expire_unit};
use crate::entry::Entry;
use crate::kind::Kind;
use crate::memory_key::{MemoryKey, Surroundings};
use crate::number;
use crate::value::{self, Text};

/// For each of these units, when the last of its present value ends, unless that is never.
///
/// Gives nothing if they all end whole at the key's deadline, and no other type can show after that.
pub(crate) fn last_ends_ms(entry: &mut Entry, names: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<Option<u64>> {
    let Some(deadline_ms) = entry.deadline_ms() else { return Vec::new() };
    let expiry = entry.stored_unit(EXPIRY_UNIT).map(Expiry::read).unwrap_or_default();
    let times_ms = Vec::from_iter(expiry.ends_ms().rev().filter(|end_ms| *end_ms >= deadline_ms));
    let (surroundings, mut is_outlived) = (Surroundings::of(entry), entry.has_several_types());
    let mut last_end_ms = |name: &[u8]| {
        let (shown, stored) = (entry.unit(name)?.clone(), entry.stored_unit(name)?);
        times_ms.iter().copied().find(|end_ms| {
            let clock_ms = end_ms + 1;
            let mut later = MemoryKey::new(Surroundings { clock_ms, ..surroundings.clone() });
            later.replace_unit(stored.clone());
            expire_unit(&mut later, name, &expiry, clock_ms);
            let left = later.unit(name).filter(|left| value::is_visible(left, &surroundings.closings));
            is_outlived |= left.is_some();
            left.is_none_or(|left| !has_some_of(left, &shown, &surroundings.closings))
        })
    };
    let ends_ms = Vec::from_iter(names.map(|name| last_end_ms(name.as_ref())));
    if is_outlived { ends_ms } else { Vec::new() }
}

/// A value that had lost, and shows once the winner has ended, is no part of the winner.
fn has_some_of(left: &Unit, shown: &Unit, closings: &[Closing]) -> bool {
    let is_text = matches!(Kind::of(shown), Some(Kind::String | Kind::Hash));
    let has_increments = !(is_text && matches!(Text::read(shown, closings), Some(Text::Plain(_))))
        && number::places(left).into_iter().any(|place| number::sum(left, place, closings).is_some());
    let winning = |unit: &Unit, part: &[u8]| value::winner(unit.versions(part)).map(|it| it.payload.clone());
    let mut assignments = left.parts.iter().filter(|part| !number::is_number_part(part));
    has_increments || assignments.any(|part| winning(left, &part.name) == winning(shown, &part.name))
}
