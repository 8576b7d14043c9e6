//! How far trims have found only pending entries in each lane. It is kept beside the key, so that a trim need not read again the
//! late entries that the last one has spared. It changes no trim's result.

use std::collections::BTreeSet;

use super::id::Id;
use super::lanes::{Listed, Marks};

/// With more, it is better to start again.
const CHANGED_MAX: usize = 4096;

#[derive(Default)]
pub(crate) struct Passed {
    /// Each entry that these cover is pending, or is among `changed`.
    pub marks: Marks,
    pub changed: BTreeSet<Id>,
    highest: Id,
}

impl Passed {
    /// A trim has found this entry pending, and has looked at all before it in its lane.
    pub fn add(&mut self, Listed { id, ticket }: Listed) {
        self.marks.raise(ticket);
        self.changed.remove(&id);
        self.highest = id.max(self.highest);
    }

    /// An entry has come, or its delivery has changed.
    pub fn note_change(&mut self, id: Id) {
        self.changed.extend((id <= self.highest).then_some(id));
        if self.changed.len() > CHANGED_MAX {
            *self = Self::default();
        }
    }

    pub fn memory_bytes(&self) -> usize {
        (self.changed.len() + self.marks.tickets().len()) * size_of::<Listed>()
    }
}
