//! The rows of a large key in memory, as they are stored, from its first up to a border.
//!
//! A name before the border is thus found, or found missing, without the store. Hot units have slots, and the others
//! are used about evenly, so any part of the key is as good to keep as another. One border is the simplest.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, probe};

use super::directory::Directory;
use super::likeness::Buffer;
use super::page::Page;

const SECTION_PAGES_MAX: usize = 256;

pub(super) struct Packed {
    /// Each under a name that is not above any of its own. The first is under the empty name.
    pages: Directory<Page>,
    /// The first name that is not covered, unless all are.
    end: Option<Blob>,
    pub bytes: usize,
}

impl Packed {
    pub fn covering_nothing() -> Self {
        Self { pages: Directory::new(SECTION_PAGES_MAX), end: Some(Blob::default()), bytes: 0 }
    }

    pub fn end(&self) -> Option<&Blob> {
        self.end.as_ref()
    }

    pub fn page_count(&self) -> usize {
        self.pages.len()
    }

    pub fn covers(&self, name: &[u8]) -> bool {
        self.page_count() > 0 && self.end.as_ref().is_none_or(|end| name < &**end)
    }

    /// The row of a covered name.
    pub fn get(&self, name: &[u8]) -> Option<Buffer> {
        self.pages.item(self.pages.locate(name)).get(name)
    }

    /// Reads the pages of these names, each step for all of them in a loop of its own, so that the cache misses overlap.
    pub fn prefetch<'a>(&self, names: impl Iterator<Item = &'a [u8]>) {
        let names = Vec::from_iter(names.filter(|name| self.covers(name)));
        let places = self.pages.locate_all(&names);
        std::hint::black_box(places.iter().filter(|at| self.pages.item(**at).is_empty()).count());
        places.iter().for_each(|at| self.pages.item(*at).prefetch());
    }

    /// Writes or removes the row of a covered name.
    pub fn set(&mut self, name: &[u8], value: Option<&[u8]>, page_bytes_max: usize) {
        let at = self.pages.locate(name);
        let page = self.pages.item_mut(at);
        self.bytes -= page.memory_bytes();
        page.set(name, value);
        if page.is_empty() && at != (0, 0) {
            self.pages.remove(at);
            return;
        }
        let upper = (page.len_bytes() > page_bytes_max).then(|| page.split()).flatten();
        self.bytes += page.memory_bytes();
        if let Some((border, upper, _)) = upper {
            self.bytes += upper.memory_bytes();
            self.pages.insert_after(Some(at), border.into(), upper, 0);
        }
    }

    /// Visits the covered rows at or after a name.
    pub fn visit<B>(&self, from: &[u8], mut visit: impl FnMut(&[u8], &[u8]) -> ControlFlow<B>) -> ControlFlow<B> {
        let first = self.covers(from).then(|| self.pages.locate(from));
        std::iter::successors(first, |at| self.pages.after(*at)).try_for_each(|at| {
            let page = self.pages.item(at);
            page.visit(if Some(at) == first { page.rank(from) } else { 0 }, &mut visit)
        })
    }

    /// Moves the border on. The page has all rows between its old place and its new one.
    pub fn extend(&mut self, page: Page, end: Option<Blob>) {
        let border = std::mem::replace(&mut self.end, end).expect("there was more to cover");
        self.bytes += page.memory_bytes();
        self.pages.insert_after(self.pages.last(), border, page, 0);
    }

    /// Moves the border back by a page, and returns that.
    pub fn retreat(&mut self) -> Option<Page> {
        probe!("packed rows are dropped");
        let (border, page) = self.pages.remove(self.pages.last()?);
        self.bytes -= page.memory_bytes();
        self.end = Some(border);
        Some(page)
    }
}
