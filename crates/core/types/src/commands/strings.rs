//! Strings.

use cellmesh_crdt::Blob;
use cellmesh_crdt::Key as _;
use cellmesh_resp::Reply;

use super::lifetimes::{self, Life};
use super::{bounded, counters};
use crate::arguments::{self, Args, integer, keyword, value_of};
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, STRING_UNIT};
use crate::value;

pub(super) const COMMANDS: &[Command] = &[
    Command::read("get", 2, |entry, _| Ok(get(entry)?.into())),
    Command::read("strlen", 2, |entry, _| Ok(Reply::count(get(entry)?.unwrap_or_default().len()))),
    Command::read("getrange", 4, get_range),
    Command::read("substr", 4, get_range),
    Command::read_many("mget", -2, KeyLayout::AllBut(0), get_many),
    Command::write("set", -3, set),
    Command::write("setnx", 3, set_if_absent),
    Command::write("setex", 4, |entry, args| set_for(entry, args, b"ex", "setex")),
    Command::write("psetex", 4, |entry, args| set_for(entry, args, b"px", "psetex")),
    Command::write("getset", 3, |entry, args| set(entry, &[args[0], b"get"])),
    Command::write("getdel", 2, get_and_delete),
    Command::write("delifeq", 3, delete_if_equal),
    Command::write("getex", -2, get_and_expire),
    Command::write("append", 3, append),
    Command::write("setrange", 4, set_range),
    Command::write_many("mset", -3, KeyLayout::Every(2), set_many),
    Command::write_many("msetnx", -3, KeyLayout::Every(2), set_many_if_absent),
    Command::write_many("msetex", -4, KeyLayout::CountedPairs, set_many_with_life),
    Command::write("incr", 2, |entry, _| counters::add_to_string(entry, 1)),
    Command::write("decr", 2, |entry, _| counters::add_to_string(entry, -1)),
    Command::write("incrby", 3, |entry, args| counters::add_to_string(entry, integer(args[0])?)),
    Command::write("decrby", 3, counters::subtract_from_string),
    Command::write("increx", -2, bounded::increment),
    Command::write("incrbyfloat", 3, counters::add_float_to_string),
];

/// A string may grow as long as one argument may be.
const STRING_BYTES_MAX: usize = 128 << 20;

const TOO_LONG: Failure = Failure::new("ERR string exceeds maximum allowed size (proto-max-bulk-len)");

fn get(entry: &mut Entry) -> Outcome<Option<Blob>> {
    entry.expect(Kind::String)?;
    Ok(counters::text(entry, STRING_UNIT))
}

fn replace(entry: &mut Entry, text: &[u8], life: Life) {
    // That is a removal, which ends no seal.
    if entry.is_veiled() && matches!(life, Life::Until(deadline) if deadline.at_ms <= entry.clock_ms()) {
        entry.delete();
        return;
    }
    // The key is to last, so concurrent increments under its deadline must last too.
    if life == Life::Endless && entry.deadline_ms().is_some() {
        entry.set_deadline(None);
    }
    let origin = matches!(life, Life::Until(_)).then(|| entry.origin());
    entry.make_way_for(Kind::String, life == Life::Kept);
    value::assign(entry, STRING_UNIT, text.into());
    if let Life::Until(deadline) = life {
        deadline.give_to(entry, origin);
    }
}

#[derive(PartialEq)]
enum Condition<'a> {
    Absent,
    Present,
    Equal(&'a [u8]),
}

fn set(entry: &mut Entry, args: Args) -> Outcome {
    let (mut condition, mut life, mut returns_old) = (None, None, false);
    let mut options = args[1..].iter();
    while let Some(option) = options.next() {
        let option = keyword(option);
        match (&*option, &condition) {
            (b"nx", None | Some(Condition::Absent)) => condition = Some(Condition::Absent),
            (b"xx", None | Some(Condition::Present)) => condition = Some(Condition::Present),
            (b"ifeq", None) => condition = Some(Condition::Equal(value_of(&mut options)?)),
            (b"get", _) => returns_old = true,
            _ => lifetimes::read_option(option, b"keepttl", &mut options, &mut life)?,
        }
    }
    let life = life.map_or(Ok(Life::Endless), |(option, time)| Life::parse(entry, &option, time, "set"))?;
    let old = if returns_old { get(entry)? } else { None };
    let is_allowed = match condition {
        None => true,
        Some(Condition::Absent) => !entry.exists(),
        Some(Condition::Present) => entry.exists(),
        Some(Condition::Equal(expected)) => get(entry)?.as_deref() == Some(expected),
    };
    if is_allowed {
        replace(entry, args[0], life);
    }
    Ok(if is_allowed && !returns_old { Reply::OK } else { old.into() })
}

fn set_if_absent(entry: &mut Entry, args: Args) -> Outcome {
    Ok((set(entry, &[args[0], b"nx"])? == Reply::OK).into())
}

