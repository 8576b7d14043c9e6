//! Chooses a home for each plain request of a depot, by what that depot has seen. The request's floor makes any choice right.
//!
//! A request stays with its route's server, so that a calm cell uses few links, unless another home is clearly quicker. It is
//! *pinned* to a home where its session has a request under way on its keys. A write is also pinned by any other write of the cell to
//! its keys, so that two connections get different replies to `INCR` unless that home turns slow or quiet. One that enqueues an element follows its
//! session's writes to the whole tag, since a pop must show those. A write that cannot be steered pins too, and waits for other homes' pins to end.
//!
//! This runs under the router's one lock, and most of all in trouble. So a request weighs at most two homes, unless it has been late.
//! A request that waits holds up all behind it in its session. So steering makes one wait only if that session has [rested](super::session::Session::may_stall).
//!
//! A write to a tag that the cell has lately had decided goes to that tag's leader, and so does a read that the server would hold.
//! Otherwise a push and a pop would each wait for the other to cross between two homes. It waits for its pin to end only while both are prompt.

use std::time::Duration;

use cellmesh_crdt::planted::{self, Chore};
use cellmesh_crdt::{Position, probe};

use super::floors::DOTS_MAX;
use super::order::{Sides, names_its_keys};
use super::peers::{Destinations, PeerIndex};
use super::place::Place;
use super::route::{Own, Route};
use super::routes::{Routes, Way};
use super::session::Request;
use super::standing::Standing;
use crate::config::steering::{COPY_TIME, FACTOR, LATE, LED_LIFE, MARGIN, TICK};
use crate::{Failure, Goal, Job, Work};

/// The home that a route's requests would go to in place of its server.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Rival {
    peer: Option<PeerIndex>,
    chosen_until: Duration,
}

/// The hash tags whose decisions have lately gone to another home than their server. It is only a hint, so one tag may displace another.
#[derive(Default)]
pub(super) struct LedTags(Vec<Option<(Position, PeerIndex, Duration)>>);

impl LedTags {
    const COUNT: usize = 1024;

    #[inline]
    pub fn note(&mut self, position: Position, leader: PeerIndex, now: Duration) {
        self.0.resize(Self::COUNT, None);
        self.0[usize::from(position.hash_slot()) % Self::COUNT] = Some((position, leader, now + LED_LIFE));
    }

    /// The leader, if all these positions are in one such tag.
    #[inline]
    pub fn leader_of(&self, positions: &[Position], now: Duration) -> Option<PeerIndex> {
        let (noted, leader, until) = (*self.0.get(usize::from(positions.first()?.hash_slot()) % Self::COUNT)?)?;
        (now < until && positions.iter().all(|at| noted.tag_range().contains(at))).then_some(leader)
    }
}

impl Routes {
    /// Whether a write that is not steered may share a key with one that is.
    #[inline]
    pub(super) fn pins<W: Work>(&self, job: &Job<W>, indexes: &[usize], peers: &Destinations<W>) -> bool {
        indexes.iter().any(|index| self.list[*index].steers_any(peers))
            && job.work.decided_at().is_none()
            && names_its_keys(job)
    }

    /// Whether such a write waits to go to this home, since another has a write to its keys under way.
    ///
    /// Steering then rests in those ranges, or a busy key would never be free.
    pub(super) fn awaits_pins<W: Work>(
        &mut self,
        request: &Request<W>,
        (peer, indexes): (PeerIndex, &[usize]),
        peers: &Destinations<W>,
        now: Duration,
    ) -> bool {
        let is_pinned = |route: &Route| {
            let mut others = route.homes().map(|home| home.peer).filter(|other| *other != peer);
            others.any(|other| is_writing(other, &request.job, peers) && route.keeps_pins(other, peers))
        };
        let is_awaited = request.may_wait
            && now < request.made_at + peers.config.wait_max / 4
            && indexes.iter().any(|index| is_pinned(&self.list[*index]));
        for index in indexes.iter().filter(|_| is_awaited) {
            probe!("session: a write that cannot be steered waits for one that was");
            self.list[*index].unsteered_until = self.list[*index].unsteered_until.max(now + LATE);
        }
        is_awaited
    }
}

