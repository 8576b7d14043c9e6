//! The commands that write any value: `JSON.SET`, `MERGE`, `DEL` and `CLEAR`.

use std::collections::BTreeMap;

use cellmesh_resp::Reply;

use super::canonical::Canonical;
use super::edit::{Edits, Grain, Target};
use super::node::Node;
use super::path::{Path, Segment, Selector};
use super::text::{self, Shape};
use super::visit::{find, find_distinct, no_document, no_match, parse_path, parse_value, with_root};
use super::{UNIT, optional_path};
use crate::Kind;
use crate::arguments::Args;
use crate::command::Keys;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::memory_key::MemoryKey;
use cellmesh_crdt::Key;

/// `JSON.SET key path json [NX | XX]`
pub fn set(entry: &mut Entry, args: Args) -> Outcome {
    let (may_add, may_replace) = match &args[2..] {
        [] => (true, true),
        [word] if word.eq_ignore_ascii_case(b"NX") => (true, false),
        [word] if word.eq_ignore_ascii_case(b"XX") => (false, true),
        _ => return Err(Failure::SYNTAX),
    };
    let (path, value) = (parse_path(args[0])?, parse_value(args[1])?);
    if path.segments.is_empty() && may_add && may_replace {
        // Nothing of the old document matters, so it is not looked at.
        entry.expect(Kind::Document)?;
        super::replace(entry, &value.text);
        return Ok(Reply::OK);
    }
    with_root(entry, |root, edits| {
        let matches = root.as_ref().map(|root| find_distinct(root, &path.segments)).transpose()?.unwrap_or_default();
        if matches.is_empty() {
            return if may_add { add(root.as_ref(), &path, &value, Grain::Whole, edits) } else { Ok(Reply::Null) };
        }
        if !may_replace {
            return Ok(Reply::Null);
        }
        matches.iter().try_for_each(|node| edits.assign(node, &value)).map(|()| Reply::OK)
    })
}

/// `JSON.MSET key path json [key path json ...]`
pub fn set_many(keys: &mut Keys, args: Args) -> Outcome {
    let (writes, []) = args.as_chunks::<3>() else { return Err(Failure::wrong_arity("json.mset")) };
    // Nothing is rolled back, so all the writes are first tried on copies.
    let mut copies = BTreeMap::new();
    for [name, write @ ..] in writes {
        let copy = match copies.remove(name) {
            Some(copy) => copy,
            None => keys.with(name, copy_of_document)?,
        };
        if Entry::with(copies.entry(name).or_insert(copy), |entry| set(entry, write))? == Reply::Null {
            return Err(no_match(&parse_path(write[0])?));
        }
    }
    writes.iter().try_fold(Reply::OK, |_, [name, write @ ..]| keys.with(name, |entry| set(entry, write)))
}

fn copy_of_document(entry: &mut Entry) -> Outcome<MemoryKey> {
    entry.expect(Kind::Document)?;
    let mut copy = MemoryKey::beside(entry);
    entry.unit(UNIT).into_iter().for_each(|unit| copy.replace_unit(unit.clone()));
    Ok(copy)
}

/// Adds the document, or the last member, that a path without matches names.
fn add(root: Option<&Node<'_>>, path: &Path<'_>, value: &Canonical, grain: Grain, edits: &mut Edits) -> Outcome {
    let Some((last, to_parent)) = path.segments.split_last() else {
        return edits.write(Target::new_document(), value, grain).map(|()| Reply::OK);
    };
    let root = root.ok_or_else(|| Failure::new("ERR new objects must be created at the root"))?;
    let is_definite = |segment: &Segment| segment.definite().is_some();
    match last.definite().filter(|_| to_parent.iter().all(is_definite)) {
        Some(Selector::Key(key)) => match find(root, to_parent)?.first() {
            Some(parent) if parent.shape() == Shape::Object => {
                edits.add_member(parent, (key, parent.next_order()), value, grain).map(|()| Reply::OK)
            }
            _ => Ok(Reply::Null),
        },
        Some(_) => Err(Failure::new("ERR array index out of range")),
        None => Err(Failure::new("ERR wrong static path")),
    }
}