fn set_for(entry: &mut Entry, args: Args, option: &[u8], command: &str) -> Outcome {
    let life = Life::parse(entry, option, args[0], command)?;
    replace(entry, args[1], life);
    Ok(Reply::OK)
}

fn get_and_delete(entry: &mut Entry, _: Args) -> Outcome {
    let old = get(entry)?;
    crate::parked::delete_shown(entry);
    Ok(old.into())
}

fn delete_if_equal(entry: &mut Entry, args: Args) -> Outcome {
    Ok((get(entry)?.as_deref() == Some(args[0]) && entry.delete()).into())
}

fn get_and_expire(entry: &mut Entry, args: Args) -> Outcome {
    let (mut life, mut options) = (None, args.iter());
    while let Some(option) = options.next() {
        lifetimes::read_option(keyword(option), b"persist", &mut options, &mut life)?;
    }
    let life = life.map_or(Ok(Life::Kept), |(option, time)| Life::parse(entry, &option, time, "getex"))?;
    let Some(text) = get(entry)? else { return Ok(Reply::Null) };
    life.check(entry)?;
    life.give_to(entry);
    Ok(text.into())
}

fn get_range(entry: &mut Entry, args: Args) -> Outcome {
    let (first, last) = (integer(args[0])?, integer(args[1])?);
    let text = get(entry)?.unwrap_or_default();
    let length = text.len() as i64;
    let offset = |index: i64| if index < 0 { (index + length).max(0) } else { index };
    let (start, end) = (offset(first), offset(last).min(length - 1) + 1);
    let is_empty = start >= end || (first < 0 && first > last);
    Ok(if is_empty { Blob::default() } else { text.slice(start as usize..end as usize) }.into())
}

fn append(entry: &mut Entry, args: Args) -> Outcome {
    let old = get(entry)?.unwrap_or_default();
    let length = Some(old.len() + args[0].len()).filter(|length| *length <= STRING_BYTES_MAX).ok_or(TOO_LONG)?;
    value::assign(entry, STRING_UNIT, Blob::fused(&old, args[0]));
    Ok(Reply::count(length))
}

fn set_range(entry: &mut Entry, args: Args) -> Outcome {
    let start = usize::try_from(integer(args[0])?).map_err(|_| Failure::new("ERR offset is out of range"))?;
    let (old, patch) = (get(entry)?.unwrap_or_default(), args[1]);
    if patch.is_empty() {
        return Ok(Reply::count(old.len()));
    }
    let end = Some(start + patch.len()).filter(|end| *end <= STRING_BYTES_MAX).ok_or(TOO_LONG)?;
    // A few bytes of request can ask for any amount of padding, which is copied twice before the key has it.
    entry.take_room(3, start.saturating_sub(old.len()));
    let mut text = old.to_vec();
    text.resize(end.max(old.len()), 0);
    text[start..end].copy_from_slice(patch);
    value::assign(entry, STRING_UNIT, Blob::new(&text));
    Ok(Reply::count(text.len()))
}

fn get_many(keys: &mut Keys, names: Args) -> Outcome {
    keys.gather(names, |entry| get(entry).unwrap_or(None).into())
}

fn set_many(keys: &mut Keys, args: Args) -> Outcome {
    for [name, text] in arguments::pairs(args).ok_or_else(|| Failure::wrong_arity("mset"))? {
        keys.with(name, |entry| replace(entry, text, Life::Endless));
    }
    Ok(Reply::OK)
}

fn set_many_with_life(keys: &mut Keys, args: Args) -> Outcome {
    let count = arguments::count(args[0], 1, Failure::new("ERR invalid numkeys value or out of range"))?;
    let (pairs, options) = args[1..].split_at_checked(2 * count).ok_or(Failure::SYNTAX)?;
    let (mut must_exist, mut life, mut options) = (None, None, options.iter());
    while let Some(option) = options.next() {
        match (&*keyword(option), must_exist) {
            (b"nx", None | Some(false)) => must_exist = Some(false),
            (b"xx", None | Some(true)) => must_exist = Some(true),
            _ => lifetimes::read_option(keyword(option), b"keepttl", &mut options, &mut life)?,
        }
    }
    let life = life.map(|(option, time)| keys.with(pairs[0], |entry| Life::parse(entry, &option, time, "msetex")));
    let life = life.unwrap_or(Ok(Life::Endless))?;
    let pairs = pairs.as_chunks().0;
    let is_allowed = must_exist.is_none_or(|must| pairs.iter().all(|[name, _]| keys.with(name, Entry::exists) == must));
    for [name, text] in pairs.iter().filter(|_| is_allowed) {
        keys.with(name, |entry| replace(entry, text, life));
    }
    Ok(is_allowed.into())
}

fn set_many_if_absent(keys: &mut Keys, args: Args) -> Outcome {
    let pairs = arguments::pairs(args).ok_or_else(|| Failure::wrong_arity("msetnx"))?;
    let are_absent = pairs.iter().all(|[name, _]| !keys.with(name, Entry::exists));
    if are_absent {
        set_many(keys, args)?;
    }
    Ok(are_absent.into())
}
