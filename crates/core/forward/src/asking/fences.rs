//! The writes that were given up. Later writes to their keys wait, so that none is overtaken.
//!
//! A fence is the whole cell's, since a pool may send the next write on any connection. It ends when the replica answers
//! after all, or when the write's [lease](super::lease) has run out. The write may have run by then, and a removal takes only
//! what it has seen. So a *doubt* stays until that replica has said what it has.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Position;
use cellmesh_map::Stretch;

use super::peers::PeerIndex;
use crate::{Job, SessionId, Work};

/// A link, and the number of an ask on it.
pub(super) type AskId = (u64, u64);
pub(super) type DoubtId = (Position, AskId);

/// A doubt that no write waits for is settled after this long. By then no read has to wait for what is found.
const DOUBT_TIME: Duration = Duration::from_secs(60);

#[derive(Clone, Copy, Debug)]
pub(super) struct Fence {
    pub ends_at: Duration,
    /// What the replica's wall clock shows then.
    pub end_ms: u64,
    pub peer: PeerIndex,
    pub session: SessionId,
    pub is_sum: bool,
    pub assignment: Option<&'static str>,
}

#[derive(Debug, Default)]
pub(super) struct Fences {
    /// A walk has no position, and fences all.
    standing: BTreeMap<(Option<Position>, AskId), Fence>,
    /// Each with when to ask its replica, unless that has been asked.
    doubts: BTreeMap<DoubtId, (Fence, Option<Duration>)>,
    /// No write whose lease has run out has a later time. Its replica's clock may be ahead of the next one's.
    pub passed_ms: u64,
    /// Whether one may have come or gone since the routes last followed them.
    pub has_changed: bool,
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
        self.has_changed = true;
        self.standing.extend(places.iter().map(|place| ((*place, ask), fence)));
    }

    /// The write has been answered.
    pub fn lift(&mut self, places: &[Option<Position>], ask: AskId) {
        self.has_changed |= !places.is_empty();
        places.iter().for_each(|place| _ = self.standing.remove(&(*place, ask)));
        places.iter().flatten().for_each(|position| self.settle((*position, ask)));
    }

    pub fn expire(&mut self, now: Duration) {
        for ((place, ask), fence) in self.standing.extract_if(.., |_, fence| fence.ends_at <= now) {
            self.has_changed = true;
            self.passed_ms = self.passed_ms.max(if fence.is_sum { 0 } else { fence.end_ms });
            self.doubts.extend(place.map(|position| ((position, ask), (fence, Some(now + DOUBT_TIME)))));
        }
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

    /// The given-up writes that this one has to see if it runs at that replica. Their own are then to be asked at once.
    ///
    /// Only a sum after a sum, and an assignment after one that it overrides, end the same unseen.
    #[inline]
    pub fn doubts_for<W: Work>(&mut self, job: &Job<W>, server: PeerIndex) -> Vec<Fence> {
        let mut found = Vec::new();
        if self.doubts.is_empty() {
            return found;
        }
        for &first in &job.positions {
            let last = if job.work.is_walk() { Position(u64::MAX) } else { first };
            for (_, (fence, due_at)) in self.doubts.range_mut((first, (0, 0))..=(last, (u64::MAX, u64::MAX))) {
                let may_pass = (fence.is_sum && job.work.is_sum())
                    || fence.assignment.is_some_and(|earlier| job.work.overrides(earlier));
                if fence.peer != server && !may_pass {
                    *due_at = due_at.and(Some(Duration::ZERO));
                    found.push(*fence);
                }
            }
        }
        found
    }

    /// Forgets the doubts that `stays` turns down, and takes those whose replicas are to be asked now.
    pub fn take_due(
        &mut self,
        stays: impl Fn(PeerIndex, Position) -> bool,
        is_linked: impl Fn(PeerIndex) -> bool,
        now: Duration,
    ) -> Vec<(PeerIndex, DoubtId)> {
        self.has_changed |= self.doubts.extract_if(.., |(at, _), (fence, _)| !stays(fence.peer, *at)).count() > 0;
        let due = self.doubts.iter_mut().filter_map(|(id, (fence, due_at))| {
            due_at.take_if(|at| *at <= now && is_linked(fence.peer)).map(|_| (fence.peer, *id))
        });
        due.collect()
    }

    /// No answer will come from this replica.
    pub fn ask_again(&mut self, peer: PeerIndex) {
        let its = self.doubts.values_mut().filter(|(fence, _)| fence.peer == peer);
        its.for_each(|(_, due_at)| _ = due_at.get_or_insert_default());
    }

    pub fn settle(&mut self, doubt: DoubtId) {
        self.has_changed |= self.doubts.remove(&doubt).is_some();
    }

    pub fn has_doubts(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// Whether there is a fence or a doubt in the stretch.
    pub fn concern(&self, stretch: Stretch) -> bool {
        self.between(None, None).chain(self.between(Some(stretch.start), Some(stretch.end))).next().is_some()
            || self.doubts.range((stretch.start, (0, 0))..=(stretch.end, (u64::MAX, u64::MAX))).next().is_some()
    }

    fn between(&self, first: Option<Position>, last: Option<Position>) -> impl Iterator<Item = &Fence> {
        self.standing.range((first, (0, 0))..=(last, (u64::MAX, u64::MAX))).map(|(_, fence)| fence)
    }
}
