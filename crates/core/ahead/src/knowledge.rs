//! Knowledge in messages, and its rough shape.

use cellmesh_crdt::{Border, Knowledge, Span, Spans, Vector};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

/// Knowledge in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed(#[serde(with = "cellmesh_crdt::Packed")] pub Knowledge);

/// Whether two goals name writes in the same places, and of the same actors.
pub(crate) fn have_same_outline(one: &Knowledge, other: &Knowledge) -> bool {
    let actors = |goal: &Knowledge| {
        let actors = goal.iter().map(|(_, vector)| vector).dedup().flat_map(Vector::dots).map(|dot| dot.actor);
        Vec::from_iter(actors.sorted_unstable().dedup())
    };
    one == other || (one.spans() == other.spans() && actors(one) == actors(other))
}

/// The knowledge without what single keys have ahead of the stretch before them, where `in_reach` has all of that.
///
/// A key that is merged ahead of its backlog cuts a stretch in three. Each goal and date would otherwise carry those cuts.
pub(crate) fn smoothed(known: Knowledge, in_reach: &Knowledge) -> Knowledge {
    let is_in_key = |border: &Border| matches!(border, Border::At { key, .. } if !key.is_empty());
    if in_reach.is_empty() || !known.iter().any(|(span, _)| is_in_key(&span.start)) {
        return known;
    }
    let (mut smooth, mut last) = (Knowledge::default(), None::<(&Border, &Vector)>);
    for (span, vector) in known.iter() {
        let is_spared = |(end, before): &(&Border, &Vector)| {
            let is_one_key = **end == span.start && span.start.position() == span.end.position();
            is_one_key && vector.covers(before) && {
                let offered = in_reach.least(span);
                vector.beyond(before).all(|dot| offered.has(dot))
            }
        };
        let vector = last.filter(is_spared).map_or(vector, |(_, before)| before);
        smooth.set(span.clone(), vector.clone());
        last = Some((&span.end, vector));
    }
    smooth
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
