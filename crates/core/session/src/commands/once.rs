//! `MESH ONCE`: a write that the client may send again.
//!
//! A token is bound to one replica on this cell's disk before the write leaves. It moves to another replica only
//! when the first says, from the same disk, that it never ran the write and never will.
//!
//! A repeat asks that replica for the reply. If it cannot give it, this cell's copy stands in, once the write is found at another.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, Position, Vector, probe};
use cellmesh_forward::Work as _;
use cellmesh_replica::{Executed, Lsn};
use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::{Command, Look};
use itertools::Itertools;

use super::transaction::{self, Transaction};
use super::{Builtin, NOT_AUTHENTICATED, Publishers, error, wrong_arity};
use crate::connection::{Ending, Next, Port, Session};
use crate::forward::{Failure, Goal, Job, Outcome, Written, decode_value};
use crate::work::{Attempt, Binding, PassedOn, Recalled, Sent, Token, Tokens, Work, encode_reply};

/// A longer reply is kept only by the cell that has made it.
const PASSED_ON_BYTES_MAX: usize = 1 << 20;

pub(super) const NOT_FOR_TOKENS: Reply = error("ERR MESH ONCE takes a data command, a script with keys, or EXEC");

pub(super) fn once(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let [token, call @ ..] = args else { return Err(wrong_arity("mesh|once")) };
    let name = call.first().ok_or_else(|| wrong_arity("mesh|once"))?;
    if let Some(exec) = Builtin::find(name).filter(|builtin| builtin.name == "exec" && call.len() == 1) {
        exec.admit(session, call)?;
        return transaction::exec_with(session, Some(admit_token(session, token)?), now);
    }
    if session.transaction.is_some() {
        return Err(transaction::refuse(session, error("ERR in a transaction, only EXEC takes a token")));
    }
    if let Some(builtin) = Builtin::find(name).filter(|builtin| builtin.runs_script()) {
        builtin.admit(session, call)?;
        return super::scripts::eval(session, builtin.name, &call[1..], Some(admit_token(session, token)?), now);
    }
    let command = Command::find(name).ok_or(NOT_FOR_TOKENS)?;
    if !command.is_write {
        return Ok(session.run_data(command, call, now));
    }
    let write = prepare(session, token, command, call)?;
    if write.1.work.follows_causes() {
        session.follow_causes(&write.1.positions, now);
    }
    Ok(match command.blocking(call) {
        Some(_) => session.wait_with_token(command, call, write),
        None => start(session, write, now),
    })
}

fn admit_token(session: &Session, text: &[u8]) -> Result<Token, Reply> {
    let bytes_max = session.service.config.token_bytes_max;
    if text.len() > bytes_max {
        return Err(Reply::error(format!("ERR a token is longer than the limit of {bytes_max} bytes")));
    }
    let user = session.user.as_ref().ok_or(NOT_AUTHENTICATED)?;
    Ok(Token { user: user.name.as_bytes().into(), text: text.into(), is_shared: session.is_on_cluster_port() })
}

fn prepare(session: &Session, token: &[u8], command: &Command, call: &[&[u8]]) -> Result<(Attempt, Job), Reply> {
    let (token, mut script) = (admit_token(session, token)?, Transaction::default());
    script.add_command(command, call, &session.admit(command, call)?);
    Ok(script.into_attempt(false, token, session))
}

pub(super) fn start(session: &mut Session, (attempt, mut job): (Attempt, Job), now: Now) -> Next {
    let executor = session.service.executor.clone();
    if session.is_too_late_to_write(now) {
        return Reply::from(Failure::TooLate).into();
    }
    // A repeat may give the element that another connection has popped.
    job.work.hands_out().then(|| executor.causes.add_taker(session.id, now.uptime));
    if session.is_local(&job.positions)
        && session.is_current_for(&job.work, now)
        && executor.tokens.claim([&attempt.token])
    {
        let is_unbound = executor.tokens.binding(&attempt).is_ok_and(|binding| binding.is_none());
        Publishers::prepare(&mut job);
        let outcome = is_unbound.then(|| session.run_here(&job, now));
        executor.tokens.release([&attempt.token]);
        if let Some(Ok(outcome)) = outcome
            && !matches!(&outcome.0, Outcome::Done { reply, .. } if is_with_earlier_leader(&attempt, reply))
        {
            return session.reply_with(job, outcome);
        }
    }
    if !session.is_settled() {
        return Next::Later;
    }
    session.once_batch.add(attempt, job);
    Next::Queued
}

