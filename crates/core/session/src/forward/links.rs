//! The router's side of the links: which it wants, what it sends, and what it does with answers and losses.

use std::collections::BTreeSet;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, probe};
use cellmesh_replica::Lsn;
use cellmesh_resp::is_one_reply;

use super::ledger::Stamp;
use super::peer::{Link, LinkFacts, PeerIndex, Sent, Want};
use super::route::Server;
use super::router::{Request, Router};
use super::wire::{self, Answer, Item, WireError};
use super::{Failure, Goal, Outcome};
use crate::work::Work;

/// TCP, TLS and the cells' greeting, with one to spare.
const ROUND_TRIPS_PER_DIAL: u32 = 5;
/// A link's round trip is that of its handshake, which an outage may have held up. A satellite's is 0.6 s.
const ROUND_TRIP_MAX: Duration = Duration::from_secs(1);
const ROUTES_PER_TICK: usize = 4;
const TICKS_MAX: usize = 50;
/// A link that keeps stalling and recovering would otherwise have a read sent for ever.
const LOSSES_PER_READ_MAX: u8 = 3;

/// What the driver has to do for the router.
#[derive(Debug, Default)]
pub struct Transmits {
    /// Messages for the forwarding lane, each with the id of its link.
    pub messages: Vec<(u64, Vec<u8>)>,
    /// The cells to keep dialed from now on, if that has changed.
    pub wanted: Option<BTreeSet<CellId>>,
    /// The uptime at which to poll again, at the latest.
    pub wake_at: Option<Duration>,
}

/// The answers of one message, decoded before the router is locked.
pub(crate) struct Answers {
    items: Vec<Item>,
    replies: Blob,
    /// The requests that they ended, to be freed after it is unlocked.
    ended: Vec<Request>,
}

impl Answers {
    pub fn decode(message: &[u8]) -> Result<Self, WireError> {
        let (replies, items) = wire::read_answers(message)?;
        let mut reply_bytes = items.iter().map(|item| match item {
            Item::Answer(_, answer) => answer.reply_bytes(),
            Item::Report(_) => 0,
        });
        reply_bytes.try_fold(replies.len(), usize::checked_sub).ok_or(WireError::Short)?;
        Ok(Self { ended: Vec::with_capacity(items.len()), items, replies })
    }
}

impl Router {
    pub fn handle_link_up(&mut self, mut facts: LinkFacts, now: Now) {
        facts.round_trip = facts.round_trip.min(ROUND_TRIP_MAX);
        self.handle_link_down(&facts.peer, now);
        let peer = self.peer_index(&facts.peer);
        self.peers[peer].ledgers.start_link();
        self.start_using(peer, Link::new(facts), now);
    }

    pub fn handle_link_down(&mut self, cell: &CellId, now: Now) {
        let peer = self.peer_index(cell);
        self.give_up(peer, now);
        self.peers[peer].silent_link = None;
    }

    pub fn handle_link_stall(&mut self, cell: &CellId, is_stalled: bool, now: Now) {
        let peer = self.peer_index(cell);
        self.peers[peer].stalled_since = is_stalled.then_some(now.uptime);
        if let Some(link) = self.peers[peer].silent_link.take_if(|_| !is_stalled) {
            self.start_using(peer, link, now);
        }
        self.wake_driver();
    }

    fn start_using(&mut self, peer: PeerIndex, link: Link, now: Now) {
        self.peers[peer].link = Some(link);
        for index in 0..self.routes.len() {
            // It may have what the server lacks, and then no session may miss it any longer.
            if self.routes[index].gap().is_some() && self.routes[index].lists(peer) {
                self.leave(index);
            }
        }
        self.advance_all(now);
    }

    /// Counts the peer as out of reach, and expects no answer to what it was sent.
    fn give_up(&mut self, peer: PeerIndex, now: Now) {
        self.peers[peer].stalled_since = None;
        let Some(mut link) = self.peers[peer].link.take() else { return };
        let lost = link.abandon();
        self.peers[peer].silent_link = Some(link);
        if let Some(want) = &mut self.peers[peer].want {
            want.dialing_until = now.uptime;
        }
        for index in 0..self.routes.len() {
            let route = &mut self.routes[index];
            route.survey.sights.remove(&peer);
            route.survey.asked.remove(&peer);
            if route.last_server() == Some(Server::Peer(peer)) {
                self.leave(index);
            }
        }
        let mut later_writers = BTreeSet::new();
        for mut request in lost.rev() {
            self.land(&request);
            request.loss_count += 1;
            if request.job.is_write {
                probe!("session: a forwarded write is uncertain");
                later_writers.insert(request.session);
                self.fail(&request, Failure::Uncertain);
            } else if later_writers.contains(&request.session) || matches!(request.job.goal, Goal::Ask(_)) {
                // Run again, a read could show a write that its session sent after it.
                self.fail(&request, Failure::Interrupted);
            } else if request.loss_count >= LOSSES_PER_READ_MAX {
                self.fail(&request, Failure::Interrupted);
            } else {
                request.clocks.for_server = now.uptime;
                self.park(request);
            }
        }
        self.advance_all(now);
    }

