//! Knowledge: what a cell has seen, for each stretch of the ring.

use std::sync::LazyLock;

use serde::de::{SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};

use crate::stretches::Stretches;
use crate::{Border, Dot, Position, Span, Spans, Vector, overlap};

/// An interval map from the ring to version vectors. It is the only causal context: none is kept per key.
///
/// A dot that is covered but absent from the data was removed. Equal neighbours coalesce.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
#[serde(into = "Vec<(Span, Vector)>")]
pub struct Knowledge(Stretches);

impl Knowledge {
    /// The stretches where something is known, in order.
    pub fn iter(&self) -> impl Iterator<Item = (&Span, &Vector)> {
        self.0.iter().map(|(span, vector)| (span, vector))
    }

    fn overlapping<'a>(&'a self, span: &Span) -> impl Iterator<Item = &'a (Span, Vector)> + use<'a> {
        let end = span.end.clone();
        self.0.after(&span.start).take_while(move |(stretch, _)| stretch.start < end)
    }

    /// The stretches that reach into the span, uncut.
    pub fn stretches_over(&self, span: Span) -> impl Iterator<Item = &Span> {
        self.overlapping(&span).map(|(stretch, _)| stretch)
    }

    /// Whether anything is known of some key at this position.
    #[inline]
    pub fn has_any_at(&self, position: Position) -> bool {
        !self.is_empty() && self.overlapping(&Border::around(position..=position)).next().is_some()
    }

    /// The number of stretches where something is known.
    pub fn stretch_count(&self) -> usize {
        self.0.len()
    }

    /// The number of those that reach into the span.
    pub fn stretch_count_over(&self, span: &Span) -> usize {
        self.0.count_while(|stretch| stretch.start < span.end) - self.0.count_while(|stretch| stretch.end <= span.start)
    }

    /// Whether nothing is known.
    pub fn is_empty(&self) -> bool {
        self.stretch_count() == 0
    }

    /// Where something is known.
    pub fn spans(&self) -> Spans {
        self.iter().map(|(span, _)| span.clone()).collect()
    }

    /// What is known anywhere in the span.
    pub fn most(&self, span: &Span) -> Vector {
        self.overlapping(span).fold(Vector::default(), |most, (_, vector)| most.join(vector))
    }

    /// What is known of the unit just after this border.
    pub fn at(&self, border: &Border) -> Vector {
        let stretch = self.0.after(border).next().filter(|(stretch, _)| stretch.start <= *border);
        stretch.map(|(_, vector)| vector.clone()).unwrap_or_default()
    }

    /// What is known just before this border, and just after it.
    pub fn around(&self, border: &Border) -> [Vector; 2] {
        let before = self.0.last_before(border).filter(|(stretch, _)| stretch.end >= *border);
        [before.map(|(_, vector)| vector.clone()).unwrap_or_default(), self.at(border)]
    }

    /// About the memory that one copy takes.
    pub fn memory_bytes(&self) -> usize {
        let mut earlier = &Vector::default();
        let bytes = |(_, vector)| {
            size_of::<(Span, Vector)>() + Vector::memory_bytes_beside(vector, std::mem::replace(&mut earlier, vector))
        };
        self.iter().map(bytes).sum()
    }

    /// The span, cut wherever the knowledge changes. Stretches where nothing is known come with an empty vector.
    pub fn pieces(&self, span: &Span) -> Vec<(Span, Vector)> {
        let (mut pieces, mut next) = (Vec::new(), &span.start);
        for (stretch, vector) in self.overlapping(span) {
            pieces.extend((*next < stretch.start).then(|| (next.clone()..stretch.start.clone(), Vector::default())));
            pieces.extend(overlap(stretch, span).map(|piece| (piece, vector.clone())));
            next = &stretch.end;
        }
        pieces.extend((*next < span.end).then(|| (next.clone()..span.end.clone(), Vector::default())));
        pieces
    }

    /// The first of the span's [pieces](Self::pieces).
    pub fn first_piece(&self, span: &Span) -> (Span, Vector) {
        let (end, vector) = match self.overlapping(span).next() {
            Some((piece, vector)) if piece.start <= span.start => (&piece.end, vector.clone()),
            Some((piece, _)) => (&piece.start, Vector::default()),
            None => (&span.end, Vector::default()),
        };
        (span.start.clone()..end.min(&span.end).clone(), vector)
    }

    /// What is known in the span, if that is anything and the same all over.
    #[inline]
    pub fn even_over(&self, span: &Span) -> Option<&Vector> {
        let (stretch, vector) = self.0.after(&span.start).next()?;
        (stretch.start <= span.start && span.end <= stretch.end).then_some(vector)
    }

    /// What is known everywhere in the span.
    pub fn least(&self, span: &Span) -> Vector {
        let (mut least, mut next) = (None::<Vector>, &span.start);
        for (stretch, vector) in self.overlapping(span).take_while(|_| !span.is_empty()) {
            if *next < stretch.start {
                break;
            }
            (least, next) = (Some(least.map_or_else(|| vector.clone(), |least| least.meet(vector))), &stretch.end);
        }
        least.filter(|_| *next >= span.end).unwrap_or_default()
    }

    /// Whether the vector is covered everywhere in the span.
    pub fn covers(&self, span: &Span, vector: &Vector) -> bool {
        let covered_until = || {
            self.overlapping(span).try_fold(&span.start, |next, (stretch, known)| {
                (stretch.start <= *next && known.covers(vector)).then_some(&stretch.end)
            })
        };
        vector.is_empty() || covered_until().is_some_and(|end| *end >= span.end)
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
        let theirs = other.0.unshared_with(&self.0);
        let mut theirs = theirs.map(|(span, vector)| (&span.start, &span.end, vector)).peekable();
        let mut mine = self.0.after(theirs.peek().map_or(&Border::End, |(start, ..)| start)).peekable();
        std::iter::from_fn(move || {
            loop {
                let (start, last, vector) = *theirs.peek()?;
                mine.next_if(|(span, _)| span.end <= *start);
                if mine.peek().is_some_and(|(span, _)| span.end <= *start) {
                    mine = self.0.after(start).peekable();
                }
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
        self.over([span])
    }

    /// The part that lies in any of the spans.
    #[must_use]
    pub fn over<'a>(&self, spans: impl IntoIterator<Item = &'a Span>) -> Self {
        let mut part = Self::default();
        spans.into_iter().for_each(|span| part.0.copy_from(&self.0, span));
        part
    }

    /// Joins the vector into what is known over the span.
    pub fn raise(&mut self, span: &Span, vector: &Vector) {
        let joined = |known: &Vector| (!known.covers(vector)).then(|| known.join(vector));
        if !self.0.change_one(span, joined) && !self.covers(span, vector) {
            let (pieces, mut joins) = (self.pieces(span).into_iter(), Joins::default());
            self.0.replace(span.clone(), pieces.map(|(piece, known)| (piece, joins.of(&known, vector))));
        }
    }

    /// The same for some dots, in any order.
    #[inline]
    pub fn raise_by(&mut self, span: &Span, dots: &[Dot]) {
        let raised = |known: &Vector| Some(dots.iter().fold(known.clone(), |all, dot| all.with(*dot)));
        if !dots.is_empty() && (dots.len() > 2 || !self.0.change_one(span, raised)) {
            self.raise(span, &dots.iter().copied().collect());
        }
    }

    /// Joins in all that the other knows.
    pub fn join(&mut self, other: &Self) {
        if self.is_empty() {
            return self.clone_from(other);
        }
        let mut joins = Joins::default();
        let joined = Vec::from_iter(self.gains(other).map(|(span, known, theirs)| (span, joins.of(known, theirs))));
        for run in joined.chunk_by(|(left, _), (right, _)| left.end == right.start) {
            self.0.replace(run[0].0.start.clone()..run[run.len() - 1].0.end.clone(), run.iter().cloned());
        }
    }

    /// What any of these knows.
    pub fn joined<'a>(all: impl IntoIterator<Item = &'a Self>) -> Self {
        let mut joined = Self::default();
        all.into_iter().for_each(|knowledge| joined.join(knowledge));
        joined
    }

    /// What both know. The cost follows this one's spans.
    #[must_use]
    pub fn meet(&self, other: &Self) -> Self {
        let pieces = self.iter().flat_map(|(span, vector)| {
            other.pieces(span).into_iter().map(move |(piece, other)| (piece, vector.meet(&other)))
        });
        Vec::from_iter(pieces).into()
    }

    /// The entries that the other does not cover, place by place.
    #[must_use]
    pub fn beyond(&self, other: &Self) -> Self {
        Vec::from_iter(other.gains(self).map(|(span, theirs, mine)| (span, mine.beyond(theirs).collect()))).into()
    }

    /// The same, but each stretch stays whole, so that single keys in the other cut no holes in it.
    #[must_use]
    pub fn lacked_by(&self, other: &Self) -> Self {
        let (mut lacked, mut gains) = (Self::default(), other.gains(self).peekable());
        for (stretch, mine) in self.iter() {
            let mut entries = Vector::default();
            while let Some((_, theirs, _)) = gains.next_if(|(span, ..)| span.end <= stretch.end) {
                if entries.is_empty() {
                    entries = mine.lacked_by(theirs);
                } else if entries != *mine {
                    // A vector is built anew for each change, so all the entries go in as one.
                    entries = entries.changed(mine.beyond(theirs).filter(|dot| !entries.has(*dot)));
                }
            }
            (!entries.is_empty()).then(|| lacked.set(stretch.clone(), entries));
        }
        lacked
    }

    /// Replaces what is known over the span, also by less.
    pub fn set(&mut self, span: Span, vector: Vector) {
        if !self.0.change_one(&span, |_| Some(vector.clone())) {
            self.0.replace(span.clone(), [(span, vector)]);
        }
    }
}

