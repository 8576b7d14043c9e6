//! What this end knows of the other: the one piece of state that both halves of a link share.
//!
//! It is updated as messages arrive, so a confirmation never waits for a half that is busy with a chunk.

use std::collections::VecDeque;

use cellmesh_crdt::{Border, Frame, Knowledge, Span, Spans, Vector};
use cellmesh_replica::Taker;
use rangemap::RangeMap;

use crate::claims::Unweighed;
use crate::send::Compared;
use crate::wire::{FrameId, Malformed};
use crate::{Backlog, Counters};

/// A frame that was sent and is not yet confirmed.
pub(crate) struct SentFrame {
    pub span: Span,
    /// What the peer will know once it confirms. Empty after a rejection.
    pub upto: Vector,
    /// A chunk's set, kept until the peer has found the removals.
    pub compared: Option<Compared>,
}

impl SentFrame {
    pub fn of(frame: &Frame) -> Self {
        Self { span: frame.span.clone(), upto: frame.upto.clone(), compared: None }
    }

    pub fn kept_bytes(&self) -> usize {
        self.compared.as_ref().map_or(0, |compared| compared.kept_bytes)
    }
}

/// A frame that the peer has rejected.
pub(crate) struct Rejection {
    pub span: Span,
    pub upto: Vector,
    pub batch: u64,
    pub was_compared: bool,
    /// What the peer had confirmed of the span until then.
    pub confirmed: Knowledge,
}

/// A batch that was sent and is not yet confirmed.
pub(crate) struct Flight {
    pub frames: Vec<SentFrame>,
    pub weight: usize,
    pub wire_bytes: usize,
    /// Whether it has more than knowledge.
    pub has_writes: bool,
}

/// A batch that is packed very tightly counts for more than its bytes, since later frames wait until it is merged.
pub(crate) fn credit_for(bytes: usize, weight: usize) -> usize {
    const WEIGHT_PER_CREDIT_BYTE_MAX: usize = 8;
    bytes.max(weight.div_ceil(WEIGHT_PER_CREDIT_BYTE_MAX))
}

impl Flight {
    /// The credit that it uses: the peer holds it packed, and this end holds its fingerprints.
    fn credit_bytes(&self) -> usize {
        credit_for(self.wire_bytes + self.frames.iter().map(SentFrame::kept_bytes).sum::<usize>(), self.weight)
    }
}

/// How many batches each end had sent when the peer stopped a span. It may have dropped the span since, so those
/// batches no longer show what it knows there.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Stop {
    mine: u64,
    theirs: u64,
}

#[derive(Default)]
pub(crate) struct FarEnd {
    /// What the peer has on its disk.
    pub confirmed: Knowledge,
    /// Whether that may have grown since the replica was last told of it.
    pub has_risen: bool,
    /// How far its transactions have gone, also in ranges that this link does not sync.
    pub transactions: Knowledge,
    /// Whether it has told of more since the driver last asked.
    pub has_new_transactions: bool,
    /// How many of its batches it waits for, and how many it has been told are on this end's disk.
    pub awaited_batches: u64,
    pub answered_batches: u64,
    /// Whether this end has taken records for it that have not left yet.
    pub has_open_window: bool,
    /// When this end will most likely send its next window. A confirmation can share its packet.
    pub next_window_at: std::time::Duration,
    /// The spans that the peer wants.
    pub wanted: Spans,
    /// The field cells that it may pass data on to.
    pub neighborhood: Vec<Taker>,
    /// How much may be in flight.
    pub credit_bytes: usize,
    /// The weight of all the batches that it has confirmed.
    pub confirmed_weight: u64,
    /// Their bytes on the wire.
    pub confirmed_bytes: u64,
    /// What keeps it busy, and what it was last told of this end.
    pub load: crate::wire::Load,
    /// It merges too slowly, so other homes should not rely on it to pass writes on.
    pub is_left_behind: bool,
    pub told_load: crate::wire::Load,
    pub incoming: Backlog,
    pub outgoing: Backlog,
    pub counters: Counters,
    /// It is counted only for a field cell.
    pub unweighed: Unweighed,
    /// The spans that the peer has ever stopped.
    stops: RangeMap<Border, Stop>,
    flights: VecDeque<Flight>,
    batches_confirmed: u64,
    credit_used_bytes: usize,
}

impl FarEnd {
    /// The memory of the largest thing that is kept on the peer's word.
    pub fn claimed_bytes(&self) -> usize {
        let span_bytes = (self.wanted.len() + self.stops.len()) * size_of::<Span>();
        self.confirmed.memory_bytes().max(self.transactions.memory_bytes()).max(span_bytes)
    }

    pub fn batches_sent(&self) -> u64 {
        self.batches_confirmed + self.flights.len() as u64
    }

