//! Finds the values that a path matches.

use std::cell::{Cell, RefCell};
use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::rc::Rc;

use regex::Regex;

use super::node::{FEW_LOOKUPS, Node};
use super::path::{Comparison, Filter, Operand, Segment, Selector};
use super::text::Shape;
use crate::number::Amount;

/// Paths such as `$..*..*..*` multiply their matches, so the values that one path may visit are bounded.
const VISITS_MAX: usize = 2_000_000;

/// What it counts for to compile a pattern that was found in the document.
const VISITS_PER_PATTERN: usize = 1_000;

/// The path would visit more than [`VISITS_MAX`] values.
#[derive(Debug)]
pub struct TooBroad;

/// The matches of a path, in the order that its selectors give.
pub fn select<'a>(root: &Node<'a>, segments: &[Segment]) -> Result<Vec<Node<'a>>, TooBroad> {
    let (from_root, last_pattern) = Default::default();
    Search { root, visits_left: Cell::new(VISITS_MAX), from_root, last_pattern }.follow(root, segments)
}

type Json = Rc<[u8]>;

struct Search<'r, 'a> {
    root: &'r Node<'a>,
    visits_left: Cell<usize>,
    /// The values of the operands that are the same for every child, by the operand's address.
    from_root: RefCell<BTreeMap<*const Operand, Option<Json>>>,
    last_pattern: RefCell<Option<(String, Option<Rc<Regex>>)>>,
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
        let member = node.member_finder(segment.selectors.len());
        let is_long_list = segment.selectors.len() > FEW_LOOKUPS && node.shape() == Shape::Array;
        let elements = is_long_list.then(|| self.children(node)).transpose()?;
        let element = |index: i64| match &elements {
            Some(all) => {
                all.get(usize::try_from(if index < 0 { index + all.len() as i64 } else { index }).ok()?).cloned()
            }
            None => node.element(index),
        };
        for selector in &segment.selectors {
            self.visit(1)?;
            match selector {
                Selector::Key(key) => matches.extend(member(key)),
                Selector::Index(index) => matches.extend(element(*index)),
                Selector::All => matches.extend(self.children(node)?),
                Selector::Slice { .. } if node.shape() != Shape::Array => {}
                Selector::Slice { start, end, step } => {
                    let (length, start, end) = (node.length(), start.unwrap_or(0), end.unwrap_or(i64::MAX));
                    self.visit(length)?;
                    matches
                        .extend(node.elements_in(clamp_index(start, length)..clamp_index(end, length)).step_by(*step));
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
            Filter::Exists(Operand::Literal(text)) => **text != *b"false",
            Filter::Exists(operand) => self.value(operand, node)?.is_some(),
            Filter::Matches(operand, pattern) => {
                self.string(operand, node)?.is_some_and(|string| pattern.is_match(&string))
            }
            Filter::MatchesFound(operand, pattern) => {
                match (self.string(operand, node)?, self.string(pattern, node)?) {
                    (Some(string), Some(pattern)) => {
                        self.compiled(pattern)?.is_some_and(|regex| regex.is_match(&string))
                    }
                    _ => false,
                }
            }
            Filter::Compare(left, comparison, right) => {
                let ordering = match (self.value(left, node)?, self.value(right, node)?) {
                    (Some(left), Some(right)) => compare(&left, &right),
                    (None, None) => Some(Ordering::Equal),
                    _ => None,
                };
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
    fn value(&self, operand: &Operand, node: &Node<'a>) -> Result<Option<Json>, TooBroad> {
        self.visit(1)?;
        let first = |start, segments| Ok(self.follow(start, segments)?.first().map(|first| Json::from(first.json())));
        match operand {
            Operand::Literal(text) => Ok(Some(text.clone())),
            Operand::FromCurrent(segments) => first(node, segments),
            Operand::FromRoot(segments) => {
                let known = self.from_root.borrow().get(&std::ptr::from_ref(operand)).cloned();
                let value = known.map_or_else(|| first(self.root, segments), Ok)?;
                self.from_root.borrow_mut().insert(operand, value.clone());
                Ok(value)
            }
        }
    }

    fn string(&self, operand: &Operand, node: &Node<'a>) -> Result<Option<String>, TooBroad> {
        Ok(self.value(operand, node)?.and_then(|text| serde_json::from_slice(&text).ok()))
    }

    /// A pattern that is not valid matches nothing.
    fn compiled(&self, pattern: String) -> Result<Option<Rc<Regex>>, TooBroad> {
        let mut last = self.last_pattern.borrow_mut();
        if last.as_ref().is_none_or(|(source, _)| *source != pattern) {
            self.visit(VISITS_PER_PATTERN)?;
            let regex = Regex::new(&pattern).ok().map(Rc::new);
            *last = Some((pattern, regex));
        }
        Ok(last.as_ref().and_then(|(_, regex)| regex.clone()))
    }
}

/// An index that counts from the end if it is negative, brought into `0..=length`.
pub fn clamp_index(index: i64, length: usize) -> usize {
    let distance = usize::try_from(index.unsigned_abs()).unwrap_or(usize::MAX);
    if index < 0 { length.saturating_sub(distance) } else { distance.min(length) }
}

/// Whether two values are equal and of one type, so that 4 is not 4.0.
pub fn is_same(left: &[u8], right: &[u8]) -> bool {
    Shape::of(left) == Shape::of(right) && compare(left, right).is_some_and(Ordering::is_eq)
}

/// Numbers and strings have an order. Other values are equal, or have none.
fn compare(left: &[u8], right: &[u8]) -> Option<Ordering> {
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
