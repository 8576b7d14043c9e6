//! Drives the mesh: carries its messages on the control lane, keeps the links that it wants, and hands its
//! proposals to Raft.

pub(crate) mod upgrade;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bytes::Bytes;
use cellmesh_consensus::{Consensus, ProposeError};
use cellmesh_crdt::{CellId, HASH_SLOTS, Knowledge, Position, RING, Spans, Tier, Vector};
use cellmesh_map::{CellSpec, Change, Map, Settings, Version};
use cellmesh_mesh::{
    Checkup, Config, Effect, Fleet, Identity, LinkBacklog, Loss, LostDisk, LostDisks, Mesh, Proof, ProposalError,
    RoundsConfig, Shortage, Ticket, View, is_awaited, is_routine, refusal_as_retired,
};
use cellmesh_net::{Handler, Lane, Link, NetError, Network, Want};
use cellmesh_settings::{CellFolder, CellSettings};
use cellmesh_sync::Status;
use itertools::Itertools;
use tokio::runtime::Handle;
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc, oneshot, watch};
use tokio::time::{sleep, sleep_until, timeout_at};

use self::upgrade::next_release;
use crate::fill::Filler;
use crate::scheduling::run_on_thread;
use crate::spec::spec_of;
use crate::sync::{Connection, NOTABLE_BACKLOG};
use crate::{Clock, Options, Storage, Syncer, consensus};

/// A routine message waits this long for a packet to travel in.
const ROUTINE_DELAY_MAX: Duration = Duration::from_millis(100);
/// The control messages that may wait for the mesh. A link that would add more is closed, and starts afresh.
const QUEUED_BYTES_MAX: usize = 64 << 20;
/// What a waiting message costs besides its bytes.
const MESSAGE_OVERHEAD_BYTES: usize = 128;
/// A busy replica publishes hundreds of times a second, and the mesh need not look each time.
const REPLICA_LOOK_GAP: Duration = Duration::from_millis(4);

/// Among this many cells there is always news, and the more so the further they lag. So the mesh rests after each step for a
/// multiple of its time, which includes any wait for a processor. It then takes less of a machine that has none to spare.
const MANY_CELLS: usize = 32;
const REST_PER_STEP: u32 = 50;
const REST_MAX: Duration = Duration::from_millis(400);
const REST_WHILE_COLLECTING_MAX: Duration = Duration::from_millis(40);

type Outcome = Result<Version, ProposalError>;

enum Input {
    LinkUp(Link),
    LinkDown(Link),
    StallChanged(Link),
    DialFailed(CellId),
    Outdated(CellId),
    Message(Link, Bytes, OwnedSemaphorePermit),
    Committed(Arc<Map>),
    Propose(Change, oneshot::Sender<Outcome>),
    Verdict(Ticket, Outcome),
    Transaction(Position),
    Hold(String),
    CarriedSettings(Vec<u8>, oneshot::Sender<Option<Settings>>),
    SettingsToCarry(oneshot::Sender<Vec<Vec<u8>>>),
    Slow(bool),
    Checkup(Checkup),
    Withheld(Spans),
    UnsentBytes(u64),
    Sought(BTreeSet<CellId>),
    AcceptedLoss(CellId),
    Transactions(CellId, Knowledge),
    Shortage(Shortage, oneshot::Sender<Option<Vector>>),
}

/// The way to the driver. All inputs keep their order, and only the bell that they ring differs.
struct Inputs {
    queue: mpsc::UnboundedSender<Input>,
    urgent: Notify,
    routine: Notify,
    /// Rings too for what a client waits for, and ends a rest.
    awaited: Notify,
}

impl Inputs {
    fn send(&self, input: Input) {
        let may_wait = matches!(&input, Input::Message(_, message, _) if is_routine(message))
            || matches!(input, Input::Checkup(_));
        let has_client = match &input {
            Input::Message(_, message, _) => is_awaited(message),
            input => matches!(input, Input::Shortage(..) | Input::Propose(..) | Input::Verdict(..)),
        };
        self.queue.send(input).ok();
        if has_client {
            self.awaited.notify_one();
        }
        if may_wait { &self.routine } else { &self.urgent }.notify_one();
    }
}

