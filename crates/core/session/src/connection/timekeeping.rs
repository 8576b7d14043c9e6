//! What a session does when its [`Deadline`](super::deadline::Deadline) rings, or its client hangs up.

use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Now, probe};

use super::Session;
use super::deadline::{Alarm, Output, PAUSE};
use super::libraries::Library;
use super::passing::Passable;
use super::task::Task;
use super::unsaved::StandIns;
use crate::forward::{Job, Letter};
use crate::work::Term;

/// What a client's socket says of the client.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Presence {
    #[default]
    There,
    /// It has closed its side right after its requests, as `nc` does. They run only if they need not wait.
    HasClosed,
    /// It may send everything again on another connection, so what has not started never does.
    HasGivenUp,
}

impl Session {
    /// The client has named its library.
    pub fn note_library(&mut self, name: &[u8]) {
        self.resends_after_closing = Library::named(name).resends_after_closing;
        self.deadline.set_library(Library::named(name), self.service.config.forward.wait_max);
    }

    /// Whether that library sends a whole pipeline again if it is not answered in time.
    pub fn resends(&self) -> bool {
        self.deadline.patience.is_some()
    }

    /// Whether that library sends before it has read its replies, and drops those if the socket has gone by then.
    pub(super) fn sends_unread(&self) -> bool {
        self.deadline.times_each_reply && !self.resends()
    }

    /// The uptime by which the requests of this turn must be answered.
    pub fn due_at(&self, now: Now) -> Duration {
        let due_at = self.deadline.due_at(now.uptime);
        self.admission.waits_since().map_or(due_at, |since| due_at.min(since + self.deadline.wait_max))
    }

    /// Whether the command at hand may wait for a replica.
    pub(super) fn may_wait(&self, now: Now) -> bool {
        self.presence == Presence::There && self.deadline.may_wait(self.command_offset, now.uptime)
    }

    /// Whether the command at hand, which cannot run yet, is to be refused.
    pub fn must_stop_waiting(&mut self, now: Now) -> bool {
        self.note_obstacle();
        self.is_waiting_here = self.may_wait(now);
        !self.is_waiting_here
    }

    /// The same for a write that the replica is too busy for. At a field cell only the disk can be the cause, so the write
    /// does not pay for an earlier command's wait for a link.
    pub(super) fn must_stop_waiting_for_disk(&mut self, now: Now) -> bool {
        let has_time = self.presence == Presence::There && self.has_time_for_disk(now);
        self.is_waiting_here = !self.must_stop_waiting(now) || (self.service.executor.is_field() && has_time);
        !self.is_waiting_here
    }

    /// Whether a command may still wait for the disk. At a field cell a link may have used up all but a last moment.
    pub(super) fn has_time_for_disk(&self, now: Now) -> bool {
        !self.deadline.has_given_up(now.uptime)
            || (self.service.executor.is_field() && self.deadline.has_last_moment(now.uptime))
    }

    /// Whether the client is about to send a write again, or the cell to stop, so that it must not start.
    #[inline]
    pub fn is_too_late_to_write(&self, now: Now) -> bool {
        self.resends_at().is_some_and(|at| self.service.executor.host.uptime(now) >= at)
            || self.deadline.is_over(now.uptime)
    }

