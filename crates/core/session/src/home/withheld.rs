//! The answers for another cell's cluster clients. They wait, as a cluster port's own replies do, until what they show would outlive this cell.

use std::collections::VecDeque;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Now};
use cellmesh_forward::{Batch, Outbox};
use itertools::Itertools;

use crate::leaders::{Awaited, COPY_TIME, LOOK_GAP, Uncopied};
use crate::work::Executor;

#[derive(Default)]
pub(super) struct Withheld {
    /// For each such message, the writes that it waits for, and the uptime at which they are late.
    messages: VecDeque<(Vec<Uncopied>, Duration)>,
    /// Whether a program has been among the requests. It may use any key of its keys' hash tags.
    has_program: bool,
}

impl Withheld {
    /// Call it before such a request runs.
    pub fn note_request(&mut self, has_program: bool, executor: &Executor) {
        executor.replica.note_last_writes();
        self.has_program |= has_program;
    }

    /// Takes a turn's batch, which is about to be sealed. Unless the home `is_settled`, a request that has run is still to be answered.
    #[inline]
    pub fn add(&mut self, batch: &Batch, is_settled: bool, executor: &Executor, now: Now) {
        if !batch.answers.is_empty() {
            let is_of_tag = self.has_program;
            let writes = batch
                .positions
                .iter()
                .map(|(at, _)| at)
                .sorted()
                .dedup()
                .filter_map(|at| executor.shown_at(*at, is_of_tag, None));
            self.messages.push_back((writes.collect(), now.uptime + COPY_TIME));
        }
        self.has_program &= !is_settled;
    }

    /// Releases the messages that need wait no longer. Returns the uptime at which to call it again.
    #[inline]
    pub fn poll(
        &mut self,
        outbox: &mut Outbox,
        (executor, leader): (&Executor, &CellId),
        waker: &Waker,
        now: Now,
    ) -> Option<Duration> {
        // Copies come in order, so one that is on time holds up the rest. Notices leave together.
        'messages: for (writes, late_at) in &mut self.messages {
            for index in (0..writes.len()).rev() {
                match executor.awaited_for_leader(&mut writes[index], leader, now.uptime >= *late_at, waker) {
                    None => drop(writes.swap_remove(index)),
                    Some(Awaited::Notice) => {}
                    Some(_) => break 'messages,
                }
            }
        }
        while self.messages.pop_front_if(|(writes, _)| writes.is_empty()).is_some() {
            outbox.release();
        }
        (!self.messages.is_empty()).then_some(now.uptime + LOOK_GAP)
    }
}
