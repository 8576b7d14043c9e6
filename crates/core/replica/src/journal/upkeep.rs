//! Adds an epoch's marks to a journal, and keeps each leaf short and within its budget.

use std::collections::BTreeSet;
use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Actor, Border, Knowledge, RING, Span, Vector, overlap, probe};
use itertools::Itertools;

use super::mark::{Mark, positions};
use super::written::Sizes;
use super::{Before, Gist, Journal, Leaf, Page, page, thinning};
use crate::StorageError;
use crate::store::{Batch, Table, row_key};

/// Beyond this many leaves they grow in size as well as in number, since a batch may add a page to each.
const LEAVES_OF_LEAST_SIZE: usize = 512;
/// A leaf's floor is told apart over about this many stretches at most.
const FLOOR_STRETCHES_MAX: u64 = 16;
/// A leaf is rewritten once it has doubled. It may wait until it has grown this many times, so that leaves that fill
/// together do not all hold up the same batch.
const GROWTH_MAX: usize = 3;

/// About how tightly the store's files pack small rows. Only those can make the budget bind.
const ROW_BYTES_PER_STORED_BYTE: u64 = 4;

pub(super) struct Upkeep<'a> {
    pub before: &'a Before<'a>,
    pub batch: &'a mut Batch,
    pub leaves_made: &'a mut u64,
    pub sizes: &'a Sizes,
    /// Where the new marks are those of all rows, so that the old floor goes.
    pub refilled: Option<Span>,
    pub is_changed: bool,
}

/// Marks and floor in memory.
#[derive(Default)]
struct Content {
    marks: Vec<Mark>,
    floor: Knowledge,
    /// The size of the pages that they came from.
    bytes: usize,
}

/// What one leaf may take.
#[derive(Clone, Copy)]
struct Budget {
    share: f64,
    bytes_min: usize,
    /// A larger leaf is split.
    leaf_bytes_max: usize,
}

