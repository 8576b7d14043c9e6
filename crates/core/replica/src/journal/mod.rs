//! Two journals in the store, which say where a peer differs from this cell without a scan.
//!
//! | journal | a mark says | it comes from |
//! | --- | --- | --- |
//! | written | this row has a version with this dot | the rows of each write-back |
//! | removed | this write removed from this item | the write itself, or the frame that brought it |
//!
//! Marks carry dots and no local times, so they mean the same at every cell. A new home makes the written ones from the
//! data that fills it, and gets the removed ones with that data. So it can serve a peer that it has never met.
//!
//! A journal is cut into *leaves* along the ring. A write-back adds one page to each leaf that it touches, in the same
//! batch as the rows. A leaf that has doubled is rewritten with one mark for each place and actor, within a budget that
//! follows the data in its span. What it drops raises its *floor*: the marks are complete for any peer that covers the
//! floor, and other peers are swept. So nothing waits for a dark cell, and a mark too many only costs a look.

mod audit;
mod backfill;
mod difference;
mod excerpt;
mod mark;
mod open;
mod page;
mod places;
mod sample;
mod thinning;
mod upkeep;
mod written;

use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Position, Removal, Removals, Span, Vector};
use serde::{Deserialize, Serialize};

pub(crate) use self::audit::Audit;
use self::backfill::Backfill;
pub(crate) use self::backfill::Step as BackfillStep;
pub use self::backfill::{BLOCK_UNITS, Block};
pub use self::difference::{ChangedKeys, Difference};
pub use self::excerpt::Excerpt;
use self::mark::Mark;
use self::open::Gist;
pub(crate) use self::open::OpenLeaves;
pub use self::sample::Sample;
use self::upkeep::Upkeep;
use self::written::Written;
use crate::store::row::RowCodec;
use crate::store::{Batch, Rows, Store, Table, damaged, put, row_key};
use crate::{JournalLimits, StorageError};

/// After a rewrite, a leaf's marks take at most these shares of the data in its span. Until the next they may double.
const WRITTEN_SHARE: f64 = 0.015;
const REMOVED_SHARE: f64 = 0.01;

/// What the store's journals consist of. It is small, and is saved with each batch.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Journals {
    written: Journal,
    removed: Journal,
    /// The number of leaves that both have ever had.
    leaves_made: u64,
    /// It has a row of its own.
    #[serde(skip)]
    backfill: Arc<Backfill>,
}

#[derive(Clone, Default, Serialize, Deserialize)]
struct Journal {
    /// In order, over the whole ring. A store from before journals, or a salvaged one, has none until its next batch.
    leaves: Vec<Leaf>,
    /// The leaf whose budget was last looked at.
    #[serde(skip)]
    turn: usize,
}

#[derive(Clone, Serialize, Deserialize)]
struct Leaf {
    id: u64,
    start: Border,
    /// The oldest first.
    pages: Vec<Page>,
    /// What was written in its span since the last flush. The store's estimates leave that out.
    #[serde(skip)]
    unflushed_bytes: u64,
}

#[derive(Clone, Serialize, Deserialize)]
struct Page {
    bytes: usize,
    /// All snapshots share it. It is known once this run has written or read the page.
    #[serde(skip)]
    gist: Arc<OnceLock<Option<Gist>>>,
}

impl Leaf {
    fn bytes(&self) -> usize {
        self.pages.iter().map(|page| page.bytes).sum()
    }

    fn row(&self, page: usize) -> Vec<u8> {
        row_key::of_journal(&[&self.id.to_be_bytes()[..], &(page as u16).to_be_bytes()].concat())
    }

    fn read_page(&self, rows: &dyn Rows, page: usize) -> Result<Blob, StorageError> {
        rows.get(Table::Items, &self.row(page))?.ok_or_else(|| damaged("a journal lacks a page"))
    }

    fn read(&self, rows: &dyn Rows, pages: Range<usize>) -> Result<Vec<Blob>, StorageError> {
        pages.map(|page| self.read_page(rows, page)).collect()
    }
}

impl Journal {
    /// The index of the leaf that goes on from this border.
    fn leaf_at(&self, border: &Border) -> usize {
        self.leaves.partition_point(|leaf| leaf.start <= *border).saturating_sub(1)
    }

    fn leaves_over(&self, span: &Span) -> Range<usize> {
        self.leaf_at(&span.start)..self.leaves.partition_point(|leaf| leaf.start < span.end)
    }

    fn span_of(&self, leaf: usize) -> Span {
        self.leaves[leaf].start.clone()..self.leaves.get(leaf + 1).map_or(Border::End, |next| next.start.clone())
    }
}

/// What an epoch adds to the journal of removals.
#[derive(Default)]
pub(crate) struct EpochRemovals {
    marks: Vec<Mark>,
    floor: Knowledge,
}

