//! Drives the replica: opens it, runs its steps, and tells the other drivers what they wait for.

mod beat;
mod bell;
mod chore;
mod compactions;
mod memory;
mod pace;
mod spacing;
mod steps;

use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellmesh_crdt::{Actor, CellId};
use cellmesh_disk::{Disk, StoreConfig};
use cellmesh_replica::{Config, Event, LostChanges, Lsn, Refusal, Replica, StorageError};
use parking_lot::{Mutex, RwLock};
use tokio::sync::watch;

pub(crate) use self::beat::{Beat, Gaps, Turn};
use self::chore::Chore;
pub(crate) use self::memory::link_bytes;
use self::pace::Pace;
use self::steps::{Bells, Rare};
use crate::Clock;

type SyncListener = Box<dyn Fn() + Send + Sync>;

struct Shared {
    replica: Arc<Replica>,
    disk: Disk,
    /// It starts only once the log is replayed.
    clock: OnceLock<Clock>,
    memory_bytes: usize,
    bells: Bells,
    beat: Beat,
    /// What the replication thread does after each publication.
    follower: OnceLock<Box<dyn Fn(Turn) + Send + Sync>>,
    /// The first place in the log that a task waits for, and may then want published.
    awaited: AtomicU64,
    pace: Pace,
    chores: [Chore; Rare::ALL.len()],
    synced: watch::Sender<Lsn>,
    published: watch::Sender<()>,
    /// Whether the disk takes writes, and how often the list of lost values has changed.
    condition: watch::Sender<(bool, LostChanges)>,
    writable: watch::Sender<()>,
    sync_listeners: RwLock<Vec<SyncListener>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

/// A replica on its disk, with the threads that keep it going.
#[derive(Clone)]
pub struct Storage(Arc<Shared>);

impl Storage {
    /// Opens the data folder, replays its log, and starts the threads. It blocks until the replica is ready.
    pub fn start(folder: &Path, cell: &CellId, memory_bytes: u64, threads: usize) -> Result<Self> {
        let started = Instant::now();
        let memory_bytes = usize::try_from(memory_bytes)?;
        // The last third of this is for connections, links and the allocator's slack.
        let scalable_bytes = memory::scalable_bytes(memory_bytes);
        let mut config = Config::for_memory(scalable_bytes / 2);
        config.large_keys.derive = Some(cellmesh_types::derive);
        config.make_indexer = Some(cellmesh_query::indexer);
        config.is_trace = cellmesh_types::is_trace;
        let store_config = StoreConfig {
            memory_bytes: scalable_bytes / 6,
            // RocksDB runs more than one compaction only while files pile up. Behind a long one they would soon stall all writes.
            // Each has buffers of some megabytes.
            background_jobs: threads.min(memory_bytes / compactions::MEMORY_BYTES_PER_JOB).clamp(2, 8),
            reader_threads_max: (threads * 8).min(64),
            cleared_patience: Duration::from_secs(300),
            ..StoreConfig::default()
        };
        let disk = Disk::open(folder, &config, &store_config, Actor::of_cell(cell, rand::random()))
            .with_context(|| format!("cannot open the data in {}", cellmesh_durable::named(folder.display())))?;
        compactions::make_way_for_clients();
        let replica = disk.replica().clone();
        if let keys @ 1.. = replica.lost_key_count() {
            tracing::warn!(keys, "damage took values of some keys; other cells are asked for them");
        }
        if !replica.damaged().is_empty() {
            tracing::warn!(spans = ?replica.damaged(), "damage took data here; it is served again once it is refilled");
        }
        tracing::info!(lsn = replica.synced().0, took = ?started.elapsed(), "opened the data");

        let shared = Arc::new(Shared {
            synced: watch::Sender::new(replica.synced()),
            replica,
            disk,
            clock: OnceLock::new(),
            memory_bytes,
            bells: Bells::default(),
            beat: Beat::default(),
            follower: OnceLock::new(),
            awaited: u64::MAX.into(),
            pace: Pace::new(threads),
            chores: Default::default(),
            published: watch::Sender::default(),
            condition: watch::Sender::default(),
            writable: watch::Sender::default(),
            sync_listeners: RwLock::default(),
            threads: Mutex::default(),
        });
        let observer = Arc::downgrade(&shared);
        shared.replica.observe(move |event| Weak::upgrade(&observer).iter().for_each(|shared| shared.handle(event)));
        let observer = Arc::downgrade(&shared);
        shared
            .replica
            .let_merges_ride(move || observer.upgrade().iter().for_each(|shared| shared.beat.ask(Turn::Beat)));
        // A full disk is known before the first write comes.
        let _ = shared.replica.prepare_log();
        shared.start_threads()?;
        Ok(Self(shared))
    }

