//! Commands for a key of any type.

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use cellmesh_resp::Reply;
use itertools::Itertools;

use crate::arguments::{Args, integer, keyword, value_of};
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::value::{self, ASSIGNMENT};
use crate::{edge, expiry};

pub(super) const COMMANDS: &[Command] = &[
    Command::read("type", 2, |entry, _| Ok(Reply::status(entry.kind().map_or("none", Kind::name)))),
    Command::read_many("key.read", -3, KeyLayout::First, read_any),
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
    let contents = match kind {
        Kind::String => run("get", &args[..1]),
        Kind::Document => run("json.get", &args[..1]),
        Kind::Stock => run("stock.shares", &args[..1]),
        Kind::Hash => run("hscan", args),
        Kind::Ranked => run("zscan", args),
        Kind::Set => run("sscan", args),
        Kind::Graph => run("edge.scan", args),
    }?;
    let ends = has_ends.then(|| keys.with(args[0], |entry| ends_of(entry, kind, &contents)));
    Ok(Reply::Array([Reply::status(kind.name()), deadline, contents].into_iter().chain(ends).collect()))
}

/// The last end of the value, or of each member on the page.
fn ends_of(entry: &mut Entry, kind: Kind, contents: &Reply) -> Reply {
    let page = contents.as_list().and_then(|page| page.get(1)?.as_list()).unwrap_or_default();
    let words = page.iter().map(|word| word.as_bytes().unwrap_or_default());
    let ends_ms = match kind {
        Kind::String | Kind::Document | Kind::Stock => expiry::last_ends_ms(entry, [[kind.tag()]].into_iter()),
        Kind::Set => expiry::last_ends_ms(entry, words.map(|member| kind.unit_name(member))),
        Kind::Hash | Kind::Ranked => expiry::last_ends_ms(entry, words.step_by(2).map(|member| kind.unit_name(member))),
        Kind::Graph => expiry::last_ends_ms(entry, words.tuples().map(|(from, to, _, _)| edge::unit_name(from, to))),
    };
    Reply::Array(ends_ms.into_iter().map(|end_ms| Reply::Integer(end_ms.map_or(-1, |end_ms| end_ms as i64))).collect())
}

fn count_existing(keys: &mut Keys, names: Args) -> Outcome {
    Ok(Reply::count(names.iter().filter(|name| keys.with(name, Entry::exists)).count()))
}

fn delete(keys: &mut Keys, names: Args) -> Outcome {
    Ok(Reply::count(names.iter().filter(|name| keys.with(name, Entry::delete)).count()))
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
    Ok(contents.is_some_and(|contents| keys.with(args[1], |entry| contents.write(entry, replaces))).into())
}

fn rename(keys: &mut Keys, args: Args, replaces: bool) -> Outcome<bool> {
    let contents = keys.with(args[0], Contents::read).ok_or(Failure::new("ERR no such key"))?;
    let has_moved = args[0] != args[1] && keys.with(args[1], |entry| contents.write(entry, replaces));
    Ok(has_moved && keys.with(args[0], Entry::delete))
}

/// What a key shows, as assignments with no history.
pub(super) struct Contents {
    pub kind: Kind,
    /// Each member with its payload.
    pub members: Vec<(Blob, Blob)>,
    pub deadline_ms: Option<u64>,
}

impl Contents {
    pub fn read(entry: &mut Entry) -> Option<Self> {
        let kind = entry.kind()?;
        let payload = |unit: &Unit, closings: &[Closing]| match kind {
            Kind::String | Kind::Hash => value::text(unit, closings),
            Kind::Document => crate::json::text_of(unit, closings),
            Kind::Ranked => value::score(unit, closings).map(value::encode_score),
            Kind::Set | Kind::Graph | Kind::Stock => value::assigned(unit).cloned(),
        };
        let members = entry.members(kind, payload);
        // One write gives all its members one end, and the key's first would cut short those that outlive it.
        let ends_ms = expiry::last_ends_ms(entry, members.iter().map(|(member, _)| kind.unit_name(member)));
        let last_ms = ends_ms.into_iter().max_by_key(|end_ms| end_ms.unwrap_or(u64::MAX));
        Some(Self { kind, members, deadline_ms: last_ms.unwrap_or_else(|| entry.deadline_ms()) })
    }

    /// Makes the key hold just this, unless it exists and may not be replaced.
    pub fn write(self, entry: &mut Entry, replaces: bool) -> bool {
        if !replaces && entry.exists() {
            return false;
        }
        entry.delete();
        let deadline_ms = self.deadline_ms;
        self.put_members(entry);
        if deadline_ms.is_some() {
            entry.set_deadline(deadline_ms);
        }
        true
    }

    /// Adds the members that the collection lacks, under the deadline that it has.
    pub fn add_absent(mut self, entry: &mut Entry) {
        self.members.retain(|(member, _)| !entry.has_unit(&self.kind.unit_name(member)));
        self.put_members(entry);
    }

    fn put_members(self, entry: &mut Entry) {
        let time_ms = if self.kind == Kind::Set { 0 } else { entry.hybrid_time_ms() };
        for (member, payload) in self.members {
            match self.kind {
                Kind::Document => crate::json::replace(entry, &payload),
                _ => entry.put(&self.kind.unit_name(&member), ASSIGNMENT, time_ms, payload),
            }
        }
    }
}

/// Stores the result of a command such as `SUNIONSTORE`, and replies with its size.
pub(super) fn store(keys: &mut Keys, destination: &[u8], kind: Kind, members: Vec<(Blob, Blob)>) -> Reply {
    let size = Reply::count(members.len());
    keys.with(destination, |entry| Contents { kind, members, deadline_ms: None }.write(entry, true));
    size
}
