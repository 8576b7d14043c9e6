//! How much of what a peer has this cell's clients may have seen.
//!
//! An answer shows only its own keys. So when a range's requests go elsewhere, the keys that were not asked for need not wait
//! for the old server's last writes. If few were, only those are owed. Otherwise all is owed, and a [`Usage`] goes with it.

use std::collections::BTreeSet;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Position, Span};
use cellmesh_map::Stretch;

use super::routes::around;

/// With more than these on a link, all counts as seen.
const POSITIONS_MAX: usize = 16_384;
const STRETCHES_MAX: usize = 1024;
/// Positions are then counted afresh after this long.
const RENEWAL: Duration = Duration::from_secs(10);
/// Each position is a stretch of a debt, which has to cross with each need and be walked by each check.
const POSITIONS_OWED_MAX: usize = 16;

/// Narrows some knowledge down to what was seen of it: all at these positions, and elsewhere no more than `general`.
#[derive(Clone, Debug)]
pub(super) struct Usage {
    pub general: Knowledge,
    positions: BTreeSet<Position>,
}

impl Usage {
    /// All of this was seen.
    pub fn all_of(general: &Knowledge) -> Self {
        Self { general: general.clone(), positions: BTreeSet::new() }
    }

    /// What either has seen, unless that is too much to remember.
    pub fn join(mut self, other: Self) -> Option<Self> {
        self.general.join(&other.general);
        self.positions.extend(other.positions);
        (self.positions.len() <= POSITIONS_MAX).then_some(self)
    }

    pub fn within(&self, stretch: Stretch) -> Self {
        let positions = self.positions.range(stretch.positions()).copied().collect();
        Self { general: self.general.within(&stretch.span()), positions }
    }

    /// The part of a range around a position that reaches up to the nearest used ones, unless it was used itself.
    pub fn gap_at(&self, position: Position, range: Stretch) -> Option<Stretch> {
        let after = self.positions.range(position..=range.end).next();
        if after == Some(&position) {
            return None;
        }
        let before = self.positions.range(range.start..position).next_back();
        let start = before.map_or(range.start, |used| Position(used.0 + 1));
        Some(Stretch { start, end: after.map_or(range.end, |used| Position(used.0 - 1)) })
    }
}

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
            self.positions.take_if(|_| self.general.stretch_count() > count.max(STRETCHES_MAX));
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
        let spans = Vec::from_iter(positions.range(start..=end).take(POSITIONS_OWED_MAX + 1).map(|at| around(*at)));
        let shown = shown.within(span);
        if spans.len() > POSITIONS_OWED_MAX {
            return shown;
        }
        Knowledge::joined([&self.general.within(span).meet(&shown), &shown.over(&spans)])
    }

    /// What narrows [`Self::within`] down, if anything.
    pub fn usage(&self, span: &Span) -> Option<Usage> {
        let positions = self.positions.as_ref()?.range(Stretch::around(span)?.positions());
        positions.clone().nth(POSITIONS_OWED_MAX)?;
        Some(Usage { general: self.general.within(span), positions: positions.copied().collect() })
    }
}
