//! Polls the links' halves. Calm ones share the replication thread's turns, and one with a backlog has a task of its own.
//!
//! The thread itself only does what is brief and unlikely to wait for the disk. The rest of a turn goes to one worker, and to more
//! only if that has not finished by the next.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cellmesh_crdt::Tier;
use cellmesh_net::Lane;
use cellmesh_replica::Lsn;
use cellmesh_sync::{Error, Half, MIND_EVERY, Repair, Step};
use tokio::sync::SemaphorePermit;

use super::agenda::{Due, Phase, Scope};
use super::{Connection, NOTABLE_BACKLOG, Shared};
use crate::storage::Turn;

/// A link reads a record before its window closes if this part of history has been added since.
const UNREAD_SHARE: u64 = 4;
/// How long a half with a backlog leaves new records unread at most.
const BUSY_READ_GAP: Duration = Duration::from_millis(50);
/// More workers than this would only wait for each other.
const WORKERS_MAX: usize = 16;

/// Merging a link's batches of up to this size takes little longer than waking a worker.
const BRIEF_BATCH_BYTES: usize = 16 << 10;

#[derive(Clone, Copy)]
enum Effort {
    Light,
    Any,
}

impl Shared {
    /// Follows the publication of all that is synced.
    pub(super) fn take_turn(self: &Arc<Self>, turn: Turn) {
        let replica = self.storage.replica();
        if turn == Turn::Beat && self.tier == Tier::Field {
            let last_write = replica.last_dot().sequence;
            self.has_writers.store(self.last_write.swap(last_write, Relaxed) != last_write, Relaxed);
        }
        if std::mem::take(&mut self.agenda.lock().is_hurried) {
            let all = Vec::from_iter(self.state.read().connections.values().cloned());
            all.iter().filter(|connection| !connection.link.is_settled()).for_each(|connection| connection.hurry());
        }
        let (mut heavy, mut polled, mut has_merged) = (Vec::new(), Vec::new(), false);
        let may_merge = !replica.is_disk_bound() && !self.budget.merges_backlog(self.clock.uptime());
        for (connection, half) in self.take_due(turn) {
            let is_brief = || {
                connection.link.calm_bytes().is_some_and(|bytes| bytes <= BRIEF_BATCH_BYTES)
                    && self.agenda.lock().workers == 0
            };
            if let Some(step) = self.poll(&connection, half, Effort::Light) {
                polled.push((connection, half, step));
            } else if half == Half::Receive && may_merge && heavy.is_empty() && is_brief() {
                let step = self.poll(&connection, half, Effort::Any).unwrap_or_default();
                polled.push((connection, half, step));
                has_merged = true;
            } else {
                heavy.push((connection, half));
            }
        }
        // Sent together, a link's messages share a packet, and all links a wake-up.
        polled.iter_mut().for_each(|(connection, _, step)| connection.send(step));
        polled.into_iter().for_each(|(connection, half, step)| self.put_back(connection, half, step));
        let mut agenda = self.agenda.lock();
        agenda.queue.extend(heavy);
        if !agenda.queue.is_empty() && agenda.workers < WORKERS_MAX {
            agenda.workers += 1;
            let shared = self.clone();
            self.runtime.spawn_blocking(move || shared.work());
        }
        // The next beat looks whether the worker or the log is held up.
        let is_done = agenda.queue.is_empty() && agenda.phase == Phase::Sent;
        let due = if is_done { agenda.next_timer() } else { Due::At(Duration::ZERO) };
        let has_merged =
            agenda.queue.is_empty() && (has_merged || (turn == Turn::Beat && agenda.phase == Phase::Merging));
        drop(agenda);
        self.ask(due);
        has_merged.then(|| self.end_merges());
    }

    fn take_due(&self, turn: Turn) -> Vec<(Arc<Connection>, Half)> {
        let (replica, now, is_beat) = (self.storage.replica(), self.clock.uptime(), turn == Turn::Beat);
        let published = replica.published();
        let old = published.history.end - (published.history.end - published.history.start) / UNREAD_SHARE;
        let mut agenda = self.agenda.lock();
        let merges_first = is_beat && self.tier == Tier::Core && agenda.has_merges(now);
        let others = match agenda.phase {
            Phase::Sent => is_beat && !merges_first,
            Phase::Merging => is_beat,
            Phase::Syncing(lsn) => is_beat || lsn <= published.lsn,
        };
        if merges_first || others {
            agenda.phase = if merges_first { Phase::Merging } else { Phase::Sent };
        }
        agenda.take_due(Scope { merges: is_beat, others }, now, replica.synced(), old)
    }

    fn work(self: Arc<Self>) {
        crate::tidy_if_asked();
        let next = || {
            let mut agenda = self.agenda.lock();
            agenda.workers -= usize::from(agenda.queue.is_empty());
            agenda.queue.pop_front()
        };
        while let Some((connection, half)) = next() {
            let step = self.poll_and_send(&connection, half);
            self.put_back(connection, half, step);
        }
        self.end_merges();
    }

    fn end_merges(&self) {
        let replica = self.storage.replica();
        // A field cell passes little on, so there merges ride on a client's commit if one is likely.
        if !self.has_writers.load(Relaxed) {
            replica.expect_sync(Lsn::MAX);
        }
        if self.agenda.lock().phase == Phase::Merging {
            let lsn = replica.appended();
            self.agenda.lock().phase = Phase::Syncing(lsn);
            (replica.synced() >= lsn).then(|| self.ask(Due::Urgently));
        }
    }

    fn put_back(self: &Arc<Self>, connection: Arc<Connection>, half: Half, step: Step) {
        let (key, replica) = ((connection.id(), half), self.storage.replica());
        if step.backlog {
            self.agenda.lock().set_busy(key);
            self.runtime.spawn(self.clone().work_off_backlog(connection, half, step.has_new_writes));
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
    async fn work_off_backlog(self: Arc<Self>, connection: Arc<Connection>, half: Half, mut has_new_writes: bool) {
        while connection.socket.is_open() {
            let turn = self.wait_for_turn(&connection, half, has_new_writes).await;
            let (shared, polled) = (self.clone(), connection.clone());
            let poll = move || shared.poll_and_send(&polled, half);
            let Ok(step) = tokio::task::spawn_blocking(poll).await else { return };
            drop(turn);
            has_new_writes = step.has_new_writes;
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

    async fn wait_for_turn(
        &self,
        connection: &Arc<Connection>,
        half: Half,
        has_new_writes: bool,
    ) -> Option<SemaphorePermit<'_>> {
        if has_new_writes {
            return self.new_writes_turns.acquire().await.ok();
        }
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

    fn poll_and_send(&self, connection: &Connection, half: Half) -> Step {
        let mut step = self.poll(connection, half, Effort::Any).unwrap_or_default();
        connection.send(&mut step);
        step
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
        for Repair { span, trouble, .. } in self.budget.take_repairs(link.source()) {
            // A border may hold a key's name, which does not belong in a log.
            let [from, to] = [span.start, span.end].map(|border| border.position());
            tracing::warn!(peer = %socket.peer(), ?from, ?to, "syncing a span again with no shortcuts: {trouble}");
        }
        step.pending_changed.then(|| self.pending_changed.notify_one());
        let is_notable = link.backlog_time() > NOTABLE_BACKLOG;
        step.flow_changed |= connection.has_notable_backlog.swap(is_notable, Relaxed) != is_notable;
        step.flow_changed.then(|| self.flow_changed.notify_one());
        Ok(Some(step))
    }
}
