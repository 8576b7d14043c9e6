//! Drives a cell's sessions and forwarding.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, mpsc};
use std::task::{Poll, Wake, Waker};
use std::time::Duration;

use cellmesh_ahead::{Neighbor, ReadAhead};
use cellmesh_crdt::{CellId, Knowledge, Now};
use cellmesh_map::{CellSpec, Change};
use cellmesh_mesh::Fleet;
use cellmesh_mesh::ProposalError;
use cellmesh_replica::Replica;
use cellmesh_session::{Config, Direction, Host, Pending, Service, Setup, Uptake, Users};
use cellmesh_sync::{Error, Half, LinkSync};
use parking_lot::Mutex;

use crate::driver::Task;
use crate::network::SimLane;
use crate::processors::Processors;
use crate::world::World;

const FOR_EVER: Duration = Duration::from_hours(1_000_000);

/// What sessions see of the rest of their cell.
pub struct Surroundings {
    pub links: Mutex<BTreeMap<usize, (CellId, Arc<LinkSync>)>>,
    /// It is empty unless a test says otherwise.
    pub fleet: Mutex<Arc<Fleet>>,
    woken: mpsc::Sender<Task>,
    has_mesh: bool,
    /// What sessions have asked of the voters, if there is no mesh.
    pub proposed: Mutex<Vec<Change>>,
    /// Who waits for their answers, while those are held back.
    awaiting_voters: Arc<Mutex<Option<Vec<Waker>>>>,
    /// How much time passes in a turn with each look at the clock, and what the last look gave.
    pub turn_clock: Mutex<(Duration, Duration)>,
    /// No look gives less. It tells a turn that was held up how late it is.
    pub(crate) present: Mutex<Duration>,
    /// With these, a turn takes as long as its work instead.
    pub(crate) processors: Mutex<Option<Processors>>,
}

impl Surroundings {
    /// When the turns end that have taken time by that clock, unless they have.
    fn busy_until(&self, now: Now) -> Option<Duration> {
        let (step, last) = *self.turn_clock.lock();
        (!step.is_zero() && now.uptime < last).then_some(last)
    }

    pub fn new(woken: mpsc::Sender<Task>, has_mesh: bool) -> Arc<Self> {
        Arc::new(Self {
            links: Mutex::default(),
            fleet: Mutex::default(),
            woken,
            has_mesh,
            proposed: Mutex::default(),
            awaiting_voters: Arc::default(),
            turn_clock: Mutex::default(),
            present: Mutex::default(),
            processors: Mutex::default(),
        })
    }

    pub fn service(
        self: &Arc<Self>,
        spec: &CellSpec,
        replica: Arc<Replica>,
        ahead: Arc<ReadAhead>,
        config: Config,
        users: Users,
    ) -> Arc<Service> {
        let setup = Setup {
            cell: spec.name.clone(),
            tier: spec.tier,
            config,
            replica,
            ahead,
            users,
            handed_over: Vec::new(),
            host: self.clone(),
        };
        Service::new(setup).unwrap_or_else(|error| panic!("{} does not start: {error}", spec.name))
    }

    /// Holds back the voters' answers in a world with no mesh, or lets them come.
    pub fn hold_voters(&self, is_held: bool) {
        std::mem::replace(&mut *self.awaiting_voters.lock(), is_held.then(Vec::new))
            .into_iter()
            .flatten()
            .for_each(Waker::wake);
    }

    pub fn waker(&self, task: Task) -> Waker {
        Arc::new(Alarm(self.woken.clone(), task)).into()
    }
}

struct Alarm(mpsc::Sender<Task>, Task);

impl Wake for Alarm {
    fn wake(self: Arc<Self>) {
        self.0.send(self.1).ok();
    }
}

impl Host for Surroundings {
    fn memory_bytes(&self) -> u64 {
        0
    }

    fn propose(&self, change: Change) -> Pending<Result<(), ProposalError>> {
        // The test keeps the map then, and only looks at who may ask.
        if !self.has_mesh {
            self.proposed.lock().push(change);
            let waiting = self.awaiting_voters.clone();
            return Box::pin(poll_fn(move |context| {
                let Some(wakers) = &mut *waiting.lock() else { return Poll::Ready(Ok(())) };
                wakers.push(context.waker().clone());
                Poll::Pending
            }));
        }
        assert!(matches!(change, Change::Join(_)), "simulated clients do not ask for {change:?}");
        Box::pin(async { Err(ProposalError::NoMajority) })
    }

    fn uptime(&self, turn: Now) -> Duration {
        let turn = Now { uptime: turn.uptime.max(*self.present.lock()), ..turn };
        if let Some(processors) = *self.processors.lock() {
            return turn.uptime + processors.time_of_chores();
        }
        let (step, last) = &mut *self.turn_clock.lock();
        *last = if step.is_zero() { turn.uptime } else { turn.uptime.max(*last) + *step };
        *last
    }

