//! One session's requests, and the order in which they leave.
//!
//! Requests on one key stay in order because they take one stream to one replica. When that would no longer hold, the
//! session's next request waits until all that it has sent is answered. No other session waits with it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Position, probe};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;
use smallvec::SmallVec;

use super::held::{Sides, names_its_keys};
use super::lease::Lease;
use super::ledger::{LostPart, Stamp};
use super::link::{LinkForwarder, Sent};
use super::peers::{Destinations, HERE, PeerIndex};
use super::routes::{Routes, Way};
use super::standing::Standing;
use crate::wire::{QUESTION_STREAM, QUICK_STREAMS, WALK_STREAM};
use crate::{Failure, Goal, Job, Login, Mailbox, Outcome, SessionId, Ticket, Work};

/// Requests that come close together share a stream, and so a message, a report and a wait for the home's log.
const REQUESTS_PER_STREAM_TURN: u64 = 256;
/// A session remembers when it was last answered in each of this many parts of the ring.
const SECTOR_BITS: u32 = 6;

/// A job of one session.
pub(super) struct Request<W> {
    pub job: Job<W>,
    pub session: SessionId,
    pub ticket: Ticket,
    pub protocol: Protocol,
    /// Its place among all requests, which it keeps if it must be sent again.
    pub order: u64,
    pub made_at: Duration,
    pub due_at: Duration,
    pub may_wait: bool,
    /// Whether it has had its wait, so that it is refused if it is sent back.
    pub is_overdue: bool,
    /// Whether it is a client's own program, and its link has ended. It may have killed that replica, and must not kill the next.
    pub is_suspect: bool,
    /// Whether it was sent to the server of its routes.
    pub is_usual: bool,
    /// Whether its replica has been told that it needs nothing.
    pub is_free: bool,
    /// Whether it waits for what is owed, if it is not free.
    pub minds_debt: bool,
    /// Whether it [stays here](super::held) though its routes have another server, and whether it counts in its flight's sides.
    pub stays_here: bool,
    pub has_side: bool,
    /// Whether it is to go to its standby once this cell's own replica has sent it back.
    pub wants_standby: bool,
    /// Once it has left: its stream, the lease of its message, and how much longer a write has.
    pub stream: usize,
    pub lease: Lease,
    pub grace: Duration,
    pub has_come_back: bool,
    /// When it last left.
    pub sent_at: Duration,
}

impl<W: Work> Request<W> {
    /// Whether it is for a named cell. Such a request belongs to no flight.
    #[inline]
    pub fn is_question(&self) -> bool {
        matches!(self.job.goal, Goal::Ask(_))
    }

    /// Whether it could show what this other one does.
    pub fn could_show(&self, write: &Self) -> bool {
        let (job, other) = (&self.job, &write.job);
        let others = other.places();
        job.work.is_walk()
            || other.work.is_walk()
            || job.places().iter().any(|at| others.iter().any(|it| it.meets(at.stretch)))
    }

    /// The stream that it must take, if any. A question about a token must not overtake that token's write, whichever
    /// sessions sent them.
    #[inline]
    pub fn bound_stream(&self) -> Option<usize> {
        if self.job.work.has_token() { Some(0) } else { self.job.work.is_walk().then_some(WALK_STREAM) }
    }
}

/// The requests that a session has sent since it last had none unanswered.
#[derive(Default)]
struct Flight {
    id: u32,
    stream: usize,
    /// A number drawn when all of it was last at the servers of its routes.
    since: u64,
    /// One that was drawn when it began. Its sides are complete for the routes that lagged by then.
    began: u64,
    sides: Sides,
    unanswered_count: usize,
    peers: SmallVec<[PeerIndex; 16]>,
    has_detour: bool,
    has_walk: bool,
    /// Whether some of it may come back, so that nothing may follow it.
    is_closed: bool,
    is_withdrawn: bool,
}

