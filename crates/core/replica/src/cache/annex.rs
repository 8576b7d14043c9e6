//! Which shard a position is in.
//!
//! Work on a heavy key, such as a document of many edits, can hold its shard for a tenth of a second. So each shard can
//! move one such position to an *annex*: a shard that it shares only with other heavy keys.

use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::Position;

const SHARDS_PER_ANNEX: usize = 16;

/// The ordinary shards come first, and then the annexes. A position moves only while both its shards are locked.
pub(super) struct Annexes {
    /// For each ordinary shard, the position that it has moved out, or else one that does not belong to it.
    moved: Box<[AtomicU64]>,
}

impl Annexes {
    /// For at least this many ordinary shards.
    pub fn new(shards: usize) -> Self {
        Self { moved: (0..shards.max(2).next_power_of_two() as u64).map(|index| AtomicU64::new(!index)).collect() }
    }

    pub fn shard_count(&self) -> usize {
        self.moved.len() + self.moved.len().div_ceil(SHARDS_PER_ANNEX)
    }

    /// The position's shard. That can change until it is locked.
    #[inline]
    pub fn index(&self, position: Position) -> usize {
        let [ordinary, annex] = self.choices(position);
        if self.moved[ordinary].load(Ordering::Relaxed) == position.0 { annex } else { ordinary }
    }

    /// The position's ordinary shard, and the annex of that.
    #[inline]
    pub fn choices(&self, position: Position) -> [usize; 2] {
        let ordinary = position.0 as usize & (self.moved.len() - 1);
        [ordinary, self.moved.len() + ordinary / SHARDS_PER_ANNEX]
    }

    /// The position that would have to leave the annex for this one to move there.
    pub fn rival(&self, position: Position) -> Option<Position> {
        let [ordinary, _] = self.choices(position);
        Some(Position(self.moved[ordinary].load(Ordering::Relaxed))).filter(|it| self.choices(*it)[0] == ordinary)
    }

    pub fn note_moved(&self, position: Position) {
        self.moved[self.choices(position)[0]].store(position.0, Ordering::Relaxed);
    }
}
