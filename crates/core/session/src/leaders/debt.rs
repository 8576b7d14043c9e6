//! What a new leader owes its cluster clients, and its own replica lacks.
//!
//! It is checked and fetched key by key, and binds no client of the ordinary port.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span};
use parking_lot::RwLock;

use crate::work::Executor;

/// By then a new home has heard of the backlogs that are in reach.
const NEWS_TIME: Duration = Duration::from_secs(5);

#[derive(Debug, Default)]
pub(crate) struct Debt {
    is_owed: AtomicBool,
    owed: RwLock<Owed>,
}

#[derive(Debug, Default)]
pub(super) struct Owed {
    /// What the cells in reach have on their disks.
    pub merged: Knowledge,
    /// What former leaders had from elsewhere. That may have gone dark.
    pub fetched: Knowledge,
    /// If a silent cell may have led: the backlogs that came in reach soon after, since it may have shown any of that.
    pub announced: Option<Knowledge>,
    pub since: Duration,
}

impl Debt {
    #[inline]
    pub fn is_owed(&self) -> bool {
        self.is_owed.load(Ordering::Acquire)
    }

    /// Whether a listing must wait. It does not for keys that were read ahead.
    pub fn holds_up_listings(&self) -> bool {
        self.owed.read().merged.stretch_count() > 0
    }

    pub fn within(&self, span: &Span) -> Knowledge {
        let owed = self.owed.read();
        let parts = [&owed.merged, &owed.fetched].into_iter().chain(&owed.announced).map(|part| part.within(span));
        Knowledge::joined(&Vec::from_iter(parts))
    }

    pub(super) fn replace(&self, owed: Owed) {
        *self.owed.write() = owed;
        self.is_owed.store(true, Ordering::Release);
    }

    /// Owes no more of a lead's span what the replica has, or no longer serves, or what is out of reach.
    pub(super) fn pay(&self, span: &Span, executor: &Executor, now: Duration) {
        let (known, view) = (executor.replica.latest(span).0, executor.view.load());
        let left = |owed: &Knowledge| owed.over(view.served.overlapping(span)).beyond(&known);
        let owed = &mut *self.owed.write();
        (owed.merged, owed.fetched) = (left(&owed.merged), left(&owed.fetched));
        let (goal, has_heard_all) = (executor.ahead.goal(span), now >= owed.since + NEWS_TIME);
        if has_heard_all {
            owed.fetched = owed.fetched.meet(&goal).beyond(&known);
        }
        let announced = owed.announced.take().map(|it| left(&if has_heard_all { it.meet(&goal) } else { goal }));
        owed.announced = announced.filter(|it| !has_heard_all || !it.is_empty());
        self.is_owed.store(
            owed.merged.stretch_count() + owed.fetched.stretch_count() > 0 || owed.announced.is_some(),
            Ordering::Release,
        );
    }
}
