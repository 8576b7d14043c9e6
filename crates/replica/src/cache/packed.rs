//! The rows of a large key in memory, as they are stored, from its first up to a border.
//!
//! A name before the border is thus found, or found missing, without the store. Hot units have slots, and the others
//! are used about evenly, so any part of the key is as good to keep as another. One border is the simplest.

use std::collections::BTreeMap;
use std::ops::{Bound, ControlFlow};

use cellmesh_crdt::{Blob, probe};

use super::page::Page;

pub(super) struct Packed {
    /// Each under a name that is not above any of its own. The first is under the empty name.
    pages: BTreeMap<Blob, Page>,
    /// The first name that is not covered, unless all are.
    end: Option<Blob>,
    pub bytes: usize,
}

impl Packed {
    pub fn covering_nothing() -> Self {
        Self { pages: BTreeMap::new(), end: Some(Blob::default()), bytes: 0 }
    }

    pub fn end(&self) -> Option<&Blob> {
        self.end.as_ref()
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn covers(&self, name: &[u8]) -> bool {
        !self.pages.is_empty() && self.end.as_ref().is_none_or(|end| name < &**end)
    }

    fn page(&self, name: &[u8]) -> (&Blob, &Page) {
        self.pages.range::<[u8], _>(up_to(name)).next_back().expect("the name is covered")
    }

    /// The row of a covered name.
    pub fn get(&self, name: &[u8]) -> Option<&[u8]> {
        self.page(name).1.find(name).value
    }

    /// Writes or removes the row of a covered name.
    pub fn set(&mut self, name: &[u8], value: Option<&[u8]>, page_bytes_max: usize) {
        let (border, page) = self.pages.range_mut::<[u8], _>(up_to(name)).next_back().expect("the name is covered");
        self.bytes -= page.memory_bytes();
        page.set(name, value);
        if value.is_none() && !border.is_empty() && page.is_empty() {
            let border = border.clone();
            self.pages.remove(&border);
            return;
        }
        let upper = (page.len_bytes() > page_bytes_max).then(|| page.split()).flatten();
        self.bytes += page.memory_bytes();
        if let Some((border, upper, _)) = upper {
            self.add(border.into(), upper);
        }
    }

    /// Visits the covered rows at or after a name.
    pub fn visit<B>(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>) -> ControlFlow<B> {
        if !self.covers(from) {
            return ControlFlow::Continue(());
        }
        let (border, page) = self.page(from);
        page.visit(page.find(from).rank, &mut visit)?;
        let mut later = self.pages.range::<[u8], _>((Bound::Excluded(&**border), Bound::Unbounded));
        later.try_for_each(|(_, page)| page.visit(0, &mut visit))
    }

    /// Moves the border on. The page has all rows between its old place and its new one.
    pub fn extend(&mut self, page: Page, end: Option<Blob>) {
        let border = std::mem::replace(&mut self.end, end).expect("there was more to cover");
        self.add(border, page.tighten());
    }

    /// Moves the border back by a page, and returns that.
    pub fn retreat(&mut self) -> Option<Page> {
        probe!("packed rows are dropped");
        let (border, page) = self.pages.pop_last()?;
        self.bytes -= page.memory_bytes();
        self.end = Some(border);
        Some(page)
    }

    fn add(&mut self, border: Blob, page: Page) {
        self.bytes += page.memory_bytes();
        self.pages.insert(border, page);
    }
}

fn up_to(name: &[u8]) -> (Bound<&[u8]>, Bound<&[u8]>) {
    (Bound::Unbounded, Bound::Included(name))
}
