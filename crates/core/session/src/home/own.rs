//! This cell's own replica as the home of requests that its connections cannot run themselves.

use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::Now;
use cellmesh_replica::Lsn;

use super::Home;
use crate::Service;

/// Runs the requests that must first wait for this cell's replica to have what their sessions have seen elsewhere.
pub struct OwnHome(Home);

impl OwnHome {
    /// A cell needs exactly one.
    pub fn new(service: Arc<Service>) -> Self {
        let (cell, tier) = (service.executor.cell.clone(), service.executor.tier);
        Self(Home { is_own: true, ..Home::new(service, cell, tier) })
    }

    /// Runs requests, and passes on the answers that may go. It may read the disk.
    ///
    /// Call it again when `waker` is woken, when the returned uptime has come, and when the awaited log is synced.
    pub fn poll(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        for message in self.0.service.forwarder.collect_own_asks(waker) {
            self.0.handle_asks(&message, now).expect("a cell understands its own requests");
        }
        let wake_at = self.0.poll(waker, now);
        if self.answer(now) && !self.0.wants_input() { Some(now.uptime) } else { wake_at }
    }

    /// Passes on the answers that may go, and returns whether there were any.
    pub fn answer(&mut self, now: Now) -> bool {
        let mut has_answered = false;
        while let Some(message) = self.0.poll_transmit() {
            self.0.service.handle_answers(&self.0.peer, &message, now).expect("a cell understands its own answers");
            has_answered = true;
        }
        has_answered
    }

    /// The place in the log that the next answers wait for.
    pub fn awaited_lsn(&self) -> Option<Lsn> {
        self.0.awaited_lsn()
    }
}
