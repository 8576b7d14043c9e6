//! Leaves that are open for reading.
//!
//! Knowledge may be in thousands of stretches, and each is looked up by itself. So a snapshot keeps its last few leaves
//! in memory, with their floors decoded and their sections listed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Dot, Knowledge, Position, Span, Vector};
use parking_lot::Mutex;

use super::Leaf;
use super::mark::positions;
use super::page::{self, Sections};
use crate::StorageError;
use crate::store::Rows;

/// Each reader needs one of each journal at a time.
const KEPT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct OpenLeaves(Mutex<VecDeque<(u64, Arc<OpenLeaf>)>>);

pub(super) struct OpenLeaf {
    pub floor: Knowledge,
    pages: Vec<(Blob, Vec<Section>)>,
}

/// Where a section lies in its page, and what it is about.
pub(super) struct Section {
    pub bytes: Range<usize>,
    pub newest: Dot,
    pub positions: (Position, Position),
}

impl OpenLeaves {
    /// `rows` must be the same in every call.
    pub(super) fn get(&self, leaf: &Leaf, rows: &dyn Rows) -> Result<Arc<OpenLeaf>, StorageError> {
        if let Some((_, open)) = self.0.lock().iter().find(|(id, _)| *id == leaf.id) {
            return Ok(open.clone());
        }
        let mut open = OpenLeaf { floor: Knowledge::default(), pages: Vec::new() };
        for page in leaf.read(rows, 0..leaf.page_bytes.len())? {
            let (floor, sections) = page::open(&page)?;
            open.floor.join(&floor);
            let sections = sections.list(page.len())?;
            open.pages.push((page, sections));
        }
        let (open, mut kept) = (Arc::new(open), self.0.lock());
        kept.truncate(KEPT_MAX - 1);
        kept.push_front((leaf.id, open.clone()));
        Ok(open)
    }
}

impl OpenLeaf {
    /// Of each page, the sections that may have marks in the span that `known` lacks.
    pub fn pages<'a>(
        &'a self,
        span: &Span,
        known: &'a Vector,
    ) -> impl Iterator<Item = impl Iterator<Item = Sections<'a>> + use<'a>> + use<'a> {
        let (start, end) = positions(span);
        let is_wanted = move |it: &&Section| it.positions.1 >= start && it.positions.0 <= end && !known.has(it.newest);
        self.pages
            .iter()
            .map(move |(page, all)| all.iter().filter(is_wanted).map(|it| Sections(&page[it.bytes.clone()])))
    }
}
