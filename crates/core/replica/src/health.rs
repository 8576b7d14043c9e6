//! Whether the disk can still be written and read, and the events that the replica reports to its driver.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};

use crate::waiters::Waiters;
use crate::{Lsn, Refusal, Replica, StorageError};

/// Something that a driver may want to act on. It is reported on the thread that caused it, perhaps under locks,
/// so the observer must only wake others.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Event {
    /// [`Replica::write_log`](crate::Replica::write_log) has work.
    LogPending,
    /// The log is synced up to here, and [`Replica::publish`](crate::Replica::publish) has work.
    Synced(Lsn),
    /// There is more history or published knowledge.
    Published,
    /// [`Replica::write_back`](crate::Replica::write_back) has work, which may wait a while so that hot keys are written once.
    Changed,
    /// [`Replica::write_back`](crate::Replica::write_back) should not wait any longer.
    WriteBackDue,
    /// [`Replica::prepare_log`](crate::Replica::prepare_log) has work.
    SpareNeeded,
    /// [`Replica::trim_log`](crate::Replica::trim_log) should run.
    TrimDue,
    /// [`Replica::merge_staged`](crate::Replica::merge_staged) has work, and commands may be waiting for it.
    MergeDue,
    /// [`Replica::build_indexes`](crate::Replica::build_indexes) may have work.
    IndexingDue,
    /// Writes, or the commands on one key, are no longer refused as [`Refusal::Busy`].
    Relieved,
    /// A large command or a client's buffers have taken much memory, and the cache has freed some of its own.
    MemoryTaken,
    /// The disk is full, has room again, or has failed: see [`Replica::health`](crate::Replica::health).
    HealthChanged,
}

#[derive(Default)]
pub(crate) struct Health {
    disk_full: AtomicBool,
    /// Whether a write has met its very end, so that it has no [reserve](crate::reserve).
    is_exhausted: AtomicBool,
    /// Why writes have stopped.
    stopped: OnceLock<StorageError>,
    /// Whether the cache may hold half a change, so that reads must stop too.
    unreadable: AtomicBool,
    pub write_holds: AtomicUsize,
    pub waiters: Waiters,
    pub observer: OnceLock<Box<dyn Fn(Event) + Send + Sync>>,
    pub rider_observer: OnceLock<Box<dyn Fn() + Send + Sync>>,
    pub frame_observers: parking_lot::RwLock<Vec<FrameObserver>>,
    pub bond_test: parking_lot::RwLock<Option<crate::fetched::BondTest>>,
    pub fetched_merger: OnceLock<crate::fetched::FetchedMerger>,
}

type FrameObserver = Box<dyn Fn(&cellmesh_crdt::Frame, &[cellmesh_crdt::KeyDelta]) + Send + Sync>;

impl Health {
    pub fn announce(&self, event: Event) {
        if let Some(observer) = self.observer.get() {
            observer(event);
        }
        self.waiters.handle(event);
    }

    pub fn check_room(&self) -> Result<(), Refusal> {
        self.check_not_stopped()?;
        if self.disk_full.load(Ordering::Relaxed) { Err(Refusal::DiskFull) } else { Ok(()) }
    }

    pub fn check_not_exhausted(&self) -> Result<(), Refusal> {
        self.check_not_stopped()?;
        if self.is_exhausted.load(Ordering::Relaxed) { Err(Refusal::DiskFull) } else { Ok(()) }
    }

    /// The log and the store have been written. What waited for the reserve may try again.
    pub fn note_saving(&self) {
        self.is_exhausted.store(false, Ordering::Relaxed);
        self.announce(Event::Relieved);
    }

    pub fn check_not_stopped(&self) -> Result<(), Refusal> {
        self.stopped.get().map_or(Ok(()), |error| Err(Refusal::Stopped(error.clone())))
    }

    pub fn check_readable(&self) -> Result<(), Refusal> {
        if self.unreadable.load(Ordering::Acquire) { self.check_not_stopped() } else { Ok(()) }
    }

    pub fn set_disk_full(&self, full: bool) {
        if self.disk_full.swap(full, Ordering::Relaxed) != full {
            self.announce(Event::HealthChanged);
        }
    }

    /// Refuses writes from now on, or on a full disk until there is room. Reads go on.
    pub fn write_failed(&self, error: StorageError) -> Refusal {
        if error == StorageError::Full {
            self.is_exhausted.store(true, Ordering::Relaxed);
            self.set_disk_full(true);
        } else if self.stopped.set(error.clone()).is_ok() {
            self.announce(Event::HealthChanged);
        }
        error.into()
    }

    /// Refuses everything from now on. A read may fail in the middle of a change, which cannot be undone.
    pub fn read_failed(&self, error: StorageError) -> Refusal {
        let first = self.stopped.set(error.clone()).is_ok();
        self.unreadable.store(true, Ordering::Release);
        if first {
            self.announce(Event::HealthChanged);
        }
        Refusal::Stopped(error)
    }
}

impl Replica {
    /// Why not even a read can be trusted, if so.
    pub fn check_readable(&self) -> Result<(), Refusal> {
        self.health.check_readable()
    }
}

/// Stops the replica if a panic leaves a change half made. Make it after locking the keys, so that it drops first.
pub(crate) struct StopOnPanic<'a>(pub &'a Health);

impl Drop for StopOnPanic<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            self.0.read_failed(StorageError::Failed("a change was left half made".to_owned()));
        }
    }
}
