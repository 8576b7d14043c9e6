//! `SUBSCRIBE` and its siblings. The only channels that carry anything are those of keyspace notifications.

use std::collections::BTreeSet;
use std::task::Waker;

use cellmesh_resp::{Protocol, Reply};
use itertools::Itertools;

use super::error;
use crate::connection::{Next, Session};
use crate::notify::Topic;

/// All that a RESP2 connection may send while it has subscriptions, since it cannot tell replies from messages.
pub(super) const ALLOWED: [&str; 7] =
    ["subscribe", "psubscribe", "unsubscribe", "punsubscribe", "ping", "quit", "reset"];

/// What one session has subscribed to.
#[derive(Debug, Default)]
pub(crate) struct Subscriptions {
    topics: BTreeSet<Topic>,
    name_bytes: usize,
}

impl Subscriptions {
    pub fn is_empty(&self) -> bool {
        self.topics.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.name_bytes + self.topics.len() * 2 * size_of::<Topic>()
    }
}

pub(super) fn subscribe(session: &mut Session, names: &[&[u8]], is_pattern: bool) -> Result<Next, Reply> {
    if !session.user.as_ref().is_some_and(|user| names.iter().all(|name| user.may_subscribe(name, is_pattern))) {
        return Err(error("NOPERM No permissions to access a channel"));
    }
    let count_max = session.service.config.subscriptions_max;
    if session.subscriptions.topics.len() + names.len() > count_max {
        return Err(Reply::error(format!("ERR a connection may have {count_max} subscriptions at most")));
    }
    for &name in names {
        let topic = Topic { is_pattern, name: name.into() };
        session.service.notifier.lock().subscribe(session.id, topic.clone());
        if session.subscriptions.topics.insert(topic) {
            session.subscriptions.name_bytes += name.len();
        }
        confirm(session, if is_pattern { "psubscribe" } else { "subscribe" }, Reply::bulk(name));
    }
    Ok(Next::Queued)
}

pub(super) fn unsubscribe(session: &mut Session, names: &[&[u8]], is_pattern: bool) -> Result<Next, Reply> {
    let word = if is_pattern { "punsubscribe" } else { "unsubscribe" };
    let topics = match names {
        [] => session.subscriptions.topics.iter().filter(|topic| topic.is_pattern == is_pattern).cloned().collect_vec(),
        _ => names.iter().map(|&name| Topic { is_pattern, name: name.into() }).collect(),
    };
    if topics.is_empty() {
        confirm(session, word, Reply::Null);
    }
    for topic in topics {
        session.drop_subscription(&topic);
        confirm(session, word, topic.name.into());
    }
    Ok(Next::Queued)
}

fn confirm(session: &mut Session, word: &str, name: Reply) {
    let message = Reply::Push(vec![Reply::bulk(word), name, Reply::count(session.subscriptions.topics.len())]);
    session.replies.push(&message, session.protocol);
}

impl Session {
    /// Whether it may send only [`ALLOWED`] commands.
    #[inline]
    pub fn is_listening_only(&self) -> bool {
        !self.subscriptions.is_empty() && self.protocol == Protocol::Resp2
    }

    /// Moves its messages to its output. One that has fallen too far behind is closed.
    pub fn collect_messages(&mut self, waker: &Waker) {
        let Some(user) = self.user.as_ref().filter(|_| !self.subscriptions.is_empty()) else { return };
        let messages =
            self.service.notifier.lock().collect((self.id, user, self.protocol), &self.service.executor, waker);
        match messages.filter(|_| self.replies.buffered_bytes() <= self.service.config.notification_bytes_max) {
            Some(messages) => self.replies.append(|out| out.extend_from_slice(&messages)),
            None => self.close_with(&error("ERR this subscriber has fallen behind, and has missed notifications")),
        }
    }

    pub fn drop_subscriptions(&mut self) {
        while let Some(topic) = self.subscriptions.topics.first().cloned() {
            self.drop_subscription(&topic);
        }
    }

    fn drop_subscription(&mut self, topic: &Topic) {
        if self.subscriptions.topics.remove(topic) {
            self.subscriptions.name_bytes -= topic.name.len();
            let mut notifier = self.service.notifier.lock();
            notifier.unsubscribe(self.id, topic);
            if self.subscriptions.is_empty() {
                notifier.close(self.id, &self.service.executor);
            }
        }
    }
}
