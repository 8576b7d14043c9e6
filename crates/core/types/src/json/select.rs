//! Finds the values that a path matches.

use std::cell::{Cell, OnceCell, RefCell};
use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};
use std::rc::Rc;

use itertools::Itertools;

use super::canonical::DEPTH_MAX;
use super::meter::TOO_BROAD;
use super::node::{FEW_LOOKUPS, Node, Slot};
use super::path::{Comparison, Filter, Operand, Segment, Selector};
use super::pattern::Pattern;
use super::text::{self, Shape};
use crate::failure::Outcome;
use crate::number::Amount;

/// How far a search may be inside itself. Each filter can start again at the root.
const RECURSION_MAX: usize = 2 * DEPTH_MAX;

type Found<'f, 'a> = &'f mut dyn FnMut(&Node<'a>) -> Outcome<()>;

/// Visits the matches of a path, in the order that its selectors give.
pub fn select<'a>(root: &Node<'a>, segments: &[Segment], found: Found<'_, 'a>) -> Outcome<()> {
    let (recursion, from_root, last_pattern) = Default::default();
    Search { root, recursion, from_root, last_pattern }.follow(root, segments, found)
}

type Json = Rc<[u8]>;

struct Search<'r, 'a> {
    root: &'r Node<'a>,
    recursion: Cell<usize>,
    /// The values of the operands that are the same for every child, by the operand's address.
    from_root: RefCell<BTreeMap<*const Operand, Option<Json>>>,
    last_pattern: RefCell<Option<(String, Option<Rc<Pattern>>)>>,
}

impl<'a> Search<'_, 'a> {
    fn follow(&self, node: &Node<'a>, segments: &[Segment], found: Found<'_, 'a>) -> Outcome<()> {
        node.pass_over()?;
        let Some((segment, rest)) = segments.split_first() else { return found(node) };
        if !node.shape().is_container() {
            return Ok(());
        }
        if self.recursion.replace(self.recursion.get() + 1) > RECURSION_MAX {
            return Err(TOO_BROAD);
        }
        self.apply(&segment.selectors, node, &mut |child| self.follow(child, rest, found))?;
        if segment.descends {
            let may_have_children =
                |slot: &Slot<'_>| !matches!(slot, (_, Some(text), None) if !Shape::of(text).is_container());
            self.each(node, node.child_slots().filter(may_have_children), &mut |child| {
                self.follow(child, segments, found)
            })?;
        }
        self.recursion.set(self.recursion.get() - 1);
        Ok(())
    }

    fn apply(&self, selectors: &[Selector], node: &Node<'a>, found: Found<'_, 'a>) -> Outcome<()> {
        let keys = selectors
            .iter()
            .filter_map(|selector| if let Selector::Key(key) = selector { Some(&key[..]) } else { None });
        let (member, elements) = (node.member_finder(keys), many_elements(selectors, node));
        for (turn, selector) in selectors.iter().enumerate() {
            node.meter().visit(1)?;
            let is_lookup = matches!(selector, Selector::Key(_) | Selector::Index(_));
            if is_lookup {
                node.pass(node.place.len())?
            } else if turn > 0 {
                node.pass_over()?
            }
            match selector {
                Selector::Key(key) => member(key).iter().try_for_each(&mut *found)?,
                Selector::Index(index) => {
                    let element =
                        elements.as_ref().map_or_else(|| node.element(*index), |all| node.child(*all.get(index)?));
                    element.iter().try_for_each(&mut *found)?;
                }
                Selector::All => self.each(node, node.child_slots(), found)?,
                Selector::Slice { start, end, step } => {
                    let (length, start, end) = (node.length(), start.unwrap_or(0), end.unwrap_or(i64::MAX));
                    let slots = node.slots_in(clamp_index(start, length)..clamp_index(end, length));
                    self.each(node, slots.step_by(*step), found)?;
                }
                Selector::Filter(filter) => {
                    let mut sift = |child: &Node<'a>| if self.passes(filter, child)? { found(child) } else { Ok(()) };
                    self.each(node, node.child_slots(), &mut sift)?;
                }
            }
        }
        Ok(())
    }

    /// Works out one child at a time.
    fn each(&self, node: &Node<'a>, mut slots: impl Iterator<Item = Slot<'a>>, found: Found<'_, 'a>) -> Outcome<()> {
        slots.try_for_each(|slot| {
            node.meter().visit(1)?;
            node.pass(node.place.len())?;
            node.child(slot).iter().try_for_each(&mut *found)
        })
    }

    fn passes(&self, filter: &Filter, node: &Node<'a>) -> Outcome<bool> {
        Ok(match filter {
            Filter::Any(filters) => {
                filters.iter().try_fold(false, |any, next| Outcome::Ok(any || self.passes(next, node)?))?
            }
            Filter::All(filters) => {
                filters.iter().try_fold(true, |all, next| Outcome::Ok(all && self.passes(next, node)?))?
            }
            Filter::Not(filter) => !self.passes(filter, node)?,
            Filter::Exists(Operand::Literal(text)) => **text != *b"false",
            Filter::Exists(operand) => self.value(operand, node)?.is_some(),
            Filter::Matches(operand, source, compiled) => match self.string(operand, node)? {
                Some(string) => self.is_match(self.own_pattern(source, compiled)?, &string)?,
                None => false,
            },
            Filter::MatchesFound(operand, source) => match (self.string(operand, node)?, self.string(source, node)?) {
                (Some(string), Some(source)) => self.is_match(self.found_pattern(source)?, &string)?,
                _ => false,
            },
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
    fn value(&self, operand: &Operand, node: &Node<'a>) -> Outcome<Option<Json>> {
        node.meter().visit(1)?;
        let value = match operand {
            Operand::Literal(text) => Some(text.clone()),
            Operand::FromCurrent(segments) => self.first(node, segments)?,
            Operand::FromRoot(segments) => {
                if !self.from_root.borrow().contains_key(&std::ptr::from_ref(operand)) {
                    let value = self.first(self.root, segments)?;
                    node.meter().hold(value.as_ref().map_or(0, |json| json.len()))?;
                    self.from_root.borrow_mut().insert(operand, value);
                }
                self.from_root.borrow()[&std::ptr::from_ref(operand)].clone()
            }
        };
        node.pass(value.as_ref().map_or(0, |json| json.len())).map(|()| value)
    }

    fn first(&self, start: &Node<'a>, segments: &[Segment]) -> Outcome<Option<Json>> {
        let mut first = None;
        self.follow(start, segments, &mut |node| {
            first.get_or_insert_with(|| Json::from(node.json()));
            Ok(())
        })?;
        Ok(first)
    }

    fn string(&self, operand: &Operand, node: &Node<'a>) -> Outcome<Option<String>> {
        Ok(self.value(operand, node)?.and_then(|text| serde_json::from_slice(&text).ok()))
    }

    fn own_pattern(&self, source: &str, compiled: &OnceCell<Option<Rc<Pattern>>>) -> Outcome<Option<Rc<Pattern>>> {
        if let Some(pattern) = compiled.get() {
            return Ok(pattern.clone());
        }
        let meter = self.root.meter();
        // It is compiled both forwards and backwards.
        let pattern = Pattern::compile(source, meter, |bytes| meter.hold(2 * bytes))?.map(Rc::new);
        Ok(compiled.get_or_init(|| pattern).clone())
    }

    /// Only one of these is kept at a time.
    fn found_pattern(&self, source: String) -> Outcome<Option<Rc<Pattern>>> {
        let mut last = self.last_pattern.borrow_mut();
        if last.as_ref().is_none_or(|(known, _)| *known != source) {
            let pattern = Pattern::compile(&source, self.root.meter(), |_| Ok(()))?.map(Rc::new);
            *last = Some((source, pattern));
        }
        Ok(last.as_ref().and_then(|(_, pattern)| pattern.clone()))
    }

    /// A pattern that is not valid matches nothing.
    fn is_match(&self, pattern: Option<Rc<Pattern>>, string: &str) -> Outcome<bool> {
        let Some(pattern) = pattern else { return Ok(false) };
        self.root.pass(pattern.cost(string)).map(|()| pattern.is_match(string))
    }
}

/// The elements that a long list of indexes names, found in one pass.
fn many_elements<'a>(selectors: &[Selector], array: &Node<'a>) -> Option<BTreeMap<i64, Slot<'a>>> {
    let indexes =
        selectors.iter().filter_map(|selector| if let Selector::Index(index) = selector { Some(*index) } else { None });
    indexes.clone().nth(FEW_LOOKUPS)?;
    let (wanted, length) = (BTreeSet::from_iter(indexes), array.length());
    let named = (0..).zip(array.slots_in(0..length)).flat_map(|(at, slot)| [(at, slot), (at - length as i64, slot)]);
    Some(named.filter(|(index, _)| wanted.contains(index)).collect())
}

