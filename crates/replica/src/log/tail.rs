//! The end of the log, where changes take their place and dots get their numbers, and the group commit.

use std::mem::{replace, take};
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Actor, Border, Dot, KeyDelta, Knowledge, Vector};
use parking_lot::MutexGuard;

use super::Lsn;
use super::block::Block;
use super::entry::{Head, PREFIX_BYTES};
use super::segments::Open;
use crate::{Event, Origin, Positions, Refusal, Replica, StorageError};

/// A buffer above this size is freed after use instead of being filled again.
const REUSED_BUFFER_BYTES_MAX: usize = 4 << 20;
const REUSED_BUFFERS_MAX: usize = 8;

/// What history needs of a merge entry, kept beside the block so that it is not decoded again.
pub(crate) struct Merged {
    pub origin: Origin,
    pub keys: Vec<KeyDelta>,
}

/// A block with what history needs of its merge entries, in their order.
pub(crate) struct Commit {
    pub block: Block,
    pub merged: Vec<Merged>,
}

/// The own entry's rises that the latest knowledge does not show yet. A write only notes its rise here, so
/// that it never copies a vector.
#[derive(Default)]
pub(crate) struct Rises {
    /// Each served range, with the last write to it since the rises were taken, or 0.
    ranges: Vec<(Positions, u64)>,
    risen: Vec<usize>,
}

impl Rises {
    pub fn over(ranges: impl Iterator<Item = Positions>) -> Self {
        Self { ranges: ranges.map(|range| (range, 0)).collect(), risen: Vec::new() }
    }

    fn note(&mut self, range: usize, sequence: u64) {
        if replace(&mut self.ranges[range].1, sequence) == 0 {
            self.risen.push(range);
        }
    }

    fn take(&mut self) -> Vec<(Positions, u64)> {
        self.risen.drain(..).map(|range| (self.ranges[range].0.clone(), take(&mut self.ranges[range].1))).collect()
    }
}

pub(crate) struct Tail {
    commit: Commit,
    /// The actor, with the number of its last write.
    pub last_dot: Dot,
    pub rises: Rises,
    /// The place of the last cut, or of the store when the replica was opened.
    pub cut: Lsn,
    /// How much has changed since the last cut.
    pub dirty_bytes: usize,
    /// How much changed before the last cut and is not in the store yet.
    pub cut_bytes: usize,
    pub unpublished_bytes: usize,
    buffers: Vec<Vec<u8>>,
}

impl Tail {
    pub fn new(actor: Actor, stored: Lsn) -> Self {
        Self {
            commit: Commit { block: Block::new(stored, Vec::new()), merged: Vec::new() },
            last_dot: Dot { actor, sequence: 0 },
            rises: Rises::default(),
            cut: stored,
            dirty_bytes: 0,
            cut_bytes: 0,
            unpublished_bytes: 0,
            buffers: Vec::new(),
        }
    }

    pub fn lsn(&self) -> Lsn {
        self.commit.block.last
    }

    /// Whether nothing was logged since the last cut.
    pub fn is_cut(&self) -> bool {
        self.lsn() == self.cut
    }

    /// Goes on after the entries that were recovered.
    pub fn resume_after(&mut self, lsn: Lsn) {
        self.commit.block = Block::new(lsn, Vec::new());
    }

    /// Numbers a write to the served ranges with these indexes.
    pub fn next_dot(&mut self, ranges: impl Iterator<Item = usize>) -> Dot {
        self.last_dot.sequence += 1;
        ranges.for_each(|range| self.rises.note(range, self.last_dot.sequence));
        self.last_dot
    }

    pub fn keep_merged(&mut self, merged: Merged) {
        self.commit.merged.push(merged);
    }

    /// Takes back the buffer of a published block.
    pub fn recycle(&mut self, block: Block) {
        self.unpublished_bytes -= block.content().len();
        let buffer = block.into_buffer();
        if self.buffers.len() < REUSED_BUFFERS_MAX && buffer.capacity() <= REUSED_BUFFER_BYTES_MAX {
            self.buffers.push(buffer);
        }
    }

    fn take_commit(&mut self) -> Option<Commit> {
        (!self.commit.block.is_empty()).then(|| {
            let block = Block::new(self.lsn(), self.buffers.pop().unwrap_or_default());
            replace(&mut self.commit, Commit { block, merged: Vec::new() })
        })
    }
}

/// An entry's place, and the steps that it makes due. They are announced on drop, so keep this until the keys are
/// unlocked: a woken thread may take the processor from the one that woke it.
pub(crate) struct Appended<'a> {
    pub lsn: Lsn,
    replica: &'a Replica,
    due: [Option<Event>; 3],
}

