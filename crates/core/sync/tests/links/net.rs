//! The simulator's world on ticks, with links that the test makes. No mesh runs, and every cell holds everything.

use std::collections::BTreeMap;
use std::ops::{Deref, DerefMut};
use std::task::{Poll, Waker};
use std::time::Duration;

use cellmesh_ahead::{Config as AheadConfig, Freshness, Mode, Read};
use cellmesh_crdt::{Border, Position, RING, Span, Spans, Tier};
use cellmesh_map::CellSpec;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::{Cell, Limits, SimLane, TaskKind, Timing, World};
use cellmesh_sync::{Budget, Config, Counters, LinkSync};

use crate::versions::Change;

pub const TICK: Duration = Duration::from_millis(5);
pub const LANES: [SimLane; 4] = [SimLane::SyncControl, SimLane::SyncBulk, SimLane::Goals, SimLane::Fetch];
/// Links alone are under test, and the store is written when a test says so.
const HELD: [TaskKind; 4] = [TaskKind::Route, TaskKind::Dial, TaskKind::WriteBack, TaskKind::TrimLog];

pub struct Net {
    world: World,
    /// That of new links.
    pub config: Config,
    /// That of cells that start.
    pub ahead_config: AheadConfig,
    /// The cells whose new links lead from the field to the core.
    pub ships: Vec<usize>,
    /// The cells that new links may spare receipts.
    pub holders: Vec<usize>,
    /// The cells whose receiving halves get a turn only this often.
    pub merges_every: BTreeMap<usize, Duration>,
    /// Until then a cell is too short of CPU to read ahead, though its links still answer.
    starved_until: BTreeMap<usize, Duration>,
    /// By sender and receiver. Until then other traffic fills the wire, so that bytes arrive but no message does.
    congested_until: BTreeMap<(usize, usize), Duration>,
    pub delay: Duration,
    pub bytes_per_second: u64,
}

impl Deref for Net {
    type Target = World;

    fn deref(&self) -> &World {
        &self.world
    }
}

impl DerefMut for Net {
    fn deref_mut(&mut self) -> &mut World {
        &mut self.world
    }
}

pub fn everything() -> Spans {
    Spans::from_iter([RING.clone()])
}

pub fn tag(tag: &str) -> Span {
    Border::around(Position::of_tag(tag.as_bytes()))
}

impl Net {
    pub fn new(cells: usize, history_bytes: usize) -> Self {
        Self::with(cells, cellmesh_replica::Config { history_bytes, shards: 4, ..Default::default() })
    }

    pub fn with(cells: usize, replica: cellmesh_replica::Config) -> Self {
        let limits = Limits { replica, disk_time_max: TICK, polls_lightly: true, ..Limits::default() };
        // A map must have a cell, though none of ours reads it.
        let mut world = World::new(&[CellSpec::new("unused", Tier::Core)], 1, limits, Timing::Ticks(TICK));
        world.cells.clear();
        let mut net = Self {
            world,
            config: Config::default(),
            ahead_config: AheadConfig::default(),
            ships: Vec::new(),
            holders: Vec::new(),
            merges_every: BTreeMap::new(),
            starved_until: BTreeMap::new(),
            congested_until: BTreeMap::new(),
            delay: 2 * TICK,
            bytes_per_second: 1_000_000,
        };
        (0..cells).for_each(|_| _ = net.add_cell());
        net
    }

    pub fn add_cell(&mut self) -> usize {
        let cell = self.cells.len();
        self.cells.push(Cell::new(CellSpec::new(&format!("cell-{cell}"), Tier::Core)));
        HELD.into_iter().for_each(|kind| self.hold(cell, kind, true));
        self.restart(cell, MemoryDisk::default());
        cell
    }

    /// Starts a cell again on this disk. Its links end.
    pub fn restart(&mut self, cell: usize, disk: MemoryDisk) {
        self.all().for_each(|other| self.cut(cell, other));
        self.limits.ahead = self.ahead_config;
        self.start_on(cell, disk);
        let started = &mut self.cells[cell];
        started.budget = Budget::new(64 << 20);
        started
            .replica
            .set_served(vec![Position(0)..=Position(u64::MAX / 2), Position(u64::MAX / 2 + 1)..=Position(u64::MAX)]);
        started.replica.set_accepted(everything());
    }

