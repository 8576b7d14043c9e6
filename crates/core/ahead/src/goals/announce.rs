//! The goal that a cell tells one peer.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};

use super::backlog::Slow;
use super::dating::ExactDots;
use super::doubts::{DoubtsOutline, Kind};
use super::ledger::{Report, Told};
use super::news::News;
use super::own::Own;
use super::source::Source;
use super::{Announcement, Goal, Next, Reach};
use crate::knowledge::{Packed, have_same_outline};
use crate::share::Share;
use crate::{Config, Neighbor};

#[derive(Default)]
pub(super) struct Announcer {
    /// What the link syncs now.
    link_shares: Spans,
    /// What it synced at the last announcement, and the part that this spoke for.
    shared: Spans,
    spans: Spans,
    /// All the writes of the last one, and its parts.
    pub told: Knowledge,
    goal: Goal,
    slow: Slow,
    parked: Vec<(Duration, Packed)>,
    doubts: Told,
    doubted: DoubtsOutline,
    /// How many of the cell's losses the peer has been told of, and over which spans.
    losses: (u64, Spans),
    /// The same for its stragglers, and those that it has been told of lately.
    stragglers: (u64, Knowledge),
    pub told_at: Duration,
    next: Next,
    /// When the peer was last told again what is due.
    retold_at: Duration,
    pub share: Share<10>,
}

impl Announcer {
    /// Call it at the start of each turn.
    pub fn follow(&mut self, to: &Neighbor) {
        self.link_shares = to.link.shared();
    }

    /// Whether the link syncs other spans than the last announcement spoke for.
    pub fn is_outdated(&self) -> bool {
        self.link_shares != self.shared
    }

    pub fn shares_all_of(&self, synced: &Spans) -> bool {
        self.link_shares == *synced
    }

    /// Whether the peer goes by this cell's clock alone.
    pub fn is_idle(&self) -> bool {
        self.next == Next::WithNews && !self.is_outdated()
    }

    /// Whether the peer has been told of no write, and of all the link's spans.
    pub fn is_quiet(&self) -> bool {
        self.told.is_empty() && !self.is_outdated()
    }

    /// The writes of this cell's own that the peer is to hear of. `cleared` are the spans whose doubt ends.
    fn own_writes(&self, [spans, cleared]: [&Spans; 2], own: &Own, confirmed: &Knowledge) -> Knowledge {
        // A write stays in the goal when it arrives here. And nothing says how old the writes in a new span are, or
        // those that came before the word which a doubt waited for.
        let (latest, of_any_age) = (own.latest(), &without(spans, &self.spans) | &(cleared & spans));
        let parts = [self.told.over(spans.iter()), own.waiting().over(spans.iter()), latest.over(of_any_age.iter())];
        Knowledge::joined(&parts.map(|writes| writes.lacked_by(confirmed))).meet(&latest)
    }

    /// The spans in which the peer hears of writes: those that the link syncs, and a field cell's that no other has taken over.
    fn named(&self, to: &Neighbor, spans: &Spans, own: &Own, reach: &Reach) -> Spans {
        let mut named = spans.clone();
        if to.link.is_uplink() {
            let homes = reach.sources.iter().filter(|(id, source)| **id != to.id && source.is_working());
            let taken_over = homes.flat_map(|(_, source)| &source.spoken & &source.synced).collect();
            named.extend(without(&without(&(&self.told.spans() & &own.accepted), &taken_over), &reach.paused));
        }
        named
    }

