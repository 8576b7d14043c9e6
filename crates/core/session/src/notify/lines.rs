//! The clients that wait to take from one key stand in line, so that a new element wakes one of them: the one that came first.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;

use cellmesh_crdt::Blob;

use crate::Service;

/// A key, and what is taken from it.
type Line = (Blob, Blob);

#[derive(Default)]
pub(super) struct Lines {
    /// Those who wait, by their numbers.
    waiting: BTreeMap<Line, BTreeMap<u64, Option<Waker>>>,
    last_number: u64,
}

/// A place in one line. Leaving the first wakes the next, which must look for itself.
pub(crate) struct Place {
    service: Arc<Service>,
    line: Line,
    number: u64,
}

impl Place {
    pub fn take(service: Arc<Service>, line: Line) -> Self {
        let mut notifier = service.notifier();
        notifier.lines.last_number += 1;
        let number = notifier.lines.last_number;
        notifier.lines.waiting.entry(line.clone()).or_default().insert(number, None);
        drop(notifier);
        Self { service, line, number }
    }

    /// If it is not, `waker` is woken once it is.
    pub fn is_first(&self, waker: &Waker) -> bool {
        let mut notifier = self.service.notifier();
        let waiting = notifier.lines.waiting.get_mut(&self.line).expect("a line lasts as long as its places");
        waiting.insert(self.number, Some(waker.clone()));
        waiting.keys().next() == Some(&self.number)
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let lines = &mut self.service.notifier().lines;
        let Some(waiting) = lines.waiting.get_mut(&self.line) else { return };
        waiting.remove(&self.number);
        match waiting.first_key_value() {
            None => drop(lines.waiting.remove(&self.line)),
            Some((next, Some(waker))) if *next > self.number => waker.wake_by_ref(),
            Some(_) => {}
        }
    }
}
