//! The balancer: a pure function from the map and the core cells' reports to the next splits and moves.
//!
//! It judges each cell by the slots that it is *meant* to keep, and shares a slot's load evenly among its homes. So a
//! move counts as made once it is planned, and neither a slow move nor a client that favours one cell causes another.

mod cold;
mod crowds;
mod heat;
mod planner;
mod repair;
mod returns;
mod size;
mod voters;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position};
use serde::{Deserialize, Serialize};

use crate::{Cell, Change, Map, SlotId, Stretch, Version};
use planner::Planner;
pub use returns::{LARGE_TAG_HOLDERS_MAX, MERGE_COST};

/// The first duties guard data, and wait for nothing.
const URGENT_DUTIES: usize = 2;

/// The balancer's thresholds.
#[derive(Clone, Debug)]
pub struct BalanceConfig {
    /// It acts once a cell has this many times the mean load.
    pub heat_ratio_max: f64,
    /// It then aims for this many times the mean. The gap between the two keeps noise from causing moves.
    pub heat_ratio_goal: f64,
    /// A cell with fewer commands a second is never too busy.
    pub heat_min: f64,
    /// It acts once a cell has this many times the mean bytes.
    pub bytes_ratio_max: f64,
    /// A smaller excess over the mean is not worth moving.
    pub excess_bytes_min: u64,
    /// No move takes a cell's slots beyond this part of the room that its disk has for them.
    pub fill_goal: f64,
    /// Slots are moved away from a cell that is beyond this part.
    pub fill_max: f64,
    /// A larger slot is split.
    pub slot_bytes_max: u64,
    /// Load alone splits no slot beyond this many for each core cell.
    pub slots_per_cell_max: usize,
    /// Cold slots are joined down to this many for each core cell.
    pub slots_per_cell_goal: usize,
    /// How many slots one cell is filled with at once.
    pub incoming_max: usize,
    /// While so many cells of one tier are merging, and so large a part of it, only copies and disks are looked after.
    pub strain_cells_min: usize,
    /// That part.
    pub strain_share_min: f64,
    /// A tag under `excess_bytes_min` gets one home for each this many field cells that hold it.
    pub holders_per_home_max: usize,
}

impl Default for BalanceConfig {
    fn default() -> Self {
        Self {
            heat_ratio_max: 1.2,
            heat_ratio_goal: 1.08,
            heat_min: 300.0,
            bytes_ratio_max: 1.3,
            excess_bytes_min: 1 << 30,
            fill_goal: 0.7,
            fill_max: 0.85,
            slot_bytes_max: 16 << 30,
            slots_per_cell_max: 64,
            slots_per_cell_goal: 8,
            incoming_max: 2,
            strain_cells_min: 12,
            strain_share_min: 0.125,
            holders_per_home_max: 24,
        }
    }
}

/// What one core cell says of its load.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Report {
    /// Samples of the keys that its commands used, each with the number of commands that it stands for.
    pub heat: Vec<(Position, u32)>,
    /// The time over which they were counted.
    pub period_ms: u32,
    /// The bytes of each slot that it serves.
    pub sizes: Vec<(Stretch, u64)>,
    /// Where its largest slot's bytes are halved.
    pub median: Option<Position>,
    /// Whether its disk refuses writes.
    pub is_full: bool,
    /// Its disk's room, if that can be told.
    pub room: Option<Room>,
}

/// What a cell's store takes of its disk, and how much more it may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// With the ranges that it is still handing over.
    pub stored_bytes: u64,
    /// What is free before the disk counts as full.
    pub free_bytes: u64,
}

/// All that the balancer knows besides the map.
#[derive(Clone, Debug, Default)]
pub struct Observations {
    /// The latest report of each core cell in reach. Nothing is moved to or from any other, unless it is lost.
    pub reports: BTreeMap<CellId, Report>,
    /// The core cells that have been out of reach for so long that their copies should be made anew.
    pub lost: BTreeSet<CellId>,
    /// A slot that an operator moved after this version stays where it was put.
    pub rested: Version,
    /// For how long each dark cell has been so.
    pub dark: BTreeMap<CellId, Duration>,
    /// The cells whose links have a backlog.
    pub merging: BTreeSet<CellId>,
    /// The cells that have been too busy for only a moment, as during a scan. They are not cooled yet.
    pub briefly_busy: BTreeSet<CellId>,
}

/// Why the balancer took a step.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Reason {
    /// This cell has been out of reach for long.
    Lost(CellId),
    /// This cell is new, and has less than its share.
    New(CellId),
    /// This cell has this percentage of the mean load.
    Hot(CellId, u32),
    /// This cell has this percentage of the mean bytes.
    Full(CellId, u32),
    /// This slot is too large to move quickly.
    Large(SlotId),
    /// This slot has more copies in one zone than it must.
    Zone(SlotId),
    /// This slot has too few homes for its holders, or more than they need.
    Crowd(SlotId),
    /// This cell would have this percentage of the mean merging, were the dark cells to return.
    Return(CellId, u32),
    /// This cell's slots take this percentage of its disk's room.
    Disk(CellId, u32),
    /// This slot and the next are small, and one of them is cold.
    Cold(SlotId),
}

