//! The parts that a document's unit holds, and their payloads.

use std::cell::RefCell;
use std::rc::Rc;

use cellmesh_crdt::{Actor, Blob, Closing, NAME_BYTES, Part, Unit, Version};
use itertools::Itertools;
use smallvec::SmallVec;

use super::counts::Counts;
use super::meter::Meter;
use super::place::{END, Name, Place, Step, extended};
use super::text::Shape;
use crate::failure::Outcome;
use crate::number::{self, Amount, Item};
use crate::payload::{self, parts_under};
use crate::value;

/// What a part says of its place. Increments are kept by [`crate::number`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Role {
    /// A [`Value`] that was assigned here. At the root it is the document's text.
    Assigned = 0,
    /// The first [`Value`] of an element that was added to an array. The element exists while this part does.
    Added = 1,
    /// The names of the texts whose value at this place was deleted.
    Absent = 2,
    /// There is an object here, unless a value says otherwise. It hides nothing, so concurrent writes under it all
    /// show. It holds the object's order, or nothing for 0.
    Kept = 3,
    /// A float was added to the integer here, so the sum is spelled as a float even when it is whole.
    Float = 4,
}

impl Role {
    /// The name of the part with this role.
    pub fn at(self, place: &[u8]) -> Place {
        extended(place, &[END, self as u8])
    }

    /// Whether a plain part has this role.
    pub fn is_of(self, part: &Part) -> bool {
        (*part.name).ends_with(&[END, self as u8])
    }
}

/// Comes before the count of a text's name. No JSON starts with it.
const NAMED: u8 = 1;
/// Comes before the names of the texts that a member was assigned over.
const OVER: u8 = 2;
/// Marks what has come back from a backup. It stands before the whole name of a text, and at the end of a marker.
pub const REVIVED: u8 = 3;

/// The names of some texts, each as its actor and its count.
pub type Names = SmallVec<[(Actor, u64); 1]>;

/// The names of these texts.
pub fn names_of(texts: &[Version]) -> Names {
    texts.iter().filter_map(Value::decode).map(|value| halves_of(value.name)).collect()
}

pub fn halves_of(name: Name) -> (Actor, u64) {
    let name = u128::from_be_bytes(name);
    (Actor((name >> u64::BITS) as u64), name as u64)
}

pub fn name_from(actor: Actor, count: u64) -> Name {
    (u128::from(actor.0) << u64::BITS | u128::from(count)).to_be_bytes()
}

/// An assigned value: its order as a varint, for a member the texts whose value it replaced, the text's own name if there
/// can be anything inside it, and the text.
///
/// A name starts with the actor that wrote it, so only its count is stored. Release 0.1 put all of it after the text.
#[derive(Clone, Copy, Debug)]
pub struct Value<'a> {
    pub order: u64,
    pub text: &'a [u8],
    pub name: Name,
    /// The encoded [`Names`] of those texts. Releases up to 0.3 stored none.
    pub over: Option<&'a [u8]>,
}

/// A value's order, what it was assigned over, and the rest of its payload.
type Split<'a> = (u64, Option<&'a [u8]>, &'a [u8]);

impl<'a> Value<'a> {
    pub fn encode(order: u64, over: Option<&Names>, text: &[u8], fresh_name: impl FnOnce() -> Name) -> Blob {
        let over = over.map(|names| payload::encode(&(OVER, &*payload::encode(names)))).unwrap_or_default();
        let name = match Shape::of(text).is_container() {
            true => payload::encode(&(NAMED, u128::from_be_bytes(fresh_name()) as u64)),
            false => Blob::default(),
        };
        Blob::fused(&payload::join(&[&payload::encode(&order), &over, &name]), text)
    }

    /// Its payload for any writer, as it comes back from a backup.
    pub fn revived(&self) -> Blob {
        let over = self.over.map(|names| payload::encode(&(OVER, names))).unwrap_or_default();
        Blob::fused(&payload::join(&[&payload::encode(&self.order), &over, &[REVIVED], &self.name]), self.text)
    }

