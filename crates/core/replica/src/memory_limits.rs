//! The memory of the cells that share this replica's data.
//!
//! A replica can refuse no saved write, and keeps all knowledge in memory. So whatever would not fit the smallest of them must
//! be refused where a client asks for it. See `journal/bugs/shortcuts-3-stranded-keys-overrun-memory.md`.

use std::sync::Arc;

use cellmesh_crdt::{Border, Position, RING, Spans};

use crate::Replica;

const MIB: u64 = 1 << 20;

/// What a small cell takes with no data.
const FIXED_BYTES: u64 = 56 * MIB;
/// A stretch of knowledge takes up to half of this in all its copies.
const STRETCH_BYTES: u64 = 8 << 10;
/// That holds where its key was fetched. Any other replica has room for so many times as many.
const OTHERS_STRETCHES_FACTOR: usize = 3;
/// The smallest cell bears these if the kernel drops some of its code from memory. That is asked only of a dark one, which gets
/// them only if their source goes dark too, and stays so for longer.
const DARK_STRETCHES_MIN: usize = 12 << 10;

/// Writing or merging a value takes up to so many times its size.
const VALUE_COPIES: u64 = 6;
/// What a value's row may take beside its bytes.
pub(crate) const ROW_SLACK_BYTES: usize = 64 << 10;

/// Some replica of all these spans has only so much memory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MemoryLimit {
    /// What it shares with this replica.
    pub spans: Spans,
    /// Its cell's whole budget.
    pub bytes: u64,
    /// The stretches of knowledge that this cell's fetches may bring those spans to.
    pub stretches_max: usize,
}

impl MemoryLimit {
    /// No cell starts with less.
    pub const BYTES_MIN: u64 = 64 * MIB;

    /// The stretches of a ship that is lost stay for good. This part of the room is left however many they are.
    pub const LEFT_DIVISOR: usize = 8;

    /// The largest value for a cell with this much memory.
    pub const fn value_bytes_max(memory_bytes: u64) -> usize {
        let (small, large) = (memory_bytes / 16, memory_bytes.saturating_sub(FIXED_BYTES) / VALUE_COPIES);
        (if small > large { small } else { large }) as usize
    }

    /// That of this cell.
    pub fn own(bytes: u64) -> Self {
        Self { spans: [RING.clone()].into(), bytes, stretches_max: Self::own_stretches(bytes) }
    }

    /// That of another, which may be dark.
    pub fn of_other(spans: Spans, bytes: u64) -> Self {
        Self { spans, bytes, stretches_max: Self::stretches_left(bytes, true, 0) }
    }

    /// The stretches that another replica can bear for this cell's fetches, once further cells' have taken so many.
    pub fn stretches_left(bytes: u64, is_dark: bool, taken: usize) -> usize {
        let (its_own, least) = (Self::own_stretches(bytes), if is_dark { DARK_STRETCHES_MIN } else { 0 });
        let [for_one, for_all] = [1, OTHERS_STRETCHES_FACTOR].map(|factor| (factor * its_own).max(least));
        for_all.saturating_sub(taken).clamp(for_one / Self::LEFT_DIVISOR, for_one)
    }

    fn own_stretches(bytes: u64) -> usize {
        (bytes.saturating_sub(FIXED_BYTES) / STRETCH_BYTES) as usize
    }

    /// What its fixed costs leave.
    pub(crate) fn spare_bytes(&self) -> usize {
        self.bytes.saturating_sub(FIXED_BYTES) as usize
    }
}

impl Replica {
    /// Replaces the limits. This cell's own is the last.
    pub fn set_memory_limits(&self, limits: Vec<MemoryLimit>) {
        if *self.memory_limits() != *limits {
            *self.memory_limits.write() = limits.into();
        }
    }

    /// This cell's own.
    pub fn own_memory_limit(&self) -> Option<MemoryLimit> {
        self.memory_limits().last().cloned()
    }

    /// The limit that a value of this size passes at the position, if any.
    #[inline]
    pub(crate) fn passed_value_limit(&self, position: Position, bytes: usize) -> Option<usize> {
        (bytes > const { MemoryLimit::value_bytes_max(MemoryLimit::BYTES_MIN) }).then_some(())?;
        let (limits, border) = (self.memory_limits(), Border::before(position));
        let least = limits.iter().filter(|limit| limit.spans.contains(&border)).map(|limit| limit.bytes).min()?;
        Some(MemoryLimit::value_bytes_max(least)).filter(|most| bytes > *most)
    }

    /// The present ones. They are the same allocation until they change.
    pub fn memory_limits(&self) -> Arc<[MemoryLimit]> {
        self.memory_limits.read().clone()
    }
}
