//! One cell's data: the key cache, the log, the history that links tail, and snapshots for sweeps.
//!
//! A change is made in the cache with its keys locked, and takes its place in the log before they are unlocked.
//! Four steps then carry it on. The replica starts no thread: it reports an [`Event`], and a driver calls the step.
//!
//! | step | what it does |
//! | --- | --- |
//! | [`Replica::write_log`] | writes and syncs all that is pending as one block, after which replies may leave |
//! | [`Replica::publish`] | turns synced blocks into history and published knowledge, after which frames may leave |
//! | [`Replica::write_back`] | writes the changed keys to the store, as of one place in the log |
//! | [`Replica::trim_log`] | flushes the store, and frees the log below that place |
//!
//! A key that has come in pieces, or a [`Carbon`], is merged by one more step, [`Replica::merge_staged`], and [`Replica::build_indexes`] is another.
//!
//! Locks are taken in this order: span, stage, closings, unsent removals, key shards, carbons, homed, knowledge, vouchers, notes, removals, log tail, inlets, receipts.

mod accept;
mod bookings;
mod browse;
mod cache;
mod carbons;
mod closings;
mod config;
mod damage;
mod durations;
mod error;
mod execute;
mod feed;
mod fetched;
mod fill;
#[cfg(test)]
mod fuzz;
mod given_up;
mod glimpse;
mod health;
mod history;
mod hold;
mod indexes;
mod ingest;
mod journal;
mod last_writes;
mod latest;
mod led;
mod listing;
mod loading;
mod loan;
mod log;
mod lost;
pub mod memory;
mod memory_limits;
mod notes;
mod numbering;
mod open_key;
mod own_room;
mod pairing;
mod publish;
mod receipts;
mod recover;
mod replica;
mod reserve;
mod room;
mod round_limit;
mod salvage;
mod scope;
mod snapshot;
mod span_lock;
mod stage;
mod store;
mod stow;
mod undo;
mod unsent;
mod upgrade;
mod uses;
mod vouchers;
mod waiters;
mod watched_units;
mod witness;
mod write_back;

use std::ops::RangeInclusive;

use cellmesh_crdt::Position;

pub use accept::{Trim, Verdict};
pub use cache::LongHold;
pub use carbons::{Carbon, Sheet, Tracer, Writer};
pub use config::{Config, JournalLimits, LargeKeys};
pub use damage::{Loss, mark_all_damaged};
pub use durations::{Counted, Durations};
pub use error::{Refusal, StorageError};
pub use execute::{Access, Executed};
pub use feed::Feed;
pub use fetched::FetchedWrites;
pub use fill::{RowChunk, RowSink, RowSource, SinkError, whole_positions_in};
pub use given_up::{GivenUpVisitor, position_of_row, rows_in_holes, writes_in_segment};
pub use health::Event;
pub use history::{Origin, Published, Record, Source, Weighed};
pub use hold::WriteHold;
pub use indexes::{IndexEntry, IndexView, Indexer, MakeIndexer, Seek, TERM_BYTES_MAX};
pub use journal::{BLOCK_UNITS, Block, ChangedKeys, Difference, Excerpt, Sample};
pub use last_writes::Serial;
pub use led::LedWrites;
pub use listing::{KeyPage, Listed, ListedKey};
pub use loading::{Loading, Readers, Wanted};
pub use loan::{Held, Loan};
pub use log::{LogDevice, Lsn};
pub use lost::{Kept, LostChanges, LostCursor, LostValue};
pub use memory_limits::MemoryLimit;
pub use notes::{Note, Notes};
pub use own_room::Inflow;
pub use receipts::{Effect, Receipt, ReceiptFloor, Settle, Taker, TokenId, TokenWrite, UnreadReceipts};
pub use replica::Replica;
pub use reserve::Space;
pub use salvage::{mark_unreadable, salvage};
pub use snapshot::{Listing, Snapshot, StoredUnit};
pub use span_lock::SpanTurn;
pub use store::{Batch, Change, Hop, HopVisitor, RowVisitor, Rows, SortedFiles, SortedWriter, Store, Table};
pub use stow::Lot;
pub use unsent::RemovalNames;
pub use uses::IsTrace;
pub use vouchers::{Claim, Keys, Signature, Voucher, VoucherChecker, VoucherGiver};
pub use witness::{WriteWitness, witness_writes};

/// A stretch of whole ring positions, such as a map range.
pub type Positions = RangeInclusive<Position>;
