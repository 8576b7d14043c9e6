//! Knowledge in messages, and its rough shape.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Border, Knowledge, Span, Spans};
use serde::{Deserialize, Serialize};

/// Knowledge in a message.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Packed(#[serde(with = "cellmesh_crdt::Packed")] pub Knowledge);

/// Where a goal names writes, and whose.
pub(crate) type Outline = (Spans, BTreeSet<Actor>);

pub(crate) fn outline(goal: &Knowledge) -> Outline {
    (goal.spans(), goal.iter().flat_map(|(_, vector)| vector.dots()).map(|dot| dot.actor).collect())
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
