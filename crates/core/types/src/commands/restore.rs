//! Writing back what `KEY.READ` once gave: `KEY.RESTORE` loses to every concurrent write, and `KEY.ADD` gives each member its own end.
//!
//! A value that is written back is a new write. So `KEY.WRITES` and `KEY.SEEN` tell whether the old ones may still arrive.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Key, Vector};
use cellmesh_resp::Reply;
use itertools::Itertools;

use super::contents::{Contents, by_end};
use super::portable::Pair;
use crate::arguments::{Args, integer, keyword};
use crate::command::Command;
use crate::entry::Entry;
use crate::expiry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::memory_key::MemoryKey;
use crate::stream::portable::Imported;
use crate::stream::{group, unborn};
use crate::value::{self, ASSIGNMENT};

pub(super) const COMMANDS: &[Command] = &[
    Command::write("key.restore", -6, restore),
    Command::write("key.add", -5, add),
    Command::write("key.put", -5, put),
    Command::read("key.writes", 2, writes),
    Command::read("key.seen", 3, seen),
];

/// Earlier than the time of any other assignment.
const TIME_MS: u64 = 0;

/// `NX|XX type deadline item…`. `NX` makes a key that is absent, and `XX` adds the members that such a collection lacks.
fn restore(entry: &mut Entry, args: Args) -> Outcome {
    let is_new = match &*keyword(args[0]) {
        b"nx" => true,
        b"xx" => false,
        _ => return Err(Failure::SYNTAX),
    };
    let deadline_ms = deadline(args[2])?;
    let kind = kind_named(args[1])?;
    let (contents, pairs) = match kind.is_sequence() {
        true => (None, Pair::parse_all(kind, &args[3..])?),
        false => (Some(Contents { deadline_ms, ..parse(args[1], &args[3..])? }), Vec::new()),
    };
    if !is_new && !kind.is_collection() {
        return Err(Failure::new("ERR XX is for the further members of a collection"));
    }
    let fits = match is_new {
        true => !entry.exists() && deadline_ms.is_none_or(|deadline_ms| deadline_ms > entry.clock_ms()),
        false => entry.kind() == Some(kind),
    };
    if fits {
        entry.fix_time(TIME_MS);
        match contents {
            Some(contents) if is_new => _ = contents.write(entry, false),
            Some(contents) => contents.add_absent(entry),
            None => {
                is_new.then(|| entry.delete());
                pairs.into_iter().for_each(|pair| pair.write(entry, false));
                deadline_ms.filter(|_| is_new).inspect(|_| entry.set_deadline(deadline_ms));
            }
        }
    }
    Ok(fits.into())
}

/// `type member value [member value …]`, for a list or a stream. Sent again, it changes nothing.
fn put(entry: &mut Entry, args: Args) -> Outcome {
    let kind = kind_named(args[0]).ok().filter(|kind| kind.is_sequence());
    let kind = kind.ok_or(Failure::new("ERR KEY.PUT takes a list or a stream"))?;
    let mut pairs = Pair::parse_all(kind, &args[1..])?;
    entry.expect(kind)?;
    let live = check_groups(entry, pairs.iter_mut())?;
    pairs.into_iter().filter(|pair| !is_of_any(pair, &live)).for_each(|pair| pair.write(entry, true));
    Ok(Reply::OK)
}

/// Refuses a group whose earlier pieces have gone. Returns the groups that these pairs would make, and that exist. Those
/// gain nothing, since their readers may have finished it.
fn check_groups<'a, 'b: 'a>(entry: &mut Entry, pairs: impl Iterator<Item = &'a mut Pair<'b>>) -> Outcome<Vec<Vec<u8>>> {
    let (mut live, mut in_pieces) = (Vec::new(), Vec::new());
    for pair in pairs {
        let Pair::OfStream(record @ (Imported::Group { .. } | Imported::Piece { .. })) = pair else { continue };
        let name = record.group().unwrap_or_default().to_vec();
        match record {
            _ if group::exists(entry.shown(), &name) => live.push(name),
            Imported::Group { is_last_piece, .. } => *is_last_piece = in_pieces.contains(&name),
            Imported::Piece { ahead, .. } if !in_pieces.contains(&name) => {
                unborn::check(entry, &name, *ahead)?;
                in_pieces.push(name);
            }
            _ => {}
        }
    }
    Ok(live)
}

fn is_of_any(pair: &Pair, groups: &[Vec<u8>]) -> bool {
    matches!(pair, Pair::OfStream(record) if groups.iter().any(|name| record.group() == Some(name)))
}

/// [`add`] for a list or a stream. What is there stays as it is.
fn add_pairs(entry: &mut Entry, kind: Kind, rows: &[[&[u8]; 3]]) -> Outcome {
    let rows = rows.iter().map(|[end, member, value]| Ok((deadline(end)?, Pair::parse(kind, member, value)?)));
    let mut rows = rows.collect::<Outcome<Vec<_>>>()?;
    rows.retain(|(end_ms, _)| end_ms.is_none_or(|end_ms| end_ms > entry.clock_ms()));
    entry.expect(kind)?;
    let (count, live) = (rows.len(), check_groups(entry, rows.iter_mut().map(|(_, pair)| pair))?);
    rows.retain(|(_, pair)| !is_of_any(pair, &live));
    // They keep their order, since a group must follow the entries.
    for (end_ms, pairs) in &rows.into_iter().chunk_by(|(end_ms, _)| *end_ms) {
        entry.write_until(end_ms, |entry| pairs.for_each(|(_, pair)| pair.write(entry, false)));
    }
    Ok(Reply::count(count))
}

