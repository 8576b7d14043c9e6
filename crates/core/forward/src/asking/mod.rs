//! The side of a cell that sends its sessions' requests.
//!
//! Connections never wait for the router's lock: they post letters, and get outcomes in their mailboxes. Nor do links, whose
//! threads also serve other cells: one that finds it locked leaves its news for the next call. A cell that keeps a beat
//! leaves all of them, so that one thread runs the router, once in each beat.

mod causes;
mod check;
mod debt;
mod fences;
mod flight;
mod floors;
mod held;
mod leader;
mod lease;
mod ledger;
mod link;
mod mailbox;
mod order;
mod pace;
mod peers;
mod place;
mod route;
mod router;
mod routes;
mod session;
mod sessions;
mod silence;
mod soundings;
mod standing;
mod steering;
mod tally;
mod targets;
mod turns;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use arc_swap::ArcSwap;
pub use causes::{CAUSE_LIFE, Causes};
use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Span, Tier, Vector};
use cellmesh_map::Stretch;
use cellmesh_mesh::View;
pub use check::is_one_key;
pub use link::LinkFacts;
use mailbox::Queue;
pub use mailbox::{Letter, Mailbox, Submission};
use parking_lot::{Mutex, MutexGuard};
use router::Router;
pub use session::Sectors;
pub use silence::Lull;
use targets::Suspects;
pub use targets::Targets;

use crate::wire::Condition;
use crate::{Config, Direction, Table, WireError, Work, wire};

/// Names a session among those of one run of a cell. A later session has a higher one.
pub type SessionId = u64;

type IsCurrent = Box<dyn Fn(&Span, Duration) -> bool + Send + Sync>;

/// What a [`Forwarder`] is made from.
pub struct Setup {
    /// The cell's causes, which its own replica adds to as well.
    pub causes: Arc<Causes>,
    /// This cell's name.
    pub cell: CellId,
    /// Its tier.
    pub tier: Tier,
    /// The durations.
    pub config: Config,
    /// Where to publish which ranges connections may run themselves.
    pub table: Arc<ArcSwap<Table>>,
    /// All that this cell's own replica may have shown of a span.
    pub own_knowledge: Box<dyn Fn(&Span) -> Knowledge + Send + Sync>,
    /// Whether a default read of a span would wait for nothing at that replica, at this uptime.
    pub is_current: IsCurrent,
    /// The writes that other cells ran for this one before it was started: for each cell, range and actor, the last.
    /// Its sequence number is `u64::MAX` if that is not known.
    pub earlier_writes: Vec<(CellId, Stretch, Dot)>,
}

/// What the driver has to do.
#[derive(Debug, Default)]
pub struct Transmits {
    /// Messages for the forwarding lane, each with the id of its link.
    pub messages: Vec<(u64, Vec<u8>)>,
    /// The cells to keep dialed from now on, if that has changed.
    pub wanted: Option<BTreeSet<CellId>>,
    /// The same for those whose links are to be carried if they cannot be dialed.
    pub sought: Option<BTreeSet<CellId>>,
    /// Whether a table has been published since the last poll.
    pub has_new_table: bool,
    /// The linked cells that have said since then that they stop. Missing links are then to be dialed again at once.
    pub stopping: Vec<CellId>,
    /// The links to close, since answers that they had left broke the protocol.
    pub broken: Vec<(u64, WireError)>,
    /// About how long plain requests have lately waited for their answers.
    pub answer_time: Duration,
    /// The uptime at which to poll again, at the latest.
    pub wake_at: Option<Duration>,
}

/// What the router knows of sessions that have only ever used this cell's own replica.
#[derive(Debug, Default)]
struct Census {
    last: AtomicU64,
    /// All sessions up to this one are ended.
    last_ended: AtomicU64,
    waivers: AtomicU64,
    turns: Mutex<turns::Turns>,
    suspects: ArcSwap<Suspects>,
    causes: Arc<Causes>,
}

impl Census {
    #[inline]
    fn suspects_at(&self, position: Position) -> Vec<CellId> {
        let suspects = self.suspects.load();
        let concerned = suspects.iter().filter(|(_, spans)| spans.contains(&Border::before(position)));
        concerned.map(|(cell, _)| cell.clone()).collect()
    }
}

/// What a link tells the router many times a second.
enum News {
    Answers(Vec<(wire::Item, Blob)>),
    Lull(Lull),
}

/// When the router is to take a link's news.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Uptake {
    /// In this call, unless another thread is running it.
    AtOnce,
    /// In the next call that runs it. The driver is woken to make one.
    Later,
}

