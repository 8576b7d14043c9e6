//! Rows that reach the store in sorted files, past its memory.

use std::any::Any;

use super::Change;
use crate::StorageError;

/// Writes rows to files that a [store](super::Store::ingest) can take in. Dropping it deletes them.
pub trait SortedWriter: Send {
    /// Adds a row, or its deletion. Within a table, each key must be later than the last.
    fn add(&mut self, change: Change) -> Result<(), StorageError>;

    /// Ends the files, and makes them durable.
    fn finish(self: Box<Self>) -> Result<SortedFiles, StorageError>;
}

/// What a [`SortedWriter`] made, in a form that only its store knows. Dropping it deletes the files.
pub struct SortedFiles(pub Box<dyn Any + Send>);
