//! On the cluster port, holds replies back until a second home has the writes that they show, or knows that it lacks them.

use std::collections::VecDeque;
use std::ops::Range;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position};
use cellmesh_forward::Work as _;
use cellmesh_replica::Lsn;

use super::Session;
use super::unsaved::StandIns;
use crate::forward::{Job, Outcome, Table};
use crate::leaders::{Awaited, COPY_TIME, Decision, LOOK_GAP, Uncopied};
use crate::work::{Executor, Stop, Term};

#[derive(Default)]
pub(crate) struct Holding {
    /// The keys of the commands whose replies have yet to be given to a hold.
    positions: Vec<Position>,
    /// Whether a script is among those commands. It may use any key of its keys' hash tags.
    has_script: bool,
    /// How many bytes of replies had been made before those.
    made_bytes: u64,
    holds: VecDeque<Hold>,
}

/// The replies of one turn.
struct Hold {
    first_byte: u64,
    writes: Vec<Uncopied>,
    is_late_at: Duration,
    /// The wait of its requests.
    wait: Range<Duration>,
}

/// Homes that have taken no notice for a request's whole wait count as dark. A wait in which this cell was paused says nothing of them.
fn may_answer_alone(wait: &Range<Duration>, executor: &Executor, now: Now) -> bool {
    let has_paused = executor.leaders.silence.lock().has_paused_since(wait.start, executor.host.uptime(now));
    !has_paused && executor.save_lone_answer()
}

impl Holding {
    #[inline]
    pub fn note_keys(&mut self, positions: &[Position]) {
        if self.positions.last().is_none_or(|last| positions != [*last]) {
            self.positions.extend_from_slice(positions);
        }
    }

    pub fn note_script(&mut self) {
        self.has_script = true;
    }

    /// How many of the bytes that were ever made may go to the client.
    #[inline]
    pub(super) fn free_bytes(&self) -> u64 {
        self.holds.front().map_or(u64::MAX, |hold| hold.first_byte)
    }

    /// Lets the replies go whose wait has counted.
    pub(super) fn give_up(&mut self, executor: &Executor, now: Now) {
        self.holds.retain(|hold| !may_answer_alone(&hold.wait, executor, now));
    }
}

impl Session {
    /// A number that stays the same for as long as the connection's commands follow each other without a gap.
    pub fn burst(&self) -> u64 {
        self.deadline.drained_bytes
    }

    /// Whether its client is redis-py, which writes a long pipeline in chunks of whole commands, and follows redirects one command at a time.
    pub fn writes_in_chunks(&self) -> bool {
        self.resends() && self.deadline.times_each_reply
    }

    /// Notes a write of this cell, or of that other. Its reply may leave once the returned place in the log is synced.
    #[inline]
    pub(super) fn note_write(&mut self, writer: Option<&CellId>, dot: Dot, positions: &[Position]) -> Lsn {
        self.note_write_of(writer, dot, positions, positions)
    }

    /// The same for one that has `changed` other keys than those by which it was routed.
    #[inline]
    pub(super) fn note_write_of(
        &mut self,
        writer: Option<&CellId>,
        dot: Dot,
        positions: &[Position],
        changed: &[Position],
    ) -> Lsn {
        let executor = &self.service.executor;
        if dot.actor == executor.replica.actor() {
            self.written_here.add(positions);
        }
        self.trail.note(dot, changed, self.turn_began_at);
        if self.is_on_cluster_port() && dot.actor == executor.replica.actor() {
            self.holding.note_keys(positions);
        }
        let mut note = |writer: &CellId, table: &Table| {
            for position in positions.iter().chain(if changed == positions { &[] } else { changed }) {
                self.own_writes.note(writer, dot, table.stretch(table.index_of(*position)), &executor.answered);
            }
            executor.answered.note(writer, dot, positions, table)
        };
        match writer.filter(|_| dot.actor != executor.replica.actor()) {
            // The session's table is from before the answer, and may lack the borders of a range that has come here since.
            Some(writer) => note(writer, &executor.table.load()),
            None => note(&executor.cell, &self.table),
        }
    }

    /// Runs a job on this cell's replica, and notes it if it is a write that changed nothing.
    #[inline]
    pub fn run_here(&mut self, job: &Job, now: Now) -> Result<(Outcome, Option<Box<Decision>>), Stop> {
        let (executor, layout) =
            (self.service.executor.clone(), self.passed_layout().filter(|_| job.is_write).cloned());
        let term = Term { starts_by: self.term(job.is_write).starts_by, leads: layout.as_deref(), stream: None };
        let asker = (self.id, term, self.protocol);
        let mut used = job.positions.clone();
        let mut gate = |found: &[Blob]| {
            used.extend(found.iter().map(|key| Position::of(key)));
            self.admit_found(job, found, now)
        };
        let (mut outcome, decision) = executor.run_own(job, asker, &mut gate, now)?;
        if let (true, Outcome::Done { lsn, written: None, .. }) = (job.is_write, &mut outcome) {
            *lsn = self.note_unchanged(&used).max(*lsn);
            self.own_writes.may_lie_anywhere |= job.work.has_program();
        } else if job.is_write && job.work.hands_out() {
            self.note_handed_out(&job.positions, job.work.has_program(), now);
        }
        Ok((outcome, decision))
    }