#[inline]
fn is_writing<W: Work>(peer: PeerIndex, job: &Job<W>, peers: &Destinations<W>) -> bool {
    peers[peer].link.as_ref().is_some_and(|link| job.positions.iter().any(|at| link.is_writing_at(*at)))
}

impl Route {
    /// A range with many writers has no floors, only a base. With two homes in use, each would always lack what the other had just shown.
    #[inline]
    fn steers_any<W>(&self, peers: &Destinations<W>) -> bool {
        !peers.is_field && self.own == Own::Nothing && !self.is_torn && self.holders.len() <= DOTS_MAX
    }

    /// A moment of silence frees no key. A slow home does, since it would always have a busy key's last write.
    #[inline]
    fn keeps_pins<W>(&self, peer: PeerIndex, peers: &Destinations<W>) -> bool {
        self.may_ask(peer, peers) && peers.standing(peer) == Standing::Sound
    }

    /// Whether any home would do for a job on this route alone. Tokens, stock and decisions each belong to one.
    #[inline]
    pub(super) fn may_steer<W: Work>(&self, job: &Job<W>, peers: &Destinations<W>, now: Duration) -> bool {
        let work = &job.work;
        self.steers_any(peers)
            && now >= self.unsteered_until
            && job.goal == Goal::Run
            && names_its_keys(job)
            && work.decided_at().is_none()
            && !work.has_token()
            && !(job.is_write && work.is_slow_to_start())
    }

