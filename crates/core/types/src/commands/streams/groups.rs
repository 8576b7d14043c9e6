//! Making and removing groups and consumers, and acknowledging and listing what is pending.

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::{expect_group, help, no_group, number, unknown_subcommand, wrong_options};
use crate::arguments::{Args, integer, keyword};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::removal;
use crate::stream::entries::{Header, Summary};
use crate::stream::group::{self, Group};
use crate::stream::id::Id;
use crate::stream::layout::Role;

const HELP: [&str; 5] = [
    "XGROUP CREATE key group id|$ [MKSTREAM] [ENTRIESREAD n]",
    "XGROUP SETID key group id|$ [ENTRIESREAD n]",
    "XGROUP DESTROY key group",
    "XGROUP CREATECONSUMER key group consumer",
    "XGROUP DELCONSUMER key group consumer",
];

const NEEDS_KEY: Failure = Failure::new(
    "ERR The XGROUP subcommand requires the key to exist. Note that for CREATE you may want to use the MKSTREAM option \
     to create an empty stream automatically.",
);

pub(super) fn manage(keys: &mut Keys, args: Args) -> Outcome {
    let subcommand = keyword(args[0]);
    match (&*subcommand, args.len()) {
        (b"help", 1) => return Ok(help(&HELP)),
        (b"create" | b"setid", 4..) | (b"destroy", 3) | (b"createconsumer" | b"delconsumer", 4) => {}
        (b"help" | b"create" | b"setid" | b"destroy" | b"createconsumer" | b"delconsumer", _) => {
            return Err(Failure::wrong_arity(&format!("xgroup|{}", subcommand.escape_ascii())));
        }
        _ => return Err(unknown_subcommand("XGROUP", args[0])),
    }
    let (mut makes_stream, mut read_count, mut options) = (false, None, args.iter().skip(4));
    while let Some(option) = options.next() {
        match &*keyword(option) {
            b"mkstream" if *subcommand == *b"create" => makes_stream = true,
            b"entriesread" if let Some(count) = options.next() => {
                read_count = match integer(count)? {
                    ..-1 => return Err(Failure::new("ERR value for ENTRIESREAD must be positive or -1")),
                    count => u64::try_from(count).ok(),
                };
            }
            _ => return Err(wrong_options("XGROUP", args[0])),
        }
    }
    let [key, name] = [args[1], args[2]];
    keys.with(key, |entry| {
        entry.expect(Kind::Stream)?;
        let is_new = !entry.exists();
        let has_group = group::exists(entry.shown(), name);
        let last = (args.get(3) == Some(&&b"$"[..])).then(|| Summary::read(entry.shown()).last);
        let open = |entry: &mut Entry| Group::open(entry, name).ok_or_else(|| no_group(key, name));
        match &*subcommand {
            _ if is_new && !makes_stream => Err(NEEDS_KEY),
            b"create" => {
                let id = last.map_or_else(|| Id::parse(args[3]), Ok)?;
                if has_group {
                    return Err(Failure::new("BUSYGROUP Consumer Group name already exists"));
                }
                is_new.then(|| Header::default().write(entry));
                Group::create(entry, name, id, read_count);
                Ok(Reply::OK)
            }
            b"destroy" => {
                group::remove(entry, name);
                Ok(has_group.into())
            }
            _ if !has_group => Err(no_group(key, name)),
            b"setid" => {
                let id = last.map_or_else(|| Id::parse_end(args[3], 0), Ok)?;
                let mut group = open(entry)?;
                group.birth.is_moved = true;
                group.start_at(entry, id, read_count);
                Ok(Reply::OK)
            }
            b"createconsumer" => {
                let group = open(entry)?;
                let is_absent = group.consumer(entry.shown(), args[3]).is_none();
                Ok((is_absent && group.note_consumer(entry, args[3], false)).into())
            }
            _ => {
                let group = open(entry)?;
                let ids = group.pending_ids(entry.shown(), Some(args[3]), [Id::MIN, Id::MAX], usize::MAX);
                entry.set_deleting(true);
                ids.iter().for_each(|id| _ = group.acknowledge(entry, *id));
                removal::remove_unit(entry, &Role::Consumer.name_in(name, args[3]));
                entry.set_deleting(false);
                Ok(Reply::count(ids.len()))
            }
        }
    })
}

