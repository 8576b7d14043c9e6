//! Decides whether a cell that has just started is dark.
//!
//! It remembers how far away the core is, so that it waits no longer than an answer could take.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_map::{Cell, Map};
use cellmesh_replica::Replica;
use itertools::Itertools;

use crate::NotebookError;
use crate::local::Local;
use crate::notebook::{read, write};

const NOTE: &str = "mesh/round-trip";

/// A first exchange takes up to four round trips. The rest leaves room for a lost packet.
const ROUND_TRIPS_PER_DIAL: u32 = 7;

/// A cell may have changed to a slower link since it measured. A first answer takes 1.6 s at a round trip of 800 ms.
const DIAL_TIME_MIN: Duration = Duration::from_millis(1900);

pub(crate) struct Reach {
    /// The latest to each core cell in this run.
    measured: BTreeMap<CellId, Duration>,
    /// About the longest of those, or of the last run that had any.
    saved: Option<Duration>,
    /// Whether any cell has sent a byte in this run, if only of a handshake.
    has_heard_bytes: bool,
    /// Whether the disk's map has this cell as the only one in the core, at an address that others can dial.
    was_alone: bool,
}

impl Reach {
    pub fn open(replica: &Replica, map: Option<&Map>, own: &CellId) -> Result<Self, NotebookError> {
        let cores = map.into_iter().flat_map(Map::cells).filter(|cell| cell.is_core() && !cell.is_retired());
        let was_alone = cores.exactly_one().is_ok_and(|cell| cell.name() == own && cell.spec.peer.is_some());
        Ok(Self { measured: BTreeMap::new(), saved: read(replica, NOTE)?, has_heard_bytes: false, was_alone })
    }

    fn note(&mut self, cell: &CellId, round_trip: Duration, replica: &Replica) {
        self.measured.insert(cell.clone(), round_trip);
        let longest = self.measured.values().copied().max().unwrap_or(round_trip);
        let is_news = self.saved.is_none_or(|saved| saved.abs_diff(longest) > saved.max(DIAL_TIME_MIN / 20) / 4);
        if is_news && write(replica, NOTE, &longest).is_ok() {
            self.saved = Some(longest);
        }
    }

    /// Returns whether they are the first.
    pub fn handle_bytes_heard(&mut self) -> bool {
        !std::mem::replace(&mut self.has_heard_bytes, true)
    }

    /// Whether no core cell has linked yet, though one may still answer its first dial. Its map may name other homes.
    pub fn may_yet_meet_core(&self, local: &mut Local) -> bool {
        let is_core = |cell: &&CellId| local.map().and_then(|map| map.cell(cell)).is_some_and(Cell::is_core);
        let dialed = local.dials.cells().filter(is_core).cloned().collect_vec();
        !local.reaches_core() && dialed.iter().any(|cell| self.may_yet_answer(cell, local))
    }

    /// Whether core cells that a lone one does not know of may still dial in. Nothing else tells a snapshot of its lone days
    /// from a plain restart.
    pub fn may_be_outgrown(&self, local: &mut Local) -> bool {
        let is_being_dialed = self.has_heard_bytes && local.peers.is_empty();
        let wait = if is_being_dialed { local.config.reach_patience } else { DIAL_TIME_MIN };
        self.was_alone && !local.has_passed(local.started_at + wait)
    }

    /// How long a dial may take, and how long all may go unanswered over a link that works as it last did.
    pub fn dial_times(&self, local: &Local) -> (Duration, Duration) {
        let patience = local.config.reach_patience;
        // A copy is likely to be old, and may have been carried to a far slower link than the one that it measured.
        if local.is_copy() {
            return (patience * 2, patience * 2);
        }
        let dial_time = |round_trip: Duration| (round_trip * ROUND_TRIPS_PER_DIAL).max(DIAL_TIME_MIN);
        (patience, self.saved.map_or(patience, |round_trip| dial_time(round_trip).min(patience)))
    }

    /// Whether this cell, which is not linked, may still answer its first dial.
    pub fn may_yet_answer(&self, cell: &CellId, local: &mut Local) -> bool {
        let (patience, silence) = self.dial_times(local);
        // Once a core cell has answered, the link works, and the homes may take a new map and more dials to find.
        let is_answered = local.reaches_core() || (self.has_heard_bytes && local.peers.is_empty());
        let gives_up_at = local.started_at + if is_answered { patience * 2 } else { silence };
        local.is_worth_waiting_for(cell, patience) && !local.has_passed(gives_up_at)
    }

    pub fn handle_round_trip(&mut self, cell: &CellId, round_trip: Duration, local: &Local) {
        if local.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core) {
            self.note(cell, round_trip, &local.replica);
        }
    }
}
