//! Takes the requests that connections cannot run themselves, and gives each an outcome.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::Freshness;
use cellmesh_crdt::{CellId, Knowledge, Now, Position, RING, planted};
use cellmesh_map::{Map, Range, Status, Stretch};
use cellmesh_mesh::View;
use cellmesh_resp::Protocol;
use smallvec::SmallVec;

use super::ledger::{Generation, Trail};
use super::patience::{Clocks, Ranges, VainWaits};
use super::peer::{Peer, PeerIndex};
use super::route::{Holder, Own, Phase, Route, Server};
use super::wire::Epochs;
use super::{Failure, Goal, Job, Letter, Mailbox, Outcome, STREAMS, Submission, Table, Ticket};
use crate::Config;
use crate::access::User;
use crate::work::{Executor, Work};

/// Requests that come close together share a stream, and so a message, a report and a wait for the home's log.
const REQUESTS_PER_STREAM_TURN: u64 = 256;

/// Names a session. A connection gets a new one when it is reset.
pub(crate) type SessionId = u64;

type Delivery = (Arc<Mailbox>, Vec<(Ticket, Outcome)>);

/// A job of one session.
#[derive(Debug)]
pub(super) struct Request {
    pub job: Job,
    pub session: SessionId,
    pub ticket: Ticket,
    pub protocol: Protocol,
    /// Its place among all requests, which it keeps if it must be sent again.
    pub order: u64,
    pub clocks: Clocks,
    pub made_at: Duration,
    /// Whether it has been parked behind a request of its session over several ranges, and has yet to have its turn.
    pub is_queued: bool,
    /// How often it was sent and got no answer.
    pub loss_count: u8,
}

#[derive(Debug)]
pub(super) struct Session {
    pub user: Arc<User>,
    pub trails: BTreeMap<(PeerIndex, Generation), Trail>,
    /// It keeps to one stream while it has requests that have no outcome, so that they stay in order.
    stream: usize,
    unfinished_count: usize,
    /// Whether one of those was turned back for being bound to another cell. The later ones must not run before it.
    is_turned_back: bool,
    /// The order of those that have keys in several ranges, and are parked. The later ones wait behind them.
    pub spanning: BTreeSet<u64>,
    vain_waits: VainWaits,
    /// Outcomes that go to the mailbox when the router is unlocked.
    outcomes: Vec<(Ticket, Outcome)>,
    mailbox: Arc<Mailbox>,
}

/// One per cell, shared by all its connections.
pub(crate) struct Router {
    pub(super) config: Config,
    pub(super) executor: Arc<Executor>,
    pub(super) peers: Vec<Peer>,
    peer_indexes: BTreeMap<CellId, PeerIndex>,
    /// In the order of `table`.
    pub(super) routes: Vec<Route>,
    pub(super) table: Arc<Table>,
    /// The routes that need the timer.
    pub(super) unsettled: BTreeSet<usize>,
    /// Requests whose keys lie in several ranges, oldest first.
    pub(super) spanning: BTreeMap<u64, Request>,
    /// Requests for a named cell whose link is being dialed.
    pub(super) direct: Vec<Request>,
    /// Only ever looked up, so its order reaches no output.
    pub(super) sessions: HashMap<SessionId, Session, foldhash::fast::FixedState>,
    /// What this cell knew of each range when it last stopped answering for it.
    pub(super) answered_here: Knowledge,
    /// The last session that may have seen any of that. Sessions keep no trail of what ran here.
    pub(super) last_session_answered_here: SessionId,
    pub(super) wants_changed: bool,
    /// Wakes the driver when there is something to send or a timer to set.
    pub(super) driver: Option<Waker>,
    pub(super) due_driver: Option<Waker>,
    answered_sessions: Vec<SessionId>,
    pub(super) next_tick: Duration,
    counter: u64,
}

impl Router {
    pub fn new(config: Config, executor: Arc<Executor>) -> Self {
        Self {
            config,
            // Before a restart, clients may have been answered anything that is on the disk.
            answered_here: executor.replica.latest(&RING).0,
            last_session_answered_here: 0,
            table: executor.table.load_full(),
            executor,
            peers: Vec::new(),
            peer_indexes: BTreeMap::new(),
            routes: vec![Route::new(Stretch::RING, Own::Loading, Vec::new(), 0)],
            unsettled: BTreeSet::new(),
            spanning: BTreeMap::new(),
            direct: Vec::new(),
            sessions: HashMap::default(),
            wants_changed: false,
            driver: None,
            due_driver: None,
            answered_sessions: Vec::new(),
            next_tick: Duration::ZERO,
            counter: 0,
        }
    }

