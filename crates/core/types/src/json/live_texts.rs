//! The texts of a document that outlive a deadline, or that a longer life may bring back.
//!
//! An edit leaves the text under it stored. Were it to expire alone, what it had replaced or removed would show again.
//! So it [gets the end](texts_under) of the text that it is made on, and stays while one does in which it has replaced anything.
//! On a concurrent text it ends at its own time.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Blob, Dot, NAME_BYTES, Part, Unit, Version};
use itertools::Itertools;
use smallvec::SmallVec;

use super::place::{Name, Place, Step, place_of};
use super::stored::{Role, Value, step_towards};
use crate::payload::parts_under;
use crate::{number, value};

/// The values that have not ended, and the ended edits that stay with them.
#[derive(Default)]
pub(crate) struct LiveTexts {
    /// The names of both, by their parts.
    texts: BTreeMap<Blob, SmallVec<[Name; 1]>>,
    edits: BTreeSet<(Blob, Dot)>,
    /// Up to protocol 7 an edit stays on any text.
    do_edits_end: bool,
}

impl LiveTexts {
    pub(crate) fn read(unit: &Unit, do_edits_end: bool, has_ended: impl Fn(Dot) -> bool) -> Self {
        let mut live = Self { do_edits_end, ..Self::default() };
        let plain = &unit.parts[..unit.parts.len() - number::number_parts(unit).len()];
        for parts in plain.chunk_by(|left, right| place_of(left) == place_of(right)) {
            // An element's first value lies under those that were assigned to it.
            let (added, others) = (parts.iter().filter(|it| Role::Added.is_of(it)), parts.iter());
            added.chain(others.filter(|it| !Role::Added.is_of(it))).for_each(|part| live.add(part, &has_ended));
        }
        live
    }

    fn add(&mut self, part: &Part, has_ended: impl Fn(Dot) -> bool) {
        let place = place_of(part);
        // A removal does nothing to a text that it does not name.
        let stays = |version: &Version| match Role::Absent.is_of(part) || !self.do_edits_end {
            true => self.has(place),
            false => Role::Assigned.is_of(part) && self.is_replaced_by(version, place),
        };
        let lasting = SmallVec::<[_; 1]>::from_iter(part.versions.iter().filter(|it| !has_ended(it.dot) || stays(it)));
        self.edits.extend(lasting.iter().filter(|it| has_ended(it.dot)).map(|it| (part.name.clone(), it.dot)));
        if !lasting.is_empty() && (Role::Assigned.is_of(part) || Role::Added.is_of(part)) {
            let name_of = |version| Value::decode(version).map(|value| value.name).unwrap_or_default();
            self.texts.insert(part.name.clone(), lasting.into_iter().map(name_of).collect());
        }
    }

    /// Whether an assignment has taken the place of something in one of them.
    fn is_replaced_by(&self, assignment: &Version, place: &[u8]) -> bool {
        let parent = places_along(place).take_while(|it| it.len() < place.len()).last().unwrap_or_default();
        match (step_towards(place, parent.len()), Value::decode(assignment).and_then(|value| value.over())) {
            (Some((Step::Original { origin, .. }, _)), _) => self.has_any(place, [origin]),
            (Some((Step::Added { .. }, _)), _) => self.texts.contains_key(&*Role::Added.at(place)),
            (_, Some(over)) => self.has_any(place, over),
            (_, None) => self.has(place),
        }
    }

    /// Whether the increments at a place stay.
    pub(crate) fn keeps_increments(&self, place: &[u8]) -> bool {
        !self.do_edits_end && self.has(place)
    }

    /// Whether there is one at this place or above it.
    pub(crate) fn has(&self, place: &[u8]) -> bool {
        self.along(place).next().is_some()
    }

    /// Whether an ended version of a plain part stays.
    pub(crate) fn keeps(&self, part: &[u8], dot: Dot) -> bool {
        !self.edits.is_empty() && self.edits.contains(&(Blob::new(part), dot))
    }

    fn has_any(&self, place: &[u8], names: impl IntoIterator<Item = Name>) -> bool {
        names.into_iter().any(|name| self.along(place).contains(&name))
    }

    /// Those at a place and above it.
    fn along<'a>(&'a self, place: &'a [u8]) -> impl Iterator<Item = Name> {
        let parts = places_along(place).take_while(|_| !self.texts.is_empty()).flat_map(value_names);
        parts.filter_map(|part| self.texts.get(&*part)).flatten().copied()
    }
}

