//! Times a connection's commands, from when its client began to wait until their replies may leave.
//!
//! The clock is read once for each command, and for `GET`s in a row only at their end. Quick calls of one command in a row are
//! followed as one.

use std::collections::VecDeque;
use std::sync::atomic::Ordering;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::Lsn;
use cellmesh_types::Command;

use super::{Next, Session};
use crate::commands::{Builtin, without_token};
use crate::stats::{Quote, SlowCommand, Wait, Waits};

/// Beyond this many unanswered commands, the oldest counts as answered.
const FOLLOWED_MAX: usize = 512;
/// An idle connection keeps room for this many.
const IDLE_CAPACITY_MAX: usize = 4;

#[derive(Default)]
pub(super) struct Stopwatch {
    /// In the order of their requests.
    followed: VecDeque<Followed>,
    /// The last reading of the clock in this turn.
    read_at: Option<Duration>,
    /// Whether the last of them ran in this turn and was answered at once, so that the next may join it.
    may_be_joined: bool,
    /// Whether `GET`s have joined it since that reading.
    is_unread: bool,
    /// Why the command at hand could not start when it was last offered.
    held_by: Wait,
    /// Whether the command at hand has failed as it was started.
    has_failed: bool,
    /// Whether any of them may be a task. Without one they come in order, so a turn need not look at a whole pipeline.
    may_have_task: bool,
    /// Whether the connection counts as blocked.
    is_blocked: bool,
    /// When the last turn began.
    turn: Now,
}

struct Followed {
    name: &'static str,
    quote: Quote,
    calls: u64,
    failed_calls: u64,
    /// For how long they ran together.
    ran: Duration,
    /// Its time so far, which ends at `since`.
    waits: Waits,
    since: Duration,
    /// What its time goes to from then on.
    wait: Wait,
    stage: Stage,
    /// Whether its client chose how long it would wait, as with `BLOCK`.
    is_blocking: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    /// Its task has yet to end.
    Task,
    /// The awaited replies before this number have yet to come.
    Awaiting(u64),
    /// The log has yet to be synced up to here.
    Saving(Lsn),
}

impl Followed {
    fn turn_to(&mut self, wait: Wait, at: Duration) {
        self.waits.add(self.wait, at.saturating_sub(self.since));
        (self.wait, self.since) = (wait, at.max(self.since));
    }
}

