//! One stretch of an index's entries. It takes changes without being read.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, probe};

use super::super::owner::Owner;
use super::super::page::{Draft, Page};
use super::ENTRY_ROW;
use crate::StorageError;

struct Change {
    entry: Blob,
    is_there: bool,
    /// Whether it is in the last batch, which may not have reached the store yet.
    is_written: bool,
}

#[derive(Default)]
pub(super) struct Bucket {
    /// All its entries, unless they are in the store alone.
    pub page: Option<Page>,
    /// What the store may lack, oldest first.
    changes: Vec<Change>,
    /// The count that was last put in its row, if it has one.
    pub written_count: Option<u32>,
}

/// About how much memory a change takes, with its entry.
const CHANGE_BYTES: usize = 64;

impl Bucket {
    pub fn new(page: Option<Page>, written_count: Option<u32>) -> Self {
        Self { page, written_count, changes: Vec::new() }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.page.as_ref().map_or(0, Page::memory_bytes) + self.changes.len() * CHANGE_BYTES
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty()
    }

    /// Adds or removes an entry. `is_noted` is off while all entries are yet to be written anyway.
    pub fn set(&mut self, entry: Blob, is_there: bool, is_noted: bool) {
        self.page.iter_mut().for_each(|page| page.set(&entry, is_there.then_some(&[])));
        self.changes.extend(is_noted.then_some(Change { entry, is_there, is_written: false }));
    }

    /// Reads its entries, which lie from one border up to another or to the last.
    pub fn load(&mut self, owner: &Owner, borders: (&[u8], Option<&[u8]>)) -> Result<(), StorageError> {
        probe!("a bucket of an index is read");
        // A queue's first bucket has the removals of all that it has absorbed, so they are merged in one pass.
        let latest = BTreeMap::from_iter(self.changes.iter().map(|change| (&*change.entry, change.is_there)));
        let mut added = latest.iter().filter(|(_, is_there)| **is_there).map(|(entry, _)| *entry).peekable();
        let mut draft = Draft::default();
        owner.scan_index(ENTRY_ROW, borders, |entry, _| {
            let earlier = std::iter::from_fn(|| added.next_if(|added| *added < entry));
            earlier.for_each(|added| draft.push(added, &[]));
            (!latest.contains_key(entry)).then(|| draft.push(entry, &[]));
            Ok(())
        })?;
        added.for_each(|added| draft.push(added, &[]));
        self.page = Some(draft.page());
        Ok(())
    }

    /// Takes away the upper half of a bucket that has been read, with its border and its count.
    pub fn split(&mut self) -> Option<(Blob, Self, usize)> {
        let (border, page, count) = self.page.as_mut()?.split()?;
        let changes = self.changes.extract_if(.., |change| *change.entry >= *border).collect();
        Some((border.into(), Self { page: Some(page), changes, written_count: None }, count))
    }

    /// Takes in the bucket after it.
    pub fn absorb(&mut self, next: Self) {
        self.changes.extend(next.changes);
        self.page = self.page.take().zip(next.page).map(|(low, high)| {
            let mut draft = Draft::default();
            [low, high].iter().for_each(|half| half.for_each(|entry, _| draft.push(entry, &[])));
            draft.page()
        });
    }

    /// Gives each entry that has changed since the last call once, and forgets what that call gave.
    pub fn write(&mut self, mut write: impl FnMut(&[u8], bool)) {
        // The latest change of each entry comes first, and stays.
        self.changes.retain(|change| !change.is_written);
        self.changes.reverse();
        self.changes.sort_by(|left, right| (*left.entry).cmp(&right.entry));
        self.changes.dedup_by(|later, first| later.entry == first.entry);
        self.changes.shrink_to_fit();
        for change in &mut self.changes {
            change.is_written = true;
            write(&change.entry, change.is_there);
        }
    }
}
