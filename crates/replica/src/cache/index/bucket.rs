//! One stretch of an index's entries. It takes changes without being read.

use std::mem::take;

use cellmesh_crdt::{Blob, probe};

use super::super::owner::Owner;
use super::super::page::Page;
use super::ENTRY_ROW;
use crate::StorageError;

/// About how much memory a change takes beside its entry.
const CHANGE_BYTES: usize = 64;

struct Change {
    entry: Blob,
    is_there: bool,
    /// Whether it is in the last batch, which may not have reached the store yet.
    is_written: bool,
}

#[derive(Default)]
pub(super) struct Bucket {
    /// Above all earlier entries, and not above any of its own.
    pub border: Blob,
    /// All its entries, unless they are in the store alone.
    pub page: Option<Page>,
    /// What the store may lack, oldest first.
    changes: Vec<Change>,
    /// Whether its count or its border is in no batch yet.
    pub is_unwritten: bool,
}

impl Bucket {
    pub fn new(border: Blob, page: Option<Page>) -> Self {
        Self { border, is_unwritten: page.is_some(), page, changes: Vec::new() }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.page.as_ref().map_or(0, Page::memory_bytes) + self.changes.len() * CHANGE_BYTES
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Adds or removes an entry. `is_noted` is off while all entries are yet to be written anyway.
    pub fn set(&mut self, entry: &Blob, is_there: bool, is_noted: bool) {
        self.is_unwritten = true;
        self.page.iter_mut().for_each(|page| page.set(entry, is_there.then_some(&[])));
        self.changes.extend(is_noted.then(|| Change { entry: entry.clone(), is_there, is_written: false }));
    }

    /// Reads its entries, which lie before `end`.
    pub fn load(&mut self, owner: &Owner, end: Option<&[u8]>) -> Result<(), StorageError> {
        probe!("a bucket of an index is read");
        let mut page = Page::default();
        owner.scan_index(ENTRY_ROW, (&self.border, end), |entry, _| {
            page.push(entry, &[]);
            Ok(())
        })?;
        self.changes.iter().for_each(|change| page.set(&change.entry, change.is_there.then_some(&[])));
        self.page = Some(page.tighten());
        Ok(())
    }

    /// Takes away the upper half of a bucket that has been read, with its count.
    pub fn split(&mut self) -> Option<(Self, usize)> {
        let (border, page, count) = self.page.as_mut()?.split()?;
        let mut upper = Self::new(border.into(), Some(page));
        upper.changes = self.changes.extract_if(.., |change| *change.entry >= *upper.border).collect();
        Some((upper, count))
    }

    /// Takes in the bucket after it.
    pub fn absorb(&mut self, next: Self) {
        self.is_unwritten = true;
        self.changes.extend(next.changes);
        self.page = self.page.take().zip(next.page).map(|(low, high)| {
            let mut page = Page::default();
            [low, high].iter().for_each(|half| half.for_each(|entry, _| page.push(entry, &[])));
            page.tighten()
        });
    }

    /// Gives each entry that has changed since the last call once, and forgets what that call gave.
    pub fn write(&mut self, mut write: impl FnMut(&[u8], bool)) {
        // The latest change of each entry comes first, and stays.
        let mut changes = Vec::from_iter(take(&mut self.changes).into_iter().rev().filter(|change| !change.is_written));
        changes.sort_by(|left, right| (*left.entry).cmp(&right.entry));
        changes.dedup_by(|later, first| later.entry == first.entry);
        for change in &mut changes {
            change.is_written = true;
            write(&change.entry, change.is_there);
        }
        self.changes = changes;
    }
}
