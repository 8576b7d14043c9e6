//! Evens out the merging that the return of many dark field cells will bring.
//!
//! Every home of a slot merges all that its holders bring, and a move in mid-merge only adds to that. So the tags are
//! moved while their holders are dark. Nobody knows what those write, so each is taken to write as much to each tag.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;
use itertools::Itertools;

use super::Reason;
use super::heat::cut_out;
use super::planner::Planner;
use crate::{Range, Stretch};

/// Merging and storing some writes costs a home this many times as much as sending them.
pub const MERGE_COST: f64 = 2.0;
/// A tag that more cells hold is taken to be small, or their lines could not carry it. It gets more homes instead.
pub const LARGE_TAG_HOLDERS_MAX: usize = 24;
/// When fewer return, their links set the time, and not the homes.
const DARK_CELLS_MIN: usize = 12;
/// A short darkness leaves little to merge. So a move must be earned: each second of darkness pays for copying this many
/// bytes, and a move counts as so many more than it copies.
const EARNED_BYTES_PER_SECOND: f64 = 1e6;
const MOVE_OVERHEAD_BYTES: f64 = 5e6;

/// A tag that dark cells hold, or a piece of one.
struct Backlog {
    stretch: Stretch,
    /// For each home, in units of sending what one cell writes to one tag.
    work: f64,
    /// The most that is worth copying for it.
    earned_bytes: f64,
}

fn backlog(planner: &Planner, range: &Range) -> Option<Backlog> {
    let holders = range.members().iter().filter(|member| !member.home).collect_vec();
    let darkness = holders.iter().filter_map(|holder| planner.observations.dark.get(&holder.cell)).collect_vec();
    let tag = Stretch::from(range.stretch.start.tag_range());
    let earned_bytes = darkness.iter().max()?.as_secs_f64() * EARNED_BYTES_PER_SECOND - MOVE_OVERHEAD_BYTES;
    // Each write goes on to every other holder and home, and the homes share that.
    let homes = planner.map.slot_at(range.stretch.start).homes.len() as f64;
    let sends = (holders.len() as f64 + homes - 2.0) / homes;
    let work = range.stretch.share() / tag.share() * darkness.len() as f64 * (MERGE_COST + sends);
    let may_be_large = tag.encloses(range.stretch) && holders.len() <= LARGE_TAG_HOLDERS_MAX;
    may_be_large.then_some(Backlog { stretch: range.stretch, work, earned_bytes })
}

/// The cells with their work, least first.
fn rank(planner: &Planner, backlogs: &[Backlog]) -> Vec<(CellId, f64)> {
    let mut work: BTreeMap<_, _> = planner.burdens.keys().map(|cell| (cell.clone(), 0.0)).collect();
    for backlog in backlogs {
        for home in &planner.map.slot_at(backlog.stretch.start).homes {
            work.entry(home.clone()).and_modify(|work| *work += backlog.work);
        }
    }
    work.into_iter().sorted_by(|left, right| left.1.total_cmp(&right.1)).collect()
}

pub(super) fn even_out(planner: &mut Planner) -> Option<Reason> {
    if planner.observations.dark.len() < DARK_CELLS_MIN {
        return None;
    }
    let backlogs = planner.map.ranges().filter_map(|range| backlog(planner, range));
    let backlogs = backlogs.sorted_by(|left, right| right.work.total_cmp(&left.work)).collect_vec();
    let ranked = rank(planner, &backlogs);
    let mean = ranked.iter().map(|(_, work)| work).sum::<f64>() / ranked.len() as f64;
    while relieve_any(planner, &backlogs, mean * planner.config.heat_ratio_max) {}
    ranked.last().map(|(busiest, work)| Reason::Return(busiest.clone(), (work / mean * 100.0) as u32))
}

/// Makes one change for the busiest cell over the limit that has one.
fn relieve_any(planner: &mut Planner, backlogs: &[Backlog], limit: f64) -> bool {
    let ranked = rank(planner, backlogs);
    let may_split = planner.map.slots().len() < planner.config.slots_per_cell_max * planner.burdens.len();
    let busy = ranked.iter().rev().take_while(|(_, work)| *work > limit);
    for ((from, most), backlog) in busy.cartesian_product(backlogs) {
        let slot = planner.map.slot_at(backlog.stretch.start).clone();
        if !slot.homes.contains(from) || !planner.may_move(&slot) || backlog.earned_bytes < 0.0 {
            continue;
        }
        // Only the idlest third take any, so that a tag seldom moves twice.
        let idle = ranked.iter().take(ranked.len() / 3).filter(|(_, least)| least + backlog.work + 1.0 < *most);
        let takers = idle.filter(|(to, _)| planner.may_replace(&slot, from, to));
        let Some((to, _)) = takers.min_by_key(|(to, _)| planner.map.changes_team(from, to)) else { continue };
        // The tag's size is known only once it has a slot of its own.
        if slot.stretch != backlog.stretch && may_split {
            cut_out(planner, backlog.stretch);
            return true;
        }
        if slot.stretch == backlog.stretch && planner.is_measured(&slot) && planner.bytes(&slot) <= backlog.earned_bytes
        {
            planner.move_slot(&slot, from, to);
            return true;
        }
    }
    false
}
