//! Drives reading ahead: one task for the cell, which carries its messages on two lanes of each link.

use std::sync::Arc;
use std::task::Waker;
use std::time::Instant;

use bytes::Bytes;
use cellmesh_ahead::{Config, Neighbor, ReadAhead, Step};
use cellmesh_net::{Handler, Hearing, Lane, Link, Network};
use cellmesh_sync::Half;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::sleep_until;

use crate::forward::notifying_waker;
use crate::{Clock, Options, Storage, Syncer};

/// The part of a cell's memory that fetched keys may take.
const MEMORY_DIVISOR: u64 = 16;

/// The messages that may wait. Each answers a fetch or asks one, so only a broken peer sends this much.
const QUEUED_BYTES_MAX: usize = 256 << 20;

type Message = (u64, cellmesh_ahead::AheadLane, Bytes);

struct Driver {
    ahead: Arc<ReadAhead>,
    syncer: Syncer,
    clock: Clock,
    /// Messages with their links' ids, and the bytes of all that have not been handled yet.
    inbox: Mutex<(Vec<Message>, usize)>,
    /// Since when a turn has been under way, or waiting for a thread.
    turn_since: Mutex<Option<Instant>>,
    waker: Waker,
}

/// Starts reading ahead of the backlogs of the syncer's links. The network must not have started yet.
pub(crate) fn start(
    network: &Network,
    storage: &Storage,
    syncer: &Syncer,
    clock: Clock,
    options: &Options,
) -> Arc<ReadAhead> {
    let memory_bytes = (options.memory_bytes / MEMORY_DIVISOR) as usize;
    let config = Config { memory_bytes, ..Config::default() };
    let (ahead, (woken, waker)) = (ReadAhead::new(config, storage.replica().clone()), notifying_waker());
    let driver = Arc::new(Driver {
        ahead: ahead.clone(),
        syncer: syncer.clone(),
        clock,
        inbox: Mutex::default(),
        turn_since: Mutex::default(),
        waker,
    });
    syncer.report_spans_to(ahead.clone());
    network.add_handler(&[Lane::Goals, Lane::Fetch], driver.clone());
    tokio::spawn(driver.run(woken, storage.clone()));
    ahead
}

impl Handler for Driver {
    fn link_up(&self, link: &Link) {
        self.ahead.note_link(link.id().0, true);
        self.waker.wake_by_ref();
    }

    fn link_down(&self, link: &Link) {
        self.ahead.note_link(link.id().0, false);
    }

    fn delay_changed(&self, _: &Link) {
        self.waker.wake_by_ref();
    }

    fn spoken_until(&self) -> Option<Instant> {
        let due_since = self.ahead.due_since(self.clock.now()).map(|uptime| self.clock.instant_at(uptime));
        due_since.into_iter().chain(*self.turn_since.lock()).min()
    }

    fn message(&self, link: &Link, lane: Lane, message: Bytes) {
        let (messages, bytes) = &mut *self.inbox.lock();
        if *bytes > QUEUED_BYTES_MAX {
            return link.close("too many fetches are waiting");
        }
        *bytes += message.len();
        let lane =
            if lane == Lane::Goals { cellmesh_ahead::AheadLane::Goals } else { cellmesh_ahead::AheadLane::Fetch };
        if lane == cellmesh_ahead::AheadLane::Goals {
            self.ahead.note_word(self.clock.now());
        }
        messages.push((link.id().0, lane, message));
        self.waker.wake_by_ref();
    }
}

impl Driver {
    async fn run(self: Arc<Self>, woken: Arc<Notify>, storage: Storage) {
        let pending_changed = self.syncer.pending_changed();
        let mut published = storage.watch_published();
        loop {
            published.mark_unchanged();
            *self.turn_since.lock() = Some(Instant::now());
            let driver = self.clone();
            let Ok(Step { again, on_history, on_synced, .. }) =
                tokio::task::spawn_blocking(move || driver.poll()).await
            else {
                return;
            };
            *self.turn_since.lock() = None;
            tokio::select! {
                () = woken.notified() => (),
                () = pending_changed.notified() => (),
                Ok(()) = published.changed(), if on_history => (),
                () = sleep_until(self.clock.instant_at(again.unwrap_or_default()).into()), if again.is_some() => (),
                Ok(()) = storage.synced(on_synced.unwrap_or_default()), if on_synced.is_some() => (),
            }
        }
    }

    fn poll(&self) -> Step {
        let messages = std::mem::take(&mut self.inbox.lock().0);
        let connections = self.syncer.connections();
        let neighbors = connections.iter().map(|connection| {
            let (socket, Hearing { silence, delay }) = (&connection.socket, connection.socket.hearing());
            let (link, path) = (&connection.link, connection.path(Lane::Fetch));
            Neighbor { id: socket.id().0, link, path, silence, pause_max: socket.pause_max(), delay }
        });
        let mut step = self.ahead.poll(messages, &neighbors.collect_vec(), &self.waker, self.clock.now());
        {
            let (later, bytes) = &mut *self.inbox.lock();
            *bytes = step.unread_bytes + later.iter().map(|(.., message)| message.len()).sum::<usize>();
        }
        let with_id = |id: u64| connections.iter().find(|connection| connection.socket.id().0 == id);
        for (id, lane, message) in step.messages.drain(..) {
            let lane = if lane == cellmesh_ahead::AheadLane::Goals { Lane::Goals } else { Lane::Fetch };
            with_id(id).map(|connection| connection.socket.send(lane, message));
        }
        step.hurried.iter().filter_map(|id| with_id(*id)).for_each(|connection| connection.wake(Half::Send));
        step.awaited
            .iter()
            .filter_map(|id| with_id(*id))
            .for_each(|connection| connection.socket.make_room_for_fetches());
        for (id, error) in &step.failures {
            with_id(*id).inspect(|connection| connection.fail(error));
        }
        step
    }
}
