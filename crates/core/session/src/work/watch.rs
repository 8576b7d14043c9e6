//! Keeps a long transaction from holding up the cell: those who want its keys wait without a thread, and it must end.

use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::{LongHold, Notes, Refusal};

use super::Executor;

/// After this long a transaction is a long one, however few steps it has.
const SHORT: Duration = Duration::from_millis(50);

pub(super) struct Watch<'a> {
    executor: &'a Executor,
    keys: &'a [&'a [u8]],
    has_steps: bool,
    began_at: Option<Duration>,
    ends_by: Option<Duration>,
    hold: Option<LongHold<'a>>,
}

impl<'a> Watch<'a> {
    pub fn new(executor: &'a Executor, keys: &'a [&'a [u8]], step_count: usize, ends_by: Option<Duration>) -> Self {
        let hold = executor.replica.expect_steps(keys, step_count);
        Self { executor, keys, has_steps: step_count > 1, began_at: None, ends_by, hold }
    }

    /// Returns only if the transaction may go on. Call it with the keys locked.
    pub fn begin_step(&mut self, notes: &Notes, turn: Now) {
        if !self.has_steps {
            return;
        }
        let (now, time_max) = (self.executor.host.uptime(turn), self.executor.config.transaction_time_max);
        let Some(began_at) = self.began_at else { return self.began_at = Some(now) };
        let taken = now.saturating_sub(began_at);
        if taken >= time_max {
            notes.abandon(Refusal::TooSlow(time_max));
        }
        if self.ends_by.is_some_and(|at| now >= at) {
            notes.abandon(Refusal::TooSlow(Duration::from_millis(taken.as_millis() as u64)));
        }
        if taken >= SHORT && self.hold.is_none() {
            self.hold = self.executor.replica.expect_steps(self.keys, usize::MAX);
        }
    }
}
