//! What a collection round does to one unit: it anchors numbers, folds them, and removes what no longer matters.
//!
//! None of this changes an answer, provided that the caller keeps the order of a round, which `docs/collection.md`
//! gives. A key with a deadline is left alone, because a fold's new dot would escape that deadline.

mod losers;
mod numbers;

use cellmesh_crdt::{Blob, Closing, Dot, Key, Part, Unit, Vector};

use crate::expiry::{EXPIRY_UNIT, Expiry};
use crate::kind::for_each_unit;
use crate::number::{self, Item, Role};
use crate::payload::Buffer;

/// What a round may take for granted: every replica has seen these writes, and has gone on to this round.
struct Stable<'a> {
    round: u64,
    has: &'a dyn Fn(Dot) -> bool,
}

/// Changes that are planned while a unit is borrowed, and made afterwards.
#[derive(Default)]
struct Plan {
    removals: Vec<(Blob, Dot)>,
    puts: Vec<(Buffer, Blob)>,
}

/// How many parts of each kind a key's numbers have.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
#[expect(missing_docs, reason = "each field is named for the part that it counts")]
pub struct Census {
    pub runs: usize,
    pub cuts: usize,
    pub stubs: usize,
    pub anchors: usize,
    pub folds: usize,
}

/// Counts the parts of a key's numbers. A mark counts as a cut.
pub fn census(key: &mut dyn Key) -> Census {
    let mut census = Census::default();
    for_each_unit(key, b"", |unit| {
        for item in Item::all(number::number_parts(unit)) {
            *match item.role {
                Role::Run => &mut census.runs,
                Role::Cut | Role::Mark => &mut census.cuts,
                Role::Stub => &mut census.stubs,
                Role::Anchor => &mut census.anchors,
                Role::Fold => &mut census.folds,
            } += 1;
        }
    });
    census
}

/// Whether a round looks at this part. Its payloads play no role in that.
pub fn concerns(part: &Part) -> bool {
    number::is_number_part(part) || part.versions.len() > 1
}

/// Whether this unit of deadlines keeps rounds away from its key.
pub fn has_deadline(expiry: &Unit) -> bool {
    Expiry::read(expiry).may_end()
}

/// From when on a new round would shrink the unit, by a clock in milliseconds, if it ever would.
pub fn due_at_ms(unit: &Unit, closings: &[Closing]) -> Option<u64> {
    let everything = Stable { round: u64::MAX, has: &|_| true };
    let mut plan = Plan::default();
    numbers::anchor(unit, closings, everything.round, &mut plan);
    numbers::collect(unit, closings, &everything, &mut plan);
    let now = (!plan.puts.is_empty() || !plan.removals.is_empty()).then_some(0);
    now.or_else(|| losers::find(unit, &everything).map(|loser| loser.due_at_ms).min())
}

/// Anchors each number that a fold of this round would shrink. Every replica's runs of earlier rounds must be here.
pub fn anchor(key: &mut dyn Key, unit_name: &[u8], round: u64) {
    change(key, unit_name, round, |unit, closings, plan| numbers::anchor(unit, closings, round, plan));
}

/// Folds the anchored numbers and removes the garbage, once the round has closed.
pub fn collect(key: &mut dyn Key, unit_name: &[u8], round: u64, stable: &Vector) {
    let (stable, clock_ms) = (Stable { round, has: &|dot| stable.has(dot) }, key.clock_ms());
    change(key, unit_name, round, |unit, closings, plan| {
        numbers::collect(unit, closings, &stable, plan);
        let due = losers::find(unit, &stable).filter(|loser| loser.due_at_ms <= clock_ms);
        plan.removals.extend(due.map(|loser| (loser.part.clone(), loser.dot)));
    });
}

fn change(key: &mut dyn Key, unit_name: &[u8], round: u64, make_plan: impl FnOnce(&Unit, &[Closing], &mut Plan)) {
    // A later round's closing may not have seen what this one would write.
    if key.round() != round || key.unit(EXPIRY_UNIT).is_some_and(has_deadline) {
        return;
    }
    let (closings, mut plan) = (key.closings(), Plan::default());
    if let Some(unit) = key.unit(unit_name) {
        make_plan(unit, &closings, &mut plan);
    }
    for (part, dot) in plan.removals {
        key.retain(unit_name, &part, &|version| version.dot != dot);
    }
    for (part, payload) in plan.puts {
        key.put(unit_name, &part, 0, payload);
    }
}
