//! How outcomes get back to a connection, without holding up the router.

use std::ops::{Deref, DerefMut};
use std::task::Waker;

use parking_lot::{Mutex, MutexGuard};

use super::{Outcome, Router, Ticket};

/// One session's outcomes that it has yet to take.
#[derive(Debug, Default)]
pub(crate) struct Mailbox(Mutex<Contents>);

#[derive(Debug, Default)]
struct Contents {
    outcomes: Vec<(Ticket, Outcome)>,
    waker: Option<Waker>,
}

impl Mailbox {
    /// Takes the outcomes that have come. `waker` is woken for the next.
    pub fn collect(&self, waker: &Waker) -> Vec<(Ticket, Outcome)> {
        let mut contents = self.0.lock();
        if !contents.waker.as_ref().is_some_and(|known| known.will_wake(waker)) {
            contents.waker = Some(waker.clone());
        }
        std::mem::take(&mut contents.outcomes)
    }

    pub(super) fn deliver(&self, outcomes: Vec<(Ticket, Outcome)>) {
        let mut contents = self.0.lock();
        if !contents.outcomes.is_empty() {
            return contents.outcomes.extend(outcomes);
        }
        contents.outcomes = outcomes;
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
