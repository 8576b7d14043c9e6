//! Gives more homes to a small tag that many field cells hold.
//!
//! Each holder keeps a link to one home, which sends it every other holder's writes. With a fixed number of homes, their
//! links and their work would grow with the whole cluster.

use std::collections::BTreeMap;

use cellmesh_crdt::CellId;

use super::Reason;
use super::planner::Planner;
use crate::{Change, Map, Range, Slot, Stretch};

pub(super) fn holder_count(range: &Range) -> usize {
    range.members().len() - range.homes().len()
}

/// The tag that the stretch lies in, if it lies in one.
fn tag_around(stretch: Stretch) -> Option<Stretch> {
    Some(Stretch::from(stretch.start.tag_range())).filter(|tag| tag.encloses(stretch))
}

/// How many holders each cell serves, if they spread evenly over the homes.
fn followings(map: &Map) -> BTreeMap<CellId, f64> {
    let mut followings = BTreeMap::new();
    for range in map.ranges() {
        let homes = &map.slot_at(range.stretch.start).homes;
        for home in homes {
            *followings.entry(home.clone()).or_default() += holder_count(range) as f64 / homes.len() as f64;
        }
    }
    followings
}

pub(super) fn share_out(planner: &mut Planner) -> Option<Reason> {
    // Cells that hold everything spread over the core by themselves.
    let everywhere = planner.map.ranges().map(holder_count).min()?;
    let (per_home, copies) = (planner.config.holders_per_home_max, planner.map.copies());
    let homes_for = |range: &Range| (holder_count(range) - everywhere).div_ceil(per_home);
    let mut reason = None;
    for slot in planner.map.slots().cloned().collect::<Vec<_>>() {
        let tags = planner.map.ranges_in(slot.stretch);
        let tags = tags.filter_map(|range| Some((homes_for(range), tag_around(range.stretch)?)));
        let (wanted, tag) = tags.max_by_key(|(wanted, _)| *wanted).unwrap_or((0, slot.stretch));
        // Between the limits for more homes and for fewer, nothing changes.
        let size = planner.bytes(&slot) / planner.config.excess_bytes_min as f64;
        let homes_max = copies.max(if size < 2.0 && tag.encloses(slot.stretch) { 2 * wanted } else { 0 });
        let changes_before = planner.changes.len();
        if slot.homes.len() > homes_max {
            slot.homes[homes_max..].iter().for_each(|from| planner.make(Change::Narrow(slot.id, from.clone())));
        } else if slot.homes.len() < wanted.min(planner.burdens.len()) && wanted > copies {
            if !tag.encloses(slot.stretch) {
                cut_out(planner, &slot, tag);
            } else if size < 1.0 && planner.is_measured(&slot) {
                widen(planner, &slot, wanted);
            }
        }
        if planner.changes.len() > changes_before {
            reason.get_or_insert(Reason::Crowd(slot.id));
        }
    }
    reason
}

fn cut_out(planner: &mut Planner, slot: &Slot, tag: Stretch) {
    // The lower half keeps the slot's name.
    for at in [tag.next(), Some(tag.start)].into_iter().flatten().filter(|at| slot.stretch.split(*at).is_some()) {
        planner.make(Change::Split { slot: slot.id, at });
    }
}

fn widen(planner: &mut Planner, slot: &Slot, wanted: usize) {
    let followings = followings(&planner.map);
    let following = |cell: &CellId| followings.get(cell).copied().unwrap_or_default();
    let mut cells: Vec<_> = planner.burdens.keys().filter(|cell| planner.has_room(slot, cell)).cloned().collect();
    cells.sort_by(|left, right| following(left).total_cmp(&following(right)));
    for to in cells.into_iter().take(wanted - slot.homes.len()) {
        planner.make(Change::Widen(slot.id, to));
    }
}
