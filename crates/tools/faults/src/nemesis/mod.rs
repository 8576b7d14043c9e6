//! Causes the faults, and notes those that bear on what is promised.

mod backlog;
mod ballast;
mod fills;
mod flood;
mod lives;
mod losses;
mod operator;
mod seeded;
mod turns;
mod weather;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use cellmesh_harness::{Cluster, Cut, Shape, Tier};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{RngExt, SeedableRng};
use serde::Serialize;
use tokio::time::sleep;

pub use self::weather::Weather;
use crate::checker::MERGED_BOUND;
use crate::history::{Time, close};
use crate::rounds::Suite;

/// How long a fault lasts at most. Cells give up on a silent link within this, so both cases occur.
const FAULT_MS_MAX: u64 = 6000;
/// A cell that has just started may take this long to find that it reaches nobody.
const START_GRACE: Duration = Duration::from_secs(10);
const SLOW_LINK: Shape = Shape { bytes_per_second: Some(250e3), round_trip: Duration::from_millis(300) };
const CRAWLING_LINK: Shape = Shape { bytes_per_second: Some(50e3), round_trip: Duration::from_millis(40) };

/// A kind of fault.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, ValueEnum, Serialize)]
#[serde(rename_all = "kebab-case")]
pub enum Fault {
    /// SIGKILL one cell
    Kill,
    /// SIGKILL every cell at once
    KillAll,
    /// SIGTERM one cell
    Restart,
    /// SIGSTOP one cell
    Pause,
    /// Cut one cell off
    Isolate,
    /// Cut the cluster in two
    Partition,
    /// Cap and delay one cell's links
    Slow,
    /// Cut one cell off, and bring it back on a link so slow that reads run ahead of its backlog
    Crawl,
    /// Cut a core cell from the other core cells, move a slot away from it, then cut it off wholly
    Strand,
    /// Split a busy slot
    Split,
    /// Move a busy slot
    Move,
    /// Have a field cell hold or release a busy tag
    Hold,
    /// Drain the last core cell, or let it take slots again
    Drain,
    /// Retire a cell that is running, and admit it again
    Retire,
    /// Carry a courier's file between a field cell and a core cell
    Courier,
    /// Empty one cell's disk
    Wipe,
    /// Put an earlier copy of one cell's disk back
    OldDisk,
    /// For a round of its own: a field cell goes dark, and returns with a backlog that outlasts the round
    Backlog,
    /// For a round of its own: the same, with a backlog that outlasts the minute that default reads may lag
    LongBacklog,
    /// For a round of its own: a core cell dies and stays dead
    DeadHome,
    /// For a round of its own: a cell is restored from a backup while it is cut off, and its tokens are repeated
    DarkRestore,
    /// For a round of its own: keys get a longer life, and are written past the old deadline on the other side of a cut
    LongerLives,
    /// For a round of its own: a core cell with 15 MB to send at 2 Mbit/s is drained, retired and wiped
    Removal,
    /// For a round of its own: core cells are restarted cleanly, one at a time
    RollingRestart,
    /// For a round of its own: a core cell keeps standing still
    SlowHome,
    /// For a round of its own: many clients ask a core cell for far more than it can do
    Overload,
    /// For a round of its own, and only if it is named: a large tag moves to a slow home while another of its homes lags
    LaggingFill,
}

const PROCESS_FAULTS: [Fault; 6] =
    [Fault::Kill, Fault::Kill, Fault::Pause, Fault::Pause, Fault::Restart, Fault::KillAll];
const LINK_FAULTS: [Fault; 6] =
    [Fault::Isolate, Fault::Isolate, Fault::Crawl, Fault::Partition, Fault::Slow, Fault::Strand];
const MAP_FAULTS: [Fault; 7] =
    [Fault::Split, Fault::Split, Fault::Move, Fault::Move, Fault::Move, Fault::Hold, Fault::Drain];
const OPERATOR_FAULTS: [Fault; 4] = [Fault::Courier, Fault::Courier, Fault::Courier, Fault::Retire];

/// A copy of a cell's disk, and when it was made.
struct Backup {
    cell: usize,
    folder: PathBuf,
    made: Time,
    /// `cellmesh backup` made it while the cell ran.
    is_live: bool,
}

