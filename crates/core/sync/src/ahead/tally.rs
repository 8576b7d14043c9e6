//! Walks a snapshot for a survey, and sums up each key from its dots alone.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Knowledge, Position, Span, Vector};
use cellmesh_replica::{Refusal, Snapshot};

use super::inner;
use super::mark::Mark;
use crate::fingerprint::Fingerprinter;

/// A key with more units is marked without being read to its end.
pub(super) const UNITS_MAX: usize = 1 << 14;

/// One key against one vector.
pub(super) struct Tally {
    pub mark: Mark,
    /// The digest of its versions that the vector covers. It is 0 for none.
    pub covered: u64,
    /// Whether it has others.
    pub has_others: bool,
    /// Whether it was too large to read, so that nothing else here is known.
    pub is_unread: bool,
}

/// Tallies the keys from the start of the span, until about `units_max` were read or `has_room` says no.
///
/// Returns where it ended, which is between two positions.
pub(super) fn walk(
    snapshot: &Snapshot,
    span: &Span,
    vector: &Vector,
    units_max: usize,
    mut has_room: impl FnMut(Tally) -> bool,
) -> Result<Border, Refusal> {
    let (mut rest, mut units, mut is_full) = (span.clone(), 0, false);
    let mut open: Option<((Position, Blob), usize, Tally)> = None;
    while !rest.is_empty() {
        let mut next = rest.end.clone();
        snapshot.scan(&rest.clone(), |stored| {
            if let Some(((position, _), _, tally)) =
                open.take_if(|(name, ..)| (name.0, &name.1) != (stored.position, &stored.key))
            {
                is_full |= !has_room(tally) || units >= units_max;
                if is_full && position != stored.position {
                    (next, rest.end) = (Border::before(stored.position), Border::before(stored.position));
                    return ControlFlow::Break(());
                }
            }
            let (_, key_units, tally) = open.get_or_insert_with(|| {
                let mark = Mark::of(stored.position, &stored.key);
                (
                    (stored.position, stored.key.clone()),
                    0,
                    Tally { mark, covered: 0, has_others: false, is_unread: false },
                )
            });
            (units, *key_units) = (units + 1, *key_units + 1);
            if *key_units > UNITS_MAX {
                (tally.is_unread, next) = (true, Border::after_key(stored.position, &stored.key));
                return ControlFlow::Break(());
            }
            let fingerprinter = Fingerprinter::new(&stored.key, &stored.unit.name);
            for (part, version) in
                stored.unit.parts.iter().flat_map(|part| part.versions.iter().map(move |it| (part, it)))
            {
                if vector.has(version.dot) {
                    tally.covered ^= fingerprinter.of(&part.name, version.dot);
                } else {
                    tally.has_others = true;
                }
            }
            ControlFlow::Continue(())
        })?;
        rest.start = next;
    }
    open.map(|(.., tally)| has_room(tally));
    Ok(rest.end)
}

/// Cuts a span of whole positions wherever the knowledge changes, but not around the keys of [`exceptions`].
pub(super) fn stretches(knowledge: &Knowledge, span: &Span) -> Vec<(Span, Vector)> {
    let mut stretches: Vec<(Span, Vector)> = Vec::new();
    for (piece, known) in knowledge.pieces(span) {
        let start = inner(&piece.start).map_or(piece.start.clone(), |(position, _)| Border::after(position));
        let end = inner(&piece.end).map_or(piece.end.clone(), |(position, _)| Border::before(position));
        match stretches.last_mut() {
            _ if start >= end => (),
            Some((_, last)) if *last == known => (),
            Some((last, _)) => {
                last.end = start.clone();
                stretches.push((start..span.end.clone(), known));
            }
            None => stretches.push((span.clone(), known)),
        }
    }
    if stretches.is_empty() { vec![(span.clone(), knowledge.least(span))] } else { stretches }
}

/// The keys with knowledge of their own. They count as pending, since their stretch's vector says nothing of them.
pub(super) fn exceptions(knowledge: &Knowledge, span: &Span) -> BTreeSet<Mark> {
    let pieces = knowledge.pieces(span);
    pieces.iter().filter_map(|(piece, _)| inner(&piece.start)).map(|(position, _)| Mark::any_at(position)).collect()
}
