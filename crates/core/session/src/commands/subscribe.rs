//! `SUBSCRIBE` and its siblings.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::pin::pin;
use std::task::{Poll, Waker};

use cellmesh_crdt::KEY_BYTES_MAX;
use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::check_pattern;
use itertools::Itertools;

use super::error;
use crate::connection::{Ending, Next, Session};
use crate::notify::Topic;

/// All that a RESP2 connection may send while it has subscriptions, since it cannot tell replies from messages.
pub(super) const ALLOWED: [&str; 7] =
    ["subscribe", "psubscribe", "unsubscribe", "punsubscribe", "ping", "quit", "reset"];

/// Far more than the longest key's channel, and far less than a link takes in one message.
const CHANNEL_BYTES_MAX: usize = 2 * KEY_BYTES_MAX;

/// Other subscribers wait for the lock while these are written.
const MESSAGE_BYTES_PER_TURN: usize = 16 << 10;

/// Parts of the names of the channels of Celery's commands and events, and of RQ's commands.
const CHANNELS_OF_WORKERS: [&str; 4] = [".pidbox", "celeryev", "rq:pubsub:", "rq}:pubsub:"];

/// What one session has subscribed to.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    /// Each with the user who subscribed to it.
    topics: BTreeMap<Topic, u16>,
    /// Whether a `SUBSCRIBE` has yet to be answered, which no message may overtake.
    is_confirming: bool,
    name_bytes: usize,
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    /// Those that another user has made are not, since they go by that one's rights.
    pub fn are_open_to(&self, user: &crate::access::User) -> bool {
        self.topics.iter().all(|(topic, maker)| *maker == user.index && topic.is_open_to(user))
    }

    /// The error with which it is closed for a message that it has missed.
    ///
    /// Job libraries end at `ERR`, and connect again at `LOADING`, which redis-py counts as a lost connection. On its defaults
    /// redis-py would hide that from any other subscriber, and a client of Celery would wait for ever for a result whose message was lost.
    fn complaint(&self) -> Reply {
        let is_of_worker = |topic: &Topic| {
            CHANNELS_OF_WORKERS.iter().any(|part| memchr::memmem::find(&topic.name, part.as_bytes()).is_some())
        };
        let code = if self.topics.keys().any(is_of_worker) { "LOADING" } else { "ERR" };
        Reply::error(format!("{code} this subscriber has missed notifications"))
    }

    pub fn bytes(&self) -> usize {
        self.name_bytes + self.topics.len() * 2 * size_of::<Topic>()
    }
}

/// Answers once replicas have begun to announce the topics, so that no later write goes unheard.
pub(super) fn subscribe(session: &mut Session, names: &[&[u8]], is_pattern: bool) -> Result<Next, Reply> {
    for name in names {
        if is_pattern {
            check_pattern(name).map_err(Reply::error)?;
        } else if name.len() > CHANNEL_BYTES_MAX {
            return Err(Reply::error(format!("ERR a channel is longer than the limit of {CHANNEL_BYTES_MAX} bytes")));
        }
    }
    let user = session.user.clone().filter(|user| names.iter().all(|name| user.may_subscribe(name, is_pattern)));
    let user = user.ok_or(error("NOPERM No permissions to access a channel"))?;
    let count_max = session.service.config.subscriptions_max;
    if session.subscriptions.topics.len() + names.len() > count_max {
        return Err(Reply::error(format!("ERR a connection may have {count_max} subscriptions at most")));
    }
    let (word, mut replies, mut awaited) = (if is_pattern { "psubscribe" } else { "subscribe" }, vec![], vec![]);
    for &name in names {
        let topic = Topic::new(is_pattern, name.into());
        if !session.subscriptions.topics.contains_key(&topic) {
            let key = (user.index, session.is_on_cluster_port(), topic.clone());
            session.service.notifier().subscribe(session.id, &user, &key, session.turn_began_at);
            session.service.executor.channels.count(&topic, 1);
            session.subscriptions.topics.insert(topic, user.index);
            session.subscriptions.name_bytes += name.len();
            awaited.push(key);
        }
        confirmation(session, word, Reply::bulk(name)).write(session.protocol, &mut replies);
    }
    session.subscriptions.is_confirming = true;
    let id = session.id;
    Ok(session.task(async move |port| {
        let mut timeout = pin!(port.sleep(port.deadline().saturating_sub(port.now().uptime)));
        poll_fn(|context| {
            let (is_late, mut notifier) = (timeout.as_mut().poll(context).is_ready(), port.service.notifier());
            awaited.retain(|key| !notifier.confirm(id, key, is_late, context.waker(), port.now().uptime));
            if awaited.is_empty() { Poll::Ready(()) } else { Poll::Pending }
        })
        .await;
        Ok(Ending::Encoded(replies.into(), Default::default()))
    }))
}

pub(super) fn unsubscribe(session: &mut Session, names: &[&[u8]], is_pattern: bool) -> Result<Next, Reply> {
    let word = if is_pattern { "punsubscribe" } else { "unsubscribe" };
    let topics = match names {
        [] => session.subscriptions.topics.keys().filter(|topic| topic.is_pattern == is_pattern).cloned().collect_vec(),
        _ => names.iter().map(|&name| Topic::new(is_pattern, name.into())).collect(),
    };
    if topics.is_empty() {
        session.replies.push(&confirmation(session, word, Reply::Null), session.protocol);
    }
    for topic in topics {
        session.drop_subscription(&topic);
        session.replies.push(&confirmation(session, word, topic.name.into()), session.protocol);
    }
    Ok(Next::Queued)
}

fn confirmation(session: &Session, word: &str, name: Reply) -> Reply {
    Reply::Push(vec![Reply::bulk(word), name, Reply::count(session.subscriptions.topics.len())])
}

impl Session {
    /// Whether it may send only [`ALLOWED`] commands.
    #[inline]
    pub fn is_listening_only(&self) -> bool {
        !self.subscriptions.is_empty() && self.protocol == Protocol::Resp2
    }

    /// Moves some of its messages to its output, if that has room. One that has missed any is closed.
    pub fn collect_messages(&mut self, waker: &Waker) {
        self.subscriptions.is_confirming &= self.has_task();
        if self.subscriptions.is_empty() || self.subscriptions.is_confirming {
            return;
        }
        let bytes_max = if self.replies.is_full() { 0 } else { MESSAGE_BYTES_PER_TURN };
        let messages = self.service.notifier().collect(self.id, self.protocol, bytes_max, waker);
        match messages {
            Some(messages) => self.replies.append(messages.len(), |out| out.extend_from_slice(&messages)),
            // The error would take the place of that command's reply.
            None if self.has_task() && !self.may_wait_for_ever() => {}
            None => self.close_with(&self.subscriptions.complaint()),
        }
    }

    pub fn drop_subscriptions(&mut self) {
        while let Some(topic) = self.subscriptions.topics.keys().next().cloned() {
            self.drop_subscription(&topic);
        }
    }

    fn drop_subscription(&mut self, topic: &Topic) {
        if let Some((topic, user)) = self.subscriptions.topics.remove_entry(topic) {
            self.subscriptions.name_bytes -= topic.name.len();
            self.service.executor.channels.count(&topic, -1);
            self.service.notifier().unsubscribe(self.id, (user, self.is_on_cluster_port(), topic));
        }
    }
}
