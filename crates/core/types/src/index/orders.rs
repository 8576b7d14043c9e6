//! The orders in which a collection's members are kept beside their stored byte order.

use std::cmp::Ordering;

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use xxhash_rust::xxh3::xxh3_64;

use super::RankTree;
use crate::edge::{self, Edge, Ends};
use crate::kind::{Kind, for_each_unit, member_of};
use crate::value;

/// What one order keeps for each unit.
pub(crate) trait Placing: Ord + Clone {
    /// `None` if the unit does not show.
    fn of(unit: &Unit, closings: &[Closing]) -> Option<Self>;
}

/// The units of one type, in one order.
pub(super) struct Order<T> {
    pub(super) kind: Kind,
    pub(super) tree: RankTree<T>,
    /// The changing unit's place before the change. If it is the same afterwards, the tree is not touched.
    before: Option<T>,
}

impl<T: Placing> Order<T> {
    pub(super) fn read(key: &mut dyn Key, kind: Kind) -> Box<Self> {
        let (closings, mut items) = (key.closings(), Vec::new());
        for_each_unit(key, &[kind.tag()], |unit| items.extend(T::of(unit, &closings)));
        Box::new(Self { kind, tree: RankTree::new(items), before: None })
    }

    pub(super) fn before_change(&mut self, unit: &Unit, closings: &[Closing]) {
        self.before = self.place(unit, closings);
    }

    pub(super) fn after_change(&mut self, unit: &Unit, closings: &[Closing]) {
        let (before, after) = (self.before.take(), self.place(unit, closings));
        if before != after {
            before.inspect(|item| self.tree.remove(item));
            after.into_iter().for_each(|item| self.tree.insert(item));
        }
    }

    /// Leaves are about two thirds full.
    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.tree.len() * size_of::<T>() * 3 / 2
    }

    fn place(&self, unit: &Unit, closings: &[Closing]) -> Option<T> {
        (Kind::of(unit) == Some(self.kind)).then(|| T::of(unit, closings))?
    }
}

/// A member of a ranked list. They sort by score, and then by their bytes.
#[derive(Clone, Debug)]
pub(crate) struct Scored {
    /// Never NaN.
    pub(crate) score: f64,
    pub(crate) member: Blob,
}

impl Placing for Scored {
    fn of(unit: &Unit, closings: &[Closing]) -> Option<Self> {
        Some(Self { score: value::score(unit, closings)?, member: member_of(unit) })
    }
}

impl Ord for Scored {
    fn cmp(&self, other: &Self) -> Ordering {
        // Adding zero turns -0 into 0, which Redis ranks the same.
        (self.score + 0.0).total_cmp(&(other.score + 0.0)).then_with(|| (*self.member).cmp(&other.member))
    }
}

impl PartialOrd for Scored {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Scored {
    /// Stricter than the order, so that a change between 0 and -0 reaches the tree.
    fn eq(&self, other: &Self) -> bool {
        self.score.to_bits() == other.score.to_bits() && self.member == other.member
    }
}

impl Eq for Scored {}

/// A member by its hash, which is quicker to compare than its name.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Hashed {
    pub(crate) hash: u64,
    pub(crate) member: Blob,
}

impl Placing for Hashed {
    fn of(unit: &Unit, closings: &[Closing]) -> Option<Self> {
        let member = value::is_visible(unit, closings).then(|| member_of(unit))?;
        Some(Self { hash: xxh3_64(&member), member })
    }
}

/// An edge by the node that it leads to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Incoming {
    pub(crate) to: Blob,
    pub(crate) from: Blob,
    pub(crate) weight_bits: u64,
}

impl Placing for Incoming {
    fn of(unit: &Unit, _: &[Closing]) -> Option<Self> {
        let Ends { from, to } = edge::ends(unit)?;
        Some(Self { to, from, weight_bits: Edge::read(unit)?.weight.to_bits() })
    }
}
