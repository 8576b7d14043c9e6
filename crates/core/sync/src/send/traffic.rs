//! What a link between homes has lately been given to carry, by who caused it.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_replica::{Origin, Source};

/// Several of a field link's windows.
const MEMORY: Duration = Duration::from_secs(3);

/// The weight that a tail has taken since it was last asked.
#[derive(Default)]
pub(super) struct Taken {
    pub record_count: u64,
    pub own: usize,
    passed_on: BTreeMap<Source, usize>,
    swept: usize,
    /// Whether it has left a chunk for a later sweep.
    has_left_chunk: bool,
}

impl Taken {
    #[inline]
    pub fn count(&mut self, origin: &Origin, weight: usize, is_followed: bool) {
        match origin {
            Origin::Frame { swept: true, .. } => {
                (self.swept, self.has_left_chunk) = (self.swept + weight, self.has_left_chunk || !is_followed);
            }
            Origin::Frame { source, .. } => *self.passed_on.entry(*source).or_default() += weight,
            Origin::Local | Origin::Drop | Origin::Retraction | Origin::Ingested => self.own += weight,
        }
    }
}

/// What a cell's own clients have lately written, over all its links to other homes.
#[derive(Default)]
pub(crate) struct Deliveries {
    seen_at: Duration,
    in_time: f64,
    late: f64,
}

impl Deliveries {
    /// One of two links that carry the same writes must not count as most.
    const LATE_PER_TIMELY: f64 = 2.0;

    /// Counts what a link has taken. Returns whether late links carry most of all that, or there is none.
    pub fn add(&mut self, weight: usize, is_in_time: bool, now: Duration) -> bool {
        // Links are polled on several threads.
        let passed = now.saturating_sub(self.seen_at);
        let kept = (-passed.div_duration_f64(super::MEMORY)).exp();
        *self = Self { seen_at: self.seen_at + passed, in_time: self.in_time * kept, late: self.late * kept };
        *if is_in_time { &mut self.in_time } else { &mut self.late } += weight as f64;
        self.late + 1.0 > self.in_time * Self::LATE_PER_TIMELY
    }
}

/// Sums that fade.
#[derive(Default)]
pub(super) struct Traffic {
    seen_at: Duration,
    seconds: f64,
    record_count: f64,
    weight: f64,
    /// The part of the weight that clients have just written, and the part that this cell's did.
    live_weight: f64,
    own_weight: f64,
    /// Whether the link sweeps only because its writers outran history. Any other sweep is a backlog.
    sweeps_for_writers: bool,
    is_sweeping: bool,
}

impl Traffic {
    /// `is_live` says which peers send no backlog.
    pub fn advance(&mut self, taken: Taken, is_live: impl Fn(Source) -> bool, is_sweeping: bool, now: Duration) {
        let passed = now - std::mem::replace(&mut self.seen_at, now);
        let kept = (-passed.div_duration_f64(MEMORY)).exp();
        let live_passed_on = taken.passed_on.iter().filter(|(source, _)| is_live(**source)).map(|(_, weight)| weight);
        let live = taken.own + live_passed_on.sum::<usize>();
        let all = taken.own + taken.swept + taken.passed_on.values().sum::<usize>();
        self.seconds = self.seconds * kept + MEMORY.as_secs_f64() * (1.0 - kept);
        self.record_count = self.record_count * kept + taken.record_count as f64;
        self.weight = self.weight * kept + all as f64;
        self.live_weight = self.live_weight * kept + live as f64;
        self.own_weight = self.own_weight * kept + taken.own as f64;
        self.sweeps_for_writers &= is_sweeping && !taken.has_left_chunk;
        self.is_sweeping = is_sweeping;
    }

    /// History has run out under the tail, so what filled it must be swept.
    pub fn note_outrun(&mut self, live_share_min: f64) {
        self.sweeps_for_writers = self.live_weight >= self.weight * live_share_min;
    }

    /// The share that clients have just written. The rest is passed on from a backlog.
    pub fn live_share(&self) -> f64 {
        (self.live_weight + 1.0) / (self.weight + 1.0)
    }

    /// The share that this cell's own clients have.
    pub fn own_share(&self) -> f64 {
        self.own_weight / (self.weight + 1.0)
    }

    /// Whether it sweeps for a move, for a home that has returned, or for a backlog that came too fast to be passed on.
    pub fn sweeps_backlog(&self) -> bool {
        self.is_sweeping && !self.sweeps_for_writers
    }

    /// The weight that this cell's own clients add in a second.
    pub fn own_rate(&self) -> f64 {
        self.own_weight / self.seconds.max(f64::EPSILON)
    }

    /// What a record of history adds, on average.
    pub fn record_weight(&self) -> f64 {
        self.weight / self.record_count.max(1.0)
    }
}
