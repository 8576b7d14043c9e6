//! How long the cells that may have repeated a token have been unheard. Receipts are kept for that much longer.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now};
use cellmesh_mesh::{Fleet, View};
use cellmesh_replica::Taker;

/// A cell that never returns must not fill the disks of the others. Beyond this they keep only what it may have repeated,
/// which no longer grows.
const ABSENCE_MAX: Duration = Duration::from_hours(30 * 24);

/// Since when each cell has been dark, or merging after that.
#[derive(Default)]
pub(super) struct Absences(BTreeMap<CellId, u64>);

/// How long the cells have been away.
#[derive(Default)]
pub(super) struct Absent {
    /// This cell, from all that it waits for.
    own: Duration,
    takers: BTreeMap<Taker, Duration>,
    cores: Vec<Duration>,
}

impl Absent {
    /// For how much longer every receipt is kept.
    pub fn longest(&self) -> Duration {
        self.takers.values().copied().fold(self.own, Duration::max).min(ABSENCE_MAX)
    }

    /// Whether a cell may have a repeat of a token that this taker was given so long ago.
    pub fn may_repeat(&self, taker: Taker, age: Duration, life: Duration) -> bool {
        // A core cell also runs the tokens of other cells and of cluster clients, but not once it is dark.
        age <= self.takers.get(&taker).map_or(self.own, |away| self.own.max(*away)) + life
            || self.cores.iter().any(|away| age.abs_diff(*away) <= life)
    }
}

impl Absences {
    /// A core cell waits for every other cell. A field cell waits for any core cell.
    pub fn review(&mut self, fleet: &Fleet, view: &View, now: Now) -> Absent {
        let Some(map) = &view.map else { return Absent::default() };
        let is_core = map.cell(&view.cell).is_some_and(|own| own.is_core());
        let others = map.cells().filter(|cell| !cell.is_retired() && *cell.name() != view.cell);
        let since = others.filter(|cell| is_core || cell.is_core()).filter_map(|cell| {
            let (contact, earlier) = (fleet.cells.get(cell.name())?, self.0.get(cell.name()).copied());
            let since_ms = match (contact.is_linked, contact.is_merging || view.is_at_quota) {
                (true, false) => now.unix_ms,
                (true, true) => earlier.unwrap_or(now.unix_ms),
                (false, _) => contact.heard_ms?.min(earlier.unwrap_or(u64::MAX)),
            };
            Some((cell.name().clone(), since_ms))
        });
        self.0 = since.collect();
        let away = |since_ms: &u64| Duration::from_millis(now.unix_ms.saturating_sub(*since_ms));
        let mut absent = Absent { own: self.0.values().map(away).min().unwrap_or_default(), ..Absent::default() };
        for (cell, since_ms) in self.0.iter().filter(|_| is_core) {
            // Two cells may share a taker.
            let longest = absent.takers.entry(Taker::of(cell)).or_default();
            *longest = away(since_ms).max(*longest);
            absent.cores.extend(map.cell(cell).filter(|cell| cell.is_core()).map(|_| away(since_ms)));
        }
        absent
    }
}
