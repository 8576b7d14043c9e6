//! A request for keys that this cell holds runs where what was shown of those keys is, whichever replica serves their range.
//!
//! | the range's server | the request's keys | it runs |
//! | --- | --- | --- |
//! | another home, since this one lags | lack nothing here | here, and the keys are *kept* |
//! | this cell | lack what no fetch has brought in time | at the home that showed it, its *standby* |
//!
//! What a kept key has shown is owed only once a request for it has to leave, so the server's debt stays short.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::time::Duration;

use cellmesh_crdt::Position;

use super::peers::{Destinations, HERE, PeerIndex};
use super::route::Own;
use super::routes::{Routes, around};
use super::standing::Standing;
use crate::{Goal, Job, Work};

/// The most keys that one route keeps.
const KEPT_MAX: usize = 16_384;
/// A debt crosses whole with each need. So with this many stretches, the kept keys are owed as their whole range.
const STRETCHES_OWED_MAX: usize = 64;

impl Routes {
    /// Whether a home that still forwards the ranges of a job's keys needs no link for those.
    #[cold]
    pub(super) fn can_stay<W: Work>(
        &self,
        job: &Job<W>,
        server: PeerIndex,
        peers: &Destinations<W>,
        now: Duration,
    ) -> bool {
        let is_bound_elsewhere = matches!(&job.goal, Goal::RunAt(cell) if *cell != peers[HERE].name);
        let needs_no_link = |position: &Position| {
            let (route, key) = (&self.list[self.at(*position)], around(*position));
            let may_be_kept = || {
                let may_fetch = || job.work.is_strict() || !(self.is_current)(&key, now);
                route.kept.len() < KEPT_MAX && !(job.work.follows_causes() && may_fetch())
            };
            let is_able = route.own == Own::Serves && route.words.get(&HERE) != Some(&false);
            is_able && route.lags_since.is_some() && (route.kept.contains(position) || may_be_kept()) && {
                let known = (self.own_knowledge)(&key);
                known.covers_all(&peers.seen(server, &key).0) && known.covers_all(&route.debt.owed().within(&key))
            }
        };
        names_its_keys(job)
            && job.work.decided_at().is_none()
            && !is_bound_elsewhere
            && job.positions.iter().all(needs_no_link)
    }

    /// Owes what the kept keys have shown, as far as this job could show them at another replica.
    #[cold]
    pub(super) fn owe_kept<W: Work>(&mut self, index: usize, job: &Job<W>, peers: &mut Destinations<W>, now: Duration) {
        let route = &mut self.list[index];
        let met = match job.work.is_walk() {
            true => vec![route.stretch],
            false => job.places().iter().map(|place| place.stretch).collect(),
        };
        let keys = met.iter().flat_map(|stretch| route.kept.range(stretch.positions()));
        let keys = Vec::from_iter(keys.copied().take(STRETCHES_OWED_MAX));
        if !keys.is_empty() && keys.len() + route.debt.owed().stretch_count() >= STRETCHES_OWED_MAX {
            route.owe_all_kept(peers, now);
            return self.check(index, peers, now);
        }
        for position in keys {
            self.list[index].kept.remove(&position);
            self.owe(index, (HERE, false), &around(position), peers, now);
        }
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
            (!(self.own_knowledge)(&key).covers_all(&route.debt.owed().within(&key))).then_some(peer)
        };
        // Stock would come from that cell's share.
        let may_leave = names_its_keys(job) && job.work.decided_at().is_none() && !job.work.is_slow_to_start();
        let peer = standby_at(job.positions.first().filter(|_| may_leave && job.goal == Goal::Run)?)?;
        let is_sound = peers.standing(peer) == Standing::Sound && peers[peer].silence.is_none();
        (is_sound && job.positions[1..].iter().all(|position| standby_at(position) == Some(peer))).then_some(peer)
    }
}

/// Whether the job uses the keys at its positions, and no others.
pub(super) fn names_its_keys<W: Work>(job: &Job<W>) -> bool {
    !job.work.is_walk() && job.work.further_reach().is_none()
}

/// For each key of a lagging range, where a session has requests under way, and how many.
#[derive(Default)]
pub(super) struct Sides(BTreeMap<Position, (PeerIndex, usize)>);

impl Sides {
    /// Whether the job could overtake one of those if it went to this replica.
    #[inline]
    pub fn could_overtake<W: Work>(&self, job: &Job<W>, peer: PeerIndex) -> bool {
        let is_elsewhere = |position| self.0.get(position).is_some_and(|(side, _)| *side != peer);
        !self.0.is_empty()
            && if names_its_keys(job) {
                job.positions.iter().any(is_elsewhere)
            } else {
                self.0.keys().any(is_elsewhere)
            }
    }

    pub fn add(&mut self, positions: &[Position], peer: PeerIndex) {
        positions.iter().for_each(|position| self.0.entry(*position).or_insert((peer, 0)).1 += 1);
    }

    pub fn remove(&mut self, positions: &[Position]) {
        for position in positions {
            match self.0.entry(*position) {
                Entry::Occupied(mut entry) if entry.get().1 > 1 => entry.get_mut().1 -= 1,
                Entry::Occupied(entry) => _ = entry.remove(),
                Entry::Vacant(_) => {}
            }
        }
    }
}