    pub fn connect(&mut self, left: usize, right: usize) {
        self.note_link([left, right], false);
        self.world.connect(left, right, |from, plan| {
            let to = if from == left { right } else { left };
            let shares_line = self.config.shares_line || self.ships.contains(&from);
            let is_to_holder = self.holders.contains(&to) || self.ships.contains(&to);
            let is_in_core = self.config.is_in_core && !shares_line && !is_to_holder;
            plan.sync = Config { shares_line, is_to_holder, is_in_core, ..self.config.clone() };
        });
        self.link(left, right).set_spans(everything());
        self.link(right, left).set_spans(everything());
        self.note_link([left, right], true);
    }

    fn note_link(&self, [left, right]: [usize; 2], is_up: bool) {
        for (from, to) in [(left, right), (right, left)] {
            let Some(cell) = &self.cells[from].process else { continue };
            cell.ahead.set_holds(|_| everything());
            cell.ends.get(&to).inspect(|end| cell.ahead.note_link(end.connection, is_up));
        }
    }

    pub fn cut(&mut self, left: usize, right: usize) {
        self.note_link([left, right], false);
        self.hang_up(left, right);
    }

    pub fn starve(&mut self, cell: usize, time: Duration) {
        self.starved_until.insert(cell, self.now + time);
    }

    pub fn congest(&mut self, from: usize, to: usize, time: Duration) {
        let until = self.now + time;
        self.congested_until.insert((from, to), until);
        self.hold_back(from, to, &LANES, until);
    }

    pub fn is_congested(&self, from: usize, to: usize) -> bool {
        self.congested_until.get(&(from, to)).is_some_and(|until| self.now < *until)
    }

    pub fn is_linked(&self, from: usize, to: usize) -> bool {
        self.cells[from].ends.contains_key(&to)
    }

    /// One end of a link, to change it.
    pub fn link(&mut self, from: usize, to: usize) -> &LinkSync {
        self.wake_link(from, to);
        &self.cells[from].ends[&to].link
    }

    pub fn counters(&self, from: usize, to: usize) -> Counters {
        self.cells[from].ends[&to].link.status(&self.cells[from].replica).counters
    }

    /// Whether a read that came then may run now, for the connection with this number.
    pub fn poll_read(&self, cell: usize, key: &str, mode: Mode, (reader, since): (u64, Duration)) -> Poll<Freshness> {
        let now = self.clock(cell);
        let read = Read { mode, since: now.uptime - (self.now - since), reader, waker: Waker::noop() };
        self.cells[cell].ahead.poll_current(&[key.as_bytes()], read, now)
    }

    pub fn set(&mut self, cell: usize, key: &str, value: &[u8]) {
        self.write(cell, key, Change::Put(0, 0, value.into()));
    }

    pub fn tick(&mut self) {
        let limits = &mut self.world.limits;
        // What is sent in one tick arrives in a later one.
        (limits.delay_max, limits.round_trip) = (self.delay.max(TICK), 2 * self.delay);
        limits.bytes_per_second = self.bytes_per_second;
        let now = self.now + TICK;
        let lasts = |until: Option<&Duration>| until.is_some_and(|until| now < *until);
        for cell in self.all() {
            self.world.slow(cell, TaskKind::Receive, self.merges_every.get(&cell).copied());
            self.world.hold(cell, TaskKind::Ahead, lasts(self.starved_until.get(&cell)));
            for from in self.all() {
                let are_late = lasts(self.congested_until.get(&(from, cell))) || lasts(self.starved_until.get(&from));
                self.world.note_late_bytes(cell, from, are_late);
            }
        }
        self.world.tick(&[]);
    }

    pub fn run(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.tick();
        }
    }

    pub fn is_caught_up(&self) -> bool {
        self.cells.iter().all(|cell| cell.ends.values().all(|end| end.link.status(&cell.replica).caught_up))
    }

    /// Runs until every link has caught up, and checks every cell. Returns the time that it took.
    pub fn catch_up(&mut self) -> Duration {
        let started = self.now;
        while !self.is_caught_up() {
            assert!(self.now < started + Duration::from_secs(600), "the links never caught up");
            self.tick();
            // A cell's own entry rises over a range that is cut up only when the store is written.
            if (self.now - started).as_millis().is_multiple_of(5000) {
                self.cells.iter().for_each(|cell| drop(cell.replica.write_back()));
            }
        }
        self.check();
        self.now - started
    }

    /// The bytes carried since the last call, over all wires.
    pub fn take_bytes(&mut self) -> usize {
        std::mem::take(&mut self.network.carried).values().sum()
    }
}
