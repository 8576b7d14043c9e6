//! Drives the data protocol: two tasks for each link, which hand all but light work to blocking threads.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellmesh_crdt::{CellId, Knowledge, Span, Spans, Tier, Vector};
use cellmesh_map::Map;
use cellmesh_mesh::TransactionNotes;
use cellmesh_net::{Handler, Lane, Network};
use cellmesh_sync::{Budget, Config, Error, Half, LinkSync, MIND_EVERY, Path, Status, Step};
use parking_lot::{Mutex, RwLock};
use tokio::runtime::Handle;
use tokio::sync::{Notify, Semaphore, SemaphorePermit, watch};

use crate::background::NiceThreads;
use crate::link_policy::LinkPolicy;
use crate::storage::link_bytes;
use crate::{Clock, Options, Storage, spool};

/// Moves data between this cell and its peers.
#[derive(Clone)]
pub struct Syncer(Arc<Shared>);

struct Shared {
    storage: Storage,
    clock: Clock,
    runtime: Handle,
    cell: CellId,
    tier: Tier,
    budget: Arc<Budget>,
    background: Arc<NiceThreads>,
    /// Halves with a backlog queue for these in turn, so that a storm leaves cores for clients and for calm links.
    /// Receiving has its own, since a receiver often holds its turn while it waits for the disk.
    receiving_turns: Semaphore,
    /// By the peer's tier. A link to another home carries what many field cells bring, and others wait for it there.
    sending_turns: [Semaphore; 2],
    state: RwLock<State>,
    changed: watch::Sender<()>,
    /// Tells reading ahead that a link, or what it syncs, has changed.
    pending_changed: Arc<Notify>,
    /// Tells the mesh that writes cross a link better or worse than before.
    flow_changed: Notify,
    ahead: std::sync::OnceLock<Arc<cellmesh_ahead::ReadAhead>>,
}

#[derive(Default)]
struct State {
    policy: LinkPolicy,
    /// What core cells confirmed over links that have ended.
    once_confirmed: Knowledge,
    connections: BTreeMap<CellId, Arc<Connection>>,
}

#[derive(Clone, Copy)]
enum Effort {
    Light,
    Any,
}

/// The data protocol over one of the network's links.
pub(crate) struct Connection {
    pub socket: cellmesh_net::Link,
    pub link: LinkSync,
    transactions: Mutex<TransactionNotes>,
    send_due: Notify,
    receive_due: Notify,
}

impl Syncer {
    /// Starts syncing over the network's links, for the spans that it is later given.
    pub fn start(network: &Network, storage: Storage, clock: Clock, options: &Options) -> Self {
        let (tier, turns) = (network.identity().tier, (options.threads / 2).max(2));
        // A sending turn may have two jobs. A field cell has few links, however many cores its machine has.
        let background_threads = options.threads.clamp(2, if tier == Tier::Core { 3 * turns } else { 4 });
        let background = NiceThreads::new(background_threads);
        let shared = Arc::new(Shared {
            storage,
            clock,
            runtime: Handle::current(),
            cell: network.identity().name.clone(),
            tier,
            budget: Budget::with(link_bytes(options.memory_bytes as usize), background.clone(), spool::open(options)),
            background,
            receiving_turns: Semaphore::new(turns),
            sending_turns: [(); 2].map(|()| Semaphore::new(turns)),
            state: RwLock::default(),
            changed: watch::Sender::default(),
            pending_changed: Arc::default(),
            flow_changed: Notify::new(),
            ahead: Default::default(),
        });
        network.add_handler(&[Lane::SyncControl, Lane::SyncBulk], Arc::new(Self(shared.clone())));
        Self(shared)
    }

    /// Sets the spans to sync over a link, which starts with none. Data flows where both ends have set a span.
    pub fn set_spans(&self, socket: &cellmesh_net::Link, spans: Spans) {
        if let Some(connection) = self.0.connect(socket) {
            connection.link.set_spans(spans.clone());
            self.0.ahead.get().inspect(|ahead| ahead.note_spans(&spans));
            self.0.pending_changed.notify_one();
            connection.wake(Half::Send);
            connection.wake(Half::Receive);
        }
    }

    /// Sets the spans of which a link's peer is sent nothing.
    pub fn set_withheld(&self, socket: &cellmesh_net::Link, spans: Spans) {
        if let Some(connection) = self.0.connect(socket) {
            connection.link.set_withheld(spans);
            connection.wake(Half::Send);
        }
    }

    /// Sets the links' priorities, paces and limits as the map says.
    pub fn adopt(&self, map: &Map) {
        let (policy, mut state) = (LinkPolicy::of(map, &self.0.cell), self.0.state.write());
        if state.policy != policy {
            for connection in state.connections.values() {
                policy.apply(&connection.link, connection.socket.peer(), Some(&state.policy));
                connection.wake(Half::Send);
            }
            state.policy = policy;
        }
    }

