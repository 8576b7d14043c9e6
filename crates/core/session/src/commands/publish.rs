//! `PUBLISH` and `PUBSUB`. Both count only this cell's subscribers.

use cellmesh_crdt::Now;
use cellmesh_replica::Lsn;
use cellmesh_resp::Reply;
use cellmesh_types::{check_pattern, glob_matches};

use super::{NOT_AUTHENTICATED, error, keyword, transaction, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::notify::{Publication, Topic};
use crate::work::Step;

pub(super) fn publish(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let user = session.user.clone().ok_or(NOT_AUTHENTICATED)?;
    let admitted =
        Publication::new(args[0], args[1], &user.name).and_then(|it| it.check(&user).map_err(Reply::error).and(Ok(it)));
    let publication = admitted.map_err(|reply| transaction::refuse(session, reply))?;
    let channels = &session.service.executor.channels;
    let count = channels.listener_count(args[0]);
    if session.transaction.is_some() {
        return Ok(transaction::queue(session, |it| it.add(Step::Publish(publication.into(), count))).into());
    }
    // A subscriber may go on to read what the publisher has just written.
    if !session.is_settled() {
        return Ok(Next::Later);
    }
    if channels.has_room() {
        channels.post(vec![publication], Lsn::default());
        return Ok(Reply::count(count).into());
    }
    match session.must_stop_waiting(now) {
        true => Err(error("BEHIND earlier messages are still waiting for the links")),
        false => Ok(session.try_again_soon(now)),
    }
}

pub(super) fn pubsub(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let listeners = session.service.executor.channels.listeners();
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("channels", pattern @ ([] | [_])) => {
            let pattern = check_pattern(pattern.first().copied().unwrap_or(b"*")).map_err(Reply::error)?;
            let found = listeners.keys().filter(|topic| !topic.is_pattern && glob_matches(pattern, &topic.name));
            Reply::Array(found.map(|topic| topic.name.clone().into()).collect())
        }
        ("numsub", names) => {
            let count = |name: &[u8]| listeners.get(&Topic::new(false, name.into())).copied().unwrap_or(0);
            Reply::Array(names.iter().flat_map(|name| [Reply::bulk(name), Reply::count(count(name))]).collect())
        }
        ("numpat", []) => Reply::count(listeners.keys().filter(|topic| topic.is_pattern).count()),
        _ => unknown_subcommand("PUBSUB", args[0]),
    };
    Ok(reply.into())
}
