//! Lists. The blocking commands never wait here: a session runs them again when a key has changed.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::Reply;

use crate::arguments::{self, Args, integer, keyword, value_of};
use crate::blocking::timeout_ms;
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::list::{self, REPLACEMENT};
use crate::{Place, parked, precedents};

pub(super) const COMMANDS: &[Command] = &[
    Command::write("lpush", -3, |entry, values| push(entry, End::Left, values, true)),
    Command::write("rpush", -3, |entry, values| push(entry, End::Right, values, true)),
    Command::write("lpushx", -3, |entry, values| push(entry, End::Left, values, false)),
    Command::write("rpushx", -3, |entry, values| push(entry, End::Right, values, false)),
    Command::write("lpop", -2, |entry, args| pop(entry, End::Left, args, "lpop")),
    Command::write("rpop", -2, |entry, args| pop(entry, End::Right, args, "rpop")),
    Command::read("llen", 2, |entry, _| length(entry).map(Reply::count)),
    Command::read("lindex", 3, get),
    Command::read("lrange", 4, range),
    Command::read("lpos", -3, positions),
    Command::write("lset", 4, set),
    Command::write("linsert", 5, insert),
    Command::write("lrem", 4, remove),
    Command::write("ltrim", 4, trim),
    Command::write_many("lmove", 5, KeyLayout::Two, |keys, args| move_one(keys, args, ends(args)?)),
    Command::write_many("rpoplpush", 3, KeyLayout::Two, |keys, args| move_one(keys, args, [End::Right, End::Left])),
    Command::write_many("lmpop", -4, KeyLayout::Counted, pop_many),
    Command::write_many("blpop", -3, KeyLayout::AllBut(1), |keys, args| pop_first(keys, args, End::Left)),
    Command::write_many("brpop", -3, KeyLayout::AllBut(1), |keys, args| pop_first(keys, args, End::Right)),
    Command::write_many("blmove", 6, KeyLayout::Two, |keys, args| {
        let ends = ends(args)?;
        timeout_ms(args[4]).and_then(|_| move_one(keys, args, ends))
    }),
    Command::write_many("brpoplpush", 4, KeyLayout::Two, |keys, args| {
        timeout_ms(args[2]).and_then(|_| move_one(keys, args, [End::Right, End::Left]))
    }),
    Command::write_many("blmpop", -5, KeyLayout::CountedSecond, |keys, args| {
        arguments::multi_pop(&args[1..], End::NAMES)?;
        timeout_ms(args[0]).and_then(|_| pop_many(keys, &args[1..]))
    }),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum End {
    Left,
    Right,
}

impl End {
    const NAMES: [&str; 2] = ["left", "right"];

    fn parse(word: &[u8]) -> Outcome<Self> {
        arguments::is_second(word, Self::NAMES).map(Self::of)
    }

    fn of(is_right: bool) -> Self {
        if is_right { Self::Right } else { Self::Left }
    }

    fn place(self) -> Place {
        if self == Self::Right { Place::Right } else { Place::Left }
    }
}

fn ends(args: Args) -> Outcome<[End; 2]> {
    Ok([End::parse(args[2])?, End::parse(args[3])?])
}

fn length(entry: &mut Entry) -> Outcome<usize> {
    entry.expect(Kind::List)?;
    Ok(list::length(entry.shown()))
}

fn push(entry: &mut Entry, end: End, values: Args, makes_list: bool) -> Outcome {
    let length = length(entry)?;
    match end {
        _ if length == 0 && !makes_list => return Ok(Reply::count(0)),
        End::Left => list::insert(entry, 0, length, values.iter().copied().rev()),
        End::Right => list::insert(entry, length, length, values.iter().copied()),
    }
    Ok(Reply::count(length + values.len()))
}

/// The names and values of up to so many elements from one end, which are about to be handed out.
fn peek(entry: &mut Entry, end: End, count: usize) -> Outcome<Vec<(Blob, Blob)>> {
    let length = length(entry)?;
    let count = count.min(length);
    let found = read(entry, if end == End::Left { 0..count } else { length - count..length }, end == End::Right);
    let refused = found.iter().filter(|(name, _)| !precedents::hand_out(entry, name)).count();
    if refused == 0 { Ok(found) } else { Err(Failure::new("BEHIND the job of the next element is out of reach")) }
}

fn read(entry: &mut Entry, indexes: Range<usize>, is_reversed: bool) -> Vec<(Blob, Blob)> {
    let mut found = Vec::new();
    list::visit(entry, indexes, is_reversed, |entry, _, name, value| {
        entry.take_room(1, 4 * size_of::<Reply>() + 2 * value.len());
        found.push((name, value));
        ControlFlow::Continue(())
    });
    found
}

fn take(entry: &mut Entry, end: End, count: usize) -> Outcome<Vec<Reply>> {
    let found = peek(entry, end, count)?.into_iter();
    Ok(found.inspect(|(name, value)| entry.pop_unit(name, value, end.place())).map(|(_, value)| value.into()).collect())
}

fn pop(entry: &mut Entry, end: End, args: Args, command: &str) -> Outcome {
    match args {
        [] => Ok(take(entry, end, 1)?.pop().into()),
        [count] => {
            let count = arguments::count(count, 0, Failure::NOT_POSITIVE)?;
            if length(entry)? == 0 { Ok(Reply::NullArray) } else { take(entry, end, count).map(Reply::Array) }
        }
        _ => Err(Failure::wrong_arity(command)),
    }
}

/// The first of these lists that has any elements, and up to so many of them.
fn take_from_first(keys: &mut Keys, names: Args, end: End, count: usize, wrap: fn(Vec<Reply>) -> Reply) -> Outcome {
    for name in names {
        let values = keys.with(name, |entry| take(entry, end, count))?;
        if !values.is_empty() {
            return Ok(Reply::Array(vec![Reply::bulk(name), wrap(values)]));
        }
    }
    Ok(Reply::NullArray)
}

fn pop_first(keys: &mut Keys, args: Args, end: End) -> Outcome {
    let (timeout, names) = args.split_last().ok_or(Failure::SYNTAX)?;
    timeout_ms(timeout)?;
    take_from_first(keys, names, end, 1, |mut values| values.pop().into())
}

fn pop_many(keys: &mut Keys, args: Args) -> Outcome {
    let (names, is_right, count) = arguments::multi_pop(args, End::NAMES)?;
    take_from_first(keys, names, End::of(is_right), count, Reply::Array)
}

fn move_one(keys: &mut Keys, args: Args, [from, to]: [End; 2]) -> Outcome {
    let Some((name, value)) = keys.with(args[0], |entry| peek(entry, from, 1))?.pop() else { return Ok(Reply::Null) };
    // In this order, a list that is rotated keeps its deadline.
    keys.with(args[1], |entry| push(entry, to, &[&value], true))?;
    keys.with(args[0], |entry| entry.pop_unit(&name, &value, from.place()));
    Ok(value.into())
}

/// The name and value of the element at an index that may count from the end.
fn element_at(entry: &mut Entry, index: i64, length: usize) -> Option<(Blob, Blob)> {
    let index = usize::try_from(if index < 0 { index + length as i64 } else { index }).ok()?;
    read(entry, index..length.min(index + 1), false).pop()
}

fn get(entry: &mut Entry, args: Args) -> Outcome {
    Ok(match length(entry)? {
        0 => Reply::Null,
        length => element_at(entry, integer(args[0])?, length).map(|(_, value)| value).into(),
    })
}

fn set(entry: &mut Entry, args: Args) -> Outcome {
    let length = Some(length(entry)?).filter(|length| *length > 0).ok_or(Failure::new("ERR no such key"))?;
    let (name, _) = element_at(entry, integer(args[0])?, length).ok_or(Failure::new("ERR index out of range"))?;
    let time_ms = entry.hybrid_time_ms();
    entry.put(&name, REPLACEMENT, time_ms, args[1].into());
    Ok(Reply::OK)
}

/// The indexes from one argument to the next, and the list's length.
fn stretch(entry: &mut Entry, args: Args) -> Outcome<(Range<usize>, usize)> {
    let given = [integer(args[0])?, integer(args[1])?];
    let length = length(entry)?;
    let [first, last] = given.map(|index| if index < 0 { index + length as i64 } else { index });
    let [start, end] = [first, last.saturating_add(1)].map(|index| index.clamp(0, length as i64) as usize);
    Ok((start..end.max(start), length))
}

fn range(entry: &mut Entry, args: Args) -> Outcome {
    let (indexes, _) = stretch(entry, args)?;
    Ok(Reply::Array(read(entry, indexes, false).into_iter().map(|(_, value)| value.into()).collect()))
}

fn trim(entry: &mut Entry, args: Args) -> Outcome {
    let (kept, length) = stretch(entry, args)?;
    if kept.is_empty() && length > 0 && !parked::any(entry) {
        entry.delete();
        return Ok(Reply::OK);
    }
    entry.take_room(length - kept.len(), 4 * size_of::<Blob>());
    let gone = [0..kept.start, kept.end..length].map(|indexes| list::names(entry.shown(), indexes));
    gone.iter().flatten().for_each(|name| _ = entry.remove_unit(name));
    Ok(Reply::OK)
}

/// Which of the elements with some value are wanted.
struct Search {
    is_reversed: bool,
    skipped: usize,
    count: usize,
    /// How many elements it may look at.
    reach: usize,
}

impl Search {
    const FIRST: Self = Self { is_reversed: false, skipped: 0, count: 1, reach: usize::MAX };

    /// Their indexes and names.
    fn run(mut self, entry: &mut Entry, wanted: &[u8]) -> Outcome<Vec<(usize, Blob)>> {
        let length = length(entry)?;
        let reach = self.reach.min(length);
        let mut found = Vec::new();
        let indexes = if self.is_reversed { length - reach..length } else { 0..reach };
        list::visit(entry, indexes, self.is_reversed, |entry, index, name, value| {
            if *value == *wanted && self.skipped > 0 {
                self.skipped -= 1;
            } else if *value == *wanted {
                entry.take_room(1, 4 * size_of::<Reply>());
                found.push((index, name));
            }
            if found.len() < self.count { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        Ok(found)
    }
}

fn or_all(count: usize) -> usize {
    if count == 0 { usize::MAX } else { count }
}

/// A number whose sign gives a direction.
fn signed(text: &[u8]) -> Outcome<i64> {
    let out_of_range =
        || format!("ERR value is out of range, value must between {} and {}", -i64::MAX, i64::MAX).into();
    Some(integer(text)?).filter(|number| *number > i64::MIN).ok_or_else(out_of_range)
}

fn insert(entry: &mut Entry, args: Args) -> Outcome {
    let is_after = arguments::is_second(args[0], ["before", "after"])?;
    let length = length(entry)?;
    let Some((index, _)) = Search::FIRST.run(entry, args[1])?.pop() else {
        return Ok(Reply::Integer(if length == 0 { 0 } else { -1 }));
    };
    list::insert(entry, index + usize::from(is_after), length, args[2..].iter().copied());
    Ok(Reply::count(length + 1))
}

fn remove(entry: &mut Entry, args: Args) -> Outcome {
    let count = signed(args[0])?;
    let search = Search { is_reversed: count < 0, count: or_all(count.unsigned_abs() as usize), ..Search::FIRST };
    Ok(Reply::count(search.run(entry, args[1])?.iter().filter(|(_, name)| entry.remove_unit(name)).count()))
}

fn positions(entry: &mut Entry, args: Args) -> Outcome {
    let (mut search, mut is_counted, mut options) = (Search::FIRST, false, args[1..].iter());
    while let Some(option) = options.next() {
        match (&*keyword(option), value_of(&mut options)?) {
            (b"rank", rank) => {
                let rank = signed(rank)?;
                search.is_reversed = rank < 0;
                search.skipped = (rank.unsigned_abs() as usize).checked_sub(1).ok_or(Failure::new(
                    "ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative \
                     to start from the end of the list",
                ))?;
            }
            (b"count", count) => {
                search.count = or_all(arguments::count(count, 0, Failure::new("ERR COUNT can't be negative"))?);
                is_counted = true;
            }
            (b"maxlen", count) => {
                search.reach = or_all(arguments::count(count, 0, Failure::new("ERR MAXLEN can't be negative"))?);
            }
            _ => return Err(Failure::SYNTAX),
        }
    }
    let mut found = search.run(entry, args[0])?.into_iter().map(|(index, _)| Reply::count(index));
    Ok(if is_counted { Reply::Array(found.collect()) } else { found.next().into() })
}