/// Pipelined writes with distinct tokens. They share one sync here and one round trip.
#[derive(Debug, Default)]
pub(crate) struct Batch {
    writes: Vec<(Attempt, Job)>,
    tokens: BTreeSet<Token>,
    request_bytes: usize,
}

impl Session {
    /// Adds a command to the open batch, if it belongs there.
    pub fn extend_once_batch(&mut self, args: &[&[u8]]) -> bool {
        let [mesh, once, token, call @ ..] = args else { return false };
        let is_once = mesh.eq_ignore_ascii_case(b"mesh") && once.eq_ignore_ascii_case(b"once");
        let is_allowed =
            is_once && self.user.as_ref().is_some_and(|user| user.check(Builtin::mesh_action(once)).is_ok());
        let command =
            call.first().and_then(|name| Command::find(name)).filter(|command| is_allowed && command.is_write);
        let Some(Ok((attempt, job))) = command.map(|command| prepare(self, token, command, call)) else { return false };
        if command.is_some_and(|command| command.blocking(call).is_some()) {
            return false;
        }
        let batch = &self.once_batch;
        // A write over several ranges keeps its place only by running alone.
        let keeps_order = [&batch.writes[0].1, &job].iter().all(|job| self.is_one_range(&job.positions));
        // A write to a held key must not share the wait for a link.
        let fits = keeps_order
            && self.is_local(&job.positions) == self.is_local(&batch.writes[0].1.positions)
            && batch.request_bytes < self.service.config.output_bytes_max
            && !batch.tokens.contains(&attempt.token);
        if fits {
            self.once_batch.add(attempt, job);
        }
        fits
    }
}

/// Keeps other connections off some tokens until it is dropped.
struct Claim<'a>(&'a Port, &'a BTreeSet<Token>);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.service.executor.tokens.release(self.1);
    }
}

impl Batch {
    pub fn of((attempt, job): (Attempt, Job)) -> Self {
        let mut batch = Self::default();
        batch.add(attempt, job);
        batch
    }

    pub fn is_empty(&self) -> bool {
        self.writes.is_empty()
    }

    /// Where its keys lie, unless they may lie anywhere, and how many writes it has.
    pub fn outline(&self) -> Option<(Vec<Position>, usize)> {
        let positions = self.writes.iter().flat_map(|(_, job)| job.positions.iter().copied());
        self.writes.iter().all(|(_, job)| !job.work.may_use_any_key()).then(|| (positions.collect(), self.writes.len()))
    }

    fn add(&mut self, attempt: Attempt, job: Job) {
        self.request_bytes += job.work.request_bytes();
        self.tokens.insert(attempt.token.clone());
        self.writes.push((attempt, job));
    }

    pub async fn forward(mut self, port: Port) -> Result<Ending, Failure> {
        while !port.service.executor.tokens.claim(&self.tokens) {
            if port.now().uptime >= port.deadline() {
                // Another try is still under way.
                let reply = encode_reply(&Failure::Uncertain.into(), port.protocol);
                return Ok(Ending::Encoded(reply.repeat(self.writes.len()).into(), Lsn::default()));
            }
            port.sleep(port.service.config.tick).await;
        }
        let _claim = Claim(&port, &self.tokens);
        let (outcomes, lsn) = earlier_replies(&port, &self.writes).await;
        for (attempt, job) in &mut self.writes {
            attempt.ticket = Some(port.service.executor.tokens.new_ticket());
            if let Work::Script(script) = &mut job.work {
                script.attempt = Some(attempt.clone());
            }
        }
        let new = self.writes.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_none()).map(|(write, _)| write);
        let mut sent = send(&port, new.collect()).await.into_iter();
        let replies = outcomes.into_iter().filter_map(|earlier| earlier.or_else(|| sent.next()));
        let replies = ask_earlier_leaders(&port, &self.writes, replies.collect()).await.into_iter();
        let replies = replies.map(|reply| reply.unwrap_or_else(|failure| encode_reply(&failure.into(), port.protocol)));
        Ok(Ending::Encoded(replies.flat_map(|reply| reply.to_vec()).collect_vec().into(), lsn))
    }
}

fn is_with_earlier_leader(attempt: &Attempt, reply: &[u8]) -> bool {
    attempt.token.is_shared && Tokens::is_forgotten(reply)
}

