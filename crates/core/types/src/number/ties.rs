//! A *tie* gives one write, in one unit, the fate of the write that made the tie.
//!
//! Deadlines name writes by their dots, and one dot can have many members. Of a key that is still arriving a cell has only some
//! of those. So its deadline leaves such dots out, and ties the members that have come.

use cellmesh_crdt::{Actor, Dot, Key, Unit};
use smallvec::SmallVec;

use super::WHOLE_UNIT;
use super::parts::{Cut, Item, Role, number_parts};
use crate::payload::{self, Buffer};

/// A unit's ties: each tied write, with the one whose fate it has.
#[derive(Default)]
pub(crate) struct Ties(SmallVec<[(Dot, Dot); 1]>);

impl Ties {
    pub(crate) fn read(unit: &Unit) -> Self {
        Self(Item::all(number_parts(unit)).filter_map(|item| Some((tied(&item)?, item.version.dot))).collect())
    }

    /// The write whose deadlines count for this one. Of concurrent ties any will do, since the longer life keeps both.
    pub(crate) fn fate(&self, dot: Dot) -> Dot {
        self.0.iter().find(|(tied, _)| *tied == dot).map_or(dot, |(_, tie)| *tie)
    }
}

/// The write that an item ties, if it is a tie.
pub(crate) fn tied(item: &Item) -> Option<Dot> {
    let (&[actor, sequence], []) = (item.role == Role::Tie).then_some(item.id)?.as_chunks() else { return None };
    Some(Dot { actor: Actor(u64::from_be_bytes(actor)), sequence: u64::from_be_bytes(sequence) })
}

/// The writes by which a unit's values, and the points of its runs, end.
pub(crate) fn tieable(unit: &Unit) -> impl Iterator<Item = Dot> {
    let numbers = number_parts(unit);
    let plain = unit.parts[..unit.parts.len() - numbers.len()].iter().flat_map(|part| &part.versions);
    let of_number = |item: Item| match item.role {
        Role::Run | Role::Anchor => Some(item.version.dot),
        Role::Mark | Role::Notch => Cut::decode(item).map(|point| point.seen()),
        _ => None,
    };
    plain.map(|version| version.dot).chain(Item::all(numbers).filter_map(of_number))
}

/// Gives a write in this unit the fate of the present one.
pub(crate) fn tie(key: &mut dyn Key, unit_name: &[u8], dot: Dot) {
    let id: Buffer = payload::join(&[&dot.actor.0.to_be_bytes(), &dot.sequence.to_be_bytes()]);
    key.put(unit_name, &Role::Tie.part_name(WHOLE_UNIT, &id), 0, Default::default());
}
