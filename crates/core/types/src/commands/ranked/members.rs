//! Work on single members of a ranked list.

use cellmesh_resp::Reply;

use crate::arguments::{self, Args, keyword};
use crate::command::Command;
use crate::commands::{members, sampling, scans};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::{self, Border, Scored};
use crate::kind::Kind;
use crate::number::{self, Amount, WHOLE_UNIT};
use crate::value;

pub(crate) const COMMANDS: &[Command] = &[
    Command::write("zadd", -4, add),
    Command::write("zincrby", 4, |entry, args| add(entry, &[b"incr", args[0], args[1]])),
    Command::write("zrem", -3, |entry, args| members::remove(entry, Kind::Ranked, args)),
    Command::read("zcard", 2, |entry, _| members::count(entry, Kind::Ranked)),
    Command::read("zscore", 3, |entry, args| score(entry, args[0])),
    Command::read("zmscore", -3, scores),
    Command::read("zrank", -3, |entry, args| rank(entry, args, "zrank", false)),
    Command::read("zrevrank", -3, |entry, args| rank(entry, args, "zrevrank", true)),
    Command::read("zrandmember", -2, |entry, args| {
        sampling::random_members(entry, args, Kind::Ranked, Some("withscores"))
    }),
    Command::read("zscan", -3, |entry, args| scans::scan(entry, args, Kind::Ranked)),
];

#[derive(Default)]
struct AddOptions {
    if_absent: bool,
    if_present: bool,
    if_greater: bool,
    if_less: bool,
    counts_changes: bool,
    increments: bool,
}

impl AddOptions {
    /// Also returns the scores and members that follow the options.
    fn parse<'a>(mut args: Args<'a>) -> Outcome<(Self, &'a [[&'a [u8]; 2]])> {
        let mut options = Self::default();
        while let [word, rest @ ..] = args {
            match &*keyword(word) {
                b"nx" => options.if_absent = true,
                b"xx" => options.if_present = true,
                b"gt" => options.if_greater = true,
                b"lt" => options.if_less = true,
                b"ch" => options.counts_changes = true,
                b"incr" => options.increments = true,
                _ => break,
            }
            args = rest;
        }
        let pairs = arguments::pairs(args).ok_or(Failure::SYNTAX)?;
        if options.if_absent && options.if_present {
            Err(Failure::new("ERR XX and NX options at the same time are not compatible"))
        } else if [options.if_absent, options.if_greater, options.if_less].iter().filter(|is_on| **is_on).count() > 1 {
            Err(Failure::new("ERR GT, LT, and/or NX options at the same time are not compatible"))
        } else if options.increments && pairs.len() > 1 {
            Err(Failure::new("ERR INCR option supports a single increment-element pair"))
        } else {
            Ok((options, pairs))
        }
    }

    fn allow(&self, old: Option<f64>, new: f64) -> bool {
        let is_blocked = |old| self.if_absent || (self.if_greater && new <= old) || (self.if_less && new >= old);
        old.map_or(!self.if_present, |old| !is_blocked(old))
    }
}

pub(crate) fn add(entry: &mut Entry, args: Args) -> Outcome {
    let (options, pairs) = AddOptions::parse(args)?;
    pairs.iter().try_for_each(|[score, _]| arguments::float(score).map(drop))?;
    entry.expect(Kind::Ranked)?;
    let mut counted = 0;
    for [given, member] in pairs {
        let (given, unit_name) = (arguments::float(given)?, Kind::Ranked.unit_name(member));
        let old = entry.read(&unit_name, value::score);
        if options.increments {
            let new = old.map_or(given, |old| old + given);
            return if options.allow(old, new) { increment(entry, &unit_name, given, new) } else { Ok(Reply::Null) };
        }
        // An unchanged score is written too, so that the member outlives a concurrent removal.
        if options.allow(old, given) {
            counted += i64::from(old.is_none_or(|old| options.counts_changes && old != given));
            value::assign(entry, &unit_name, value::encode_score(given));
        }
    }
    Ok(counted.into())
}

/// Stores the exact step from the present score to `new`. An infinity hides the step as given, and there is none to one.
fn increment(entry: &mut Entry, unit_name: &[u8], given: f64, new: f64) -> Outcome {
    if new.is_nan() {
        return Err(Failure::new("ERR resulting score is not a number (NaN)"));
    }
    let old = entry.read(unit_name, |unit, closings| Some(value::exact_score(unit, closings)));
    let step = match old.unwrap_or(Some(Amount::ZERO)) {
        Some(old) => Amount::from_f64(new).map(|new| &new - &old),
        None => Amount::from_f64(given),
    };
    match step {
        Some(step) => number::increment(entry, unit_name, WHOLE_UNIT, &step),
        None => value::assign(entry, unit_name, value::encode_score(new)),
    }
    Ok(Reply::Double(new))
}

fn score(entry: &mut Entry, member: &[u8]) -> Outcome {
    entry.expect(Kind::Ranked)?;
    Ok(members::value_of(entry, Kind::Ranked, member))
}

fn scores(entry: &mut Entry, members: Args) -> Outcome {
    members.iter().map(|member| score(entry, member)).collect::<Outcome<_>>().map(Reply::Array)
}

fn rank(entry: &mut Entry, args: Args, command: &str, is_reversed: bool) -> Outcome {
    if args.len() > 2 {
        return Err(Failure::wrong_arity(command));
    }
    let has_score = arguments::flag(&args[1..], "withscore")?;
    let Reply::Double(score) = score(entry, args[0])? else {
        return Ok(if has_score { Reply::NullArray } else { Reply::Null });
    };
    let (mut order, wanted) = (index::by_score(entry.shown()), Scored { score, member: args[0].into() });
    let before = order.rank(&Border::Member(&wanted));
    let rank = Reply::count(if is_reversed { order.size() - 1 - before } else { before });
    Ok(if has_score { Reply::Array(vec![rank, Reply::Double(score)]) } else { rank })
}