pub(super) fn acknowledge(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::Stream)?;
    let ids: Vec<Id> = match args[1..].iter().map(|text| Id::parse(text)).try_collect() {
        Err(_) if !group::exists(entry.shown(), args[0]) => Vec::new(),
        ids => ids?,
    };
    let Some(group) = Group::open(entry, args[0]) else { return Ok(Reply::count(0)) };
    Ok(Reply::count(ids.into_iter().filter(|id| group.acknowledge(entry, *id)).count()))
}

/// What the long form of `XPENDING` asks for.
struct Listing<'a> {
    idle_ms: i64,
    ends: [Id; 2],
    count: usize,
    consumer: Option<&'a [u8]>,
}

impl<'a> Listing<'a> {
    fn parse(args: Args<'a>) -> Outcome<Self> {
        let (idle_ms, rest) = match args {
            _ if !(3..=6).contains(&args.len()) => return Err(Failure::SYNTAX),
            [word, time, rest @ ..] if *keyword(word) == *b"idle" => (integer(time)?, rest),
            _ => (0, args),
        };
        let [first, last, count, rest @ ..] = rest else { return Err(Failure::SYNTAX) };
        let count = integer(count)?.try_into().unwrap_or(0);
        let ends = [Id::parse_first(first)?, Id::parse_last(last)?];
        Ok(Self { idle_ms, ends, count, consumer: rest.first().copied() })
    }

    fn reply(&self, entry: &mut Entry, group: &Group) -> Reply {
        const STEP: usize = 1024;
        let clock_ms = entry.clock_ms();
        let mut rows = Vec::new();
        let mut next = Some(self.ends[0]);
        while let Some(first) = next.filter(|_| rows.len() < self.count) {
            let wanted = STEP.min(self.count - rows.len());
            let ids = group.pending_ids(entry.shown(), self.consumer, [first, self.ends[1]], wanted);
            next = ids.last().and_then(|last| last.next());
            for id in ids {
                let Some(holder) = group.delivery(entry.shown(), id).map(|it| it.holder) else { continue };
                let idle_ms = clock_ms.saturating_sub(holder.delivered_ms);
                if idle_ms.cast_signed() >= self.idle_ms {
                    entry.take_room(1, 8 * size_of::<Reply>() + 2 * holder.consumer.len());
                    let row = [id.into(), holder.consumer.into(), number(idle_ms), number(holder.delivery_count)];
                    rows.push(Reply::Array(row.into()));
                }
            }
        }
        Reply::Array(rows)
    }
}

pub(super) fn pending(keys: &mut Keys, args: Args) -> Outcome {
    let listing = (args.len() > 2).then(|| Listing::parse(&args[2..])).transpose()?;
    keys.with(args[0], |entry| {
        expect_group(entry, args[0], args[1], "")?;
        let group = Group::read(entry, args[1]).ok_or_else(|| no_group(args[0], args[1]))?;
        Ok(match listing {
            Some(listing) => listing.reply(entry, &group),
            None => summarize(entry.shown(), &group),
        })
    })
}

fn summarize(key: &mut dyn Key, group: &Group) -> Reply {
    let mut holders = Vec::new();
    for (name, _) in group.consumers(key) {
        let count = group.pending_count(key, Some(&name));
        holders.extend((count > 0).then(|| Reply::Array(vec![name.into(), Reply::bulk(count.to_string())])));
    }
    Reply::Array(vec![
        Reply::count(group.pending_count(key, None)),
        group.pending_ids(key, None, [Id::MIN, Id::MAX], 1).pop().into(),
        group.last_pending_id(key).into(),
        if holders.is_empty() { Reply::NullArray } else { Reply::Array(holders) },
    ])
}
