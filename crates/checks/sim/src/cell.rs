//! A simulated cell: its disk, which outlives a crash, and its process, which does not.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_ahead::ReadAhead;
use cellmesh_crdt::{Actor, CellId, Knowledge, Now, RING, Tier};
use cellmesh_map::{CellSpec, Map};
use cellmesh_mesh::{Identity, Mesh, Proof};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Lsn, Replica};
use cellmesh_session::{OwnHome, Service};
use cellmesh_sync::Budget;
use rand::RngExt;

use crate::Script;
use crate::clients::Session;
use crate::driver::Task;
use crate::generate::Random;
use crate::keys::Keys;
use crate::network::End;
use crate::serving::Surroundings;
use crate::world::World;

const START_UNIX_MS: i64 = 1_800_000_000_000;

pub struct Cell {
    pub spec: CellSpec,
    pub disk: Disk,
    pub backup: Option<Disk>,
    pub fault: Fault,
    pub clock_error_ms: i64,
    pub process: Option<Process>,
}

/// A disk, and what the checker remembers of it.
#[derive(Default)]
pub struct Disk {
    pub device: MemoryDisk,
    /// A copy of its files changes this, and a snapshot of its device does not.
    pub place: u64,
    /// What it surely has, and the map under which it has that.
    pub durable: Arc<Knowledge>,
    pub map: Option<Arc<Map>>,
    /// All that it may ever have had.
    pub reach: Knowledge,
}

impl Disk {
    pub fn copy(&self) -> Self {
        Self {
            device: self.device.copy(),
            place: self.place,
            durable: self.durable.clone(),
            map: self.map.clone(),
            reach: self.reach.clone(),
        }
    }
}

pub struct Process {
    pub run: u64,
    pub replica: Arc<Replica>,
    pub mesh: Mesh,
    pub budget: Arc<Budget>,
    /// By the index of the peer.
    pub ends: BTreeMap<usize, End>,
    pub ahead: Arc<ReadAhead>,
    /// What has arrived for it, by connection, and whether it waits for the log.
    pub fetch_messages: Vec<(u64, Bytes)>,
    pub ahead_awaits_log: bool,
    pub service: Arc<Service>,
    pub own_home: OwnHome,
    pub surroundings: Arc<Surroundings>,
    pub sessions: BTreeMap<usize, Session>,
    /// What each session's client has sent since the session's last poll.
    pub inputs: BTreeMap<usize, Vec<u8>>,
    /// The cells that the mesh wants links to, and those that forwarding does.
    pub dials: BTreeSet<CellId>,
    pub forwards_to: BTreeSet<CellId>,
    /// When each scheduled task is due.
    pub due: BTreeMap<Task, Duration>,
    pub replica_events: mpsc::Receiver<cellmesh_replica::Event>,
    pub woken: mpsc::Receiver<Task>,
    /// The oracle's operations that wait for their sync.
    pub unsaved: Vec<(Lsn, usize)>,
    pub paused_until: Duration,
    started_at: Duration,
}

impl Cell {
    pub fn cluster(script: &Script, keys: &Keys, random: &mut Random) -> Vec<Self> {
        let field_name = |index: usize| format!("field-{}", script.cores + index);
        let cores = (0..script.cores).map(|index| CellSpec::new(&format!("core-{index}"), Tier::Core));
        let fields = (0..script.fields).map(|index| CellSpec {
            holds: (0..random.random_range(0..3))
                .map(|_| keys.stretch(random.random_range(0..60), random.random_range(0..3)))
                .collect(),
            neighbors: Vec::from_iter(index.checked_sub(1).map(|before| CellId::from(&*field_name(before)))),
            ..CellSpec::new(&field_name(index), Tier::Field)
        });
        let cell = |spec: CellSpec| Self {
            spec: CellSpec { peer: Some(spec.name.to_string()), ..spec },
            disk: Disk::default(),
            backup: None,
            fault: Fault::None,
            clock_error_ms: 0,
            process: None,
        };
        cores.chain(fields).map(cell).collect()
    }

    pub fn is_core(&self) -> bool {
        self.spec.tier == Tier::Core
    }

    pub fn set_fault(&mut self, fault: Fault) {
        self.fault = fault;
        self.disk.device.set_fault(fault);
    }

