//! Follows the replica's history, and turns it into frames.
//!
//! Records are taken when the window closes, or once they grow old, whatever the link can carry. History is shared, and a busy
//! cell turns it over in a moment.

use std::sync::Arc;

use cellmesh_crdt::{Border, RING, Span, probe};
use cellmesh_replica::{Feed, Origin, Record, Replica, Source};
use parking_lot::Mutex;
use rangemap::RangeMap;

use super::queue::{Cutting, Queue};
use super::swept::{Bulk, Forgotten};
use super::traffic::Taken;
use super::window::Window;
use crate::far_end::FarEnd;
use crate::spans::{Priorities, entries_within};
use crate::{Config, weight};

pub(super) struct Tail {
    source: Source,
    peer: Arc<Mutex<FarEnd>>,
    pub feed: Feed,
    /// For each span that is followed, the position of the next record to take.
    cursors: RangeMap<Border, u64>,
    pub window: Window,
    forgotten: Forgotten,
    bulk: Bulk,
    /// That of the open window's frames.
    cutting: Cutting,
    /// Whether the next record may have the rest of a transaction, so that the window must stay open for it.
    is_in_transaction: bool,
    pub queue: Queue,
    pub priorities: Priorities,
    pub taken: Taken,
    /// Whether chunks come a lot at a time, and whether it has queued any since it was last asked.
    pub takes_lots: bool,
    pub has_new_chunks: bool,
}

impl Tail {
    pub fn new(source: Source, peer: Arc<Mutex<FarEnd>>, feed: Feed) -> Self {
        let (cursors, window, cutting, queue, priorities, taken) = Default::default();
        Self {
            source,
            peer,
            feed,
            cursors,
            window,
            forgotten: Forgotten::default(),
            bulk: Bulk::default(),
            cutting,
            is_in_transaction: false,
            takes_lots: false,
            has_new_chunks: false,
            queue,
            priorities,
            taken,
        }
    }

    pub fn weight(&self) -> usize {
        self.window.weight() + self.queue.weight()
    }

    /// The position of the next record that any span needs.
    pub fn cursor(&self) -> Option<u64> {
        self.cursors.iter().map(|(_, cursor)| *cursor).min()
    }

    /// Follows a span from this position on. The peer must cover the state just before it.
    pub fn follow(&mut self, span: Span, position: u64) {
        self.cursors.insert(span, position);
    }

    /// Stops following a span, and forgets what was not yet sent of it.
    pub fn abandon(&mut self, span: &Span) {
        self.cursors.remove(span.clone());
        self.window.take(span);
        self.forgotten.mark(span, Vec::new());
        self.queue.discard(span);
    }

    /// The same for all that is followed of the span and of the keys that it cuts. Returns that.
    pub fn abandon_with_cut_keys(&mut self, span: &Span) -> Vec<Span> {
        let followed = entries_within(&self.cursors, &Border::around_cut_keys(span));
        followed.into_iter().map(|(span, _)| span).inspect(|span| self.abandon(span)).collect()
    }

    pub fn close_window(&mut self) {
        self.close_window_over(&RING);
    }

    fn close_window_over(&mut self, span: &Span) {
        let frames = self.forgotten.mark(span, self.window.take(span));
        self.queue.push_window(frames, self.cutting, &self.priorities);
        if self.window.is_empty() {
            self.cutting = Cutting::Allowed;
        }
    }

    /// A window's frames are in the order of their keys. So one with transactions closes while a batch can hold it.
    fn keep_transactions_whole(&mut self, record: &Record, config: &Config) {
        if record.has_transaction || self.cutting == Cutting::Avoided {
            let weight = self.window.weight() + record.keys.iter().map(weight::of_key).sum::<usize>();
            if weight > config.transactions_bytes_max && !self.is_in_transaction {
                self.close_window();
            }
            if record.has_transaction {
                self.cutting = Cutting::Avoided;
            }
        }
    }

