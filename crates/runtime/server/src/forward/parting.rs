//! What a cell that stops does for the other cells' clients.

use std::pin::pin;
use std::time::{Duration, Instant};

use cellmesh_crdt::{CellId, Knowledge, RING, Tier};
use cellmesh_net::Lane;
use cellmesh_session::Service;
use cellmesh_settings::Identity;

use crate::sync::Connection;
use crate::{Storage, Syncer};

/// Long enough for a ship to dial another home over a satellite.
const TURNING_TIME_MAX: Duration = Duration::from_secs(6);
/// What has not crossed by then is sent after the next start.
const HANDING_TIME_MAX: Duration = Duration::from_secs(2);
/// The same from the signal, while no other home has a write that this cell has made, unless that keeps crossing.
/// A supervisor may kill the cell after 15 s.
const SOLE_WRITES_TIME: Duration = Duration::from_secs(13);
/// A link counts as standing still once what it has to carry has not shrunk for this long.
const STANDSTILL: Duration = Duration::from_secs(8);
/// How long such a link may take to come back once it has ended.
const RELINKING_TIME: Duration = Duration::from_secs(3);
const WEIGHING_GAP: Duration = Duration::from_secs(2);
/// Pings and words come and go.
const NOISE_BYTES: u64 = 1 << 10;
const LOOK_GAP: Duration = Duration::from_millis(5);

/// Waits until the linked cells, which were told of the stop at `began_at`, have turned to other homes. A core cell then
/// waits until those have what it has shown, or the sessions that saw it would have to be closed.
pub(crate) async fn part(service: &Service, own: &Identity, storage: &Storage, syncer: &Syncer, began_at: Instant) {
    while !service.have_peers_parted() && began_at.elapsed() < TURNING_TIME_MAX {
        tokio::time::sleep(LOOK_GAP).await;
    }
    let mut handover = pin!(async { own.tier != Tier::Core || hand_over(&own.name, storage, syncer, began_at).await });
    let in_time = tokio::time::timeout_at((began_at + SOLE_WRITES_TIME).into(), &mut handover).await;
    if let Err(refusal) = service.notifier().save_unsent() {
        tracing::warn!(%refusal, "stopping with messages that are neither sent nor saved");
    }
    let is_handed_over = match in_time {
        Ok(is_handed_over) => is_handed_over,
        Err(_) => {
            tracing::warn!("the stop goes on while this cell's last writes are crossing to another home");
            handover.await
        }
    };
    if !is_handed_over {
        tracing::warn!("stopping before all other homes have confirmed this cell's last writes");
    }
}

/// Follows whether what some links have yet to carry is shrinking.
struct Crossing {
    /// The bytes at the last weighing, and when the next is due.
    bytes: u64,
    weigh_at: Instant,
    ends_at: Instant,
}

impl Crossing {
    /// Returns when to give up.
    fn follow(&mut self, weigh: impl FnOnce() -> u64, now: Instant) -> Instant {
        if now >= self.weigh_at {
            let earlier_bytes = std::mem::replace(&mut self.bytes, weigh());
            self.weigh_at = now + WEIGHING_GAP;
            if self.bytes + NOISE_BYTES < earlier_bytes {
                self.ends_at = self.ends_at.max(now + STANDSTILL);
            }
        }
        self.ends_at
    }
}

/// A batch counts until it is confirmed, which can take long. So its bytes count once more until each has arrived.
fn bytes_to_carry(Connection { socket, link, .. }: &Connection, storage: &Storage) -> u64 {
    let queued_bytes = socket.queued_bytes(Lane::SyncControl) + socket.queued_bytes(Lane::SyncBulk);
    link.status(storage.replica()).outgoing.bytes + queued_bytes as u64 + socket.unacknowledged_bytes()
}

/// Returns whether every linked home has confirmed all that this cell had, and no link has ended with its sole writes.
async fn hand_over(cell: &CellId, storage: &Storage, syncer: &Syncer, began_at: Instant) -> bool {
    let ((known, lsn), ends_at) = (storage.replica().latest(&RING), Instant::now() + HANDING_TIME_MAX);
    if !matches!(tokio::time::timeout(HANDING_TIME_MAX, storage.synced(lsn)).await, Ok(Ok(()))) {
        return false;
    }
    let mut crossing = Crossing { bytes: 0, weigh_at: began_at, ends_at: began_at + SOLE_WRITES_TIME };
    // What any link has confirmed, what any was to carry, and until when one may come back for that.
    let (mut copied, mut begun, mut relinks_until) = (Knowledge::default(), Knowledge::default(), began_at);
    loop {
        let (mut homes, now) = (syncer.connections(), Instant::now());
        homes.retain(|it| it.link.is_in_core());
        homes.iter().for_each(|it| copied.join(&it.link.confirmed()));
        let owed = |it: &Connection| known.over(it.link.shared().iter());
        homes.retain(|it| !it.link.confirmed().covers_all(&owed(it)));
        let has_sole_writes = |owed: &Knowledge| owed.beyond(&copied).most(&RING).dots_of(cell).next().is_some();
        let takers = Vec::from_iter(homes.iter().filter(|it| has_sole_writes(&owed(it))));
        takers.iter().for_each(|it| begun.join(&owed(it)));
        let weigh = || takers.iter().map(|it| bytes_to_carry(it, storage)).sum();
        let is_stranded = takers.is_empty() && has_sole_writes(&begun);
        let ends_at = if takers.is_empty() {
            ends_at.max(if is_stranded { relinks_until } else { began_at })
        } else {
            relinks_until = now + RELINKING_TIME;
            ends_at.max(crossing.follow(weigh, now))
        };
        let is_done = homes.is_empty() && !is_stranded;
        if is_done || now >= ends_at {
            return is_done;
        }
        homes.iter().for_each(|it| syncer.hurry_to(it.socket.peer()));
        tokio::time::sleep(LOOK_GAP * 4).await;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second in which a handover is given up, if these bytes are left in each.
    fn last_second(bytes: impl Fn(u64) -> u64) -> Option<u64> {
        let start = Instant::now();
        let mut crossing = Crossing { bytes: 0, weigh_at: start, ends_at: start + SOLE_WRITES_TIME };
        (0..1000).find(|second| {
            let now = start + Duration::from_secs(*second);
            now >= crossing.follow(|| bytes(*second), now)
        })
    }

    #[test]
    fn a_handover_goes_on_just_while_its_backlog_shrinks() {
        assert_eq!([last_second(|second| 500 - second % 4 * 100), last_second(|second| second << 12)], [Some(13); 2]);
        assert_eq!(last_second(|second| (500 - second.min(100)) << 12), Some(108));
    }
}
