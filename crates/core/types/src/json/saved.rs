//! A document on its way [back from a backup](crate::revival). Its texts keep their names and its added elements their ranks,
//! since a dark cell's edits go by those.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Closing, NAME_BYTES, Unit};
use itertools::Itertools;

use super::node::Node;
use super::place::place_of;
use super::stored::{Document, REVIVED, Role, Value, names_of};
use crate::number::Number;
use crate::revival::Saved;
use crate::{payload, value};

/// The parts of the places that show, and the markers of deleted ones.
pub(crate) fn items(unit: &Unit, closings: &[Closing]) -> Vec<Saved> {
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
        add(sum(&node, unit, closings));
    }
    items.into_values().collect()
}

/// An assignment of what a number with increments shows.
fn sum(node: &Node, unit: &Unit, closings: &[Closing]) -> Option<Saved> {
    let (text, source) = (node.sum.as_ref()?, value::winner(node.sources));
    let over = node.key().map(|_| payload::encode(&names_of(node.covered)));
    let number = Number::read(unit, &node.place, closings);
    Some(Saved {
        unit: unit.name.clone(),
        part: Blob::new(&Role::Assigned.at(&node.place)),
        time_ms: source.map_or(0, |version| version.time_ms),
        payload: Value { order: node.order, text, name: [0; _], over: over.as_deref() }.revived(),
        writes: source.into_iter().chain(number.counted().map(|(it, _)| it)).map(|it| it.dot).collect(),
    })
}
