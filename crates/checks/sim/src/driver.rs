//! Drives one cell's state machines as the server does. Each is polled only when its contract says so, which makes a
//! missed wake-up show as a cluster that never converges.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_mesh::{Effect, Mesh, View};
use cellmesh_replica::memory::Fault;
use cellmesh_replica::{Event as ReplicaEvent, Refusal};
use cellmesh_sync::Half;
use itertools::Itertools;
use rand::RngExt;

use crate::cell::Process;
use crate::network::SimLane;
use crate::socket::Socket;
use crate::world::{Event, World};

const WRITE_BACK_DELAY: Duration = Duration::from_secs(2);
/// Long enough for commands, frames and crashes to meet a key that is shut.
const MERGE_STEP_TIME: Duration = Duration::from_millis(3);
const FULL_DISK_RETRY: Duration = Duration::from_millis(500);

/// Something that a cell has to do. A peer is named by its index.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, strum::EnumDiscriminants)]
#[strum_discriminants(name(TaskKind), derive(PartialOrd, Ord), doc = "A task, for whichever peer or session.")]
#[strum_discriminants(allow(missing_docs))]
#[expect(missing_docs, reason = "each is named for the call that it makes")]
pub enum Task {
    WriteLog,
    Publish,
    WriteBack,
    PrepareLog,
    TrimLog,
    MergeStaged,
    Mesh,
    Send(usize),
    Receive(usize),
    Fill(usize, cellmesh_fill::Role),
    Dial(usize),
    Route,
    Ahead(AheadHalf),
    Home(usize),
    OwnHome,
    Session(usize),
    Notify,
    BuildIndexes,
    Socket(usize),
    Gauge,
}

/// A half of reading ahead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum AheadHalf {
    Words,
    Keys,
}

impl Task {
    pub(crate) const WORDS: Self = Self::Ahead(AheadHalf::Words);
    pub(crate) const KEYS: Self = Self::Ahead(AheadHalf::Keys);

    pub(crate) fn of(half: Half, peer: usize) -> Self {
        if half == Half::Send { Self::Send(peer) } else { Self::Receive(peer) }
    }
}

impl World {
    /// Has the task run by this time.
    pub(crate) fn run_at(&mut self, cell: usize, task: Task, at: Duration) {
        let at = self.next_turn(cell, task, at.max(self.now));
        if self.cells[cell].due.get(&task).is_none_or(|due| at < *due) {
            let due = self.schedule(at, Event::Task { cell, run: self.cells[cell].run, task });
            self.cells[cell].due.insert(task, due);
        }
    }

    pub(crate) fn run_within(&mut self, cell: usize, task: Task, most: Duration) {
        let at = self.now + self.up_to(most);
        self.run_at(cell, task, at);
    }

    /// As a thread that is woken does, it runs in any order with others.
    pub fn run_soon(&mut self, cell: usize, task: Task) {
        self.run_within(cell, task, Duration::from_micros(300));
    }

    /// Has the task run at the uptime that its last poll asked for, but lets a moment pass first.
    pub(crate) fn run_again(&mut self, cell: usize, task: Task, uptime: Option<Duration>) {
        if let Some(at) = uptime.map(|uptime| self.process(cell).time_at(uptime)) {
            self.run_at(cell, task, at.max(self.now + Duration::from_micros(50)));
        }
    }