impl Drop for Appended<'_> {
    fn drop(&mut self) {
        self.due.into_iter().flatten().for_each(|event| self.replica.health.announce(event));
    }
}

/// The state of the one caller that writes to the device.
#[derive(Default)]
pub(crate) struct LogWriter {
    open: Option<Open>,
    /// A commit that found the disk full.
    waiting: Option<Commit>,
}

impl Replica {
    /// Puts an encoded entry in the log. `dirtied_bytes` is what its change adds to the store's next batch.
    pub(crate) fn append(&self, mut tail: MutexGuard<Tail>, body: &[u8], dirtied_bytes: usize) -> Appended<'_> {
        let write_back_bytes = self.config.unwritten_bytes_max / 2;
        let dirty_bytes = tail.dirty_bytes + dirtied_bytes;
        let due = [
            tail.commit.block.is_empty().then_some(Event::LogPending),
            tail.is_cut().then_some(Event::Changed),
            (tail.dirty_bytes <= write_back_bytes && write_back_bytes < dirty_bytes).then_some(Event::WriteBackDue),
        ];
        let sequence = tail.last_dot.sequence;
        let lsn = tail.commit.block.push(sequence, body);
        tail.dirty_bytes = dirty_bytes;
        tail.unpublished_bytes += PREFIX_BYTES + body.len();
        if self.is_behind(&tail) {
            self.busy.store(true, Ordering::Relaxed);
        }
        Appended { lsn, replica: self, due }
    }

    /// Puts an entry with no keys in the log.
    pub(crate) fn append_head(&self, tail: MutexGuard<Tail>, head: &Head) -> Appended<'_> {
        let mut body = Vec::new();
        head.encode([], &mut body);
        self.append(tail, &body, body.len())
    }

    fn is_behind(&self, tail: &Tail) -> bool {
        tail.dirty_bytes + tail.cut_bytes > self.config.unwritten_bytes_max
            || tail.unpublished_bytes > self.config.unpublished_bytes_max
            || self.segments.closed_bytes() / 4 > self.config.log_trim_bytes
    }

    /// Lets writes in again, if a step has caught up far enough.
    pub(crate) fn relieve(&self, tail: MutexGuard<Tail>) {
        let relieved = !self.is_behind(&tail) && self.busy.swap(false, Ordering::Relaxed);
        drop(tail);
        if relieved {
            self.health.announce(Event::Relieved);
        }
    }

    /// The knowledge at the end of the log, synced or not, and that place. Merges wait while it is held.
    pub(crate) fn lock_knowledge(&self) -> (MutexGuard<'_, Knowledge>, Lsn) {
        let mut knowledge = self.knowledge.lock();
        let mut tail = self.tail.lock();
        let (rises, actor, lsn) = (tail.rises.take(), tail.last_dot.actor, tail.lsn());
        drop(tail);
        for (range, sequence) in rises {
            knowledge.raise(&Border::around(range), &Vector::from_iter([Dot { actor, sequence }]));
        }
        (knowledge, lsn)
    }

    /// Writes and syncs all pending entries as one block, and returns whether there were any.
    ///
    /// Entries that arrive meanwhile make up the next block, so the commit groups itself with no timer. After
    /// [`Refusal::DiskFull`] the entries are kept for the next call.
    pub fn write_log(&self) -> Result<bool, Refusal> {
        let mut writer = self.log_writer.lock();
        self.health.check_not_stopped()?;
        let waiting = writer.waiting.take();
        let retried = self.write_commit(&mut writer, waiting)?;
        let commit = self.tail.lock().take_commit();
        Ok(self.write_commit(&mut writer, commit)? || retried)
    }

    fn write_commit(&self, writer: &mut LogWriter, commit: Option<Commit>) -> Result<bool, Refusal> {
        let Some(mut commit) = commit else { return Ok(false) };
        let overflowed = match self.segments.append(&mut writer.open, &mut commit.block) {
            Ok(overflowed) => overflowed,
            Err(error) => {
                writer.waiting = (error == StorageError::Full).then_some(commit);
                return Err(self.health.write_failed(error));
            }
        };
        let lsn = commit.block.last;
        self.synced_commits.lock().push(commit);
        self.synced.store(lsn.0, Ordering::Release);
        self.health.announce(Event::Synced(lsn));
        if overflowed {
            self.health.announce(Event::SpareNeeded);
            if self.is_trim_due() {
                self.health.announce(Event::TrimDue);
            }
        }
        Ok(true)
    }
}
