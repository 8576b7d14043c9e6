//! Which of the writes that this cell has run are not known to be on a second home.
//!
//! A reply to a cluster client that shows one is held until it is, so that the next leader has it if this one dies. While no home
//! confirms promptly, it is held only until one has [notice](super::notices) of the write.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use cellmesh_crdt::protocol::V8;
use cellmesh_crdt::{CellId, Dot, HASH_SLOTS, Position, Vector, overlap};
use cellmesh_map::{Range, Stretch};
use parking_lot::Mutex;

use super::Answers;
use crate::work::Executor;

/// This cell's writes up to a sequence number, at a key.
pub(crate) struct Uncopied {
    position: Position,
    sequence: u64,
    /// Whether the reply may show any key of its hash tag.
    is_of_tag: bool,
    /// The homes that are being told of it.
    notice: Option<(BTreeSet<CellId>, Arc<Answers>)>,
}

#[derive(Default)]
pub(crate) struct Copies {
    /// For each hash slot the last such write, or 0. They are kept from the first cluster client on.
    last: OnceLock<Box<[AtomicU64]>>,
    /// By the start of its range, a write that was not confirmed in time. No copy is waited for there until it has been.
    late: Mutex<BTreeMap<Position, (Position, u64)>>,
}

impl Uncopied {
    pub fn has_notice(&self) -> bool {
        self.notice.is_some()
    }
}

impl Copies {
    pub(super) fn begin(&self) {
        self.last.get_or_init(|| (0..HASH_SLOTS).map(|_| AtomicU64::new(0)).collect());
    }

    /// What a reply about this key may show.
    #[inline]
    pub fn shown_at(&self, position: Position, is_of_tag: bool) -> Option<Uncopied> {
        let sequence = self.last.get()?[usize::from(position.hash_slot())].load(Ordering::Acquire);
        (sequence > 0).then_some(Uncopied { position, sequence, is_of_tag, notice: None })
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

    /// Whether a reply may show the write: a second home has it or knows of it, or none is linked. If the copy `is_late`, it
    /// and all that follow it in its range are given notice of, until it has been confirmed.
    pub fn may_show(&self, write: &mut Uncopied, is_late: bool) -> bool {
        let (view, place) = (self.view.load(), (write.position, write.sequence));
        let Some(range) = view.map.as_ref().map(|map| map.range_at(write.position)) else { return true };
        let homes = BTreeSet::from_iter(range.active_homes().filter(|home| view.linked.contains(*home)).cloned());
        if homes.is_empty() || self.is_copied(place, range, &homes) {
            return true;
        }
        match write.notice.as_ref().map(|(told, answers)| answers.have_reached(told)) {
            Some(Some(true)) => return true,
            Some(None) => return false,
            // Their links may have been replaced.
            Some(Some(false)) => {}
            None if self.is_behind(range, &homes) => {}
            None if is_late => _ = self.leaders.copies.late.lock().insert(range.stretch.start, place),
            None => {
                homes.iter().for_each(|home| self.host.hurry_to(home));
                return false;
            }
        }
        if !self.replica.allows(V8) {
            return true;
        }
        let shown = if write.is_of_tag { write.position.tag_range() } else { write.position..=write.position };
        let (start, end) = (range.stretch.start.max(*shown.start()), range.stretch.end.min(*shown.end()));
        let answers = self.give_notice(Stretch { start, end }, write.sequence, &homes);
        write.notice = Some((homes, answers));
        false
    }

    fn is_behind(&self, range: &Range, homes: &BTreeSet<CellId>) -> bool {
        let (mut late, start) = (self.leaders.copies.late.lock(), range.stretch.start);
        let is_open =
            |write: &(Position, u64)| range.stretch.contains(write.0) && !self.is_copied(*write, range, homes);
        let is_behind = late.get(&start).is_some_and(is_open);
        if !is_behind {
            late.remove(&start);
        }
        is_behind
    }

    fn is_copied(&self, (position, sequence): (Position, u64), range: &Range, homes: &BTreeSet<CellId>) -> bool {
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
