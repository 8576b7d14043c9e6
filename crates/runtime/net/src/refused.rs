//! Bounds what a cell that is shut out spends on asking again.
//!
//! A later map may let it back in, so it goes on dialing. But each dial costs a handshake, on a line that may be billed by the
//! megabyte. So the dials to all cells that refuse it take turns, with a pause that grows with the time that they have refused.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::CellId;
use tokio::time::Instant;

/// The pause is this part of that time, within these bounds.
const TIME_SHARE: u32 = 8;
const PAUSE_MIN: Duration = Duration::from_secs(2);
const PAUSE_MAX: Duration = Duration::from_secs(600);

/// Since when each cell has refused, and its next turn.
#[derive(Default)]
pub(crate) struct RefusedDials(BTreeMap<CellId, (Instant, Instant)>);

impl RefusedDials {
    /// The cell has refused a link. Returns when to dial it again.
    pub(crate) fn take_turn(&mut self, cell: &CellId, now: Instant) -> Instant {
        let since = self.0.remove(cell).map_or(now, |(since, _)| since);
        let pause = ((now - since) / TIME_SHARE).clamp(PAUSE_MIN, PAUSE_MAX);
        let taken = BTreeSet::from_iter(self.0.values().map(|(_, turn)| *turn)).into_iter();
        let turn =
            taken.fold(now + pause, |turn, taken| if taken < turn + pause { turn.max(taken + pause) } else { turn });
        self.0.insert(cell.clone(), (since, turn));
        turn
    }

    /// A link to the cell has lasted.
    pub(crate) fn forget(&mut self, cell: &CellId) {
        self.0.remove(cell);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cell_that_forty_refuse_dials_seldom_and_yet_never_stops_for_long() {
        let (mut dials, start) = (RefusedDials::default(), Instant::now());
        let cells = (0..40).map(|number| CellId::from(&*format!("depot-{number}")));
        let mut turns = BTreeMap::from_iter(cells.map(|cell| (dials.take_turn(&cell, start), cell)));
        let mut times = vec![Duration::ZERO];
        while let Some((now, cell)) = turns.pop_first().filter(|(now, _)| *now < start + Duration::from_hours(48)) {
            times.push(now - start);
            assert!(turns.insert(dials.take_turn(&cell, now), cell).is_none(), "two dials have one turn");
        }
        let second_day = times.iter().filter(|time| **time >= Duration::from_hours(24)).count();
        assert!(second_day <= 145 && times.len() < 500, "{second_day} of {}", times.len());
        for (earlier, later) in times.array_windows().map(|&[earlier, later]| (earlier, later)) {
            assert!(later - earlier <= 2 * (earlier / TIME_SHARE).clamp(PAUSE_MIN, PAUSE_MAX), "{earlier:?} {later:?}");
        }
    }
}
