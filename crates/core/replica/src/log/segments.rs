//! The life of log segments: spare, then open, then closed, and after a trim spare again.
//!
//! Overwriting allocated space syncs faster than appending, so segments are made ahead of need and reused.
//! Every run starts in a segment of its own, and so never writes near a block that a crash may have torn.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use cellmesh_crdt::probe;
use parking_lot::Mutex;

use super::block::Block;
use super::commit::LogWriter;
use super::lanes::{Lanes, Spacing};
use super::{LogDevice, Lsn, sectors};
use crate::{Config, StorageError};

/// A quiet log keeps segments of up to this many times the least size.
const SMALL_SEGMENT_FACTOR: usize = 2;
/// At least this part of the smallest segment lies between a block and its twin.
const GAP_SHARE: usize = 4;
/// A block goes to the device in pieces of this size, since each is copied first.
const PIECE_BYTES: usize = 512 << 10;

#[derive(Clone, Copy)]
pub(crate) struct Segment {
    pub number: u64,
    pub bytes: usize,
    /// The place of its last entry.
    pub last: Lsn,
    /// Whether it may be written again: none of its [sectors] is damaged, or from an earlier release.
    pub is_sound: bool,
}

/// The segment that blocks go to.
pub(crate) struct Open {
    segment: Segment,
    lanes: Lanes,
}

/// What the next spare will be.
struct Next {
    number: u64,
    bytes: usize,
}

pub(crate) struct Segments {
    pub device: Arc<dyn LogDevice>,
    /// Held while a spare is made, so that spares queue in order of number.
    next: Mutex<Next>,
    spares: Mutex<VecDeque<Segment>>,
    closed: Mutex<VecDeque<Segment>>,
    closed_bytes: AtomicUsize,
    bytes_min: usize,
    bytes_max: usize,
}

impl Segments {
    /// `last_number` is the highest number on the device.
    pub fn new(config: &Config, device: Arc<dyn LogDevice>, last_number: u64) -> Self {
        Self {
            device,
            next: Mutex::new(Next { number: last_number + 1, bytes: config.segment_bytes_min }),
            spares: Mutex::default(),
            closed: Mutex::default(),
            closed_bytes: AtomicUsize::new(0),
            bytes_min: config.segment_bytes_min,
            bytes_max: config.segment_bytes_max,
        }
    }

    pub fn closed_bytes(&self) -> usize {
        self.closed_bytes.load(Ordering::Relaxed)
    }

    /// The largest segment that a log makes or keeps where room is short.
    pub fn small_bytes_max(&self) -> usize {
        self.bytes_min * SMALL_SEGMENT_FACTOR
    }

    pub fn close(&self, segment: Segment) {
        self.closed_bytes.fetch_add(segment.bytes, Ordering::Relaxed);
        self.closed.lock().push_back(segment);
    }

    /// Writes a block twice, and syncs it. Returns whether that closed a segment or needed one.
    ///
    /// Damage that takes one copy leaves its *twin*, which [lies far away](super::lanes).
    ///
    /// With no spare at hand the open segment grows instead, so a commit never waits for one to be made.
    pub fn append(&self, writer: &mut LogWriter, block: &mut Block) -> Result<bool, StorageError> {
        let LogWriter { open, recap, piece, .. } = writer;
        let alignment_bytes = self.device.alignment_bytes();
        let spacing =
            Spacing { alignment_bytes, gap_bytes: self.bytes_min / GAP_SHARE / alignment_bytes * alignment_bytes };
        let bytes = block.finish(recap, alignment_bytes);
        let overflows = open.as_ref().is_none_or(|open| !open.lanes.have_room(bytes));
        let Open { segment, lanes } = loop {
            if overflows
                && let Some(segment) = self.spares.lock().pop_front()
                && let Some(filled) = open.replace(Open { segment, lanes: Lanes::new(segment.bytes, spacing) })
            {
                self.close(filled.segment);
            }
            match open {
                Some(open) => break open,
                None => self.prepare()?,
            }
        };
        let (places @ [_, twin_offset], rest) = lanes.place(bytes);
        let segment_bytes = segment.bytes.max(twin_offset + bytes);
        for offset in places {
            let payloads = block.seal(segment.number, offset, rest.next(segment_bytes));
            for (index, payloads) in payloads.chunks(sectors::payload_bytes(PIECE_BYTES)).enumerate() {
                sectors::fill(piece, payloads, segment.number);
                self.device.write(segment.number, offset + index * PIECE_BYTES, piece)?;
            }
        }
        // After a failed sync the kernel may have dropped the pages, so that a second sync would pass without them.
        self.device.sync(segment.number).map_err(StorageError::cutting_short)?;
        // A last block that the disk loses can look like one that a crash has torn. Only what is written after its sync tells.
        self.device.save_progress(block.last)?;
        (*lanes, segment.bytes, segment.last) = (rest, segment_bytes, block.last);
        Ok(overflows)
    }

