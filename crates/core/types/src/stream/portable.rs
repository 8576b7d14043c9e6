//! A stream outside its key: as units for a copy, and as pairs of texts for an export.
//!
//! An entry's pair is its id and its fields. Any other's first text is a JSON array that says what it is. Tickets are not
//! exported, so a group is put just before the first entry that it has not been given.

use cellmesh_crdt::{Blob, Key, Unit};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::entries::{self, Header, Stamp, Summary};
use super::group::{self, Consumer, Group};
use super::id::Id;
use super::lanes::Ticket;
use super::layout::{self, Role};
use super::pending::{Delivery, Holder};
use super::unborn;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::{payload, value};

/// The members and payloads of a stream that shows what this one does, under any dots.
pub(crate) fn copy(entry: &mut Entry) -> Vec<(Blob, Blob)> {
    let is_plain =
        |unit: &Unit| matches!(Role::of(&unit.name), Some(Role::Entry | Role::Link | Role::Reprieve | Role::Bridge));
    let mut members = entry.members(Kind::Stream, |unit, _| value::assigned(unit).filter(|_| is_plain(unit)).cloned());
    let mut add = |unit_name: &[u8], payload| members.push((Blob::new(&unit_name[1..]), payload));
    let key = entry.shown();
    if key.unit(&Role::Header.prefix()).is_some() {
        add(&Role::Header.prefix(), payload::encode(&Header::read(key)));
    }
    for name in group::names(key) {
        let Some(group) = Group::read(entry, &name) else { continue };
        let key = entry.shown();
        add(&Role::Birth.name(&name), payload::encode(&group.birth));
        add(&Role::Progress.name(&name), group.encoded_progress());
        for (consumer, times) in group.consumers(key) {
            add(&Role::Consumer.name_in(&name, &consumer), payload::encode(&times));
        }
        for id in group.pending_ids(key, None, [Id::MIN, Id::MAX], usize::MAX) {
            group.delivery(key, id).inspect(|delivery| add(&group.pending_name(id), payload::encode(delivery)));
        }
    }
    members
}

/// Bytes in JSON: a string, or else an array of numbers.
#[derive(Serialize, Deserialize)]
#[serde(untagged)]
pub(crate) enum Text {
    Utf8(String),
    Bytes(Vec<u8>),
}

impl Text {
    fn of(bytes: &[u8]) -> Self {
        String::from_utf8(bytes.into()).map_or_else(|error| Self::Bytes(error.into_bytes()), Self::Utf8)
    }

    fn bytes(&self) -> &[u8] {
        match self {
            Self::Utf8(text) => text.as_bytes(),
            Self::Bytes(bytes) => bytes,
        }
    }
}

/// An entry's names and values in turn, as JSON.
pub(crate) fn fields_text(payload: &[u8]) -> String {
    json!(Vec::from_iter(entries::fields(payload).into_iter().map(Text::of))).to_string()
}

/// Gives the pairs of units that come in order.
pub(crate) struct Exporter<'a> {
    pub group: Option<Group<'a>>,
}

impl<'a> Exporter<'a> {
    pub fn pair(&mut self, entry: &mut Entry, unit_name: &'a [u8]) -> Option<[String; 2]> {
        let key = entry.shown();
        let role = Role::of(unit_name)?;
        let id = Id::ending(unit_name);
        let (name, rest) = match role {
            Role::Entry => return Some([id.to_string(), fields_text(value::assigned(key.unit(unit_name)?)?)]),
            Role::Header => {
                let Summary { added_count, last, deleted, .. } = Summary::read(key);
                let figures = json!([last.to_string(), added_count, deleted.to_string()]);
                return Some([json!(["stream"]), figures].map(|json| json.to_string()));
            }
            Role::Birth => (layout::rest_of(unit_name), &[][..]),
            Role::Consumer | Role::Pending => layout::group_and_rest(unit_name),
            Role::Progress | Role::Link | Role::Reprieve | Role::Bridge | Role::Replay => return None,
        };
        self.group = self.group.take().filter(|group| group.name == name).or_else(|| Group::read(entry, name));
        let key = entry.shown();
        let group = self.group.as_ref()?;
        let pair = match role {
            Role::Birth => {
                let next = group.next_entry(key);
                let before_next = next.and_then(|next| next.id.previous()).filter(|id| *id < group.progress.last_id);
                let read_count = group.read_and_lag(key)[0].filter(|_| before_next.is_none());
                let last_id = before_next.unwrap_or(group.progress.last_id);
                [json!(["group", Text::of(name)]), json!([last_id.to_string(), read_count])]
            }
            Role::Consumer => {
                let Consumer { seen_ms, active_ms } = group.consumer(key, rest)?;
                [json!(["consumer", Text::of(name), Text::of(rest)]), json!([seen_ms, active_ms])]
            }
            _ => {
                let Holder { consumer, delivered_ms, delivery_count } = group.delivery(key, id)?.holder;
                let holder = json!([Text::of(&consumer), delivered_ms, delivery_count]);
                [json!(["pending", Text::of(name), id.to_string()]), holder]
            }
        };
        Some(pair.map(|json| json.to_string()))
    }
}

