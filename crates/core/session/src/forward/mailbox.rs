//! How jobs get to the router and outcomes get back. Connections never wait for the router's lock to do either.

use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_resp::Protocol;
use parking_lot::{Mutex, MutexGuard};

use super::{Arrival, Job, Outcome, Router, SessionId, Ticket};
use crate::access::User;

/// What a connection tells the router.
pub(crate) enum Letter {
    Jobs(Submission),
    /// The session's next reply is overdue: that with this number, or else its task's.
    Expire {
        session: SessionId,
        head: Option<u64>,
        made_by: Duration,
    },
    /// Its client has given up.
    Withdraw(SessionId),
    /// The session has ended. Its requests that have not been sent never run.
    Close(SessionId),
}

/// Some jobs of one session, in order.
pub(crate) struct Submission {
    pub session: SessionId,
    pub user: Arc<User>,
    pub protocol: Protocol,
    pub mailbox: Arc<Mailbox>,
    pub jobs: Vec<(Ticket, Job)>,
    pub arrival: Arrival,
}

/// One session's outcomes that it has yet to take.
pub(crate) type Mailbox = Queue<(Ticket, Outcome)>;

/// A queue with one reader. Its writers' own limits bound it.
#[derive(Debug)]
pub(crate) struct Queue<T>(Mutex<Contents<T>>);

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
        let mut contents = self.0.lock();
        if !contents.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            contents.waker = Some(waker.clone());
        }
        std::mem::take(&mut contents.items)
    }

    pub fn deliver(&self, items: Vec<T>) {
        let mut contents = self.0.lock();
        if !contents.items.is_empty() {
            return contents.items.extend(items);
        }
        contents.items = items;
        let waker = contents.waker.clone();
        drop(contents);
        waker.into_iter().for_each(Waker::wake);
    }
}

/// The locked router. Threads are woken only once it is unlocked, or they would wake just to wait for it.
pub(crate) struct LockedRouter<'a>(Option<MutexGuard<'a, Router>>);

impl<'a> LockedRouter<'a> {
    pub fn new(router: &'a Mutex<Router>) -> Self {
        Self(Some(router.lock()))
    }
}

impl Deref for LockedRouter<'_> {
    type Target = Router;

    fn deref(&self) -> &Router {
        self.0.as_ref().expect("it is locked until it is dropped")
    }
}

impl DerefMut for LockedRouter<'_> {
    fn deref_mut(&mut self) -> &mut Router {
        self.0.as_mut().expect("it is locked until it is dropped")
    }
}

impl Drop for LockedRouter<'_> {
    fn drop(&mut self) {
        let (deliveries, driver) = (self.take_deliveries(), self.due_driver.take());
        self.0 = None;
        driver.into_iter().for_each(Waker::wake);
        deliveries.into_iter().for_each(|(mailbox, outcomes)| mailbox.deliver(outcomes));
    }
}
