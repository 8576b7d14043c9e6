//! The sorted store behind the cache, and how keys are laid out in it.

pub(crate) mod actors;
mod batch;
pub(crate) mod meta;
pub(crate) mod row;
pub(crate) mod row_key;
mod sorted;
pub(crate) mod sorting;
pub(crate) mod walk;

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Spans};
use serde::{Deserialize, Serialize};

pub use self::batch::{Batch, Change};
pub(crate) use self::batch::{Changes, PayloadChange};
pub use self::sorted::{SortedFiles, SortedWriter};
use crate::StorageError;

/// One of the store's sorted tables.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    /// Knowledge, the place in the log, and notes.
    Meta,
    /// Keys with their dots and small payloads.
    Items,
    /// Large payloads.
    Payloads,
}

impl Table {
    /// Every table, in the order of their discriminants.
    pub const ALL: [Self; 3] = [Self::Meta, Self::Items, Self::Payloads];
}

/// Takes a row's key and value, and says whether to go on.
pub type RowVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<ControlFlow<()>, StorageError> + 'a;

/// Where a walk over rows goes next.
pub enum Hop {
    /// To the next row.
    Next,
    /// To the first row at or after this later key.
    To(Vec<u8>),
    /// Nowhere.
    Stop,
}

/// Takes a row's key and value, and says where to go on.
pub type HopVisitor<'a> = dyn FnMut(&[u8], &[u8]) -> Result<Hop, StorageError> + 'a;

/// Rows to read: the live store, or a snapshot of it.
pub trait Rows: Send + Sync {
    /// The value of one row.
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Blob>, StorageError>;

    /// The values of rows whose keys are in order. A disk is asked for many at once.
    fn get_many(&self, table: Table, keys: Vec<Vec<u8>>) -> Result<Vec<Option<Blob>>, StorageError> {
        keys.iter().map(|key| self.get(table, key)).collect()
    }

    /// Visits a range of rows in order, as they were when the call began.
    fn scan(&self, table: Table, keys: Range<&[u8]>, visit: &mut RowVisitor) -> Result<(), StorageError>;

    /// Visits those rows of a range that the visitor steers to.
    fn hop(&self, table: Table, keys: Range<&[u8]>, visit: &mut HopVisitor) -> Result<(), StorageError> {
        let mut next = Some(keys.start.to_vec());
        while let Some(from) = next.take().filter(|from| &from[..] < keys.end) {
            self.scan(table, &from[..]..keys.end, &mut |key, value| {
                match visit(key, value)? {
                    Hop::Next => return Ok(ControlFlow::Continue(())),
                    Hop::To(key) => next = Some(key),
                    Hop::Stop => {}
                }
                Ok(ControlFlow::Break(()))
            })?;
        }
        Ok(())
    }
}

/// A sorted store with no log of its own. After a crash it holds some prefix of its batches, each one whole.
pub trait Store: Rows {
    /// Applies a batch, which need not be durable yet.
    fn write(&self, batch: &Batch) -> Result<(), StorageError>;

    /// Makes every batch that was written before the call durable.
    fn flush(&self) -> Result<(), StorageError>;

    /// Begins files that are no part of the store yet. Any number may be written at once.
    fn sorted_writer(&self) -> Box<dyn SortedWriter>;

    /// Applies a batch and then the files, which have rows of these spans. All of that and every earlier batch is durable
    /// when it returns, and a crash leaves all of it or none. Until it returns, readers may see a part.
    ///
    /// No batch may be written meanwhile, nor after any failure but [`StorageError::Full`], which changes nothing.
    fn ingest(&self, batch: &Batch, files: Vec<SortedFiles>, spans: &Spans) -> Result<(), StorageError>;

    /// Takes in files that have only payloads, under keys that no batch has written. They are durable when it returns.
    /// Batches may be written meanwhile, and a crash or a failure may leave some of the files in.
    fn ingest_payloads(&self, files: SortedFiles) -> Result<(), StorageError>;

    /// Whether payloads in this range are not flushed yet. It could take in a file there only after a flush of all tables.
    fn has_unflushed_payloads(&self, keys: Range<&[u8]>) -> bool;

    /// Whether it has so much to compact that more files would hold up batches.
    fn is_behind(&self) -> bool;

    /// The most that its upkeep may yet copy, before it frees the originals.
    fn upkeep_bytes(&self) -> u64 {
        0
    }

    /// How much of that it needs just now, to give back the room of the rows that were last replaced or deleted, and of so
    /// many bytes of them that it has yet to get.
    fn reclaiming_bytes(&self, _unstored_bytes: u64) -> u64 {
        0
    }

    /// The rows as they are now.
    fn snapshot(&self) -> Box<dyn Rows>;

    /// About how many bytes a range of rows takes.
    fn approximate_bytes(&self, table: Table, keys: Range<&[u8]>) -> u64;
}

/// Where postcard writes to. Most writes are numbers of a few bytes, for which a call of `memcpy` costs most.
struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        match *bytes {
            [] => {}
            [byte] => self.0.push(byte),
            _ => self.0.extend_from_slice(bytes),
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

/// Appends one value to a stored record.
#[inline]
pub(crate) fn put(output: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appender(output)).expect("writing to memory cannot fail");
}

/// Reads one value off the front of a stored record.
pub(crate) fn take<'a, T: Deserialize<'a>>(input: &mut &'a [u8]) -> Result<T, StorageError> {
    let (value, rest) = postcard::take_from_bytes(input)?;
    *input = rest;
    Ok(value)
}

/// The error for stored bytes that make no sense.
pub(crate) fn malformed(what: &str) -> StorageError {
    StorageError::Malformed(what.to_owned())
}

/// The error for a row that should be there and is not.
pub(crate) fn damaged(what: &str) -> StorageError {
    StorageError::Damaged(what.to_owned())
}
