//! Bounds the memory of received messages over all of a cell's links, from their first piece until they are dropped.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytes::Bytes;
use cellmesh_crdt::Tier;

use crate::{Lane, NetError};

/// The largest request or reply, and its wrapping.
const FORWARDED_BYTES_MAX: usize = 272 << 20;
/// No other lane's messages come near this.
const MESSAGE_BYTES_MAX: usize = 32 << 20;
/// A link that holds less is not the one that filled the buffers, so it goes on.
const MODEST_BYTES: usize = 4 << 20;
/// What a message takes besides its bytes.
const OVERHEAD_BYTES: usize = 128;

/// What all links hold.
pub(crate) struct Buffers {
    held_bytes: AtomicUsize,
    pub(crate) bytes_max: AtomicUsize,
}

impl Default for Buffers {
    fn default() -> Self {
        Self { held_bytes: AtomicUsize::new(0), bytes_max: AtomicUsize::new(FORWARDED_BYTES_MAX) }
    }
}

/// What one link holds.
pub(crate) struct Account {
    buffers: Arc<Buffers>,
    held_bytes: AtomicUsize,
    tier: Tier,
}

impl Account {
    pub(crate) fn new(buffers: Arc<Buffers>, tier: Tier) -> Arc<Self> {
        Arc::new(Self { buffers, held_bytes: AtomicUsize::new(0), tier })
    }
}

/// A message, or as much of it as has come.
pub(crate) struct Buffer {
    bytes: Vec<u8>,
    account: Arc<Account>,
}

impl Buffer {
    pub(crate) fn new(account: Arc<Account>) -> Self {
        account.buffers.held_bytes.fetch_add(OVERHEAD_BYTES, Relaxed);
        account.held_bytes.fetch_add(OVERHEAD_BYTES, Relaxed);
        Self { bytes: Vec::new(), account }
    }

    /// Copies the piece, so that a small message that a handler keeps does not pin the whole read buffer.
    pub(crate) fn push(&mut self, lane: Lane, piece: &[u8]) -> Result<(), NetError> {
        let Account { buffers, held_bytes, tier } = &*self.account;
        self.bytes.extend_from_slice(piece);
        let [all_bytes, link_bytes] =
            [&buffers.held_bytes, held_bytes].map(|held| held.fetch_add(piece.len(), Relaxed));
        let is_forwarded = lane == Lane::Forward;
        if self.bytes.len() > if is_forwarded { FORWARDED_BYTES_MAX } else { MESSAGE_BYTES_MAX } {
            return Err(NetError::Protocol("a message is too large for its lane"));
        }
        // A small cell's client may read any value that a home has.
        let least_bytes = if *tier == Tier::Core { FORWARDED_BYTES_MAX } else { 0 };
        let has_room = all_bytes <= buffers.bytes_max.load(Relaxed).max(least_bytes) || link_bytes <= MODEST_BYTES;
        has_room.then_some(()).ok_or(NetError::Overfull)
    }

    pub(crate) fn into_message(self) -> Bytes {
        Bytes::from_owner(self)
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        for held in [&self.account.buffers.held_bytes, &self.account.held_bytes] {
            held.fetch_sub(OVERHEAD_BYTES + self.bytes.len(), Relaxed);
        }
    }
}