    /// Takes new records, until it holds `weight_max`. Returns the spans that it can follow no longer.
    pub fn read(&mut self, replica: &Replica, config: &Config, weight_max: usize) -> Vec<Span> {
        self.feed.arm();
        let (mut lost, head) = (Vec::new(), replica.published().history.end);
        while let Some(from) = self.cursor().filter(|from| *from < head) {
            let Some((records, mut reached)) = replica.read_feed(&self.feed, from, config.records_per_read) else {
                probe!("sync: history ran out under a tail");
                let behind = self.spans_before(from + 1);
                behind.iter().for_each(|span| self.abandon(span));
                lost.extend(behind);
                continue;
            };
            for &(position, ref record) in &records {
                if self.weight() >= weight_max && !self.is_in_transaction {
                    reached = position;
                    break;
                }
                let is_bulk = self.bulk.takes(record, config.batch_bytes_min);
                for (span, cursor) in entries_within(&self.cursors, &record.span) {
                    if cursor <= position && config.keeps_transactions_whole {
                        self.keep_transactions_whole(record, config);
                        self.is_in_transaction = record.has_transaction;
                    }
                    let weight_before = self.weight();
                    let is_followed = cursor > position || self.take(record, &span, is_bulk, weight_max);
                    self.taken.count(&record.origin, self.weight().saturating_sub(weight_before), is_followed);
                    if !is_followed {
                        self.abandon(&span);
                        lost.push(span);
                    }
                }
                self.is_in_transaction &= record.is_continued;
            }
            self.taken.record_count += reached - from;
            if reached == from {
                break;
            }
            self.spans_before(reached).into_iter().for_each(|span| self.cursors.insert(span, reached));
        }
        self.feed.note_read(self.cursor().unwrap_or(head));
        lost
    }

    fn spans_before(&self, position: u64) -> Vec<Span> {
        self.cursors.iter().filter(|(_, cursor)| **cursor < position).map(|(span, _)| span.clone()).collect()
    }

    /// Takes the part of a record that lies in the span. Returns whether the span can still be followed.
    fn take(&mut self, record: &Arc<Record>, span: &Span, is_bulk: bool, weight_max: usize) -> bool {
        let their_upto = match &record.origin {
            Origin::Frame { source, upto, .. } if *source == self.source => Some(upto),
            _ => None,
        };
        // A peer that was restored, or has dropped the span, has forgotten its own frames and needs them back.
        let echo = their_upto.filter(|upto| self.peer.lock().confirmed.covers(span, upto));
        if their_upto != echo {
            probe!("sync: the peer forgot its own frame");
        }
        match &record.origin {
            Origin::Drop | Origin::Retraction | Origin::Ingested => return false,
            Origin::Local => self.window.add(record, span, None, weight_max / 4),
            Origin::Frame { .. } if !is_bulk => {
                match echo {
                    // An echo raises the base, and the peer looks for unnamed removals only above that.
                    Some(_) => self.forgotten.within(span).iter().for_each(|span| self.close_window_over(span)),
                    None => self.forgotten.add(record, span),
                }
                self.window.add(record, span, echo, weight_max / 4);
            }
            // A backlog's chunk is a window by itself, and the peer's own is an empty one.
            Origin::Frame { .. } if echo.is_some() => self.close_window_over(span),
            Origin::Frame { .. } if self.weight() >= weight_max / 8 * if self.takes_lots { 7 } else { 4 } => {
                // Chunks come faster than this link carries them. Sweeping them later spares the other spans.
                probe!("sync: a chunk was left for a later sweep");
                return false;
            }
            Origin::Frame { .. } => {
                probe!("sync: a chunk was passed on");
                self.has_new_chunks = true;
                self.close_window_over(span);
                self.queue.push(record.frame(span.clone()), Cutting::Allowed, &self.priorities);
            }
        }
        true
    }
}
