//! What stock clients and tools ask a Redis server about itself.

use std::sync::atomic::Ordering;

use cellmesh_crdt::Now;
use cellmesh_resp::Reply;
use cellmesh_types::{Command, glob_matches};
use itertools::Itertools;

use super::{Builtin, PUBSUB, SYNTAX, error, fields, integer, keyword, transaction, unknown_subcommand};
use crate::access::Action;
use crate::connection::{Next, Session};

/// The release of Redis whose replies the commands follow. Clients choose features by it.
pub(super) const REDIS_VERSION: &str = "7.2.4";

pub(super) fn mode(session: &Session) -> &'static str {
    if session.is_on_cluster_port() { "cluster" } else { "standalone" }
}

pub(super) fn time(session: &mut Session, _: &[&[u8]], now: Now) -> Result<Next, Reply> {
    Ok(session.service.executor.tell_time(now).into())
}

/// `MEMORY USAGE` is `KEY.SIZE`, so that it works for a key that another cell has.
pub(super) fn memory(session: &mut Session, args: &[&[u8]], now: Now) -> Result<Next, Reply> {
    let key = match (&*keyword(args[0]), &args[1..]) {
        ("usage", [key]) => Ok(key),
        ("usage", [key, word, count]) if keyword(word) == "samples" => integer(count).map(|_| key),
        ("usage", _) => Err(SYNTAX),
        _ => Err(unknown_subcommand("MEMORY", args[0])),
    };
    let args = [b"key.size", *key.map_err(|reply| transaction::refuse(session, reply))?];
    let size = Command::find(args[0]).expect("KEY.SIZE is a data command");
    Ok(match session.transaction {
        Some(_) => transaction::queue_command(session, size, &args).into(),
        None => session.run_data(size, &args, now),
    })
}

/// Each entry may take some kilobytes.
const SLOW_LOG_LENGTH_MAX: i64 = 10_000;

pub(super) fn config(session: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let (config, slow_log) = (&session.service.config, &session.service.stats.slow_log);
    let settings = [
        ("appendfsync", "always".into()),
        ("appendonly", "yes".into()),
        ("databases", "1".into()),
        ("maxclients", config.connections_max.to_string()),
        ("maxmemory-policy", "noeviction".into()),
        ("notify-keyspace-events", "AKE".into()),
        ("proto-max-bulk-len", config.request.arg_bytes_max.to_string()),
        ("save", String::new()),
        ("slowlog-log-slower-than", slow_log.threshold_micros.load(Ordering::Relaxed).to_string()),
        ("slowlog-max-len", slow_log.length_max().to_string()),
        ("timeout", "0".into()),
    ];
    match (&*keyword(args[0]), &args[1..]) {
        ("get", patterns @ [_, ..]) => {
            let is_wanted =
                |name: &str| patterns.iter().any(|pattern| glob_matches(keyword(pattern).as_bytes(), name.as_bytes()));
            let found = settings.into_iter().filter(|(name, _)| is_wanted(name));
            Ok(Reply::Map(found.map(|(name, value)| (Reply::bulk(name), Reply::bulk(value))).collect()).into())
        }
        // They are always on, and cost nothing until someone subscribes.
        ("set", [name, _]) if keyword(name) == "notify-keyspace-events" => Ok(Reply::OK.into()),
        ("set", [name, micros]) if keyword(name) == "slowlog-log-slower-than" => {
            slow_log.threshold_micros.store(integer(micros)?.max(-1), Ordering::Relaxed);
            Ok(Reply::OK.into())
        }
        ("set", [name, length]) if keyword(name) == "slowlog-max-len" => {
            let length = Some(integer(length)?).filter(|length| (0..=SLOW_LOG_LENGTH_MAX).contains(length));
            let complaint = || Reply::error(format!("ERR slowlog-max-len must be from 0 to {SLOW_LOG_LENGTH_MAX}"));
            slow_log.set_length_max(length.ok_or_else(complaint)? as usize);
            Ok(Reply::OK.into())
        }
        ("resetstat", []) => {
            session.service.stats.reset();
            session.service.errors.reset();
            Ok(Reply::OK.into())
        }
        ("set", [_, _, ..]) => Err(error("ERR settings cannot be changed over a connection")),
        _ => Err(unknown_subcommand("CONFIG", args[0])),
    }
}

/// Several times the number of commands. An entry takes up to a thousand times the bytes of its name.
const DESCRIBED_MAX: usize = 1024;

pub(super) fn command(_: &mut Session, args: &[&[u8]], _: Now) -> Result<Next, Reply> {
    let names = || Command::all().map(|command| command.name).chain(Builtin::all().map(|builtin| builtin.name));
    let subcommand = args.first().map_or_else(|| "info".into(), |arg| keyword(arg));
    let reply = match (&*subcommand, args.get(1..).unwrap_or_default()) {
        ("info", []) => Reply::Array(names().map(|name| describe(name.as_bytes()).into()).collect()),
        ("info", wanted) if wanted.len() > DESCRIBED_MAX => {
            return Err(Reply::error(format!("ERR COMMAND INFO takes at most {DESCRIBED_MAX} names")));
        }
        ("info", wanted) => Reply::Array(wanted.iter().map(|name| describe(name).into()).collect()),
        ("count", []) => Reply::count(names().count()),
        ("list", []) => Reply::Array(names().map(Reply::bulk).collect()),
        ("docs", _) => Reply::Map(Vec::new()),
        ("getkeys", call @ [name, ..]) if let Some(keys @ [_, ..]) = Builtin::find(name).map(|it| it.keys(call)) => {
            Reply::Array(keys.iter().map(Reply::bulk).collect())
        }
        ("getkeys", call @ [_, ..]) => {
            let mut request = call.into();
            super::fuse_words(&mut request);
            let call = super::without_token(&request);
            let command = call.first().and_then(|name| Command::find(name));
            let command = command.ok_or(error("ERR The command has no key arguments"))?;
            Reply::Array(command.key_positions(call).map(|index| Reply::bulk(call[index])).collect())
        }
        _ => return Err(unknown_subcommand("COMMAND", subcommand.as_bytes())),
    };
    Ok(reply.into())
}

