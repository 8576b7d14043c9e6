//! What users of the network see of one connection: a handle to send on, and a trait to receive with.

use std::fmt;
use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellmesh_crdt::{CellId, Tier};
use cellmesh_settings::Identity;
use parking_lot::{Mutex, MutexGuard};
use tokio::sync::Notify;

use crate::buffers::{Account, Buffers};
use crate::finish::Finish;
use crate::flow::{PING_INTERVAL, PING_SLACK};
use crate::lane::{Carrier, Lane};
use crate::loan::Loan;
use crate::meter::Meter;
use crate::order::Order;
use crate::outbox::Outbox;
use crate::phrasebook::{Phrasebook, is_worth_packing};
use crate::pulse::Pulse;
use crate::wire::Place;

/// A silence counts as this long while there is an excuse for the rest. That is less than any that makes a link count as down.
const EXCUSED_SILENCE: Duration = Duration::from_secs(3);

/// Names one connection. Ids rise, and are never reused within a process.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct LinkId(pub u64);

/// How recently a peer was heard. Time in which either cell was only held up counts as delay, and not as silence.
#[derive(Clone, Copy, Debug)]
pub struct Hearing {
    /// The time in which the peer should have been heard, and was not.
    pub silence: Duration,
    /// How late its last bytes were: the time that they spent in queues, and that by which it had fallen behind with
    /// [its word](Handler::spoken_until).
    pub delay: Duration,
}

/// What a peer's silence has come to mean, while a `Forward` message waits for it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Contact {
    /// Nothing.
    #[default]
    Heard,
    /// A depot has sent nothing for longer than usual, and has been pinged. Or the link is about to be replaced.
    Late,
    /// It has left that unanswered for some tens of milliseconds.
    Quiet,
    /// See [`Link::is_stalled`].
    Stalled,
}

/// Receives the events of links. For one peer the calls never overlap, and come in the order `link_up`, messages,
/// `link_down`, then perhaps the next link's `link_up`. They run on the link's task or the thread that has
/// [borrowed](Self::borrow) it, so they must not block.
pub trait Handler: Send + Sync {
    /// A link is ready. Every handler hears this before any hears a message.
    fn link_up(&self, _link: &Link) {}

    /// A whole message arrived on one of the handler's lanes.
    fn message(&self, link: &Link, lane: Lane, message: Bytes);

    /// The lane's queue fell to [`Link::READY_BYTES`] or below, having been above. A sender that stops above that
    /// mark resumes here.
    fn lane_ready(&self, _link: &Link, _lane: Lane) {}

    /// For the handler of `Forward`: the link is busy with requests, and may be driven by the thread that runs them.
    fn borrow(&self, _loan: Loan) {}

    /// [`Link::contact`] changed.
    fn contact_changed(&self, _link: &Link) {}

    /// [`Link::is_stalled`] changed with it.
    fn stall_changed(&self, _link: &Link) {}

    /// The whole seconds of [`Hearing::delay`] changed.
    fn delay_changed(&self, _link: &Link) {}

    /// For the handler of `Goals`: since when it may have had something to say that it has not yet sent.
    fn spoken_until(&self) -> Option<Instant> {
        None
    }

    /// A core cell has answered a dial. Its link may need some more round trips.
    fn core_cell_answered(&self) {}

    /// An attempt to dial a wanted cell failed. One that goes unanswered fails only after many seconds.
    fn dial_failed(&self, _cell: &CellId) {}

    /// This cell has dialed, and its release is too old to link.
    fn outdated(&self, _cell: &CellId) {}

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
    account: Arc<Account>,
    pulse: Arc<Pulse>,
    finish: Arc<Finish>,
    /// For each [`Carrier`].
    wake: [Notify; 2],
    second_wanted: Notify,
    borrower: Mutex<Borrower>,
    /// Held while handlers are called, since the first connection may be lent when the second begins.
    calling: Mutex<()>,
}

/// Who has borrowed the first connection, and whether it has been woken since its last turn.
#[derive(Default)]
struct Borrower {
    waker: Option<Waker>,
    is_woken: bool,
}

/// Whether the peer knows that the link is about to be replaced.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Retirement {
    Untold,
    Told,
}

