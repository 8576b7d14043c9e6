//! Reports a core cell's load, and runs the balancer at the first voter in reach.
//!
//! A report is sent only when it says something new, so an idle cluster is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier, probe};
use cellmesh_map::{Change, Map, Observations, Report, Room, Stretch, Version};
use cellmesh_replica::Replica;

use crate::fleet::Fleet;
use crate::local::Local;
use crate::message::Message;
use crate::proposals::{Origin, Proposals};

#[derive(Default)]
pub(crate) struct Balancing {
    looked_at: Duration,
    /// The last report, and the cell that has it.
    sent: Option<(CellId, Report)>,
    /// The reports of the linked cells, and this one's own.
    reports: BTreeMap<CellId, Report>,
    /// Since when each core cell has been out of reach.
    missing: BTreeMap<CellId, Duration>,
    /// For how many looks in a row each cell has been too busy.
    hot_looks: BTreeMap<CellId, u32>,
    /// The map's version one to two rests ago, and its version at a later time.
    rested: Version,
    resting: (Version, Duration),
    /// Pins go in batches, since a client may run `MULTI` on new tags all the time.
    next_pin_at: Duration,
}

impl Balancing {
    pub fn forget(&mut self, cell: &CellId) {
        self.reports.remove(cell);
        self.sent.take_if(|(to, _)| to == cell);
    }

    pub fn pin_change(&mut self, local: &mut Local) -> Option<Change> {
        let is_due = !local.notebook.state.pins.is_empty() && local.has_passed(self.next_pin_at);
        is_due.then(|| {
            self.next_pin_at = local.now.uptime + local.config.balance_period;
            Change::Pin(local.notebook.state.pins.iter().copied().collect())
        })
    }

    pub fn on_report(&mut self, from: &CellId, report: Option<Report>, local: &Local) {
        match report.filter(|_| local.peers[from].tier == Tier::Core) {
            Some(report) => self.reports.insert(from.clone(), report),
            None => self.reports.remove(from),
        };
    }

    pub fn poll(&mut self, fleet: &Fleet, proposals: &mut Proposals, local: &mut Local) {
        let Some(map) = local.own_map().filter(|map| local.is_core() && map.is_balancing()) else { return };
        let Some(since) = self.take_turn(local) else { return };
        let report = measure(&map, since, local);
        let in_reach = |voter: &&CellId| *voter == local.name() || local.is_trusted(&map, voter);
        let Some(balancer) = map.voters().iter().find(in_reach).cloned() else { return };
        // A cell that reported elsewhere meanwhile must not count as hot here for ever.
        if let Some((former, _)) = self.sent.take_if(|(to, _)| *to != balancer) {
            local.send(&former, &Message::Report(None));
        }
        if balancer == *local.name() {
            self.reports.insert(balancer, report);
            return self.run_balancer(&map, fleet, proposals, local);
        }
        self.missing.clear();
        if self.sent.as_ref().is_none_or(|(_, sent)| !says_the_same(sent, &report)) {
            local.send(&balancer, &Message::Report(Some(report.clone())));
            self.sent = Some((balancer, report));
        }
    }

    /// The time since the last look, if the next is due.
    fn take_turn(&mut self, local: &mut Local) -> Option<Duration> {
        let (period, now) = (local.config.balance_period, local.now.uptime);
        local.has_passed(self.looked_at + period).then(|| {
            local.wake_by(now + period);
            now - std::mem::replace(&mut self.looked_at, now)
        })
    }

