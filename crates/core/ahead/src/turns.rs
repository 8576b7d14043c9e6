//! When the speaker's next turn is due. Others can tell from that how late it is, though it gets no time to say so itself.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use cellmesh_crdt::Knowledge;
use cellmesh_replica::Replica;
use parking_lot::Mutex;

const NEVER: u64 = u64::MAX;

pub(crate) struct Turns {
    /// An uptime.
    due_at_ms: AtomicU64,
    /// What the last turn had seen, if one is due when the replica publishes more.
    seen: Mutex<Option<Arc<Knowledge>>>,
}

impl Default for Turns {
    fn default() -> Self {
        Self { due_at_ms: NEVER.into(), seen: Mutex::default() }
    }
}

impl Turns {
    pub fn due_at(&self) -> Option<Duration> {
        time_of(self.due_at_ms.load(Ordering::Acquire))
    }

    /// Returns when this turn was due.
    pub fn begin(&self) -> Option<Duration> {
        *self.seen.lock() = None;
        time_of(self.due_at_ms.swap(NEVER, Ordering::AcqRel))
    }

    pub fn plan(&self, again: Option<Duration>, seen: Option<Arc<Knowledge>>) {
        again.map(|at| self.note_cause(at));
        *self.seen.lock() = seen;
    }

    /// Makes a turn due by then. Returns when it is.
    pub fn note_cause(&self, at: Duration) -> Duration {
        let earlier = self.due_at_ms.fetch_min(at.as_millis() as u64, Ordering::AcqRel);
        time_of(earlier).map_or(at, |earlier| earlier.min(at))
    }

    pub fn note_history(&self, replica: &Replica, now: Duration) {
        let has_news = |seen: &mut Arc<Knowledge>| !Arc::ptr_eq(seen, &replica.published().knowledge);
        self.seen.lock().take_if(has_news).map(|_| self.note_cause(now));
    }
}

fn time_of(milliseconds: u64) -> Option<Duration> {
    (milliseconds != NEVER).then(|| Duration::from_millis(milliseconds))
}
