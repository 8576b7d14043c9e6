//! What a key held when a life was set, by which cells tell whether two lives are about the same key.
//!
//! An assignment or a member may have taken the place of older ones without a trace. So only two kinds of key are
//! *dated*, and can show when they began: a string that `SET … EX` made, and a small key of increments alone. A
//! dark cell that has none of its writes can lengthen its life only by making its like, so it waits for one only within bounds.

use std::ops::ControlFlow;

use cellmesh_crdt::{Actor, Dot, Key, Unit, Vector};

use super::record::Record;
use super::retired::Retired;
use super::shroud::SHROUDS;
use super::stretches::{Stretch, Stretches, only};
use super::{EXPIRY_UNIT, Expiry};
use crate::finals;
use crate::kind::{Kind, scan_prefix};
use crate::number::{self, Cut, Item, Number, Role, Run};

/// Stands for the first write of a key that is not dated. Every cell has this dot.
pub const LONG_BEFORE: Dot = Dot { actor: Actor::ROUND, sequence: 0 };

/// The most members of a key that is dated, or that is read for each new life.
const SMALL_KEY_UNITS: usize = 16;

/// The values of a key.
pub(super) struct Held {
    /// For each actor, from the first of its writes that count to the last.
    pub writes: Stretches,
    pub is_dated: bool,
}

/// What a `SET … EX` knows of the key that it replaces.
#[derive(Clone, Copy)]
pub(crate) struct Origin {
    /// Some early writes of it, if it existed. The first may lie before a run's first increment since its cut.
    pub(super) writes: Option<Stretch>,
    pub(super) is_dated: bool,
}

impl Origin {
    /// That of a key that does not exist.
    pub(crate) const NEW: Self = Self { writes: None, is_dated: true };
}

impl Held {
    /// Reads the key as it shows, unless it has many members or edits and a life that has read them.
    pub fn read(shown: &mut dyn Key, expiry: &Expiry) -> Option<Self> {
        let (closings, clock_ms, mut writes) = (shown.closings(), shown.clock_ms(), Vec::new());
        let lives = || expiry.running_lives(clock_ms).map(|life| &life.record);
        let mut is_dated = lives().all(|life| life.is_dated);
        let (has_life, mut count) = (lives().next().is_some(), 0);
        let has_stopped = scan_prefix(shown, b"", |unit| {
            let Some(kind) = Kind::of(unit) else { return ControlFlow::Continue(()) };
            count += usize::from(!unit.parts.iter().all(finals::is_seal_part));
            is_dated &= count <= SMALL_KEY_UNITS;
            let edits = if kind == Kind::Document { unit.parts.len() } else { 0 };
            if has_life && count.max(edits) > SMALL_KEY_UNITS {
                return ControlFlow::Break(());
            }
            for version in unit.parts.iter().filter(|part| !number::is_number_part(part)).flat_map(|it| &it.versions) {
                is_dated &= kind == Kind::String && lives().any(|life| life.held.has(version.dot));
                writes.push(only(version.dot));
            }
            for place in number::places(unit) {
                let number = Number::read(unit, place, &closings);
                writes.extend(number.runs.iter().map(|run| uncut(run, unit)));
                writes.extend(number.anchors.iter().flat_map(Item::ends_with).map(only));
            }
            ControlFlow::Continue(())
        });
        let writes = Stretches::from_iter(writes).without(&expiry.ended(clock_ms)).without_gaps();
        (!has_stopped).then_some(Self { writes, is_dated })
    }

    /// For a key that is not read: all that each actor has written since a life saw it or its writes ended.
    pub fn since(expiry: &Expiry, highest: impl Iterator<Item = Dot>, clock_ms: u64) -> Self {
        let (ended, seen) = (expiry.ended(clock_ms), expiry.running_lives(clock_ms).flat_map(|life| life.all_seen()));
        let before = Vector::from(Vec::from_iter(ended.iter().map(|(_, last)| last).chain(seen)));
        Self { writes: highest.map(|last| (before.get(last.actor).saturating_add(1), last)).collect(), is_dated: false }
    }

    pub fn into_origin(self, expiry: &Expiry, clock_ms: u64) -> Origin {
        let inherited = expiry.running_lives(clock_ms).find_map(|life| life.origin);
        let committed = |(first, last): Stretch| {
            if last.is_pending() { only(Dot { sequence: first, ..last }) } else { (first, last) }
        };
        let writes =
            inherited.or_else(|| self.writes.iter().next().map(committed)).filter(|(_, last)| !last.is_pending());
        Origin { writes, is_dated: self.is_dated }
    }
}

/// The increments of a run that no cut has taken.
fn uncut(run: &Run, unit: &Unit) -> Stretch {
    let cut = run.highest(Role::Cut, unit);
    (cut.map_or(run.first.sequence, |cut| cut.seen_sequence.saturating_add(1)), run.item.version.dot)
}

/// Whether a cell that has the chosen writes may have the key.
pub fn key_rests_on(key: &mut dyn Key, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    scan_prefix(
        key,
        b"",
        |unit| if rests_on(unit, is_chosen) { ControlFlow::Break(()) } else { ControlFlow::Continue(()) },
    )
}

/// Whether one unit shows that it may.
pub fn rests_on(unit: &Unit, is_chosen: &dyn Fn(Dot) -> bool) -> bool {
    let run_of = |item| Run::decode(item).map(|run| run.first).or_else(|| Cut::decode(item).map(|cut| cut.run));
    let may_be_known = |it: &Record| {
        it.held.firsts().chain(it.roots.clone()).chain((!it.is_dated).then_some(LONG_BEFORE)).any(is_chosen)
    };
    unit.parts.iter().flat_map(|part| &part.versions).any(|version| is_chosen(version.dot))
        || Item::all(number::number_parts(unit)).filter_map(run_of).any(is_chosen)
        || (*unit.name == *EXPIRY_UNIT
            && (Expiry::read(unit).records().any(may_be_known)
                || (!unit.versions(SHROUDS).is_empty() && is_chosen(LONG_BEFORE))
                || Retired::read_all(unit).flat_map(|note| note.roots).any(is_chosen)))
}
