//! What one peer has said is in reach through it.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, RING, Span, Spans, Vector};

use super::timeline::Timeline;
use super::{Announcement, Goal, Greeting, Tenure};
use crate::knowledge::{Packed, is_empty, most, outline, without};
use crate::lists::List;
use crate::{Config, Neighbor};

#[derive(Default)]
pub(crate) struct Source {
    pub is_uplink: bool,
    pub is_holder: bool,
    /// When its link came up, and last brought bytes.
    pub(super) linked_at: Duration,
    pub(super) heard_at: Duration,
    pub has_ended: bool,
    /// Whether its link has been silent for too long, so that nothing is in reach through it.
    pub(super) is_down: bool,
    /// This end's account of their tenure, until the peer's has come.
    tenure: Option<Tenure>,
    /// Nothing that it names is due before this.
    pub(super) grace_until: Duration,
    /// What a link that ends a blackout may come to sync, until the peer has said what it does.
    pub(super) expected: Spans,
    /// The link's spans, those that its last announcement spoke for, and those that were both.
    pub(super) synced: Spans,
    pub(super) spoken: Spans,
    spans: Spans,
    /// When the last announcement came, if another is to follow.
    pub(super) announced_at: Option<Duration>,
    goal: Goal,
    /// All of that goal: what it can be asked for.
    pub(super) offer: Knowledge,
    /// Its goals for spans that have left the link, and until when they count. The link works, so those writes are still in
    /// reach, and reads wait for the link that takes over.
    handed_over: VecDeque<(Duration, Goal)>,
    pub list: List,
}

impl Source {
    pub(super) fn new(neighbor: &Neighbor, tenure: Tenure, config: &Config, now: Duration) -> Self {
        let (is_uplink, is_holder) = (neighbor.link.is_uplink(), neighbor.link.is_to_holder());
        let expected = Spans::from_iter((is_uplink || is_holder).then(|| RING.clone()));
        // A core cell answers for cells that have been joined for longer, so only the peer's own absence counts.
        let tenure = if neighbor.link.is_in_core() { tenure.long_in_core(config) } else { tenure };
        let (tenure, grace_until) = (Some(tenure), now + config.due());
        Self { is_uplink, is_holder, linked_at: now, heard_at: now, tenure, grace_until, expected, ..Self::default() }
    }

    pub(super) fn handle_greeting(&mut self, Greeting { tenure, holds }: Greeting, config: &Config) {
        let Some(tenure) = self.tenure.take().map(|own| own.agreed_with(tenure)) else { return };
        self.grace_until = self.linked_at + config.due().saturating_sub(tenure);
        if tenure >= config.silence {
            self.expected.clear();
        } else if self.is_holder {
            self.expected = holds.into_iter().filter(|span| !span.is_empty()).collect();
        }
    }

    /// Returns whether other peers should hear of it at once.
    pub(super) fn handle_announcement(
        &mut self,
        Announcement { spans, goal, dates, goes_on }: Announcement,
        neighbor: &Neighbor,
        timeline: &mut Timeline,
        config: &Config,
        now: Duration,
    ) -> bool {
        self.spoken = spans.into_iter().filter(|span| !span.is_empty()).collect();
        let spans = &self.spoken & &neighbor.link.spans();
        let left = without(&self.spans, &spans);
        let handed_over = self.goal.map(|writes| writes.over(left.iter()));
        if !handed_over.by_hops().all(is_empty) {
            self.handed_over.push_back((now + config.gap(), handed_over));
        }
        for (time_left, Packed(writes)) in dates {
            let due_at = now + time_left.min(config.due()).saturating_sub(neighbor.path.round_trip / 2);
            timeline.add(due_at.max(self.grace_until), &writes.over(self.spoken.iter()), config);
        }
        if self.is_holder && !spans.is_empty() {
            self.expected.clear();
        }
        self.goal = goal.map(|writes| writes.over(spans.iter()));
        let before = std::mem::replace(&mut self.offer, self.goal.all());
        (self.spans, self.announced_at) = (spans, goes_on.then_some(now));
        outline(&before) != outline(&self.offer)
    }

    /// Silence counts only from `listening_since`.
    pub(super) fn expire(&mut self, listening_since: Duration, config: &Config, now: Duration) {
        self.handed_over.retain(|(until, _)| now < *until);
        if !self.is_down && !self.has_ended {
            self.heard_at = self.heard_at.max(listening_since);
        }
        self.is_down = now >= self.heard_at + config.silence;
        if now >= self.linked_at + config.silence {
            self.expected.clear();
        }
    }

    /// The goals that count now.
    pub(super) fn goals(&self) -> impl Iterator<Item = &Goal> {
        let own = (!self.is_down).then_some(&self.goal);
        own.into_iter().chain(self.handed_over.iter().map(|(_, goal)| goal))
    }

    /// All the writes in those.
    pub fn writes(&self) -> impl Iterator<Item = &Knowledge> {
        self.goals().flat_map(Goal::by_hops)
    }

    /// What it can be asked for in the span.
    pub fn offers(&self, span: &Span) -> Vector {
        most(&self.offer, span)
    }

    pub(super) fn has_offer(&self) -> bool {
        !is_empty(&self.offer)
    }

    pub fn can_be_asked(&self, border: &Border) -> bool {
        !self.has_ended && self.spoken.contains(border)
    }

    /// Whether its link has ended, and nothing that it said is of any more use.
    pub(super) fn is_spent(&self, config: &Config, now: Duration) -> bool {
        let has_list = !self.list.is_empty() && now < self.heard_at + config.merged;
        self.has_ended && self.goals().next().is_none() && !has_list
    }

    pub(super) fn is_idle(&self) -> bool {
        !self.has_ended && self.announced_at.is_none() && self.handed_over.is_empty() && self.expected.is_empty()
    }
}