/// An index that counts from the end if it is negative, brought into `0..=length`.
pub fn clamp_index(index: i64, length: usize) -> usize {
    let distance = usize::try_from(index.unsigned_abs()).unwrap_or(usize::MAX);
    if index < 0 { length.saturating_sub(distance) } else { distance.min(length) }
}

/// Whether two values are equal and of one type, so that 4 is not 4.0.
pub fn is_same(left: &[u8], right: &[u8]) -> bool {
    match Shape::of(left) {
        shape if shape != Shape::of(right) => false,
        _ if left == right => true,
        Shape::Array => are_paired(text::elements(left), text::elements(right), is_same),
        Shape::Object => {
            let by_key = |object| text::members(object).sorted_unstable_by_key(|(key, _)| *key);
            are_paired(text::members(left), text::members(right), |_, _| true)
                && are_paired(by_key(left), by_key(right), |left, right| left.0 == right.0 && is_same(left.1, right.1))
        }
        shape => shape.is_number() && compare(left, right).is_some_and(Ordering::is_eq),
    }
}

fn are_paired<T>(left: impl Iterator<Item = T>, right: impl Iterator<Item = T>, fit: impl Fn(T, T) -> bool) -> bool {
    left.zip_longest(right).all(|pair| pair.both().is_some_and(|(left, right)| fit(left, right)))
}

/// Numbers and strings have an order. Other values are equal, or have none.
fn compare(left: &[u8], right: &[u8]) -> Option<Ordering> {
    let decoded = |text| serde_json::from_slice::<String>(text).ok();
    match (Shape::of(left), Shape::of(right)) {
        _ if left == right => Some(Ordering::Equal),
        (left_shape, right_shape) if left_shape.is_number() && right_shape.is_number() => {
            (&Amount::parse(left)? - &Amount::parse(right)?).to_f64().partial_cmp(&0.0)
        }
        (Shape::String, Shape::String) => Some(decoded(left)?.cmp(&decoded(right)?)),
        _ => is_same(left, right).then_some(Ordering::Equal),
    }
}
