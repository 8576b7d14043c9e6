//! A decision's reply waits until a second home has it, and leaves only if the lease has held up to then.
//!
//! So the next leader hears of every decision that was confirmed, however this one ends, and however long it was held up.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Now, Position, Vector, probe};
use cellmesh_replica::Lsn;
use smallvec::SmallVec;

use super::Mandate;
use super::lease::{Reach, Seat};
use crate::work::Executor;

/// Once a decision has waited this long for its copy, no other begins. Those can still be refused.
const COPY_TIME: Duration = Duration::from_millis(400);
const UNCONFIRMED: &[u8] = b"-UNCERTAIN the command ran, but the key's other homes have not confirmed it in time\r\n";

/// A write that has run under a lease.
pub(crate) struct Decision {
    /// Each lease, with what was written under it.
    parts: SmallVec<[(Arc<Seat>, Knowledge); 1]>,
    lsn: Lsn,
    made_at: Duration,
}

/// Replies that wait for their decisions.
pub(crate) struct Unconfirmed<T>(VecDeque<(Box<Decision>, T)>);

impl Mandate {
    /// What the reply to a write must wait for, if anything.
    #[inline]
    pub fn into_decision(self, (dot, lsn): (Dot, Lsn), executor: &Executor, now: Now) -> Option<Box<Decision>> {
        // A write to several ranges raises the knowledge of only those that it has changed.
        let written = |at: Position| {
            let span = Border::around(at..=at);
            executor.replica.latest(&span).0.meet(&vec![(span, Vector::from_iter([dot]))].into())
        };
        self.needs_copy().then(|| {
            Box::new(Decision {
                parts: self.seats.into_iter().map(|(seat, at)| (seat, written(at))).collect(),
                lsn,
                made_at: executor.host.uptime(now),
            })
        })
    }
}

impl Executor {
    /// Whether no decision under this lease is overdue for its copy.
    pub(super) fn keeps_up(&self, seat: &Seat, now: Now) -> bool {
        let Some(writes) = seat.state.lock().uncopied.clone() else { return true };
        let is_copied = self.poll_copy(seat, &writes, now);
        seat.state.lock().uncopied.take_if(|_| is_copied);
        is_copied
    }

    /// Whether a second home has these writes, or all that could take them are away. If not, they are sent at once.
    fn poll_copy(&self, seat: &Seat, writes: &Knowledge, now: Now) -> bool {
        let holders = self.host.cells_covering(writes);
        let (uptime, state) = (self.host.uptime(now), seat.state.lock());
        let tellers = state.told.iter().filter(|(_, known)| known.covers_all(writes)).map(|(home, _)| home);
        if writes.is_empty() || holders.iter().chain(tellers).any(|cell| state.is_promised_by(cell, uptime)) {
            return true;
        }
        let homes = seat
            .others
            .iter()
            .filter(|home| self.leaders.reach(home) != Reach::Away && !state.without_copies.contains(home));
        let homes = SmallVec::<[_; 4]>::from_iter(homes);
        drop(state);
        homes.iter().for_each(|home| self.host.hurry_to(home));
        homes.is_empty()
    }
}

impl Decision {
    fn is_confirmed(&self, executor: &Executor, now: Now) -> bool {
        self.lsn <= executor.replica.synced()
            && self.parts.iter().all(|(seat, writes)| {
                let is_copied = executor.poll_copy(seat, writes, now);
                // The clock is read after the copy has been seen.
                let (uptime, mut state) = (executor.host.uptime(now), seat.state.lock());
                if !is_copied && uptime >= self.made_at + COPY_TIME {
                    state.uncopied.get_or_insert_with(|| writes.clone());
                }
                is_copied && uptime < state.until
            })
    }
}

impl<T> Default for Unconfirmed<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Unconfirmed<T> {
    pub fn push(&mut self, decision: Box<Decision>, reply: T) {
        self.0.push_back((decision, reply));
    }

    /// Takes those that need wait no longer, each with the error that must go in its place, if any.
    #[inline]
    pub fn take_due(&mut self, executor: &Executor, now: Now) -> Vec<(T, Option<Blob>)> {
        let (mut due, mut waiting) = (Vec::new(), SmallVec::<[*const Seat; 8]>::new());
        for _ in 0..self.0.len() {
            let Some((decision, reply)) = self.0.pop_front() else { break };
            // Decisions under one lease are confirmed in order.
            let seat = Arc::as_ptr(&decision.parts[0].0);
            if waiting.contains(&seat) {
                self.0.push_back((decision, reply));
            } else if decision.is_confirmed(executor, now) {
                due.push((reply, None));
            } else if now.uptime >= decision.made_at + executor.config.forward.wait_max
                || decision.parts.iter().any(|(seat, _)| seat.state.lock().is_void)
            {
                probe!("session: a decision is not confirmed");
                due.push((reply, Some(Blob::new(UNCONFIRMED))));
            } else {
                waiting.push(seat);
                self.0.push_back((decision, reply));
            }
        }
        due
    }

    /// The uptime at which to look again, since no confirmation wakes anybody. `waker` is woken when there is more to send.
    #[inline]
    pub fn due_at(&self, executor: &Executor, waker: &Waker, now: Now) -> Option<Duration> {
        self.0.front()?;
        executor.replica.wake_when_published(waker);
        Some(now.uptime + executor.config.tick / 2)
    }
}
