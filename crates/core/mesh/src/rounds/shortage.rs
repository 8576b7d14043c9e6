//! Keeps expiry going while one replica has no room for the others' writes. Only the deletions could give it room.
//!
//! Such a replica never gets a roll call's dot, so it gives a *short* answer, with what it has. That serves no round. As a
//! keeper it could never cover the others' reports, so it cedes the range to another home.

use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{CellId, Vector};
use cellmesh_map::Range;

use super::Report;
use crate::fleet::Roster;
use crate::local::Local;

const LOOKS_PER_GAP: u32 = 6;
/// Ceding cancels an open round, so it waits for this many looks.
const CEDING_LOOKS: u32 = 3;

/// Whether this cell's merges wait for room.
#[derive(Default)]
pub(super) struct Shortage {
    looked_at: Duration,
    unfit_count: u64,
    /// How many looks in a row have found that.
    looks: u32,
}

impl Shortage {
    pub fn follow(&mut self, local: &Local) {
        if local.now.uptime >= self.looked_at + local.config.rounds.survey_gap / LOOKS_PER_GAP {
            let unfit_count = local.replica.unfit_count();
            let is_short = unfit_count > self.unfit_count && local.replica.allows(V9);
            *self = Self { looked_at: local.now.uptime, unfit_count, looks: if is_short { self.looks + 1 } else { 0 } };
        }
    }

    pub fn is_on(&self) -> bool {
        self.looks > 0
    }

    /// The home that should keep the range in place of this cell, if any should: the next in line that takes writes.
    pub fn heir<'a>(&self, range: &'a Range, roster: &Roster, local: &Local) -> Option<&'a CellId> {
        let is_writable = |home| roster.fleet.vitals.get(home).is_none_or(|vitals| vitals.is_writable);
        let others = range.active_homes().filter(|home| self.looks >= CEDING_LOOKS && *home != local.name());
        let sound = others.filter(|home| local.peers.contains_key(*home) && is_writable(*home));
        sound.min_by_key(|home| *home < local.name())
    }
}

impl Report {
    /// Whether its cell lacked the roll call's dot.
    pub(super) fn is_short(&self) -> bool {
        !self.known.covers(&self.stretch.span(), &Vector::from_iter([self.roll_call]))
    }
}
