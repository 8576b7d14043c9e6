//! The cell's one log: entries, gathered into checksummed blocks, in reused segments.

pub(crate) mod block;
pub(crate) mod commit;
pub(crate) mod entry;
pub(crate) mod inlets;
pub(crate) mod segments;
pub(crate) mod tail;

use serde::{Deserialize, Serialize};

use crate::StorageError;

/// A place in the log: the number of entries up to and including one. The default is synced from the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Lsn(pub u64);

/// Numbered files for the log. Only [`LogDevice::write`] and [`LogDevice::note_progress`] are not durable when they return.
pub trait LogDevice: Send + Sync {
    /// The numbers and sizes of all segments, in any order.
    fn list(&self) -> Result<Vec<(u64, usize)>, StorageError>;

    /// The whole content of a segment.
    fn read(&self, segment: u64) -> Result<Vec<u8>, StorageError>;

    /// Makes a segment of zeros, with its space allocated.
    fn create(&self, segment: u64, bytes: usize) -> Result<(), StorageError>;

    /// Gives a segment a new number. Its content stays.
    fn renumber(&self, segment: u64, new_number: u64) -> Result<(), StorageError>;

    /// Deletes a segment.
    fn remove(&self, segment: u64) -> Result<(), StorageError>;

    /// What the offset and length of each write must be a multiple of. It is itself a multiple of 512.
    fn alignment_bytes(&self) -> usize;

    /// Overwrites or extends a segment. A crash before the next sync may keep any part of the bytes.
    fn write(&self, segment: u64, offset: usize, bytes: &[u8]) -> Result<(), StorageError>;

    /// Makes all writes to a segment durable.
    fn sync(&self, segment: u64) -> Result<(), StorageError>;

    /// The place that an earlier run last noted, if that has survived.
    fn progress(&self) -> Option<Lsn>;

    /// Notes, apart from the segments, that the log is synced up to here. The note outlives the process.
    ///
    /// Any earlier place is true as well, so a failure is no error.
    fn note_progress(&self, synced: Lsn);

    /// Makes that note outlive a loss of power.
    fn sync_progress(&self);

    /// Whether the disk has room to finish the writes that are under way and take more.
    fn has_room(&self) -> bool;
}
