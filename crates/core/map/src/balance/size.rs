//! Evens out bytes: fills a new cell, empties a full one, and splits large slots.

use cellmesh_crdt::CellId;
use itertools::Itertools;

use super::Reason;
use super::planner::Planner;
use crate::{Change, Slot};

/// A new cell is filled to between these parts of the mean.
const FILLED_MIN: f64 = 0.9;
const FILLED_MAX: f64 = 1.1;
/// A slot with less than this part of a full cell's bytes is not worth moving.
const RELIEF_MIN: f64 = 0.001;

/// Moves slots from the disks that are nearly full to those with the most room, down to the goal.
pub(super) fn spare_disks(planner: &mut Planner) -> Option<Reason> {
    let by_fill = |planner: &Planner| {
        let cells = planner.burdens.keys().map(|cell| (cell.clone(), planner.fill(cell, 0.0)));
        cells.sorted_by(|left, right| left.1.total_cmp(&right.1)).collect_vec()
    };
    let (ranked, config) = (by_fill(planner), planner.config);
    let has_taker = ranked.first().is_some_and(|(_, fill)| *fill < config.fill_goal);
    let (from, fill) =
        ranked.iter().rev().take_while(|(_, fill)| *fill > config.fill_max && has_taker).find(|(from, _)| {
            while planner.fill(from, 0.0) > config.fill_goal {
                let (slots, takers) = (planner.movable(from, Planner::bytes), by_fill(planner));
                let is_worth_it = |slot: &&Slot| {
                    planner.is_measured(slot) && planner.bytes(slot) >= planner.burdens[from].bytes * RELIEF_MIN
                };
                let mut moves = slots.iter().filter(is_worth_it).cartesian_product(&takers);
                let Some((slot, (to, _))) = moves.find(|(slot, (to, _))| planner.may_replace(slot, from, to)) else {
                    break;
                };
                planner.move_slot(slot, from, to);
            }
            let is_calm = planner.burdens.values().all(|burden| burden.incoming == 0);
            let can_spread = planner.burdens.len() > planner.map.copies();
            !planner.changes.is_empty() || (is_calm && can_spread && halve_largest(planner, from))
        })?;
    Some(Reason::Disk(from.clone(), (fill * 100.0).min(100.0) as u32))
}

pub(super) fn fill_new(planner: &mut Planner) -> Option<Reason> {
    let cells = planner.burdens.keys().filter(|cell| planner.map.cells[*cell].is_new);
    for cell in cells.cloned().collect::<Vec<_>>() {
        let mean = planner.mean(|burden| burden.bytes);
        let lacks = |planner: &Planner| planner.burdens[&cell].bytes < mean * FILLED_MIN;
        while lacks(planner) && take_from_fuller(planner, &cell, mean) {}
        // While it is busy, what it may take next is not known.
        if planner.changes.is_empty() && planner.burdens[&cell].incoming == 0 {
            let (fullest, _) = planner.ranked(|burden| burden.bytes).pop()?;
            let are_measured = planner.map.slots().all(|slot| planner.is_measured(slot));
            if !lacks(planner) || (are_measured && !halve_largest(planner, &fullest)) {
                planner.make(Change::Filled(cell.clone()));
            }
        }
        if !planner.changes.is_empty() {
            return Some(Reason::New(cell));
        }
    }
    None
}

/// Moves the largest slot that fits from the fullest cell that has one, in its own team if it can.
fn take_from_fuller(planner: &mut Planner, to: &CellId, mean: f64) -> bool {
    let ranked = planner.ranked(|burden| burden.bytes);
    let fuller = ranked.iter().rev().take_while(|(_, bytes)| *bytes > mean);
    let mut fuller = fuller.sorted_by_key(|(from, _)| planner.map.changes_team(from, to));
    fuller.any(|(from, _)| move_largest(planner, from, to, mean))
}

fn move_largest(planner: &mut Planner, from: &CellId, to: &CellId, mean: f64) -> bool {
    let (giver, taker) = (planner.burdens[from], planner.burdens[to]);
    let room = (mean * FILLED_MAX - taker.bytes).min(giver.bytes - taker.bytes);
    // A move for bytes must not cause one for load.
    let heat_limit = (planner.mean(|burden| burden.heat) * planner.config.heat_ratio_goal).max(planner.config.heat_min);
    let fits = |slot: &Slot| {
        (mean / 1000.0..room).contains(&planner.bytes(slot))
            && (planner.heat(slot) == 0.0 || taker.heat + planner.heat(slot) <= heat_limit)
            && planner.may_replace(slot, from, to)
    };
    let slot = planner.movable(from, Planner::bytes).into_iter().find(fits);
    slot.map(|slot| planner.move_slot(&slot, from, to)).is_some()
}

/// Splits the cell's largest slot where it says that the bytes are halved, if that slot is a good part of the cell.
fn halve_largest(planner: &mut Planner, cell: &CellId) -> bool {
    let bytes_min = planner.burdens[cell].bytes * (FILLED_MAX - FILLED_MIN);
    halve(planner, cell, bytes_min).is_some()
}

fn halve(planner: &mut Planner, cell: &CellId, bytes_min: f64) -> Option<Slot> {
    let report = &planner.observations.reports[cell];
    let median = report.median?;
    let (slot, at) = (planner.map.slot_at(median).clone(), planner.atom(median).start);
    let is_fresh = report.sizes.iter().any(|(stretch, _)| *stretch == slot.stretch);
    (is_fresh && at > slot.stretch.start && planner.bytes(&slot) > bytes_min).then(|| {
        planner.make(Change::Split { slot: slot.id, at });
        slot
    })
}

pub(super) fn split_large(planner: &mut Planner) -> Option<Reason> {
    let (cells, bytes_max) = (planner.burdens.keys().cloned().collect::<Vec<_>>(), planner.config.slot_bytes_max);
    let halved: Vec<_> = cells.iter().filter_map(|cell| halve(planner, cell, bytes_max as f64)).collect();
    halved.first().map(|slot| Reason::Large(slot.id))
}

pub(super) fn level(planner: &mut Planner) -> Option<Reason> {
    let mean = planner.mean(|burden| burden.bytes);
    let limit = (mean * planner.config.bytes_ratio_max).max(mean + planner.config.excess_bytes_min as f64);
    let ranked = planner.ranked(|burden| burden.bytes);
    let are_measured = planner.map.slots().all(|slot| planner.is_measured(slot));
    let is_calm = planner.burdens.values().all(|burden| burden.incoming == 0);
    let (from, bytes) =
        ranked.iter().rev().take_while(|(_, bytes)| *bytes > limit && are_measured).find(|(from, _)| {
            ranked.iter().take_while(|(_, bytes)| *bytes < mean).any(|(to, _)| move_largest(planner, from, to, mean))
                || (is_calm && halve_largest(planner, from))
        })?;
    Some(Reason::Full(from.clone(), (bytes / mean * 100.0) as u32))
}
