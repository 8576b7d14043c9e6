//! Walking a collection a page at a time.
//!
//! The cursor is the hash of the next member. So it needs no state, works at any replica, and a member that is there
//! throughout is returned whatever is added or removed meanwhile.

use cellmesh_crdt::{Blob, Closing, Key, Unit};
use cellmesh_resp::{Reply, format_double};

use crate::arguments::{Args, integer, keyword, value_of};
use crate::edge::{self, Edge};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, for_each_unit, member_of};
use crate::{glob_matches, index, value};

/// As in Redis, a collection this small comes in one page whatever the count.
const ONE_PAGE_MEMBERS_MAX: usize = 128;

const DEFAULT_COUNT: usize = 10;

pub(super) fn scan(entry: &mut Entry, args: Args, kind: Kind) -> Outcome {
    let cursor = str::from_utf8(args[0]).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or(Failure::new("ERR invalid cursor"))?;
    entry.expect(kind)?;
    let size = index::count_up_to(entry.shown(), kind, ONE_PAGE_MEMBERS_MAX + 1);
    let options = Options::parse(if size == 0 { &[] } else { &args[1..] }, kind)?;
    let (closings, mut found, mut next_cursor) = (entry.closings(), Vec::with_capacity(2 * DEFAULT_COUNT), 0);
    let mut describe = |unit: &Unit| options.describe(kind, unit, &closings, &mut found);
    if size > ONE_PAGE_MEMBERS_MAX {
        let members;
        (members, next_cursor) = page(entry, kind, cursor, options.count);
        members.iter().for_each(|member| entry.unit(&kind.unit_name(member)).into_iter().for_each(&mut describe));
    } else if kind == Kind::Ranked {
        for item in index::by_score(entry.shown()).range(0..size).filter(|item| options.matches(&item.member)) {
            found.push(item.member.clone().into());
            found.extend(options.has_values.then(|| number(item.score)));
        }
    } else {
        for_each_unit(entry, &[kind.tag()], describe);
    }
    Ok(Reply::Array(vec![Reply::bulk(itoa::Buffer::new().format(next_cursor)), Reply::Array(found)]))
}

/// Scans give numbers as text, in either protocol.
fn number(float: f64) -> Reply {
    Reply::bulk(format_double(float))
}

fn page(entry: &mut Entry, kind: Kind, cursor: u64, count: usize) -> (Vec<Blob>, u64) {
    let order = index::by_hash(entry.shown(), kind);
    let (mut page, mut last_hash) = (Vec::with_capacity(DEFAULT_COUNT), cursor);
    for item in order.range(order.partition_point(|item| item.hash < cursor)..order.len()) {
        // Members with one hash stay on one page, because no cursor lies between them.
        if page.len() >= count && item.hash != last_hash {
            return (page, item.hash);
        }
        page.push(item.member.clone());
        last_hash = item.hash;
    }
    (page, 0)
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
                (b"match", _) => options.pattern = Some(value_of(&mut words)?),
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