    fn split(version: &'a Version) -> Option<Split<'a>> {
        match postcard::take_from_bytes(&version.payload).ok()? {
            (order, [OVER, rest @ ..]) => {
                postcard::take_from_bytes(rest).ok().map(|(over, rest)| (order, Some(over), rest))
            }
            (order, rest) => Some((order, None, rest)),
        }
    }

    pub fn is_revived(version: &'a Version) -> bool {
        matches!(Self::split(version), Some((_, _, [REVIVED, ..])))
    }

    pub fn decode(version: &'a Version) -> Option<Self> {
        let (order, over, rest) = Self::split(version)?;
        let (text, name) = match rest {
            [REVIVED, rest @ ..] => rest.split_first_chunk().map(|(name, text)| (text, *name))?,
            [NAMED, rest @ ..] => {
                let (count, text) = postcard::take_from_bytes(rest).ok()?;
                (text, name_from(version.dot.actor, count))
            }
            _ if Shape::of(rest).is_container() => rest.split_last_chunk().map(|(text, name)| (text, *name))?,
            _ => (rest, [0; _]),
        };
        Some(Self { order, text, name, over })
    }

    /// The names of the texts whose value at its place it replaced, if it says.
    pub fn over(&self) -> Option<impl Iterator<Item = Name> + use<>> {
        let names: Names = postcard::from_bytes(self.over?).ok()?;
        Some(names.into_iter().map(|(actor, count)| name_from(actor, count)))
    }

    /// The one that shows, of concurrent values.
    pub fn winner(versions: &'a [Version]) -> Option<Self> {
        Self::decode(value::winner(versions)?)
    }
}

/// The plain parts that a unit holds for one place.
#[derive(Clone, Copy, Debug, Default)]
pub struct Spot<'a> {
    pub assigned: &'a [Version],
    pub added: &'a [Version],
    absent: &'a [Version],
    pub kept: &'a [Version],
    pub is_float: bool,
}

impl<'a> Spot<'a> {
    /// Takes a place's own parts off the front of those at and under it.
    pub fn take(parts: &mut &'a [Part], place: &[u8]) -> Self {
        let mut spot = Self::default();
        while let [part, rest @ ..] = *parts
            && let Some(&[END, role]) = part.name.get(place.len()..)
        {
            match role {
                _ if role == Role::Assigned as u8 => spot.assigned = &part.versions,
                _ if role == Role::Added as u8 => spot.added = &part.versions,
                _ if role == Role::Absent as u8 => spot.absent = &part.versions,
                _ if role == Role::Kept as u8 => spot.kept = &part.versions,
                _ if role == Role::Float as u8 => spot.is_float = true,
                _ => {}
            }
            *parts = rest;
        }
        spot
    }

    /// Leaves out what has come back from a backup and is older than this time, at which a write further up replaced it.
    pub fn without_revived(mut self, before_ms: u64) -> Self {
        let is_value = |it: &Version| it.time_ms < before_ms && Value::is_revived(it);
        let is_marker =
            |it: &Version| it.time_ms < before_ms && matches!(payload::decode::<(u64, u8)>(it), Some((_, REVIVED)));
        for values in [&mut self.assigned, &mut self.added].into_iter().filter(|values| values.iter().all(is_value)) {
            *values = &[];
        }
        if self.kept.iter().all(is_marker) {
            self.kept = &[];
        }
        self
    }

    /// The concurrent values that were written here.
    pub fn values(&self) -> &'a [Version] {
        if self.assigned.is_empty() { self.added } else { self.assigned }
    }

    pub fn is_kept(&self) -> bool {
        !self.kept.is_empty()
    }

    /// The order of the object that is kept here.
    pub fn kept_order(&self) -> u64 {
        self.kept.iter().filter_map(payload::decode).max().unwrap_or(0)
    }

    /// The latest turn among added members that was given to this place.
    pub fn last_order(&self) -> u64 {
        Value::winner(self.assigned).map_or(0, |value| value.order).max(self.kept_order())
    }

    /// Whether what this text has here was deleted.
    pub fn hides(&self, origin: &Name) -> bool {
        self.absent.iter().any(|marker| marker.payload.as_chunks::<NAME_BYTES>().0.contains(origin))
    }

    /// The same, but for a deletion that has come back from a backup.
    pub fn hides_anew(&self, origin: &Name) -> bool {
        self.absent
            .iter()
            .any(|it| matches!(it.payload.as_chunks::<NAME_BYTES>(), (names, []) if names.contains(origin)))
    }
}

