//! The memory of the cells that share this replica's data.
//!
//! A replica can refuse no saved write, and keeps all knowledge in memory. So whatever would not fit the smallest of them must
//! be refused where a client asks for it. See `journal/bugs/shortcuts-3-stranded-keys-overrun-memory.md`.

use std::sync::Arc;

use cellmesh_crdt::Spans;

use crate::Replica;

const MIB: u64 = 1 << 20;

/// What a small cell takes with no data.
const FIXED_BYTES: u64 = 48 * MIB;
/// A stretch of knowledge takes up to half of this in all its copies.
const STRETCH_BYTES: u64 = 6 << 10;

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

    /// The present ones. They are the same allocation until they change.
    pub fn memory_limits(&self) -> Arc<[MemoryLimit]> {
        self.memory_limits.read().clone()
    }
}
