//! Lists and streams as pairs of a member and a value, which `KEY.READ` gives and `KEY.PUT` takes.
//!
//! A list's member is its rank, so writing an element back where it still is changes nothing.

use cellmesh_crdt::{Blob, Key};
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::scans::PAGE_BYTES;
use crate::arguments::{self, Args, keyword};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::index::sorted;
use crate::json::place::rank;
use crate::kind::Kind;
use crate::list::{self, REPLACEMENT};
use crate::stream::layout::{Role, entry_name};
use crate::stream::portable::{Exporter, Imported};
use crate::value::ASSIGNMENT;

/// What a rank starts with, so that it is told from an index.
const RANK_MARK: &str = "r";

/// A page in the form of a scan's, and the names of its units. `args` starts with the cursor.
pub(super) fn page(entry: &mut Entry, kind: Kind, args: Args) -> Outcome<(Reply, Vec<Blob>)> {
    let count = match &args[1..] {
        [] => 10,
        [word, count] if *keyword(word) == *b"count" => arguments::count(count, 1, Failure::SYNTAX)?,
        _ => return Err(Failure::SYNTAX),
    };
    let from = if args[0] == b"0" { Ok(Vec::new()) } else { hex::decode(args[0]) };
    let from = kind.unit_name(&from.map_err(|_| Failure::new("ERR invalid cursor"))?);
    let last = if kind == Kind::List { kind.unit_name(b"") } else { Role::Pending.name(b"") };
    let key = entry.shown();
    let ranks = sorted(key).between(&from, &last);
    let count = count.min(PAGE_BYTES / size_of::<Reply>());
    let names = sorted(key).map(ranks.start..ranks.end.min(ranks.start + count + 1), Blob::new);
    let (mut exporter, mut words, mut listed, mut bytes) = (Exporter { group: None }, Vec::new(), Vec::new(), 0);
    let mut rest = names.iter();
    for name in rest.by_ref().take(count) {
        let pair = match kind {
            Kind::List => entry
                .unit(name)
                .and_then(list::element)
                .map(|value| [Reply::bulk(format!("{RANK_MARK}{}", hex::encode(&name[1..]))), value.clone().into()]),
            _ => exporter.pair(entry, name).map(|pair| pair.map(Reply::bulk)),
        };
        listed.extend(pair.is_some().then(|| name.clone()));
        words.extend(pair.into_iter().flatten().inspect(|word| bytes += word.wire_bytes()));
        if bytes >= PAGE_BYTES {
            break;
        }
    }
    let cursor = rest.next().map_or_else(|| "0".to_owned(), |name| hex::encode(&name[1..]));
    Ok((Reply::Array(vec![Reply::bulk(cursor), Reply::Array(words)]), listed))
}

/// A pair that has been checked.
pub(super) enum Pair<'a> {
    Element { rank: Vec<u8>, value: &'a [u8] },
    OfStream(Imported),
}

impl<'a> Pair<'a> {
    pub fn parse_all(kind: Kind, words: Args<'a>) -> Outcome<Vec<Self>> {
        let pairs = arguments::pairs(words).ok_or(Failure::SYNTAX)?;
        pairs.iter().map(|[member, value]| Self::parse(kind, member, value)).try_collect()
    }

    pub fn parse(kind: Kind, member: &[u8], value: &'a [u8]) -> Outcome<Self> {
        if kind == Kind::Stream {
            return Imported::parse(member, value).map(Self::OfStream);
        }
        let rank = match member.strip_prefix(RANK_MARK.as_bytes()) {
            Some(digits) => hex::decode(digits).ok().filter(|rank| rank::is_well_formed(rank)),
            None => str::from_utf8(member).ok().and_then(|text| text.parse().ok()).map(rank::of_index),
        };
        let rank =
            rank.ok_or(Failure::new("ERR a list's member is a number from 0 on, or the rank that an export gave"))?;
        Ok(Self::Element { rank, value })
    }

    /// An element or an entry that is there stays as it is, unless the pair `replaces` it.
    pub fn write(self, entry: &mut Entry, replaces: bool) {
        match self {
            Self::OfStream(Imported::Entry(id, _)) if !replaces && entry.has_unit(&entry_name(id)) => {}
            Self::Element { rank, .. } if !replaces && entry.has_unit(&Kind::List.unit_name(&rank)) => {}
            Self::OfStream(imported) => imported.write(entry),
            Self::Element { rank, value } => {
                let name = Kind::List.unit_name(&rank);
                let time_ms = entry.hybrid_time_ms();
                entry.put(&name, ASSIGNMENT, time_ms, value.into());
                entry.remove(&name, REPLACEMENT);
            }
        }
    }
}
