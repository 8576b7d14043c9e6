//! A document on its way [back from a backup](crate::revival). Its texts keep their names and its added elements their ranks,
//! since a dark cell's edits go by those.

use std::collections::BTreeMap;

use cellmesh_crdt::{Closing, NAME_BYTES, Unit};
use itertools::Itertools;

use super::node::Node;
use super::place::place_of;
use super::stored::{Document, REVIVED, Role, Value};
use crate::revival::{Saved, SavedNumber};
use crate::{payload, value};

/// The parts of the places that show, and the markers of deleted ones. Their increments are added to `numbers`.
pub(crate) fn items(unit: &Unit, closings: &[Closing], numbers: &mut Vec<SavedNumber>) -> Vec<Saved> {
    let (document, mut items) = (Document::new(unit, closings), BTreeMap::new());
    let mut add = |item: Option<Saved>| items.extend(item.map(|item| (item.part.clone(), item)));
    let with = |part: &[u8], payload| Saved::winner(unit, part).map(|item| Saved { payload, ..item });
    for part in document.whole().parts.iter().filter(|part| *part.name == *Role::Absent.at(place_of(part))) {
        let names = part.versions.iter().flat_map(|marker| marker.payload.as_chunks::<NAME_BYTES>().0);
        add(with(&part.name, Vec::from_iter(names.unique().flatten().copied().chain([REVIVED])).into()));
    }
    let mut open = Vec::from_iter(Node::root(&document));
    while let Some(node) = open.pop() {
        let children = node.child_slots().filter_map(|slot| slot.2.and_then(|_| node.child(slot)));
        open.extend(children.filter(Node::is_edited));
        for (role, versions) in [(Role::Assigned, node.own.assigned), (Role::Added, node.own.added)] {
            add(Value::winner(versions).and_then(|value| with(&role.at(&node.place), value.revived())));
        }
        if node.own.is_kept() {
            add(with(&Role::Kept.at(&node.place), payload::encode(&(node.own.kept_order(), REVIVED))));
        }
        if node.sum.is_some() {
            add(Saved::winner(unit, &Role::Float.at(&node.place)));
            let assigned_ms = value::winner(node.sources).map_or(0, |version| version.time_ms);
            numbers.extend(SavedNumber::at(unit, &node.place, assigned_ms, closings));
        }
    }
    items.into_values().collect()
}
