//! `FLUSHALL` and `FLUSHDB`, which delete every key of the cluster. Each one, and each refusal, is told to the host.

use cellmesh_crdt::{Now, Position};
use cellmesh_forward::Sectors;
use cellmesh_resp::Reply;

use super::keyspace::Walk;
use super::{SYNTAX, error, keyword, without_token};
use crate::connection::{Next, Port, ReadMode, Session};
use crate::forward::{Failure, Job};
use crate::work::{Filter, Purpose, Work, encode_request};

/// A step in the life of a flush, for the cell's log.
#[derive(Clone, Copy, Debug)]
pub enum FlushEvent<'a> {
    /// It was refused with this error before it began.
    Refused(&'a str),
    /// It is about to delete its first key.
    Began,
    /// It has deleted every key.
    Ended,
    /// It has ended with this error, and may have deleted some keys.
    Failed(&'a str),
}

pub(super) fn flush(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if args.len() > 1 || args.iter().any(|mode| !["sync", "async"].contains(&&*keyword(mode))) {
        return Err(SYNTAX);
    }
    let user = session.user.clone().filter(|user| user.may_use_all_keys(true));
    let user = user.ok_or(error("NOPERM No permissions to access all keys"))?;
    session.service.executor.check_flush(0).map_err(Reply::error)?;
    // Its steps name only their first positions.
    session.written_here = Sectors::ALL;
    // A cluster client's list of cells may be old, so it flushes the whole ring too. Only leaders are sure to have its keys.
    let walk = Walk { is_led: session.is_on_cluster_port(), ..Walk::everything(Filter::default(), Purpose::Delete) };
    let address = session.address.clone();
    Ok(session.task(async move |port| {
        let note = |event: FlushEvent| port.service.executor.host.note_flush(&user.name, &address, event);
        note(FlushEvent::Began);
        let outcome = delete_all(walk, &port).await;
        match &outcome {
            Ok(()) => note(FlushEvent::Ended),
            Err(failure) => note(FlushEvent::Failed(&failure.to_string())),
        }
        outcome.map(|()| Reply::OK.into())
    }))
}

async fn delete_all(walk: Walk, port: &Port) -> Result<(), Failure> {
    let mut kept_count = 0;
    // A stock key goes only once the core's share has been gathered, as a `DEL` has it.
    for key in walk.run(port, ReadMode::Local).await?.keys {
        let delete = Job::read(Work::Command(encode_request(&[b"del", &key])), Position::of(&key));
        let reply = port.run(Job { is_write: true, ..delete }).await.into_reply().or(Err(Failure::Uncertain))?;
        kept_count += usize::from(reply.starts_with(b"-"));
        port.renew_deadline();
    }
    let kept = || {
        format!("ERR {kept_count} stock keys stay, since other cells have some of their stock; the rest are deleted")
    };
    if kept_count == 0 { Ok(()) } else { Err(kept().into()) }
}

/// Tells the host if this refused request was a flush. Those of strangers are left out, so that they cannot fill the log.
pub(super) fn note_refusal(session: &Session, args: &[&[u8]], reason: &str) {
    let is_flush = without_token(args).first().is_some_and(|name| ["flushall", "flushdb"].contains(&&*keyword(name)));
    if let Some(user) = session.user.as_ref().filter(|_| is_flush) {
        session.service.executor.host.note_flush(&user.name, &session.address, FlushEvent::Refused(reason));
    }
}
