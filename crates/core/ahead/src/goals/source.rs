//! What one peer has said is in reach through it.

use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, RING, Span, Spans, Vector};

use super::timeline::Timeline;
use super::{Announcement, Goal, Greeting, Tenure, doubt};
use crate::knowledge::{Packed, is_empty, joined, most, outline, spans, without};
use crate::lists::List;
use crate::{Config, Mode, Neighbor};

/// Two clocks are taken to drift apart by no more than this.
const DRIFT_MAX: f64 = 0.001;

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
    /// The link's spans, all that it ever had, and those that its last announcement spoke for.
    pub(super) synced: Spans,
    pub ever_synced: Spans,
    pub(super) spoken: Spans,
    /// The link's spans that it has yet to speak for, and since when there have been any.
    pub(super) unspoken: Spans,
    unspoken_since: Option<Duration>,
    /// When the last announcement was made, if another is to follow.
    pub(super) announced_at: Option<Duration>,
    /// The least seconds from the peer's uptime in an announcement to this cell's, and when that was worked out.
    clock_lead: Option<(f64, Duration)>,
    pub(super) goal: Goal,
    /// The part of that goal which it can be asked for.
    pub(super) offer: Knowledge,
    /// Where the goal is stray.
    pub(super) stray: Spans,
    pub(super) doubts: Goal,
    /// Its goals for spans that have left the link, and until when they count at least.
    pub(super) parked: Vec<(Duration, Goal)>,
    /// All the writes that count now.
    pub(super) writes: Knowledge,
    has_changed: bool,
    pub list: List,
}

impl Source {
    pub(super) fn new(neighbor: &Neighbor, tenure: Tenure, config: &Config, now: Duration) -> Self {
        let (is_uplink, is_holder) = (neighbor.link.is_uplink(), neighbor.link.is_to_holder());
        let expected = Spans::from_iter((is_uplink || is_holder).then(|| RING.clone()));
        // A core cell answers for cells that have been joined for longer, so only the peer's own absence counts.
        let tenure = if neighbor.link.is_in_core() { tenure.long_in_core(config) } else { tenure };
        // Until the peer has said otherwise, it has been joined for long.
        let grace_until = now + config.due().saturating_sub(tenure.with_core);
        let tenure = Some(tenure);
        let ever_synced = Spans::from_iter(neighbor.link.is_in_core().then(|| RING.clone()));
        let (linked_at, heard_at) = (now, now);
        Self {
            is_uplink,
            is_holder,
            linked_at,
            heard_at,
            tenure,
            grace_until,
            expected,
            ever_synced,
            ..Self::default()
        }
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
        Announcement { at, spans: spoken, goal, doubts, dates, goes_on }: Announcement,
        neighbor: &Neighbor,
        timeline: &mut Timeline,
        config: &Config,
        now: Duration,
    ) -> bool {
        // A field cell may speak only of what it was given.
        self.ever_synced.extend(neighbor.link.spans());
        self.spoken = &Spans::from_iter(spoken.into_iter().filter(|span| !span.is_empty())) & &self.ever_synced;
        let (goal, made_at) = (goal.over(&self.ever_synced), self.time_of(at, now));
        for (time_left, Packed(writes)) in dates {
            let due_at = made_at + time_left.min(config.due()).saturating_sub(neighbor.path.round_trip / 2);
            timeline.add(due_at.max(self.grace_until), &writes.over(self.ever_synced.iter()), config);
        }
        if self.is_holder && !self.spoken.is_empty() {
            self.expected.clear();
        }
        let (before, all) = (self.goal.all(), goal.all());
        let left = without(&without(&spans(&before), &self.spoken), &spans(&all));
        self.parked.extend((!left.is_empty()).then(|| (now + config.gap(), self.goal.over(&left))));
        (self.goal, self.offer, self.doubts) = (goal, all.over(self.spoken.iter()), doubts.over(&self.spoken));
        (self.announced_at, self.has_changed) = (goes_on.then_some(made_at), true);
        outline(&before) != outline(&all)
    }