/// The subcommands of `MESH` that name a key, each with its arity and the key's place.
const MESH_KEYS: [(&str, i32, i64); 6] =
    [("sent", -3, 2), ("once", -4, 4), ("final", -4, 3), ("locate", 3, 2), ("keyinfo", 3, 2), ("conflicts", -2, 2)];

/// One entry of `COMMAND INFO`.
fn describe(name: &[u8]) -> Option<Reply> {
    if let Some(command) = Command::find(name) {
        let (keys, counted) = (key_layout(command), command.key_count_position());
        let keyword = command.keyword_before_keys();
        let flags = [if command.is_write { "write" } else { "readonly" }].into_iter();
        let flags = flags.chain(command.may_block().then_some("blocking"));
        let flags = flags.chain((counted.is_some() || keyword.is_some()).then_some("movablekeys"));
        let specs = key_specs(keys, (counted, keyword), command.is_write);
        return Some(entry(command.name, command.arity, flags, keys, Action::of(command), [specs, Vec::new()]));
    }
    let builtin = Builtin::find(name)?;
    let subcommand = |&(name, arity, at): &(&str, i32, i64)| {
        let keys = [at, if name == "sent" { -1 } else { at }, 1];
        let (action, lists) = (
            builtin.action(name.as_bytes()),
            [key_specs(keys, (None, None), matches!(name, "once" | "final")), Vec::new()],
        );
        entry(&format!("mesh|{name}"), arity, ["stale"], keys, action, lists)
    };
    let subcommands = MESH_KEYS.iter().filter(|_| builtin.name == "mesh").map(subcommand).collect();
    let keys = if builtin.name == "watch" { [1, -1, 1] } else { [0; 3] };
    let specs = key_specs(keys, (builtin.runs_script().then_some(2), None), matches!(builtin.name, "eval" | "evalsha"));
    let flags = ["stale"].into_iter().chain(builtin.runs_script().then_some("movablekeys"));
    // Without it, a cluster client looks for a key in the command.
    let flags = flags.chain((builtin.categories == PUBSUB).then_some("pubsub"));
    Some(entry(builtin.name, builtin.arity, flags, keys, builtin.action(b""), [specs, subcommands]))
}

/// Its name, arity, flags, first key, last key, key step, categories, tips, key specs and subcommands.
fn entry(
    name: &str,
    arity: i32,
    flags: impl IntoIterator<Item = &'static str>,
    keys: [i64; 3],
    action: Action,
    [specs, subcommands]: [Vec<Reply>; 2],
) -> Reply {
    let categories = action.categories.iter().dedup().map(|category| Reply::Status(format!("@{category}").into()));
    let mut entry =
        vec![Reply::bulk(name), i64::from(arity).into(), Reply::Set(flags.into_iter().map(Reply::status).collect())];
    entry.extend(keys.map(Reply::Integer));
    entry.extend([categories.collect(), Vec::new()].map(Reply::Set));
    entry.extend([specs, subcommands].map(Reply::Array));
    Reply::Array(entry)
}

/// One for the keys in fixed places, and one for those that follow their number or a keyword.
fn key_specs(
    [first, last, step]: [i64; 3],
    (counted, keyword): (Option<usize>, Option<&str>),
    is_write: bool,
) -> Vec<Reply> {
    let search = |kind: &str, spec| fields([("type", Reply::bulk(kind)), ("spec", spec)]);
    let at = |index: i64| search("index", fields([("index", index.into())]));
    let spec = |start: Reply, kind, names: [&str; 3], values: [i64; 3]| {
        let found = Reply::Map(names.map(Reply::bulk).into_iter().zip(values.map(Reply::Integer)).collect());
        fields([
            ("flags", Reply::Set(vec![Reply::status(if is_write { "RW" } else { "RO" })])),
            ("begin_search", start),
            ("find_keys", search(kind, found)),
        ])
    };
    let reach = if last < 0 { last } else { last - first };
    let fixed = (first > 0).then(|| spec(at(first), "range", ["lastkey", "keystep", "limit"], [reach, step, 0]));
    let counted =
        counted.map(|index| spec(at(index as i64), "keynum", ["keynumidx", "firstkey", "keystep"], [0, 1, 1]));
    let named =
        keyword.map(|word| search("keyword", fields([("keyword", Reply::bulk(word)), ("startfrom", 1.into())])));
    let named = named.map(|start| spec(start, "range", ["lastkey", "keystep", "limit"], [-1, 1, 2]));
    fixed.into_iter().chain(counted).chain(named).collect()
}

/// The first key, the last key and the step, read off where the keys of a long call would be.
fn key_layout(command: &Command) -> [i64; 3] {
    const ARG_COUNT: usize = 13;
    let positions = command.key_positions(&[&b""[..]; ARG_COUNT]).map(|index| index as i64).collect_vec();
    match positions[..] {
        [] => [0; 3],
        [only] => [only, only, 1],
        [first, last] => [first, last, 1],
        [first, second, .., last] => [first, last + (second - first) - 1 - ARG_COUNT as i64, second - first],
    }
}