impl Upkeep<'_> {
    pub fn update(
        &mut self,
        journal: &mut Journal,
        share: f64,
        mut marks: Vec<Mark>,
        mut floor: Knowledge,
    ) -> Result<(), StorageError> {
        if journal.leaves.is_empty() {
            journal.leaves.push(Leaf {
                id: self.new_id(),
                start: RING.start.clone(),
                pages: Vec::new(),
                unflushed_bytes: 0,
            });
        }
        self.count_unflushed(journal);
        // Data can shrink under a leaf that gets no marks, so each batch looks at one leaf whatever it gets.
        journal.turn = (journal.turn + 1) % journal.leaves.len();
        if let [leaf, next, ..] = &mut journal.leaves[journal.turn..]
            && self.refilled.is_none()
            && leaf.bytes() + next.bytes() < self.before.limits.leaf_bytes_max / 2
        {
            probe!("a journal's leaves are joined");
            leaf.unflushed_bytes += next.unflushed_bytes;
            let content = self.take_pages(&mut journal.leaves.remove(journal.turn + 1), 0)?.0;
            marks.extend(content.marks);
            floor.join(&content.floor);
            self.is_changed = true;
        }
        let (limits, count) = (self.before.limits, journal.leaves.len());
        let leaf_bytes_max = limits.leaf_bytes_max * count.div_ceil(LEAVES_OF_LEAST_SIZE);
        let budget = Budget { share, bytes_min: limits.bytes_min / count, leaf_bytes_max };
        let (mut leaves, mut spare_bytes) = (Vec::with_capacity(count), leaf_bytes_max + 16 * marks.len());
        for (index, mut marks) in share_out(journal, marks).into_iter().enumerate() {
            let (mut leaf, span) = (journal.leaves[index].clone(), journal.span_of(index));
            Mark::settle(&mut marks);
            let floor = floor.within(&span);
            let page = (!marks.is_empty() || floor.stretch_count() > 0).then(|| page::encode(&floor, &marks));
            let new = Content { marks, floor, bytes: page.as_ref().map_or(0, Vec::len) };
            let bytes = leaf.bytes() + new.bytes;
            let kept_bytes = leaf.pages.first().map_or(0, |page| page.bytes).max(leaf_bytes_max / 8);
            let is_due = bytes > GROWTH_MAX * kept_bytes
                || (bytes > 2 * kept_bytes && spare_bytes > 0)
                || (index == journal.turn && bytes > 2 * self.room_bytes(&leaf, &span, budget))
                || self.before.dropped.iter().chain(&self.refilled).any(|other| overlap(other, &span).is_some());
            if is_due {
                spare_bytes = spare_bytes.saturating_sub(bytes);
                leaves.extend(self.rewrite(leaf, &span, new, budget)?);
                continue;
            }
            match page {
                Some(_) if leaf.pages.len() >= limits.pages_max => self.join_last_pages(&mut leaf, new)?,
                Some(page) => self.push_page(&mut leaf, &page)?,
                None => {}
            }
            leaves.push(leaf);
        }
        journal.leaves = leaves;
        Ok(())
    }

    fn new_id(&mut self) -> u64 {
        (*self.leaves_made, self.is_changed) = (*self.leaves_made + 1, true);
        *self.leaves_made
    }

    fn count_unflushed(&self, journal: &mut Journal) {
        if self.before.was_flushed {
            journal.leaves.iter_mut().for_each(|leaf| leaf.unflushed_bytes = 0);
        }
        for (border, bytes) in self.sizes {
            let index = journal.leaf_at(border);
            journal.leaves[index].unflushed_bytes += *bytes as u64 / ROW_BYTES_PER_STORED_BYTE;
        }
    }

    fn stored_bytes(&self, table: Table, span: &Span) -> u64 {
        self.before.store.approximate_bytes(table, row_key::borrow(&row_key::span(span)))
    }

    fn room_bytes(&self, leaf: &Leaf, span: &Span, budget: Budget) -> usize {
        let stored_bytes = self.stored_bytes(Table::Items, span) + self.stored_bytes(Table::Payloads, span);
        (((stored_bytes + leaf.unflushed_bytes) as f64 * budget.share) as usize).max(budget.bytes_min)
    }

    /// A floor that is nowhere lower, in few stretches. Each has about as many rows, unless it is left as it was. So a
    /// large hash tag does not get the floor of the keys around it.
    fn coarsen(&self, floor: Knowledge) -> Knowledge {
        let (Some((first, _)), Some((last, _))) = (floor.iter().next(), floor.iter().last()) else { return floor };
        let pieces = floor.pieces(&(first.start.clone()..last.end.clone()));
        let sizes = pieces.iter().map(|(span, _)| self.stored_bytes(Table::Items, span)).collect_vec();
        // A scan of less than a leaf's own size costs about what reading the leaf does.
        let bytes_max =
            (2 * sizes.iter().sum::<u64>() / FLOOR_STRETCHES_MAX).max(self.before.limits.leaf_bytes_max as u64);
        let (mut joined, mut last_bytes) = (Vec::<(Span, Vector)>::new(), 0);
        for ((span, vector), bytes) in pieces.into_iter().zip(sizes) {
            if let Some((last, highest)) = joined.last_mut().filter(|_| last_bytes + bytes <= bytes_max) {
                (last.end, *highest, last_bytes) = (span.end, highest.join(&vector), last_bytes + bytes);
            } else {
                joined.push((span, vector));
                last_bytes = bytes;
            }
        }
        joined.into()
    }

    fn push_page(&mut self, leaf: &mut Leaf, page: &[u8]) -> Result<(), StorageError> {
        self.batch.set(Table::Items, &leaf.row(leaf.pages.len()), Some(page));
        leaf.pages.push(Page { bytes: page.len(), gist: Arc::new(Gist::of(page)?.into()) });
        self.is_changed = true;
        Ok(())
    }

    /// Takes a leaf's pages from this one on out of the store. Returns their content, and the actors of all but page 0.
    fn take_pages(&mut self, leaf: &mut Leaf, first: usize) -> Result<(Content, BTreeSet<Actor>), StorageError> {
        let (mut content, mut active) = (Content::default(), BTreeSet::new());
        for (index, page) in (first..).zip(leaf.read(self.before.store, first..leaf.pages.len())?) {
            let ((floor, sections), earlier) = (page::open(&page)?, content.marks.len());
            sections.visit(&RING, &Vector::default(), |mark| {
                content.marks.push(mark);
                ControlFlow::Continue(())
            })?;
            active.extend(content.marks[earlier..].iter().filter(|_| index > 0).map(|mark| mark.dot.actor).dedup());
            content.floor.join(&floor);
            content.bytes += page.len();
            self.batch.set(Table::Items, &leaf.row(index), None);
            self.is_changed = true;
        }
        leaf.pages.truncate(first);
        Ok((content, active))
    }

    /// Makes one page of the new marks and the last pages, back to one that is much larger than they are together.
    fn join_last_pages(&mut self, leaf: &mut Leaf, new: Content) -> Result<(), StorageError> {
        probe!("a journal's last pages are joined");
        let mut first = leaf.pages.len() - 1;
        let bytes_from = |first: usize| leaf.pages[first..].iter().map(|page| page.bytes).sum::<usize>() + new.bytes;
        while first > 1 && leaf.pages[first - 1].bytes <= 2 * bytes_from(first) {
            first -= 1;
        }
        let mut content = self.take_pages(leaf, first)?.0;
        content.add(new);
        Mark::settle(&mut content.marks);
        self.push_page(leaf, &page::encode(&content.floor, &content.marks))
    }

    /// Makes one page of all of a leaf, or more leaves if that is too large.
    fn rewrite(
        &mut self,
        mut leaf: Leaf,
        span: &Span,
        new: Content,
        budget: Budget,
    ) -> Result<Vec<Leaf>, StorageError> {
        let (mut content, mut active) = self.take_pages(&mut leaf, 0)?;
        for dropped in self.before.dropped {
            content.marks.retain(|mark| !mark.meets(dropped));
            content.floor.set(dropped.clone(), Vector::default());
        }
        self.refilled.iter().for_each(|span| content.floor.set(span.clone(), Vector::default()));
        active.extend(new.marks.iter().map(|mark| mark.dot.actor).dedup());
        content.add(new);
        let Content { mut marks, mut floor, bytes } = content;
        let marks_per_byte = marks.len() as f64 / bytes.max(1) as f64;
        let count_in = |bytes: usize| (bytes as f64 * marks_per_byte) as usize;
        Mark::settle(&mut marks);
        let piece_marks = count_in(budget.leaf_bytes_max).max(1);
        if marks.len() > count_in(self.room_bytes(&leaf, span, budget)) {
            // Each piece has its own budget, so that marks among much data do not go for the sake of those around them.
            let pieces = cut(&leaf, span, &marks, piece_marks);
            let budget = Budget { bytes_min: budget.bytes_min / pieces.leaves.len(), ..budget };
            for (index, mut own) in share_out(&pieces, std::mem::take(&mut marks)).into_iter().enumerate() {
                let span = overlap(&pieces.span_of(index), span).expect("a piece starts within its leaf");
                let count_max = count_in(self.room_bytes(&pieces.leaves[index], &span, budget));
                if own.len() > count_max
                    && let Some((reach, dots)) = thinning::thin(&mut own, count_max, &active)
                    && !planted::on(Bug::UnraisedFloor)
                {
                    probe!("a journal drops its oldest marks");
                    overlap(&reach, &span).inspect(|reach| floor.raise(reach, &dots));
                }
                marks.append(&mut own);
            }
            Mark::settle(&mut marks);
        }
        let mut pieces = cut(&leaf, span, &marks, piece_marks);
        for (index, marks) in share_out(&pieces, marks).into_iter().enumerate() {
            if index > 0 {
                probe!("a journal's leaf is split");
                pieces.leaves[index].id = self.new_id();
            }
            let floor = self.coarsen(floor.within(&pieces.span_of(index)));
            if !marks.is_empty() || floor.stretch_count() > 0 {
                self.push_page(&mut pieces.leaves[index], &page::encode(&floor, &marks))?;
            }
        }
        Ok(pieces.leaves)
    }
}

