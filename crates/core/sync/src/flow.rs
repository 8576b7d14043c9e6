//! Judges how well one core cell takes another's writes, so that homes can go round one that holds them up.

use std::collections::VecDeque;
use std::time::Duration;

use crate::far_end::FarEnd;
pub use crate::wire::parts::Flow;
use crate::{Path, Step};

/// How long a batch may be unconfirmed, beyond a few round trips, before its link is slow.
const SLOW_AFTER: Duration = Duration::from_millis(750);
/// How long a peer that is busy merging may confirm nothing. A way round it doubles its load, and looks like a backlog to the
/// throttle, which then lets its writers go.
const BUSY_SLOW_AFTER: Duration = Duration::from_secs(2);
/// How long the peer may confirm nothing before the link is stuck.
const STUCK_AFTER: Duration = Duration::from_secs(4);
/// With this much weight in flight, a batch may take as long as at a busy peer, which has perhaps not said so yet.
const HEAVY_WEIGHT: usize = 32 << 10;
/// A link counts as heavily loaded for this much longer.
const HEAVY_FOR: Duration = Duration::from_secs(10);
const ROUND_TRIPS: u32 = 4;
/// A longer backlog makes a link slow, unless it is the peer's merging that holds it back.
const BACKLOG_MS_MAX: u64 = 1000;

#[derive(Default)]
pub(crate) struct Gauge {
    pub flow: Flow,
    /// How many batches had been sent, and when, while the last of those is unconfirmed.
    sent: VecDeque<(u64, Duration)>,
    /// How many the peer has confirmed, and since when.
    confirmed: (u64, Duration),
    /// Until when the peer counts as busy merging.
    busy_until: Duration,
    /// The same for the link's load.
    heavy_until: Duration,
}

impl Gauge {
    /// It must follow each poll of the sending half.
    pub fn judge(&mut self, peer: &FarEnd, path: Path, now: Duration, step: &mut Step) {
        let (sent, confirmed) = (peer.batches_sent(), peer.batches_confirmed());
        if self.sent.back().is_none_or(|(count, _)| *count < sent) {
            self.sent.push_back((sent, now));
        }
        while self.sent.pop_front_if(|(count, _)| *count <= confirmed).is_some() {}
        if self.confirmed.0 < confirmed {
            self.confirmed = (confirmed, now);
        }
        if peer.load.has_batches_waiting {
            self.busy_until = now + BUSY_SLOW_AFTER;
        }
        if peer.load.has_batches_waiting || peer.weight_in_flight() >= HEAVY_WEIGHT {
            self.heavy_until = now + HEAVY_FOR;
        }
        let patience = if now < self.heavy_until { BUSY_SLOW_AFTER } else { SLOW_AFTER };
        let is_busy = now < self.busy_until;
        let has_backlog = peer.outgoing.milliseconds > BACKLOG_MS_MAX && !is_busy;
        let mut flow = if has_backlog || peer.is_left_behind { Flow::Slow } else { Flow::Sound };
        if let Some(&(_, oldest)) = self.sent.front() {
            // A peer that is busy merging would be no quicker over another link, for as long as it confirms anything.
            let silent_since = oldest.max(self.confirmed.1);
            let slow_at = if is_busy { silent_since + BUSY_SLOW_AFTER } else { oldest + patience };
            for (since, worse) in [(slow_at, Flow::Slow), (silent_since + STUCK_AFTER, Flow::Stuck)] {
                let at = since + path.round_trip * ROUND_TRIPS;
                if now >= at { flow = worse } else { step.again_at(at) }
            }
        }
        step.flow_changed = std::mem::replace(&mut self.flow, flow) != flow;
    }
}