    /// Notes a write that changed nothing here. It may be the second try of one that lost its answer, and `WAIT` must then
    /// follow that. Plain `WAIT` lacks it only if it ran elsewhere, or here for another cell.
    #[inline]
    pub(super) fn note_unchanged(&mut self, positions: &[Position]) -> Lsn {
        let (executor, mut lsn) = (&self.service.executor, Lsn::default());
        self.own_writes.note_unchanged();
        for &position in positions {
            let stretch = self.table.stretch(self.table.index_of(position));
            self.own_writes.note_unchanged_here(stretch);
            let mut note = |writer: &CellId, dot: Dot| {
                self.own_writes.note(writer, dot, stretch, &executor.answered);
                lsn = lsn.max(executor.answered.note_held(writer, dot, stretch));
            };
            if let Some(dot) = executor.answered.served_at(position) {
                note(&executor.cell, dot);
            }
            for writer in self.service.forwarder.suspects_at(position) {
                let span = Border::around(position..=position);
                for dot in executor.replica.latest(&span).0.most(&span).dots().filter(|dot| dot.actor.is_of(&writer)) {
                    note(&writer, dot);
                }
            }
        }
        lsn
    }

    /// Ends a turn: holds its replies, and lets those go that need wait no longer.
    pub(super) fn hold_replies(&mut self, waker: &Waker, now: Now) {
        let (executor, is_settled) = (&self.service.executor, self.is_settled() && !self.has_task());
        let passed = self.passed_layout().cloned();
        let Holding { positions, has_script, made_bytes, holds } = &mut self.holding;
        let first_byte = std::mem::replace(made_bytes, self.replies.made_bytes());
        if first_byte < *made_bytes {
            let shown = |at: &Position| executor.shown_at(*at, *has_script, passed.as_deref());
            let writes = Vec::from_iter(positions.iter().filter_map(shown));
            let wait = self.waited_since..self.waited_since + self.deadline.wait_max;
            let is_late_at = now.uptime + COPY_TIME.min(wait.end.saturating_sub(now.uptime) / 2);
            holds.extend((!writes.is_empty()).then_some(Hold { first_byte, writes, is_late_at, wait }));
        }
        // Commands that are still unanswered are among the last.
        let kept_count = if is_settled { 0 } else { 2 * self.service.config.awaited_replies_max };
        positions.drain(..positions.len().saturating_sub(kept_count));
        *has_script &= !is_settled;
        // Copies come in order, so one that is on time holds up the rest. Notices leave together.
        let (mut wake_at, mut is_overdue) = (None, false);
        'holds: for Hold { writes, is_late_at, wait, .. } in holds.iter_mut() {
            for index in (0..writes.len()).rev() {
                let awaited = executor.awaited_for(&mut writes[index], *is_late_at, waker, now);
                let Some(awaited) = awaited.filter(|_| now.uptime < wait.end || !may_answer_alone(wait, executor, now))
                else {
                    writes.swap_remove(index);
                    continue;
                };
                // Its client would soon send it again.
                if now.uptime >= wait.end {
                    is_overdue = true;
                    break 'holds;
                }
                // That takes a commit, for which no time is left at the wait's end.
                if now.uptime + COPY_TIME >= wait.end {
                    executor.save_lone_answer();
                }
                // A hurry reaches only what is synced.
                if let Some(lsn) = self.replies.awaited_lsn().filter(|_| awaited == Awaited::Sync) {
                    executor.replica.wake_when_synced(lsn, waker);
                }
                let look_at = if awaited == Awaited::Carbon { *is_late_at } else { now.uptime + LOOK_GAP };
                wake_at = wake_at.into_iter().chain([look_at]).min();
                if awaited != Awaited::Notice {
                    break 'holds;
                }
            }
        }
        while holds.pop_front_if(|hold| hold.writes.is_empty()).is_some() {}
        if let Some(first) = holds.front().filter(|_| is_overdue) {
            self.replies.refuse_from(first.first_byte, StandIns::PAUSED);
            *made_bytes = self.replies.made_bytes();
            holds.clear();
        }
        self.wake_at = self.wake_at.into_iter().chain(wake_at).min();
    }
}
