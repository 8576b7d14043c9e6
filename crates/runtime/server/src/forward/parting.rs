//! What a cell that stops does for the other cells' clients.

use std::time::{Duration, Instant};

use cellmesh_crdt::{RING, Tier};
use cellmesh_session::Service;

use crate::{Storage, Syncer};

/// Long enough for a ship to dial another home over a satellite.
const TURNING_TIME_MAX: Duration = Duration::from_secs(6);
/// What has not crossed by then is sent after the next start.
const HANDING_TIME_MAX: Duration = Duration::from_secs(2);
const LOOK_GAP: Duration = Duration::from_millis(5);

/// Waits until the linked cells, which were told of the stop at `began_at`, have turned to other homes. A core cell then
/// waits until those have what it has shown, or the sessions that saw it would have to be closed.
pub(crate) async fn part(service: &Service, tier: Tier, storage: &Storage, syncer: &Syncer, began_at: Instant) {
    while !service.have_peers_parted() && began_at.elapsed() < TURNING_TIME_MAX {
        tokio::time::sleep(LOOK_GAP).await;
    }
    if tier == Tier::Core && tokio::time::timeout(HANDING_TIME_MAX, hand_over(storage, syncer)).await.is_err() {
        tracing::warn!("stopping before all other homes have confirmed this cell's last writes");
    }
}

async fn hand_over(storage: &Storage, syncer: &Syncer) {
    let (known, lsn) = storage.replica().latest(&RING);
    if storage.synced(lsn).await.is_err() {
        return;
    }
    loop {
        let mut lagging = syncer.connections();
        lagging
            .retain(|it| it.link.is_in_core() && !it.link.confirmed().covers_all(&known.over(it.link.shared().iter())));
        if lagging.is_empty() {
            return;
        }
        lagging.iter().for_each(|it| syncer.hurry_to(it.socket.peer()));
        tokio::time::sleep(LOOK_GAP * 4).await;
    }
}
