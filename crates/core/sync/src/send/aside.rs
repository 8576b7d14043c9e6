//! The spans that a link which keeps transactions whole does not follow while a large value crosses in pieces.
//!
//! Other writes pass such a value. A transaction that has its key must not, so its ranges are *held* until the value has left.

use cellmesh_crdt::{Frame, KeyDelta, Span, Spans};
use cellmesh_replica::Record;

#[derive(Default)]
pub(super) struct Aside {
    /// Those of the large values, and the held ones.
    spans: Spans,
    held: Spans,
    /// Whether a queued transaction has lost a key to it.
    is_torn: bool,
}

impl Aside {
    pub fn is_empty(&self) -> bool {
        self.spans.is_empty()
    }

    /// Adds the span of a large value, which is about to be cut out of these frames.
    pub fn add<'a>(&mut self, span: &Span, mut queued: impl Iterator<Item = &'a Frame>) {
        self.spans.insert(span.clone());
        self.is_torn |= queued.any(|frame| KeyDelta::reaching(&frame.keys, span).next().is_some());
    }

    pub fn take_is_torn(&mut self) -> bool {
        std::mem::take(&mut self.is_torn)
    }

    pub fn has_key_of(&self, record: &Record) -> bool {
        self.spans.overlapping(&record.span).any(|span| KeyDelta::reaching(&record.keys, span).next().is_some())
    }

    pub fn hold(&mut self, span: Span) {
        self.spans.insert(span.clone());
        self.held.insert(span);
    }

    /// The span is started anew. Returns the held ones, which must be started with it.
    pub fn release(&mut self, span: &Span) -> Spans {
        let held = if self.spans.overlaps(span) { std::mem::take(&mut self.held) } else { Spans::new() };
        held.iter().chain([span]).for_each(|span| self.spans.remove(span.clone()));
        held
    }
}
