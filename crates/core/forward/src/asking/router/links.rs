//! What the router does when a link comes or goes, and when its peer falls silent, slows down or stops.

use std::collections::{BTreeMap, BTreeSet};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now, probe};

use super::Router;
use crate::asking::link::{LinkForwarder, Sent};
use crate::asking::peers::{HERE, PeerIndex};
use crate::asking::route::Own;
use crate::asking::session::{Course, Request};
use crate::asking::silence::{Silence, Stage};
use crate::asking::standing::{Parting, Standing};
use crate::wire::{Condition, Item};
use crate::{Failure, LinkFacts, Lull, SessionId, Work};

/// A silent home's writes are waited for this many times the lag that it has announced.
const LAGS_BORNE: u32 = 4;

/// A waiting pop's element would lose its turn with its answer, so it is given up only with the link, or when its connection's time is over.
fn outwaits_silence<W: Work>(sent: &Sent<W>) -> bool {
    matches!(sent, Sent::Request(it) if it.job.work.is_waiting_pop())
}

impl<W: Work> Router<W> {
    pub fn handle_link_up(&mut self, mut facts: LinkFacts, now: Now) {
        // It is that of the handshake, which an outage may have held up.
        facts.round_trip = facts.round_trip.min(self.peers.config.dial_wait);
        self.handle_link_down(&facts.peer, now);
        let peer = self.peers.index_of(&facts.peer);
        let mut link = LinkForwarder::new(facts);
        link.up_at = now.uptime;
        self.start_using(peer, link, now.uptime);
    }

    pub fn handle_link_down(&mut self, cell: &CellId, now: Now) {
        let peer = self.peers.index_of(cell);
        if let Some(link) = self.peers.any_link(peer) {
            self.routes.list.iter_mut().for_each(|route| route.floors.forget_link(link.facts.id));
            self.peers.census.causes.handle_link_down(cell, now.uptime);
        }
        let requests = self.peers.any_link(peer).into_iter().flat_map(LinkForwarder::requests);
        requests.for_each(|request| request.is_suspect = request.job.work.further_reach().is_some());
        let is_redialed = self.peers.any_link(peer).is_some_and(|link| link.health.parting.is_none());
        self.give_up(peer, &BTreeSet::new(), now.uptime);
        // A depot that was paused finds all its links closed, and has them again in a moment.
        let until = now.uptime + self.peers.config.dial_wait * u32::from(is_redialed && !self.peers.is_field);
        self.peers[peer].want.iter_mut().for_each(|want| want.hoped_until = until);
        let spared = self.peers.abandon(peer, |_| true, now.uptime);
        self.retry_or_fail(spared);
        (self.peers[peer].silent_link, self.peers[peer].silence) = (None, None);
        self.silent.remove(&peer);
        self.stopping.remove(&peer);
    }

    pub fn handle_link_replaced(&mut self, cell: &CellId, now: Now) {
        let (peer, until) = (self.peers.index_of(cell), now.uptime + self.peers.dial_time());
        self.handle_link_down(cell, now);
        self.peers[peer].want.iter_mut().for_each(|want| want.dialing_until = until);
    }

    pub(super) fn handle_link_lull(&mut self, cell: &CellId, lull: Lull, now: Now) {
        let peer = self.peers.index_of(cell);
        match lull {
            Lull::None if self.peers[peer].silence.is_some_and(|it| it.stalled_at.is_some()) => {}
            Lull::None => self.end_silence(peer, now.uptime),
            Lull::Short => self.note_silence(peer, now.uptime, |_| ()),
            Lull::Long => self.note_silence(peer, now.uptime, |it| it.stage = it.stage.max(Stage::Unanswered)),
        }
    }

    pub fn handle_link_stall(&mut self, cell: &CellId, is_stalled: bool, now: Now) {
        let peer = self.peers.index_of(cell);
        match is_stalled {
            true => self.note_silence(peer, now.uptime, |it| _ = it.stalled_at.get_or_insert(now.uptime)),
            false => self.end_silence(peer, now.uptime),
        }
    }

    fn note_silence(&mut self, peer: PeerIndex, now: Duration, change: impl FnOnce(&mut Silence)) {
        if self.peers.any_link(peer).is_some() {
            change(self.peers[peer].silence.get_or_insert(Silence::new(now)));
            self.silent.insert(peer);
            self.advance_silence(peer, now);
            self.has_news |= self.peers[peer].silence.is_some_and(|it| it.is_timed());
        }
    }