/// `type deadline item [deadline item …]`. A member that is there already keeps the later of its two ends.
fn add(entry: &mut Entry, args: Args) -> Outcome {
    let kind = kind_named(args[0])?;
    let item_words = match kind {
        Kind::Set => 1,
        Kind::Hash | Kind::Ranked | Kind::List | Kind::Stream => 2,
        Kind::Graph => 4,
        _ => return Err(Failure::new("ERR only the members of a collection can have their own ends")),
    };
    let (rows, mut members) = (args[1..].chunks_exact(1 + item_words), BTreeMap::new());
    if !rows.remainder().is_empty() {
        return Err(Failure::wrong_arity("key.add"));
    }
    if kind.is_sequence() {
        return add_pairs(entry, kind, args[1..].as_chunks().0);
    }
    for row in rows {
        let (end_ms, item) = (deadline(row[0])?, parse(args[0], &row[1..])?.members.into_iter());
        if end_ms.is_none_or(|end_ms| end_ms > entry.clock_ms()) {
            members.extend(item.map(|(member, payload)| (kind.unit_name(&member), (end_ms, payload))));
        }
    }
    entry.expect(kind)?;
    let (count, ends, deadline_ms) =
        (members.len(), expiry::ends_of_values(entry, members.keys()), entry.deadline_ms());
    let members = members.into_iter().enumerate().map(|(index, (name, (end_ms, payload)))| {
        let own_ms = ends.get(index).map_or(deadline_ms, |end| end.last_ms);
        let later_ms = || Some(end_ms?.max(own_ms?));
        (if entry.has_unit(&name) { later_ms() } else { end_ms }, (name, payload))
    });
    for (end_ms, members) in by_end(members) {
        entry.write_until(end_ms, |entry| {
            for (name, payload) in members {
                match kind {
                    Kind::Set => entry.put(&name, ASSIGNMENT, 0, payload),
                    _ => value::assign(entry, &name, payload),
                }
            }
        });
    }
    Ok(Reply::count(count))
}

fn writes(entry: &mut Entry, _: Args) -> Outcome {
    let mut writes = Vector::default();
    // Hiding what has ended or was erased makes up versions that no write has made.
    entry.stored().scan(b"", &mut |unit| {
        let dots = unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot);
        dots.filter(|dot| !dot.is_pending()).for_each(|dot| writes = writes.with(dot));
        ControlFlow::Continue(())
    });
    Ok(Reply::bulk(postcard::to_stdvec(&writes).expect("a vector can be encoded")))
}

fn seen(entry: &mut Entry, args: Args) -> Outcome {
    Ok(entry.seen().covers(&crate::revival::parse_writes(args[0])?).into())
}

fn deadline(word: &[u8]) -> Outcome<Option<u64>> {
    match integer(word)? {
        -1 => Ok(None),
        time_ms @ 0.. => Ok(Some(time_ms.unsigned_abs())),
        _ => Err(Failure::new("ERR the deadline is a Unix time in milliseconds, or -1")),
    }
}

fn kind_named(name: &[u8]) -> Outcome<Kind> {
    let is_named = |kind: &Kind| name.eq_ignore_ascii_case(kind.name().as_bytes());
    let mut kinds = Kind::ALL.into_iter().filter(|kind| *kind != Kind::Stock);
    kinds.find(is_named).ok_or(Failure::new("ERR no key of that type can be restored"))
}

/// Has the type's own command check the items and give them their stored form.
fn parse(name: &[u8], items: Args) -> Outcome<Contents> {
    let (kind, mut key) = (kind_named(name)?, MemoryKey::blank());
    let mut run =
        |words: &[&[u8]]| match Command::find(words[0]).expect("it is in the table").run(words, &mut [&mut key]) {
            Reply::Error(text) => Err(Failure::from(text.to_string())),
            _ => Ok(()),
        };
    match (kind, items) {
        (Kind::String, [value]) => run(&[b"set", b"", value])?,
        (Kind::Document, [text]) => run(&[b"json.set", b"", b"$", text])?,
        (Kind::Set, _) => run(&[&[&b"sadd"[..], b""], items].concat())?,
        (Kind::Hash, _) => run(&[&[&b"hset"[..], b""], items].concat())?,
        (Kind::Ranked, _) if items.len().is_multiple_of(2) => {
            items.chunks(2).try_for_each(|item| run(&[b"zadd", b"", item[1], item[0]]))?;
        }
        (Kind::Graph, _) if items.len().is_multiple_of(4) => {
            for edge in items.chunks(4) {
                run(&[&[&b"edge.add"[..], b""][..], if edge[3].is_empty() { &edge[..3] } else { edge }].concat())?;
            }
        }
        _ => return Err(Failure::SYNTAX),
    }
    Entry::with(&mut key, Contents::read).ok_or(Failure::SYNTAX)
}
