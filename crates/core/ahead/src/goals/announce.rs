//! The goal that a cell tells one peer.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, RING, Spans, without};
use cellmesh_replica::Replica;

use super::doubts::Doubts;
use super::losses::Loss;
use super::source::Source;
use super::{Announcement, Goal, Reach};
use crate::knowledge::{Outline, Packed, outline};
use crate::share::Share;
use crate::{Config, Neighbor};

/// Beyond this, knowledge is cut up by keys that were merged ahead of a backlog.
pub(super) const STRETCHES_MAX: usize = 1024;

/// This cell's own knowledge over the last few seconds.
#[derive(Default)]
pub(crate) struct Own {
    /// Each change, from the last that is old enough to be announced.
    samples: VecDeque<(Duration, Arc<Knowledge>)>,
    /// The published knowledge and the replica's spans at the last look.
    published: Arc<Knowledge>,
    accepted: Spans,
    /// What the timeline has of it, and since when.
    dated: Option<(Duration, Arc<Knowledge>)>,
    /// Since when it has grown without a pause, as far as its looks have shown, and when the last was.
    growing_since: Duration,
    looked_at: Duration,
    /// When the next look was due, if it comes late.
    held_up_since: Option<Duration>,
}

impl Own {
    /// Whether goals are too dear to be worked out between ticks.
    pub fn is_cut_up(&self) -> bool {
        self.published.stretch_count() > STRETCHES_MAX
    }

    /// What the replica had published at the last look.
    pub fn published(&self) -> Arc<Knowledge> {
        self.published.clone()
    }

    /// Notes that a turn was due at this time. If it has come late, what is new may be that old.
    pub fn note_turn(&mut self, due_at: Duration, config: &Config, now: Duration) {
        if now >= due_at + 2 * config.tick() {
            self.held_up_since.get_or_insert(due_at);
        }
    }

    /// Takes a look.
    pub fn sample(&mut self, replica: &Replica, in_reach: &Knowledge, config: &Config, now: Duration) {
        let since = self.held_up_since.unwrap_or(now);
        (self.published, self.accepted) = (replica.published().knowledge, replica.accepted());
        // The end of the log has all that this cell has confirmed to anybody. But a disk that has failed will never send it.
        let mut known = if replica.health().is_ok() { replica.latest(&RING).0 } else { (*self.published).clone() };
        if self.is_cut_up() {
            // Those keys' writes are in a peer's goal, which is passed on.
            known = known.beyond(in_reach);
        }
        if self.samples.back().is_none_or(|(_, last)| **last != known) {
            if !self.is_growing(config, self.looked_at) {
                self.growing_since = now;
            }
            self.samples.push_back((since.max(self.looked_at), known.into()));
        }
        self.looked_at = now;
        while self.samples.get(1).is_some_and(|(at, _)| *at + config.lag() <= now) {
            self.samples.pop_front();
        }
    }

    fn latest(&self) -> Arc<Knowledge> {
        self.samples.back().map(|(_, known)| known.clone()).unwrap_or_default()
    }

    /// Adds it to the timeline, every other tick. What is written in the dark is in reach of nobody.
    pub fn date(&mut self, reach: &mut Reach, neighbors: &[Neighbor], now: Duration) {
        let (config, (at, dated)) = (reach.config, self.dated.clone().unwrap_or_default());
        let due_at = self.held_up_since.take().unwrap_or(now) + config.due();
        if !neighbors.is_empty() && (self.dated.is_none() || now >= at + 2 * config.tick()) {
            let new = self.latest().lacked_by(&dated);
            reach.timeline.dated.add(due_at, &new, &config);
            reach.date_late_arrivals(&new, neighbors, now);
            self.dated = Some((now, self.latest()));
        }
    }

    fn has_changed(&self, spans: &Spans) -> bool {
        let ends = self.samples.front().zip(self.samples.back());
        ends.is_some_and(|((_, first), (_, last))| first.gains(last).any(|(span, ..)| spans.overlaps(&span)))
    }

    fn is_growing(&self, config: &Config, now: Duration) -> bool {
        self.samples.back().is_some_and(|(at, _)| now < *at + 3 * config.tick())
    }

    /// Whether writes have not paused for as long as it takes a peer that lacks some to be told.
    pub fn is_steady(&self, config: &Config, now: Duration) -> bool {
        self.is_growing(config, now)
            && self.samples.back().is_some_and(|(at, _)| *at >= self.growing_since + config.lag())
    }

