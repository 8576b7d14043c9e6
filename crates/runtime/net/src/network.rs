//! The cell's whole view of its peers: who is wanted, who is linked, who may come in, and who handles each lane.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::{Duration, Instant};

use cellmesh_crdt::{CellId, Spans, Tier, protocol};
use cellmesh_settings::{Address, Credentials, Identity};
use parking_lot::{Mutex, RwLock};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::timeout;

use crate::beat::Beat;
use crate::budget::{Budget, SLOW_HANDSHAKE_TIME_MAX};
use crate::buffers::Buffers;
use crate::connector::{Connector, Incoming};
use crate::detour::{CARRIED_PER_PEER_MAX, Route, carry};
use crate::finish::Finish;
use crate::handshake::{Hello, Secured, Stamp};
use crate::lane::Carrier;
use crate::meter::Meter;
use crate::phrasebook::Phrasebook;
use crate::pulse::Pulse;
use crate::socket::{Socket, Traffic};
use crate::tls::Tls;
use crate::{Handler, Lane, Link, LinkId, Lobby, Names, NetError};

const HANDSHAKES_MAX: usize = 1024;
const INCOMING_PER_PEER_MAX: usize = 4;
/// Accepting fails when file descriptors run out; trying again at once would spin.
pub const PAUSE_AFTER_ACCEPT_ERROR: Duration = Duration::from_millis(100);
/// A cell that had no link for this long was cut off, and its first link shows that its line is back.
const CUT_OFF_AFTER: Duration = Duration::from_secs(2);

/// A listener that may have to wait for its address.
pub type PendingListener = Pin<Box<dyn Future<Output = TcpListener> + Send>>;

type Admission = Box<dyn Fn(&Identity) -> Result<(), String> + Send + Sync>;

/// A cheap handle to the cell's links, usable from any thread.
#[derive(Clone)]
pub struct Network(Arc<Shared>);

/// Keeps the link to one cell dialed, and dialed again, until it is dropped.
#[must_use = "the link is wanted only while this is held"]
pub struct Want(watch::Sender<usize>);

impl Drop for Want {
    fn drop(&mut self) {
        self.0.send_if_modified(|wants| {
            *wants -= 1;
            *wants == 0
        });
    }
}

/// What is known of one cell that was linked or wanted since this one started.
#[derive(Clone, Debug)]
pub struct PeerStatus {
    /// The other cell.
    pub name: CellId,
    /// The link, while there is one.
    pub link: Option<Link>,
    /// Whether this cell is dialing it or keeping the link up.
    pub wanted: bool,
    /// When the link last came up or went down.
    pub since: Instant,
    /// Why there is no link, unless the reason is that none is needed.
    pub failure: Option<String>,
}

struct PeerEntry {
    wants: watch::Sender<usize>,
    incoming: mpsc::Sender<Incoming>,
    joining: mpsc::Sender<Incoming>,
    /// Which of the addresses of its name the next dial tries first.
    address_turn: usize,
    /// Room for the connections that this cell carries for it.
    carried: Arc<Semaphore>,
    link: watch::Sender<Option<Link>>,
    since: Instant,
    failure: Option<String>,
}

#[derive(Clone, Default)]
pub(crate) struct Handlers(Vec<(Vec<Lane>, Arc<dyn Handler>)>);

impl Handlers {
    pub(crate) fn all(&self) -> impl Iterator<Item = &dyn Handler> {
        self.0.iter().map(|(_, handler)| handler.as_ref())
    }

    pub(crate) fn of(&self, lane: Lane) -> Option<&dyn Handler> {
        self.0.iter().find(|(lanes, _)| lanes.contains(&lane)).map(|(_, handler)| handler.as_ref())
    }
}