    pub(crate) fn run_task(&mut self, cell: usize, run: u64, task: Task, due: Duration) {
        let is_wanted = |process: &&mut Process| process.run == run && process.due.get(&task) == Some(&due);
        let Some(process) = self.cells[cell].process.as_mut().filter(is_wanted) else { return };
        process.due.remove(&task);
        let (replica, paused_until) = (process.replica.clone(), process.paused_until);
        if paused_until > self.now {
            return self.run_at(cell, task, paused_until);
        }
        if let Some(free_at) = self.held_until(cell, task) {
            return self.run_at(cell, task, free_at);
        }
        if self.try_holding_up(cell, task) {
            return;
        }
        if let Err(free_at) = self.start_task(cell) {
            probe!("sim: a task waits for its processor");
            return self.run_at(cell, task, free_at);
        }
        self.note((cell, task));
        let mut outcome = Ok(());
        match task {
            Task::WriteLog => outcome = replica.write_log().map(drop),
            Task::Publish => _ = replica.publish(),
            Task::WriteBack => outcome = replica.write_back().map(drop),
            Task::PrepareLog => outcome = replica.prepare_log(),
            Task::TrimLog => outcome = replica.trim_log(),
            Task::MergeStaged => match replica.merge_staged(self.clock(cell)) {
                Ok(true) | Err(Refusal::Busy) => self.run_at(cell, task, self.now + MERGE_STEP_TIME),
                merged => outcome = merged.map(drop),
            },
            Task::BuildIndexes => match replica.build_indexes() {
                Ok(true) => self.run_at(cell, task, self.now + MERGE_STEP_TIME),
                built => outcome = built.map(drop),
            },
            Task::Mesh => self.poll_mesh(cell),
            Task::Send(peer) => self.poll_link(cell, peer, Half::Send),
            Task::Receive(peer) => self.poll_link(cell, peer, Half::Receive),
            Task::Fill(peer, role) => self.poll_fill(cell, peer, role),
            Task::Dial(peer) => self.dial(cell, peer),
            Task::Ahead(AheadHalf::Words) => self.poll_words(cell),
            Task::Ahead(AheadHalf::Keys) => self.poll_keys(cell),
            Task::Route => self.poll_router(cell),
            Task::Home(peer) => self.poll_home(cell, peer),
            Task::OwnHome => self.poll_own_home(cell),
            Task::Notify => self.poll_notifier(cell),
            Task::Gauge => self.gauge_lag(cell),
            Task::Socket(index) => self.poll_socket(cell, index),
            Task::Session(session) => self.poll_session(cell, session),
        }
        self.end_task(cell);
        if matches!(task, Task::Receive(_) | Task::MergeStaged | Task::KEYS | Task::PrepareLog) {
            self.check_keys_are_whole(cell);
        }
        (task == Task::KEYS).then(|| self.check_fetched_versions(cell));
        if outcome == Err(Refusal::DiskFull) {
            self.run_at(cell, task, self.now + FULL_DISK_RETRY);
        }
        self.follow_replica(cell);
    }

    /// Schedules whatever the replica has announced, and whatever has been woken.
    pub fn follow_replica(&mut self, cell: usize) {
        let disk_time = self.limits.disk_time_max;
        let replica = self.process(cell).replica.clone();
        for event in self.process(cell).replica_events.try_iter().collect_vec() {
            match event {
                ReplicaEvent::LogPending => {
                    let at = self.end_within(disk_time);
                    self.run_at(cell, Task::WriteLog, at);
                }
                ReplicaEvent::Synced(_) => {
                    self.run_within(cell, Task::Publish, disk_time);
                    self.wake_watchers(cell, false);
                }
                ReplicaEvent::Published => {
                    self.cells[cell].on_disk.durable = replica.published().knowledge;
                    self.note_core_disk(cell);
                    self.wake_watchers(cell, true);
                }
                ReplicaEvent::Changed => {
                    let at = self.end_within(WRITE_BACK_DELAY);
                    self.run_at(cell, Task::WriteBack, at);
                }
                ReplicaEvent::WriteBackDue => self.run_within(cell, Task::WriteBack, disk_time),
                ReplicaEvent::SpareNeeded => self.run_within(cell, Task::PrepareLog, disk_time),
                ReplicaEvent::TrimDue => self.run_within(cell, Task::TrimLog, disk_time),
                ReplicaEvent::MergeDue => self.run_at(cell, Task::MergeStaged, self.now + MERGE_STEP_TIME),
                ReplicaEvent::Relieved | ReplicaEvent::MemoryTaken => {}
                ReplicaEvent::IndexingDue => self.run_at(cell, Task::BuildIndexes, self.now + MERGE_STEP_TIME),
                ReplicaEvent::HealthChanged => {
                    for task in [Task::WriteLog, Task::PrepareLog, Task::WriteBack, Task::MergeStaged, Task::Mesh] {
                        self.run_soon(cell, task);
                    }
                }
            }
        }
        for task in self.process(cell).woken.try_iter().collect_vec() {
            self.run_soon(cell, task);
        }
        let saved = self.process(cell).unsaved.extract_if(.., |(lsn, _)| *lsn <= replica.synced()).collect_vec();
        saved.into_iter().for_each(|(_, operation)| self.oracle.require(operation));
    }

