//! Knowledge: what a cell has seen, for each stretch of the ring.

use itertools::Itertools;
use rangemap::RangeMap;
use serde::{Deserialize, Serialize};

use crate::{Border, Span, Spans, Vector, overlap};

/// An interval map from the ring to version vectors. It is the only causal context: none is kept per key.
///
/// A dot that is covered but absent from the data was removed. Equal neighbours coalesce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Span, Vector)>", into = "Vec<(Span, Vector)>")]
pub struct Knowledge(RangeMap<Border, Vector>);

impl Knowledge {
    /// The stretches where something is known, in order.
    pub fn iter(&self) -> impl Iterator<Item = (&Span, &Vector)> {
        self.0.iter()
    }

    /// What is known of the unit just after this border.
    pub fn at(&self, border: &Border) -> Vector {
        self.0.get(border).cloned().unwrap_or_default()
    }

    /// The span, cut wherever the knowledge changes. Stretches where nothing is known come with an empty vector.
    pub fn pieces(&self, span: &Span) -> Vec<(Span, Vector)> {
        let known =
            self.0.overlapping(span).filter_map(|(piece, vector)| Some((overlap(piece, span)?, vector.clone())));
        let unknown = self.0.gaps(span).map(|gap| (gap, Vector::default()));
        known.merge_by(unknown, |left, right| left.0.start < right.0.start).collect()
    }

    /// What is known everywhere in the span.
    pub fn least(&self, span: &Span) -> Vector {
        let vectors = self.pieces(span).into_iter().map(|(_, vector)| vector);
        vectors.reduce(|left, right| left.meet(&right)).unwrap_or_default()
    }

    /// Whether the vector is covered everywhere in the span.
    pub fn covers(&self, span: &Span, vector: &Vector) -> bool {
        vector.is_empty()
            || (self.0.gaps(span).next().is_none() && self.0.overlapping(span).all(|(_, known)| known.covers(vector)))
    }

    /// Whether all that the other knows is known here.
    pub fn covers_all(&self, other: &Self) -> bool {
        other.iter().all(|(span, vector)| self.covers(span, vector))
    }

    /// The stretches where the other knows something that is not known here.
    pub fn lacks(&self, other: &Self) -> Spans {
        let lacking = other.iter().flat_map(|(span, theirs)| {
            self.pieces(span).into_iter().filter(|(_, mine)| !mine.covers(theirs)).map(|(piece, _)| piece)
        });
        lacking.collect()
    }

    /// The part that lies in the span.
    #[must_use]
    pub fn within(&self, span: &Span) -> Self {
        self.pieces(span).into()
    }

    /// Joins the vector into what is known over the span.
    pub fn raise(&mut self, span: &Span, vector: &Vector) {
        for (piece, known) in self.pieces(span) {
            if !known.covers(vector) {
                self.0.insert(piece, known.join(vector));
            }
        }
    }

    /// Joins in all that the other knows.
    pub fn join(&mut self, other: &Self) {
        for (span, vector) in other.iter() {
            self.raise(span, vector);
        }
    }

    /// Replaces what is known over the span, also by less.
    pub fn set(&mut self, span: Span, vector: Vector) {
        if span.is_empty() {
            return;
        }
        if vector.is_empty() { self.0.remove(span) } else { self.0.insert(span, vector) }
    }
}

impl From<Vec<(Span, Vector)>> for Knowledge {
    fn from(pieces: Vec<(Span, Vector)>) -> Self {
        let mut knowledge = Self::default();
        for (span, vector) in pieces {
            knowledge.set(span, vector);
        }
        knowledge
    }
}

impl From<Knowledge> for Vec<(Span, Vector)> {
    fn from(knowledge: Knowledge) -> Self {
        knowledge.0.into_iter().collect()
    }
}
