//! The end of a field cell's disk, which is kept for its own clients.
//!
//! What other cells write can wait at a home, but a dark cell has nowhere else to put its own writes. So all that comes from
//! others stops short of that room: merges first, and then the keys that reads fetch in their place, and the writes that neighbours
//! forward. Deletions never stop, and the traces that some of them leave have an [`Advance`].

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cellmesh_crdt::{Frame, Tier};

use crate::bookings::merged_bytes;
use crate::reserve::COPIES;
use crate::uses::Use;
use crate::{Refusal, Replica, Space};

/// The room is this part of the disk, but no more than so much.
const DISK_SHARE: u64 = 10;
const BYTES_MAX: u64 = 1 << 30;
/// The log is freed for others' writes only if that gains this part of the room, since clients' writes wait meanwhile.
const GAIN_SHARE_MIN: u64 = 64;
/// This part of the room stays free beyond it, when all else from other cells has stopped. It is for the [`Advance`].
const LAST_MARGIN_SHARE: u64 = 16;
/// More than the room, with the most that a store copies at once.
const AMPLE_BYTES: u64 = 4 << 30;

/// How other cells' writes come.
#[derive(Clone, Copy, Debug)]
pub enum Inflow {
    /// In frames or a fill.
    Merged,
    /// Ahead of those, as fetched keys, receipts and forwarded writes do.
    Ahead,
}

impl Space {
    /// What must stay free on a field cell's disk. The part beyond its own room is for the store's upkeep, and for later inflows.
    pub fn floor_for(self, inflow: Inflow) -> u64 {
        let margin_share = match inflow {
            Inflow::Merged => 4,
            Inflow::Ahead => LAST_MARGIN_SHARE,
        };
        self.own_bytes() + self.own_bytes() / margin_share
    }

    fn own_bytes(self) -> u64 {
        (self.total_bytes / DISK_SHARE).min(BYTES_MAX)
    }
}

/// What the traces of other cells' removals have taken since there was last room for them.
///
/// Nothing tells beforehand whether a removal frees more than it leaves. So they may take a fixed amount however little is
/// free, and whatever room they give back.
#[derive(Default)]
pub(crate) struct Advance {
    taken_bytes: u64,
    /// The most that has been free meanwhile.
    free_bytes: u64,
}

impl Advance {
    fn take(&mut self, space: Space, bytes: u64) -> Result<(), Refusal> {
        self.taken_bytes = self.taken_bytes.saturating_sub(space.free_bytes.saturating_sub(self.free_bytes));
        self.free_bytes = self.free_bytes.max(space.free_bytes);
        // The last frame may pass the limit, or a large one would never fit.
        (self.taken_bytes < space.own_bytes() / LAST_MARGIN_SHARE).then_some(()).ok_or(Refusal::DiskFull)?;
        self.taken_bytes += bytes;
        Ok(())
    }
}

/// Counts a frame against the room until it is booked, so that several links cannot each take the same.
pub(crate) struct Admission<'a>(&'a AtomicU64, u64);

impl Drop for Admission<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, Relaxed);
    }
}

impl Replica {
    /// The disk's space, if the cell keeps room for its own writes.
    fn guarded_space(&self) -> Option<Space> {
        if self.tier() == Some(Tier::Field) { self.space() } else { None }
    }

    /// What others' merges leave free beyond the disk's reserve.
    pub fn kept_bytes(&self) -> usize {
        self.guarded_space().map_or(0, |space| space.floor_for(Inflow::Merged).saturating_sub(space.reserve_bytes))
            as usize
    }

    /// Whether so much of other cells' writes would leave the cell its own room, at least once the log is freed.
    pub fn has_room_for_others(&self, inflow: Inflow, bytes: usize) -> bool {
        let checked = self.guarded_space().map_or(Ok(()), |it| self.check_room_for_others(it, inflow, bytes as u64));
        checked.inspect_err(|refusal| self.count_if_unfit(refusal)) != Err(Refusal::DiskFull)
    }

    /// Whether so much of them may go to the store as sorted files. It later copies many of those in one go.
    pub(crate) fn may_ingest(&self, bytes: u64) -> bool {
        self.guarded_space().is_none_or(|space| space.free_bytes >= AMPLE_BYTES + bytes)
    }

