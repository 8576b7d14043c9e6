//! The keys that no command may touch, since only some of their pieces are merged.

use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{Blob, Position};
use parking_lot::Mutex;

use crate::{Refusal, Replica};

/// A key is shut before its first piece takes its lock, and opened after the last, so a command that holds the lock
/// and finds it open sees all the pieces or none.
#[derive(Default)]
pub(super) struct ShutKeys {
    /// The bit of each one's position, so that other keys' commands take no lock.
    filter: AtomicU64,
    keys: Mutex<Vec<(Position, Blob)>>,
}

fn bit_of(position: Position) -> u64 {
    1 << (position.0 % u64::from(u64::BITS))
}

impl ShutKeys {
    pub fn set(&self, position: Position, key: &Blob, is_shut: bool) {
        let mut keys = self.keys.lock();
        keys.retain(|(_, other)| other != key);
        keys.extend(is_shut.then(|| (position, key.clone())));
        self.filter.store(keys.iter().fold(0, |bits, (position, _)| bits | bit_of(*position)), Ordering::Release);
    }
}

impl Replica {
    pub(crate) fn shut_names(&self) -> Vec<(Position, Blob)> {
        self.stage.shut.keys.lock().clone()
    }

    /// Refuses a key that is shut. Call it with the key locked.
    #[inline]
    pub(crate) fn check_not_shut(&self, position: Position, key: &[u8]) -> Result<(), Refusal> {
        let ShutKeys { filter, keys } = &self.stage.shut;
        if filter.load(Ordering::Acquire) & bit_of(position) == 0 || keys.lock().iter().all(|(_, shut)| **shut != *key)
        {
            return Ok(());
        }
        // On a disk that takes no writes the rest is not about to follow.
        self.health().and(Err(Refusal::Busy))
    }
}
