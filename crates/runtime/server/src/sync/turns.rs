//! Polls the links' halves. Calm ones share the replication thread's turns, and one with a backlog has a task of its own.
//!
//! The thread itself only does what waits for no disk. The rest of a turn, such as its merges, goes to one worker, and to more
//! only if that has not finished by the next.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cellmesh_net::Lane;
use cellmesh_replica::Lsn;
use cellmesh_sync::{Error, Half, MIND_EVERY, Step, SyncLane};
use tokio::sync::SemaphorePermit;

use super::agenda::Due;
use super::{Connection, NOTABLE_BACKLOG, Shared};
use crate::storage::Turn;

/// A link reads a record before its window closes if this part of history has been added since.
const UNREAD_SHARE: u64 = 4;
/// How long a half with a backlog leaves new records unread at most.
const BUSY_READ_GAP: Duration = Duration::from_millis(50);
/// More workers than this would only wait for each other.
const WORKERS_MAX: usize = 16;

#[derive(Clone, Copy)]
enum Effort {
    Light,
    Any,
}

impl Shared {
    /// Follows the publication of all that is synced.
    pub(super) fn take_turn(self: &Arc<Self>, turn: Turn) {
        let replica = self.storage.replica();
        if turn == Turn::Beat {
            let last_write = replica.last_dot().sequence;
            self.has_writers.store(self.last_write.swap(last_write, Relaxed) != last_write, Relaxed);
        }
        let mut agenda = self.agenda.lock();
        let is_hurried = std::mem::take(&mut agenda.is_hurried);
        let is_worker_late = !agenda.queue.is_empty();
        drop(agenda);
        if is_hurried {
            let all = Vec::from_iter(self.state.read().connections.values().cloned());
            all.iter().filter(|connection| !connection.link.is_settled()).for_each(|connection| connection.hurry());
        }
        let history = replica.published().history;
        let old = history.end - (history.end - history.start) / UNREAD_SHARE;
        let due = self.agenda.lock().take_due(turn, self.clock.uptime(), replica.synced(), old);
        let mut heavy = Vec::new();
        for (connection, half) in due {
            match self.poll(&connection, half, Effort::Light) {
                Some(step) => self.put_back(connection, half, step),
                None => heavy.push((connection, half)),
            }
        }
        let mut agenda = self.agenda.lock();
        let needs_worker = is_worker_late || !heavy.is_empty();
        agenda.queue.extend(heavy);
        if needs_worker && agenda.workers < WORKERS_MAX {
            agenda.workers += 1;
            let shared = self.clone();
            self.runtime.spawn_blocking(move || shared.work());
        }
        // The next beat looks whether the worker is held up.
        let due = if agenda.queue.is_empty() { agenda.next_timer() } else { Due::At(Duration::ZERO) };
        drop(agenda);
        self.ask(due);
    }

    fn work(self: Arc<Self>) {
        let next = || {
            let mut agenda = self.agenda.lock();
            agenda.workers -= usize::from(agenda.queue.is_empty());
            agenda.queue.pop_front()
        };
        while let Some((connection, half)) = next() {
            let polled = self.poll(&connection, half, Effort::Any);
            self.put_back(connection, half, polled.unwrap_or_default());
        }
        // The merges would otherwise wait a beat for a commit to ride on.
        if !self.has_writers.load(Relaxed) {
            self.storage.replica().expect_sync(Lsn::MAX);
        }
    }

    fn put_back(self: &Arc<Self>, connection: Arc<Connection>, half: Half, step: Step) {
        let (key, replica) = ((connection.id(), half), self.storage.replica());
        if step.backlog {
            self.agenda.lock().set_busy(key);
            self.runtime.spawn(self.clone().work_off_backlog(connection, half));
            return;
        }
        step.on_synced.filter(|_| step.is_awaited).inspect(|lsn| replica.expect_sync(*lsn));
        let (now, mut agenda) = (self.clock.uptime(), self.agenda.lock());
        let due = agenda.put_back(key, &step, now, replica.synced());
        drop(agenda);
        self.ask(due);
        if let Some((lsn, refusal)) = step.on_synced.zip(self.storage.failure()) {
            (replica.synced() < lsn).then(|| connection.fail(&refusal.into()));
        }
    }

    pub(super) fn ask(&self, due: Due) {
        match due {
            Due::Never => {}
            Due::At(uptime) => self.storage.beat().ask_at(self.clock.instant_at(uptime)),
            Due::Urgently => self.storage.beat().ask(Turn::Urgent),
        }
    }

