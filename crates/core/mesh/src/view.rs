//! What the rest of a cell needs to know of the map and the links, as one immutable value.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Border, CellId, Position, Spans};
use cellmesh_map::{DiskId, Map, Range, Settings};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

pub use crate::wire::parts::ProposalError;
use crate::{LostDisks, Proofs, RoundStatus, TimeSource};

/// The routing view. A new one is published whenever any part of it changes.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct View {
    /// This cell.
    pub cell: CellId,
    /// The latest map that it has heard. A cell with an empty disk has none until it reaches another.
    pub map: Option<Arc<Map>>,
    /// The cluster's settings. They may be later than the map.
    pub settings: Settings,
    /// The entries that a field cell has as changed or removed, on the word only of core cells that no longer count.
    pub settings_in_doubt: BTreeSet<String>,
    /// What it answers from its own disk. Always whole map ranges.
    pub served: Spans,
    /// What it has data for, and will serve once the check at start has passed. That takes seconds at most, unless
    /// its disk proves to be an old one.
    pub loading: Spans,
    /// The part of that which has passed the check, and is only [withheld](crate::Mesh::handle_withheld).
    pub withheld: Spans,
    /// What its links to the core do not carry, since it has reached its daily quota. Always whole map ranges.
    pub paused: Spans,
    /// The same for its link to each field cell that has reached its own.
    pub paused_by: BTreeMap<CellId, Spans>,
    /// Whether it has reached its daily quota.
    pub is_at_quota: bool,
    /// Added to what those links have carried in this run, it gives what they have today.
    pub day_offset_bytes: i64,
    /// The cells of this cluster that it has a link to.
    pub linked: BTreeSet<CellId>,
    /// Whether it serves all that it holds, the map knows so, and all of it is linked to another home.
    pub attached: bool,
    /// Whether its map or the last core cell that it met has it as retired, so that its writes reach no other cell.
    pub is_retired: bool,
    /// The homes of its ranges that it exchanges no writes with, neither by a link nor by way of another home.
    pub homes_apart: BTreeSet<CellId>,
    /// The time at uptime zero by the core cells' clocks, if this cell's own is far off.
    pub clock_origin_ms: Option<i64>,
    /// What the time that it goes by rests on.
    pub time_source: TimeSource,
    /// How far behind the core's time its last guess turned out to be, or ahead if negative.
    pub time_guess_lag_ms: Option<i64>,
    /// How many expired keys it has deleted since its start, though a dark cell may have given their names a longer life.
    pub given_up_keys: u64,
    /// The collection that is under way in the ranges that it is the keeper of.
    pub rounds: Vec<RoundStatus>,
    /// The purses of stock that it may take from.
    pub stock: Arc<Proofs>,
    /// The disks that may have taken writes with them.
    pub lost_disks: Arc<LostDisks>,
    /// Whether an earlier disk of this cell may yet prove to be among them.
    pub may_have_lost_disk: bool,
    /// Whether its disk is full or has failed, so that it merges nothing.
    pub is_unwritable: bool,
}

impl View {
    /// The view of a cell that knows nothing yet.
    pub fn empty(cell: CellId) -> Self {
        let (served, loading, linked) = Default::default();
        Self {
            cell,
            map: None,
            settings: Settings::default(),
            settings_in_doubt: BTreeSet::new(),
            served,
            loading,
            withheld: Spans::new(),
            paused: Spans::new(),
            paused_by: BTreeMap::new(),
            is_at_quota: false,
            day_offset_bytes: 0,
            linked,
            attached: false,
            is_retired: false,
            homes_apart: BTreeSet::new(),
            clock_origin_ms: None,
            time_source: TimeSource::Guessed,
            time_guess_lag_ms: None,
            given_up_keys: 0,
            rounds: Vec::new(),
            stock: Arc::default(),
            lost_disks: Arc::default(),
            may_have_lost_disk: false,
            is_unwritable: false,
        }
    }

    /// Whether this cell answers for the position from its own disk.
    pub fn serves(&self, position: Position) -> bool {
        self.served.contains(&Border::before(position))
    }

    /// Names a cell's disk since it last went back. The map's name outlasts a restore and damage, which may take writes.
    pub fn disk_of(&self, cell: &CellId) -> Option<DiskId> {
        let setbacks = self.lost_disks.setbacks_of(cell);
        let listed = self.map.as_ref()?.cell(cell)?.disk?;
        Some(setbacks.fold(listed, |disk, run| DiskId(xxh3_64_with_seed(&run.0.to_le_bytes(), disk.0))))
    }

    /// The same for this cell, once it is sure of that. It serves only when the map names the disk that it runs on.
    pub fn own_disk(&self) -> Option<DiskId> {
        self.disk_of(&self.cell).filter(|_| self.attached || (!self.served.is_empty() && self.loading.is_empty()))
    }

    /// Whether a daily quota of either cell keeps the range off their link, so that each is dark to the other there.
    pub fn is_paused_with(&self, cell: &CellId, range: &Range) -> bool {
        let is_core = || self.map.as_ref().and_then(|map| map.cell(cell)).is_some_and(|cell| cell.is_core());
        (self.paused.overlaps(&range.span()) && is_core())
            || self.paused_by.get(cell).is_some_and(|paused| paused.overlaps(&range.span()))
    }

    /// Whether published messages stay off its links to the core. They count as a range of priority 0.
    pub fn pauses_messages(&self) -> bool {
        self.is_at_quota && self.settings.limits(&self.cell).min_priority.is_none_or(|least| least > 0)
    }

    /// The other cells that the position can be forwarded to, best first, linked or not.
    ///
    /// The order depends on the map alone, and spreads the forwarding cells evenly over the homes.
    pub fn homes(&self, position: Position) -> Vec<CellId> {
        let Some(map) = &self.map else { return Vec::new() };
        let range = map.range_at(position);
        let Some(own) = map.cell(&self.cell).filter(|own| own.is_core()) else {
            return ranked_homes(map, range, &self.cell);
        };
        // Core cells go by team or take turns, so that each home gets the share that the balancer assumes.
        let mut homes: Vec<_> = range.active_homes().filter(|home| **home != self.cell).cloned().collect();
        let turn = (own.number + map.slot_at(position).id) as usize % homes.len().max(1);
        homes.rotate_left(turn);
        let seat = map.has_teams().then(|| map.seat_of(own, position));
        homes.sort_by_key(|home| {
            let is_near = map.cell(home).is_some_and(|home| home.shares_zone(own));
            (!is_near, seat.map(|seat| (seat != Some(home), map.team_of(home) != map.team_of(&self.cell))))
        });
        homes
    }
}

/// The range's active homes as this cell prefers them: those in its zone first, then by a hash of both names.
///
/// The hash leaves out the range, so a cell picks the same few homes for all its ranges and needs few links.
pub(crate) fn ranked_homes(map: &Map, range: &Range, cell: &CellId) -> Vec<CellId> {
    let mut homes: Vec<_> = range.active_homes().cloned().collect();
    homes.sort_by_cached_key(|home| (is_far(map, cell, home), affinity(cell, home)));
    homes
}

/// Whether the two are not known to be in one zone.
pub(crate) fn is_far(map: &Map, cell: &CellId, other: &CellId) -> bool {
    !map.cell(cell).zip(map.cell(other)).is_some_and(|(a, b)| a.shares_zone(b))
}

/// A fixed random order of the other cells, different for each cell.
pub(crate) fn affinity(cell: &CellId, other: &CellId) -> u64 {
    xxh3_64_with_seed(other.as_str().as_bytes(), xxh3_64(cell.as_str().as_bytes()))
}
