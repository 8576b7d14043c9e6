//! An index's entries by rank. Memory has the border and count of every bucket, and the entries of those in use.

use std::collections::BTreeSet;
use std::mem::{replace, take};
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, probe};

use super::super::directory::{At, Directory};
use super::super::owner::Owner;
use super::super::page::{Draft, Page};
use super::super::pressure::{Demand, Need};
use super::bucket::Bucket;
use super::{BUCKET_ROW, ENTRY_ROW};
use crate::StorageError;
use crate::store::{self, Batch, Table, row_key};

/// A bucket has as many entries as fill a page if they are of this size.
const TYPICAL_ENTRY_BYTES: usize = 12;
/// These few take less than the borders do. They let a queue keep its ends, and spare the hand a long search for the last.
const BUCKETS_PER_KEPT_PAGE: usize = 32;

pub(crate) struct Order {
    /// Each border is above all earlier entries, and not above any of its bucket's. The first is empty.
    buckets: Directory<Bucket>,
    /// The most entries in a bucket.
    entries_max: usize,
    /// The borders whose rows are to be deleted.
    removed_borders: BTreeSet<Blob>,
    /// Whether no entry is in a batch yet. All buckets then have their pages.
    is_new: bool,
    demand: Demand,
    pages: usize,
    /// The bucket whose page went last.
    hand: At,
    pub(super) bytes: usize,
}

impl Order {
    fn empty(owner: &Owner, is_new: bool) -> Self {
        let entries_max = (owner.backing.large_keys.page_bytes_max / TYPICAL_ENTRY_BYTES).max(2);
        let (removed_borders, demand, pages, hand, bytes) = Default::default();
        Self {
            buckets: Directory::new(entries_max * 2),
            entries_max,
            removed_borders,
            is_new,
            demand,
            pages,
            hand,
            bytes,
        }
    }

    pub(super) fn of(owner: &Owner, mut entries: Vec<Blob>) -> Self {
        entries.sort_unstable_by(|left, right| (**left).cmp(right));
        let mut order = Self::empty(owner, true);
        for chunk in entries.chunks(order.entries_max * 3 / 4).chain(entries.is_empty().then_some(&[][..])) {
            let (mut draft, last) = (Draft::default(), order.buckets.last());
            chunk.iter().for_each(|entry| draft.push(entry, &[]));
            let border = last.map(|_| chunk[0].clone()).unwrap_or_default();
            order.insert_after(last, border, Bucket::new(Some(draft.page()), None), chunk.len());
        }
        order
    }

    /// The order of entries that are in the store, and have no buckets yet.
    pub(super) fn of_rows(owner: &Owner) -> Result<Self, StorageError> {
        let (mut order, mut border, mut count) = (Self::empty(owner, false), Blob::default(), 0);
        owner.scan_index(ENTRY_ROW, (&[], None), |entry, _| {
            if count == order.entries_max * 3 / 4 {
                let border = replace(&mut border, entry.into());
                order.insert_after(order.buckets.last(), border, Bucket::new(None, None), take(&mut count));
            }
            count += 1;
            Ok(())
        })?;
        order.insert_after(order.buckets.last(), border, Bucket::new(None, None), count);
        Ok(order)
    }

    pub(super) fn load(owner: &Owner) -> Result<Self, StorageError> {
        let mut order = Self::empty(owner, false);
        owner.scan_index(BUCKET_ROW, (&[], None), |border, mut count| {
            let count: u32 = store::take(&mut count)?;
            order.insert_after(order.buckets.last(), border.into(), Bucket::new(None, Some(count)), count as usize);
            Ok(())
        })?;
        let has_first = order.buckets.first().is_some_and(|first| order.buckets.border(first).is_empty());
        if has_first { Ok(order) } else { Err(store::damaged("an index lacks its first bucket")) }
    }

    fn insert_after(&mut self, earlier: Option<At>, border: Blob, bucket: Bucket, count: usize) {
        self.bytes += bucket.memory_bytes();
        self.pages += usize::from(bucket.page.is_some());
        self.buckets.insert_after(earlier, border, bucket, count);
    }

    /// Works on a bucket, and keeps the sums up.
    fn with<R>(&mut self, at: At, work: impl FnOnce(&mut Bucket) -> R) -> R {
        let bucket = self.buckets.item_mut(at);
        let before = (bucket.memory_bytes(), bucket.page.is_some());
        let result = work(bucket);
        self.bytes = self.bytes + bucket.memory_bytes() - before.0;
        self.pages = self.pages + usize::from(bucket.page.is_some()) - usize::from(before.1);
        result
    }

    fn page(&mut self, owner: &Owner, at: At) -> Result<&Page, StorageError> {
        if self.buckets.item(at).page.is_none() {
            let border = |at| self.buckets.border(at).clone();
            let (start, end) = (border(at), self.buckets.after(at).map(border));
            self.with(at, |bucket| bucket.load(owner, (&start, end.as_deref())))?;
        }
        Ok(self.buckets.item(at).page.as_ref().expect("the bucket was just read"))
    }

