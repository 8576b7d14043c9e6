//! What a document shows: its text with the edits laid over it, worked out only along the way that a command goes.

use std::borrow::Cow;

use cellmesh_crdt::Version;

use super::canonical::{DEPTH_MAX, spell};
use super::place::{Name, Place, Step};
use super::stored::{Spot, Value};
use super::text::{self, Shape};
use crate::number::Amount;

const EMPTY_OBJECT: &[u8] = b"{}";

/// One value that a document shows.
#[derive(Clone, Debug)]
pub struct Node<'a> {
    pub place: Place,
    /// Where the last step starts in `place`.
    step_start: usize,
    /// The number of steps from the root.
    pub depth: usize,
    /// Its text as it was assigned, before any increments and any edits under it.
    pub text: &'a [u8],
    /// Its text with the increments at this place, if they count towards it.
    pub sum: Option<Vec<u8>>,
    /// Its turn among the members that were added to its object, or 0 if it keeps its turn in the text.
    pub order: u64,
    /// Whether it is an object only because something was written under it.
    is_implied: bool,
    /// Whether its parent is such an object.
    pub is_parent_implied: bool,
    /// The name of the text that it is part of.
    origin: &'a Name,
    /// That text and the concurrent ones that lost to it.
    sources: &'a [Version],
    /// The texts further up that would show something here, were it not for an edit or a later text.
    pub covered: &'a [Version],
    /// The edits at this place.
    pub own: Option<&'a Spot<'a>>,
    /// The edits under it.
    below: &'a [Spot<'a>],
}

