//! Spreads field cells over the homes by the work that their return would bring.
//!
//! When many cells return at once, every home is idle until all have chosen, so measured load comes too late. But the
//! map says who holds what, and so foretells the work. Each field cell works out the same plan from it, and takes its own
//! part: all start at the home that their names hash to, and leave only one that would be much busier than another.
//! Cells with different maps are spread less evenly, and no worse than that.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Position};
use cellmesh_map::{LARGE_TAG_HOLDERS_MAX, MERGE_COST, Map, Range, Stretch, Version};
use itertools::Itertools;

use crate::relays::HomeTree;

use crate::view::{affinity, is_far, ranked_homes};

/// A cell changes home only if its old one would still have this many times the work of the new one. So few change
/// when the map changes.
const RELIEF_MIN: f64 = 1.05;
/// Later passes change next to nothing.
const PASSES: usize = 3;

/// One field cell's part of the plan.
#[derive(Default)]
pub(crate) struct Spread {
    version: Version,
    /// By the first position of each range.
    homes: BTreeMap<Position, CellId>,
}

impl Spread {
    /// The range's active homes as this cell prefers them.
    pub fn ranked_homes(&mut self, map: &Map, range: &Range, cell: &CellId) -> Vec<CellId> {
        if self.version != map.version() {
            let own = plan(map).into_iter().filter(|seat| seat.holder == cell);
            *self = Self { version: map.version(), homes: own.map(|seat| (seat.start, seat.home.clone())).collect() };
        }
        let mut homes = ranked_homes(map, range, cell);
        homes.sort_by_key(|home| self.homes.get(&range.stretch.start) != Some(home));
        homes
    }
}

/// One holder of one range, and the home that it attaches to. Work is counted as if each holder wrote as much to each tag.
struct Seat<'a> {
    holder: &'a CellId,
    start: Position,
    home: &'a CellId,
    /// The homes that are as near.
    choices: Vec<&'a CellId>,
    /// What its home must send because of it: the other holders' writes down, and its own to another home.
    work: f64,
}

fn plan(map: &Map) -> Vec<Seat<'_>> {
    let (mut work, mut seats) = (BTreeMap::<&CellId, f64>::new(), Vec::new());
    let has_zones = map.cells().any(|cell| cell.spec.zone.is_some());
    for range in map.ranges() {
        let holders = Vec::from_iter(range.members().iter().filter(|member| !member.home).map(|member| &member.cell));
        let tag = Stretch::from(range.stretch.start.tag_range());
        if !tag.encloses(range.stretch) || holders.len() > LARGE_TAG_HOLDERS_MAX {
            continue;
        }
        let writes = range.stretch.share() / tag.share() * holders.len() as f64;
        let homes = Vec::from_iter(map.homes(range).into_iter().filter(|home| home.is_active_home()));
        for (place, home) in homes.iter().enumerate() {
            // It passes what comes from one partner on to the others.
            let relayed = HomeTree { active_count: homes.len() }.partner_count(place).saturating_sub(1) as f64;
            *work.entry(&home.cell).or_default() += writes * (MERGE_COST + relayed);
        }
        for holder in holders.iter().copied() {
            let choices = range.active_homes().min_set_by_key(|home| has_zones && is_far(map, holder, home));
            let Some(&home) = choices.iter().min_by_key(|home| affinity(holder, home)) else { continue };
            *work.entry(home).or_default() += writes;
            // A sole holder downloads little, so its move would not be worth a new link.
            if holders.len() > 1 {
                seats.push(Seat { holder, start: range.stretch.start, home, choices, work: writes });
            }
        }
    }
    for _ in 0..PASSES {
        for seat in &mut seats {
            let idlest = *seat.choices.iter().min_by(|a, b| work[**a].total_cmp(&work[**b])).expect("it has a home");
            if work[seat.home] > (work[idlest] + seat.work) * RELIEF_MIN {
                *work.entry(seat.home).or_default() -= seat.work;
                *work.entry(idlest).or_default() += seat.work;
                seat.home = idlest;
            }
        }
    }
    seats
}