pub(crate) struct Shared {
    pub(crate) name: CellId,
    pub(crate) tier: Tier,
    pub(crate) traffic: Arc<Traffic>,
    pub(crate) meter: Arc<Meter>,
    pub(crate) beat: Arc<Beat>,
    pub(crate) pulse: Arc<Pulse>,
    pub(crate) buffers: Arc<Buffers>,
    pub(crate) budget: Arc<Budget>,
    pub(crate) names: Arc<Names>,
    runtime: Handle,
    process: u64,
    sequence: AtomicU64,
    pub(crate) finish: Arc<Finish>,
    /// That of a field cell's next links to the core.
    pub(crate) book: RwLock<Option<Arc<Phrasebook>>>,
    is_core_mixed: AtomicBool,
    tls: RwLock<Tls>,
    via: BTreeMap<CellId, Address>,
    addresses: RwLock<BTreeMap<CellId, String>>,
    /// Those of the settings, which may be newer or older than the others.
    listed_addresses: RwLock<BTreeMap<CellId, String>>,
    carriers: Mutex<BTreeMap<CellId, Vec<Route>>>,
    admission: RwLock<Admission>,
    doubted: RwLock<BTreeSet<CellId>>,
    handlers: RwLock<Handlers>,
    peers: RwLock<BTreeMap<CellId, PeerEntry>>,
    started: watch::Sender<bool>,
    /// When the cell last came back from being cut off, or learned of another way to some cell.
    pub(crate) returned_at: watch::Sender<Option<tokio::time::Instant>>,
    last_link_down_at: Mutex<Option<Instant>>,
    pub(crate) refused_dials: Mutex<crate::refused::RefusedDials>,
    pub(crate) stalls: Mutex<crate::narrow::Stalls>,
}

impl Network {
    /// Makes a network on the current tokio runtime. It opens no link until [`Network::start`], so every handler can be
    /// added first. The cells in `via` are always dialed at the address given there.
    pub fn new(credentials: &Credentials, via: BTreeMap<CellId, Address>) -> Result<Self, NetError> {
        let tls = Tls::new(credentials)?;
        Ok(Self(Arc::new(Shared {
            name: tls.identity.name.clone(),
            tier: tls.identity.tier,
            traffic: Arc::default(),
            meter: Arc::default(),
            beat: Beat::new(Instant::now()),
            pulse: Pulse::new(Instant::now()),
            buffers: Arc::default(),
            budget: Budget::new(tls.identity.tier),
            names: Arc::new(Names::of_system()),
            runtime: Handle::current(),
            process: rand::random(),
            sequence: AtomicU64::new(1),
            finish: Arc::default(),
            book: RwLock::default(),
            is_core_mixed: AtomicBool::new(false),
            tls: RwLock::new(tls),
            via,
            addresses: RwLock::default(),
            listed_addresses: RwLock::default(),
            carriers: Mutex::default(),
            admission: RwLock::new(Box::new(|_| Ok(()))),
            doubted: RwLock::default(),
            handlers: RwLock::default(),
            peers: RwLock::default(),
            started: watch::Sender::new(false),
            returned_at: watch::Sender::new(None),
            last_link_down_at: Mutex::default(),
            stalls: Mutex::default(),
            refused_dials: Mutex::default(),
        })))
    }

    /// Gives `handler` the messages of these lanes, and the events of all links. A lane has one handler at most.
    pub fn add_handler(&self, lanes: &[Lane], handler: Arc<dyn Handler>) {
        let mut handlers = self.0.handlers.write();
        assert!(!*self.0.started.borrow(), "a handler that is added after the start would miss links");
        assert!(lanes.iter().all(|&lane| handlers.of(lane).is_none()), "one of {lanes:?} has a handler already");
        handlers.0.push((lanes.to_vec(), handler));
    }

    /// Bounds what received messages take in all, until their handlers drop them. A link that would add more ends.
    pub fn set_buffer_bytes(&self, bytes: usize) {
        self.0.buffers.bytes_max.store(bytes, Ordering::Relaxed);
    }

    /// That bound.
    pub fn buffer_bytes(&self) -> usize {
        self.0.buffers.bytes_max.load(Ordering::Relaxed)
    }

    /// The beat that its links keep while many are busy.
    pub fn beat(&self) -> Arc<Beat> {
        self.0.beat.clone()
    }

    /// Starts to dial the wanted cells, and to accept links once there is a listener.
    pub fn start(&self, listener: Option<PendingListener>) {
        self.0.runtime.spawn(Pulse::run(Arc::downgrade(&self.0.pulse)));
        self.0.started.send_replace(true);
        if let Some(listener) = listener {
            self.0.runtime.spawn(self.0.clone().accept_all(listener));
        }
    }

    /// This cell's name and tier, as its certificate has them.
    pub fn identity(&self) -> Identity {
        self.0.tls().identity
    }