/// One cell's forwarding. All methods may be called from any thread.
pub struct Forwarder<W> {
    router: Mutex<Router<W>>,
    letters: Queue<Letter<W>>,
    /// They are taken before anything else is done to the router, so events keep their order.
    /// Each has its peer, and the time at which it came.
    left_news: Queue<(CellId, News, Now)>,
    /// Those of walks come second.
    own_asks: [Queue<Vec<u8>>; 2],
    census: Arc<Census>,
}

impl<W: Work> Forwarder<W> {
    /// A forwarder that holds requests until its first view with a map.
    pub fn new(setup: Setup, targets: Targets) -> Self {
        let census = Arc::new(Census { causes: setup.causes.clone(), ..Census::default() });
        let router = Mutex::new(Router::new(setup, targets, census.clone()));
        Self { router, letters: Queue::default(), left_news: Queue::default(), own_asks: Default::default(), census }
    }

    /// Names a new session.
    pub fn start_session(&self) -> SessionId {
        self.census.last.fetch_add(1, Ordering::SeqCst) + 1
    }

    /// How many sessions there have been.
    pub fn session_count(&self) -> u64 {
        self.census.last.load(Ordering::Relaxed)
    }

    /// Whether the session may have seen something that is out of reach now. It must then run nothing itself, and its
    /// connection must close. Ask after loading the table.
    #[inline]
    pub fn has_ended(&self, session: SessionId, mailbox: Option<&Mailbox>) -> bool {
        session <= self.census.last_ended.load(Ordering::Acquire) || mailbox.is_some_and(Mailbox::has_ended)
    }

    /// Takes a connection's letter, for the next [`Self::poll`].
    pub fn post(&self, letter: Letter<W>) {
        self.letters.push(letter);
    }

    /// Follows a new map, or a change in what this cell serves.
    pub fn handle_view(&self, view: &View, now: Now) {
        self.with_router(now, |router| router.handle_view(view, now));
    }

    /// A connection has run commands by a table that has since been replaced. Call it before their replies leave.
    pub fn handle_late_answers(&self, old: &Table, now: Now) {
        self.with_router(now, |router| router.handle_late_answers(old, now));
    }

    /// All that this cell's clients may have been shown of a span, but for what connections ran themselves.
    pub fn shown(&self, span: &Span) -> Knowledge {
        self.router.lock().shown(span)
    }

    /// The same, in the ranges whose requests go to another field cell.
    pub fn shown_by_field_cells(&self, stretch: Stretch) -> Knowledge {
        self.router.lock().shown_by_field_cells(stretch)
    }

    /// Of these writes that other cells ran for this one's clients, those that may have been to a position, and those
    /// whose places are not known. It is slow.
    pub fn writes_at(&self, position: Position, writes: &Vector) -> [Vector; 2] {
        self.router.lock().writes_at(position, writes)
    }

    /// Owes this cell's clients what another cell may have shown them, in the ranges that it forwards.
    pub fn owe_where_forwarded(&self, source: &CellId, shown: &Knowledge, now: Now) {
        self.with_router(now, |router| router.owe_where_forwarded(source, shown, now));
    }

    /// Has later reads show the writes that another cell has announced to this one's subscribers.
    pub fn note_announced(&self, source: &CellId, announced: &Knowledge, now: Now) {
        self.with_router(now, |router| router.note_announced(source, announced, now));
    }

    /// The writes that came before what this cell's clients were handed.
    #[inline]
    pub fn causes(&self) -> &Causes {
        &self.census.causes
    }

    /// How often this run has given up something that its clients were shown, because no cell in reach had it.
    pub fn waiver_count(&self) -> u64 {
        self.census.waivers.load(Ordering::Acquire)
    }

    /// How often a route has left its server in this run.
    pub fn turn_count(&self) -> u64 {
        self.census.turns.lock().count()
    }

    /// Whether one in or near the stretch has done so since there were this many.
    pub fn has_turned_since(&self, count: u64, stretch: Stretch) -> bool {
        self.census.turns.lock().has_any_since(count, stretch)
    }

    /// Takes what the writers of [`Setup::earlier_writes`] have said that they have, which is no less than they wrote.
    pub fn take_bounds(&self) -> Vec<(CellId, Stretch, Vector)> {
        self.router.lock().take_bounds()
    }

    /// The replicas where a write to this position may have run whose answer never came.
    #[inline]
    pub fn suspects_at(&self, position: Position) -> Vec<CellId> {
        self.census.suspects_at(position)
    }

    /// Forgets the targets that have been idle since the last call.
    pub fn age_targets(&self, now: Now) {
        self.with_router(now, Router::age_targets);
    }

    /// A link came up.
    pub fn handle_link_up(&self, link: LinkFacts, now: Now) {
        self.with_router(now, |router| router.handle_link_up(link, now));
    }

