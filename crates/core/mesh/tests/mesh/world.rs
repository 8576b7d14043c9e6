//! The simulator's world on ticks, with cells called by name. Only meshes and data links run.

use std::collections::BTreeSet;
use std::ops::{Deref, DerefMut};
use std::time::Duration;

use cellmesh_crdt::{Border, CellId, Now, Position, Tier};
use cellmesh_map::{CellSpec, Change, Map, Version};
use cellmesh_mesh::{Config, Proof, ProposalError, Ticket, View};
use cellmesh_replica::Access;
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_sim::{Cell, Effect, Limits, Operation, Task, TaskKind, Timing};
use itertools::Itertools;
use ring::hmac;

/// One way over any link.
pub const TICK: Duration = Duration::from_millis(50);

pub struct World {
    sim: cellmesh_sim::World,
    pub first_map: Map,
    /// Cells that reach only the other cells in this set.
    pub dark: BTreeSet<CellId>,
    pub cut: BTreeSet<(CellId, CellId)>,
    /// Cells that take no frames.
    pub clogged: BTreeSet<CellId>,
}

impl Deref for World {
    type Target = cellmesh_sim::World;

    fn deref(&self) -> &Self::Target {
        &self.sim
    }
}

impl DerefMut for World {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.sim
    }
}

pub fn field(name: &str, holds: &[&str]) -> CellSpec {
    CellSpec { holds: holds.iter().map(|what| what.parse().unwrap()).collect(), ..CellSpec::new(name, Tier::Field) }
}

impl World {
    /// A settled cluster of core cells `c0`, `c1`… and these field cells.
    pub fn new(cores: usize, copies: usize, fields: &[CellSpec]) -> Self {
        let cores = (0..cores).map(|index| CellSpec::new(&format!("c{index}"), Tier::Core));
        let specs = cores.chain(fields.iter().cloned()).collect_vec();
        let replica = cellmesh_replica::Config { shards: 16, ..Default::default() };
        let limits = Limits {
            replica,
            mesh: Some(Config::default()),
            delay_max: TICK,
            round_trip: 2 * TICK,
            ..Limits::default()
        };
        let sim = cellmesh_sim::World::new(&specs, copies, limits, Timing::Ticks(TICK));
        let (dark, cut, clogged) = Default::default();
        let mut world = Self { first_map: sim.map.clone(), sim, dark, cut, clogged };
        world.all().for_each(|cell| world.provision(cell));
        world.settle();
        world
    }

    pub fn add(&mut self, spec: CellSpec) {
        self.cells.push(Cell::new(spec));
        self.provision(self.cells.len() - 1);
    }

