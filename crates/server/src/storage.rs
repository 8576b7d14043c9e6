//! Drives the replica: one thread for each of its steps, each asleep until the replica has work for it.

use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use cellmesh_crdt::{Actor, CellId};
use cellmesh_disk::{Disk, StoreConfig};
use cellmesh_replica::{Config, Event, Lsn, Refusal, Replica, StorageError};
use parking_lot::{Condvar, Mutex, RwLock};
use tokio::sync::watch;

use crate::allow_huge_pages;

/// What a busy cell takes whatever its caches hold: its code, and its threads' stacks, heaps and buffers.
const FIXED_MEMORY_BYTES: u64 = 128 << 20;
/// A cache of this size is worth huge pages, if the budget is large enough to bear their slack.
const HUGE_PAGES_CACHE_BYTES: usize = 8 << 20;
const HUGE_PAGES_MEMORY_BYTES_MIN: usize = 512 << 20;
/// The time between two publications, within which writes share their records. It grows with what a publication
/// costs, which is mostly a record for each stretch of knowledge that a write has raised.
const PUBLISH_GAP_MIN: Duration = Duration::from_millis(2);
const PUBLISH_GAP_MAX: Duration = Duration::from_millis(20);
/// How long a change may stay out of the store. A key that changes again meanwhile is written once.
const WRITE_BACK_DELAY: Duration = Duration::from_secs(2);
/// How long after the last write-back the log is trimmed and its spare space given back.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// How long after a write the cell raises its own entry over all that it serves.
const RAISE_DELAY: Duration = Duration::from_secs(60);
/// How often a full disk is tried again.
const FULL_DISK_RETRY: Duration = Duration::from_millis(500);

/// Wakes one thread. A ring is kept until the thread has heard it.
#[derive(Default)]
struct Bell {
    state: Mutex<BellState>,
    rung: Condvar,
}

#[derive(Default)]
struct BellState {
    pending: bool,
    closed: bool,
}

impl Bell {
    fn ring(&self) {
        self.state.lock().pending = true;
        self.rung.notify_one();
    }

    fn close(&self) {
        self.state.lock().closed = true;
        self.rung.notify_one();
    }

    /// Waits for a ring, or until the timeout. Returns whether it rang, or none once the bell is closed.
    fn wait(&self, timeout: Option<Duration>) -> Option<bool> {
        let mut state = self.state.lock();
        let is_silent = |state: &mut BellState| !state.pending && !state.closed;
        match timeout {
            Some(timeout) => _ = self.rung.wait_while_for(&mut state, is_silent, timeout),
            None => self.rung.wait_while(&mut state, is_silent),
        }
        (!state.closed).then(|| std::mem::take(&mut state.pending))
    }
}

#[derive(Default)]
struct Bells {
    log: Bell,
    publish: Bell,
    changed: Bell,
    write_back_due: Bell,
    spare: Bell,
    /// Rung after each write-back, and when a trim is due.
    trim: Bell,
    reclaim: Bell,
}

impl Bells {
    fn all(&self) -> [&Bell; 7] {
        [&self.log, &self.publish, &self.changed, &self.write_back_due, &self.spare, &self.trim, &self.reclaim]
    }
}

type SyncListener = Box<dyn Fn() + Send + Sync>;

struct Shared {
    replica: Arc<Replica>,
    disk: Disk,
    memory_bytes: usize,
    bells: Bells,
    synced: watch::Sender<Lsn>,
    published: watch::Sender<()>,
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
        // The last third of the rest is for connections, links and the allocator's slack.
        let memory_bytes = usize::try_from(memory_bytes - FIXED_MEMORY_BYTES.min(memory_bytes / 2))?;
        let config = Config::for_memory(memory_bytes / 2);
        let store_config = StoreConfig { memory_bytes: memory_bytes / 6, background_jobs: (threads / 2).clamp(2, 8) };
        let disk = Disk::open(folder, &config, &store_config, Actor::of_cell(cell, rand::random()))
            .with_context(|| format!("cannot open the data in {}", folder.display()))?;
        let replica = disk.replica().clone();
        if !replica.damaged().is_empty() {
            tracing::warn!(spans = ?replica.damaged(), "damage took data here; it is served again once it is refilled");
        }
        tracing::info!(lsn = replica.synced().0, took = ?started.elapsed(), "opened the data");

