//! The types of value, and how a unit's name tells its type.
//!
//! No item records a key's type. Each unit's name starts with a tag, and the key shows the first type that has
//! something to show.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Key, Unit};

use crate::erasure::ERASURE_UNIT;
use crate::expiry::EXPIRY_UNIT;
use crate::finals::{KEY_SEAL_UNIT, SEALED_MEMBERS_UNIT};
use crate::payload::{self, Buffer};

/// A type of value. Where cells wrote different types to one key, the earliest in this list shows.
///
/// The numbers are the stored tags. A new layout for a type takes a new tag.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Kind {
    /// A string or a counter.
    String = 1,
    /// A JSON document.
    Document = 2,
    /// Fields with values.
    Hash = 3,
    /// Members with scores.
    Ranked = 4,
    /// Members.
    Set = 5,
    /// Weighted edges.
    Graph = 6,
    /// Stock, which shows before any other.
    Stock = 7,
    /// Elements in an order. The tag before it is the erasures'.
    List = 9,
    /// Entries by id, with their groups.
    Stream = 10,
}

impl Kind {
    pub(crate) const ALL: [Self; 9] = [
        Self::String,
        Self::Document,
        Self::Hash,
        Self::Ranked,
        Self::Set,
        Self::Graph,
        Self::Stock,
        Self::List,
        Self::Stream,
    ];

    /// What `TYPE` replies.
    pub fn name(self) -> &'static str {
        match self {
            Self::String => "string",
            Self::Document => "ReJSON-RL",
            Self::Hash => "hash",
            Self::Ranked => "zset",
            Self::Set => "set",
            Self::Graph => "graph",
            Self::Stock => "stock",
            Self::List => "list",
            Self::Stream => "stream",
        }
    }

    pub(crate) const fn tag(self) -> u8 {
        self as u8
    }

    /// Its place in [`Self::ALL`].
    pub(crate) const fn ordinal(self) -> usize {
        self as usize - 1 - (self.tag() > ERASURE_UNIT[0]) as usize
    }

    pub(crate) fn of(unit: &Unit) -> Option<Self> {
        Self::named(&unit.name)
    }

    /// The type of the unit with this name.
    pub(crate) fn named(unit_name: &[u8]) -> Option<Self> {
        let tag = *unit_name.first().filter(|tag| **tag != ERASURE_UNIT[0])?;
        Self::ALL.get(usize::from(tag.checked_sub(1 + u8::from(tag > ERASURE_UNIT[0]))?)).copied()
    }

    /// Whether it has a unit for each member, not one for the whole value.
    pub(crate) fn is_collection(self) -> bool {
        !matches!(self, Self::String | Self::Document | Self::Stock)
    }

    /// Whether its units are found by [rank](crate::index::sorted).
    pub(crate) fn is_sequence(self) -> bool {
        matches!(self, Self::List | Self::Stream)
    }

    /// Whether its units can hold increments.
    pub(crate) fn has_numbers(self) -> bool {
        !matches!(self, Self::Set | Self::Graph | Self::List | Self::Stream)
    }

    /// Whether its members can have [seals](crate::finals).
    pub(crate) fn can_be_sealed(self) -> bool {
        self.is_collection() && !self.is_sequence()
    }

    /// The name of a member's unit.
    pub(crate) fn unit_name(self, member: &[u8]) -> Buffer {
        payload::join(&[&[self.tag()], member])
    }
}

/// Whether a unit is one member of a collection.
pub(crate) fn is_member(unit: &Unit) -> bool {
    Kind::of(unit).is_some_and(Kind::is_collection)
}

/// The member that a unit of a collection stands for.
pub(crate) fn member_of(unit: &Unit) -> Blob {
    unit.name.slice(1..)
}

/// Visits the units whose names start with `prefix`, in order, and says whether the visitor broke off.
pub(crate) fn scan_prefix(key: &mut dyn Key, prefix: &[u8], mut visit: impl FnMut(&Unit) -> ControlFlow<()>) -> bool {
    let mut flow = ControlFlow::Continue(());
    // Comparing with an empty slice is slow in `memcmp`, and no unit comes before the expiry's.
    key.scan(if prefix.is_empty() { EXPIRY_UNIT } else { prefix }, &mut |unit| {
        // Most prefixes are one byte, for which a call of `memcmp` costs most.
        if unit.name.len() < prefix.len() || prefix.iter().zip(unit.name.iter()).any(|(wanted, byte)| wanted != byte) {
            return ControlFlow::Break(());
        }
        flow = visit(unit);
        flow
    });
    flow.is_break()
}

