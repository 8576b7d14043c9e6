//! What this cell has for homes that it has no link to. A link reports its own backlog, but in the dark there is none.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cellmesh_crdt::{Knowledge, Packed, Spans, Tier, Vector};
use cellmesh_mesh::View;
use cellmesh_replica::{Note, Refusal, Replica};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use crate::{Storage, Syncer};

/// The note with what core cells have confirmed, so that a restart in the dark keeps the count.
const COPIED: &[u8] = b"server/copied";
/// The least time between two looks, and so about how far the count and the note may be behind.
const LOOK_GAP: Duration = Duration::from_secs(1);
/// After each look it rests this many times as long, since a look may read the journals of all that the cell holds.
const REST_PER_LOOK: u32 = 30;

#[derive(Serialize, Deserialize)]
struct Copied(#[serde(with = "Packed")] Knowledge);

/// What core cells have confirmed, as last saved.
pub(crate) fn copied(replica: &Replica) -> Result<Option<Knowledge>, Refusal> {
    Ok(replica.note(COPIED)?.and_then(|note| postcard::from_bytes(&note).ok()).map(|Copied(copied)| copied))
}

/// A handle to the count.
#[derive(Clone, Default)]
pub(crate) struct Unsent(Arc<AtomicU64>);

struct Counter {
    storage: Storage,
    syncer: Syncer,
    /// What any core cell has confirmed.
    copied: Option<Knowledge>,
}

impl Unsent {
    pub fn start(storage: &Storage, syncer: &Syncer, view: watch::Receiver<Arc<View>>) -> Self {
        let unsent = Self::default();
        tokio::spawn(
            unsent.clone().keep_up(Counter { storage: storage.clone(), syncer: syncer.clone(), copied: None }, view),
        );
        unsent
    }

    /// About the bytes that it will take on a link.
    pub fn bytes(&self) -> u64 {
        self.0.load(Ordering::Relaxed)
    }

    async fn keep_up(self, mut counter: Counter, mut view: watch::Receiver<Arc<View>>) -> Option<()> {
        let (mut published, mut confirmed) = (counter.storage.watch_published(), counter.syncer.changed());
        loop {
            let (started, seen) = (Instant::now(), view.borrow_and_update().clone());
            let bytes;
            (bytes, counter) = tokio::task::spawn_blocking(move || (counter.look(&seen), counter)).await.ok()?;
            // A disk that fails says so itself, and the last count stands.
            bytes.into_iter().for_each(|bytes| self.0.store(bytes, Ordering::Relaxed));
            let rested = Instant::now() + started.elapsed() * REST_PER_LOOK;
            tokio::select! {
                changed = published.changed() => changed.ok()?,
                changed = confirmed.changed() => changed.ok()?,
                changed = view.changed() => changed.ok()?,
            }
            tokio::time::sleep_until(rested.max(Instant::now() + LOOK_GAP).into()).await;
            published.mark_unchanged();
            confirmed.mark_unchanged();
        }
    }
}

impl Counter {
    fn look(&mut self, view: &View) -> Result<u64, Refusal> {
        let Some(map) = &view.map else { return Ok(0) };
        let (held, mut dark) = (map.held_by(&view.cell), Spans::new());
        for range in map.ranges_over(&held) {
            let homes = || range.active_homes().filter(|home| **home != view.cell);
            if homes().next().is_some() && !homes().any(|home| view.linked.contains(home)) {
                dark.insert(range.span());
            }
        }
        let (copied, replica) = (self.update_copied(view)?, self.storage.replica());
        let bytes_in = |span| cellmesh_sync::backlog_bytes(replica, &replica.stored_snapshot(span)?, span, &copied);
        dark.iter().map(bytes_in).sum()
    }

    fn update_copied(&mut self, view: &View) -> Result<Knowledge, Refusal> {
        let replica = self.storage.replica();
        let mut copied: Knowledge = match &self.copied {
            Some(copied) => copied.clone(),
            None => match copied(replica)? {
                Some(copied) => copied,
                // Until a first link says more, the core is taken to have all but this cell's own writes.
                None => {
                    let of_others = |known: &Vector| known.dots().filter(|dot| !dot.actor.is_of(&view.cell)).collect();
                    let known = replica.published().knowledge;
                    Vec::from_iter(known.iter().map(|(span, known)| (span.clone(), of_others(known)))).into()
                }
            },
        };
        let (before, connections) = (copied.clone(), self.syncer.connections());
        let to_cores = connections.iter().filter(|connection| connection.socket.peer_tier() == Tier::Core);
        to_cores.for_each(|connection| copied.join(&connection.link.confirmed()));
        if copied != before {
            let value = postcard::to_stdvec(&Copied(copied.clone())).expect("knowledge always encodes");
            // A full disk refuses it. The next start then counts a little too much.
            let _ = replica.put_notes(vec![Note { name: COPIED.into(), value: Some(value.into()) }]);
        }
        Ok(self.copied.insert(copied).clone())
    }
}