    pub fn handle_answers(&mut self, cell: &CellId, answers: &mut Answers, now: Now) -> Result<(), WireError> {
        let peer = self.peer_index(cell);
        let (mut affected, mut offset) = (BTreeSet::new(), 0);
        for item in answers.items.drain(..) {
            let (number, answer) = match item {
                Item::Answer(number, answer) => (number, answer),
                Item::Report(report) => {
                    self.peers[peer].ledgers.current.record(&report, now.uptime, self.config.checkpoint_interval);
                    continue;
                }
            };
            let reply = answers.replies.slice(offset..offset + answer.reply_bytes());
            offset += reply.len();
            let Some(link) = self.peers[peer].any_link() else { continue };
            match (link.take(number).ok_or(WireError::Unasked)?, answer) {
                (Sent::Request(request), answer) => {
                    answers.ended.extend(self.handle_reply(request, (answer, reply), peer, &mut affected, now)?)
                }
                (Sent::Probe { start, epoch }, Answer::Probed(sight)) => {
                    let index = self.route_at(start);
                    let route = &mut self.routes[index];
                    if route.epoch == epoch {
                        route.survey.asked.remove(&peer);
                        route.survey.sights.insert(peer, sight);
                        affected.insert(index);
                    }
                }
                (Sent::Probe { .. }, _) => return Err(WireError::Unasked),
                (Sent::Abandoned, _) => {}
            }
        }
        self.peers[peer].link.iter_mut().for_each(|link| link.note_answers(now.uptime));
        if !affected.is_empty() {
            affected.into_iter().for_each(|index| self.advance(index, now));
            self.advance_spanning(now);
            self.wake_driver();
        }
        Ok(())
    }

    /// Returns the request, unless it has to be sent again.
    fn handle_reply(
        &mut self,
        request: Request,
        (answer, reply): (Answer, Blob),
        peer: PeerIndex,
        affected: &mut BTreeSet<usize>,
        now: Now,
    ) -> Result<Option<Request>, WireError> {
        let is_direct = matches!(request.job.goal, Goal::Ask(_));
        if now.uptime >= request.clocks.for_fetch + self.executor.ahead.wait_max()
            && (!request.job.is_write || !request.job.work.reads().keys.is_empty())
        {
            self.note_vain_wait(&request, now);
        }
        for index in self.routes_of(&request.job) {
            let route = &mut self.routes[index];
            route.in_flight -= 1;
            let is_refusal = matches!(answer, Answer::NotServed);
            route.was_refused |= is_refusal;
            // The answer of a cell that is not the server may be news to the server.
            if route.last_server().is_some_and(|server| is_refusal || server != Server::Peer(peer)) {
                self.leave(index);
            }
            let route = &self.routes[index];
            if (route.server().is_none() && route.in_flight == 0) || route.is_detour_due(now.uptime) {
                affected.insert(index);
            }
        }
        let is_relayed =
            matches!(request.job.work, Work::Command(_) | Work::Read(..) | Work::Script(_) | Work::Change(_));
        match answer {
            // It would go to the client as it is, and put the session's later replies out of step.
            Answer::Done { .. } if is_relayed && !is_one_reply(&reply) => {
                self.fail(&request, Failure::Uncertain);
                return Err(WireError::BadReply);
            }
            Answer::Done { dot, .. } => {
                self.remember(&request, peer);
                let written = request.job.written(&self.peers[peer].name, dot);
                self.finish(&request, Outcome::Done { reply, lsn: Lsn::default(), written });
            }
            Answer::Failed(reason) => self.fail(&request, Failure::Refused(reason)),
            Answer::NotServed if !is_direct => {
                probe!("session: a home refuses a forwarded request");
                self.park(request);
                return Ok(None);
            }
            Answer::NotServed => self.fail(&request, Failure::Loading),
            Answer::Probed(_) => {
                self.fail(&request, Failure::Uncertain);
                return Err(WireError::Unasked);
            }
        }
        Ok(Some(request))
    }

