//! Reads a snapshot's journals: where it differs from a cell that knows less.

use std::collections::BTreeSet;
use std::ops::{ControlFlow, RangeInclusive};
use std::sync::atomic::Ordering;

use cellmesh_crdt::{Blob, Border, Knowledge, Part, Position, Removal, Removals, Span, Spans, Vector, probe};

use super::Journal;
use super::mark::Mark;
use super::places::Places;
use crate::snapshot::Stored;
use crate::{Refusal, Snapshot, StorageError, StoredUnit};

/// How a snapshot differs from a cell that knows `base`, over a span where both know the same throughout.
pub struct Difference {
    /// Where it holds.
    pub span: Span,
    /// What the other cell knows.
    pub base: Vector,
    /// What the snapshot knows.
    pub upto: Vector,
    /// Those of the writes between the two.
    pub removals: Removals,
    /// The rows that may differ, or none if any may.
    places: Option<Places>,
}

impl Difference {
    /// Whether a frame from `base` to `upto` must list this item.
    pub fn lists(&self, stored: &StoredUnit, part: &Part) -> bool {
        part.versions.iter().any(|version| !self.base.has(version.dot))
            || self.removals.name(stored.position, &stored.key, &stored.unit.name, &part.name)
    }

    /// Whether the other cell may hold a version that was removed, and that `removals` does not name.
    pub fn hides_removals(&self) -> bool {
        !self.removals.forgotten.is_empty() && !self.base.meet(&self.upto).is_empty()
    }

    /// Has [`Snapshot::scan_difference`] visit every unit.
    pub fn widen(&mut self) {
        self.places = None;
    }
}

/// The keys that some knowledge is behind in, from the start of a span.
#[derive(Debug, PartialEq, Eq)]
pub struct ChangedKeys {
    /// Those that a write beyond that knowledge wrote or removed from, in order. A few others may be among them.
    pub keys: Vec<(Position, Blob)>,
    /// How far they go. It is the span's end, unless there were too many.
    pub end: Border,
    /// Where the journal no longer has all the removals, so that keys may be missing.
    pub forgotten: Spans,
}

/// The mark of a large row counts as up to two to this power of small ones.
const BULK_COUNTED_MAX: u8 = 3;

/// What one journal has from the start of a span.
pub(super) struct Found {
    pub end: Border,
    /// Those that the other cell lacks, in no order. Some may lie beyond `end`.
    pub marks: Vec<Mark>,
    /// The part of the floor that the other cell lacks. If there is any, marks are missing.
    pub floor: Vector,
    /// How much of the journal was decoded for this.
    pub read_bytes: usize,
}

impl Journal {
    /// Goes no further than one leaf, or than `marks_max` marks of one actor in one page.
    pub(super) fn find(
        &self,
        stored: &Stored,
        span: &Span,
        (base, upto): (&Vector, &Vector),
        marks_max: usize,
    ) -> Result<Found, StorageError> {
        let index = self.leaf_at(&span.start);
        let Some(leaf) = self.leaves.get(index) else {
            return Ok(Found {
                end: span.end.clone(),
                marks: Vec::new(),
                floor: upto.beyond(base).collect(),
                read_bytes: 0,
            });
        };
        let mut span = span.start.clone()..span.end.clone().min(self.span_of(index).end);
        let leaf = stored.open_leaves.get(leaf, &*stored.rows)?;

        let lacked = |floor: &Vector| Vector::from_iter(floor.meet(upto).beyond(base));
        let mut pieces = leaf.floor.pieces(&span).into_iter().map(|(piece, floor)| (piece.end, lacked(&floor)));
        let (first_end, floor) = pieces.next().unwrap_or((span.end.clone(), Vector::default()));
        span.end = pieces.take_while(|(_, next)| *next == floor).last().map_or(first_end, |(end, _)| end);

        let (mut marks, mut read_bytes) = (Vec::<Mark>::new(), 0);
        for sections in leaf.pages(&*stored.rows, &span, base)? {
            let mut sections = sections.inspect(|section| read_bytes += section.0.len());
            let (mut run, mut last_count, wanted) = (0, 0, span.clone());
            let mut visit = |mark: Mark| {
                run = if marks.last().is_some_and(|last| last.dot.actor == mark.dot.actor) {
                    run + last_count
                } else {
                    0
                };
                // A reader takes the fewer rows the larger they are, and those that it leaves are found again.
                last_count =
                    if mark.name.is_none() { 1 << mark.bulk.saturating_sub(1).min(BULK_COUNTED_MAX) } else { 1 };
                if run >= marks_max
                    && let start = mark.span().start
                    && start > span.start
                {
                    span.end = start.min(span.end.clone());
                    return ControlFlow::Break(());
                }
                marks.push(mark);
                ControlFlow::Continue(())
            };
            sections.try_for_each(|section| section.visit(&wanted, base, &mut visit))?;
        }
        Ok(Found { end: span.end, marks, floor, read_bytes })
    }