    /// Starts the one step that needs a clock: merging the keys that have arrived in pieces.
    pub(crate) fn set_clock(&self, clock: Clock) {
        self.0.clock.get_or_init(|| clock);
        self.0.handle(Event::MergeDue);
    }

    /// The cell's data.
    pub fn replica(&self) -> &Arc<Replica> {
        &self.0.replica
    }

    /// Whether the next start would find another store or log in the data folder.
    pub(crate) fn is_displaced(&self) -> bool {
        self.0.disk.is_displaced()
    }

    /// Waits until the log is on disk up to this place. After an error it is unknown whether it is.
    pub async fn synced(&self, lsn: Lsn) -> Result<(), Refusal> {
        let replica = self.replica();
        let stopped = || self.failure();
        if replica.synced() < lsn {
            self.0.awaited.fetch_min(lsn.0, Ordering::Relaxed);
            replica.expect_sync(lsn);
            drop(self.0.synced.subscribe().wait_for(|synced| *synced >= lsn || stopped().is_some()).await);
        }
        stopped().filter(|_| replica.synced() < lsn).map_or(Ok(()), Err)
    }

    /// Why the log will never be synced any further, if it will not.
    pub(crate) fn failure(&self) -> Option<Refusal> {
        self.replica().health().err().filter(|refusal| matches!(refusal, Refusal::Stopped(_)))
    }

    /// When the replication thread takes its turns.
    pub(crate) fn beat(&self) -> &Beat {
        &self.0.beat
    }

    /// Sets what that thread does in each, once it has published all that is synced.
    pub(crate) fn follow_turns(&self, follower: impl Fn(Turn) + Send + Sync + 'static) {
        assert!(self.0.follower.set(Box::new(follower)).is_ok(), "a cell has one syncer");
    }

    /// Waits until a write would no longer be refused as [`Refusal::Busy`].
    pub async fn relieved(&self) {
        drop(self.0.writable.subscribe().wait_for(|()| self.replica().check_writable() != Err(Refusal::Busy)).await);
    }

    /// Waits for a failure that a new start mends. After damage it marks the folder, so that the start repairs it.
    ///
    /// It fails on data that this build cannot read.
    pub async fn found_damage(&self) -> Result<()> {
        let mut changes = self.0.writable.subscribe();
        loop {
            match self.replica().health() {
                Err(Refusal::Stopped(StorageError::Damaged(cause))) => {
                    return self.0.disk.flag_damage(&cause).context("cannot mark the data as damaged");
                }
                Err(Refusal::Stopped(error @ StorageError::Malformed(_))) => return Err(error.into()),
                Err(Refusal::Stopped(error)) if error.is_shortage() => return Ok(()),
                Err(Refusal::Stopped(error)) => {
                    tokio::time::sleep(Duration::from_secs(1)).await;
                    let storage = self.clone();
                    if tokio::task::spawn_blocking(move || storage.0.disk.has_room_after(&error)).await? {
                        return Ok(());
                    }
                }
                _ => changes.changed().await?,
            }
        }
    }

    /// Changes whenever more of the log is on disk, and when the disk fails.
    pub fn watch_synced(&self) -> watch::Receiver<Lsn> {
        self.0.synced.subscribe()
    }

    /// Changes with the disk's health, and at the first sync after the list of lost values has.
    pub(crate) fn watch_condition(&self) -> watch::Receiver<(bool, LostChanges)> {
        self.0.condition.subscribe()
    }

    /// Changes whenever there is more history or published knowledge.
    pub fn watch_published(&self) -> watch::Receiver<()> {
        self.0.published.subscribe()
    }

    /// Calls the listener whenever more of the log is on disk, writes are let in again, or the disk's health changes.
    ///
    /// The next commit waits for it, so it must only wake others.
    pub fn listen(&self, listener: impl Fn() + Send + Sync + 'static) {
        self.0.sync_listeners.write().push(Box::new(listener));
    }

    /// Is told when a thread for commands has work, and when it has run out of it.
    pub(crate) fn pace(&self) -> &Pace {
        &self.0.pace
    }

    /// Writes a data folder with all that was saved before the call, while the cell goes on. It blocks.
    pub fn checkpoint(&self, folder: &Path) -> Result<()> {
        Ok(self.0.disk.checkpoint(folder)?)
    }

    /// Ends the threads and flushes the store, so that the next start has no log to replay. It blocks.
    pub fn stop(&self) -> Result<()> {
        self.0.end_threads()?;
        while self.replica().is_stowing() {
            std::thread::sleep(std::time::Duration::from_millis(1));
        }
        self.replica().shrink_log()?;
        self.0.disk.keep_spares();
        Ok(())
    }
}