type SettingsFollower = Arc<OnceLock<Box<dyn Fn() + Send + Sync>>>;

/// A cheap handle to the cell's map and routing view.
#[derive(Clone)]
pub struct MeshHandle {
    inputs: Arc<Inputs>,
    view: watch::Receiver<Arc<View>>,
    fleet: watch::Receiver<Arc<Fleet>>,
    /// The version of the map that sessions have, which follows the view a moment later.
    sessions_version: watch::Sender<Version>,
    are_sessions_attached: Arc<AtomicBool>,
    noted_hash_slots: Arc<[AtomicBool]>,
    settings_follower: SettingsFollower,
    consensus: Option<Arc<Consensus>>,
}

impl MeshHandle {
    /// Starts the mesh, and Raft on a core cell. The network must not have started yet.
    pub fn start(
        settings: &CellSettings,
        cluster_address: Option<(String, u16)>,
        Options { folder, memory_bytes, .. }: &Options,
        network: &Network,
        storage: &Storage,
        (syncer, filler): (&Syncer, &Filler),
        clock: Clock,
    ) -> Result<Self> {
        let cores = settings.cluster.cells.iter().filter(|cell| cell.tier == Tier::Core);
        let seeds = cores.map(|cell| cell.name.clone()).collect();
        let proof = match settings.cell().tier {
            Tier::Core => Proof::CoreSecret(folder.secret()?),
            Tier::Field => Proof::Permit(settings.permit.clone()),
        };
        let place = folder.place();
        let spec = CellSpec { cluster_address, ..spec_of(settings.cell())? };
        let identity = Identity { spec, seeds, proof, place, boot: clock.boot(), entropy: rand::random() };
        let config = Config {
            release: upgrade::release(),
            memory_bytes: Some(*memory_bytes),
            links_pack: true,
            rounds: RoundsConfig::for_horizon(settings.cluster.horizon),
            lost_after: planted_loss_time().unwrap_or(Config::default().lost_after),
            ..Config::default()
        };
        let mut mesh = Mesh::open(config, identity, storage.replica().clone(), clock.uncorrected())
            .context("reading the map from the data folder")?;
        let described = settings
            .cluster
            .cells
            .iter()
            .filter(|cell| settings.cell().tier == Tier::Core || cell.name == settings.cell().name);
        described.flat_map(|cell| &cell.holds).for_each(|what| mesh.handle_tag(what));
        mesh.handle_key(&settings.cell().name, network.identity().issued);
        if crate::displaced::has_handovers(&folder.data_path())? {
            mesh.handle_withheld(Spans::from_iter([RING.clone()]));
        }
        let (known, canvassed) = (watch::Sender::new(mesh.map().cloned()), watch::Sender::default());
        let consensus = match settings.cell().tier {
            Tier::Core => {
                Some(consensus::start(settings, folder, place, network, known.subscribe(), canvassed.subscribe())?)
            }
            Tier::Field => None,
        };
        let (sender, queue) = mpsc::unbounded_channel();
        let inputs =
            Arc::new(Inputs { queue: sender, urgent: Notify::new(), routine: Notify::new(), awaited: Notify::new() });
        let room = Arc::new(Semaphore::new(QUEUED_BYTES_MAX));
        network.add_handler(&[Lane::Control], Arc::new(Listener { inputs: inputs.clone(), room }));
        if let Some(consensus) = &consensus {
            tokio::spawn(follow_commits(consensus.committed(), inputs.clone()));
        }
        let mut driver = Driver {
            view: watch::Sender::new(mesh.view().clone()),
            settings_follower: SettingsFollower::default(),
            fleet: watch::Sender::default(),
            mesh,
            known,
            canvassed,
            folder: folder.clone(),
            inputs: inputs.clone(),
            consensus: consensus.clone(),
            network: network.clone(),
            storage: storage.clone(),
            syncer: syncer.clone(),
            filler: filler.clone(),
            clock,
            runtime: Handle::current(),
            links: BTreeMap::new(),
            syncing: BTreeMap::new(),
            wants: BTreeMap::new(),
            doubted: BTreeSet::new(),
            callers: BTreeMap::new(),
            shortages: BTreeMap::new(),
        };
        // The first client then finds the disk's map, and learns which ranges are still loading.
        driver.step(Vec::new());
        let (view, fleet) = (driver.view.subscribe(), driver.fleet.subscribe());
        let settings_follower = driver.settings_follower.clone();
        run_on_thread("mesh", driver.run(queue))?;
        let noted_hash_slots = (0..HASH_SLOTS).map(|_| AtomicBool::new(false)).collect();
        Ok(Self {
            inputs,
            view,
            fleet,
            sessions_version: watch::Sender::default(),
            are_sessions_attached: Arc::default(),
            noted_hash_slots,
            settings_follower,
            consensus,
        })
    }

