//! The first map, and the choice of homes for slots that have too few.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{CellId, HASH_SLOTS, Position, Tier};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::policy::Policy;
use crate::{Cell, CellSpec, ClusterId, Map, Range, Slot, SlotId, Stretch, VOTERS_MAX};

/// Enough that a lost cell's load spreads over many others, and few enough that knowledge stays in few pieces.
const FIRST_SLOTS_PER_CORE_CELL: usize = 4;

/// The cells that form a cluster and vote first: its first core cells, from different zones where possible.
pub fn first_voters(cells: &[CellSpec]) -> Vec<CellId> {
    let cores = cells.iter().filter(|cell| cell.tier == Tier::Core).collect_vec();
    let earlier_in_zone = |index: usize| {
        cores[..index].iter().filter(|earlier| earlier.zone.is_some() && earlier.zone == cores[index].zone).count()
    };
    let order = (0..cores.len()).sorted_by_key(|index| earlier_in_zone(*index));
    order.take(VOTERS_MAX).map(|index| cores[index].name.clone()).collect()
}

impl Map {
    /// The map that a cluster forms with. Each replica is joining until its cell announces a disk.
    ///
    /// # Panics
    ///
    /// If `copies` is 0 or no cell is a core cell. The cluster file is checked for both.
    pub fn first(cluster: ClusterId, copies: usize, cells: &[CellSpec], voters: &[CellId]) -> Self {
        let core_count = cells.iter().filter(|cell| cell.tier == Tier::Core).count();
        assert!(copies > 0 && core_count > 0, "a cluster needs a core cell and a copy");
        let version = 1;
        let policy = Policy {
            copies,
            voters: voters.to_vec(),
            balancing: true,
            awaited: None,
            last_step: None,
            priorities: Default::default(),
            settings: Default::default(),
            changed: version,
        };
        let mut map = Self::blank(cluster, version, Arc::new(policy));
        let slot_count = (core_count * FIRST_SLOTS_PER_CORE_CELL).min(HASH_SLOTS.into());
        let first_hash_slot = |index: usize| (index * usize::from(HASH_SLOTS) / slot_count) as u16;
        for index in 0..slot_count {
            let hash_slots = first_hash_slot(index)..=first_hash_slot(index + 1) - 1;
            let stretch = Stretch::from(Position::of_hash_slots(hash_slots));
            let slot = Slot { id: index as SlotId, stretch, homes: Vec::new(), moved_by_hand: 0, changed: version };
            map.slots.insert(stretch.start, Arc::new(slot));
            map.ranges.insert(stretch.start, Arc::new(Range::new(stretch, version)));
        }
        for spec in cells {
            map.add_cell(spec);
        }
        map.restore_copies();
        for spec in cells {
            map.add_first_holds(spec);
        }
        map
    }

    /// How many of the other cells are in this one's zone.
    pub(crate) fn zone_clashes<'a>(&self, cell: &Cell, others: impl IntoIterator<Item = &'a CellId>) -> usize {
        others.into_iter().filter(|other| cell.shares_zone(&self.cells[*other])).count()
    }

    /// Gives every slot its count of homes among the cells in service: in other zones where possible, then on the cells
    /// with the least of the ring, and then in other teams.
    pub(crate) fn restore_copies(&mut self) {
        let mut shares: BTreeMap<CellId, Share> = self
            .cells()
            .filter(|cell| cell.takes_slots())
            .map(|cell| (cell.name().clone(), Share::default()))
            .collect();
        for slot in self.slots() {
            Share::count(&mut shares, slot.stretch, &slot.homes, 0);
        }
        let copies = self.copies().min(shares.len());
        for slot in self.slots.clone().into_values() {
            let mut homes: Vec<_> = slot.homes.iter().filter(|home| shares.contains_key(*home)).cloned().collect();
            let (kept, width) = (homes.len(), Share::width(slot.stretch));
            while homes.len() < copies {
                let rank = |(name, share): &(&CellId, &Share)| {
                    let clashes = self.zone_clashes(&self.cells[*name], &homes);
                    let has_teammate = homes.iter().any(|home| self.team_of(home) == self.team_of(name));
                    // In whole slots, since the first ones differ a little in width.
                    let slot_count = (share.as_home + width / 2) / width;
                    (clashes, slot_count, has_teammate, xxh3_64_with_seed(name.as_str().as_bytes(), slot.id.into()))
                };
                let best = shares.iter().filter(|(name, _)| !homes.contains(name)).min_by_key(rank);
                homes.push(best.expect("there are at least as many cells as copies").0.clone());
            }
            if kept == 0 {
                homes.sort_by_key(|home| shares[home].as_root);
            }
            if homes != slot.homes {
                Share::count(&mut shares, slot.stretch, &homes, kept);
                self.set_homes(slot.stretch, homes);
            }
        }
    }
}

/// How much of the ring a cell is a home of, and how much as the root of their tree, which relays the most.
#[derive(Default)]
struct Share {
    as_home: u64,
    as_root: u64,
}

impl Share {
    fn width(slot: Stretch) -> u64 {
        (slot.end.0 - slot.start.0) / u64::from(HASH_SLOTS) + 1
    }

    /// Counts the slot for all but the first `counted` of its homes.
    fn count(shares: &mut BTreeMap<CellId, Self>, slot: Stretch, homes: &[CellId], counted: usize) {
        let width = Self::width(slot);
        for (place, home) in homes.iter().enumerate().skip(counted) {
            if let Some(share) = shares.get_mut(home) {
                share.as_home += width;
                share.as_root += if place == 0 { width } else { 0 };
            }
        }
    }
}