    /// Uses a renewed key and certificate for new connections.
    pub fn set_credentials(&self, credentials: &Credentials) -> Result<(), NetError> {
        let tls = Tls::new(credentials)?;
        if (&tls.identity.name, tls.identity.tier) != (&self.0.name, self.0.tier) {
            return Err(NetError::Credentials(format!("the certificate is for {}", tls.identity.name)));
        }
        *self.0.tls.write() = tls;
        Ok(())
    }

    /// Says where a cell is dialed from now on, as `host:port`.
    pub fn set_address(&self, cell: &CellId, address: impl ToString) {
        self.0.addresses.write().insert(cell.clone(), address.to_string());
    }

    /// Says what this cell holds. A field cell's next links to the core name its tags once, however many messages list them.
    pub fn set_held(&self, held: &Spans) {
        if self.0.tier == Tier::Field {
            *self.0.book.write() = Phrasebook::of(held).map(Arc::new);
        }
    }

    /// Says where the settings have a cell. It is dialed there too, since only a link can tell which address is newer.
    pub fn list_address(&self, cell: &CellId, address: impl ToString) {
        self.0.listed_addresses.write().insert(cell.clone(), address.to_string());
    }

    /// Says which cells are from now on also dialed through others, and by which routes. Such a link lasts until it breaks or the
    /// direct way works.
    pub fn set_carriers(&self, carriers: BTreeMap<CellId, Vec<Vec<CellId>>>) {
        let earlier = std::mem::replace(&mut *self.0.carriers.lock(), carriers.clone());
        if carriers.keys().any(|cell| !earlier.contains_key(cell)) {
            self.redial();
        }
    }

    /// Says which cells a field cell dials first while its line has no room for all.
    pub fn set_dial_order(&self, cells: Vec<CellId>) {
        self.0.budget.set_order(cells);
    }

    /// What it knows of host names.
    pub fn names(&self) -> &Arc<Names> {
        &self.0.names
    }

    /// For how long the links have been kept from reading, as by a thread that is stuck.
    pub fn unread_time(&self) -> Duration {
        self.0.pulse.unread_time(Instant::now())
    }

    /// Has every dial that pauses after a failure try again at once.
    pub fn redial(&self) {
        self.0.returned_at.send_replace(Some(tokio::time::Instant::now()));
    }

    /// Sets the rule for which of the cluster's certificates get a link, and closes the links that it shuts out. The
    /// rule's error is the reason that the other cell is told. At first all are let in.
    pub fn set_admission(&self, rule: impl Fn(&Identity) -> Result<(), String> + Send + Sync + 'static) {
        *self.0.admission.write() = Box::new(rule);
        self.links().iter().for_each(|link| self.0.enforce_admission(link));
    }

    /// Links from now on only to cells that speak this protocol, as far as this release does itself.
    pub fn require_protocol(&self, protocol: u8) {
        let protocol = protocol.min(protocol::latest());
        if self.0.finish.oldest.fetch_max(protocol, Ordering::SeqCst) < protocol {
            self.links().iter().for_each(|link| self.0.enforce_admission(link));
        }
    }

    /// Holds back the data of each peer that has finished an upgrade beyond this protocol. Until the first call none is held.
    pub fn take_forms_up_to(&self, protocol: u8) {
        if self.0.finish.taken.swap(protocol, Ordering::SeqCst) < protocol {
            for link in self.links() {
                link.wake(Carrier::First);
                link.wake(Carrier::Second);
            }
        }
    }

    /// The latest protocol that some peer says it has finished.
    pub fn protocol_of_peers(&self) -> u8 {
        self.0.finish.heard.load(Ordering::SeqCst).min(protocol::latest())
    }

    /// Says whether some core cell runs an earlier release. A field cell that has finished an upgrade which this cell has not is
    /// then refused, since taking the finish from it would split the core.
    pub fn set_core_mixed(&self, is_mixed: bool) {
        self.0.is_core_mixed.store(is_mixed, Ordering::Relaxed);
    }

    /// Has only the handler of the control lane hear of these cells' links. Those of cells that join or leave the set are closed.
    pub fn set_doubted(&self, cells: BTreeSet<CellId>) {
        let changed = &std::mem::replace(&mut *self.0.doubted.write(), cells.clone()) ^ &cells;
        let links = self.links().into_iter().filter(|link| changed.contains(link.peer()));
        links.for_each(|link| link.close("the trust in its cell has changed"));
    }

