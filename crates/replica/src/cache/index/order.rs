//! An index's entries by rank. Memory has the border and count of every bucket, and the entries of those in use.

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, probe};

use super::super::owner::Owner;
use super::super::page::{Demand, Page};
use super::bucket::Bucket;
use super::{BUCKET_ROW, ENTRY_ROW};
use crate::StorageError;
use crate::store::{self, Batch, Table};

/// A bucket has as many entries as fill a page if they are of this size.
const TYPICAL_ENTRY_BYTES: usize = 16;

/// A run of buckets. With two levels, a rank is a sum of a few hundred counts and a split moves little.
#[derive(Default)]
struct Section {
    buckets: Vec<Bucket>,
    counts: Vec<usize>,
    total: usize,
    /// Whether the next write has anything to do here.
    has_changes: bool,
}

/// A section, and a bucket in it.
type At = (usize, usize);

#[derive(Default)]
pub(crate) struct Order {
    /// The first bucket has the empty border.
    sections: Vec<Section>,
    /// The most entries in a bucket. A section has twice as many buckets at most.
    entries_max: usize,
    /// The borders whose rows are to be deleted.
    removed_borders: BTreeSet<Blob>,
    /// Whether no entry is in a batch yet. All buckets then have their pages.
    is_new: bool,
    demand: Demand,
    pages: usize,
    /// The section whose pages go next.
    hand: usize,
    pub(super) bytes: usize,
}

impl Order {
    fn empty(owner: &Owner) -> Self {
        Self { entries_max: (owner.backing.large_keys.page_bytes_max / TYPICAL_ENTRY_BYTES).max(2), ..Self::default() }
    }

    pub(super) fn of(owner: &Owner, mut entries: Vec<Blob>) -> Self {
        entries.sort_unstable_by(|left, right| (**left).cmp(right));
        let mut order = Self { is_new: true, ..Self::empty(owner) };
        for chunk in entries.chunks(order.entries_max * 3 / 4).chain(entries.is_empty().then_some(&[][..])) {
            let mut page = Page::default();
            chunk.iter().for_each(|entry| page.push(entry, &[]));
            let border = if order.sections.is_empty() { Blob::default() } else { chunk[0].clone() };
            order.push(Bucket::new(border, Some(page.tighten())), chunk.len());
        }
        order
    }

    pub(super) fn load(owner: &Owner) -> Result<Self, StorageError> {
        let mut order = Self::empty(owner);
        owner.scan_index(BUCKET_ROW, (&[], None), |border, mut count| {
            store::take(&mut count).map(|count| order.push(Bucket::new(border.into(), None), count))
        })?;
        let has_first = order.sections.first().is_some_and(|section| section.buckets[0].border.is_empty());
        if has_first { Ok(order) } else { Err(store::damaged("an index lacks its first bucket")) }
    }

    fn push(&mut self, bucket: Bucket, count: usize) {
        if self.sections.last().is_none_or(|section| section.buckets.len() >= self.entries_max) {
            self.sections.push(Section::default());
        }
        let section = self.sections.len() - 1;
        self.insert((section, self.sections[section].buckets.len()), bucket, count);
    }

    fn insert(&mut self, (section, index): At, bucket: Bucket, count: usize) {
        self.bytes += bucket.memory_bytes();
        self.pages += usize::from(bucket.page.is_some());
        let section = &mut self.sections[section];
        section.total += count;
        section.has_changes |= bucket.is_unwritten;
        section.counts.insert(index, count);
        section.buckets.insert(index, bucket);
    }

    fn remove(&mut self, (section, index): At) -> (Bucket, usize) {
        let section = &mut self.sections[section];
        let (bucket, count) = (section.buckets.remove(index), section.counts.remove(index));
        section.total -= count;
        self.bytes -= bucket.memory_bytes();
        self.pages -= usize::from(bucket.page.is_some());
        (bucket, count)
    }

    /// Works on a bucket and its count, and keeps the sums up.
    fn with<R>(&mut self, (section, index): At, work: impl FnOnce(&mut Bucket, &mut usize) -> R) -> R {
        let section = &mut self.sections[section];
        let (bucket, count) = (&mut section.buckets[index], &mut section.counts[index]);
        let before = (bucket.memory_bytes(), bucket.page.is_some(), *count);
        let result = work(bucket, count);
        self.bytes = self.bytes + bucket.memory_bytes() - before.0;
        self.pages = self.pages + usize::from(bucket.page.is_some()) - usize::from(before.1);
        section.total = section.total + *count - before.2;
        section.has_changes |= bucket.is_unwritten || bucket.has_changes();
        result
    }

    fn locate(&self, entry: &[u8]) -> At {
        let section = self.sections[1..].partition_point(|section| *section.buckets[0].border <= *entry);
        (section, self.sections[section].buckets[1..].partition_point(|bucket| *bucket.border <= *entry))
    }

    fn after(&self, (section, index): At) -> Option<At> {
        let exists = |&(section, index): &At| self.sections.get(section).is_some_and(|it| index < it.buckets.len());
        [(section, index + 1), (section + 1, 0)].into_iter().find(exists)
    }

    fn page(&mut self, owner: &Owner, at: At) -> Result<&Page, StorageError> {
        if self.sections[at.0].buckets[at.1].page.is_none() {
            let end = self.after(at).map(|(section, index)| self.sections[section].buckets[index].border.clone());
            self.with(at, |bucket, _| bucket.load(owner, end.as_deref()))?;
        }
        Ok(self.sections[at.0].buckets[at.1].page.as_ref().expect("the bucket was just read"))
    }

