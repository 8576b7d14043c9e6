//! Drives fills: each role of a link between core cells has a task, which sleeps unless a range is being filled.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellmesh_crdt::{Spans, Tier};
use cellmesh_fill::{Config, FillLink, Fills, Role, Step};
use cellmesh_net::{Handler, Lane, Link, LinkId, Network};
use cellmesh_sync::Half;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Notify;

use crate::background::NiceThreads;
use crate::storage::link_bytes;
use crate::{Clock, Options, Storage, Syncer};

/// Fills this cell from other homes, and them from it.
#[derive(Clone)]
pub struct Filler(Arc<Shared>);

struct Shared {
    fills: Arc<Fills>,
    storage: Storage,
    syncer: Syncer,
    clock: Clock,
    runtime: Handle,
    threads: Arc<NiceThreads>,
    ends: Mutex<BTreeMap<LinkId, Arc<End>>>,
}

struct End {
    socket: Link,
    link: FillLink,
    /// For each role.
    due: [Notify; 2],
}

impl Filler {
    /// No link gives or takes until the mesh says so.
    pub fn start(network: &Network, storage: &Storage, syncer: &Syncer, clock: Clock, options: &Options) -> Self {
        let config = Config::for_memory(link_bytes(options.memory_bytes as usize) / 4);
        let filler = Self(Arc::new(Shared {
            fills: Fills::new(config),
            storage: storage.clone(),
            syncer: syncer.clone(),
            clock,
            runtime: Handle::current(),
            threads: NiceThreads::new(config.pieces_at_once, options.threads),
            ends: Mutex::default(),
        }));
        network.add_handler(&[Lane::Fill], Arc::new(filler.clone()));
        filler
    }

    /// Says which spans a link's peer can fill, or with none that it may neither give nor take.
    pub fn set_offered(&self, socket: &Link, spans: Option<Spans>) {
        if let Some(end) = self.end(socket) {
            end.link.set_offered(spans);
            end.due.iter().for_each(Notify::notify_one);
        }
    }

    /// What all its links share.
    pub fn fills(&self) -> &Fills {
        &self.0.fills
    }

    /// That of an open link to a core cell, which is made when it is first needed.
    fn end(&self, socket: &Link) -> Option<Arc<End>> {
        let make = || {
            let link = FillLink::new(&self.0.fills, self.0.storage.replica().clone());
            let end = Arc::new(End { socket: socket.clone(), link, due: Default::default() });
            Role::BOTH.into_iter().for_each(|role| _ = self.0.runtime.spawn(self.0.clone().run(end.clone(), role)));
            end
        };
        let mut ends = self.0.ends.lock();
        let may_fill = socket.is_open() && socket.peer_tier() == Tier::Core;
        may_fill.then(|| ends.entry(socket.id()).or_insert_with(make).clone())
    }
}

impl Handler for Filler {
    fn message(&self, socket: &Link, _: Lane, message: Bytes) {
        let Some(end) = self.end(socket) else { return socket.close("only core cells fill each other") };
        match end.link.handle_message(&message) {
            Ok(role) => end.due[role as usize].notify_one(),
            Err(error) => socket.close(error),
        }
    }

    fn lane_ready(&self, socket: &Link, _: Lane) {
        self.end(socket).inspect(|end| end.due[Role::Give as usize].notify_one());
    }

    fn link_down(&self, socket: &Link) {
        let end = self.0.ends.lock().remove(&socket.id());
        end.iter().flat_map(|end| &end.due).for_each(Notify::notify_one);
    }
}

impl Shared {
    async fn run(self: Arc<Self>, end: Arc<End>, role: Role) {
        while end.socket.is_open() {
            let (shared, polled) = (self.clone(), end.clone());
            let poll = move || shared.poll(&polled, role);
            let step = match end.link.is_bulk_next(role) {
                true => self.threads.spawn(poll).await,
                false => tokio::task::spawn_blocking(poll).await.ok(),
            };
            let Some(Step { again, .. }) = step else { return end.socket.close("its fill has panicked") };
            if again.is_none_or(|again| again > self.clock.uptime()) {
                tokio::select! {
                    () = end.due[role as usize].notified() => (),
                    () = crate::forward::alarm(self.clock, again) => (),
                }
            }
        }
    }

    fn poll(&self, End { socket, link, .. }: &End, role: Role) -> Step {
        let step = link.poll(role, socket.queued_bytes(Lane::Fill), self.clock.now());
        let mut step = step.inspect_err(|error| socket.close(error)).unwrap_or_default();
        step.messages.drain(..).for_each(|message| _ = socket.send(Lane::Fill, message));
        if let Some(transactions) = step.transactions.take()
            && let Some(connection) = self.syncer.connections().iter().find(|it| it.socket.id() == socket.id())
        {
            // A disk that refuses this ingests nothing either.
            _ = connection.transactions.lock().save(self.storage.replica(), socket.peer(), transactions);
        }
        if step.has_released {
            self.syncer.connections().iter().filter(|it| it.link.is_in_core()).for_each(|it| it.wake(Half::Receive));
        }
        step
    }
}