    /// Calls this now, and in each step that changes the settings. So no other cell hears that this one has them before they hold.
    pub(crate) fn follow_settings(&self, follower: impl Fn() + Send + Sync + 'static) {
        self.settings_follower.get_or_init(|| Box::new(follower))();
    }

    /// The routing view, which changes with the map, the links and what the cell serves.
    pub fn view(&self) -> watch::Receiver<Arc<View>> {
        self.view.clone()
    }

    /// What is known of every cell.
    pub fn fleet(&self) -> Arc<Fleet> {
        self.fleet.borrow().clone()
    }

    /// The same, as it changes.
    pub(crate) fn watch_fleet(&self) -> watch::Receiver<Arc<Fleet>> {
        self.fleet.clone()
    }

    /// Says that an operator gave a hold in these words.
    pub fn note_hold(&self, what: &str) {
        self.inputs.send(Input::Hold(what.into()));
    }

    /// Says where a handover has yet to be tried. A cell that starts with one serves nothing until it is told this.
    pub(crate) fn withhold(&self, spans: Spans) {
        self.inputs.send(Input::Withheld(spans));
    }

    /// Says whether this cell keeps holding up requests, so that `MESH FLEET` can show it.
    pub(crate) fn note_slow(&self, is_slow: bool) {
        self.inputs.send(Input::Slow(is_slow));
    }

    /// Says how this cell is, so that the fleet can show it.
    pub(crate) fn note_checkup(&self, checkup: Checkup) {
        self.inputs.send(Input::Checkup(checkup));
    }

    /// Names the core cells whose links are to be carried if they cannot be dialed.
    pub(crate) fn seek(&self, cells: BTreeSet<CellId>) {
        self.inputs.send(Input::Sought(cells));
    }

    /// Says how much this cell has to send in the ranges that no link to a home carries.
    pub(crate) fn note_unsent_bytes(&self, bytes: u64) {
        self.inputs.send(Input::UnsentBytes(bytes));
    }

    /// Says that parts of these writes of a field cell may have come, by no link.
    pub fn note_transactions(&self, cell: &CellId, writes: Knowledge) {
        self.inputs.send(Input::Transactions(cell.clone(), writes));
    }

    /// Takes settings that a courier has brought, and ends once the cell goes by them, unless their signature does not count.
    pub async fn take_carried_settings(&self, signed: Vec<u8>) -> Option<()> {
        let (caller, taken) = oneshot::channel();
        self.inputs.send(Input::CarriedSettings(signed, caller));
        let settings = taken.await.ok()??;
        self.view().wait_for(|view| view.settings.covers(&settings)).await.ok().map(drop)
    }

    /// The cluster's settings, signed, for a courier to carry.
    pub async fn settings_to_carry(&self) -> Vec<Vec<u8>> {
        let (caller, signed) = oneshot::channel();
        self.inputs.send(Input::SettingsToCarry(caller));
        signed.await.unwrap_or_default()
    }

    /// Gives up the writes that went with this cell's lost disks.
    pub fn accept_loss(&self, cell: &CellId) {
        self.inputs.send(Input::AcceptedLoss(cell.clone()));
    }

    /// Has the voters make an operator's change, at most once. This cell's sessions see the change when it returns.
    pub async fn propose(&self, change: Change) -> Outcome {
        let (caller, outcome) = oneshot::channel();
        self.inputs.send(Input::Propose(change, caller));
        let version = outcome.await.unwrap_or(Err(ProposalError::NoMajority))?;
        self.sessions_version.subscribe().wait_for(|seen| *seen >= version).await.ok();
        Ok(version)
    }

