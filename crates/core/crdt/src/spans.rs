//! Sets of stretches of the ring.
//!
//! Links and the mesh copy and combine sets of a few spans at every turn. A tree takes over a kilobyte for each such copy, so
//! these lie in one sorted list that copies share.

use std::borrow::Borrow;
use std::collections::{VecDeque, vec_deque};
use std::ops::{BitAnd, BitOr, Range};
use std::sync::Arc;

use itertools::Itertools;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::{Border, Span, overlap};

/// A set of stretches of the ring. None is empty, and no two touch.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Spans(Option<Arc<VecDeque<Span>>>);

impl Spans {
    /// The empty set.
    pub const fn new() -> Self {
        Self(None)
    }

    /// They must come in order of their starts.
    fn of_sorted(spans: impl Iterator<Item = Span>) -> Self {
        let mut list = VecDeque::<Span>::new();
        for span in spans {
            match list.back_mut().filter(|last| span.start <= last.end) {
                Some(last) if last.end < span.end => last.end = span.end,
                Some(_) => (),
                None => list.push_back(span),
            }
        }
        Self((!list.is_empty()).then(|| Arc::new(list)))
    }

    fn list(&self) -> &VecDeque<Span> {
        static EMPTY: VecDeque<Span> = VecDeque::new();
        self.0.as_deref().unwrap_or(&EMPTY)
    }

    /// The spans in order.
    pub fn iter(&self) -> vec_deque::Iter<'_, Span> {
        self.list().iter()
    }

    /// The number of spans.
    pub fn len(&self) -> usize {
        self.list().len()
    }

    /// Whether there are none.
    pub fn is_empty(&self) -> bool {
        self.0.is_none()
    }

    /// The first span.
    pub fn first(&self) -> Option<&Span> {
        self.list().front()
    }

    /// The last span.
    pub fn last(&self) -> Option<&Span> {
        self.list().back()
    }

    /// The span that has the unit just after this border.
    pub fn get(&self, border: &Border) -> Option<&Span> {
        let list = self.list();
        list.get(list.partition_point(|span| span.end <= *border)).filter(|span| span.start <= *border)
    }

    /// Whether any span has it.
    pub fn contains(&self, border: &Border) -> bool {
        self.get(border).is_some()
    }

    /// The places of the spans that reach into this one.
    fn places(&self, span: &Span) -> Range<usize> {
        let first = self.list().partition_point(|other| other.end <= span.start);
        first..self.list().partition_point(|other| other.start < span.end).max(first)
    }

    /// The spans that reach into this one, uncut.
    pub fn overlapping(&self, span: impl Borrow<Span>) -> vec_deque::Iter<'_, Span> {
        self.list().range(self.places(span.borrow()))
    }

    /// Whether there are any.
    pub fn overlaps(&self, span: &Span) -> bool {
        !self.places(span).is_empty()
    }

    /// The parts of the span that the set lacks, in order.
    pub fn gaps<'a>(&'a self, span: &'a Span) -> impl Iterator<Item = Span> + 'a {
        let within = self.overlapping(span);
        let starts = std::iter::once(&span.start).chain(within.clone().map(|other| &other.end));
        let ends = within.map(|other| &other.start).chain(std::iter::once(&span.end));
        starts.zip(ends).filter(|(start, end)| start < end).map(|(start, end)| start.clone()..end.clone())
    }

    /// What both sets have, in order.
    pub fn intersection(&self, other: &Self) -> vec_deque::IntoIter<Span> {
        (self & other).into_iter()
    }

    /// Adds a span.
    pub fn insert(&mut self, span: Span) {
        if span.is_empty() || self.get(&span.start).is_some_and(|other| span.end <= other.end) {
            return;
        }
        let list = Arc::make_mut(self.0.get_or_insert_default());
        let first = list.partition_point(|other| other.end < span.start);
        let touched = list.drain(first..list.partition_point(|other| other.start <= span.end));
        let joined = touched.fold(span, |all, other| all.start.min(other.start)..all.end.max(other.end));
        list.insert(first, joined);
    }

    /// Takes a span out.
    pub fn remove(&mut self, span: Span) {
        let places = self.places(&span);
        let Some(list) = self.0.as_mut().filter(|_| !span.is_empty() && !places.is_empty()) else { return };
        let list = Arc::make_mut(list);
        let ends = [span.end..list[places.end - 1].end.clone(), list[places.start].start.clone()..span.start];
        list.drain(places.clone());
        ends.into_iter().filter(|rest| !rest.is_empty()).for_each(|rest| list.insert(places.start, rest));
        self.0.take_if(|list| list.is_empty());
    }

    /// Takes all out.
    pub fn clear(&mut self) {
        self.0 = None;
    }
}

