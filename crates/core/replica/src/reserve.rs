//! What a full disk still takes.
//!
//! The room that the store needs for its upkeep counts as taken, for all but the work that frees room. That waits only
//! while the store needs the rest to give room back.
//!
//! A disk counts as full while it still has a *reserve* free. Merges may use the first part of that, since the homes of a
//! range fill together and a deletion reaches them only behind the last writes. Work that frees room may use more. The rest
//! is for the store, which needs room to give room back. The log is freed as the reserve is used, so that it never keeps it.

use std::time::Duration;

use cellmesh_crdt::{Frame, KeyDelta};

use crate::uses::Use;
use crate::{Event, Refusal, Replica};

/// How many times its size in memory a change takes on disk before the log is trimmed: twice in the log, once in the store.
pub(crate) const COPIES: u64 = 3;
/// Smaller frames fill a disk too slowly to be worth a look at it each.
const WATCHED_FRAME_BYTES_MIN: usize = 8 << 10;
/// On a nearly full disk, frames are merged in pieces of this part of the reserve.
const PIECES_PER_RESERVE: u64 = 64;

/// How much room a disk has.
#[derive(Clone, Copy, Debug)]
pub struct Space {
    /// All that is free.
    pub free_bytes: u64,
    /// With less than this free, it counts as full.
    pub reserve_bytes: u64,
    /// The size of the disk.
    pub total_bytes: u64,
}

impl Space {
    /// Whether about so much is free.
    pub fn is_near(self, free_bytes: u64) -> bool {
        self.free_bytes.abs_diff(free_bytes) <= self.reserve_bytes / PIECES_PER_RESERVE
    }
}

impl Replica {
    /// How much room the disk has beside that for the store's upkeep, if that can be told.
    pub fn space(&self) -> Option<Space> {
        const LOOKS_MAX: usize = 3;
        let (mut space, mut upkeep_bytes) = (self.log.segments.device.space()?, 0);
        // A compaction that begins or ends between the two figures would count twice, or not at all.
        for _ in 0..LOOKS_MAX {
            upkeep_bytes = self.upkeep_bytes() as u64;
            if std::mem::replace(&mut space, self.log.segments.device.space()?).is_near(space.free_bytes) {
                break;
            }
        }
        Some(Space { free_bytes: space.free_bytes.saturating_sub(upkeep_bytes), ..space })
    }

    pub(crate) fn upkeep_bytes(&self) -> usize {
        self.cache.backing.store.upkeep_bytes() as usize
    }

    /// Whether so many more bytes would leave the disk short of full.
    pub(crate) fn has_room(&self, bytes: usize) -> bool {
        self.log.segments.device.has_room(bytes + self.upkeep_bytes())
    }

    /// What is free beyond the part of the reserve that this use must leave, if that can be told.
    pub(crate) fn room_for(&self, purpose: Use) -> Option<u64> {
        let space = if purpose.adds_values() { self.space() } else { self.log.segments.device.space() }?;
        Some(space.free_bytes.saturating_sub(space.reserve_bytes / 100 * purpose.percent_left()))
    }

    /// Why what is in the log may not be synced for more than a moment, if so.
    pub fn check_saving(&self) -> Result<(), Refusal> {
        self.health.check_not_exhausted()
    }

    /// Like [`Self::health`], but a full disk passes while enough of its reserve is left.
    #[inline]
    pub(crate) fn check_reserve(&self, purpose: Use) -> Result<(), Refusal> {
        self.health().or_else(|_| self.check_full_disk(purpose))
    }

    /// The same for the cell's own small records, which never wait.
    pub(crate) fn check_reserve_for_notes(&self) -> Result<(), Refusal> {
        let has_room = || self.check_saving().is_ok() && self.leaves_reserve(Use::Freeing, 0);
        self.health().or_else(|refusal| has_room().then_some(()).ok_or(refusal))
    }

    /// The same for the receipts that come ahead of other cells' writes.
    pub(crate) fn check_reserve_for_receipts(&self) -> Result<(), Refusal> {
        self.check_reserve(Use::Merging).or_else(|_| self.health())
    }

    /// The same for a merge, which waits for the store once merges have had their share.
    pub(crate) fn check_open_for(&self, purpose: Use) -> Result<(), Refusal> {
        self.check_reserve(purpose)?;
        if self.log.stops_merges() { Err(Refusal::Busy) } else { Ok(()) }
    }

    /// Whether merges wait for the store now.
    pub fn makes_merges_wait(&self) -> bool {
        self.log.stops_merges()
    }