    /// Asks the cells in reach for stock, and returns the writes that hand it over.
    pub async fn fetch_stock(&self, shortage: Shortage) -> Option<Vector> {
        let (caller, grants) = oneshot::channel();
        self.inputs.send(Input::Shortage(shortage, caller));
        grants.await.ok()?
    }

    /// Says that sessions have been given this view.
    pub(crate) fn note_view_in_use(&self, view: &View) {
        self.sessions_version.send_replace(view.map.as_ref().map_or(0, |map| map.version()));
        self.are_sessions_attached.store(view.attached, Ordering::Release);
    }

    /// Whether the cell is linked for all that it holds, and its sessions know that.
    pub fn is_attached(&self) -> bool {
        self.view.borrow().attached && self.are_sessions_attached.load(Ordering::Acquire)
    }

    /// Says that `MULTI` has run here on a key with a hash tag, so that the balancer keeps the tag whole. It is cheap.
    pub fn note_transaction(&self, position: Position) {
        let is_noted = &self.noted_hash_slots[usize::from(position.hash_slot())];
        if !is_noted.load(Ordering::Relaxed) && !is_noted.swap(true, Ordering::Relaxed) {
            self.inputs.send(Input::Transaction(position));
        }
    }

    /// This cell's part in Raft, if it is a core cell.
    pub fn consensus(&self) -> Option<&Arc<Consensus>> {
        self.consensus.as_ref()
    }
}

/// A test build can have the balancer give a cell up after seconds.
fn planted_loss_time() -> Option<Duration> {
    let is_planted =
        cellmesh_crdt::planted::ENABLED && std::env::var("CELLMESH_PLANT").is_ok_and(|it| it == "early-loss");
    is_planted.then_some(Duration::from_secs(6))
}

fn rest_max(view: &View) -> Duration {
    if view.map.as_ref().is_some_and(|map| map.cells().count() > MANY_CELLS) { REST_MAX } else { Duration::ZERO }
}

fn log_lost_disks(earlier: &Arc<LostDisks>, later: &Arc<LostDisks>) {
    let is_new = |disk: &LostDisk| !Arc::ptr_eq(earlier, later) && earlier.iter().all(|(known, _)| known != disk);
    for (LostDisk { cell, fate }, _) in later.unaccepted().filter(|(disk, _)| is_new(disk)) {
        tracing::warn!(%cell, fate = fate.word(), "a disk was lost, with any writes that it had not sent");
    }
}

async fn follow_commits(mut committed: watch::Receiver<Option<Arc<Map>>>, inputs: Arc<Inputs>) {
    committed.mark_changed();
    while committed.changed().await.is_ok() {
        if let Some(map) = committed.borrow_and_update().clone() {
            inputs.send(Input::Committed(map));
        }
    }
}

struct Listener {
    inputs: Arc<Inputs>,
    room: Arc<Semaphore>,
}

impl Handler for Listener {
    fn link_up(&self, link: &Link) {
        next_release::greet(link);
        self.inputs.send(Input::LinkUp(link.clone()));
    }

    fn message(&self, link: &Link, _: Lane, message: Bytes) {
        if next_release::take_greeting(link, &message) {
            return;
        }
        let cost = (message.len() + MESSAGE_OVERHEAD_BYTES).min(QUEUED_BYTES_MAX) as u32;
        match self.room.clone().try_acquire_many_owned(cost) {
            Ok(permit) => self.inputs.send(Input::Message(link.clone(), message, permit)),
            Err(_) => link.close("too many control messages are waiting"),
        }
    }

    fn link_down(&self, link: &Link) {
        self.inputs.send(Input::LinkDown(link.clone()));
    }

    fn stall_changed(&self, link: &Link) {
        self.inputs.send(Input::StallChanged(link.clone()));
    }

    fn outdated(&self, cell: &CellId) {
        self.inputs.send(Input::Outdated(cell.clone()));
    }

    fn dial_failed(&self, cell: &CellId) {
        self.inputs.send(Input::DialFailed(cell.clone()));
    }
}

