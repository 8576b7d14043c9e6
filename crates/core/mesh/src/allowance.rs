//! Holds a field cell to its daily quota.
//!
//! It counts what its links to the core carry in each day of UTC. At the quota it *pauses* the ranges below a priority: those
//! links no longer carry them, so it is dark for them. See `journal/metered-links.md`.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Spans, Tier, probe, without};
use cellmesh_map::Settings;
use cellmesh_replica::Replica;
use itertools::Itertools;

use crate::NotebookError;
use crate::fleet::Usage;
use crate::local::Local;
use crate::notebook::{read, write};

const NOTE: &str = "mesh/allowance";
const DAY_MS: u64 = 86_400_000;
/// The count is saved and told in steps of this part of the quota, so a restart forgets no more.
const STEPS: u64 = 100;
const STEP_BYTES_MIN: u64 = 4 << 10;

#[derive(Default)]
pub(crate) struct Allowance {
    /// What the links have carried in this run.
    pub run_bytes: u64,
    day: u64,
    /// What makes that the day's count.
    pub offset_bytes: i64,
    /// As last saved.
    pub usage: Option<Usage>,
    /// The count of this run at which to poll again.
    pub next_step_bytes: Option<u64>,
}

impl Allowance {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        let (day, bytes): (u64, u64) = read(replica, NOTE)?.unwrap_or_default();
        Ok(Self { day, offset_bytes: bytes.cast_signed(), ..Self::default() })
    }

    pub fn poll(&mut self, local: &mut Local) {
        let day = local.now.unix_ms / DAY_MS;
        // A clock that has lost its time must not begin a new day before the core has corrected it.
        let is_new_day = day > self.day || (day + 1 < self.day && local.peers.values().any(|peer| peer.has_told_time));
        if is_new_day {
            (self.day, self.offset_bytes) = (day, -self.run_bytes.cast_signed());
        }
        let Some(quota) = local.limits.daily_bytes else {
            (self.usage, self.next_step_bytes) = (None, None);
            return pause(Spans::new(), local);
        };
        let (bytes, step) =
            (self.run_bytes.saturating_add_signed(self.offset_bytes), STEP_BYTES_MIN.max(quota / STEPS));
        let usage = Usage { bytes, is_at_quota: bytes >= quota };
        let is_saved = |saved: Usage| (saved.bytes / step, saved.is_at_quota) == (bytes / step, usage.is_at_quota);
        if is_new_day || !self.usage.is_some_and(is_saved) {
            // A full disk refuses it, and the count goes on in memory.
            write(&local.replica, NOTE, &(self.day, bytes)).ok();
            self.usage = Some(usage);
        }
        let to_quota = quota.checked_sub(bytes).filter(|left| *left > 0).unwrap_or(u64::MAX);
        self.next_step_bytes = Some(self.run_bytes + to_quota.min(step - bytes % step));
        local.wake_by(local.now.uptime + Duration::from_millis(DAY_MS - local.now.unix_ms % DAY_MS));
        let map = local.map().filter(|_| usage.is_at_quota);
        let below = map.map(|map| map.ranges_below(local.limits.min_priority)).unwrap_or_default();
        // An old disk with a home in reach must not answer before it has caught up, and held keys must not wait for midnight.
        pause(if local.is_suspect() { without(&below, &local.notebook.state.whole) } else { below }, local);
    }
}

/// What these peers, which are at their quotas, keep off their links.
pub(crate) fn paused_by<'a>(
    peers: impl Iterator<Item = &'a CellId>,
    settings: &Settings,
    local: &Local,
) -> BTreeMap<CellId, Spans> {
    let mut by_priority = BTreeMap::new();
    let of_peer = |peer: &CellId| {
        let (map, least) = (local.map()?, settings.limits(peer).min_priority);
        Some((peer.clone(), by_priority.entry(least).or_insert_with(|| map.ranges_below(least)).clone()))
    };
    peers.filter_map(of_peer).collect()
}

fn pause(spans: Spans, local: &mut Local) {
    let more = without(&spans, &local.paused);
    local.replica.set_paused(spans.clone());
    local.paused = spans;
    // A home that has asked what this cell knows may be waiting for that, and gives up only on a link that ends.
    let waiting =
        local.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core && !(&peer.answered & &more).is_empty());
    for home in waiting.map(|(cell, _)| cell.clone()).collect_vec() {
        probe!("mesh: ended a link at the daily quota");
        local.close(&home, "this cell has reached its daily quota".into());
    }
}