    /// The parked goals, but for the writes in `covered`. They are added to its second part.
    fn parked(to: &Neighbor, named: &Spans, covered: &mut [Knowledge; 2], news: &News) -> Vec<(Duration, Packed)> {
        let (reach, others) = (news.reach, || news.parking(to.id));
        let heard = others().flat_map(Source::all_parked).map(|parked| (parked, named));
        // A core cell may have dropped a span and been given it again since its goal was parked.
        let own_source = reach.sources.get(&to.id).filter(|_| to.link.is_in_core());
        let its_own = own_source.into_iter().flat_map(|source| &source.parked).map(|parked| (parked, named));
        // The home that a field cell has turned to may restart, or be new, before it has any of those writes.
        let left = others().filter(|source| source.is_holder).flat_map(|source| &source.parked);
        let left = left.filter_map(|parked| Some((parked, &own_source?.expected.held)));
        let mut by_end = BTreeMap::<Duration, Knowledge>::new();
        for ((until, writes), spans) in heard.chain(its_own).chain(left) {
            by_end.entry(*until).or_default().join(&writes.over(spans.iter()));
        }
        let news = by_end.into_iter().rev().filter_map(|(until, writes)| {
            let writes = covered.iter().fold(writes, |writes, covered| writes.lacked_by(covered));
            covered[1].join(&writes);
            (!writes.is_empty()).then_some((until, Packed(writes)))
        });
        news.collect()
    }

    /// The losses that the peer cannot tell from its goals.
    fn losses(&self, to: &Neighbor, spans: &Spans, confirmed: &Knowledge, reach: &Reach) -> Vec<(Duration, Packed)> {
        let losses = reach.losses.news((self.losses.0, &self.losses.1), spans);
        let losses = losses.filter(|(gap, _)| !gap.is_from_core || !to.link.is_uplink());
        let untold = losses.map(|(gap, writes)| (gap.until, Packed(writes.lacked_by(&self.told).lacked_by(confirmed))));
        untold.filter(|(_, writes)| !writes.0.is_empty()).collect()
    }

    /// The least time between two announcements of a cell that is short of processor time.
    fn pause_under_strain(&self, to: &Neighbor, config: &Config) -> Duration {
        let is_awaited = self.spans != self.shared || !self.doubted.0[Kind::Unheard as usize].is_empty();
        match self.next {
            _ if self.is_outdated() => Duration::ZERO,
            // Links take turns, so that no turn is long.
            Next::InARound => config.round() - config.tick() * (to.id as u32 % 4),
            _ if is_awaited => Duration::ZERO,
            // The turn after that still comes before the last word is late.
            _ => config.lag() - config.tick() * 3 / 2,
        }
    }

