//! How a stream's units and index entries are named. All of it is part of the stored format.

use std::ops::{Deref, DerefMut};

use cellmesh_crdt::{Blob, Key};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::id::{ID_BYTES, Id};
use super::lanes::Ticket;
use crate::kind::Kind;
use crate::payload::{self, Buffer};
use crate::value::ASSIGNMENT;

/// The first bytes of the index entries that are no unit's name.
pub(crate) const BY_TICKET: u8 = 0x80;
const BY_CONSUMER: u8 = 0x81;

/// What a unit is for. Its number follows the tag in the unit's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Role {
    /// By id: a [`Stamp`](super::entries::Stamp), and then the fields.
    Entry,
    /// The one [`Header`](super::entries::Header).
    Header,
    /// By group: its [`Birth`](super::group::Birth).
    Birth,
    /// By group and name: a [`Consumer`](super::group::Consumer).
    Consumer,
    /// By group and id: an entry that is [pending](super::pending).
    Pending,
    /// By group: its [`Progress`](super::group::Progress).
    Progress,
    /// By ticket: the marks that a lane [follows](super::lanes) from there on.
    Link,
    /// By its last ticket: a run of late entries that [trims](super::trim) spare.
    Reprieve,
    /// From protocol 8 on, by id: the stamp of a deleted entry that is a [bridge](super::bridges).
    Bridge,
    /// From protocol 8 on: the one [replay](super::replays) of the groups that were removed.
    Replay,
}

impl Role {
    const ALL: [Self; 10] = [
        Self::Entry,
        Self::Header,
        Self::Birth,
        Self::Consumer,
        Self::Pending,
        Self::Progress,
        Self::Link,
        Self::Reprieve,
        Self::Bridge,
        Self::Replay,
    ];

    pub fn of(unit_name: &[u8]) -> Option<Self> {
        Self::ALL.get(usize::from(*unit_name.strip_prefix(&[Kind::Stream.tag()])?.first()?)).copied()
    }

    pub const fn prefix(self) -> [u8; 2] {
        [Kind::Stream.tag(), self as u8]
    }

    pub fn name(self, rest: &[u8]) -> Buffer {
        payload::join(&[&self.prefix(), rest])
    }

    /// With an empty `rest`, it is what all of the group's units in this role start with.
    pub fn name_in(self, group: &[u8], rest: &[u8]) -> Buffer {
        payload::join(&[&self.prefix(), &payload::encode(&group.len()), group, rest])
    }
}

/// What follows the role in a unit's name.
pub(crate) fn rest_of(unit_name: &[u8]) -> &[u8] {
    unit_name.get(2..).unwrap_or_default()
}

/// The two parts of a name from [`Role::name_in`].
pub(crate) fn group_and_rest(unit_name: &[u8]) -> (&[u8], &[u8]) {
    postcard::take_from_bytes(rest_of(unit_name)).unwrap_or_default()
}

pub(crate) fn entry_name(id: Id) -> Buffer {
    Role::Entry.name(&id.bytes())
}

pub(crate) fn by_ticket(ticket: Ticket, id: Id) -> Buffer {
    payload::join(&[&[BY_TICKET], &ticket.bytes(), &id.bytes()])
}

pub(crate) fn by_consumer(pending_name: &[u8], consumer: &[u8]) -> Buffer {
    let (group, id) = group_and_rest(pending_name);
    payload::join(&[&consumer_prefix(group, consumer), &id[..id.len().min(ID_BYTES)]])
}

/// What a consumer's pending entries start with in the index. Their ids follow.
pub(crate) fn consumer_prefix(group: &[u8], consumer: &[u8]) -> Buffer {
    postcard::to_io(&(BY_CONSUMER, group, consumer), Buffer::new()).expect("memory takes any write")
}

/// What a later protocol has added at the end of a record. It takes no bytes while it has its default, which it must keep until that
/// protocol is allowed.
#[derive(Clone, Copy, Default)]
pub(crate) struct Annex<T>(pub T);

impl<T: Default + PartialEq> Annex<T> {
    pub fn is_used(&self) -> bool {
        self.0 != T::default()
    }
}

impl<T> Deref for Annex<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T> DerefMut for Annex<T> {
    fn deref_mut(&mut self) -> &mut T {
        &mut self.0
    }
}

impl<T: Default + PartialEq + Serialize> Serialize for Annex<T> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        if self.is_used() { self.0.serialize(serializer) } else { serializer.serialize_unit() }
    }
}

impl<'a, T: Default + Deserialize<'a>> Deserialize<'a> for Annex<T> {
    fn deserialize<D: Deserializer<'a>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self(T::deserialize(deserializer).unwrap_or_default()))
    }
}

/// All concurrent versions of a record.
pub(crate) fn read<T: DeserializeOwned>(key: &mut dyn Key, unit_name: &[u8]) -> Vec<T> {
    key.unit(unit_name).into_iter().flat_map(|unit| unit.versions(ASSIGNMENT)).filter_map(payload::decode).collect()
}

pub(crate) fn write(key: &mut dyn Key, unit_name: &[u8], record: &impl Serialize) {
    key.put(unit_name, ASSIGNMENT, 0, payload::encode(record));
}

/// The names of the indexed units that start with the prefix.
pub(crate) fn names_under(key: &mut dyn Key, prefix: &[u8]) -> Vec<Blob> {
    let mut sorted = crate::index::sorted(key);
    let ranks = sorted.ranks(prefix);
    sorted.map(ranks, Blob::new)
}
