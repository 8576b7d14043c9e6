//! A simulated cell: its disk, which outlives a crash, and its process, which does not.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Deref, DerefMut};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_ahead::ReadAhead;
use cellmesh_crdt::{Actor, CellId, Knowledge, Now, RING, Tier};
use cellmesh_map::{CellSpec, Map, Version};
use cellmesh_mesh::{Boot, Identity, Mesh, Proof, ProposalError, Ticket, View};
use cellmesh_replica::memory::{Fault, MemoryDisk};
use cellmesh_replica::{Lsn, Replica};
use cellmesh_session::{OwnHome, Service, Users};
use cellmesh_sync::Budget;
use rand::RngExt;

use crate::clients::Session;
use crate::driver::{Task, TaskKind};
use crate::network::End;
use crate::processors::Load;
use crate::serving::Surroundings;
use crate::signing::SimKeys;
use crate::socket::Socket;
use crate::world::World;

/// One cell. While it runs, it also stands for its [`Process`].
pub struct Cell {
    /// What it tells the cluster of itself.
    pub spec: CellSpec,
    /// What it shows for that.
    pub proof: Proof,
    /// Its disk.
    pub disk: MemoryDisk,
    /// Where the disk's files lie. A copy of them changes this, and a snapshot of the device does not.
    pub place: u64,
    /// How far its wall clock is ahead.
    pub clock_error_ms: i64,
    /// Whether its machine runs on while the cell is down.
    pub keeps_running: bool,
    /// Names its machine's present run.
    boot_id: u128,
    /// Whether it may break the protocol, which then ends its link and not the run.
    pub is_stolen: bool,
    /// None while it is down.
    pub process: Option<Process>,
    pub(crate) on_disk: OnDisk,
    pub(crate) backup: Option<Backup>,
    pub(crate) fault: Fault,
    /// The least time between two turns, for the tasks that a test has slowed.
    pub(crate) gaps: BTreeMap<TaskKind, Duration>,
}

/// What the checker remembers of a disk.
#[derive(Clone, Default)]
pub struct OnDisk {
    /// What it surely has, and the map under which it has that.
    pub durable: Arc<Knowledge>,
    pub map: Option<Arc<Map>>,
    /// All that it may ever have had.
    pub reach: Knowledge,
}

#[derive(Default)]
pub struct Backup {
    pub disk: MemoryDisk,
    pub place: u64,
    pub on_disk: OnDisk,
}

/// One run of a cell.
pub struct Process {
    /// Its store.
    pub replica: Arc<Replica>,
    /// None if the limits have no settings for one.
    pub(crate) mesh: Option<Mesh>,
    /// The random bits that its mesh was given, which name the disk if that was empty.
    pub entropy: u64,
    /// The view that its sessions were last given.
    pub(crate) told_view: Arc<View>,
    /// What has come of the proposals made here.
    pub outcomes: BTreeMap<Ticket, Result<Version, ProposalError>>,
    /// What its new links share.
    pub budget: Arc<Budget>,
    /// What its links share of its fills.
    pub fills: Arc<cellmesh_fill::Fills>,
    /// Its links, by the index of the peer.
    pub ends: BTreeMap<usize, End>,
    /// By peer: since when nothing has come that it said, though its link still brings bytes.
    pub unheard_since: BTreeMap<usize, Duration>,
    /// Its reading ahead.
    pub ahead: Arc<ReadAhead>,
    /// What its sessions share.
    pub service: Arc<Service>,
    /// The cells that the mesh wants links to.
    pub dials: BTreeSet<CellId>,
    /// The cells that it also dials through others.
    pub(crate) carriers: BTreeMap<CellId, Vec<Vec<CellId>>>,
    /// The same for forwarding.
    pub(crate) forwards_to: BTreeSet<CellId>,
    /// The same for notifications.
    pub(crate) listens_to: BTreeSet<CellId>,
    pub(crate) run: u64,
    /// What has arrived for reading ahead, by connection, and whether that waits for the log.
    pub(crate) words: Vec<(u64, Bytes)>,
    pub(crate) fetch_messages: Vec<(u64, Bytes)>,
    pub(crate) words_await_history: bool,
    pub(crate) keys_await_log: bool,
    pub(crate) notifier_awaits_log: bool,
    pub(crate) own_home: OwnHome,
    /// What its sessions see of the rest of it.
    pub surroundings: Arc<Surroundings>,
    pub(crate) sessions: BTreeMap<usize, Session>,
    /// What each session's client has sent since the session's last poll.
    pub(crate) inputs: BTreeMap<usize, Vec<u8>>,
    pub(crate) sockets: Vec<Socket>,
    /// When each scheduled task is due.
    pub(crate) due: BTreeMap<Task, Duration>,
    pub(crate) replica_events: mpsc::Receiver<cellmesh_replica::Event>,
    pub(crate) woken: mpsc::Receiver<Task>,
    /// The oracle's operations that wait for their sync.
    pub(crate) unsaved: Vec<(Lsn, usize)>,
    /// It runs nothing before then.
    pub paused_until: Duration,
    pub(crate) load: Load,
    started_at: Duration,
}

