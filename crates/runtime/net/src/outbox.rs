//! The messages that wait on each lane, and the order in which their pieces go out.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

use crate::{Lane, wire};

/// After this many bytes of other lanes, the last lane that waits gets one turn. Forwarded requests can fill a thin
/// link, and merging must still make progress.
const OVERTAKEN_BYTES_MAX: usize = 4 * wire::PIECE_BYTES_MAX;

#[derive(Default)]
struct Queue {
    messages: VecDeque<Bytes>,
    bytes: usize,
    /// Bytes of more urgent lanes that went out since this one last had a turn.
    overtaken_bytes: usize,
}

#[derive(Default)]
pub(crate) struct Outbox {
    queues: [Queue; Lane::ALL.len()],
}

impl Outbox {
    pub(crate) fn push(&mut self, lane: Lane, message: Bytes) {
        let queue = &mut self.queues[lane as usize];
        queue.bytes += message.len();
        queue.messages.push_back(message);
    }

    pub(crate) fn queued_bytes(&self, lane: Lane) -> usize {
        self.queues[lane as usize].bytes
    }

    /// Appends the next piece to `out` and returns its lane. Bulk data goes only if `bulk_bytes_max` is not zero, in a
    /// piece of at most that size.
    pub(crate) fn pop_piece(&mut self, bulk_bytes_max: usize, out: &mut BytesMut) -> Option<Lane> {
        let waiting = Lane::ALL.into_iter().filter(|&lane| {
            !self.queues[lane as usize].messages.is_empty() && (lane < Lane::Fetch || bulk_bytes_max > 0)
        });
        let lane = waiting.min_by_key(|&lane| self.queues[lane as usize].overtaken_bytes < OVERTAKEN_BYTES_MAX)?;
        let limit = if lane >= Lane::Fetch { bulk_bytes_max } else { usize::MAX }.min(wire::PIECE_BYTES_MAX);

        let queue = &mut self.queues[lane as usize];
        let message = queue.messages.front_mut()?;
        let length = message.len().min(limit);
        let last = length == message.len();
        wire::put_data(out, lane, last, &message[..length]);
        message.advance(length);
        if last {
            queue.messages.pop_front();
        }
        queue.bytes -= length;
        queue.overtaken_bytes = 0;
        for later in self.queues[lane as usize + 1..].iter_mut().filter(|queue| !queue.messages.is_empty()) {
            later.overtaken_bytes += length;
        }
        Some(lane)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lanes_in_order(outbox: &mut Outbox, bulk_bytes_max: usize) -> Vec<Lane> {
        std::iter::from_fn(|| outbox.pop_piece(bulk_bytes_max, &mut BytesMut::new())).collect()
    }

    #[test]
    fn an_urgent_message_overtakes_one_that_is_half_sent() {
        let mut outbox = Outbox::default();
        outbox.push(Lane::SyncBulk, vec![0; 300].into());
        assert_eq!(outbox.pop_piece(100, &mut BytesMut::new()), Some(Lane::SyncBulk));
        outbox.push(Lane::Forward, "get".into());
        outbox.push(Lane::Control, Bytes::new());
        assert_eq!(lanes_in_order(&mut outbox, 100), [Lane::Control, Lane::Forward, Lane::SyncBulk, Lane::SyncBulk]);
    }

    #[test]
    fn a_closed_window_holds_back_only_bulk() {
        let mut outbox = Outbox::default();
        outbox.push(Lane::SyncBulk, "frame".into());
        outbox.push(Lane::SyncControl, "credit".into());
        assert_eq!(lanes_in_order(&mut outbox, 0), [Lane::SyncControl]);
        assert_eq!(outbox.queued_bytes(Lane::SyncBulk), 5);
    }

    #[test]
    fn a_full_urgent_lane_does_not_starve_bulk() {
        let mut outbox = Outbox::default();
        outbox.push(Lane::Forward, vec![0; 10 * wire::PIECE_BYTES_MAX].into());
        outbox.push(Lane::SyncBulk, "frame".into());
        assert_eq!(lanes_in_order(&mut outbox, 100).iter().position(|&lane| lane == Lane::SyncBulk), Some(4));
    }
}
