//! `PUBLISH` and `PUBSUB`. Both count only this cell's subscribers.
//!
//! All of a connection's messages leave from its own cell, also those of scripts that ran elsewhere. That keeps their order.

use std::collections::VecDeque;

use cellmesh_crdt::Now;
use cellmesh_forward::Login;
use cellmesh_replica::Lsn;
use cellmesh_resp::Reply;
use cellmesh_types::{check_pattern, glob_matches};

use super::{NOT_AUTHENTICATED, error, keyword, transaction, unknown_subcommand};
use crate::connection::{Next, Session};
use crate::forward::{Job, Outcome, Ticket};
use crate::notify::{Publication, Topic};
use crate::work::{Step, Work};

/// A connection's jobs that may publish, in their order, until their messages have been sent.
#[derive(Default)]
pub(crate) struct Publishers {
    jobs: VecDeque<Publisher>,
    /// Whether the last of them had any.
    has_published: bool,
}

enum Publisher {
    Running(Ticket),
    /// With the place in the log that its messages wait for.
    Ended(Vec<Publication>, Lsn),
}

impl Publishers {
    /// Call it for each job that starts.
    #[inline]
    pub fn note(&mut self, ticket: Ticket, job: &mut Job) {
        if let Work::Script(script) = &mut job.work
            && script.may_publish()
        {
            script.returns_messages = true;
            self.jobs.push_back(Publisher::Running(ticket));
        }
    }
}

impl Session {
    /// Holds up a command that may publish, while too many messages have yet to be sent. Once it has run, it is too late.
    ///
    /// Most scripts never publish. So unless that `is_sure`, or the connection's last one did, only a far longer queue counts.
    pub(super) fn wait_for_messages(&mut self, is_sure: bool, now: Now) -> Option<Next> {
        let channels = &self.service.executor.channels;
        let must_wait =
            if is_sure || self.publishers.has_published { !channels.has_room() } else { channels.is_overrun() };
        must_wait.then(|| match self.must_stop_waiting(now) {
            true => error("BEHIND earlier messages are still waiting for the links").into(),
            false => self.try_again_soon(now),
        })
    }

    /// Takes the messages out of a job's outcome.
    #[inline]
    pub(crate) fn take_messages(&mut self, ticket: Ticket, outcome: &mut Outcome) {
        let is_it = |it: &&mut Publisher| matches!(it, Publisher::Running(its) if *its == ticket);
        let Some(publisher) = self.publishers.jobs.iter_mut().find(is_it) else { return };
        *publisher = Publisher::Ended(Vec::new(), Lsn::default());
        if let Outcome::Done { reply, lsn, .. } = outcome
            && let Some((length, mut messages)) = Publication::detach(reply)
        {
            // The cell that ran it may be a field cell.
            messages.retain(|it| self.user.as_ref().is_some_and(|user| user.name == it.user && it.check(user).is_ok()));
            let revision = self.user.as_ref().map(|user| user.vouched.edition());
            messages.iter_mut().for_each(|it| it.revision = revision);
            (*reply, *publisher) = (reply.slice(..length), Publisher::Ended(messages, *lsn));
        }
        self.send_messages();
    }

    /// Sends those that no earlier job holds up. Once the session is settled, a job that has not ended was given up.
    #[inline]
    pub(crate) fn send_messages(&mut self) {
        while self
            .publishers
            .jobs
            .front()
            .is_some_and(|first| matches!(first, Publisher::Ended(..)) || self.is_settled())
        {
            if let Some(Publisher::Ended(messages, lsn)) = self.publishers.jobs.pop_front() {
                self.publishers.has_published = !messages.is_empty();
                self.service.executor.channels.post(messages, lsn);
            }
        }
    }
}

pub(super) fn publish(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let user = session.user.clone().ok_or(NOT_AUTHENTICATED)?;
    let admitted = Publication::new(args[0], args[1], &user.name, &session.service.executor)
        .and_then(|it| it.check(&user).map_err(Reply::error).and(Ok(it)));
    let publication = admitted.map_err(|reply| transaction::refuse(session, reply))?;
    let count = session.service.executor.channels.listener_count(args[0]);
    if session.transaction.is_some() {
        return Ok(transaction::queue(session, |it| it.add(Step::Publish(publication.into(), count))).into());
    }
    // A subscriber may go on to read what the publisher has just written.
    if !session.is_settled() {
        return Ok(Next::Later);
    }
    Ok(session.wait_for_messages(true, now).unwrap_or_else(|| {
        session.service.executor.channels.post(vec![publication], Lsn::default());
        Reply::count(count).into()
    }))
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
