//! Finds the values that a path matches.

use std::borrow::Cow;
use std::cell::Cell;
use std::cmp::Ordering;

use super::node::Node;
use super::path::{Comparison, Filter, Operand, Segment, Selector};
use super::text::Shape;
use crate::number::Amount;

/// Paths such as `$..*..*..*` multiply their matches, so the values that one path may visit are bounded.
const VISITS_MAX: usize = 2_000_000;

/// The path would visit more than [`VISITS_MAX`] values.
#[derive(Debug)]
pub struct TooBroad;

/// The matches of a path, in the order that its selectors give.
pub fn select<'a>(root: &Node<'a>, segments: &[Segment]) -> Result<Vec<Node<'a>>, TooBroad> {
    Search { root, visits_left: Cell::new(VISITS_MAX) }.follow(root, segments)
}

struct Search<'r, 'a> {
    root: &'r Node<'a>,
    visits_left: Cell<usize>,
}

impl<'a> Search<'_, 'a> {
    fn follow(&self, start: &Node<'a>, segments: &[Segment]) -> Result<Vec<Node<'a>>, TooBroad> {
        let mut matches = vec![start.clone()];
        for segment in segments {
            for node in std::mem::take(&mut matches) {
                self.apply(segment, &node, &mut matches)?;
            }
        }
        Ok(matches)
    }

    fn apply(&self, segment: &Segment, node: &Node<'a>, matches: &mut Vec<Node<'a>>) -> Result<(), TooBroad> {
        if !node.shape().is_container() {
            return Ok(());
        }
        for selector in &segment.selectors {
            self.visit(1)?;
            match selector {
                Selector::Key(key) => matches.extend(node.member(key)),
                Selector::Index(index) => matches.extend(node.element(*index)),
                Selector::All => matches.extend(self.children(node)?),
                Selector::Slice { .. } if node.shape() != Shape::Array => {}
                Selector::Slice { start, end, step } => {
                    let elements = self.children(node)?;
                    let (start, end) = (start.unwrap_or(0), end.unwrap_or(i64::MAX));
                    let (start, end) = (clamp_index(start, elements.len()), clamp_index(end, elements.len()));
                    matches.extend(elements.into_iter().take(end).skip(start).step_by(*step));
                }
                Selector::Filter(filter) => {
                    for child in self.children(node)? {
                        if self.passes(filter, &child)? {
                            matches.push(child);
                        }
                    }
                }
            }
        }
        if segment.descends {
            self.children(node)?.iter().try_for_each(|child| self.apply(segment, child, matches))?;
        }
        Ok(())
    }

    fn children(&self, node: &Node<'a>) -> Result<Vec<Node<'a>>, TooBroad> {
        let children = node.children();
        self.visit(children.len()).map(|()| children)
    }

    fn visit(&self, count: usize) -> Result<(), TooBroad> {
        self.visits_left.get().checked_sub(count).map(|left| self.visits_left.set(left)).ok_or(TooBroad)
    }

    fn passes(&self, filter: &Filter, node: &Node<'a>) -> Result<bool, TooBroad> {
        Ok(match filter {
            Filter::Any(filters) => filters.iter().try_fold(false, |any, next| Ok(any || self.passes(next, node)?))?,
            Filter::All(filters) => filters.iter().try_fold(true, |all, next| Ok(all && self.passes(next, node)?))?,
            Filter::Not(filter) => !self.passes(filter, node)?,
            Filter::Exists(Operand::Literal(text)) => text != b"false",
            Filter::Exists(operand) => self.value(operand, node)?.is_some(),
            Filter::Matches(operand, pattern) => {
                let string = self.value(operand, node)?.and_then(|text| serde_json::from_slice::<String>(&text).ok());
                string.is_some_and(|string| pattern.is_match(&string))
            }
            Filter::Compare(left, comparison, right) => {
                let pair = self.value(left, node)?.zip(self.value(right, node)?);
                let ordering = pair.and_then(|(left, right)| compare(&left, &right));
                match comparison {
                    Comparison::Equal => ordering.is_some_and(Ordering::is_eq),
                    Comparison::Unequal => !ordering.is_some_and(Ordering::is_eq),
                    Comparison::AtMost => ordering.is_some_and(Ordering::is_le),
                    Comparison::AtLeast => ordering.is_some_and(Ordering::is_ge),
                    Comparison::Less => ordering.is_some_and(Ordering::is_lt),
                    Comparison::Greater => ordering.is_some_and(Ordering::is_gt),
                }
            }
        })
    }

    /// The JSON of an operand's first match.
    fn value<'o>(&self, operand: &'o Operand, node: &Node<'a>) -> Result<Option<Cow<'o, [u8]>>, TooBroad> {
        self.visit(1)?;
        let matches = match operand {
            Operand::Literal(text) => return Ok(Some(Cow::Borrowed(text))),
            Operand::FromRoot(segments) => self.follow(self.root, segments)?,
            Operand::FromCurrent(segments) => self.follow(node, segments)?,
        };
        Ok(matches.first().map(|first| Cow::Owned(first.json().into_owned())))
    }
}

/// An index that counts from the end if it is negative, brought into `0..=length`.
pub fn clamp_index(index: i64, length: usize) -> usize {
    let distance = usize::try_from(index.unsigned_abs()).unwrap_or(usize::MAX);
    if index < 0 { length.saturating_sub(distance) } else { distance.min(length) }
}

/// Numbers and strings have an order. Other values are equal, or have none.
pub fn compare(left: &[u8], right: &[u8]) -> Option<Ordering> {
    let decoded = |text| serde_json::from_slice::<serde_json::Value>(text).ok();
    match (Shape::of(left), Shape::of(right)) {
        _ if left == right => Some(Ordering::Equal),
        (left_shape, right_shape) if left_shape.is_number() && right_shape.is_number() => {
            (&Amount::parse(left)? - &Amount::parse(right)?).to_f64().partial_cmp(&0.0)
        }
        (Shape::String, Shape::String) => Some(decoded(left)?.as_str()?.cmp(decoded(right)?.as_str()?)),
        (Shape::Object, Shape::Object) | (Shape::Array, Shape::Array) => {
            (decoded(left)? == decoded(right)?).then_some(Ordering::Equal)
        }
        _ => None,
    }
}
