//! Where keys will expire, so that a large store need not be walked to delete them.
//!
//! It hears of each deadline that is written, and of those that a walk finds. It is only a hint: a key that it lacks is left to
//! the walks, and one that it names in vain costs a read.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;
use cellmesh_types::{EXPIRY_UNIT, deadline_ms};
use parking_lot::Mutex;

use crate::local::Local;

/// About what a key takes here.
const KEY_BYTES: usize = 32;
/// It may take this part of the cache's budget.
const CACHE_SHARE: usize = 16;

#[derive(Clone, Default)]
pub(super) struct Calendar(Arc<Mutex<Entries>>);

#[derive(Default)]
struct Entries {
    deadlines_ms: BTreeMap<Position, u64>,
    /// None is taken while the store is small.
    count_max: usize,
}

impl Calendar {
    /// Begins once the store is too large to be walked often, and forgets the keys that are not kept here.
    pub fn review(&self, is_kept: impl Fn(Position) -> bool, local: &Local) {
        let mut entries = self.0.lock();
        entries.deadlines_ms.retain(|position, _| is_kept(*position));
        let is_unused = entries.count_max == 0;
        drop(entries);
        if is_unused && local.replica.row_bytes_in(Stretch::RING.positions()) >= local.config.rounds.walked_bytes_max {
            self.0.lock().count_max = (local.replica.cache_budget_bytes() / CACHE_SHARE).div_ceil(KEY_BYTES);
            let calendar = self.clone();
            local.replica.watch_units(EXPIRY_UNIT, move |position, unit| {
                deadline_ms(unit).inspect(|at_ms| _ = calendar.note(position, *at_ms));
            });
        }
    }

    pub fn is_in_use(&self) -> bool {
        self.0.lock().count_max > 0
    }

    /// Returns whether it has room for the key.
    pub fn note(&self, position: Position, at_ms: u64) -> bool {
        let Entries { deadlines_ms, count_max } = &mut *self.0.lock();
        let has_room = deadlines_ms.len() < *count_max || deadlines_ms.contains_key(&position);
        has_room.then(|| deadlines_ms.insert(position, at_ms));
        has_room
    }

    /// Whether a key in the stretch is due before this time.
    pub fn has_due(&self, stretch: Stretch, before_ms: u64) -> bool {
        self.0.lock().deadlines_ms.range(stretch.positions()).any(|(_, at_ms)| *at_ms < before_ms)
    }

    /// Takes those out, in order.
    pub fn take_due(&self, stretch: Stretch, before_ms: u64) -> Vec<Position> {
        let deadlines_ms = &mut self.0.lock().deadlines_ms;
        deadlines_ms
            .extract_if(stretch.positions(), |_, at_ms| *at_ms < before_ms)
            .map(|(position, _)| position)
            .collect()
    }
}
