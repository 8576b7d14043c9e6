//! Waiting for the next change to some keys, at no cost to the links meanwhile.
//!
//! A bell is an interest whose replicas end their part at the first change, and do not name it. It rings when any part ends,
//! also for a move or a broken link. So whoever has looked since it was set misses no change by waiting for it.

use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Poll, Waker};

use cellmesh_crdt::CellId;
use itertools::Itertools;

use super::interest::Interest;
use super::wire::InterestId;
use super::{Notifier, Topic};
use crate::Service;
use crate::access::User;

/// It rings once.
pub(crate) struct Bell {
    service: Arc<Service>,
    id: InterestId,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum BellState {
    /// Some replica has yet to begin.
    Asked,
    Set,
    Rung,
}

impl Bell {
    /// For the keys that match the pattern, at the replicas where this user's kind of client reads.
    pub fn new(service: Arc<Service>, user: Arc<User>, is_led: bool, pattern: &[u8]) -> Self {
        Self::of_topic(service, Interest::new(Topic::of_bell(pattern), user, is_led))
    }

    /// For one key, at this cell's replica if it has one. A cluster client's look may read that too, whichever cell leads by then.
    pub fn of_key(service: Arc<Service>, user: Arc<User>, key: &[u8]) -> Self {
        Self::of_topic(service, Interest::new(Topic::of_key(key), user, false))
    }

    fn of_topic(service: Arc<Service>, interest: Interest) -> Self {
        let mut notifier = service.notifier();
        let id = notifier.add_interest(interest);
        notifier.bells.insert(id, None);
        drop(notifier);
        Self { service, id }
    }

    pub fn state(&self) -> BellState {
        self.service.notifier().bell_state(self.id)
    }

    /// Waits until it is in another state.
    pub async fn leave(&self, state: BellState) {
        poll_fn(|context| if self.watch(context.waker()) == state { Poll::Pending } else { Poll::Ready(()) }).await;
    }

    /// Its state. `waker` is woken when that changes.
    pub fn watch(&self, waker: &Waker) -> BellState {
        let mut notifier = self.service.notifier();
        // A home tells a field cell nothing of a key that the user has lost. Each change of the users polls all connections.
        let is_closed = |it: &Interest| it.topic.key().is_some() && !it.topic.is_open_to(&it.user);
        if notifier.interests.get(&self.id).is_some_and(is_closed) {
            notifier.ring(self.id);
        }
        notifier.bells.entry(self.id).and_modify(|known| *known = Some(waker.clone()));
        notifier.bell_state(self.id)
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        self.service.notifier().ring(self.id);
    }
}

impl Notifier {
    fn bell_state(&self, id: InterestId) -> BellState {
        match self.interests.get(&id) {
            Some(interest) if interest.has_begun(None) => BellState::Set,
            Some(_) => BellState::Asked,
            None => BellState::Rung,
        }
    }

    pub(super) fn ring(&mut self, id: InterestId) {
        if let Some(waker) = self.bells.remove(&id) {
            self.end_interest(id);
            waker.into_iter().for_each(Waker::wake);
        }
    }

    /// Rings those that rely on this cell.
    pub(super) fn ring_bells_at(&mut self, peer: &CellId) {
        let ids = self.bells.keys().copied().filter(|id| self.interests[id].listens_to(peer)).collect_vec();
        ids.into_iter().for_each(|id| self.ring(id));
    }
}
