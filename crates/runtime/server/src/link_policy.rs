//! What the map says about a cell's sync links.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{CellId, Span, Tier};
use cellmesh_map::Map;
use cellmesh_sync::{LinkSync, Pace};

use crate::storage::Gaps;

/// How long a core cell's beats take to grow to the time between steady windows.
const CORE_GROWING_TIME: Duration = Duration::from_millis(250);

// A range that the operator has raised is never rationed.
const _: () = assert!(cellmesh_sync::UNRATIONED_PRIORITY == cellmesh_map::RANKS_PER_PRIORITY);

#[derive(Default, PartialEq)]
pub(crate) struct LinkPolicy {
    priorities: Vec<(Span, i64)>,
    core_cells: usize,
    rate_limits: BTreeMap<CellId, u64>,
    neighborhoods: BTreeMap<CellId, BTreeSet<CellId>>,
}

impl LinkPolicy {
    pub fn of(map: &Map, own: &CellId) -> Self {
        let own_limit = map.cell(own).and_then(|cell| cell.spec.sync_limit);
        let limits = map
            .cells()
            .filter_map(|cell| Some((cell.name().clone(), own_limit.into_iter().chain(cell.spec.sync_limit).min()?)));
        let named = map.cells().flat_map(|cell| cell.spec.neighbors.iter().flat_map(|other| [cell.name(), other]));
        let neighbors = BTreeSet::from_iter(named);
        Self {
            priorities: map.send_order(),
            core_cells: map.cells().filter(|cell| cell.takes_slots()).count(),
            rate_limits: limits.collect(),
            neighborhoods: neighbors.into_iter().map(|cell| (cell.clone(), map.neighborhood(cell))).collect(),
        }
    }

    pub fn core_pace(&self) -> Pace {
        Pace::among_core_cells(self.core_cells)
    }

    /// The time between a cell's beats.
    pub fn gaps(&self, tier: Tier) -> Gaps {
        match tier {
            Tier::Core => {
                let Pace { least, steady, .. } = self.core_pace();
                Gaps { least, most: steady, loaded: Pace::CORE_STEADY_MAX, growing_time: CORE_GROWING_TIME }
            }
            Tier::Field => {
                let most = Pace::FIELD.sustained / 2;
                Gaps { least: Pace::FIELD.least, most, loaded: most, growing_time: Pace::SUSTAINED_AFTER }
            }
        }
    }

    /// Sets up a link. New priorities make it plan its backlog again, so it gets them only if it had others.
    pub fn apply(&self, link: &LinkSync, peer: &CellId, own: Tier, earlier: Option<&Self>) {
        if earlier.is_none_or(|earlier| earlier.priorities != self.priorities) {
            link.set_priorities(&self.priorities);
        }
        let Gaps { least, most, .. } = self.gaps(own);
        link.set_pace(
            if link.is_in_core() { self.core_pace() } else { Pace::FIELD }
                .on_beat(least, most.min(2 * Pace::FIELD.least)),
        );
        link.set_rate_limit(self.rate_limits.get(peer).copied());
        link.set_neighborhood(self.neighborhoods.get(peer).into_iter().flatten());
    }
}
