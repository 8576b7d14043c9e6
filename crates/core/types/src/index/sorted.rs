//! The index entries of a list or a stream, by rank. A large key has them stored, and any other keeps them in memory.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Index, Key, Unit};
use smallvec::SmallVec;

use super::RankTree;
use crate::kind::{Kind, for_each_unit};
use crate::payload::Buffer;
use crate::{list, parked, stream};

/// What a unit of a list or a stream is found by.
pub(super) fn entries_of(unit: &Unit) -> SmallVec<[Blob; 2]> {
    match Kind::of(unit) {
        Some(Kind::List) if parked::is_marked(unit) => {
            list::kept_element(unit).map(|_| parked::index_entry(unit)).into_iter().collect()
        }
        Some(Kind::List) => list::element(unit).map(|_| unit.name.clone()).into_iter().collect(),
        Some(Kind::Stream) => stream::index_entries(unit),
        _ => SmallVec::new(),
    }
}

pub(super) struct InMemory {
    tree: RankTree<Blob>,
    /// Those of the unit that is changing.
    before: SmallVec<[Blob; 2]>,
}

impl InMemory {
    fn read(key: &mut dyn Key) -> Box<Self> {
        let mut entries = Vec::new();
        for kind in [Kind::List, Kind::Stream] {
            for_each_unit(key, &[kind.tag()], |unit| entries.extend(entries_of(unit)));
        }
        Box::new(Self { tree: RankTree::new(entries), before: SmallVec::new() })
    }

    pub(super) fn before_change(&mut self, unit: &Unit) {
        self.before = entries_of(unit);
    }

    pub(super) fn after_change(&mut self, unit: &Unit) {
        let before = std::mem::take(&mut self.before);
        let after = entries_of(unit);
        before.iter().filter(|entry| !after.contains(entry)).for_each(|entry| self.tree.remove(entry));
        after.into_iter().filter(|entry| !before.contains(entry)).for_each(|entry| self.tree.insert(entry));
    }

    /// Leaves are about two thirds full, and about half of the entries are too long to lie within one.
    pub(super) fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.tree.len() * 3 * size_of::<Blob>()
    }
}

pub(crate) enum Sorted<'a> {
    InMemory(&'a RankTree<Blob>),
    Stored(&'a mut dyn Index),
}

/// Ranks hold until the key's next change.
pub(crate) fn sorted(key: &mut dyn Key) -> Sorted<'_> {
    key.ensure_index();
    if key.index().is_some() {
        super::existing(key).into_iter().for_each(|indexes| indexes.sorted = None);
        return Sorted::Stored(key.index().expect("it has just been seen"));
    }
    let kept = super::of(key).sorted.take().unwrap_or_else(|| InMemory::read(key));
    Sorted::InMemory(&super::of(key).sorted.insert(kept).tree)
}

impl Sorted<'_> {
    /// How many entries sort before these bytes.
    pub(crate) fn rank(&mut self, bytes: &[u8]) -> usize {
        match self {
            Self::InMemory(tree) => tree.partition_point(|entry| **entry < *bytes),
            Self::Stored(index) => index.rank(bytes),
        }
    }

    /// How many sort before them, or start with them.
    pub(crate) fn rank_after(&mut self, prefix: &[u8]) -> usize {
        let last = prefix.iter().rposition(|byte| *byte < u8::MAX).expect("no tag is the highest byte");
        let mut next = Buffer::from_slice(&prefix[..=last]);
        next[last] += 1;
        self.rank(&next)
    }

    /// The ranks of the entries that start with the prefix.
    pub(crate) fn ranks(&mut self, prefix: &[u8]) -> Range<usize> {
        self.between(prefix, prefix)
    }

    /// The ranks from the first prefix to the last, with both included.
    pub(crate) fn between(&mut self, first: &[u8], last: &[u8]) -> Range<usize> {
        let start = self.rank(first);
        start..self.rank_after(last).max(start)
    }

    /// Visits the entries with these ranks, as far as there are any.
    pub(crate) fn visit(&mut self, ranks: Range<usize>, mut visit: impl FnMut(&[u8]) -> ControlFlow<()>) {
        match self {
            Self::InMemory(tree) => _ = tree.range(ranks).try_for_each(|entry| visit(entry)),
            Self::Stored(index) => index.entries(ranks, &mut visit),
        }
    }

    pub(crate) fn map<T>(&mut self, ranks: Range<usize>, read: impl Fn(&[u8]) -> T) -> Vec<T> {
        let mut found = Vec::with_capacity(ranks.len());
        self.visit(ranks, |entry| {
            found.push(read(entry));
            ControlFlow::Continue(())
        });
        found
    }

    /// The entry with this rank, if it starts with the prefix.
    pub(crate) fn get(&mut self, rank: usize, prefix: &[u8]) -> Option<Buffer> {
        let mut found = None;
        self.visit(rank..rank + 1, |entry| {
            found = entry.starts_with(prefix).then(|| Buffer::from_slice(entry));
            ControlFlow::Break(())
        });
        found
    }

    /// The first entry at or after these bytes, if it starts with the prefix.
    pub(crate) fn first_from(&mut self, from: &[u8], prefix: &[u8]) -> Option<Buffer> {
        let rank = self.rank(from);
        self.get(rank, prefix)
    }

    /// The last entry that sorts before these bytes or starts with them, if it starts with the prefix.
    pub(crate) fn last_up_to(&mut self, last: &[u8], prefix: &[u8]) -> Option<Buffer> {
        let rank = self.rank_after(last).checked_sub(1)?;
        self.get(rank, prefix)
    }
}