    pub fn handle_letters(&mut self, letters: Vec<Letter>, now: Now) {
        for letter in letters {
            match letter {
                Letter::Jobs(submission) => self.submit(submission, now),
                Letter::Expire { session, head, made_by } => self.expire(session, head, made_by, now),
                Letter::Withdraw(session) => self.withdraw(session, now),
                Letter::Close(session) => {
                    if self.sessions.remove(&session).is_some_and(|session| session.unfinished_count > 0) {
                        self.withdraw(session, now);
                    }
                }
            }
        }
    }

    fn submit(&mut self, submission: Submission, now: Now) {
        let Submission { session: id, user, protocol, mailbox, jobs, arrival } = submission;
        let session = self.sessions.entry(id).or_insert_with(|| Session {
            user: user.clone(),
            trails: BTreeMap::new(),
            stream: 0,
            unfinished_count: 0,
            is_turned_back: false,
            spanning: BTreeSet::new(),
            vain_waits: VainWaits::default(),
            outcomes: Vec::new(),
            mailbox,
        });
        if session.unfinished_count == 0 {
            session.is_turned_back = false;
            session.stream = (self.counter / REQUESTS_PER_STREAM_TURN) as usize % STREAMS;
        }
        session.unfinished_count += jobs.len();
        session.user = user;
        let spanning_count = self.spanning.len();
        let vain_waits = session.vain_waits.as_of(now.uptime);
        for (ticket, job) in jobs {
            let (order, clocks) =
                (self.next_number(), vain_waits.start_clocks(arrival, || self.ranges_of(&job), now.uptime));
            self.place(
                Request {
                    job,
                    session: id,
                    ticket,
                    protocol,
                    order,
                    clocks,
                    made_at: now.uptime,
                    is_queued: false,
                    loss_count: 0,
                },
                now,
            );
        }
        if self.spanning.len() > spanning_count {
            self.advance_spanning(now);
        }
    }

    fn ranges_of(&self, job: &Job) -> Ranges {
        self.routes_of(job).iter().map(|index| self.routes[*index].stretch.start).collect()
    }

    pub(super) fn take_deliveries(&mut self) -> Vec<Delivery> {
        let deliveries = self.answered_sessions.drain(..).filter_map(|id| {
            let session = self.sessions.get_mut(&id)?;
            Some((session.mailbox.clone(), std::mem::take(&mut session.outcomes)))
        });
        deliveries.collect()
    }

    /// A connection ran commands by a table that has since been replaced. They may be news to the new servers.
    pub fn handle_late_answers(&mut self, old: &Table, now: Now) {
        for index in 0..self.routes.len() {
            if old.is_local(self.routes[index].stretch.start) && !self.routes[index].is_local() {
                self.leave(index);
                self.note_answered(index, Server::Here);
            }
        }
        self.advance_all(now);
    }

    /// Follows a new map, or a change in what this cell serves.
    pub fn handle_view(&mut self, view: &View, now: Now) {
        let Some(map) = &view.map else { return };
        let (mut placed, mut homeless) = (Vec::new(), Vec::new());
        for index in 0..self.routes.len() {
            // A route's borders stay, also if restored voters have forgotten them. So each route has one forerunner.
            let (stretch, first) = (self.routes[index].stretch, placed.len());
            placed.extend(map.ranges_in(stretch).map(|range| self.route_for(range, stretch, map, view)));
            let (old, new) = (&self.routes[index], &placed[first]);
            if (old.stretch, old.own, &old.holders) == (new.stretch, new.own, &new.holders) {
                std::mem::swap(&mut self.routes[index], &mut placed[first]);
                continue;
            }
            placed[first..].iter_mut().for_each(|heir| heir.inherit(old, self.executor.is_field()));
            if let Some(server) = old.last_server() {
                self.note_answered(index, server);
            }
            homeless.extend(std::mem::take(&mut self.routes[index].parked).into_values());
        }
        self.routes = placed;
        self.publish_table();
        self.recount_in_flight();
        self.unsettled = (0..self.routes.len()).collect();
        homeless.into_iter().for_each(|request| self.park(request));
        self.advance_all(now);
    }

    fn route_for(&mut self, range: &Range, within: Stretch, map: &Map, view: &View) -> Route {
        let preferred = view.homes(range.stretch.start);
        let mut members: Vec<_> = range.members().iter().filter(|member| member.cell != view.cell).collect();
        members.retain(|member| map.cell(&member.cell).is_some_and(|cell| !cell.is_retired()));
        members.sort_by_key(|member| {
            (!member.home, preferred.iter().position(|home| *home == member.cell).unwrap_or(usize::MAX))
        });
        let holders = members.into_iter().map(|member| Holder {
            peer: self.peer_index(&member.cell),
            is_home: member.home,
            is_active: member.status == Status::Active,
        });
        let holders = holders.collect();
        let own = match range.span().start {
            start if view.served.contains(&start) => Own::Serves,
            start if view.loading.contains(&start) => Own::Loading,
            _ => Own::Nothing,
        };
        let stretch = Stretch { start: range.stretch.start.max(within.start), end: range.stretch.end.min(within.end) };
        Route::new(stretch, own, holders, self.next_number())
    }

