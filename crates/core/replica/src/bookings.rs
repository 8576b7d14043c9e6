//! Each write and merge *books* its room on the disk before it is logged.
//!
//! What is in the log cannot be taken back, and the log is freed only once the store has flushed it. So a change that left no
//! room for that flush would leave the cell stuck, with no way to delete anything either.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use cellmesh_crdt::{Frame, KeyDelta};
use crossbeam_utils::CachePadded;

use crate::reserve::{COPIES, Use};
use crate::room::VERSION_BYTES;
use crate::{Event, Refusal, Replica};

/// The most that is booked between two looks at the disk, which others may be filling too.
const LOOK_BYTES: u64 = 1 << 20;
/// A log that has shrunk takes up to this many of the smallest segments.
const SHRUNK_LOG_SEGMENTS: usize = 4;

/// Bytes of changes, counted from the start.
#[derive(Default)]
pub(crate) struct Bookings {
    booked: CachePadded<AtomicU64>,
    /// How far the last look found room.
    limit: AtomicU64,
    flushed: AtomicU64,
    /// Those of other cells that a field cell has [let in](crate::own_room), and may not have booked yet.
    pub admitted: AtomicU64,
    /// Whether a change waits for the log to shrink, and whether one was refused since the last flush.
    awaits_shrinking: AtomicBool,
    has_refused: AtomicBool,
}

impl Bookings {
    pub fn booked(&self) -> u64 {
        self.booked.load(Relaxed)
    }

    pub fn unflushed(&self) -> u64 {
        self.booked().saturating_sub(self.flushed.load(Relaxed))
    }

    /// Whether the caller must shrink the log.
    pub fn take_wish(&self) -> bool {
        self.awaits_shrinking.swap(false, Relaxed)
    }
}

/// What these changes of a frame are booked as.
pub(crate) fn merged_bytes(deltas: &[KeyDelta]) -> usize {
    let part_count = |delta: &KeyDelta| delta.units.iter().map(|unit| unit.parts.len()).sum::<usize>();
    deltas.iter().map(|delta| delta.content_bytes() + part_count(delta) * VERSION_BYTES).sum()
}

impl Replica {
    /// Books the room for a change of this size. It must wait if it fits only once the log is freed.
    #[inline]
    pub(crate) fn book(&self, bytes: usize) -> Result<(), Refusal> {
        let (Bookings { booked, limit, .. }, bytes) = (&self.bookings, bytes as u64);
        let add = |earlier: u64| Some(earlier + bytes).filter(|end| *end <= limit.load(Relaxed));
        while bytes > 0
            && let Err(earlier) = booked.fetch_update(Relaxed, Relaxed, add)
        {
            self.look_for_room(bytes, earlier + bytes)?;
        }
        Ok(())
    }

    /// The same for some keys of a frame, unless that only takes away.
    pub(crate) fn book_merge(&self, frame: &Frame, deltas: &[KeyDelta]) -> Result<(), Refusal> {
        match Use::of(frame) {
            Use::Merging => self.book(merged_bytes(deltas)),
            Use::Freeing => Ok(()),
        }
    }

    /// Whether the disk takes a change of this size, at least once the log is freed.
    pub fn can_book(&self, bytes: usize) -> bool {
        let room_bytes = self.space().map_or(u64::MAX, |space| space.room_for(Use::Freeing));
        let lacking_bytes = (COPIES * bytes as u64).saturating_sub(room_bytes);
        lacking_bytes == 0 || lacking_bytes <= self.spare_log_bytes()
    }

    /// What the log would give back if it shrank.
    pub(crate) fn spare_log_bytes(&self) -> u64 {
        let log_bytes: usize = self.log.segments.device.list().unwrap_or_default().iter().map(|(_, it)| it).sum();
        log_bytes.saturating_sub(SHRUNK_LOG_SEGMENTS * self.config.segment_bytes_min) as u64
    }

    /// Has the log shrink, and returns what tells a change to wait for that.
    pub(crate) fn await_shrinking(&self) -> Refusal {
        self.bookings.awaits_shrinking.store(true, Relaxed);
        self.health.announce(Event::SpareNeeded);
        Refusal::Busy
    }

    #[cold]
    fn look_for_room(&self, bytes: u64, end: u64) -> Result<(), Refusal> {
        let bookings = &self.bookings;
        let room_bytes = self.space().map_or(u64::MAX, |space| space.room_for(Use::Freeing));
        let unflushed_bytes = end.saturating_sub(bookings.flushed.load(Relaxed)).max(bytes);
        if let Some(spare_bytes) = room_bytes.checked_sub(COPIES * unflushed_bytes) {
            bookings.limit.store(end + (spare_bytes / COPIES).min(LOOK_BYTES), Relaxed);
            return Ok(());
        }
        if !self.can_book(bytes as usize) {
            bookings.has_refused.store(true, Relaxed);
            return Err(Refusal::DiskFull);
        }
        Err(self.await_shrinking())
    }

    /// The store has flushed all that was booked up to here.
    pub(crate) fn settle_bookings(&self, booked: u64) {
        self.bookings.flushed.store(booked, Relaxed);
        if self.bookings.has_refused.swap(false, Relaxed) {
            self.health.announce(Event::MergeDue);
        }
    }
}