    /// For how long the command at hand may run here.
    #[inline]
    pub(super) fn term(&self, is_write: bool) -> Term<'_> {
        match is_write {
            true => Term { starts_by: self.resends_at(), leads: self.passed_layout().map(Arc::as_ref), stream: None },
            false => Term::default(),
        }
    }

    /// Whether a job is a write that must neither start nor be left to the router any more.
    pub(super) fn has_outlasted_its_term(&self, job: &Job, now: Now) -> bool {
        job.is_write
            && (self.is_too_late_to_write(now)
                || !self.term(true).still_leads(job.positions.iter().copied(), &self.service.executor, now))
    }

    /// Whether a read must not run, since its pipeline has a write and is about to be sent again as a whole.
    #[inline]
    pub(super) fn would_make_a_write_late(&self, now: Now) -> bool {
        self.resends() && self.deadline.whole_pipeline().is_some() && self.is_too_late_to_write(now)
    }

    /// The uptime from which on a write is too late, since its client would send it again.
    pub fn resends_at(&self) -> Option<Duration> {
        self.deadline.patience.map(|patience| self.deadline.late_since.unwrap_or(self.waited_since) + patience)
    }

    /// The commands behind one that cannot run at once have been waiting too.
    pub(super) fn note_obstacle(&mut self) {
        if self.presence == Presence::HasClosed {
            self.abandon();
        }
    }

    /// The client has closed its side, this long after its last request.
    pub(super) fn handle_hang_up(&mut self, quiet_time: Duration) {
        if self.presence != Presence::There {
            return;
        }
        self.presence = Presence::HasClosed;
        if self.has_task() && self.deadline.silent_since().is_none() {
            // A command may wait for ever only while its client is there.
            self.deadline.renew(self.waited_since);
        }
        if quiet_time >= PAUSE || self.is_waiting_here {
            self.abandon();
        } else if !self.is_settled() {
            self.service.forwarder.post(Letter::StopWaiting(self.id));
        }
    }

    pub(super) fn abandon(&mut self) {
        (self.presence, self.is_closing) = (Presence::HasGivenUp, true);
        self.replies.disown_pops();
        self.service.forwarder.post(Letter::Withdraw(self.id));
    }

    /// When a client that has closed its side counts as having given up.
    fn gives_up_at(&self) -> Option<Duration> {
        self.deadline.silent_since().filter(|_| self.presence == Presence::HasClosed).map(|since| since + PAUSE)
    }

    #[inline]
    fn output(&mut self) -> Output {
        self.replies.release(self.service.executor.replica.synced());
        Output { unsaved_since: self.replies.unsaved_since(), reply_bytes: self.replies.made_bytes() }
    }

    /// Gives up on a client that has closed its side and been kept waiting. Call it before anything more can start.
    pub(super) fn check_presence(&mut self, now: Now) {
        if self.gives_up_at().is_some_and(|at| now.uptime >= at) {
            self.abandon();
        }
    }

    /// Acts on an alarm that is due. The outcomes that have come must have been taken.
    #[inline]
    pub(super) fn check_deadline(&mut self, now: Now) {
        let output = self.output();
        match self.deadline.ring(output, now.uptime) {
            None => {}
            Some(Alarm::StopWaiting) => {
                self.task.take_if(|task| self.presence != Presence::There && !task.has_deadline());
                self.service.forwarder.post(Letter::StopWaiting(self.id));
            }
            Some(Alarm::GiveUp) => {
                probe!("session: a connection answers for what has not come");
                self.holding.give_up(&self.service.executor, now);
                self.give_up_jobs();
                self.replies.refuse_unsaved(self.service.executor.replica.synced(), StandIns::STALLED);
            }
        }
    }

    /// Answers for all that waits for the router.
    pub(super) fn give_up_jobs(&mut self) {
        self.deadline.leave_links();
        self.awaits_fences |= self.mailbox.is_some() && !self.is_settled();
        self.replies.give_up();
        // That has answered for a task that was passed.
        self.task.take_if(|task| task.passable.as_ref().is_some_and(Passable::is_passed));
        self.task.iter().filter(|task| task.has_deadline()).for_each(Task::give_up);
        self.service.forwarder.post(Letter::GiveUp(self.id));
    }

    /// A command may outlast its client by one wait, however often it starts the clock again. Returns when that ends.
    #[inline]
    fn drop_endless_task(&mut self, now: Now) -> Option<Duration> {
        (self.presence != Presence::There && self.has_task()).then_some(())?;
        let ends_at = *self.hung_up_at.get_or_insert(now.uptime) + self.service.config.forward.wait_max;
        if now.uptime >= ends_at && self.task.take_if(|task| !task.has_deadline()).is_some() {
            self.abandon();
        }
        Some(ends_at).filter(|at| *at > now.uptime)
    }

    /// Ends a turn that ran `used` bytes of input, and returns when the clock needs the next.
    #[inline]
    pub(super) fn keep_time(&mut self, used: usize, has_input: bool, now: Now) -> Option<Duration> {
        let dropped_at = self.drop_endless_task(now);
        let has_deadline = |task: &Task| task.has_deadline() || self.presence != Presence::There;
        let has_unanswered = self.replies.awaited_count() > 0
            || self.task.as_ref().map_or(has_input && !self.replies.is_full(), has_deadline);
        let output = self.output();
        let alarm_at = self.deadline.end_turn(used, has_unanswered, output, now.uptime);
        [alarm_at, self.gives_up_at(), dropped_at].into_iter().flatten().min()
    }
}
