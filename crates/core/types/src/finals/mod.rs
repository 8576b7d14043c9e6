//! `MESH FINAL`: a plain removal that also leaves a *seal* on its place. While a place has a seal, it reads as absent.
//!
//! A seal is an ordinary version, so it merges, moves and is backed up like any other. What lost to it stays where it is. A write
//! that gives the place a value first removes the seals that its cell has, and the losers. No other write and no deadline takes a seal.
//!
//! A member's seal is one of the [counts](cellmesh_crdt::COUNTS) of its own unit, though of no number. So counts, ranks and the
//! stored index need only that unit. A key's seal has a unit of its own. See `journal/final-removals.md`.

mod collection;
mod commands;
mod events;

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Key, Part, Unit, Version};

pub use self::collection::forget_unsealed;
pub(crate) use self::collection::{collect_key, collect_member, due_at_ms};
pub(crate) use self::commands::commands;
pub use self::commands::fuse_final;
pub use self::events::{may_concern_seals, shown_change};
use crate::kind::{Kind, for_each_unit, scan_prefix};
use crate::{index, number, payload, value};

/// The name of the unit that holds the seals of the whole key. It follows the deadlines', so a walk meets it before any value.
pub const KEY_SEAL_UNIT: &[u8] = &[0, 1];

/// The name of the unit that says that members may have seals. It is the last, and its one part is written with each of them.
pub const SEALED_MEMBERS_UNIT: &[u8] = &[11];

/// The part that holds a place's seals.
const SEALS: &[u8] = &[0xFF, 0xF0];

/// The part that says since when the seals have been kept only to list their losers.
const LISTED_SINCE: &[u8] = &[0xFF, 0xF1];

pub(crate) fn is_seal_part(part: &Part) -> bool {
    *part.name == *SEALS || *part.name == *LISTED_SINCE
}

#[inline]
fn seals(unit: &Unit) -> &[Version] {
    if unit.parts.last().is_some_and(number::is_number_part) { unit.versions(SEALS) } else { &[] }
}

/// Whether the unit has a seal.
#[inline]
pub fn is_sealed(unit: &Unit) -> bool {
    !seals(unit).is_empty()
}

/// Whether a member has values that only its seal hides.
pub(crate) fn has_losers(unit: &Unit, closings: &[Closing]) -> bool {
    is_sealed(unit) && value::is_held(unit, closings)
}

/// Whether the whole key has a seal.
pub(crate) fn is_key_sealed(key: &mut dyn Key) -> bool {
    key.unit(KEY_SEAL_UNIT).is_some_and(is_sealed)
}

/// Whether the key may have any seal. It cannot then be cleared at once: a seal that was written again would be a new one.
pub(crate) fn may_have_seals(key: &mut dyn Key) -> bool {
    index::tags(key).has_seals() && (is_key_sealed(key) || key.unit(SEALED_MEMBERS_UNIT).is_some())
}

/// The payload for a new seal of this place: the dot of one that it replaces, if any. Only [`shown_change`] reads it.
pub(crate) fn next_payload(key: &mut dyn Key, unit_name: &[u8]) -> Blob {
    let payload = |old: &Version| if old.dot.is_pending() { old.payload.clone() } else { payload::encode(&old.dot) };
    key.unit(unit_name).and_then(|unit| seals(unit).first()).map(payload).unwrap_or_default()
}

/// Seals the unit of a member or of the whole key, once what it held is removed.
pub(crate) fn seal(key: &mut dyn Key, unit_name: &[u8], payload: Blob) {
    let time_ms = key.hybrid_time_ms();
    key.put(unit_name, SEALS, time_ms, payload);
    forget_listing(key, unit_name);
    if unit_name != KEY_SEAL_UNIT {
        key.put(SEALED_MEMBERS_UNIT, b"", 0, Blob::default());
    }
}

/// Removes the seals that this cell has of a place. The caller removes the losers.
pub(crate) fn unseal(key: &mut dyn Key, unit_name: &[u8]) {
    [SEALS, LISTED_SINCE].into_iter().for_each(|part| key.remove(unit_name, part));
}

/// Has the next round look again whether a place has losers.
pub(crate) fn forget_listing(key: &mut dyn Key, unit_name: &[u8]) {
    key.remove(unit_name, LISTED_SINCE);
}

/// Whether any member has a seal.
fn has_sealed_member(key: &mut dyn Key) -> bool {
    let stop = |unit: &Unit| if is_sealed(unit) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) };
    index::has_sealed_member(key)
        .unwrap_or_else(|| kinds_with_seals(key).any(|kind| scan_prefix(key, &[kind.tag()], stop)))
}

/// The names of the sealed members that hold more than a removal leaves.
pub(crate) fn occupied_sealed_members(key: &mut dyn Key) -> Vec<Blob> {
    index::occupied_sealed_members(key).unwrap_or_else(|| {
        let mut names = Vec::new();
        for kind in kinds_with_seals(key) {
            for_each_unit(key, &[kind.tag()], |unit| {
                names.extend((is_sealed(unit) && index::is_occupied(unit)).then(|| unit.name.clone()));
            });
        }
        names
    })
}

fn kinds_with_seals(key: &mut dyn Key) -> impl Iterator<Item = Kind> + use<> {
    index::tags(key).kinds().filter(|kind| kind.can_be_sealed())
}
