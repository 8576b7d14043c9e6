//! The queue that paces the messages of one link.

use std::collections::VecDeque;

use cellmesh_crdt::Tier;

use super::wire::Message;

/// Messages overtake a backlog, so only this much may be under way. It leaves a backlog most of a satellite link.
fn window_bytes(tiers: [Tier; 2]) -> usize {
    if tiers.contains(&Tier::Field) { 32 << 10 } else { 256 << 10 }
}

/// The windows' worth of events that may wait, before their subscribers count as having fallen behind.
const QUEUED_WINDOWS_MAX: usize = 32;
/// A few large messages do not make them that.
const OVERSIZE_BYTES_FREE: usize = 16 << 20;
/// More than those windows have room for.
const QUEUED_MESSAGES_MAX: usize = 1 << 20;

/// The messages for one link.
#[derive(Default)]
pub(super) struct Outbox {
    window_bytes: usize,
    queue: VecDeque<Vec<u8>>,
    queued_bytes: usize,
    in_flight_bytes: usize,
    taken_bytes: usize,
    /// Of the queued bytes, those by which single messages pass the window.
    oversize_bytes: usize,
    /// All that it has ever been given.
    pub pushed_bytes: u64,
    /// Whether each end has said that more waits than its window has room for.
    is_behind: bool,
    pub is_peer_behind: bool,
}

impl Outbox {
    pub fn new(tiers: [Tier; 2]) -> Self {
        Self { window_bytes: window_bytes(tiers), ..Self::default() }
    }

    pub fn push(&mut self, message: &Message) {
        let encoded = encode(message);
        self.queued_bytes += encoded.len();
        self.oversize_bytes += encoded.len().saturating_sub(self.window_bytes);
        self.pushed_bytes += encoded.len() as u64;
        self.queue.push_back(encoded);
    }

    pub fn is_full(&self) -> bool {
        self.is_overfull(1)
    }

    /// Whether the peer's subscribers may be sent more.
    pub fn keeps_up(&self) -> bool {
        self.queued_bytes - self.oversize_bytes.min(OVERSIZE_BYTES_FREE) <= self.window_bytes * QUEUED_WINDOWS_MAX
    }

    /// How many of the pushed bytes the peer has said that it has taken.
    pub fn confirmed_bytes(&self) -> u64 {
        self.pushed_bytes - (self.queued_bytes + self.in_flight_bytes) as u64
    }

    /// Whether the peer will say so of more. It does not for the last few.
    pub fn awaits_confirmation(&self) -> bool {
        !self.queue.is_empty() || self.in_flight_bytes >= self.window_bytes / 4
    }

    /// Whether it has this many times what makes it full.
    pub fn is_overfull(&self, times: usize) -> bool {
        self.queued_bytes > self.window_bytes * QUEUED_WINDOWS_MAX * times
    }

    /// Decodes a batch from the peer, and keeps the accounts of both directions.
    pub fn receive(&mut self, mut batch: &[u8]) -> Result<Vec<Message>, postcard::Error> {
        let mut messages = Vec::new();
        cellmesh_forward::begin_message(batch.len());
        while !batch.is_empty() {
            let (message, rest) = postcard::take_from_bytes(batch)?;
            if let Message::Taken(bytes) = message {
                self.in_flight_bytes = self.in_flight_bytes.saturating_sub(bytes);
            } else if let Message::Behind(is_behind) = message {
                self.is_peer_behind = is_behind;
            } else if self.taken_bytes >= self.window_bytes || self.queue.len() > QUEUED_MESSAGES_MAX {
                // The peer has passed its window, or asks on and takes no answers.
                return Err(postcard::Error::DeserializeBadEncoding);
            } else {
                self.taken_bytes += batch.len() - rest.len();
                messages.push(message);
            }
            batch = rest;
        }
        Ok(messages)
    }

    /// Unless this cell `wants_more`, the peer is not told what was taken, and so stops at the end of its window.
    pub fn poll_transmit(&mut self, wants_more: bool, tells_if_behind: bool) -> Option<Vec<u8>> {
        let mut batch = Vec::new();
        if wants_more && self.taken_bytes >= self.window_bytes / 4 {
            batch = encode(&Message::Taken(std::mem::take(&mut self.taken_bytes)));
        }
        while self.in_flight_bytes < self.window_bytes
            && let Some(message) = self.queue.pop_front()
        {
            self.queued_bytes -= message.len();
            self.oversize_bytes -= message.len().saturating_sub(self.window_bytes);
            self.in_flight_bytes += message.len();
            batch.extend(message);
        }
        if tells_if_behind && self.is_behind == self.queue.is_empty() {
            self.is_behind = !self.is_behind;
            batch.extend(encode(&Message::Behind(self.is_behind)));
        }
        Some(batch).filter(|batch| !batch.is_empty())
    }
}

fn encode(message: &Message) -> Vec<u8> {
    postcard::to_stdvec(message).expect("a vector takes any message")
}

#[cfg(test)]
mod tests {
    use cellmesh_crdt::Spans;

    use super::*;
    use crate::notify::wire::Ask;

    #[test]
    fn a_peer_may_fill_its_window_and_no_more() {
        let [mut sender, mut receiver] = [(); 2].map(|()| Outbox::new([Tier::Core, Tier::Field]));
        (0..100_000).for_each(|id| sender.push(&Message::Ask(id, Ask::Stop(Spans::new()))));
        let batch = sender.poll_transmit(true, false).unwrap();
        assert!(receiver.receive(&batch).is_ok() && receiver.receive(&batch).is_err());
    }
}
