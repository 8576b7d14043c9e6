//! Each write and merge *books* its room on the disk before it is logged.
//!
//! What is in the log cannot be taken back, and the log is freed only once the store has flushed it. So a change that left no
//! room for that flush would leave the cell stuck, with no way to delete anything either.
//!
//! The rows that the cell *derives* are booked too: those of indexes, and of a large key's order. They can be made later, so
//! they take only what other cells' writes could.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};

use cellmesh_crdt::{Frame, KeyDelta};
use crossbeam_utils::CachePadded;
use parking_lot::Mutex;

use crate::own_room::Advance;
use crate::reserve::COPIES;
use crate::room::VERSION_BYTES;
use crate::uses::Use;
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
    /// How far the last look found room for orders, if it could tell.
    order_limit: Mutex<Option<u64>>,
    /// Whether other cells' values were booked since the last write-back.
    has_merged: AtomicBool,
    pub advance: Mutex<Advance>,
    /// How often other cells' writes have found no room, and how often removals were announced that may lie behind those.
    unfit_count: AtomicU64,
    awaited_removal_count: AtomicU64,
}

impl Bookings {
    pub fn booked(&self) -> u64 {
        self.booked.load(Relaxed)
    }

    pub fn unflushed(&self) -> u64 {
        self.booked().saturating_sub(self.flushed.load(Relaxed))
    }

    /// Books rows that follow from a change, and so cannot be refused.
    pub fn add(&self, bytes: usize) {
        self.booked.fetch_add(bytes as u64, Relaxed);
    }

    /// How large an order may be that is built now.
    pub fn order_room_bytes(&self) -> usize {
        self.order_limit.lock().map_or(usize::MAX, |limit| limit.saturating_sub(self.booked()) as usize)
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
    pub(crate) fn bookings(&self) -> &Bookings {
        &self.cache.backing.bookings
    }

    /// How many bytes of derived rows would leave so much free beyond the reserve.
    fn room_beside(&self, kept_bytes: usize) -> Option<usize> {
        let space = self.space()?;
        let room_bytes = space.free_bytes.saturating_sub(space.reserve_bytes + kept_bytes as u64) / COPIES;
        Some(room_bytes.saturating_sub(self.bookings().unflushed()) as usize)
    }

    /// How many bytes of derived rows may be added.
    pub(crate) fn derived_room_bytes(&self) -> usize {
        self.room_beside(self.kept_bytes()).unwrap_or(usize::MAX)
    }

    /// The same for a write-back. A field cell's own room is also for the rows that follow from its own writes.
    pub(crate) fn take_derived_room(&self) -> usize {
        let has_merged = self.bookings().has_merged.swap(false, Relaxed);
        self.room_beside(if has_merged { self.kept_bytes() } else { 0 }).unwrap_or(usize::MAX)
    }

    /// Orders are built where the disk cannot be asked.
    pub(crate) fn look_for_order_room(&self) {
        let limit = self.room_beside(self.kept_bytes()).map(|bytes| self.bookings().booked() + bytes as u64);
        *self.bookings().order_limit.lock() = limit;
    }

    pub(crate) fn count_if_unfit(&self, refusal: &Refusal) {
        self.bookings().unfit_count.fetch_add(u64::from(*refusal == Refusal::DiskFull), Relaxed);
    }

    /// It rises for as long as other cells' writes wait for room.
    pub fn unfit_count(&self) -> u64 {
        self.bookings().unfit_count.load(Relaxed)
    }

    /// Says that other cells are about to remove keys, so that links should soon ask anew for what waits for room.
    pub fn await_removals(&self) {
        self.bookings().awaited_removal_count.fetch_add(1, Relaxed);
    }

    /// How often that has been said.
    pub fn awaited_removal_count(&self) -> u64 {
        self.bookings().awaited_removal_count.load(Relaxed)
    }

    /// The same as [`Self::book`], for values of other cells.
    pub(crate) fn book_merged(&self, bytes: usize) -> Result<(), Refusal> {
        self.bookings().has_merged.store(true, Relaxed);
        self.book(bytes)
    }

    /// Books the room for a change of this size. It must wait if it fits only once the log is freed.
    #[inline]
    pub(crate) fn book(&self, bytes: usize) -> Result<(), Refusal> {
        let (Bookings { booked, limit, .. }, bytes) = (self.bookings(), bytes as u64);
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
        if self.use_of(frame).adds_values() { self.book_merged(merged_bytes(deltas)) } else { Ok(()) }
    }

    /// Whether the disk takes a merge of this size, at least once the log is freed.
    pub fn can_book(&self, bytes: usize) -> bool {
        self.fits(bytes) || {
            self.count_if_unfit(&Refusal::DiskFull);
            false
        }
    }

    fn fits(&self, bytes: usize) -> bool {
        let room_bytes = self.room_for(Use::Saving).unwrap_or(u64::MAX);
        let lacking_bytes = (COPIES * bytes as u64).saturating_sub(room_bytes);
        lacking_bytes == 0 || lacking_bytes <= self.spare_log_bytes()
    }

    /// Has the next change look at the disk again, and returns what those that are booked may yet take of it.
    pub fn recall_room(&self) -> u64 {
        self.bookings().limit.store(0, Relaxed);
        COPIES * self.bookings().unflushed()
    }

    /// What the log would give back if it shrank.
    pub(crate) fn spare_log_bytes(&self) -> u64 {
        let log_bytes: usize = self.log.segments.device.list().unwrap_or_default().iter().map(|(_, it)| it).sum();
        log_bytes.saturating_sub(SHRUNK_LOG_SEGMENTS * self.config.segment_bytes_min) as u64
    }

    /// Has the log shrink, and returns what tells a change to wait for that.
    pub(crate) fn await_shrinking(&self) -> Refusal {
        self.bookings().awaits_shrinking.store(true, Relaxed);
        self.health.announce(Event::SpareNeeded);
        Refusal::Busy
    }

    #[cold]
    fn look_for_room(&self, bytes: u64, end: u64) -> Result<(), Refusal> {
        let bookings = self.bookings();
        let room_bytes = self.room_for(Use::Saving).unwrap_or(u64::MAX);
        let unflushed_bytes = end.saturating_sub(bookings.flushed.load(Relaxed)).max(bytes);
        if let Some(spare_bytes) = room_bytes.checked_sub(COPIES * unflushed_bytes) {
            bookings.limit.store(end + (spare_bytes / COPIES).min(LOOK_BYTES), Relaxed);
            return Ok(());
        }
        if !self.fits(bytes as usize) {
            bookings.has_refused.store(true, Relaxed);
            return Err(Refusal::DiskFull);
        }
        Err(self.await_shrinking())
    }

    /// The store has flushed all that was booked up to here.
    pub(crate) fn settle_bookings(&self, booked: u64) {
        self.bookings().flushed.store(booked, Relaxed);
        self.look_for_order_room();
        if self.bookings().has_refused.swap(false, Relaxed) {
            self.health.announce(Event::MergeDue);
        }
    }
}
