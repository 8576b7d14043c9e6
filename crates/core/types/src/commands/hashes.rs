//! Hashes.

use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;

use super::{counters, members, sampling, scans};
use crate::arguments::{self, Args};
use crate::command::Command;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::value;

pub(super) const COMMANDS: &[Command] = &[
    Command::read("hget", 3, |entry, args| Ok(get(entry, args[0])?.into())),
    Command::read("hexists", 3, |entry, args| Ok(get(entry, args[0])?.is_some().into())),
    Command::read("hstrlen", 3, |entry, args| Ok(Reply::count(get(entry, args[0])?.unwrap_or_default().len()))),
    Command::read("hmget", -3, get_many),
    Command::read("hgetall", 2, |entry, _| Ok(Reply::Map(all(entry)?.collect()))),
    Command::read("hkeys", 2, |entry, _| Ok(Reply::Array(all(entry)?.map(|(field, _)| field).collect()))),
    Command::read("hvals", 2, |entry, _| Ok(Reply::Array(all(entry)?.map(|(_, text)| text).collect()))),
    Command::read("hlen", 2, |entry, _| members::count(entry, Kind::Hash)),
    Command::write("hset", -4, |entry, args| set(entry, args, "hset")),
    Command::write("hmset", -4, |entry, args| set(entry, args, "hmset").map(|_| Reply::OK)),
    Command::write("hsetnx", 4, set_if_absent),
    Command::write("hdel", -3, |entry, args| members::remove(entry, Kind::Hash, args)),
    Command::write("hgetdel", -5, get_and_delete),
    Command::write("hincrby", 4, counters::add_to_field),
    Command::write("hincrbyfloat", 4, counters::add_float_to_field),
    Command::read("hrandfield", -2, |entry, args| {
        sampling::random_members(entry, args, Kind::Hash, Some("withvalues"))
    }),
    Command::read("hscan", -3, |entry, args| scans::scan(entry, args, Kind::Hash)),
];

fn get(entry: &mut Entry, field: &[u8]) -> Outcome<Option<Blob>> {
    entry.expect(Kind::Hash)?;
    Ok(entry.read(&Kind::Hash.unit_name(field), value::text))
}

fn get_many(entry: &mut Entry, fields: Args) -> Outcome {
    fields.iter().map(|field| get(entry, field).map(Reply::from)).collect::<Outcome<_>>().map(Reply::Array)
}

fn get_and_delete(entry: &mut Entry, args: Args) -> Outcome {
    if !args[0].eq_ignore_ascii_case(b"fields") {
        return Err(Failure::SYNTAX);
    }
    if usize::try_from(arguments::integer(args[1])?) != Ok(args.len() - 2) {
        return Err(Failure::new("ERR numfields should be greater than 0 and match the provided number of fields"));
    }
    let take = |field: &&[u8]| get(entry, field).inspect(|_| _ = entry.remove_unit(&Kind::Hash.unit_name(field)));
    args[2..].iter().map(take).map(|text| text.map(Reply::from)).collect::<Outcome<_>>().map(Reply::Array)
}

fn all(entry: &mut Entry) -> Outcome<impl Iterator<Item = (Reply, Reply)>> {
    entry.expect(Kind::Hash)?;
    Ok(entry.members(Kind::Hash, value::text).into_iter().map(|(field, text)| (field.into(), text.into())))
}

fn set(entry: &mut Entry, args: Args, command: &str) -> Outcome {
    let pairs = arguments::pairs(args).ok_or_else(|| Failure::wrong_arity(command))?;
    entry.expect(Kind::Hash)?;
    let mut added = 0;
    for [field, text] in pairs {
        let unit_name = Kind::Hash.unit_name(field);
        added += i64::from(!entry.has_unit(&unit_name));
        value::assign(entry, &unit_name, Blob::new(text));
    }
    Ok(added.into())
}

fn set_if_absent(entry: &mut Entry, args: Args) -> Outcome {
    if get(entry, args[0])?.is_some() { Ok(false.into()) } else { set(entry, args, "hsetnx") }
}
