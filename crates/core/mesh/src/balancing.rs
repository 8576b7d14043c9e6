//! Reports a core cell's load, and runs the balancer at the first voter in reach.
//!
//! A report is sent only when it says something new, so an idle cluster is silent.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Position, Tier, probe};
use cellmesh_map::{Change, Map, Observations, Reason, Report, Stretch, Version};
use cellmesh_replica::Replica;

use crate::Mesh;
use crate::message::Message;
use crate::proposals::Origin;

#[derive(Default)]
pub(crate) struct Balancing {
    looked_at: Duration,
    /// The last report, and the cell that has it.
    sent: Option<(CellId, Report)>,
    /// The reports of the linked cells, and this one's own.
    reports: BTreeMap<CellId, Report>,
    /// Since when each core cell has been out of reach.
    missing: BTreeMap<CellId, Duration>,
    /// For how many looks in a row some cell has been too busy.
    hot_looks: u32,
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
}

/// Whether the balancer would learn nothing from the later report.
fn says_the_same(earlier: &Report, later: &Report) -> bool {
    let is_alike = |(left, right): (&(Stretch, u64), &(Stretch, u64))| {
        left.0 == right.0 && left.1.abs_diff(right.1) <= left.1 / 20
    };
    (earlier.heat.is_empty() && later.heat.is_empty() && earlier.is_full == later.is_full)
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

impl Mesh {
    /// `MULTI` has run on a key with a hash tag at this position, so the balancer must keep that tag whole.
    pub fn handle_transaction(&mut self, position: Position) {
        self.notebook.state.pins.insert(position.hash_slot());
    }

    pub(crate) fn forget_taken_pins(&mut self) {
        if let Some(map) = &self.notebook.map {
            self.notebook.state.pins.retain(|hash_slot| !map.is_pinned(*hash_slot));
        }
    }

    pub(crate) fn pin_change(&mut self) -> Option<Change> {
        let is_due = !self.notebook.state.pins.is_empty() && self.has_passed(self.balancing.next_pin_at);
        is_due.then(|| {
            self.balancing.next_pin_at = self.now.uptime + self.config.balance_period;
            Change::Pin(self.notebook.state.pins.iter().copied().collect())
        })
    }

    pub(crate) fn on_report(&mut self, from: &CellId, report: Option<Report>) {
        match report.filter(|_| self.peers[from].tier == Tier::Core) {
            Some(report) => self.balancing.reports.insert(from.clone(), report),
            None => self.balancing.reports.remove(from),
        };
    }

    pub(crate) fn balance(&mut self) {
        let Some(map) = self.own_map().filter(|map| self.is_core() && map.is_balancing()) else { return };
        let Some(since) = self.take_turn() else { return };
        let report = self.measure(&map, since);
        let in_reach = |voter: &&CellId| *voter == self.name() || self.is_trusted(&map, voter);
        let Some(balancer) = map.voters().iter().find(in_reach).cloned() else { return };
        // A cell that reported elsewhere meanwhile must not count as hot here for ever.
        if let Some((former, _)) = self.balancing.sent.take_if(|(to, _)| *to != balancer) {
            self.send(&former, &Message::Report(None));
        }
        if balancer == *self.name() {
            self.balancing.reports.insert(balancer, report);
            return self.run_balancer(&map);
        }
        self.balancing.missing.clear();
        if self.balancing.sent.as_ref().is_none_or(|(_, sent)| !says_the_same(sent, &report)) {
            self.send(&balancer, &Message::Report(Some(report.clone())));
            self.balancing.sent = Some((balancer, report));
        }
    }

    /// The time since the last look, if the next is due.
    fn take_turn(&mut self) -> Option<Duration> {
        let (period, now) = (self.config.balance_period, self.now.uptime);
        self.has_passed(self.balancing.looked_at + period).then(|| {
            self.wake_by(now + period);
            now - std::mem::replace(&mut self.balancing.looked_at, now)
        })
    }

    fn measure(&self, map: &Map, period: Duration) -> Report {
        let slots = map.slots().filter(|slot| slot.homes.contains(self.name()) && map.is_current(slot, self.name()));
        let sizes: Vec<_> = slots.map(|slot| (slot.stretch, self.replica.bytes_in(slot.stretch.positions()))).collect();
        let largest = sizes.iter().max_by_key(|(stretch, bytes)| (*bytes, stretch.end.0 - stretch.start.0));
        Report {
            heat: self.replica.take_heat(),
            period_ms: period.as_millis().try_into().unwrap_or(u32::MAX),
            median: largest.and_then(|(stretch, bytes)| rough_median(&self.replica, *stretch, *bytes)),
            sizes,
            is_full: self.replica.health().is_err(),
        }
    }

    fn run_balancer(&mut self, map: &Map) {
        let (state, now) = (&mut self.balancing, self.now.uptime);
        if now >= state.resting.1 + self.config.rest_after_move {
            state.rested = std::mem::replace(&mut state.resting, (map.version(), now)).0;
        }
        let cores = map.cells().filter(|cell| cell.takes_slots()).map(|cell| cell.name());
        let absent = cores.filter(|cell| !self.peers.contains_key(*cell) && **cell != self.identity.spec.name);
        state.missing = absent.map(|cell| (cell.clone(), state.missing.get(cell).copied().unwrap_or(now))).collect();
        let lost = state.missing.iter().filter(|(_, since)| now >= **since + self.config.lost_after);
        let lost = lost.map(|(cell, _)| cell.clone()).collect();
        let observations = Observations { reports: state.reports.clone(), lost, rested: state.rested };
        let step = map.plan(&observations, &self.config.balance);
        let is_for_heat = step.as_ref().is_some_and(|step| matches!(step.reason, Reason::Hot(..)));
        state.hot_looks = if is_for_heat { state.hot_looks + 1 } else { 0 };
        let is_due = !is_for_heat || state.hot_looks >= self.config.hot_looks_min;
        if let Some(step) = step.filter(|_| is_due && !self.proposals.has_open(&Origin::Balancer)) {
            probe!("mesh: the balancer took a step");
            self.open_proposal(Change::Rebalance(step), Origin::Balancer);
        }
    }
}