pub struct Nemesis<'a> {
    suite: &'a Arc<Suite>,
    cluster: &'a Cluster,
    random: Mutex<SmallRng>,
    backup: Mutex<Option<Backup>>,
    backups_made: AtomicUsize,
    /// Cells that a link fault is on, so that no other ends it early.
    cut_cells: Mutex<BTreeSet<usize>>,
    /// The one cell that may have been retired in this round, and since when.
    retired: Mutex<Option<(usize, Time)>>,
    /// What makes the data outgrow the memory.
    stored: Mutex<Vec<Arc<ballast::Ballast>>>,
    pub counts: Mutex<BTreeMap<Fault, u64>>,
}

impl<'a> Nemesis<'a> {
    pub fn new(suite: &'a Arc<Suite>, cluster: &'a Cluster) -> Self {
        let random = Mutex::new(SmallRng::seed_from_u64(suite.options.seed));
        Self {
            suite,
            cluster,
            random,
            backup: Mutex::default(),
            backups_made: AtomicUsize::default(),
            cut_cells: Mutex::default(),
            retired: Mutex::default(),
            stored: Mutex::default(),
            counts: Mutex::default(),
        }
    }

    /// Causes faults from now until `end`, and has undone them all when it returns.
    pub async fn rage(&self, round: usize, start: Time, end: Time) -> Result<()> {
        self.accept_losses().await;
        let weather = self.forecast(round);
        let storm = async {
            if weather == Weather::Calm {
                self.suite.conditions.lock().calm.push(start..end);
                return Ok(());
            }
            match weather {
                Weather::Only(Fault::DeadHome) => return self.kill_home(end).await,
                Weather::Only(Fault::DarkRestore) => return self.restore_in_the_dark(start).await,
                Weather::Only(Fault::LongerLives) => return self.lengthen_lives().await,
                Weather::Only(Fault::Removal) => return self.remove_core_cell().await,
                Weather::Only(Fault::RollingRestart) => return self.restart_in_turn(end).await,
                Weather::Only(Fault::SlowHome) => return self.slow_home(end).await,
                Weather::Only(Fault::Overload) => return self.flood(end).await,
                Weather::Only(Fault::LaggingFill) => return self.fill_beside_a_lagging_home().await,
                Weather::Only(fault) => return self.cause_backlog(fault).await,
                _ => {}
            }
            self.linger(1500).await;
            if let Weather::DiskLoss(fault) = weather {
                self.lose_disk(fault, start, end).await?;
            }
            let processes = async {
                self.repeat(&PROCESS_FAULTS, end).await?;
                if self.forecast(round + 1) == Weather::DiskLoss(Fault::OldDisk) {
                    self.back_up(self.backups_made.fetch_add(1, Relaxed) % 2 == 1).await?;
                }
                Ok(())
            };
            let links = || self.repeat(&LINK_FAULTS, end);
            tokio::try_join!(processes, links(), links(), self.repeat(&OPERATOR_FAULTS, end))?;
            self.admit_retired().await
        };
        let map_faults = if weather.changes_map() { &MAP_FAULTS[..] } else { &[] };
        let map_end = if weather == Weather::Only(Fault::LongBacklog) { end + MERGED_BOUND } else { end };
        tokio::try_join!(storm, self.repeat(map_faults, map_end))?;
        sleep(end.saturating_sub(self.suite.now())).await;
        Ok(())
    }

    async fn repeat(&self, faults: &[Fault], end: Time) -> Result<()> {
        let faults = faults.iter().copied().filter(|fault| self.is_enabled(*fault)).collect_vec();
        while !faults.is_empty() && self.suite.now() < end {
            self.cluster.check_alive()?;
            self.cause(self.pick(&faults)).await?;
            self.linger(1500).await;
        }
        Ok(())
    }

