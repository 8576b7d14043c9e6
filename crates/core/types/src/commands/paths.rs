//! The lightest path over several graphs, by Dijkstra's algorithm.

use std::cmp::Reverse;
use std::collections::{BinaryHeap, HashMap};

use cellmesh_crdt::Blob;
use cellmesh_resp::Reply;

use super::{graphs, members};
use crate::arguments::{self, Args};
use crate::command::Keys;
use crate::failure::{Failure, Outcome};
use crate::index::Scored;
use crate::kind::Kind;

/// The lightest way to a node that has been found so far.
struct Way {
    weight: f64,
    previous: Option<Blob>,
}

/// Ties go by the nodes' bytes, so every cell picks the same path.
pub(super) fn lightest_path(keys: &mut Keys, args: Args) -> Outcome {
    let (names, &[from, to]) = arguments::counted_keys(args)? else { return Err(Failure::SYNTAX) };
    names.iter().try_for_each(|name| keys.with(name, |entry| entry.expect(Kind::Graph)))?;
    let mut ways = HashMap::from([(Blob::new(from), Way { weight: 0.0, previous: None })]);
    let mut frontier = BinaryHeap::from([Reverse(Scored { score: 0.0, member: from.into() })]);
    while let Some(Reverse(Scored { score: weight, member: node })) = frontier.pop() {
        if *node == *to {
            let mut path: Vec<_> = std::iter::successors(Some(node), |node| ways[node].previous.clone()).collect();
            path.reverse();
            return Ok(Reply::Array(vec![Reply::Double(weight), Reply::Array(members::replies(path))]));
        }
        if ways[&node].weight < weight {
            continue;
        }
        for name in names {
            for (next, step) in keys.with(name, |entry| graphs::outgoing(entry, &node))? {
                let weight = weight + step;
                if ways.get(&next).is_none_or(|known| weight < known.weight) {
                    ways.insert(next.clone(), Way { weight, previous: Some(node.clone()) });
                    frontier.push(Reverse(Scored { score: weight, member: next }));
                }
            }
        }
    }
    Ok(Reply::Null)
}
