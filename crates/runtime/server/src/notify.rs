//! Drives keyspace notifications: one task follows the replica, the view and the links.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cellmesh_crdt::CellId;
use cellmesh_mesh::View;
use cellmesh_net::{Handler, Lane, Link, Network, Want};
use cellmesh_session::Service;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};

use crate::forward::{alarm, notifying_waker};
use crate::{Clock, Storage};

/// Peers keep to a window, so only one that breaks the protocol can make this much wait.
const QUEUED_BYTES_MAX: usize = 32 << 20;

enum Input {
    Up,
    Down,
    Message(Bytes, OwnedSemaphorePermit),
}

struct Listener {
    inputs: mpsc::UnboundedSender<(Link, Input)>,
    room: Arc<Semaphore>,
}

impl Handler for Listener {
    fn link_up(&self, link: &Link) {
        self.inputs.send((link.clone(), Input::Up)).ok();
    }

    fn message(&self, link: &Link, _: Lane, message: Bytes) {
        let cost = (message.len() + size_of::<(Link, Input)>()).min(QUEUED_BYTES_MAX) as u32;
        match self.room.clone().try_acquire_many_owned(cost) {
            Ok(permit) => drop(self.inputs.send((link.clone(), Input::Message(message, permit)))),
            Err(_) => link.close("too many notifications are waiting"),
        }
    }

    fn link_down(&self, link: &Link) {
        self.inputs.send((link.clone(), Input::Down)).ok();
    }
}

/// Starts announcing changes, here and to linked cells. The network must not have started yet.
pub(crate) fn start(
    service: &Arc<Service>,
    network: &Network,
    storage: &Storage,
    mut view: watch::Receiver<Arc<View>>,
    clock: Clock,
) {
    let (inputs, mut queue) = mpsc::unbounded_channel();
    network
        .add_handler(&[Lane::Notify], Arc::new(Listener { inputs, room: Arc::new(Semaphore::new(QUEUED_BYTES_MAX)) }));
    let (service, network, mut published) = (service.clone(), network.clone(), storage.watch_published());
    tokio::spawn(async move {
        let (woken, waker) = notifying_waker();
        let (mut links, mut wants, mut inputs) = (BTreeMap::new(), BTreeMap::<CellId, Want>::new(), Vec::new());
        loop {
            let latest = view.borrow_and_update().clone();
            let output = {
                let mut notifier = service.notifier();
                inputs.drain(..).for_each(|(link, input)| take(&mut notifier, &mut links, link, input));
                notifier.poll(&latest, &waker, clock.now())
            };
            for (cell, message) in output.messages {
                links[&cell].send(Lane::Notify, message);
            }
            if let Some(wanted) = output.wanted {
                let want =
                    |cell: CellId| wants.remove_entry(&cell).unwrap_or_else(|| (cell.clone(), network.want(&cell)));
                wants = wanted.into_iter().map(want).collect();
            }
            tokio::select! {
                _ = queue.recv_many(&mut inputs, usize::MAX) => {}
                Ok(()) = view.changed() => {}
                Ok(()) = published.changed(), if output.follows_history => {}
                () = woken.notified() => tokio::task::yield_now().await,
                () = alarm(clock, output.wake_at) => {}
            }
        }
    });
}

fn take(notifier: &mut cellmesh_session::Notifier, links: &mut BTreeMap<CellId, Link>, link: Link, input: Input) {
    match input {
        Input::Up => {
            notifier.handle_link_up(link.peer(), link.peer_tier());
            links.insert(link.peer().clone(), link);
        }
        Input::Down => {
            notifier.handle_link_down(link.peer());
            links.remove(link.peer());
        }
        Input::Message(batch, _room) => {
            if let Err(error) = notifier.handle_message(link.peer(), &batch) {
                link.close(error);
            }
        }
    }
}