    /// Asks for a link to `cell`. One that neither side wants, and that carries nothing, closes after a while.
    pub fn want(&self, cell: &CellId) -> Want {
        let wants = self.0.with_peer(cell, |entry| entry.wants.clone());
        wants.send_if_modified(|wants| {
            *wants += 1;
            *wants == 1
        });
        Want(wants)
    }

    /// The link to `cell`, if it is up. It may be seen here a moment before the handlers hear `link_up`.
    pub fn link(&self, cell: &CellId) -> Option<Link> {
        self.0.link(cell)
    }

    /// Wants the link to `cell` until it is up, however long that takes. Hold a [`Want`] to keep it.
    pub async fn connect(&self, cell: &CellId) -> Link {
        let _want = self.want(cell);
        let mut current = self.0.with_peer(cell, |entry| entry.link.subscribe());
        let open = current.wait_for(|link| link.as_ref().is_some_and(Link::is_open)).await;
        open.ok().and_then(|link| link.clone()).expect("a peer's entry lives as long as the network")
    }

    /// All the links that are up.
    pub fn links(&self) -> Vec<Link> {
        self.0.peers.read().values().filter_map(|entry| entry.link.borrow().clone()).collect()
    }

    /// Every cell that was linked or wanted since the start, by name.
    pub fn peers(&self) -> Vec<PeerStatus> {
        let status = |(name, entry): (&CellId, &PeerEntry)| PeerStatus {
            name: name.clone(),
            link: entry.link.borrow().clone(),
            wanted: *entry.wants.borrow() > 0,
            since: entry.since,
            failure: entry.failure.clone(),
        };
        self.0.peers.read().iter().map(status).collect()
    }

    /// Limits what a field cell's links to the core carry each way, all together. Only requests and later lanes wait for that.
    pub fn limit_rate(&self, bytes_per_second: Option<u64>) {
        self.0.meter.set_rate(bytes_per_second, Instant::now());
    }

    /// TCP payload that those links have carried since the start, both ways.
    pub fn metered_bytes(&self) -> u64 {
        self.0.meter.bytes()
    }

    /// Ends once that is at least this much. Only one task may wait for it.
    pub async fn metered_bytes_reach(&self, bytes: u64) {
        self.0.meter.reach(bytes).await;
    }

    /// TCP payload sent on all links since the start, TLS included.
    pub fn bytes_sent(&self) -> u64 {
        self.0.traffic.sent_bytes.load(Ordering::Relaxed)
    }

    /// TCP payload received on all links since the start, TLS included.
    pub fn bytes_received(&self) -> u64 {
        self.0.traffic.received_bytes.load(Ordering::Relaxed)
    }
}

impl Shared {
    pub(crate) fn tls(&self) -> Tls {
        self.tls.read().clone()
    }

    pub(crate) fn link(&self, cell: &CellId) -> Option<Link> {
        self.peers.read().get(cell)?.link.borrow().clone()
    }

    /// Whether nothing says that a dial to the cell will fail, or is only a spare.
    pub(crate) fn is_newly_dialed(&self, cell: &CellId) -> bool {
        self.peers.read().get(cell).is_none_or(|entry| entry.failure.is_none() && entry.link.borrow().is_none())
    }

    fn count_links(&self) {
        self.budget.set_link_count(self.peers.read().values().filter(|entry| entry.link.borrow().is_some()).count());
    }

    /// The next to try for a cell that has no link.
    pub(crate) fn take_route(&self, cell: &CellId) -> Route {
        let has_link = self.link(cell).is_some();
        let mut all = self.carriers.lock();
        let Some(routes) = all.get_mut(cell).filter(|routes| !has_link && !routes.is_empty()) else {
            return Route::new();
        };
        routes.rotate_left(1);
        routes.last().cloned().unwrap_or_default()
    }

    pub(crate) fn permit_to_carry(self: &Arc<Self>, cell: &CellId) -> Option<OwnedSemaphorePermit> {
        self.with_peer(cell, |entry| entry.carried.clone()).try_acquire_owned().ok()
    }

