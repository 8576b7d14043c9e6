//! Keyspace notifications: who has subscribed to what, and the messages that they have yet to take.
//!
//! They come from the replica's history, not from commands. So merged writes are announced like local ones, nothing is
//! announced before it is on disk, and a cell with no subscriber pays nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::{Blob, KeyDelta, Now, Position};
use cellmesh_map::Status;
use cellmesh_mesh::View;
use cellmesh_replica::Access;
use cellmesh_resp::{Protocol, Reply};
use cellmesh_types::{events, glob_matches, kind_of};

use crate::access::User;
use crate::forward::SessionId;
use crate::work::Executor;

const KEYSPACE_PREFIX: &[u8] = b"__keyspace@0__:";
const KEYEVENT_PREFIX: &[u8] = b"__keyevent@0__:";
/// Subscribers wait for the lock while these are announced.
const RECORDS_PER_POLL_MAX: usize = 64;

/// One thing that can be subscribed to.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Topic {
    pub is_pattern: bool,
    pub name: Blob,
}

struct Subscriber {
    user: Arc<User>,
    protocol: Protocol,
    messages: Vec<u8>,
    /// Whether it has missed a message. Only a closed connection can tell a client that.
    has_missed: bool,
    waker: Waker,
}

/// The subscriptions of one cell.
#[derive(Default)]
pub(crate) struct Notifier {
    topics: BTreeMap<Topic, BTreeSet<SessionId>>,
    subscribers: BTreeMap<SessionId, Subscriber>,
    /// The next record of history to announce.
    position: u64,
    /// Woken for the first subscriber.
    driver: Option<Waker>,
}

impl Notifier {
    /// Takes a session's messages, and starts to keep more for it. There are none if it has missed any.
    pub fn collect(
        &mut self,
        (id, user, protocol): (SessionId, &Arc<User>, Protocol),
        executor: &Executor,
        waker: &Waker,
    ) -> Option<Vec<u8>> {
        if self.subscribers.is_empty() {
            executor.replica.follow_history(true);
            self.position = executor.replica.published().history.end;
            self.driver.take().inspect(Waker::wake_by_ref);
        }
        let fresh =
            Subscriber { user: user.clone(), protocol, messages: Vec::new(), has_missed: false, waker: waker.clone() };
        self.subscribers.insert(id, fresh).map_or(Some(Vec::new()), |old| (!old.has_missed).then_some(old.messages))
    }

    pub fn subscribe(&mut self, id: SessionId, topic: Topic) {
        self.topics.entry(topic).or_default().insert(id);
    }

    pub fn unsubscribe(&mut self, id: SessionId, topic: &Topic) {
        if self.topics.get_mut(topic).is_some_and(|sessions| sessions.remove(&id) && sessions.is_empty()) {
            self.topics.remove(topic);
        }
    }

    /// Forgets a session that has no subscription left.
    pub fn close(&mut self, id: SessionId, executor: &Executor) {
        if self.subscribers.remove(&id).is_some() && self.subscribers.is_empty() {
            executor.replica.follow_history(false);
        }
    }

    /// Announces some of the new history. Returns whether anyone listens.
    pub fn poll(&mut self, executor: &Executor, waker: &Waker, now: Now) -> bool {
        if self.subscribers.is_empty() {
            self.driver = Some(waker.clone());
            return false;
        }
        let Some(records) = executor.replica.history(self.position, RECORDS_PER_POLL_MAX) else {
            self.position = executor.replica.published().history.end;
            self.subscribers.values_mut().for_each(Subscriber::miss);
            return true;
        };
        self.position += records.len() as u64;
        if records.len() == RECORDS_PER_POLL_MAX {
            waker.wake_by_ref();
        }
        let view = executor.view.load();
        for delta in records.iter().flat_map(|record| &record.keys).filter(|delta| !is_moving_in(&view, delta.position))
        {
            self.announce(delta, executor, now);
        }
        true
    }

    fn announce(&mut self, delta: &KeyDelta, executor: &Executor, now: Now) {
        let shown = || {
            let kind = executor.replica.execute(&[&delta.key], Access::Relay, now, |keys, _| kind_of(keys[0]));
            kind.ok()?.value
        };
        for event in events(delta, shown) {
            let event = Blob::from(event.as_bytes());
            self.publish(Blob::fused(KEYSPACE_PREFIX, &delta.key), &event, &delta.key, executor);
            self.publish(Blob::fused(KEYEVENT_PREFIX, &event), &delta.key, &delta.key, executor);
        }
    }

    fn publish(&mut self, channel: Blob, text: &Blob, key: &[u8], executor: &Executor) {
        let exact = self.topics.get_key_value(&Topic { is_pattern: false, name: channel.clone() });
        let patterns = self.topics.range(Topic { is_pattern: true, name: Blob::default() }..);
        for (topic, sessions) in
            exact.into_iter().chain(patterns.filter(|(topic, _)| glob_matches(&topic.name, &channel)))
        {
            let head = if topic.is_pattern {
                vec![Reply::bulk("pmessage"), topic.name.clone().into()]
            } else {
                vec![Reply::bulk("message")]
            };
            let message = Reply::Push(head.into_iter().chain([channel.clone().into(), text.clone().into()]).collect());
            for id in sessions {
                // Both channels name the key, so only those who may read it hear of it.
                let subscriber = self.subscribers.get_mut(id).filter(|to| to.user.check_key(key, true, false).is_ok());
                if let Some(subscriber) = subscriber {
                    subscriber.send(&message, executor.config.notification_bytes_max);
                }
            }
        }
    }
}

/// Whether this cell is being filled as a new home of the position. All of a slot would arrive as news.
fn is_moving_in(view: &View, position: Position) -> bool {
    let own = || view.map.as_ref()?.range_at(position).member(&view.cell);
    !view.serves(position) && own().is_some_and(|own| own.home && own.status == Status::Joining)
}

impl Subscriber {
    fn send(&mut self, message: &Reply, bytes_max: usize) {
        if self.has_missed {
            return;
        }
        if self.messages.is_empty() {
            self.waker.wake_by_ref();
        }
        message.write(self.protocol, &mut self.messages);
        if self.messages.len() > bytes_max {
            self.miss();
        }
    }

    fn miss(&mut self) {
        (self.has_missed, self.messages) = (true, Vec::new());
        self.waker.wake_by_ref();
    }
}