    /// Gives a field cell the permit for its holds, and starts the cell.
    fn provision(&mut self, index: usize) {
        let cell = &mut self.cells[index];
        if let Proof::Permit(permit) = &mut cell.proof {
            let text = CellSpec::holds_text(&cell.spec.name, &cell.spec.holds);
            *permit =
                hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, Cell::CORE_SECRET), text.as_bytes()).as_ref().into();
        }
        [TaskKind::Route, TaskKind::Ahead].into_iter().for_each(|kind| self.hold(index, kind, true));
        self.start(index);
    }

    pub fn index(&self, name: &str) -> usize {
        self.index_of(&name.into())
    }

    pub fn kill(&mut self, name: &str) {
        let cell = self.index(name);
        self.all().for_each(|peer| self.close_end(peer, cell));
        self.crash(cell);
    }

    pub fn backup(&self, name: &str) -> MemoryDisk {
        self.cells[self.index(name)].disk.copy()
    }

    pub fn restart(&mut self, name: &str) {
        self.start_on(name, self.cells[self.index(name)].disk.clone());
    }

    pub fn start_on(&mut self, name: &str, disk: MemoryDisk) {
        self.kill(name);
        self.sim.start_on(self.index(name), disk);
    }

    /// A cell, to change it.
    pub fn cell(&mut self, name: &str) -> &mut Cell {
        let cell = self.index(name);
        self.cells[cell].process.is_some().then(|| self.run_soon(cell, Task::Mesh));
        &mut self.cells[cell]
    }

    pub fn running(&self) -> impl Iterator<Item = &Cell> {
        self.cells.iter().filter(|cell| cell.process.is_some())
    }

    pub fn view(&self, name: &str) -> &View {
        self.cells[self.index(name)].view()
    }

    pub fn serves(&self, name: &str, key: &str) -> bool {
        self.view(name).serves(Position::of(key.as_bytes()))
    }

    pub fn clock(&self, name: &str) -> Now {
        self.sim.clock(self.index(name))
    }

    /// Saves a write, if the cell serves the key.
    pub fn write(&mut self, name: &str, key: &str) -> bool {
        let (replica, member) = (self.cell(name).replica.clone(), member(key));
        let past = replica.published().knowledge.at(&member);
        let written = replica.execute(&[key.as_bytes()], Access::Write, Now::default(), |keys, _| {
            keys[0].put(b"unit", &[0], 0, "value".into());
        });
        let Ok(written) = written else { return false };
        replica.settle().unwrap();
        let (position, effect) = (Position::of(key.as_bytes()), Effect::Put(0, Some("value".into())));
        self.oracle.record(Operation { position, member, dot: written.dot.unwrap(), past, effect, is_required: true });
        true
    }

    /// How many of the saved writes to the key the cell knows.
    pub fn known_writes(&self, name: &str, key: &str) -> usize {
        let known = self.cells[self.index(name)].replica.published().knowledge;
        self.oracle.of(&member(key)).filter(|write| write.is_in(&known)).count()
    }

    /// The cells that this one syncs the key with.
    pub fn partners(&self, name: &str, key: &str) -> Vec<&str> {
        let ends = self.cells[self.index(name)].ends.iter().filter(|(_, end)| end.spans.contains(&member(key)));
        ends.map(|(peer, _)| self.cells[*peer].spec.name.as_str()).collect()
    }

    pub fn homes(&self, key: &str) -> Vec<String> {
        self.map.slot_at(Position::of(key.as_bytes())).homes.iter().map(ToString::to_string).collect()
    }

    pub fn propose(&mut self, name: &str, change: Change) -> Result<Version, ProposalError> {
        let now = self.clock(name);
        let ticket = self.cell(name).mesh().propose(change, now);
        self.outcome(name, ticket)
    }

    /// The same with the checks that an operator's change gets.
    pub fn order(&mut self, name: &str, change: Change) -> Result<Version, ProposalError> {
        let ticket = self.begin_order(name, change);
        self.outcome(name, ticket)
    }

    pub fn begin_order(&mut self, name: &str, change: Change) -> Ticket {
        let now = self.clock(name);
        self.cell(name).mesh().order(change, now)
    }

    pub fn outcome(&mut self, name: &str, ticket: Ticket) -> Result<Version, ProposalError> {
        self.run_until(|world| world.cells[world.index(name)].outcomes.contains_key(&ticket));
        self.cell(name).outcomes.remove(&ticket).unwrap()
    }

    /// Moves every copy of the key's slot to cells that have none.
    pub fn move_all(&mut self, key: &str) {
        let slot = self.map.slot_at(Position::of(key.as_bytes())).clone();
        let cores = self.map.cells().filter(|cell| cell.is_core()).map(|cell| cell.name().clone());
        let others: Vec<_> = cores.filter(|cell| !slot.homes.contains(cell)).collect();
        for (from, to) in slot.homes.into_iter().zip(others) {
            self.map.apply(&Change::Move { slot: slot.id, from, to }).unwrap();
        }
    }

    pub fn run_for(&mut self, time: Duration) {
        let end = self.now + time;
        while self.now < end {
            self.tick();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.now;
        while !is_done(self) {
            let views: Vec<_> = self.running().map(|cell| (&cell.spec.name, cell.view().attached)).collect();
            assert!(self.now < began + Duration::from_secs(60), "it never got there; attached: {views:?}");
            self.tick();
        }
        self.now - began
    }

    /// Runs until all that is lit has the map, is attached, and has every saved write of its ranges.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(|world| {
            let mut lit = world.running().filter(|cell| !world.dark.contains(&cell.spec.name));
            lit.all(|cell| {
                let (view, known) = (cell.view(), cell.replica.published().knowledge);
                let has = |write: &Operation| !view.serves(write.position) || write.is_in(&known);
                let is_leaving = world.map.ranges_of(&view.cell).any(|(range, _)| !view.serves(range.stretch.start));
                view.attached
                    && view.map.as_deref() == Some(&world.map)
                    && !is_leaving
                    && world.oracle.operations().iter().all(has)
            })
        });
    }

    pub fn tick(&mut self) {
        let name = |cell: usize| self.cells[cell].spec.name.clone();
        let is_blocked = |&(from, to): &(usize, usize)| {
            let is_cut = self.cut.contains(&(name(from), name(to))) || self.cut.contains(&(name(to), name(from)));
            from != to && (is_cut || self.dark.contains(&name(from)) != self.dark.contains(&name(to)))
        };
        let blocked: BTreeSet<_> = self.all().cartesian_product(self.all()).filter(is_blocked).collect();
        let dials = |from: usize, to| self.cells[from].process.as_ref().is_some_and(|it| it.dials.contains(&name(to)));
        let unused = self.links().filter(|&(one, other)| !dials(one, other) && !dials(other, one)).collect_vec();
        self.block_only(blocked);
        let ending = self.links().filter(|link @ &(one, other)| unused.contains(link) || !self.has_way(one, other));
        ending.collect_vec().into_iter().for_each(|(one, other)| self.hang_up(one, other));
        for cell in self.all() {
            self.sim.hold(cell, TaskKind::Receive, self.clogged.contains(&self.sim.cells[cell].spec.name));
        }
        self.align_voters();
        self.sim.tick(&[]);
    }
}

fn member(key: &str) -> Border {
    Border::at(Position::of(key.as_bytes()), key.as_bytes(), b"unit")
}
