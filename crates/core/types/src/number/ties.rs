//! A *tie* gives one write, in one unit, the fate of the write that made the tie.
//!
//! Only releases before 0.6 wrote them, for the members that had come of a key that was still arriving when it got a deadline.

use cellmesh_crdt::{Actor, Dot, Unit};
use smallvec::SmallVec;

use super::parts::{Cut, Item, Role, number_parts};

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
