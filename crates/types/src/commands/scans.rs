//! Walking a collection a page at a time.
//!
//! The cursor is the hash of the next member. So it needs no state, works at any replica, and a member that is there
//! throughout is returned whatever is added or removed meanwhile.

use cellmesh_crdt::Blob;
use cellmesh_resp::{Reply, format_double};
use smallvec::smallvec;

use super::members;
use crate::arguments::{Args, integer, keyword, value_of};
use crate::edge::{self, Edge};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::{glob_matches, index};

/// As in Redis, a collection this small comes in one page whatever the count.
const ONE_PAGE_MEMBERS_MAX: usize = 128;

const DEFAULT_COUNT: usize = 10;

pub(super) fn scan(entry: &mut Entry, args: Args, kind: Kind) -> Outcome {
    let cursor = str::from_utf8(args[0]).ok().and_then(|text| text.parse().ok());
    let cursor = cursor.ok_or(Failure::new("ERR invalid cursor"))?;
    entry.expect(kind)?;
    let size = index::count(entry.shown(), kind);
    let options = Options::parse(if size == 0 { &[] } else { &args[1..] }, kind)?;
    let (page, next_cursor) = match kind {
        _ if size > ONE_PAGE_MEMBERS_MAX => page(entry, kind, cursor, options.count),
        Kind::Ranked => (index::by_score(entry.shown()).range(0..size).map(|item| item.member.clone()).collect(), 0),
        _ => (members::all(entry, kind), 0),
    };
    let mut found = Vec::new();
    for member in page {
        let mut item = describe(entry, kind, member, options.has_values).peekable();
        let name = item.peek().and_then(Reply::as_bytes).unwrap_or_default();
        if options.pattern.is_none_or(|pattern| glob_matches(pattern, name)) {
            found.extend(item);
        }
    }
    Ok(Reply::Array(vec![Reply::bulk(next_cursor.to_string()), Reply::Array(found)]))
}

/// A member and its value, or an edge's start, end, weight and JSON. Scans give numbers as text.
fn describe(entry: &mut Entry, kind: Kind, member: Blob, has_value: bool) -> smallvec::IntoIter<[Reply; 4]> {
    let number = |float| Reply::bulk(format_double(float));
    let item = match kind {
        Kind::Graph => entry.read(&kind.unit_name(&member), |unit, _| {
            let (ends, edge) = (edge::ends(unit)?, Edge::read(unit)?);
            Some(smallvec![ends.from.into(), ends.to.into(), number(edge.weight), edge.json.map(Reply::bulk).into()])
        }),
        _ if !has_value => Some(smallvec![member.into()]),
        _ => Some(match members::value_of(entry, kind, &member) {
            Reply::Double(score) => smallvec![member.into(), number(score)],
            text => smallvec![member.into(), text],
        }),
    };
    item.unwrap_or_default().into_iter()
}

fn page(entry: &mut Entry, kind: Kind, cursor: u64, count: usize) -> (Vec<Blob>, u64) {
    let order = index::by_hash(entry.shown(), kind);
    let (mut page, mut last_hash) = (Vec::new(), cursor);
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
}