/// The last few joins. Where single keys cut a range up, a few vectors take turns, and their results can share memory too.
#[derive(Default)]
struct Joins {
    last: [Option<[Vector; 3]>; 4],
}

impl Joins {
    fn of(&mut self, left: &Vector, right: &Vector) -> Vector {
        if let Some([.., joined]) = self.last.iter().flatten().find(|[one, other, _]| one == left && other == right) {
            return joined.clone();
        }
        let joined = left.join(right);
        self.last.rotate_right(1);
        self.last[0] = Some([left.clone(), right.clone(), joined.clone()]);
        joined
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

/// It takes one stretch at a time, since an empty one has three bytes in a message and over a hundred in a list.
impl<'a> Deserialize<'a> for Knowledge {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        struct Pieces;

        impl<'a> Visitor<'a> for Pieces {
            type Value = Knowledge;

            fn expecting(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
                formatter.write_str("spans with their vectors")
            }

            fn visit_seq<A: SeqAccess<'a>>(self, mut pieces: A) -> Result<Knowledge, A::Error> {
                let mut knowledge = Knowledge::default();
                while let Some((span, vector)) = pieces.next_element()? {
                    knowledge.set(span, vector);
                }
                Ok(knowledge)
            }
        }

        input.deserialize_seq(Pieces)
    }
}

impl From<Knowledge> for Vec<(Span, Vector)> {
    fn from(knowledge: Knowledge) -> Self {
        knowledge.0.iter().cloned().collect()
    }
}