/// A document's unit, with what reading it takes.
pub struct Document<'a> {
    unit: &'a Unit,
    closings: &'a [Closing],
    pub counts: RefCell<Counts>,
    pub meter: Rc<Meter>,
}

impl<'a> Document<'a> {
    pub fn new(unit: &'a Unit, closings: &'a [Closing]) -> Self {
        Self { unit, closings, counts: RefCell::default(), meter: Rc::default() }
    }

    /// Counts bytes of it that a command reads or copies.
    pub fn pass(&self, bytes: usize) -> Outcome<()> {
        self.meter.pass(bytes, || self.unit.content_bytes())
    }

    pub fn whole(&self) -> Region<'_> {
        let numbers = number::number_parts(self.unit);
        Region { document: self, parts: &self.unit.parts[..self.unit.parts.len() - numbers.len()], numbers }
    }
}

/// The parts at and under one place. Nothing is decoded until it is asked for, so edits elsewhere cost a command nothing.
#[derive(Clone, Copy)]
pub struct Region<'a> {
    pub document: &'a Document<'a>,
    pub parts: &'a [Part],
    /// The parts of numbers. A few may belong to a place further up, whose ids happen to look like steps.
    numbers: &'a [Part],
}

impl<'a> Region<'a> {
    pub fn is_empty(&self) -> bool {
        self.parts.is_empty() && self.numbers.is_empty()
    }

    pub fn part_count(&self) -> usize {
        self.parts.len() + self.numbers.len()
    }

    /// The region of a place in this one.
    pub fn under(self, place: &[u8]) -> Self {
        self.with_parts(parts_under(self.parts, place), place)
    }

    /// The same, given its plain parts.
    pub fn with_parts(self, parts: &'a [Part], place: &[u8]) -> Self {
        Self { parts, numbers: number::parts_under(self.numbers, place), ..self }
    }

    pub fn increments(&self, place: &[u8]) -> Option<Amount> {
        self.numbers.first().and_then(|_| number::sum(self.document.unit, place, self.document.closings))
    }

    /// Each step from its place under which there are edits, with their plain parts, in order.
    ///
    /// The place's own parts must have been taken.
    pub fn steps(&self, place: &[u8]) -> impl Iterator<Item = (Step<'a>, &'a [Part])> + use<'a> {
        let (mut rest, start) = (self.parts, place.len());
        let plain = std::iter::from_fn(move || {
            let (step, place) = step_towards(&rest.first()?.name, start)?;
            let parts;
            (parts, rest) = rest.split_at(rest.iter().take_while(|part| (*part.name).starts_with(place)).count());
            Some((place, step, parts))
        });
        let numbers = Item::all(self.numbers).filter(|item| item.place.starts_with(place));
        let numbers = numbers.filter_map(|item| step_towards(item.place, start)).map(|(step, to)| (to, step, &[][..]));
        let numbers = numbers.sorted_by_key(|(place, ..)| *place).dedup_by(|left, right| left.0 == right.0);
        let steps = plain.merge_join_by(numbers, |plain, number| plain.0.cmp(number.0)).map(|pair| pair.into_left());
        steps.map(|(_, step, parts)| (step, parts))
    }
}

/// The step that a name takes from its first bytes, and the place that this leads to.
pub fn step_towards(name: &[u8], start: usize) -> Option<(Step<'_>, &[u8])> {
    let mut after = name.get(start..)?;
    Some((Step::take(&mut after)?, &name[..name.len() - after.len()]))
}
