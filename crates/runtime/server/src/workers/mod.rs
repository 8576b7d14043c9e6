//! The threads that run commands, for this cell's clients and for other cells alike.
//!
//! Commands may wait on the disk, so they run apart from the threads that keep links alive. One set of threads does
//! both jobs because waking a thread costs more than most commands do, and a busy one needs no waking.

mod event_loop;
mod relief;
mod sockets;
mod spread;
mod worker;

use std::io;
use std::os::fd::RawFd;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_net::Beat;
use cellmesh_replica::Lsn;
use event_loop::EventLoop;
use mio::event::Event;
use parking_lot::Mutex;
pub(crate) use worker::Post;
use worker::{ALL, Hired, Worker};

use crate::{Clock, Storage};

/// Whom a [`Duty`] works for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Rank {
    /// One client.
    Client,
    /// Many, whose requests some cell has admitted already.
    Peer,
}

/// Duties that do best on one thread. A full loop gives them away in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Group {
    /// They move the bytes of links that keep a beat, and so meet the router only once in each.
    Links,
    Clients,
    /// They run other cells' requests.
    Streams,
    /// They share the router, and wake each other for every request.
    Routing,
}

/// Something that a loop looks after until it ends. It may go to another loop between two turns, and keeps its waker.
pub(crate) trait Duty: Send {
    fn rank(&self) -> Rank {
        Rank::Peer
    }

    fn group(&self) -> Group {
        if self.rank() == Rank::Client { Group::Clients } else { Group::Streams }
    }

    /// The duty that it passes all its work to and fro with. While it has little of that, it stays on the same loop.
    fn leader(&self) -> Option<Post> {
        None
    }

    /// The socket whose events give it a turn. It must stay open until the duty is dropped.
    fn socket(&self) -> Option<RawFd> {
        None
    }

    /// Whether that socket's events may wait for the cell's beat, if it keeps one.
    fn is_patient(&self) -> bool {
        false
    }

    /// Whether it is the duty that they wait for.
    fn runs_router(&self) -> bool {
        false
    }

    fn handle_event(&mut self, _: &Event) {}

    /// Takes input, with `buffer` as scratch space, and runs what has come. `waker` gives it another turn.
    fn take_turn(&mut self, buffer: &mut [u8], waker: &Waker, now: Now) -> io::Result<()>;

    /// The same for a client whose turn is still far off. It sees only to what can wait no longer.
    fn glance(&mut self, _: &mut [u8], _: &Waker, _: Now) -> io::Result<()> {
        Ok(())
    }

    /// Whether it sends what other duties make, and so needs a [`Self::flush`] after each turn.
    fn gathers_output(&self) -> bool {
        false
    }

    /// Sends that.
    fn flush(&mut self, _: &Waker, _: Now) {}

    /// The log that it waits for has failed. An error ends it.
    fn handle_failed_log(&mut self) -> io::Result<()> {
        Err(io::ErrorKind::Other.into())
    }

    /// Sends the output that may go. Returns what it waits for now, or none if it has ended.
    fn send(&mut self, now: Now) -> Option<Wait>;
}

/// What a [`Duty`] waits for, besides its socket and its waker.
pub(crate) struct Wait {
    /// The uptime of its next turn.
    pub turn_at: Option<Duration>,
    /// The place in the log from which on it has more to send.
    pub synced: Option<Lsn>,
}

/// The time of a duty's next turn. It mostly moves later. While turns are frequent, an early one costs less than moving the timer
/// each time. Otherwise that would wake the thread for nothing after each request.
#[derive(Default)]
pub(crate) struct Timer {
    pub at: Option<Duration>,
    set_at: Duration,
    /// How often in a row it has been set soon after the time before.
    streak: u32,
}

impl Timer {
    const SOON: Duration = Duration::from_millis(5);
    /// One request takes fewer turns.
    const STREAK_MIN: u32 = 8;

    #[inline]
    pub fn set(&mut self, due_at: Option<Duration>, now: Duration) {
        let is_soon = now < std::mem::replace(&mut self.set_at, now) + Self::SOON;
        self.streak = if is_soon { self.streak.saturating_add(1) } else { 0 };
        let may_be_early = self.streak >= Self::STREAK_MIN && due_at.is_none_or(|at| at >= now + Self::SOON);
        self.at = self.at.filter(|at| *at > now && may_be_early).into_iter().chain(due_at).min();
    }
}

/// At most so many threads, beside those that are held up in a long turn. Each starts with its first duty.
pub(crate) struct Workers(Arc<Crew>);

/// What the loops share.
struct Crew {
    storage: Storage,
    clock: Clock,
    beat: Arc<Beat>,
    workers: Box<[OnceLock<Arc<Worker>>]>,
    starting: Mutex<()>,
}

impl Crew {
    fn worker(self: &Arc<Self>, index: usize) -> io::Result<&Arc<Worker>> {
        let _starting = self.starting.lock();
        match self.workers[index].get() {
            Some(worker) => Ok(worker),
            None => EventLoop::start(self.clone(), index).map(|worker| self.workers[index].get_or_init(|| worker)),
        }
    }

    fn started(&self) -> impl Iterator<Item = &Arc<Worker>> {
        self.workers.iter().filter_map(OnceLock::get)
    }

    fn loads(&self, now: Duration) -> Vec<f64> {
        self.workers.iter().map(|worker| worker.get().map_or(0.0, |worker| worker.load(now))).collect()
    }
}

impl Workers {
    pub fn new(storage: Storage, clock: Clock, beat: Arc<Beat>, threads_max: usize) -> Self {
        let workers = (0..threads_max).map(|_| OnceLock::new()).collect();
        Self(Arc::new(Crew { storage, clock, beat, workers, starting: Mutex::default() }))
    }

    /// Gives every duty a turn.
    pub fn wake_all(&self) {
        self.0.started().for_each(|worker| worker.post(|mail| mail.woken.push(ALL)));
    }

    /// Whether the log has failed, and every duty that was waiting for it has been told. Wake them all before asking.
    pub fn have_told_of_failure(&self) -> bool {
        self.0.started().all(|worker| worker.has_told_of_failure.load(SeqCst))
    }

    /// Gives the duty to the first loop that has room. It moves as the load changes.
    pub fn adopt(&self, duty: Box<dyn Duty>) -> io::Result<Post> {
        let index = spread::place(&self.0.loads(self.0.clock.uptime()));
        let worker = self.0.worker(index).or_else(|error| {
            tracing::warn!(%error, "cannot start another thread for commands");
            self.0.worker(0)
        });
        let hired = Hired::new(duty);
        let post = Post(hired.address.clone());
        worker.map(|worker| worker.post(|mail| mail.arrivals.push(hired))).map(|()| post)
    }
}
