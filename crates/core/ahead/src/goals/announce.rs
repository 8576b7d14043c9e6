//! The goal that a cell tells one peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, RING, Spans, without};
use cellmesh_replica::Replica;

use super::source::Source;
use super::{Announcement, Doubt, Goal, Reach, doubted, echoes};
use crate::knowledge::{Outline, Packed};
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
}

impl Own {
    /// Whether goals are too dear to be worked out between ticks.
    pub fn is_cut_up(&self) -> bool {
        self.published.stretch_count() > STRETCHES_MAX
    }

    /// Takes a look.
    pub fn sample(&mut self, replica: &Replica, in_reach: &Knowledge, config: &Config, now: Duration) {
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
            self.samples.push_back((now, known.into()));
        }
        self.looked_at = now;
        while self.samples.get(1).is_some_and(|(at, _)| *at + config.lag() <= now) {
            self.samples.pop_front();
        }
    }

    fn latest(&self) -> Arc<Knowledge> {
        self.samples.back().map(|(_, known)| known.clone()).unwrap_or_default()
    }

    /// Adds it to the timeline, every other tick.
    pub fn date(&mut self, reach: &mut Reach, now: Duration) {
        let (config, (at, dated)) = (reach.config, self.dated.clone().unwrap_or_default());
        if self.dated.is_none() || now >= at + 2 * config.tick() {
            // If writes were going on and this look comes late, they may be that much older.
            let late = if self.growing_since <= at { (now - at).min(config.patience()) } else { Duration::ZERO };
            let due_at = now + config.due() - late.saturating_sub(3 * config.tick());
            reach.timeline.add(due_at, &self.latest().lacked_by(&dated), &config);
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
    doubts: Goal,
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

    fn goal(
        &self,
        to: &Neighbor,
        [spans, cleared]: [&Spans; 2],
        own: &Own,
        confirmed: &Knowledge,
        reach: &Reach,
    ) -> Goal {
        let mut named = spans.clone();
        if to.link.is_uplink() {
            let homes = reach.sources.iter().filter(|(id, source)| **id != to.id && source.is_working());
            let taken_over = homes.flat_map(|(_, source)| &source.spoken & &source.synced).collect();
            named.extend(without(&(&self.told.spans() & &own.accepted), &taken_over));
        }
        let others = || reach.behind(Some(to.id)).map(|(_, source)| source);
        let heard = others().flat_map(Source::goals).map(|goal| (goal, &named, usize::MAX));
        // A core cell may have dropped a span and been given it again since its goal was parked.
        let own_source = reach.sources.get(&to.id).filter(|_| to.link.is_in_core());
        let parked =
            own_source.into_iter().flat_map(|source| &source.parked).map(|(_, goal)| (goal, spans, usize::MAX));
        // Every core cell is linked to the voters, so a stray needs no more than two links between them.
        let strays = others().filter(|source| to.link.is_in_core() && !source.stray.is_empty());
        let strays = strays.map(|source| (&source.goal, &source.stray, if source.is_holder { usize::MAX } else { 2 }));
        // The home that a field cell has turned to may restart, or be new, before it has any of those writes.
        let held = own_source.map(|source| source.expected.held.clone()).unwrap_or_default();
        let left = others().filter(|source| source.is_holder).flat_map(|source| &source.parked);
        let left = left.map(|(_, goal)| (goal, &held, usize::MAX));
        Goal::gather(
            self.own_writes([&named, cleared], own, confirmed),
            heard.chain(parked).chain(strays).chain(left),
            confirmed,
        )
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
        let awaited = others().filter(|it| !it.is_overdue(now)).flat_map(|it| it.awaited.clone()).collect();
        let spans = without(&shared, &without(&awaited, &self.spans));
        let lateness = reach.own_doubts(to.id, now).over(spans.iter());
        let is_to_neighbor = !to.link.is_uplink() && !to.link.is_in_core() && !to.link.is_to_holder();
        let heard = others().map(|it| if is_to_neighbor { echoes::for_neighbor(it, reach) } else { it.doubts.clone() });
        let heard = Vec::from_iter(heard);
        let doubts = Goal::gather(lateness, heard.iter().map(|it| (it, &spans, usize::MAX)), &Knowledge::default());
        let [was_doubted, is_doubted] = [&self.doubts, &doubts].map(|it| doubted(&it.all(), Doubt::Strict));
        let goal = self.goal(to, [&spans, &without(&was_doubted, &is_doubted)], own, &confirmed, reach);
        let told = goal.all();

        // A peer must hear at once of a cell that has come or gone, but not of each write.
        let is_news =
            (&shared, &spans) != (&self.shared, &self.spans) || goal.outline() != self.outline || doubts != self.doubts;
        // While writes go on, so do announcements. A peer can then tell a cell that has no backlog from one that is held up.
        // They also go on while this cell depends on the peer's: its network confirms them, so a link that works is never silent.
        let depends = |source: &Source| !source.goal.all().is_empty() || !source.unspoken.is_empty();
        let goes_on = !told.is_empty()
            || !doubts.0.is_empty()
            || spans != shared
            || own.has_changed(&spans)
            || reach.sources.get(&to.id).is_some_and(depends);
        if !is_news && !((goes_on || self.goes_on) && is_time) {
            return None;
        }
        let (dated, timeline) = (Knowledge::joined([&self.told, &confirmed]), &reach.timeline);
        let mut dates = timeline.dates(&told, dated, config, now);
        // A new home passes on what it has been filled with, and a peer may have forgotten an age that this cell has not.
        let new_spans = if to.link.is_in_core() { without(&spans, &self.spans) } else { Spans::new() };
        let mut due = timeline.due.over(new_spans.iter());
        let undated = Knowledge::joined([&told.meet(&timeline.undated), &timeline.undated.over(new_spans.iter())]);
        let undated = Packed(undated.lacked_by(&timeline.due));
        if now >= self.retold_at + config.round() {
            due.join(&told.meet(&timeline.due));
            self.retold_at = now;
        }
        dates.extend((!due.is_empty()).then_some((Duration::ZERO, Packed(due))));
        (self.shared, self.spans, self.told, self.doubts) = (shared, spans, told, doubts.clone());
        (self.outline, self.goes_on, self.told_at) = (goal.outline(), goes_on, now);
        Some(Announcement {
            at: now,
            spans: self.spans.iter().cloned().collect(),
            goal,
            doubts,
            dates,
            undated,
            goes_on,
        })
    }
}
