//! A request for keys that this cell holds runs where what was shown of those keys is, whichever replica serves their range.
//!
//! | the range's server | the request's keys | it runs |
//! | --- | --- | --- |
//! | another home, since this one lags | lack nothing here | here |
//! | this cell | lack what no fetch has brought in time | at the home that showed it, its *standby* |

use std::time::Duration;

use cellmesh_crdt::Position;

use super::link::OWN_LINK;
use super::order::names_its_keys;
use super::peers::{Destinations, HERE, PeerIndex};
use super::place::Place;
use super::route::Own;
use super::routes::{Routes, around};
use super::standing::Standing;
use crate::{Goal, Job, Work};

impl Routes {
    /// Whether a home that still forwards the ranges of a job's keys needs no link for those.
    #[cold]
    pub(super) fn can_stay<W: Work>(&self, job: &Job<W>, peers: &Destinations<W>, now: Duration) -> bool {
        let is_bound_elsewhere = matches!(&job.goal, Goal::RunAt(cell) if *cell != peers[HERE].name);
        let follows_causes = job.work.follows_causes();
        let needs_no_link = |position: &Position| {
            let (route, key, place) = (&self.list[self.at(*position)], around(*position), Place::at(*position).stretch);
            let may_fetch = || follows_causes && (job.work.is_strict() || !(self.is_current)(&key, now));
            route.own == Own::Serves
                && route.words.get(&HERE) != Some(&false)
                && route.lags
                && (route.floors.has_any_from(place, OWN_LINK) || !may_fetch())
                && (self.own_knowledge)(&key).covers_all(&route.floors.shown(place))
        };
        names_its_keys(job)
            && job.work.decided_at().is_none()
            && !is_bound_elsewhere
            && job.positions.iter().all(needs_no_link)
    }

    /// The standby of a job of which every key lacks something here.
    #[cold]
    pub(super) fn standby_for<W: Work>(
        &self,
        job: &Job<W>,
        peers: &Destinations<W>,
        now: Duration,
    ) -> Option<PeerIndex> {
        let standby_at = |position: &Position| {
            let (route, key) = (&self.list[self.at(*position)], around(*position));
            let (peer, _) = route.standby.filter(|(peer, until)| now < *until && route.may_ask(*peer, peers))?;
            (!(self.own_knowledge)(&key).covers_all(&route.floors.shown(Place::at(*position).stretch))).then_some(peer)
        };
        // Stock would come from that cell's share.
        let may_leave = names_its_keys(job) && job.work.decided_at().is_none() && !job.work.is_slow_to_start();
        let peer = standby_at(job.positions.first().filter(|_| may_leave && job.goal == Goal::Run)?)?;
        let is_sound = peers.standing(peer) == Standing::Sound && peers[peer].silence.is_none();
        (is_sound && job.positions[1..].iter().all(|position| standby_at(position) == Some(peer))).then_some(peer)
    }
}
