//! When each of the replica's steps runs, and on which thread.
//!
//! The steps' errors are dropped here: the replica keeps them as its health, and reports each change of that.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::thread::Builder;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use cellmesh_replica::{Event, Lsn, Refusal, Replica};

use super::Shared;
use super::beat::Turn;
use super::bell::Bell;
use super::memory::Governor;
use super::spacing::Spacing;
use crate::clock::processor_time;
use crate::scheduling::Work;

/// The least time from the start of one commit to the next, while every thread for commands is busy.
const BUSY_COMMIT_GAP: Duration = Duration::from_millis(1);
/// How long a change may stay out of the store. A key that changes again meanwhile is written once.
const WRITE_BACK_DELAY: Duration = Duration::from_secs(2);
/// How long after the last write-back the log is trimmed and its spare space given back.
const QUIET_TIME: Duration = Duration::from_secs(5);
/// How long after a write the store is flushed at the latest. It bounds what a damaged log can take.
const FLUSH_DELAY: Duration = Duration::from_secs(10);
/// How long after a write the cell raises its own entry over all that it serves.
const RAISE_DELAY: Duration = Duration::from_secs(60);
/// How often a merge looks whether the disk has caught up.
const BUSY_DISK_RETRY: Duration = Duration::from_millis(5);
/// How often a full disk is tried again.
const FULL_DISK_RETRY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Bells {
    log: Bell,
    changed: Bell,
    write_back_due: Bell,
}