impl EpochRemovals {
    pub fn add(&mut self, removal: Removal) {
        self.marks.push(removal.into());
    }

    pub fn count(&self) -> usize {
        self.marks.len()
    }

    /// The keys and dots of all but the first so many, and the writes whose removals have no names.
    pub fn since(&self, count: usize) -> (impl Iterator<Item = ((Position, Blob), Dot)>, &Knowledge) {
        let named = |mark: &Mark| Some(((mark.position, mark.name.as_ref()?.key.clone()), mark.dot));
        (self.marks[count..].iter().filter_map(named), &self.floor)
    }

    /// Adds those of a merge over the span.
    pub fn add_merged(&mut self, span: &Span, Removals { named, forgotten }: &Removals) {
        self.marks.extend(named.iter().cloned().map(Mark::from));
        match &span.start {
            _ if forgotten.is_empty() => {}
            // Keys that were read ahead are merged one by one. A floor for each would soon be one for all between them.
            Border::At { position, key, .. } if *span == Border::around_key(*position, key) => {
                forgotten
                    .dots()
                    .for_each(|dot| self.add(Removal { position: *position, key: key.clone(), item: None, dot }));
            }
            _ => self.floor.raise(span, forgotten),
        }
    }
}

/// The store as a batch finds it.
pub(crate) struct Before<'a> {
    pub store: &'a dyn Store,
    pub codec: &'a RowCodec,
    pub knowledge: &'a Knowledge,
    /// The knowledge at the batch's end.
    pub next_knowledge: &'a Knowledge,
    /// Whether it was flushed since the last batch.
    pub was_flushed: bool,
    /// Whether the written marks were found to be wrong.
    pub is_unsound: bool,
    /// The spans that the batch empties first.
    pub dropped: &'a [Span],
    pub limits: JournalLimits,
}

impl Journals {
    pub fn read(rows: &dyn Rows) -> Result<Self, StorageError> {
        let row = rows.get(Table::Items, &row_key::of_journal(&[]))?;
        let journals: Self = row.map(|row| postcard::from_bytes(&row)).transpose()?.unwrap_or_default();
        Ok(Self { backfill: Backfill::read(rows)?, ..journals })
    }

    /// Whether the store, whose rows amount to this, has rows from before its journals that have not been read.
    pub fn lacks_backfill(&self, known: &Knowledge) -> bool {
        self.backfill.next.is_some() || (self.written.leaves.is_empty() && known.stretch_count() > 0)
    }

    /// Adds to a batch what it changes in the journals, and returns them as they will be once it is written.
    pub fn after(
        &self,
        batch: &mut Batch,
        (excerpt, step): (Excerpt, Option<BackfillStep>),
        before: &Before,
    ) -> Result<Self, StorageError> {
        let mut known = before.knowledge.clone();
        before.dropped.iter().for_each(|span| known.set(span.clone(), Vector::default()));
        let Written { marks: mut written, floor: mut unmarked, mut sizes } =
            written::marks(batch, before, &known.believed_by(before.next_knowledge))?;
        written.extend(excerpt.written);
        unmarked.join(&excerpt.written_floor);
        sizes.extend(excerpt.sizes);
        let removals = excerpt.removals;
        // The step read the rows before the drop.
        let (step, is_new) = (step.filter(|_| before.dropped.is_empty()), self.written.leaves.is_empty());
        let begins = is_new && known.stretch_count() > 0;
        let backfill = self.backfill.after(batch, (begins, step.as_ref()), (before.dropped, &known));
        let refilled = step.map(|step| {
            written.extend(step.marks);
            step.span
        });
        let mut next = Self { backfill, ..self.clone() };
        let leaves_made = &mut next.leaves_made;
        let mut upkeep = Upkeep { before, batch, leaves_made, sizes: &sizes, refilled, is_changed: false };
        let floor_if = |is_lacking: bool| if is_lacking { known.clone() } else { Knowledge::default() };
        unmarked.join(&floor_if(is_new || before.is_unsound));
        upkeep.update(&mut next.written, WRITTEN_SHARE, written, unmarked)?;
        let mut floor = floor_if(is_new);
        floor.join(&removals.floor);
        upkeep.refilled = None;
        upkeep.update(&mut next.removed, REMOVED_SHARE, removals.marks, floor)?;
        if upkeep.is_changed {
            batch.put(Table::Items, &row_key::of_journal(&[]), |value| put(value, &next));
        }
        Ok(next)
    }

    /// The bytes of all pages.
    pub fn bytes(&self) -> u64 {
        self.written.leaves.iter().chain(&self.removed.leaves).map(Leaf::bytes).sum::<usize>() as u64
    }
}