struct Driver {
    mesh: Mesh,
    view: watch::Sender<Arc<View>>,
    settings_follower: SettingsFollower,
    fleet: watch::Sender<Arc<Fleet>>,
    /// The newest map from any source, for Raft.
    known: watch::Sender<Option<Arc<Map>>>,
    canvassed: watch::Sender<BTreeSet<CellId>>,
    folder: CellFolder,
    inputs: Arc<Inputs>,
    consensus: Option<Arc<Consensus>>,
    network: Network,
    storage: Storage,
    syncer: Syncer,
    filler: Filler,
    clock: Clock,
    /// For the tasks that a step starts. The driver's own thread is blocked while a step waits for merges under way.
    runtime: Handle,
    /// The links as the mesh knows them, so that what it meant for one never goes to that one's successor.
    links: BTreeMap<CellId, Link>,
    /// Their data protocol, which the syncer forgets before the mesh hears of their end.
    syncing: BTreeMap<CellId, Arc<Connection>>,
    wants: BTreeMap<CellId, Want>,
    doubted: BTreeSet<CellId>,
    callers: BTreeMap<Ticket, oneshot::Sender<Outcome>>,
    /// Who waits for the answer of which cell.
    shortages: BTreeMap<u64, oneshot::Sender<Option<Vector>>>,
}

impl Driver {
    async fn run(mut self, mut queue: mpsc::UnboundedReceiver<Input>) {
        let (mut synced, mut published) = (self.storage.watch_synced(), self.storage.watch_published());
        synced.mark_changed();
        let state_of = |replica: &cellmesh_replica::Replica| (replica.health().is_ok(), replica.lost_changes());
        let (mut health, mut state) = (self.storage.watch_condition(), (true, Default::default()));
        let mut lateness = Duration::ZERO;
        loop {
            let latest = self.clock.uptime() + cellmesh_mesh::TIME_SAVE_PERIOD;
            let wake_at = self.clock.instant_at(self.mesh.wake_at().map_or(latest, |uptime| uptime.min(latest)));
            let replica_moved = async {
                tokio::select! { _ = synced.changed() => {}, _ = published.changed() => {} }
                sleep(REPLICA_LOOK_GAP).await;
            };
            tokio::select! {
                () = self.syncer.flow_changed() => {}
                _ = health.wait_for(|_| state_of(self.storage.replica()) != state) => {}
                () = self.network.metered_bytes_reach(self.mesh.wake_at_metered_bytes()) => {}
                () = self.inputs.urgent.notified() => {}
                () = self.inputs.routine.notified(), if !self.mesh.is_on_beat() => {}
                () = sleep_until(wake_at.into()) => {}
                () = replica_moved, if self.mesh.watches_replica() => {}
            }
            state = state_of(self.storage.replica());
            let began = Instant::now();
            self.step((0..queue.len()).map_while(|_| queue.try_recv().ok()).collect());
            lateness = self.rest(began.elapsed() + lateness).await;
        }
    }

    /// Returns how long the thread waited for a processor afterwards.
    async fn rest(&mut self, took: Duration) -> Duration {
        const TIMER_SLACK: Duration = Duration::from_millis(2);
        let most = if self.mesh.is_collecting() { REST_WHILE_COLLECTING_MAX } else { REST_MAX };
        let rest = (took * REST_PER_STEP).min(most).min(rest_max(self.mesh.view()));
        if rest.is_zero() || self.mesh.hands_over_stock() || !self.shortages.is_empty() {
            return Duration::ZERO;
        }
        let until = Instant::now() + rest;
        let (inputs, mut synced) = (self.inputs.clone(), self.storage.watch_synced());
        let (network, step_bytes) = (self.network.clone(), self.mesh.wake_at_metered_bytes());
        // The news that gathers meanwhile would change the notes again, so that no step ever found them saved.
        let follow_up = async {
            if !self.mesh.has_saved_notes() && synced.wait_for(|_| self.mesh.has_saved_notes()).await.is_ok() {
                self.step(Vec::new());
            }
            sleep_until(until.into()).await;
        };
        tokio::select! {
            _ = timeout_at(until.into(), follow_up) => {}
            () = inputs.awaited.notified() => {}
            () = network.metered_bytes_reach(step_bytes) => {}
        }
        until.elapsed().saturating_sub(TIMER_SLACK)
    }

