//! How much of what a peer has this cell's clients may have seen.
//!
//! An answer shows only its own keys. While few keys of a range have been asked for, only those are owed when its requests
//! go elsewhere, and the others need not wait for the old server's last writes.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Position, Span};
use cellmesh_map::Stretch;

use super::routes::around;

/// With more than these on a link, or in one range, all counts as seen.
const POSITIONS_MAX: usize = 1024;
const POSITIONS_PER_RANGE_MAX: usize = 16;
/// Positions are then counted afresh after this long.
const RENEWAL: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub(super) struct Exposure {
    /// What may have been seen of any key.
    general: Knowledge,
    /// Where more may have been seen. Without it, that is everywhere.
    positions: Option<BTreeSet<Position>>,
    renews_at: Duration,
}

impl Exposure {
    pub fn nothing() -> Self {
        Self { positions: Some(BTreeSet::new()), ..Self::default() }
    }

    /// All that the peer has at these positions may have been seen.
    #[inline]
    pub fn add_positions(&mut self, new: &[Position]) {
        self.positions.take_if(|positions| {
            positions.extend(new.iter().take(POSITIONS_MAX + 1));
            positions.len() > POSITIONS_MAX || new.len() > POSITIONS_MAX
        });
    }

    pub fn add(&mut self, seen: &Knowledge) {
        if self.positions.is_some() {
            let count = self.general.stretch_count();
            self.general.join(seen);
            self.positions.take_if(|_| self.general.stretch_count() > count.max(POSITIONS_MAX));
        }
    }

    pub fn add_all(&mut self) {
        self.positions = None;
    }

    /// Counts afresh, if that is due, from all that the peer is known to have.
    #[inline]
    pub fn renew(&mut self, shown: &Knowledge, now: Duration) {
        if self.positions.is_none() && now >= self.renews_at {
            *self = Self { general: shown.clone(), renews_at: now + RENEWAL, ..Self::nothing() };
        }
    }

    /// What may have been seen of that, in a span.
    pub fn within(&self, shown: &Knowledge, span: &Span) -> Knowledge {
        let (Some(positions), Some(Stretch { start, end })) = (&self.positions, Stretch::around(span)) else {
            return shown.within(span);
        };
        let spans =
            Vec::from_iter(positions.range(start..=end).take(POSITIONS_PER_RANGE_MAX + 1).map(|at| around(*at)));
        let shown = shown.within(span);
        if spans.len() > POSITIONS_PER_RANGE_MAX {
            return shown;
        }
        Knowledge::joined([&self.general.within(span).meet(&shown), &shown.over(&spans)])
    }
}
