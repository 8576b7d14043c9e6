//! The messages that wait on each lane, and the order in which their pieces go out.

use std::collections::VecDeque;

use bytes::{Buf, Bytes, BytesMut};

use crate::link::Carrier;
use crate::{Lane, wire};

/// After this many bytes of other lanes, a lane that waits gets one whole piece, even if the pacer's window is shut.
/// Forwarded requests can fill a thin link, and merging must still make progress.
const OVERTAKEN_BYTES_MAX: usize = 4 * wire::PIECE_BYTES_MAX;

/// Copies of urgent messages may add one byte to the first connection for so many of its others.
const BYTES_PER_COPIED_BYTE: usize = 32;
/// The most that is saved up for copies.
const COPY_BYTES_MAX: usize = 4096;

#[derive(Default)]
struct Queue {
    /// Each with its number in the lane.
    messages: VecDeque<(u64, Bytes)>,
    /// The number that the peer gives the next piece's message, unless it is told another.
    implied_number: u64,
    bytes: usize,
    /// Bytes of more urgent lanes that went out since this one last had a turn.
    overtaken_bytes: usize,
}

impl Queue {
    fn push(&mut self, number: u64, message: Bytes) {
        self.bytes += message.len();
        self.messages.push_back((number, message));
    }
}

#[derive(Default)]
pub(crate) struct Outbox {
    /// For each [`Carrier`].
    queues: [[Queue; Lane::ALL.len()]; 2],
    pushed: [u64; Lane::ALL.len()],
    pub(crate) has_second: bool,
    /// The bytes of other lanes that copies have not yet used their share of.
    uncopied_bytes: usize,
}

impl Outbox {
    /// Returns the connections that will carry it.
    pub(crate) fn push(&mut self, lane: Lane, message: Bytes) -> &'static [Carrier] {
        let carriers: &[_] = match self.uncopied_bytes.checked_sub(message.len() * BYTES_PER_COPIED_BYTE) {
            _ if !self.has_second || !Lane::URGENT.contains(&lane) => &[Carrier::First],
            Some(left_bytes) => {
                self.uncopied_bytes = left_bytes;
                &[Carrier::First, Carrier::Second]
            }
            None => &[Carrier::Second],
        };
        let (number, (last, others)) = (self.pushed[lane as usize], carriers.split_last().expect("there is one"));
        self.pushed[lane as usize] += 1;
        others.iter().for_each(|carrier| self.queues[*carrier as usize][lane as usize].push(number, message.clone()));
        self.queues[*last as usize][lane as usize].push(number, message);
        carriers
    }

    pub(crate) fn queued_bytes(&self, lane: Lane) -> usize {
        self.queues.iter().map(|queues| queues[lane as usize].bytes).sum()
    }

    /// Appends the connection's next piece to `out` and returns its lane. Bulk data goes in pieces of at most
    /// `bulk_bytes_max`, and so waits while that is zero, unless it has been overtaken for long.
    pub(crate) fn pop_piece(&mut self, carrier: Carrier, bulk_bytes_max: usize, out: &mut BytesMut) -> Option<Lane> {
        let queues = &mut self.queues[carrier as usize];
        let is_overdue = |lane: Lane| queues[lane as usize].overtaken_bytes >= OVERTAKEN_BYTES_MAX;
        let limit_of = |lane: Lane| if lane >= Lane::Fetch && !is_overdue(lane) { bulk_bytes_max } else { usize::MAX };
        let waiting = Lane::ALL.into_iter().filter(|&lane| !queues[lane as usize].messages.is_empty());
        let lane = waiting.filter(|&lane| limit_of(lane) > 0).min_by_key(|&lane| !is_overdue(lane))?;
        let limit = limit_of(lane).min(wire::PIECE_BYTES_MAX);

        let queue = &mut queues[lane as usize];
        let (number, message) = queue.messages.front_mut()?;
        if std::mem::replace(&mut queue.implied_number, *number) != *number {
            wire::put_number(out, lane, *number);
        }
        let length = message.len().min(limit);
        let last = length == message.len();
        wire::put_data(out, lane, last, &message[..length]);
        message.advance(length);
        if last {
            queue.messages.pop_front();
            queue.implied_number += 1;
        }
        queue.bytes -= length;
        queue.overtaken_bytes = 0;
        for later in queues[lane as usize + 1..].iter_mut().filter(|queue| !queue.messages.is_empty()) {
            later.overtaken_bytes += length;
        }
        if !Lane::URGENT.contains(&lane) {
            self.uncopied_bytes = (self.uncopied_bytes + length).min(COPY_BYTES_MAX * BYTES_PER_COPIED_BYTE);
        }
        Some(lane)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn lanes_in_order(outbox: &mut Outbox, bulk_bytes_max: usize) -> Vec<Lane> {
        std::iter::from_fn(|| outbox.pop_piece(Carrier::First, bulk_bytes_max, &mut BytesMut::new())).collect()
    }

    #[test]
    fn an_urgent_message_overtakes_one_that_is_half_sent() {
        let mut outbox = Outbox::default();
        outbox.push(Lane::SyncBulk, vec![0; 300].into());
        assert_eq!(outbox.pop_piece(Carrier::First, 100, &mut BytesMut::new()), Some(Lane::SyncBulk));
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
        for bulk_bytes_max in [100, 0] {
            let mut outbox = Outbox::default();
            outbox.push(Lane::Forward, vec![0; 10 * wire::PIECE_BYTES_MAX].into());
            outbox.push(Lane::SyncBulk, vec![0; wire::PIECE_BYTES_MAX].into());
            let lanes = lanes_in_order(&mut outbox, bulk_bytes_max);
            assert_eq!((lanes.iter().position(|&lane| lane == Lane::SyncBulk), lanes.len()), (Some(4), 11));
        }
    }

    #[test]
    fn with_a_second_connection_the_first_carries_only_a_few_copies_of_urgent_messages() {
        let mut outbox = Outbox { has_second: true, ..Outbox::default() };
        assert_eq!(outbox.push(Lane::SyncBulk, vec![0; 3200].into()), [Carrier::First]);
        lanes_in_order(&mut outbox, 1000);
        let carriers = [60, 60, 40].map(|bytes| outbox.push(Lane::Fetch, vec![0; bytes].into()).len());
        assert_eq!(carriers, [2, 1, 2]);
    }
}
