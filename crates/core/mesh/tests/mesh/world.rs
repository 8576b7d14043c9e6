//! A cluster in one thread. Consensus is one shared map, and links move knowledge without the data.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::ControlFlow;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Actor, Border, CellId, Dot, Frame, KeyDelta, Now, Position, Spans, Tier, Vector};
use cellmesh_map::{CellSpec, Change, ClusterId, Map, Version, first_voters};
use cellmesh_mesh::{Config, Effect, Identity, Mesh, Proof, ProposalError, Ticket, View};
use cellmesh_replica::memory::MemoryDisk;
use cellmesh_replica::{Access, Replica, Source};
use ring::hmac;

/// One way over any link.
pub const TICK: Duration = Duration::from_millis(50);

const CORE_SECRET: &[u8] = b"secret";

pub const FIRST_UNIX_MS: u64 = 1_800_000_000_000;

pub struct Running {
    pub mesh: Mesh,
    pub replica: Arc<Replica>,
    started: Duration,
    dials: BTreeSet<CellId>,
    /// For each link, what it syncs.
    pub links: BTreeMap<CellId, Spans>,
    outcomes: BTreeMap<Ticket, Result<Version, ProposalError>>,
}

pub struct World {
    pub map: Map,
    pub first_map: Map,
    /// Whether Raft runs.
    pub is_formed: bool,
    pub specs: BTreeMap<CellId, CellSpec>,
    pub proofs: BTreeMap<CellId, Proof>,
    pub disks: BTreeMap<CellId, MemoryDisk>,
    pub running: BTreeMap<CellId, Running>,
    /// Cells that reach only the other cells in this set.
    pub dark: BTreeSet<CellId>,
    pub cut: BTreeSet<(CellId, CellId)>,
    /// Cells that take no frames.
    pub clogged: BTreeSet<CellId>,
    pub clock_errors_ms: BTreeMap<CellId, i64>,
    pub saved: Vec<(Position, Dot)>,
    pub message_count: usize,
    pub time: Duration,
    /// That of the next cell to start.
    pub place: u64,
    /// Those of the cells that have their own.
    pub places: BTreeMap<CellId, u64>,
    /// The one key whose data links move too.
    pub carried: Option<&'static str>,
    in_flight: VecDeque<(CellId, CellId, Vec<u8>)>,
    starts: u64,
}

pub fn field(name: &str, holds: &[&str]) -> CellSpec {
    CellSpec { holds: holds.iter().map(|what| what.parse().unwrap()).collect(), ..CellSpec::new(name, Tier::Field) }
}

fn whole_key(replica: &Replica, key: &str) -> Option<KeyDelta> {
    let mut delta =
        KeyDelta { position: Position::of(key.as_bytes()), key: key.into(), whole: true, ..KeyDelta::default() };
    let read = replica.execute(&[key.as_bytes()], Access::Relay, Now::default(), |keys, _| {
        keys[0].scan(b"", &mut |unit| {
            delta.units.push(unit.clone());
            ControlFlow::Continue(())
        });
    });
    read.ok().map(|_| delta)
}

impl World {
    /// A settled cluster of core cells `c0`, `c1`… and these field cells.
    pub fn new(cores: usize, copies: usize, fields: &[CellSpec]) -> Self {
        let cores = (0..cores).map(|index| CellSpec::new(&format!("c{index}"), Tier::Core));
        let specs: Vec<_> = cores.chain(fields.iter().cloned()).collect();
        let first_map = Map::first(ClusterId(7), copies, &specs, &first_voters(&specs));
        let mut world = Self {
            map: first_map.clone(),
            first_map,
            is_formed: true,
            specs: BTreeMap::new(),
            proofs: BTreeMap::new(),
            disks: BTreeMap::new(),
            running: BTreeMap::new(),
            dark: BTreeSet::new(),
            cut: BTreeSet::new(),
            clogged: BTreeSet::new(),
            clock_errors_ms: BTreeMap::new(),
            saved: Vec::new(),
            message_count: 0,
            time: Duration::ZERO,
            place: 0,
            places: BTreeMap::new(),
            carried: None,
            in_flight: VecDeque::new(),
            starts: 0,
        };
        specs.into_iter().for_each(|spec| world.add(spec));
        world.settle();
        world
    }