    /// Takes the step that is due, if any is.
    pub(super) fn advance_silence(&mut self, peer: PeerIndex, now: Duration) {
        let (Some(silence), wait_max) = (self.peers[peer].silence, self.peers.config.silence_borne_max) else { return };
        let at = |stage| Some(Silence { stage, ..silence });
        if silence.is_due_to_give_up(&self.peers.false_alarms, wait_max, now) {
            // One that has said that it keeps being held up will likely answer yet, and its writes can go nowhere else.
            let lag = self.peers.any_link(peer).map_or(Duration::ZERO, |link| link.health.lag);
            let until = silence.stalled_at.map(|at| at + lag.saturating_mul(LAGS_BORNE).min(wait_max));
            let until = until.filter(|until| now < *until);
            let spared = if until.is_some() { self.writers_at(peer) } else { BTreeSet::new() };
            self.peers[peer].silence = at(until.map_or(Stage::GivenUp, |until| Stage::Borne { until }));
            self.give_up(peer, &spared, now);
        } else if silence.is_due_to_leave(&self.peers.false_alarms, now) {
            self.peers[peer].silence = at(Stage::Quiet);
            let requests = self.peers.any_link(peer).into_iter().flat_map(LinkForwarder::requests);
            let positions = requests.filter(|it| it.course == Course::Usual).flat_map(|it| it.job.positions.clone());
            for index in BTreeSet::from_iter(positions.map(|at| self.routes.at(at))) {
                self.routes.leave_quiet(index, &mut self.peers, now);
            }
            self.recall(now);
            self.has_news = true;
        } else if matches!(silence.stage, Stage::Borne { until } if until <= now) {
            self.peers[peer].silence = at(Stage::GivenUp);
            self.stop_bearing(peer, now);
        }
    }

    fn end_silence(&mut self, peer: PeerIndex, now: Duration) {
        let Some(silence) = self.peers[peer].silence.take() else { return };
        self.silent.remove(&peer);
        self.peers.false_alarms.add(silence, now);
        if let Some(link) = self.peers[peer].silent_link.take() {
            // It will not report again what was taken for lost meanwhile.
            self.peers.record(peer, link.shown.clone());
            self.start_using(peer, link, now);
        }
        self.sessions.look(&mut self.peers, now);
    }

    pub(super) fn silences(&self) -> impl Iterator<Item = Silence> {
        self.silent.iter().filter_map(|peer| self.peers[*peer].silence)
    }

    /// Takes back what is under way at replicas that are no longer its servers.
    pub(super) fn recall(&mut self, now: Duration) {
        self.sessions.recall_strays(&self.routes, &mut self.peers);
        self.take_reads_from_late_homes(now);
    }

    fn start_using(&mut self, peer: PeerIndex, link: LinkForwarder<W>, now: Duration) {
        self.peers[peer].link = Some(link);
        self.has_new_lags = true;
        for index in 0..self.routes.list.len() {
            let route = &mut self.routes.list[index];
            if let Some(writes) = route.debt.wake(peer) {
                probe!("session: a home is back with writes that were out of reach");
                route.owe_old(&writes, &mut self.peers, now);
                self.routes.is_table_stale = true;
            }
            if !route.holders.iter().any(|holder| holder.peer == peer) {
                continue;
            }
            if route.server.is_some() {
                self.routes.choose(index, &mut self.peers, now);
            } else if !route.debt.sources.is_empty() && !self.peers.is_field {
                // A field cell asks only for a request, since it would dial every home that it has ever used.
                self.routes.check(index, &self.peers, now);
            }
        }
        self.has_news = true;
    }

    /// Gives up the sessions that were spared when the peer fell silent.
    fn stop_bearing(&mut self, peer: PeerIndex, now: Duration) {
        let spared = self.peers.abandon(peer, |sent| !outwaits_silence(sent), now);
        self.retry_or_fail(spared);
    }

