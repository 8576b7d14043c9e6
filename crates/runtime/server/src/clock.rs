//! The one place where a cell reads the time.

use std::sync::atomic::{AtomicI64, Ordering};
use std::time::{Duration, Instant, SystemTime};

use cellmesh_crdt::Now;
use cellmesh_mesh::Boot;
use rustix::time::{ClockId, clock_gettime};

const UNCORRECTED: i64 = i64::MIN;

/// Gives every driver the same origin for [`Now::uptime`].
#[derive(Clone, Copy, Debug)]
pub struct Clock {
    /// The time since the machine started, when the cell did.
    started: Duration,
    shift_ms: i64,
    /// The time at uptime zero by the core cells' clocks, or `UNCORRECTED`.
    origin_ms: &'static AtomicI64,
}

impl Clock {
    /// Starts the uptime at zero.
    pub fn start() -> Self {
        // A process runs one cell, and this way every driver can copy the clock.
        let origin_ms = Box::leak(Box::new(AtomicI64::new(UNCORRECTED)));
        Self { started: since_boot(), origin_ms, shift_ms: planted_shift_seconds().saturating_mul(1000) }
    }

    /// Reads both clocks, with the mesh's correction if the wall clock is far off.
    pub fn now(&self) -> Now {
        let origin_ms = self.origin_ms.load(Ordering::Relaxed);
        self.uncorrected().corrected(Some(origin_ms).filter(|origin_ms| *origin_ms != UNCORRECTED))
    }

    /// Sets the time at uptime zero, or goes back to the machine's clock.
    pub(crate) fn correct(&self, origin_ms: Option<i64>) {
        self.origin_ms.store(origin_ms.unwrap_or(UNCORRECTED), Ordering::Relaxed);
    }

    /// Reads both of the machine's clocks. A wall clock before 1970 reads as 1970.
    pub(crate) fn uncorrected(&self) -> Now {
        let since_1970 = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        Now { uptime: self.uptime(), unix_ms: (since_1970.as_millis() as u64).saturating_add_signed(self.shift_ms) }
    }

    /// The present run of the machine. If it cannot be told from others, each start of the cell counts as a new one.
    pub(crate) fn boot(&self) -> Boot {
        let id = u128::from_str_radix(&boot_id().trim().replace('-', ""), 16).unwrap_or_else(|_| rand::random());
        Boot { id, age: self.started }
    }

    /// Reads only the uptime.
    pub(crate) fn uptime(&self) -> Duration {
        since_boot() - self.started
    }

    /// The moment at which the uptime reaches a deadline, for a timer.
    pub fn instant_at(&self, uptime: Duration) -> Instant {
        let elapsed = self.uptime();
        Instant::now() + uptime - elapsed
    }
}

/// Random text that the kernel draws at each start of the machine, or none.
pub(crate) fn boot_id() -> String {
    std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default()
}

/// How long the calling thread has run.
pub(crate) fn processor_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

/// The same for all the process's threads.
pub(crate) fn process_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ProcessCPUTime)).unwrap_or_default()
}

/// Unlike an [`Instant`], this goes on while the machine sleeps, as other cells' clocks do. Leases rest on that.
fn since_boot() -> Duration {
    clock_gettime(ClockId::Boottime).try_into().expect("the time since the machine started is not negative")
}

/// Tests cannot set the machine's clock, so a build with planted faults takes a wrong one from the environment.
fn planted_shift_seconds() -> i64 {
    let shift =
        cellmesh_crdt::planted::ENABLED.then(|| std::env::var("CELLMESH_CLOCK_SHIFT_SECONDS").ok()?.parse().ok());
    shift.flatten().unwrap_or(0)
}