/// Gets the replies of the writes that have run at another cell's cluster port.
async fn ask_earlier_leaders(
    port: &Port,
    writes: &[(Attempt, Job)],
    mut replies: Vec<Result<Blob, Failure>>,
) -> Vec<Result<Blob, Failure>> {
    let executor = &port.service.executor;
    let (mut indexes, mut recalls) = (Vec::new(), Vec::new());
    for (index, (attempt, job)) in writes.iter().enumerate() {
        if !replies[index].as_ref().is_ok_and(|reply| is_with_earlier_leader(attempt, reply)) {
            continue;
        }
        let dots = job.positions.iter().flat_map(|at| executor.tokens.writes_at(&executor.cell, &attempt.token, *at));
        let (dots, attempt) = (dots.collect_vec(), Attempt { ticket: None, ..attempt.clone() });
        for cell in executor.leaders.up().into_iter().filter(|cell| dots.iter().any(|dot| dot.actor.is_of(cell))) {
            indexes.push(index);
            recalls.push(Recall::new(cell, attempt.clone(), job));
        }
    }
    ask(port, &mut recalls, Some(port.service.config.forward.leader_wait())).await;
    for (index, recall) in indexes.into_iter().zip(recalls) {
        if let Some(Ok(Recalled::Reply(reply))) = recall.answer {
            replies[index] = Ok(reply);
        }
    }
    replies
}

/// What this cell knows of a token.
enum Past {
    /// It has not run, or has this reply.
    Settled(Option<Blob>),
    /// Another cell may have run it.
    Sent(Sent),
}

/// A question about a token, for the cell that it was sent to.
struct Recall {
    cell: CellId,
    attempt: Attempt,
    /// Where `WAIT` and the session's later requests follow the write.
    positions: Vec<Position>,
    answer: Option<Result<Recalled, Failure>>,
    written: Option<Written>,
}

impl Recall {
    fn new(cell: CellId, attempt: Attempt, job: &Job) -> Self {
        Self { cell, attempt, positions: job.positions.to_vec(), answer: None, written: None }
    }

    fn job(&self) -> Job {
        let work = Work::Recall { attempt: self.attempt.clone().into(), positions: self.positions.clone() };
        Job { positions: self.positions[..].into(), ..Job::ask(work, self.cell.clone()) }
    }
}

/// Gets the answers. A write whose programs have found keys is asked about a second time, with those too.
async fn ask(port: &Port, recalls: &mut [Recall], time_max: Option<Duration>) {
    for _ in 0..2 {
        let open = recalls.iter_mut().filter(|recall| recall.answer.is_none()).collect_vec();
        let jobs = if open.is_empty() { return } else { open.iter().map(|recall| recall.job()).collect() };
        for (recall, outcome) in open.into_iter().zip(port.run_within(jobs, time_max).await) {
            if let Some(Outcome::Done { written, .. }) = &outcome {
                recall.written.clone_from(written);
            }
            match outcome.map_or(Err(Failure::Behind), Outcome::into_value) {
                Ok(Recalled::Beyond(found)) => recall.positions.extend(found),
                answer => recall.answer = Some(answer),
            }
        }
    }
}

/// The first answer may have been lost, and with it what the queues had ahead of their hash tags.
fn note_recalled_element(port: &Port, queues: &[Position]) {
    let (forwarder, table) = (&port.service.forwarder, port.service.executor.table.load());
    for &position in queues {
        let key = cellmesh_crdt::Border::around(position..=position);
        let origin = cellmesh_forward::Origin::unknown(position, forwarder.shown(&key).most(&key));
        forwarder.causes().add_origin(&origin, &table, port.now().uptime);
    }
}

