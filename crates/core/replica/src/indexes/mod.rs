//! Indexes over many keys, as rows in the store. They are local, and never sent. An [`Indexer`] says what goes in one.
//!
//! An index has a *record* for each of its keys, and *entries* that follow from that record alone. So the old entries are
//! known without the old value, and entries and records always agree. Records agree with the store's keys but in two
//! cases, which [`Replica::build_indexes`](crate::Replica::build_indexes) mends and an [`IndexView`] names:
//!
//! | state | cause |
//! | --- | --- |
//! | a range is *unindexed* | The index is new, the range was dropped, or its rows have come in bulk. |
//! | a key is *postponed* | Its write-back had no memory for more entries, or the disk no [room](crate::bookings). |
//!
//! All of it is written under the write-back's lock. See `journal/queries.md`.

mod build;
mod catalog;
mod derive;
mod rows;
mod source;
mod view;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64};

use cellmesh_crdt::{Blob, Position, Unit};
use parking_lot::Mutex;

pub use self::rows::{IndexEntry, TERM_BYTES_MAX};
pub use self::view::{IndexView, Seek};
use crate::Positions;

/// Says what one index keeps of each key. Equal input must give equal output in every run.
pub trait Indexer: Send + Sync {
    /// Where its keys can lie.
    fn ranges(&self) -> Vec<Positions>;

    /// Whether a key of this name may have a record.
    fn covers(&self, key: &[u8]) -> bool;

    /// The units of a large key that its record is made from.
    fn unit_names(&self) -> Vec<Blob>;

    /// A digest that changes whenever the record of a small key may, if one can be had without its large payloads.
    fn stamp(&self, units: &[Unit]) -> Option<u64>;

    /// The record of a key with these units, which are all that it has or else those of [`Self::unit_names`].
    fn record(&self, units: &[Unit], is_whole: bool) -> Option<Vec<u8>>;

    /// Visits the term and the value of each of a record's entries, in the order of their terms.
    ///
    /// No term starts with a zero or with another term, or is longer than [`TERM_BYTES_MAX`].
    fn entries(&self, record: &[u8], position: Position, visit: &mut dyn FnMut(&[u8], &[u8]));
}

/// Reads an index's definition.
pub type MakeIndexer = fn(&[u8]) -> Option<Arc<dyn Indexer>>;

#[derive(Default)]
pub(crate) struct Indexes {
    /// Whether the store is known to have none.
    are_absent: AtomicBool,
    /// A write-back from before this place in the log lacks rows that were ingested.
    viewed_lsn_min: AtomicU64,
    /// The definitions that the store is to have, once the driver has said.
    wanted: Mutex<Option<Vec<Blob>>>,
    postponed: Mutex<build::Pass>,
    /// By their definitions.
    indexers: Mutex<BTreeMap<Blob, Arc<dyn Indexer>>>,
}