/// What the first set has and the second lacks.
pub fn without(spans: &Spans, unwanted: &Spans) -> Spans {
    if spans == unwanted {
        Spans::new()
    } else if spans.is_empty() || unwanted.is_empty() {
        spans.clone()
    } else {
        Spans::of_sorted(spans.iter().flat_map(|span| unwanted.gaps(span)))
    }
}

impl BitAnd for &Spans {
    type Output = Spans;

    fn bitand(self, other: Self) -> Spans {
        let (few, many) = if self.len() <= other.len() { (self, other) } else { (other, self) };
        if few.iter().all(|span| many.get(&span.start).is_some_and(|other| span.end <= other.end)) {
            return few.clone();
        }
        Spans::of_sorted(few.iter().flat_map(|span| many.overlapping(span).filter_map(|other| overlap(span, other))))
    }
}

impl BitOr for &Spans {
    type Output = Spans;

    fn bitor(self, other: Self) -> Spans {
        if self.is_empty() || self == other {
            other.clone()
        } else if other.is_empty() {
            self.clone()
        } else {
            Spans::of_sorted(self.iter().merge_by(other.iter(), |one, other| one.start <= other.start).cloned())
        }
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let spans = spans.into_iter().filter(|span| !span.is_empty());
        Self::of_sorted(spans.sorted_by(|one, other| one.start.cmp(&other.start)))
    }
}

impl<const COUNT: usize> From<[Span; COUNT]> for Spans {
    fn from(spans: [Span; COUNT]) -> Self {
        Self::from_iter(spans)
    }
}

impl Extend<Span> for Spans {
    fn extend<I: IntoIterator<Item = Span>>(&mut self, spans: I) {
        /// Each that is put in by itself may move half of the list.
        const INSERTS_MAX: usize = 8;
        let more = Self::from_iter(spans);
        if self.is_empty() || more.len() > INSERTS_MAX {
            *self = &*self | &more;
        } else {
            more.into_iter().for_each(|span| self.insert(span));
        }
    }
}

impl IntoIterator for Spans {
    type Item = Span;
    type IntoIter = vec_deque::IntoIter<Span>;

    fn into_iter(self) -> Self::IntoIter {
        self.0.map(Arc::unwrap_or_clone).unwrap_or_default().into_iter()
    }
}

impl<'a> IntoIterator for &'a Spans {
    type Item = &'a Span;
    type IntoIter = vec_deque::Iter<'a, Span>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl Serialize for Spans {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter().map(|span| (&span.start, &span.end)))
    }
}

impl<'a> Deserialize<'a> for Spans {
    fn deserialize<D: Deserializer<'a>>(input: D) -> Result<Self, D::Error> {
        Ok(Vec::<(Border, Border)>::deserialize(input)?.into_iter().map(|(start, end)| start..end).collect())
    }
}

impl std::fmt::Debug for Spans {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_set().entries(self.iter()).finish()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use rangemap::RangeSet;

    use super::*;
    use crate::Position;

    fn spans() -> impl Strategy<Value = Vec<Span>> {
        let span = |(start, length)| Border::before(Position(start))..Border::before(Position(start + length));
        prop::collection::vec((0..60_u64, 1..5_u64).prop_map(span), 0..20)
    }

    proptest! {
        #[test]
        fn every_operation_gives_what_a_tree_of_ranges_gives(first in spans(), second in spans(), removed in spans()) {
            let (mut one, other) = (Spans::from_iter(first.clone()), Spans::from_iter(second.clone()));
            let (mut tree, other_tree) = (RangeSet::from_iter(first), RangeSet::from_iter(second.clone()));
            prop_assert!((&one & &other).into_iter().eq(&tree & &other_tree));
            prop_assert!((&one | &other).into_iter().eq(&tree | &other_tree));
            prop_assert!(without(&one, &other).into_iter().eq(tree.iter().flat_map(|span| other_tree.gaps(span))));
            one.extend(second.clone());
            tree.extend(second);
            for span in removed {
                prop_assert!(one.overlapping(&span).eq(tree.overlapping(&span)) && one.gaps(&span).eq(tree.gaps(&span)));
                prop_assert_eq!(one.get(&span.start), tree.get(&span.start));
                one.remove(span.clone());
                tree.remove(span);
                prop_assert!(one.iter().eq(tree.iter()) && one.is_empty() == tree.is_empty());
            }
        }
    }
}