pub(super) struct Session<W> {
    pub id: SessionId,
    user: Arc<dyn Login>,
    pub mailbox: Arc<Mailbox>,
    /// The requests that have yet to leave, in order.
    pub queue: VecDeque<Request<W>>,
    /// What goes to the mailbox when the router is unlocked.
    pub outcomes: Vec<(Ticket, Outcome)>,
    /// Where it may have seen more than any cell in reach has.
    pub lost: Vec<Arc<LostPart>>,
    has_given_up: bool,
    /// When a replica last ran one of its requests, which starts the wait of the others again.
    answered_at: Duration,
    /// Until then none of its requests waits for a silent home, since many callers share its connection.
    pub shared_until: Duration,
    /// The requests up to this place stood behind one that was refused for overload.
    last_shed: u64,
    /// Whether it has asked a named cell about some keys, and so may have seen more of them than their server has.
    pub has_asked_by_name: bool,
    pub written_here: Sectors,
    flight: Flight,
    last_flight_id: u32,
    /// Whether a request was turned back for being bound to another cell. The later ones must not run before it.
    is_turned_back: bool,
    stamps: Box<[Stamps; 1 << SECTOR_BITS]>,
}

/// When a session was last answered in one part of the ring, and by whom, and when it last was by any other.
#[derive(Clone, Copy, Default)]
struct Stamps {
    last: Stamp,
    peer: PeerIndex,
    other: Stamp,
}

/// Some parts of the ring.
#[derive(Clone, Copy, Debug, Default)]
pub struct Sectors(u64);

impl Sectors {
    /// The whole ring.
    pub const ALL: Self = Self(u64::MAX);

    /// Adds those that these positions lie in.
    #[inline]
    pub fn add(&mut self, positions: &[Position]) {
        positions.iter().for_each(|position| self.0 |= 1 << sector(*position));
    }

    fn touch(self, stretch: Stretch) -> bool {
        (sector(stretch.start)..=sector(stretch.end)).any(|sector| self.0 >> sector & 1 == 1)
    }
}

fn sector(position: Position) -> usize {
    (position.0 >> (u64::BITS - SECTOR_BITS)) as usize
}

impl<W: Work> Session<W> {
    pub fn new(id: SessionId, user: Arc<dyn Login>, mailbox: Arc<Mailbox>) -> Self {
        let (queue, outcomes, lost, flight, has_given_up, has_asked_by_name, is_turned_back) = Default::default();
        Self {
            id,
            user,
            mailbox,
            queue,
            outcomes,
            lost,
            has_given_up,
            answered_at: Duration::ZERO,
            shared_until: Duration::ZERO,
            last_shed: 0,
            has_asked_by_name,
            written_here: Sectors::default(),
            flight,
            last_flight_id: 0,
            is_turned_back,
            stamps: Box::new([Stamps::default(); _]),
        }
    }

    /// Notes that new requests are about to be queued.
    pub fn begin_submission(&mut self, user: Arc<dyn Login>) {
        self.user = user;
        self.is_turned_back &= !self.queue.is_empty() || self.flight.unanswered_count > 0;
    }

    /// Sends or ends the requests at the front of the queue, until one has to wait.
    pub fn send_queued(&mut self, routes: &mut Routes, peers: &mut Destinations<W>, now: Duration) {
        while let Some(request) = self.queue.pop_front() {
            if let Some(request) = self.send(request, routes, peers, now) {
                return self.queue.push_front(request);
            }
        }
    }

