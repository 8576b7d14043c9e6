//! Keeps each slot's copies on cells that are there, and in different zones.

use cellmesh_crdt::CellId;

use super::Reason;
use super::planner::Planner;
use crate::Slot;

/// The cell in the best zone and team to replace `from`, and of those the emptiest. It may have no room just now.
fn best_heir(planner: &Planner, slot: &Slot, from: &CellId) -> Option<CellId> {
    let others = planner.ranked(|burden| burden.bytes).into_iter().map(|(cell, _)| cell);
    let others = others.filter(|cell| !slot.homes.contains(cell) && planner.has_disk_for(slot, cell));
    others.min_by_key(|cell| {
        (planner.clashes(slot, from, cell), !planner.has_room(slot, cell), planner.map.changes_team(from, cell))
    })
}

pub(super) fn replace_lost(planner: &mut Planner) -> Option<Reason> {
    let mut reason = None;
    for lost in &planner.observations.lost {
        let slots: Vec<_> = planner.map.slots().filter(|slot| slot.homes.contains(lost)).cloned().collect();
        for slot in slots {
            // With no copy in reach, a new home could only wait.
            let is_source = |home: &CellId| planner.observations.reports.contains_key(home);
            let has_source = planner.map.ranges_in(slot.stretch).all(|range| range.active_homes().any(is_source));
            if let Some(heir) =
                best_heir(planner, &slot, lost).filter(|heir| has_source && planner.has_room(&slot, heir))
            {
                planner.move_slot(&slot, lost, &heir);
                reason.get_or_insert(Reason::Lost(lost.clone()));
            }
        }
    }
    reason
}

pub(super) fn spread_zones(planner: &mut Planner) -> Option<Reason> {
    let mut reason = None;
    for slot in planner.map.slots().cloned().collect::<Vec<_>>() {
        let clashing = slot.homes.iter().rev().filter(|home| planner.clashes(&slot, home, home) > 0);
        let better = clashing.filter(|_| planner.may_move(&slot)).find_map(|from| {
            let heir = best_heir(planner, &slot, from).filter(|heir| planner.has_room(&slot, heir))?;
            (planner.clashes(&slot, from, &heir) < planner.clashes(&slot, from, from)).then_some((from, heir))
        });
        if let Some((from, heir)) = better {
            planner.move_slot(&slot, from, &heir);
            reason.get_or_insert(Reason::Zone(slot.id));
        }
    }
    reason
}
