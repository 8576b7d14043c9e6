//! Orders a link's data behind the finish of an upgrade.
//!
//! A cell that has finished says so on each connection, ahead of any later byte. From there on its peer holds back whatever may
//! have a new form, until its own disk has the finish. So the last release never opens a folder with a new form in it, and is never
//! passed one by a cell that has yet to end its link.

use std::sync::atomic::AtomicU8;
use std::sync::atomic::Ordering::SeqCst;

use bytes::Bytes;
use cellmesh_crdt::protocol;

use crate::Lane;

/// How far the upgrade has come, for all of a cell's links.
pub(crate) struct Finish {
    /// The earliest protocol that this cell links with. It rises before the cell sends any new form.
    pub(crate) oldest: AtomicU8,
    /// The latest whose forms it takes.
    pub(crate) taken: AtomicU8,
    /// The latest that a peer has finished.
    pub(crate) heard: AtomicU8,
}

impl Default for Finish {
    fn default() -> Self {
        Self { oldest: protocol::OLDEST.into(), taken: u8::MAX.into(), heard: protocol::OLDEST.into() }
    }
}

/// One connection's part.
pub(crate) struct Gate {
    told: u8,
    heard: u8,
    /// The link's [account](crate::buffers) bounds them.
    held: Vec<(Lane, u64, Bytes)>,
}

impl Default for Gate {
    fn default() -> Self {
        Self { told: protocol::OLDEST, heard: protocol::OLDEST, held: Vec::new() }
    }
}

impl Gate {
    /// What must go ahead of a batch that has just been chosen, on a link of this protocol.
    pub(crate) fn poll_mark(&mut self, finish: &Finish, agreed: impl FnOnce() -> u8) -> Option<u8> {
        let oldest = finish.oldest.load(SeqCst);
        // A link of an earlier protocol is being closed, and is sent no new form before that.
        if oldest <= self.told || agreed() < oldest {
            return None;
        }
        self.told = oldest;
        Some(oldest)
    }

    pub(crate) fn handle_mark(&mut self, finish: &Finish, protocol: u8) {
        self.heard = self.heard.max(protocol);
        finish.heard.fetch_max(protocol, SeqCst);
    }

    /// Gives the message back unless it has to wait. The finish comes by the first lanes, and words have no stored forms.
    pub(crate) fn pass(&mut self, finish: &Finish, lane: Lane, number: u64, message: Bytes) -> Option<Bytes> {
        if lane <= Lane::Goals || (self.held.is_empty() && self.is_open(finish)) {
            return Some(message);
        }
        self.held.push((lane, number, message));
        None
    }

    /// The messages whose wait is over.
    pub(crate) fn release(&mut self, finish: &Finish) -> Vec<(Lane, u64, Bytes)> {
        if self.held.is_empty() || !self.is_open(finish) { Vec::new() } else { std::mem::take(&mut self.held) }
    }

    fn is_open(&self, finish: &Finish) -> bool {
        self.heard <= finish.taken.load(SeqCst)
    }
}