    /// Whether the link has been silent for longer than it takes to acknowledge some of it.
    pub fn is_unanswered(&self, to: &Neighbor, config: &Config, now: Duration) -> bool {
        let patience = 2 * config.tick() + to.path.round_trip;
        let sent = self.samples.iter().rfind(|(at, _)| to.silence >= patience && *at + patience <= now);
        sent.is_some_and(|(_, known)| !to.link.confirmed().covers_all(&known.over(to.link.shared().iter())))
    }

    /// Whether all of it is old enough to have been announced and dated.
    pub fn is_settled(&self, published: &Arc<Knowledge>) -> bool {
        let is_dated = self.dated.as_ref().is_none_or(|(_, dated)| *dated == self.latest());
        is_dated && self.samples.len() == 1 && Arc::ptr_eq(&self.published, published)
    }
}

#[derive(Default)]
pub(crate) struct Announcer {
    /// What the link synced at the last announcement, and the part that this spoke for.
    shared: Spans,
    spans: Spans,
    /// All the writes of the last goal, its outline, and its doubts.
    pub told: Knowledge,
    outline: Vec<Outline>,
    doubts: Doubts,
    /// How many of the cell's losses the peer has been told of, and over which spans.
    losses: (u64, Spans),
    told_at: Duration,
    /// Whether it said that another would follow.
    goes_on: bool,
    /// When the peer was last told again what is due.
    retold_at: Duration,
    pub share: Share<10>,
}

impl Announcer {
    /// Whether the link syncs other spans than the last announcement spoke for.
    pub fn is_outdated(&self, to: &Neighbor) -> bool {
        to.link.shared() != self.shared
    }

    pub fn is_idle(&self, to: &Neighbor) -> bool {
        !self.goes_on && !self.is_outdated(to)
    }

    /// The writes of this cell's own that the peer is to hear of. `cleared` are the spans whose doubt ends.
    fn own_writes(&self, [spans, cleared]: [&Spans; 2], own: &Own, confirmed: &Knowledge) -> Knowledge {
        let unconfirmed = own.latest().over(spans.iter()).lacked_by(confirmed);
        // A write stays in the goal when it arrives here. And nothing says how old the writes in a new span are, or
        // those that came before the word which a doubt waited for.
        let of_any_age = &without(spans, &self.spans) | cleared;
        let mut writes = Knowledge::joined([&unconfirmed.meet(&self.told), &unconfirmed.over(of_any_age.iter())]);
        own.samples.front().into_iter().for_each(|(_, waiting)| writes.join(&unconfirmed.meet(waiting)));
        writes
    }

    /// The spans in which the peer hears of writes: those that the link syncs, and a field cell's that no other has taken over.
    fn named(&self, to: &Neighbor, spans: &Spans, own: &Own, reach: &Reach) -> Spans {
        let mut named = spans.clone();
        if to.link.is_uplink() {
            let homes = reach.sources.iter().filter(|(id, source)| **id != to.id && source.is_working());
            let taken_over = homes.flat_map(|(_, source)| &source.spoken & &source.synced).collect();
            named.extend(without(&(&self.told.spans() & &own.accepted), &taken_over));
        }
        named
    }

    fn goal(
        &self,
        to: &Neighbor,
        [named, cleared]: [&Spans; 2],
        own: &Own,
        confirmed: &Knowledge,
        reach: &Reach,
    ) -> Goal {
        let others = || reach.behind(Some(to.id)).map(|(_, source)| source);
        let heard = others().filter_map(Source::goal).map(|goal| (goal, named, usize::MAX));
        // Every core cell is linked to the voters, so a stray needs no more than two links between them.
        let strays = others().filter(|source| to.link.is_in_core() && !source.stray.is_empty());
        let strays = strays.map(|source| (&source.goal, &source.stray, if source.is_holder { usize::MAX } else { 2 }));
        Goal::gather(self.own_writes([named, cleared], own, confirmed), heard.chain(strays), confirmed)
    }

