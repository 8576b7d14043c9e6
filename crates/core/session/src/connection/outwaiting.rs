//! Keeps a worker alive when another depot dies. Job libraries end at an error that they do not know, and connect again after a hang-up.
//!
//! So a pop that waits also waits through a change of leader. If its answer is lost it looks again, since its leader then returns what it took.
//!
//! A move or a group keeps what it took, so its connection closes in place of an error. So does that
//! of a transaction by which redis-py only sets and removes, which is how Celery keeps track of jobs. Neither happens if the client might
//! then send a write again that would do more the second time, or would go on without its watches, its read mode or its subscriptions.
//!
//! BullMQ takes an error of the script that ends a job for the job's own. So ioredis' connection closes in place of `BEHIND` for a script
//! that is its only unanswered request. That has not run, and is sent again.

use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Blob, Now};
use cellmesh_replica::Lsn;
use cellmesh_types::Command;

use super::deadline::PAUSE;
use super::{Ending, Port, ReadMode, Session};
use crate::forward::{Failure, Job, Outcome};
use crate::work::{Claim, Taken};

/// A look that is refused is made again for this long. Even a home that is cut off decides again sooner.
const CHANGE_TIME_MAX: Duration = Duration::from_secs(7);

const RETURNED: &str = "BEHIND the key's leader has not answered in time, and puts back what this pop has taken";

type Found = Result<Option<Ending>, Failure>;

/// How a waiting pop meets failures.
#[derive(Clone, Copy)]
pub(super) struct Outwaiting {
    /// Whether its client could do nothing twice by sending its pipeline again.
    may_hang_up: bool,
    /// Whether its client is redis-py. Celery and RQ end at `BEHIND`, which may last for as long as a ship's list takes to cross.
    outwaits_backlogs: bool,
}

/// What a session knows of the harm that a resend of its client could do.
#[derive(Default)]
pub(super) struct Resends {
    /// When it last began a write that might do more if it were sent again.
    unrepeatable_at: Option<Duration>,
    /// Whether all of its pipeline so far is one transaction with no such write.
    is_harmless_transaction: bool,
    /// Whether its last transaction reads, and whether it writes. A second run would read what the first has written.
    reads: bool,
    writes: bool,
    /// Whether its last command is a script that may write.
    ends_with_script: bool,
}

impl Resends {
    fn note_unrepeatable(&mut self, now: Now) {
        *self = Self { unrepeatable_at: Some(now.uptime), ..Self::default() };
    }
}

/// Makes one look. A pop that is decided has a [`Claim`], which must go with the reply, or else its elements go back.
pub(super) async fn take(command: &Command, mut job: Job, port: &Port) -> Result<(Blob, Option<Claim>), Failure> {
    let claim = Claim::open(&port.service.executor, (command, &mut job));
    let outcome = port.run(job).await;
    let Some(mut claim) = claim else { return Ok((outcome.into_reply()?, None)) };
    claim.judge(&outcome);
    match claim.taken() {
        Taken::Nothing => Ok((outcome.into_reply()?, None)),
        Taken::InReply if port.outcomes_saved().await.is_ok() => Ok((outcome.into_reply()?, Some(claim))),
        Taken::InReply | Taken::Unknown if command.may_block() => Err(RETURNED.to_owned().into()),
        Taken::InReply | Taken::Unknown => Err(Failure::Uncertain),
    }
}

impl From<(Blob, Option<Claim>)> for Ending {
    fn from((reply, claim): (Blob, Option<Claim>)) -> Self {
        match claim {
            Some(claim) => Self::Popped(reply, claim.into()),
            None => Self::Encoded(reply, Lsn::default()),
        }
    }
}

impl Outwaiting {
    /// Says whether to make a look again that began at this uptime, or else what it has come to.
    pub fn judge(self, found: Found, began_at: Duration, port: &Port) -> ControlFlow<Found> {
        let has_code = |code: &str| match &found {
            Err(Failure::OutOfReach | Failure::OwnOutOfReach) => false,
            Err(failure) => failure.to_string().starts_with(code),
            Ok(Some(Ending::Encoded(reply, _))) => reply.starts_with(b"-") && reply[1..].starts_with(code.as_bytes()),
            Ok(_) => false,
        };
        let has_time = (port.now().uptime < began_at + CHANGE_TIME_MAX
            || (self.outwaits_backlogs && has_code("BEHIND")))
            && !port.is_stopping()
            && !port.is_deserted();
        let ends_session = matches!(found, Err(Failure::OutOfReach | Failure::OwnOutOfReach));
        if has_time && (has_code("BEHIND") || has_code("NOTREADY")) {
            ControlFlow::Continue(())
        } else if port.is_stopping() && has_code(RETURNED) {
            ControlFlow::Break(Ok(None))
        } else if self.may_hang_up && (ends_session || has_code("UNCERTAIN")) {
            ControlFlow::Break(Ok(Some(Ending::HangUp)))
        } else {
            ControlFlow::Break(found)
        }
    }
}

