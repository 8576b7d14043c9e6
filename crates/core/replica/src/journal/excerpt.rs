//! The journals' marks for rows that reach the store in sorted files.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Knowledge, Span, Vector};

use super::mark::Mark;
use super::written::Sizes;
use super::{EpochRemovals, Journal, page};
use crate::{Snapshot, StorageError};

/// What the two journals say of some rows.
#[derive(Default)]
pub struct Excerpt {
    pub(super) written: Vec<Mark>,
    pub(super) written_floor: Knowledge,
    /// The rows are not in the store yet, and the journals' budgets follow their size.
    pub(super) sizes: Sizes,
    pub(crate) removals: EpochRemovals,
}

impl Snapshot {
    /// What both journals have of a span of whole keys, as a page for each. Marks mean the same at every cell.
    pub(crate) fn excerpt(&self, span: &Span) -> Result<Vec<u8>, StorageError> {
        let of = |journal: &Journal| {
            let (mut marks, mut floor) = (Vec::new(), Knowledge::default());
            for leaf in &journal.leaves[journal.leaves_over(span)] {
                let pages = leaf.read(&*self.stored.rows, 0..leaf.pages.len())?;
                pages.iter().try_for_each(|page| read_within(page, span, &mut marks, &mut floor))?;
            }
            if journal.leaves.is_empty() {
                floor = self.knowledge().within(span);
            }
            Mark::settle(&mut marks);
            Ok::<_, StorageError>(Blob::from(page::encode(&floor, &marks)))
        };
        Ok(postcard::to_stdvec(&[of(&self.stored.journals.written)?, of(&self.stored.journals.removed)?])?)
    }
}

fn read_within(page: &[u8], span: &Span, marks: &mut Vec<Mark>, floor: &mut Knowledge) -> Result<(), StorageError> {
    let (own_floor, sections) = page::open(page)?;
    floor.join(&own_floor.within(span));
    sections.visit(span, &Vector::default(), |mark| {
        marks.push(mark);
        ControlFlow::Continue(())
    })
}

impl Excerpt {
    /// Reads another cell's [excerpt](Snapshot::excerpt) of a span whose rows have this size.
    pub(crate) fn decode(bytes: &[u8], span: &Span, row_bytes: usize) -> Result<Self, StorageError> {
        let [written, removed]: [&[u8]; 2] = postcard::from_bytes(bytes)?;
        let mut excerpt = Self { sizes: vec![(span.start.clone(), row_bytes)], ..Self::default() };
        read_within(written, span, &mut excerpt.written, &mut excerpt.written_floor)?;
        read_within(removed, span, &mut excerpt.removals.marks, &mut excerpt.removals.floor)?;
        Ok(excerpt)
    }
}

impl From<EpochRemovals> for Excerpt {
    fn from(removals: EpochRemovals) -> Self {
        Self { removals, ..Self::default() }
    }
}
