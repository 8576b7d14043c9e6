//! The keys of the relief mix, and the items inside them.

use std::collections::BTreeMap;
use std::fmt;

/// How many field cells share a region.
pub const REGION_CELLS: u16 = 6;
/// The keys under one [`Tag::Shelf`].
pub const SHELF_KEYS: u64 = 10_000;

/// Who holds a key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Tag {
    /// Only the core. These keys have no hash tag, so they spread over the ring.
    Core,
    /// One field cell, counted from 0.
    Own(u16),
    /// The field cells of one region.
    Region(u16),
    /// Every field cell.
    Stock,
    /// Only the core: counters that are stored once, and then only read.
    Shelf(u32),
}

impl Tag {
    /// What the field cell with this index holds.
    pub fn held_by(field: u16) -> [Self; 3] {
        [Self::Own(field), Self::Region(field / REGION_CELLS), Self::Stock]
    }
}

impl fmt::Display for Tag {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Core => write!(formatter, "depot"),
            Self::Own(field) => write!(formatter, "{{field-{}}}", field + 1),
            Self::Region(region) => write!(formatter, "{{region-{}}}", region + 1),
            Self::Shelf(shelf) => write!(formatter, "{{shelf-{shelf}}}"),
            Self::Stock => write!(formatter, "{{stock}}"),
        }
    }
}

/// The five data models.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Model {
    Document,
    Counter,
    Set,
    Ranking,
    Graph,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Key {
    pub tag: Tag,
    /// Keeps the keys of runs on one cluster apart. The drill has a cluster to itself, and uses 0.
    pub run: u32,
    pub model: Model,
    pub number: u64,
}

impl fmt::Display for Key {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let subject = match self.model {
            Model::Document => "shipment",
            Model::Counter => "stock",
            Model::Set => "crew",
            Model::Ranking => "priority",
            Model::Graph => "route",
        };
        match self.run {
            0 => write!(formatter, "{}:{subject}:{}", self.tag, self.number),
            run => write!(formatter, "{}-{run:x}:{subject}:{}", self.tag, self.number),
        }
    }
}

/// A field, member or edge of a key, by its number. A counter has the one item 0.
pub type Item = u16;

/// The members of a set or ranked list, and the edges of a graph, are numbered below this.
pub const MEMBERS_MAX: Item = 64;

/// What a replica shows of a key. The mix derives every value from a whole number, so that one oracle serves all models.
pub type Contents = BTreeMap<Item, i64>;

/// What a write does to an item.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Effect {
    Assign(i64),
    Add(i64),
    Remove,
}

/// One request of the mix.
#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub key: Key,
    /// `None` is the whole key: a document that is saved whole, a `DEL`, or a read of a document.
    pub item: Option<Item>,
    /// `None` is a read.
    pub effect: Option<Effect>,
}
