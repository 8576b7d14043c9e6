//! A decision's reply waits until a second home has it on disk, and leaves only if the lease has held up to then.
//! A pop whose lease has not may still be cleared by the homes, as a [doubt](super::doubts).
//!
//! So the next leader hears of every decision that was confirmed, however this one ends, and however long it was held up.
//! Work that writes nothing may show an earlier decision, and then waits in the same way.

use std::collections::VecDeque;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position, Span, Vector, probe};
use cellmesh_replica::{Lsn, Notes};
use smallvec::SmallVec;

use super::doubts::Pending;
use super::express::{self, Writes};
use super::lease::{Reach, Seat};
use super::{Mandate, byte_of};
use crate::work::{Executor, StragglerWait};

/// Once a decision has waited this long and two round trips for its copy, no other begins. Those can still be refused.
const COPY_TIME: Duration = Duration::from_millis(400);
/// Sync gets this long to make the copy. Then the key goes by [express](super::express).
const SYNC_TIME: Duration = Duration::from_millis(100);
const _: () = assert!(express::PAUSE.as_nanos() < SYNC_TIME.as_nanos() && SYNC_TIME.as_nanos() < COPY_TIME.as_nanos());
const UNCONFIRMED: &[u8] = b"-UNCERTAIN the command ran, but the key's other homes have not confirmed it in time\r\n";

/// Whether a reply stands in for that of a decision which was not confirmed.
pub(crate) fn is_unconfirmed(reply: &[u8]) -> bool {
    reply == UNCONFIRMED
}

/// How far a decision has come. Each stage says what wakes its waiter.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Stage {
    /// It, or a write that it may show, is not known to be on this cell's disk. The log's next sync wakes it.
    #[default]
    Made,
    /// The links to the other homes have been told to send it at once. Their confirmation wakes it.
    Sent,
    /// [`SYNC_TIME`] has passed, so it goes by express too. The answers wake it, and so does the time for the next message.
    Late,
}

/// A write that has run under a lease, or that waits for stragglers.
#[derive(Default)]
pub(crate) struct Decision {
    stragglers: Option<StragglerWait>,
    seats: SmallVec<[Arc<Seat>; 1]>,
    /// The keys that no second home is known to have, each with the index of its lease and the last write that it needs.
    uncopied: SmallVec<[(usize, (Blob, Dot)); 1]>,
    /// The end of the log when it was made, until those have been [narrowed](Self::narrow).
    narrows_at: Option<Lsn>,
    stage: Stage,
    /// Whether express has been told of its keys as they are now.
    is_expressed: bool,
    /// The writes that go by express only together.
    _joined: SmallVec<[Arc<Writes>; 1]>,
    /// Where it is among the unconfirmed of each lease.
    counted: SmallVec<[(usize, u8); 1]>,
    doubt: Option<Pending>,
    lsn: Lsn,
    made_at: Duration,
}

/// Replies that wait for their decisions.
pub(crate) struct Unconfirmed<T>(VecDeque<(Box<Decision>, T)>);

impl Mandate {
    fn may_show_unconfirmed(&self) -> bool {
        self.seats.iter().any(|(seat, key)| seat.state.lock().unconfirmed_counts.get(&byte_of(key)) > Some(&0))
    }

    /// Its work has written nothing but its token's reply, and still has its keys locked.
    pub fn note_saved_reply(&self, notes: &mut Notes) {
        if let Some(note) = self.minutes.doubt_note.as_ref().filter(|_| self.may_show_unconfirmed()) {
            notes.put(&note.name, note.value.clone());
            self.has_saved_doubt.set(true);
        }
    }

    /// What the reply of work that has written nothing must wait for, if anything.
    #[inline]
    pub fn into_showing(self, lsn: Lsn, executor: &Executor, now: Now) -> Option<Box<Decision>> {
        (self.has_saved_doubt.get() || self.may_show_unconfirmed()).then_some(())?;
        self.into_decision((Dot { actor: executor.replica.actor(), sequence: u64::MAX }, lsn), executor, now)
    }