    /// Returns the request if it has to wait.
    #[inline]
    pub fn send(
        &mut self,
        mut request: Request<W>,
        routes: &mut Routes,
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Option<Request<W>> {
        let is_lost = |part: &Arc<LostPart>| part.concerns(&request.job.places(), request.job.work.is_walk());
        if self.has_given_up || self.lost.iter().any(is_lost) {
            self.fail(&request, if self.has_given_up { Failure::Behind } else { Failure::OutOfReach });
            return None;
        }
        if self.is_shed(&request) {
            self.fail(&request, Failure::Overload);
            return None;
        }
        routes.cover(&mut request.job);
        let indexes = routes.of(&request.job.positions);
        let way = routes.way(&request.job.positions, &indexes, peers, now);
        let lags_since = indexes.iter().filter_map(|it| routes.list[*it].lags_since).max();
        let standby = request.wants_standby.then(|| routes.standby_for(&request.job, peers, now)).flatten();
        request.stays_here = false;
        let (peer, is_usual) = match routes.way_to_leader(
            (&mut request, self.answered_at, self.wait_max(peers)),
            (way, &indexes),
            peers,
            now,
        ) {
            Way::Usual(HERE) => standby.map_or((HERE, true), |peer| (peer, false)),
            Way::Usual(peer)
                if lags_since.is_some()
                    && !self.flight.sides.could_overtake(&request.job, HERE)
                    && routes.can_stay(&request.job, peer, peers, now) =>
            {
                probe!("session: a home that lags runs a request itself");
                request.stays_here = true;
                (HERE, false)
            }
            Way::Usual(peer) => (peer, true),
            Way::Detour(peer) => (peer, false),
            Way::Awaited(_) if request.may_wait => return Some(request),
            Way::Awaited(failure) | Way::None(failure) => {
                self.fail(&request, failure);
                return None;
            }
        };
        let is_bound = matches!(request.job.goal, Goal::RunAt(_));
        self.is_turned_back |= matches!(&request.job.goal, Goal::RunAt(cell) if *cell != peers[peer].name);
        if request.job.goal == Goal::Choose || (is_bound && self.is_turned_back) {
            self.outcomes.push((request.ticket, Outcome::Chosen(peers[peer].name.clone())));
            return None;
        }
        if let Some(Err(failure)) = peers[peer].link.as_ref().map(|link| link.check_size(&request.job.work)) {
            self.fail(&request, failure);
            return None;
        }
        if request.job.is_write {
            let mut is_fenced = peers.fences.hold_up(&request.job);
            for doubt in peers.fences.doubts_for(&request.job, peer) {
                let is_own = doubt.session == self.id;
                is_own.then(|| peers.want(doubt.peer, now));
                let may_return = peers.is_dialing(doubt.peer, now) || now < doubt.ends_at + peers.config.dial_wait;
                let is_in_reach = peers.is_linked(doubt.peer) || peers.is_briefly_silent(doubt.peer, now);
                is_fenced |= is_in_reach || (is_own && may_return);
                if is_own && !is_fenced {
                    // It cannot follow its own past, which a new session need not.
                    self.mailbox.end();
                    self.fail(&request, Failure::OwnOutOfReach);
                    return None;
                }
            }
            for index in &indexes {
                for earlier in routes.list[*index].unheard.iter_mut().filter(|it| it.peer != peer) {
                    peers.want(earlier.peer, now);
                    earlier.was_awaited |= !peers.is_linked(earlier.peer) && !peers.is_dialing(earlier.peer, now);
                    is_fenced |= peers.is_linked(earlier.peer) || !earlier.was_awaited || now < earlier.ends_at;
                }
            }
            if is_fenced && (!request.may_wait || now < self.shared_until) {
                self.fail(&request, Failure::Fenced);
                return None;
            }
            let is_slow = request.has_come_back || peer == HERE || request.job.work.is_slow_to_start();
            request.grace = peers.config.wait_max.saturating_sub(peers.config.write_lease) * u32::from(is_slow);
            let admit = |index: &usize| peers.admit_write(peer, routes.list[*index].stretch, request.grace);
            // The target is saved while the write waits.
            let is_noted = indexes.iter().map(admit).try_fold(true, |all, one| one.map(|one| all && one));
            // A write that stays here is not uncertain, should its home have stopped.
            let is_kept = peers[peer].silence.is_some_and(|silence| silence.keeps_writes(&peers.false_alarms, now));
            let must_stay = |link: &LinkForwarder<W>| !link.takes_writes() || is_kept;
            if is_fenced || (request.may_wait && peers[peer].link.as_ref().is_some_and(must_stay)) {
                is_fenced.then(|| probe!("session: a write waits for one that was given up"));
                return Some(request);
            }
            let failure = match is_noted {
                Ok(true) => None,
                // A client that has closed its side gets the time for one sync too.
                Ok(false) if request.may_wait || now < request.made_at + peers.config.wait_max / 2 => {
                    return Some(request);
                }
                Ok(false) => Some(Failure::SlowDisk),
                Err(refusal) => Some(refusal.into()),
            };
            if let Some(failure) = failure {
                self.fail(&request, failure);
                return None;
            }
        }
        let Some(causes) = peers.causes_for(&request, peer, routes, now) else { return Some(request) };
        let stream = request.bound_stream();
        if self.flight.unanswered_count == 0 {
            // It stays behind a request that was given up.
            let turn = (request.order / REQUESTS_PER_STREAM_TURN) as usize % QUICK_STREAMS;
            let stream = stream.unwrap_or(if self.flight.is_closed { self.flight.stream } else { turn });
            let began = peers.next_number();
            self.flight = Flight { id: self.next_flight_id(), stream, since: began, began, ..Flight::default() };
        } else {
            let has_turned = || indexes.iter().any(|index| routes.list[*index].left_at >= self.flight.since);
            let is_beside = request.stays_here && lags_since < Some(self.flight.began) && !self.flight.has_walk;
            let mut keeps_order = (is_usual || is_beside) && !self.flight.has_detour && !self.flight.is_closed;
            if keeps_order && has_turned() {
                keeps_order = !self.has_strays(routes, peers);
                keeps_order.then(|| self.flight.since = peers.next_number());
            }
            let flight = &self.flight;
            keeps_order &= !flight.sides.could_overtake(&request.job, peer);
            keeps_order |= flight.peers[..] == [peer] || planted::on(Bug::OvertakenRequest);
            if flight.is_closed || !keeps_order || stream.is_some_and(|stream| stream != flight.stream) {
                return Some(request);
            }
            // A long pipeline leaves as its answers come, so that no lease has to be long.
            if request.job.is_write && peers[peer].link.as_ref().is_some_and(|link| link.is_crowded(&peers.config, now))
            {
                return Some(request);
            }
        }
        if self.answered_at > request.made_at {
            request.due_at = request.due_at.max(self.renewed_due_at(peers));
        }
        let flight = &mut self.flight;
        if !flight.peers.contains(&peer) {
            flight.peers.push(peer);
        }
        request.has_side = lags_since.is_some() && names_its_keys(&request.job);
        request.has_side.then(|| flight.sides.add(&request.job.positions, peer));
        flight.has_walk |= request.job.work.is_walk();
        if !is_usual && !request.stays_here {
            probe!("session: a request takes a detour");
            flight.has_detour = true;
        }
        // It may come back for keys that later requests use.
        flight.has_detour |= request.job.work.further_reach().is_some();
        flight.unanswered_count += 1;
        request.is_usual = is_usual;
        let is_spared = peer == HERE
            && request.job.is_write
            && !self.has_asked_by_name
            && indexes.iter().all(|it| routes.list[*it].spares_writes);
        let is_newcomer = || {
            indexes
                .iter()
                .map(|it| &routes.list[*it])
                .all(|it| it.last_local_session < self.id || !self.written_here.touch(it.stretch))
        };
        let is_spared = is_spared
            || (peers.is_field && peer != HERE && !request.job.is_write && request.job.work.is_walk() && is_newcomer());
        for &index in indexes.iter().filter(|_| peer != HERE) {
            (!routes.list[index].kept.is_empty()).then(|| routes.owe_kept(index, &request.job, peers, now));
        }
        request.minds_debt = !is_spared;
        request.is_free = request.stays_here
            || (indexes.iter().any(|it| routes.list[*it].debt.has_usage()) && routes.is_free(&request.job, peer));
        if !request.is_free {
            indexes.iter().for_each(|index| routes.tell_need(*index, (peer, flight.stream), peers, now));
            request.may_wait &=
                now >= self.shared_until || !indexes.iter().any(|it| routes.list[*it].is_stranded(peers));
        }
        peers.want(peer, now);
        let user = if peers.is_field { Some(&*self.user) } else { self.user.as_vouched() };
        let passed_ms = peers.fences.passed_ms;
        let link = peers[peer].link.as_mut().expect("a way has a link");
        link.tell_time_to_pass(flight.stream, passed_ms);
        link.tell_causes(flight.stream, causes);
        request.sent_at = now;
        link.send(request, (flight.stream, flight.id), is_spared, user, now);
        None
    }

    /// When its waits end, counted from its last answer. A replica must not be promised more time than the connection gives.
    #[inline]
    fn renewed_due_at(&self, peers: &Destinations<W>) -> Duration {
        (self.answered_at + self.wait_max(peers)).min(self.mailbox.limit().unwrap_or(Duration::MAX))
    }

    #[inline]
    fn wait_max(&self, peers: &Destinations<W>) -> Duration {
        self.mailbox.wait_max().unwrap_or(peers.config.wait_max)
    }

    /// Whether one of its requests is under way at a replica that is no longer the server of its keys.
    #[cold]
    fn has_strays(&self, routes: &Routes, peers: &mut Destinations<W>) -> bool {
        self.flight.peers.iter().any(|&peer| {
            let requests = peers.any_link(peer).into_iter().flat_map(LinkForwarder::requests);
            let is_elsewhere = |at: &Position| routes.list[routes.at(*at)].server != Some(peer);
            let mut own = requests.filter(|it| it.session == self.id && !it.is_question());
            // A walk names only its first position.
            own.any(|it| it.job.work.is_walk() || it.job.positions.iter().any(is_elsewhere))
        })
    }

    /// Sends a request for a named cell. Returns it if that cell is being dialed.
    pub fn ask(&mut self, request: Request<W>, peers: &mut Destinations<W>, now: Duration) -> Option<Request<W>> {
        let Goal::Ask(cell) = &request.job.goal else { return None };
        let (peer, stream) = (peers.index_of(cell), request.bound_stream().unwrap_or(QUESTION_STREAM));
        if request.job.work.is_bid() {
            peers.seek(peer, now)
        } else {
            peers.want(peer, now)
        }
        let (flight, is_dialing) = (self.next_flight_id(), peers.is_dialing(peer, now));
        let user = if peers.is_field { Some(&*self.user) } else { self.user.as_vouched() };
        // A cell that has been left may show writes that it will not hand over before it stops.
        let is_too_late = peers.standing(peer) == Standing::Left && !request.job.positions.is_empty();
        match &mut peers[peer].link {
            Some(link) if !self.has_given_up && !is_too_late => link.send(request, (stream, flight), false, user, now),
            None if is_dialing && !self.has_given_up => return Some(request),
            _ => self.fail(&request, Failure::NoReplica),
        }
        None
    }

    /// Has its requests run at once, or refused.
    pub fn stop_waiting(&mut self, peers: &mut Destinations<W>, now: Duration) {
        let made_by = now.saturating_sub(peers.config.wait_max / 2);
        self.withdraw(peers);
        for (peer, link) in peers.links() {
            for request in link.requests().filter(|request| request.session == self.id) {
                // This cell's own replica gets one more try, since a pause of the whole cell may be all that was wrong.
                (request.may_wait, request.is_overdue) = (false, request.made_at <= made_by && peer != HERE);
            }
        }
        self.queue.iter_mut().for_each(|request| request.may_wait = false);
    }

    /// Forgets its requests, but for its questions, which hold up nothing.
    pub fn forget_requests(&mut self, peers: &mut Destinations<W>, now: Duration) {
        self.withdraw(peers);
        self.queue.clear();
        let is_its = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if it.session == self.id && !it.is_question());
        if self.flight.unanswered_count > 0 {
            let abandoned = self.flight.peers.iter().map(|peer| peers.abandon(*peer, is_its, now).len());
            self.flight.unanswered_count -= abandoned.sum::<usize>();
            self.flight.sides = Sides::default();
        }
    }

