//! One session's requests, and the order in which they leave.
//!
//! Requests on one key stay in order because they take one stream to one replica. When that would no longer hold, the
//! session's next request waits until all that it has sent is answered. No other session waits with it.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Knowledge, Position, Spans, probe};
use cellmesh_map::Stretch;
use cellmesh_resp::Protocol;

use super::flight::Flight;
use super::lease::Lease;
use super::ledger::{LostPart, Stamp};
use super::link::{LinkForwarder, Sent};
use super::order::Sides;
use super::peers::{Destinations, HERE, PeerIndex};
use super::routes::{Routes, Way};
use super::standing::Standing;
use crate::config::steering::{REST_PER_STALL, WALK_REST};
use crate::wire::{QUESTION_STREAM, WALK_STREAM};
use crate::{Cause, Failure, Goal, Job, Login, Mailbox, Nature, Outcome, SessionId, Ticket, Work};

/// A session remembers when it was last answered in each of this many parts of the ring.
const SECTOR_BITS: u32 = 6;

/// Why a request goes to its replica.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Course {
    /// That is the server of its routes.
    Usual,
    /// That home is the [leader](super::leader) of its one hash tag.
    Led,
    /// Only that one will do: the leader of one of its tags, its standby, or the one that has all its ranges.
    Detour,
    /// That home is [expected](super::steering) to answer sooner.
    Steered,
    /// It is this cell, which [lags](super::held) but lacks nothing of these keys.
    StaysHere,
}

impl Course {
    /// Whether the replica was chosen by what it has of the request's keys.
    pub fn is_for_its_keys(self) -> bool {
        matches!(self, Self::Steered | Self::StaysHere)
    }
}

/// A job of one session. It changes hands six times, so it is boxed.
pub(super) struct Request<W> {
    pub job: Job<W>,
    pub nature: OnceCell<Nature>,
    pub session: SessionId,
    pub ticket: Ticket,
    pub protocol: Protocol,
    pub is_led: bool,
    /// Its place among all requests, which it keeps if it must be sent again.
    pub order: u64,
    pub made_at: Duration,
    pub due_at: Duration,
    pub may_wait: bool,
    /// Whether it has had its wait, so that it is refused if it is sent back.
    pub is_overdue: bool,
    /// Whether it is a client's own program, and its link has ended. It may have killed that replica, and must not kill the next.
    pub is_suspect: bool,
    /// Why it went where it did.
    pub course: Course,
    /// Whether it may have to wait there for what was shown of its keys, and whether it carries a floor for that.
    pub may_be_held: bool,
    pub has_floor: bool,
    /// Whether any home would have done, and whether the router looks after it if its answer is late.
    pub is_steerable: bool,
    pub is_watched: bool,
    /// Whether it is a write that keeps the cell's other writes to its keys at its home.
    pub pins: bool,
    /// Whether it is to go to its standby once this cell's own replica has sent it back.
    pub wants_standby: bool,
    /// Once it has left: its replica and stream, the lease of its message, and how much longer a write has.
    pub peer: PeerIndex,
    pub stream: usize,
    pub lease: Lease,
    pub grace: Duration,
    pub has_come_back: bool,
    /// Whether it has waited for anything but other work: a link, a leader, a fence or a copy.
    pub was_held_up: bool,
    /// The [causes](super::causes) that are expected beyond this uptime have come since it first left with nothing ahead of it.
    /// If it took those on, each try would wait anew.
    pub horizon: Duration,
    /// Whether it may wait in order to reach a quicker home.
    pub may_stall: bool,
    /// When it last left, and if it is watched, when its [turn](super::pace) should come.
    pub sent_at: Duration,
    pub turn_at: Duration,
}

impl<W: Work> Request<W> {
    #[inline]
    pub fn nature(&self) -> Nature {
        *self.nature.get_or_init(|| self.job.work.nature())
    }

    /// Whether it is a write that may add an element for a later pop.
    #[inline]
    pub fn enqueues(&self) -> bool {
        self.job.is_write && self.nature().enqueues
    }

    /// Whether it is for a named cell. Such a request belongs to no flight.
    #[inline]
    pub fn is_question(&self) -> bool {
        matches!(self.job.goal, Goal::Ask(_))
    }

    /// Whether it can go to a second home without waiting for the first.
    #[inline]
    fn may_run_twice(&self) -> bool {
        self.is_steerable && !self.job.is_write
    }