    /// What the reply to a write must wait for, if anything.
    #[inline]
    pub fn into_decision(self, (dot, lsn): (Dot, Lsn), executor: &Executor, now: Now) -> Option<Box<Decision>> {
        self.needs_copy().then_some(())?;
        let (mut seats, mut uncopied) =
            (SmallVec::<[Arc<Seat>; 1]>::new(), SmallVec::<[(usize, (Blob, Dot)); 1]>::new());
        // A write to several ranges raises the knowledge of only those that it has changed.
        let dot_in = |span: Span| {
            let sequence = executor.replica.latest(&span).0.most(&span).get(dot.actor).min(dot.sequence);
            (sequence > 0).then_some(Dot { sequence, ..dot })
        };
        let has_written = self.has_written.get();
        let rests_on = |at| dot_in(Border::around(at..=at)).filter(|it| *it == dot || !has_written);
        let doubt = self.minutes.close(has_written, rests_on);
        let mut counted = SmallVec::new();
        for (seat, key) in self.seats {
            let index = seats.iter().position(|it| Arc::ptr_eq(it, &seat)).unwrap_or(seats.len());
            seats.extend((index == seats.len()).then_some(seat));
            counted.extend(has_written.then(|| (index, byte_of(&key))));
            uncopied.extend(dot_in(Border::around_key(Position::of(&key), &key)).map(|dot| (index, (key, dot))));
        }
        let several = seats.iter().enumerate().filter(|_| has_written && uncopied.len() > 1).map(|(index, seat)| {
            let writes = Arc::from_iter(uncopied.iter().filter(|it| it.0 == index).map(|it| it.1.clone()));
            seat.express.lock().join(&writes);
            writes
        });
        Some(Box::new(Decision {
            stragglers: None,
            _joined: several.collect(),
            seats,
            uncopied,
            narrows_at: Some(executor.replica.appended()),
            stage: Stage::Made,
            is_expressed: false,
            counted,
            doubt,
            lsn,
            made_at: executor.host.uptime(now),
        }))
    }
}

impl Executor {
    /// Whether no decision under this lease is overdue for its copy.
    pub(super) fn keeps_up(&self, seat: &Seat, now: Now) -> bool {
        let Some(write) = seat.state.lock().uncopied.clone() else { return true };
        seat.express.lock().want(&write, now.uptime);
        let is_copied = self.poll_copy(seat, &write, Stage::Late, now);
        if is_copied {
            seat.state.lock().uncopied = None;
        }
        is_copied
    }

    /// Whether a second home has this write to a key, or all that could take it are away. If not, it is sent at once.
    fn poll_copy(&self, seat: &Seat, write @ (key, dot): &(Blob, Dot), stage: Stage, now: Now) -> bool {
        let span = Border::around_key(Position::of(key), key);
        let mut holders = self.host.cells_covering(&vec![(span, Vector::from_iter([*dot]))].into());
        if stage == Stage::Late {
            holders.extend(seat.express.lock().holders(write).cloned());
        }
        let (uptime, state) = (self.host.uptime(now), seat.state.lock());
        let is_copied = holders.iter().any(|cell| state.is_promised_by(cell, uptime));
        drop(state);
        let homes = if is_copied { SmallVec::new() } else { self.takers_of_copies(seat) };
        homes.iter().filter(|_| stage != Stage::Sent).for_each(|home| self.host.hurry_to(home));
        match homes.is_empty() {
            true => seat.express.lock().settle(write),
            false if stage != Stage::Late => {}
            false => self.send_express(seat, &homes, now),
        }
        homes.is_empty()
    }

    fn takers_of_copies<'a>(&self, seat: &'a Seat) -> SmallVec<[&'a CellId; 4]> {
        let state = seat.state.lock();
        let takes_them =
            |home: &&CellId| self.leaders.reach(home) != Reach::Away && !state.without_copies.contains(home);
        seat.others.iter().filter(takes_them).collect()
    }
}

impl Decision {
    pub fn with_stragglers(decision: Option<Box<Self>>, wait: StragglerWait) -> Box<Self> {
        Box::new(Self { stragglers: Some(wait), ..*decision.unwrap_or_default() })
    }

    /// No reply is refused for those.
    pub fn await_stragglers_until(&mut self, uptime: Duration) {
        self.stragglers.iter_mut().for_each(|wait| wait.until = wait.until.min(uptime));
    }

    /// Whether they hold it up.
    fn awaits_stragglers(&mut self, now: Now) -> bool {
        if let Some(lsn) = self.stragglers.as_ref().and_then(|wait| wait.poll(now.uptime)) {
            (self.stragglers, self.lsn) = (None, self.lsn.max(lsn));
        }
        self.stragglers.is_some()
    }

    /// Once it is published, each key needs no later write than is published there.
    ///
    /// In a range that fetched keys have shattered, a write is published at the keys that it changed, and at the others only seconds later.
    /// No home could confirm it there until then.
    #[inline]
    fn narrow(&mut self, executor: &Executor) {
        let Some(lsn) = self.narrows_at else { return };
        let published = executor.replica.published();
        if published.lsn < lsn {
            return;
        }
        (self.narrows_at, self.is_expressed) = (None, false);
        self.uncopied.retain(|(_, (key, dot))| {
            let told = published.knowledge.most(&Border::around_key(Position::of(key), key));
            dot.sequence = dot.sequence.min(told.get(dot.actor));
            dot.sequence > 0
        });
    }

    /// Has all its keys go by express, once it is time. That does not wait for the decisions before it.
    #[inline]
    fn hasten(&mut self, now: Now) {
        if now.uptime >= self.made_at + SYNC_TIME {
            self.stage = Stage::Late;
        }
        if self.stage == Stage::Late && !std::mem::replace(&mut self.is_expressed, true) {
            for (index, seat) in self.seats.iter().enumerate() {
                let (mut express, writes) = (seat.express.lock(), self.uncopied.iter().filter(|it| it.0 == index));
                writes.for_each(|(_, write)| express.want(write, now.uptime));
            }
        }
    }

