//! How far each cell is known to have come in the cluster's settings, and in its own keys.

use cellmesh_crdt::CellId;
use cellmesh_map::Revision;
use serde::{Deserialize, Serialize};

use super::table::{Fact, Table};

/// Both only rise.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Versions {
    /// The revision of the settings that it goes by.
    pub settings: Revision,
    /// When the latest of its certificates that a core cell has met was issued.
    pub key: u64,
}

impl Fact for Versions {
    fn join(&mut self, other: &Self) {
        (self.settings, self.key) = (self.settings.max(other.settings), self.key.max(other.key));
    }
}

impl Table<CellId, Versions> {
    pub fn of(&self, cell: &CellId) -> Versions {
        self.get(cell).copied().unwrap_or_default()
    }

    /// A cluster with no settings and no renewed key has no rows.
    pub fn raise(&mut self, cell: &CellId, versions: Versions) {
        let known = self.of(cell);
        if versions.settings > known.settings || versions.key > known.key {
            self.learn(cell.clone(), versions, None);
        }
    }
}
