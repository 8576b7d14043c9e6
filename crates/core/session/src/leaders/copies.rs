//! Which of the writes that this cell has run are not known to be on a second home.
//!
//! A reply to a cluster client that shows one is held until it is, so that the next leader has it if this one dies. That is done only while
//! some home confirms promptly.

use std::collections::BTreeMap;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering};

use cellmesh_crdt::{CellId, Dot, HASH_SLOTS, Position, Vector, overlap};
use cellmesh_map::{Range, Stretch};
use parking_lot::Mutex;

use crate::work::Executor;

/// This cell's writes up to a sequence number, at a key.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Uncopied {
    position: Position,
    sequence: u64,
}

#[derive(Default)]
pub(crate) struct Copies {
    /// For each hash slot the last such write, or 0. They are kept from the first cluster client on.
    last: OnceLock<Box<[AtomicU64]>>,
    /// By the start of its range, a write that was not confirmed in time. Nothing is held there until it has been.
    late: Mutex<BTreeMap<Position, Uncopied>>,
}

impl Copies {
    pub(super) fn begin(&self) {
        self.last.get_or_init(|| (0..HASH_SLOTS).map(|_| AtomicU64::new(0)).collect());
    }

    /// What a reply about this key may show.
    #[inline]
    pub fn shown_at(&self, position: Position) -> Option<Uncopied> {
        let sequence = self.last.get()?[usize::from(position.hash_slot())].load(Ordering::Acquire);
        (sequence > 0).then_some(Uncopied { position, sequence })
    }
}

impl Executor {
    /// Notes a write for any client, if this cell has run it.
    #[inline]
    pub fn note_uncopied(&self, dot: Dot, positions: &[Position]) {
        if let Some(last) = self.leaders.copies.last.get().filter(|_| dot.actor == self.replica.actor()) {
            positions
                .iter()
                .for_each(|at| _ = last[usize::from(at.hash_slot())].fetch_max(dot.sequence, Ordering::AcqRel));
        }
    }

    /// The homes that a reply must still wait for one of. If there are none it may leave.
    pub fn homes_to_await(&self, write: Uncopied) -> Vec<CellId> {
        let view = self.view.load();
        let Some(range) = view.map.as_ref().map(|map| map.range_at(write.position)) else { return Vec::new() };
        let homes = Vec::from_iter(range.active_homes().filter(|home| view.linked.contains(*home)).cloned());
        let is_settled = homes.is_empty() || self.is_copied(write, range, &homes) || self.is_behind(range, &homes);
        if is_settled { Vec::new() } else { homes }
    }

    /// Gives up waiting for a write, and for all that follow it in its range until that has been confirmed.
    pub fn note_late_copy(&self, write: Uncopied) {
        if let Some(map) = self.view.load().map.as_ref().filter(|_| !self.homes_to_await(write).is_empty()) {
            self.leaders.copies.late.lock().insert(map.range_at(write.position).stretch.start, write);
        }
    }

    fn is_behind(&self, range: &Range, homes: &[CellId]) -> bool {
        let (mut late, start) = (self.leaders.copies.late.lock(), range.stretch.start);
        let is_open =
            |write: &Uncopied| range.stretch.contains(write.position) && !self.is_copied(*write, range, homes);
        let is_behind = late.get(&start).is_some_and(is_open);
        if !is_behind {
            late.remove(&start);
        }
        is_behind
    }

    fn is_copied(&self, Uncopied { position, sequence }: Uncopied, range: &Range, homes: &[CellId]) -> bool {
        let hash_slot = position.hash_slot();
        let whole = Stretch::from(Position::of_hash_slots(hash_slot..=hash_slot)).span();
        let span = overlap(&whole, &range.span()).expect("both have the position");
        let (is_whole, writes) = (span == whole, Vector::from_iter([Dot { actor: self.replica.actor(), sequence }]));
        let is_copied = self.host.cells_covering(&vec![(span, writes)].into()).iter().any(|cell| homes.contains(cell));
        if let Some(last) = self.leaders.copies.last.get().filter(|_| is_copied && is_whole) {
            _ = last[usize::from(hash_slot)].compare_exchange(sequence, 0, Ordering::AcqRel, Ordering::Relaxed);
        }
        is_copied
    }
}
