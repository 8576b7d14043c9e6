//! A scratch map on which the balancer tries its changes, with what each cell would then carry.

use std::collections::BTreeMap;

use cellmesh_crdt::{CellId, Position};
use itertools::Itertools;

use super::{BalanceConfig, Observations, Room};
use crate::{Change, Map, Slot, Stretch};

/// The bytes that the empty ring counts as, so that a cluster with no data is still shared out evenly.
const EMPTY_RING_BYTES: f64 = (1 << 20) as f64;

/// What one cell carries once the planned moves have ended.
#[derive(Clone, Copy, Default)]
pub(super) struct Burden {
    /// Commands a second.
    pub heat: f64,
    pub bytes: f64,
    /// How many slots it is being filled with.
    pub incoming: usize,
    pub incoming_bytes: f64,
}

pub(super) struct Planner<'a> {
    pub map: Map,
    pub observations: &'a Observations,
    pub config: &'a BalanceConfig,
    pub changes: Vec<Change>,
    /// The cells in service that have reported.
    pub burdens: BTreeMap<CellId, Burden>,
    /// Commands a second at each sampled position, in ring order, and the sums up to each.
    samples: Vec<(Position, f64)>,
    heat_before: Vec<f64>,
    /// The reported stretches by first position. An old report may have one that has split since.
    sizes: BTreeMap<Position, (Stretch, u64)>,
}

impl<'a> Planner<'a> {
    pub fn new(map: &Map, observations: &'a Observations, config: &'a BalanceConfig) -> Self {
        let mut samples = Vec::new();
        let mut sizes = BTreeMap::new();
        for report in observations.reports.values() {
            let seconds = f64::from(report.period_ms.max(1)) / 1000.0;
            samples.extend(report.heat.iter().map(|(position, count)| (*position, f64::from(*count) / seconds)));
            for &(stretch, bytes) in &report.sizes {
                let known: &mut (Stretch, u64) = sizes.entry(stretch.start).or_insert((stretch, bytes));
                if (stretch.end, known.1) < (known.0.end, bytes) {
                    *known = (stretch, bytes);
                }
            }
        }
        samples.sort_by_key(|(position, _)| *position);
        let sums = samples.iter().scan(0.0, |sum, (_, heat)| {
            *sum += heat;
            Some(*sum)
        });
        let heat_before = std::iter::once(0.0).chain(sums).collect();
        let (changes, burdens) = (Vec::new(), BTreeMap::new());
        let mut planner =
            Self { map: map.clone(), observations, config, changes, burdens, samples, heat_before, sizes };
        planner.weigh();
        planner
    }

    fn weigh(&mut self) {
        let cells = self.map.reporting_cells(self.observations);
        let mut burdens: BTreeMap<_, _> = cells.map(|cell| (cell.name().clone(), Burden::default())).collect();
        for slot in self.map.slots() {
            let (heat, bytes) = (self.heat(slot), self.bytes(slot));
            for home in &slot.homes {
                if let Some(burden) = burdens.get_mut(home) {
                    burden.heat += heat;
                    burden.bytes += bytes;
                    if !self.map.is_current(slot, home) {
                        burden.incoming += 1;
                        burden.incoming_bytes += bytes;
                    }
                }
            }
        }
        self.burdens = burdens;
    }

    /// Takes a change that was derived from the scratch map.
    pub fn make(&mut self, change: Change) {
        self.map.take_step(&change).expect("the planner derives only changes that its map allows");
        self.changes.push(change);
        self.weigh();
    }

    pub fn move_slot(&mut self, slot: &Slot, from: &CellId, to: &CellId) {
        self.make(Change::Move { slot: slot.id, from: from.clone(), to: to.clone() });
    }

    fn sample_indexes(&self, stretch: Stretch) -> std::ops::Range<usize> {
        self.samples.partition_point(|(position, _)| *position < stretch.start)
            ..self.samples.partition_point(|(position, _)| *position <= stretch.end)
    }

    pub fn samples(&self, stretch: Stretch) -> &[(Position, f64)] {
        &self.samples[self.sample_indexes(stretch)]
    }

    /// The commands a second that the slot brings each of its homes.
    pub fn heat(&self, slot: &Slot) -> f64 {
        let indexes = self.sample_indexes(slot.stretch);
        (self.heat_before[indexes.end] - self.heat_before[indexes.start]) / slot.homes.len() as f64
    }