/// For each write, what to answer instead of sending it, and the place in the log that these wait for.
async fn earlier_replies(port: &Port, writes: &[(Attempt, Job)]) -> (Vec<Option<Result<Blob, Failure>>>, Lsn) {
    let mut lsn = Lsn::default();
    let pasts = writes.iter().map(|(attempt, job)| look_up(port, attempt, &job.positions, &mut lsn)).collect_vec();
    let recalls = writes.iter().zip(&pasts).filter_map(|((attempt, job), past)| {
        let Ok(Past::Sent(sent)) = past else { return None };
        probe!("session: a token is recalled from another cell");
        Some(Recall::new(sent.binding.cell.clone(), Attempt { ticket: sent.ticket, ..attempt.clone() }, job))
    });
    let mut recalls = recalls.collect_vec();
    ask(port, &mut recalls, None).await;
    let (tokens, mut recalls) = (&port.service.executor.tokens, recalls.into_iter());
    let (mut answered, mut stand_ins) = (Vec::new(), Vec::new());
    let replies = writes.iter().zip(pasts).enumerate().map(|(index, ((attempt, job), past))| {
        let sent = match past? {
            Past::Settled(reply) => return Ok(reply),
            Past::Sent(sent) => sent,
        };
        let Recall { answer, written, .. } = recalls.next().expect("each token that was sent is recalled");
        match answer {
            Some(Ok(Recalled::Reply(reply))) => {
                // Its dot has come with the answer.
                port.note_repeat(None, &[]);
                if job.work.hands_out() {
                    note_recalled_element(port, &job.positions);
                }
                let passed_on =
                    sent.passed_on.is_none().then(|| to_keep(port, job, &reply, written.as_ref())).flatten();
                if sent.binding.disk.is_some() || passed_on.is_some() {
                    let (binding, passed_on) = (Binding { disk: None, ..sent.binding }, passed_on.or(sent.passed_on));
                    answered.push((attempt, Sent { binding, passed_on, ..sent }));
                }
                return Ok(Some(reply));
            }
            Some(Ok(Recalled::Missing(disk))) if disk.is_some() && disk == sent.binding.disk => {}
            Some(Ok(Recalled::Dropped)) => {}
            _ => {
                let fits = |it: &PassedOn| it.is_resp3 == (port.protocol == Protocol::Resp3);
                stand_ins.extend(sent.passed_on.filter(fits).map(|it| (index, it)));
                return Err(Failure::Uncertain);
            }
        }
        tokens.unbind(&attempt.token)?;
        Ok(None)
    });
    let mut replies = replies.map(Result::transpose).collect_vec();
    tokens.note_answered(answered, port.now());
    for (index, PassedOn { reply, dots, positions, .. }) in those_in_reach(port, stand_ins).await {
        probe!("session: a reply that was passed on stands in");
        port.note_repeat(dots, &positions);
        if writes[index].1.work.hands_out() {
            note_recalled_element(port, &positions);
        }
        replies[index] = Some(Ok(reply));
    }
    (replies, lsn)
}

/// What this cell saves of another's reply.
fn to_keep(port: &Port, job: &Job, reply: &Blob, written: Option<&Written>) -> Option<PassedOn> {
    let is_final = !reply.starts_with(b"-UNCERTAIN");
    (is_final && reply.len() <= PASSED_ON_BYTES_MAX).then(|| PassedOn {
        reply: reply.clone(),
        is_resp3: port.protocol == Protocol::Resp3,
        dots: written.map(|it| it.dots.to_vec()).unwrap_or_default(),
        positions: written.map_or(&job.positions, |it| &it.positions).to_vec(),
    })
}

/// The replies whose writes are at the replica that now answers for their keys. Any other may be lost.
async fn those_in_reach(port: &Port, replies: Vec<(usize, PassedOn)>) -> Vec<(usize, PassedOn)> {
    if replies.is_empty() {
        return replies;
    }
    let question = |(_, it): &(usize, PassedOn)| {
        let work = Work::Has(Vector::from_iter(it.dots.iter().map(|(_, dot)| *dot)), it.positions.clone());
        Job { work, positions: it.positions[..].into(), is_write: false, goal: Goal::Run }
    };
    let answers = port.replies_within(replies.iter().map(question).collect(), None).await;
    let are_there = answers.into_iter().map(|answer| answer.and_then(|it| decode_value(&it)) == Ok(true));
    replies.into_iter().zip(are_there).filter_map(|(reply, is_there)| is_there.then_some(reply)).collect()
}

/// Raises `lsn` to the place in the log that a saved reply waits for.
fn look_up(port: &Port, attempt: &Attempt, positions: &[Position], lsn: &mut Lsn) -> Result<Past, Failure> {
    let executor = &port.service.executor;
    let sent = executor.tokens.binding(attempt).map_err(|_| Failure::Uncertain)?;
    let own = sent.iter().flatten().find(|sent| sent.binding.cell == executor.cell);
    let own_try = Attempt { ticket: own.and_then(|sent| sent.ticket), ..attempt.clone() };
    let recalled = executor.recall(&executor.cell, &own_try, positions, port.protocol, port.now());
    let Executed { value, lsn: read_at, dot } = recalled.map_err(|_| Failure::Uncertain)?;
    if let Recalled::Beyond(found) = value {
        return look_up(port, attempt, &[positions, &found].concat(), lsn);
    }
    if let Recalled::Reply(reply) = value {
        let noted = dot.map(|dot| executor.answered.note(&executor.cell, dot, positions, &executor.table.load()));
        port.note_repeat(dot.map(|dot| (executor.cell.clone(), dot)), positions);
        *lsn = read_at.max(noted.unwrap_or_default()).max(*lsn);
        return Ok(Past::Settled(Some(reply)));
    }
    match sent {
        None => Ok(Past::Settled(None)),
        Some(_) if own.is_some() => Ok(executor.tokens.unbind(&attempt.token).map(|_| Past::Settled(None))?),
        Some(sent) => Ok(Past::Sent(sent.map_err(str::to_owned)?)),
    }
}

