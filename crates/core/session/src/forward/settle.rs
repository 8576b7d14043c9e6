//! The rules for giving a range a new server.
//!
//! 1. Wait until the old server has answered all that it was sent, or is out of reach.
//! 2. Ask the replicas in reach what they know.
//! 3. Open on one that covers all that this cell's clients were answered, as far as any cell in reach has it.
//! 4. If that leaves a [`Gap`], hold back only the sessions that may have seen into it, and keep asking.
//!
//! A field cell's own replica is never left while it serves, because writes to held keys must not wait on a link.

use std::collections::BTreeSet;
use std::sync::atomic::Ordering;
use std::task::Poll;
use std::time::Duration;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Border, CellId, Knowledge, Now, Position, Span, overlap, probe};

use super::Failure;
use super::ledger::meet;
use super::peer::PeerIndex;
use super::route::{DETOUR_MIN, Detour, Gap, Holder, Own, Phase, Route, Server, Survey};
use super::router::{Request, Router};
use crate::work::Work;

/// A wait for a peer lasts this many of its round trips more: a probe, a window of frames, and a probe again.
const ROUND_TRIPS_PER_WAIT: u32 = 4;

/// How long a core cell waits for a link to the home that it prefers: a handshake between depots.
const BEST_LINK_WAIT: Duration = Duration::from_millis(300);
/// How long it waits for that home, or its own disk, to be current, beyond the round trips. A new home may be seconds
/// behind, and all the cell's pipelines wait with the route.
const BEST_HOME_WAIT: Duration = Duration::from_millis(15);

/// How long it waits for the present server's answers first. A read may wait there for a fetch, for seconds.
const DRAIN_WAIT: Duration = Duration::from_millis(50);

impl Router {
    pub(super) fn advance_all(&mut self, now: Now) {
        for index in self.unsettled.clone() {
            self.advance(index, now);
        }
        self.advance_spanning(now);
        self.advance_direct(now);
        self.wake_driver();
    }

    /// Takes one route as far as it can go now.
    pub(super) fn advance(&mut self, index: usize, now: Now) {
        if self.routes[index].gap().is_some() {
            self.review_gap(index, now);
        }
        if self.routes[index].is_detour_due(now.uptime) {
            self.review_detour(index, now);
        }
        self.review_drain(index, now);
        if self.routes[index].last_server().is_none() {
            self.settle(index, now);
        }
        self.release(index, now);
        let route = &mut self.routes[index];
        if route.parked.is_empty() && route.wish.is_none() && !matches!(route.phase, Phase::Draining { .. }) {
            self.unsettled.remove(&index);
            if route.server().is_none() {
                self.leave(index);
            }
        } else {
            self.unsettled.insert(index);
        }
    }

    /// Whether the route is open on a field cell's own replica. Only a view can end that.
    fn is_held(&self, index: usize) -> bool {
        self.executor.is_field() && self.routes[index].server() == Some(Server::Here)
    }

    /// Stops using the route's server, and forgets what was learnt for it.
    pub(super) fn leave(&mut self, index: usize) {
        if self.is_held(index) {
            return;
        }
        let epoch = self.next_number();
        let route = &mut self.routes[index];
        let server = route.last_server();
        (route.phase, route.epoch, route.survey) = (Phase::Idle, epoch, Survey::default());
        if !route.parked.is_empty() {
            self.unsettled.insert(index);
        }
        if server == Some(Server::Here) {
            // In this order, a command that the note misses finds the new table when it ends.
            self.publish_table();
        }
        server.inspect(|server| self.note_answered(index, *server));
    }

    /// Notes that the server has stopped answering for the route, so that no later session is taken to have seen it.
    pub(super) fn note_answered(&mut self, index: usize, server: Server) {
        let last_session = self.executor.last_session.load(Ordering::Relaxed);
        match server {
            Server::Here => {
                self.answered_here.join(&self.own_knowledge(index));
                self.last_session_answered_here = last_session;
            }
            Server::Peer(peer) => drop(self.peers[peer].last_sessions.insert(self.routes[index].stretch, last_session)),
        }
    }

    fn settle(&mut self, index: usize, now: Now) {
        let route = &mut self.routes[index];
        let is_needed = !route.parked.is_empty() || route.wish.is_some();
        let since = match route.phase {
            Phase::Settling { since } => since,
            _ if is_needed || route.own == Own::Serves => now.uptime,
            _ => return,
        };
        route.phase = Phase::Settling { since };
        if route.in_flight > 0 {
            return;
        }
        let answered = self.answered(index);
        if self.try_open(index, &answered, &answered, now) || !is_needed {
            return;
        }
        // Ask less often the longer it takes, since the link may be the reason.
        self.ask_holders(index, self.config.tick.max(now.uptime.saturating_sub(since) / 8), now);
        if self.is_survey_complete(index, now) {
            let needed = self.needed(index, &answered);
            self.try_open(index, &answered, &needed, now);
        }
    }

