//! `XREAD` and `XREADGROUP`. They never wait here: a session runs them again when a key has changed.

use cellmesh_crdt::Key;
use cellmesh_resp::{Reply, parse_integer};
use itertools::Itertools;

use super::expect_group;
use crate::arguments::{Args, integer, keyword};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::stream::entries::{self, Summary};
use crate::stream::group::Group;
use crate::stream::id::Id;
use crate::stream::pending::{Delivery, Holder};

/// With this option, an `XREAD` that has nothing to give replies with the ids that it has read after, as one status.
pub(crate) const WITH_IDS: &[u8] = b"orids";

pub(crate) struct Request<'a> {
    count: usize,
    /// `BLOCK`'s milliseconds.
    pub block_ms: Option<u64>,
    /// The group and the consumer.
    pub group: Option<[&'a [u8]; 2]>,
    is_acknowledged: bool,
    names_ids: bool,
    /// The index of the first key among the arguments.
    pub keys_at: usize,
    pub keys: Args<'a>,
    ids: Args<'a>,
}

impl<'a> Request<'a> {
    pub fn parse(args: Args<'a>, is_of_group: bool) -> Outcome<Self> {
        let only_for_groups = |option: &str| {
            format!("ERR The {option} option is only supported by XREADGROUP. You called XREAD instead.").into()
        };
        let (block_ms, group, is_acknowledged, names_ids, keys_at, keys, ids) = Default::default();
        let mut request = Self { count: usize::MAX, block_ms, group, is_acknowledged, names_ids, keys_at, keys, ids };
        let mut words = args;
        while request.keys.is_empty() {
            let (word, rest) = words.split_first().ok_or(Failure::SYNTAX)?;
            words = rest;
            match (&*keyword(word), rest) {
                (b"block", [time, rest @ ..]) => (request.block_ms, words) = (Some(milliseconds(time)?), rest),
                (b"count", [count, rest @ ..]) => {
                    request.count = integer(count)?.try_into().ok().filter(|count| *count > 0).unwrap_or(usize::MAX);
                    words = rest;
                }
                (b"streams", [_, ..]) if rest.len() % 2 == 1 => {
                    let [name, symbol] = if is_of_group { ["xreadgroup", ">"] } else { ["xread", "$"] };
                    let needed = format!("for each stream key an ID or '{symbol}' must be specified.");
                    return Err(format!("ERR Unbalanced '{name}' list of streams: {needed}").into());
                }
                (b"streams", [_, ..]) => {
                    request.keys_at = args.len() - rest.len();
                    (request.keys, request.ids) = rest.split_at(rest.len() / 2);
                }
                (b"group", [_, _, ..]) if !is_of_group => return Err(only_for_groups("GROUP")),
                (b"group", [group, consumer, rest @ ..]) => (request.group, words) = (Some([*group, *consumer]), rest),
                (b"noack", _) if !is_of_group => return Err(only_for_groups("NOACK")),
                (b"noack", _) => request.is_acknowledged = true,
                (WITH_IDS, _) if !is_of_group => request.names_ids = true,
                _ => return Err(Failure::SYNTAX),
            }
        }
        Ok(request)
    }
}

fn milliseconds(text: &[u8]) -> Outcome<u64> {
    let time_ms = parse_integer(text).ok_or(Failure::new("ERR timeout is not an integer or out of range"))?;
    crate::blocking::check_timeout(time_ms as f64)
}

fn reply(found: Vec<(Reply, Reply)>) -> Reply {
    if found.is_empty() { Reply::NullArray } else { Reply::NestedMap(found) }
}