    fn restore_voters(&self) -> Pending<Result<Vec<CellId>, &'static str>> {
        unreachable!("simulated clients send no commands that change the map")
    }

    fn fleet(&self) -> Arc<Fleet> {
        self.fleet.lock().clone()
    }

    fn status(&self) -> serde_json::Map<String, serde_json::Value> {
        serde_json::Map::new()
    }

    fn confirmed_by(&self, cell: &CellId) -> Knowledge {
        self.links.lock().values().find(|(peer, _)| peer == cell).map(|(_, link)| link.confirmed()).unwrap_or_default()
    }

    fn cells_covering(&self, knowledge: &Knowledge) -> Vec<CellId> {
        let links = self.links.lock();
        links
            .values()
            .filter(|(_, link)| link.confirmed().covers_all(knowledge))
            .map(|(peer, _)| peer.clone())
            .collect()
    }

    fn sends_writes(&self) -> bool {
        self.has_mesh
    }

    /// No simulated check depends on a tag staying whole.
    fn note_transaction(&self, _: cellmesh_crdt::Position) {}

    fn hurry(&self) {
        for (&peer, (_, link)) in self.links.lock().iter() {
            link.hurry();
            self.woken.send(Task::Send(peer)).ok();
        }
    }
}

impl World {
    /// Sends this cell's forwarded requests.
    pub(crate) fn poll_router(&mut self, cell: usize) {
        let now = self.cells[cell].now(self.now);
        let process = self.process(cell);
        let transmits = process.service.poll(&process.surroundings.waker(Task::Route), now);
        assert_eq!(transmits.broken, [], "cell {cell} refused forwarded answers");
        for (connection, message) in transmits.messages {
            let is_apart = self.limits.parts_streams && Direction::of(&message) == Ok(Direction::Asks(0));
            self.send_over(
                cell,
                connection,
                if is_apart { SimLane::FirstStream } else { SimLane::Forward },
                message.into(),
            );
        }
        if let Some(wanted) = transmits.wanted {
            self.dial_newcomers(cell, &wanted);
            self.process(cell).forwards_to = wanted;
        }
        if let Some((sought, mesh)) = transmits.sought.zip(self.process(cell).mesh.as_mut()) {
            mesh.handle_sought(sought);
            self.run_soon(cell, Task::Mesh);
        }
        self.run_again(cell, Task::Route, transmits.wake_at);
    }

    /// Sends notifications. Only tests that subscribe start this task.
    pub(crate) fn poll_notifier(&mut self, cell: usize) {
        let (now, process) = (self.clock(cell), self.process(cell));
        let output =
            process.service.notifier().poll(&process.told_view, &process.surroundings.waker(Task::Notify), now);
        process.notifier_awaits_log = output.follows_history;
        output
            .messages
            .into_iter()
            .for_each(|(to, message)| self.send(cell, self.index_of(&to), SimLane::Notify, message.into()));
        if let Some(wanted) = output.wanted {
            self.dial_newcomers(cell, &wanted);
            self.process(cell).listens_to = wanted;
        }
        self.run_again(cell, Task::Notify, output.wake_at);
    }