    /// Adds an entry that is not there, or removes one that is.
    pub(super) fn set(&mut self, owner: &Owner, entry: Blob, is_there: bool) {
        let (at, is_noted) = (self.buckets.locate(&entry), !self.is_new);
        self.with(at, |bucket| bucket.set(entry, is_there, is_noted));
        let count = if is_there { self.buckets.count(at) + 1 } else { self.buckets.count(at) - 1 };
        self.buckets.set_count(at, count);
        if count > self.entries_max {
            // If the bucket cannot be read it stays too large, and the next command that needs it meets the error.
            if self.page(owner, at).is_ok() {
                self.split(at);
            }
        } else if !is_there && count <= self.entries_max / 8 {
            self.join_neighbour(owner, at);
        }
    }

    fn split(&mut self, at: At) {
        let Some((border, upper, count)) = self.with(at, Bucket::split) else { return };
        self.buckets.set_count(at, self.buckets.count(at) - count);
        self.removed_borders.remove(&border);
        self.insert_after(Some(at), border, upper, count);
    }

    /// Makes one of this bucket and its neighbour, if it is empty or both are nearly so.
    fn join_neighbour(&mut self, owner: &Owner, at: At) {
        let low = self.buckets.before(at).unwrap_or(at);
        let Some(high) = self.buckets.after(low) else { return };
        let count = self.buckets.count(low) + self.buckets.count(high);
        if self.buckets.count(at) == 0 || count <= self.entries_max / 2 {
            probe!("buckets of an index are joined");
            if self.buckets.item(at).page.is_some() {
                // Reading the joined bucket would pass over all that a queue has lost at this end. After an error it does.
                _ = self.page(owner, if at == low { high } else { low });
            }
            let next = self.with(high, take);
            let (border, emptied) = self.buckets.remove(high);
            self.bytes -= emptied.memory_bytes();
            self.removed_borders.insert(border);
            self.with(low, |bucket| bucket.absorb(next));
            self.buckets.set_count(low, count);
        }
    }

    /// How many entries sort before these bytes.
    pub(in crate::cache) fn rank(&mut self, owner: &Owner, entry: &[u8]) -> Result<usize, StorageError> {
        self.demand.uses += 1;
        let at = self.buckets.locate(entry);
        Ok(self.page(owner, at)?.rank(entry) + self.buckets.count_before(at))
    }

    /// Visits the entries with these ranks.
    pub(in crate::cache) fn visit(
        &mut self,
        owner: &Owner,
        ranks: Range<usize>,
        visit: &mut dyn FnMut(&[u8]) -> ControlFlow<()>,
    ) -> Result<(), StorageError> {
        let mut left = ranks.len();
        let mut next = self.buckets.locate_rank(ranks.start).filter(|_| left > 0);
        while let Some((at, skipped)) = next {
            self.demand.uses += 1;
            let flow = self.page(owner, at)?.visit(skipped, |entry, _| {
                left -= 1;
                visit(entry)?;
                if left == 0 { ControlFlow::Break(()) } else { ControlFlow::Continue(()) }
            });
            next = self.buckets.after(at).filter(|_| flow.is_continue()).map(|at| (at, 0));
        }
        Ok(())
    }

    /// Adds to the batch all that has changed since the last call, which the store has by now.
    pub(super) fn write(&mut self, owner: &Owner, batch: &mut Batch) {
        let mut row = owner.index_row(ENTRY_ROW, &[]);
        let (name_offset, is_new) = (row.len(), take(&mut self.is_new));
        if is_new {
            // A crash may have left entries of an index that was never finished.
            batch.clear_index(row_key::units_from(owner.position, owner.key, &[]));
        }
        let mut write = |kind: u8, name: &[u8], value: Option<&[u8]>| {
            row.truncate(name_offset - 1);
            row.push(kind);
            row.extend_from_slice(name);
            batch.set(Table::Items, &row, value);
        };
        take(&mut self.removed_borders).iter().for_each(|border| write(BUCKET_ROW, border, None));
        let (mut value, mut next) = (Vec::new(), self.buckets.first());
        while let Some(at) = next {
            let count = self.buckets.count(at) as u32;
            if self.buckets.item_mut(at).written_count.replace(count) != Some(count) {
                value.clear();
                store::put(&mut value, &count);
                write(BUCKET_ROW, self.buckets.border(at), Some(&value));
            }
            let new_page = self.buckets.item(at).page.as_ref().filter(|_| is_new);
            new_page.inspect(|page| page.for_each(|entry, _| write(ENTRY_ROW, entry, Some(&[]))));
            if self.buckets.item(at).has_changes() {
                self.with(at, |bucket| {
                    bucket.write(|entry, is_there| write(ENTRY_ROW, entry, is_there.then_some(&[])))
                });
            }
            next = self.buckets.after(at);
        }
    }

    /// Drops some buckets' entries, if they are little used or the pressure is high.
    pub(super) fn shed(&mut self, need: Need) {
        let kept = self.pages - self.demand.pages_to_drop(self.pages, need);
        while self.pages > kept.max(self.buckets.len() / BUCKETS_PER_KEPT_PAGE) {
            self.hand = self.buckets.after(self.hand).unwrap_or_default();
            self.with(self.hand, |bucket| bucket.page = None);
        }
    }
}
