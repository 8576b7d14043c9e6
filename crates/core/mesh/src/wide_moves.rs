//! Has a wide slot's move end only once its homes keep up, and so its next move start no sooner.
//!
//! Each move of a widely held range sweeps new homes, and sends many field cells to others. Moves that followed each other kept
//! homes that were already late from ever catching up. A new home hears of all writes in reach, so it can tell.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Position, Spans, probe};
use cellmesh_map::{Map, Range};

use crate::local::Local;

/// A range with so many homes is one that very many field cells hold.
const WIDE_HOMES_MIN: usize = 5;
/// The move may be what ends the lag, as when it leaves a home that limps.
const PATIENCE: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct WideMoves {
    /// Since when this cell has been ready to become an active home, by the first position of the range.
    ready_since: BTreeMap<Position, Duration>,
}

impl WideMoves {
    /// Those of the ranges that this cell is ready for in which it stays joining. A range that is short of homes never waits.
    pub fn waiting<'a>(&mut self, ready: impl Iterator<Item = &'a Range>, map: &Map, local: &mut Local) -> Spans {
        let (earlier, now, mut waiting) = (std::mem::take(&mut self.ready_since), local.now.uptime, Spans::new());
        let homes_min = |range: &Range| map.slot_at(range.stretch.start).homes.len().max(WIDE_HOMES_MIN);
        for range in ready.filter(|range| range.active_homes().count() >= homes_min(range)) {
            let since = earlier.get(&range.stretch.start).copied().unwrap_or(now);
            self.ready_since.insert(range.stretch.start, since);
            if now < since + PATIENCE && local.replica.lagging().overlaps(&range.span()) {
                probe!("mesh: a wide slot's move waited for its homes to keep up");
                waiting.insert(range.span());
                local.wake_by(now + local.config.review_period);
            }
        }
        waiting
    }
}
