//! Commands for a key of any type.

use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::contents::Contents;
use super::portable;
use crate::arguments::{Args, integer, keyword, value_of};
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::inspect::size_of_key;
use crate::kind::Kind;
use crate::{edge, expiry, parked};

/// How much of a key's name an error repeats.
const NAME_BYTES_SHOWN: usize = 128;

pub(super) const COMMANDS: &[Command] = &[
    Command::read("type", 2, |entry, _| Ok(Reply::status(entry.kind().map_or("none", Kind::name)))),
    Command::read_many("key.read", -3, KeyLayout::First, read_any),
    Command::read("key.size", 2, |entry, _| Ok(entry.kind().map(|_| Reply::count(size_of_key(entry.shown()))).into())),
    Command::read_many("exists", -2, KeyLayout::AllBut(0), count_existing),
    Command::read_many("touch", -2, KeyLayout::AllBut(0), count_existing),
    Command::write_many("del", -2, KeyLayout::AllBut(0), delete),
    Command::write_many("unlink", -2, KeyLayout::AllBut(0), delete),
    Command::write_many("copy", -3, KeyLayout::Two, copy),
    Command::write_many("rename", 3, KeyLayout::Two, |keys, args| rename(keys, args, true).map(|_| Reply::OK)),
    Command::write_many("renamenx", 3, KeyLayout::Two, |keys, args| rename(keys, args, false).map(Reply::from)),
];

/// A key's type, its deadline and its value or a page of its members, all as of one moment.
fn read_any(keys: &mut Keys, args: Args) -> Outcome {
    let has_ends = args.len() % 2 == 1 && *keyword(args[args.len() - 1]) == *b"withends";
    let args = &args[..args.len() - usize::from(has_ends)];
    let Some(kind) = keys.with(args[0], Entry::kind) else { return Ok(Reply::Null) };
    let mut run = |name: &str, args| Command::find(name.as_bytes()).expect("it is in the table").run_within(keys, args);
    let deadline = run("pexpiretime", &args[..1])?;
    let mut listed = Vec::new();
    let contents = match kind {
        Kind::String => run("get", &args[..1]),
        Kind::Document => run("json.get", &args[..1]),
        Kind::Stock => run("stock.shares", &args[..1]),
        Kind::Hash => run("hscan", args),
        Kind::Ranked => run("zscan", args),
        Kind::Set => run("sscan", args),
        Kind::Graph => run("edge.scan", args),
        Kind::List | Kind::Stream => {
            let contents;
            (contents, listed) = keys.with(args[0], |entry| portable::page(entry, kind, &args[1..]))?;
            Ok(contents)
        }
    }?;
    let ends = if has_ends { keys.with(args[0], |entry| ends_of(entry, kind, &contents, listed)) } else { Vec::new() };
    Ok(Reply::Array([Reply::status(kind.name()), deadline, contents].into_iter().chain(ends).collect()))
}

/// The last end of the value, or of each member on the page. Then, if any, the indexes of those that end in parts.
/// A list's or a stream's page comes with the names of its units.
fn ends_of(entry: &mut Entry, kind: Kind, contents: &Reply, listed: Vec<Blob>) -> Vec<Reply> {
    let page = contents.as_list().and_then(|page| page.get(1)?.as_list()).unwrap_or_default();
    let words = page.iter().map(|word| word.as_bytes().unwrap_or_default());
    let ends = match kind {
        Kind::String | Kind::Document | Kind::Stock => expiry::ends_of_values(entry, [[kind.tag()]].into_iter()),
        Kind::List | Kind::Stream => expiry::ends_of_values(entry, listed.into_iter()),
        Kind::Set => expiry::ends_of_values(entry, words.map(|member| kind.unit_name(member))),
        Kind::Hash | Kind::Ranked => {
            expiry::ends_of_values(entry, words.step_by(2).map(|member| kind.unit_name(member)))
        }
        Kind::Graph => expiry::ends_of_values(entry, words.tuples().map(|(from, to, _, _)| edge::unit_name(from, to))),
    };
    let last_ms = ends.iter().map(|end| Reply::Integer(end.last_ms.map_or(-1, u64::cast_signed))).collect();
    let in_parts = ends.iter().positions(|end| end.is_in_parts).map(Reply::count).collect_vec();
    [last_ms].into_iter().chain((!in_parts.is_empty()).then_some(in_parts)).map(Reply::Array).collect()
}

fn count_existing(keys: &mut Keys, names: Args) -> Outcome {
    Ok(Reply::count(names.iter().filter(|name| keys.with(name, Entry::exists)).count()))
}

fn delete(keys: &mut Keys, names: Args) -> Outcome {
    Ok(Reply::count(names.iter().filter(|name| keys.with(name, parked::delete_shown)).count()))
}

fn copy(keys: &mut Keys, args: Args) -> Outcome {
    let (mut replaces, mut options) = (false, args[2..].iter());
    while let Some(option) = options.next() {
        match &*keyword(option) {
            b"replace" => replaces = true,
            b"db" if integer(value_of(&mut options)?)? == 0 => {}
            b"db" => return Err(Failure::new("ERR DB index is out of range")),
            _ => return Err(Failure::SYNTAX),
        }
    }
    if args[0] == args[1] {
        return Err(Failure::new("ERR source and destination objects are the same"));
    }
    let contents = keys.with(args[0], Contents::read);
    contents.map_or(Ok(false), |contents| copy_to(keys, args, contents, replaces)).map(Reply::from)
}

fn rename(keys: &mut Keys, args: Args, replaces: bool) -> Outcome<bool> {
    let contents = keys.with(args[0], Contents::read).ok_or(Failure::new("ERR no such key"))?;
    let has_moved = args[0] != args[1] && copy_to(keys, args, contents, replaces)?;
    Ok(has_moved && keys.with(args[0], Entry::delete))
}

/// Writes the contents of the first key to the second, unless that exists and may not be replaced.
fn copy_to(keys: &mut Keys, names: Args, contents: Contents, replaces: bool) -> Outcome<bool> {
    keys.with(names[1], |entry| {
        if contents.has_value_in_parts() && (replaces || !entry.exists()) {
            let name = names[0][..names[0].len().min(NAME_BYTES_SHOWN)].escape_ascii();
            return Err(format!(
                "ERR a part of a value in '{name}' expires before the rest, and a copy would keep it; \
                 give the key one deadline with EXPIRE or PERSIST first, or wait until its TTL has passed"
            )
            .into());
        }
        Ok(contents.write(entry, replaces))
    })
}

/// Stores the result of a command such as `SUNIONSTORE`, and replies with its size.
pub(super) fn store(keys: &mut Keys, destination: &[u8], kind: Kind, members: Vec<(Blob, Blob)>) -> Reply {
    let size = Reply::count(members.len());
    keys.with(destination, |entry| Contents::endless(kind, members).write(entry, true));
    size
}