impl Deref for Cell {
    type Target = Process;

    fn deref(&self) -> &Process {
        self.process.as_ref().expect("the cell is running")
    }
}

impl DerefMut for Cell {
    fn deref_mut(&mut self) -> &mut Process {
        self.process.as_mut().expect("the cell is running")
    }
}

impl Cell {
    /// The secret of every simulated core.
    pub const CORE_SECRET: &[u8] = b"secret";

    /// A cell with an empty disk, which is down.
    pub fn new(spec: CellSpec) -> Self {
        let is_core = spec.tier == Tier::Core;
        Self {
            spec,
            proof: if is_core { Proof::CoreSecret(Self::CORE_SECRET.into()) } else { Proof::Permit(Vec::new()) },
            disk: MemoryDisk::default(),
            place: 0,
            clock_error_ms: 0,
            keeps_running: true,
            boot_id: 0,
            is_stolen: false,
            process: None,
            on_disk: OnDisk::default(),
            backup: None,
            fault: Fault::None,
            gaps: BTreeMap::new(),
        }
    }

    /// Whether it is a core cell.
    pub fn is_core(&self) -> bool {
        self.spec.tier == Tier::Core
    }

    /// Starts or ends a fault of its disk. A full one stays so through a crash.
    pub fn set_fault(&mut self, fault: Fault) {
        self.fault = fault;
        self.disk.set_fault(fault);
    }

    /// The cell's clocks at this true time.
    pub fn now(&self, time: Duration) -> Now {
        let started_at = self.process.as_ref().map_or(time, |process| process.started_at);
        let unix_ms = (World::FIRST_UNIX_MS + time.as_millis() as u64) as i64 + self.clock_error_ms;
        Now { uptime: time - started_at, unix_ms: unix_ms.max(0) as u64 }
    }
}

impl Process {
    /// Whether any part of it wants a link to this cell.
    pub fn wants(&self, cell: &CellId) -> bool {
        [&self.dials, &self.forwards_to, &self.listens_to].iter().any(|wanted| wanted.contains(cell))
    }

    /// Its duties under the map. After a change to it, [`Task::Mesh`] is due.
    pub fn mesh(&mut self) -> &mut Mesh {
        self.mesh.as_mut().expect("the cell has a mesh")
    }

    /// What its mesh makes of the map, or without one what it was told.
    pub fn view(&self) -> &Arc<View> {
        self.mesh.as_ref().map_or(&self.told_view, Mesh::view)
    }

    /// The true time at which this process has been up for so long.
    pub(crate) fn time_at(&self, uptime: Duration) -> Duration {
        self.started_at + uptime
    }
}

impl World {
    pub(crate) fn process(&mut self, cell: usize) -> &mut Process {
        &mut self.cells[cell]
    }

    /// The clocks of a cell.
    pub fn clock(&self, cell: usize) -> Now {
        self.cells[cell].now(self.now)
    }

    /// The cell's process, unless it is down or frozen.
    pub(crate) fn awake(&self, cell: usize) -> Option<&Process> {
        self.cells[cell].process.as_ref().filter(|process| process.paused_until <= self.now)
    }

    /// Starts the cell, if it is down.
    pub fn start(&mut self, index: usize) {
        self.start_with(index, crate::plain_users(&[], b"").expect("no user has bad rules"));
    }

