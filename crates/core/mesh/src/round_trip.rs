//! Remembers how far away the core is, so that a start in the dark waits no longer than an answer could take.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};
use cellmesh_replica::Replica;

use crate::notebook::{read, write};
use crate::{Mesh, NotebookError};

const NOTE: &str = "mesh/round-trip";

/// A first exchange takes up to four round trips. The rest leaves room for a lost packet.
const ROUND_TRIPS_PER_DIAL: u32 = 7;

/// A cell may have changed to a slower link since it measured. A first answer takes 1.6 s at a round trip of 800 ms.
const DIAL_TIME_MIN: Duration = Duration::from_millis(1900);

pub(crate) struct RoundTrips {
    /// The latest to each core cell in this run.
    measured: BTreeMap<CellId, Duration>,
    /// About the longest of those, or of the last run that had any.
    saved: Option<Duration>,
}

impl Mesh {
    /// The link to this cell has this round trip, without its queues.
    pub fn handle_round_trip(&mut self, cell: &CellId, round_trip: Duration) {
        if self.peers.get(cell).is_some_and(|peer| peer.tier == Tier::Core) {
            self.round_trips.note(cell, round_trip, &self.replica);
        }
    }
}

impl RoundTrips {
    pub fn open(replica: &Replica) -> Result<Self, NotebookError> {
        Ok(Self { measured: BTreeMap::new(), saved: read(replica, NOTE)? })
    }

    fn note(&mut self, cell: &CellId, round_trip: Duration, replica: &Replica) {
        self.measured.insert(cell.clone(), round_trip);
        let longest = self.measured.values().copied().max().unwrap_or(round_trip);
        let is_news = self.saved.is_none_or(|saved| saved.abs_diff(longest) > saved.max(DIAL_TIME_MIN / 20) / 4);
        if is_news && write(replica, NOTE, &longest).is_ok() {
            self.saved = Some(longest);
        }
    }

    /// How long this many dials in a row may go unanswered over a working link, if any was ever measured.
    pub fn dial_time(&self, dials: u32) -> Option<Duration> {
        self.saved.map(|round_trip| (round_trip * ROUND_TRIPS_PER_DIAL * dials).max(DIAL_TIME_MIN))
    }
}
