//! Knowledge in messages, and its rough shape.

use cellmesh_crdt::{Border, Knowledge, Span, Spans, Vector};
use itertools::Itertools;

pub(crate) use crate::wire::Packed;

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

/// The writes for a date. Stretches that meet inside a key become one, which can only make a write due sooner.
pub(crate) fn coarsened(writes: &Knowledge) -> Knowledge {
    if !writes.iter().any(|(span, _)| is_in_key(&span.start)) {
        return writes.clone();
    }
    let mut runs = Vec::<(Span, Vector)>::new();
    for (span, vector) in writes.iter() {
        match runs.last_mut().filter(|(run, _)| run.end == span.start && is_in_key(&span.start)) {
            Some((run, all)) => (run.end, *all) = (span.end.clone(), all.join(vector)),
            None => runs.push((span.clone(), vector.clone())),
        }
    }
    runs.into()
}

fn is_in_key(border: &Border) -> bool {
    matches!(border, Border::At { key, .. } if !key.is_empty())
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

#[cfg(test)]
mod tests {
    use cellmesh_crdt::{Actor, Dot, Position, RING};

    use super::*;

    #[test]
    fn a_backlog_that_merged_keys_have_cut_up_is_dated_as_one_stretch_with_all_its_writes() {
        let vector = |actor, sequence| Vector::from_iter([Dot { actor: Actor(actor), sequence }]);
        let mut writes = Knowledge::from(vec![(RING.clone(), vector(1, 5))]);
        for number in 1..100_u64 {
            let key = number.to_string().into_bytes();
            writes.raise(&Border::around_key(Position::of(&key), &key), &vector(2, number));
        }
        let coarse = coarsened(&writes);
        assert!(coarse.stretch_count() == 1 && coarse.covers_all(&writes), "{coarse:?}");
    }
}
