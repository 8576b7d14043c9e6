//! Requests that wait for the replica. Each is woken once by its event, and costs nothing until then.
//!
//! An event may come between a request's refusal and its call here. So each call looks once more, or says that its caller must.

use std::collections::HashSet;
use std::task::Waker;

use parking_lot::Mutex;

use crate::{Event, Lsn, Replica};

#[derive(Default)]
pub(crate) struct Waiters {
    room: Line,
    knowledge: Line,
    log: Line,
    copies: Line,
}

/// Wakers in the order in which they came, each once.
#[derive(Default)]
struct Line(Mutex<(Vec<Waker>, HashSet<usize>)>);

impl Line {
    fn join(&self, waker: &Waker) {
        let (wakers, known) = &mut *self.0.lock();
        if known.insert(waker.data().addr()) {
            wakers.push(waker.clone());
        }
    }

    fn wake(&self) {
        let (wakers, _) = std::mem::take(&mut *self.0.lock());
        wakers.into_iter().for_each(Waker::wake);
    }
}

impl Waiters {
    pub fn handle(&self, event: Event) {
        match event {
            Event::Relieved => self.room.wake(),
            Event::Published => self.knowledge.wake(),
            Event::Synced(_) => self.log.wake(),
            Event::HealthChanged => [&self.room, &self.knowledge, &self.log].into_iter().for_each(Line::wake),
            _ => {}
        }
    }
}

impl Replica {
    /// After [`Refusal::Busy`](crate::Refusal::Busy), wakes this when the disk has caught up or a shut key opens.
    ///
    /// Returns whether that is sure to come. If not, the cause was another or has passed, and the caller sets a timer too.
    #[must_use]
    pub fn wake_when_relieved(&self, waker: &Waker) -> bool {
        self.health.waiters.room.join(waker);
        self.makes_writes_wait()
    }

    /// Wakes this when more knowledge is published. Call it before the look that finds the knowledge short.
    pub fn wake_when_published(&self, waker: &Waker) {
        self.health.waiters.knowledge.join(waker);
    }

    /// Wakes this when another cell may have confirmed more of this one's writes. Call it before the look that finds too few.
    pub fn wake_when_confirmed(&self, waker: &Waker) {
        self.health.waiters.copies.join(waker);
    }

    /// Says that a core cell's answer has come, which may confirm writes.
    pub fn note_confirmation(&self) {
        self.health.waiters.copies.wake();
    }

    /// Wakes this when more of the log is synced or the disk fails, and at once if it is synced up to here.
    pub fn wake_when_synced(&self, lsn: Lsn, waker: &Waker) {
        self.health.waiters.log.join(waker);
        if self.synced() >= lsn {
            waker.wake_by_ref();
        }
    }
}
