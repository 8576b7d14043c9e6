//! The writes that were given up and may still start. Later writes to their keys wait, so that none is overtaken.
//!
//! A fence is the whole cell's, since a pool may send the next write on any connection. It ends when the replica answers
//! after all, or when the write's [lease](super::lease) has run out.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;

use crate::{Job, Work};

/// A link, and the number of an ask on it.
pub(super) type AskId = (u64, u64);

#[derive(Clone, Copy, Debug)]
pub(super) struct Fence {
    pub ends_at: Duration,
    /// What the replica's wall clock shows then.
    pub end_ms: u64,
    pub is_sum: bool,
}

#[derive(Debug, Default)]
pub(super) struct Fences {
    /// A walk has no position, and fences all.
    standing: BTreeMap<(Option<Position>, AskId), Fence>,
    /// No write whose lease has run out has a later time. Its replica's clock may be ahead of the next one's.
    pub passed_ms: u64,
}

/// Where a write's fences stand.
pub(super) fn places<W: Work>(job: &Job<W>) -> Vec<Option<Position>> {
    if job.work.is_walk() { vec![None] } else { job.positions.iter().copied().map(Some).collect() }
}

impl Fences {
    #[inline]
    pub fn is_empty(&self) -> bool {
        self.standing.is_empty()
    }

    pub fn raise(&mut self, places: &[Option<Position>], ask: AskId, fence: Fence) {
        self.standing.extend(places.iter().map(|place| ((*place, ask), fence)));
    }

    /// The write has been answered.
    pub fn lift(&mut self, places: &[Option<Position>], ask: AskId) {
        places.iter().for_each(|place| _ = self.standing.remove(&(*place, ask)));
    }

    pub fn expire(&mut self, now: Duration) {
        let ended = self.standing.extract_if(.., |_, fence| fence.ends_at <= now);
        self.passed_ms =
            ended.filter(|(_, fence)| !fence.is_sum).map(|(_, it)| it.end_ms).fold(self.passed_ms, u64::max);
    }

    /// Whether this write must wait. The order of two sums makes no difference.
    #[inline]
    pub fn hold_up<W: Work>(&self, job: &Job<W>) -> bool {
        if self.is_empty() {
            return false;
        }
        let (is_sum, places) = (job.work.is_sum(), job.positions.iter().copied().map(Some).chain([None]));
        job.work.is_walk() || places.flat_map(|at| self.between(at, at)).any(|fence| !(is_sum && fence.is_sum))
    }

    pub fn stand_in(&self, stretch: Stretch) -> bool {
        self.between(None, None).chain(self.between(Some(stretch.start), Some(stretch.end))).next().is_some()
    }

    fn between(&self, first: Option<Position>, last: Option<Position>) -> impl Iterator<Item = &Fence> {
        self.standing.range((first, (0, 0))..=(last, (u64::MAX, u64::MAX))).map(|(_, fence)| fence)
    }
}