    fn step(&mut self, inputs: Vec<Input>) {
        let (now, runtime) = (self.clock.uncorrected(), self.runtime.clone());
        let _entered = runtime.enter();
        let mut failed = BTreeSet::new();
        for input in inputs {
            match input {
                Input::LinkUp(link) => {
                    self.note_confirmed(link.peer());
                    self.mesh.handle_link_up(link.peer(), link.peer_tier(), now);
                    self.mesh.handle_round_trip(link.peer(), link.round_trip());
                    self.mesh.handle_key(link.peer(), link.key_issued());
                    link.carried_by().inspect(|carrier| self.mesh.handle_carrier(link.peer(), carrier));
                    self.links.insert(link.peer().clone(), link);
                }
                Input::LinkDown(link) if self.is_current(&link) => {
                    self.note_confirmed(link.peer());
                    self.mesh.handle_silence(link.peer(), link.silence(), now);
                    self.mesh.handle_link_down(link.peer());
                    self.links.remove(link.peer());
                    failed.insert(link.peer().clone());
                }
                Input::Message(link, message, _room) if self.is_current(&link) => {
                    self.mesh.handle_message(link.peer(), &message, now);
                }
                Input::StallChanged(link) if self.is_current(&link) => {
                    self.mesh.handle_link_stall(link.peer(), link.is_stalled())
                }
                Input::LinkDown(_) | Input::Message(..) | Input::StallChanged(_) => {}
                Input::Outdated(cell) => self.mesh.handle_outdated(&cell),
                Input::DialFailed(cell) => {
                    self.mesh.handle_dial_failed(&cell);
                    failed.insert(cell);
                }
                Input::Committed(map) => self.mesh.handle_committed(map),
                Input::Propose(change, caller) => drop(self.callers.insert(self.mesh.order(change, now), caller)),
                Input::Transaction(position) => self.mesh.handle_transaction(position),
                Input::Shortage(shortage, caller) => {
                    self.shortages.insert(self.mesh.handle_shortage(shortage), caller);
                }
                Input::Sought(cells) => self.mesh.handle_sought(cells),
                Input::UnsentBytes(bytes) => self.mesh.handle_unsent_bytes(bytes),
                Input::Withheld(spans) => self.mesh.handle_withheld(spans),
                Input::Slow(is_slow) => self.mesh.handle_slow(is_slow),
                Input::Checkup(checkup) => self.mesh.handle_checkup(checkup, now),
                Input::CarriedSettings(signed, caller) => drop(caller.send(self.mesh.handle_carried_settings(&signed))),
                Input::SettingsToCarry(caller) => drop(caller.send(self.mesh.settings_to_carry())),
                Input::Hold(what) => self.mesh.handle_tag(&what),
                Input::AcceptedLoss(cell) => self.mesh.handle_accepted_loss(&cell),
                Input::Transactions(cell, writes) => self.mesh.handle_transactions(&cell, &writes),
                Input::Verdict(ticket, verdict) => self.mesh.handle_verdict(ticket, verdict),
            }
        }
        self.note_refusals(&failed);
        self.mesh.handle_backlog(self.syncer.backlog_time() > NOTABLE_BACKLOG);
        self.syncing.iter().for_each(|(cell, connection)| self.mesh.handle_flow(cell, connection.link.flow(), now));
        self.mesh.handle_metered_bytes(self.network.metered_bytes());
        if self.network.bytes_received() > 0 {
            self.mesh.handle_bytes_heard();
        }
        if self.mesh.wants_link_readings(now) {
            self.read_links();
        }
        let hearing = self.mesh.hearing().clone();
        let effects = self.mesh.poll(now);
        self.follow_upgrade();
        if std::mem::replace(&mut self.doubted, self.mesh.doubted()) != self.doubted {
            self.network.set_doubted(self.doubted.clone());
        }
        if hearing != *self.mesh.hearing() {
            self.set_admission();
        }
        log_lost_disks(&self.view.borrow().lost_disks, &self.mesh.view().lost_disks);
        self.mesh.take_awaited_cells().iter().filter_map(|cell| self.links.get(cell)).for_each(Link::expect_answer);
        effects.into_iter().for_each(|effect| self.perform(effect));
        for (id, grants) in self.mesh.ended_shortages() {
            self.shortages.remove(&id).map(|caller| caller.send(grants));
        }
        if self.mesh.take_urgency() {
            self.syncer.hurry();
        }
        self.publish_fleet();
        // Raft must have the map before it hears that no cell has a later one.
        self.canvassed.send_replace(self.mesh.canvassed());
    }

