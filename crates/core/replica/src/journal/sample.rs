//! A few of the changes that a peer lacks, which stand for all of them. They show how large a backlog is.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::ControlFlow;

use cellmesh_crdt::{Border, Knowledge, Removal, Span, Vector, overlap};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64;

use super::Journal;
use super::mark::Mark;
use super::places::Places;
use crate::store::{Table, row_key};
use crate::{Refusal, Replica, Snapshot, StoredUnit};

/// How many are drawn of each kind. The total that they give is mostly right to a twentieth.
const DRAWN_MAX: usize = 512;
/// Of a span with more leaves than this, only some are read.
const LEAVES_READ_MAX: usize = 256;
/// Below a floor, rows are read until they take this much of the store's files, and stand for the rest of their leaf.
const WINDOW_BYTES: u64 = 128 << 10;
const WINDOW_STEP_UNITS: usize = 1024;

/// Each change comes with the number of changes that it stands for.
#[derive(Default)]
pub struct Sample {
    /// Units with a version that the peer lacks.
    pub written: Vec<(StoredUnit, f64)>,
    /// Removals that it lacks, as far as the journal has them.
    pub removed: Vec<(Removal, f64)>,
    /// Where the journal has forgotten some, the units that must be compared to find them.
    pub compared: Vec<(StoredUnit, f64)>,
    /// How much of the journals was decoded.
    pub journal_bytes: usize,
}

/// Draws things with chances in proportion to their sizes, in one pass (priority sampling: Duffield, Lund and Thorup, 2007).
struct Draw<T> {
    /// By the bits of their priorities and their numbers: each with its size, and how many it stood for when it came.
    best: BTreeMap<(u64, u64), (T, f64, f64)>,
    /// The highest priority that was turned away.
    bar: f64,
    offers: u64,
}

impl<T> Draw<T> {
    fn new() -> Self {
        Self { best: BTreeMap::new(), bar: 0.0, offers: 0 }
    }

    fn offer(&mut self, thing: T, bulk: u8, times: f64) {
        self.offers += 1;
        let size = f64::from(bulk).exp2() * times;
        let priority = size * u64::MAX as f64 / xxh3_64(&self.offers.to_le_bytes()).max(1) as f64;
        if priority > self.bar {
            self.best.insert((priority.to_bits(), self.offers), (thing, size, times));
            if self.best.len() > DRAWN_MAX {
                self.bar = self.best.pop_first().map_or(self.bar, |((bits, _), _)| f64::from_bits(bits));
            }
        }
    }

    fn finish(self) -> impl Iterator<Item = (T, f64)> {
        self.best.into_values().map(move |(thing, size, times)| (thing, times * (self.bar / size).max(1.0)))
    }
}

/// A stretch of one leaf over which both cells' knowledge is uniform.
struct Piece {
    span: Span,
    base: Vector,
    upto: Vector,
    /// For how many leaves it stands.
    times: f64,
}

impl Journal {
    /// Where `theirs` is behind, in the leaves that are read.
    fn sampled_pieces(&self, span: &Span, mine: &Knowledge, theirs: &Knowledge) -> Vec<Piece> {
        let behind = theirs.lacks(&mine.within(span));
        let leaves = Vec::from_iter(behind.iter().flat_map(|span| self.leaves_over(span)).dedup()).into_iter();
        let stride = leaves.len().div_ceil(LEAVES_READ_MAX).max(1);
        let mut spans = Vec::from_iter(leaves.step_by(stride).filter_map(|leaf| overlap(&self.span_of(leaf), span)));
        spans.extend(self.leaves.is_empty().then(|| span.clone()));
        let mut pieces = Vec::new();
        for mine in spans.iter().map(|span| mine.within(span)) {
            let piece = |(span, base, upto): (Span, &Vector, &Vector)| Piece {
                span,
                base: base.clone(),
                upto: upto.clone(),
                times: stride as f64,
            };
            pieces.extend(theirs.gains(&mine).map(piece));
        }
        pieces
    }
}

