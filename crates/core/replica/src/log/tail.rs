//! The end of the log, where changes take their place and dots get their numbers.

use std::mem::{replace, take};
use std::ops::{Deref, DerefMut};
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Actor, Border, Dot, KeyDelta, Span};
use parking_lot::MutexGuard;

use super::block::Block;
use super::entry::{Head, PREFIX_BYTES};
use super::inlets::{Held, Place, Taken};
use super::{Log, Lsn};
use crate::health::Health;
use crate::{Event, Origin, Positions, Replica};

/// A buffer above this size is freed after use instead of being filled again.
const REUSED_BUFFER_BYTES_MAX: usize = 2 << 20;
const REUSED_BUFFERS_MAX: usize = 8;
/// Merges of more than this do not wait for a commit to ride on.
const RIDING_BYTES_MAX: usize = 256 << 10;

/// What history needs of a merge entry, kept beside the block so that it is not decoded again.
pub(crate) struct Merged {
    pub origin: Origin,
    pub keys: Vec<KeyDelta>,
}

/// A block with what history needs of its merge entries, in their order.
pub(crate) struct Commit {
    pub block: Block,
    pub merged: Vec<Merged>,
    /// How many of its entries could have waited for another's commit.
    riders: u64,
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

    pub fn served(&self) -> impl Iterator<Item = Positions> {
        self.ranges.iter().map(|(range, _)| range.clone())
    }

    fn note(&mut self, range: usize, sequence: u64) {
        if replace(&mut self.ranges[range].1, sequence) == 0 {
            self.risen.push(range);
        }
    }

    pub fn over_span(&self, span: &Span) -> Vec<(Positions, u64)> {
        let first = self.ranges.partition_point(|(range, _)| Border::after(*range.end()) <= span.start);
        let reached = self.ranges[first..].iter().take_while(|(range, _)| Border::before(*range.start()) < span.end);
        reached.filter(|(_, sequence)| *sequence > 0).cloned().collect()
    }

    pub fn take(&mut self) -> Vec<(Positions, u64)> {
        self.risen.drain(..).map(|range| (self.ranges[range].0.clone(), take(&mut self.ranges[range].1))).collect()
    }
}

pub(crate) struct Tail {
    commit: Commit,
    /// The actor, with the number of its last write.
    pub last_dot: Dot,
    /// The same for the earlier actors of this run.
    pub ended: Vec<Dot>,
    pub rises: Rises,
    /// The place of the last cut, or of the store when the replica was opened.
    pub cut: Lsn,
    /// How much has changed since the last cut.
    pub dirty_bytes: usize,
    /// How much changed before the last cut and is not in the store yet.
    pub cut_bytes: usize,
    pub unpublished_bytes: usize,
    /// The place of the last merge of a backlog's keys.
    pub backlog_merged_at: Lsn,
    written: Written,
    /// How much they have added since the disk fell behind.
    spell_bytes: usize,
    buffers: Vec<Vec<u8>>,
    taken: Taken,
}

/// How much this cell's own writes have added since a cut, and between that and the one before.
#[derive(Default)]
struct Written {
    cut: Lsn,
    bytes: usize,
    earlier_bytes: usize,
}

impl Tail {
    pub fn new(actor: Actor, stored: Lsn) -> Self {
        Self {
            commit: Commit { block: Block::new(stored, Vec::new()), merged: Vec::new(), riders: 0 },
            last_dot: Dot { actor, sequence: 0 },
            ended: Vec::new(),
            rises: Rises::default(),
            cut: stored,
            dirty_bytes: 0,
            cut_bytes: 0,
            unpublished_bytes: 0,
            backlog_merged_at: Lsn::default(),
            written: Written::default(),
            spell_bytes: 0,
            buffers: Vec::new(),
            taken: Taken::default(),
        }
    }

    pub fn lsn(&self) -> Lsn {
        self.commit.block.last
    }