    async fn cause(&self, fault: Fault) -> Result<()> {
        let cell = self.any_cell();
        match fault {
            Fault::Kill | Fault::Restart => self.bounce(fault, &[cell]).await,
            Fault::KillAll => self.bounce(fault, &(0..self.suite.cells.len()).collect_vec()).await,
            Fault::Pause => {
                self.announce(fault, self.name(cell));
                self.note_stop(cell);
                self.cluster.pause(self.name(cell))?;
                self.linger(FAULT_MS_MAX).await;
                self.cluster.resume(self.name(cell))?;
                self.note_running(cell);
                Ok(())
            }
            Fault::Split | Fault::Move | Fault::Hold | Fault::Drain => {
                self.change_map(fault, None).await;
                Ok(())
            }
            Fault::Retire => {
                self.retire(cell).await;
                Ok(())
            }
            Fault::Courier => self.send_courier().await,
            _ if self.cut_cells.lock().insert(cell) => {
                self.disturb_links(fault, cell).await;
                self.cut_cells.lock().remove(&cell);
                Ok(())
            }
            _ => Ok(()),
        }
    }

    async fn bounce(&self, fault: Fault, cells: &[usize]) -> Result<()> {
        self.announce(fault, &cells.iter().map(|cell| self.name(*cell)).join(" "));
        let stopped = self.suite.now();
        let end = async |cell: &usize| {
            self.note_stop(*cell);
            if !matches!(fault, Fault::Restart | Fault::RollingRestart) {
                return self.cluster.kill(self.name(*cell)).await;
            }
            let status = self.cluster.stop(self.name(*cell)).await?;
            ensure!(status.success(), "after SIGTERM {} ended with {status}", self.name(*cell));
            Ok(())
        };
        try_join_all(cells.iter().map(end)).await?;
        self.linger(FAULT_MS_MAX / 3).await;
        try_join_all(cells.iter().map(|cell| self.cluster.serve(self.name(*cell)))).await?;
        cells.iter().for_each(|cell| self.note_outage(*cell, stopped));
        Ok(())
    }

    fn note_outage(&self, cell: usize, stopped: Time) {
        self.note_running(cell);
        self.suite.conditions.lock().outages.push((cell, stopped..self.suite.now() + START_GRACE));
    }

    /// Notes that a cell answers nothing from now on, and returns the time.
    fn note_stop(&self, cell: usize) -> Time {
        let now = self.suite.now();
        self.suite.conditions.lock().stops.push((cell, now..Time::MAX));
        now
    }

    fn note_running(&self, cell: usize) {
        close(&mut self.suite.conditions.lock().stops, Some(cell), self.suite.now());
    }

    fn note_lost_disk(&self, cell: usize, writes: Range<Time>) {
        let mut conditions = self.suite.conditions.lock();
        conditions.new_disks.push((cell, writes.start..Time::MAX));
        conditions.lost_disks.push((cell, writes));
    }

    async fn disturb_links(&self, fault: Fault, cell: usize) {
        let (relay, name) = (&self.cluster.relay, self.name(cell));
        let cut = self.pick(&[Cut::Reset, Cut::Stall, Cut::BlackHole]);
        let (one_side, other_side): (Vec<_>, Vec<_>) = match fault {
            Fault::Partition => self.cluster.names().into_iter().partition(|_| self.pick(&[true, false])),
            Fault::Strand => self.cluster.names_in(Tier::Core).into_iter().partition(|core| core == name),
            _ => (vec![name.to_owned()], Vec::new()),
        };
        if one_side.is_empty() {
            return;
        }
        self.announce(fault, &format!("{} ({cut:?})", one_side.join(" ")));
        let pairs = || one_side.iter().cartesian_product(&other_side);
        pairs().for_each(|(one, other)| relay.separate(one, other, cut));
        if fault == Fault::Strand {
            tokio::join!(self.change_map(Fault::Move, Some(name)), self.linger(FAULT_MS_MAX / 3));
        }
        match fault {
            Fault::Slow => relay.shape(name, SLOW_LINK),
            Fault::Isolate | Fault::Crawl | Fault::Strand => relay.isolate(name, cut),
            _ => {}
        }
        self.linger(FAULT_MS_MAX).await;
        if fault == Fault::Crawl {
            relay.shape(name, CRAWLING_LINK);
            relay.rejoin(name);
            sleep(Duration::from_millis(FAULT_MS_MAX)).await;
        }
        relay.shape(name, Shape::default());
        relay.rejoin(name);
        pairs().for_each(|(one, other)| relay.reunite(one, other));
        self.suite.log(format_args!("end of {fault:?} {}", one_side.join(" ")));
    }

