//! Joins slots again that load once cut out, so that their number follows the present load and not all the past.

use itertools::Itertools;

use super::Reason;
use super::crowds::holder_count;
use super::planner::Planner;
use crate::{Change, Slot};

/// A slot is cold below this part of a cell's mean load, which is well under what is worth a split.
const HEAT_MAX: f64 = 0.01;
/// The joined slot has at most this part of a cell's mean bytes, so that nothing halves it again.
const BYTES_MAX: f64 = 0.15;
/// The cell that takes a copy ends within this many times the mean bytes.
const TAKER_BYTES_MAX: f64 = 1.15;

pub(super) fn unite(planner: &mut Planner) -> Option<Reason> {
    let everywhere = planner.map.ranges().map(holder_count).min()?;
    let is_at_rest = |slot: &Slot| {
        slot.changed <= planner.observations.rested
            && slot.homes.len() == planner.map.copies()
            && slot.homes.iter().all(|home| planner.burdens.contains_key(home))
            && planner.may_move(slot)
            && planner.is_measured(slot)
            // Field cells' tags are placed for their return.
            && planner.map.ranges_in(slot.stretch).all(|range| holder_count(range) == everywhere)
    };
    let pairs = planner.map.slots().cloned().tuple_windows().filter(|(a, b)| is_at_rest(a) && is_at_rest(b));
    let (mut first, mut taken) = (None, None);
    for (lower, upper) in pairs.collect_vec() {
        let has_too_many = planner.map.slots().len() > planner.config.slots_per_cell_goal * planner.burdens.len();
        if has_too_many && taken != Some(lower.id) && bring_together(planner, &lower, &upper) {
            planner.make(Change::Unite(lower.id));
            (first, taken) = (first.or(Some(lower.id)), Some(upper.id));
        }
    }
    first.map(Reason::Cold)
}

/// Gives the smaller slot the other's homes, if it is cold. All its copies move at once, or two neighbours could pull it to and fro.
fn bring_together(planner: &mut Planner, lower: &Slot, upper: &Slot) -> bool {
    let (piece, rest) = if planner.bytes(lower) < planner.bytes(upper) { (lower, upper) } else { (upper, lower) };
    let (bytes, mean) = (planner.bytes(piece), planner.mean(|burden| burden.bytes));
    let is_cold = planner.heat(piece) <= planner.mean(|burden| burden.heat).max(planner.config.heat_min) * HEAT_MAX;
    if !is_cold || bytes + planner.bytes(rest) > (mean * BYTES_MAX).min(planner.config.slot_bytes_max as f64 / 2.0) {
        return false;
    }
    let only_of =
        |one: &Slot, other: &Slot| one.homes.iter().filter(|it| !other.homes.contains(it)).cloned().collect_vec();
    let (givers, takers) = (only_of(piece, rest), only_of(rest, piece));
    let fits = |to| planner.has_room(piece, to) && planner.burdens[to].bytes + bytes <= mean * TAKER_BYTES_MAX;
    let is_possible = takers.iter().all(fits);
    if is_possible {
        givers.iter().zip(&takers).for_each(|(from, to)| planner.move_slot(piece, from, to));
    }
    is_possible
}
