//! `WATCH`. No replica remembers a watch: the session keeps what was found of each key, and `EXEC` compares that.

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_resp::{Reply, parse_reply};
use itertools::Itertools;

use super::{Transaction, error};
use crate::connection::{Ending, Next, Session};
use crate::forward::{Failure, Outcome, decode_value};
use crate::work::Sighting;

const KEYS_MAX: usize = 10_000;

/// The first `WATCH` of a transaction, until it has succeeded or another request has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum LoneWatch {
    /// In this turn.
    Begun,
    Awaited,
    /// A cluster port has refused it. It lasts for the requests that came with it.
    Refused,
}

impl Session {
    /// Ends a turn that has run `used` bytes and left `rest`.
    ///
    /// A library with a pool waits for the reply to its `WATCH`, and after a refusal puts the connection back with no `UNWATCH`.
    /// So such a watch ends there. What was sent behind a `WATCH` still counts on it, and any other client may have sent more.
    #[inline]
    pub fn end_refused_watch(&mut self, used: usize, rest: &[u8]) {
        let Some(watch) = self.lone_watch.take() else { return };
        match (watch, self.has_task()) {
            (LoneWatch::Refused, _) if rest.is_empty() => self.watched.clear(),
            (LoneWatch::Refused, _) => self.lone_watch = Some(watch),
            _ if !rest.is_empty() => {}
            (LoneWatch::Begun, true) => self.lone_watch = Some(LoneWatch::Awaited),
            (LoneWatch::Begun, false) => {}
            (LoneWatch::Awaited, _) if used > 0 => {}
            (LoneWatch::Awaited, true) => self.lone_watch = Some(watch),
            (LoneWatch::Awaited, false) => self.watched.clear(),
        }
    }

    /// Trips the watch of a `WATCH` that a cluster port has refused. A client that `is_redirected` sets it at another cell.
    pub(super) fn note_refused_watch(&mut self, key: Blob, is_redirected: bool) {
        let is_first = self.watched.is_empty() || self.lone_watch == Some(LoneWatch::Refused);
        self.lone_watch = (is_first && (is_redirected || self.resends())).then_some(LoneWatch::Refused);
        self.first_watched(Some(Position::of(&key)));
        if self.watched.len() >= KEYS_MAX {
            self.watched.pop_last();
        }
        self.watched.insert(key, None);
    }
}

fn sighting(outcome: Outcome) -> Result<Option<Sighting>, Failure> {
    // `EXEC` says that.
    if matches!(outcome, Outcome::Failed(Failure::CrossSlot)) {
        return Ok(None);
    }
    let reply = parse_reply(&outcome.into_reply()?).ok().flatten();
    decode_value(reply.as_ref().and_then(|(reply, _)| reply.as_bytes()).unwrap_or_default())
}

pub(super) fn watch(session: &mut Session, keys: &[&[u8]], now: Now) -> Result<Next, Reply> {
    if session.transaction.is_some() {
        return Err(error("ERR WATCH inside MULTI is not allowed"));
    }
    if !session.is_settled() {
        return Ok(Next::Later);
    }
    session.admit_keys(keys, false)?;
    let keys =
        keys.iter().unique().map(|&key| Blob::new(key)).filter(|key| !session.watched.contains_key(key)).collect_vec();
    if session.watched.len() + keys.len() > KEYS_MAX {
        return Err(Reply::error(format!("ERR a connection may watch {KEYS_MAX} keys at most")));
    }
    session.lone_watch = (session.watched.is_empty() && session.resends()).then_some(LoneWatch::Begun);
    let first = session.first_watched(keys.first().map(|key| Position::of(key)));
    // A key with no sighting trips the watch, so a pipeline whose `WATCH` has failed commits nothing.
    session.watched.extend(keys.iter().map(|key| (key.clone(), None)));
    session.follow_causes(&keys.iter().map(|key| Position::of(key)).collect_vec(), now);
    let jobs = keys.iter().map(|key| Transaction::sighting(key, first, session)).collect();
    Ok(session.task(async move |port| {
        let found: Vec<_> = port.run_all(jobs).await.into_iter().map(sighting).try_collect()?;
        Ok(Ending::Change(Box::new(|session| {
            session.watched.extend(keys.into_iter().zip(found));
            session.lone_watch = None;
            Reply::OK
        })))
    }))
}

/// A transaction that is open has taken the watches over, and keeps them.
pub(super) fn unwatch(session: &mut Session, _: &[&[u8]], _: Now) -> Result<Next, Reply> {
    session.watched.clear();
    Ok(Reply::OK.into())
}