/// A thread's name and its loop, which ends when its bell is closed.
type Thread = (&'static str, fn(&Arc<Shared>) -> Option<()>);

const THREADS: [Thread; 3] = [
    ("log", |shared| shared.write_log()),
    ("replication", |shared| shared.replicate()),
    ("write-back", Shared::write_back),
];

/// The steps that are chores.
#[derive(Clone, Copy, Debug)]
pub(super) enum Rare {
    Spare,
    Trim,
    Flush,
    StoreSpares,
    Reclaim,
    Backfill,
    MergeStaged,
    Indexing,
}

impl Rare {
    pub const ALL: [Self; 8] = [
        Self::Spare,
        Self::Trim,
        Self::Flush,
        Self::StoreSpares,
        Self::Reclaim,
        Self::Backfill,
        Self::MergeStaged,
        Self::Indexing,
    ];
}

impl Shared {
    pub(super) fn start_threads(self: &Arc<Self>) -> Result<()> {
        self.bells.changed.ring();
        for (name, run) in THREADS {
            let own = self.clone();
            let thread = Builder::new().name(name.into()).spawn(move || _ = run(&own));
            self.threads.lock().push(thread.context("cannot start a thread")?);
        }
        self.request(Rare::Backfill);
        self.request(Rare::StoreSpares);
        Ok(())
    }

    pub(super) fn end_threads(&self) -> Result<()> {
        let Bells { log, changed, write_back_due } = &self.bells;
        self.beat.close();
        [log, changed, write_back_due].into_iter().for_each(Bell::close);
        let chores = self.chores.each_ref().map(|chore| chore.close());
        let mut threads = std::mem::take(&mut *self.threads.lock()).into_iter().chain(chores.into_iter().flatten());
        threads.try_for_each(|thread| thread.join().map_err(|_| anyhow!("a storage thread panicked")))
    }

    pub(super) fn handle(self: &Arc<Self>, event: Event) {
        match event {
            Event::LogPending => self.bells.log.ring(),
            Event::Synced(lsn) => {
                self.tell_listeners();
                self.synced.send_replace(lsn);
                self.tell_of_condition();
                let is_awaited = self.awaited.fetch_update(Relaxed, Relaxed, |at| (at <= lsn.0).then_some(u64::MAX));
                let is_urgent = is_awaited.is_ok() || self.replica.is_publication_due();
                self.beat.ask(if is_urgent { Turn::Urgent } else { Turn::Beat });
            }
            Event::Published => self.published.send_replace(()),
            Event::MemoryTaken => {
                super::memory::make_room(self.memory_bytes);
                // That thread also keeps the process within its memory.
                self.beat.ask(Turn::Urgent);
            }
            Event::Changed => self.bells.changed.ring(),
            Event::WriteBackDue => self.bells.write_back_due.ring(),
            Event::SpareNeeded => self.request(Rare::Spare),
            Event::TrimDue => self.request(Rare::Trim),
            Event::MergeDue => self.request(Rare::MergeStaged),
            Event::IndexingDue => self.request(Rare::Indexing),
            Event::Relieved => {
                self.tell_listeners();
                self.writable.send_replace(());
            }
            Event::HealthChanged => {
                match self.replica.health() {
                    Ok(()) => {
                        tracing::info!("the disk has room again");
                        self.request(Rare::Backfill);
                        self.request(Rare::MergeStaged);
                        self.request(Rare::Indexing);
                    }
                    Err(refusal) => tracing::error!("{refusal}"),
                }
                self.tell_listeners();
                self.synced.send_modify(|_| ());
                self.tell_of_condition();
                self.writable.send_replace(());
                [&self.bells.log, &self.bells.changed, &self.bells.write_back_due].into_iter().for_each(Bell::ring);
            }
        }
    }

    fn tell_of_condition(&self) {
        self.condition.send_if_modified(|told| {
            let condition = (self.replica.health().is_ok(), self.replica.lost_changes());
            std::mem::replace(told, condition) != condition
        });
    }

    fn tell_listeners(&self) {
        self.sync_listeners.read().iter().for_each(|listener| listener());
    }

    fn write_log(&self) -> Option<()> {
        Work::Urgent.take_up();
        let (mut spacing, mut last_write, mut last_backlog) = (Spacing::new(Instant::now()), 0, Lsn::default());
        loop {
            let (began, write) = (Instant::now(), self.replica.last_dot().sequence);
            let is_full = self.replica.write_log() == Err(Refusal::DiskFull);
            if std::mem::replace(&mut last_backlog, self.replica.backlog_merged_at()) != last_backlog {
                spacing.note_backlog(began);
            }
            if let count @ 1.. = write.saturating_sub(std::mem::replace(&mut last_write, write)) {
                let came = self.replica.last_dot().sequence.saturating_sub(write);
                let next_at = spacing.after_commit(began, began.elapsed(), [count, came]);
                std::thread::sleep(next_at.saturating_duration_since(Instant::now()));
            }
            self.pace.wait(began + BUSY_COMMIT_GAP);
            self.bells.log.wait(is_full.then_some(FULL_DISK_RETRY))?;
        }
    }

    fn replicate(&self) -> Option<()> {
        let mut governor = Governor::new(self.memory_bytes);
        loop {
            if let Some(turn) = self.beat.wait(Instant::now() + governor.patience())? {
                let (began_at, spent) = (Instant::now(), processor_time());
                if turn == Turn::Beat {
                    // No commit has come for these merges to ride on.
                    self.replica.expect_sync(Lsn::MAX);
                }
                self.replica.publish();
                self.follower.get().inspect(|follow| follow(turn));
                self.beat.end(began_at, processor_time() - spent);
            }
            governor.look(&self.replica);
        }
    }

    fn write_back(self: &Arc<Self>) -> Option<()> {
        let [mut raise_at, mut flush_at, mut quiet_at, mut retry_at] = [None::<Instant>; 4];
        let has_come = |at: &mut Option<Instant>| at.take_if(|at| *at <= Instant::now()).is_some();
        loop {
            let wake_at = [raise_at, flush_at, quiet_at, retry_at].into_iter().flatten().min();
            if self.bells.changed.wait(wake_at.map(|at| at.saturating_duration_since(Instant::now())))? {
                raise_at.get_or_insert(Instant::now() + RAISE_DELAY);
                flush_at.get_or_insert(Instant::now() + FLUSH_DELAY);
                self.bells.write_back_due.wait(Some(WRITE_BACK_DELAY))?;
                let _ = self.replica.write_back();
                quiet_at = Some(Instant::now() + QUIET_TIME);
                if self.replica.is_trim_due() {
                    self.request(Rare::Trim);
                }
            }
            if has_come(&mut raise_at) {
                let _ = self.replica.raise_own_entry();
            }
            if has_come(&mut quiet_at) {
                let _ = self.replica.shrink_log();
                flush_at = None;
                self.follow_flush();
            }
            if has_come(&mut flush_at) {
                self.request(Rare::Flush);
            }
            retry_at = (self.replica.prepare_log() == Err(Refusal::DiskFull)).then(|| Instant::now() + FULL_DISK_RETRY);
            if retry_at.is_some() {
                self.request(Rare::Reclaim);
            }
            Rare::ALL.into_iter().filter(|step| self.chores[*step as usize].adopt()).for_each(|step| self.run(step));
        }
    }

    fn follow_flush(self: &Arc<Self>) {
        self.request(Rare::StoreSpares);
        self.request(Rare::Reclaim);
    }

    /// If the system has no thread to give, the step runs after the next write-back, on its thread.
    fn request(self: &Arc<Self>, step: Rare) {
        let own = self.clone();
        let spawn = || Builder::new().name(format!("{step:?}").to_lowercase()).spawn(move || own.run(step));
        if let Err(error) = self.chores[step as usize].request(spawn) {
            tracing::debug!(%error, ?step, "cannot start a thread");
            self.bells.changed.ring();
        }
    }

    fn run(self: &Arc<Self>, step: Rare) {
        self.chores[step as usize].work_off(|| match step {
            Rare::Spare => _ = self.replica.prepare_log(),
            Rare::Trim if !self.replica.is_trim_due() => {}
            Rare::Trim | Rare::Flush => {
                let _ = self.replica.trim_log();
                self.follow_flush();
            }
            Rare::StoreSpares => {
                if self.disk.keep_spares() {
                    self.request(Rare::StoreSpares);
                }
            }
            Rare::Reclaim => {
                if self.disk.reclaim() {
                    self.follow_flush();
                }
            }
            Rare::MergeStaged => match self.clock.get().map(|clock| self.replica.merge_staged(clock.now())) {
                Some(Ok(true)) => self.request(Rare::MergeStaged),
                Some(Err(Refusal::Busy)) => {
                    std::thread::sleep(BUSY_DISK_RETRY);
                    self.request(Rare::MergeStaged);
                }
                _ => {}
            },
            Rare::Backfill | Rare::Indexing => {
                let began = Instant::now();
                let work = if matches!(step, Rare::Backfill) { Replica::backfill } else { Replica::build_indexes };
                match work(&self.replica) {
                    // Half of the store's time is left to clients' writes.
                    Ok(true) => std::thread::sleep(began.elapsed()),
                    Err(Refusal::DiskFull) => std::thread::sleep(FULL_DISK_RETRY),
                    _ => return,
                }
                self.request(step);
            }
        });
    }
}
