//! What users of the network see of one connection: a handle to send on, and a trait to receive with.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{CellId, Tier};
use cellmesh_settings::Identity;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::outbox::Outbox;

/// An ordered stream of messages within a link. An earlier lane overtakes a later one, also in mid-message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Lane {
    /// The map, attachments and handovers.
    Control,
    /// Consensus on the map.
    Raft,
    /// Client requests and their replies. Somebody waits on these, so silence soon marks the link as stalled.
    Forward,
    /// The sync protocol's small messages.
    SyncControl,
    /// Keyspace notifications for another cell's subscribers.
    Notify,
    /// Keys that are read ahead of a backlog. They are paced like frames, and go before them.
    Fetch,
    /// Frames. They are paced to the link's measured rate, so that they fill no buffer on the way.
    SyncBulk,
    /// Records of a courier file, on their way from one core cell to a home.
    Courier,
}

impl Lane {
    /// Every lane, the most urgent first.
    pub const ALL: [Self; 8] = [
        Self::Control,
        Self::Raft,
        Self::Forward,
        Self::SyncControl,
        Self::Notify,
        Self::Fetch,
        Self::SyncBulk,
        Self::Courier,
    ];
}

/// Names one connection. Ids rise, and are never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// Receives the events of links. For one peer the calls never overlap, and come in the order `link_up`, messages,
/// `link_down`, then perhaps the next link's `link_up`. They run on the link's task, so they must not block.
pub trait Handler: Send + Sync {
    /// A link is ready. Every handler hears this before any hears a message.
    fn link_up(&self, _link: &Link) {}

    /// A whole message arrived on one of the handler's lanes.
    fn message(&self, link: &Link, lane: Lane, message: Bytes);

    /// The lane's queue fell to [`Link::READY_BYTES`] or below, having been above. A sender that stops above that
    /// mark resumes here.
    fn lane_ready(&self, _link: &Link, _lane: Lane) {}

    /// [`Link::is_stalled`] changed.
    fn stall_changed(&self, _link: &Link) {}

    /// An attempt to dial a wanted cell failed. One that goes unanswered fails only after many seconds.
    fn dial_failed(&self, _cell: &CellId) {}

    /// The link ended. Of the messages sent on each lane, some prefix arrived.
    fn link_down(&self, _link: &Link) {}
}

/// A cheap handle to one connection, usable from any thread. It stays valid, but closed, after the link ends.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    id: LinkId,
    peer: Identity,
    state: Mutex<LinkState>,
    wake: Notify,
}

/// What the handle and the connection's task share.
pub(crate) struct LinkState {
    pub(crate) outbox: Outbox,
    pub(crate) close_reason: Option<String>,
    pub(crate) stalled: bool,
    pub(crate) round_trip: Duration,
    pub(crate) rate_bytes_per_second: u64,
}

impl Link {
    /// A queue this short still keeps a fast link busy while its sender wakes up.
    pub const READY_BYTES: usize = 256 * 1024;

    /// Senders bound their own queues. If one does not, the link ends rather than the cell's memory.
    const QUEUED_BYTES_MAX: usize = 1 << 30;

    pub(crate) fn new(id: LinkId, peer: Identity, round_trip: Duration) -> Self {
        let state = LinkState {
            outbox: Outbox::default(),
            close_reason: None,
            stalled: false,
            round_trip,
            rate_bytes_per_second: 0,
        };
        Self(Arc::new(Shared { id, peer, state: Mutex::new(state), wake: Notify::new() }))
    }

    /// This connection's id.
    pub fn id(&self) -> LinkId {
        self.0.id
    }

    /// The cell at the other end, as its certificate proves.
    pub fn peer(&self) -> &CellId {
        &self.0.peer.name
    }

    /// The peer's tier, as its certificate proves.
    pub fn peer_tier(&self) -> Tier {
        self.0.peer.tier
    }

    pub(crate) fn identity(&self) -> &Identity {
        &self.0.peer
    }

    /// Queues a message without blocking. Returns false if the link is closed: the peer then surely never gets it.
    pub fn send(&self, lane: Lane, message: impl Into<Bytes>) -> bool {
        let message = message.into();
        let mut state = self.state();
        if state.outbox.queued_bytes(lane) > Self::QUEUED_BYTES_MAX {
            state.close_reason.get_or_insert_with(|| format!("the queue of the {lane:?} lane is full"));
        }
        let open = state.close_reason.is_none();
        if open {
            state.outbox.push(lane, message);
        }
        drop(state);
        self.0.wake.notify_one();
        open
    }

    /// Bytes on this lane that have not gone to the socket yet.
    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.state().outbox.queued_bytes(lane)
    }

    /// The round trip of the link when no queue has built up on it.
    pub fn round_trip(&self) -> Duration {
        self.state().round_trip
    }

    /// The highest rate at which the peer lately confirmed bytes. A link that was never full shows less than it can
    /// carry.
    pub fn rate_bytes_per_second(&self) -> u64 {
        self.state().rate_bytes_per_second
    }

    /// Whether the peer has been silent for half a second and a few round trips since a `Forward` message went out.
    /// It may be paused or only busy, so the link stays up for some seconds more, but new work should go elsewhere.
    pub fn is_stalled(&self) -> bool {
        self.state().stalled
    }

    /// Whether the link still takes messages.
    pub fn is_open(&self) -> bool {
        self.state().close_reason.is_none()
    }

    /// Ends the link and drops what is queued. No further message is handled. It is dialed again if it is wanted.
    pub fn close(&self, reason: impl fmt::Display) {
        let mut state = self.state();
        state.close_reason.get_or_insert_with(|| reason.to_string());
        state.outbox = Outbox::default();
        drop(state);
        self.0.wake.notify_one();
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, LinkState> {
        self.0.state.lock()
    }

    /// Resolves after a `send` or `close`.
    pub(crate) async fn changed(&self) {
        self.0.wake.notified().await;
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "link {} to {}", self.id().0, self.peer())
    }
}