/// `JSON.MERGE key path patch`, after RFC 7396. Each member that the patch names is a write of its own.
pub fn merge(entry: &mut Entry, args: Args) -> Outcome {
    let (path, patch) = (parse_path(args[0])?, parse_value(args[1])?);
    with_root(entry, |root, edits| {
        let matches = root.as_ref().map(|root| find_distinct(root, &path.segments)).transpose()?.unwrap_or_default();
        if matches.is_empty() {
            return add(root.as_ref(), &path, &patch, Grain::Members, edits);
        }
        matches.iter().try_for_each(|node| merge_into(node, &patch.text, edits)).map(|()| Reply::OK)
    })
}

fn merge_into(node: &Node<'_>, patch: &[u8], edits: &mut Edits) -> Outcome<()> {
    match (node.shape(), Shape::of(patch)) {
        (_, Shape::Null) if node.key().is_some() => edits.remove(node)?,
        (Shape::Object, Shape::Object) => {
            node.pass(patch.len() + text::members(patch).count() * node.place.len())?;
            let member = node.member_finder(text::members(patch).map(|(key, _)| key));
            for (order, (key, patch)) in (node.next_order()..).zip(text::members(patch)) {
                match member(key) {
                    Some(member) => merge_into(&member, patch, edits)?,
                    None if Shape::of(patch) == Shape::Null => {}
                    None => edits.add_member(node, (key, order), &without_nulls(patch)?, Grain::Members)?,
                }
            }
        }
        _ => edits.write(Target::of(node), &without_nulls(patch)?, Grain::Members)?,
    }
    Ok(())
}

/// What a patch makes of nothing.
fn without_nulls(patch: &[u8]) -> Outcome<Canonical> {
    fn write(patch: &[u8], out: &mut Vec<u8>) {
        if Shape::of(patch) != Shape::Object {
            return out.extend_from_slice(patch);
        }
        let members = text::members(patch).filter(|(_, value)| Shape::of(value) != Shape::Null);
        text::write_list(*b"{}", members, out, |(key, value), out| {
            text::write_key(key, out);
            write(value, out);
        });
    }
    let mut out = Vec::new();
    write(patch, &mut out);
    parse_value(&out)
}

/// `JSON.DEL key [path]`. A document that this leaves empty goes too, as in RedisJSON.
pub fn delete(entry: &mut Entry, args: Args) -> Outcome {
    let path = parse_path(optional_path(args)?)?;
    if entry.is_veiled() && matches!(args, [] | [b"$" | b"."]) {
        // That clears what has lost.
        entry.remove_unit(&[crate::Kind::Document.tag()]);
    }
    with_root(entry, |root, edits| {
        let matches = outermost(root.clone(), &path, |_| true)?;
        let is_emptied = |root: &Node<'_>| {
            matches
                .first()
                .is_some_and(|_| matches.iter().all(|node| node.depth == 1) && !root.has_more_than(matches.len()))
        };
        match root.filter(is_emptied) {
            Some(root) => edits.remove(&root)?,
            None => matches.iter().try_for_each(|node| edits.remove(node))?,
        }
        Ok(Reply::count(matches.len()))
    })
}

/// `JSON.CLEAR key [path]`
pub fn clear(entry: &mut Entry, args: Args) -> Outcome {
    let path = parse_path(optional_path(args)?)?;
    with_root(entry, |root, edits| {
        let has_content = |node: &Node<'_>| {
            if node.shape().is_number() { node.own_text() != b"0" } else { node.has_more_than(0) }
        };
        let matches = outermost(Some(root.ok_or_else(no_document)?), &path, has_content)?;
        for node in &matches {
            let cleared = match node.shape() {
                Shape::Object => "{}",
                Shape::Array => "[]",
                _ => "0",
            };
            edits.assign(node, &parse_value(cleared.as_bytes())?)?;
        }
        Ok(Reply::count(matches.len()))
    })
}

/// The wanted matches that lie inside no other.
fn outermost<'a>(
    root: Option<Node<'a>>,
    path: &Path<'_>,
    is_wanted: impl Fn(&Node<'a>) -> bool,
) -> Outcome<Vec<Node<'a>>> {
    let mut matches = root.map(|root| find(&root, &path.segments)).transpose()?.unwrap_or_default();
    matches.retain(is_wanted);
    matches.sort_by(|left, right| left.place.cmp(&right.place));
    matches.dedup_by(|later, earlier| later.place.starts_with(&earlier.place));
    Ok(matches)
}
