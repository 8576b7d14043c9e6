//! How seals go. A round removes one that is stable: every replica has had it for the horizon, so nothing more can lose to it.
//!
//! Where something has lost, the seal is all that hides and lists it. The round then notes the time, and a later one removes both.

use cellmesh_crdt::{Blob, Closing, Key, Unit, Vector, probe};

use super::{
    KEY_SEAL_UNIT, LISTED_SINCE, SEALED_MEMBERS_UNIT, has_losers, has_sealed_member, is_seal_part, seals, unseal,
};
use crate::collect::CONFLICT_KEPT_MS;
use crate::entry::Entry;
use crate::removal;

/// When the losers of a place go, if a round has found any.
fn listed_until_ms(unit: &Unit) -> Option<u64> {
    let since_ms = unit.versions(LISTED_SINCE).iter().map(|note| note.time_ms).max()?;
    Some(seals(unit).iter().map(|seal| seal.time_ms).fold(since_ms, u64::max).saturating_add(CONFLICT_KEPT_MS))
}

/// From when on a round has work with the unit's seals, if it has any or a note about them.
pub(crate) fn due_at_ms(unit: &Unit, closings: &[Closing]) -> Option<u64> {
    unit.counts().iter().any(is_seal_part).then_some(())?;
    let may_have_losers = has_losers(unit, closings) || (*unit.name == *KEY_SEAL_UNIT && !seals(unit).is_empty());
    Some(listed_until_ms(unit).filter(|_| may_have_losers).unwrap_or(0))
}

/// Takes a place's seals a step on, and says whether they are gone. The caller must then remove the losers.
fn retire(key: &mut dyn Key, unit_name: &[u8], stable: &Vector, has_losers: bool) -> bool {
    let clock_ms = key.clock_ms();
    let Some(unit) = key.unit(unit_name).filter(|unit| seals(unit).iter().all(|seal| stable.has(seal.dot))) else {
        return false;
    };
    match (has_losers, listed_until_ms(unit)) {
        (true, None) => {
            probe!("rounds: a seal stays to list its losers");
            key.put(unit_name, LISTED_SINCE, clock_ms, Blob::default());
            false
        }
        (true, Some(until_ms)) if clock_ms < until_ms => false,
        _ => {
            probe!("rounds: removed a seal");
            unseal(key, unit_name);
            true
        }
    }
}

pub(crate) fn collect_member(key: &mut dyn Key, unit_name: &[u8], stable: &Vector) {
    let closings = key.closings();
    let has_losers = key.unit(unit_name).is_some_and(|unit| has_losers(unit, &closings));
    if retire(key, unit_name, stable, has_losers) && has_losers {
        removal::remove_unit(key, unit_name);
    }
}

pub(crate) fn collect_key(key: &mut dyn Key, stable: &Vector) {
    // Stock hides the other types by itself, and goes only with them.
    let is_hidden = Entry::despite_loss(key, |entry| entry.is_veiled());
    let has_losers = is_hidden && Entry::despite_loss(key, Entry::has_losers);
    if retire(key, KEY_SEAL_UNIT, stable, has_losers) && is_hidden {
        // With no losers there may still be expired ones, which a longer life must not bring back.
        Entry::despite_loss(key, |entry| (has_losers || entry.has_expired_data()) && entry.delete());
    }
}

/// Removes the key's word that members may have seals, if none has. A seal that is still to come brings its own.
pub fn forget_unsealed(key: &mut dyn Key) {
    if !has_sealed_member(key) {
        key.remove(SEALED_MEMBERS_UNIT, b"");
    }
}