/// A pair on its way back.
pub(crate) enum Imported {
    Entry(Id, Vec<Text>),
    Figures {
        last: Id,
        added_count: u64,
        deleted: Id,
    },
    Group {
        name: Text,
        last_id: Id,
        read_count: Option<u64>,
        is_last_piece: bool,
    },
    Consumer {
        group: Text,
        name: Text,
        times: Consumer,
    },
    Pending {
        group: Text,
        id: Id,
        holder: Holder,
    },
    /// The rows of a group that does not exist yet may follow. So many have come before.
    Piece {
        group: Text,
        ahead: usize,
    },
}

impl Imported {
    pub fn parse(member: &[u8], value: &[u8]) -> Outcome<Self> {
        let wrong = "ERR a stream's member is an id with a JSON array of names and values, or a record of an export";
        Self::read(member, serde_json::from_slice(value).unwrap_or_default()).ok_or(Failure::new(wrong))
    }

    fn read(member: &[u8], value: Value) -> Option<Self> {
        fn typed<T: serde::de::DeserializeOwned>(value: Value) -> Option<T> {
            serde_json::from_value(value).ok()
        }
        let id = |text: Text| Id::parse(text.bytes()).ok();
        if let Ok(id) = Id::parse(member) {
            let is_right = |fields: &Vec<Text>| id > Id::MIN && !fields.is_empty() && fields.len().is_multiple_of(2);
            return Some(Self::Entry(id, typed(value).filter(is_right)?));
        }
        let mut words = serde_json::from_slice::<Vec<Text>>(member).ok()?.into_iter();
        Some(match (words.next()?.bytes(), words.next(), words.next(), words.next()) {
            (b"stream", None, ..) => {
                let (last, added_count, deleted) = typed(value)?;
                Self::Figures { last: id(last)?, added_count, deleted: id(deleted)? }
            }
            (b"group", Some(name), None, _) => {
                let (last_id, read_count): (_, Option<i64>) = typed(value)?;
                Self::Group {
                    name,
                    last_id: id(last_id)?,
                    read_count: read_count.and_then(|it| it.try_into().ok()),
                    is_last_piece: false,
                }
            }
            (b"consumer", Some(group), Some(name), None) => Self::Consumer { group, name, times: typed(value)? },
            (b"piece", Some(group), None, _) => Self::Piece { group, ahead: typed(value)? },
            (b"pending", Some(group), Some(entry), None) => {
                let (consumer, delivered_ms, delivery_count): (Text, _, _) = typed(value)?;
                let holder = Holder { consumer: consumer.bytes().into(), delivered_ms, delivery_count };
                Self::Pending { group, id: id(entry)?, holder }
            }
            _ => return None,
        })
    }

    /// The group that it is a record of.
    pub fn group(&self) -> Option<&[u8]> {
        match self {
            Self::Group { name: group, .. }
            | Self::Consumer { group, .. }
            | Self::Pending { group, .. }
            | Self::Piece { group, .. } => Some(group.bytes()),
            Self::Entry(..) | Self::Figures { .. } => None,
        }
    }

    /// Adds what the stream lacks. A group that is there keeps its place, and gains nothing once it has been read.
    pub fn write(self, entry: &mut Entry) {
        let is_unread = |group: &Group| group.is_at_start();
        match self {
            Self::Entry(id, fields) => entries::put_back(entry, id, &Vec::from_iter(fields.iter().map(Text::bytes))),
            Self::Figures { last, added_count, deleted } => {
                let mut header = Header::read(entry.shown());
                let length = Summary::read(entry.shown()).length;
                header.last = header.last.max((last, entry.actor().name_bits()));
                header.removed_count = header.removed_count.max(added_count.saturating_sub(length));
                header.deleted = header.deleted.max(deleted);
                header.write(entry);
            }
            Self::Piece { group, ahead: 0 } if !group::exists(entry.shown(), group.bytes()) => {
                unborn::begin(entry, group.bytes());
            }
            Self::Piece { .. } => {}
            Self::Group { name, last_id, read_count, is_last_piece } => {
                if is_last_piece && unborn::is_begun(entry, name.bytes()) {
                    unborn::finish(entry, name.bytes(), last_id, read_count);
                } else if !group::exists(entry.shown(), name.bytes()) {
                    Group::create(entry, name.bytes(), last_id, read_count);
                }
            }
            Self::Consumer { group, name, times } => {
                if unborn::is_begun(entry, group.bytes())
                    || Group::open(entry, group.bytes()).is_some_and(|it| is_unread(&it))
                {
                    layout::write(entry, &Role::Consumer.name_in(group.bytes(), name.bytes()), &times);
                }
            }
            Self::Pending { group, id, holder } => {
                let ticket = Stamp::read(entry.shown(), id).map_or_else(|| Ticket::fresh(entry), |stamp| stamp.ticket);
                let delivery = Delivery { ticket, holder };
                if unborn::is_begun(entry, group.bytes()) {
                    Group::unborn(entry, group.bytes()).deliver(entry, id, &delivery);
                } else if let Some(mut group) = Group::open(entry, group.bytes()).filter(is_unread) {
                    group.hand_over(entry, id, &delivery);
                    group.save(entry);
                }
            }
        }
    }
}
