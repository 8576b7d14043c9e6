//! The memory of the cells that share this replica's data.
//!
//! A replica can refuse no saved write, and keeps all knowledge in memory. So whatever would not fit the smallest of them must
//! be refused where a client asks for it. See `journal/bugs/shortcuts-3-stranded-keys-overrun-memory.md`.

use std::sync::Arc;

use cellmesh_crdt::{Border, Position, Spans};

use crate::Replica;

const MIB: u64 = 1 << 20;

/// What a small cell takes with no data.
const FIXED_BYTES: u64 = 56 * MIB;
/// A stretch of knowledge takes up to half of this in all its copies.
const STRETCH_BYTES: u64 = 8 << 10;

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
}

impl MemoryLimit {
    /// No cell starts with less.
    pub const BYTES_MIN: u64 = 64 * MIB;

    /// The largest value for a cell with this much memory.
    pub const fn value_bytes_max(memory_bytes: u64) -> usize {
        let (small, large) = (memory_bytes / 16, memory_bytes.saturating_sub(FIXED_BYTES) / VALUE_COPIES);
        (if small > large { small } else { large }) as usize
    }

    /// The stretches of knowledge that it has room for.
    pub fn stretches_max(&self) -> usize {
        (self.bytes.saturating_sub(FIXED_BYTES) / STRETCH_BYTES) as usize
    }
}

impl Replica {
    /// Replaces the limits. This cell's own is one of them.
    pub fn set_memory_limits(&self, limits: Vec<MemoryLimit>) {
        if *self.memory_limits() != *limits {
            *self.memory_limits.write() = limits.into();
        }
    }

    /// This cell's own. It keeps none that is larger.
    pub fn own_memory_limit(&self) -> Option<MemoryLimit> {
        self.memory_limits().iter().max_by_key(|limit| limit.bytes).cloned()
    }

    /// The limit that a value of this size passes at the position, if any.
    #[inline]
    pub(crate) fn passed_value_limit(&self, position: Position, bytes: usize) -> Option<usize> {
        (bytes > const { MemoryLimit::value_bytes_max(MemoryLimit::BYTES_MIN) }).then_some(())?;
        let (limits, border) = (self.memory_limits(), Border::before(position));
        let least = limits.iter().filter(|limit| limit.spans.contains(&border)).map(|limit| limit.bytes).min()?;
        Some(MemoryLimit::value_bytes_max(least)).filter(|most| bytes > most + ROW_SLACK_BYTES)
    }

    /// The present ones. They are the same allocation until they change.
    pub fn memory_limits(&self) -> Arc<[MemoryLimit]> {
        self.memory_limits.read().clone()
    }
}
