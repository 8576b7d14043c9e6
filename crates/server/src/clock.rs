//! The one place where a cell reads the time.

use std::time::{Duration, Instant, SystemTime};

use cellmesh_crdt::Now;

/// Gives every driver the same origin for [`Now::uptime`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
}

impl Clock {
    /// Starts the uptime at zero.
    pub fn start() -> Self {
        Self { started: Instant::now() }
    }

    /// Reads both clocks. A wall clock before 1970 reads as 1970.
    pub fn now(&self) -> Now {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { uptime: self.started.elapsed(), unix_ms: since_1970.as_millis() as u64 }
    }

    /// The moment at which the uptime reaches a deadline, for a timer.
    pub fn instant_at(&self, uptime: Duration) -> Instant {
        self.started + uptime
    }
}
