//! The new message of the [planted](cellmesh_crdt::planted::is_next_release) release. This one would end a link on it.

use cellmesh_crdt::{planted, protocol};
use cellmesh_net::{Lane, Link};

/// A control message of a kind that this release lacks.
const GREETING: [u8; 2] = [1, 127];

/// Nothing keeps it or passes it on, so it need not wait for the end of the upgrade.
pub(crate) fn greet(link: &Link) {
    if planted::is_next_release() && link.protocol() == protocol::latest() {
        link.send(Lane::Control, GREETING.to_vec());
    }
}

/// Returns whether the message was that.
pub(crate) fn take_greeting(link: &Link, message: &[u8]) -> bool {
    let is_greeting = planted::is_next_release() && message == GREETING;
    is_greeting.then(|| tracing::info!(peer = %link.peer(), "greeted in the next protocol"));
    is_greeting
}
