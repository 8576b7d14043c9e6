//! When clients' writes wait: for a reason outside the replica, or because they outrun the disk. Merges never cause that.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use crate::health::Health;
use crate::reserve::Use;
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

    /// Lets small writes go on for a while, although clients have outrun the disk. It works once, until the disk has caught up.
    pub fn renew_reserve(&self) {
        self.log.renew_reserve_once();
    }

    /// Whether clients' writes come out of their reserve.
    #[inline]
    pub fn is_store_behind(&self) -> bool {
        self.log.is_busy()
    }

    /// How much of that reserve one client may take before it counts as a bulk writer.
    pub fn share_of_reserve(&self) -> usize {
        self.log.reserve_bytes() / 8
    }

    /// Lets writes go on after the renewed reserve too. It works once, and is for clients that have not had their share.
    pub fn open_last_reserve(&self) {
        self.log.open_last_reserve();
    }

    /// Whether that was done, and the disk has not caught up since.
    #[inline]
    pub fn is_on_last_reserve(&self) -> bool {
        self.log.is_on_last_reserve()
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