    /// Whether it could show what this other one does.
    pub fn could_show(&self, write: &Self) -> bool {
        let (job, other) = (&self.job, &write.job);
        let others = Spans::from_iter(other.places().iter().map(|place| place.stretch.span()));
        job.work.is_walk() || other.work.is_walk() || job.places().iter().any(|at| others.overlaps(&at.stretch.span()))
    }

    /// The stream that it must take, if any. A question about a token must not overtake that token's write, whichever
    /// sessions sent them.
    #[inline]
    pub fn bound_stream(&self) -> Option<usize> {
        if self.job.work.has_token() { Some(0) } else { self.job.work.is_walk().then_some(WALK_STREAM) }
    }
}

pub(super) struct Session<W> {
    pub id: SessionId,
    user: Arc<dyn Login>,
    pub mailbox: Arc<Mailbox>,
    /// The requests that have yet to leave, in order.
    pub queue: VecDeque<Box<Request<W>>>,
    /// Since when there have been any, and when the session has rested from the last such spell.
    queued_since: Option<Duration>,
    rested_at: Duration,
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
    pub flight: Flight,
    sides: Sides,
    last_leg_id: u32,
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
            queued_since: None,
            rested_at: Duration::ZERO,
            answered_at: Duration::ZERO,
            shared_until: Duration::ZERO,
            last_shed: 0,
            has_asked_by_name,
            written_here: Sectors::default(),
            flight,
            sides: Sides::default(),
            last_leg_id: 0,
            is_turned_back,
            stamps: Box::new([Stamps::default(); _]),
        }
    }

    /// Notes that new requests are about to be queued.
    pub fn begin_submission(&mut self, user: Arc<dyn Login>) {
        self.user = user;
        self.is_turned_back &= !self.queue.is_empty() || self.flight.unanswered_count > 0;
    }

    /// Has the connection closed, and refuses what it sends for that part meanwhile.
    pub fn end(&mut self, lost: Arc<LostPart>, peers: &mut Destinations<W>) {
        probe!("session: a session is ended");
        self.lost.push(lost);
        self.mailbox.end();
        self.withdraw(peers);
    }

    /// Sends or ends the requests at the front of the queue, until one has to wait.
    pub fn send_queued(&mut self, routes: &mut Routes, peers: &mut Destinations<W>, now: Duration) {
        while let Some(request) = self.queue.pop_front() {
            if let Some(request) = self.send(request, routes, peers, now) {
                self.queued_since.get_or_insert(now);
                return self.queue.push_front(request);
            }
        }
        if let Some(since) = self.queued_since.take() {
            self.rested_at = now + now.saturating_sub(since) * REST_PER_STALL;
        }
    }

    /// Whether steering may hold it up now. If one wait followed another, it would run at the pace of its slowest home after all.
    #[inline]
    pub fn may_stall(&self, now: Duration) -> bool {
        self.queue.is_empty() && now >= self.rested_at
    }

    /// Returns the request if it has to wait.
    #[inline]
    pub fn send(
        &mut self,
        mut request: Box<Request<W>>,
        routes: &mut Routes,
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Option<Box<Request<W>>> {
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
        let standby = request.wants_standby.then(|| routes.standby_for(&request.job, peers, now)).flatten();
        let reach = routes.reach_of(&request.job, &indexes);
        request.is_steerable = matches!(indexes[..], [index] if routes.list[index].may_steer(&request.job, peers, now));
        request.pins = request.job.is_write && (request.is_steerable || routes.pins(&request.job, &indexes, peers));
        let way = match way {
            Way::Usual(server) if request.is_steerable => {
                let leader = routes.led_tags.leader_of(&request.job.positions, now);
                routes.list[indexes[0]].steer(&request, (server, leader, &self.sides), peers, now)
            }
            Way::Usual(peer) | Way::Detour(peer)
                if request.pins && routes.awaits_pins(&request, (peer, &indexes), peers, now) =>
            {
                Way::Awaited(Failure::Behind)
            }
            way => routes.way_to_leader(
                (&mut request, self.answered_at, self.wait_max(peers)),
                (way, &indexes),
                peers,
                now,
            ),
        };
        let (peer, course) = match way {
            Way::Usual(HERE) => standby.map_or((HERE, Course::Usual), |peer| (peer, Course::Detour)),
            Way::Usual(_)
                if indexes.iter().any(|index| routes.list[*index].lags)
                    && !self.sides.could_overtake(&request.job, &reach, HERE)
                    && routes.can_stay(&request.job, peers, now) =>
            {
                probe!("session: a home that lags runs a request itself");
                (HERE, Course::StaysHere)
            }
            Way::Usual(peer) => (peer, Course::Usual),
            Way::Steered(peer) => (peer, Course::Steered),
            Way::Led(peer) => (peer, Course::Led),
            Way::Detour(peer) => (peer, Course::Detour),
            Way::Awaited(_) if request.may_wait => {
                request.was_held_up = true;
                return Some(request);
            }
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
            let mut is_fenced = peers.fences.hold_up(&request);
            let link = peers[peer].link.as_ref().map(|link| link.facts.id);
            for doubt in peers.fences.doubts_for(&request, (peer, link)) {
                let is_own = doubt.session == self.id;
                is_own.then(|| peers.want(doubt.peer, now));
                let may_return = peers.is_dialing(doubt.peer, now) || now < doubt.ends_at + peers.config.dial_wait;
                let is_in_reach = match peer == HERE && !is_own {
                    true => peers.holds_up_held_writes(doubt.peer, now),
                    false => peers.is_linked(doubt.peer) || peers.is_briefly_silent(doubt.peer, now),
                };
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
            request.was_held_up |= is_fenced;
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
        let mut causes = match peers.causes_for(&request, peer, routes, now) {
            Ok(Some(causes)) => causes,
            Ok(None) => return Some(request),
            Err(failure) => {
                self.fail(&request, failure);
                return None;
            }
        };
        let bound_stream = request.bound_stream();
        if self.flight.unanswered_count == 0 {
            assert!(self.sides.is_empty(), "a session with nothing under way has no side");
            self.flight.renew();
            request.horizon = request.horizon.min(peers.census.causes.horizon());
        } else {
            let flight = &self.flight;
            let is_beside = course != Course::Detour && !flight.has_detour;
            let could_overtake = || {
                self.sides.could_overtake(&request.job, &reach, peer)
                    || (course == Course::Led && self.sides.has_tag_elsewhere(request.job.positions[0], peer))
                    || (self.sides.of_causes(&request).any(|side| side != Some(peer))
                        && (peer != HERE || request.job.positions.iter().any(|at| routes.table.splits_tag_of(*at))))
            };
            let keeps_order =
                flight.is_only_at(peer) || (is_beside && !could_overtake()) || planted::on(Bug::OvertakenRequest);
            if !flight.is_open_at(peer) || !keeps_order || bound_stream.is_some_and(|it| !flight.is_on(it)) {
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
        let filled = peers[peer].link.as_ref().expect("a way has a link").filled_stream(&peers.config);
        let (stream, leg) = flight.join((peer, bound_stream, filled), request.may_run_twice(), &mut self.last_leg_id);
        (request.peer, request.course) = (peer, course);
        self.sides.add(&request, &reach, peer);
        if course == Course::Detour {
            probe!("session: a request takes a detour");
            flight.has_detour = true;
        }
        if course == Course::Led {
            probe!("session: a decision goes past its range's server");
            (!peers.is_field).then(|| routes.led_tags.note(request.job.positions[0], peer, now));
        }
        if course == Course::Steered {
            probe!("session: a request is steered to another home");
            peers.census.turns.lock().note(routes.list[indexes[0]].stretch);
        }
        if request.job.work.is_walk() {
            indexes.iter().for_each(|index| routes.list[*index].unsteered_until = now + WALK_REST);
        }
        if request.is_steerable && !request.job.is_write {
            peers.second_tries.earn();
        }
        // It may come back for keys that later requests use.
        flight.has_detour |= request.job.work.may_widen();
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
        let (mut floor, mut lacks_base) = (Knowledge::default(), false);
        if course != Course::StaysHere {
            indexes.iter().for_each(|index| lacks_base |= routes.tell_base(*index, (peer, stream), peers, now));
            floor = routes.floor_lacked(&request, &indexes, peer, peers);
        }
        request.has_floor = !floor.is_empty();
        request.may_be_held = request.has_floor || (lacks_base && !is_spared);
        if request.may_be_held && now < self.shared_until {
            request.may_wait &= !indexes.iter().any(|it| routes.list[*it].is_stranded(peers));
        }
        peers.want(peer, now);
        let user = if peers.is_field { Some(&*self.user) } else { self.user.as_vouched() };
        let passed_ms = peers.fences.passed_ms;
        // A floor is a cause that is expected for longer than any request waits.
        causes.extend(request.has_floor.then_some(Cause { writes: floor, expected_ms: u16::MAX }));
        let link = peers[peer].link.as_mut().expect("a way has a link");
        link.tell_time_to_pass(stream, passed_ms);
        link.tell_causes(stream, causes);
        (request.sent_at, request.may_stall) = (now, false);
        request.is_watched = request.is_steerable || (request.may_be_held && peer != HERE);
        let late_at = request.is_watched.then(|| now + link.lateness());
        link.send(request, (stream, leg), is_spared, user, now);
        late_at.into_iter().for_each(|at| peers.look_for_late_by(at));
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

    /// Sends a request for a named cell. Returns it if that cell is being dialed.
    pub fn ask(
        &mut self,
        request: Box<Request<W>>,
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Option<Box<Request<W>>> {
        let Goal::Ask(cell) = &request.job.goal else { return None };
        let (peer, stream) = (peers.index_of(cell), request.bound_stream().unwrap_or(QUESTION_STREAM));
        if request.job.work.is_bid() {
            peers.seek(peer, now)
        } else {
            peers.want(peer, now)
        }
        self.last_leg_id = self.last_leg_id.wrapping_add(1);
        let (flight, is_dialing) = (self.last_leg_id, peers.is_dialing(peer, now));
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
        self.tell_untold(peers);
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
        self.tell_untold(peers);
        self.withdraw(peers);
        self.queue.clear();
        let id = self.id;
        let is_its = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if it.session == id && !it.is_question());
        if self.flight.unanswered_count > 0 {
            for peer in Vec::from_iter(self.flight.peers()) {
                peers.abandon(peer, is_its, now).iter().for_each(|request| _ = self.land(request));
            }
        }
    }

    /// None of its requests that has not started ever will.
    pub fn abandon(&mut self, peers: &mut Destinations<W>) {
        self.has_given_up = true;
        self.tell_untold(peers);
        self.withdraw(peers);
    }

    fn tell_untold(&mut self, peers: &mut Destinations<W>) {
        self.outcomes.extend(peers.fences.tell(self.id).map(|ticket| (ticket, Outcome::Failed(Failure::Uncertain))));
    }

    /// Has the replicas send back what they have not run. Nothing follows until all has landed.
    pub fn withdraw(&mut self, peers: &mut Destinations<W>) {
        self.flight.close();
        Vec::from_iter(self.flight.peers()).into_iter().for_each(|peer| self.withdraw_from(peer, peers));
    }

    /// The same for one. Requests for others go on.
    pub fn withdraw_from(&mut self, peer: PeerIndex, peers: &mut Destinations<W>) {
        if let (Some((stream, leg)), Some(link)) = (self.flight.withdraw_from(peer), peers.any_link(peer)) {
            link.withdraw(stream, (self.id, leg));
        }
    }

    /// Counts a request as no longer in flight.
    #[inline]
    pub fn land(&mut self, request: &Request<W>) -> &mut Self {
        if !request.is_question() {
            self.flight.land(request.peer, request.may_run_twice());
            self.sides.remove(request);
        }
        self
    }

    /// Queues a request that did not run, in its old place.
    pub fn put_back(&mut self, mut request: Box<Request<W>>) {
        self.flight.note_return(request.peer);
        request.has_come_back = true;
        request.was_held_up |= request.may_be_held;
        self.queue.insert(self.queue.partition_point(|queued| queued.order < request.order), request);
    }

    /// Takes a request that its replica had no time for. One that was only late in a pipeline that moves is sent again.
    /// Otherwise it is refused, with all behind it that has not started, unless its wait has run out anyway. What is behind
    /// it may then be its client's next pipeline.
    pub fn handle_overload(&mut self, request: Box<Request<W>>, peers: &mut Destinations<W>, now: Duration) {
        if !request.may_wait {
            return self.fail(&request, Failure::Behind);
        }
        let is_renewed = self.renewed_due_at(peers) > request.due_at + peers.config.ask_interval;
        if is_renewed && !request.is_question() {
            return self.put_back(request);
        }
        // A moment in a queue is no overload, if the rest of its time went on another cell.
        if request.was_held_up && now.saturating_sub(request.sent_at) < request.sent_at.saturating_sub(request.made_at)
        {
            return self.fail(&request, Failure::Behind);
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