    fn wake_watchers(&mut self, cell: usize, has_published: bool) {
        let process = self.process(cell);
        let synced = process.replica.synced();
        let mut tasks = Vec::from_iter(process.mesh.as_ref().is_some_and(Mesh::watches_replica).then_some(Task::Mesh));
        let sessions = process.sessions.iter().filter(|(_, session)| session.awaits_sync());
        tasks.extend(process.words_await_history.then_some(Task::WORDS));
        tasks.extend(process.keys_await_log.then_some(Task::KEYS));
        tasks.extend(process.notifier_awaits_log.then_some(Task::Notify));
        tasks.extend(process.own_home.awaited_lsn().map(|_| Task::OwnHome));
        tasks.extend(sessions.map(|(&index, _)| Task::Session(index)));
        tasks.extend(process.sockets.iter().positions(Socket::awaits_sync).map(Task::Socket));
        for (&peer, end) in &process.ends {
            tasks.extend(end.home.awaited_lsn().map(|_| Task::Home(peer)));
            for (half, wait) in [Half::Send, Half::Receive].into_iter().zip(&end.waits) {
                if (has_published && wait.on_history) || wait.on_synced.is_some_and(|lsn| lsn <= synced) {
                    tasks.push(Task::of(half, peer));
                }
            }
        }
        tasks.into_iter().for_each(|task| self.run_soon(cell, task));
    }

    fn poll_mesh(&mut self, cell: usize) {
        let now = self.cells[cell].now(self.now);
        let Some(mesh) = &mut self.process(cell).mesh else { return };
        for effect in mesh.poll(now) {
            match &effect {
                Effect::Send(..) => {}
                Effect::Publish(view) => self.trace(format_args!(
                    "{} has map {:?}, serves {:?}, attached {}",
                    view.cell,
                    view.map.as_ref().map(|map| map.version()),
                    view.served,
                    view.attached
                )),
                _ => self.trace(format_args!("{} {effect:?}", self.cells[cell].spec.name)),
            }
            self.carry_out(cell, effect);
        }
        let again = self.process(cell).mesh().wake_at();
        self.run_again(cell, Task::Mesh, again);
    }

    /// Does what the cell's mesh has asked for.
    pub fn carry_out(&mut self, cell: usize, effect: Effect) {
        match effect {
            Effect::Send(to, bytes) => self.send(cell, self.index_of(&to), SimLane::Control, bytes.into()),
            Effect::Dial(names) => {
                self.dial_newcomers(cell, &names);
                self.process(cell).dials = names;
            }
            Effect::Detour(carriers) => {
                carriers.keys().for_each(|name| self.run_soon(cell, Task::Dial(self.index_of(name))));
                self.process(cell).carriers = carriers;
            }
            Effect::Sync(name, spans) => {
                let peer = self.index_of(&name);
                let neighborhood = self.cells[cell].on_disk.map.as_ref().map(|map| map.neighborhood(&name));
                if let Some(end) = self.process(cell).ends.get_mut(&peer) {
                    end.link.set_neighborhood(neighborhood.iter().flatten());
                    end.link.set_spans(spans.clone());
                    end.spans = spans.clone();
                    // Moves wait for the turn of words that follows, and some tests run none.
                    self.runs(cell, TaskKind::Ahead).then(|| self.cells[cell].ahead.note_spans(&spans));
                    self.wake_link(cell, peer);
                }
            }
            Effect::Withhold(name, spans) => {
                let peer = self.index_of(&name);
                if let Some(end) = self.process(cell).ends.get_mut(&peer) {
                    end.link.set_withheld(spans);
                    self.wake_link(cell, peer);
                }
            }
            Effect::Fill(name, spans) => self.offer_fill(cell, self.index_of(&name), spans),
            Effect::Close(name, _) => self.close_end(cell, self.index_of(&name)),
            Effect::Propose(ticket, change) => self.propose(cell, ticket, change),
            Effect::Outcome(ticket, outcome) => _ = self.process(cell).outcomes.insert(ticket, outcome),
            Effect::Publish(view) => self.tell_view(cell, view),
        }
    }