    pub(crate) fn addresses_of(&self, cell: &CellId) -> BTreeSet<String> {
        match self.via.get(cell) {
            Some(address) => [address.to_string()].into(),
            None => {
                [&self.addresses, &self.listed_addresses].iter().flat_map(|it| it.read().get(cell).cloned()).collect()
            }
        }
    }

    /// Each dial starts at the next of a name's addresses, until one works.
    pub(crate) fn take_address_turn(self: &Arc<Self>, cell: &CellId) -> usize {
        self.with_peer(cell, |entry| {
            entry.address_turn += 1;
            entry.address_turn - 1
        })
    }

    pub(crate) fn keep_address_turn(self: &Arc<Self>, cell: &CellId, turn: usize) {
        self.with_peer(cell, |entry| entry.address_turn = turn);
    }

    pub(crate) fn admit(&self, peer: &Identity) -> Result<(), String> {
        if peer.name == self.name {
            return Err(format!("both ends of the link are {}", self.name));
        }
        self.admission.read()(peer)
    }

    pub(crate) fn oldest_protocol(&self) -> u8 {
        self.finish.oldest.load(Ordering::SeqCst)
    }

    fn enforce_admission(&self, link: &Link) {
        if let Err(reason) = self.admit(link.identity()) {
            link.close(reason);
        } else if link.protocol() < self.oldest_protocol() {
            link.close("the upgrade is finished, and the link has an earlier protocol");
        }
    }

    pub(crate) fn next_stamp(&self) -> Stamp {
        Stamp { process: self.process, sequence: self.sequence.fetch_add(1, Ordering::Relaxed) }
    }

    pub(crate) fn next_link_id(&self) -> LinkId {
        LinkId(self.next_stamp().sequence)
    }

    /// Starts the peer's task when its name first comes up.
    fn with_peer<R>(self: &Arc<Self>, cell: &CellId, action: impl FnOnce(&mut PeerEntry) -> R) -> R {
        let mut peers = self.peers.write();
        action(peers.entry(cell.clone()).or_insert_with(|| {
            let (wants, wants_receiver) = watch::channel(0);
            let (incoming, incoming_receiver) = mpsc::channel(INCOMING_PER_PEER_MAX);
            let (joining, joining_receiver) = mpsc::channel(INCOMING_PER_PEER_MAX);
            let peer =
                Connector::new(self.clone(), cell.clone(), wants_receiver, [incoming_receiver, joining_receiver]);
            let mut started = self.started.subscribe();
            self.runtime.spawn(async move {
                if started.wait_for(|&started| started).await.is_ok() {
                    peer.run().await;
                }
            });
            let link = watch::Sender::new(None);
            let carried = Arc::new(Semaphore::new(CARRIED_PER_PEER_MAX));
            PeerEntry { wants, incoming, joining, address_turn: 0, carried, link, since: Instant::now(), failure: None }
        }))
    }

    /// Publishes a link, and returns the handlers that were told.
    pub(crate) fn link_up(self: &Arc<Self>, link: &Link) -> Arc<Handlers> {
        tracing::info!(peer = %link.peer(), round_trip = ?link.round_trip(), "link up");
        let has_no_link = self.peers.read().values().all(|entry| entry.link.borrow().is_none());
        if has_no_link && self.last_link_down_at.lock().is_none_or(|at| at.elapsed() >= CUT_OFF_AFTER) {
            self.returned_at.send_replace(Some(tokio::time::Instant::now()));
        }
        self.with_peer(link.peer(), |entry| {
            entry.link.send_replace(Some(link.clone()));
            (entry.since, entry.failure) = (Instant::now(), None);
        });
        self.count_links();
        // The rule may have changed since the handshake, when this link was not yet there to be closed.
        self.enforce_admission(link);
        let mut handlers = self.handlers.read().clone();
        if self.doubted.read().contains(link.peer()) {
            handlers.0.iter_mut().for_each(|(lanes, _)| lanes.retain(|lane| *lane == Lane::Control));
            handlers.0.retain(|(lanes, _)| !lanes.is_empty());
        }
        let handlers = Arc::new(handlers);
        handlers.all().for_each(|handler| handler.link_up(link));
        handlers
    }