    /// Sends the peer nothing more, and expects no answer to what it was sent, but for the requests of these sessions.
    fn give_up(&mut self, peer: PeerIndex, spared: &BTreeSet<SessionId>, now: Duration) {
        if !self.peers.is_linked(peer) {
            return;
        }
        let is_spared = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if spared.contains(&it.session));
        let unanswered = self.peers.abandon(peer, |sent| !is_spared(sent) && !outwaits_silence(sent), now);
        self.peers.fences.ask_again(peer);
        let want = self.peers[peer].want.as_mut();
        let was_in_use =
            want.map(|want| [want.dialing_until, want.hoped_until, want.redialed_until] = [now; 3]).is_some();
        for index in 0..self.routes.list.len() {
            let route = &mut self.routes.list[index];
            route.words.remove(&peer);
            route.unheard.iter_mut().filter(|it| it.peer == peer).for_each(|it| it.is_asked = false);
            route.check.round.iter_mut().for_each(|round| drop(round.sights.remove(&peer)));
            if route.server == Some(peer) {
                route.set_server(None, &mut self.peers, now);
                // Sessions that are idle now must not find out later that they have to end.
                if was_in_use {
                    self.routes.check(index, &self.peers, now);
                }
            } else if route.server.is_some() && route.debt.sources.contains(&peer) {
                self.routes.reckon(index, &mut self.peers, now);
            }
        }
        let remote = &mut self.peers[peer];
        remote.silent_link = remote.link.take();
        self.retry_or_fail(unanswered);
        self.has_new_lags = true;
    }

    /// Finds other servers in place of one whose disk takes no writes, where there are any.
    pub(super) fn leave_unwritable(&mut self, peer: PeerIndex, now: Duration) {
        if peer == HERE || self.peers.standing(peer) >= Standing::Unwritable {
            return;
        }
        self.peers.any_link(peer).into_iter().for_each(|link| link.health.is_unwritable = true);
        for index in self.routes.served_by(peer) {
            self.routes.list[index].leave_unwritable(&mut self.peers, now);
            self.routes.is_table_stale = true;
            self.routes.check(index, &self.peers, now);
        }
        self.has_news = true;
    }

    /// Changes what this cell says of itself, and returns who is to be woken.
    pub fn announce(&mut self, change: impl FnOnce(&mut Condition)) -> Option<Waker> {
        self.peers.announce(change);
        self.has_new_lags = true;
        self.driver.take()
    }

    pub fn is_slow(&mut self) -> bool {
        self.peers.is_slow_here()
    }

    pub fn have_peers_parted(&mut self) -> bool {
        self.peers.have_parted()
    }

    pub(super) fn handle_condition(&mut self, peer: PeerIndex, condition: Condition, now: Duration) {
        // Routes that have been idle can look for a server when they are next used.
        let is_in_use = self.peers[peer].want.is_some();
        let time = (self.peers.dial_time() + self.peers.config.wait_max / 2) * u32::from(is_in_use);
        let Some(link) = self.peers.any_link(peer) else { return };
        link.health.lag = condition.lag;
        if condition.is_stopping && link.health.parting.is_none() {
            link.health.parting = Some(Parting::Looking(now + time));
            self.stopping.insert(peer);
            // In a rolling restart, the home that stopped before it has only just come back.
            self.peers.note_redial(now);
            self.newly_stopping.push(self.peers[peer].name.clone());
            for index in self.routes.served_by(peer).into_iter().filter(|_| is_in_use) {
                self.routes.check(index, &self.peers, now);
            }
        }
        (self.has_news, self.has_new_lags) = (true, true);
    }

    /// Has the routes of a home that has come to be slow look for another. Idle ones do so with their next request.
    pub(super) fn follow_lags(&mut self, now: Duration) {
        for peer in self.peers.judge_lags() {
            probe!("session: a home is slow");
            for index in self.routes.served_by(peer).into_iter().filter(|_| self.peers[peer].want.is_some()) {
                self.routes.check(index, &self.peers, now);
                self.has_news = true;
            }
        }
    }

    /// Takes the leaving of each cell that stops as far as it can go now. Returns whether a route has moved.
    pub(super) fn part(&mut self, now: Duration) -> bool {
        let mut has_moved = false;
        for peer in self.stopping.clone() {
            let Some(link) = &self.peers[peer].link else { continue };
            let (mut parting, routes) = (link.health.parting, self.routes.served_by(peer));
            let may_turn = |index: &usize| self.routes.list[*index].expects_lasting_home(&self.peers, now);
            if matches!(parting, Some(Parting::Looking(until)) if now >= until || !routes.iter().any(may_turn)) {
                parting = Some(Parting::Draining);
            }
            let link = self.peers[peer].link.as_mut().expect("it was just found");
            if parting == Some(Parting::Draining) && link.requests().next().is_none() {
                link.notify(&Item::Parted);
                parting = Some(Parting::Done);
                self.stopping.remove(&peer);
            }
            link.health.parting = parting;
            for index in routes.into_iter().filter(|_| !matches!(parting, Some(Parting::Looking(_)))) {
                self.routes.choose(index, &mut self.peers, now);
                has_moved = true;
            }
        }
        has_moved
    }

    /// Sends the reads that wait at a slow or quiet home to the routes' new servers, unless their session has a write there too.
    fn take_reads_from_late_homes(&mut self, now: Duration) {
        for peer in self.late_homes() {
            let (writers, routes) = (self.writers_at(peer), &self.routes);
            let has_moved = |request: &Request<W>| {
                let is_elsewhere = |at: &_| routes.list[routes.at(*at)].server.is_some_and(|server| server != peer);
                request.course == Course::Usual && request.job.positions.iter().any(is_elsewhere)
            };
            let link = self.peers[peer].link.iter_mut();
            let moved = link.flat_map(LinkForwarder::requests).filter(|it| has_moved(it)).map(|it| it.session);
            // All of a session's go, so that those on one key keep their order.
            let readers = &BTreeSet::from_iter(moved) - &writers;
            let is_chosen = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if !it.is_question() && readers.contains(&it.session));
            let reads = self.peers.abandon(peer, is_chosen, now);
            self.retry_or_fail(reads);
        }
    }

    /// Gives up what these sessions have sent to slow homes, so that the requests behind that can still run elsewhere.
    pub(super) fn stop_waiting_for_slow_homes(&mut self, sessions: &BTreeSet<SessionId>, now: Duration) {
        let mut homes = self.late_homes();
        homes.retain(|peer| self.peers[*peer].link.as_ref().is_some_and(|link| link.health.is_slow));
        for peer in homes {
            let is_chosen = |sent: &Sent<W>| matches!(sent, Sent::Request(it) if !it.is_question() && sessions.contains(&it.session));
            let unanswered = self.peers.abandon(peer, is_chosen, now);
            self.retry_or_fail(unanswered);
        }
    }

    fn late_homes(&mut self) -> Vec<PeerIndex> {
        let linked = Vec::from_iter(self.peers.links().map(|(peer, _)| peer));
        linked.into_iter().filter(|peer| self.peers.standing(*peer).is_late()).collect()
    }

    /// The sessions that have a write under way at the peer.
    fn writers_at(&mut self, peer: PeerIndex) -> BTreeSet<SessionId> {
        let requests = self.peers.any_link(peer).into_iter().flat_map(LinkForwarder::requests);
        requests.filter(|request| request.job.is_write).map(|request| request.session).collect()
    }

    /// Ends the writes among these requests, whose answers are no longer expected, and has the reads sent again.
    pub(super) fn retry_or_fail(&mut self, unanswered: Vec<Box<Request<W>>>) {
        let mut later_writes = BTreeMap::<SessionId, Vec<Box<Request<W>>>>::new();
        for mut request in unanswered.into_iter().rev() {
            let Some(session) = self.sessions.land(&request) else { continue };
            let later = later_writes.entry(request.session).or_default();
            if request.job.is_write {
                probe!("session: a forwarded write is uncertain");
                let is_held = |at: &_| self.routes.list[self.routes.at(*at)].own == Own::Serves;
                match request.may_wait && request.peer != HERE && request.job.positions.iter().any(is_held) {
                    true => self.peers.fences.withhold(&request, request.made_at + self.peers.config.ask_interval / 2),
                    false => session.fail(&request, Failure::Uncertain),
                }
                later.push(request);
            } else if request.is_question() || request.is_suspect || later.iter().any(|write| request.could_show(write))
            {
                // Run again, it could show a write that its session sent after it.
                session.fail(&request, Failure::Interrupted);
            } else {
                request.was_held_up = true;
                session.put_back(request);
            }
        }
        self.has_news = true;
    }
}
