//! Reading, counting, popping and removing stretches of a ranked list.

use std::ops::Range;

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;

use super::bounds::{By, Stretch};
use crate::arguments::{self, Args, integer, keyword};
use crate::blocking::timeout_ms;
use crate::command::{Command, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::{self, Scored};
use crate::kind::Kind;
use crate::undoing::Place;

pub(crate) const COMMANDS: &[Command] = &[
    Command::read("zrange", -4, |entry, args| range(entry, args, None)),
    Command::read("zrevrange", -4, |entry, args| range(entry, args, Some((By::Rank, true)))),
    Command::read("zrangebyscore", -4, |entry, args| range(entry, args, Some((By::Score, false)))),
    Command::read("zrevrangebyscore", -4, |entry, args| range(entry, args, Some((By::Score, true)))),
    Command::read("zrangebylex", -4, |entry, args| range(entry, args, Some((By::Bytes, false)))),
    Command::read("zrevrangebylex", -4, |entry, args| range(entry, args, Some((By::Bytes, true)))),
    Command::write_many("zrangestore", -5, KeyLayout::Two, store_range),
    Command::read("zcount", 4, |entry, args| count(entry, args, By::Score)),
    Command::read("zlexcount", 4, |entry, args| count(entry, args, By::Bytes)),
    Command::write("zremrangebyrank", 4, |entry, args| remove_range(entry, args, By::Rank)),
    Command::write("zremrangebyscore", 4, |entry, args| remove_range(entry, args, By::Score)),
    Command::write("zremrangebylex", 4, |entry, args| remove_range(entry, args, By::Bytes)),
    Command::write("zpopmin", -2, |entry, args| pop(entry, args, false)),
    Command::write("zpopmax", -2, |entry, args| pop(entry, args, true)),
    Command::write_many("zmpop", -4, KeyLayout::Counted, pop_from_first),
    Command::write_many("bzpopmin", -3, KeyLayout::AllBut(1), |keys, args| pop_one(keys, args, false)),
    Command::write_many("bzpopmax", -3, KeyLayout::AllBut(1), |keys, args| pop_one(keys, args, true)),
    Command::write_many("bzmpop", -5, KeyLayout::CountedSecond, |keys, args| {
        arguments::multi_pop(&args[1..], ENDS)?;
        timeout_ms(args[0]).and_then(|_| pop_from_first(keys, &args[1..]))
    }),
];

const ENDS: [&str; 2] = ["min", "max"];

struct Query<'a> {
    stretch: Stretch<'a>,
    is_reversed: bool,
    skipped: usize,
    limit: usize,
    has_scores: bool,
}

impl<'a> Query<'a> {
    /// `fixed` is the way and direction that the command's name gives, if it does.
    fn parse(args: Args<'a>, fixed: Option<(By, bool)>, is_stored: bool) -> Outcome<Self> {
        let (mut by, mut is_reversed) = fixed.unzip();
        let (mut has_scores, mut skipped, mut limit, mut options) = (false, 0, -1, &args[2..]);
        while let [option, rest @ ..] = options {
            options = rest;
            match (&*keyword(option), rest) {
                (b"withscores", _) if !is_stored => has_scores = true,
                (b"limit", [offset, count, rest @ ..]) => {
                    (skipped, limit, options) = (integer(offset)?, integer(count)?, rest);
                }
                (b"rev", _) if is_reversed.is_none() => is_reversed = Some(true),
                (b"byscore", _) if by.is_none() => by = Some(By::Score),
                (b"bylex", _) if by.is_none() => by = Some(By::Bytes),
                _ => return Err(Failure::SYNTAX),
            }
        }
        let (by, is_reversed) = (by.unwrap_or(By::Rank), is_reversed.unwrap_or(false));
        if by == By::Rank && limit != -1 {
            return Err(Failure::new(
                "ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
            ));
        }
        if by == By::Bytes && has_scores {
            return Err(Failure::new("ERR syntax error, WITHSCORES not supported in combination with BYLEX"));
        }
        let (low, high) = if is_reversed && by != By::Rank { (args[1], args[0]) } else { (args[0], args[1]) };
        // A negative offset skips everything, and a negative count limits nothing.
        let [skipped, limit] =
            [if by == By::Rank { 0 } else { skipped }, limit].map(|count| usize::try_from(count).unwrap_or(usize::MAX));
        Ok(Self { stretch: Stretch::parse(by, low, high)?, is_reversed, skipped, limit, has_scores })
    }

