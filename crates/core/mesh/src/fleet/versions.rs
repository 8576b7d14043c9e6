//! Which release each cell runs, and how far it is known to have come in the cluster's settings and in its own keys.

use std::fmt;

use cellmesh_crdt::CellId;
use cellmesh_map::Revision;

use super::table::{Fact, Table};
pub use crate::wire::fleet::{Program, Release, Versions};

impl fmt::Display for Release {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [major, minor, patch] = self.number;
        write!(out, "{major}.{minor}.{patch}")
    }
}

impl Program {
    /// Its release, if that is known.
    pub fn release(self) -> Option<Release> {
        if let Self::Of(release) = self { Some(release) } else { None }
    }
}

impl Fact for Versions {
    fn join(&mut self, other: &Self) {
        (self.settings, self.key) = (self.settings.max(other.settings), self.key.max(other.key));
        (self.program_count, self.program) =
            (self.program_count, self.program).max((other.program_count, other.program));
    }
}

impl Table<CellId, Versions> {
    pub fn of(&self, cell: &CellId) -> Versions {
        self.get(cell).copied().unwrap_or_default()
    }

    pub fn raise_settings(&mut self, cell: &CellId, settings: Revision) {
        if settings > self.of(cell).settings {
            self.learn(cell.clone(), Versions { settings, ..Versions::default() }, None);
        }
    }

    pub fn raise_key(&mut self, cell: &CellId, key: u64) {
        if key > self.of(cell).key {
            self.learn(cell.clone(), Versions { key, ..Versions::default() }, None);
        }
    }

    /// Returns whether that is news.
    pub fn set_program(&mut self, cell: &CellId, program: Program) -> bool {
        let known = self.of(cell);
        let later = Versions { program, program_count: known.program_count + 1, ..known };
        (known.program != program).then(|| self.learn(cell.clone(), later, None)).is_some()
    }
}
