//! Bounds what a link keeps of a field cell's word on what it has and wants.
//!
//! Unlike a frame, such a word cannot be put off, so the link ends. See `journal/bugs/limits-1-a-link-keeps-all-that-its-peer-claims.md`.

use cellmesh_crdt::Knowledge;

use crate::wire::{Malformed, Progress, ToSender};

/// All is weighed again once so much may have been added.
const DUE_BYTES: usize = 1 << 20;
/// That takes a poll, and no peer has so much to say between two.
const UNWEIGHED_BYTES_MAX: usize = 64 << 20;

/// The most memory that the peer's words since the last weighing can have added.
#[derive(Default)]
pub(crate) struct Unweighed {
    said_bytes: usize,
    other_bytes: usize,
}

impl Unweighed {
    pub fn add_message(&mut self, message: &ToSender) -> Result<(), Malformed> {
        let has_room = self.said_bytes <= UNWEIGHED_BYTES_MAX;
        self.said_bytes += match message {
            ToSender::Want { spans, knowledge, staged } => {
                let all = staged.iter().map(|Progress(staged)| staged).chain([knowledge]);
                size_of_val(&spans[..]) + all.map(Knowledge::memory_bytes).sum::<usize>()
            }
            ToSender::Stop { spans, .. } | ToSender::Ack { staged: spans, .. } => size_of_val(&spans[..]),
            ToSender::Transactions(knowledge) | ToSender::Shown(knowledge) => knowledge.memory_bytes(),
            _ => 0,
        };
        has_room.then_some(()).ok_or(Malformed("the peer claims knowledge faster than it can be weighed"))
    }

    /// For frames and their vouchers, which come only in polls.
    pub fn add(&mut self, bytes: usize) {
        self.other_bytes += bytes;
    }

    pub fn is_due(&self) -> bool {
        self.said_bytes + self.other_bytes > DUE_BYTES
    }
}