/// What the handle and the connection's task share.
pub(crate) struct LinkState {
    pub(crate) outbox: Outbox,
    /// Until then all that is queued may wait for some other cause to send.
    pub(crate) rests_until: Option<Instant>,
    /// For each [`Carrier`], whether it waits for the [beat](crate::beat). Only a request wakes it sooner.
    pub(crate) awaits_beat: [bool; 2],
    pub(crate) close_reason: Option<String>,
    /// For each [`Carrier`].
    pub(crate) contacts: [Contact; 2],
    /// Whether a client waits for the next `Control` message.
    pub(crate) is_awaited: bool,
    /// Whether the `Forward` lane may hold any message but [answers](Link::answer).
    pub(crate) has_requests: bool,
    /// Whether both ends are core cells.
    pub(crate) is_in_core: bool,
    pub(crate) protocol: u8,
    pub(crate) carried_by: Option<CellId>,
    pub(crate) is_replaced: bool,
    pub(crate) has_timed_out: bool,
    pub(crate) retirement: Option<Retirement>,
    /// Only a link between the tiers has one.
    pub(crate) meter: Option<Arc<Meter>>,
    /// And one of these, if the field cell holds many tags.
    pub(crate) book: Option<Arc<Phrasebook>>,
    pub(crate) heard_at: Instant,
    pub(crate) delay: Duration,
    /// The further silence that the peer has asked this cell to bear with.
    pub(crate) grace: Duration,
    pub(crate) is_lossy: bool,
    /// When a client last waited for a fetch, and all the bytes that the second connection has sent.
    pub(crate) fetch_awaited_at: Option<Instant>,
    pub(crate) second_sent_bytes: u64,
    pub(crate) orders: [Order; Lane::ALL.len()],
    pub(crate) round_trip: Duration,
    pub(crate) rate_bytes_per_second: u64,
    /// For each [`Carrier`].
    pub(crate) unacknowledged_bytes: [u64; 2],
}

impl LinkState {
    /// Only a link between the tiers packs messages. Its second connection has no book.
    fn pack(&self, lane: Lane, message: &[u8]) -> Option<Bytes> {
        let packs = self.meter.is_some() && is_worth_packing(lane, message);
        packs
            .then(|| self.book.clone().filter(|_| self.outbox.keeps_to_first(lane)).unwrap_or_default().pack(message))?
    }
}

impl Link {
    /// A queue this short still keeps a fast link busy while its sender wakes up.
    pub const READY_BYTES: usize = 256 * 1024;

    /// Senders bound their own queues. If one does not, or a peer asks for much and reads nothing, the link ends rather
    /// than the cell's memory.
    const QUEUED_BYTES_MAX: usize = 32 << 20;
    /// Requests are bounded by the clients' buffers, and replies wait for room.
    const QUEUED_FORWARD_BYTES_MAX: usize = 1 << 30;

    pub(crate) fn new(
        id: LinkId,
        peer: Identity,
        round_trip: Duration,
        buffers: Arc<Buffers>,
        pulse: Arc<Pulse>,
        finish: Arc<Finish>,
    ) -> Self {
        let state = LinkState {
            outbox: Outbox::default(),
            rests_until: None,
            awaits_beat: [false; 2],
            close_reason: None,
            contacts: Default::default(),
            is_awaited: false,
            has_requests: false,
            is_in_core: false,
            protocol: cellmesh_crdt::protocol::OLDEST,
            carried_by: None,
            is_replaced: false,
            has_timed_out: false,
            retirement: None,
            meter: None,
            book: None,
            heard_at: Instant::now(),
            delay: Duration::ZERO,
            grace: Duration::ZERO,
            is_lossy: false,
            fetch_awaited_at: None,
            second_sent_bytes: 0,
            orders: Default::default(),
            round_trip,
            rate_bytes_per_second: 0,
            unacknowledged_bytes: [0; 2],
        };
        let (account, (wake, second_wanted, borrower, calling)) =
            (Account::new(buffers, peer.tier), Default::default());
        Self(Arc::new(Shared {
            id,
            peer,
            state: Mutex::new(state),
            account,
            pulse,
            finish,
            wake,
            second_wanted,
            borrower,
            calling,
        }))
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
        let mut state = self.state();
        state.has_requests |= lane == Lane::Forward;
        self.queue(state, lane, message.into(), None)
    }