impl Content {
    fn add(&mut self, mut other: Self) {
        self.marks.append(&mut other.marks);
        self.floor.join(&other.floor);
        self.bytes += other.bytes;
    }
}

/// The marks of each leaf, in the order that they came. One that reaches over a border goes to both sides.
fn share_out(journal: &Journal, marks: Vec<Mark>) -> Vec<Vec<Mark>> {
    if journal.leaves.len() == 1 {
        return vec![marks];
    }
    let firsts = (0..journal.leaves.len()).map(|leaf| positions(&journal.span_of(leaf)).0).collect_vec();
    let leaf_of = |mark: &Mark, likely: usize| match firsts[likely..] {
        [first, next, ..] if (first..next).contains(&mark.position) => likely,
        _ => firsts.partition_point(|first| *first <= mark.position).saturating_sub(1),
    };
    // Shares that grew would be copied, into memory that is new to the process.
    let (mut counts, mut last) = (vec![0; firsts.len()], 0);
    for mark in marks.iter().filter(|mark| !mark.is_of_unit()) {
        last = leaf_of(mark, last);
        counts[last] += 1;
    }
    let mut shares = counts.into_iter().map(Vec::with_capacity).collect_vec();
    for mark in marks {
        // A large key's marks come in order, and comparing their names with many borders is most of what they would cost.
        let is_before = |next: &Leaf| !mark.follows(&next.start);
        if mark.is_of_unit()
            && mark.follows(&journal.leaves[last].start)
            && journal.leaves.get(last + 1).is_none_or(is_before)
        {
            shares[last].push(mark);
            continue;
        }
        let mut leaf = leaf_of(&mark, last);
        if firsts[leaf] == mark.position && mark.is_of_unit() {
            leaf = journal.leaves[..=leaf].partition_point(|leaf| mark.follows(&leaf.start)).saturating_sub(1);
        } else if firsts[leaf] == mark.position {
            let over = journal.leaves_over(&mark.span());
            leaf = over.start;
            over.skip(1).for_each(|other| shares[other].push(mark.clone()));
        }
        shares[leaf].push(mark);
        last = leaf;
    }
    shares
}

