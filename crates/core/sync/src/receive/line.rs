//! A link's place in the line for a span that other links merge into. It waits there between polls, and takes no thread meanwhile.

use std::task::Waker;

use cellmesh_crdt::Span;
use cellmesh_replica::{Replica, SpanTurn};

pub(super) struct Line {
    pub waker: Waker,
    /// The turn that the link has had to wait for. It lasts for one poll, which may merge many frames.
    awaited: Option<SpanTurn>,
    /// Whether the present poll, or else the last, has stopped for that.
    is_waiting: bool,
}

impl Default for Line {
    fn default() -> Self {
        Self { waker: Waker::noop().clone(), awaited: None, is_waiting: false }
    }
}

impl Line {
    /// Returns none if the link must wait. What it returns otherwise is to be kept while the frame is merged.
    pub fn enter(&mut self, span: &Span, is_backlog: bool, replica: &Replica) -> Option<Option<SpanTurn>> {
        if let Some(turn) = self.awaited.as_ref().filter(|turn| turn.covers(span)) {
            self.is_waiting = !turn.has_come();
            return (!self.is_waiting).then_some(None);
        }
        self.awaited.take_if(|turn| turn.touches(span));
        let turn = replica.ask_for_turn(span, is_backlog, &self.waker);
        if turn.has_come() {
            return Some(Some(turn));
        }
        (self.awaited, self.is_waiting) = (Some(turn), true);
        None
    }

    pub fn is_waiting(&self) -> bool {
        self.is_waiting
    }

    /// Begins a poll.
    pub fn begin(&mut self) {
        self.is_waiting = false;
    }

    /// Lets the next link in, unless this one still waits.
    pub fn end(&mut self) {
        self.awaited.take_if(|_| !self.is_waiting);
    }

    pub fn leave(&mut self) {
        (self.awaited, self.is_waiting) = (None, false);
    }
}
