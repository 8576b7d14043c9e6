//! Ends the doubts that would go round a cycle of neighbours.
//!
//! Neighbours that start together all say at first that they have yet to hear. So a doubt that is passed on to a neighbour names
//! the peer that it began at. It goes no further than the next cell that has that peer's own word, and passes that on instead.

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Spans, Vector};

use super::{Goal, Reach, Source, unsettled};
use crate::knowledge::Packed;

/// A peer's name travels among the doubts like one of them.
fn origin(source: &Source) -> Dot {
    Dot { actor: Actor(source.peer), sequence: 1 }
}

fn is_origin(dot: &Dot) -> bool {
    dot.actor != Actor::ROUND && !unsettled().has(*dot)
}

/// A source's doubts as a neighbour is to hear of them. All that a core cell tells begins at that cell.
pub(super) fn for_neighbor(source: &Source, reach: &Reach) -> Goal {
    let speaks = |dot: &Dot, span: &Span| {
        let mut neighbors = reach.working(None).filter(|it| !it.is_core && origin(it) == *dot);
        neighbors.any(|neighbor| neighbor.spoken.gaps(span).next().is_none())
    };
    let (mut nearer, mut passed, mut layers) = (Knowledge::default(), Spans::new(), Vec::new());
    for (hops, doubts) in source.doubts.by_hops().enumerate() {
        nearer.join(doubts);
        let mut layer = Knowledge::default();
        for (span, said) in doubts.iter() {
            if hops == 0 || source.is_core {
                layer.raise(span, &said.with(origin(source)));
                continue;
            }
            let (echoes, others): (Vec<_>, Vec<_>) = said.dots().filter(is_origin).partition(|dot| speaks(dot, span));
            // A name or a level stands only with the nearest doubt that has it. So this layer may be of a nearer one's peer,
            // or have its level. But no level is brought nearer, or it would outlast any number of links in a cycle.
            let whole = Spans::from_iter([span.clone()]);
            let spans = if echoes.is_empty() || !others.is_empty() { whole } else { &whole & &passed };
            let most = nearer.most(span);
            let said = Vector::from_iter(most.dots().filter(|dot| !is_origin(dot)).chain(others));
            spans.iter().for_each(|span| layer.raise(span, &said));
        }
        passed.extend(layer.spans());
        layers.push(Packed(layer));
    }
    Goal(layers)
}
