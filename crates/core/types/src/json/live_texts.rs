//! The texts of a document that outlive a deadline, or that a longer life may bring back.
//!
//! An edit leaves the text under it stored. Were it to expire alone, what it had replaced or removed would show again.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Dot, NAME_BYTES, Unit};
use itertools::Itertools;

use super::place::{Place, Step, place_of};
use super::stored::{Role, Value, step_towards};
use crate::number;

/// The names of the parts with a value that has not ended.
#[derive(Default)]
pub(crate) struct LiveTexts(BTreeSet<Box<[u8]>>);

impl LiveTexts {
    pub(crate) fn read(unit: &Unit, has_ended: impl Fn(Dot) -> bool) -> Self {
        let plain = unit.parts.iter().filter(|part| !number::is_number_part(part));
        let live = plain.filter(|part| part.versions.iter().any(|version| !has_ended(version.dot)));
        let is_value = |name: &Blob, place| value_names(place).iter().any(|it| **name == **it);
        Self(live.filter(|part| is_value(&part.name, place_of(part))).map(|part| (*part.name).into()).collect())
    }

    /// Whether there is one at this place or above it.
    pub(crate) fn has(&self, place: &[u8]) -> bool {
        self.names_along(place).next().is_some()
    }

    /// Whether a plain part lies on one. An element's first value lies under those that were assigned to it.
    pub(crate) fn is_edited_by(&self, part: &[u8]) -> bool {
        let place = &part[..part.len().saturating_sub(Role::Assigned.at(&[]).len())];
        let is_value = value_names(place).iter().any(|name| *part == **name);
        self.names_along(part).any(|name| !is_value || (name != part && *name != *Role::Assigned.at(place)))
    }

    fn names_along<'a>(&'a self, name: &'a [u8]) -> impl Iterator<Item = &'a [u8]> {
        let names = places_along(name).take_while(|_| !self.0.is_empty()).flat_map(value_names);
        names.filter_map(|name| self.0.get(&*name).map(|name| &**name))
    }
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
        Step::Field(_) => {
            let marked = unit.versions(&marker).iter().flat_map(|old| old.payload.as_chunks::<NAME_BYTES>().0);
            Vec::from_iter(marked.copied().chain(ended).unique().flatten())
        }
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
