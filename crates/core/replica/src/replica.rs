//! The replica's shared state, and what can be asked of it as a whole.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};

use cellmesh_crdt::{Actor, Border, Dot, Knowledge, Position, Spans};
use crossbeam_utils::CachePadded;
use parking_lot::{Mutex, RwLock};

use crate::cache::{Backing, Cache};
use crate::closings::ClosingLedger;
use crate::health::Health;
use crate::history::History;
use crate::journal::{EpochRemovals, Journals};
use crate::log::commit::LogWriter;
use crate::log::inlets::Inlets;
use crate::log::segments::Segments;
use crate::log::tail::{Commit, Tail};
use crate::notes::UnstoredNotes;
use crate::publish::Publisher;
use crate::receipts::ReceiptIndex;
use crate::scope::Layout;
use crate::snapshot::Stored;
use crate::span_lock::SpanLock;
use crate::store::meta::Meta;
use crate::store::row::RowCodec;
use crate::write_back::Cut;
use crate::{Config, Event, Lsn, Readers, Refusal, Store};

/// One cell's data. All methods may be called from any thread.
pub struct Replica {
    pub(crate) config: Config,
    pub(crate) cache: CachePadded<Cache>,
    pub(crate) span_lock: SpanLock,
    pub(crate) accepted: RwLock<Spans>,
    /// The knowledge at the end of the log, but for the tail's rises: see [`Replica::latest`].
    pub(crate) knowledge: Mutex<Knowledge>,
    pub(crate) closings: RwLock<ClosingLedger>,
    pub(crate) notes: Mutex<UnstoredNotes>,
    /// Those of this epoch. Whoever adds one holds its key or the knowledge, so that it is cut with its change.
    pub(crate) removals: Mutex<EpochRemovals>,
    pub(crate) receipts: RwLock<ReceiptIndex>,
    /// Held while repeats are settled, since no merge may bring their writes before that is done.
    pub(crate) settling: Mutex<()>,
    pub(crate) inlets: Inlets,
    /// It lacks what is still in the inlets: use [`Replica::lock_tail`] for anything but its counts of bytes.
    pub(crate) tail: CachePadded<Mutex<Tail>>,
    pub(crate) log_writer: Mutex<LogWriter>,
    pub(crate) segments: Segments,
    pub(crate) synced: AtomicU64,
    pub(crate) synced_commits: Mutex<Vec<Commit>>,
    pub(crate) publisher: Mutex<Publisher>,
    pub(crate) history: RwLock<History>,
    /// Held for a whole write-back. It keeps an epoch that found the disk full.
    pub(crate) unstored_cut: Mutex<Option<Cut>>,
    pub(crate) stored: Mutex<Arc<Stored>>,
    /// Held while the log is trimmed.
    pub(crate) trimming: Mutex<()>,
    /// Whether the store was flushed since its last batch.
    pub(crate) was_flushed: AtomicBool,
    /// The latest time of another cell's write that was near enough to this cell's clock.
    pub(crate) adopted_time_ms: AtomicU64,
    /// Where the check of the journal goes on, and how often it has failed.
    pub(crate) audited_to: Mutex<Border>,
    pub(crate) journal_faults: AtomicU64,
    pub(crate) swept_units: Arc<AtomicU64>,
    pub(crate) fresh_names: AtomicU64,
    /// Whether the disk is behind, and if so, whether this cell's own writes have had their share of that.
    pub(crate) busy: AtomicBool,
    pub(crate) is_reserve_used_up: AtomicBool,
    pub(crate) damaged: Mutex<Spans>,
    pub(crate) health: Arc<Health>,
}