/// The writes of the texts that an edit of this place is made on. If it `replaces` the value there, that is none of them.
pub(super) fn texts_under<'a>(unit: &'a Unit, place: &'a [u8], replaces: bool) -> impl Iterator<Item = Dot> {
    let names = places_along(place).flat_map(value_names);
    let names = names.filter(move |name| !replaces || *name != Role::Assigned.at(place));
    // A new root keeps the end of the last.
    let root = (replaces && place.is_empty()).then(|| value::winner(unit.versions(&Role::Assigned.at(place))));
    names.flat_map(|name| unit.versions(&name)).chain(root.flatten()).map(|text| text.dot)
}

/// The texts above a member in which the edits at and under it have replaced anything, where one text lies on another.
///
/// A write that takes the place of those edits must cover these texts too, since the upper one may end or be removed.
pub(super) fn edited_under(unit: &Unit, place: &[u8]) -> Vec<Name> {
    let above = || places_along(place).take_while(|it| it.len() < place.len()).flat_map(value_names);
    let parts = parts_under(&unit.parts, place);
    if parts.is_empty() || above().filter(|name| unit.find(name).is_ok()).nth(1).is_none() {
        return Vec::new();
    }
    let names = |part: &Part, text: Name| {
        let is_in_it = |it: &[u8]| matches!(step_towards(&part.name, it.len()), Some((Step::Original { origin, .. }, _)) if origin == text);
        let mut over = part.versions.iter().filter_map(|it| Value::decode(it)?.over()).flatten();
        places_along(&part.name).skip_while(|it| it.len() < place.len()).any(is_in_it)
            || (Role::Assigned.is_of(part) && over.contains(&text))
            || (Role::Absent.is_of(part) && names_in(&part.versions).contains(&text))
    };
    let texts = above().flat_map(|name| unit.versions(&name)).filter_map(Value::decode).map(|text| text.name);
    texts.filter(|text| parts.iter().any(|part| !number::is_number_part(part) && names(part, *text))).collect()
}

/// The texts that these markers name.
fn names_in(markers: &[Version]) -> impl Iterator<Item = Name> + Clone {
    markers.iter().flat_map(|marker| marker.payload.as_chunks::<NAME_BYTES>().0).copied()
}

/// The change that hides a value in the ended texts above it, if this part assigns or removes that value: a part's name, and
/// a marker's payload or none to remove it. Such a write may overwrite ended edits, and may be removed before the texts come back.
pub(crate) fn hiding(unit: &Unit, part: &[u8], has_ended: impl Fn(Dot) -> bool) -> Option<(Place, Option<Blob>)> {
    let places = Vec::from_iter(places_along(part));
    let [.., parent, place] = places[..] else { return None };
    let (marker, step) = (Role::Absent.at(place), step_towards(place, parent.len())?.0);
    (*part == *marker || *part == *Role::Assigned.at(place)).then_some(())?;
    let texts = places[..places.len() - 1].iter().copied().flat_map(value_names).flat_map(|name| unit.versions(&name));
    let mut ended =
        texts.clone().filter(|text| has_ended(text.dot)).filter_map(Value::decode).map(|text| text.name).peekable();
    ended.peek()?;
    // No assignment shows in a hidden element, so its array must be out of sight.
    let is_out_of_sight = || texts.chain(unit.versions(&Role::Added.at(place))).all(|text| has_ended(text.dot));
    let names = match step {
        Step::Field(_) => Vec::from_iter(names_in(unit.versions(&marker)).chain(ended).unique().flatten()),
        _ if !is_out_of_sight() => return None,
        Step::Original { origin, .. } => ended.find(|name| *name == origin)?.to_vec(),
        Step::Added { .. } => return Some((Role::Added.at(place), None)),
    };
    Some((marker, Some(names.into())))
}

/// The writes that have assigned or removed the value at a place, or one above it.
pub(crate) fn replacers(unit: &Unit, place: &[u8]) -> Vec<Dot> {
    let names = places_along(place).flat_map(|place| [Role::Assigned, Role::Absent].map(|role| role.at(place)));
    names.flat_map(|name| unit.versions(&name)).map(|version| version.dot).collect()
}

/// The places that a name leads through, from the root on.
fn places_along(name: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::successors(Some(&name[..0]), move |place| Some(step_towards(name, place.len())?.1))
}

fn value_names(place: &[u8]) -> [Place; 2] {
    [Role::Assigned, Role::Added].map(|role| role.at(place))
}