    /// Tells the mesh which of these cells, whose links or dials have just failed, gave this cell's retirement as the reason.
    fn note_refusals(&mut self, failed: &BTreeSet<CellId>) {
        if !failed.is_empty() {
            let refusal = NetError::Refused(refusal_as_retired(&self.mesh.view().cell)).to_string();
            let peers = self.network.peers().into_iter().filter(|peer| failed.contains(&peer.name));
            let refusing = peers.filter(|peer| peer.failure.as_ref() == Some(&refusal));
            refusing.for_each(|peer| self.mesh.handle_refusal_as_retired(&peer.name));
        }
    }

    fn read_links(&mut self) {
        for (cell, connection) in &self.syncing {
            // Steady writes always have something in flight, which is no backlog.
            let is_behind = connection.link.backlog_time() > NOTABLE_BACKLOG;
            let status = if is_behind { connection.link.status(self.storage.replica()) } else { Status::default() };
            let backlog = LinkBacklog {
                incoming_bytes: status.incoming.bytes,
                outgoing_bytes: status.outgoing.bytes,
                seconds: status.incoming.milliseconds.max(status.outgoing.milliseconds).div_ceil(1000),
            };
            self.mesh.handle_round_trip(cell, connection.socket.round_trip());
            self.mesh.handle_link_reading(cell, backlog, &connection.link.confirmed());
        }
    }

    fn publish_fleet(&self) {
        if Arc::ptr_eq(&self.fleet.borrow(), self.mesh.fleet()) {
            return;
        }
        let earlier = self.fleet.send_replace(self.mesh.fleet().clone());
        let is_new = |loss: &&Loss| !earlier.losses.contains(loss);
        for Loss { cell, stretch, .. } in self.mesh.fleet().losses.iter().filter(is_new) {
            let (start, end) = (stretch.start, stretch.end);
            tracing::error!(%cell, %start, %end, "lost writes: their disk is gone, so transactions here may be half applied");
        }
    }

    fn note_confirmed(&mut self, cell: &CellId) {
        if let Some(connection) = self.syncing.remove(cell) {
            self.mesh.handle_confirmed(cell, connection.link.confirmed());
            self.mesh.handle_transactions(cell, &connection.link.transactions());
        }
    }

    fn is_current(&self, link: &Link) -> bool {
        self.links.get(link.peer()).is_some_and(|current| current.id() == link.id())
    }

    fn perform(&mut self, effect: Effect) {
        match effect {
            Effect::Send(cell, message) if is_routine(&message) => {
                self.links.get(&cell).map(|link| link.send_within(Lane::Control, message, ROUTINE_DELAY_MAX));
            }
            Effect::Send(cell, message) => drop(self.links.get(&cell).map(|link| link.send(Lane::Control, message))),
            Effect::Dial(cells) => self.dial(cells),
            Effect::Detour(carriers) => self.network.set_carriers(carriers),
            Effect::Sync(cell, spans) => {
                if let Some(link) = self.links.get(&cell) {
                    tracing::debug!(peer = %link.peer(), ?spans, "syncing");
                    self.syncer.set_spans(link, spans);
                    let mut connections = self.syncer.connections().into_iter();
                    self.syncing
                        .extend(connections.find(|open| open.socket.id() == link.id()).map(|open| (cell, open)));
                }
            }
            Effect::Withhold(cell, spans) => {
                self.links.get(&cell).inspect(|link| self.syncer.set_withheld(link, spans));
            }
            Effect::Fill(cell, spans) => {
                self.links.get(&cell).inspect(|link| self.filler.set_offered(link, spans));
            }
            Effect::Close(cell, reason) => {
                self.syncing.remove(&cell);
                self.links.remove(&cell).inspect(|link| link.close(reason));
            }
            Effect::Propose(ticket, change) => self.propose(ticket, change),
            Effect::Outcome(ticket, outcome) => drop(self.callers.remove(&ticket).map(|caller| caller.send(outcome))),
            Effect::Publish(view) => self.publish(view),
        }
    }

