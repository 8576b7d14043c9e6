//! Unions, intersections and differences of ranked lists. A set counts as a list whose scores are all 1.

use cellmesh_crdt::{Closing, Unit};
use cellmesh_resp::Reply;

use crate::arguments::{self, Args, integer, keyword};
use crate::command::{Command, KeyLayout, Keys};
use crate::commands::{members, sets};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::{self, Scored};
use crate::kind::Kind;
use crate::value;

const STORED: KeyLayout = KeyLayout::DestinationAndCounted;

pub(crate) const COMMANDS: &[Command] = &[
    Command::read_many("zunion", -3, KeyLayout::Counted, |keys, args| list(keys, args, Operation::Union)),
    Command::read_many("zinter", -3, KeyLayout::Counted, |keys, args| list(keys, args, Operation::Intersection)),
    Command::read_many("zdiff", -3, KeyLayout::Counted, |keys, args| list(keys, args, Operation::Difference)),
    Command::read_many("zintercard", -3, KeyLayout::Counted, count_intersection),
    Command::write_many("zunionstore", -4, STORED, |keys, args| store(keys, args, Operation::Union)),
    Command::write_many("zinterstore", -4, STORED, |keys, args| store(keys, args, Operation::Intersection)),
    Command::write_many("zdiffstore", -4, STORED, |keys, args| store(keys, args, Operation::Difference)),
];

#[derive(Clone, Copy, PartialEq, Eq)]
enum Operation {
    Union,
    Intersection,
    Difference,
}

struct Source<'a> {
    name: &'a [u8],
    kind: Kind,
    size: usize,
    weight: f64,
}

struct Combination<'a> {
    operation: Operation,
    sources: Vec<Source<'a>>,
    aggregate: fn(f64, f64) -> f64,
    has_scores: bool,
}

fn list(keys: &mut Keys, args: Args, operation: Operation) -> Outcome {
    let (mut combination, options) = Combination::open(keys, args, operation, "")?;
    combination.read_options(options, false)?;
    let has_scores = combination.has_scores;
    let mut items = combination.run(keys);
    items.sort_unstable();
    Ok(super::reply(items, has_scores))
}

fn store(keys: &mut Keys, args: Args, operation: Operation) -> Outcome {
    let (mut combination, options) = Combination::open(keys, &args[1..], operation, "store")?;
    combination.read_options(options, true)?;
    let items = combination.run(keys);
    Ok(super::store(keys, args[0], items))
}

fn count_intersection(keys: &mut Keys, args: Args) -> Outcome {
    let (combination, options) = Combination::open(keys, args, Operation::Intersection, "card")?;
    let limit = sets::read_limit(options)?;
    Ok(Reply::count(combination.run(keys).len().min(limit)))
}

impl<'a> Combination<'a> {
    /// Checks the keys, and also returns the options that follow them.
    fn open(keys: &mut Keys, args: Args<'a>, operation: Operation, name_suffix: &str) -> Outcome<(Self, Args<'a>)> {
        if integer(args[0])? < 1 {
            let stem = match operation {
                Operation::Union => "zunion",
                Operation::Intersection => "zinter",
                Operation::Difference => "zdiff",
            };
            return Err(format!("ERR at least 1 input key is needed for '{stem}{name_suffix}' command").into());
        }
        let (names, options) = arguments::counted_keys(args)?;
        let sources = names.iter().map(|name| keys.with(name, |entry| Source::open(entry, name)));
        Ok((Self { operation, sources: sources.collect::<Outcome<_>>()?, aggregate: add, has_scores: false }, options))
    }

    fn read_options(&mut self, mut options: Args, is_stored: bool) -> Outcome<()> {
        let has_weights = self.operation != Operation::Difference;
        while let [option, rest @ ..] = options {
            let values_used = match (&*keyword(option), rest) {
                (b"weights", _) if has_weights && rest.len() >= self.sources.len() => {
                    for (source, weight) in self.sources.iter_mut().zip(rest) {
                        let weight = arguments::float(weight);
                        source.weight = weight.map_err(|_| Failure::new("ERR weight value is not a float"))?;
                    }
                    self.sources.len()
                }
                (b"aggregate", [how, ..]) if has_weights => {
                    self.aggregate = match &*keyword(how) {
                        b"sum" => add,
                        b"min" => |kept, other| if other < kept { other } else { kept },
                        b"max" => |kept, other| if other > kept { other } else { kept },
                        _ => return Err(Failure::SYNTAX),
                    };
                    1
                }
                (b"withscores", _) if !is_stored => {
                    self.has_scores = true;
                    0
                }
                _ => return Err(Failure::SYNTAX),
            };
            options = &rest[values_used..];
        }
        Ok(())
    }

    /// The result, in byte order of the members.
    fn run(mut self, keys: &mut Keys) -> Vec<Scored> {
        if self.operation != Operation::Difference {
            // An intersection then looks up few members, and floats are added in the order that Redis adds them.
            self.sources.sort_by_key(|source| source.size);
        }
        if self.operation == Operation::Union {
            return self.unite(keys);
        }
        let mut items = self.sources[0].all(keys);
        for source in &self.sources[1..] {
            let keep = |item: &mut Scored, unit: Option<&Unit>, closings: &[Closing]| {
                let other = unit.and_then(|unit| source.score(unit, closings));
                item.score = other.map_or(item.score, |other| (self.aggregate)(item.score, other));
                other.is_some() == (self.operation == Operation::Intersection)
            };
            keys.with(source.name, |entry| members::join(entry, source.kind, &mut items, |item| &item.member, keep));
        }
        items
    }

    /// Repeats are folded each time that the items have doubled, so many sources cost no more than their members.
    fn unite(&self, keys: &mut Keys) -> Vec<Scored> {
        let (mut items, mut folded_count) = (Vec::new(), 0);
        for (index, source) in self.sources.iter().enumerate() {
            items.extend(source.all(keys));
            if items.len() >= 2 * folded_count || index + 1 == self.sources.len() {
                items.sort_by(|left, right| (*left.member).cmp(&right.member));
                items.dedup_by(|other, kept| {
                    let is_repeat = other.member == kept.member;
                    is_repeat.then(|| kept.score = (self.aggregate)(kept.score, other.score)).is_some()
                });
                folded_count = items.len();
            }
        }
        items
    }
}

impl<'a> Source<'a> {
    fn open(entry: &mut Entry, name: &'a [u8]) -> Outcome<Self> {
        let kind = if entry.kind() == Some(Kind::Set) { Kind::Set } else { Kind::Ranked };
        entry.expect(kind)?;
        Ok(Self { name, kind, size: index::count(entry.shown(), kind), weight: 1.0 })
    }

    fn score(&self, unit: &Unit, closings: &[Closing]) -> Option<f64> {
        let score = match self.kind {
            Kind::Set => value::is_visible(unit, closings).then_some(1.0),
            _ => value::score(unit, closings),
        };
        Some(self.weight * score?)
    }

    fn all(&self, keys: &mut Keys) -> Vec<Scored> {
        let members =
            keys.with(self.name, |entry| entry.members(self.kind, |unit, closings| self.score(unit, closings)));
        members.into_iter().map(|(member, score)| Scored { score: zero_if_nan(score), member }).collect()
    }
}

fn add(left: f64, right: f64) -> f64 {
    zero_if_nan(left + right)
}

/// Redis takes infinity minus infinity, and infinity times zero, for zero.
fn zero_if_nan(score: f64) -> f64 {
    if score.is_nan() { 0.0 } else { score }
}