    /// The cell's clocks at this true time.
    pub fn now(&self, time: Duration) -> Now {
        let started_at = self.process.as_ref().map_or(time, |process| process.started_at);
        let unix_ms = START_UNIX_MS + time.as_millis() as i64 + self.clock_error_ms;
        Now { uptime: time - started_at, unix_ms: unix_ms.max(0) as u64 }
    }
}

impl Process {
    /// The true time at which this process has been up for so long.
    pub fn time_at(&self, uptime: Duration) -> Duration {
        self.started_at + uptime
    }
}

impl World {
    pub fn process(&mut self, cell: usize) -> &mut Process {
        self.cells[cell].process.as_mut().expect("the cell is running")
    }

    /// The cell's process, unless it is down or frozen.
    pub fn awake(&self, cell: usize) -> Option<&Process> {
        self.cells[cell].process.as_ref().filter(|process| process.paused_until <= self.now)
    }

    pub fn start(&mut self, index: usize) {
        if self.cells[index].process.is_some() {
            return;
        }
        let seeds = self.cells.iter().filter(|cell| cell.is_core()).map(|cell| cell.spec.name.clone()).collect();
        let cell = &mut self.cells[index];
        let replica =
            cell.disk.device.open(self.limits.replica.clone(), Actor::of_cell(&cell.spec.name, self.random.random()));
        let replica = Arc::new(replica.unwrap_or_else(|error| panic!("{} does not start: {error}", cell.spec.name)));
        let (announce, replica_events) = mpsc::channel();
        replica.observe(move |event| _ = announce.send(event));
        let proof = if cell.is_core() { Proof::CoreSecret(b"secret".into()) } else { Proof::Permit(Vec::new()) };
        let identity =
            Identity { spec: cell.spec.clone(), seeds, proof, place: cell.disk.place, entropy: self.random.random() };
        let mesh = Mesh::open(self.limits.mesh.clone(), identity, replica.clone(), cell.now(self.now));
        cell.disk.durable = replica.published().knowledge;
        let (wake, woken) = mpsc::channel();
        let surroundings = Surroundings::new(wake);
        let ahead = ReadAhead::new(self.limits.ahead, replica.clone());
        let service = surroundings.service(&cell.spec, replica.clone(), ahead.clone(), self.limits.session);
        cell.process = Some(Process {
            own_home: OwnHome::new(service.clone()),
            service,
            ahead,
            fetch_messages: Vec::new(),
            ahead_awaits_log: false,
            surroundings,
            sessions: BTreeMap::new(),
            inputs: BTreeMap::new(),
            forwards_to: BTreeSet::new(),
            woken,
            run: self.random.random(),
            mesh: mesh.unwrap_or_else(|error| panic!("{} does not start: {error}", cell.spec.name)),
            replica,
            budget: Budget::new(self.limits.sync.share_bytes_max * 2),
            ends: BTreeMap::new(),
            dials: BTreeSet::new(),
            due: BTreeMap::new(),
            replica_events,
            unsaved: Vec::new(),
            paused_until: Duration::ZERO,
            started_at: self.now,
        });
        self.trace(format_args!(
            "{} starts as {:?}",
            self.cells[index].spec.name,
            self.awake(index).map(|process| process.replica.actor())
        ));
        for task in
            [Task::Mesh, Task::Route, Task::OwnHome, Task::Ahead, Task::PrepareLog, Task::WriteLog, Task::WriteBack]
        {
            self.run_soon(index, task);
        }
        self.wake_voter(index);
    }

    /// Loses power, half the time between a write to the log and its sync.
    pub fn crash(&mut self, index: usize) {
        let cell = &mut self.cells[index];
        let Some(process) = cell.process.take() else { return };
        cell.disk.reach.join(&process.replica.latest(&RING).0);
        if self.random.random() {
            cell.disk.device.set_fault(Fault::FailingSync);
            process.replica.write_log().ok();
        }
        cell.disk.device.crash(self.random.random());
        cell.set_fault(if cell.fault == Fault::Full { Fault::Full } else { Fault::None });
        process.sessions.into_values().for_each(|session| self.clients.hang_up(index, session));
        self.doubt_connections();
    }
}
