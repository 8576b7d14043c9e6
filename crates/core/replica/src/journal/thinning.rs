//! Which marks go when a leaf is over its budget.
//!
//! Nothing says when a mark was made: a new home gets years of writes in one minute. But each actor's dots are in order.
//! So each actor keeps its newest marks, and the ones with the most give up theirs. A peer that is then below the floor
//! lacks at least as many marks as any actor kept, so the scan that it costs is in proportion to what it lacks.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Border, Dot, Span, Vector};
use itertools::Itertools;

use super::mark::Mark;

/// An actor with no new marks loses half of its own each time, so that ended actors make room, but not below this many.
const IDLE_MARKS_KEPT: usize = 16;

/// Drops [settled](Mark::settle) marks until at most `count_max` are left. Returns where they lay, and their last dots.
pub(super) fn thin(marks: &mut Vec<Mark>, count_max: usize, active: &BTreeSet<Actor>) -> Option<(Span, Vector)> {
    let sections = marks.chunk_by(|left, right| left.dot.actor == right.dot.actor).collect_vec();
    let wish = |marks: &&[Mark]| match active.contains(&marks[0].dot.actor) {
        true => marks.len(),
        false => marks.len().min((marks.len() / 2).max(IDLE_MARKS_KEPT)),
    };
    let level = level(sections.iter().map(wish).collect(), count_max);
    let last_dropped = |marks: &&[Mark]| {
        let last = marks.len().checked_sub(wish(marks).min(level) + 1)?;
        let mut sequences = marks.iter().map(|mark| mark.dot.sequence).collect_vec();
        Some(Dot { actor: marks[0].dot.actor, sequence: *sequences.select_nth_unstable(last).1 })
    };
    let floor: Vector = sections.iter().filter_map(last_dropped).collect();
    let (mut bar, mut reach) = (Dot { actor: Actor::ROUND, sequence: 0 }, None);
    marks.retain(|Mark { dot, position, .. }| {
        if bar.actor != dot.actor {
            bar = Dot { actor: dot.actor, sequence: floor.get(dot.actor) };
        }
        if dot.sequence <= bar.sequence {
            let (first, last) = reach.get_or_insert((*position, *position));
            (*first, *last) = (*position.min(first), *position.max(last));
        }
        dot.sequence > bar.sequence
    });
    reach.map(|(first, last)| (Border::around(first..=last), floor))
}

/// The most that each may get, if all together may get `total`.
fn level(mut wishes: Vec<usize>, mut total: usize) -> usize {
    wishes.sort_unstable();
    for (granted, wish) in wishes.iter().enumerate() {
        let even_share = total / (wishes.len() - granted);
        if *wish > even_share {
            return even_share;
        }
        total -= wish;
    }
    usize::MAX
}