impl Replica {
    /// A replica with the store's state, before its log is replayed.
    pub(crate) fn assemble(
        config: Config,
        store: Arc<dyn Store>,
        readers: Arc<dyn Readers>,
        segments: Segments,
        (meta, journals): (Meta, Journals),
        actor: Actor,
    ) -> Self {
        let Meta { lsn, knowledge, actors } = meta;
        let stored = Stored {
            rows: store.snapshot(),
            knowledge: Arc::new(knowledge.clone()),
            lsn,
            history_position: 0,
            journals,
        };
        let backing = Backing {
            store,
            readers,
            codec: Arc::new(RowCodec { actors, payload_apart_bytes_min: config.payload_apart_bytes_min }),
            hash_seed: actor.0,
            units_per_row_max: config.units_per_row_max,
            shared_row_bytes_max: config.shared_row_bytes_max,
            units_cached_by_scan_max: config.units_cached_by_scan_max,
            bytes_cached_by_scan_max: (config.cache_bytes / 16).max(64 << 10),
            large_keys: config.large_keys,
        };
        Self {
            cache: Cache::new(&config, backing, &Arc::new(Layout::new(actor))).into(),
            config,
            span_lock: SpanLock::default(),
            accepted: RwLock::default(),
            knowledge: Mutex::new(knowledge),
            closings: RwLock::default(),
            notes: Mutex::default(),
            removals: Mutex::default(),
            receipts: RwLock::default(),
            settling: Mutex::default(),
            inlets: Inlets::default(),
            tail: Mutex::new(Tail::new(actor, lsn)).into(),
            log_writer: Mutex::default(),
            segments,
            synced: AtomicU64::new(lsn.0),
            synced_commits: Mutex::default(),
            publisher: Mutex::default(),
            history: RwLock::default(),
            unstored_cut: Mutex::default(),
            stored: Mutex::new(Arc::new(stored)),
            trimming: Mutex::default(),
            was_flushed: AtomicBool::new(false),
            adopted_time_ms: AtomicU64::new(0),
            // A random start, so that a cell that often restarts does not check only the start of the ring.
            audited_to: Mutex::new(Border::before(Position(actor.0.reverse_bits()))),
            journal_faults: AtomicU64::new(0),
            swept_units: Arc::default(),
            fresh_names: AtomicU64::new(0),
            busy: AtomicBool::new(false),
            is_reserve_used_up: AtomicBool::new(false),
            damaged: Mutex::default(),
            health: Arc::default(),
        }
    }

    /// Sets the one observer of events. The steps may have work from before, so a driver starts by calling each.
    pub fn observe(&self, observer: impl Fn(Event) + Send + Sync + 'static) {
        assert!(self.health.observer.set(Box::new(observer)).is_ok(), "a replica has one observer");
    }

    /// The actor that writes now.
    pub fn actor(&self) -> Actor {
        self.tail.lock().last_dot.actor
    }

    /// The actor's last write, synced or not. Its sequence number is 0 if there was none.
    pub fn last_dot(&self) -> Dot {
        self.lock_tail().last_dot
    }

    /// The end of the log, synced or not.
    pub fn appended(&self) -> Lsn {
        self.lock_tail().lsn()
    }

    /// The place up to which the log is on disk.
    pub fn synced(&self) -> Lsn {
        Lsn(self.synced.load(Ordering::Acquire))
    }

    /// About how much memory the cached keys take.
    pub fn cache_bytes(&self) -> usize {
        self.cache.bytes()
    }

    /// What the journals of changes take in the store, before compression.
    pub fn journal_bytes(&self) -> u64 {
        self.stored.lock().journals.bytes()
    }

    /// How often the journal was found to lack a write that the rows have. It is a bug, after which sweeps scan.
    pub fn journal_faults(&self) -> u64 {
        self.journal_faults.load(Ordering::Relaxed)
    }

    /// How many units have been read to find what other cells lack.
    pub fn swept_units(&self) -> u64 {
        self.swept_units.load(Ordering::Relaxed)
    }

    /// Lets the cached keys take this share of [`Config::cache_bytes`] from now on.
    pub fn set_cache_share(&self, share: f64) {
        self.cache.set_budget((self.config.cache_bytes as f64 * share) as usize);
    }

    /// Why a write would be refused now for more than a moment, if it would.
    pub fn health(&self) -> Result<(), Refusal> {
        self.health.check_room()
    }

    /// Why a merge or the cell's own upkeep would be refused now, if it would.
    pub fn check_writable(&self) -> Result<(), Refusal> {
        self.health()?;
        if self.busy.load(Ordering::Relaxed) { Err(Refusal::Busy) } else { Ok(()) }
    }
}