    /// Opens the route on its best candidate that covers `needed`.
    fn try_open(&mut self, index: usize, answered: &Knowledge, needed: &Knowledge, now: Now) -> bool {
        let candidates = self.candidates(index, now).into_iter();
        let mut candidates = candidates.map(|server| (server, self.knowledge_of(index, server)));
        let is_planted = planted::on(Bug::StaleSessionRead);
        let Some((server, known)) = candidates.find(|(_, known)| is_planted || known.covers_all(needed)) else {
            return false;
        };
        let lacks_answers = !is_planted && !known.covers_all(answered);
        if lacks_answers {
            probe!("session: a route opens with a gap");
        }
        let is_stopgap = lacks_answers || self.routes[index].is_field_peer(server);
        let gap = is_stopgap.then(|| Gap { answered: answered.clone(), known, since: now.uptime });
        let route = &mut self.routes[index];
        (route.phase, route.was_refused) = (Phase::Open { server, gap }, false);
        route.detour = (route.is_second_best(server) && route.wish.is_none() && !self.executor.is_field())
            .then(|| Detour::after(route.detour, now.uptime));
        if route.is_local() {
            self.publish_table();
        }
        true
    }

    /// Leaves the server once the best home has said that it serves, and until then keeps asking it.
    fn review_detour(&mut self, index: usize, now: Now) {
        let until = now.uptime + DRAIN_WAIT + self.slowest_home(&self.routes[index]) * ROUND_TRIPS_PER_WAIT;
        let route = &mut self.routes[index];
        let best = route.survey.sights.get(&route.holders[0].peer);
        if let Some(server) = route.server()
            && (route.own == Own::Serves || best.is_some_and(|sight| sight.serves))
        {
            probe!("session: a route goes back to its best home");
            route.phase = Phase::Draining { server, until };
            return;
        }
        route.detour = route.detour.map(|detour| Detour { review_at: now.uptime + DETOUR_MIN, ..detour });
        self.ask_holders(index, Duration::ZERO, now);
    }

    fn review_drain(&mut self, index: usize, now: Now) {
        let route = &mut self.routes[index];
        let Phase::Draining { server, until } = route.phase else { return };
        if route.in_flight == 0 {
            self.leave(index);
        } else if now.uptime >= until {
            probe!("session: a route stays with a home that owes answers");
            route.phase = Phase::Open { server, gap: None };
            route.detour = Some(Detour::after(route.detour, now.uptime));
        }
    }

    /// The servers that the route may open on, best first.
    fn candidates(&self, index: usize, now: Now) -> Vec<Server> {
        let route = &self.routes[index];
        // Forwarding would raise what this cell must cover before it answers, perhaps by days of backlog.
        let waits_for_own_disk = route.own == Own::Loading && now.uptime < self.config.loading_wait;
        let is_served_here = route.wished().unwrap_or(Server::Here) == Server::Here && route.own == Own::Serves;
        if is_served_here && (self.executor.is_field() || route.wish.is_some() || self.awaits_best(route, now)) {
            return vec![Server::Here];
        }
        let serves = |holder: &&Holder| match route.survey.sights.get(&holder.peer) {
            Some(sight) => sight.serves,
            None => holder.is_active && holder.is_home && !route.was_refused,
        };
        let linked = || route.holders.iter().filter(|holder| self.peers[holder.peer].link.is_some());
        // A write that only a field cell has may go dark with it, so that is the last resort.
        let needs_field = self.is_survey_complete(index, now) && !linked().filter(serves).any(|holder| holder.is_home);
        let holders = linked().filter(serves).filter(|holder| holder.is_home || (needs_field && !is_served_here));
        let holders = holders.take(self.choice_count(route, now));
        let servers = holders.map(|holder| Server::Peer(holder.peer));
        let servers = servers.filter(|server| !waits_for_own_disk && route.wished().is_none_or(|wish| wish == *server));
        is_served_here.then_some(Server::Here).into_iter().chain(servers).collect()
    }

    /// Whether the route's best server may yet be found current without a long wait.
    fn awaits_best(&self, route: &Route, now: Now) -> bool {
        let Phase::Settling { since } = route.phase else { return route.own == Own::Serves };
        now.uptime < since + (BEST_HOME_WAIT + self.slowest_home(route) * ROUND_TRIPS_PER_WAIT).min(BEST_LINK_WAIT)
    }

    /// The longest round trip to a linked home.
    fn slowest_home(&self, route: &Route) -> Duration {
        let homes = route.holders.iter().filter(|holder| holder.is_home);
        homes.filter_map(|home| Some(self.peers[home.peer].link.as_ref()?.facts.round_trip)).max().unwrap_or_default()
    }