    /// Whether it stands although its lease is lost, once that is known.
    fn poll_verdict(&self, executor: &Executor) -> Option<bool> {
        self.doubt.as_ref().map_or(Some(false), |doubt| doubt.poll_verdict(&executor.leaders.deciding))
    }

    /// The place in the log up to which it may need writes copied.
    fn rests_on(&self) -> Lsn {
        self.narrows_at.unwrap_or_default().max(self.lsn)
    }

    fn is_confirmed(&mut self, executor: &Executor, now: Now) -> bool {
        let synced = executor.replica.synced();
        if self.lsn > synced {
            return false;
        }
        let (waited, mut waiting) = (now.uptime.saturating_sub(self.made_at), SmallVec::<[usize; 4]>::new());
        self.uncopied.retain(|(index, write)| {
            let seat = &self.seats[*index];
            if !waiting.contains(index) && !executor.poll_copy(seat, write, self.stage, now) {
                waiting.push(*index);
                let mut state = seat.state.lock();
                if waited >= COPY_TIME + state.round_trip * 2 {
                    state.uncopied.get_or_insert_with(|| write.clone());
                }
            }
            waiting.contains(index)
        });
        if self.stage == Stage::Made && self.rests_on() <= synced {
            self.stage = Stage::Sent;
        }
        // The clock is read after the copies have been seen.
        let uptime = executor.host.uptime(now);
        self.uncopied.is_empty() && self.seats.iter().all(|seat| uptime < seat.state.lock().until)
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

    /// Takes those that need wait no longer, each with a further place in the log that it waits for, or the error that must go in its place.
    #[inline]
    pub fn take_due(&mut self, executor: &Executor, waker: &Waker, now: Now) -> Vec<(T, Result<Lsn, Blob>)> {
        if self.0.is_empty() {
            return Vec::new();
        }
        executor.replica.wake_when_confirmed(waker);
        executor.replica.wake_when_published(waker);
        let (mut due, mut waiting) = (Vec::new(), SmallVec::<[*const Seat; 8]>::new());
        for _ in 0..self.0.len() {
            let Some((mut decision, reply)) = self.0.pop_front() else { break };
            decision.narrow(executor);
            decision.hasten(now);
            if decision.awaits_stragglers(now) {
                self.0.push_back((decision, reply));
                continue;
            } else if decision.seats.is_empty() {
                due.push((reply, Ok(decision.lsn)));
                continue;
            }
            // Decisions under one lease are confirmed in order.
            let seat = Arc::as_ptr(&decision.seats[0]);
            if waiting.contains(&seat) {
                self.0.push_back((decision, reply));
            } else if decision.is_confirmed(executor, now) {
                for (index, byte) in &decision.counted {
                    decision.seats[*index].state.lock().unconfirmed_counts.entry(*byte).and_modify(|count| *count -= 1);
                }
                due.push((reply, Ok(decision.doubt.map(|it| it.confirm(&executor.replica)).unwrap_or_default())));
            } else {
                let is_void = decision.seats.iter().any(|seat| seat.state.lock().is_void);
                let stands = is_void.then(|| decision.poll_verdict(executor)).flatten();
                if stands == Some(true) {
                    due.push((reply, Ok(Lsn::default())));
                } else if stands.is_some() || now.uptime >= decision.made_at + executor.config.forward.wait_max {
                    probe!("session: a decision is not confirmed");
                    due.push((reply, Err(Blob::new(UNCONFIRMED))));
                } else {
                    waiting.extend((!is_void).then_some(seat));
                    self.0.push_back((decision, reply));
                }
            }
        }
        due
    }

    /// Ends a turn. Returns the uptime at which to look again if nothing wakes `waker` before.
    #[inline]
    pub fn due_at(&self, executor: &Executor, waker: &Waker, now: Now) -> Option<Duration> {
        let (mut seats, mut due_at) = (SmallVec::<[*const Seat; 8]>::new(), None::<Duration>);
        for (decision, _) in &self.0 {
            let seat = decision.seats.first().map(Arc::as_ptr);
            let at = if decision.stragglers.is_some() {
                now.uptime + executor.config.tick / 2
            } else if seat.is_some_and(|seat| seats.contains(&seat)) {
                // The first under its lease is older, and is confirmed before it.
                continue;
            } else {
                seats.extend(seat);
                (decision.stage == Stage::Made).then(|| executor.replica.wake_when_synced(decision.rests_on(), waker));
                if decision.stage == Stage::Late { now.uptime + express::PAUSE } else { decision.made_at + SYNC_TIME }
            };
            due_at = Some(due_at.map_or(at, |other| other.min(at)));
        }
        due_at
    }
}