    /// Counts a request as no longer in flight.
    pub(super) fn land(&mut self, request: &Request) {
        for index in self.routes_of(&request.job) {
            self.routes[index].in_flight -= 1;
        }
    }

    fn remember(&mut self, request: &Request, peer: PeerIndex) {
        let Some(session) = self.sessions.get_mut(&request.session) else { return };
        let ledgers = &self.peers[peer].ledgers;
        let oldest = (peer, ledgers.oldest_generation());
        if oldest.1 > 0 && session.trails.extract_if((peer, 0)..oldest, |_, _| true).count() > 0 {
            session.trails.entry(oldest).or_default().note(None, Stamp::MAX, 0);
        }
        let (trail, stamp) = (session.trails.entry((peer, ledgers.generation())).or_default(), ledgers.current.stamp());
        let is_scan = matches!(request.job.work, Work::Scan(_));
        for position in &request.job.positions {
            trail.note((!is_scan).then_some(*position), stamp, self.config.recent_keys_max);
        }
    }

    /// Sends the requests for named cells whose links are up, and fails those whose links did not come.
    pub(super) fn advance_direct(&mut self, now: Now) {
        for request in std::mem::take(&mut self.direct) {
            let Goal::Ask(cell) = &request.job.goal else { continue };
            let peer = self.peer_index(cell);
            self.want(peer, now);
            if self.peers[peer].link.is_some() {
                self.send(request, peer, now);
            } else if self.peers[peer].is_dialing(now.uptime) {
                self.direct.push(request);
            } else {
                self.fail(&request, Failure::NoReplica);
            }
        }
    }

    /// Keeps the link to a peer dialed for a while longer.
    pub(super) fn want(&mut self, peer: PeerIndex, now: Now) {
        if let Some(want) = &mut self.peers[peer].want {
            want.last_used = now.uptime;
            return;
        }
        let slowest = self.peers.iter().filter_map(|peer| Some(peer.link.as_ref()?.facts.round_trip)).max();
        let dialing_until = now.uptime + self.config.dial_wait + slowest.unwrap_or_default() * ROUND_TRIPS_PER_DIAL;
        self.peers[peer].want = Some(Want { dialing_until, last_used: now.uptime });
        self.wants_changed = true;
    }

    /// Runs the timers, and hands over what is to be sent. `waker` is woken when there is more.
    pub fn poll(&mut self, waker: &Waker, now: Now) -> Transmits {
        for peer in 0..self.peers.len() {
            if self.peers[peer].stalled_since.is_some_and(|since| now.uptime >= since + self.config.stall_wait) {
                self.give_up(peer, now);
            }
        }
        let is_waiting =
            |router: &Self| !(router.unsettled.is_empty() && router.spanning.is_empty() && router.direct.is_empty());
        if is_waiting(self) && now.uptime >= self.next_tick {
            self.driver = None;
            // A tick looks at each of these routes, and hundreds may wait at once. Answers advance them meanwhile.
            let ticks = self.unsettled.len().div_ceil(ROUTES_PER_TICK).clamp(1, TICKS_MAX);
            self.next_tick = now.uptime + self.config.tick * ticks as u32;
            self.advance_all(now);
        }
        let mut transmits = Transmits { wake_at: is_waiting(self).then_some(self.next_tick), ..Transmits::default() };
        let mut wake_by = |due: Duration| transmits.wake_at = Some(transmits.wake_at.map_or(due, |at| at.min(due)));
        for peer in &mut self.peers {
            peer.stalled_since.inspect(|since| wake_by(*since + self.config.stall_wait));
            if let Some(link) = &mut peer.link {
                let id = link.facts.id;
                link.nudge(self.config.nudge_wait, now.uptime).into_iter().for_each(&mut wake_by);
                transmits.messages.extend(link.take_messages().map(|message| (id, message)));
            }
            let Some(lapses) = peer.want.map(|want| want.last_used + self.config.link_idle_max) else { continue };
            if now.uptime >= lapses {
                peer.want = None;
                self.wants_changed = true;
            } else {
                wake_by(lapses);
            }
        }
        if std::mem::take(&mut self.wants_changed) {
            let wanted = self.peers.iter().filter(|peer| peer.want.is_some());
            transmits.wanted = Some(wanted.map(|peer| peer.name.clone()).collect());
        }
        self.driver = Some(waker.clone());
        transmits
    }
}
