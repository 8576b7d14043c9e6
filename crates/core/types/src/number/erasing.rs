//! What an [erasure](crate::erasure) does to a number: the same as a removal that had seen just the erased writes.

use cellmesh_crdt::{Actor, Closing, Dot, Key, Part, Unit};

use super::Number;
use super::WHOLE_UNIT;
use super::parts::{Cut, Item, Role, Run, is_number_part, number_parts};
use super::write::{Edits, edit, runs};

impl<'a> Run<'a> {
    fn pledges(&self, unit: &'a Unit) -> impl Iterator<Item = Cut<'a>> + use<'a> {
        Item::at(unit, self.item.place, &self.id()).filter(|item| item.role == Role::Pledge).filter_map(Cut::decode)
    }
}

pub(crate) fn is_pledge(part: &Part) -> bool {
    is_number_part(part) && part.name.last() == Some(&(Role::Pledge as u8))
}

fn unpledged_runs(unit: &Unit, actor: Actor) -> impl Iterator<Item = Run<'_>> {
    runs(unit)
        .filter(move |run| run.first.actor != actor && run.pledges(unit).all(|it| it.seen() != run.item.version.dot))
}

/// Whether another actor's run has no pledge at its present state.
pub(crate) fn has_unpledged_run(unit: &Unit, actor: Actor) -> bool {
    unpledged_runs(unit, actor).next().is_some()
}

/// Gives each such run one.
pub(crate) fn pledge(key: &mut dyn Key, unit_name: &[u8]) {
    edit(key, unit_name, |unit, actor| Edits {
        puts: unpledged_runs(unit, actor).map(|run| run.point(Role::Pledge, None)).collect(),
        ..Edits::default()
    });
}

/// Whether [`erasing`] has anything to do. `erasers` are the writes that made the erasures.
pub(crate) fn is_erased_in_part(
    unit: &Unit,
    closings: &[Closing],
    erasers: &[Dot],
    is_erased: impl Fn(Dot) -> bool,
) -> bool {
    let items = || Item::all(number_parts(unit));
    items().any(|item| is_taken(&item, &is_erased))
        || (items().any(|item| item.role == Role::Fold)
            && items().all(|item| item.role != Role::Stub)
            && was_folded_regardless(&Number::read(unit, WHOLE_UNIT, closings), erasers, &is_erased))
}

/// Cuts, stubs and voids outlast a removal.
fn is_taken(item: &Item, is_erased: impl Fn(Dot) -> bool) -> bool {
    !matches!(item.role, Role::Cut | Role::Stub | Role::OwnStub | Role::Void | Role::Pairing)
        && is_erased(item.version.dot)
}

/// Whether a round that had not heard of an erasure has folded the number, as only an old disk brings about.
fn was_folded_regardless(number: &Number, erasers: &[Dot], is_erased: impl Fn(Dot) -> bool) -> bool {
    let mut anchors = number.counted_anchors().filter(|anchor| !is_erased(anchor.version.dot));
    anchors.any(|anchor| number.closing_over(anchor).is_some_and(|it| erasers.iter().any(|dot| !it.known.has(*dot))))
}

/// The changes by which this actor takes the erased writes out of a member's number.
pub(crate) fn erasing(
    unit: &Unit,
    closings: &[Closing],
    erasers: &[Dot],
    actor: Actor,
    is_erased: impl Fn(Dot) -> bool,
) -> Edits {
    let (number, mut edits) = (Number::read(unit, WHOLE_UNIT, closings), Edits::default());
    edits.end(unit, WHOLE_UNIT, actor, |item| is_taken(item, &is_erased));
    for run in number.runs.iter().filter(|run| !is_erased(run.item.version.dot)) {
        let seen_by_cut = run.highest(Role::Cut, unit).map_or(0, |cut| cut.seen_sequence);
        let due = run.pledges(unit).filter(|it| is_erased(it.item.version.dot) && it.seen_sequence > seen_by_cut);
        if let Some(pledge) = due.max_by_key(|pledge| pledge.seen_sequence) {
            edits.puts.insert(run.cut_name(Role::Cut), pledge.item.version.payload.clone());
        }
    }
    if was_folded_regardless(&number, erasers, &is_erased) {
        edits.leave_stub(WHOLE_UNIT);
    } else if number.anchors.iter().any(|anchor| !is_erased(anchor.version.dot)) {
        // A later round takes in only what the erasure has left, and a stub would put its fold in doubt.
        edits.stubs.remove(WHOLE_UNIT);
    }
    edits
}