    /// Copies a disk, while its cell runs or is down, and lets the cell write on, so that the copy is out of date.
    async fn back_up(&self, is_live: bool) -> Result<()> {
        let (cell, made) = (self.any_cell(), self.suite.now());
        self.suite.log(format_args!("copying the disk of {} (live: {is_live})", self.name(cell)));
        let folder = if is_live {
            let folder = self.cluster.file_path().with_file_name(format!("backup-{}", made.as_millis()));
            self.run_on(cell, "backup", "--to", &folder).await?;
            folder
        } else {
            self.note_stop(cell);
            let folder = self.cluster.back_up(self.name(cell)).await?;
            self.note_outage(cell, made);
            folder
        };
        *self.backup.lock() = Some(Backup { cell, folder, made, is_live });
        sleep(Duration::from_secs(2)).await;
        Ok(())
    }

    async fn run_on(&self, cell: usize, verb: &str, option: &str, backup: &Path) -> Result<()> {
        let mut command = self.cluster.program();
        command.args([verb, "--dir"]).arg(self.cluster.folder(self.name(cell))).arg(option).arg(backup);
        let output = command.output().await?;
        ensure!(output.status.success(), "{verb} failed: {}", String::from_utf8_lossy(&output.stderr));
        Ok(())
    }

    async fn lose_disk(&self, fault: Fault, round_start: Time, round_end: Time) -> Result<()> {
        let backup = self.backup.lock().take();
        // Only a copy younger than the horizon is promised to merge exactly, and the cell needs time to hear the map.
        let usable =
            backup.as_ref().filter(|backup| self.suite.now() - backup.made < self.suite.options.horizon * 2 / 3);
        let cell = usable.map_or_else(|| self.any_cell(), |backup| backup.cell);
        let name = self.name(cell);
        self.announce(if usable.is_some() { fault } else { Fault::Wipe }, name);
        self.note_stop(cell);
        match usable {
            Some(backup) if !backup.is_live => self.cluster.restore(name, &backup.folder).await?,
            _ => {
                self.cluster.kill(name).await?;
                self.cluster.wipe(name)?;
                if let Some(backup) = usable {
                    self.run_on(cell, "restore", "--from", &backup.folder).await?;
                }
                self.cluster.serve(name).await?;
            }
        }
        self.note_running(cell);
        self.note_lost_disk(cell, round_start..self.suite.now());
        self.suite.conditions.lock().outages.push((cell, round_start..round_end + START_GRACE));
        if usable.is_some() {
            // An old disk that reaches nobody may serve without knowing, so no link is cut until it has asked.
            let is_current = || self.suite.connect_caught_up(cell);
            self.cluster.wait_for(&format!("{name} to catch up from an old disk"), is_current).await?;
        }
        Ok(backup.map_or(Ok(()), |backup| std::fs::remove_dir_all(backup.folder))?)
    }

    fn is_enabled(&self, fault: Fault) -> bool {
        self.suite.options.only.is_empty() || self.suite.options.only.contains(&fault)
    }

    fn announce(&self, fault: Fault, what: &str) {
        *self.counts.lock().entry(fault).or_default() += 1;
        self.suite.log(format_args!("{fault:?} {what}"));
    }

    async fn linger(&self, longest_ms: u64) {
        let pause_ms = self.random.lock().random_range(longest_ms / 20..longest_ms);
        sleep(Duration::from_millis(pause_ms)).await;
    }

    fn pick<T: Clone>(&self, choices: &[T]) -> T {
        choices.choose(&mut self.random.lock()).expect("callers give at least one choice").clone()
    }

    fn any_cell(&self) -> usize {
        (0..self.suite.cells.len()).choose(&mut self.random.lock()).expect("a cluster has cells")
    }

    fn any_core(&self) -> usize {
        self.pick(&(0..self.suite.options.core.into()).collect_vec())
    }

    fn any_field(&self) -> usize {
        self.pick(&(self.suite.options.core.into()..self.suite.cells.len()).collect_vec())
    }

    fn name(&self, cell: usize) -> &str {
        &self.suite.cells[cell].name
    }
}