    /// Adds an entry that is not there, or removes one that is.
    pub(super) fn set(&mut self, owner: &Owner, entry: &Blob, is_there: bool) {
        let (at, is_noted) = (self.locate(entry), !self.is_new);
        let count = self.with(at, |bucket, count| {
            bucket.set(entry, is_there, is_noted);
            *count = if is_there { *count + 1 } else { *count - 1 };
            *count
        });
        if count > self.entries_max {
            // If the bucket cannot be read it stays too large, and the next command that needs it meets the error.
            if self.page(owner, at).is_ok() {
                self.split(at);
            }
        } else if !is_there && count <= self.entries_max / 8 {
            self.join_neighbour(entry);
        }
    }

    fn split(&mut self, at: At) {
        let upper = self.with(at, |bucket, count| bucket.split().inspect(|(_, moved)| *count -= moved));
        let Some((upper, count)) = upper else { return };
        self.removed_borders.remove(&upper.border);
        self.insert((at.0, at.1 + 1), upper, count);
        let section = &mut self.sections[at.0];
        if section.buckets.len() > self.entries_max * 2 {
            let half = section.buckets.len() / 2;
            let (buckets, counts) = (section.buckets.split_off(half), section.counts.split_off(half));
            let total = counts.iter().sum();
            section.total -= total;
            self.sections.insert(at.0 + 1, Section { buckets, counts, total, has_changes: true });
        }
    }

    /// Makes one of this entry's bucket and its neighbour, if it is empty or both are nearly so.
    fn join_neighbour(&mut self, entry: &[u8]) {
        let (section, _) = self.locate(entry);
        if self.sections[section].buckets.len() == 1 && self.sections.len() > 1 {
            let next = self.sections.remove(section.max(1));
            let first = &mut self.sections[section.max(1) - 1];
            first.buckets.extend(next.buckets);
            first.counts.extend(next.counts);
            (first.total, first.has_changes) = (first.total + next.total, true);
        }
        let (section, index) = self.locate(entry);
        let (counts, high) = (&self.sections[section].counts, index.max(1));
        if high < counts.len() && (counts[index] == 0 || counts[high - 1] + counts[high] <= self.entries_max / 2) {
            probe!("buckets of an index are joined");
            let (next, moved) = self.remove((section, high));
            self.removed_borders.insert(next.border.clone());
            self.with((section, high - 1), |bucket, count| {
                bucket.absorb(next);
                *count += moved;
            });
        }
    }

    /// How many entries sort before these bytes.
    pub(in crate::cache) fn rank(&mut self, owner: &Owner, entry: &[u8]) -> Result<usize, StorageError> {
        self.demand.uses += 1;
        let at @ (section, index) = self.locate(entry);
        let in_sections: usize = self.sections[..section].iter().map(|section| section.total).sum();
        let in_buckets: usize = self.sections[section].counts[..index].iter().sum();
        Ok(in_sections + in_buckets + self.page(owner, at)?.find(entry).rank)
    }

    /// Visits the entries with these ranks.
    pub(in crate::cache) fn visit(
        &mut self,
        owner: &Owner,
        ranks: Range<usize>,
        visit: &mut dyn FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let (mut skipped, mut left) = (ranks.start, ranks.len());
        let mut reaches = |count: usize| skipped.checked_sub(count).map(|rest| skipped = rest).is_none();
        let section = self.sections.iter().position(|section| reaches(section.total));
        let index = section.and_then(|section| self.sections[section].counts.iter().position(|count| reaches(*count)));
        let mut next = section.zip(index).filter(|_| left > 0);
        while let Some(at) = next {
            self.demand.uses += 1;
            let flow = self.page(owner, at)?.visit(take(&mut skipped), |entry, _| {
                left -= 1;
                visit(entry)?;
                if left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            next = self.after(at).filter(|_| flow.is_continue());
        }
        Ok(())
    }

    /// Adds to the batch all that has changed since the last call, which the store has by now.
    pub(super) fn write(&mut self, owner: &Owner, batch: &mut Batch) {
        let mut row = owner.index_row(ENTRY_ROW, &[]);
        let (name_offset, is_new) = (row.len(), take(&mut self.is_new));
        let mut write = |kind: u8, name: &[u8], value: Option<&[u8]>| {
            row.truncate(name_offset - 1);
            row.push(kind);
            row.extend_from_slice(name);
            batch.set(Table::Items, &row, value);
        };
        take(&mut self.removed_borders).iter().for_each(|border| write(BUCKET_ROW, border, None));
        let mut value = Vec::new();
        for section in 0..self.sections.len() {
            let has_changes = take(&mut self.sections[section].has_changes);
            for index in (0..self.sections[section].buckets.len()).take_while(|_| has_changes) {
                self.with((section, index), |bucket, count| {
                    if take(&mut bucket.is_unwritten) {
                        value.clear();
                        store::put(&mut value, count);
                        write(BUCKET_ROW, &bucket.border, Some(&value));
                    }
                    let new_page = bucket.page.as_ref().filter(|_| is_new);
                    new_page.inspect(|page| page.for_each(|entry, _| write(ENTRY_ROW, entry, Some(&[]))));
                    bucket.write(|entry, is_there| write(ENTRY_ROW, entry, is_there.then_some(&[])));
                });
            }
        }
    }

    /// Drops some buckets' entries, if they are little used or the pressure is high.
    pub(super) fn shed(&mut self, second: u32, is_pressed: bool) {
        let kept = self.pages - self.demand.pages_to_drop(self.pages, second, is_pressed);
        while self.pages > kept {
            self.hand = (self.hand + 1) % self.sections.len();
            for index in 0..self.sections[self.hand].buckets.len() {
                if self.pages > kept {
                    self.with((self.hand, index), |bucket, _| bucket.page = None);
                }
            }
        }
    }
}
