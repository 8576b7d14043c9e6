//! `MULTI` and `EXEC`: commands are collected, and then run by one replica with all their keys locked.

use std::time::Duration;

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::Command;

use super::{error, once};
use crate::connection::{Next, Reads, Session};
use crate::forward::{Goal, Job, is_sum};
use crate::work::{Attempt, Script, Step, Token, Work, encode_reply, encode_request};

pub(super) const NOT_ALLOWED: Reply = error("ERR Command not allowed inside a transaction");
/// A longer transaction may take seconds, in which its client hears nothing and sends it again.
const RESENT_STEPS_MAX: usize = 100_000;
const QUEUED: Reply = Reply::status("QUEUED");

#[derive(Debug, Default)]
pub(crate) struct Transaction {
    steps: Vec<Step>,
    positions: Vec<Position>,
    reads: Reads,
    is_write: bool,
    /// Whether it has a write that would add more if it ran again.
    is_additive: bool,
    bytes: usize,
    /// Whether a command was refused, which makes `EXEC` run none.
    is_spoiled: bool,
}

impl Transaction {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_write(&self) -> bool {
        self.is_write
    }

    /// Where its keys lie, unless it will not run.
    pub(super) fn positions(&self) -> Option<&[Position]> {
        (!self.is_spoiled).then_some(&self.positions)
    }

    pub(super) fn keys(&self) -> Vec<Blob> {
        let script = Script { steps: self.steps.clone(), ..Script::default() };
        Work::Script(Box::new(script)).keys()
    }

    pub(super) fn add_command(&mut self, command: &Command, args: &[&[u8]], keys: &[&[u8]]) {
        self.positions.extend(keys.iter().map(|key| Position::of(key)));
        self.is_write |= command.is_write;
        self.is_additive |= is_additive(command);
        self.reads.keys.extend(keys.iter().filter(|_| !command.is_write).map(|&key| Blob::from(key)));
        self.add(Step::Command(encode_request(args)));
    }

    fn add(&mut self, step: Step) {
        self.bytes += step.bytes() + size_of::<Step>();
        self.steps.push(step);
    }

    fn into_job(self, resends_at: Option<Duration>) -> Job {
        let ends_by = resends_at.filter(|_| self.is_additive);
        let script = Script { steps: self.steps, is_transaction: true, attempt: None, reads: self.reads, ends_by };
        job_of(script, self.positions, self.is_write)
    }

    /// The same for a write with a token.
    pub(super) fn into_attempt(self, is_transaction: bool, token: Token) -> (Attempt, Job) {
        let script = Script { steps: self.steps, is_transaction, reads: self.reads, ..Script::default() };
        let attempt = Attempt { token, digest: script.digest(), ticket: None };
        (attempt.clone(), job_of(Script { attempt: Some(attempt), ..script }, self.positions, true))
    }
}

fn is_additive(command: &Command) -> bool {
    let is_of_queue = command.is_write && matches!(command.group(), "list" | "stream");
    is_sum(command)
        || is_of_queue
        || ["append", "json.arrappend", "json.arrinsert", "json.strappend"].contains(&command.name)
}

fn job_of(script: Script, positions: Vec<Position>, is_write: bool) -> Job {
    Job { work: Work::Script(Box::new(script)), positions: positions.into(), is_write, goal: Goal::Run }
}

pub(super) fn multi(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if session.transaction.is_some() {
        return Err(forbid(session, "multi"));
    }
    session.transaction = Some(Transaction::default());
    Ok(Reply::OK.into())
}

pub(super) fn discard(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    session.transaction.take().ok_or(error("ERR DISCARD without MULTI"))?;
    Ok(Reply::OK.into())
}

pub(super) fn exec(session: &mut Session, _: &[&[u8]], now: Now) -> Result<Next, Reply> {
    exec_with(session, None, now)
}

pub(super) fn exec_with(session: &mut Session, token: Option<Token>, now: Now) -> Result<Next, Reply> {
    let mut transaction = session.transaction.take().ok_or(error("ERR EXEC without MULTI"))?;
    if transaction.is_spoiled {
        return Err(error("EXECABORT Transaction discarded because of previous errors."));
    }
    // As with a single read, a token does nothing here.
    let token = token.filter(|_| transaction.is_write);
    if transaction.is_additive && transaction.steps.len() > RESENT_STEPS_MAX && token.is_none() && session.resends() {
        return Err(Reply::error(format!(
            "EXECABORT this client may run a transaction of over {RESENT_STEPS_MAX} commands twice; split it, or use MESH ONCE"
        )));
    }
    let has_room = session.is_local(&transaction.positions) || session.replies.has_room_for_read();
    if !has_room || !session.can_start(&transaction.positions) || (token.is_some() && !session.is_settled()) {
        session.transaction = Some(transaction);
        return Ok(Next::Later);
    }
    transaction.reads.mode = session.ahead.mode;
    if let Some(next) = session.read_ahead(&transaction.reads.names(), now) {
        session.transaction = matches!(next, Next::Later).then_some(transaction);
        return Ok(next);
    }
    Ok(match token {
        Some(token) => once::start(session, transaction.into_attempt(true, token), now),
        None => session.run_job(transaction.into_job(session.resends_at()), now),
    })
}

pub(super) fn queue_command(session: &mut Session, command: &Command, args: &[&[u8]]) -> Reply {
    match session.admit(command, args) {
        Ok(keys) => queue(session, |transaction| transaction.add_command(command, args, &keys)),
        Err(reply) => refuse(session, reply),
    }
}

pub(super) fn queue_reply(session: &mut Session, reply: &Reply) -> Reply {
    queue(session, |transaction| transaction.add(Step::Answered(encode_reply(reply, Protocol::Resp3))))
}

fn queue(session: &mut Session, add: impl FnOnce(&mut Transaction)) -> Reply {
    let bytes_max = session.service.config.request.request_bytes_max;
    if let Some(transaction) = session.transaction.as_mut().filter(|transaction| !transaction.is_spoiled) {
        add(transaction);
        if transaction.bytes > bytes_max {
            return refuse(
                session,
                Reply::error(format!("ERR the transaction is larger than the limit of {bytes_max} bytes")),
            );
        }
    }
    QUEUED
}

/// Refuses a command that has no place in a transaction.
pub(super) fn forbid(session: &mut Session, name: &str) -> Reply {
    refuse(session, Reply::error(format!("ERR Command '{name}' not allowed inside a transaction")))
}

/// Passes on a command's refusal, which spoils the transaction if there is one.
pub(super) fn refuse(session: &mut Session, reply: Reply) -> Reply {
    if let Some(transaction) = &mut session.transaction {
        *transaction = Transaction { is_spoiled: true, ..Transaction::default() };
    }
    reply
}
