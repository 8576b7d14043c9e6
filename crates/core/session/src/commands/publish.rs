//! `PUBLISH` and `PUBSUB`. Only `PUBSUB NUMSUB` counts other cells' subscribers.
//!
//! All of a connection's messages leave from its own cell, also those of scripts that ran elsewhere. That keeps their order.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::Poll;

use cellmesh_crdt::{Blob, Now, Position};
use cellmesh_forward::Login;
use cellmesh_replica::Lsn;
use cellmesh_resp::Reply;
use cellmesh_types::{check_pattern, glob_matches};
use itertools::Itertools;

use super::{NOT_AUTHENTICATED, error, keyword, transaction, unknown_subcommand};
use crate::access::User;
use crate::connection::{Basis, Next, Session};
use crate::forward::{Failure, Goal, Job, Outcome, Ticket};
use crate::leaders::is_unconfirmed;
use crate::notify::{Counting, Publication};
use crate::work::{Script, Step, Work};

const COUNTED_MAX: usize = 10_000;
const COUNTED_BYTES_MAX: usize = 1 << 20;

/// A connection's jobs that may publish, in their order, until their messages have been sent.
#[derive(Default)]
pub(crate) struct Publishers {
    jobs: VecDeque<Publisher>,
    /// Whether the last of them had any.
    has_published: bool,
}

enum Publisher {
    Running(Ticket, Prospect),
    /// With the place in the log that its messages wait for.
    Ended(Vec<Publication>, Lsn),
}

/// What a job may publish.
#[derive(Default)]
struct Prospect {
    channels: Vec<Blob>,
    /// The texts of its scripts, and their arguments that may name the command. They are searched only after a fault.
    sources: Vec<Blob>,
    /// Whether a program has turned out to publish, though none of those says so.
    publishes: Option<Arc<AtomicBool>>,
}

fn has_word(source: &Blob) -> bool {
    source.windows(7).any(|word| word.eq_ignore_ascii_case(b"publish"))
}

impl Script {
    fn sources(&self) -> impl Iterator<Item = &Blob> {
        let names = self.programs().flat_map(|it| &it.args).filter(|arg| arg.eq_ignore_ascii_case(b"publish"));
        self.programs().map(|it| &it.source).chain(names)
    }

    /// Says that a program has published. Returns whether its client's cell would tell of that, were the answer lost.
    /// If not, the script is undone and sent back.
    pub(crate) fn may_publish_now(&self) -> bool {
        self.publishes.iter().for_each(|it| it.store(true, Ordering::Relaxed));
        self.publishes.is_some()
            || !self.returns_messages
            || self.steps.iter().any(|step| matches!(step, Step::Publishes))
            || self.sources().any(has_word)
    }

    /// Takes it back after that.
    pub(crate) fn foresee_messages(&mut self) -> Result<(), Failure> {
        if self.steps.iter().any(|step| matches!(step, Step::Publishes)) {
            return Err(Failure::Behind);
        }
        self.publishes.iter().for_each(|it| it.store(true, Ordering::Relaxed));
        self.steps.insert(self.insists().into(), Step::Publishes);
        Ok(())
    }
}

impl Prospect {
    fn of(job: &Job) -> Self {
        let (Work::Script(script), Goal::Run | Goal::RunAt(_)) = (&job.work, &job.goal) else { return Self::default() };
        let channel = |step: &Step| if let Step::Publish(it, _) = step { Some(it.channel.clone()) } else { None };
        let channels = script.steps.iter().filter_map(channel).collect();
        Self { channels, sources: script.sources().cloned().collect(), publishes: script.publishes.clone() }
    }

    /// What stands for its messages, if nobody knows whether it has run.
    #[cold]
    fn into_losses(self, user: Option<&User>) -> Vec<Publication> {
        let mut channels = Vec::from_iter(self.channels.into_iter().unique().map(Some));
        if self.publishes.is_some_and(|it| it.load(Ordering::Relaxed)) || self.sources.iter().any(has_word) {
            channels.extend(
                user.and_then(User::channel_patterns).map_or(vec![None], |all| all.into_iter().map(Some).collect()),
            );
        }
        channels.into_iter().map(|channel| Publication::loss(channel, user.map_or("", |user| &user.name))).collect()
    }
}

impl Publishers {
    /// Call it for each job that starts.
    #[inline]
    pub fn note(&mut self, ticket: Ticket, job: &mut Job) {
        if Self::prepare(job) {
            self.jobs.push_back(Publisher::Running(ticket, Prospect::of(job)));
        }
    }

