//! Records the fleet's backlog over one merge, so that a page that is opened midway can plot it from its start.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_mesh::Fleet;
use parking_lot::Mutex;
use serde::Serialize;
use tokio::sync::watch;

use crate::Clock;

/// A plot is some hundred pixels wide. A longer merge has its points thinned.
const POINTS_MAX: usize = 240;
const FIRST_STEP: Duration = Duration::from_secs(1);

/// A ship's link drops all the time, so a backlog that comes back this soon belongs to the same merge.
const PAUSE_MAX_MS: u64 = 60_000;

/// The merge that is under way, or the last one.
#[derive(Clone, Default, Serialize)]
pub(super) struct Merge {
    /// The time in Unix milliseconds, and the backlog of all linked cells then.
    points: Vec<(u64, u64)>,
    /// Each cell's largest backlog.
    peaks: BTreeMap<CellId, u64>,
    #[serde(skip)]
    thinnings: u32,
}

impl Merge {
    /// Follows the fleet for as long as the cell runs.
    pub(super) fn record(mut fleet: watch::Receiver<Arc<Fleet>>, clock: Clock) -> Arc<Mutex<Self>> {
        let merge = Arc::<Mutex<Self>>::default();
        let recorded = merge.clone();
        tokio::spawn(async move {
            while fleet.changed().await.is_ok() {
                recorded.lock().note(&fleet.borrow_and_update(), clock.now().unix_ms);
            }
        });
        merge
    }

    fn note(&mut self, fleet: &Fleet, now_ms: u64) {
        let backlogs = || fleet.cells.iter().filter(|(_, contact)| contact.is_linked && contact.backlog_bytes > 0);
        let total = backlogs().map(|(_, contact)| contact.backlog_bytes).fold(0, u64::saturating_add);
        match self.points.last() {
            None | Some((_, 0)) if total == 0 => return,
            Some((ended_ms, 0)) if now_ms > ended_ms + PAUSE_MAX_MS => *self = Self::default(),
            _ => {}
        }
        for (cell, contact) in backlogs() {
            let peak = self.peaks.entry(cell.clone()).or_default();
            *peak = contact.backlog_bytes.max(*peak);
        }
        // The last point is always the present, and stays once it is a step from the one before.
        let step_ms = (FIRST_STEP.as_millis() as u64) << self.thinnings;
        if matches!(self.points[..], [.., (before_ms, _), (last_ms, _)] if last_ms < before_ms + step_ms) {
            self.points.pop();
        }
        if self.points.len() >= POINTS_MAX {
            self.points = self.points.iter().copied().step_by(2).collect();
            self.thinnings += 1;
        }
        self.points.push((now_ms, total));
    }
}

#[cfg(test)]
mod tests {
    use cellmesh_mesh::Contact;

    use super::*;

    #[test]
    fn a_merge_of_days_keeps_its_start_and_its_end_in_few_points_until_the_next_begins() {
        let fleet = |backlog_bytes| {
            let ship = Contact { is_linked: true, backlog_bytes, ..Contact::default() };
            Fleet { cells: [("ship".into(), ship)].into(), ..Fleet::default() }
        };
        let mut merge = Merge::default();
        (0..=200_000).for_each(|second| merge.note(&fleet(200_000 - second), second * 1000));
        merge.note(&fleet(0), 300_000_000);
        assert!((POINTS_MAX / 2..=POINTS_MAX).contains(&merge.points.len()));
        assert_eq!([merge.points[0], merge.points[merge.points.len() - 1]], [(0, 200_000), (200_000_000, 0)]);
        merge.note(&fleet(7), 300_000_000);
        assert_eq!((merge.points, merge.peaks), (vec![(300_000_000, 7)], [("ship".into(), 7)].into()));
    }
}
