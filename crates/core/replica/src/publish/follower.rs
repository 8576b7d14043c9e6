//! Reads another home's [shipments](crate::Shipment) as its own publisher reads its log, and so arrives at the same frames.

use std::mem::take;

use cellmesh_crdt::{Border, Frame, Knowledge, RING, Spans, Vector, without};

use super::Publisher;
use crate::log::entry::{Entry, Head};
use crate::store::malformed;
use crate::{Origin, Record, Replica, Shipment, StorageError};

/// The reader of one home's streams.
pub struct Follower {
    publisher: Publisher,
    /// Those of the open stream. Only there does the publisher know all that the other home did.
    spans: Spans,
    frames: Vec<Frame>,
}

impl Follower {
    /// One that waits for a stream to begin.
    pub fn new(replica: &Replica) -> Self {
        let publisher = Publisher { stretches_max: replica.config.raised_stretches_max, ..Publisher::default() };
        Self { publisher, spans: Spans::new(), frames: Vec::new() }
    }

    /// Takes the next shipment. If one is missed, it must be given [`Shipment::End`] in its place.
    pub fn read(&mut self, shipment: Shipment) -> Result<(), StorageError> {
        match shipment {
            Shipment::Opening { is_first: false, .. } | Shipment::Entries(_) if self.spans.is_empty() => {}
            Shipment::Opening { spans, known, is_first } => {
                is_first.then(|| self.set_spans(Spans::new(), &Knowledge::default()));
                self.set_spans(spans.into_iter().filter(|span| !span.is_empty()).collect(), &known);
            }
            Shipment::Entries(entries) => self.read_entries(&entries)?,
            Shipment::End => self.set_spans(Spans::new(), &Knowledge::default()),
        }
        Ok(())
    }

    fn set_spans(&mut self, spans: Spans, known: &Knowledge) {
        self.end_frames();
        let kept = &self.spans & &spans;
        let others = without(&Spans::from_iter([RING.clone()]), &kept);
        others.into_iter().for_each(|span| self.publisher.knowledge.set(span, Vector::default()));
        self.publisher.knowledge.join(known);
        self.spans = spans;
    }

    fn read_entries(&mut self, mut entries: &[u8]) -> Result<(), StorageError> {
        while !entries.is_empty() {
            let entry = Entry::take(&mut entries)?;
            match &entry.head {
                Head::Ingested { span, gain } => {
                    self.publisher.end_writes(span);
                    self.publisher.knowledge.raise(span, gain);
                }
                Head::Merge { .. } => self.publisher.reread_entry(entry)?,
                _ if entry.is_plain_write() => self.publisher.read_entry(entry, || None)?,
                _ => return Err(malformed("an entry that is never shipped")),
            }
        }
        Ok(())
    }

    /// The frames of all that was read since the last call. Those over any one place are in order, and none cuts a key.
    pub fn take_frames(&mut self) -> Vec<Frame> {
        self.end_frames();
        take(&mut self.frames)
    }

    fn end_frames(&mut self) {
        self.publisher.end_writes(&RING);
        self.publisher.deferred.clear();
        for Record { span, before, after, origin, keys, removals, .. } in take(&mut self.publisher.records) {
            let is_whole = Border::around_cut_keys(&span) == span;
            if is_whole && matches!(origin, Origin::Local | Origin::Frame { swept: false, .. }) {
                let frame = Frame { keys, removals, ..Frame::rise(span, before, after) };
                if self.spans.gaps(&frame.span).next().is_none() {
                    self.frames.push(frame);
                } else {
                    self.frames.extend(self.spans.overlapping(&frame.span).filter_map(|span| frame.within(span)));
                }
            }
        }
    }
}
