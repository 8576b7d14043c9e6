//! The five commands of `MESH FINAL`. Each is the removal that it wraps, with another handler and another first word.
//!
//! The writes that [undo a pop](crate::Undoing) are such variants too. No client has asked for them, so they end no seal.

use cellmesh_resp::{Args as Request, Reply};

use crate::arguments::{self, Args};
use crate::command::{Command, Handler, KeyLayout, Keys};
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::kind::Kind;
use crate::{edge, returned};

const PREFIX: &str = "mesh final ";

const FINALS: [(&str, Handler); 5] = [
    ("mesh final del", Handler::Many(KeyLayout::AllBut(0), delete)),
    ("mesh final hdel", Handler::One(|entry, args| remove_members(entry, Kind::Hash, args))),
    ("mesh final srem", Handler::One(|entry, args| remove_members(entry, Kind::Set, args))),
    ("mesh final zrem", Handler::One(|entry, args| remove_members(entry, Kind::Ranked, args))),
    ("mesh final edge.del", Handler::One(remove_edge)),
];

const RETURNS: [(&str, Handler); 3] = [
    ("returning lpush", Handler::One(|entry, args| put_back(entry, "lpush", args))),
    ("returning rpush", Handler::One(|entry, args| put_back(entry, "rpush", args))),
    ("returning zadd", Handler::One(|entry, args| put_back(entry, "zadd", args))),
];

pub(crate) fn commands() -> impl Iterator<Item = Command> {
    FINALS.into_iter().chain(RETURNS).map(|(word, handler)| {
        let plain = Command::all().find(|command| word.rsplit(' ').next() == Some(command.name));
        plain.expect("it is in the table").varied(word, handler)
    })
}

/// Makes one word of the three that begin a final removal at this place of a request, so that [`Command::find`] knows it.
#[inline]
pub fn fuse_final(request: &mut Request, at: usize) {
    if let Some([mesh, verb, name, ..]) = request.get(at..)
        && mesh.eq_ignore_ascii_case(b"mesh")
        && verb.eq_ignore_ascii_case(b"final")
        && let Some((word, _)) =
            FINALS.iter().find(|(word, _)| name.eq_ignore_ascii_case(&word.as_bytes()[PREFIX.len()..]))
    {
        request.drain(at..at + 2);
        request[at] = word.as_bytes();
    }
}

fn delete(keys: &mut Keys, names: Args) -> Outcome {
    Ok(Reply::count(names.iter().filter(|name| keys.with(name, Entry::delete_finally)).count()))
}

fn remove_members(entry: &mut Entry, kind: Kind, members: Args) -> Outcome {
    entry.expect(kind)?;
    Ok(Reply::count(members.iter().filter(|member| entry.remove_finally(&kind.unit_name(member))).count()))
}

/// The element's identity comes last. Had the pop not run, a final removal would have taken the element.
fn put_back(entry: &mut Entry, name: &str, args: Args) -> Outcome {
    let (identity, args) = args.split_last().ok_or(Failure::SYNTAX)?;
    let identity = (*identity).try_into().map_err(|_| Failure::SYNTAX)?;
    let member = match (name, args) {
        ("zadd", [b"nx", score, member]) => Some((Kind::Ranked.unit_name(member), arguments::float(score)?)),
        ("lpush" | "rpush", [_]) => None,
        _ => return Err(Failure::SYNTAX),
    };
    if entry.is_veiled() || member.as_ref().is_some_and(|(unit_name, _)| entry.is_member_sealed(unit_name)) {
        return Ok(Reply::count(0));
    }
    let reply = Command::find(name.as_bytes()).expect("it is in the table").run_on(entry, args)?;
    match member {
        None => returned::keep_at_end(entry, name == "rpush", identity),
        Some(_) if reply == Reply::count(0) => {}
        Some((unit_name, score)) => returned::keep_with_score(entry, &unit_name, score, identity),
    }
    Ok(reply)
}

fn remove_edge(entry: &mut Entry, args: Args) -> Outcome {
    entry.expect(Kind::Graph)?;
    Ok(entry.remove_finally(&edge::unit_name(args[0], args[1])).into())
}
