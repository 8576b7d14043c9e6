//! When a request's waits begin. A pipeline comes to the router in parts, and each part would otherwise wait anew.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::Position;
use smallvec::SmallVec;

/// The first positions of the ranges that a request has keys in.
pub(super) type Ranges = SmallVec<[Position; 2]>;

/// What a connection knows of the waits of the jobs that it hands over together.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Arrival {
    /// The uptime by which their commands had all been received.
    pub received_at: Duration,
    /// Since when the last of them was held up by a fetch at this cell, if it was.
    pub held_since: Option<Duration>,
}

/// The starts of a request's two waits. A read whose fetch has taken long must still get a server if its range moves.
#[derive(Clone, Copy, Debug)]
pub(super) struct Clocks {
    /// It starts again when an answer is lost.
    pub for_server: Duration,
    /// It runs on from cell to cell.
    pub for_fetch: Duration,
}

/// What a session has lately waited for in vain.
#[derive(Clone, Debug, Default)]
pub(super) struct VainWaits {
    ranges: BTreeSet<Ranges>,
    lapses_at: Duration,
}

impl VainWaits {
    pub fn note(&mut self, ranges: Ranges, lapses_at: Duration) {
        self.ranges.insert(ranges);
        self.lapses_at = lapses_at;
    }

    pub fn as_of(&mut self, now: Duration) -> Self {
        if now >= self.lapses_at {
            self.ranges.clear();
        }
        self.clone()
    }

    pub fn is_alike(&self, ranges: &Ranges) -> bool {
        self.ranges.contains(ranges) || ranges.iter().any(|start| self.ranges.contains(&[*start][..]))
    }

    /// A job's waits count from its arrival only after a like wait has run out. One that is merely late in a long
    /// pipeline keeps them whole.
    #[inline]
    pub fn start_clocks(&self, arrival: Arrival, ranges: impl FnOnce() -> Ranges, now: Duration) -> Clocks {
        let for_server = if !self.ranges.is_empty() && self.is_alike(&ranges()) { arrival.received_at } else { now };
        Clocks { for_server, for_fetch: arrival.held_since.unwrap_or(now).min(for_server) }
    }
}