    /// The same for a `Forward` message that gets no reply. Silence after it is usual, and calls for no ping.
    pub fn answer(&self, message: impl Into<Bytes>) -> bool {
        self.queue(self.state(), Lane::Forward, message.into(), None)
    }

    /// The same for a message that needs no packet of its own. It leaves with the link's next one, or else within this time.
    pub fn send_within(&self, lane: Lane, message: impl Into<Bytes>, time: Duration) -> bool {
        self.queue(self.state(), lane, message.into(), Some(self.0.pulse.next_multiple_of(time)))
    }

    fn queue(&self, mut state: MutexGuard<LinkState>, lane: Lane, message: Bytes, leaves_by: Option<Instant>) -> bool {
        let rests_until = if state.outbox.is_empty() { leaves_by } else { leaves_by.min(state.rests_until) };
        let is_known = std::mem::replace(&mut state.rests_until, rests_until) == rests_until && rests_until.is_some();
        let bytes_max = if lane == Lane::Forward { Self::QUEUED_FORWARD_BYTES_MAX } else { Self::QUEUED_BYTES_MAX };
        if state.outbox.queued_bytes(lane) > bytes_max {
            state.close_reason.get_or_insert_with(|| format!("the queue of the {lane:?} lane is full"));
        }
        let open = state.close_reason.is_none();
        let carriers = match state.pack(lane, &message) {
            _ if !open => &[Carrier::First],
            Some(packed) => state.outbox.push_as(lane, packed, Place::LastOfPacked),
            None => state.outbox.push(lane, message),
        };
        let sleeps = state.awaits_beat.map(|awaits| awaits && open && !state.has_requests);
        drop(state);
        carriers
            .iter()
            .filter(|carrier| !sleeps[**carrier as usize])
            .filter(|_| !(is_known && open) || carriers != [Carrier::First])
            .for_each(|carrier| self.wake(*carrier));
        open
    }

    /// The bytes of all lanes that had gone to the socket and not arrived, when the peer was last heard.
    pub fn unacknowledged_bytes(&self) -> u64 {
        self.state().unacknowledged_bytes.iter().sum()
    }

    /// Bytes on this lane that have not gone to the socket yet.
    pub fn queued_bytes(&self, lane: Lane) -> usize {
        self.state().outbox.queued_bytes(lane)
    }

    /// The latest protocol that both ends are known to speak. A field cell learns it a round trip after the link has begun.
    pub fn protocol(&self) -> u8 {
        self.state().protocol
    }

    /// The cell that this one dialed it through, if any.
    pub fn carried_by(&self) -> Option<CellId> {
        self.state().carried_by.clone()
    }

    /// Whether it has ended in favour of a new connection to its peer.
    pub fn is_replaced(&self) -> bool {
        self.state().is_replaced
    }

    /// Whether it has ended because its peer was silent for too long, with no new connection at hand.
    pub fn has_timed_out(&self) -> bool {
        self.state().has_timed_out
    }

    /// Has both ends keep new writes back, since it is about to be replaced.
    pub(crate) fn retire(&self) {
        self.state().retirement = Some(Retirement::Untold);
        self.wake(Carrier::First);
    }

    /// The round trip of the link when no queue has built up on it.
    pub fn round_trip(&self) -> Duration {
        self.state().round_trip
    }

    /// The highest rate at which the peer lately confirmed bytes. A link that was never full shows less than it can
    /// carry.
    pub fn rate_bytes_per_second(&self) -> u64 {
        let state = self.state();
        state.rate_bytes_per_second.min(state.meter.as_ref().and_then(|meter| meter.rate()).unwrap_or(u64::MAX))
    }

    /// Whether the peer has been silent for 0.75 s and a few round trips since a `Forward` message went out, or a core
    /// cell's whole machine for 0.15 s. It may be paused or only busy, so the link stays up for some seconds more, but new work should go elsewhere.
    pub fn is_stalled(&self) -> bool {
        self.contact() == Contact::Stalled
    }