    /// The first `limit` members from one end.
    fn from_end(is_highest: bool, limit: usize) -> Self {
        Self { stretch: Stretch::Ranks(0, -1), is_reversed: is_highest, skipped: 0, limit, has_scores: true }
    }

    fn ranks(&self, entry: &mut Entry) -> Outcome<Range<usize>> {
        entry.expect(Kind::Ranked)?;
        let all = self.stretch.ranks(&mut index::by_score(entry.shown()), self.is_reversed);
        let skipped = self.skipped.min(all.len());
        let taken = self.limit.min(all.len() - skipped);
        let start = if self.is_reversed { all.end - skipped - taken } else { all.start + skipped };
        Ok(start..start + taken)
    }

    fn read(&self, entry: &mut Entry) -> Outcome<Vec<Scored>> {
        /// A short member and its score, in the list and in a reply.
        const ITEM_BYTES: usize = 192;
        let ranks = self.ranks(entry)?;
        entry.take_room(ranks.len(), ITEM_BYTES);
        let mut items = index::by_score(entry.shown()).range(ranks);
        if self.is_reversed {
            items.reverse();
        }
        Ok(items)
    }

    fn take(&self, entry: &mut Entry) -> Outcome<Vec<Scored>> {
        let items = self.read(entry)?;
        for item in &items {
            entry.remove_unit(&Kind::Ranked.unit_name(&item.member));
        }
        Ok(items)
    }
}

/// Takes up to so many members from one end, to give them.
fn pop_members(entry: &mut Entry, is_highest: bool, count: usize) -> Outcome<Vec<Scored>> {
    let items = Query::from_end(is_highest, count).read(entry)?;
    for Scored { score, member } in &items {
        entry.pop_unit(&Kind::Ranked.unit_name(member), member, Place::Score(*score));
    }
    Ok(items)
}

fn range(entry: &mut Entry, args: Args, fixed: Option<(By, bool)>) -> Outcome {
    let query = Query::parse(args, fixed, false)?;
    Ok(super::reply(query.read(entry)?, query.has_scores))
}

fn store_range(keys: &mut Keys, args: Args) -> Outcome {
    let query = Query::parse(&args[2..], None, true)?;
    let items = keys.with(args[1], |entry| query.read(entry))?;
    Ok(super::store(keys, args[0], items))
}

fn count(entry: &mut Entry, args: Args, by: By) -> Outcome {
    Ok(Reply::count(Query::parse(args, Some((by, false)), false)?.ranks(entry)?.len()))
}

fn remove_range(entry: &mut Entry, args: Args, by: By) -> Outcome {
    Ok(Reply::count(Query::parse(args, Some((by, false)), false)?.take(entry)?.len()))
}

fn pop(entry: &mut Entry, args: Args, is_highest: bool) -> Outcome {
    let count = arguments::optional(args)?.map(|text| arguments::count(text, 0, Failure::NOT_POSITIVE)).transpose()?;
    let items = pop_members(entry, is_highest, count.unwrap_or(1))?;
    Ok(match count {
        Some(_) => super::reply(items, true),
        None => Reply::Array(items.into_iter().flat_map(flat_pair).collect()),
    })
}

fn pop_from_first(keys: &mut Keys, args: Args) -> Outcome {
    let (names, is_highest, count) = arguments::multi_pop(args, ENDS)?;
    for name in names {
        let items = keys.with(name, |entry| pop_members(entry, is_highest, count))?;
        if !items.is_empty() {
            let pairs = items.into_iter().map(|item| Reply::Array(flat_pair(item).into()));
            return Ok(Reply::Array(vec![Reply::bulk(name), Reply::Array(pairs.collect())]));
        }
    }
    Ok(Reply::NullArray)
}

/// A session runs it again when a key has changed.
fn pop_one(keys: &mut Keys, args: Args, is_highest: bool) -> Outcome {
    let (timeout, names) = args.split_last().ok_or(Failure::SYNTAX)?;
    timeout_ms(timeout)?;
    for name in names {
        if let Some(item) = keys.with(name, |entry| pop_members(entry, is_highest, 1))?.pop() {
            return Ok(Reply::Array([Reply::bulk(name)].into_iter().chain(flat_pair(item)).collect()));
        }
    }
    Ok(Reply::NullArray)
}

fn flat_pair(item: Scored) -> [Reply; 2] {
    super::pair(item).into()
}