    /// The same, but it ends inside a key only after about `uncut_marks` of that key's marks, or several leaves.
    fn find_uncut(
        &self,
        stored: &Stored,
        span: &Span,
        known: (&Vector, &Vector),
        (marks_max, uncut_marks): (usize, usize),
    ) -> Result<Found, StorageError> {
        /// A leaf, a stretch of its floor and the count of marks may each end inside one small key.
        const EXTENSIONS_MAX: usize = 3;
        let mut found = self.find(stored, span, known, marks_max)?;
        for _ in 0..EXTENSIONS_MAX {
            match found.end.start_of_cut_key().filter(|_| uncut_marks > 0 && found.end < span.end) {
                Some(start) if start > span.start => found.end = start,
                Some(ref start @ Border::At { position, ref key, .. }) if *start == span.start => {
                    let rest = found.end..Border::after_key(position, key).min(span.end.clone());
                    let more = self.find(stored, &rest, known, uncut_marks)?;
                    found.marks.extend(more.marks);
                    (found.end, found.floor) = (more.end, found.floor.join(&more.floor));
                }
                _ => break,
            }
        }
        Ok(found)
    }
}

impl Snapshot {
    /// The difference from a cell that knows `base`, over some of the span from its start.
    ///
    /// Its removals take about `bytes_max` of memory at most. Its cost follows what differs, and not what the span holds.
    pub fn difference(&self, span: &Span, base: &Vector, bytes_max: usize) -> Result<Difference, Refusal> {
        self.difference_of_whole_keys(span, base, bytes_max, 0)
    }

    /// The same for a frame, whose keys show as soon as it is merged. It cuts none whose changes take under `uncut_bytes`.
    pub fn difference_of_whole_keys(
        &self,
        span: &Span,
        base: &Vector,
        bytes_max: usize,
        uncut_bytes: usize,
    ) -> Result<Difference, Refusal> {
        self.find_difference(span, base, (bytes_max, uncut_bytes)).map_err(|error| self.health.read_failed(error))
    }