/// The name that a request counts under. `command` is the data command of its first word.
#[inline]
pub(super) fn name_of(command: Option<&'static Command>, args: &[&[u8]]) -> Option<&'static str> {
    command.map(|command| command.name).or_else(|| {
        let name = without_token(args).first()?;
        Builtin::find(name).map(|builtin| builtin.name).or_else(|| Some(Command::find(name)?.name))
    })
}

impl Session {
    /// Reads the clock, and returns the time since the last reading unless that went to `GET`s.
    fn read_clock(&mut self, now: Now) -> (Duration, Duration) {
        let (watch, uptime) = (&mut self.stopwatch, self.service.executor.host.uptime(now));
        let passed = uptime.saturating_sub(watch.read_at.replace(uptime).unwrap_or(uptime));
        let is_unread = std::mem::take(&mut watch.is_unread);
        let Some(gets) = watch.followed.back_mut().filter(|_| is_unread) else { return (uptime, passed) };
        gets.ran += passed;
        // One of them may have read the disk.
        if self.service.stats.slow_log.is_slow(passed) {
            gets.turn_to(Wait::Queue, uptime - passed);
            gets.wait = Wait::Running;
            gets.turn_to(Wait::Queue, uptime);
        }
        (uptime, Duration::ZERO)
    }

    /// Call it before a command is offered.
    #[inline]
    pub(super) fn start_timing(&mut self, name: Option<&'static str>, now: Now) {
        let watch = &self.stopwatch;
        if watch.read_at.is_none() || (watch.is_unread && name != Some("get")) {
            self.read_clock(now);
        }
    }

    /// Call it with what became of the command, before its reply or task is in place. `awaited_end` is from before it ran.
    #[inline]
    pub(super) fn time(&mut self, name: Option<&'static str>, args: &[&[u8]], next: &Next, awaited_end: u64, now: Now) {
        let has_failed =
            std::mem::take(&mut self.stopwatch.has_failed) || matches!(next, Next::Reply(it) if it.is_error());
        let is_answered = matches!(next, Next::Reply(_));
        if name == Some("get")
            && is_answered
            && !self.service.stats.slow_log.is_slow(Duration::ZERO)
            && let Some(gets) = self.stopwatch.joinable("get")
        {
            (gets.calls, gets.failed_calls) = (gets.calls + 1, gets.failed_calls + u64::from(has_failed));
            self.stopwatch.is_unread = true;
            return;
        }
        let (stage, wait) = match next {
            Next::Later | Next::Prelude(_) => {
                self.stopwatch.held_by = match () {
                    _ if self.ahead.is_waiting => Wait::Backlog,
                    _ if self.is_waiting_here => Wait::Disk,
                    _ if matches!(next, Next::Prelude(_)) => Wait::Link,
                    _ => Wait::Queue,
                };
                return;
            }
            Next::Task(_) => (Stage::Task, Wait::Running),
            Next::Queued if !self.once_batch.is_empty() => (Stage::Task, Wait::Link),
            Next::Queued if self.replies.awaited_numbers().contains(&awaited_end) => {
                (Stage::Awaiting(awaited_end + 1), Wait::Link)
            }
            Next::Queued | Next::Reply(_) => (Stage::Awaiting(self.replies.awaited_numbers().end), Wait::Queue),
        };
        let is_blocking = matches!(next, Next::Task(task) if !task.has_deadline());
        self.follow(name, args, has_failed, (stage, wait), is_blocking, now);
    }

    /// Call it for each command that has been answered without being offered by itself.
    pub(super) fn time_answered(&mut self, name: Option<&'static str>, args: &[&[u8]], has_failed: bool, now: Now) {
        self.follow(
            name,
            args,
            has_failed,
            (Stage::Awaiting(self.replies.awaited_numbers().end), Wait::Queue),
            false,
            now,
        );
    }

    /// The same for one that has joined the writes that are forwarded together.
    pub(super) fn time_batched(&mut self, name: Option<&'static str>, args: &[&[u8]], now: Now) {
        self.follow(name, args, false, (Stage::Task, Wait::Link), false, now);
    }

    fn follow(
        &mut self,
        name: Option<&'static str>,
        args: &[&[u8]],
        has_failed: bool,
        (stage, wait): (Stage, Wait),
        is_blocking: bool,
        now: Now,
    ) {
        let (uptime, ran) = self.read_clock(now);
        let (watch, failed_calls) = (&mut self.stopwatch, u64::from(has_failed));
        let held_by = std::mem::take(&mut watch.held_by);
        // A stranger's requests must not fill the slow log.
        let Some(name) = name.filter(|_| self.user.is_some()) else { return };
        let is_quick = wait == Wait::Queue && held_by == Wait::Queue && !self.service.stats.slow_log.is_slow(ran);
        if let Some(last) = watch.joinable(name).filter(|_| is_quick) {
            (last.calls, last.failed_calls, last.ran) =
                (last.calls + 1, last.failed_calls + failed_calls, last.ran + ran);
            return;
        }
        let mut waits = Waits::default();
        waits.add(held_by, (uptime - ran).saturating_sub(self.waited_since));
        waits.add(Wait::Running, ran);
        let quote = Quote::of(name, args);
        watch.followed.push_back(Followed {
            name,
            quote,
            calls: 1,
            failed_calls,
            ran,
            waits,
            since: uptime,
            wait,
            stage,
            is_blocking,
        });
        watch.may_be_joined = wait == Wait::Queue;
        watch.may_have_task |= stage == Stage::Task;
        if watch.followed.len() > FOLLOWED_MAX {
            self.count_first(uptime);
        }
    }

    /// The command at hand waits for its keys to be read from the disk.
    pub(super) fn note_cold_keys(&mut self) {
        self.stopwatch.held_by = Wait::Disk;
    }

    /// The awaited reply of this number is an error.
    #[cold]
    pub(super) fn note_failed_reply(&mut self, number: u64) {
        let is_its = |it: &&mut Followed| it.stage == Stage::Awaiting(number + 1) && it.wait != Wait::Queue;
        match self.stopwatch.followed.iter_mut().find(is_its) {
            Some(followed) => followed.failed_calls = 1,
            None => self.stopwatch.has_failed = self.stopwatch.read_at.is_some(),
        }
    }

    /// The task has ended, and its reply or the place for it is in the queue.
    pub(super) fn note_task_ended(&mut self, has_failed: bool, now: Now) {
        let end = self.replies.awaited_numbers().end;
        for followed in self.stopwatch.followed.iter_mut().filter(|it| it.stage == Stage::Task) {
            (followed.stage, followed.failed_calls) = (Stage::Awaiting(end), has_failed.into());
        }
        // Its last step is no part of the next command.
        if self.stopwatch.read_at.is_some() {
            self.read_clock(now);
        }
    }

    /// Call it at the end of a turn, with whether that has sent any job to another cell.
    #[inline]
    pub(super) fn end_timing(&mut self, has_forwarded: bool, now: Now) {
        let (first_awaited, lsn) = (self.replies.awaited_numbers().start, self.replies.furthest_lsn());
        let has_come = |it: &Followed| matches!(it.stage, Stage::Awaiting(end) if end <= first_awaited);
        let may_have_task = self.stopwatch.may_have_task;
        let may_change = |it: &Followed| may_have_task || has_come(it) || matches!(it.stage, Stage::Saving(_));
        let mut changing = self.stopwatch.followed.iter().take_while(|it| may_change(it));
        if self.stopwatch.is_unread || (self.stopwatch.read_at.is_none() && changing.any(has_come)) {
            self.read_clock(now);
        }
        self.set_blocked(self.may_wait_for_ever());
        let watch = &mut self.stopwatch;
        let uptime = watch.read_at.take().unwrap_or(now.uptime);
        (watch.may_be_joined, watch.has_failed, watch.turn) = (false, false, now);
        let wait = if lsn > self.service.executor.replica.synced() { Wait::Disk } else { Wait::Queue };
        watch.may_have_task = false;
        for followed in watch.followed.iter_mut().take_while(|it| may_change(it)) {
            if has_come(followed) {
                followed.turn_to(wait, uptime);
                followed.stage = Stage::Saving(lsn);
            } else if followed.stage == Stage::Task && self.task.is_none() {
                followed.stage = Stage::Saving(lsn);
            } else if followed.stage == Stage::Task && has_forwarded {
                followed.turn_to(Wait::Link, uptime);
            }
            watch.may_have_task |= followed.stage == Stage::Task;
        }
    }

    #[inline]
    fn set_blocked(&mut self, is_blocked: bool) {
        match (std::mem::replace(&mut self.stopwatch.is_blocked, is_blocked), is_blocked) {
            (false, true) => _ = self.service.stats.blocked.fetch_add(1, Ordering::Relaxed),
            (true, false) => _ = self.service.stats.blocked.fetch_sub(1, Ordering::Relaxed),
            _ => {}
        }
    }

    /// Counts the commands whose replies may leave now.
    #[inline]
    pub(super) fn count_answered(&mut self) {
        let awaited = self.replies.awaited_lsn();
        let may_leave =
            |it: &Followed| matches!(it.stage, Stage::Saving(lsn) if awaited.is_none_or(|awaited| lsn < awaited));
        if self.stopwatch.followed.front().is_some_and(may_leave) {
            let uptime = self.service.executor.host.uptime(self.stopwatch.turn);
            while self.stopwatch.followed.front().is_some_and(may_leave) {
                self.count_first(uptime);
            }
            if self.stopwatch.followed.is_empty() && self.stopwatch.followed.capacity() > IDLE_CAPACITY_MAX {
                self.stopwatch.followed = VecDeque::new();
            }
        }
    }

    /// Counts the commands that a connection leaves behind.
    pub(super) fn count_unanswered(&mut self) {
        self.set_blocked(false);
        while !self.stopwatch.followed.is_empty() {
            self.count_first(self.service.executor.host.uptime(self.stopwatch.turn));
        }
    }

    fn count_first(&mut self, uptime: Duration) {
        let Some(mut followed) = self.stopwatch.followed.pop_front() else { return };
        followed.turn_to(Wait::Queue, uptime);
        let Followed { name, quote, calls, failed_calls, ran, waits, is_blocking, .. } = followed;
        let (stats, took, turn) = (&self.service.stats, waits.total(), self.stopwatch.turn);
        stats.count(name, (calls, failed_calls), ran, &waits);
        if stats.slow_log.is_slow(took) && !is_blocking {
            let unix_ms = turn.unix_ms + uptime.saturating_sub(turn.uptime).as_millis() as u64;
            let (address, client_name) = (self.address.as_str().into(), self.name.clone().unwrap_or_default());
            stats.slow_log.add(SlowCommand { unix_ms, quote, waits, address, client_name });
        }
    }
}

impl Stopwatch {
    #[inline]
    fn joinable(&mut self, name: &str) -> Option<&mut Followed> {
        self.followed.back_mut().filter(|last| self.may_be_joined && last.name == name)
    }
}
