//! What a cell has itself, and since when.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, RING, Spans};
use cellmesh_replica::Replica;

use super::Reach;
use crate::knowledge::smoothed;
use crate::{Config, Neighbor};

/// Beyond this, knowledge is cut up by keys that were merged ahead of a backlog.
pub(super) const STRETCHES_MAX: usize = 1024;

/// This cell's own knowledge over the last few seconds.
#[derive(Default)]
pub(super) struct Own {
    /// Each change, from the last that is old enough to be announced.
    samples: VecDeque<(Duration, Arc<Knowledge>)>,
    /// The published knowledge and the replica's spans at the last look.
    published: Arc<Knowledge>,
    pub accepted: Spans,
    /// What the timeline has of it, and since when.
    dated: Option<(Duration, Arc<Knowledge>)>,
    /// Since when it has grown without a pause, as far as its looks have shown, and when the last was.
    growing_since: Duration,
    looked_at: Duration,
    /// When the next look was due, if it comes late.
    held_up_since: Option<Duration>,
    /// Until when the cell counts as short of processor time because of that.
    pub strained_until: Duration,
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
            self.strained_until = now + config.patience();
        }
    }

    /// Takes a look.
    pub fn sample(&mut self, replica: &Replica, in_reach: &Knowledge, config: &Config, now: Duration) {
        let since = self.held_up_since.unwrap_or(now);
        (self.published, self.accepted) = (replica.published().knowledge, replica.accepted());
        // The end of the log has all that this cell has confirmed to anybody. But a disk that has failed will never send it.
        let mut known = if replica.health().is_ok() { replica.latest(&RING).0 } else { (*self.published).clone() };
        // The writes of keys that were merged ahead of a backlog are in a peer's goal, which is passed on.
        known = if self.is_cut_up() { known.beyond(in_reach) } else { smoothed(known, in_reach) };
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

    pub fn latest(&self) -> Arc<Knowledge> {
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

    /// What it had long enough ago for a peer that keeps up to have confirmed it.
    pub fn waiting(&self) -> Arc<Knowledge> {
        self.samples.front().map(|(_, known)| known.clone()).unwrap_or_default()
    }

    pub fn is_growing(&self, config: &Config, now: Duration) -> bool {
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
