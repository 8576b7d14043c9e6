//! Sets.

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::Reply;
use itertools::{EitherOrBoth, Itertools};

use super::{keys, members, sampling, scans};
use crate::arguments::{self, Args, keyword, value_of};
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index;
use crate::kind::Kind;
use crate::value::ASSIGNMENT;

const ALL: KeyLayout = KeyLayout::AllBut(0);

pub(super) const COMMANDS: &[Command] = &[
    Command::read("sismember", 3, |entry, args| Ok(contains(entry, args[0])?.into())),
    Command::read("smismember", -3, contains_each),
    Command::read("smembers", 2, list),
    Command::read("scard", 2, |entry, _| members::count(entry, Kind::Set)),
    Command::write("sadd", -3, add),
    Command::write("srem", -3, |entry, args| members::remove(entry, Kind::Set, args)),
    Command::write_many("smove", 4, KeyLayout::Two, move_member),
    Command::read_many("sunion", -2, ALL, |keys, names| union(keys, names).map(reply)),
    Command::read_many("sinter", -2, ALL, |keys, names| intersection(keys, names).map(reply)),
    Command::read_many("sdiff", -2, ALL, |keys, names| difference(keys, names).map(reply)),
    Command::read_many("sintercard", -3, KeyLayout::Counted, count_intersection),
    Command::write_many("sunionstore", -3, ALL, |keys, names| store(keys, names, union)),
    Command::write_many("sinterstore", -3, ALL, |keys, names| store(keys, names, intersection)),
    Command::write_many("sdiffstore", -3, ALL, |keys, names| store(keys, names, difference)),
    Command::read("srandmember", -2, |entry, args| sampling::random_members(entry, args, Kind::Set, None)),
    Command::write("spop", -2, sampling::pop),
    Command::read("sscan", -3, |entry, args| scans::scan(entry, args, Kind::Set)),
];

fn contains(entry: &mut Entry, member: &[u8]) -> Outcome<bool> {
    entry.expect(Kind::Set)?;
    Ok(entry.has_unit(&Kind::Set.unit_name(member)))
}

fn contains_each(entry: &mut Entry, members: Args) -> Outcome {
    members.iter().map(|member| contains(entry, member).map(Reply::from)).collect::<Outcome<_>>().map(Reply::Array)
}

fn list(entry: &mut Entry, _: Args) -> Outcome {
    entry.expect(Kind::Set)?;
    Ok(reply(members::all(entry, Kind::Set)))
}

/// A member that is there already is written again, so that it outlives a concurrent removal.
fn add(entry: &mut Entry, members: Args) -> Outcome {
    entry.expect(Kind::Set)?;
    let mut added = 0;
    for member in members {
        let unit_name = Kind::Set.unit_name(member);
        added += i64::from(!entry.has_unit(&unit_name));
        entry.put(&unit_name, ASSIGNMENT, 0, Blob::default());
    }
    Ok(added.into())
}

fn move_member(keys: &mut Keys, args: Args) -> Outcome {
    let (source, destination, member) = (args[0], args[1], &args[2..]);
    if !keys.with(source, Entry::exists) {
        return Ok(false.into());
    }
    expect_sets(keys, &args[..2])?;
    let is_there = keys.with(source, |entry| contains(entry, member[0]))?;
    if is_there && source != destination {
        keys.with(source, |entry| members::remove(entry, Kind::Set, member))?;
        keys.with(destination, |entry| add(entry, member))?;
    }
    Ok(is_there.into())
}

fn expect_sets(keys: &mut Keys, names: Args) -> Outcome<()> {
    names.iter().try_for_each(|name| keys.with(name, |entry| entry.expect(Kind::Set)))
}

fn union(keys: &mut Keys, names: Args) -> Outcome<Vec<Blob>> {
    expect_sets(keys, names)?;
    let sets = names.iter().map(|name| keys.with(name, |entry| members::all(entry, Kind::Set)));
    let union = |left: Vec<Blob>, right| {
        left.into_iter().merge_join_by(right, |a, b: &Blob| (**a).cmp(b)).map(EitherOrBoth::into_left).collect()
    };
    Ok(sets.tree_reduce(union).unwrap_or_default())
}

fn intersection(keys: &mut Keys, names: Args) -> Outcome<Vec<Blob>> {
    expect_sets(keys, names)?;
    let mut smallest_first = names.to_vec();
    smallest_first.sort_by_cached_key(|name| keys.with(name, |entry| index::count(entry.shown(), Kind::Set)));
    Ok(filter_first(keys, &smallest_first, true))
}

fn difference(keys: &mut Keys, names: Args) -> Outcome<Vec<Blob>> {
    expect_sets(keys, names)?;
    Ok(filter_first(keys, names, false))
}

/// The members of the first set that all the others have, or that none of them has.
fn filter_first(keys: &mut Keys, names: Args, is_in_others: bool) -> Vec<Blob> {
    let mut kept = keys.with(names[0], |entry| members::all(entry, Kind::Set));
    for name in &names[1..] {
        keys.with(name, |entry| {
            members::join(entry, Kind::Set, &mut kept, |member| member, |_, unit, _| unit.is_some() == is_in_others);
        });
    }
    kept
}

fn count_intersection(keys: &mut Keys, args: Args) -> Outcome {
    let too_many = Failure::new("ERR Number of keys can't be greater than number of args");
    let (names, options) =
        arguments::counted_keys(args).map_err(|failure| if failure == Failure::SYNTAX { too_many } else { failure })?;
    let limit = read_limit(options)?;
    Ok(Reply::count(intersection(keys, names)?.len().min(limit)))
}

/// The `LIMIT` of `SINTERCARD` and `ZINTERCARD`, where 0 means none.
pub(super) fn read_limit(options: Args) -> Outcome<usize> {
    let (mut limit, mut options) = (0, options.iter());
    while let Some(option) = options.next() {
        if *keyword(option) != *b"limit" {
            return Err(Failure::SYNTAX);
        }
        limit = arguments::count(value_of(&mut options)?, 0, Failure::new("ERR LIMIT can't be negative"))?;
    }
    Ok(if limit == 0 { usize::MAX } else { limit })
}

fn store(keys: &mut Keys, names: Args, combine: fn(&mut Keys, Args) -> Outcome<Vec<Blob>>) -> Outcome {
    let members = combine(keys, &names[1..])?.into_iter().map(|member| (member, Blob::default())).collect();
    Ok(keys::store(keys, names[0], Kind::Set, members))
}

fn reply(members: Vec<Blob>) -> Reply {
    Reply::Set(members::replies(members))
}