    pub fn add(&mut self, spec: CellSpec) {
        let name = spec.name.clone();
        let text = CellSpec::holds_text(&name, &spec.holds);
        let permit = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, CORE_SECRET), text.as_bytes());
        let proof = match spec.tier {
            Tier::Core => Proof::CoreSecret(CORE_SECRET.into()),
            Tier::Field => Proof::Permit(permit.as_ref().into()),
        };
        self.proofs.insert(name.clone(), proof);
        self.specs.insert(name.clone(), spec);
        self.start_on(name.as_str(), MemoryDisk::default());
    }

    pub fn kill(&mut self, name: &str) {
        let name = CellId::from(name);
        let linked = self.running.get(&name).map_or(Vec::new(), |cell| cell.links.keys().cloned().collect());
        linked.iter().for_each(|peer| self.unlink(&name, peer));
        if self.running.remove(&name).is_some() {
            self.disks[&name].crash(self.starts);
        }
    }

    pub fn backup(&self, name: &str) -> MemoryDisk {
        self.disks[&name.into()].copy()
    }

    pub fn restart(&mut self, name: &str) {
        self.start_on(name, self.disks[&name.into()].clone());
    }

    pub fn start_on(&mut self, name: &str, disk: MemoryDisk) {
        self.kill(name);
        self.starts += 1;
        let config = cellmesh_replica::Config { shards: 16, ..Default::default() };
        let replica = Arc::new(disk.open(config, Actor(self.starts)).unwrap());
        let seeds = self.specs.values().filter(|spec| spec.tier == Tier::Core).map(|spec| spec.name.clone()).collect();
        let (spec, proof) = (self.specs[&name.into()].clone(), self.proofs[&name.into()].clone());
        let place = self.places.get(&spec.name).copied().unwrap_or(self.place);
        let identity = Identity { spec, seeds, proof, place, entropy: self.starts };
        let now = Now { uptime: Duration::ZERO, unix_ms: self.clock_ms(&name.into()) };
        let mesh = Mesh::open(Config::default(), identity, replica.clone(), now).unwrap();
        let (dials, links, outcomes) = Default::default();
        self.running.insert(name.into(), Running { mesh, replica, started: self.time, dials, links, outcomes });
        self.disks.insert(name.into(), disk);
    }

    pub fn cell(&mut self, name: &str) -> &mut Running {
        self.running.get_mut(&name.into()).unwrap()
    }

    pub fn view(&self, name: &str) -> &View {
        self.running[&name.into()].mesh.view()
    }

    pub fn serves(&self, name: &str, key: &str) -> bool {
        self.view(name).serves(Position::of(key.as_bytes()))
    }

    pub fn now(&self, name: &CellId) -> Now {
        Now { uptime: self.time - self.running[name].started, unix_ms: self.clock_ms(name) }
    }

    pub fn true_ms(&self) -> u64 {
        FIRST_UNIX_MS + self.time.as_millis() as u64
    }

    fn clock_ms(&self, name: &CellId) -> u64 {
        self.true_ms().saturating_add_signed(self.clock_errors_ms.get(name).copied().unwrap_or(0))
    }

    /// Saves a write, if the cell serves the key.
    pub fn write(&mut self, name: &str, key: &str) -> bool {
        let replica = self.cell(name).replica.clone();
        let written = replica.execute(&[key.as_bytes()], Access::Write, Now::default(), |keys, _| {
            keys[0].put(b"unit", b"part", 0, "value".into());
        });
        let Ok(written) = written else { return false };
        replica.settle().unwrap();
        self.saved.push((Position::of(key.as_bytes()), written.dot.unwrap()));
        true
    }

    /// How many of the saved writes to the key the cell knows.
    pub fn known_writes(&self, name: &str, key: &str) -> usize {
        let position = Position::of(key.as_bytes());
        let known = self.running[&name.into()].replica.published().knowledge.at(&Border::before(position));
        self.saved.iter().filter(|(at, dot)| *at == position && known.has(*dot)).count()
    }

    /// The cells that this one syncs the key with.
    pub fn partners(&self, name: &str, key: &str) -> Vec<&str> {
        let border = Border::before(Position::of(key.as_bytes()));
        let links = self.running[&name.into()].links.iter();
        links.filter(|(_, spans)| spans.contains(&border)).map(|(peer, _)| peer.as_str()).collect()
    }

    pub fn homes(&self, key: &str) -> Vec<String> {
        self.map.slot_at(Position::of(key.as_bytes())).homes.iter().map(ToString::to_string).collect()
    }

    pub fn propose(&mut self, name: &str, change: Change) -> Result<Version, ProposalError> {
        let now = self.now(&name.into());
        let ticket = self.cell(name).mesh.propose(change, now);
        self.run_until(|world| world.running[&name.into()].outcomes.contains_key(&ticket));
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
        let end = self.time + time;
        while self.time < end {
            self.tick();
        }
    }

    /// Returns how long it took.
    #[track_caller]
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let began = self.time;
        while !is_done(self) {
            let views: Vec<_> =
                self.running.values().map(|cell| (&cell.mesh.view().cell, cell.mesh.view().attached)).collect();
            assert!(self.time < began + Duration::from_secs(60), "it never got there; attached: {views:?}");
            self.tick();
        }
        self.time - began
    }

    /// Runs until all that is lit has the map, is attached, and has every saved write of its ranges.
    #[track_caller]
    pub fn settle(&mut self) {
        self.run_until(|world| {
            let mut lit = world.running.iter().filter(|(name, _)| !world.dark.contains(*name));
            lit.all(|(name, cell)| {
                let (view, known) = (cell.mesh.view(), cell.replica.published().knowledge);
                let has = |(at, dot): &(Position, Dot)| !view.serves(*at) || known.at(&Border::before(*at)).has(*dot);
                let is_leaving = world.map.ranges_of(name).any(|(range, _)| !view.serves(range.stretch.start));
                view.attached && view.map.as_deref() == Some(&world.map) && !is_leaving && world.saved.iter().all(has)
            })
        });
    }

    fn reaches(&self, from: &CellId, to: &CellId) -> bool {
        let is_cut = self.cut.contains(&(from.clone(), to.clone())) || self.cut.contains(&(to.clone(), from.clone()));
        self.running.contains_key(to) && self.dark.contains(from) == self.dark.contains(to) && !is_cut
    }

    fn hears_consensus(&self, name: &CellId) -> bool {
        let voters = self.map.voters();
        self.is_formed && voters.iter().filter(|voter| self.reaches(name, voter)).count() * 2 > voters.len()
    }

    fn unlink(&mut self, left: &CellId, right: &CellId) {
        for (name, peer) in [(left, right), (right, left)] {
            let known = self.running[peer].replica.published().knowledge;
            let cell = self.cell(name.as_str());
            let synced = cell.links.remove(peer).unwrap_or_default();
            cell.mesh.handle_confirmed(peer, Vec::from_iter(synced.iter().flat_map(|span| known.pieces(span))).into());
            cell.mesh.handle_link_down(peer);
            self.in_flight.retain(|(from, to, _)| (from, to) != (name, peer));
        }
    }

    pub fn tick(&mut self) {
        self.time += TICK;
        for (from, to, bytes) in std::mem::take(&mut self.in_flight) {
            let now = self.now(&to);
            self.cell(to.as_str()).mesh.handle_message(&from, &bytes, now);
        }
        let names: Vec<_> = self.running.keys().cloned().collect();
        for name in &names {
            self.tend_links(name);
        }
        // Raft takes a later map that a voter has from elsewhere.
        let voters = self.map.voters().iter().filter_map(|voter| self.running.get(voter)?.mesh.map());
        if let Some(map) = voters.filter(|map| map.version() > self.map.version()).max_by_key(|map| map.version()) {
            self.map = Map::clone(map);
        }
        for name in &names {
            if self.map.voters().contains(name) && self.hears_consensus(name) {
                let map = Arc::new(self.map.clone());
                self.cell(name.as_str()).mesh.handle_committed(map);
            }
            self.poll(name);
            self.pull_knowledge(name);
            self.cell(name.as_str()).replica.settle().ok();
        }
    }

    fn tend_links(&mut self, name: &CellId) {
        for peer in self.running[name].links.keys().cloned().collect::<Vec<_>>() {
            let is_wanted = self.running[name].dials.contains(&peer) || self.running[&peer].dials.contains(name);
            if !self.reaches(name, &peer) || !is_wanted {
                self.unlink(name, &peer);
            }
        }
        for peer in self.running[name].dials.clone() {
            if !self.reaches(name, &peer) {
                self.cell(name.as_str()).mesh.handle_dial_failed(&peer);
            } else if !self.running[name].links.contains_key(&peer) {
                for (one, other) in [(name, &peer), (&peer, name)] {
                    let (now, tier) = (self.now(one), self.specs[other].tier);
                    let cell = self.cell(one.as_str());
                    cell.links.insert(other.clone(), Spans::new());
                    cell.mesh.handle_link_up(other, tier, now);
                }
            }
        }
    }

    fn poll(&mut self, name: &CellId) {
        let now = self.now(name);
        for effect in self.cell(name.as_str()).mesh.poll(now) {
            match effect {
                Effect::Send(to, bytes) if self.running[name].links.contains_key(&to) => {
                    self.message_count += 1;
                    self.in_flight.push_back((name.clone(), to, bytes));
                }
                Effect::Dial(cells) => self.cell(name.as_str()).dials = cells,
                Effect::Sync(peer, spans) => drop(self.cell(name.as_str()).links.insert(peer, spans)),
                Effect::Close(peer, _) => self.unlink(name, &peer),
                Effect::Propose(ticket, change) => {
                    let verdict = match self.hears_consensus(name) {
                        true => self.map.apply(&change).map_err(ProposalError::from),
                        false => Err(ProposalError::NoMajority),
                    };
                    self.cell(name.as_str()).mesh.handle_verdict(ticket, verdict);
                }
                Effect::Outcome(ticket, outcome) => drop(self.cell(name.as_str()).outcomes.insert(ticket, outcome)),
                Effect::Send(..) | Effect::Publish(_) => {}
            }
        }
    }

    fn pull_knowledge(&self, name: &CellId) {
        let cell = &self.running[name];
        for (peer, spans) in cell.links.iter().filter(|_| !self.clogged.contains(name)) {
            let theirs = self.running[peer].replica.published().knowledge;
            let lacking =
                &(spans & &self.running[peer].links[name]) & &cell.replica.published().knowledge.lacks(&theirs);
            let ranges = cell.mesh.map().into_iter().flat_map(|map| map.ranges_over(&lacking));
            let spans = ranges.flat_map(|range| &Spans::from_iter([range.span()]) & &lacking);
            for (span, upto) in spans.flat_map(|span| theirs.pieces(&span)) {
                let keys = self.carried.and_then(|key| whole_key(&self.running[peer].replica, key)?.within(&span));
                let frame = Frame { keys: keys.into_iter().collect(), ..Frame::rise(span, Vector::default(), upto) };
                cell.replica.accept(&frame, Source(0), Now::default()).ok();
            }
        }
    }
}
