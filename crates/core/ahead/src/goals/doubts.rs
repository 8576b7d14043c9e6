//! Where a word is missing, since when, and by which cells this one has heard of that.
//!
//! A doubt is never told to a cell that it has come through. So it cannot go round a cycle, and ends as soon as the cell that
//! raised it no longer tells of it.

use std::time::Duration;

use cellmesh_crdt::{Span, Spans, without};
use serde::{Deserialize, Serialize};

use super::HOPS_MAX;
use super::words::Expiries;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Kind {
    /// A link's word is late. `STRICT` reads wait for it, and `MERGED` ones once it has expired.
    Late,
    /// The same, at a cell that has heard no other. So its own word is of no use to a cell that is as new to the span.
    Unheard,
    /// A link on the way may be about to end, so a replica beyond it must speak over any other link that it has. This holds
    /// up no read by itself.
    Unsettled,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(super) struct Doubt {
    kind: Kind,
    expiry: Duration,
    /// The cells that it has come through, from the one that raised it.
    way: Vec<u64>,
    spans: Vec<Span>,
}

impl Doubt {
    fn spans(&self) -> Spans {
        self.spans.iter().filter(|span| !span.is_empty()).cloned().collect()
    }

    fn overlaps(&self, spans: &Spans) -> bool {
        self.spans.iter().any(|span| !span.is_empty() && spans.overlaps(span))
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Doubts(Vec<Doubt>);

/// What peers must hear of at once when it changes.
pub(super) type DoubtsOutline = Vec<(Kind, Vec<u64>, Vec<Span>)>;

impl Doubts {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn raise(&mut self, kind: Kind, spans: &Spans, expiry: Duration) {
        let doubt = || Doubt { kind, expiry, way: Vec::new(), spans: spans.iter().cloned().collect() };
        self.0.extend((!spans.is_empty()).then(doubt));
    }

    pub fn raise_each(&mut self, kind: Kind, words: &Expiries) {
        self.0.extend(words.iter().map(|(span, expiry)| Doubt { kind, expiry, way: Vec::new(), spans: vec![span] }));
    }

    pub fn iter(&self) -> impl Iterator<Item = &Doubt> {
        self.0.iter()
    }

    /// Of all these, the one of each kind that expires first in each place of `within`, and of those the nearest. `spans_of` is
    /// given each one's way and spans, and returns where it counts.
    pub fn worst<'a>(
        all: impl IntoIterator<Item = &'a Doubt>,
        within: &Spans,
        spans_of: impl Fn(&[u64], Spans) -> Spans,
    ) -> Self {
        let mut all = Vec::from_iter(all.into_iter().filter(|doubt| doubt.overlaps(within)));
        all.sort_by_key(|doubt| (doubt.kind, doubt.expiry, doubt.way.len()));
        let mut worst = Vec::new();
        for of_kind in all.chunk_by(|one, other| one.kind == other.kind) {
            let mut open = within.clone();
            for doubt in of_kind {
                let spans = doubt.overlaps(&open).then(|| spans_of(&doubt.way, &doubt.spans() & &open));
                if let Some(spans) = spans.filter(|spans| !spans.is_empty()) {
                    open = without(&open, &spans);
                    worst.push(Doubt { spans: spans.into_iter().collect(), way: doubt.way.clone(), ..**doubt });
                }
            }
        }
        Self(worst)
    }

    /// As this cell has them from that peer. `own_time` turns the peer's expiries into this cell's.
    pub fn heard_from(mut self, peer: u64, spoken: &Spans, own_time: impl Fn(Duration) -> Duration) -> Self {
        // No goal comes from further away. And a doubt that went on would try every way through the links before it ended.
        self.0.retain(|doubt| doubt.way.len() < HOPS_MAX);
        for doubt in &mut self.0 {
            doubt.way.push(peer);
            doubt.expiry = own_time(doubt.expiry);
        }
        Self::worst(self.iter(), spoken, |_, spans| spans)
    }

    pub fn of_kind(&self, kind: Kind) -> Spans {
        self.0.iter().filter(|doubt| doubt.kind == kind).flat_map(Doubt::spans).collect()
    }

    /// The words that reads need.
    pub fn words(&self) -> Expiries {
        let words = self.0.iter().filter(|doubt| doubt.kind != Kind::Unsettled);
        words.flat_map(|doubt| doubt.spans.iter().map(|span| (span.clone(), doubt.expiry))).collect()
    }

    /// Each word that reads need: its expiry, and the cells that the doubt has come through.
    pub fn ways(&self) -> impl Iterator<Item = (Duration, &[u64])> {
        self.0.iter().filter(|doubt| doubt.kind != Kind::Unsettled).map(|doubt| (doubt.expiry, &doubt.way[..]))
    }

    pub fn outline(&self) -> DoubtsOutline {
        let mut outline = Vec::from_iter(self.0.iter().map(|it| (it.kind, it.way.clone(), it.spans.clone())));
        outline.sort_by(|one, other| (one.0, &one.1).cmp(&(other.0, &other.1)));
        outline
    }
}
