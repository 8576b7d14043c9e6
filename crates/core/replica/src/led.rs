//! The last writes of earlier runs that the log marks as *led*: their replies were to wait for a second home.

use std::collections::VecDeque;

use cellmesh_crdt::{Blob, Dot, Knowledge};

use crate::Replica;

/// Far more than can have been waiting for one commit, but for a bulk load.
const WRITES_MAX: usize = 4096;

/// What a start has found in the log.
#[derive(Default)]
pub struct LedWrites {
    /// Each with its one key, the oldest first.
    pub writes: VecDeque<(Blob, Dot)>,
    /// What the disk knew at that start. None of the writes has seen more.
    pub known: Knowledge,
}

impl LedWrites {
    pub(crate) fn add(&mut self, key: Blob, dot: Dot) {
        if self.writes.len() == WRITES_MAX {
            self.writes.pop_front();
        }
        self.writes.push_back((key, dot));
    }
}

impl Replica {
    /// Gives them, once.
    pub fn take_led_writes(&self) -> LedWrites {
        std::mem::take(&mut self.led_writes.lock())
    }
}
