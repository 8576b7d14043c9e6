//! Memory that is borrowed from the cache, before it is taken.
//!
//! What running work and ready replies hold is *passing*: it comes back by itself, so others can wait for it. A request that waits
//! is not, or two could wait for each other. Replies leave only as fast as their clients read, so work that adds none may go
//! beyond the room beside them, as far as the largest value does by itself.

use std::cell::Cell;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use crate::{Event, MemoryLimit, Refusal, Replica};

/// The room is lent in steps of this part of it. The first is free, so ordinary work neither waits nor is refused.
pub(crate) const STEPS: usize = 64;
/// Nothing waits for less than this part of the room, or a few slow clients would keep the largest work out for good.
const UNAWAITED_DIVISOR: usize = 8;
/// A value that comes from the store is there as it was read, as it is cached, and then mostly in a reply.
const READ_COPIES: usize = 3;

/// What some buffers hold.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Held {
    /// What comes back by itself.
    pub passing_bytes: usize,
    /// The rest.
    pub lasting_bytes: usize,
}

impl Held {
    /// All of it.
    pub fn bytes(self) -> usize {
        self.passing_bytes + self.lasting_bytes
    }
}

/// The same for all loans and buffers.
#[derive(Default)]
pub(crate) struct Lent {
    work_bytes: AtomicUsize,
    reply_bytes: AtomicUsize,
    lasting_bytes: AtomicUsize,
}

/// What one piece of work has borrowed. It is given back when it is dropped.
pub struct Loan<'a> {
    replica: &'a Replica,
    bytes: Cell<usize>,
}

impl Loan<'_> {
    /// Makes it about this large at least, unless the work must wait for others' memory.
    #[inline]
    pub fn grow_to(&self, bytes: usize) -> Result<(), Refusal> {
        if self.covers(bytes) { Ok(()) } else { self.borrow(bytes, self.replica.room_bytes()) }
    }

    /// The same for work that leaves no large reply behind.
    #[inline]
    pub fn grow_beside_replies(&self, bytes: usize) -> Result<(), Refusal> {
        if self.covers(bytes) {
            return Ok(());
        }
        let spare_bytes = self.replica.own_memory_limit().as_ref().map_or(0, MemoryLimit::spare_bytes);
        self.borrow(bytes, spare_bytes.max(self.replica.room_bytes()))
    }

    /// The same for reading so much from the store.
    #[inline]
    pub(crate) fn grow_to_read(&self, bytes: usize) -> Result<(), Refusal> {
        self.grow_to(READ_COPIES * bytes)
    }

    #[inline]
    pub(crate) fn covers(&self, bytes: usize) -> bool {
        bytes <= self.bytes.get() + self.replica.room_bytes() / STEPS
    }

    #[cold]
    fn borrow(&self, bytes: usize, bytes_with_replies_max: usize) -> Result<(), Refusal> {
        let (replica, room_bytes) = (self.replica, self.replica.room_bytes());
        let fits_beside = |others: usize, most: usize| {
            replica.lasting_bytes() + others + bytes <= most || others <= room_bytes / UNAWAITED_DIVISOR
        };
        let with_it = |work_bytes| {
            let (others, reply_bytes) = (work_bytes - self.bytes.get(), replica.lent.reply_bytes.load(Relaxed));
            let fits = fits_beside(others, room_bytes) && fits_beside(others + reply_bytes, bytes_with_replies_max);
            fits.then_some(others + bytes)
        };
        replica.lent.work_bytes.fetch_update(Relaxed, Relaxed, with_it).map_err(|_| Refusal::Busy)?;
        replica.take_from_cache(self.bytes.replace(bytes), bytes);
        Ok(())
    }

    /// Makes it this large, whatever the others hold.
    #[cold]
    pub fn resize(&self, bytes: usize) {
        let earlier_bytes = self.bytes.replace(bytes);
        // Wrapping, this also subtracts.
        self.replica.lent.work_bytes.fetch_add(bytes.wrapping_sub(earlier_bytes), Relaxed);
        self.replica.take_from_cache(earlier_bytes, bytes);
    }
}

impl Drop for Loan<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.bytes.get() > 0 {
            self.resize(0);
        }
    }
}

impl Replica {
    /// An empty loan.
    #[inline]
    pub fn loan(&self) -> Loan<'_> {
        Loan { replica: self, bytes: Cell::new(0) }
    }

    /// What large work and clients' buffers may take together.
    #[inline]
    pub fn room_bytes(&self) -> usize {
        self.config.room_bytes
    }

    /// What they take now.
    pub fn lent_bytes(&self) -> usize {
        self.cache.lent_bytes()
    }

    /// The part of that which no wait brings back.
    pub fn lasting_bytes(&self) -> usize {
        self.lent.lasting_bytes.load(Relaxed)
    }

    /// Whether [`Refusal::Busy`] may be for memory now.
    pub fn may_wait_for_memory(&self) -> bool {
        self.lent.work_bytes.load(Relaxed) + self.lent.reply_bytes.load(Relaxed) > self.room_bytes() / UNAWAITED_DIVISOR
    }

    /// Says that some buffers have gone from one size to another. The cache and large work get that much less.
    pub fn note_buffers(&self, earlier: Held, held: Held) {
        // Wrapping, these also subtract.
        self.lent.reply_bytes.fetch_add(held.passing_bytes.wrapping_sub(earlier.passing_bytes), Relaxed);
        self.lent.lasting_bytes.fetch_add(held.lasting_bytes.wrapping_sub(earlier.lasting_bytes), Relaxed);
        self.take_from_cache(earlier.bytes(), held.bytes());
    }

    fn take_from_cache(&self, earlier_bytes: usize, bytes: usize) {
        let (all_bytes, step_bytes) = (self.cache.lend(earlier_bytes, bytes), self.room_bytes().div_ceil(STEPS));
        if all_bytes / step_bytes > (all_bytes - bytes + earlier_bytes) / step_bytes {
            self.health.announce(Event::MemoryTaken);
        }
    }
}