    pub(crate) fn link_down(self: &Arc<Self>, link: &Link, handlers: &Handlers, cause: &NetError) {
        tracing::info!(peer = %link.peer(), %cause, "link down");
        link.close(cause);
        *self.last_link_down_at.lock() = Some(Instant::now());
        self.with_peer(link.peer(), |entry| {
            entry.link.send_replace(None);
            (entry.since, entry.failure) =
                (Instant::now(), (!matches!(cause, NetError::Unused)).then(|| cause.to_string()));
        });
        self.count_links();
        handlers.all().for_each(|handler| handler.link_down(link));
    }

    pub(crate) fn note_answer(&self, peer: &Identity) {
        let handlers = self.handlers.read().clone();
        handlers.all().filter(|_| peer.tier == Tier::Core).for_each(Handler::core_cell_answered);
    }

    /// Reports a failed dial, and logs it unless the last one failed in the same way: a cell may be dark for days.
    pub(crate) fn note_failure(self: &Arc<Self>, cell: &CellId, error: &NetError) {
        // It was only a spare.
        if self.with_peer(cell, |entry| entry.link.borrow().is_some()) {
            return;
        }
        let handlers = self.handlers.read().clone();
        handlers.all().for_each(|handler| handler.dial_failed(cell));
        let mut error = error.to_string();
        for trouble in self.addresses_of(cell).iter().filter_map(|address| self.names.trouble(address)) {
            if !error.contains(&trouble) {
                error = format!("{error}; {trouble}");
            }
        }
        let failure = Some(error.clone());
        if self.with_peer(cell, |entry| std::mem::replace(&mut entry.failure, failure.clone())) != failure {
            tracing::info!(peer = %cell, %error, "cannot link yet, and will keep trying");
        }
    }

    /// A cell that is no longer dialed may be back at any time without this one hearing of it.
    pub(crate) fn forget_failure(self: &Arc<Self>, cell: &CellId) {
        self.with_peer(cell, |entry| entry.failure = None);
    }

    async fn accept_all(self: Arc<Self>, listener: PendingListener) {
        let listener = listener.await;
        let mut handshakes = Lobby::new(HANDSHAKES_MAX);
        loop {
            let (stream, from) = match listener.accept().await {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a link");
                    tokio::time::sleep(PAUSE_AFTER_ACCEPT_ERROR).await;
                    continue;
                }
            };
            let network = self.clone();
            handshakes.admit(from.ip(), async move {
                if let Err(error) =
                    timeout(SLOW_HANDSHAKE_TIME_MAX, network.accept(stream)).await.unwrap_or(Err(NetError::Silent))
                {
                    // Dialers abandon spare attempts, so most of these are routine.
                    tracing::debug!(%from, %error, "a connection did not become a link");
                }
            });
        }
    }

    async fn accept(self: Arc<Self>, stream: TcpStream) -> Result<(), NetError> {
        let started = Instant::now();
        let (stream, peer) = self.tls().accept(Socket::new(stream, self.traffic.clone())?).await?;
        let mut secured = Secured::new(stream, peer, started.elapsed(), self.oldest_protocol());
        let envelope = secured.read_envelope().await?;
        if envelope.is_before(secured.protocol) && self.admit(&secured.peer).is_ok() {
            self.handlers.read().all().for_each(|handler| handler.outdated(&secured.peer.name));
        }
        let admitted = secured.open(&envelope).and_then(|hello: Hello| {
            self.admit(&secured.peer).map_err(NetError::Refused)?;
            let is_ahead = secured.peer.tier == Tier::Field && envelope.is_after(self.oldest_protocol());
            if is_ahead && self.tier == Tier::Core && self.is_core_mixed.load(Ordering::Relaxed) {
                let peer = &secured.peer.name;
                return Err(NetError::Refused(format!(
                    "{peer} has finished an upgrade, and waits until each core cell is upgraded"
                )));
            }
            Ok(hello)
        });
        match admitted {
            Ok(Hello { onward: Some(cell), .. }) => carry(self, secured, cell).await,
            Ok(hello) => {
                let inbox = self.with_peer(&secured.peer.name, |entry| {
                    if hello.joins.is_some() { entry.joining.clone() } else { entry.incoming.clone() }
                });
                inbox.send(Incoming { secured, hello }).await.map_err(|_| NetError::Closed("the cell stops".into()))
            }
            Err(NetError::Refused(reason)) => {
                tracing::warn!(peer = %secured.peer.name, reason, "refused a link");
                secured.refuse(reason).await
            }
            Err(error) => Err(error),
        }
    }
}