    /// What the next commit holds so far.
    pub fn pending_bytes(&self) -> usize {
        self.commit.block.content().len()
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

    /// Counts what a write of this cell's own adds, and returns all that such writes have left for the disk to do.
    pub fn count_written(&mut self, bytes: usize) -> usize {
        if self.written.cut != self.cut {
            self.written = Written { cut: self.cut, bytes: 0, earlier_bytes: self.written.bytes };
        }
        self.written.bytes += bytes;
        self.spell_bytes = self.spell_bytes.saturating_add(bytes);
        self.written.bytes + if self.cut_bytes > 0 { self.written.earlier_bytes } else { 0 }
    }

    pub fn begin_spell(&mut self) {
        self.spell_bytes = 0;
    }

    pub fn written_in_spell(&self) -> usize {
        self.spell_bytes
    }

    pub fn keep_merged(&mut self, merged: Merged) {
        if matches!(merged.origin, Origin::Frame { swept: true, .. }) && !merged.keys.is_empty() {
            self.backlog_merged_at = Lsn(self.lsn().0 + 1);
        }
        self.commit.merged.push(merged);
        self.let_next_ride();
    }

    /// Says that the next entry need not have a commit of its own.
    pub fn let_next_ride(&mut self) {
        self.commit.riders += 1;
    }

    /// Takes back the buffer of a published block, if neither it nor all that are kept are large beside what may be unpublished.
    pub fn recycle(&mut self, block: Block, unpublished_bytes_max: usize) {
        self.unpublished_bytes -= block.content().len();
        let buffer = block.into_buffer();
        let bytes_max = REUSED_BUFFER_BYTES_MAX.min(unpublished_bytes_max / 2);
        let kept_bytes = self.buffers.iter().map(Vec::capacity).sum::<usize>();
        if self.buffers.len() < REUSED_BUFFERS_MAX
            && buffer.capacity() <= bytes_max
            && kept_bytes <= unpublished_bytes_max / 2
        {
            self.buffers.push(buffer);
        }
    }

    pub fn take_commit(&mut self) -> Option<Commit> {
        (!self.commit.block.is_empty()).then(|| {
            let block = Block::new(self.lsn(), self.buffers.pop().unwrap_or_default());
            replace(&mut self.commit, Commit { block, merged: Vec::new(), riders: 0 })
        })
    }
}

/// The tail with every write in it, and no other to come until this is dropped.
pub(crate) struct LockedTail<'a> {
    inlets: Held<'a>,
    tail: MutexGuard<'a, Tail>,
}

impl Deref for LockedTail<'_> {
    type Target = Tail;

    fn deref(&self) -> &Tail {
        &self.tail
    }
}

impl DerefMut for LockedTail<'_> {
    fn deref_mut(&mut self) -> &mut Tail {
        &mut self.tail
    }
}

impl Drop for LockedTail<'_> {
    fn drop(&mut self) {
        self.inlets.go_on_after(Place { lsn: self.tail.lsn(), sequence: self.tail.last_dot.sequence });
    }
}

/// An entry's place, and the steps that it makes due. They are announced on drop, so keep this until the keys are
/// unlocked: a woken thread may take the processor from the one that woke it.
pub(crate) struct Appended<'a> {
    pub lsn: Lsn,
    health: &'a Health,
    due: [Option<Event>; 4],
}

impl Drop for Appended<'_> {
    fn drop(&mut self) {
        self.due.into_iter().flatten().for_each(|event| self.health.announce(event));
    }
}

impl Replica {
    /// The place in the log of the last merge of a backlog's keys.
    pub fn backlog_merged_at(&self) -> Lsn {
        self.log.tail.lock().backlog_merged_at
    }
}