    /// Sends all that is synced so far without waiting for windows to close, since somebody waits on it.
    pub fn hurry(&self) {
        self.0.state.read().connections.values().for_each(|connection| connection.hurry());
    }

    /// The same for the link to one peer.
    pub fn hurry_to(&self, peer: &CellId) {
        self.0.state.read().connections.get(peer).inspect(|connection| connection.hurry());
    }

    /// What a linked peer is known to have on its disk.
    pub fn confirmed(&self, peer: &CellId) -> Option<Knowledge> {
        self.0.state.read().connections.get(peer).map(|connection| connection.link.confirmed())
    }

    /// The linked peers that are known to have this on their disks, all over the span.
    pub fn peers_covering(&self, span: &Span, vector: &Vector) -> Vec<CellId> {
        let state = self.0.state.read();
        let covering = state.connections.iter().filter(|(_, connection)| connection.link.confirms(span, vector));
        covering.map(|(peer, _)| peer.clone()).collect()
    }

    /// All that any core cell has confirmed since this cell started.
    pub(crate) fn confirmed_by_core(&self) -> Knowledge {
        let mut confirmed = self.0.state.read().once_confirmed.clone();
        for connection in self.connections().iter().filter(|it| it.socket.peer_tier() == Tier::Core) {
            confirmed.join(&connection.link.confirmed());
        }
        confirmed
    }

    /// The state of each link that is up.
    pub fn status(&self) -> BTreeMap<CellId, Status> {
        let (state, replica) = (self.0.state.read(), self.0.storage.replica());
        state.connections.iter().map(|(peer, connection)| (peer.clone(), connection.link.status(replica))).collect()
    }

    /// The longest time that any link expects its backlog to take, either way.
    pub fn backlog_time(&self) -> Duration {
        let state = self.0.state.read();
        state.connections.values().map(|connection| connection.link.backlog_time()).max().unwrap_or_default()
    }

    pub(crate) fn connections(&self) -> Vec<Arc<Connection>> {
        self.0.state.read().connections.values().cloned().collect()
    }

    /// Has reading ahead hear of new spans before the cell can serve them.
    pub(crate) fn report_spans_to(&self, ahead: Arc<cellmesh_ahead::ReadAhead>) {
        self.0.ahead.get_or_init(|| ahead);
    }

    pub(crate) fn pending_changed(&self) -> Arc<Notify> {
        self.0.pending_changed.clone()
    }

    pub(crate) async fn flow_changed(&self) {
        self.0.flow_changed.notified().await;
    }

    /// Changes whenever a peer may have confirmed more, and when a link ends.
    pub fn changed(&self) -> watch::Receiver<()> {
        self.0.changed.subscribe()
    }
}

/// Large values wait in files with no name beside the data, so nothing is left of them however the cell ends.
impl Handler for Syncer {
    fn link_up(&self, socket: &cellmesh_net::Link) {
        self.0.connect(socket);
    }

    fn message(&self, socket: &cellmesh_net::Link, _: Lane, message: Bytes) {
        let Some(connection) = self.0.connection(socket) else { return };
        match connection.link.handle_message(&message) {
            Ok(half) => connection.wake(half),
            Err(error) => connection.fail(&error),
        }
        if let Some(transactions) = connection.link.take_new_transactions() {
            // A disk that refuses this merges no part of them either.
            _ = connection.transactions.lock().save(self.0.storage.replica(), socket.peer(), transactions);
        }
        self.0.changed.send_replace(());
    }

    fn lane_ready(&self, socket: &cellmesh_net::Link, _: Lane) {
        self.0.connection(socket).inspect(|connection| connection.wake(Half::Send));
    }

    fn link_down(&self, socket: &cellmesh_net::Link) {
        let mut state = self.0.state.write();
        if let Some(connection) = state.connections.remove(socket.peer()) {
            if socket.peer_tier() == Tier::Core {
                state.once_confirmed.join(&connection.link.confirmed());
            }
            connection.wake(Half::Send);
            connection.wake(Half::Receive);
        }
        self.0.pending_changed.notify_one();
        self.0.changed.send_replace(());
    }
}

impl Shared {
    /// The connection over an open link. The mesh may name a link before this handler hears of it.
    fn connect(self: &Arc<Self>, socket: &cellmesh_net::Link) -> Option<Arc<Connection>> {
        let (mut state, peer) = (self.state.write(), socket.peer());
        if !socket.is_open() {
            return None;
        }
        if let Some(connection) = state.connections.get(peer).filter(|known| known.socket.id() == socket.id()) {
            return Some(connection.clone());
        }
        let link =
            LinkSync::new(peer, Config::between(self.tier, socket.peer_tier(), state.policy.core_pace()), &self.budget);
        state.policy.apply(&link, peer, None);
        let (transactions, send_due, receive_due) = Default::default();
        let connection = Arc::new(Connection { socket: socket.clone(), link, transactions, send_due, receive_due });
        for half in [Half::Send, Half::Receive] {
            self.runtime.spawn(self.clone().run(connection.clone(), half));
        }
        state.connections.insert(peer.clone(), connection.clone());
        Some(connection)
    }

