//! When clients' writes wait: for a reason outside the replica, or because they outrun the disk. Merges never cause that.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use cellmesh_crdt::Now;

use crate::health::Health;
use crate::uses::Use;
use crate::{Event, Refusal, Replica};

/// While any is alive, clients' writes are refused as [`Refusal::Busy`].
#[must_use = "writes are held only while this is"]
pub struct WriteHold(Arc<Health>);

impl Replica {
    /// Makes clients' writes wait.
    pub fn hold_writes(&self) -> WriteHold {
        self.health.write_holds.fetch_add(1, Ordering::Relaxed);
        WriteHold(self.health.clone())
    }

    /// Why a client's write would be refused now, if it would.
    #[inline]
    pub fn check_open_to_clients(&self) -> Result<(), Refusal> {
        self.health()?;
        self.check_not_held()
    }

    /// The same for a write that only takes away.
    pub(crate) fn check_open_to_deletions(&self) -> Result<(), Refusal> {
        self.check_reserve(Use::Freeing)?;
        self.check_not_held()
    }

    #[inline]
    fn check_not_held(&self) -> Result<(), Refusal> {
        if self.log.is_outrun() || self.holds_writes() { Err(Refusal::Busy) } else { Ok(()) }
    }

    /// Asks whether this writer may make a write of this size now. While the disk is behind, bulk writers wait for it and
    /// leave room for the others.
    #[inline]
    pub fn take_share(&self, writer: u64, request_bytes: impl FnOnce() -> usize, now: Now) -> Result<(), Refusal> {
        // A write that is refused anyway takes nothing.
        let is_in_question = self.log.is_busy() && self.check_open_to_clients().is_ok();
        if is_in_question && !self.log.take_share(writer, request_bytes(), now.uptime) {
            Err(Refusal::Busy)
        } else {
            Ok(())
        }
    }

    /// Whether any client's writes wait until [`Event::Relieved`].
    #[inline]
    pub fn makes_writes_wait(&self) -> bool {
        self.check_open_to_clients() == Err(Refusal::Busy) || self.log.has_turned_away()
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
