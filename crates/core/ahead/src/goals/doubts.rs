//! Where a word is missing, and since when.

use std::time::Duration;

use cellmesh_crdt::{Span, Spans};

use super::words::Expiries;
pub(super) use crate::wire::Kind;

impl Kind {
    pub const ALL: [Self; 3] = [Self::Late, Self::Unheard, Self::Unsettled];
}

/// The worst doubt of each kind in each place, whoever raised it.
#[derive(Clone, Debug, Default)]
pub(super) struct Doubts([Expiries; Kind::ALL.len()]);

/// Where reads wait because of some doubts. Peers must hear at once when that changes.
pub(super) type DoubtsOutline = ([Spans; Kind::ALL.len()], Spans);

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.0.iter().all(Expiries::is_empty)
    }

    pub fn of_kind(&self, kind: Kind) -> &Expiries {
        &self.0[kind as usize]
    }

    pub fn iter(&self) -> impl Iterator<Item = (Kind, Span, Duration)> {
        Kind::ALL.into_iter().flat_map(|kind| self.of_kind(kind).iter().map(move |(span, expiry)| (kind, span, expiry)))
    }

    pub fn raise(&mut self, kind: Kind, spans: &Spans, expiry: Duration) {
        self.0[kind as usize].add(spans, expiry);
    }

    pub fn raise_each(&mut self, kind: Kind, words: impl IntoIterator<Item = (Span, Duration)>) {
        self.0[kind as usize].extend(words);
    }

    /// Adds the others, as far as they lie in these spans.
    pub fn join(&mut self, others: &Self, within: &Spans) {
        self.0.iter_mut().zip(&others.0).for_each(|(own, other)| own.extend(other.within(within)));
    }

    pub fn outline(&self, now: Duration) -> DoubtsOutline {
        (self.0.each_ref().map(Expiries::spans), self.of_kind(Kind::Late).before(now))
    }
}
