//! The field cells that the map waits for after its voters may have forgotten a hold.
//!
//! Any of them may have a later map, and writes in ranges that this one does not list it for. So no round closes, and
//! no home gives up the expired keys that it keeps after a loss, until each has been heard or retired.

use std::collections::BTreeSet;

use cellmesh_crdt::CellId;
use serde::{Deserialize, Serialize};

use crate::{Map, Version};

/// Some of the field cells of one such wait.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Awaited {
    /// The version that began the wait.
    pub since: Version,
    /// The cells.
    pub cells: BTreeSet<CellId>,
}

impl Map {
    /// The field cells that have not been heard since the voters were last restored, retired ones too.
    pub fn awaited(&self) -> Option<&Awaited> {
        self.policy.awaited.as_ref()
    }

    /// Whether any of those is in service.
    pub fn awaits_field_cells(&self) -> bool {
        self.awaited_in_service().next().is_some()
    }

    /// Those that are.
    pub fn awaited_in_service(&self) -> impl Iterator<Item = &CellId> {
        let cells = self.awaited().into_iter().flat_map(|awaited| &awaited.cells);
        cells.filter(|name| self.cell(name).is_some_and(|cell| !cell.is_retired()))
    }

    pub(crate) fn await_field_cells(&mut self) {
        let fields = self.cells().filter(|cell| !cell.is_core() && !cell.is_retired());
        let cells = BTreeSet::from_iter(fields.map(|cell| cell.name().clone()));
        if !cells.is_empty() {
            self.policy_mut().awaited = Some(Awaited { since: self.version, cells });
        }
    }

    pub(crate) fn note_heard(&mut self, heard: &Awaited) {
        let is_news = |awaited: &&Awaited| awaited.since == heard.since && !awaited.cells.is_disjoint(&heard.cells);
        if let Some(awaited) = self.awaited().filter(is_news) {
            let cells = &awaited.cells - &heard.cells;
            self.policy_mut().awaited = (!cells.is_empty()).then_some(Awaited { since: heard.since, cells });
        }
    }
}