/// A leaf with no pages, cut into leaves of at most about this many marks. They all have its id.
fn cut(leaf: &Leaf, span: &Span, marks: &[Mark], marks_max: usize) -> Journal {
    let starts = even_starts(marks, span, marks.len().div_ceil(marks_max));
    let unflushed_bytes = leaf.unflushed_bytes / (starts.len() as u64 + 1);
    let starts = [leaf.start.clone()].into_iter().chain(starts);
    Journal { leaves: starts.map(|start| Leaf { start, unflushed_bytes, ..leaf.clone() }).collect(), turn: 0 }
}

/// The borders that cut a span into about this many pieces with equal numbers of marks.
fn even_starts(marks: &[Mark], span: &Span, pieces: usize) -> Vec<Border> {
    const SAMPLES_PER_PIECE: usize = 32;
    // Every batch saves all the starts, and a member's name may be huge.
    const START_UNIT_BYTES_MAX: usize = 256;
    if pieces < 2 {
        return Vec::new();
    }
    let samples = marks.iter().step_by(marks.len().div_ceil(pieces * SAMPLES_PER_PIECE));
    let start_of = |mark: &Mark| match mark.span().start {
        Border::At { position, key, unit } => Border::at(position, &key, &unit[..unit.len().min(START_UNIT_BYTES_MAX)]),
        end => end,
    };
    let samples = samples.map(start_of).sorted().collect_vec();
    let starts = (1..pieces).map(|piece| samples[piece * samples.len() / pieces].clone());
    starts.filter(|start| *start > span.start).dedup().collect()
}