    /// Has a key that is shut wait for the log to shrink, if its merge would otherwise take from the room. It never stops.
    pub(crate) fn pace_shut_key(&self) -> Result<(), Refusal> {
        let unflushed_bytes = self.bookings().unflushed();
        let is_due = |space: Space| {
            space.free_bytes < space.floor_for(Inflow::Merged) + COPIES * unflushed_bytes
                && unflushed_bytes >= space.own_bytes() / GAIN_SHARE_MIN
        };
        if self.guarded_space().is_some_and(is_due) { Err(self.await_shrinking()) } else { Ok(()) }
    }

    /// Books the room for what comes ahead of frames, if that leaves the cell its own.
    pub fn book_for_others(&self, bytes: usize) -> Result<(), Refusal> {
        let Some(space) = self.guarded_space() else { return Ok(()) };
        self.let_in(space, Inflow::Ahead, bytes as u64).and_then(|_admission| self.book_merged(bytes))
    }

    /// Books the room for a write that another cell has forwarded.
    pub(crate) fn book_forwarded(&self, bytes: usize) -> Result<(), Refusal> {
        if bytes > 0 && self.guarded_space().is_some() { self.book_for_others(bytes) } else { self.book(bytes) }
    }

    /// Keep what it returns until the frame is merged.
    pub(crate) fn admit_frame(&self, frame: &Frame, inflow: Inflow) -> Result<Option<Admission<'_>>, Refusal> {
        let Some(space) = self.guarded_space() else { return Ok(None) };
        let bytes = merged_bytes(&frame.keys) as u64;
        match self.use_of(frame) {
            Use::Merging | Use::Saving => self.let_in(space, inflow, bytes).map(Some),
            Use::Trading => self.let_in(space, Inflow::Ahead, bytes).map(Some),
            Use::Tracing => {
                match self.let_in(space, Inflow::Ahead, bytes) {
                    Err(Refusal::DiskFull) => self.bookings().advance.lock().take(space, bytes)?,
                    admission => admission.map(|_| self.bookings().add(bytes as usize))?,
                }
                Ok(None)
            }
            Use::Freeing => Ok(None),
        }
    }

    fn let_in(&self, space: Space, inflow: Inflow, bytes: u64) -> Result<Admission<'_>, Refusal> {
        let admitted = &self.bookings().admitted;
        let (others, admission) = (admitted.fetch_add(bytes, Relaxed), Admission(admitted, bytes));
        match self.check_room_for_others(space, inflow, bytes + others) {
            Ok(()) => {
                *self.bookings().advance.lock() = Advance::default();
                Ok(admission)
            }
            Err(Refusal::Busy) => Err(self.await_shrinking()),
            Err(refusal) => Err(refusal),
        }
    }

    /// It is [`Refusal::Busy`] if they fit only once the log is freed.
    fn check_room_for_others(&self, space: Space, inflow: Inflow, bytes: u64) -> Result<(), Refusal> {
        // A key that arrives in pieces cannot stop once it has begun to merge.
        let merged_bytes = self.staged_bytes() + COPIES * bytes;
        // However little is logged, it may be what has the log make its next segment.
        let needed_bytes = space.floor_for(inflow) + merged_bytes + self.log.segments.small_bytes_max() as u64;
        let unflushed_bytes = self.bookings().unflushed();
        if space.free_bytes >= needed_bytes + COPIES * unflushed_bytes {
            return Ok(());
        }
        let gain_bytes_min = space.own_bytes() / GAIN_SHARE_MIN;
        let fits_later = space.free_bytes + self.spare_log_bytes() >= needed_bytes + unflushed_bytes + gain_bytes_min;
        Err(if fits_later { Refusal::Busy } else { Refusal::DiskFull })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_room_is_a_tenth_of_the_disk_or_a_gibibyte_if_that_is_less() {
        for (total_bytes, own_bytes) in [(250 << 20, 25 << 20), (10 << 30, 1 << 30), (4 << 40, 1 << 30)] {
            let space = Space { free_bytes: 0, reserve_bytes: 0, total_bytes };
            for inflow in [Inflow::Merged, Inflow::Ahead] {
                assert!((own_bytes..=own_bytes * 5 / 4).contains(&space.floor_for(inflow)), "{space:?}");
            }
        }
    }
}