    /// The worse of what its connections have found.
    pub fn contact(&self) -> Contact {
        let [first, second] = self.state().contacts;
        first.max(second)
    }

    /// Has silence after the next `Control` message count as a stall too.
    pub fn expect_answer(&self) {
        self.state().is_awaited = true;
    }

    /// The time since any byte came from the peer. On an idle link that is up to four seconds and a round trip.
    pub fn silence(&self) -> Duration {
        self.state().heard_at.elapsed()
    }

    /// The longest [silence](Self::silence) of an idle link that works.
    pub fn pause_max(&self) -> Duration {
        PING_INTERVAL + PING_SLACK + self.state().round_trip
    }

    /// What reads go by, to tell a peer that is slow from one that is dark.
    pub fn hearing(&self) -> Hearing {
        let (pause_max, unread_time) = (self.pause_max(), self.0.pulse.unread_time(Instant::now()));
        let state = self.state();
        let (silence, excuse) = (state.heard_at.elapsed(), state.grace + unread_time);
        let is_held_up = !excuse.is_zero() && silence > pause_max;
        Hearing {
            silence: silence.saturating_sub(excuse).max(silence.min(EXCUSED_SILENCE)),
            delay: if is_held_up { state.delay + silence } else { state.delay },
        }
    }

    /// Gets the [urgent lanes](Lane::URGENT) a connection of their own. A link that loses packets does this by itself.
    pub fn note_lossy(&self) {
        self.state().is_lossy = true;
        self.0.second_wanted.notify_one();
        self.wake(Carrier::First);
    }

    /// A client waits for a fetch. For some seconds frames then stay below the line's rate, so that no queue overflows.
    pub fn make_room_for_fetches(&self) {
        self.state().fetch_awaited_at = Some(Instant::now());
    }

    /// Whether the urgent lanes have a connection of their own.
    pub fn has_second_connection(&self) -> bool {
        self.state().outbox.has_second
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
        self.wake(Carrier::First);
    }

    pub(crate) fn state(&self) -> MutexGuard<'_, LinkState> {
        self.0.state.lock()
    }

    /// Resolves after a `send` or `close`.
    pub(crate) async fn changed(&self, carrier: Carrier) {
        self.0.wake[carrier as usize].notified().await;
    }

    pub(crate) fn wake(&self, carrier: Carrier) {
        if carrier == Carrier::First
            && let Borrower { waker: Some(waker), is_woken } = &mut *self.0.borrower.lock()
        {
            (!std::mem::replace(is_woken, true)).then(|| waker.wake_by_ref());
            return;
        }
        self.0.wake[carrier as usize].notify_one();
    }

    /// Has the next change wake the borrower of the first connection.
    pub(crate) fn wake_next_by(&self, waker: &Waker) {
        let mut borrower = self.0.borrower.lock();
        borrower.is_woken = false;
        borrower.waker.get_or_insert_with(|| waker.clone()).clone_from(waker);
    }

    /// The borrower is about to write in any case.
    pub(crate) fn wake_nobody(&self) {
        self.0.borrower.lock().is_woken = true;
    }

    /// Ends the loan, and lets the borrower find out.
    pub(crate) fn wake_next_by_task(&self) {
        let borrower = std::mem::take(&mut *self.0.borrower.lock());
        borrower.waker.into_iter().for_each(Waker::wake);
    }

    pub(crate) fn lock_handlers(&self) -> MutexGuard<'_, ()> {
        self.0.calling.lock()
    }

    pub(crate) async fn second_is_wanted(&self) {
        self.0.second_wanted.notified().await;
    }

    pub(crate) fn note_second(&self) {
        self.state().outbox.has_second = true;
    }

    pub(crate) fn pulse(&self) -> &Pulse {
        &self.0.pulse
    }

    pub(crate) fn finish(&self) -> &Finish {
        &self.0.finish
    }

    pub(crate) fn account(&self) -> Arc<Account> {
        self.0.account.clone()
    }
}

impl fmt::Debug for Link {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "link {} to {}", self.id().0, self.peer())
    }
}
