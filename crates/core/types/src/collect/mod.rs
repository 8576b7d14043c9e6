//! What a collection round does to one unit: it anchors numbers, folds them, and removes what no longer matters.
//!
//! None of this changes an answer, provided that the caller keeps the order of a round, which `docs/collection.md`
//! gives. A fold ends when its anchor does, so under a deadline only what would end together with it is folded.

mod losers;
mod numbers;
mod trim;

use cellmesh_crdt::{Blob, CellId, Closing, Dot, Key, Part, Unit, Vector};

pub use self::losers::CONFLICT_KEPT_MS;
pub use self::trim::trim;
use crate::expiry::{self, Expiry};
use crate::finals::{self, KEY_SEAL_UNIT};
use crate::kind::{Kind, for_each_unit};
use crate::number::{self, Item, Number, Role};
use crate::payload::Buffer;

/// Tells the cells that no round waits for, and that may yet be admitted again.
pub type IsRetired<'a> = &'a dyn Fn(&CellId) -> bool;

/// What a round may take for granted: every replica has seen these writes, and has gone on to this round.
struct Stable<'a> {
    round: u64,
    has: &'a dyn Fn(Dot) -> bool,
}

/// What bears on all units of a key.
struct Setting<'a> {
    closings: &'a [Closing],
    expiry: &'a Expiry,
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

/// Counts the parts of a key's numbers. All that is not named counts as a cut.
pub fn census(key: &mut dyn Key) -> Census {
    let mut census = Census::default();
    for_each_unit(key, b"", |unit| {
        for item in Item::all(number::number_parts(unit)) {
            *match item.role {
                Role::Run => &mut census.runs,
                Role::Cut
                | Role::Mark
                | Role::Notch
                | Role::Void
                | Role::Pairing
                | Role::Pledge
                | Role::Rerun
                | Role::Forfeit
                | Role::Tie => &mut census.cuts,
                Role::Stub | Role::OwnStub => &mut census.stubs,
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

/// Whether a round also looks at the unit's other parts. A tie is garbage only if none of them has its write, and a seal goes by them.
pub fn concerns_all(unit: &Unit) -> bool {
    finals::is_sealed(unit) || Item::all(number::number_parts(unit)).any(|item| item.role == Role::Tie)
}

/// Whether the unit's worth or its conflicts rest on a closing before the last. Only an old disk brings that about.
pub fn needs_old_closings(unit: &Unit, closings: &[Closing]) -> bool {
    if crate::lost::is_in(number::number_parts(unit)) {
        return true;
    }
    number::places(unit).into_iter().map(|place| Number::read(unit, place, closings)).any(|number| {
        let is_older_than_a_fold = |round: u64| number.folds.iter().any(|fold| round < fold.round);
        number.doubted().next().is_some() || number.runs.iter().any(|run| is_older_than_a_fold(run.round))
    })
}

/// From when on a new round would shrink the unit, by a clock in milliseconds, if it ever would.
///
/// `expiry` is the key's unit of deadlines, if it has one.
pub fn due_at_ms(unit: &Unit, expiry: Option<&Unit>, closings: &[Closing], is_retired: IsRetired) -> Option<u64> {
    if let Some(due_ms) = finals::due_at_ms(unit, closings) {
        return Some(due_ms);
    }
    let setting = Setting { closings, expiry: &expiry.map(Expiry::read).unwrap_or_default() };
    let everything = Stable { round: u64::MAX, has: &|_| true };
    let mut plan = Plan::default();
    numbers::anchor(unit, &setting, everything.round, is_retired, &mut plan);
    numbers::collect(unit, closings, &everything, &mut plan);
    let now = (!plan.puts.is_empty() || !plan.removals.is_empty()).then_some(0);
    now.or_else(|| losers::find(unit, setting.expiry, &everything).map(|loser| loser.due_at_ms).min())
}

/// Anchors each number that a fold of this round would shrink. Every replica's runs of earlier rounds must be here.
pub fn anchor(key: &mut dyn Key, unit_name: &[u8], round: u64, is_retired: IsRetired) {
    if !has_losers(key, unit_name) {
        change(key, unit_name, round, |unit, setting, plan| numbers::anchor(unit, setting, round, is_retired, plan));
    }
}

/// Takes back the anchors that would not expire with their numbers. Every deadline that had not seen them must be
/// here, and later ones treat an anchor and its number alike.
pub fn review(key: &mut dyn Key, unit_name: &[u8], round: u64) {
    change(key, unit_name, round, |unit, setting, plan| numbers::review(unit, setting, round, plan));
}

/// Folds the anchored numbers and removes the garbage, once the round has closed.
pub fn collect(key: &mut dyn Key, unit_name: &[u8], round: u64, stable: &Vector) {
    if unit_name == KEY_SEAL_UNIT {
        return finals::collect_key(key, stable);
    }
    if key.unit(unit_name).is_some_and(|unit| unit.counts().iter().any(finals::is_seal_part)) {
        crate::erasure::sweep_unit(key, unit_name);
        finals::collect_member(key, unit_name, stable);
    }
    if has_losers(key, unit_name) {
        return;
    }
    let (stable, clock_ms) = (Stable { round, has: &|dot| stable.has(dot) }, key.clock_ms());
    change(key, unit_name, round, |unit, setting, plan| {
        numbers::collect(unit, setting.closings, &stable, plan);
        let due = losers::find(unit, setting.expiry, &stable).filter(|loser| loser.due_at_ms <= clock_ms);
        plan.removals.extend(due.map(|loser| (loser.part.clone(), loser.dot)));
    });
}

/// Whether the unit has values that lost to a seal. They are listed as they came, so none is folded.
fn has_losers(key: &mut dyn Key, unit_name: &[u8]) -> bool {
    let (is_key_sealed, closings) = (finals::is_key_sealed(key), key.closings());
    key.unit(unit_name).is_some_and(|it| finals::has_losers(it, &closings) || (is_key_sealed && waits_for_key_seal(it)))
}

/// Whether a round leaves the unit alone while its key is sealed.
pub fn waits_for_key_seal(unit: &Unit) -> bool {
    Kind::of(unit) != Some(Kind::Stock) && crate::index::is_occupied(unit)
}

fn change(key: &mut dyn Key, unit_name: &[u8], round: u64, make_plan: impl FnOnce(&Unit, &Setting, &mut Plan)) {
    // A later round's closing may not have seen what this one would write.
    if key.round() != round {
        return;
    }
    crate::erasure::sweep_unit(key, unit_name);
    let (closings, expiry, mut plan) = (key.closings(), &expiry::read(key), Plan::default());
    if let Some(unit) = key.unit(unit_name) {
        make_plan(unit, &Setting { closings: &closings, expiry }, &mut plan);
    }
    for (part, dot) in plan.removals {
        key.retain(unit_name, &part, &|version| version.dot != dot);
    }
    for (part, payload) in plan.puts {
        key.put(unit_name, &part, 0, payload);
    }
}
