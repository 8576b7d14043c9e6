//! How long the words that a cell has heard will do for `MERGED` reads.

use std::time::Duration;

use cellmesh_crdt::{Border, Span, Spans, overlap};
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

/// For each span whose word is late, when that word *expires*: from then on, a write that it does not name may be due.
/// Of two times, the earlier counts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Span, Duration)>", into = "Vec<(Span, Duration)>")]
pub(crate) struct Expiries(RangeMap<Border, Duration>);

impl Expiries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (Span, Duration)> {
        self.0.iter().map(|(span, time)| (span.clone(), *time))
    }

    pub fn spans(&self) -> Spans {
        self.iter().map(|(span, _)| span).collect()
    }

    /// Where the word expires before this time.
    pub fn before(&self, time: Duration) -> Spans {
        self.iter().filter(|(_, expiry)| *expiry < time).map(|(span, _)| span).collect()
    }

    /// The same within one span.
    pub fn before_within<'a>(&'a self, time: Duration, span: &'a Span) -> impl Iterator<Item = Span> + 'a {
        self.0
            .overlapping(span)
            .filter(move |(_, expiry)| **expiry < time)
            .filter_map(|(other, _)| overlap(span, other))
    }

    /// The same words, if each did for this much longer.
    pub fn later_by(&self, time: Duration) -> Self {
        Self(self.iter().map(|(span, expiry)| (span, expiry + time)).collect())
    }

    pub fn earliest(&self, span: &Span) -> Option<Duration> {
        self.0.overlapping(span).map(|(_, time)| *time).min()
    }

    /// The parts of the span where no word is late.
    pub fn gaps(&self, span: &Span) -> Vec<Span> {
        self.0.gaps(span).collect()
    }

    pub fn within<'a>(&'a self, spans: &'a Spans) -> impl Iterator<Item = (Span, Duration)> + 'a {
        let all = self.0.iter().take_while(|_| !spans.is_empty());
        all.flat_map(|(span, time)| spans.overlapping(span).filter_map(|other| Some((overlap(span, other)?, *time))))
    }

    pub fn over(&self, spans: &Spans) -> Self {
        // They do not overlap.
        Self(self.within(spans).collect())
    }

    pub fn add(&mut self, spans: &Spans, time: Duration) {
        self.extend(spans.iter().map(|span| (span.clone(), time)));
    }
}

impl Extend<(Span, Duration)> for Expiries {
    fn extend<I: IntoIterator<Item = (Span, Duration)>>(&mut self, pieces: I) {
        for (span, time) in pieces.into_iter().filter(|(span, _)| !span.is_empty()) {
            let covers = |(known, other): (&Span, &Duration)| span.end <= known.end && *other <= time;
            if self.0.get_key_value(&span.start).is_some_and(covers) {
                continue;
            }
            let earlier = self.0.overlapping(&span).filter(|(_, other)| **other <= time);
            let earlier = Spans::from_iter(earlier.map(|(span, _)| span.clone()));
            self.0.extend(earlier.gaps(&span).map(|gap| (gap, time)));
        }
    }
}

impl FromIterator<(Span, Duration)> for Expiries {
    fn from_iter<I: IntoIterator<Item = (Span, Duration)>>(pieces: I) -> Self {
        let mut all = Self::default();
        all.extend(pieces);
        all
    }
}

impl From<Vec<(Span, Duration)>> for Expiries {
    fn from(pieces: Vec<(Span, Duration)>) -> Self {
        pieces.into_iter().collect()
    }
}

impl From<Expiries> for Vec<(Span, Duration)> {
    fn from(expiries: Expiries) -> Self {
        expiries.iter().collect()
    }
}