    fn recount_in_flight(&mut self) {
        let links = self.peers.iter().filter_map(|peer| peer.link.as_ref());
        let busy: Vec<_> = links.flat_map(|link| link.requests()).flat_map(|sent| self.routes_of(&sent.job)).collect();
        self.routes.iter_mut().for_each(|route| route.in_flight = 0);
        busy.into_iter().for_each(|index| self.routes[index].in_flight += 1);
    }

    pub(super) fn publish_table(&mut self) {
        let (starts, local) = self.routes.iter().map(|route| (route.stretch.start, route.is_local())).unzip();
        let table = Table { starts, local };
        if table != *self.table {
            let is_lost = |route: &Route| {
                route.own == Own::Serves && self.table.is_local(route.stretch.start) && !route.is_local()
            };
            let is_checked = planted::ENABLED && self.executor.is_field();
            assert!(!(is_checked && self.routes.iter().any(is_lost)), "a field cell has left its own replica");
            self.table = Arc::new(table);
            self.executor.table.store(self.table.clone());
        }
    }

    /// The distinct routes of a job's keys.
    pub(super) fn routes_of(&self, job: &Job) -> SmallVec<[usize; 2]> {
        if let [position] = job.positions[..] {
            return SmallVec::from_buf_and_len([self.table.index_of(position), 0], 1);
        }
        let mut indexes: SmallVec<_> = job.positions.iter().map(|position| self.table.index_of(*position)).collect();
        indexes.sort_unstable();
        indexes.dedup();
        indexes
    }

    fn place(&mut self, mut request: Request, now: Now) {
        if matches!(request.job.goal, Goal::Ask(_)) {
            self.direct.push(request);
            return self.advance_direct(now);
        }
        if self.awaits_turn(&mut request, now) {
            return self.park(request);
        }
        let indexes = self.routes_of(&request.job);
        let [index] = indexes[..] else { return self.place_spanning(request, &indexes, now) };
        match &self.routes[index] {
            Route { phase: Phase::Open { server, gap: None }, parked, .. }
                if parked.is_empty()
                    && let Poll::Ready(freshness) = self.poll_fetch(&request, *server, now) =>
            {
                self.dispatch(request, *server, freshness, now);
            }
            route => {
                let was_waiting = route.server().is_none() && !route.parked.is_empty();
                self.park(request);
                if !was_waiting {
                    self.advance(index, now);
                }
            }
        }
    }

    /// Whether an earlier request of its session over several ranges is parked. Its own wait starts after that one's.
    pub(super) fn awaits_turn(&self, request: &mut Request, now: Now) -> bool {
        let Some(session) = self.sessions.get(&request.session) else { return false };
        let is_queued = session.spanning.first().is_some_and(|first| *first < request.order);
        let has_turn = std::mem::replace(&mut request.is_queued, is_queued) && !is_queued;
        if has_turn && !session.vain_waits.is_alike(&self.ranges_of(&request.job)) {
            request.clocks.for_server = now.uptime;
        }
        is_queued
    }

    /// Makes a request wait in its place, for the timer or the next event on its route.
    pub(super) fn park(&mut self, request: Request) {
        if let [index] = self.routes_of(&request.job)[..] {
            self.routes[index].parked.insert(request.order, request);
            self.unsettled.insert(index);
        } else {
            self.sessions.entry(request.session).and_modify(|session| _ = session.spanning.insert(request.order));
            self.spanning.insert(request.order, request);
        }
    }

    /// Runs or sends a request whose routes are open on `server`. Returns false if it had to be parked again.
    pub(super) fn dispatch(&mut self, mut request: Request, server: Server, freshness: Freshness, now: Now) -> bool {
        if matches!(request.job.goal, Goal::Choose) || self.turns_back(&request, server) {
            self.finish(&request, Outcome::Chosen(self.name_of(server).clone()));
            return true;
        }
        if let Work::Scan(scan) = &mut request.job.work {
            scan.stretch = self.table.clip(scan.stretch);
        }
        let Server::Peer(peer) = server else { return self.run_here(request, freshness, now) };
        self.send(request, peer, now);
        true
    }

