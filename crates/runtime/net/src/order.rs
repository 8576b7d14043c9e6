//! Puts a lane's messages back in order when they come over two connections, some of them over both.

use std::collections::BTreeMap;

use bytes::Bytes;

#[derive(Default)]
pub(crate) struct Order {
    next: u64,
    early: BTreeMap<u64, Bytes>,
}

impl Order {
    /// Returns the message if it is the next, after which [`Self::pop`] gives those that waited for it.
    pub(crate) fn push(&mut self, number: u64, message: Bytes) -> Option<Bytes> {
        if number > self.next {
            self.early.insert(number, message);
            return None;
        }
        (number == self.next).then(|| self.next += 1).map(|()| message)
    }

    pub(crate) fn pop(&mut self) -> Option<Bytes> {
        self.early.remove(&self.next).inspect(|_| self.next += 1)
    }
}
