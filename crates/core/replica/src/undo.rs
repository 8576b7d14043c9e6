//! What a command has changed in one key, and what was there before.

use std::mem::{replace, take};

use cellmesh_crdt::{Blob, Gathered, Part, Versions};
use smallvec::SmallVec;

use crate::StorageError;
use crate::cache::entry::{Entry, Taken};
use crate::cache::{Backing, Epoch};

/// Items that were changed, in the order of the changes.
#[derive(Default)]
struct Items {
    /// The unit and the part of each.
    names: SmallVec<[(Blob, Blob); 1]>,
    /// What those held that were not new, each with its place among the names.
    before: SmallVec<[(usize, Versions); 1]>,
    /// How many of the first have been given a dot before the commit.
    numbered_count: usize,
}

#[derive(Default)]
pub(crate) struct Undo {
    /// Those since the key was last cleared.
    items: Items,
    /// What the key held when it was first cleared, and the changes that had led to that.
    cleared: Option<Box<(Taken, Items)>>,
    /// Whether the store has what the key held, so that none of that need stay in memory.
    pub is_in_store: bool,
}

impl Undo {
    pub fn is_cleared(&self) -> bool {
        self.cleared.is_some()
    }

    /// The items that were changed since the key was last cleared. Some may come twice.
    pub fn touched(&self) -> &[(Blob, Blob)] {
        &self.items.names
    }

    /// Those of them that were changed since the last call.
    pub fn take_unnumbered(&mut self) -> &[(Blob, Blob)] {
        let Items { names, numbered_count, .. } = &mut self.items;
        &names[replace(numbered_count, names.len())..]
    }

    #[inline]
    pub fn note_change(&mut self, unit: Blob, part: Blob, before: Versions) {
        if !before.is_empty() && !self.is_cleared() && !self.is_in_store {
            self.items.before.push((self.items.names.len(), before));
        }
        self.items.names.push((unit, part));
    }

    pub fn note_clearing(&mut self, mut content: Taken) {
        if self.is_in_store {
            content.free_row();
        }
        let items = take(&mut self.items);
        self.cleared.get_or_insert_with(|| Box::new((content, items)));
    }

    /// Sorts the items and leaves each once. They cannot be restored after this.
    pub fn sort(&mut self) {
        if self.items.names.len() > 1 {
            self.items.before = SmallVec::new();
            self.items.names.sort_unstable();
            self.items.names.dedup();
        }
    }

    /// Lets the entry dispose of what was cleared.
    pub fn commit(&mut self, entry: &mut Entry) {
        if let Some(cleared) = self.cleared.take() {
            entry.discard(cleared.0);
        }
    }

    /// Gives the entry the content that it had.
    pub fn restore(self, entry: &mut Entry, backing: &Backing, epoch: Epoch) -> Result<(), StorageError> {
        let Items { names, mut before, .. } = self.cleared.map_or(self.items, |cleared| {
            entry.put_content_back(cleared.0);
            cleared.1
        });
        entry.memo = None;
        let mut gathered = Gathered::default();
        // Backwards, so that an item's earliest state is set last.
        for (index, (unit, name)) in names.into_iter().enumerate().rev() {
            let is_kept = before.last().is_some_and(|(at, _)| *at == index);
            let versions = is_kept.then(|| before.pop()).flatten().map(|(_, versions)| versions).unwrap_or_default();
            let part = Part { name, versions };
            match entry.unit(backing, &unit)?.is_some_and(Gathered::suits) {
                true => gathered.set(&unit, part),
                false => entry.change(backing, epoch, &unit, |unit| unit.set(part))?,
            }
        }
        gathered.take().try_for_each(|listed| entry.set_parts(backing, epoch, &listed))
    }
}
