//! The one place where a cell reads the time.

use std::time::{Duration, Instant, SystemTime};

use cellmesh_crdt::Now;

/// Gives every driver the same origin for [`Now::uptime`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    started: Instant,
    shift_ms: i64,
}

impl Clock {
    /// Starts the uptime at zero.
    pub fn start() -> Self {
        Self { started: Instant::now(), shift_ms: planted_shift_seconds().saturating_mul(1000) }
    }

    /// Reads both clocks. A wall clock before 1970 reads as 1970.
    pub fn now(&self) -> Now {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now {
            uptime: self.started.elapsed(),
            unix_ms: (since_1970.as_millis() as u64).saturating_add_signed(self.shift_ms),
        }
    }

    /// The moment at which the uptime reaches a deadline, for a timer.
    pub fn instant_at(&self, uptime: Duration) -> Instant {
        self.started + uptime
    }
}

/// Tests cannot set the machine's clock, so a build with planted faults takes a wrong one from the environment.
fn planted_shift_seconds() -> i64 {
    let shift =
        cellmesh_crdt::planted::ENABLED.then(|| std::env::var("CELLMESH_CLOCK_SHIFT_SECONDS").ok()?.parse().ok());
    shift.flatten().unwrap_or(0)
}