    fn neighbors(&self, cell: usize) -> Vec<Neighbor<'_>> {
        let (process, time) = (&*self.cells[cell], self.now);
        // No pings are simulated, so only a link that is broken or held back misses one.
        let is_pinged =
            |peer| self.has_working_link(cell, peer) && process.ends[&peer].incoming[SimLane::Goals as usize].1 <= time;
        Vec::from_iter(process.ends.iter().map(|(peer, end)| Neighbor {
            id: end.connection,
            link: &end.link,
            path: self.limits.path(end.fetches_free_at.saturating_sub(time)),
            silence: time - end.heard_at,
            pause_max: if is_pinged(*peer) { FOR_EVER } else { self.limits.ahead.silence },
            delay: process.unheard_since.get(peer).map_or(Duration::ZERO, |since| end.heard_at.saturating_sub(*since)),
        }))
    }

    /// The peers at the other ends of these connections.
    fn peers_of(&self, cell: usize, connections: impl Iterator<Item = u64> + Clone) -> Vec<usize> {
        let ends = self.cells[cell].ends.iter().filter(|(_, end)| connections.clone().any(|id| id == end.connection));
        ends.map(|(&peer, _)| peer).collect()
    }

    /// Hears and tells what is in reach.
    pub(crate) fn poll_words(&mut self, cell: usize) {
        let words = std::mem::take(&mut self.process(cell).words);
        let step = self.cells[cell].ahead.poll_words(words, &self.neighbors(cell), self.clock(cell));
        let is_withheld = |(_, error): &(u64, Error)| self.may_withhold && matches!(error, Error::Withheld);
        assert!(step.failures.iter().all(is_withheld), "cell {cell} refused words: {:?}", step.failures);
        self.process(cell).words_await_history = step.on_history;
        step.messages.into_iter().for_each(|(link, word)| self.send_over(cell, link, SimLane::Goals, word));
        step.has_work_for_keys.then(|| self.run_soon(cell, Task::KEYS));
        if step.has_work_for_mesh {
            self.run_soon(cell, Task::Mesh);
        }
        self.run_again(cell, Task::WORDS, step.again);
        let shunned = self.peers_of(cell, step.failures.iter().map(|(link, _)| *link));
        shunned.into_iter().for_each(|peer| self.close_end(cell, peer));
    }

    /// Sends and answers fetches.
    pub(crate) fn poll_keys(&mut self, cell: usize) {
        let process = self.process(cell);
        let (messages, waker) = (std::mem::take(&mut process.fetch_messages), process.surroundings.waker(Task::KEYS));
        let step = self.cells[cell].ahead.poll_keys(messages, &self.neighbors(cell), &waker, self.clock(cell));
        assert!(step.failures.is_empty(), "cell {cell} refused fetches: {:?}", step.failures);
        self.process(cell).keys_await_log = step.on_synced.is_some();
        let hurried = self.peers_of(cell, step.hurried.iter().copied());
        hurried.into_iter().for_each(|peer| self.run_soon(cell, Task::of(Half::Send, peer)));
        step.messages.into_iter().for_each(|(link, message)| self.send_over(cell, link, SimLane::Fetch, message));
        self.run_again(cell, Task::KEYS, step.again);
    }

    /// Says whether bytes from the peer now come without its word, as they do from a full buffer or a cell with no CPU.
    pub fn note_late_bytes(&mut self, cell: usize, peer: usize, are_late: bool) {
        let now = self.now;
        // A real network asks this of its cell for the bytes that it sends.
        self.cells[peer].process.as_ref().filter(|_| are_late).map(|it| it.ahead.due_since(self.clock(peer)));
        let Some(process) = &mut self.cells[cell].process else { return };
        let (end, mut has_changed) = (process.ends.get_mut(&peer).filter(|_| are_late), false);
        if let Some(end) = end {
            let since = *process.unheard_since.entry(peer).or_insert(now);
            let earlier = std::mem::replace(&mut end.heard_at, now).saturating_sub(since);
            has_changed |= earlier.as_secs() != (now - since).as_secs();
        } else {
            has_changed |= process.unheard_since.remove(&peer).is_some();
        }
        if has_changed {
            self.cells[cell].ahead.note_word(self.clock(cell));
            self.run_soon(cell, Task::WORDS);
        }
    }

    fn send_over(&mut self, cell: usize, connection: u64, lane: SimLane, message: bytes::Bytes) {
        if let Some((&peer, _)) = self.process(cell).ends.iter().find(|(_, end)| end.connection == connection) {
            self.send(cell, peer, lane, message);
        }
    }

    /// Runs a peer's forwarded requests.
    pub(crate) fn poll_home(&mut self, cell: usize, peer: usize) {
        let now = self.cells[cell].now(self.now);
        let process = self.process(cell);
        if let Some(end) = process.surroundings.busy_until(now) {
            return self.run_again(cell, Task::Home(peer), Some(end));
        }
        let Some(end) = process.ends.get_mut(&peer) else { return };
        let wake_at = end.home.poll(&process.surroundings.waker(Task::Home(peer)), now);
        let messages = Vec::from_iter(std::iter::from_fn(|| end.home.poll_transmit()));
        let again = if messages.is_empty() { wake_at } else { Some(now.uptime) };
        messages.into_iter().for_each(|message| self.send(cell, peer, SimLane::Forward, message.into()));
        self.run_again(cell, Task::Home(peer), again);
    }

    pub(crate) fn poll_own_home(&mut self, cell: usize) {
        let now = self.cells[cell].now(self.now);
        let process = self.process(cell);
        if let Some(end) = process.surroundings.busy_until(now) {
            return self.run_again(cell, Task::OwnHome, Some(end));
        }
        let again = process.own_home.poll(&process.surroundings.waker(Task::OwnHome), now);
        self.run_again(cell, Task::OwnHome, again);
    }

    pub(crate) fn receive_forwarded(&mut self, cell: usize, peer: usize, message: &[u8]) {
        if matches!(Direction::of(message), Ok(Direction::Asks(_))) && self.keep_asks(cell, peer, message) {
            return;
        }
        let (name, now) = (self.cells[peer].spec.name.clone(), self.cells[cell].now(self.now));
        // Where streams run apart there are several threads, and one may find the router locked or keep a beat.
        let is_left =
            (self.limits.parts_streams && message.len().is_multiple_of(2)) || self.network.contended.contains(&cell);
        let uptake = if is_left { Uptake::Later } else { Uptake::AtOnce };
        let process = self.process(cell);
        let handled = Direction::of(message).and_then(|direction| match direction {
            Direction::ShortenedAnswers => unreachable!("no simulated link is thin enough"),
            Direction::Answers => process.service.handle_answers(&name, message, uptake, now),
            Direction::Asks(_) => process.ends.get_mut(&peer).expect("the end is open").home.handle_asks(message, now),
        });
        handled.unwrap_or_else(|error| panic!("cell {cell} refused a forwarded message from cell {peer}: {error}"));
    }
}