    /// When the peer's uptime was `at`, if the quickest of its announcements took no time.
    fn time_of(&mut self, at: Duration, now: Duration) -> Duration {
        let lead = now.as_secs_f64() - at.as_secs_f64();
        let least =
            self.clock_lead.map_or(lead, |(least, then)| lead.min(least + (now - then).as_secs_f64() * DRIFT_MAX));
        self.clock_lead = Some((least, now));
        now.saturating_sub(Duration::try_from_secs_f64(lead - least).unwrap_or(now))
    }

    /// Takes in the state of its link, if that is still up. Silence counts only from `listening_since`.
    pub(super) fn follow(
        &mut self,
        link: Option<&Neighbor>,
        (accepted, can_ask): (&Spans, bool),
        listening_since: Duration,
        config: &Config,
        now: Duration,
    ) {
        if let Some(neighbor) = link {
            self.synced = neighbor.link.spans();
            self.ever_synced.extend(self.synced.clone());
            self.heard_at = now.saturating_sub(neighbor.silence);
            self.heard_at = if self.is_down { self.heard_at } else { self.heard_at.max(listening_since) };
        }
        let is_down = now >= self.heard_at + config.silence;
        self.has_changed |= std::mem::replace(&mut self.is_down, is_down) != is_down;
        self.has_ended = link.is_none();
        self.unspoken = without(&(&self.synced & accepted), &self.spoken);
        // A cell whose disk has failed asks for no more spans, so the silence is not the peer's.
        self.unspoken_since = (can_ask && !self.unspoken.is_empty()).then(|| self.unspoken_since.unwrap_or(now));
        if now >= self.linked_at + config.silence {
            self.expected.clear();
        }
    }

    /// Ends the goals that have been parked for long enough, unless their spans are in doubt.
    pub(super) fn unpark(&mut self, doubted: &Spans, now: Duration) {
        self.parked.retain_mut(|(until, goal)| {
            if now >= *until {
                (*goal, self.has_changed) = (goal.over(doubted), true);
            }
            !goal.by_hops().all(is_empty)
        });
        if std::mem::take(&mut self.has_changed) {
            self.writes = joined(self.goals().flat_map(Goal::by_hops));
        }
        // A field cell may not have heard yet that its span has left the link.
        let heeded = if self.is_holder { &self.spoken & &self.synced } else { self.spoken.clone() };
        let named = Spans::from_iter(self.goal.by_hops().flat_map(spans));
        self.stray = if self.is_down { Spans::new() } else { without(&named, &heeded) };
    }

    pub(super) fn is_working(&self) -> bool {
        !self.is_down && !self.has_ended
    }

    /// The doubts that its own lateness raises. Congestion is not darkness, so a word that is late may name any write.
    ///
    /// `lost` are the spans where writes that were due have just gone out of reach: this link may be bringing them back.
    pub(super) fn lateness(&self, lost: &Spans, config: &Config, now: Duration) -> Knowledge {
        let mut doubts = Knowledge::default();
        let mut raise = |spans: &Spans, since: Option<Duration>, merged_after: Duration| {
            let late = now.saturating_sub(since.unwrap_or(now));
            if late >= config.lag() {
                let mode = if late >= merged_after && now >= self.grace_until { Mode::Merged } else { Mode::Strict };
                spans.iter().for_each(|span| doubts.raise(span, &doubt(mode)));
            }
        };
        raise(&self.spoken, self.announced_at, config.own_due() - config.lag().min(config.own_due()));
        raise(&self.unspoken, self.unspoken_since, config.patience());
        (&self.unspoken & lost).iter().for_each(|span| doubts.raise(span, &doubt(Mode::Merged)));
        doubts
    }

    /// The goals that count now.
    pub(super) fn goals(&self) -> impl Iterator<Item = &Goal> {
        (!self.is_down).then_some(&self.goal).into_iter().chain(self.parked.iter().map(|(_, goal)| goal))
    }

    /// What it can be asked for in the span.
    pub fn offers(&self, span: &Span) -> Vector {
        most(&self.offer, span)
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
        !self.has_ended && self.announced_at.is_none() && self.parked.is_empty() && self.expected.is_empty()
    }
}