    /// None of its requests that has not started ever will.
    pub fn abandon(&mut self, peers: &mut Destinations<W>) {
        self.has_given_up = true;
        self.withdraw(peers);
    }

    fn next_flight_id(&mut self) -> u32 {
        self.last_flight_id = self.last_flight_id.wrapping_add(1);
        self.last_flight_id
    }

    /// Has the replicas send back what they have not run.
    pub fn withdraw(&mut self, peers: &mut Destinations<W>) {
        let flight = &mut self.flight;
        if flight.unanswered_count > 0 {
            (flight.is_closed, flight.is_withdrawn) = (true, true);
            for peer in &flight.peers {
                peers.any_link(*peer).into_iter().for_each(|link| link.withdraw(flight.stream, (self.id, flight.id)));
            }
        }
    }

    /// The same, unless they have been told.
    pub fn withdraw_once(&mut self, peers: &mut Destinations<W>) {
        (!self.flight.is_withdrawn).then(|| self.withdraw(peers));
    }

    /// Counts a request as no longer in flight.
    #[inline]
    pub fn land(&mut self, request: &Request<W>) -> &mut Self {
        self.flight.unanswered_count -= usize::from(!request.is_question());
        request.has_side.then(|| self.flight.sides.remove(&request.job.positions));
        self
    }

