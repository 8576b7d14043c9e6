//! How jobs get to the router, and outcomes get back.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use cellmesh_resp::Protocol;
use parking_lot::Mutex;

use crate::{Job, Login, Outcome, Sectors, SessionId, Ticket};

/// What a connection tells the router.
pub enum Letter<W> {
    /// It has jobs.
    Jobs(Submission<W>),
    /// The session's jobs wait no longer. Each is run at once, or refused.
    StopWaiting(SessionId),
    /// The connection has answered for the session's jobs by itself. None is to start, or to hold up a later one.
    GiveUp(SessionId),
    /// The session's client has given up, so none of its jobs that waits may start.
    Withdraw(SessionId),
    /// The same, and the session is over.
    Close(SessionId),
}

/// Some jobs of one session, in order.
pub struct Submission<W> {
    /// The session.
    pub session: SessionId,
    /// Its user.
    pub user: Arc<dyn Login>,
    /// The form of its replies.
    pub protocol: Protocol,
    /// Whether they are [a cluster client's](crate::Run::is_led).
    pub is_led: bool,
    /// Where their outcomes go.
    pub mailbox: Arc<Mailbox>,
    /// Each with whether it may wait for a replica to catch up.
    pub jobs: Vec<(Ticket, Job<W>, bool)>,
    /// Where this cell's own replica has ever saved a write of the session.
    pub written_here: Sectors,
    /// The uptime at which they were made.
    pub made_at: Duration,
    /// The uptime at which their wait ends, unless a reply starts it again.
    pub due_at: Duration,
}

/// What the router has for one session.
#[derive(Debug, Default)]
pub struct Mailbox {
    outcomes: Queue<(Ticket, Outcome)>,
    has_ended: AtomicBool,
    /// Zero if there is none.
    limit_ms: AtomicU64,
    asked_at_ms: AtomicU64,
    /// Zero if it is the longest that any session has.
    wait_max_ms: AtomicU64,
}

impl Mailbox {
    /// A mailbox that wakes `waker` for its first outcome.
    pub fn new(waker: &Waker) -> Self {
        let mailbox = Self::default();
        mailbox.collect(waker);
        mailbox
    }

    /// Takes the outcomes that have come. `waker` is woken for the next, and when the session is ended.
    pub fn collect(&self, waker: &Waker) -> Vec<(Ticket, Outcome)> {
        self.outcomes.collect(waker)
    }

    /// Names the uptime at which the session's waits end whatever replies come, or says that each starts them again.
    #[inline]
    pub fn set_limit(&self, at: Option<Duration>) {
        self.limit_ms.store(at.map_or(0, |at| at.as_millis() as u64), Ordering::Relaxed);
    }

    #[inline]
    pub(super) fn limit(&self) -> Option<Duration> {
        Some(self.limit_ms.load(Ordering::Relaxed)).filter(|at_ms| *at_ms > 0).map(Duration::from_millis)
    }

    /// Says for how long each of the session's waits may last.
    #[inline]
    pub fn set_wait_max(&self, time: Duration) {
        self.wait_max_ms.store(time.as_millis() as u64, Ordering::Relaxed);
    }

    #[inline]
    pub(super) fn wait_max(&self) -> Option<Duration> {
        Some(self.wait_max_ms.load(Ordering::Relaxed)).filter(|ms| *ms > 0).map(Duration::from_millis)
    }

    /// Says when the client last sent anything. Its jobs may leave much later, in a long pipeline.
    #[inline]
    pub fn set_asked_at(&self, at: Duration) {
        self.asked_at_ms.store(at.as_millis() as u64, Ordering::Relaxed);
    }

    pub(super) fn asked_at(&self) -> Duration {
        Duration::from_millis(self.asked_at_ms.load(Ordering::Relaxed))
    }

    pub(super) fn deliver(&self, outcomes: Vec<(Ticket, Outcome)>) {
        self.outcomes.deliver(outcomes);
    }

    pub(super) fn end(&self) {
        self.has_ended.store(true, Ordering::Release);
    }

    #[inline]
    pub(super) fn has_ended(&self) -> bool {
        self.has_ended.load(Ordering::Acquire)
    }
}

/// A queue with one reader. Its writers' own limits bound it.
#[derive(Debug)]
pub(super) struct Queue<T>(Mutex<Contents<T>>);

#[derive(Debug)]
struct Contents<T> {
    items: Vec<T>,
    waker: Option<Waker>,
}

impl<T> Default for Queue<T> {
    fn default() -> Self {
        Self(Mutex::new(Contents { items: Vec::new(), waker: None }))
    }
}

impl<T> Queue<T> {
    /// Takes what has come. `waker` is woken for the next.
    pub fn collect(&self, waker: &Waker) -> Vec<T> {
        self.wake_for_next(waker);
        self.take()
    }

    /// The waker is woken when an item comes while there is none.
    pub fn wake_for_next(&self, waker: &Waker) {
        let mut contents = self.0.lock();
        if !contents.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            contents.waker = Some(waker.clone());
        }
    }

    pub fn take(&self) -> Vec<T> {
        std::mem::take(&mut self.0.lock().items)
    }

    pub fn push(&self, item: T) {
        self.add(|items| items.push(item));
    }

    pub fn deliver(&self, new: Vec<T>) {
        self.add(|items| if items.is_empty() { *items = new } else { items.extend(new) });
    }

    /// Wakes the reader unless it has some waiting.
    #[inline]
    fn add(&self, add: impl FnOnce(&mut Vec<T>)) {
        let mut contents = self.0.lock();
        let had_any = !contents.items.is_empty();
        add(&mut contents.items);
        if had_any {
            return;
        }
        let waker = contents.waker.clone();
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
    }
}