    /// Polls one half whenever it has work, until it has no backlog.
    async fn work_off_backlog(self: Arc<Self>, connection: Arc<Connection>, half: Half) {
        while connection.socket.is_open() {
            let turn = self.wait_for_turn(&connection, half).await;
            let (shared, polled) = (self.clone(), connection.clone());
            let poll = move || shared.poll(&polled, half, Effort::Any).unwrap_or_default();
            let Ok(step) = tokio::task::spawn_blocking(poll).await else { return };
            drop(turn);
            step.on_synced.inspect(|lsn| self.storage.replica().expect_sync(*lsn));
            if !step.backlog {
                // Whatever has called for this task since the poll began is seen by one more.
                let due = self.agenda.lock().set_calm((connection.id(), half));
                return self.ask(due);
            }
            let again = self.clock.instant_at(step.again.unwrap_or_default());
            if step.again.is_some() && again <= Instant::now() {
                continue;
            }
            let fed = async {
                connection.fed.notified().await;
                let soon = self.clock.uptime() + BUSY_READ_GAP;
                tokio::time::sleep_until(self.clock.instant_at(step.history_from.min(soon)).into()).await;
            };
            tokio::select! {
                () = connection.due(half).notified() => (),
                () = tokio::time::sleep_until(again.into()), if step.again.is_some() => (),
                () = fed, if step.on_history => (),
                synced = self.storage.synced(step.on_synced.unwrap_or_default()), if step.on_synced.is_some() => {
                    synced.unwrap_or_else(|refusal| connection.fail(&refusal.into()));
                }
            }
        }
    }

    async fn wait_for_turn(&self, connection: &Arc<Connection>, half: Half) -> Option<SemaphorePermit<'_>> {
        let tier = connection.socket.peer_tier() as usize;
        if half == Half::Receive {
            return self.receiving_turns[tier].acquire().await.ok();
        }
        let (asked_at, mut turn) = (Instant::now(), pin!(self.sending_turns[tier].acquire()));
        loop {
            if let Ok(turn) = tokio::time::timeout(MIND_EVERY, &mut turn).await {
                self.background.note_waiting(asked_at.elapsed());
                return turn.ok();
            }
            if connection.link.feed().count() > 0 {
                let (storage, connection) = (self.storage.clone(), connection.clone());
                tokio::task::spawn_blocking(move || connection.link.mind_history(storage.replica())).await.ok()?;
            }
        }
    }

    /// Returns none if the effort will not do. A link that fails is ended, and the others go on.
    fn poll(&self, connection: &Connection, half: Half, effort: Effort) -> Option<Step> {
        match catch_unwind(AssertUnwindSafe(|| self.try_to_poll(connection, half, effort))) {
            Ok(Ok(step)) => return step,
            Ok(Err(error)) => connection.fail(&error),
            Err(_) => connection.socket.close("its sync has panicked"),
        }
        Some(Step::default())
    }

    fn try_to_poll(&self, connection: &Connection, half: Half, effort: Effort) -> Result<Option<Step>, Error> {
        let Connection { socket, link, .. } = connection;
        let (replica, now) = (self.storage.replica(), self.clock.now());
        let path = || if half == Half::Send { connection.path(Lane::SyncBulk) } else { Default::default() };
        let step = match (half, effort) {
            // Frames still in hand from a link that has ended may be from a disk that was replaced.
            _ if !socket.is_open() => Some(Step::default()),
            (_, Effort::Light) => link.poll_lightly(half, replica, path(), now)?,
            (Half::Send, _) => Some(link.poll_send(replica, path(), now)?),
            (Half::Receive, _) => Some(link.poll_receive(replica, now).inspect(|_| self.changed.send_replace(()))?),
        };
        let Some(mut step) = step else { return Ok(None) };
        for (lane, message) in step.messages.drain(..) {
            socket.send(if lane == SyncLane::Bulk { Lane::SyncBulk } else { Lane::SyncControl }, message);
        }
        step.pending_changed.then(|| self.pending_changed.notify_one());
        let is_notable = link.backlog_time() > NOTABLE_BACKLOG;
        step.flow_changed |= connection.has_notable_backlog.swap(is_notable, Relaxed) != is_notable;
        step.flow_changed.then(|| self.flow_changed.notify_one());
        Ok(Some(step))
    }
}
