//! Tells which release this is, and turns on what it holds back once the cluster has finished the upgrade to it.

pub(crate) mod next_release;

use std::sync::Arc;

use cellmesh_crdt::{planted, protocol};
use cellmesh_mesh::{Release, View};
use cellmesh_net::Network;
use tokio::sync::watch;

use crate::Storage;

pub(crate) fn release() -> Release {
    let parts = [env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_MINOR"), env!("CARGO_PKG_VERSION_PATCH")];
    let [major, minor, patch]: [u16; 3] = parts.map(|part| part.parse().expect("they are small"));
    let number = if planted::is_next_release() { [major, minor + 1, 0] } else { [major, minor, patch] };
    Release { number, protocol: protocol::latest() }
}

/// When it returns, the cell goes by the settings on its disk. The network must not have started yet.
pub(crate) fn follow(network: &Network, storage: &Storage, mut view: watch::Receiver<Arc<View>>) {
    let (network, storage) = (network.clone(), storage.clone());
    let apply = move |protocol: u8| {
        network.require_protocol(protocol);
        storage.replica().allow_format(protocol);
        protocol
    };
    let mut applied = apply(view.borrow().settings.protocol_in_force());
    tokio::spawn(async move {
        while applied < protocol::latest() && view.changed().await.is_ok() {
            let in_force = view.borrow().settings.protocol_in_force();
            if in_force > applied {
                applied = apply(in_force);
                tracing::info!(protocol = applied, "the upgrade is finished, so this cell cannot go back");
            }
        }
    });
}