    /// Whether a write that is bound to a cell has to be bound anew.
    fn turns_back(&mut self, request: &Request, server: Server) -> bool {
        let Goal::RunAt(cell) = &request.job.goal else { return false };
        let is_elsewhere = cell != self.name_of(server);
        self.sessions.get_mut(&request.session).is_none_or(|session| {
            session.is_turned_back |= is_elsewhere;
            session.is_turned_back
        })
    }

    pub(super) fn send(&mut self, mut request: Request, peer: PeerIndex, now: Now) {
        if now.uptime >= request.clocks.for_server + self.config.wait_max {
            request.clocks.for_fetch = now.uptime.saturating_sub(self.executor.ahead.wait_max());
        }
        self.want(peer, now);
        let Some(session) = self.sessions.get(&request.session) else { return };
        let mut epochs = Epochs::new();
        for index in self.routes_of(&request.job) {
            let route = &mut self.routes[index];
            route.in_flight += 1;
            epochs.extend((!matches!(request.job.goal, Goal::Ask(_))).then_some(route.epoch));
        }
        // A question about a token must not overtake that token's write, whichever sessions sent them.
        let stream = if request.job.work.has_token() { 0 } else { session.stream };
        let user = self.executor.is_field().then_some(&*session.user);
        let link = self.peers[peer].link.as_mut().expect("a route is open only while its link is up");
        link.send(request, stream, epochs, user, now.uptime);
    }

    /// Fetches for a read that is to run here. Its connection has only fetched the keys that were local.
    pub(super) fn poll_fetch(&self, request: &Request, server: Server, now: Now) -> Poll<Freshness> {
        if server != Server::Here || !self.executor.ahead.is_active() {
            return Poll::Ready(Freshness::Current);
        }
        request.job.work.reads().poll(&self.executor, request.clocks.for_fetch, Waker::noop(), now)
    }

    /// The same, but a read that is to wait no longer is stale.
    pub(super) fn freshness(&self, request: &Request, server: Server, now: Now) -> Freshness {
        if let Poll::Ready(freshness) = self.poll_fetch(request, server, now) { freshness } else { Freshness::Stale }
    }

    fn run_here(&mut self, request: Request, freshness: Freshness, now: Now) -> bool {
        if !self.sessions.contains_key(&request.session) {
            return true;
        }
        if let Err(error) = crate::work::Work::admit(freshness) {
            self.fail(&request, error.into());
            return true;
        }
        match self.executor.run_own(&request.job, request.protocol, now) {
            Ok(outcome) => self.finish(&request, outcome),
            // The disk is behind, or a view is about to say that the range has gone.
            Err(_) => {
                self.park(request);
                return false;
            }
        }
        true
    }

    pub(super) fn finish(&mut self, request: &Request, outcome: Outcome) {
        if let Some(session) = self.sessions.get_mut(&request.session) {
            if session.outcomes.is_empty() {
                session.outcomes.reserve(session.unfinished_count);
                self.answered_sessions.push(request.session);
            }
            session.unfinished_count -= 1;
            session.outcomes.push((request.ticket, outcome));
        }
    }

    pub(super) fn fail(&mut self, request: &Request, failure: Failure) {
        let is_local = || self.routes_of(&request.job).iter().all(|index| self.routes[*index].is_local());
        let is_checked = planted::ENABLED && failure == Failure::Behind;
        assert!(!(is_checked && is_local()), "a request was refused for ranges that are open here");
        self.finish(request, Outcome::Failed(failure));
    }

    /// Fails a request that has waited for as long as it may.
    pub(super) fn time_out(&mut self, request: &Request, failure: Failure, now: Now) {
        self.note_vain_wait(request, now);
        self.fail(request, failure);
    }

    pub(super) fn note_vain_wait(&mut self, request: &Request, now: Now) {
        let (ranges, lapses_at) = (self.ranges_of(&request.job), now.uptime + self.config.route_wait);
        if let Some(session) = self.sessions.get_mut(&request.session) {
            session.vain_waits.note(ranges, lapses_at);
        }
    }

    pub(super) fn peer_index(&mut self, name: &CellId) -> PeerIndex {
        *self.peer_indexes.entry(name.clone()).or_insert_with(|| {
            self.peers.push(Peer::new(name.clone()));
            self.peers.len() - 1
        })
    }

    fn name_of(&self, server: Server) -> &CellId {
        match server {
            Server::Here => &self.executor.cell,
            Server::Peer(peer) => &self.peers[peer].name,
        }
    }

    pub(super) fn route_at(&self, position: Position) -> usize {
        self.table.index_of(position)
    }

    pub(super) fn next_number(&mut self) -> u64 {
        self.counter += 1;
        self.counter
    }

    pub(super) fn wake_driver(&mut self) {
        self.due_driver = self.driver.take().or(self.due_driver.take());
    }
}
