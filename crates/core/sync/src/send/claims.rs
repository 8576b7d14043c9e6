//! Which records a link takes the peer to have been shipped. A wrong guess costs a rejection and two round trips.
//!
//! A link claims no more than the peer can keep unmerged. Beyond that it sends whole frames, which have credit and a throttle.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Span, Spans, probe};
use cellmesh_replica::Record;

use crate::arrivals::REOPEN_AFTER;
use crate::back_off::BackOff;
use crate::far_end::FarEnd;

/// How long a span's windows are whole after its homes have begun to ship, or after a claim has failed there.
const DOUBT_TIME: Duration = Duration::from_secs(3);

/// About what an entry takes beside its names and payloads.
const ENTRY_BYTES: usize = 80;

#[derive(Default)]
pub(super) struct Claims {
    shipped: Spans,
    /// Those of them that are not in doubt.
    trusted: Spans,
    doubted_until: Option<Duration>,
    back_off: BackOff,
    /// The bytes that were claimed while the link had sent so many batches, until the next is confirmed, and their sum.
    unconfirmed: VecDeque<(u64, usize)>,
    unconfirmed_bytes: usize,
    bytes_max: usize,
    batches_sent: u64,
    /// The position in history of the last start. The peer has said by then that it lacks what came before.
    first: u64,
}

impl Claims {
    pub fn set_spans(&mut self, spans: Spans, now: Duration) {
        (self.trusted, self.doubted_until) = (&self.trusted & &spans, self.doubted_until.max(Some(now + DOUBT_TIME)));
        self.shipped = spans;
    }

    /// Returns whether the frame may have been a claim.
    pub fn handle_rejection(&mut self, span: &Span, now: Duration) -> bool {
        self.trusted.remove(span.clone());
        self.doubted_until = Some(self.back_off.fail(DOUBT_TIME, now));
        self.is_shipped(span)
    }

    pub fn advance(&mut self, peer: &FarEnd, shipped_bytes_max: usize, now: Duration) {
        if self.unconfirmed_bytes > self.bytes_max {
            probe!("sync: the peer fell behind with shipments");
            self.trusted.clear();
            self.doubted_until = Some(self.back_off.fail(REOPEN_AFTER + DOUBT_TIME, now));
        }
        while let Some((_, bytes)) = self.unconfirmed.pop_front_if(|(sent, _)| *sent < peer.batches_confirmed()) {
            self.unconfirmed_bytes -= bytes;
        }
        // A claim that the peer has made too is not sent.
        if !peer.has_open_window && peer.batches_confirmed() == peer.batches_sent() {
            self.unconfirmed.clear();
            self.unconfirmed_bytes = 0;
        }
        (self.batches_sent, self.bytes_max) = (peer.batches_sent(), shipped_bytes_max / 2);
        if self.doubted_until.take_if(|until| *until <= now).is_some() {
            self.trusted.clone_from(&self.shipped);
        }
    }

    pub fn begin_at(&mut self, position: u64) {
        self.first = position;
    }

    /// Whether the record at this position was shipped while the link ran.
    pub fn is_news(&self, record: &Record, position: u64) -> bool {
        record.is_shipped && position >= self.first
    }

    pub fn is_shipped(&self, span: &Span) -> bool {
        self.shipped.overlaps(span)
    }

    /// Whether a record that is news may be claimed over the span. If so, it is counted.
    pub fn admit(&mut self, record: &Record, span: &Span) -> bool {
        if self.trusted.gaps(span).next().is_some() {
            return false;
        }
        let bytes = record.keys.iter().map(|delta| delta.content_bytes() + ENTRY_BYTES).sum();
        match self.unconfirmed.back_mut() {
            Some((sent, sum)) if *sent == self.batches_sent => *sum += bytes,
            _ => self.unconfirmed.push_back((self.batches_sent, bytes)),
        }
        self.unconfirmed_bytes += bytes;
        self.unconfirmed_bytes <= self.bytes_max
    }
}
