//! A queue that gives each connection the same share of bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

pub(super) struct FairQueue<T> {
    queues: BTreeMap<u16, VecDeque<T>>,
    /// The connections that have a queue, by the bytes that they have had. A new one starts level with the last served.
    turns: BTreeSet<(usize, u16)>,
    level: usize,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        Self { queues: BTreeMap::new(), turns: BTreeSet::new(), level: 0 }
    }
}

impl<T> FairQueue<T> {
    pub fn is_empty(&self) -> bool {
        self.queues.is_empty()
    }

    pub fn push(&mut self, connection: u16, item: T) {
        let queue = self.queues.entry(connection).or_default();
        if queue.is_empty() {
            self.turns.insert((self.level, connection));
        }
        queue.push_back(item);
    }

    /// Gives the next item to `serve`, which returns the bytes that it took. Returns those, unless the queue is empty.
    pub fn serve(&mut self, serve: impl FnOnce(T) -> usize) -> Option<usize> {
        let (level, connection) = self.turns.pop_first()?;
        let queue = self.queues.get_mut(&connection)?;
        let bytes = serve(queue.pop_front()?);
        self.level = level;
        if queue.is_empty() {
            self.queues.remove(&connection);
        } else {
            self.turns.insert((level + bytes, connection));
        }
        Some(bytes)
    }
}