    /// How many of the linked holders the route may choose from yet. If it took whichever was linked or current
    /// first, most routes would start on a detour.
    fn choice_count(&self, route: &Route, now: Now) -> usize {
        let is_fresh = matches!(route.phase, Phase::Settling { since } if now.uptime < since + BEST_LINK_WAIT);
        let best = route.holders.first().filter(|best| best.is_active).map(|best| &self.peers[best.peer]);
        match best.filter(|_| is_fresh && route.wish.is_none() && route.own != Own::Serves && !self.executor.is_field())
        {
            Some(best) if best.link.is_some() => {
                if self.awaits_best(route, now) {
                    1
                } else {
                    usize::MAX
                }
            }
            Some(best) if best.want.is_none() || best.is_dialing(now.uptime) => 0,
            _ => usize::MAX,
        }
    }

    /// Probes each linked holder that has no probe outstanding, if the last round is `interval` old.
    fn ask_holders(&mut self, index: usize, interval: Duration, now: Now) {
        let survey = &mut self.routes[index].survey;
        if survey.last_round.is_none() {
            self.executor.host.hurry();
        }
        let is_due = survey.last_round.is_none_or(|last| now.uptime >= last + interval);
        if is_due {
            survey.last_round = Some(now.uptime);
        }
        for place in 0..self.routes[index].holders.len() {
            let holder = self.routes[index].holders[place];
            if holder.is_home {
                self.want(holder.peer, now);
            }
            let Route { survey, stretch, epoch, .. } = &mut self.routes[index];
            if let Some(link) = &mut self.peers[holder.peer].link
                && !survey.asked.contains_key(&holder.peer)
                && (is_due || !survey.sights.contains_key(&holder.peer))
            {
                survey.asked.insert(holder.peer, now.uptime);
                link.probe(*stretch, *epoch);
            }
        }
    }

    /// Whether every holder has answered or is out of reach.
    fn is_survey_complete(&self, index: usize, now: Now) -> bool {
        let Route { holders, survey, .. } = &self.routes[index];
        holders.iter().all(|holder| match survey.asked.get(&holder.peer) {
            _ if survey.sights.contains_key(&holder.peer) => true,
            Some(asked) => now.uptime >= *asked + self.config.probe_wait,
            None => !self.peers[holder.peer].is_dialing(now.uptime),
        })
    }

    /// Closes the gap if the server has caught up, or leaves the server if a cell in reach has more of it.
    fn review_gap(&mut self, index: usize, now: Now) {
        let route = &self.routes[index];
        let Some((server, gap)) = route.server().zip(route.gap()) else { return };
        let mut known = self.knowledge_of(index, server);
        known.join(&gap.known);
        let is_field_peer = route.is_field_peer(server);
        let is_home_back = || self.candidates(index, now).first().is_some_and(|best| !route.is_field_peer(*best));
        if !is_field_peer && known.covers_all(&gap.answered) {
            self.routes[index].phase = Phase::Open { server, gap: None };
            self.publish_table();
        } else if (is_field_peer && is_home_back()) || (!self.is_held(index) && self.can_fill(index, gap, &known)) {
            probe!("session: a cell in reach can fill a gap");
            self.leave(index);
        } else {
            // A gap that a lost disk has left never closes, and must not cost a slow link much.
            let has_waiters =
                is_field_peer || route.parked.values().any(|request| request.clocks.for_server < now.uptime);
            let backoff = if has_waiters { Duration::ZERO } else { now.uptime.saturating_sub(gap.since) / 8 };
            let gap = Gap { answered: gap.answered.clone(), known, since: gap.since };
            self.routes[index].phase = Phase::Open { server, gap: Some(gap) };
            self.ask_holders(index, backoff.min(self.config.probe_wait).max(self.config.gap_probe_interval), now);
        }
    }

    /// Whether a cell in reach has some of the gap beyond `known`.
    fn can_fill(&self, index: usize, gap: &Gap, known: &Knowledge) -> bool {
        !known.covers_all(&self.needed(index, &gap.answered))
    }

    /// Dispatches the parked requests that can go, and fails those that have waited long enough.
    fn release(&mut self, index: usize, now: Now) {
        let mut held_sessions = BTreeSet::new();
        let waiting = std::mem::take(&mut self.routes[index].parked).into_values();
        let (wait, failure) = self.patience(index, now);
        for mut request in waiting {
            let (server, is_queued) = (self.routes[index].server(), self.awaits_turn(&mut request, now));
            let has_waited = now.uptime >= request.clocks.for_server + wait;
            if held_sessions.contains(&request.session) || is_queued {
                self.park(request);
            } else if let Some(server) = server
                && self.is_current_for(&request, index)
                && let Poll::Ready(freshness) = match has_waited {
                    true => Poll::Ready(self.freshness(&request, server, now)),
                    false => self.poll_fetch(&request, server, now),
                }
            {
                // Like a write that its connection runs, one that finds the disk behind waits without limit.
                let session = request.session;
                held_sessions.extend((!self.dispatch(request, server, freshness, now)).then_some(session));
            } else if has_waited {
                self.time_out(&request, failure.clone(), now);
            } else {
                held_sessions.insert(request.session);
                self.park(request);
            }
        }
    }

