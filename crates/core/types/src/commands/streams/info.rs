//! `XINFO`.

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;

use super::{NO_KEY, help, no_group, number, unknown_subcommand, wrong_options};
use crate::arguments::{Args, integer, keyword};
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::stream::entries::{self, Summary};
use crate::stream::group::{self, Consumer, Group};
use crate::stream::id::Id;

const HELP: [&str; 3] = ["XINFO STREAM key [FULL [COUNT n]]", "XINFO GROUPS key", "XINFO CONSUMERS key group"];

/// How many entries `FULL` lists, unless it is told.
const FULL_COUNT: usize = 10;

fn map<'a>(fields: impl IntoIterator<Item = (&'a str, Reply)>) -> Reply {
    Reply::Map(fields.into_iter().map(|(name, value)| (Reply::bulk(name), value)).collect())
}

pub(super) fn info(keys: &mut Keys, args: Args) -> Outcome {
    let subcommand = keyword(args[0]);
    match (&*subcommand, args.len()) {
        (b"help", 1) => return Ok(help(&HELP)),
        (b"stream", 2..) | (b"groups", 2) | (b"consumers", 3) => {}
        (b"help" | b"stream" | b"groups" | b"consumers", _) => {
            return Err(Failure::wrong_arity(&format!("xinfo|{}", subcommand.escape_ascii())));
        }
        _ => return Err(unknown_subcommand("XINFO", args[0])),
    }
    keys.with(args[1], |entry| {
        entry.expect(Kind::Stream)?;
        entry.exists().then_some(()).ok_or(NO_KEY)?;
        let is = |word: &[u8], wanted: &str| word.eq_ignore_ascii_case(wanted.as_bytes());
        Ok(match (&*subcommand, &args[2..]) {
            (b"groups", _) => each_group(entry, describe_group),
            (b"consumers", [name]) => {
                let group = Group::read(entry, name).ok_or_else(|| no_group(args[1], name))?;
                describe_consumers(entry, &group)
            }
            (_, []) => describe_stream(entry, None),
            (_, [full]) if is(full, "full") => describe_stream(entry, Some(FULL_COUNT)),
            (_, [full, option, count]) if is(full, "full") && is(option, "count") => {
                let count = integer(count)?.try_into().unwrap_or(FULL_COUNT);
                describe_stream(entry, Some(if count == 0 { usize::MAX } else { count }))
            }
            _ => return Err(wrong_options("XINFO", args[0])),
        })
    })
}

fn each_group(entry: &mut Entry, describe: impl Fn(&mut Entry, &Group) -> Reply) -> Reply {
    let names = group::names(entry.shown());
    let described = names.iter().filter_map(|name| Group::read(entry, name).map(|it| describe(entry, &it)));
    Reply::Array(described.collect())
}

fn describe_group(entry: &mut Entry, group: &Group) -> Reply {
    let key = entry.shown();
    let [read, lag] = group.read_and_lag(key).map(|count| count.map(number).into());
    map([
        ("name", Reply::bulk(group.name)),
        ("consumers", Reply::count(group.consumers(key).len())),
        ("pending", Reply::count(group.pending_count(key, None))),
        ("last-delivered-id", group.progress.last_id.into()),
        ("entries-read", read),
        ("lag", lag),
    ])
}

fn describe_consumers(entry: &mut Entry, group: &Group) -> Reply {
    let clock_ms = entry.clock_ms();
    let since = |time_ms| number(clock_ms.saturating_sub(time_ms));
    let key = entry.shown();
    let described = group.consumers(key).into_iter().map(|(name, Consumer { seen_ms, active_ms })| {
        let count = Reply::count(group.pending_count(key, Some(&name)));
        let inactive = active_ms.map_or(Reply::Integer(-1), since);
        map([("name", name.into()), ("pending", count), ("idle", since(seen_ms)), ("inactive", inactive)])
    });
    Reply::Array(described.collect())
}

/// With a count it is the full form, which lists so many of each thing.
fn describe_stream(entry: &mut Entry, count: Option<usize>) -> Reply {
    let summary = Summary::read(entry.shown());
    let ranks = entries::ranks(entry.shown(), Id::MIN, Id::MAX);
    // Clients expect the sizes of Redis' tree, and there is none.
    let mut fields = vec![
        ("length", number(summary.length)),
        ("radix-tree-keys", number(0)),
        ("radix-tree-nodes", number(0)),
        ("last-generated-id", summary.last.into()),
        ("max-deleted-entry-id", summary.deleted.into()),
        ("entries-added", number(summary.added_count)),
        ("recorded-first-entry-id", summary.first.into()),
    ];
    if let Some(count) = count {
        let listed = entries::replies(entry, ranks.start..ranks.start + count.min(ranks.len()));
        let groups = each_group(entry, |entry, group| describe_in_full(entry, group, count));
        fields.extend([("entries", Reply::Array(listed)), ("groups", groups)]);
    } else {
        let top = entries::top(entry.shown()).map(|top| top.id);
        fields.push(("groups", Reply::count(group::names(entry.shown()).len())));
        fields.push(("first-entry", entries::reply_for(entry, summary.first).into()));
        fields.push(("last-entry", top.and_then(|id| entries::reply_for(entry, id)).into()));
    }
    map(fields)
}

fn describe_in_full(entry: &mut Entry, group: &Group, count: usize) -> Reply {
    let pending = |entry: &mut Entry, consumer: Option<&[u8]>| {
        let ids = group.pending_ids(entry.shown(), consumer, [Id::MIN, Id::MAX], count);
        entry.take_room(ids.len(), 10 * size_of::<Reply>());
        let key = entry.shown();
        let all = Reply::count(group.pending_count(key, consumer));
        let rows = ids.into_iter().filter_map(|id| {
            let holder = group.delivery(key, id)?.holder;
            let start = [id.into()].into_iter().chain(consumer.is_none().then(|| holder.consumer.into()));
            Some(Reply::Array(start.chain([holder.delivered_ms, holder.delivery_count].map(number)).collect()))
        });
        [("pel-count", all), ("pending", Reply::Array(rows.collect()))]
    };
    let consumers = group.consumers(entry.shown()).into_iter().map(|(name, Consumer { seen_ms, active_ms })| {
        let held = pending(entry, Some(&name));
        let active = active_ms.map_or(Reply::Integer(-1), number);
        map([("name", name.into()), ("seen-time", number(seen_ms)), ("active-time", active)].into_iter().chain(held))
    });
    let consumers = ("consumers", Reply::Array(consumers.collect()));
    let [read, lag] = group.read_and_lag(entry.shown()).map(|count| count.map(number).into());
    let last_id = ("last-delivered-id", group.progress.last_id.into());
    let start = [("name", Reply::bulk(group.name)), last_id, ("entries-read", read), ("lag", lag)];
    map(start.into_iter().chain(pending(entry, None)).chain([consumers]))
}