    /// The same for a cell whose clients must sign in.
    pub fn start_with(&mut self, index: usize, users: Users) {
        if self.cells[index].process.is_some() {
            return;
        }
        let seeds = self.cells.iter().filter(|cell| cell.is_core()).map(|cell| cell.spec.name.clone()).collect();
        let cell = &mut self.cells[index];
        let replica =
            cell.disk.open(self.limits.replica.clone(), Actor::of_cell(&cell.spec.name, self.random.random()));
        let replica = Arc::new(replica.unwrap_or_else(|error| panic!("{} does not start: {error}", cell.spec.name)));
        let (name, tier) = (cell.spec.name.clone(), cell.spec.tier);
        replica.set_keys(name.clone(), tier, Arc::new(SimKeys(name, tier))).expect("the vouchers can be read");
        let (announce, replica_events) = mpsc::channel();
        replica.observe(move |event| _ = announce.send(event));
        let (proof, entropy) = (cell.proof.clone(), self.random.random::<u64>());
        cell.boot_id = if cell.keeps_running { cell.boot_id } else { entropy.into() };
        let boot = Boot { id: cell.boot_id, age: self.now };
        let identity = Identity { spec: cell.spec.clone(), seeds, proof, place: cell.place, boot, entropy };
        let open = |config| Mesh::open(config, identity, replica.clone(), cell.now(self.now));
        let mesh = self.limits.mesh.clone().map(open).transpose();
        cell.on_disk.durable = replica.published().knowledge;
        let (wake, woken) = mpsc::channel();
        let surroundings = Surroundings::new(wake, self.limits.mesh.is_some());
        let ahead = ReadAhead::new(self.limits.ahead, replica.clone());
        let service = surroundings.service(&cell.spec, replica.clone(), ahead.clone(), self.limits.session, users);
        cell.process = Some(Process {
            own_home: OwnHome::new(service.clone()),
            service,
            ahead,
            fills: cellmesh_fill::Fills::new(self.limits.fill),
            fetch_messages: Vec::new(),
            words: Vec::new(),
            words_await_history: false,
            keys_await_log: false,
            notifier_awaits_log: false,
            entropy,
            told_view: Arc::new(View::empty(cell.spec.name.clone())),
            outcomes: BTreeMap::new(),
            surroundings,
            sessions: BTreeMap::new(),
            inputs: BTreeMap::new(),
            sockets: Vec::new(),
            forwards_to: BTreeSet::new(),
            listens_to: BTreeSet::new(),
            woken,
            run: self.random.random(),
            mesh: mesh.unwrap_or_else(|error| panic!("{} does not start: {error}", cell.spec.name)),
            replica,
            budget: Budget::new(self.limits.sync.share_bytes_max * 2),
            ends: BTreeMap::new(),
            unheard_since: BTreeMap::new(),
            dials: BTreeSet::new(),
            carriers: BTreeMap::new(),
            due: BTreeMap::new(),
            replica_events,
            unsaved: Vec::new(),
            paused_until: Duration::ZERO,
            load: Load::default(),
            started_at: self.now,
        });
        self.look_between_steps(index);
        self.trace(format_args!(
            "{} starts as {:?}",
            self.cells[index].spec.name,
            self.awake(index).map(|process| process.replica.actor())
        ));
        for task in [
            Task::Mesh,
            Task::Route,
            Task::OwnHome,
            Task::WORDS,
            Task::KEYS,
            Task::PrepareLog,
            Task::WriteLog,
            Task::WriteBack,
        ] {
            self.run_soon(index, task);
        }
        if !self.cells[index].replica.staged_keys(&RING).is_empty() {
            self.run_soon(index, Task::MergeStaged);
        }
        self.wake_voter(index);
    }

    /// Loses power, half the time between a write to the log and its sync.
    pub fn crash(&mut self, index: usize) {
        if self.is_held_up(index) {
            self.end_holdup();
        }
        self.note_core_disk(index);
        self.cells[index]
            .process
            .as_ref()
            .map(|it| it.replica.synced())
            .inspect(|it| self.forget_ticks(index, Some(*it)));
        let cell = &mut self.cells[index];
        let Some(process) = cell.process.take() else { return };
        cell.on_disk.reach.join(&process.replica.latest(&RING).0);
        if self.random.random() {
            cell.disk.set_fault(Fault::FailingSync);
            process.replica.write_log().ok();
        }
        cell.disk.crash(self.random.random());
        cell.set_fault(if cell.fault == Fault::Full { Fault::Full } else { Fault::None });
        process.sessions.into_values().for_each(|session| self.clients.hang_up(index, session));
        self.doubt_connections();
    }

    /// Crashes the cell if it runs, and starts it on this disk.
    pub fn start_on(&mut self, index: usize, disk: MemoryDisk) {
        self.crash(index);
        self.forget_ticks(index, None);
        self.cells[index].disk = disk;
        self.start(index);
    }
}
