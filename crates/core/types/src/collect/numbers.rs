//! Swaps the runs of many writers for one fold, and clears away the cuts and stubs that removals leave.

use std::collections::BTreeSet;

use cellmesh_crdt::{Blob, Closing, Dot, Unit, probe};

use super::{IsRetired, Plan, Setting, Stable};
use crate::expiry::Expiry;
use crate::number::{self, Amount, Cut, Fold, Item, Number, Role, Run, Terms, Void};
use crate::{Kind, payload, stock, value};

/// The unit's numbers, less those that show a conflict: these wait for someone to assign or delete them.
fn undoubted<'a>(unit: &'a Unit, closings: &'a [Closing]) -> impl Iterator<Item = (&'a [u8], Number<'a>)> {
    let numbers = number::places(unit).into_iter().map(|place| (place, Number::read(unit, place, closings)));
    numbers.filter(|(_, number)| number.doubted().next().is_none())
}

fn old_runs<'n, 'a>(number: &'n Number<'a>, round: u64) -> impl Iterator<Item = &'n Run<'a>> {
    number.runs.iter().filter(move |run| run.round < round)
}

/// What a fold of this round would take in.
fn old_parts<'a>(number: &Number<'a>, round: u64) -> Vec<Item<'a>> {
    old_runs(number, round).map(|run| run.item).chain(number.counted_folds().map(|fold| fold.item)).collect()
}

/// A write with which the item ends when the key's deadlines do, unless it ends at some other time.
fn common_fate(item: &Item, expiry: &Expiry) -> Option<Dot> {
    item.ends_with().find(|dot| expiry.has_common_fate(*dot))
}

/// One such write for all that a fold would take in, if all of that ends together.
fn fate_of_fold(number: &Number, round: u64, expiry: &Expiry) -> Option<Dot> {
    let items = old_runs(number, round).map(|run| &run.item).chain(number.counted_anchors());
    let is_whole = old_runs(number, round).flat_map(|run| number.notched(run)).all(|dot| expiry.has_common_fate(dot));
    items.map(|item| common_fate(item, expiry)).reduce(Option::and)?.filter(|_| is_whole)
}

pub(super) fn anchor(unit: &Unit, setting: &Setting, round: u64, is_retired: IsRetired, plan: &mut Plan) {
    let Setting { closings, expiry } = setting;
    // A backup may have the runs that outlived a deleted document, and `undelete` could not find them in a fold.
    if Kind::of(unit) == Some(Kind::Document) && !value::is_visible(unit, closings) {
        return;
    }
    // A retired cell may go on taking from its purse, and a fold would set those takes aside.
    let may_fold = |place| stock::holder_at(unit, place).is_none_or(|holder| !is_retired(holder.cell()));
    for (place, number) in undoubted(unit, closings).filter(|(place, _)| may_fold(place)) {
        let Some(fate) = fate_of_fold(&number, round, expiry) else { continue };
        let has_cut = old_runs(&number, round).any(|run| run.is_heir() || run.highest(Role::Cut, unit).is_some());
        // Replacing an anchor would void any fold that rests on it.
        let is_anchored = number.anchors.iter().any(|anchor| anchor.round_in_id() == Some(round));
        if (has_cut || old_parts(&number, round).len() > 1) && !is_anchored {
            let payload = if expiry.may_end() { payload::encode(&fate) } else { Blob::default() };
            plan.puts.push((Role::Anchor.part_of_round(place, round), payload));
        }
    }
}

/// Takes back this round's anchors wherever a deadline has come between them and what their folds would take in.
pub(super) fn review(unit: &Unit, setting: &Setting, round: u64, plan: &mut Plan) {
    for place in number::places(unit) {
        let number = Number::read(unit, place, setting.closings);
        let fate = fate_of_fold(&number, round, setting.expiry);
        let anchors = number.anchors.iter().filter(|anchor| anchor.round_in_id() == Some(round));
        // After a map was restored, a fold may rest on an anchor of this round's number.
        let unused = anchors.filter(|anchor| number.folds.iter().all(|fold| fold.anchor != anchor.version.dot));
        let unfit = unused.filter(|anchor| fate.and(common_fate(anchor, setting.expiry)).is_none());
        plan.removals.extend(unfit.map(|anchor| (anchor.part.clone(), anchor.version.dot)));
    }
}

