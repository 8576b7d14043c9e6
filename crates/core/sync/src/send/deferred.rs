//! Records that a link to a field cell has taken but not yet looked into, since a [crowd](super::crowd) may share their window.
//!
//! Over any one place, they come after all that is in the link's own window and queue.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Border, Span};
use cellmesh_replica::Record;

/// What a record is to the peer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Kind {
    News,
    /// A chunk of another cell's backlog.
    Bulk,
    /// It came from the peer, which still has it.
    Echo,
    /// It has left in the link's own window, and is kept only so that the next shared one is whole.
    Sent,
}

pub(super) struct Waiting {
    pub position: u64,
    pub record: Arc<Record>,
    pub weight: usize,
    /// What it takes of the link's share.
    pub charge: usize,
    pub kind: Kind,
}

/// All the records that touch a span, from some position of history on.
pub(super) struct Deferred {
    pub span: Span,
    pub from: u64,
    pub records: VecDeque<Waiting>,
    /// Whether it has outlasted the closing of a window.
    pub is_in_crowd: bool,
}

impl Deferred {
    pub fn positions(&self) -> Range<u64> {
        self.from..self.records.back().map_or(self.from, |last| last.position + 1)
    }

    pub fn weight(&self) -> usize {
        self.records.iter().map(|waiting| waiting.weight).sum()
    }

    fn unsent_weight(&self) -> usize {
        self.records.iter().filter(|waiting| waiting.kind != Kind::Sent).map(|waiting| waiting.charge).sum()
    }

    pub fn take_before(&mut self, position: u64) -> Vec<Waiting> {
        self.from = self.from.max(position);
        std::iter::from_fn(|| self.records.pop_front_if(|waiting| waiting.position < position)).collect()
    }
}

#[derive(Default)]
pub(super) struct Deferrals {
    /// By their start. None overlaps another.
    spans: BTreeMap<Border, Deferred>,
    /// What the records take that have yet to leave.
    weight: usize,
}

impl Deferrals {
    pub fn weight(&self) -> usize {
        self.weight
    }

    pub fn iter(&self) -> impl Iterator<Item = &Deferred> {
        self.spans.values()
    }

    /// Those of just this span.
    pub fn of(&self, span: &Span) -> Option<&Deferred> {
        self.spans.get(&span.start).filter(|deferred| deferred.span == *span)
    }

    /// Take all others that overlap the span first.
    pub fn push(&mut self, span: &Span, waiting: Waiting) {
        let new =
            || Deferred { span: span.clone(), from: waiting.position, records: VecDeque::new(), is_in_crowd: false };
        let deferred = self.spans.entry(span.start.clone()).or_insert_with(new);
        assert!(
            deferred.span == *span && deferred.positions().end <= waiting.position,
            "records are deferred in order"
        );
        self.weight += waiting.charge;
        deferred.records.push_back(waiting);
    }

    /// Takes all that overlap the span.
    pub fn take(&mut self, span: &Span) -> Vec<Deferred> {
        let reaching = self.spans.range(..&span.end).rev().take_while(|(_, deferred)| deferred.span.end > span.start);
        let Some(first) = reaching.last().map(|(start, _)| start.clone()) else { return Vec::new() };
        let taken = Vec::from_iter(self.spans.extract_if(first..span.end.clone(), |_, _| true).map(|(_, it)| it));
        self.weight -= taken.iter().map(Deferred::unsent_weight).sum::<usize>();
        taken
    }

    pub fn put_back(&mut self, deferred: Deferred) {
        self.weight += deferred.unsent_weight();
        self.spans.insert(deferred.span.start.clone(), deferred);
    }
}