impl Session {
    /// Notes a command that is about to run, and that is a data command unless it is `None`.
    #[inline]
    pub(super) fn note_for_resends(&mut self, command: Option<&Command>, args: &[&[u8]], now: Now) {
        let is_queued = self.transaction.is_some();
        let is_harmless = |command: &Command| match command.name {
            _ if !command.is_write => true,
            "hset" | "hdel" | "sadd" | "srem" | "zrem" | "del" | "expire" | "pexpire" | "setex" => true,
            "set" => args.len() == 3,
            "zadd" => args.len() == 4,
            _ => !is_queued && command.blocking(args).is_some(),
        };
        let is_any = |names: &[&str]| names.iter().any(|name| args[0].eq_ignore_ascii_case(name.as_bytes()));
        let may_write = || is_any(&["eval", "evalsha", "mesh", "publish", "flushall", "flushdb"]);
        if is_queued {
            let is_write = command.is_some_and(|it| it.is_write);
            self.resends.writes |= is_write;
            self.resends.reads |= !is_write && !is_any(&["exec"]);
            self.resends.is_harmless_transaction &= !(self.resends.reads && self.resends.writes);
        } else {
            (self.resends.reads, self.resends.writes) = (false, false);
            self.resends.is_harmless_transaction = command.is_none()
                && args[0].eq_ignore_ascii_case(b"multi")
                && self.resends()
                && self.deadline.times_each_reply
                && self.outwaiting(false).may_hang_up;
        }
        if self.resends.unrepeatable_at != Some(now.uptime) && command.map_or_else(may_write, |it| !is_harmless(it)) {
            self.resends.note_unrepeatable(now);
        }
        self.resends.ends_with_script = self.resends_after_closing && is_any(&["eval", "evalsha"]);
    }

    /// The same for a streak, whose writes are not told apart.
    #[inline]
    pub(super) fn note_streak_for_resends(&mut self, now: Now) {
        self.resends.note_unrepeatable(now);
    }

    /// Whether it has nothing that its client would lack, with no error, on a new connection.
    fn is_replaceable(&self) -> bool {
        self.watched.is_empty()
            && self.transaction.is_none()
            && self.ahead.mode == ReadMode::default()
            && self.subscriptions.bytes() == 0
    }

    /// The reply of a job that is no task's.
    #[inline]
    pub(super) fn reply_or_hang_up(&mut self, number: u64, outcome: Outcome) -> Result<Blob, Failure> {
        let is_lost =
            matches!(outcome, Outcome::Failed(Failure::Uncertain | Failure::OutOfReach | Failure::OwnOutOfReach));
        let is_refused_script = self.resends.ends_with_script
            && matches!(&outcome, Outcome::Failed(failure) if failure.to_string().starts_with("BEHIND"))
            && self.replies.awaits_only(number)
            && !self.has_task()
            && self.is_replaceable();
        if is_refused_script || (is_lost && self.resends.is_harmless_transaction) {
            self.close();
            return Ok(Blob::default());
        }
        outcome.into_reply()
    }

    /// The terms for the pop at hand. One with a token can be sent again, so its client is told.
    pub(super) fn outwaiting(&self, has_token: bool) -> Outwaiting {
        // A long pipeline comes in parts, and one of them may be answered before the next has come.
        let is_apart = |came_at: Duration| self.resends.unrepeatable_at.is_none_or(|at| at + PAUSE <= came_at);
        Outwaiting {
            may_hang_up: !has_token
                && self.is_replaceable()
                && self.deadline.came_first_at(self.command_offset).is_some_and(is_apart),
            outwaits_backlogs: !has_token && self.resends() && self.deadline.times_each_reply,
        }
    }
}
