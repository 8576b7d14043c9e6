//! Leaves that are open for reading.
//!
//! Knowledge may be in thousands of stretches, and each is looked up by itself. So a snapshot keeps its last few leaves
//! in memory, with their floors decoded and the sections listed of the pages that a reader has needed.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use cellmesh_crdt::{Blob, Dot, Knowledge, Position, Span, Vector};
use parking_lot::Mutex;

use super::mark::positions;
use super::page::{self, Sections};
use super::{Leaf, Page};
use crate::StorageError;
use crate::store::Rows;

/// Each reader needs one of each journal at a time.
const KEPT_MAX: usize = 8;

#[derive(Default)]
pub(crate) struct OpenLeaves(Mutex<VecDeque<(u64, Arc<OpenLeaf>)>>);

pub(super) struct OpenLeaf {
    pub floor: Knowledge,
    leaf: Leaf,
    /// Those that have been read.
    pages: Vec<OnceLock<OpenPage>>,
}

struct OpenPage {
    bytes: Blob,
    sections: Vec<Section>,
}

/// Where a section lies in its page, and what it is about.
pub(super) struct Section {
    pub bytes: Range<usize>,
    pub newest: Dot,
    pub positions: (Position, Position),
}

/// What lets a reader pass over a page unread. Most of a journal is far older than what a reader lacks.
pub(super) struct Gist {
    floor: Knowledge,
    newest: Vector,
}

impl Gist {
    /// There is none where it would take more than a small share of the page's size, and than a few writers' dots do.
    pub fn of(page: &[u8]) -> Result<Option<Self>, StorageError> {
        const SHARE: usize = 16;
        const FEW_BYTES: usize = 64;
        let (floor, sections) = page::open(page)?;
        let newest: Vector = sections.list(page.len())?.iter().map(|section| section.newest).collect();
        let bytes = floor.memory_bytes() + newest.memory_bytes();
        Ok((bytes <= FEW_BYTES.max(page.len() / SHARE)).then_some(Self { floor, newest }))
    }
}

impl OpenPage {
    /// Also returns its floor.
    fn read(leaf: &Leaf, index: usize, rows: &dyn Rows) -> Result<(Self, Knowledge), StorageError> {
        let bytes = leaf.read_page(rows, index)?;
        let (floor, sections) = page::open(&bytes)?;
        let sections = sections.list(bytes.len())?;
        if leaf.pages[index].gist.get().is_none() {
            _ = leaf.pages[index].gist.set(Gist::of(&bytes)?);
        }
        Ok((Self { bytes, sections }, floor))
    }
}

impl Page {
    fn gist(&self) -> Option<&Gist> {
        self.gist.get()?.as_ref()
    }
}

impl OpenLeaves {
    /// `rows` must be the same in every call.
    pub(super) fn get(&self, leaf: &Leaf, rows: &dyn Rows) -> Result<Arc<OpenLeaf>, StorageError> {
        if let Some((_, open)) = self.0.lock().iter().find(|(id, _)| *id == leaf.id) {
            return Ok(open.clone());
        }
        let mut open = OpenLeaf { floor: Knowledge::default(), leaf: leaf.clone(), pages: Vec::new() };
        for (index, page) in leaf.pages.iter().enumerate() {
            if let Some(gist) = page.gist() {
                open.floor.join(&gist.floor);
                open.pages.push(OnceLock::new());
            } else {
                let (page, floor) = OpenPage::read(leaf, index, rows)?;
                open.floor.join(&floor);
                open.pages.push(page.into());
            }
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
        rows: &dyn Rows,
        span: &Span,
        known: &'a Vector,
    ) -> Result<Vec<impl Iterator<Item = Sections<'a>> + use<'a>>, StorageError> {
        let ((start, end), mut wanted) = (positions(span), Vec::new());
        let is_wanted = move |it: &&Section| it.positions.1 >= start && it.positions.0 <= end && !known.has(it.newest);
        for (index, (page, open)) in self.leaf.pages.iter().zip(&self.pages).enumerate() {
            if page.gist().is_some_and(|gist| known.covers(&gist.newest)) {
                continue;
            }
            let read = open.get().is_none().then(|| OpenPage::read(&self.leaf, index, rows)).transpose()?;
            let OpenPage { bytes, sections } = open.get_or_init(|| read.expect("it was read just now").0);
            wanted.push(sections.iter().filter(is_wanted).map(|it| Sections(&bytes[it.bytes.clone()])));
        }
        Ok(wanted)
    }
}
