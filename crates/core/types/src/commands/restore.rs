//! `KEY.RESTORE`: writing back what `KEY.READ` once gave, so that it loses to every concurrent write.

use cellmesh_crdt::Key;
use cellmesh_resp::Reply;

use super::keys::Contents;
use crate::arguments::{Args, integer, keyword};
use crate::command::Command;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::memory_key::MemoryKey;

pub(super) const COMMANDS: &[Command] = &[Command::write("key.restore", -6, restore)];

/// Earlier than the time of any other assignment.
const TIME_MS: u64 = 0;

/// `NX|XX type deadline item…`. `NX` makes a key that is absent, and `XX` adds the members that such a collection lacks.
fn restore(entry: &mut Entry, args: Args) -> Outcome {
    let is_new = match &*keyword(args[0]) {
        b"nx" => true,
        b"xx" => false,
        _ => return Err(Failure::SYNTAX),
    };
    let deadline_ms = match integer(args[2])? {
        -1 => None,
        time_ms => Some(
            u64::try_from(time_ms).or(Err(Failure::new("ERR the deadline is a Unix time in milliseconds, or -1")))?,
        ),
    };
    let contents = Contents { deadline_ms, ..parse(args[1], &args[3..])? };
    if !is_new && !contents.kind.is_collection() {
        return Err(Failure::new("ERR XX is for the further members of a collection"));
    }
    let fits = match is_new {
        true => !entry.exists() && deadline_ms.is_none_or(|deadline_ms| deadline_ms > entry.clock_ms()),
        false => entry.kind() == Some(contents.kind),
    };
    if fits {
        entry.fix_time(TIME_MS);
        if is_new { _ = contents.write(entry, false) } else { contents.add_absent(entry) }
    }
    Ok(fits.into())
}

/// Has the type's own command check the items and give them their stored form.
fn parse(name: &[u8], items: Args) -> Outcome<Contents> {
    let is_named = |kind: &Kind| name.eq_ignore_ascii_case(kind.name().as_bytes());
    let kinds = [Kind::String, Kind::Document, Kind::Hash, Kind::Set, Kind::Ranked, Kind::Graph];
    let kind = kinds.into_iter().find(is_named).ok_or(Failure::new("ERR no key of that type can be restored"))?;
    let mut key = MemoryKey::blank();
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
