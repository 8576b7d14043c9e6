//! The spans that history cannot serve, and the order in which they are walked.

use std::cmp::Reverse;
use std::collections::VecDeque;

use cellmesh_crdt::{Knowledge, Position, Span, Spans, Vector};
use cellmesh_replica::Replica;
use itertools::Itertools;

use super::chunk::Chunk;
use crate::spans::{Priorities, overlay, within};
use crate::{Config, weight};

/// A guess at a stretch that has not been scanned counts as this many scanned bytes.
const GUESS_BYTES: f64 = 4096.0;

#[derive(Default)]
pub(super) struct Sweep {
    unswept: Spans,
    /// What is unswept, in the order to walk it. Empty when it must be made again.
    plan: VecDeque<Leg>,
    batches_this_turn: u32,
    /// The symbols that the peer lately needed for each fingerprint.
    symbols_per_fingerprint: f64,
    /// Whether the last chunk filled its batch, so that the next is likely heavy too.
    pub is_dense: bool,
}

/// A stretch with one priority.
struct Leg {
    span: Span,
    priority: i64,
    /// The share of all the writes here that the peer lacks, as a guess at the share of the data.
    lacked_share: f64,
    scanned_bytes: usize,
    sent_weight: usize,
    /// What the last chunks suggest is left to scan. The store's own estimate misses what it has not flushed.
    bytes_ahead: f64,
}

impl Sweep {
    pub fn is_done(&self) -> bool {
        self.unswept.is_empty()
    }

    pub fn add(&mut self, span: Span) {
        self.unswept.insert(span);
        self.replan();
    }

    pub fn remove(&mut self, span: Span) {
        self.unswept.remove(span);
    }

    pub fn replan(&mut self) {
        self.plan.clear();
    }

    /// Makes a plan if there is none: by priority, and then the furthest behind first. So on a link that is cut
    /// again and again, what was never reached comes before what has merely changed since.
    pub fn plan(&mut self, mine: &Knowledge, theirs: impl Fn(&Span) -> Knowledge, priorities: &Priorities) {
        if self.next().is_some() {
            return;
        }
        let mut legs = Vec::new();
        for (span, priority) in self.unswept.iter().flat_map(|span| priorities.pieces(span)) {
            for (span, mine, theirs) in overlay(mine, &theirs(&span), &span) {
                let lacked = writes_beyond(&mine, &theirs);
                let lacked_share = lacked as f64 / writes_beyond(&mine, &Vector::default()).max(1) as f64;
                legs.push((
                    lacked,
                    Leg { span, priority, lacked_share, scanned_bytes: 0, sent_weight: 0, bytes_ahead: 0.0 },
                ));
            }
        }
        legs.sort_by_key(|(lacked, leg)| Reverse((leg.priority, *lacked)));
        self.plan = legs.into_iter().map(|(_, leg)| leg).collect();
    }

    /// The span to walk next, and its priority.
    pub fn next(&mut self) -> Option<(Span, i64)> {
        loop {
            let leg = self.plan.front()?;
            match within(&self.unswept, &leg.span).into_iter().next() {
                Some(span) => return Some((span, leg.priority)),
                None => self.plan.pop_front(),
            };
        }
    }

    /// Notes a chunk from the span that [`Self::next`] gave.
    pub fn note_chunk(&mut self, chunk: &Chunk) {
        if let Some(leg) = self.plan.front_mut() {
            leg.scanned_bytes += chunk.scanned_bytes;
            let ahead = chunk.bytes_ahead(leg.span.end.position().unwrap_or(Position(u64::MAX)));
            let earlier = if leg.sent_weight == 0 { ahead } else { Some(leg.bytes_ahead - chunk.scanned_bytes as f64) };
            leg.bytes_ahead = ahead.zip(earlier).map_or(0.0, |(ahead, earlier)| (ahead + 3.0 * earlier.max(0.0)) / 4.0);
            leg.sent_weight += weight::of_frame(&chunk.frame);
        }
    }

    /// Legs of one priority take turns, so that a short one never waits hours for a long one.
    pub fn note_batch(&mut self, config: &Config) {
        self.batches_this_turn += 1;
        if self.batches_this_turn >= config.batches_per_turn
            && let Some(leg) = self.plan.pop_front()
        {
            self.batches_this_turn = 0;
            self.plan.insert(self.plan.partition_point(|other| other.priority >= leg.priority), leg);
        }
    }

    /// The symbols to send with a chunk. Enough of them save a round trip, but they must stay a small part of it.
    pub fn symbols_for(&mut self, chunk: &Chunk) -> usize {
        const CONTENT_BYTES_PER_SYMBOL: usize = 256;
        const DECAY: f64 = 0.95;
        self.symbols_per_fingerprint *= DECAY;
        let expected = (self.symbols_per_fingerprint * chunk.fingerprints.len() as f64) as usize;
        let content_bytes: usize = chunk.frame.keys.iter().map(|delta| delta.content_bytes()).sum();
        expected.min(content_bytes / CONTENT_BYTES_PER_SYMBOL)
    }

    pub fn note_need(&mut self, symbols: usize, fingerprints: usize) {
        self.symbols_per_fingerprint = (symbols as f64 / fingerprints.max(1) as f64).min(1.0);
    }

    /// About the weight that is still to be sent.
    pub fn weight_left(&self, replica: &Replica) -> f64 {
        let left_of = |leg: &Leg| {
            let spans = within(&self.unswept, &leg.span);
            let stored_bytes: u64 = spans.iter().map(|span| super::stored_bytes(replica, span)).sum1().unwrap_or(0);
            let sent = leg.sent_weight as f64 + leg.lacked_share * GUESS_BYTES;
            (stored_bytes as f64).max(leg.bytes_ahead) * sent / (leg.scanned_bytes as f64 + GUESS_BYTES)
        };
        self.plan.iter().map(left_of).sum()
    }
}

fn writes_beyond(mine: &Vector, theirs: &Vector) -> u64 {
    mine.differences(theirs).fold(0, |sum, (_, mine, theirs)| sum.saturating_add(mine.saturating_sub(theirs)))
}
