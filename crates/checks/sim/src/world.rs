//! Everything that a run owns, and the queue of events that is its only clock.

use std::collections::BTreeMap;
use std::fmt;
use std::hash::{Hash, Hasher};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::CellId;
use cellmesh_map::Map;
use rand::{RngExt, SeedableRng};
use xxhash_rust::xxh3::Xxh3Default;

use crate::cell::Cell;
use crate::clients::Clients;
use crate::driver::Task;
use crate::generate::Random;
use crate::keys::Keys;
use crate::limits::Limits;
use crate::network::{self, Network};
use crate::oracle::Oracle;
use crate::{Action, Script, Step, voters};

/// No run needs this many, so one that does is stuck in a loop.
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

pub struct World {
    pub now: Duration,
    pub random: Random,
    pub limits: Limits,
    pub cells: Vec<Cell>,
    pub network: Network,
    /// What the voters have committed.
    pub map: Arc<Map>,
    /// How many of its changes were steps of collection rounds.
    pub round_steps: u64,
    pub keys: Keys,
    pub oracle: Oracle,
    pub clients: Clients,
    /// Whether faults have ended.
    pub is_healed: bool,
    queue: BTreeMap<(Duration, u64), Event>,
    scheduled: u64,
    fingerprint: Xxh3Default,
    traces: bool,
    /// Whether the run ends with reads behind backlogs that outlast the bounds of reads.
    has_long_backlogs: bool,
}

impl World {
    pub fn new(script: &Script, traces: bool) -> Self {
        let mut random = Random::seed_from_u64(!script.seed);
        let keys = Keys::new(script.keys, script.members);
        let cells = Cell::cluster(script, &keys, &mut random);
        let (mut limits, has_long_backlogs) = (Limits::draw(script, &mut random), script.seed % 4 == 3);
        has_long_backlogs.then(|| crate::freshness::shorten(&mut limits.ahead));
        Self {
            now: Duration::ZERO,
            limits,
            has_long_backlogs,
            map: voters::first_map(script.copies, &cells),
            network: Network::default(),
            oracle: Oracle::default(),
            clients: Clients::default(),
            round_steps: 0,
            is_healed: false,
            queue: BTreeMap::new(),
            scheduled: 0,
            fingerprint: Xxh3Default::new(),
            random,
            cells,
            keys,
            traces,
        }
    }

    /// Panics if a promise breaks.
    pub fn play(mut self, steps: &[Step]) -> u64 {
        (0..self.cells.len()).for_each(|cell| self.start(cell));
        // Most runs begin on a formed cluster, and some while it forms.
        let forming =
            if self.random.random_ratio(1, 10) { self.up_to(Duration::from_secs(1)) } else { Duration::from_secs(8) };
        self.run_for(forming);
        for step in steps {
            self.trace(format_args!("STEP {step}"));
            self.take(*step);
        }
        if self.has_long_backlogs {
            self.read_behind_backlogs();
        }
        self.end();
        self.fingerprint.finish()
    }

    fn take(&mut self, Step { action, arguments: [first, second, third] }: Step) {
        let cell = first % self.cells.len();
        match action {
            Action::Wait => self.run_for(Duration::from_millis(first as u64)),
            Action::Days => self.now += Duration::from_hours(72),
            Action::Add | Action::Assign | Action::Remove | Action::Delete => self.write(cell, action, second, third),
            Action::Burst => self.burst(cell, second),
            Action::Ask => self.ask(cell, second, third),
            Action::Transact => self.transact(cell, second, third),
            Action::Chat => (0..second % 20).for_each(|_| {
                let (counter, which, pause) =
                    (self.random.random_range(0..2), self.random.random_range(0..60), self.arrival());
                self.ask(cell, third + counter, which);
                self.run_for(pause - self.now);
            }),
            Action::Split
            | Action::Move
            | Action::Hold
            | Action::Release
            | Action::Drain
            | Action::Retire
            | Action::Admit
            | Action::Priority => self.operate(action, cell, second, third),
            _ => self.inflict(action, cell, second, third),
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while let Some(next) = self.queue.first_entry().filter(|next| next.key().0 <= end) {
            let ((due, _), event) = next.remove_entry();
            self.now = self.now.max(due);
            match event {
                Event::Task { cell, run, task } => self.run_task(cell, run, task, due),
                Event::Network(event) => self.handle_network(event),
                Event::Voters(event) => self.handle_voters(event),
            }
        }
        self.now = end;
    }

    pub fn schedule(&mut self, at: Duration, event: Event) {
        self.scheduled += 1;
        assert!(self.scheduled < EVENTS_MAX, "the cells are stuck in a loop, at {event:?}");
        self.queue.insert((at, self.scheduled), event);
    }

    pub fn up_to(&mut self, most: Duration) -> Duration {
        Duration::from_micros(self.random.random_range(0..=most.as_micros() as u64))
    }

    /// The time at which a message sent now arrives.
    pub fn arrival(&mut self) -> Duration {
        self.now + self.up_to(self.limits.delay_max)
    }

    pub fn index_of(&self, name: &CellId) -> usize {
        self.cells.iter().position(|cell| cell.spec.name == *name).expect("every cell is simulated")
    }

    pub fn note(&mut self, happening: impl Hash) {
        (self.now, happening).hash(&mut self.fingerprint);
    }

    pub fn trace(&self, line: fmt::Arguments) {
        if self.traces {
            println!("{:10.4} {line}", self.now.as_secs_f64());
        }
    }
}