    /// Trying to make one that does not fit would fill the disk for a moment, and fail the store's own writes.
    pub fn has_room_for_spare(&self, upkeep_bytes: usize) -> bool {
        let next = self.next.lock();
        self.device.has_room(upkeep_bytes + if self.spares.lock().is_empty() { next.bytes } else { 0 })
    }

    /// Whether the log has grown, and the disk would be short if it grew on and the store then took all that it has.
    /// It is short with less than `kept_bytes` beyond its reserve.
    pub fn is_too_large(&self, kept_bytes: usize) -> bool {
        let next_bytes = self.next.lock().bytes;
        let spare_bytes: usize = self.spares.lock().iter().map(|spare| spare.bytes).sum();
        let has_grown = next_bytes.max(spare_bytes).max(self.closed_bytes()) > self.small_bytes_max();
        has_grown && !self.device.has_room(2 * next_bytes + self.closed_bytes() + kept_bytes)
    }

    /// Makes a spare if there is none. Each is twice the size of the last, up to the limit.
    pub fn prepare(&self) -> Result<(), StorageError> {
        let mut next = self.next.lock();
        let has_spare = !self.spares.lock().is_empty();
        if has_spare { Ok(()) } else { self.make_spare(&mut next) }
    }

    fn make_spare(&self, next: &mut Next) -> Result<(), StorageError> {
        self.device.create(next.number, next.bytes)?;
        let spare = Segment { number: next.number, bytes: next.bytes, last: Lsn::default(), is_sound: true };
        self.spares.lock().push_back(spare);
        *next = Next { number: next.number + 1, bytes: (next.bytes * 2).min(self.bytes_max) };
        Ok(())
    }

    /// Frees the closed segments that end at or before this place. Some become spares, up to `spare_bytes_max`.
    pub fn trim(&self, flushed: Lsn, spare_bytes_max: usize) -> Result<(), StorageError> {
        while let Some(segment) = self.oldest_closed().filter(|segment| segment.last <= flushed) {
            self.reuse(segment, spare_bytes_max)?;
            self.closed.lock().pop_front();
            self.closed_bytes.fetch_sub(segment.bytes, Ordering::Relaxed);
        }
        Ok(())
    }

    fn oldest_closed(&self) -> Option<Segment> {
        self.closed.lock().front().copied()
    }

    /// Turns a segment with nothing of use in it into a spare, or deletes it if there are enough.
    pub fn reuse(&self, segment: Segment, spare_bytes_max: usize) -> Result<(), StorageError> {
        let mut next = self.next.lock();
        let spare_bytes: usize = self.spares.lock().iter().map(|spare| spare.bytes).sum();
        if spare_bytes + segment.bytes > spare_bytes_max || segment.bytes < self.bytes_min || !segment.is_sound {
            return self.device.remove(segment.number);
        }
        probe!("a log segment is reused");
        self.device.renumber(segment.number, next.number)?;
        self.spares.lock().push_back(Segment { number: next.number, last: Lsn::default(), ..segment });
        next.number += 1;
        Ok(())
    }

    /// Gives up every segment. There must be no open one or spare yet.
    pub fn set_all_aside(&self) -> Result<(), StorageError> {
        self.closed.lock().clear();
        self.closed_bytes.store(0, Ordering::Relaxed);
        self.device.set_all_aside()
    }

    /// Deletes the large spares and closes a large open segment, so that the log starts again with small ones.
    ///
    /// It makes a small spare first. A disk that has no room for that may not give back what it is given.
    pub fn shrink(&self, writer: &Mutex<LogWriter>) -> Result<(), StorageError> {
        let is_small = |segment: &Segment| segment.bytes <= self.small_bytes_max();
        let mut next = self.next.lock();
        next.bytes = self.bytes_min;
        let has_small_spare = self.spares.lock().back().is_some_and(is_small);
        if !has_small_spare {
            self.make_spare(&mut next)?;
        }
        let mut spares = self.spares.lock();
        let surplus_count = spares.len().saturating_sub(1);
        let surplus = Vec::from_iter(spares.drain(..surplus_count));
        drop((spares, next));
        surplus.iter().try_for_each(|segment| self.device.remove(segment.number))?;
        if let Some(large) = writer.lock().open.take_if(|open| !is_small(&open.segment)) {
            self.close(large.segment);
        }
        Ok(())
    }
}