    /// Queues a request that did not run, in its old place.
    pub fn put_back(&mut self, mut request: Request<W>) {
        (self.flight.is_closed, request.has_come_back) = (true, true);
        self.queue.insert(self.queue.partition_point(|queued| queued.order < request.order), request);
    }

    /// Takes a request that its replica had no time for. One that was only late in a pipeline that moves is sent again.
    /// Otherwise it is refused, with all behind it that has not started, unless its wait has run out anyway. What is behind
    /// it may then be its client's next pipeline.
    pub fn handle_overload(&mut self, request: Request<W>, peers: &mut Destinations<W>) {
        if !request.may_wait {
            return self.fail(&request, Failure::Behind);
        }
        let is_renewed = self.renewed_due_at(peers) > request.due_at + peers.config.ask_interval;
        if is_renewed && !request.is_question() {
            return self.put_back(request);
        }
        probe!("session: a home has no time for a request");
        self.fail(&request, Failure::Overload);
        if !request.is_question() {
            self.last_shed = peers.next_number();
            self.withdraw(peers);
        }
    }

    /// Whether a request that did not run stood behind one that was refused for overload.
    pub fn is_shed(&self, request: &Request<W>) -> bool {
        request.order <= self.last_shed
    }

    pub fn fail(&mut self, request: &Request<W>, failure: Failure) {
        self.outcomes.push((request.ticket, Outcome::Failed(failure)));
    }

    /// Notes a peer's answer that showed no more than the reports up to this one.
    #[inline]
    pub fn note_answer(&mut self, positions: &[Position], peer: PeerIndex, stamp: Stamp, now: Duration) {
        self.answered_at = now;
        for position in positions {
            let stamps = &mut self.stamps[sector(*position)];
            *stamps = Stamps { last: stamp, peer, other: if stamps.peer == peer { stamps.other } else { stamps.last } };
        }
    }

    /// Whether that peer may have answered it in the stretch since that report.
    pub fn may_have_seen(&self, stretch: Stretch, peer: PeerIndex, first: Stamp) -> bool {
        let stamps = &self.stamps[sector(stretch.start)..=sector(stretch.end)];
        stamps.iter().any(|it| first <= if it.peer == peer { it.last } else { it.other })
    }
}
