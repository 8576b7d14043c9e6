//! Until when each value of a key shows. Writes that were concurrent with a deadline end later than the key's `TTL` says.

use cellmesh_crdt::{Closing, Key, Unit};

use super::{EXPIRY_UNIT, Expiry, expire_unit};
use crate::entry::Entry;
use crate::kind::Kind;
use crate::memory_key::{MemoryKey, Surroundings};
use crate::value::{self, Text};
use crate::{number, stream};

/// How a present value ends.
#[derive(Clone, Copy, Default)]
pub(crate) struct End {
    /// When the last of it does, unless that is never.
    pub last_ms: Option<u64>,
    /// Whether it changes before that, as a counter does of which some increments end sooner.
    pub is_in_parts: bool,
}

/// How the value of each of these units ends.
///
/// Gives nothing if they all end whole at the key's deadline, and no other type can show after that.
pub(crate) fn ends_of_values(entry: &mut Entry, names: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<End> {
    let Some(deadline_ms) = entry.deadline_ms() else { return Vec::new() };
    let expiry = entry.stored_unit(EXPIRY_UNIT).map(Expiry::read).unwrap_or_default();
    let times_ms = Vec::from_iter(expiry.ends_ms().rev().filter(|end_ms| *end_ms >= deadline_ms));
    let (surroundings, mut is_outlived) = (Surroundings::of(entry), entry.has_several_types());
    let mut end_of = |name: &[u8]| {
        let (shown, stored) = (entry.unit(name)?.clone(), entry.stored_unit(name)?);
        let (closings, mut is_in_parts) = (&surroundings.closings, false);
        let last_ms = times_ms.iter().copied().find(|end_ms| {
            let clock_ms = end_ms + 1;
            let mut later = MemoryKey::new(Surroundings { clock_ms, ..surroundings.clone() });
            later.replace_unit(stored.clone());
            expire_unit(&mut later, name, &expiry, clock_ms);
            let left = later.unit(name).filter(|left| value::is_visible(left, closings) || stream::is_record(name));
            is_outlived |= left.is_some();
            let Some(left) = left.filter(|left| has_some_of(left, &shown, closings)) else { return true };
            is_in_parts |= *left != shown && value::plain(left, closings) != value::plain(&shown, closings);
            false
        });
        Some(End { last_ms, is_in_parts })
    };
    let ends = Vec::from_iter(names.map(|name| end_of(name.as_ref()).unwrap_or_default()));
    if is_outlived { ends } else { Vec::new() }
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