/// Whether it is sure that the replica has saved no reply.
fn leaves_token_unused(work: &Work, outcome: &Outcome) -> bool {
    match outcome {
        Outcome::Failed(Failure::Refused(reason)) => !reason.starts_with("UNCERTAIN"),
        Outcome::Failed(failure) => *failure != Failure::Uncertain,
        // A watch was tripped, or a command that waits has found nothing.
        Outcome::Done { reply, .. } if Look::is_nil(reply) => {
            work.script().is_some_and(|script| script.is_transaction)
                || work.commands().any(|(command, args)| command.blocking(&args).is_some())
        }
        Outcome::Done { .. } | Outcome::Chosen(_) => false,
    }
}

/// Runs writes that have not run anywhere, each at the cell that its token is bound to by then.
async fn send(port: &Port, writes: Vec<&(Attempt, Job)>) -> Vec<Result<Blob, Failure>> {
    let executor = &port.service.executor;
    let mut outcomes = port.run_all(writes.iter().map(|(_, job)| job.choice()).collect()).await;
    let mut sent_to = BTreeMap::new();
    loop {
        let chosen = outcomes.iter().enumerate().filter_map(|(index, outcome)| match outcome {
            Outcome::Chosen(cell) => Some((index, cell.clone())),
            Outcome::Done { .. } | Outcome::Failed(_) => None,
        });
        let (indexes, cells): (Vec<_>, Vec<_>) = chosen.unzip();
        if indexes.is_empty() {
            break;
        }
        let view = executor.view.load_full();
        let bindings = cells.iter().map(|cell| Binding { cell: cell.clone(), disk: view.disk_of(cell) });
        sent_to.extend(indexes.iter().copied().zip(bindings));
        let bound = executor.tokens.bind(indexes.iter().map(|index| (&writes[*index].0, &sent_to[index])), port.now());
        let jobs =
            indexes.iter().zip(cells).map(|(index, cell)| Job { goal: Goal::RunAt(cell), ..writes[*index].1.clone() });
        let jobs = jobs.collect();
        let later = match async { port.synced(bound?).await }.await {
            Ok(()) => port.run_all(jobs).await,
            Err(failure) => vec![Outcome::Failed(failure); indexes.len()],
        };
        indexes.into_iter().zip(later).for_each(|(index, outcome)| outcomes[index] = outcome);
    }
    for (index, ((attempt, job), outcome)) in writes.iter().zip(&outcomes).enumerate() {
        if leaves_token_unused(&job.work, outcome) {
            sent_to.remove(&index);
            // A binding that stays only makes the next try ask first.
            drop(executor.tokens.unbind(&attempt.token));
        }
    }
    let answered = sent_to.into_iter().filter_map(|(index, binding)| {
        let ((attempt, job), Outcome::Done { reply, written, .. }) = (writes[index], &outcomes[index]) else {
            return None;
        };
        let passed_on = (binding.cell != executor.cell).then(|| to_keep(port, job, reply, written.as_ref())).flatten();
        // A cell that has answered for a write is not believed if it denies that.
        let binding = Binding { disk: binding.disk.filter(|_| written.is_none()), ..binding };
        (written.is_some() || passed_on.is_some())
            .then_some((attempt, Sent { binding, ticket: attempt.ticket, passed_on }))
    });
    executor.tokens.note_answered(answered.collect(), port.now());
    outcomes.into_iter().map(Outcome::into_reply).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_replicas_own_uncertain_leaves_a_token_bound() {
        let unbinds = |reason: &str| leaves_token_unused(&Work::nothing(), &Outcome::Failed(reason.to_owned().into()));
        assert_eq!(["UNCERTAIN it may have run", "MISCONF the disk is full"].map(unbinds), [false, true]);
    }
}
