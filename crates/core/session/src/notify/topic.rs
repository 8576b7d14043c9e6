//! What can be subscribed to, and where on the ring its keys lie.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Position, Spans};
use cellmesh_map::Stretch;
use cellmesh_resp::Reply;
use cellmesh_types::glob_matches;

use crate::access::User;
use crate::commands::{Builtin, stretch_of_pattern};
pub(super) use crate::notify::wire::Event;
pub(crate) use crate::notify::wire::Topic;

const KEYSPACE_PREFIX: &[u8] = b"__keyspace@0__:";
const KEYEVENT_PREFIX: &[u8] = b"__keyevent@0__:";

impl Event {
    pub fn message(channel: Blob, text: Blob) -> Self {
        Self { key: channel, name: text, is_message: true }
    }

    /// The two channels that a change is published on, each with its message.
    pub fn publications(&self) -> [(Blob, &Blob); 2] {
        [(Blob::fused(KEYSPACE_PREFIX, &self.key), &self.name), (Blob::fused(KEYEVENT_PREFIX, &self.name), &self.key)]
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.name.len()
    }
}

impl Topic {
    pub fn new(is_pattern: bool, name: Blob) -> Self {
        Self { is_pattern, name, is_bell: false }
    }

    /// Any change to the keys that match.
    pub(super) fn of_bell(keys: &[u8]) -> Self {
        Self { is_pattern: true, name: Blob::fused(KEYSPACE_PREFIX, keys), is_bell: true }
    }

    /// Any change to one key.
    pub(super) fn of_key(key: &[u8]) -> Self {
        Self { is_pattern: false, ..Self::of_bell(key) }
    }

    /// The one key whose changes it matches, if it is such a topic.
    pub(super) fn key(&self) -> Option<&[u8]> {
        self.name.strip_prefix(KEYSPACE_PREFIX).filter(|_| !self.is_pattern)
    }

    /// Whether it names the channels of keyspace notifications, and no others.
    pub(super) fn is_of_keys(&self) -> bool {
        self.name.starts_with(b"__key")
    }

    /// The values of those topics that match a channel.
    pub(super) fn matching<'a, T>(topics: &'a BTreeMap<Self, T>, channel: &[u8]) -> impl Iterator<Item = &'a T> {
        let patterns = topics.range(Self::new(true, Blob::default())..).filter(|(topic, _)| topic.matches(channel));
        topics.get(&Self::new(false, channel.into())).into_iter().chain(patterns.map(|(_, value)| value))
    }

    pub fn is_open_to(&self, user: &User) -> bool {
        match self.is_bell {
            true if let Some(key) = self.key() => user.may_read(key),
            true => user.check(Builtin::mesh_action(b"changes")).is_ok(),
            false => user.may_subscribe(&self.name, self.is_pattern),
        }
    }

    /// Where the keys lie whose changes it can match.
    pub(super) fn spans(&self) -> Spans {
        let is_literal = |byte: &&u8| !self.is_pattern || !b"*?[\\".contains(byte);
        let literal = &self.name[..self.name.iter().take_while(is_literal).count()];
        let stretch = match literal.strip_prefix(KEYSPACE_PREFIX) {
            Some(key) if literal.len() == self.name.len() => (Position::of(key)..=Position::of(key)).into(),
            Some(_) => stretch_of_pattern(&self.name[KEYSPACE_PREFIX.len()..]),
            None if literal.starts_with(KEYEVENT_PREFIX) => Stretch::RING,
            None if self.is_pattern && [KEYSPACE_PREFIX, KEYEVENT_PREFIX].iter().any(|it| it.starts_with(literal)) => {
                Stretch::RING
            }
            None => return Spans::new(),
        };
        Spans::from_iter([stretch.span()])
    }

    pub(super) fn matches(&self, channel: &[u8]) -> bool {
        if self.is_pattern { glob_matches(&self.name, channel) } else { *self.name == *channel }
    }

    /// What a subscriber is sent for the event.
    pub(super) fn messages<'a>(&'a self, event: &'a Event) -> impl Iterator<Item = Reply> + 'a {
        let message = event.is_message.then(|| (event.key.clone(), &event.name));
        let changes = (!event.is_message).then(|| event.publications()).into_iter().flatten();
        changes.chain(message).filter(|(channel, _)| self.matches(channel)).map(|(channel, text)| {
            let head = match self.is_pattern {
                true => vec![Reply::bulk("pmessage"), self.name.clone().into()],
                false => vec![Reply::bulk("message")],
            };
            Reply::Push(head.into_iter().chain([channel.into(), text.clone().into()]).collect())
        })
    }
}
