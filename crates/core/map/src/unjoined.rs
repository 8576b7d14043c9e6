//! Names that an operator has retired before any cell of that name had joined.
//!
//! Each is a retired field cell that holds nothing, so that all that shuts out a retired cell, and that brings its retirement
//! back to restored voters, does so for these too, in 0.7 as well. No entry ever leaves the map. So one that is admitted again is hidden,
//! and its cell joins as any new one does, with its own tier and holds.

use cellmesh_crdt::{CellId, Tier, protocol};

use crate::{Cell, CellSpec, Change, DiskId, Map};

impl CellSpec {
    /// No cell's settings can have this limit.
    fn unjoined(name: &CellId) -> Self {
        Self { sync_limit: Some(0), ..Self::new(name.as_str(), Tier::Field) }
    }
}

impl Change {
    /// Retires a name that the map lacks. If its cell has joined meanwhile, it retires that.
    pub fn retire_unjoined(name: &CellId) -> Self {
        let announce = Self::Announce { spec: CellSpec::unjoined(name), disk: DiskId(0), replaces: 0 };
        Self::Each(vec![announce, Self::RetireByForce(name.clone())])
    }
}

impl Cell {
    /// Whether it stands only for a name.
    pub fn is_unjoined(&self) -> bool {
        self.spec.sync_limit == Some(0) && self.granted.is_empty()
    }
}

impl Map {
    /// A voter of 0.7 would not hide it, and all must make the same of its cell's announcement.
    pub(crate) fn hides(&self, cell: &Cell) -> bool {
        cell.is_unjoined() && cell.is_back() && self.finished_protocol() >= Some(protocol::V8)
    }
}
