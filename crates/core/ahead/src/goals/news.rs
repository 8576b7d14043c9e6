//! What a cell has to pass on, gathered once for all its links.
//!
//! Each peer hears of all sources but its own. Walking them for each peer would cost the square of the links.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};

use super::doubts::{Doubts, Kind};
use super::offers::Bearing;
use super::{Goal, HOPS_MAX, Reach, Source};
use crate::Neighbor;

/// Some sources, each with its link.
type Sources<'a> = Vec<(u64, &'a Source)>;

pub(super) struct News<'a> {
    pub reach: &'a Reach,
    /// Whether peers should hear of it before their next announcement is due.
    pub is_urgent: bool,
    now: Duration,
    /// The sources that have a goal: links to the core, which are few and not passed on to all, and the others.
    uplinks: Sources<'a>,
    offering: Sources<'a>,
    /// For each place in `offering`, and for its end: the goals before it, and those from it on.
    sums: OnceCell<[Vec<Goal>; 2]>,
    slow: Sources<'a>,
    straying: Sources<'a>,
    parking: Sources<'a>,
    awaiting: Sources<'a>,
    doubting: Sources<'a>,
    /// By peer, those whose links are sound. It is empty while there is no doubt.
    direct: BTreeMap<u64, (u64, &'a Source)>,
    of_unknown_age: OnceCell<Knowledge>,
}

impl<'a> News<'a> {
    pub fn gather(reach: &'a Reach, is_urgent: bool, now: Duration) -> Self {
        let those = |is_one: &dyn Fn(&Source) -> bool| -> Sources<'a> {
            reach.sources.iter().filter(|(_, source)| is_one(source)).map(|(link, source)| (*link, source)).collect()
        };
        let has_goal = |source: &Source| source.goal().is_some_and(|goal| !goal.is_empty());
        let doubting = those(&|it| it.is_working() && !it.all_doubts().into_iter().all(Doubts::is_empty));
        let direct = those(&|it| !doubting.is_empty() && it.is_working() && !it.is_faltering(now));
        Self {
            uplinks: those(&|it| it.is_uplink && has_goal(it)),
            offering: those(&|it| !it.is_uplink && has_goal(it)),
            sums: OnceCell::new(),
            slow: those(&|it| has_goal(it) && !it.slow().is_empty()),
            straying: those(&|it| !it.stray.is_empty()),
            parking: those(&|it| it.all_parked().next().is_some()),
            awaiting: those(&|it| it.is_working() && !it.awaited.is_empty()),
            direct: direct.into_iter().map(|(link, source)| (source.peer, (link, source))).collect(),
            of_unknown_age: OnceCell::new(),
            doubting,
            reach,
            is_urgent,
            now,
        }
    }

    /// Those of the sources that a link's peer hears of.
    fn behind(&self, sources: &[(u64, &'a Source)], link: u64) -> impl Iterator<Item = &'a Source> {
        let feeds = move |from: &Source| {
            let to = || self.reach.sources.get(&link).map_or(Bearing::Other, Source::bearing);
            !from.is_uplink || from.bearing().feeds(&to())
        };
        sources.iter().filter(move |(id, source)| *id != link && feeds(source)).map(|(_, source)| *source)
    }

    /// The sources with parked goals that a link's peer hears of.
    pub fn parking(&self, link: u64) -> impl Iterator<Item = &'a Source> {
        self.behind(&self.parking, link)
    }

    /// Where this cell waits for another link's word before it speaks on this one.
    pub fn awaited(&self, link: u64) -> Spans {
        self.behind(&self.awaiting, link).flat_map(|it| without(&it.awaited, &it.overdue(self.now))).collect()
    }

    /// Where the goals that a link's peer hears of wait for a slow link.
    pub fn slow(&self, link: u64) -> Spans {
        self.behind(&self.slow, link).flat_map(Source::slow).collect()
    }

    pub fn of_unknown_age(&self) -> &Knowledge {
        self.of_unknown_age.get_or_init(|| self.reach.timeline.of_unknown_age())
    }

    /// Two goals that amount to those of `offering`, but for this link's own.
    fn all_but(&self, link: u64) -> [&Goal; 2] {
        let [before, from] = self.sums.get_or_init(|| {
            let sums = |goals: &mut dyn Iterator<Item = &Goal>| {
                let mut sums = vec![Goal::default()];
                goals.for_each(|goal| sums.push(sums[sums.len() - 1].with(goal)));
                sums
            };
            let goals = || self.offering.iter().map(|(_, source)| &source.goal);
            [sums(&mut goals()), sums(&mut goals().rev()).into_iter().rev().collect()]
        });
        match self.offering.binary_search_by_key(&link, |(id, _)| *id) {
            Ok(place) => [&before[place], &from[place + 1]],
            Err(_) => [&before[0], &from[0]],
        }
    }

    /// The goal for a link's peer over the `named` spans, given this cell's own part.
    pub fn goal_for(&self, to: &Neighbor, own: Knowledge, named: &Spans, confirmed: &Knowledge) -> Goal {
        let others = (!named.is_empty()).then(|| self.all_but(to.id)).into_iter().flatten();
        let heard = others.chain(self.behind(&self.uplinks, to.id).map(|source| &source.goal));
        // Every core cell is linked to the voters, so a stray needs no more than two links between them.
        let strays = self.behind(&self.straying, to.id).filter(|_| to.link.is_in_core());
        let strays = strays.map(|source| (&source.goal, &source.stray, if source.is_holder { usize::MAX } else { 2 }));
        Goal::gather(own, heard.map(|goal| (goal, named, usize::MAX)).chain(strays), confirmed)
    }

    /// The doubts that a link's peer is to hear of.
    pub fn doubts_for(&self, to: &Neighbor, spans: &Spans) -> Doubts {
        if spans.is_empty() {
            return Doubts::default();
        }
        let (mut own, failing) = (self.reach.severed_doubts.clone(), &self.reach.failing.0);
        // A link may carry bytes one way only.
        let faltering = self.reach.sources.get(&to.id).filter(|source| source.is_faltering(self.now));
        let unsettled = faltering.map_or_else(|| failing.clone(), |source| &source.synced | failing);
        own.raise(Kind::Unsettled, &unsettled, Duration::ZERO);
        let spans_of = |way: &[u64], doubted: Spans| {
            // One that the peer would drop must not stand in for a nearer one.
            if way.len() >= HOPS_MAX || way.contains(&to.link.source().0) {
                return Spans::new();
            }
            // A cell further back on the way may speak to this one itself. Its word is then passed on, and not the echo of that.
            let further_back = way[..way.len().saturating_sub(1)].iter();
            let direct = Vec::from_iter(further_back.filter_map(|peer| self.direct.get(peer).copied()));
            self.behind(&direct, to.id).fold(doubted, |rest, source| without(&rest, &source.spoken))
        };
        let heard = self.behind(&self.doubting, to.id).flat_map(Source::all_doubts).flat_map(Doubts::iter);
        Doubts::worst(Vec::from_iter(heard).into_iter().chain(own.iter()), spans, spans_of)
    }
}