    /// Gives a cell's sessions and links a view, as its mesh does.
    pub fn tell_view(&mut self, cell: usize, view: Arc<View>) {
        self.cells[cell].on_disk.map.clone_from(&view.map);
        self.cells[cell].service.handle_settings(&view.settings);
        self.cells[cell].service.handle_view(view.clone(), self.clock(cell));
        let priorities = view.map.as_ref().map(|map| map.send_order()).unwrap_or_default();
        for peer in self.process(cell).ends.keys().copied().filter(|_| !priorities.is_empty()).collect_vec() {
            self.process(cell).ends[&peer].link.set_priorities(&priorities);
            self.wake_link(cell, peer);
        }
        self.process(cell).told_view = view;
    }

    /// Has both halves of a link polled, as is due after a change to it.
    pub fn wake_link(&mut self, cell: usize, peer: usize) {
        self.run_soon(cell, Task::Send(peer));
        self.run_soon(cell, Task::Receive(peer));
    }

    fn poll_link(&mut self, cell: usize, peer: usize, half: Half) {
        let now = self.cells[cell].now(self.now);
        let process = &mut *self.cells[cell];
        let Some(end) = process.ends.get_mut(&peer) else { return };
        let path = self.limits.path(end.bulk_free_at.saturating_sub(self.now));
        let lightly = self.limits.polls_lightly.then(|| end.link.poll_lightly(half, &process.replica, path, now));
        let step = lightly.and_then(Result::transpose).unwrap_or_else(|| match half {
            Half::Send => end.link.poll_send(&process.replica, path, now),
            Half::Receive => end.link.poll_receive(&process.replica, now),
        });
        let mut step = match step {
            Ok(step) => step,
            Err(cellmesh_sync::Error::Replica(_)) if self.cells[cell].fault != Fault::None => {
                return self.close_end(cell, peer);
            }
            Err(cellmesh_sync::Error::Malformed(_)) if self.cells[peer].is_stolen => return self.close_end(cell, peer),
            Err(error) => panic!("the link from cell {cell} to cell {peer} failed: {error}"),
        };
        let (messages, pending_changed) = (std::mem::take(&mut step.messages), step.pending_changed);
        let is_synced = step.on_synced.is_some_and(|lsn| lsn <= process.replica.synced());
        let again = step.again.or(is_synced.then_some(now.uptime));
        let flow = step.flow_changed.then(|| end.link.flow());
        end.waits[usize::from(half == Half::Receive)] = step;
        let name = self.cells[peer].spec.name.clone();
        if let Some((flow, mesh)) = flow.zip(self.process(cell).mesh.as_mut()) {
            mesh.handle_flow(&name, flow, now);
            self.run_soon(cell, Task::Mesh);
        }
        pending_changed.then(|| self.run_soon(cell, Task::WORDS));
        self.run_again(cell, Task::of(half, peer), again);
        for (lane, bytes) in messages {
            self.send(
                cell,
                peer,
                if lane == cellmesh_sync::SyncLane::Bulk { SimLane::SyncBulk } else { SimLane::SyncControl },
                bytes,
            );
        }
        if half == Half::Receive && self.happens(1, 4) && !self.keys.all.is_empty() {
            let key = self.random.random_range(0..self.keys.all.len());
            self.check_key(cell, key);
            self.check_sent(cell, key);
        }
    }
}
