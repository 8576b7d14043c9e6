//! Moves load away from the busiest cells, and cuts a hot slot into pieces that fit elsewhere.

use cellmesh_crdt::CellId;
use itertools::Itertools;

use super::Reason;
use super::planner::Planner;
use crate::{Change, Slot, Stretch};

/// A move that takes less than this part of a cell's load is not worth its bytes. So a cell that one key makes hot is
/// left alone.
const RELIEF_MIN: f64 = 0.03;

/// The cells over the limit, the busiest last. Each move holds up some requests at every cell, so those between the goal
/// and the limit are left as they are.
pub(super) fn busy_cells(planner: &Planner) -> Vec<CellId> {
    let limit = (planner.mean(|burden| burden.heat) * planner.config.heat_ratio_max).max(planner.config.heat_min);
    planner.ranked(|burden| burden.heat).into_iter().filter(|(_, heat)| *heat > limit).map(|(cell, _)| cell).collect()
}

pub(super) fn cool(planner: &mut Planner) -> Option<Reason> {
    let mut too_busy = busy_cells(planner);
    too_busy.retain(|cell| !planner.observations.briefly_busy.contains(cell));
    let (busiest, mean) = (too_busy.last()?, planner.mean(|burden| burden.heat));
    let reason = Reason::Hot(busiest.clone(), (planner.burdens[busiest].heat / mean * 100.0) as u32);
    while relieve_any(planner, &too_busy, mean * planner.config.heat_ratio_goal) {}
    Some(reason)
}

/// Makes one move from the busiest of these cells that is above the goal and has one.
fn relieve_any(planner: &mut Planner, cells: &[CellId], goal: f64) -> bool {
    let ranked = planner.ranked(|burden| burden.heat);
    let mut busy = ranked.iter().rev().filter(|(cell, heat)| *heat > goal && cells.contains(cell));
    busy.any(|(from, _)| relieve(planner, from, &ranked, goal))
}

fn relieve(planner: &mut Planner, from: &CellId, ranked: &[(CellId, f64)], goal: f64) -> bool {
    let (heat, mean) = (planner.burdens[from].heat, planner.mean(|burden| burden.heat));
    let may_split = planner.map.slots().len() < planner.config.slots_per_cell_max * planner.burdens.len();
    let slots = planner.movable(from, Planner::heat);
    for slot in slots.iter().filter(|slot| planner.heat(slot) >= heat * RELIEF_MIN) {
        let takers = ranked.iter().filter(|(to, _)| planner.may_replace(slot, from, to));
        let mut teammates = takers.clone().filter(|(to, its)| *its < mean && !planner.map.changes_team(from, to));
        let Some((to, their_heat)) = teammates.next().or_else(|| takers.clone().next()) else { continue };
        // The new home must end within the goal, and the old one not far below the mean.
        let room = (goal - their_heat).min(heat - (2.0 * mean - goal));
        let piece = if planner.heat(slot) <= room {
            Some(slot.stretch)
        } else {
            fitting_piece(planner, slot, heat * RELIEF_MIN, room).filter(|_| may_split)
        };
        if let Some(piece) = piece {
            let piece = cut_out(planner, piece);
            planner.move_slot(&piece, from, to);
            return true;
        }
    }
    false
}

/// The first stretch of the slot that brings each home at least `least` and as much as fits in `room`.
fn fitting_piece(planner: &Planner, slot: &Slot, least: f64, room: f64) -> Option<Stretch> {
    let homes = slot.homes.len() as f64;
    let atoms = planner.samples(slot.stretch).iter().map(|(position, heat)| (planner.atom(*position), heat / homes));
    let atoms = atoms
        .coalesce(|left, right| if left.0 == right.0 { Ok((left.0, left.1 + right.1)) } else { Err((left, right)) });
    let (mut start, mut sum) = (slot.stretch.start, 0.0);
    for (atom, heat) in atoms {
        if sum + heat <= room {
            sum += heat;
        } else if sum >= least {
            return Some(Stretch { start, ..slot.stretch }.split(atom.start)?.0);
        } else if heat <= room {
            (start, sum) = (atom.start.max(start), heat);
        } else {
            (start, sum) = (atom.next().filter(|next| slot.stretch.contains(*next))?, 0.0);
        }
    }
    (sum >= least).then_some(Stretch { start, ..slot.stretch })
}

/// Makes the piece a slot of its own.
pub(super) fn cut_out(planner: &mut Planner, piece: Stretch) -> Slot {
    for at in [Some(piece.start), piece.next()].into_iter().flatten() {
        let slot = planner.map.slot_at(at);
        if slot.stretch.start != at {
            planner.make(Change::Split { slot: slot.id, at });
        }
    }
    planner.map.slot_at(piece.start).clone()
}
