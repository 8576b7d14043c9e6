//! How long the cells that may have repeated a token have been unheard. Receipts are kept for that much longer.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now};
use cellmesh_mesh::{Fleet, View};

/// A cell that never returns must not fill the disks of the others.
const ABSENCE_MAX: Duration = Duration::from_hours(30 * 24);

/// Since when each cell has been dark, or merging after that.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<CellId, u64>);

impl Absences {
    /// A core cell waits for every other cell, and a field cell for any core cell.
    pub fn longest(&mut self, fleet: &Fleet, view: &View, now: Now) -> Duration {
        let Some(map) = &view.map else { return Duration::ZERO };
        let is_core = map.cell(&view.cell).is_some_and(|own| own.is_core());
        let others = map.cells().filter(|cell| !cell.is_retired() && *cell.name() != view.cell);
        let since = others.filter(|cell| is_core || cell.is_core()).filter_map(|cell| {
            let (contact, earlier) = (fleet.cells.get(cell.name())?, self.0.get(cell.name()).copied());
            let since_ms = match (contact.is_linked, contact.is_merging) {
                (true, false) => now.unix_ms,
                (true, true) => earlier.unwrap_or(now.unix_ms),
                (false, _) => contact.heard_ms?.min(earlier.unwrap_or(u64::MAX)),
            };
            Some((cell.name().clone(), since_ms))
        });
        self.0 = since.collect();
        let since_ms = if is_core { self.0.values().min() } else { self.0.values().max() };
        Duration::from_millis(since_ms.map_or(0, |since_ms| now.unix_ms.saturating_sub(*since_ms))).min(ABSENCE_MAX)
    }
}
