//! Tells which release this is, and turns on what it holds back once the cluster has finished the upgrade to it.

pub(crate) mod next_release;

use cellmesh_crdt::{planted, protocol};
use cellmesh_mesh::Release;

use super::Driver;

pub(crate) fn release() -> Release {
    let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    let [major, minor, patch]: [u16; 3] = parts.map(|part| part.parse().expect("they are small"));
    let number = if planted::is_next_release() { [major, minor + 1, 0] } else { [major, minor, patch] };
    Release { number, protocol: protocol::latest() }
}

impl Driver {
    /// Call it before a step's effects. So no client hears of the finish from this cell before it holds here, and no cell of an
    /// earlier release ever does. That one would keep it, and bring it to a core that has gone back.
    pub(super) fn follow_upgrade(&self) {
        let (replica, view) = (self.storage.replica(), self.mesh.view());
        // A neighbour may have had the finish from a signer that is unknown here. A core cell takes no field cell's word for it.
        let of_peers = if self.consensus.is_none() { self.network.protocol_of_peers() } else { 0 };
        let in_force = view.settings.protocol_in_force().max(replica.format_version()).max(of_peers);
        let heard = if in_force < protocol::latest() { self.mesh.protocol_heard() } else { in_force };
        self.network.require_protocol(in_force.max(heard));
        self.network.set_core_mixed(view.map.as_ref().is_some_and(|map| self.mesh.fleet().has_earlier_core_cell(map)));
        // A disk that takes no writes is tried again in each step.
        if !replica.allows(in_force) && replica.allow_format(in_force).is_ok() {
            tracing::info!(protocol = in_force, "the upgrade is finished, so this cell cannot go back");
        }
        // If the disk has refused, it stores no new form either, and the cell must go on forwarding.
        self.network.take_forms_up_to(in_force);
    }
}
