//! Drives forwarding: one task sends this cell's requests, and one task per stream of a link serves the peer's.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::{Arc, OnceLock};
use std::task::{Poll, Waker};
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::CellId;
use cellmesh_mesh::View;
use cellmesh_net::{Handler, Lane, Link, Network, Want};
use cellmesh_session::{Direction, Home, LinkFacts, STREAMS, Service, WireError};
use parking_lot::RwLock;
use tokio::runtime::{Builder, Handle};
use tokio::sync::{Notify, OwnedSemaphorePermit, Semaphore, mpsc};
use tokio::time::{sleep, sleep_until};

use crate::{Clock, MeshHandle, Storage};

/// The requests of one link that may wait for their turn. A link that would add more is closed.
const QUEUED_BYTES_MAX: usize = 1 << 30;
const MAINTENANCE_INTERVAL: Duration = Duration::from_secs(60);

struct Forwarding {
    service: Arc<Service>,
    storage: Storage,
    clock: Clock,
    threads: usize,
    /// Requests may wait on the disk, so they run apart from the threads that keep links alive.
    request_runtime: OnceLock<Handle>,
    links: RwLock<BTreeMap<u64, Served>>,
}

/// A link, with the tasks that serve its streams. Each starts with its stream's first request.
struct Served {
    link: Link,
    room: Arc<Semaphore>,
    streams: [OnceLock<Stream>; STREAMS],
}

struct Stream {
    asks: mpsc::UnboundedSender<(Bytes, OwnedSemaphorePermit)>,
    /// Rung when the lane has room again, and when the link ends.
    link_changed: Arc<Notify>,
}

impl Served {
    fn wake_streams(&self) {
        self.streams.iter().filter_map(OnceLock::get).for_each(|stream| stream.link_changed.notify_one());
    }
}

/// Starts forwarding in both directions. The network must not have started yet.
pub(crate) fn start(
    service: &Arc<Service>,
    network: &Network,
    storage: &Storage,
    mesh: &MeshHandle,
    clock: Clock,
    threads: usize,
) {
    let forwarding = Arc::new(Forwarding {
        service: service.clone(),
        storage: storage.clone(),
        clock,
        threads,
        request_runtime: OnceLock::new(),
        links: RwLock::default(),
    });
    network.add_handler(&[Lane::Forward], forwarding.clone());
    tokio::spawn(forwarding.send_requests(network.clone()));
    tokio::spawn(maintain(service.clone(), clock));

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

async fn maintain(service: Arc<Service>, clock: Clock) {
    loop {
        sleep(MAINTENANCE_INTERVAL).await;
        let service = service.clone();
        // The replica reports a failing disk itself.
        drop(tokio::task::spawn_blocking(move || service.maintain(clock.now())).await);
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
    async fn send_requests(self: Arc<Self>, network: Network) {
        let ((woken, waker), mut wants) = (notifying_waker(), BTreeMap::<CellId, Want>::new());
        loop {
            let transmits = self.service.poll(&waker, self.clock.now());
            for (id, message) in transmits.messages {
                self.links.read().get(&id).map(|served| served.link.send(Lane::Forward, message));
            }
            if let Some(wanted) = transmits.wanted {
                wants.retain(|cell, _| wanted.contains(cell));
                for cell in wanted {
                    wants.entry(cell).or_insert_with_key(|cell| network.want(cell));
                }
            }
            tokio::select! {
                () = woken.notified() => {}
                () = alarm(self.clock, transmits.wake_at) => {}
            }
        }
    }

    fn take(&self, link: &Link, message: Bytes) -> Result<(), WireError> {
        let Direction::Asks(stream) = Direction::of(&message)? else {
            return self.service.handle_answers(link.peer(), &message, self.clock.now());
        };
        if let Some(served) = self.links.read().get(&link.id().0) {
            let stream = served.streams[stream].get_or_init(|| self.start_stream(link));
            match served.room.clone().try_acquire_many_owned(message.len().min(QUEUED_BYTES_MAX) as u32) {
                Ok(permit) => drop(stream.asks.send((message, permit))),
                Err(_) => link.close("too many forwarded requests are waiting"),
            }
        }
        Ok(())
    }

    fn start_stream(&self, link: &Link) -> Stream {
        let runtime = self.request_runtime.get_or_init(|| {
            let mut builder = Builder::new_multi_thread();
            let runtime = builder.worker_threads(self.threads).thread_name("forwarded").enable_time().build();
            // It serves until the process ends.
            Box::leak(Box::new(runtime.expect("the system lets the cell start threads"))).handle().clone()
        });
        let ((asks, queue), link_changed) = (mpsc::unbounded_channel(), Arc::new(Notify::new()));
        let home = Home::new(self.service.clone(), link.peer().clone(), link.peer_tier());
        runtime.spawn(serve(home, link.clone(), queue, link_changed.clone(), self.storage.clone(), self.clock));
        Stream { asks, link_changed }
    }
}

impl Handler for Forwarding {
    fn link_up(&self, link: &Link) {
        let (id, room) = (link.id().0, Arc::new(Semaphore::new(QUEUED_BYTES_MAX)));
        self.links.write().insert(id, Served { link: link.clone(), room, streams: Default::default() });
        let facts = LinkFacts { id, peer: link.peer().clone(), tier: link.peer_tier(), round_trip: link.round_trip() };
        self.service.handle_link_up(facts, self.clock.now());
    }

    fn message(&self, link: &Link, _: Lane, message: Bytes) {
        if let Err(error) = self.take(link, message) {
            link.close(error);
        }
    }

    fn lane_ready(&self, link: &Link, _: Lane) {
        self.links.read().get(&link.id().0).inspect(|served| served.wake_streams());
    }

    fn stall_changed(&self, link: &Link) {
        self.service.handle_link_stall(link.peer(), link.is_stalled(), self.clock.now());
    }

    fn link_down(&self, link: &Link) {
        self.links.write().remove(&link.id().0).inspect(|served| served.wake_streams());
        self.service.handle_link_down(link.peer(), self.clock.now());
    }
}

/// Runs the requests of one stream until its link ends.
async fn serve(
    mut home: Home,
    link: Link,
    mut queue: mpsc::UnboundedReceiver<(Bytes, OwnedSemaphorePermit)>,
    link_changed: Arc<Notify>,
    storage: Storage,
    clock: Clock,
) {
    let ((woken, waker), mut messages) = (notifying_waker(), Vec::new());
    while link.is_open() {
        if let Err(error) = messages.drain(..).try_for_each(|(message, _): (Bytes, _)| home.handle_asks(&message)) {
            return link.close(error);
        }
        let mut wake_at = home.poll(&waker, clock.now());
        let has_room = || link.queued_bytes(Lane::Forward) <= Link::READY_BYTES;
        while has_room()
            && let Some(message) = home.poll_transmit()
        {
            link.send(Lane::Forward, message);
            wake_at = wake_at.or((!home.wants_input()).then_some(Duration::ZERO));
        }
        let awaited = home.awaited_lsn().filter(|_| has_room());
        tokio::select! {
            count = queue.recv_many(&mut messages, 256), if home.wants_input() => if count == 0 { return },
            synced = storage.synced(awaited.unwrap_or_default()), if awaited.is_some() => if let Err(refusal) = synced {
                return link.close(refusal);
            },
            () = link_changed.notified() => {}
            () = woken.notified() => {}
            () = alarm(clock, wake_at) => {}
        }
    }
}