/// Visits every unit whose name starts with `prefix`, in order.
pub(crate) fn for_each_unit(key: &mut dyn Key, prefix: &[u8], mut visit: impl FnMut(&Unit)) {
    scan_prefix(key, prefix, |unit| {
        visit(unit);
        ControlFlow::Continue(())
    });
}

/// Visits as many units as one write may change, from this name on, and returns where the next step starts.
pub(crate) fn scan_step(key: &mut dyn Key, from: &[u8], mut visit: impl FnMut(&Unit)) -> Option<Blob> {
    const UNITS_PER_STEP: usize = 4096;
    /// A step also ends once it has passed this much, since a unit may have long names or many runs.
    const STEP_BYTES: usize = 256 << 10;
    let (mut next, mut count, mut bytes) = (None, 0, 0);
    key.scan(from, &mut |unit| {
        if count == UNITS_PER_STEP || bytes >= STEP_BYTES {
            next = Some(unit.name.clone());
            return ControlFlow::Break(());
        }
        (count, bytes) = (count + 1, bytes + unit.content_bytes());
        visit(unit);
        ControlFlow::Continue(())
    });
    next
}

/// The tags that a key's units may have. A tag that is not here is surely unused.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Tags(u16);

const _: () = assert!(Kind::ALL[Kind::ALL.len() - 1].tag() < SEALED_MEMBERS_UNIT[0], "that unit comes last");

impl Tags {
    /// The bit of both units of seals.
    const SEALS: u16 = 1 << SEALED_MEMBERS_UNIT[0];

    /// Looks at no more than one unit of each type.
    pub(crate) fn read(key: &mut dyn Key) -> Self {
        let mut tags = Self::default();
        let mut resume_at = Some(EXPIRY_UNIT[0]);
        while let Some(from) = resume_at.take() {
            key.scan(&[from], &mut |unit| {
                tags.add(&unit.name);
                resume_at = Kind::of(unit).filter(|kind| kind.is_collection()).map(|kind| kind.tag() + 1);
                if resume_at.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
        }
        tags
    }

    /// An erasure counts as the expiry, as it does in a stored index.
    pub(crate) fn add(&mut self, unit_name: &[u8]) {
        let unit_name = match unit_name {
            ERASURE_UNIT => EXPIRY_UNIT,
            KEY_SEAL_UNIT => SEALED_MEMBERS_UNIT,
            _ => unit_name,
        };
        self.0 |= unit_name.first().and_then(|tag| 1_u16.checked_shl((*tag).into())).unwrap_or(0);
    }

    pub(crate) fn has(self, kind: Kind) -> bool {
        self.0 & (1 << kind.tag()) != 0
    }

    pub(crate) fn has_expiry(self) -> bool {
        self.0 & (1 << EXPIRY_UNIT[0]) != 0
    }

    pub(crate) fn has_seals(self) -> bool {
        self.0 & Self::SEALS != 0
    }

    /// Whether there is no other type's tag, and not even the expiry's.
    pub(crate) fn has_only(self, kind: Kind) -> bool {
        self.0 & !(1 << kind.tag() | Self::SEALS) == 0
    }

    /// Whether there is no other type's tag.
    pub(crate) fn has_no_type_but(self, kind: Kind) -> bool {
        Self(self.0 & !(1 << EXPIRY_UNIT[0])).has_only(kind)
    }

    pub(crate) fn has_collection(self) -> bool {
        self.0 & !(1 << Kind::Stock.tag() | Self::SEALS) >= 1 << Kind::Hash.tag()
    }

    /// In the order in which they show.
    pub(crate) fn kinds(self) -> impl Iterator<Item = Kind> {
        let others = Kind::ALL.into_iter().filter(|kind| *kind != Kind::Stock);
        [Kind::Stock].into_iter().chain(others).filter(move |kind| self.has(*kind))
    }
}

/// The one unit of a string.
pub(crate) const STRING_UNIT: &[u8] = &[Kind::String.tag()];