    /// Has a job's messages come with its reply, and the keys that it changes, if those may be others than it names.
    #[inline]
    pub fn prepare(job: &mut Job) -> bool {
        let Work::Script(script) = &mut job.work else { return false };
        script.returns_messages = script.may_attach();
        if script.programs().next().is_some() {
            script.publishes.get_or_insert_default();
        }
        script.returns_messages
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

    /// Takes the messages out of a job's outcome. If that job could have any, returns the keys that it says it has changed.
    #[inline]
    pub(crate) fn take_messages(&mut self, ticket: Ticket, outcome: &mut Outcome) -> Option<Vec<Position>> {
        let is_it = |it: &&mut Publisher| matches!(it, Publisher::Running(its, _) if *its == ticket);
        let publisher = self.publishers.jobs.iter_mut().find(is_it)?;
        let running = std::mem::replace(publisher, Publisher::Ended(Vec::new(), Lsn::default()));
        // The error for a decision that was not confirmed has replaced the reply, and the messages with it.
        let are_lost = matches!(outcome, Outcome::Failed(Failure::Uncertain))
            || matches!(outcome, Outcome::Done { reply, .. } if is_unconfirmed(reply));
        if are_lost && let Publisher::Running(_, prospect) = running {
            *publisher = Publisher::Ended(prospect.into_losses(self.user.as_deref()), Lsn::default());
        }
        if let Outcome::Done { reply, lsn, .. } = outcome
            && let Some((length, (changed, mut messages))) = Publication::detach(reply)
        {
            // The cell that ran it may be a field cell.
            messages.retain(|it| self.user.as_ref().is_some_and(|user| user.name == it.user && it.check(user).is_ok()));
            let revision = self.user.as_ref().map(|user| user.vouched.edition());
            messages.iter_mut().for_each(|it| it.revision = revision);
            (*reply, *publisher) = (reply.slice(..length), Publisher::Ended(messages, *lsn));
            return Some(changed);
        }
        Some(Vec::new())
    }

    /// Returns the place in the log that their command's reply must wait for.
    fn post(&mut self, mut messages: Vec<Publication>, lsn: Lsn) -> Lsn {
        for message in messages.iter_mut().filter(|it| !it.is_loss()) {
            self.add_causes(message, self.publishers.jobs.is_empty());
        }
        self.service.executor.channels.post(messages, lsn, &self.service.executor)
    }

    /// Whether a job that may publish has yet to end.
    pub(crate) fn awaits_messages(&self) -> bool {
        !self.publishers.jobs.is_empty() && !self.is_settled()
    }

    /// Sends those that no earlier job holds up. Once the session is settled, a job that has not ended was given up.
    ///
    /// Returns the place in the log that the first one's reply must wait for.
    #[inline]
    pub(crate) fn send_messages(&mut self) -> Lsn {
        let mut needed = Lsn::default();
        while self
            .publishers
            .jobs
            .front()
            .is_some_and(|first| matches!(first, Publisher::Ended(..)) || self.is_settled())
        {
            needed = needed.max(self.send_first_messages());
        }
        needed
    }

    /// Call it when the connection ends with no regard for its jobs.
    pub(crate) fn give_up_messages(&mut self) {
        while !self.publishers.jobs.is_empty() {
            self.send_first_messages();
        }
    }

    fn send_first_messages(&mut self) -> Lsn {
        let (messages, lsn) = match self.publishers.jobs.pop_front() {
            Some(Publisher::Ended(messages, lsn)) => (messages, lsn),
            Some(Publisher::Running(_, prospect)) => (prospect.into_losses(self.user.as_deref()), Lsn::default()),
            None => return Lsn::default(),
        };
        self.publishers.has_published = !messages.is_empty();
        self.post(messages, lsn)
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
        let lsn = session.post(vec![publication], Lsn::default());
        session.replies.base_on(Basis { lsn, is_write: true });
        Reply::count(count).into()
    }))
}

fn count_subscribers(session: &Session, names: &[&[u8]]) -> Result<Next, Reply> {
    if names.len() > COUNTED_MAX || names.iter().map(|name| name.len()).sum::<usize>() > COUNTED_BYTES_MAX {
        return Err(Reply::error(format!(
            "ERR NUMSUB takes {COUNTED_MAX} channels, or {COUNTED_BYTES_MAX} bytes, at most"
        )));
    }
    let channels = Vec::from_iter(names.iter().map(|&name| Blob::new(name)));
    let reply = |channels: Vec<Blob>, counts: Vec<usize>| {
        Reply::Array(
            channels.into_iter().zip(counts).flat_map(|(name, count)| [name.into(), Reply::count(count)]).collect(),
        )
    };
    // A cluster client asks every core cell, and adds the counts up.
    if session.is_on_cluster_port() || session.transaction.is_some() {
        let counts = session.service.notifier().count_here(&channels, None);
        return Ok(reply(channels, counts).into());
    }
    if !session.is_settled() || session.has_task() {
        return Ok(Next::Later);
    }
    let user = session.user.clone().ok_or(NOT_AUTHENTICATED)?;
    Ok(session.task(async move |port| {
        let counting = Counting::begin(port.service.clone(), user, channels.clone());
        let mut timeout = pin!(port.sleep(port.deadline().saturating_sub(port.now().uptime)));
        let sums = poll_fn(|context| match counting.poll(context.waker()) {
            Poll::Pending => timeout.as_mut().poll(context).map(|()| Err(Failure::Behind)),
            sums => sums.map(Ok),
        });
        Ok(reply(channels, sums.await?).into())
    }))
}

pub(super) fn pubsub(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    if args[0].eq_ignore_ascii_case(b"numsub") {
        return count_subscribers(session, &args[1..]);
    }
    let listeners = session.service.executor.channels.listeners();
    let reply = match (&*keyword(args[0]), &args[1..]) {
        ("channels", pattern @ ([] | [_])) => {
            let pattern = check_pattern(pattern.first().copied().unwrap_or(b"*")).map_err(Reply::error)?;
            let found = listeners.keys().filter(|topic| !topic.is_pattern && glob_matches(pattern, &topic.name));
            Reply::Array(found.map(|topic| topic.name.clone().into()).collect())
        }
        ("numpat", []) => Reply::count(listeners.keys().filter(|topic| topic.is_pattern).count()),
        _ => unknown_subcommand("PUBSUB", args[0]),
    };
    Ok(reply.into())
}
