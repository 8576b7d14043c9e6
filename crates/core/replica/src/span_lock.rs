//! A fair lock on stretches of the ring. Holders of spans that do not overlap run side by side.

use cellmesh_crdt::Span;
use parking_lot::{Condvar, Mutex};

#[derive(Default)]
struct Queue {
    /// Holders and waiters in order of arrival, each with its ticket.
    spans: Vec<(u64, Span)>,
    tickets: u64,
}

#[derive(Default)]
pub(crate) struct SpanLock {
    queue: Mutex<Queue>,
    released: Condvar,
}

impl SpanLock {
    /// Waits for all who came earlier with an overlapping span.
    pub fn lock(&self, span: &Span) -> SpanGuard<'_> {
        let mut queue = self.queue.lock();
        queue.tickets += 1;
        let ticket = queue.tickets;
        queue.spans.push((ticket, span.clone()));
        let is_in_the_way =
            |(earlier, held): &(u64, Span)| *earlier < ticket && held.start < span.end && span.start < held.end;
        self.released.wait_while(&mut queue, |queue| queue.spans.iter().any(is_in_the_way));
        SpanGuard { lock: self, ticket }
    }
}

pub(crate) struct SpanGuard<'a> {
    lock: &'a SpanLock,
    ticket: u64,
}

impl Drop for SpanGuard<'_> {
    fn drop(&mut self) {
        self.lock.queue.lock().spans.retain(|(ticket, _)| *ticket != self.ticket);
        self.lock.released.notify_all();
    }
}
