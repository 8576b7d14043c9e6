//! What a change to a key with seals amounts to, for those who are told of changes.

use std::ops::ControlFlow;

use cellmesh_crdt::{Key, KeyDelta, Part, Unit, Vector};

use super::{KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT, has_losers, is_seal_part, is_sealed, may_have_seals, seals};
use crate::entry::Entry;
use crate::index::is_occupied;
use crate::kind::{Kind, scan_prefix};
use crate::{payload, value};

/// Whether [`shown_change`] may differ for a write that this cell has made. One that only adds has ended any seal on its place.
pub fn may_concern_seals(own_write: &KeyDelta) -> bool {
    own_write.whole || parts(own_write).any(|part| part.versions.is_empty() || is_seal_part(part))
}

fn parts(delta: &KeyDelta) -> impl Iterator<Item = &Part> {
    delta.units.iter().flat_map(|unit| &unit.parts)
}

/// The plain change that would look the same, if that is another: a new seal is a removal, and a write under an old one is nothing.
///
/// `before` is what the cell knew before the change, and `key` is as it is now.
pub fn shown_change(delta: &KeyDelta, before: &Vector, key: &mut dyn Key) -> Option<KeyDelta> {
    (may_have_seals(key) || parts(delta).any(is_seal_part)).then_some(())?;
    let was_sealed = |unit: &Unit| seals(unit).iter().any(|seal| before.has(seal.dot));
    // What such a seal removes had lost already.
    let is_repeat = |listed: &Unit| seals(listed).iter().filter_map(payload::decode).any(|old| before.has(old));
    let is_of_seals = |unit: &Unit| [KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT].contains(&&*unit.name);
    let mut shown = KeyDelta {
        position: delta.position,
        key: delta.key.clone(),
        whole: delta.whole,
        units: [].into_iter().collect(),
    };
    if Entry::despite_loss(key, |entry| entry.is_veiled()) {
        if key.unit(KEY_SEAL_UNIT).is_some_and(was_sealed) {
            return Some(KeyDelta { whole: false, ..shown });
        }
        if let Some(listed) = delta.units.iter().find(|unit| *unit.name == *KEY_SEAL_UNIT && is_sealed(unit)) {
            let has_removed = (delta.whole || !delta.units.iter().all(is_of_seals)) && !is_repeat(listed);
            shown.whole = has_removed || Entry::despite_loss(key, Entry::has_losers);
            return Some(shown);
        }
    }
    let closings = key.closings();
    for listed in delta.units.iter().filter(|unit| !is_of_seals(unit)) {
        let (mut unit, stored) = (listed.clone(), key.unit(&listed.name));
        unit.parts.retain(|part| !is_seal_part(part) && !is_repeat(listed));
        if stored.is_some_and(was_sealed) {
            continue;
        }
        if is_sealed(listed) && (!unit.parts.is_empty() || stored.is_some_and(|unit| has_losers(unit, &closings))) {
            unit.parts = [Part::default()].into();
        }
        shown.units.extend((!unit.parts.is_empty()).then_some(unit));
    }
    let has_ended = delta.units.iter().any(|unit| *unit.name == *KEY_SEAL_UNIT && !is_sealed(unit));
    // The value that ended the seal may be gone again, and what had lost to it then appears.
    if has_ended
        && let Some(first) = first_shown(key)
        && !shown.units.iter().any(|it| Kind::of(it) == Kind::of(&first) && is_occupied(it))
    {
        shown.units = [first].into();
    }
    Some(shown)
}

fn first_shown(key: &mut dyn Key) -> Option<Unit> {
    Entry::despite_loss(key, |entry| {
        let (kind, closings, mut first) = (entry.kind()?, entry.closings(), None);
        scan_prefix(entry, &[kind.tag()], |unit| {
            first = value::is_visible(unit, &closings).then(|| unit.clone());
            if first.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
        });
        first
    })
}