    fn dial(&mut self, cells: BTreeSet<CellId>) {
        self.wants.retain(|cell, _| cells.contains(cell));
        for cell in cells {
            self.wants.entry(cell).or_insert_with_key(|cell| self.network.want(cell));
        }
    }

    fn propose(&self, ticket: Ticket, change: Change) {
        let consensus = self.consensus.clone().expect("only a core cell hands changes to consensus");
        let inputs = self.inputs.clone();
        tokio::spawn(async move {
            let verdict = consensus.propose(change).await.map_err(|error| match error {
                ProposeError::Refused(refusal) => ProposalError::Refused(refusal),
                ProposeError::NoMajority => ProposalError::NoMajority,
            });
            inputs.send(Input::Verdict(ticket, verdict));
        });
    }

    fn publish(&mut self, view: Arc<View>) {
        self.clock.correct(view.clock_origin_ms);
        if view.map.is_some()
            && self.view.borrow().map.is_none()
            && let Err(error) = self.folder.end_first_start()
        {
            tracing::warn!(%error, "delete this file, or the loss of every voter's disk will look like a first start");
        }
        let earlier = self.view.send_replace(view.clone());
        if let Some((old, new)) = earlier.map.as_ref().zip(view.map.as_ref()).filter(|_| self.consensus.is_some())
            && old.voters() != new.voters()
        {
            tracing::info!(voters = %new.voters().iter().join(", "), "the map has other voters");
        }
        if view.clock_origin_ms.is_some() && earlier.clock_origin_ms.is_none() {
            tracing::warn!("this machine's clock is far off; the cell goes by the core cells' time instead");
        }
        if view.is_retired && !earlier.is_retired {
            tracing::warn!("this cell is retired: its writes reach no other cell unless MESH ADMIT lets it back in");
        }
        if view.served != earlier.served || view.attached != earlier.attached {
            let (served, loading) = (view.served.len(), view.loading.len());
            tracing::info!(served, loading, attached = view.attached, "the spans that this cell serves changed");
        }
        if let Some(map) = view.map.as_ref().filter(|map| earlier.map.as_ref().is_none_or(|old| !Arc::ptr_eq(old, map)))
        {
            self.adopt(map);
        }
        match (earlier.is_at_quota, view.is_at_quota) {
            (false, true) => {
                tracing::warn!("the daily quota is reached, so ranges below MINPRIORITY are as in the dark")
            }
            (true, false) => tracing::info!("the daily quota no longer holds anything back"),
            _ => {}
        }
        if view.settings != earlier.settings {
            self.settings_follower.get().inspect(|follow| follow());
            self.network.limit_rate(view.settings.limits(&view.cell).bytes_per_second);
            self.set_admission();
        }
    }

    fn adopt(&self, map: &Arc<Map>) {
        tracing::debug!(version = map.version(), "heard a map");
        self.known.send_replace(Some(map.clone()));
        self.storage.replica().keep_history(map.cells().count() > 1);
        self.syncer.adopt(map);
        self.network.set_held(&map.held_by(&self.network.identity().name));
        for cell in map.cells() {
            cell.spec.peer.as_ref().inspect(|address| self.network.set_address(cell.name(), address));
        }
        self.set_admission();
    }

    fn set_admission(&self) {
        let Some(map) = self.mesh.map().cloned() else { return };
        let (hearing, settings) = (self.mesh.hearing().clone(), self.mesh.view().settings.clone());
        self.network.set_admission(move |peer| match map.cell(&peer.name) {
            _ if peer.issued < settings.oldest_key(&peer.name) => {
                Err(format!("this certificate of {} is revoked; cellmesh renew makes a new one", peer.name))
            }
            Some(cell) if cell.is_retired() && !hearing.contains(&peer.name) => Err(refusal_as_retired(&peer.name)),
            Some(cell) if cell.spec.tier != peer.tier => Err(format!("{} is a {} cell", peer.name, cell.spec.tier)),
            _ => Ok(()),
        });
    }
}