    pub fn batches_confirmed(&self) -> u64 {
        self.batches_confirmed
    }

    /// The unconfirmed frames of the batches from this number on.
    pub fn frames_from(&self, batch: u64) -> impl Iterator<Item = &SentFrame> {
        self.flights
            .iter()
            .skip(batch.saturating_sub(self.batches_confirmed) as usize)
            .flat_map(|flight| &flight.frames)
    }

    /// Whether it waits for an answer to its batches, or has said that more are to come.
    pub fn is_waiting(&self) -> bool {
        self.awaited_batches > self.answered_batches || self.incoming.bytes > 0
    }

    pub fn credit_used_bytes(&self) -> usize {
        self.credit_used_bytes
    }

    pub fn weight_in_flight(&self) -> usize {
        self.flights.iter().map(|flight| flight.weight).sum()
    }

    /// Whether it has many batches that it has not yet merged. Credit counts only their bytes.
    pub fn is_swamped(&self) -> bool {
        const FLIGHTS_MAX: usize = 32;
        self.load.has_batches_waiting && self.flights.len() > FLIGHTS_MAX
    }

    pub fn wire_bytes_in_flight(&self) -> usize {
        self.flights.iter().map(|flight| flight.wire_bytes).sum()
    }

    pub fn launch(&mut self, flight: Flight) {
        self.credit_used_bytes += flight.credit_bytes();
        self.flights.push_back(flight);
    }

    /// Notes the size of a batch, now that it is packed.
    pub fn note_packed(&mut self, batch: u64, wire_bytes: usize) {
        let index = batch.checked_sub(self.batches_confirmed);
        if let Some(flight) = index.and_then(|index| self.flights.get_mut(index as usize)) {
            self.credit_used_bytes -= flight.credit_bytes();
            flight.wire_bytes = wire_bytes;
            self.credit_used_bytes += flight.credit_bytes();
        }
    }

    pub fn sent_frame(&mut self, id: FrameId) -> Option<&mut SentFrame> {
        let index = usize::try_from(id.batch.checked_sub(self.batches_confirmed)?).ok()?;
        self.flights.get_mut(index)?.frames.get_mut(id.index)
    }

    /// The peer cannot show what the batches had of the `staged` keys, so that is not confirmed.
    pub fn handle_ack(&mut self, batches: u64, credit_bytes: usize, staged: &Spans) -> Result<(), Malformed> {
        while self.batches_confirmed < batches {
            let flight = self.flights.pop_front().ok_or(Malformed("a batch was confirmed but never sent"))?;
            let batch = self.batches_confirmed;
            for frame in &flight.frames {
                staged.gaps(&frame.span).for_each(|span| self.raise(&span, &frame.upto, |stop| batch < stop.mine));
            }
            self.credit_used_bytes -= flight.credit_bytes();
            self.batches_confirmed += 1;
            self.counters.pieces_confirmed += u64::from(flight.has_writes);
            self.confirmed_weight += flight.weight as u64;
            self.confirmed_bytes += flight.wire_bytes as u64;
        }
        self.credit_bytes = credit_bytes;
        Ok(())
    }

    /// The peer knows less of the frame's span than was thought, so nothing is assumed until it says.
    pub fn handle_reject(&mut self, id: FrameId) -> Result<Rejection, Malformed> {
        let frame = self.sent_frame(id).ok_or(Malformed("a frame was rejected but never sent"))?;
        let (span, upto, was_compared) =
            (frame.span.clone(), std::mem::take(&mut frame.upto), frame.compared.is_some());
        let confirmed = self.confirmed.within(&span);
        self.confirmed.set(span.clone(), Vector::default());
        self.counters.frames_rejected += 1;
        Ok(Rejection { span, upto, batch: id.batch, was_compared, confirmed })
    }

    pub fn handle_stop(&mut self, span: &Span, batches_sent: u64) {
        self.wanted.remove(span.clone());
        self.confirmed.set(span.clone(), Vector::default());
        self.stops.insert(span.clone(), Stop { mine: self.batches_sent(), theirs: batches_sent });
    }

    /// A frame from the peer shows what it has on its disk.
    pub fn hear(&mut self, batch: u64, frame: &Frame) {
        self.raise(&frame.span, &frame.upto, |stop| batch < stop.theirs);
    }

    fn raise(&mut self, span: &Span, upto: &Vector, is_void: impl Fn(&Stop) -> bool) {
        let void = self.stops.overlapping(span).filter(|(_, stop)| is_void(stop));
        let void: Spans = void.map(|(span, _)| span.clone()).collect();
        void.gaps(span).for_each(|span| self.confirmed.raise(&span, upto));
        self.has_risen = true;
    }
}
