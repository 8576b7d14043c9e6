//! Commands of several steps, such as `SCAN` and `WAIT`.
//!
//! Each is an async function that its connection polls. It reaches the world only through a [`Port`], so it needs no
//! runtime and replays exactly. The connection runs no later command meanwhile, but for those that may [pass](super::passing).

use std::future::poll_fn;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::task::{Context, Poll, Waker};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Now, Position};
use cellmesh_replica::Lsn;
use cellmesh_resp::{Protocol, Reply};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

use super::Session;
use super::keepalive::Keepalive;
use super::passing::Passable;
use super::replies::unanswered;
use super::split::Join;
use super::unsaved::{Basis, SLOW_DISK};
use crate::forward::{Failure, Job, Outcome};
use crate::work::Claim;
use crate::{Pending, Service};

/// How a task ends.
pub(crate) enum Ending {
    Reply(Reply),
    /// A change to the session, which gives the reply.
    Change(Box<dyn FnOnce(&mut Session) -> Reply + Send>),
    /// A reply that is RESP already, and the place in the log that it waits for.
    Encoded(Blob, Lsn),
    /// The RESP reply of a pop, with the claim of the elements in it.
    Popped(Blob, Box<Claim>),
    /// The reply is made from those of these jobs, and later commands need not wait for them.
    Jobs(Vec<Job>, Join),
    /// It was a [prelude](super::Next::Prelude), and has no reply.
    Nothing,
    /// The connection closes in place of a reply.
    HangUp,
}

impl From<Reply> for Ending {
    fn from(reply: Reply) -> Self {
        Self::Reply(reply)
    }
}

/// A task's way to its connection.
#[derive(Clone)]
pub(crate) struct Port {
    pub service: Arc<Service>,
    pub protocol: Protocol,
    exchange: Arc<Mutex<Exchange>>,
}

/// A write that got its saved reply: its dots with their cells, unless they have come with an answer, and where its keys lie.
type Repeat = (Vec<(CellId, Dot)>, Vec<Position>);

#[derive(Default)]
struct Exchange {
    now: Now,
    deadline: Duration,
    is_renewed: bool,
    is_lifted: bool,
    has_given_up: bool,
    is_deserted: bool,
    has_waited_to_take: bool,
    wake_at: Option<Duration>,
    jobs: Vec<Job>,
    outcomes: Vec<Option<Outcome>>,
    /// Whether each job of the present step is a write.
    writes: Vec<bool>,
    repeats: Vec<Repeat>,
    /// The place in the log that the outcomes so far rest on.
    lsn: Lsn,
}

pub(crate) struct Task {
    pub(super) keepalive: Keepalive,
    future: Pending<Result<Ending, Failure>>,
    exchange: Arc<Mutex<Exchange>>,
    /// What its reply rests on.
    pub(super) basis: Basis,
    /// Unless every later command must wait for it.
    pub(super) passable: Option<Passable>,
}

/// What a task wants after being polled.
pub(super) enum Progress {
    Ended(Ending),
    Waiting { jobs: Vec<Job>, wake_at: Option<Duration> },
}

impl Task {
    pub fn new<F>(service: Arc<Service>, protocol: Protocol, start: impl FnOnce(Port) -> F) -> Self
    where
        F: Future<Output = Result<Ending, Failure>> + Send + 'static,
    {
        let exchange = Arc::default();
        let future = Box::pin(start(Port { service, protocol, exchange: Arc::clone(&exchange) }));
        Self { keepalive: Keepalive::default(), future, exchange, basis: Basis::default(), passable: None }
    }

    pub(super) fn poll(&mut self, deadline: Duration, waker: &Waker, now: Now) -> Progress {
        let mut exchange = self.exchange.lock();
        (exchange.now, exchange.deadline) = (now, deadline);
        drop(exchange);
        match self.future.as_mut().poll(&mut Context::from_waker(waker)) {
            Poll::Ready(ending) => Progress::Ended(ending.unwrap_or_else(|failure| Ending::Reply(failure.into()))),
            Poll::Pending => {
                let mut exchange = self.exchange.lock();
                Progress::Waiting { jobs: std::mem::take(&mut exchange.jobs), wake_at: exchange.wake_at.take() }
            }
        }
    }

    /// Says that its client has closed its side, or may have done so unnoticed.
    /// Returns whether that is news.
    pub(super) fn desert(&self) -> bool {
        !std::mem::replace(&mut self.exchange.lock().is_deserted, true)
    }

    /// Whether it is a pop, a move or a group's read that has found nothing at first, and so waits.
    pub(super) fn waits_to_take(&self) -> bool {
        self.exchange.lock().has_waited_to_take
    }

    pub(super) fn has_deadline(&self) -> bool {
        !self.exchange.lock().is_lifted
    }

    pub(super) fn take_renewal(&self) -> bool {
        std::mem::take(&mut self.exchange.lock().is_renewed)
    }

    pub(super) fn take_repeats(&self) -> Vec<Repeat> {
        std::mem::take(&mut self.exchange.lock().repeats)
    }

    /// Whether it waits for the outcome of a job.
    pub(super) fn awaits_jobs(&self) -> bool {
        self.exchange.lock().outcomes.iter().any(Option::is_none)
    }

    pub(super) fn deliver(&mut self, index: usize, outcome: Outcome, lsn: Lsn) {
        let mut exchange = self.exchange.lock();
        if let Some(place) = exchange.outcomes.get_mut(index).filter(|place| place.is_none()) {
            (*place, self.basis.lsn) = (Some(outcome), self.basis.lsn.max(lsn));
            exchange.lsn = self.basis.lsn;
        }
    }