    fn find_difference(
        &self,
        span: &Span,
        base: &Vector,
        (bytes_max, uncut_bytes): (usize, usize),
    ) -> Result<Difference, StorageError> {
        const PLACES: RangeInclusive<usize> = 256..=4096;
        const BYTES_PER_PLACE: usize = 160;
        let places_max = (bytes_max / BYTES_PER_PLACE).clamp(*PLACES.start(), *PLACES.end());
        let (stored, journals) = (&*self.stored, &self.stored.journals);
        let (mut span, upto) = self.knowledge().first_piece(span);
        let base = &base.believed_by(&upto);
        let [removals_max, uncut_marks] = [bytes_max, uncut_bytes].map(|bytes| bytes / size_of::<Removal>());
        let written = match base.is_empty() {
            true => None,
            false => Some(journals.written.find_uncut(stored, &span, (base, &upto), (places_max, uncut_marks))?),
        };
        written.iter().for_each(|written| span.end = written.end.clone());
        let removed = journals.removed.find_uncut(stored, &span, (base, &upto), (removals_max, uncut_marks))?;
        span.end = removed.end;
        let named = removed.marks.iter().cloned().filter_map(Mark::into_removal).collect();
        let mut removals = Removals::new(named, removed.floor);
        let mut bytes = 0;
        let first_extra = removals.named.iter().find_map(|removal| {
            bytes += removal.memory_bytes();
            let start = (bytes > bytes_max).then(|| removal.start())?;
            let is_uncut = |key: &Border| *key > span.start || (*key == span.start && bytes <= uncut_bytes);
            let key_start = start.start_of_cut_key().filter(|key| uncut_bytes > 0 && is_uncut(key));
            Some(key_start.unwrap_or(start)).filter(|start| *start > span.start)
        });
        span.end = span.end.min(first_extra.unwrap_or(Border::End));
        removals = removals.between(&span, base, &upto);
        let places = written.filter(|written| written.floor.is_empty()).map(|written| {
            probe!("a journal spares a scan");
            Places::new(written.marks.iter().chain(&removed.marks), &span)
        });
        Ok(Difference { span, base: base.clone(), upto, removals, places })
    }

    /// Visits, in order, every unit with an item that the difference [lists](Difference::lists), and perhaps others.
    pub fn scan_difference(
        &self,
        difference: &Difference,
        visit: impl FnMut(StoredUnit) -> ControlFlow<()>,
    ) -> Result<(), Refusal> {
        match &difference.places {
            Some(places) => places.scan(self, &difference.span, self.counting(visit)),
            None => self.sweep(&difference.span, visit),
        }
    }

    /// Visits all units in a span to find what another cell lacks.
    pub fn sweep(&self, span: &Span, visit: impl FnMut(StoredUnit) -> ControlFlow<()>) -> Result<(), Refusal> {
        self.scan(span, self.counting(visit))
    }

    fn counting<R>(&self, mut visit: impl FnMut(StoredUnit) -> R) -> impl FnMut(StoredUnit) -> R {
        move |stored| {
            self.swept_units.fetch_add(1, Ordering::Relaxed);
            visit(stored)
        }
    }

    /// The keys in the span that were written or removed by a write that `theirs` lacks, up to about `keys_max`.
    pub fn changed_keys(&self, span: &Span, theirs: &Knowledge, keys_max: usize) -> Result<ChangedKeys, Refusal> {
        let (mut keys, mut forgotten, mut start) = (BTreeSet::new(), Spans::new(), span.start.clone());
        let (mine, keys_max) = (self.knowledge().within(span), keys_max.max(1));
        for (piece, base, _) in theirs.gains(&mine) {
            start = start.max(piece.start);
            while start < piece.end {
                if keys.len() >= keys_max {
                    return Ok(ChangedKeys { keys: keys.into_iter().collect(), end: start, forgotten });
                }
                let bytes_max = (keys_max - keys.len()).saturating_mul(size_of::<Removal>());
                let mut difference = self.difference(&(start..piece.end.clone()), base, bytes_max)?;
                // A large key may have millions of changes, and the first is enough.
                let mut stop = None;
                self.scan_difference(&difference, |stored| {
                    if stored.unit.parts.iter().any(|part| difference.lists(&stored, part)) {
                        keys.insert((stored.position, stored.key.clone()));
                        if keys.len() >= keys_max || stored.has_own_row() {
                            stop = Some(Border::after_key(stored.position, &stored.key));
                            return ControlFlow::Break(());
                        }
                    }
                    ControlFlow::Continue(())
                })?;
                start = stop.unwrap_or(difference.span.end.clone()).min(span.end.clone());
                difference.span.end = difference.span.end.min(start.clone());
                let removals = difference.removals.between(&difference.span, base, &difference.upto);
                keys.extend(removals.named.into_iter().map(|removal| (removal.position, removal.key)));
                forgotten.extend((!removals.forgotten.is_empty()).then_some(difference.span));
            }
        }
        Ok(ChangedKeys { keys: keys.into_iter().collect(), end: span.end.clone(), forgotten })
    }
}