pub(super) fn read(keys: &mut Keys, args: Args) -> Outcome {
    let request = Request::parse(args, false)?;
    let position = |(name, id): (&&[u8], &&[u8])| {
        keys.with(name, |entry| {
            entry.expect(Kind::Stream)?;
            let key = entry.shown();
            match *id {
                b"$" => Ok(Summary::read(key).last),
                b"+" => Ok(Summary::read(key).last.previous().unwrap_or_default()),
                b">" => Err(Failure::new(
                    "ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.",
                )),
                _ => Id::parse(id),
            }
        })
    };
    let positions: Vec<Id> = request.keys.iter().zip(request.ids).map(position).try_collect()?;
    let mut found = Vec::new();
    for (name, first) in request.keys.iter().zip(&positions).filter_map(|(name, id)| Some((name, id.next()?))) {
        let replies = keys.with(name, |entry| {
            let ranks = entries::ranks(entry.shown(), first, Id::MAX);
            entries::replies(entry, ranks.start..ranks.start + ranks.len().min(request.count))
        });
        found.extend((!replies.is_empty()).then(|| (Reply::bulk(name), Reply::Array(replies))));
    }
    Ok(if found.is_empty() && request.names_ids {
        Reply::Status(positions.iter().join(" ").into())
    } else {
        reply(found)
    })
}

pub(super) fn read_as_group(keys: &mut Keys, args: Args) -> Outcome {
    let request = Request::parse(args, true)?;
    let [group, consumer] = request.group.ok_or(Failure::new("ERR Missing GROUP option for XREADGROUP"))?;
    let position = |(name, id): (&&[u8], &&[u8])| {
        keys.with(name, |entry| expect_group(entry, name, group, " in XREADGROUP with GROUP option"))?;
        match *id {
            b">" => Ok(None),
            [symbol @ (b'$' | b'+')] => Err(Failure::from(format!(
                "ERR The {0} ID is meaningless in the context of XREADGROUP: you want to read the history of this \
                 consumer by specifying a proper ID, or use the > ID to get new messages. The {0} ID would just return \
                 an empty result set.",
                char::from(*symbol)
            ))),
            _ => Id::parse(id).map(Some),
        }
    };
    let positions: Vec<_> = request.keys.iter().zip(request.ids).map(position).try_collect()?;
    let mut found = Vec::new();
    for (name, after) in request.keys.iter().zip(positions) {
        let replies = keys.with(name, |entry| {
            let mut group = Group::open(entry, group)?;
            let replies = match after {
                Some(after) => give_again(entry, &mut group, consumer, after, request.count),
                None => give_new(entry, &mut group, consumer, &request),
            };
            group.note_consumer(entry, consumer, after.is_none() && !request.is_acknowledged && !replies.is_empty());
            group.save(entry);
            Some(replies).filter(|replies| after.is_some() || !replies.is_empty())
        });
        found.extend(replies.map(|replies| (Reply::bulk(name), Reply::Array(replies))));
    }
    Ok(reply(found))
}

fn give_new(entry: &mut Entry, group: &mut Group, consumer: &[u8], request: &Request) -> Vec<Reply> {
    let holder = Holder { consumer: consumer.into(), delivered_ms: entry.clock_ms(), delivery_count: 1 };
    let mut replies = Vec::new();
    for listed in group.take(entry, request.count) {
        replies.extend(entries::reply_for(entry, listed.id));
        entries::note_given(entry, listed.id);
        if !request.is_acknowledged {
            group.deliver(entry, listed.id, &Delivery { ticket: listed.ticket, holder: holder.clone() });
        }
    }
    replies
}

fn give_again(entry: &mut Entry, group: &mut Group, consumer: &[u8], after: Id, count: usize) -> Vec<Reply> {
    let ids = after.next().map(|first| group.pending_ids(entry.shown(), Some(consumer), [first, Id::MAX], count));
    let give = |id: Id| {
        let Some((reply, mut delivery)) = entries::reply_for(entry, id).zip(group.delivery(entry.shown(), id)) else {
            return Reply::Array(vec![id.into(), Reply::NullArray]);
        };
        delivery.holder.delivered_ms = entry.clock_ms();
        delivery.holder.delivery_count = delivery.holder.delivery_count.saturating_add(1);
        group.hand_over(entry, id, &delivery);
        entries::note_given(entry, id);
        reply
    };
    ids.into_iter().flatten().map(give).collect()
}
