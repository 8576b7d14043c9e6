//! Knowledge: what a cell has seen, for each stretch of the ring.

use std::sync::LazyLock;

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

    /// The stretches that reach into the span, uncut.
    pub fn stretches_over(&self, span: Span) -> impl Iterator<Item = &Span> {
        self.0.overlapping(span).map(|(stretch, _)| stretch)
    }

    /// The number of stretches where something is known.
    pub fn stretch_count(&self) -> usize {
        self.0.len()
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

    /// The first of the span's [pieces](Self::pieces).
    pub fn first_piece(&self, span: &Span) -> (Span, Vector) {
        let (end, vector) = match self.0.overlapping(span).next() {
            Some((piece, vector)) if piece.start <= span.start => (&piece.end, vector.clone()),
            Some((piece, _)) => (&piece.start, Vector::default()),
            None => (&span.end, Vector::default()),
        };
        (span.start.clone()..end.min(&span.end).clone(), vector)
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
        self.gains(other).next().is_none()
    }

    /// The stretches where the other knows something that is not known here.
    pub fn lacks(&self, other: &Self) -> Spans {
        self.gains(other).map(|(span, ..)| span).collect()
    }

    /// The same stretches in order, each with what is known here and what the other knows.
    ///
    /// It walks both side by side, since a link compares hundreds of stretches to find that one has changed.
    pub fn gains<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = (Span, &'a Vector, &'a Vector)> {
        static NOTHING: LazyLock<Vector> = LazyLock::new(Vector::default);
        let mut theirs = other.iter().map(|(span, vector)| (&span.start, &span.end, vector)).peekable();
        let reach = theirs.peek().map_or(Border::End, |(start, ..)| (*start).clone())..Border::End;
        let mut mine = self.0.overlapping(reach).peekable();
        std::iter::from_fn(move || {
            loop {
                let (start, last, vector) = *theirs.peek()?;
                while mine.next_if(|(span, _)| span.end <= *start).is_some() {}
                let (end, known) = match mine.peek().copied() {
                    Some((span, known)) if span.start <= *start => (last.min(&span.end), known),
                    Some((span, _)) => (last.min(&span.start), &*NOTHING),
                    None => (last, &*NOTHING),
                };
                theirs.peek_mut()?.0 = end;
                theirs.next_if(|_| end == last);
                if !known.covers(vector) {
                    return Some((start.clone()..end.clone(), known, vector));
                }
            }
        })
    }

    /// The part that lies in the span.
    #[must_use]
    pub fn within(&self, span: &Span) -> Self {
        self.pieces(span).into()
    }

    /// The part that lies in any of the spans.
    #[must_use]
    pub fn over<'a>(&self, spans: impl IntoIterator<Item = &'a Span>) -> Self {
        Vec::from_iter(spans.into_iter().flat_map(|span| self.pieces(span))).into()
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
        let joined = Vec::from_iter(self.gains(other).map(|(span, known, theirs)| (span, known.join(theirs))));
        self.0.extend(joined);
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
