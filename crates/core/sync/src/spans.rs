//! Small sums over sets and maps of spans.

pub(crate) use cellmesh_crdt::without;
use cellmesh_crdt::{Border, KeyDelta, Knowledge, Position, Span, Spans, Unit, Vector, overlap};
use itertools::Itertools;
use rangemap::RangeMap;

/// The parts of a set that lie in the span.
pub(crate) fn within(spans: &Spans, span: &Span) -> Vec<Span> {
    spans.overlapping(span).filter_map(|piece| overlap(piece, span)).collect()
}

/// The parts of a map that lie in the span.
pub(crate) fn entries_within<V: Clone + Eq>(map: &RangeMap<Border, V>, span: &Span) -> Vec<(Span, V)> {
    map.overlapping(span).filter_map(|(piece, value)| Some((overlap(piece, span)?, value.clone()))).collect()
}

/// The span, cut wherever either knowledge changes, with both vectors.
pub(crate) fn overlay(left: &Knowledge, right: &Knowledge, span: &Span) -> Vec<(Span, Vector, Vector)> {
    let cut = |(piece, left): (Span, Vector)| {
        right.pieces(&piece).into_iter().map(move |(piece, right)| (piece, left.clone(), right))
    };
    left.pieces(span).into_iter().flat_map(cut).collect()
}

/// As much of the knowledge in the span as this many stretches can say.
pub(crate) fn coarsen(knowledge: &Knowledge, span: &Span, stretches_max: usize) -> Knowledge {
    let pieces = knowledge.pieces(span);
    let least =
        |(left, known): (Span, Vector), (right, other): (Span, Vector)| (left.start..right.end, known.meet(&other));
    let groups = pieces.chunks(pieces.len().div_ceil(stretches_max).max(1));
    Vec::from_iter(groups.filter_map(|group| group.iter().cloned().reduce(least))).into()
}

/// The order in which a backlog crosses a link: highest first, and 0 where none is set.
#[derive(Default)]
pub(crate) struct Priorities(pub RangeMap<Border, i64>);

impl Priorities {
    /// The span, cut wherever the priority changes.
    pub fn pieces(&self, span: &Span) -> Vec<(Span, i64)> {
        let unset = self.0.gaps(span).map(|gap| (gap, 0));
        entries_within(&self.0, span).into_iter().merge_by(unset, |left, right| left.0.start < right.0.start).collect()
    }
}

pub(crate) fn is_inside_key(border: &Border) -> bool {
    matches!(border, Border::At { unit, .. } if !unit.is_empty())
}

/// The shortest border that lies after the `last` key's units so far and before this unit.
pub(crate) fn border_between(last: (Position, &[u8]), position: Position, key: &[u8], unit: &[u8]) -> Border {
    match last {
        (last_position, _) if last_position != position => Border::before(position),
        (_, last_key) if last_key != key => Border::at(position, key, &[]),
        _ => Border::at(position, key, unit),
    }
}

/// As little of a unit's name as sorts after the name before it. A member may be huge, and a border must not be.
pub(crate) fn name_between<'a>(before: &[u8], name: &'a [u8]) -> &'a [u8] {
    let shared = before.iter().zip(name).take_while(|(left, right)| left == right).count();
    &name[..name.len().min(shared + 1)]
}

/// Adds a unit that sorts after all others to sorted deltas.
pub(crate) fn push_unit(keys: &mut Vec<KeyDelta>, position: Position, key: &cellmesh_crdt::Blob, unit: Unit) {
    match keys.last_mut() {
        Some(last) if last.order() == (position, key) => last.units.push(unit),
        _ => keys.push(KeyDelta { position, key: key.clone(), whole: false, units: [unit].into() }),
    }
}
