//! Chooses a home for each plain request of a depot, by what that depot has seen. The request's floor makes any choice right.
//!
//! A request stays with its route's server, so that a calm cell uses few links, unless another home is clearly quicker. It is
//! *pinned* to a home where its session has a request under way on its keys. A write is also pinned by any other write of the cell to
//! its keys, so that two connections never get the same reply to `INCR`. One that enqueues an element follows its
//! session's writes to the whole tag, since a pop must show those.

use std::time::Duration;

use cellmesh_crdt::probe;

use super::order::{Sides, names_its_keys};
use super::peers::{Destinations, PeerIndex};
use super::place::Place;
use super::route::{Own, Route};
use super::routes::Way;
use super::standing::Standing;
use crate::config::steering::{COPY_TIME, LATE, MARGIN};
use crate::{Failure, Goal, Job, Work};

impl Route {
    /// Whether any home would do for a job on this route alone. Tokens, stock and decisions each belong to one.
    #[inline]
    pub(super) fn may_steer<W: Work>(&self, job: &Job<W>, peers: &Destinations<W>, now: Duration) -> bool {
        let work = &job.work;
        !peers.is_field
            && self.own == Own::Nothing
            && !self.is_torn
            && now >= self.unsteered_until
            && job.goal == Goal::Run
            && names_its_keys(job)
            && work.decided_at().is_none()
            && !work.has_token()
            && !(job.is_write && work.is_slow_to_start())
    }

    /// The way of such a job.
    #[inline]
    pub(super) fn steer<W: Work>(
        &self,
        (job, may_wait): (&Job<W>, bool),
        (server, sides): (PeerIndex, &Sides),
        peers: &mut Destinations<W>,
        now: Duration,
    ) -> Way {
        let way_to = |peer| if peer == server { Way::Usual(peer) } else { Way::Steered(peer) };
        let writes_there = |peer: &PeerIndex| {
            peers[*peer].link.as_ref().is_some_and(|link| job.positions.iter().any(|at| link.is_writing_at(*at)))
        };
        let of_cell = || self.holders.iter().map(|it| it.peer).filter(|_| job.is_write).find(writes_there);
        let pin = job.positions.iter().find_map(|at| sides.of(*at)).or_else(of_cell);
        let is_usable = |peer: &PeerIndex| *peer == server || self.is_fit(*peer, peers);
        let pin = pin.filter(is_usable);
        let is_quick = |peer| self.cost(job, peer, peers, now) <= MARGIN;
        if !(job.is_write && sides.has_steered_writes()) && is_quick(pin.unwrap_or(server)) {
            return way_to(pin.unwrap_or(server));
        }
        let pin = pin.or_else(|| sides.of_causes(job).min().filter(is_usable));
        let present = pin.unwrap_or(server);
        let cost = self.cost(job, present, peers, now);
        if cost <= MARGIN {
            return way_to(present);
        }
        self.holders.iter().filter(|it| it.is_home && it.is_active).for_each(|home| peers.want(home.peer, now));
        match self.best(job, peers, now).filter(|(best, _)| *best != present) {
            Some((best, _)) if pin.is_none() => way_to(best),
            // A busy key always has a request under way, and would never leave a slow home.
            Some((_, best_cost)) if may_wait && best_cost + LATE < cost => {
                probe!("session: a busy key waits to leave its home");
                Way::Awaited(Failure::Behind)
            }
            _ => way_to(present),
        }
    }

    /// The home that is expected to answer first, and its cost.
    pub(super) fn best<W: Work>(
        &self,
        job: &Job<W>,
        peers: &Destinations<W>,
        now: Duration,
    ) -> Option<(PeerIndex, Duration)> {
        let homes = self.holders.iter().map(|holder| holder.peer);
        let homes =
            homes.filter(|peer| (self.server == Some(*peer) && peers.is_linked(*peer)) || self.is_fit(*peer, peers));
        homes.map(|peer| (peer, self.cost(job, peer, peers, now))).min_by_key(|(_, cost)| *cost)
    }

    fn is_fit<W>(&self, peer: PeerIndex, peers: &Destinations<W>) -> bool {
        self.may_ask(peer, peers) && peers.standing(peer) <= Standing::Slow && peers[peer].silence.is_none()
    }

    /// When a linked home is expected to answer, and more for one that is not the server. It must first get what others have just shown.
    #[inline]
    fn cost<W: Work>(&self, job: &Job<W>, peer: PeerIndex, peers: &Destinations<W>, now: Duration) -> Duration {
        let link = peers[peer].link.as_ref().expect("only a linked home is weighed");
        let positions = job.positions.iter().filter(|_| self.floors.has_others_than(link.facts.id));
        let shown_at = positions.filter_map(|at| {
            let place = if job.is_write && job.work.enqueues() { Place::tag_of(*at) } else { Place::at(*at) };
            self.floors.last_from_others(place.within(self.stretch), link.facts.id)
        });
        let copy_wait = shown_at.max().map_or(Duration::ZERO, |at| (at + COPY_TIME).saturating_sub(now));
        let expected = link.pace.expected(job.is_write, now).max(link.facts.round_trip);
        copy_wait + if self.server == Some(peer) { expected } else { expected * 2 + MARGIN }
    }
}
