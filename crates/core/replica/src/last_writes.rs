//! The cell's last write to each hash slot, which is all that a reply about a key there can show of its own.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Dot, HASH_SLOTS, Position};

use crate::Replica;

/// A write's number among all of this run. Unlike a dot's, it goes on under a new actor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Serial(pub(crate) u64);

#[derive(Default)]
pub(crate) struct LastWrites {
    /// By hash slot, or 0 for none.
    serials: OnceLock<Box<[AtomicU64]>>,
    /// How many writes the run's earlier actors have made. It changes only while all keys are locked.
    earlier_count: AtomicU64,
}

impl LastWrites {
    /// The key must still be locked, so that no read shows the write before this does.
    #[inline]
    pub fn note(&self, position: Position, dot: Dot) {
        if let Some(serials) = self.serials.get() {
            let serial = self.earlier_count.load(Ordering::Relaxed) + dot.sequence;
            serials[usize::from(position.hash_slot())].fetch_max(serial, Ordering::AcqRel);
        }
    }

    pub fn end_actor(&self, last: Dot) {
        self.earlier_count.fetch_add(last.sequence, Ordering::Relaxed);
    }
}

impl Replica {
    /// Notes them from now on.
    pub fn note_last_writes(&self) {
        self.last_writes.serials.get_or_init(|| (0..HASH_SLOTS).map(|_| AtomicU64::new(0)).collect());
    }

    /// The last write to the hash slot of this position, unless it has been forgotten.
    #[inline]
    pub fn last_write_near(&self, position: Position) -> Option<Serial> {
        let serial = self.last_writes.serials.get()?[usize::from(position.hash_slot())].load(Ordering::Acquire);
        (serial > 0).then_some(Serial(serial))
    }

    /// Forgets that one, unless another has followed it.
    #[inline]
    pub fn forget_last_write(&self, position: Position, Serial(serial): Serial) {
        if let Some(serials) = self.last_writes.serials.get() {
            let last = &serials[usize::from(position.hash_slot())];
            _ = last.compare_exchange(serial, 0, Ordering::AcqRel, Ordering::Relaxed);
        }
    }

    /// The dot of a write of this run.
    pub fn dot_of(&self, Serial(mut sequence): Serial) -> Dot {
        let tail = self.log.tail.lock();
        for last in &tail.ended {
            if sequence <= last.sequence {
                return Dot { sequence, ..*last };
            }
            sequence -= last.sequence;
        }
        Dot { sequence, ..tail.last_dot }
    }
}