    /// The parked goals, but for the writes in `covered`, to which they are added.
    fn parked(to: &Neighbor, named: &Spans, covered: &mut Knowledge, reach: &Reach) -> Vec<(Duration, Packed)> {
        let others = || reach.behind(Some(to.id)).map(|(_, source)| source);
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
            let writes = writes.lacked_by(covered);
            covered.join(&writes);
            (!writes.is_empty()).then_some((until, Packed(writes)))
        });
        news.collect()
    }

    /// The losses that the peer cannot tell from its goals.
    fn losses(&self, to: &Neighbor, spans: &Spans, confirmed: &Knowledge, reach: &Reach) -> Vec<Loss> {
        let losses = reach.losses.news((self.losses.0, &self.losses.1), spans);
        let losses = losses.filter(|loss| !loss.is_from_core || !to.link.is_uplink());
        let untold =
            |loss: Loss| Loss { writes: Packed(loss.writes.0.lacked_by(&self.told).lacked_by(confirmed)), ..loss };
        losses.map(untold).filter(|loss| !loss.is_empty()).collect()
    }

    /// The next announcement, if one is due.
    pub fn update(
        &mut self,
        to: &Neighbor,
        own: &Own,
        reach: &Reach,
        has_news: bool,
        now: Duration,
    ) -> Option<Announcement> {
        let (config, is_time) = (&reach.config, now >= self.told_at + 2 * reach.config.tick());
        if !self.share.has_room(now) || (self.goes_on && !is_time && !has_news) {
            return None;
        }
        let (shared, confirmed, others) = (to.link.shared(), to.link.confirmed(), || reach.working(Some(to.id)));
        // A cell cannot speak for a span that it has yet to hear of on another link.
        let awaited = others().flat_map(|it| without(&it.awaited, &it.overdue(now))).collect();
        let spans = without(&shared, &without(&awaited, &self.spans));
        let (doubts, named) = (reach.doubts_for(to, &spans, now), self.named(to, &spans, own, reach));
        let cleared = without(&self.doubts.words().spans(), &doubts.words().spans());
        let goal = self.goal(to, [&named, &cleared], own, &confirmed, reach);
        let mut told = goal.all();
        let parked = Self::parked(to, &named, &mut Knowledge::joined([&told, &confirmed]), reach);
        parked.iter().for_each(|(_, Packed(writes))| told.join(writes));
        let losses = self.losses(to, &spans, &confirmed, reach);

        // A peer must hear at once of a cell that has come or gone, but not of each write.
        let outline = Vec::from_iter(goal.outline().into_iter().chain(parked.iter().map(|(_, it)| outline(&it.0))));
        let is_news = (&shared, &spans, &outline) != (&self.shared, &self.spans, &self.outline)
            || doubts.outline() != self.doubts.outline()
            || !losses.is_empty();
        // While writes go on, so do announcements. A peer can then tell a cell that has no backlog from one that is held up.
        // They also go on while this cell depends on the peer's: its network confirms them, so a link that works is never silent.
        let depends = |source: &Source| !source.goal.all().is_empty() || !source.unspoken.is_empty();
        let goes_on = !told.is_empty()
            || !doubts.is_empty()
            || spans != shared
            || own.has_changed(&spans)
            || reach.sources.get(&to.id).is_some_and(depends);
        if !is_news && !((goes_on || self.goes_on) && is_time) {
            self.losses.0 = reach.losses.count;
            return None;
        }
        let (dated, timeline) = (Knowledge::joined([&self.told, &confirmed]), &reach.timeline);
        let all = Knowledge::joined(losses.iter().map(|loss| &loss.writes.0).chain([&told]));
        let mut dates = timeline.dated.dates(&all, dated, config, now);
        // A new home passes on what it has been filled with, and a peer may have forgotten an age that this cell has not.
        let new_spans = if to.link.is_in_core() { without(&spans, &self.spans) } else { Spans::new() };
        let (mut due, unknown) = (timeline.dated.due.over(new_spans.iter()), timeline.of_unknown_age());
        let undated = Knowledge::joined([&all.meet(&unknown), &unknown.over(new_spans.iter())]);
        let undated = Packed(undated.lacked_by(&timeline.dated.due));
        if now >= self.retold_at + config.round() {
            due.join(&told.meet(&timeline.dated.due));
            self.retold_at = now;
        }
        dates.extend((!due.is_empty()).then_some((Duration::ZERO, Packed(due))));
        self.losses = (reach.losses.count, spans.clone());
        (self.shared, self.spans, self.told, self.doubts) = (shared, spans, told, doubts.clone());
        (self.outline, self.goes_on, self.told_at) = (outline, goes_on, now);
        Some(Announcement {
            at: now,
            spans: self.spans.iter().cloned().collect(),
            goal,
            parked,
            doubts,
            losses,
            dates,
            undated,
            goes_on,
        })
    }
}