    /// Whether the store should compact before it is given more in bulk.
    pub fn is_store_behind(&self) -> bool {
        self.cache.backing.store.is_behind()
    }

    /// Whether backlogs wait for that at this uptime. Otherwise the store would soon stall every write, clients' too.
    ///
    /// Clients alone may keep it behind for good, so a small part of each second is exempt.
    pub fn holds_backlogs(&self, uptime: Duration) -> bool {
        const EXEMPT_MILLISECONDS: u32 = 40;
        uptime.subsec_millis() >= EXEMPT_MILLISECONDS && self.is_store_behind() && self.health().is_ok()
    }

    /// [`Self::check_open_for`] for one frame. Large ones can fill the log faster than it is found to be too large, and then leave the store
    /// no room for the flush that would free it. So they wait for that flush.
    pub(crate) fn check_open_for_frame(&self, frame: &Frame) -> Result<(), Refusal> {
        self.check_open_for(self.use_of(frame))?;
        let bytes: usize = frame.keys.iter().map(KeyDelta::content_bytes).sum();
        if bytes >= WATCHED_FRAME_BYTES_MIN { self.check_room_for_piece(frame) } else { Ok(()) }
    }

    /// How much of a frame may be merged before the next look at the disk, if that is so full that it needs one.
    ///
    /// A whole frame, written three times, can be half of a small disk's reserve.
    pub(crate) fn tight_piece_bytes(&self, frame_bytes: usize) -> Option<usize> {
        let Space { free_bytes, reserve_bytes, .. } =
            (frame_bytes >= WATCHED_FRAME_BYTES_MIN).then(|| self.space())??;
        (free_bytes < 2 * reserve_bytes + COPIES * frame_bytes as u64)
            .then_some((reserve_bytes / PIECES_PER_RESERVE) as usize)
    }

    /// Why the next such piece must wait, if it must.
    pub(crate) fn check_room_for_piece(&self, frame: &Frame) -> Result<(), Refusal> {
        self.check_reserve(self.use_of(frame))?;
        if self.health().is_ok() && (self.owes_more_than_fits() || !self.has_room(0)) {
            self.health.announce(Event::SpareNeeded);
            return Err(Refusal::Busy);
        }
        Ok(())
    }

    /// Whether what has yet to be flushed could take from the reserve.
    pub(crate) fn owes_more_than_fits(&self) -> bool {
        let tail = self.log.tail.lock();
        let unstored_bytes = (tail.dirty_bytes + tail.cut_bytes) as u64;
        drop(tail);
        let owed_bytes = COPIES * unstored_bytes + self.log.segments.closed_bytes() as u64;
        owed_bytes > self.config.segment_bytes_min as u64
            && self.space().is_some_and(|space| space.free_bytes < owed_bytes + space.reserve_bytes)
    }

    #[cold]
    fn check_full_disk(&self, purpose: Use) -> Result<(), Refusal> {
        self.check_saving()?;
        let tail = self.log.tail.lock();
        let (unstored_bytes, has_logged) = (tail.dirty_bytes + tail.cut_bytes, tail.lsn() > *self.freed_log.lock());
        drop(tail);
        let owed_bytes = COPIES * unstored_bytes as u64;
        if self.leaves_reserve(purpose, owed_bytes) {
            let store = &self.cache.backing.store;
            let can_reclaim = purpose.adds_values()
                || self.leaves_reserve(purpose, owed_bytes + store.reclaiming_bytes(unstored_bytes as u64));
            can_reclaim.then_some(()).ok_or_else(|| {
                self.health.announce(Event::WriteBackDue);
                Refusal::Busy
            })
        } else if has_logged && self.space().is_some() {
            self.health.announce(Event::WriteBackDue);
            Err(Refusal::Busy)
        } else {
            Err(Refusal::DiskFull)
        }
    }

    fn leaves_reserve(&self, purpose: Use, bytes: u64) -> bool {
        self.room_for(purpose).is_some_and(|room_bytes| room_bytes > bytes)
    }

    /// Gives the reserve back what the log has taken of it. That also shows whether the disk takes any writes at all.
    pub(crate) fn free_reserve(&self) -> Result<(), Refusal> {
        let appended = self.appended();
        let is_due = match self.check_saving() {
            Ok(()) => appended > *self.freed_log.lock(),
            Err(_) => self.leaves_reserve(Use::Freeing, 0),
        };
        if is_due {
            self.shrink_log()?;
            *self.freed_log.lock() = appended;
            self.health.note_saving();
        } else {
            // The store may have given room back.
            self.health.announce(Event::Relieved);
        }
        Ok(())
    }
}
