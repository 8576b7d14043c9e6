//! `MESH ONCE`: a write that the client may send again.
//!
//! A token is bound to one replica on this cell's disk before the write leaves. It moves to another replica only
//! when the first says, from the same disk, that it never ran the write.

use cellmesh_crdt::{Blob, Now, probe};
use cellmesh_replica::Lsn;
use cellmesh_resp::Reply;
use cellmesh_types::Command;

use super::transaction::{self, Transaction};
use super::{error, wrong_arity};
use crate::connection::{Ending, Next, Port, Session};
use crate::forward::{Failure, Goal, Job, Outcome};
use crate::work::{Binding, Recalled, Work};

pub(super) fn once(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let [token, call @ ..] = args else { return Err(wrong_arity("mesh|once")) };
    let name = call.first().ok_or_else(|| wrong_arity("mesh|once"))?;
    let bytes_max = session.service.config.token_bytes_max;
    if token.len() > bytes_max {
        return Err(Reply::error(format!("ERR a token is longer than the limit of {bytes_max} bytes")));
    }
    if call.len() == 1 && name.eq_ignore_ascii_case(b"exec") {
        return transaction::exec_with(session, Some((*token).into()), now);
    }
    if session.transaction.is_some() {
        return Err(transaction::refuse(session, error("ERR in a transaction, only EXEC takes a token")));
    }
    let command = Command::find(name).ok_or(error("ERR MESH ONCE takes a data command, or EXEC"))?;
    if !command.is_write {
        return Ok(session.run_data(command, call, now));
    }
    let mut script = Transaction::default();
    script.add_command(command, call, &session.admit(command, call)?);
    Ok(start(session, (*token).into(), script.into_job(false, Some((*token).into())), now))
}

pub(super) fn start(session: &mut Session, token: Blob, job: Job, now: Now) -> Next {
    let executor = session.service.executor.clone();
    if session.is_local(&job.positions) && executor.tokens.claim(&token) {
        let is_unbound = executor.tokens.binding(&token).is_ok_and(|binding| binding.is_none());
        let outcome = is_unbound.then(|| executor.run_own(&job, session.protocol, now));
        executor.tokens.release(&token);
        if let Some(Ok(outcome)) = outcome {
            return session.reply_with(outcome);
        }
    }
    if session.is_settled() { session.task(|port| forward(port, token, job)) } else { Next::Later }
}

/// Keeps other connections off a token until it is dropped.
struct Claim<'a>(&'a Port, &'a Blob);

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.service.executor.tokens.release(self.1);
    }
}

async fn forward(port: Port, token: Blob, job: Job) -> Result<Ending, Failure> {
    let executor = &port.service.executor;
    while !executor.tokens.claim(&token) {
        port.sleep(port.service.config.tick).await;
    }
    let _claim = Claim(&port, &token);

    if let (Recalled::Reply(reply), lsn) =
        executor.tokens.recall(&executor.cell, &token, port.protocol, &executor.view.load())?
    {
        return Ok(Ending::Encoded(reply, lsn));
    }
    if let Some(binding) = executor.tokens.binding(&token)? {
        if let Some(reply) = recall(&port, &token, &job, binding).await? {
            return Ok(Ending::Encoded(reply, Lsn::default()));
        }
        executor.tokens.unbind(&token)?;
    }
    let mut outcome = port.run(job.choice()).await;
    while let Outcome::Chosen(cell) = outcome {
        let lsn = executor.tokens.bind(&token, &cell, &executor.view.load(), port.now())?;
        port.synced(lsn).await?;
        outcome = port.run(Job { goal: Goal::RunAt(cell), ..job.clone() }).await;
    }
    if matches!(&outcome, Outcome::Failed(failure) if *failure != Failure::Uncertain) {
        executor.tokens.unbind(&token)?;
    }
    Ok(Ending::Encoded(outcome.into_reply()?, Lsn::default()))
}

/// The reply of an earlier try, or none if that surely did not run.
async fn recall(port: &Port, token: &Blob, job: &Job, binding: Binding) -> Result<Option<Blob>, Failure> {
    if binding.cell == port.service.executor.cell {
        return Ok(None);
    }
    probe!("session: a token is recalled from another cell");
    let work = Work::Recall { token: token.clone(), positions: job.positions.to_vec() };
    match port.fetch(Job { positions: job.positions.clone(), ..Job::ask(work, binding.cell) }).await {
        Ok(Recalled::Reply(reply)) => Ok(Some(reply)),
        Ok(Recalled::Missing(disk)) if disk.is_some() && disk == binding.disk => Ok(None),
        Ok(Recalled::Missing(_)) | Err(_) => Err(Failure::Uncertain),
    }
}