impl fmt::Display for Reason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Lost(cell) => write!(formatter, "restoring the copies of {cell}, which is out of reach"),
            Self::New(cell) => write!(formatter, "filling {cell}, which is new"),
            Self::Hot(cell, percent) => write!(formatter, "cooling {cell}, which had {percent}% of the mean load"),
            Self::Full(cell, percent) => write!(formatter, "emptying {cell}, which had {percent}% of the mean bytes"),
            Self::Return(cell, percent) => write!(
                formatter,
                "sparing {cell}, which would have {percent}% of the mean merging when the dark cells return"
            ),
            Self::Cold(slot) => write!(formatter, "joining cold slots, such as {slot} and the next"),
            Self::Disk(cell, percent) => write!(formatter, "emptying {cell}, whose disk was {percent}% full"),
            Self::Large(slot) => write!(formatter, "splitting slot {slot}, which is large"),
            Self::Zone(slot) => write!(formatter, "spreading the copies of slot {slot} over more zones"),
            Self::Crowd(slot) => write!(formatter, "fitting the homes of slot {slot} to the field cells that hold it"),
        }
    }
}

/// One step of the balancer, which the map takes whole or not at all.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Step {
    /// Why it is taken.
    pub reason: Reason,
    /// The map that it was planned on. It has no effect once any slot has changed.
    pub version: Version,
    /// Its splits and moves.
    pub changes: Vec<Change>,
}

impl Map {
    /// The balancer's next step, if it has one. Copies come first, then a disk that fills, a new cell, then widely held tags, load, merging and bytes.
    pub fn plan(&self, observations: &Observations, config: &BalanceConfig) -> Option<Step> {
        if !self.may_balance(observations) {
            return None;
        }
        let mut planner = Planner::new(self, observations, config);
        let duties = [
            repair::replace_lost,
            size::spare_disks,
            size::fill_new,
            crowds::share_out,
            heat::cool,
            repair::spread_zones,
            returns::even_out,
            size::split_large,
            size::level,
            cold::unite,
        ];
        let duties = &duties[..if self.is_strained(observations, config) { URGENT_DUTIES } else { duties.len() }];
        let reason = duties.iter().find_map(|duty| duty(&mut planner).filter(|_| !planner.changes.is_empty()))?;
        Some(Step { reason, version: self.version, changes: planner.changes })
    }

    /// A cell that hears only a minority may be the one that is cut off.
    fn may_balance(&self, observations: &Observations) -> bool {
        let in_service = self.cells().filter(|cell| cell.takes_slots()).count();
        self.is_balancing() && self.reporting_cells(observations).count() * 2 > in_service
    }

    /// The cells in service that have reported.
    fn reporting_cells(&self, observations: &Observations) -> impl Iterator<Item = &Cell> {
        let cells = self.cells().filter(|cell| cell.takes_slots() && cell.disk.is_some());
        cells.filter(|cell| observations.reports.contains_key(cell.name()))
    }

    /// Whether much of either tier is merging. Each move is work for every cell, and load says little at such a time.
    fn is_strained(&self, observations: &Observations, config: &BalanceConfig) -> bool {
        [true, false].into_iter().any(|is_core| {
            let tier = || self.cells().filter(|cell| cell.is_core() == is_core && !cell.is_retired());
            let merging = tier().filter(|cell| observations.merging.contains(cell.name())).count();
            merging >= config.strain_cells_min && merging as f64 >= tier().count() as f64 * config.strain_share_min
        })
    }

    /// The cells that have well over the mean load.
    pub fn busy_cells(&self, observations: &Observations, config: &BalanceConfig) -> Vec<CellId> {
        heat::busy_cells(&Planner::new(self, observations, config))
    }

    /// The balancer's latest step: the version that it made, and its reason.
    pub fn last_step(&self) -> Option<&(Version, Reason)> {
        self.policy.last_step.as_ref()
    }

    /// What the balancer is doing and why, in a few words.
    pub fn describe_balancer(&self) -> String {
        let is_stepping = |version: Version| self.slots().any(|slot| slot.changed == version && self.is_filling(slot));
        match self.last_step() {
            _ if !self.is_balancing() => "off".into(),
            Some((version, reason)) if is_stepping(*version) => reason.to_string(),
            Some((version, reason)) => format!("idle; its last step, in map version {version}, was {reason}"),
            None => "idle".into(),
        }
    }
}