impl Log {
    pub fn lock_tail(&self) -> LockedTail<'_> {
        // The first round does nearly all the copying, while the inlets are free again.
        let mut tail = self.gather();
        let inlets = self.inlets.hold(&mut tail.taken);
        self.move_taken(&mut tail);
        LockedTail { inlets, tail }
    }

    /// The tail with every write that was made before the call. The inlets go on.
    pub fn gather(&self) -> MutexGuard<'_, Tail> {
        let mut tail = self.tail.lock();
        drop(self.inlets.hold(&mut tail.taken));
        self.move_taken(&mut tail);
        tail
    }

    fn move_taken(&self, tail: &mut Tail) {
        if tail.taken.is_empty() {
            return;
        }
        let (was_cut, unpublished_before) = (tail.is_cut(), tail.unpublished_bytes);
        let Tail { taken, commit, last_dot, rises, unpublished_bytes, .. } = tail;
        let dirtied_bytes = taken.drain(|range, body| {
            last_dot.sequence += 1;
            rises.note(range, last_dot.sequence);
            commit.block.push(last_dot.sequence, body);
            *unpublished_bytes += PREFIX_BYTES + body.len();
        });
        tail.count_written(dirtied_bytes.max(tail.unpublished_bytes - unpublished_before));
        self.count_growth(tail, was_cut, dirtied_bytes)
            .into_iter()
            .flatten()
            .for_each(|event| self.health.announce(event));
    }

    /// Takes note of new entries, and returns the events of the write-back that they cause.
    fn count_growth(&self, tail: &mut Tail, was_cut: bool, dirtied_bytes: usize) -> [Option<Event>; 3] {
        let due_bytes = self.config.unwritten_bytes_max / 2;
        let was_due = tail.dirty_bytes > due_bytes;
        tail.dirty_bytes += dirtied_bytes;
        let is_relieved = self.follow(tail);
        [
            was_cut.then_some(Event::Changed),
            (!was_due && tail.dirty_bytes > due_bytes).then_some(Event::WriteBackDue),
            is_relieved.then_some(Event::Relieved),
        ]
    }

    /// Puts a write to one served range in the log, by way of an inlet. Returns its sequence number too.
    pub fn append_write(
        &self,
        range: usize,
        dirtied_bytes: usize,
        encode: impl FnOnce(&mut Vec<u8>),
    ) -> (Appended<'_>, u64) {
        let entered = self.inlets.enter(range, dirtied_bytes, encode);
        // Only the tail can tell that the disk is behind, so an inlet must not hold much.
        if entered.inlet_bytes > self.config.unwritten_bytes_max.min(self.config.unpublished_bytes_max) / 8 {
            drop(self.gather());
        }
        let due = [entered.is_first.then_some(Event::LogPending), None, None, None];
        (Appended { lsn: entered.place.lsn, health: &self.health, due }, entered.place.sequence)
    }

    /// Puts an encoded entry in the log. `dirtied_bytes` is what its change adds to the store's next batch.
    pub fn append(&self, mut tail: LockedTail, body: &[u8], dirtied_bytes: usize) -> Appended<'_> {
        let (was_empty, was_cut, sequence) = (tail.commit.block.is_empty(), tail.is_cut(), tail.last_dot.sequence);
        let lsn = tail.commit.block.push(sequence, body);
        tail.unpublished_bytes += PREFIX_BYTES + body.len();
        let [changed, due, relieved] = self.count_growth(&mut tail, was_cut, dirtied_bytes);
        let pending = self.needs_commit(&tail.commit, was_empty).then_some(Event::LogPending);
        Appended { lsn, health: &self.health, due: [pending, changed, due, relieved] }
    }

    /// Whether a new entry makes a commit due.
    fn needs_commit(&self, Commit { block, riders, .. }: &Commit, was_empty: bool) -> bool {
        let may_ride = *riders == block.last.0 - block.after.0 && block.content().len() <= RIDING_BYTES_MAX;
        let Some(observer) = self.health.rider_observer.get().filter(|_| may_ride) else {
            return self.end_riding() || was_empty;
        };
        if was_empty {
            self.riders_from.store(block.last.0, Ordering::Relaxed);
            observer();
        }
        false
    }

    /// Puts an entry with no keys in the log.
    pub fn append_head(&self, tail: LockedTail, head: &Head) -> Appended<'_> {
        let mut body = Vec::new();
        head.encode([], &mut body);
        self.append(tail, &body, body.len())
    }

    /// Puts an entry in the log that changes nothing, so that a write-back has work.
    pub fn append_nothing(&self, dirtied_bytes: usize) {
        let (tail, mut body) = (self.lock_tail(), Vec::new());
        Head::Write { actor: tail.last_dot.actor, ranges: [].into_iter().collect(), notes: Vec::new() }
            .encode([], &mut body);
        self.append(tail, &body, dirtied_bytes);
    }
}
