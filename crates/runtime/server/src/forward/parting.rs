//! What a cell that stops does for the other cells' clients.

use std::time::{Duration, Instant};

use cellmesh_crdt::{Knowledge, RING, Tier};
use cellmesh_session::Service;

use crate::sync::Connection;
use crate::{Storage, Syncer};

/// Long enough for a ship to dial another home over a satellite.
const TURNING_TIME_MAX: Duration = Duration::from_secs(6);
/// What has not crossed by then is sent after the next start.
const HANDING_TIME_MAX: Duration = Duration::from_secs(2);
/// The same from the signal, while no other home has a write that this cell has answered. A stop must end within 15 s.
const SOLE_WRITES_TIME_MAX: Duration = Duration::from_secs(13);
const LOOK_GAP: Duration = Duration::from_millis(5);

/// Waits until the linked cells, which were told of the stop at `began_at`, have turned to other homes. A core cell then
/// waits until those have what it has shown, or the sessions that saw it would have to be closed.
pub(crate) async fn part(service: &Service, tier: Tier, storage: &Storage, syncer: &Syncer, began_at: Instant) {
    while !service.have_peers_parted() && began_at.elapsed() < TURNING_TIME_MAX {
        tokio::time::sleep(LOOK_GAP).await;
    }
    if tier == Tier::Core && !hand_over(storage, syncer, began_at).await {
        tracing::warn!("stopping before all other homes have confirmed this cell's last writes");
    }
    if let Err(refusal) = service.notifier().save_unsent() {
        tracing::warn!(%refusal, "stopping with messages that are neither sent nor saved");
    }
}

/// Returns whether every linked home has confirmed all that this cell had.
async fn hand_over(storage: &Storage, syncer: &Syncer, began_at: Instant) -> bool {
    let ((known, lsn), ends_at) = (storage.replica().latest(&RING), Instant::now() + HANDING_TIME_MAX);
    if !matches!(tokio::time::timeout(HANDING_TIME_MAX, storage.synced(lsn)).await, Ok(Ok(()))) {
        return false;
    }
    let actor = storage.replica().last_dot().actor;
    loop {
        let mut homes = syncer.connections();
        homes.retain(|it| it.link.is_in_core());
        let copied = Knowledge::joined(&Vec::from_iter(homes.iter().map(|it| it.link.confirmed())));
        let owed = |it: &Connection| known.over(it.link.shared().iter());
        homes.retain(|it| !it.link.confirmed().covers_all(&owed(it)));
        let has_sole_writes = homes.iter().any(|it| owed(it).beyond(&copied).most(&RING).get(actor) > 0);
        let ends_at = if has_sole_writes { ends_at.max(began_at + SOLE_WRITES_TIME_MAX) } else { ends_at };
        if homes.is_empty() || Instant::now() >= ends_at {
            return homes.is_empty();
        }
        homes.iter().for_each(|it| syncer.hurry_to(it.socket.peer()));
        tokio::time::sleep(LOOK_GAP * 4).await;
    }
}