    /// The link to this cell ended.
    pub fn handle_link_down(&self, peer: &CellId, now: Now) {
        self.with_router(now, |router| router.handle_link_down(peer, now));
    }

    /// The link to this cell ended in favour of a new connection, so requests wait for that as for a dial.
    pub fn handle_link_replaced(&self, peer: &CellId, now: Now) {
        self.with_router(now, |router| router.handle_link_replaced(peer, now));
    }

    /// A depot has been silent for longer than usual with a request outstanding, or is heard again.
    pub fn handle_link_lull(&self, peer: &CellId, lull: Lull, uptake: Uptake, now: Now) {
        self.handle_news((peer, News::Lull(lull)), uptake, now).expect("only answers can be wrong");
    }

    /// The peer has fallen silent with a request outstanding, or is heard again.
    pub fn handle_link_stall(&self, peer: &CellId, is_stalled: bool, now: Now) {
        self.with_router(now, |router| router.handle_link_stall(peer, is_stalled, now));
    }

    /// Tells the links for about how long this cell's disk or processor keeps holding up requests. Zero says that they do not.
    pub fn announce_lag(&self, lag: Duration) {
        self.announce(|condition| condition.lag = lag);
    }

    /// Whether that lag is far longer than other cells', or long by any measure.
    pub fn is_slow(&self) -> bool {
        self.router.lock().is_slow()
    }

    /// Tells the links that this cell is about to stop.
    pub fn announce_stop(&self) {
        self.announce(|condition| condition.is_stopping = true);
    }

    fn announce(&self, change: impl FnOnce(&mut Condition)) {
        let driver = self.router.lock().announce(change);
        driver.into_iter().for_each(Waker::wake);
    }

    /// Whether every linked cell that is not silent has since said that it sends this one no more requests.
    pub fn have_peers_parted(&self) -> bool {
        self.router.lock().have_peers_parted()
    }

    /// Takes a message of answers, from a peer or this cell's own replica. After an error the link must be closed.
    pub fn handle_answers(&self, peer: &CellId, message: &[u8], uptake: Uptake, now: Now) -> Result<(), WireError> {
        self.handle_news((peer, News::Answers(wire::read_answers(message)?)), uptake, now)
    }

    fn handle_news(&self, (peer, news): (&CellId, News), uptake: Uptake, now: Now) -> Result<(), WireError> {
        let Some(router) = (uptake == Uptake::AtOnce).then(|| self.router.try_lock()).flatten() else {
            self.left_news.push((peer.clone(), news, now));
            return Ok(());
        };
        // The answered requests are freed outside the lock.
        let mut answered = Vec::new();
        self.with_locked(router, now, |router| router.handle_news(peer, news, &mut answered, now))
    }

    /// Takes the news that was left for [later](Uptake::Later). A [poll](Self::poll) must follow.
    pub fn hand_out_answers(&self, now: Now) {
        self.with_router(now, |_| ());
    }

    /// Routes the connections' requests, runs the timers, and hands over what is to be sent.
    pub fn poll(&self, waker: &Waker, now: Now) -> Transmits {
        self.left_news.wake_for_next(waker);
        let mut transmits = self.with_router(now, |router| router.poll(self.letters.collect(waker), waker, now));
        for (_, message) in transmits.messages.extract_if(.., |(link, _)| *link == link::OWN_LINK) {
            let is_walk = Direction::of(&message) == Ok(Direction::Asks(wire::WALK_STREAM));
            self.own_asks[usize::from(is_walk)].push(message);
        }
        transmits
    }

    /// Takes the messages of asks for this cell's own replica, which serves them as it would a peer's: those of walks, or
    /// all others.
    pub fn collect_own_asks(&self, of_walks: bool, waker: &Waker) -> Vec<Vec<u8>> {
        self.own_asks[usize::from(of_walks)].collect(waker)
    }

    fn with_router<R>(&self, now: Now, work: impl FnOnce(&mut Router<W>) -> R) -> R {
        self.with_locked(self.router.lock(), now, work)
    }

    /// Threads are woken only once the router is unlocked, or they would wake just to wait for it.
    fn with_locked<R>(&self, mut router: MutexGuard<Router<W>>, now: Now, work: impl FnOnce(&mut Router<W>) -> R) -> R {
        let mut answered = Vec::new();
        for (peer, news, came_at) in self.left_news.take() {
            if let Err(error) = router.handle_news(&peer, news, &mut answered, came_at) {
                router.note_broken(&peer, error);
            }
        }
        let result = work(&mut router);
        let (driver, deliveries) = router.finish(now);
        drop(router);
        driver.into_iter().for_each(Waker::wake);
        deliveries.into_iter().for_each(|(mailbox, outcomes)| mailbox.deliver(outcomes));
        result
    }
}
