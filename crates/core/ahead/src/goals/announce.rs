//! The goal that a cell tells one peer.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans};
use parking_lot::RwLock;

use super::{Announcement, Goal, HOPS_MAX, Reach};
use crate::knowledge::{Packed, beyond, is_empty, joined, lacked, meet, outline, without};
use crate::share::Share;
use crate::{Config, Neighbor};

/// Beyond this, a cell's own knowledge is cut up by keys that were merged ahead of a backlog.
const OWN_STRETCHES_MAX: usize = 256;

/// This cell's own knowledge over the last few seconds.
#[derive(Default)]
pub(crate) struct Own {
    /// Each change, from the last that is old enough to be announced.
    samples: VecDeque<(Duration, Arc<Knowledge>)>,
    /// What the timeline has of it, and since when.
    dated: Option<(Duration, Arc<Knowledge>)>,
    /// Since when it has grown without a pause.
    growing_since: Duration,
}

impl Own {
    pub fn sample(&mut self, known: &Arc<Knowledge>, config: &Config, now: Duration) {
        if self.samples.back().is_none_or(|(_, last)| !Arc::ptr_eq(last, known) && last != known) {
            if !self.is_growing(config, now) {
                self.growing_since = now;
            }
            self.samples.push_back((now, known.clone()));
        }
        while self.samples.get(1).is_some_and(|(at, _)| *at + config.lag() <= now) {
            self.samples.pop_front();
        }
    }

    /// Adds it to the timeline, once a round. Nothing says how old the writes are that a cell starts with.
    pub fn date(&mut self, known: &Arc<Knowledge>, reach: &mut Reach, config: &Config, now: Duration) {
        let due_at = now + config.own_due();
        match &self.dated {
            None => reach.timeline.add(Duration::ZERO, known, config),
            Some((at, dated)) if now >= *at + config.round() => {
                reach.timeline.add(due_at, &lacked(known, dated), config)
            }
            Some(_) => return,
        }
        self.dated = Some((now, known.clone()));
    }

    fn is_growing(&self, config: &Config, now: Duration) -> bool {
        self.samples.back().is_some_and(|(at, _)| now < *at + 3 * config.tick())
    }

    /// Whether writes have not paused for as long as it takes a peer that lacks some to be told.
    pub fn is_steady(&self, config: &Config, now: Duration) -> bool {
        self.is_growing(config, now)
            && self.samples.back().is_some_and(|(at, _)| *at >= self.growing_since + config.lag())
    }

    /// Whether all of it is old enough to have been announced and dated.
    pub fn is_settled(&self, known: &Knowledge) -> bool {
        let is_dated = self.dated.as_ref().is_none_or(|(_, dated)| **dated == *known);
        is_dated && self.samples.len() == 1 && *self.samples[0].1 == *known
    }
}

#[derive(Default)]
pub(crate) struct Announcer {
    spans: Spans,
    /// All the writes of the last goal.
    pub told: Knowledge,
    told_at: Duration,
    share: Share<10>,
}

impl Announcer {
    /// Whether the link syncs other spans than the last announcement spoke for.
    pub fn is_outdated(&self, to: &Neighbor) -> bool {
        to.link.shared() != self.spans
    }

    /// The writes of this cell's own that the peer is to hear of. `latest` has all that the cell has confirmed to anybody.
    fn own_writes(&self, spans: &Spans, own: &Own, latest: &Knowledge, confirmed: &Knowledge) -> Knowledge {
        let waiting = own.samples.front().map(|(_, known)| lacked(&known.over(spans.iter()), confirmed));
        // A write stays in the goal when it arrives here. And nothing says how old the writes in a new span are.
        let arrived = meet(&self.told.over(spans.iter()), latest);
        let in_new_spans = own.samples.back().map(|(_, known)| known.over(without(spans, &self.spans).iter()));
        lacked(&meet(&joined(waiting.iter().chain([&arrived]).chain(&in_new_spans)), latest), confirmed)
    }

    /// The next announcement, if one is due.
    pub fn update(
        &mut self,
        to: &Neighbor,
        (own, latest): (&Own, &Knowledge),
        reach: &RwLock<Reach>,
        config: &Config,
        now: Duration,
    ) -> Option<Announcement> {
        let (spans, confirmed) = (to.link.shared(), to.link.confirmed());
        let mut by_hops = vec![Knowledge::default(); HOPS_MAX];
        for goal in reach.read().behind(Some(to.id)).flat_map(|(_, source)| source.goals()) {
            by_hops[1..].iter_mut().zip(goal.by_hops()).for_each(|(all, writes)| all.join(&writes.over(spans.iter())));
        }
        by_hops[0] = self.own_writes(&spans, own, latest, &confirmed);
        if by_hops[0].stretch_count() > OWN_STRETCHES_MAX {
            by_hops[0] = beyond(&by_hops[0], &joined(&by_hops[1..]));
        }
        let mut told = Knowledge::default();
        for writes in &mut by_hops {
            *writes = lacked(&lacked(writes, &told), &confirmed);
            told.join(writes);
        }
        while by_hops.pop_if(|writes| is_empty(writes)).is_some() {}

        // A peer must hear at once of a cell that has come or gone, but not of each write.
        let is_news = spans != self.spans || outline(&told) != outline(&self.told);
        let is_time = !is_empty(&told) && now >= self.told_at + 2 * config.tick();
        if !(is_news || is_time) || !self.share.has_room(now) {
            return None;
        }
        let dated = joined([&self.told, &confirmed]);
        let dates = reach.read().timeline.dates(&told, dated, config, now);
        (self.spans, self.told, self.told_at) = (spans, told, now);
        let goal = Goal(by_hops.into_iter().map(Packed).collect());
        Some(Announcement { spans: self.spans.iter().cloned().collect(), goal, dates })
    }

    pub fn note_sent(&mut self, bytes: usize, to: &Neighbor, now: Duration) {
        self.share.pay(bytes, to.path, now);
    }
}
