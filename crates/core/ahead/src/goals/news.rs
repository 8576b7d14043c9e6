//! What a cell has to pass on, gathered once for all its links.
//!
//! Each peer hears of all sources but its own. Walking them for each peer would cost the square of the links.

use std::cell::OnceCell;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};

use super::backlog::Slow;
use super::dating::Dating;
use super::doubts::{Doubts, Kind};
use super::ledger::{Report, Told, Via};
use super::offers::Bearing;
use super::{Goal, Reach, Source};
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
    pub dating: Dating<'a>,
    of_unknown_age: OnceCell<Knowledge>,
}

impl<'a> News<'a> {
    pub fn gather(reach: &'a Reach, is_urgent: bool, now: Duration) -> Self {
        let those = |is_one: &dyn Fn(&Source) -> bool| -> Sources<'a> {
            reach.sources.iter().filter(|(_, source)| is_one(source)).map(|(link, source)| (*link, source)).collect()
        };
        let has_goal = |source: &Source| source.goal().is_some_and(|goal| !goal.is_empty());
        Self {
            uplinks: those(&|it| it.is_uplink && has_goal(it)),
            offering: those(&|it| !it.is_uplink && has_goal(it)),
            sums: OnceCell::new(),
            slow: those(&|it| has_goal(it) && !it.slow().is_empty()),
            straying: those(&|it| !it.stray.is_empty()),
            parking: those(&|it| it.all_parked().next().is_some()),
            awaiting: those(&|it| it.is_working() && !it.awaited.is_empty()),
            dating: Dating::new(&reach.timeline.dated, &reach.config, now),
            of_unknown_age: OnceCell::new(),
            doubting: those(&|it| it.is_working() && !it.lateness.is_empty()),
            reach,
            is_urgent,
            now,
        }
    }

    /// Whether a link's peer hears of what another link brings.
    fn feeds(&self, from: Via, link: u64) -> bool {
        let bearing = |link| self.reach.sources.get(&link).map_or(Bearing::ToCore(Spans::new()), Source::bearing);
        from.link != link && (!from.is_uplink || bearing(from.link).feeds(&bearing(link)))
    }

    /// Those of the sources that a link's peer hears of.
    fn behind(&self, sources: &[(u64, &'a Source)], link: u64) -> impl Iterator<Item = &'a Source> {
        sources.iter().map(|(_, source)| *source).filter(move |source| self.feeds(source.via(), link))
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
    pub fn slow(&self, link: u64, within: &Spans) -> Slow {
        Slow::gather(self.behind(&self.slow, link).map(|source| (&source.backlog, &source.slow_behind)), within)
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

    /// The doubts that a link's peer is to hear of, and what it has been told then.
    pub fn doubts_for(&self, to: &Neighbor, spans: &Spans, told: &Told) -> (Vec<Report>, Told) {
        let (mut own, reach) = (Doubts::default(), self.reach);
        if !spans.is_empty() {
            own.join(&reach.common_doubts, spans);
            self.behind(&self.doubting, to.id).for_each(|source| own.join(&source.lateness, spans));
            // A link may carry bytes one way only.
            if let Some(faltering) = reach.sources.get(&to.id).filter(|source| source.is_faltering(self.now)) {
                own.raise(Kind::Unsettled, &(&faltering.synced & spans), self.now + reach.config.word_life());
            }
        }
        reach.ledger.reports((to.link.source().0, told), spans, own, |from| self.feeds(from, to.id))
    }
}