    /// The slot's bytes, or its part of those of the slot that it was split from.
    pub fn bytes(&self, slot: &Slot) -> f64 {
        let reported = self.sizes.range(..=slot.stretch.start).next_back().map(|(_, size)| *size);
        let reported = reported.filter(|(stretch, _)| stretch.encloses(slot.stretch));
        let bytes_per_ring = reported.map_or(0.0, |(stretch, bytes)| bytes as f64 / stretch.share());
        (bytes_per_ring + EMPTY_RING_BYTES) * slot.stretch.share()
    }

    /// Whether a home has reported the slot with the borders that it has now.
    pub fn is_measured(&self, slot: &Slot) -> bool {
        self.sizes.get(&slot.stretch.start).is_some_and(|(stretch, _)| *stretch == slot.stretch)
    }

    pub fn mean(&self, measure: fn(&Burden) -> f64) -> f64 {
        self.burdens.values().map(measure).sum::<f64>() / self.burdens.len() as f64
    }

    /// The cells with their measure, least first.
    pub fn ranked(&self, measure: fn(&Burden) -> f64) -> Vec<(CellId, f64)> {
        let cells = self.burdens.iter().map(|(cell, burden)| (cell.clone(), measure(burden)));
        cells.sorted_by(|left, right| left.1.total_cmp(&right.1)).collect()
    }

    /// The slots that may be moved from the cell, greatest measure first.
    pub fn movable(&self, from: &CellId, measure: fn(&Self, &Slot) -> f64) -> Vec<Slot> {
        let slots = self.map.slots().filter(|slot| slot.homes.contains(from) && self.may_move(slot));
        slots.sorted_by(|left, right| measure(self, right).total_cmp(&measure(self, left))).cloned().collect()
    }

    /// A slot moves one copy at a time, so that its other homes stay current and take the requests meanwhile. One that
    /// an operator has just placed stays. So does one that a field cell is merging with, or its backlog would cross to one
    /// more home while the homes are at their busiest.
    pub fn may_move(&self, slot: &Slot) -> bool {
        let mut members = self.map.ranges_in(slot.stretch).flat_map(|range| range.members());
        let is_merging = members.any(|member| !member.home && self.observations.merging.contains(&member.cell));
        !self.map.is_filling(slot) && slot.moved_by_hand <= self.observations.rested && !is_merging
    }

    /// How many of the slot's other homes would share a zone with this cell, were it to replace `from`.
    pub fn clashes(&self, slot: &Slot, from: &CellId, cell: &CellId) -> usize {
        self.map.zone_clashes(&self.map.cells[cell], slot.homes.iter().filter(|home| *home != from))
    }

    /// The part of its disk's room that the cell's slots would take with so many more bytes.
    pub fn fill(&self, cell: &CellId, bytes: f64) -> f64 {
        let room = self.observations.reports[cell].room;
        room.map_or(0.0, |room| {
            (self.burdens[cell].bytes + bytes) / (room.stored_bytes + room.free_bytes).max(1) as f64
        })
    }

    /// Whether the cell's disk takes a copy of the slot, both now and once its other moves have ended.
    pub fn has_disk_for(&self, slot: &Slot, cell: &CellId) -> bool {
        let (report, bytes, goal) = (&self.observations.reports[cell], self.bytes(slot), self.config.fill_goal);
        let fits_now = |room: Room| self.burdens[cell].incoming_bytes + bytes <= room.free_bytes as f64 * goal;
        !report.is_full && report.room.is_none_or(fits_now) && self.fill(cell, bytes) <= goal
    }

    /// Whether the cell has the disk and the time for a copy of the slot.
    pub fn has_room(&self, slot: &Slot, cell: &CellId) -> bool {
        !slot.homes.contains(cell)
            && self.has_disk_for(slot, cell)
            && self.burdens[cell].incoming < self.config.incoming_max
    }

    /// Whether the move is possible now, and spreads the copies over zones no worse.
    pub fn may_replace(&self, slot: &Slot, from: &CellId, to: &CellId) -> bool {
        self.has_room(slot, to) && self.clashes(slot, from, to) <= self.clashes(slot, from, from)
    }

    /// The keys that must stay together with the one at this position.
    pub fn atom(&self, position: Position) -> Stretch {
        if self.map.is_pinned(position.hash_slot()) {
            position.tag_range().into()
        } else {
            (position..=position).into()
        }
    }
}
