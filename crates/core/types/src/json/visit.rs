//! What all commands on a path share: finding its matches, and replying in the path's dialect.

use std::collections::BTreeSet;

use cellmesh_crdt::{Key, Unit};
use cellmesh_resp::Reply;

use super::UNIT;
use super::canonical::Canonical;
use super::edit::Edits;
use super::meter::Meter;
use super::node::Node;
use super::path::{Path, Segment};
use super::select::select;
use super::stored::Document;
use super::text::Shape;
use crate::entry::Entry;
use crate::failure::{Failure, Outcome};
use crate::{Kind, index};

/// What a command may keep without asking for room.
const ROOM_BYTES_FREE: usize = 1 << 20;
const ROOM_BYTES_PER_PIECE: usize = 4 << 10;

/// Runs `plan` on the document's root, if it has one, and then makes the planned writes unless it failed.
///
/// The key cannot be asked for room while its unit is read, so a plan that outgrows its room is made again with more.
pub fn with_root<T>(entry: &mut Entry, plan: impl Fn(Option<Node<'_>>, &mut Edits) -> Outcome<T>) -> Outcome<T> {
    entry.expect(Kind::Document)?;
    let (closings, no_unit, mut room_bytes) = (entry.closings(), Unit::default(), ROOM_BYTES_FREE);
    let kept = index::existing(entry.shown()).and_then(|indexes| indexes.document.take());
    let mut counts = kept.map(|counts| *counts).unwrap_or_default();
    let (answer, edits) = loop {
        let mut document = Document::new(entry.unit(UNIT).unwrap_or(&no_unit), &closings);
        (document.counts, document.meter) = (counts.into(), Meter::with_room(room_bytes).into());
        let mut edits = Edits::new(document.meter.clone());
        let answer = plan(Node::root(&document), &mut edits);
        counts = document.counts.take();
        let Some(needed_bytes) = document.meter.room_needed() else { break (answer?, edits) };
        drop((answer, edits));
        entry.take_room((needed_bytes - room_bytes) / ROOM_BYTES_PER_PIECE, ROOM_BYTES_PER_PIECE);
        room_bytes = needed_bytes;
    };
    edits.apply(entry, &mut counts);
    if counts.len() > 0 {
        index::of(entry.shown()).document = Some(Box::new(counts));
    }
    Ok(answer)
}

pub fn parse_path(source: &[u8]) -> Outcome<Path<'_>> {
    Path::parse(source).map_err(refusal)
}

pub fn parse_value(json: &[u8]) -> Outcome<Canonical> {
    Canonical::parse(json).map_err(refusal)
}

pub fn refusal(cause: impl std::fmt::Display) -> Failure {
    format!("ERR {cause}").into()
}

pub fn no_document() -> Failure {
    Failure::new("ERR could not perform this operation on a key that doesn't exist")
}

pub fn no_match(path: &Path<'_>) -> Failure {
    Failure::from(format!("ERR Path '{}' does not exist", path.source.escape_debug()))
}

/// The matches of a path.
pub fn find<'a>(root: &Node<'a>, segments: &[Segment]) -> Outcome<Vec<Node<'a>>> {
    map_matches(root, segments, |node| node.meter().hold(node.place.len()).map(|()| node.clone()))
}

/// What `keep` makes of each match of a path.
pub fn map_matches<'a, T>(
    root: &Node<'a>,
    segments: &[Segment],
    keep: impl Fn(&Node<'a>) -> Outcome<T>,
) -> Outcome<Vec<T>> {
    let mut kept = Vec::new();
    select(root, segments, &mut |node| {
        kept.push(keep(node)?);
        root.meter().hold(size_of::<T>())
    })?;
    Ok(kept)
}

/// The first match of a path.
pub fn find_first<'a>(root: &Node<'a>, segments: &[Segment]) -> Outcome<Option<Node<'a>>> {
    let mut first = None;
    select(root, segments, &mut |node| {
        first.get_or_insert_with(|| node.clone());
        Ok(())
    })?;
    Ok(first)
}

/// The matches of a path, each once.
pub fn find_distinct<'a>(root: &Node<'a>, segments: &[Segment]) -> Outcome<Vec<Node<'a>>> {
    let mut matches = find(root, segments)?;
    if matches.len() > 1 {
        let mut seen = BTreeSet::new();
        matches.retain(|node| seen.insert(node.place.clone()));
    }
    Ok(matches)
}

/// Answers for each match of the right shape. A legacy path gives the first answer alone.
pub fn read_each(entry: &mut Entry, path: &[u8], shape: Shape, answer: impl Fn(&Node<'_>) -> Outcome) -> Outcome {
    let path = parse_path(path)?;
    with_root(entry, |root, _| {
        let Some(root) = root else { return if path.is_legacy { Ok(Reply::Null) } else { Err(no_document()) } };
        if !path.is_legacy {
            let answer = |node: &Node<'_>| if node.shape() == shape { answer(node) } else { Ok(Reply::Null) };
            return map_matches(&root, &path.segments, answer).map(Reply::Array);
        }
        match find_first(&root, &path.segments)? {
            Some(node) if node.shape() == shape => answer(&node),
            Some(node) => Err(wrong_shape(shape, node.shape())),
            None if shape == Shape::Object => Ok(Reply::Null),
            None => Err(no_match(&path)),
        }
    })
}

/// Plans a write to each match of the right shape. A legacy path gives the last answer alone.
pub fn write_each(
    entry: &mut Entry,
    path: &Path<'_>,
    shape: Shape,
    plan: impl Fn(&Node<'_>, &mut Edits) -> Outcome,
) -> Outcome {
    with_root(entry, |root, edits| {
        let matches = find_distinct(&root.ok_or_else(no_document)?, &path.segments)?;
        let fits = |node: &Node<'_>| node.shape() == shape || node.shape().is_number() && shape.is_number();
        let answers = matches.iter().map(|node| fits(node).then(|| plan(node, edits)).transpose());
        let answers: Vec<_> = answers.collect::<Result<_, _>>()?;
        if !path.is_legacy {
            return Ok(Reply::Array(answers.into_iter().map(|answer| answer.unwrap_or(Reply::Null)).collect()));
        }
        let missing = || matches.first().map_or_else(|| no_match(path), |node| wrong_shape(shape, node.shape()));
        answers.into_iter().flatten().next_back().ok_or_else(missing)
    })
}

fn wrong_shape(expected: Shape, found: Shape) -> Failure {
    Failure::from(format!(
        "WRONGTYPE wrong type of path value - expected {} but found {}",
        expected.name(),
        found.name()
    ))
}
