//! Dots for a command that needs one before its commit, because its later changes must name its earlier ones.
//!
//! Other writes draw their numbers meanwhile, and must not wait. So the command takes numbers that lie some way ahead, and
//! its commit skips the actor's count past them. If the count has reached them by then, the command is undone and tried
//! again from further ahead. No knowledge ever ends among them, since one log entry raises it past them all.

use std::cell::Cell;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use cellmesh_crdt::probe;

use crate::log::tail::Tail;

const LEAD_MIN: u64 = 64;
/// A command that was overtaken makes the lead this many times the writes that came meanwhile.
const LEAD_FACTOR: u64 = 4;
/// Each one that commits takes this part of the lead back.
const LEAD_DECAY: u64 = 16;

/// How far ahead the next such numbers lie.
#[derive(Default)]
pub(crate) struct Lead {
    distance: AtomicU64,
    /// Only one command at a time has any, since its commit would skip past another's.
    is_held: AtomicBool,
}

/// The numbers that one command has taken.
pub(crate) struct EarlyNumbers<'a> {
    lead: &'a Lead,
    taken: Cell<Option<Taken>>,
}

#[derive(Clone, Copy)]
struct Taken {
    /// The actor's count when the first was taken.
    count: u64,
    first: u64,
    last: u64,
}

impl<'a> EarlyNumbers<'a> {
    pub fn new(lead: &'a Lead) -> Self {
        Self { lead, taken: Cell::new(None) }
    }

    #[inline]
    pub fn are_taken(&self) -> bool {
        self.taken.get().is_some()
    }

    /// The next number, unless another command has some.
    pub fn take(&self, count: impl FnOnce() -> u64) -> Option<u64> {
        let taken = match self.taken.get() {
            Some(taken) => Taken { last: taken.last + 1, ..taken },
            None if self.lead.is_held.swap(true, Ordering::Acquire) => return None,
            None => {
                let count = count();
                let first = count + LEAD_MIN.max(self.lead.distance.load(Ordering::Relaxed));
                Taken { count, first, last: first }
            }
        };
        self.taken.set(Some(taken));
        Some(taken.last)
    }

    /// Makes the tail's next dot the one after them, unless other writes have had them. The tail must have every write.
    pub fn skip(&self, tail: &mut Tail) -> bool {
        let Some(Taken { count, first, last }) = self.taken.get() else { return true };
        let (are_free, distance) = (tail.last_dot.sequence < first, &self.lead.distance);
        if are_free {
            tail.last_dot.sequence = last;
            distance.fetch_sub(distance.load(Ordering::Relaxed) / LEAD_DECAY, Ordering::Relaxed);
        } else {
            probe!("a write with several dots is overtaken");
            distance.store(LEAD_FACTOR * (tail.last_dot.sequence - count), Ordering::Relaxed);
        }
        are_free
    }
}

impl Drop for EarlyNumbers<'_> {
    #[inline]
    fn drop(&mut self) {
        if self.are_taken() {
            self.lead.is_held.store(false, Ordering::Release);
        }
    }
}