impl<'a> Node<'a> {
    /// The whole document, unless it shows nothing.
    pub fn root(spots: &'a [Spot<'a>]) -> Option<Self> {
        Self::resolve(None, Place::new(), None, spots)
    }

    /// Decides what shows at a place, given what the parent's text has there and the edits at and under it.
    fn resolve(
        parent: Option<&Self>,
        place: Place,
        inherited: Option<&'a [u8]>,
        edits: &'a [Spot<'a>],
    ) -> Option<Self> {
        let (own, below) = match edits.split_first() {
            Some((first, rest)) if first.place.len() == place.len() => (Some(first), rest),
            _ => (None, edits),
        };
        let sources = parent.map_or(&[][..], |parent| parent.sources);
        let mut node = Self {
            place,
            step_start: parent.map_or(0, |parent| parent.place.len()),
            depth: parent.map_or(0, |parent| parent.depth + 1),
            text: EMPTY_OBJECT,
            sum: None,
            order: 0,
            is_implied: false,
            is_parent_implied: parent.is_some_and(|parent| parent.is_implied),
            origin: parent.map_or(&[0; _], |parent| parent.origin),
            sources,
            covered: if inherited.is_some() || sources.len() > 1 { sources } else { &[] },
            own,
            below,
        };
        let mut text = inherited.filter(|_| !own.is_some_and(|own| own.hides(node.origin)));
        // Only a write to the array can make an element, so an edit never brings back one that was removed.
        let is_element = matches!(node.step(), Some(Step::Original { .. } | Step::Added { .. }));
        if is_element && text.is_none() && own.is_none_or(|own| own.added.is_empty()) || node.depth > DEPTH_MAX {
            return None;
        }
        if let Some(versions) = own.map(Spot::values)
            && let Some(value) = Value::winner(versions)
        {
            (text, node.order, node.origin, node.sources) = (Some(value.text), value.order, value.name, versions);
        }
        node.is_implied = text.is_none() && (own.is_some_and(|own| own.is_kept) || node.has_edited_child());
        if !node.is_implied {
            // Increments that outlive their number count from zero.
            node.text = text.unwrap_or(b"0");
            node.sum = own.filter(|own| own.increments.is_some()).and_then(|own| node.spell_sum(own.is_float));
        }
        (text.is_some() || node.is_implied || node.sum.is_some()).then_some(node)
    }

    /// Its exact value, if it is a number.
    pub fn amount(&self) -> Option<Amount> {
        let start = Shape::of(self.text).is_number().then(|| Amount::parse(self.text))??;
        Some(self.own.and_then(|own| own.increments.as_ref()).map(|increments| &start + increments).unwrap_or(start))
    }

    /// The text of its exact value, unless it is no number or lies beyond every float.
    fn spell_sum(&self, is_float: bool) -> Option<Vec<u8>> {
        let sum = self.amount()?;
        match sum.to_i128() {
            Some(whole) if !is_float && Shape::of(self.text) == Shape::Integer => Some(spell(&whole)),
            _ => Some(sum.to_f64()).filter(|float| float.is_finite()).map(|float| spell(&float)),
        }
    }

    /// Its text with any increments, but before any edits under it.
    pub fn own_text(&self) -> &[u8] {
        self.sum.as_deref().unwrap_or(self.text)
    }

    fn has_edited_child(&self) -> bool {
        self.edited_steps()
            .any(|(step, edits)| matches!(step, Step::Field(_)) && self.child(step, None, edits).is_some())
    }

    pub fn shape(&self) -> Shape {
        Shape::of(self.own_text())
    }

    /// The step from its parent, unless it is the root.
    pub fn step(&self) -> Option<Step<'_>> {
        Step::take(&mut &self.place[self.step_start..])
    }

    /// Its parent's place.
    pub fn parent_place(&self) -> &[u8] {
        &self.place[..self.step_start]
    }

    /// Its key as it is spelled, if it is an object's member.
    pub fn key(&self) -> Option<&[u8]> {
        self.step()?.key()
    }

    /// Whether any edit lies at or under it.
    pub fn is_edited(&self) -> bool {
        self.own.is_some() || !self.below.is_empty()
    }

    /// The order that puts a new member after all that it has now.
    pub fn next_order(&self) -> u64 {
        let firsts = self.edited_steps().filter_map(|(_, edits)| Value::winner(edits.first()?.assigned));
        firsts.map(|value| value.order).max().unwrap_or(0).saturating_add(1)
    }

    /// The member with this key, if it is an object that has one.
    pub fn member(&self, key: &[u8]) -> Option<Self> {
        let members = (self.shape() == Shape::Object).then(|| text::members(self.text))?;
        let inherited = members.into_iter().find(|(candidate, _)| *candidate == key).map(|(_, value)| value);
        self.looked_up(Step::Field(key), inherited)
    }

    /// The element at this index, which counts from the end if it is negative.
    pub fn element(&self, index: i64) -> Option<Self> {
        let mut elements = self.elements();
        let index = if index < 0 { index + i64::try_from(self.elements().count()).ok()? } else { index };
        elements.nth(usize::try_from(index).ok()?)
    }

    /// Its members or elements, in order.
    pub fn children(&self) -> Vec<Self> {
        match self.shape() {
            Shape::Object => self.members(),
            _ => self.elements().collect(),
        }
    }

    /// Its elements, in order, if it is an array.
    pub fn elements(&self) -> impl Iterator<Item = Self> {
        let array = if self.shape() == Shape::Array { self.text } else { &[] };
        let mut originals = (0..).zip(text::elements(array)).peekable();
        let mut edited = self.edited_steps().take_while(move |_| !array.is_empty()).peekable();
        std::iter::from_fn(move || {
            loop {
                let next_index = originals.peek().map(|(index, _)| *index);
                let added = edited.next_if(|(step, _)| match (*step, next_index) {
                    (Step::Added { gap, .. }, Some(next)) => gap <= next,
                    (Step::Original { index, origin }, Some(next)) => {
                        index < next || index == next && origin < self.origin
                    }
                    _ => true,
                });
                let child = match added {
                    Some((step @ Step::Added { .. }, edits)) => self.child(step, None, edits),
                    Some(_) => None,
                    None => {
                        let (index, text) = originals.next()?;
                        let step = Step::Original { index, origin: self.origin };
                        let edits = edited.next_if(|(edited, _)| *edited == step).map_or(&[][..], |(_, edits)| edits);
                        self.child(step, Some(text), edits)
                    }
                };
                if child.is_some() {
                    return child;
                }
            }
        })
    }

    fn members(&self) -> Vec<Self> {
        let mut edited: Vec<_> =
            self.edited_steps().filter_map(|(step, edits)| Some((step.key()?, Some(edits)))).collect();
        let mut members = Vec::new();
        for (key, text) in text::members(self.text) {
            let found = edited.binary_search_by_key(&key, |(key, _)| key).ok();
            let edits = found.and_then(|index| edited[index].1.take()).unwrap_or_default();
            members.extend(self.child(Step::Field(key), Some(text), edits));
        }
        members.extend(edited.into_iter().filter_map(|(key, edits)| self.child(Step::Field(key), None, edits?)));
        if !members.is_sorted_by_key(|member| member.order) {
            members.sort_by_key(|member| member.order);
        }
        members
    }

    /// Appends its JSON.
    pub fn write(&self, out: &mut Vec<u8>) {
        let brackets = match self.shape() {
            Shape::Object if !self.below.is_empty() => *b"{}",
            Shape::Array if !self.below.is_empty() => *b"[]",
            _ => return out.extend_from_slice(self.own_text()),
        };
        out.reserve(self.text.len());
        text::write_list(brackets, &self.children(), out, |child, out| {
            if let Some(key) = child.key() {
                text::write_key(key, out);
            }
            child.write(out);
        });
    }

    /// Its JSON.
    pub fn json(&self) -> Cow<'_, [u8]> {
        if self.below.is_empty() {
            return Cow::Borrowed(self.own_text());
        }
        let mut out = Vec::new();
        self.write(&mut out);
        Cow::Owned(out)
    }

    fn child(&self, step: Step<'_>, inherited: Option<&'a [u8]>, edits: &'a [Spot<'a>]) -> Option<Self> {
        Self::resolve(Some(self), step.from(&self.place), inherited, edits)
    }

    fn looked_up(&self, step: Step<'_>, inherited: Option<&'a [u8]>) -> Option<Self> {
        let place = step.from(&self.place);
        let rest = &self.below[self.below.partition_point(|spot| spot.place < &*place)..];
        let edits = &rest[..rest.partition_point(|spot| spot.place.starts_with(&place))];
        Self::resolve(Some(self), place, inherited, edits)
    }

    /// Each step under which there are edits, with those edits, in order.
    fn edited_steps(&self) -> impl Iterator<Item = (Step<'a>, &'a [Spot<'a>])> + use<'a> {
        let (mut rest, start) = (self.below, self.place.len());
        std::iter::from_fn(move || {
            let first = rest.first()?.place;
            let mut after = first.get(start..)?;
            let step = Step::take(&mut after)?;
            let place = &first[..first.len() - after.len()];
            let edits;
            (edits, rest) = rest.split_at(rest.iter().take_while(|spot| spot.place.starts_with(place)).count());
            Some((step, edits))
        })
    }
}