    /// Fails the jobs that it waits for.
    pub(super) fn give_up(&self) {
        let Exchange { outcomes, writes, has_given_up, .. } = &mut *self.exchange.lock();
        *has_given_up = true;
        for (place, is_write) in outcomes.iter_mut().zip(writes) {
            place.get_or_insert_with(|| Outcome::Failed(unanswered(*is_write)));
        }
    }
}

impl Port {
    pub fn now(&self) -> Now {
        self.exchange.lock().now
    }

    /// The uptime at which the task must stop waiting. Its jobs see to that themselves.
    pub fn deadline(&self) -> Duration {
        self.exchange.lock().deadline
    }

    /// Starts the wait again, for a task that is long only because it has much to do.
    pub fn renew_deadline(&self) {
        let mut exchange = self.exchange.lock();
        (exchange.is_renewed, exchange.is_lifted, exchange.has_given_up) = (true, false, false);
    }

    /// Lets the task wait for as long as it likes, while its client is there.
    pub fn lift_deadline(&self) {
        self.exchange.lock().is_lifted = true;
    }

    /// Says that it begins to wait for something to take.
    pub fn begin_wait_to_take(&self) {
        self.exchange.lock().has_waited_to_take = true;
    }

    /// Counts a write that got its saved reply among the connection's own.
    pub fn note_repeat(&self, dots: impl IntoIterator<Item = (CellId, Dot)>, positions: &[Position]) {
        self.exchange.lock().repeats.push((dots.into_iter().collect(), positions.to_vec()));
    }

    /// Whether the cell is stopping. It waits for no task without a deadline, so one that can should answer now.
    pub fn is_stopping(&self) -> bool {
        self.service.is_stopping.load(Ordering::Acquire)
    }

    /// Whether the client has closed its side.
    pub fn is_deserted(&self) -> bool {
        self.exchange.lock().is_deserted
    }

    /// Waits for this, or until the cell is stopping.
    pub async fn until_stop<T>(&self, wait: impl Future<Output = T>) -> Option<T> {
        let mut wait = pin!(wait);
        poll_fn(|context| if self.is_stopping() { Poll::Ready(None) } else { wait.as_mut().poll(context).map(Some) })
            .await
    }

    /// Runs the jobs side by side. Their outcomes come in the same order.
    pub async fn run_all(&self, jobs: Vec<Job>) -> Vec<Outcome> {
        self.run_within(jobs, None).await.into_iter().flatten().collect()
    }

    /// The same, but the outcomes that take too long are left out.
    pub async fn run_within(&self, jobs: Vec<Job>, time_max: Option<Duration>) -> Vec<Option<Outcome>> {
        let until = {
            let mut exchange = self.exchange.lock();
            exchange.writes = jobs.iter().map(|job| job.is_write).collect();
            (exchange.outcomes, exchange.jobs) = (vec![None; jobs.len()], jobs);
            time_max.map(|time_max| exchange.now.uptime + time_max)
        };
        poll_fn(|_| {
            let mut exchange = self.exchange.lock();
            let is_late = exchange.jobs.is_empty() && until.is_some_and(|until| exchange.now.uptime >= until);
            if is_late || exchange.outcomes.iter().all(Option::is_some) {
                return Poll::Ready(std::mem::take(&mut exchange.outcomes));
            }
            exchange.wake_at = until;
            Poll::Pending
        })
        .await
    }

    /// The same for their replies. One that takes too long is [`Failure::Behind`].
    pub async fn replies_within(&self, jobs: Vec<Job>, time_max: Option<Duration>) -> Vec<Result<Blob, Failure>> {
        let outcomes = self.run_within(jobs, time_max).await;
        outcomes.into_iter().map(|outcome| outcome.map_or(Err(Failure::Behind), Outcome::into_reply)).collect()
    }

    pub async fn run(&self, job: Job) -> Outcome {
        self.run_all(vec![job]).await.remove(0)
    }

    /// Runs a job whose reply is a value.
    pub async fn fetch<T: DeserializeOwned>(&self, job: Job) -> Result<T, Failure> {
        self.run(job).await.into_value()
    }

    pub async fn sleep(&self, duration: Duration) {
        let until = self.now().uptime + duration;
        poll_fn(|_| {
            let mut exchange = self.exchange.lock();
            if exchange.now.uptime >= until {
                return Poll::Ready(());
            }
            exchange.wake_at = Some(until);
            Poll::Pending
        })
        .await;
    }

    /// Waits until the disk can hold back no reply that rests on the outcomes so far.
    pub async fn outcomes_saved(&self) -> Result<(), Failure> {
        let lsn = self.exchange.lock().lsn;
        self.synced(lsn).await
    }

    /// Waits until the log is on disk up to this place.
    pub async fn synced(&self, lsn: Lsn) -> Result<(), Failure> {
        let replica = &self.service.executor.replica;
        poll_fn(|context| {
            if replica.synced() >= lsn {
                return Poll::Ready(Ok(()));
            }
            replica.wake_when_synced(lsn, context.waker());
            replica.check_saving()?;
            let has_given_up = self.exchange.lock().has_given_up;
            if has_given_up { Poll::Ready(Err(Failure::Refused(SLOW_DISK.into()))) } else { Poll::Pending }
        })
        .await
    }
}
