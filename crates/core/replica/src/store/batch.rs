//! Changes to the store that take effect together.

use std::any::Any;
use std::ops::Range;
use std::sync::Arc;

use cellmesh_crdt::Version;
use parking_lot::Mutex;

use super::{Table, row_key, sorting};
use crate::Readers;

/// One row to write or delete.
#[derive(Clone, Copy, Debug)]
pub struct Change<'a> {
    /// The row's table.
    pub table: Table,
    /// The row's key.
    pub key: &'a [u8],
    /// Its new value, or none to delete it.
    pub value: Option<&'a [u8]>,
}

/// A large payload's row key, with its version unless it is deleted.
pub(crate) type PayloadChange = (Vec<u8>, Option<Version>);

/// Rows that lie one after the other in one buffer, since a batch may have a million.
#[derive(Debug, Default)]
pub(crate) struct Changes {
    bytes: Vec<u8>,
    /// Each row's table, and where its key and its value end. A row with no value is deleted.
    rows: Vec<(Table, usize, usize)>,
}

impl Changes {
    pub fn with_capacity(rows: usize, bytes: usize) -> Self {
        Self { bytes: Vec::with_capacity(bytes), rows: Vec::with_capacity(rows) }
    }

    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        (0..self.len()).map(|index| self.get(index))
    }

    #[inline]
    fn get(&self, index: usize) -> Change<'_> {
        let (start, (table, key_end, end)) =
            (index.checked_sub(1).map_or(0, |last| self.rows[last].2), self.rows[index]);
        Change { table, key: &self.bytes[start..key_end], value: self.bytes[key_end..end].strip_prefix(&[HAS_VALUE]) }
    }

    /// Those from this key on, if they were added in order.
    pub fn in_order_from<'a>(&'a self, key: &[u8]) -> impl Iterator<Item = Change<'a>> + use<'a> {
        let index_of = |row: &_| self.rows.element_offset(row).expect("the row is one of them");
        let first = self.rows.partition_point(|row| self.get(index_of(row)).key < key);
        (first..self.len()).map(|index| self.get(index))
    }

    /// The one with this key, if they were added in order.
    pub fn find_in_order(&self, key: &[u8]) -> Option<Change<'_>> {
        self.in_order_from(key).next().filter(|change| change.key == key)
    }

    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn is_empty(&self) -> bool {
        self.rows.is_empty()
    }

    pub fn shrink_to_fit(&mut self) {
        self.bytes.shrink_to_fit();
        self.rows.shrink_to_fit();
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes.len() + size_of_val(&self.rows[..])
    }

    fn put(&mut self, table: Table, key: &[u8], encode: impl FnOnce(&mut Vec<u8>)) {
        self.bytes.extend_from_slice(key);
        let key_end = self.bytes.len();
        self.bytes.push(HAS_VALUE);
        encode(&mut self.bytes);
        self.rows.push((table, key_end, self.bytes.len()));
    }

    pub fn set(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        if let Some(value) = value {
            return self.put(table, key, |bytes| bytes.extend_from_slice(value));
        }
        self.bytes.extend_from_slice(key);
        self.rows.push((table, self.bytes.len(), self.bytes.len()));
    }
}

/// Comes before each packed value, so that an empty one differs from none.
const HAS_VALUE: u8 = 1;

/// Changes that take effect together: first the cleared ranges, then the rows.
#[derive(Debug, Default)]
pub struct Batch {
    /// Ranges of row keys to empty.
    pub cleared: Vec<(Table, Range<Vec<u8>>)>,
    own: Changes,
    /// Each is in order already, and older than all other rows.
    runs: Vec<Arc<Changes>>,
    appended: Vec<Arc<Changes>>,
    /// Large payloads to write or delete, which are shared with the cache instead of being copied.
    payloads: Vec<PayloadChange>,
    /// Memory that would take long to free with a key locked.
    garbage: Vec<Box<dyn Any + Send>>,
}