    fn run_balancer(&mut self, map: &Map, fleet: &Fleet, proposals: &mut Proposals, local: &Local) {
        let now = local.now.uptime;
        if now >= self.resting.1 + local.config.rest_after_move {
            self.rested = std::mem::replace(&mut self.resting, (map.version(), now)).0;
        }
        let cores = map.cells().filter(|cell| cell.takes_slots()).map(|cell| cell.name());
        let absent = cores.filter(|cell| !local.peers.contains_key(*cell) && **cell != local.identity.spec.name);
        self.missing = absent.map(|cell| (cell.clone(), self.missing.get(cell).copied().unwrap_or(now))).collect();
        let lost = self.missing.iter().filter(|(_, since)| now >= **since + local.config.lost_after);
        let lost = lost.map(|(cell, _)| cell.clone()).collect();
        let merging = fleet.cells.iter().filter(|(_, contact)| contact.is_merging && !contact.is_at_quota());
        let merging = merging.map(|(cell, _)| cell.clone()).collect();
        let dark = fleet.cells.iter().filter(|(_, contact)| !contact.is_linked).filter_map(|(cell, contact)| {
            Some((cell.clone(), Duration::from_millis(local.now.unix_ms.saturating_sub(contact.heard_ms?))))
        });
        let dark = dark.collect();
        let (reports, briefly_busy) = (self.reports.clone(), Default::default());
        let mut observations = Observations { reports, lost, dark, merging, briefly_busy, rested: self.rested };
        let busy = map.busy_cells(&observations, &local.config.balance).into_iter();
        self.hot_looks =
            busy.map(|cell| (cell.clone(), self.hot_looks.get(&cell).map_or(1, |looks| looks + 1))).collect();
        let briefly_busy = self.hot_looks.iter().filter(|(_, looks)| **looks < local.config.hot_looks_min);
        observations.briefly_busy = briefly_busy.map(|(cell, _)| cell.clone()).collect();
        if let Some(change) = map.plan_voters(&observations).filter(|_| !proposals.has_open(&Origin::Voters)) {
            proposals.open(change, Origin::Voters, local);
        }
        let step = map.plan(&observations, &local.config.balance);
        if let Some(step) = step.filter(|_| !proposals.has_open(&Origin::Balancer)) {
            probe!("mesh: the balancer took a step");
            // Moves hold requests up, so the next reports say little of the load.
            self.hot_looks.clear();
            proposals.open(Change::Rebalance(step), Origin::Balancer, local);
        }
    }
}

/// Whether the balancer would learn nothing from the later report.
fn says_the_same(earlier: &Report, later: &Report) -> bool {
    let is_near = |left: u64, right: u64| left.abs_diff(right) <= left / 20;
    let is_alike = |(left, right): (&(Stretch, u64), &(Stretch, u64))| left.0 == right.0 && is_near(left.1, right.1);
    (earlier.heat.is_empty() && later.heat.is_empty() && earlier.is_full == later.is_full)
        && earlier.room.zip(later.room).is_none_or(|(left, right)| is_near(left.free_bytes, right.free_bytes))
        && earlier.sizes.len() == later.sizes.len()
        && earlier.sizes.iter().zip(&later.sizes).all(is_alike)
}

/// Where the store's estimates halve the stretch. It reads no rows, and gives nothing if one position has most bytes.
fn rough_median(replica: &Replica, stretch: Stretch, bytes: u64) -> Option<Position> {
    let mut within = stretch;
    while let Some((lower, upper)) = within.split(within.middle()) {
        match replica.bytes_in(stretch.start..=lower.end).saturating_mul(10).checked_div(bytes).unwrap_or(5) {
            0..4 => within = upper,
            4..6 => return Some(upper.start),
            _ => within = lower,
        }
    }
    None
}

pub(crate) fn forget_taken_pins(local: &mut Local) {
    if let Some(map) = &local.notebook.map {
        local.notebook.state.pins.retain(|hash_slot| !map.is_pinned(*hash_slot));
    }
}

fn measure(map: &Map, period: Duration, local: &Local) -> Report {
    let slots = map.slots().filter(|slot| slot.homes.contains(local.name()) && map.is_current(slot, local.name()));
    let sizes: Vec<_> = slots.map(|slot| (slot.stretch, local.replica.bytes_in(slot.stretch.positions()))).collect();
    let largest = sizes.iter().max_by_key(|(stretch, bytes)| (*bytes, stretch.end.0 - stretch.start.0));
    Report {
        heat: local.replica.take_heat(),
        period_ms: period.as_millis().try_into().unwrap_or(u32::MAX),
        median: largest.and_then(|(stretch, bytes)| rough_median(&local.replica, *stretch, *bytes)),
        sizes,
        is_full: local.replica.health().is_err(),
        room: local.replica.space().map(|space| Room {
            stored_bytes: local.replica.bytes_in(Position(0)..=Position(u64::MAX)),
            free_bytes: space.free_bytes.saturating_sub(space.reserve_bytes),
        }),
    }
}