    /// How long a request may wait on this route, and what it is told then.
    pub(super) fn patience(&self, index: usize, now: Now) -> (Duration, Failure) {
        let route = &self.routes[index];
        let peers = || route.holders.iter().map(|holder| &self.peers[holder.peer]);
        let slowest = peers().filter_map(|peer| Some(peer.link.as_ref()?.facts.round_trip)).max();
        let on_links = slowest.unwrap_or_default() * ROUND_TRIPS_PER_WAIT;
        let is_dialing = peers().any(|peer| peer.is_dialing(now.uptime));
        let is_served = route.own == Own::Serves || route.survey.sights.values().any(|sight| sight.serves);
        match route.own {
            _ if route.gap().is_some_and(|gap| !self.can_fill(index, gap, &gap.known)) => {
                (self.config.gap_wait + on_links, Failure::OutOfReach)
            }
            _ if is_served || route.in_flight > 0 => (self.config.route_wait + on_links, Failure::Behind),
            Own::Loading => (self.config.route_wait.max(self.config.loading_wait), Failure::Loading),
            _ if slowest.is_some() => (self.config.route_wait + on_links, Failure::Loading),
            _ if is_dialing || route.survey.last_round.is_none() => (Duration::MAX / 2, Failure::NoReplica),
            _ => (Duration::ZERO, Failure::NoReplica),
        }
    }

    /// Whether the route's server has all that the request's session has seen of its keys.
    pub(super) fn is_current_for(&self, request: &Request, index: usize) -> bool {
        let route = &self.routes[index];
        let Some((gap, session)) = route.gap().zip(self.sessions.get(&request.session)) else { return true };
        let is_covered = |position, span: Span| {
            let here = (request.session <= self.last_session_answered_here).then_some(&self.answered_here);
            // A trail rounds up to every key, also to those that its peer had stopped answering for before it began.
            let may_have_answered = |peer: &PeerIndex| {
                let mut left = self.peers[*peer].last_sessions.iter();
                left.any(|(stretch, last)| request.session <= *last && overlap(&stretch.span(), &span).is_some())
            };
            let trails = session.trails.iter().filter(|((peer, _), _)| may_have_answered(peer));
            let elsewhere = trails.filter_map(|((peer, generation), trail)| {
                Some(self.peers[*peer].ledgers.as_of(*generation, trail.stamp(position)?))
            });
            // What lies beyond `answered` came from the present server.
            elsewhere.chain(here).all(|seen| gap.known.covers_all(&meet(&seen.within(&span), &gap.answered)))
        };
        match request.job.work {
            Work::Scan(_) => is_covered(None, route.stretch.span()),
            _ => request.job.positions.iter().all(|at| is_covered(Some(*at), Border::around(*at..=*at))),
        }
    }

    /// All that any replica knew of the range when it answered this cell's clients.
    fn answered(&self, index: usize) -> Knowledge {
        let span = self.routes[index].stretch.span();
        let mut answered = self.answered_here.within(&span);
        self.peers.iter().for_each(|peer| peer.ledgers.add_to(&mut answered, &span));
        answered
    }

    /// The part of `answered` that some cell in reach has.
    fn needed(&self, index: usize, answered: &Knowledge) -> Knowledge {
        let route = &self.routes[index];
        let mut in_reach = self.own_knowledge(index);
        route.survey.sights.values().for_each(|sight| in_reach.join(&sight.known));
        meet(answered, &in_reach)
    }

    fn knowledge_of(&self, index: usize, server: Server) -> Knowledge {
        match server {
            Server::Here => self.own_knowledge(index),
            Server::Peer(peer) => {
                self.routes[index].survey.sights.get(&peer).map(|sight| sight.known.clone()).unwrap_or_default()
            }
        }
    }

    fn own_knowledge(&self, index: usize) -> Knowledge {
        self.executor.knowledge_shown(&self.routes[index].stretch.span())
    }

    /// What `writer` has reported of those of the positions that this cell holds. No route waits for that, so a
    /// session must do so before it is shown an answer of that cell.
    pub fn reported_of_held(&mut self, writer: &CellId, positions: &[Position]) -> Knowledge {
        let (peer, mut known) = (self.peer_index(writer), Knowledge::default());
        for &at in positions.iter().filter(|at| self.is_held(self.route_at(**at))) {
            self.peers[peer].ledgers.add_to(&mut known, &Border::around(at..=at));
        }
        known
    }
}