    /// The next announcement, if one is due. A link that keeps up gets none, since this cell's clock says the same.
    pub fn update(&mut self, to: &Neighbor, own: &Own, news: &News, now: Duration) -> Option<Announcement> {
        let (reach, config) = (news.reach, &news.reach.config);
        let (is_time, went_on) = (now >= self.told_at + 2 * config.tick(), self.next != Next::WithNews);
        let is_strained = now < own.strained_until;
        let is_paused = is_strained && now < self.told_at + self.pause_under_strain(to, config);
        // Only a peer that waits for the next can tell that it is held back. Between core cells that would add up.
        let may_speak = to.link.is_in_core() || self.share.has_room(now) || now >= self.told_at + config.round();
        if went_on && (is_paused || !may_speak || (!is_time && !news.is_urgent)) {
            return None;
        }
        let (shared, confirmed) = (self.link_shares.clone(), to.link.confirmed());
        // A cell cannot speak for a span that it has yet to hear of on another link.
        let spans = without(&shared, &without(&news.awaited(to.id), &self.spans));
        let ((doubts, doubts_told), named) =
            (news.doubts_for(to, &spans, &self.doubts), self.named(to, &spans, own, reach));
        let doubted = Report::worst(&doubts).outline(now);
        let cleared = without(&self.doubted.0[Kind::Late as usize], &doubted.0[Kind::Late as usize]);
        let goal = news.goal_for(to, self.own_writes([&named, &cleared], own, &confirmed), &named, &confirmed);
        let mut covered = [confirmed, goal.all()];
        let parked = Self::parked(to, &named, &mut covered, news);
        let [confirmed, told] = covered;
        let slow = if told.is_empty() { Slow::default() } else { news.slow(to.id, &spans) };
        let losses = self.losses(to, &spans, &confirmed, reach);

        let mut stragglers = Knowledge::default();
        if self.stragglers.0 != reach.stragglers.count || spans != self.spans {
            stragglers =
                reach.stragglers.untold(&spans, &self.stragglers.1, !to.link.is_uplink() || reach.holdings.relays);
        }

        // While this cell depends on the peer's announcements, its own go on: the network confirms them, so a link that works
        // is never silent.
        let depends = |source: &Source| !source.goal.is_empty() || !source.unspoken.is_empty();
        let goes_on = !told.is_empty()
            || doubts.iter().any(Report::is_open)
            || spans != shared
            || reach.sources.get(&to.id).is_some_and(depends);
        // A peer must hear at once of a cell that has come or gone, but not of each write.
        let is_news = || {
            (&shared, &spans, parked.len()) != (&self.shared, &self.spans, self.parked.len())
                || !losses.is_empty()
                || !stragglers.is_empty()
                || slow != self.slow
                || doubted != self.doubted
                || !doubts.iter().all(Report::is_open)
                || !goal.has_outline_of(&self.goal)
                || !parked.iter().zip(&self.parked).all(|((_, new), (_, old))| have_same_outline(&new.0, &old.0))
        };
        if !((goes_on || went_on) && is_time) && !is_news() {
            (self.losses.0, self.stragglers.0) = (reach.losses.count, reach.stragglers.count);
            return None;
        }
        let all = Knowledge::joined(losses.iter().map(|(_, writes)| &writes.0).chain([&told]));
        let (is_in_core, timeline) = (to.link.is_in_core(), &reach.timeline);
        let exact = match () {
            () if is_in_core => ExactDots::IN_CORE,
            () if to.link.is_uplink() && !without(&spans, &self.spans).is_empty() => ExactDots::FIRST_WORD,
            () => ExactDots::NONE,
        };
        let mut dates = news.dating.dates(&all, [&confirmed, &self.told], exact);
        dates.extend(news.dating.dates(&stragglers, [&self.stragglers.1, &timeline.dated.due], exact));
        self.stragglers =
            (reach.stragglers.count, Knowledge::joined([&self.stragglers.1.over(spans.iter()), &stragglers]));
        // A new home passes on what it has been filled with, and a peer may have forgotten an age that this cell has not.
        let new_spans = if is_in_core { without(&spans, &self.spans) } else { Spans::new() };
        let (mut due, unknown) = (timeline.dated.due.over(new_spans.iter()), news.of_unknown_age());
        let undated = Knowledge::joined([&unknown.meet(&all), &unknown.over(new_spans.iter())]);
        let undated = Packed(undated.lacked_by(&timeline.dated.due));
        due.join(&stragglers.meet(&timeline.dated.due));
        if now >= self.retold_at + config.round() {
            due.join(&told.meet(&timeline.dated.due));
            self.retold_at = now;
        }
        dates.extend((!due.is_empty()).then_some((Duration::ZERO, Packed(due))));
        self.losses = (reach.losses.count, spans.clone());
        (self.shared, self.spans, self.told, self.doubts) = (shared, spans, told, doubts_told);
        let may_pause = is_strained && to.link.is_to_holder() && !doubted.0[Kind::Late as usize].is_empty();
        let next = if may_pause {
            Next::InARound
        } else if goes_on {
            Next::InTwoTicks
        } else {
            Next::WithNews
        };
        (self.goal, self.parked, self.next, self.told_at) = (goal.clone(), parked.clone(), next, now);
        (self.slow, self.doubted) = (slow, doubted);
        Some(Announcement {
            at: now,
            spans: self.spans.iter().cloned().collect(),
            goal,
            slow: self.slow.clone(),
            parked,
            doubts,
            losses,
            stragglers: Packed(stragglers),
            dates,
            undated,
            next,
        })
    }
}