impl Batch {
    /// The rows to write or delete, in no order. Of two with one key, the later counts.
    pub fn changes(&self) -> impl Iterator<Item = Change<'_>> {
        self.runs.iter().flat_map(|run| run.iter()).chain(self.unsorted())
    }

    /// How many rows it writes or deletes, but for large payloads.
    pub(crate) fn row_count(&self) -> usize {
        self.runs.iter().chain(&self.appended).map(|rows| rows.len()).sum::<usize>() + self.own.len()
    }

    fn unsorted(&self) -> impl Iterator<Item = Change<'_>> {
        let rows = self.appended.iter().map(|changes| &**changes).chain([&self.own]).flat_map(Changes::iter);
        rows.chain(self.payloads.iter().map(|(key, it)| Change {
            table: Table::Payloads,
            key,
            value: it.as_ref().map(|it| &*it.payload),
        }))
    }

    /// Visits them in long runs that are in the order of their keys. Of two with one key, the later counts.
    pub fn for_each_in_runs(&self, mut visit: impl FnMut(Change)) {
        self.runs.iter().for_each(|run| run.iter().for_each(&mut visit));
        let mut tables = Table::ALL.map(|_| Vec::new());
        self.unsorted().for_each(|change| tables[change.table as usize].push(change));
        for changes in tables {
            // Gathered in a loop of their own, their cache misses overlap.
            let sorted =
                Vec::from_iter(sorting::places(changes.len(), |at| changes[at].key).into_iter().map(|at| changes[at]));
            drop(changes);
            sorted.chunk_by(|left, right| left.key == right.key).for_each(|same| visit(same[same.len() - 1]));
        }
    }

    /// Writes a row whose value `encode` appends.
    pub(crate) fn put(&mut self, table: Table, key: &[u8], encode: impl FnOnce(&mut Vec<u8>)) {
        self.own.put(table, key, encode);
    }

    /// Writes a row, or with no value deletes it.
    pub fn set(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        self.own.set(table, key, value);
    }

    /// Adds rows that are older than any others with their keys, and that the caller goes on reading.
    pub(crate) fn share(&mut self, changes: Changes) -> Arc<Changes> {
        self.appended.push_mut(Arc::new(changes)).clone()
    }

    /// The same for payloads and sorted rows that are shared already.
    pub(crate) fn add_shared(&mut self, rows: Arc<Changes>, payloads: &[PayloadChange]) {
        self.runs.push(rows);
        self.payloads.extend_from_slice(payloads);
    }

    pub(crate) fn set_payload(&mut self, key: Vec<u8>, version: Option<Version>) {
        self.payloads.push((key, version));
    }

    /// Squeezes the payloads that are not so yet, on several threads if there are many.
    pub(crate) fn squeeze_payloads(&mut self, threads: &dyn Readers) {
        const THREADS_MAX: usize = 4;
        const BYTES_PER_THREAD: usize = 1 << 20;
        let mut full =
            Vec::from_iter(self.payloads.iter_mut().filter_map(|(_, it)| it.as_mut()).filter(|it| !it.is_squeezed()));
        let bytes: usize = full.iter().map(|it| it.payload.len()).sum();
        let share_count = full.len().div_ceil(bytes.div_ceil(BYTES_PER_THREAD).clamp(1, THREADS_MAX)).max(1);
        let shares = Vec::from_iter(full.chunks_mut(share_count).map(Mutex::new));
        threads.for_each(shares.len(), &|index| shares[index].lock().iter_mut().for_each(|it| it.squeeze_for_store()));
    }

    /// Empties a range of rows, with the payloads that are stored apart from them and their keys' indexes.
    pub(crate) fn clear_items(&mut self, rows: Range<Vec<u8>>) {
        self.clear_index(rows.clone());
        self.cleared.extend([(Table::Items, rows.clone()), (Table::Payloads, rows)]);
    }

    /// Removes the indexes of the keys in a range of rows.
    pub(crate) fn clear_index(&mut self, rows: Range<Vec<u8>>) {
        self.cleared.push((Table::Items, row_key::of_index(rows.start)..row_key::of_index(rows.end)));
    }

    /// Frees something with the batch.
    pub(crate) fn free_later(&mut self, garbage: Box<dyn Any + Send>) {
        self.garbage.push(garbage);
    }

    pub(crate) fn append(&mut self, other: Self) {
        self.runs.extend(other.runs);
        self.garbage.extend(other.garbage);
        self.cleared.extend(other.cleared);
        self.payloads.extend(other.payloads);
        self.appended.extend(other.appended);
        self.appended.extend((!other.own.is_empty()).then(|| Arc::new(other.own)));
    }
}
