//! Drives forwarding: the workers send this cell's requests, serve the streams of each link, and move the bytes of busy ones.

mod duties;
mod lag;
mod pace;
mod parting;
mod stream;

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Now, Tier};
use cellmesh_mesh::{Fleet, View};
use cellmesh_net::{Beat, Contact, Handler, Lane, Link, Loan, Network};
use cellmesh_session::{Direction, LinkFacts, Lull, OwnHome, Service, Uptake, greeting, limit_requests};
use duties::{Dispatch, Pump};
use parking_lot::RwLock;
pub(crate) use parting::part;
use stream::{OwnStream, Streams};
use tokio::runtime::Handle;
use tokio::sync::{Notify, watch};
use tokio::time::{sleep, sleep_until};

use crate::workers::Workers;
use crate::{Clock, MeshHandle, Storage};

/// Nothing waits for this upkeep, and an idle cell should seldom wake.
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);
const ROUND_TRIP_INTERVAL: Duration = Duration::from_secs(5);

struct Forwarding {
    service: Arc<Service>,
    workers: Arc<Workers>,
    beat: Arc<Beat>,
    clock: Clock,
    tier: Tier,
    /// What one request of a field cell may take of the links' buffers. The rest is for all other messages.
    request_bytes_max: usize,
    links: RwLock<BTreeMap<u64, Streams>>,
}

/// Starts forwarding in both directions. The network must not have started yet.
pub(crate) fn start(
    service: &Arc<Service>,
    network: &Network,
    link_runtime: &Handle,
    workers: Arc<Workers>,
    (mesh, storage): (&MeshHandle, &Storage),
    clock: Clock,
) {
    for home in OwnHome::pair(service) {
        workers.adopt(Box::new(OwnStream::new(home))).expect("a cell that starts can start one thread");
    }
    let forwarding = Arc::new(Forwarding {
        service: service.clone(),
        workers,
        beat: network.beat(),
        clock,
        tier: network.identity().tier,
        request_bytes_max: network.buffer_bytes() / 8 * 7,
        links: RwLock::default(),
    });
    network.add_handler(&[Lane::Forward], forwarding.clone());
    let dispatch = Box::new(Dispatch::new(forwarding.clone(), network.clone(), mesh.clone()));
    forwarding.workers.adopt(dispatch).expect("a cell that starts can start one thread");
    if network.identity().tier == Tier::Core {
        let mesh = mesh.clone();
        tokio::spawn(follow_round_trips(service.clone(), network.clone()));
        link_runtime.spawn(lag::watch(service.clone(), storage.clone(), clock, move |is_slow| mesh.note_slow(is_slow)));
    }
    tokio::spawn(maintain(service.clone(), clock));
    tokio::spawn(count_keys(service.clone(), clock));

    tokio::spawn(follow_fleet(service.clone(), mesh.watch_fleet(), clock));

    let (service, mesh, mut view) = (service.clone(), mesh.clone(), mesh.view());
    let follow = move |view: Arc<View>| {
        service.handle_view(view.clone(), clock.now());
        mesh.note_view_in_use(&view);
    };
    follow(view.borrow_and_update().clone());
    tokio::spawn(async move {
        while view.changed().await.is_ok() {
            let latest = view.borrow_and_update().clone();
            follow(latest);
        }
    });
}

async fn follow_fleet(service: Arc<Service>, mut fleet: watch::Receiver<Arc<Fleet>>, clock: Clock) {
    fleet.mark_changed();
    while fleet.changed().await.is_ok() {
        let latest = fleet.borrow_and_update().clone();
        service.handle_fleet(&latest, clock.now());
    }
}

async fn follow_round_trips(service: Arc<Service>, network: Network) {
    loop {
        sleep(ROUND_TRIP_INTERVAL).await;
        let links = network.links().into_iter().filter(|link| link.peer_tier() == Tier::Core);
        links.for_each(|link| service.note_round_trip(link.peer(), link.round_trip()));
    }
}

async fn maintain(service: Arc<Service>, clock: Clock) {
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let service = service.clone();
        // The replica reports a failing disk itself.
        drop(tokio::task::spawn_blocking(move || service.maintain(clock.now())).await);
    }
}

/// Finishes the counts that `INFO` begins, with about a quarter of one processor.
async fn count_keys(service: Arc<Service>, clock: Clock) {
    let (begun, waker) = notifying_waker();
    loop {
        let (service, waker, started) = (service.clone(), waker.clone(), std::time::Instant::now());
        match tokio::task::spawn_blocking(move || service.count_keys(&waker, clock.now())).await {
            Ok(true) => sleep(started.elapsed() * 3).await,
            _ => begun.notified().await,
        }
    }
}