pub(super) fn collect(unit: &Unit, closings: &[Closing], stable: &Stable, plan: &mut Plan) {
    for (place, number) in undoubted(unit, closings) {
        let new_anchor = usable_anchor(&number, stable);
        let mut live_runs: BTreeSet<Dot> = number.runs.iter().map(|run| run.first).collect();
        let mut kept_folds: Vec<&Fold> = number.counted_folds().collect();
        let mut kept_anchors: Vec<Dot> = kept_folds.iter().map(|fold| fold.anchor).collect();
        if let Some(anchor) = new_anchor {
            probe!("rounds: folded a number");
            let worths = old_runs(&number, stable.round).filter_map(|run| number.worth(run));
            // Runs that were cut to the end show nothing, while a fold of zero would.
            let total = worths.chain(kept_folds.drain(..).map(|fold| fold.total.clone())).reduce(add);
            // An empty purse is as good as none.
            let total = total.filter(|total| Kind::of(unit) != Some(Kind::Stock) || total.to_i128() != Some(0));
            kept_anchors = total.iter().map(|_| anchor).collect();
            let name = Role::Fold.part_of_round(place, stable.round);
            plan.puts.extend(total.map(|total| (name, Fold::payload(anchor, &total))));
            old_runs(&number, stable.round).for_each(|run| _ = live_runs.remove(&run.first));
        }
        // What shows that a twin was removed may go now.
        let due = number::made_sure(&number).into_iter().filter(|void| live_runs.contains(&void.run));
        plan.puts.extend(due.map(|void| void.encode(place)));
        let has_estate = number.runs.iter().any(|run| run.is_heir() && live_runs.contains(&run.first));
        let is_garbage = |item: &Item| {
            match item.role {
            // They tell what is left of an estate.
            Role::Cut | Role::Mark | Role::Notch | Role::Stub | Role::OwnStub | Role::Forfeit if has_estate => false,
            Role::Forfeit => true,
            Role::Run => Run::decode(*item).is_some_and(|run| !live_runs.contains(&run.first)),
            // A run that is younger, or that some replica never saw, may go on somewhere and come back.
            Role::Cut | Role::Mark | Role::Notch | Role::Pledge => Cut::decode(*item)
                .is_some_and(|cut| !live_runs.contains(&cut.run) && cut.round < stable.round && (stable.has)(cut.run)),
            // Every replica has reported since a stable void was made, so an increment that is not here never comes.
            Role::Void | Role::Pairing => Void::decode(item).is_some_and(|void| {
                let is_twin_folded = |twin| number.runs.iter().any(|run| run.first == twin && !live_runs.contains(&twin));
                (!live_runs.contains(&void.run) && (stable.has)(item.version.dot))
                    || matches!(void.terms, Terms::WithRemovalOf(twin) if void.terms.hold(&number) || is_twin_folded(twin.run))
            }),
            Role::Rerun => false,
            Role::Tie => number::tieable(unit).all(|dot| Some(dot) != number::tied(item)),
            Role::Stub | Role::OwnStub => new_anchor.is_some() || (stable.has)(item.version.dot),
            Role::Anchor => !kept_anchors.contains(&item.version.dot),
            Role::Fold => kept_folds.iter().all(|fold| fold.item.version.dot != item.version.dot),
        }
        };
        let garbage = Item::at(unit, place, b"").filter(is_garbage);
        plan.removals.extend(garbage.map(|item| (item.part.clone(), item.version.dot)));
    }
}

/// This round's anchor, if every replica has seen it and all that the fold would take in. A concurrent delete then
/// removes the anchor, and so voids the fold, only if it saw all that the fold holds.
fn usable_anchor(number: &Number, stable: &Stable) -> Option<Dot> {
    let is_stable = |item: &Item| (stable.has)(item.version.dot);
    let anchor =
        number.anchors.iter().find(|anchor| anchor.round_in_id() == Some(stable.round) && is_stable(anchor))?;
    let parts = old_parts(number, stable.round);
    // Only one of concurrent estates counts, so none is folded without the others.
    let has_late_estate = number.runs.iter().any(|run| run.is_heir() && run.round >= stable.round);
    (!parts.is_empty() && !has_late_estate && parts.iter().all(is_stable)).then_some(anchor.version.dot)
}

fn add(sum: Amount, worth: Amount) -> Amount {
    &sum + &worth
}