    fn connection(&self, socket: &cellmesh_net::Link) -> Option<Arc<Connection>> {
        self.state.read().connections.get(socket.peer()).cloned()
    }

    /// Polls one half whenever it has work, until the link ends.
    async fn run(self: Arc<Self>, connection: Arc<Connection>, half: Half) {
        let (mut published, mut step) = (self.storage.watch_published(), Step::default());
        while connection.socket.is_open() {
            let turn = if step.backlog { self.wait_for_turn(&connection, half).await } else { None };
            published.mark_unchanged();
            // Most polls of a calm link do less than it takes to wake another thread.
            let polled = match self.poll(&connection, half, Effort::Light).transpose() {
                Some(polled) => Ok(polled),
                None => {
                    let (shared, polled) = (self.clone(), connection.clone());
                    let poll = move || shared.poll(&polled, half, Effort::Any).map(Option::unwrap_or_default);
                    tokio::task::spawn_blocking(poll).await
                }
            };
            step = match polled {
                Ok(Ok(step)) => step,
                Ok(Err(error)) => return connection.fail(&error),
                Err(ended) => return connection.socket.close(ended),
            };
            drop(turn);
            let again = self.clock.instant_at(step.again.unwrap_or_default());
            if step.again.is_some() && again <= Instant::now() {
                tokio::task::consume_budget().await;
                continue;
            }
            tokio::select! {
                () = connection.due(half).notified() => (),
                () = tokio::time::sleep_until(again.into()), if step.again.is_some() => (),
                _ = published.changed(), if step.on_history => (),
                synced = self.storage.synced(step.on_synced.unwrap_or_default()), if step.on_synced.is_some() => {
                    synced.unwrap_or_else(|refusal| connection.fail(&refusal.into()));
                }
            }
        }
    }

    async fn wait_for_turn(&self, connection: &Arc<Connection>, half: Half) -> Option<SemaphorePermit<'_>> {
        if half == Half::Receive {
            return self.receiving_turns.acquire().await.ok();
        }
        let turns = &self.sending_turns[connection.socket.peer_tier() as usize];
        let (asked_at, mut turn) = (Instant::now(), pin!(turns.acquire()));
        loop {
            if let Ok(turn) = tokio::time::timeout(MIND_EVERY, &mut turn).await {
                self.background.note_waiting(asked_at.elapsed());
                return turn.ok();
            }
            let (storage, connection) = (self.storage.clone(), connection.clone());
            tokio::task::spawn_blocking(move || connection.link.mind_history(storage.replica())).await.ok()?;
        }
    }

    fn poll(&self, connection: &Connection, half: Half, effort: Effort) -> Result<Option<Step>, Error> {
        let Connection { socket, link, .. } = connection;
        let (replica, now) = (self.storage.replica(), self.clock.now());
        let step = match (half, effort) {
            // Frames still in hand from a link that has ended may be from a disk that was replaced.
            _ if !socket.is_open() => Some(Step::default()),
            (_, Effort::Light) => link.poll_lightly(half, replica, connection.path(Lane::SyncBulk), now)?,
            (Half::Send, _) => Some(link.poll_send(replica, connection.path(Lane::SyncBulk), now)?),
            (Half::Receive, _) => Some(link.poll_receive(replica, now).inspect(|_| self.changed.send_replace(()))?),
        };
        let Some(mut step) = step else { return Ok(None) };
        for (lane, message) in step.messages.drain(..) {
            socket
                .send(if lane == cellmesh_sync::SyncLane::Bulk { Lane::SyncBulk } else { Lane::SyncControl }, message);
        }
        step.pending_changed.then(|| self.pending_changed.notify_one());
        step.flow_changed.then(|| self.flow_changed.notify_one());
        Ok(Some(step))
    }
}

impl Connection {
    fn hurry(&self) {
        self.link.hurry();
        self.wake(Half::Send);
    }

    pub fn path(&self, lane: Lane) -> Path {
        Path {
            round_trip: self.socket.round_trip(),
            bytes_per_second: self.socket.rate_bytes_per_second(),
            queued_bytes: self.socket.queued_bytes(lane),
        }
    }

    fn due(&self, half: Half) -> &Notify {
        match half {
            Half::Send => &self.send_due,
            Half::Receive => &self.receive_due,
        }
    }

    pub fn wake(&self, half: Half) {
        self.due(half).notify_one();
    }

    pub fn fail(&self, error: &Error) {
        tracing::warn!(peer = %self.socket.peer(), "ending the link: {error}");
        self.socket.close(error);
    }
}
