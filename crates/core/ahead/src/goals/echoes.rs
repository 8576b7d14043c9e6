//! Ends the doubts that would go round a cycle of neighbours.
//!
//! Neighbours that start together all say at first that they have yet to hear. So a doubt that is passed on to a neighbour names
//! the peer that it began at. It goes no further than the next cell that has that peer's own word, and passes that on instead.

use cellmesh_crdt::{Actor, Dot, Knowledge, Span, Vector};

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
    let all = source.doubts.all();
    let pass_on = |hops: usize, (span, said): (&Span, &Vector)| {
        if hops == 0 || source.is_core {
            return Some((span.clone(), said.with(origin(source))));
        }
        let (echoes, others): (Vec<_>, Vec<_>) = said.dots().filter(is_origin).partition(|dot| speaks(dot, span));
        // A level is named only with the nearest doubt that has it.
        let most = all.most(span);
        let levels = most.dots().filter(|dot| !is_origin(dot));
        (echoes.is_empty() || !others.is_empty()).then(|| (span.clone(), levels.chain(others).collect()))
    };
    let layer = |(hops, doubts): (usize, &Knowledge)| {
        Packed(Vec::from_iter(doubts.iter().filter_map(|stretch| pass_on(hops, stretch))).into())
    };
    Goal(source.doubts.by_hops().enumerate().map(layer).collect())
}
