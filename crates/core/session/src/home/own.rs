//! This cell's own replica as the home of requests that its connections cannot run themselves.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_forward::Uptake;
use cellmesh_replica::Lsn;

use super::Home;
use crate::Service;
use crate::work::Roundup;

/// Runs the requests that must first wait for this cell's replica to have what their sessions have seen elsewhere.
pub struct OwnHome {
    home: Home,
    /// For each kind of ask that it takes, whether that is walks.
    kinds: &'static [bool],
    roundup: Roundup,
}

impl OwnHome {
    /// A cell needs exactly one, or else one [pair](Self::pair).
    pub fn new(service: Arc<Service>) -> Self {
        Self::of_kinds(service, &[false, true])
    }

    /// Two that can run side by side, so that a walk over many keys holds up no other request.
    pub fn pair(service: &Arc<Service>) -> [Self; 2] {
        [&[false], &[true]].map(|kinds| Self::of_kinds(service.clone(), kinds))
    }

    fn of_kinds(service: Arc<Service>, kinds: &'static [bool]) -> Self {
        let (cell, tier) = (service.executor.cell.clone(), service.executor.tier);
        Self { home: Home { is_own: true, ..Home::new(service, cell, tier) }, kinds, roundup: Roundup::default() }
    }

    /// Runs requests, and passes on the answers that may go. It may read the disk.
    ///
    /// Call it again when `waker` is woken, when the returned uptime has come, and when the awaited log is synced.
    pub fn poll(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        for &of_walks in self.kinds {
            for message in self.home.service.forwarder.collect_own_asks(of_walks, waker) {
                self.home.handle_asks(&message, now).expect("a cell understands its own requests");
            }
        }
        let look_at =
            if self.kinds.contains(&false) { self.roundup.poll(&self.home.service, waker, now) } else { None };
        let wake_at = self.home.poll(waker, now).into_iter().chain(look_at).min();
        if self.answer(now) && !self.home.wants_input() { Some(now.uptime) } else { wake_at }
    }

    /// Passes on the answers that may go, and returns whether there were any.
    pub fn answer(&mut self, now: Now) -> bool {
        let mut has_answered = false;
        while let Some(message) = self.home.poll_transmit() {
            self.home
                .service
                .handle_answers(&self.home.peer, &message, Uptake::AtOnce, now)
                .expect("a cell understands its own answers");
            has_answered = true;
        }
        has_answered
    }

    /// The place in the log that the next answers wait for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.home.awaited_lsn()
    }
}
