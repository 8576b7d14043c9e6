//! Ends a field cell's doubts about versions that have gone. A search asks the homes about the others.

use std::time::Duration;

use cellmesh_replica::LostCursor;

use crate::local::Local;

/// How many doubts one step looks at, and the time between two steps.
const STEP_VALUES: usize = 256;
const STEP_PAUSE: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Review {
    next: LostCursor,
    step_at: Duration,
}

impl Review {
    pub fn poll(&mut self, local: &mut Local) {
        if local.has_passed(self.step_at) {
            for _ in 0..STEP_VALUES {
                let Some(value) = local.replica.next_doubted(&std::mem::take(&mut self.next)) else { break };
                // A failed read is in the replica's health.
                let _ = local.replica.review_doubt(&value, local.now);
                self.next = LostCursor::after(&value);
            }
            self.step_at = local.now.uptime + STEP_PAUSE;
            local.wake_by(self.step_at);
        }
    }
}
