//! For how long two cells have been joined. No write has been in reach over their link for longer.
//!
//! A gap starts the tenure again. What was in reach before a short one keeps its age all the same, since the timelines
//! remember it. A restart loses those, and so starts nothing again. But a field cell that had no old backlog before it counts
//! as joined only for as long as its backlog can have lasted.

use std::time::Duration;

use serde::{Deserialize, Serialize};

pub(crate) use crate::wire::Tenure;
use crate::{Config, Neighbor};

impl Tenure {
    /// The same end, if it had been joined for long.
    pub fn unbroken(self) -> Self {
        Self { with_core: Duration::MAX, across_gaps: Duration::MAX, age: Duration::MAX, ..self }
    }

    /// What both ends agree on, whatever their timelines remember.
    pub fn across_gaps_with(self, other: Self) -> Duration {
        self.across_gaps.min(other.across_gaps).min(self.age).min(other.age)
    }

    pub fn agreed_with(self, other: Self) -> Duration {
        let towards = |own: Self, peer: Self| if peer.has_forgotten { own.across_gaps } else { own.with_core };
        towards(self, other).min(towards(other, self))
    }
}

/// The longest that any write can have been in reach of a field cell which lacks it, or of a peer that lacks one of that cell's.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Ages {
    pub with_core: Duration,
    with_neighbors: Duration,
}

impl Ages {
    const UNKNOWN: Self = Self { with_core: Duration::MAX, with_neighbors: Duration::MAX };

    pub fn after(self, time: Duration) -> Self {
        Self {
            with_core: self.with_core.saturating_add(time),
            with_neighbors: self.with_neighbors.saturating_add(time),
        }
    }

    fn at(known: Option<(Self, Duration)>, now: Duration) -> Self {
        known.map_or(Self::UNKNOWN, |(ages, at)| ages.after(now - at))
    }
}

#[derive(Default)]
pub(crate) struct Tenures {
    /// A link that comes before this may be bringing back a backlog of any age.
    forgets_until: Duration,
    /// When the cell last heard from the core.
    heard_at: Option<Duration>,
    /// When it was joined to it, by each of the two counts. None if that was before the start.
    since: [Option<Duration>; 2],
    /// For how long it counts as joined already, when its first link comes soon after the start.
    head_start: Duration,
    /// The ages that it had noted before the start, and the latest that it knows. Each comes with its time.
    recalled: Option<(Ages, Duration)>,
    latest: Option<(Ages, Duration)>,
    /// Whether it had ceased to receive by then. If not, its disk may be a snapshot that lacks what it received next, so
    /// its own reads get no grace.
    was_cut_off: bool,
    /// When a field cell may last have passed its writes on. It may have until the start.
    pub relayed_at: Duration,
}

impl Tenures {
    pub fn after_start(forgets_until: Duration) -> Self {
        Self { forgets_until, ..Self::default() }
    }

    pub fn resumed(head_start: Duration) -> Self {
        Self { head_start, ..Self::default() }
    }

    pub fn recall(&mut self, ages: Ages, was_cut_off: bool, now: Duration) {
        (self.recalled, self.was_cut_off) = (Some((ages, now)), was_cut_off);
        self.limit(ages, now);
    }

    pub fn limit(&mut self, ages: Ages, now: Duration) {
        self.latest = Some((ages, now));
    }

    pub fn ages(&self, now: Duration) -> Ages {
        let ages = Ages::at(self.latest, now);
        Ages { with_core: ages.with_core.min(self.joined_for(now)[1]), ..ages }
    }

    fn joined_for(&self, now: Duration) -> [Duration; 2] {
        self.since.map(|since| since.map_or(Duration::MAX, |since| now - since + self.head_start))
    }

    /// Notes a link that is up. Give the old ones first, since only a new one can follow a gap.
    pub fn note(&mut self, neighbor: &Neighbor, is_new: bool, config: &Config, now: Duration) -> Tenure {
        let (tenure, ages) = (self.count(neighbor, is_new, config, now), Ages::at(self.recalled, now));
        let age = if neighbor.link.is_uplink() { ages.with_core } else { ages.with_neighbors };
        let most = if self.was_cut_off { age } else { Duration::MAX };
        Tenure { with_core: tenure.with_core.min(most), across_gaps: tenure.across_gaps.min(most), age, ..tenure }
    }

    fn count(&mut self, neighbor: &Neighbor, is_new: bool, config: &Config, now: Duration) -> Tenure {
        let (link, has_forgotten) = (neighbor.link, now < self.forgets_until);
        let unbroken = Tenure { has_forgotten, ..Tenure::default() }.unbroken();
        if !link.is_uplink() && !link.is_in_core() {
            let is_joined = link.is_to_holder() || has_forgotten;
            // A cell that was new or dark at its start has been joined to no neighbour for longer than it has run.
            let across_gaps = if self.forgets_until.is_zero() { now + self.head_start } else { Duration::MAX };
            return if is_joined { unbroken } else { Tenure { with_core: Duration::ZERO, across_gaps, ..unbroken } };
        }
        if is_new && self.heard_at.map_or(now >= config.patience(), |at| now >= at + config.gap()) {
            self.head_start = Duration::ZERO;
        }
        // An idle link is silent for as long as one that is down.
        for (since, gap) in self.since.iter_mut().zip([config.silence * 5 / 4, config.gap()]) {
            if is_new && !has_forgotten && self.heard_at.is_none_or(|at| now >= at + gap) {
                *since = Some(now);
            }
        }
        self.heard_at = self.heard_at.max(Some(now.saturating_sub(neighbor.silence)));
        let [with_core, across_gaps] = self.joined_for(now);
        let was_relayed = self.since[0].is_none_or(|since| since < self.relayed_at + config.gap());
        Tenure { with_core, across_gaps, was_relayed, ..unbroken }
    }
}