        let shared = Arc::new(Shared {
            synced: watch::Sender::new(replica.synced()),
            replica,
            disk,
            memory_bytes,
            bells: Bells::default(),
            published: watch::Sender::default(),
            writable: watch::Sender::default(),
            sync_listeners: RwLock::default(),
            threads: Mutex::default(),
        });
        let observer = Arc::downgrade(&shared);
        shared.replica.observe(move |event| Weak::upgrade(&observer).iter().for_each(|shared| shared.handle(event)));
        // A full disk is known before the first write comes.
        let _ = shared.replica.prepare_log();
        shared.bells.changed.ring();
        for (name, run) in THREADS {
            let own = shared.clone();
            shared.threads.lock().push(std::thread::Builder::new().name(name.into()).spawn(move || _ = run(&own))?);
        }
        Ok(Self(shared))
    }

    /// The cell's data.
    pub fn replica(&self) -> &Arc<Replica> {
        &self.0.replica
    }

    /// Waits until the log is on disk up to this place. After an error it is unknown whether it is.
    pub async fn synced(&self, lsn: Lsn) -> Result<(), Refusal> {
        let replica = self.replica();
        let stopped = || replica.health().err().filter(|refusal| matches!(refusal, Refusal::Stopped(_)));
        if replica.synced() < lsn {
            drop(self.0.synced.subscribe().wait_for(|synced| *synced >= lsn || stopped().is_some()).await);
        }
        stopped().filter(|_| replica.synced() < lsn).map_or(Ok(()), Err)
    }

    /// Waits until a write would no longer be refused as [`Refusal::Busy`].
    pub async fn relieved(&self) {
        drop(self.0.writable.subscribe().wait_for(|()| self.replica().check_writable() != Err(Refusal::Busy)).await);
    }

    /// Waits until damage is found, and then marks the folder so that the next start salvages it.
    pub async fn found_damage(&self) -> Result<()> {
        let mut changes = self.0.writable.subscribe();
        loop {
            if let Err(Refusal::Stopped(StorageError::Damaged(cause))) = self.replica().health() {
                return self.0.disk.flag_damage(&cause).context("cannot mark the data as damaged");
            }
            changes.changed().await?;
        }
    }

    /// Changes whenever more of the log is on disk, and when the disk fails.
    pub fn watch_synced(&self) -> watch::Receiver<Lsn> {
        self.0.synced.subscribe()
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

    /// Writes a data folder with all that was saved before the call, while the cell goes on. It blocks.
    pub fn checkpoint(&self, folder: &Path) -> Result<()> {
        Ok(self.0.disk.checkpoint(folder)?)
    }

    /// Ends the threads and flushes the store, so that the next start has no log to replay. It blocks.
    pub fn stop(&self) -> Result<()> {
        self.0.bells.all().into_iter().for_each(Bell::close);
        for thread in self.0.threads.lock().drain(..) {
            thread.join().map_err(|_| anyhow::anyhow!("a storage thread panicked"))?;
        }
        self.replica().shrink_log()?;
        self.0.disk.note_progress();
        Ok(())
    }
}

/// A thread's name and its loop, which ends when its bell is closed.
type Thread = (&'static str, fn(&Shared) -> Option<()>);

// The loops drop the steps' errors: the replica keeps them as its health, and reports each change of that.
const THREADS: [Thread; 6] = [
    ("log", Shared::write_log),
    ("publish", Shared::publish),
    ("write-back", Shared::write_back),
    ("log-spares", Shared::prepare_log),
    ("log-trim", Shared::trim_log),
    ("reclaim", Shared::reclaim),
];

impl Shared {
    fn handle(&self, event: Event) {
        match event {
            Event::LogPending => self.bells.log.ring(),
            Event::Synced(lsn) => {
                self.tell_listeners();
                self.synced.send_replace(lsn);
                self.bells.publish.ring();
            }
            Event::Published => self.published.send_replace(()),
            Event::Changed => self.bells.changed.ring(),
            Event::WriteBackDue => self.bells.write_back_due.ring(),
            Event::SpareNeeded => self.bells.spare.ring(),
            Event::TrimDue => self.bells.trim.ring(),
            Event::Relieved => {
                self.tell_listeners();
                self.writable.send_replace(());
            }
            Event::HealthChanged => {
                match self.replica.health() {
                    Ok(()) => tracing::info!("the disk has room again"),
                    Err(refusal) => tracing::error!("{refusal}"),
                }
                self.tell_listeners();
                self.synced.send_modify(|_| ());
                self.writable.send_replace(());
                [&self.bells.log, &self.bells.spare, &self.bells.changed].into_iter().for_each(Bell::ring);
            }
        }
    }

    fn tell_listeners(&self) {
        self.sync_listeners.read().iter().for_each(|listener| listener());
    }

    fn write_log(&self) -> Option<()> {
        loop {
            let is_full = self.replica.write_log() == Err(Refusal::DiskFull);
            self.bells.log.wait(is_full.then_some(FULL_DISK_RETRY))?;
        }
    }

    fn publish(&self) -> Option<()> {
        let mut awaits_huge_pages = self.memory_bytes >= HUGE_PAGES_MEMORY_BYTES_MIN;
        loop {
            self.bells.publish.wait(None)?;
            let started = Instant::now();
            self.replica.publish();
            if awaits_huge_pages && self.replica.cache_bytes() >= HUGE_PAGES_CACHE_BYTES {
                awaits_huge_pages = false;
                allow_huge_pages(true);
            }
            std::thread::sleep((started.elapsed() * 4).clamp(PUBLISH_GAP_MIN, PUBLISH_GAP_MAX));
        }
    }

    fn write_back(&self) -> Option<()> {
        let mut raise_at = None;
        loop {
            if self.bells.changed.wait(raise_at.map(|at: Instant| at.saturating_duration_since(Instant::now())))? {
                raise_at.get_or_insert(Instant::now() + RAISE_DELAY);
                self.bells.write_back_due.wait(Some(WRITE_BACK_DELAY))?;
                let _ = self.replica.write_back();
                self.bells.spare.ring();
                self.bells.trim.ring();
            }
            if raise_at.take_if(|at| *at <= Instant::now()).is_some() {
                let _ = self.replica.raise_own_entry();
            }
        }
    }

    fn prepare_log(&self) -> Option<()> {
        loop {
            let is_full = self.replica.prepare_log() == Err(Refusal::DiskFull);
            self.bells.spare.wait(is_full.then_some(FULL_DISK_RETRY))?;
        }
    }

    fn trim_log(&self) -> Option<()> {
        loop {
            self.bells.trim.wait(None)?;
            loop {
                if self.replica.is_trim_due() {
                    let _ = self.replica.trim_log();
                    self.bells.reclaim.ring();
                }
                if !self.bells.trim.wait(Some(QUIET_TIME))? {
                    break;
                }
            }
            let _ = self.replica.shrink_log();
            self.disk.note_progress();
            self.bells.reclaim.ring();
        }
    }

    fn reclaim(&self) -> Option<()> {
        loop {
            self.bells.reclaim.wait(None)?;
            self.disk.reclaim();
        }
    }
}
