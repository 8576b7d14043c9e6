//! Turns a chunk into frames that list only what is news to this cell, so that only that is logged and passed on.

use std::ops::ControlFlow;

use cellmesh_crdt::{Frame, KeyDelta, Knowledge, Part, Span, Unit, Vector};
use cellmesh_replica::Snapshot;
use itertools::Itertools;

use crate::chunk::{Cutter, Entry};
use crate::{Chunk, Error, Limits};

/// The frames that bring the snapshot's cell up to the chunk within `span`, which must lie in the chunk's.
///
/// They hold for any later state of that cell too, since their `base` is the snapshot's knowledge. A chunk with a base
/// names all its removals, so it may also build on what the cell has `staged`, unless it only [demands](Chunk::demanding).
pub fn frames<'a>(
    (snapshot, staged): (&'a Snapshot, &Knowledge),
    chunk: &'a Chunk,
    span: &Span,
    limits: Limits,
) -> impl Iterator<Item = Result<Frame, Error>> + use<'a> {
    let behind = snapshot.knowledge().pieces(span).into_iter().filter(|(_, known)| !known.covers(&chunk.known));
    let with_base = |(span, known): (Span, Vector)| {
        let known = if chunk.base != chunk.known && staged.covers(&span, &chunk.base) {
            known.join(&chunk.base)
        } else {
            known
        };
        (span, known)
    };
    Vec::from_iter(behind.map(with_base)).into_iter().flat_map(move |(mut rest, known)| {
        std::iter::from_fn(move || (!rest.is_empty()).then(|| next_frame(snapshot, chunk, &mut rest, &known, limits)))
    })
}

/// Takes one frame off the front of `rest`. A small chunk can stand for any number of removals, hence the limit.
fn next_frame(
    snapshot: &Snapshot,
    chunk: &Chunk,
    rest: &mut Span,
    known: &Vector,
    limits: Limits,
) -> Result<Frame, Error> {
    if !known.covers(&chunk.base) {
        rest.start = rest.end.clone();
        return Err(Error::Behind);
    }
    let (mut losers, mut end) = (Vec::new(), rest.end.clone());
    // Only removals that the chunk cannot name take a look at all that is here.
    let unnamed =
        rest.start.clone()..if known.covers(&chunk.removals.forgotten) { &rest.start } else { &rest.end }.clone();
    let mut cutter = Cutter::new(limits);
    snapshot.scan(&unnamed, |mine| {
        if let Some(border) = cutter.end_before(&mine, losers.len(), 0) {
            end = border;
            return ControlFlow::Break(());
        }
        let mine = Entry { position: mine.position, key: mine.key, unit: mine.unit };
        losers.extend(losses(chunk, mine));
        ControlFlow::Continue(())
    })?;
    let span = std::mem::replace(&mut rest.start, end.clone())..end;

    let removals = chunk.removals.between(&span, known, &chunk.known);
    let index_of = |border| chunk.entries.partition_point(|entry| entry.is_before(border));
    let news = chunk.entries[index_of(&span.start)..index_of(&span.end)].iter().filter_map(|theirs| {
        let is_news = |part: &&Part| {
            part.versions.iter().any(|version| !known.has(version.dot))
                || removals.name(theirs.position, &theirs.key, &theirs.unit.name, &part.name)
        };
        with_parts(theirs, theirs.unit.parts.iter().filter(is_news).cloned())
    });
    let mut keys: Vec<KeyDelta> = Vec::new();
    for Entry { position, key, unit } in news.merge_by(losers, |left, right| left.place() <= right.place()) {
        let delta = KeyDelta { position, key, whole: false, units: [unit].into() };
        match keys.last_mut().filter(|last| last.order() == delta.order()) {
            Some(last) => last.absorb(delta),
            None => keys.push(delta),
        }
    }
    let keys = KeyDelta::merge(removals.deltas(), keys);
    Ok(Frame { span, base: known.clone(), upto: chunk.known.clone(), swept: true, keys, removals })
}

/// The chunk's state of each of my parts from which its writer removed a version.
fn losses(chunk: &Chunk, mine: Entry) -> Option<Entry> {
    let found = chunk.entries.binary_search_by(|theirs| theirs.place().cmp(&mine.place()));
    let touched = mine.unit.parts.iter().filter_map(|part| {
        let theirs = found.map_or(&[][..], |index| chunk.entries[index].unit.versions(&part.name));
        let mut dots = part.versions.iter().map(|version| version.dot);
        let lost = dots.any(|dot| chunk.known.has(dot) && theirs.iter().all(|version| version.dot != dot));
        lost.then(|| Part { name: part.name.clone(), versions: theirs.into() })
    });
    with_parts(&mine, touched)
}

/// The entry's place with other parts, unless there are none.
fn with_parts(entry: &Entry, parts: impl Iterator<Item = Part>) -> Option<Entry> {
    let unit = Unit { name: entry.unit.name.clone(), parts: parts.collect() };
    (!unit.parts.is_empty()).then(|| Entry { position: entry.position, key: entry.key.clone(), unit })
}
