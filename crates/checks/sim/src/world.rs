//! Everything that a run owns, and the queue of events that is its only clock.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hash;
use std::ops::Range;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::{CellSpec, ClusterId, Map, first_voters};
use rand::SeedableRng;
use xxhash_rust::xxh3::Xxh3Default;

use crate::cell::Cell;
use crate::clients::Clients;
use crate::driver::Task;
use crate::generate::Random;
use crate::keys::Keys;
use crate::limits::Limits;
use crate::network::{self, Network};
use crate::oracle::Oracle;
use crate::timing::{Timing, round_up};
use crate::voters;

/// No seed needs this many, nor does one stretch of a test, so one that does is stuck in a loop.
const EVENTS_MAX: u64 = 3_000_000;

#[derive(Debug)]
pub enum Event {
    /// A task of one run of one cell.
    Task {
        cell: usize,
        run: u64,
        task: Task,
    },
    Network(network::Event),
    Voters(voters::Event),
}

/// Cells that run their own code, on a clock, a network and disks that are simulated. Cells are named by their indexes.
pub struct World {
    /// The true time. A test may move it on, as if every cell had been asleep.
    pub now: Duration,
    /// What cells start with, and new links get.
    pub limits: Limits,
    /// All cells, running or not.
    pub cells: Vec<Cell>,
    /// What lies between them.
    pub network: Network,
    /// What the voters have committed.
    pub map: Map,
    /// Whether the voters can commit at all, as they cannot before Raft has formed.
    pub is_formed: bool,
    /// Whether a field cell may be disconnected for withholding its word. A test that makes one do so sets it.
    pub may_withhold: bool,
    /// Whether a key may show a write in part, as after damage. A test that makes such a key sets it.
    pub has_uneven_keys: bool,
    /// Whether half of the removals are final.
    pub(crate) has_finals: bool,
    /// Whether each [version](crate::versions) is followed. A test that makes frames by hand may remove any.
    pub(crate) follows_versions: bool,
    /// The writes, and what they must add up to.
    pub oracle: Oracle,
    pub(crate) timing: Timing,
    pub(crate) random: Random,
    /// How many changes of the map were steps of collection rounds.
    pub(crate) round_steps: u64,
    pub(crate) keys: Keys,
    pub(crate) clients: Clients,
    pub(crate) ticks: crate::sent::Ticks,
    /// When each key was last added to, unless something was removed from it later. Only watched runs note it.
    pub(crate) last_saved_writes: BTreeMap<usize, Duration>,
    pub(crate) holdup: Option<crate::holdup::Holdup>,
    /// Whether faults have ended.
    pub(crate) is_healed: bool,
    /// By time, rank within a tick, and order of scheduling.
    pub(crate) queue: BTreeMap<(Duration, u8, u64), Event>,
    pub(crate) scheduled: u64,
    pub(crate) fingerprint: Xxh3Default,
    pub(crate) traces: bool,
}

impl World {
    /// The true wall time at which every run begins.
    pub const FIRST_UNIX_MS: u64 = 1_800_000_000_000;

    /// A cluster whose first map has these cells. None of them runs yet.
    pub fn new(specs: &[CellSpec], copies: usize, limits: Limits, timing: Timing) -> Self {
        Self {
            now: Duration::ZERO,
            limits,
            cells: specs.iter().cloned().map(Cell::new).collect(),
            network: Network::default(),
            map: Map::first(ClusterId(1), copies, specs, &first_voters(specs)),
            is_formed: true,
            may_withhold: false,
            has_uneven_keys: false,
            has_finals: false,
            follows_versions: false,
            oracle: Oracle::default(),
            timing,
            random: Random::seed_from_u64(0),
            round_steps: 0,
            keys: Keys::new(0, 0),
            clients: Clients::default(),
            ticks: Default::default(),
            last_saved_writes: BTreeMap::new(),
            holdup: None,
            is_healed: false,
            queue: BTreeMap::new(),
            scheduled: 0,
            fingerprint: Xxh3Default::new(),
            traces: false,
        }
    }

    /// The true wall time.
    pub fn true_ms(&self) -> u64 {
        Self::FIRST_UNIX_MS + self.now.as_millis() as u64
    }

    /// The indexes of all cells.
    pub fn all(&self) -> Range<usize> {
        0..self.cells.len()
    }

    /// The index of the cell with this name.
    pub fn index_of(&self, name: &CellId) -> usize {
        self.cells.iter().position(|cell| cell.spec.name == *name).expect("every cell is simulated")
    }

    /// Lets all happen that is due within this time.
    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        let scheduled_max = EVENTS_MAX + if self.timing == Timing::Random { 0 } else { self.scheduled };
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((due, ..), event) = next.remove_entry();
            assert!(self.scheduled < scheduled_max, "the cells are stuck in a loop, at {event:?}");
            self.now = self.now.max(due);
            self.follow_holdup();
            match event {
                Event::Task { cell, run, task } => self.run_task(cell, run, task, due),
                Event::Network(event) => self.handle_network(event),
                Event::Voters(event) => self.handle_voters(event),
            }
        }
        self.now = end;
        self.follow_holdup();
    }

    /// Returns the time at which it will happen. Within a tick, messages arrive before tasks run.
    pub(crate) fn schedule(&mut self, at: Duration, event: Event) -> Duration {
        let (at, rank) = match (self.timing, &event) {
            (Timing::ByHand, _) => return at,
            (Timing::Random, _) => (at, 0),
            (Timing::Ticks(tick), Event::Network(event)) => (round_up(at, tick), u8::from(event.goes_last)),
            (Timing::Ticks(tick), _) => (round_up(at, tick), 2),
        };
        self.scheduled += 1;
        self.queue.insert((at, rank, self.scheduled), event);
        at
    }

    pub(crate) fn note(&mut self, happening: impl Hash) {
        (self.now, happening).hash(&mut self.fingerprint);
    }

    pub(crate) fn trace(&self, line: fmt::Arguments) {
        if self.traces {
            println!("{:10.4} {line}", self.now.as_secs_f64());
        }
    }
}