    /// The way of such a request.
    #[inline]
    pub(super) fn steer<W: Work>(
        &mut self,
        request: &Request<W>,
        (server, leader, sides): (PeerIndex, Option<PeerIndex>, &Sides),
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Way {
        let (job, way_to) = (&request.job, |peer| if peer == server { Way::Usual(peer) } else { Way::Steered(peer) });
        let writes_there = |peer: &PeerIndex| is_writing(*peer, job, peers);
        let of_cell = || job.is_write.then(|| self.homes().map(|it| it.peer).find(writes_there)).flatten();
        let pin = job
            .positions
            .iter()
            .find_map(|at| sides.of(*at))
            .or_else(of_cell)
            .or_else(|| sides.of_causes(request).next()?);
        let pin = pin.filter(|peer| *peer == server || self.keeps_pins(*peer, peers));
        let is_prompt =
            |peer: &PeerIndex| peers[*peer].link.iter().any(|it| it.pace.expected(job.is_write, now) <= LATE);
        let leader = leader.filter(|it| !request.has_come_back && self.is_fit(*it, peers) && is_prompt(it));
        if let Some(leader) = leader.filter(|_| job.is_write) {
            if pin.is_none_or(|pin| pin == leader) {
                probe!("session: a write follows its tag's decisions");
                return way_to(leader);
            } else if request.may_wait && pin.iter().all(is_prompt) && now < request.made_at + LATE {
                return Way::Awaited(Failure::Behind);
            }
        }
        let present = pin.unwrap_or(server);
        let cost = self.cost(request, present, peers, now);
        if cost <= MARGIN {
            return way_to(present);
        }
        let other = match present == server {
            _ if request.has_come_back => self.best(request, cost, peers, now),
            true => leader.or_else(|| self.rival(peers, now)),
            false => Some(server),
        };
        // What the other must still be sent only adds to its cost, so that is looked up last.
        let other = other.filter(|other| *other != present && self.pace_of(*other, job.is_write, peers, now) < cost);
        match other.map(|other| (other, self.cost(request, other, peers, now))) {
            Some((other, its)) if pin.is_none() && its < cost => {
                // The first write to a home waits until this cell's disk has noted that.
                let may_go = !job.is_write
                    || request.may_stall
                    || matches!(peers.admit_write(other, self.stretch, Duration::ZERO), Ok(true));
                way_to(if may_go { other } else { present })
            }
            // A busy key always has a request under way, and would never leave a slow home.
            Some((_, its))
                if request.may_wait
                    && request.may_stall
                    && its + LATE < cost
                    && now < request.made_at + cost + LATE =>
            {
                probe!("session: a busy key waits to leave its home");
                Way::Awaited(Failure::Behind)
            }
            _ => way_to(present),
        }
    }

    /// The quickest of the other homes, chosen once a tick. One that will do is kept, since it has what it has shown.
    fn rival<W: Work>(&mut self, peers: &mut Destinations<W>, now: Duration) -> Option<PeerIndex> {
        let is_rival = |peer: &PeerIndex, peers: &_| self.server != Some(*peer) && self.is_fit(*peer, peers);
        let present = self.rival.peer.filter(|peer| is_rival(peer, peers));
        if now < self.rival.chosen_until && present == self.rival.peer {
            return present;
        }
        self.homes().filter(|home| home.is_active).for_each(|home| peers.want(home.peer, now));
        let pace =
            |peer: &PeerIndex| self.pace_of(*peer, true, peers, now) * if present == Some(*peer) { 1 } else { 2 };
        let peer = self.homes().map(|home| home.peer).filter(|peer| is_rival(peer, peers)).min_by_key(pace);
        self.rival = Rival { peer, chosen_until: now + TICK };
        peer
    }

    /// The home that is expected to answer first, if that is within this time.
    pub(super) fn best<W: Work>(
        &self,
        request: &Request<W>,
        time: Duration,
        peers: &Destinations<W>,
        now: Duration,
    ) -> Option<PeerIndex> {
        let will_do =
            |peer: &PeerIndex| (self.server == Some(*peer) && peers.is_linked(*peer)) || self.is_fit(*peer, peers);
        let homes = self.homes().map(|home| home.peer).filter(will_do);
        let quick = homes.filter(|peer| self.pace_of(*peer, request.job.is_write, peers, now) < time);
        quick
            .map(|peer| (self.cost(request, peer, peers, now), peer))
            .min()
            .filter(|(cost, _)| *cost < time)
            .map(|(_, peer)| peer)
    }

    #[inline]
    fn is_fit<W>(&self, peer: PeerIndex, peers: &Destinations<W>) -> bool {
        self.may_ask(peer, peers) && peers.standing(peer) <= Standing::Slow && peers[peer].silence.is_none()
    }

    /// When a linked home is expected to answer, and more for one that is not the server.
    #[inline]
    fn pace_of<W>(&self, peer: PeerIndex, is_write: bool, peers: &Destinations<W>, now: Duration) -> Duration {
        planted::count_chore(Chore::Weighing);
        let link = peers[peer].link.as_ref().expect("only a linked home is weighed");
        // A slow disk answers most reads at once, so only its cell's own word shows it.
        let told = if link.health.is_slow { link.health.lag } else { Duration::ZERO };
        let expected = link.pace.expected(is_write, now).max(link.facts.round_trip).max(told);
        if self.server == Some(peer) { expected } else { expected * FACTOR + MARGIN }
    }

    /// The same for a request. That home must first get what others have just shown, which takes longer the more homes pass it on.
    #[inline]
    fn cost<W: Work>(&self, request: &Request<W>, peer: PeerIndex, peers: &Destinations<W>, now: Duration) -> Duration {
        let (job, link) = (&request.job, peers[peer].link.as_ref().expect("only a linked home is weighed"));
        let place = |at| if request.enqueues() { Place::tag_of(at) } else { Place::at(at) };
        let shown_at = job
            .positions
            .iter()
            .filter_map(|at| self.floors.last_lacked(|| place(*at).within(self.stretch), link.facts.id));
        let copy_time = || COPY_TIME * (self.homes().count().max(3) as u32 - 2);
        let copy_wait = shown_at.max().map_or(Duration::ZERO, |at| (at + copy_time()).saturating_sub(now));
        copy_wait + self.pace_of(peer, job.is_write, peers, now)
    }
}
