//! Walking a collection a page at a time.
//!
//! A member that is there throughout is returned whatever is added or removed meanwhile, and whichever replicas are asked.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use cellmesh_resp::{Reply, format_double};

use crate::arguments::{Args, integer, keyword, value_of};
use crate::edge::{self, Edge};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, for_each_unit, member_of, scan_prefix};
use crate::{check_pattern, glob_matches, index, value};

/// As in Redis, a collection this small comes in one page whatever the count, unless its members are large.
const ONE_PAGE_MEMBERS_MAX: usize = 128;

/// A page ends once it has this much, so that large members cannot make it too large to send.
pub(super) const PAGE_BYTES: usize = 4 << 20;

/// So many steps of matching count as one of those bytes, so that no pattern can make a page take long.
const MATCH_STEPS_PER_BYTE: usize = 16;

const DEFAULT_COUNT: usize = 10;

pub(super) fn scan(entry: &mut Entry, args: Args, kind: Kind) -> Outcome {
    let cursor = str::from_utf8(args[0]).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or(Failure::new("ERR invalid cursor"))?;
    entry.expect(kind)?;
    // Counting costs ten pages, so a collection that had pages keeps them if it shrinks, as it does in Redis.
    let had_pages = index::existing(entry.shown()).is_some_and(|indexes| indexes.cursors.is_some());
    let size = index::count_up_to(entry.shown(), kind, if had_pages { 1 } else { ONE_PAGE_MEMBERS_MAX + 1 });
    let options = Options::parse(if size == 0 { &[] } else { &args[1..] }, kind)?;
    let (closings, mut found, mut next_cursor) = (entry.closings(), Vec::with_capacity(2 * DEFAULT_COUNT), 0);
    let mut describe = |unit: &Unit| options.describe(kind, unit, &closings, &mut found);
    let few = (cursor == 0).then(|| index::few_members(entry.shown(), kind)).flatten();
    let mut weight = |name: &Blob| entry.unit(name).map_or(0, |unit| options.weight(unit));
    if let Some(names) = few.filter(|names| names.iter().map(&mut weight).sum::<usize>() < PAGE_BYTES) {
        names.iter().for_each(|name| entry.unit(name).into_iter().for_each(&mut describe));
    } else if had_pages || size > ONE_PAGE_MEMBERS_MAX || fills_a_page(entry, kind, &options) {
        next_cursor = page(entry, kind, cursor, &options, describe);
    } else if kind == Kind::Ranked {
        for item in
            index::by_score(entry.shown()).range(0..size).into_iter().filter(|item| options.matches(&item.member))
        {
            found.push(item.member.into());
            found.extend(options.has_values.then(|| number(item.score)));
        }
    } else {
        for_each_unit(entry, &[kind.tag()], describe);
    }
    Ok(Reply::Array(vec![Reply::bulk(itoa::Buffer::new().format(next_cursor)), Reply::Array(found)]))
}

fn fills_a_page(entry: &mut Entry, kind: Kind, options: &Options) -> bool {
    let mut bytes = 0;
    scan_prefix(entry, &[kind.tag()], |unit| {
        bytes += options.weight(unit);
        if bytes < PAGE_BYTES { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
    });
    bytes >= PAGE_BYTES
}

/// Scans give numbers as text, in either protocol.
fn number(float: f64) -> Reply {
    Reply::bulk(format_double(float))
}

/// Visits this many units or a page's bytes, and returns the next cursor.
fn page(entry: &mut Entry, kind: Kind, cursor: u64, options: &Options, mut visit: impl FnMut(&Unit)) -> u64 {
    let (from, mut left, mut next) = (index::resume(entry.shown(), kind, cursor), options.count, None);
    let mut bytes = 0;
    entry.scan(&from, &mut |unit| {
        let is_member = Kind::of(unit) == Some(kind);
        if !is_member || left == 0 || bytes >= PAGE_BYTES {
            next = is_member.then(|| unit.name.clone());
            return ControlFlow::Break(());
        }
        (left, bytes) = (left - 1, bytes + options.weight(unit));
        visit(unit);
        ControlFlow::Continue(())
    });
    next.map_or(0, |name| index::of(entry.shown()).cursors.get_or_insert_default().open(name))
}

struct Options<'a> {
    pattern: Option<&'a [u8]>,
    count: usize,
    has_values: bool,
}

impl<'a> Options<'a> {
    fn parse(words: Args<'a>, kind: Kind) -> Outcome<Self> {
        let mut options = Self { pattern: None, count: DEFAULT_COUNT, has_values: kind != Kind::Set };
        let mut words = words.iter();
        while let Some(word) = words.next() {
            match (&*keyword(word), kind) {
                (b"match", _) => options.pattern = Some(check_pattern(value_of(&mut words)?)?),
                (b"count", _) => {
                    let count = usize::try_from(integer(value_of(&mut words)?)?);
                    options.count = count.ok().filter(|count| *count > 0).ok_or(Failure::SYNTAX)?;
                }
                (b"novalues", Kind::Hash) | (b"noscores", Kind::Ranked) => options.has_values = false,
                (b"novalues", _) => return Err(Failure::new("ERR NOVALUES option can only be used in HSCAN")),
                (b"noscores", _) => return Err(Failure::new("ERR NOSCORES option can only be used in ZSCAN")),
                _ => return Err(Failure::SYNTAX),
            }
        }
        Ok(options)
    }

    /// How much of a page the unit takes.
    fn weight(&self, unit: &Unit) -> usize {
        let steps = self.pattern.map_or(0, |pattern| pattern.len().min(unit.name.len()) * unit.name.len());
        unit.content_bytes() + steps / MATCH_STEPS_PER_BYTE
    }

    fn matches(&self, name: &[u8]) -> bool {
        self.pattern.is_none_or(|pattern| glob_matches(pattern, name))
    }

    /// Adds a member and its value, or an edge's start, end, weight and JSON, if it shows and matches.
    fn describe(&self, kind: Kind, unit: &Unit, closings: &[Closing], found: &mut Vec<Reply>) {
        if kind == Kind::Graph {
            if let Some((ends, edge)) = edge::ends(unit).filter(|ends| self.matches(&ends.from)).zip(Edge::read(unit)) {
                found.extend([
                    ends.from.into(),
                    ends.to.into(),
                    number(edge.weight),
                    edge.json.map(Reply::bulk).into(),
                ]);
            }
        } else if self.matches(&unit.name[1..]) && value::is_visible(unit, closings) {
            found.push(member_of(unit).into());
            found.extend(self.has_values.then(|| match kind {
                Kind::Ranked => value::score(unit, closings).map_or(Reply::Null, number),
                _ => value::text(unit, closings).into(),
            }));
        }
    }
}
