//! Where writes have been forwarded lately. The cell keeps this on its disk, since after a restart any of them may have run unheard.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Spans};
use cellmesh_map::Stretch;

use crate::Table;

/// Leases are rounded up to this, so that a target is seldom saved again.
const LEASE_STEP: Duration = Duration::from_millis(500);

/// A replica that writes were sent to, and their range.
pub type Target = (CellId, Stretch);

/// For each replica, where a write may have run whose answer never came.
pub(super) type Suspects = BTreeMap<CellId, Spans>;

#[derive(Debug, Default)]
pub(super) struct Targets {
    /// Each with the longest lease that it was given, and a mark of recent use.
    all: BTreeMap<CellId, BTreeMap<Stretch, (Duration, bool)>>,
    changes: Vec<(Target, Option<Duration>)>,
    pub suspects: Suspects,
}

impl Targets {
    pub fn new(earlier: &[(Target, Duration)]) -> Self {
        let mut targets = Self::default();
        for ((cell, stretch), lease) in earlier {
            targets.all.entry(cell.clone()).or_default().insert(*stretch, (*lease, false));
            targets.suspects.entry(cell.clone()).or_default().insert(stretch.span());
        }
        targets
    }

    /// Notes writes that leave now, each with its range and how long it may take to start.
    #[inline]
    pub fn note(&mut self, cell: &CellId, writes: impl Iterator<Item = (Stretch, Duration)>) {
        let stretches = self.all.entry(cell.clone()).or_default();
        for (stretch, lease) in writes {
            let (longest, is_busy) = stretches.entry(stretch).or_insert_with(|| (Duration::ZERO, true));
            *is_busy = true;
            if lease >= *longest {
                *longest = LEASE_STEP * (lease.div_duration_f64(LEASE_STEP) as u32 + 1);
                self.changes.push(((cell.clone(), stretch), Some(*longest)));
            }
        }
    }

    /// Some write to this replica has been given up.
    pub fn suspect(&mut self, cell: &CellId) {
        let spans = self.all.get(cell).into_iter().flat_map(BTreeMap::keys).map(|stretch| stretch.span());
        self.suspects.entry(cell.clone()).or_default().extend(spans);
    }

    /// Gives each range its own target where any has come to be local, so that the others do not keep that one's.
    pub fn cut(&mut self, table: &Table) {
        for (cell, stretches) in &mut self.all {
            let is_cut = |whole: &Stretch, _: &mut _| table.has_local(*whole) && table.clip(*whole) != *whole;
            for (whole, terms) in Vec::from_iter(stretches.extract_if(.., is_cut)) {
                self.changes.push(((cell.clone(), whole), None));
                for index in table.index_of(whole.start)..=table.index_of(whole.end) {
                    let part = table.clip(Stretch { start: table.stretch(index).start.max(whole.start), ..whole });
                    let (longest, is_busy) = stretches.entry(part).or_insert(terms);
                    (*longest, *is_busy) = (terms.0.max(*longest), terms.1 || *is_busy);
                    self.changes.push(((cell.clone(), part), Some(*longest)));
                }
            }
        }
    }

    /// Forgets the targets that `is_over` picks. It is given each one's mark of recent use, and may clear that.
    pub fn forget(&mut self, mut is_over: impl FnMut(&CellId, Stretch, &mut bool) -> bool) {
        for (cell, stretches) in &mut self.all {
            let over = stretches.extract_if(.., |stretch, (_, is_busy)| is_over(cell, *stretch, is_busy));
            self.changes.extend(over.map(|(stretch, _)| ((cell.clone(), stretch), None)));
        }
    }

    pub fn take_changes(&mut self) -> Vec<(Target, Option<Duration>)> {
        std::mem::take(&mut self.changes)
    }
}
