//! Makes forged knowledge harmless.
//!
//! A field cell may rightly pass on any cell's dots, so no replica can refuse its claim to have writes that an actor has
//! yet to make. Those would then count as held, and never be sent. Nobody can claim the writes of a new actor.

use cellmesh_crdt::{Actor, Tier, probe};
use cellmesh_map::Map;
use cellmesh_replica::{Replica, Stamps};

use crate::Identity;
use crate::local::Local;
use crate::notebook::{State, encode};

/// The entropy alone will not do, since a disk is named after that of its first run.
pub(crate) fn give_secrets(identity: &Identity, state: &State, replica: &Replica) {
    let half = |half: u8| u64::from(identity.proof.sign_for_itself(&encode(&(identity.entropy, half))));
    // A stamp is the disk's count of progress at the run's start, signed.
    let (proof, disk, own) = (identity.proof.clone(), state.disk, state.progress as u32);
    let stamp = move |count: u32| {
        Actor::from_random(u64::from(proof.sign_for_itself(&encode(&("stamp", disk, count)))) << 32 | u64::from(count))
    };
    let stamps =
        Stamps { own: stamp(own), is_of_copy: Box::new(move |id| id.0 as u32 > own && id == stamp(id.0 as u32)) };
    replica.set_secrets(half(0) << 32 | half(1), stamps);
}

/// A field cell passes this cell's writes on without its marks, to a core cell that this one may never reach.
pub(crate) fn before_link(tier: Tier, local: &Local) {
    let has_other_core =
        || local.map().is_some_and(|map| map.cells().any(|cell| cell.is_core() && cell.name() != local.name()));
    if tier == Tier::Field && !(local.is_core() && local.reaches_core()) && has_other_core() {
        local.replica.stamp_earlier_writes();
    }
}

/// A field cell that the next map retires may have been stolen, and may have made such a claim where this cell cannot see.
pub(crate) fn before_map(next: &Map, local: &mut Local) {
    let Some(map) = local.map() else { return };
    let retired = next.cells().filter(|cell| cell.is_retired() && !cell.is_core() && cell.name() != local.name());
    let mut newly_retired = retired.filter(|cell| map.cell(cell.name()).is_none_or(|earlier| !earlier.is_retired()));
    if newly_retired.any(|cell| local.listed.iter().any(|stretch| cell.granted.overlaps(&stretch.span()))) {
        probe!("mesh: took a new actor after a retirement");
        local.replica.suspect_theft();
        local.renew_actor();
    }
}

/// Lists the actors that the replica has taken because it saw such a claim.
pub(crate) fn note_actors(local: &mut Local) {
    let listed = &mut local.notebook.state.actors;
    let new = Vec::from_iter(local.replica.own_writes().into_iter().filter(|dot| !listed.contains(&dot.actor)));
    listed.extend(new.into_iter().map(|dot| dot.actor));
}