impl Replica {
    /// Samples what a cell that knows `theirs` lacks of a snapshot, within the span.
    pub fn sample(&self, snapshot: &Snapshot, span: &Span, theirs: &Knowledge) -> Result<Sample, Refusal> {
        let (journals, journal_bytes) = (&snapshot.stored.journals, Cell::new(0));
        let find = |journal: &Journal, Piece { span, base, upto, .. }: &Piece| {
            let found = journal.find(&snapshot.stored, span, (base, upto), usize::MAX);
            let mut found = found.map_err(|error| self.health.read_failed(error))?;
            journal_bytes.update(|bytes| bytes + found.read_bytes);
            found.marks.sort_by(|left, right| (left.position, &left.name).cmp(&(right.position, &right.name)));
            found.marks.dedup_by(|later, earlier| (later.position, &later.name) == (earlier.position, &earlier.name));
            Ok::<_, Refusal>(found)
        };
        let (mut marks, mut units, mut removals, mut compared) = (Draw::new(), Draw::new(), Draw::new(), Draw::new());
        for mut piece in journals.written.sampled_pieces(span, snapshot.knowledge(), theirs) {
            while !piece.span.is_empty() {
                let found = find(&journals.written, &piece)?;
                let span = std::mem::replace(&mut piece.span.start, found.end.clone())..found.end;
                if found.floor.is_empty() {
                    found.marks.into_iter().for_each(|mark| marks.offer(mark.clone(), mark.bulk, piece.times));
                } else {
                    self.sample_rows(snapshot, &span, (&piece.base, piece.times), &mut units)?;
                }
            }
        }
        for mut piece in journals.removed.sampled_pieces(span, snapshot.knowledge(), theirs) {
            while !piece.span.is_empty() && !piece.base.is_empty() {
                let found = find(&journals.removed, &piece)?;
                let span = std::mem::replace(&mut piece.span.start, found.end.clone())..found.end;
                if !found.floor.is_empty() {
                    self.sample_rows(snapshot, &span, (&Vector::default(), piece.times), &mut compared)?;
                }
                found
                    .marks
                    .into_iter()
                    .filter_map(Mark::into_removal)
                    .for_each(|it| removals.offer(it, 0, piece.times));
            }
        }
        let mut sample = Sample {
            written: units.finish().collect(),
            removed: removals.finish().collect(),
            compared: compared.finish().collect(),
            journal_bytes: journal_bytes.get(),
        };
        for (mark, times) in marks.finish() {
            let Some(place) = overlap(&mark.span(), span) else { continue };
            Places::new([&mark].into_iter(), &place).scan(snapshot, &place, |stored| {
                sample.written.extend(stored.is_beyond(&theirs.at(&stored.border())).then_some((stored, times)));
                ControlFlow::Continue(())
            })?;
        }
        Ok(sample)
    }

    /// Reads the start of a span for which the marks are not complete, and draws of its units beyond `base`.
    fn sample_rows(
        &self,
        snapshot: &Snapshot,
        span: &Span,
        (base, leaves): (&Vector, f64),
        draw: &mut Draw<StoredUnit>,
    ) -> Result<(), Refusal> {
        let file_bytes = |end: Border| {
            let rows = row_key::span(&(span.start.clone()..end));
            self.cache.backing.store.approximate_bytes(Table::Items, row_key::borrow(&rows))
        };
        let (mut window, mut count, mut scale) = (Draw::new(), 0, 1.0);
        snapshot.scan(span, |stored| {
            count += 1;
            if count % WINDOW_STEP_UNITS == 0
                && let read_bytes @ WINDOW_BYTES.. = file_bytes(stored.border())
            {
                scale = (file_bytes(span.end.clone()) as f64 / read_bytes as f64).max(1.0);
                return ControlFlow::Break(());
            }
            if stored.is_beyond(base) {
                let bulk = Mark::bulk_of(stored.content_bytes());
                window.offer((stored, bulk), bulk, 1.0);
            }
            ControlFlow::Continue(())
        })?;
        window.finish().for_each(|((stored, bulk), times)| draw.offer(stored, bulk, times * scale * leaves));
        Ok(())
    }
}
