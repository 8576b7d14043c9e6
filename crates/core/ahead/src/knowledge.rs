//! Sums over knowledge. A goal names only the writes that somebody lacks, so its vectors are short.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Border, Knowledge, Span, Spans, Vector};
use serde::{Deserialize, Serialize};

/// Knowledge in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed(#[serde(with = "cellmesh_crdt::Packed")] pub Knowledge);

pub(crate) fn is_empty(knowledge: &Knowledge) -> bool {
    knowledge.stretch_count() == 0
}

pub(crate) fn spans(knowledge: &Knowledge) -> Spans {
    knowledge.iter().map(|(span, _)| span.clone()).collect()
}

/// Where a goal names writes, and whose.
pub(crate) fn outline(goal: &Knowledge) -> (Spans, BTreeSet<Actor>) {
    (spans(goal), goal.iter().flat_map(|(_, vector)| vector.dots()).map(|dot| dot.actor).collect())
}

/// What the first set has and the second lacks.
pub(crate) fn without(spans: &Spans, unwanted: &Spans) -> Spans {
    spans.iter().flat_map(|span| unwanted.gaps(span)).collect()
}

pub(crate) fn joined<'a>(all: impl IntoIterator<Item = &'a Knowledge>) -> Knowledge {
    let mut joined = Knowledge::default();
    all.into_iter().for_each(|knowledge| joined.join(knowledge));
    joined
}

/// What is known anywhere in the span.
pub(crate) fn most(knowledge: &Knowledge, span: &Span) -> Vector {
    let stretches = knowledge.stretches_over(span.clone());
    stretches.fold(Vector::default(), |most, stretch| most.join(&knowledge.at(&stretch.start)))
}

/// The writes that both have. Its cost follows the first.
pub(crate) fn meet(short: &Knowledge, other: &Knowledge) -> Knowledge {
    let pieces = short.iter().flat_map(|(span, vector)| {
        other.pieces(span).into_iter().map(move |(piece, other)| (piece, vector.meet(&other)))
    });
    Vec::from_iter(pieces).into()
}

/// The entries of a goal that `known` does not cover, place by place.
pub(crate) fn beyond(goal: &Knowledge, known: &Knowledge) -> Knowledge {
    Vec::from_iter(known.gains(goal).map(|(span, known, goal)| (span, goal.beyond(known).collect()))).into()
}

/// The same, but each stretch of the goal stays whole, so that keys which were merged by themselves cut no holes in it.
pub(crate) fn lacked(goal: &Knowledge, known: &Knowledge) -> Knowledge {
    let (mut lacked, mut gains) = (Vec::new(), known.gains(goal).peekable());
    for (stretch, _) in goal.iter() {
        let mut entries = Vector::default();
        while let Some((_, known, goal)) = gains.next_if(|(span, ..)| span.end <= stretch.end) {
            entries = goal.beyond(known).fold(entries, |entries, dot| entries.with(dot));
        }
        lacked.extend((!entries.is_empty()).then(|| (stretch.clone(), entries)));
    }
    lacked.into()
}

/// The knowledge, less what keys that were merged by themselves have beyond their neighbours.
pub(crate) fn without_single_keys(knowledge: &Knowledge) -> Knowledge {
    let mut runs = Vec::<(Span, Vector)>::new();
    for (span, vector) in knowledge.iter() {
        let is_at_key = matches!(&span.start, Border::At { key, .. } if !key.is_empty());
        match runs.last_mut().filter(|(run, _)| is_at_key && run.end == span.start) {
            Some((run, least)) => (run.end, *least) = (span.end.clone(), least.meet(vector)),
            None => runs.push((span.clone(), vector.clone())),
        }
    }
    runs.into()
}

/// Where many keys were merged by themselves: from the first to the last of each run.
pub(crate) fn cut_up_spans(knowledge: &Knowledge) -> Spans {
    const RUN_STRETCHES_MIN: usize = 2048;
    let mut runs = Vec::<(Span, usize)>::new();
    let starts = knowledge.iter().map(|(span, _)| &span.start);
    let mut follows_key = false;
    for start in starts {
        let Border::At { position, key, .. } = start else { continue };
        match runs.last_mut().filter(|_| follows_key) {
            _ if key.is_empty() => (),
            Some((run, count)) => (run.end, *count) = (Border::after(*position), *count + 1),
            None => runs.push((Border::around(*position..=*position), 1)),
        }
        follows_key = !key.is_empty();
    }
    runs.into_iter().filter(|(_, count)| *count >= RUN_STRETCHES_MIN).map(|(run, _)| run).collect()
}