/// Wakes a task through a [`Notify`], which keeps a wake that comes while the task is busy.
pub(crate) fn notifying_waker() -> (Arc<Notify>, Waker) {
    struct Notifying(Arc<Notify>);
    impl std::task::Wake for Notifying {
        fn wake(self: Arc<Self>) {
            self.0.notify_one();
        }
    }
    let notify = Arc::new(Notify::new());
    (notify.clone(), Arc::new(Notifying(notify)).into())
}

/// Ends at that uptime, or never.
pub(crate) async fn alarm(clock: Clock, wake_at: Option<Duration>) {
    match wake_at {
        Some(uptime) if uptime <= clock.now().uptime => tokio::task::yield_now().await,
        Some(uptime) => sleep_until(clock.instant_at(uptime).into()).await,
        None => poll_fn(|_| Poll::Pending).await,
    }
}

impl Forwarding {
    /// Its uptime, if the cell keeps a beat.
    fn next_beat(&self, now: Now) -> Option<Duration> {
        let instant = self.clock.instant_at(now.uptime);
        self.beat.next(instant).map(|(at, _)| now.uptime + (at - instant))
    }

    fn uptake(&self, now: Now) -> Uptake {
        if self.next_beat(now).is_some() { Uptake::Later } else { Uptake::AtOnce }
    }

    fn take(&self, link: &Link, message: Bytes) -> anyhow::Result<()> {
        let answer = |message: &[u8]| {
            let now = self.clock.now();
            Ok(self.service.handle_answers(link.peer(), message, self.uptake(now), now)?)
        };
        let stream = match Direction::of(&message)? {
            Direction::Asks(stream) => stream,
            Direction::Answers => return answer(&message),
            Direction::ShortenedAnswers => {
                anyhow::ensure!(link.peer_tier() == Tier::Core, "only a core cell shortens its answers");
                let restored = self.links.read().get(&link.id().0).map(|it| it.kept_chunks.lock().restore(&message));
                return restored.map_or(Ok(()), |message| answer(&message?));
            }
        };
        let links = self.links.read();
        links.get(&link.id().0).map_or(Ok(()), |streams| {
            streams.take(stream, (message, self.clock.uptime()), &self.service, &self.workers)
        })
    }
}

impl Handler for Forwarding {
    fn link_up(&self, link: &Link) {
        let id = link.id().0;
        self.links.write().insert(id, Streams::new(link.clone(), self.tier, self.beat.clone()));
        let facts = LinkFacts { id, peer: link.peer().clone(), tier: link.peer_tier(), round_trip: link.round_trip() };
        self.service.handle_link_up(facts, self.clock.now());
        link.send(Lane::Forward, greeting(self.clock.now()));
        if link.peer_tier() == Tier::Field {
            link.send(Lane::Forward, limit_requests(self.request_bytes_max));
        }
    }

    fn message(&self, link: &Link, _: Lane, message: Bytes) {
        if let Err(error) = self.take(link, message) {
            link.close(error);
        }
    }

    fn borrow(&self, loan: Loan) {
        // Otherwise the link's task goes on with it.
        let (id, pump) = (loan.link_id(), Pump::new(loan, self.beat.clone()));
        let post = self.workers.adopt(Box::new(pump)).ok();
        self.links.read().get(&id.0).inspect(|streams| *streams.pumping.pump.lock() = post);
    }

    fn lane_ready(&self, link: &Link, _: Lane) {
        self.links.read().get(&link.id().0).inspect(|streams| streams.wake());
    }

    fn contact_changed(&self, link: &Link) {
        let lull = match link.contact() {
            Contact::Heard => Lull::None,
            Contact::Late => Lull::Short,
            Contact::Quiet | Contact::Stalled => Lull::Long,
        };
        let now = self.clock.now();
        self.service.handle_link_lull(link.peer(), lull, self.uptake(now), now);
    }

    fn stall_changed(&self, link: &Link) {
        if link.is_stalled() {
            tracing::info!(peer = %link.peer(), "link stalled, so writes that were forwarded over it may be uncertain");
        }
        self.service.note_round_trip(link.peer(), link.round_trip());
        self.service.handle_link_stall(link.peer(), link.is_stalled(), self.clock.now());
    }

    fn link_down(&self, link: &Link) {
        self.links.write().remove(&link.id().0).inspect(|streams| streams.wake());
        self.service.note_round_trip(link.peer(), link.round_trip());
        let handle = if link.is_replaced() { Service::handle_link_replaced } else { Service::handle_link_down };
        handle(&self.service, link.peer(), self.clock.now());
        link.has_timed_out().then(|| self.service.note_timeout(link.peer()));
    }

    fn core_cell_answered(&self) {
        self.service.note_answered_dial(self.clock.now());
    }
}
