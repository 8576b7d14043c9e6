//! Holds clients' writes back for a reason outside the replica. Merges and the cell's own upkeep go on.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::health::Health;
use crate::{Event, Replica};

/// While any is alive, clients' writes are refused as [`Refusal::Busy`](crate::Refusal::Busy).
#[must_use = "writes are held only while this is"]
pub struct WriteHold(Arc<Health>);

impl Replica {
    /// Makes clients' writes wait.
    pub fn hold_writes(&self) -> WriteHold {
        self.health.write_holds.fetch_add(1, Ordering::Relaxed);
        WriteHold(self.health.clone())
    }

    /// Whether any [`WriteHold`] is alive.
    pub fn holds_writes(&self) -> bool {
        self.health.write_holds.load(Ordering::Relaxed) > 0
    }
}

impl Drop for WriteHold {
    fn drop(&mut self) {
        if self.0.write_holds.fetch_sub(1, Ordering::Relaxed) == 1 {
            self.0.announce(Event::Relieved);
        }
    }
}
