//! The drill at a fleet's real size, on many hosts.
//!
//! Every host runs the same command, and takes its part from its place in the list: it starts its own cells, sends their
//! load and checks its answers. The first host also adds up the figures, and gives the report.

mod blackout;
mod features;
mod layout;
mod load;
mod meeting;
mod options;
mod part;
mod report;
mod shelves;
mod stock;
mod time_table;
mod usage;

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cellmesh_harness::{Cluster, Findings, wait_for};
use futures_util::future::try_join_all;
use indicatif::ProgressBar;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use self::features::Log;
use self::layout::Layout;
use self::load::{Demand, PEAK};
use self::meeting::Meeting;
pub use self::options::Options;
use self::options::Step;
use self::part::Part;
use self::report::Check;
pub use self::report::Report;
use self::time_table::Finishes;
use crate::cells::Cells;
use crate::check::Faults;
use crate::held;
use crate::mix::{REGION_CELLS, SHELF_KEYS, Tag};
use crate::traffic::Running;

/// How long a large cluster may take to start, or to catch up after load that was more than it could take.
const LONG_PATIENCE: Duration = Duration::from_secs(900);
/// The periods that are reported of the calm, and of a join. The audit takes as long as a join.
const CALM_PERIODS: usize = 2;
const JOIN_PERIODS: usize = 6;
/// The shelves are stored in so many turns, each with a line of progress.
const FILL_TURNS: usize = 10;
const COPIES: usize = 3;

/// Runs this host's part. The first host returns the report, also of a run that could not go on.
pub async fn run(program: PathBuf, options: Options) -> Result<Option<Report>> {
    let shared_options = format!("{:?}", Options { place: None, dir: PathBuf::new(), ..options.clone() });
    let layout = Layout::new(options)?;
    let meeting = Meeting::open(&layout.options.hosts, layout.place, shared_options).await?;
    // A folder may have the keys of an earlier run.
    let run = meeting.share((), |_| rand::random_range(1..u32::MAX / 2)).await?;
    let (plan, remote) = layout.plan(&program, false);
    let copies = COPIES.min(layout.core.into());
    let cells = Arc::new(Cells::new(Cluster::attach(plan, &remote)?, copies, ProgressBar::hidden()));
    let core = layout.own_core().map(|cell| Part::core(&cells, &layout, run, cell));
    let parts =
        core.into_iter().chain(layout.own_regions().map(|region| Part::region(&cells, &layout, run, region))).collect();
    let logs = layout.own_regions().map(|region| (region, Arc::new(Log::new(region, run)))).collect();
    let host = Host {
        logs,
        layout,
        meeting,
        cells,
        parts,
        run,
        start: Instant::now(),
        report: Mutex::default(),
        ended_merges: Mutex::default(),
    };

    let outcome = host.run(&program).await;
    // A cell that has crashed explains more than the broken connection that it left.
    let stopped = host.cells.cluster.check_alive().and(outcome).err();
    if let Some(failure) = &stopped {
        host.meeting.leave(&format!("{failure:#}")).await;
    }
    if !host.meeting.is_first {
        return stopped.map_or(Ok(None), Err);
    }
    let report = host.report.into_inner();
    let failures = [&report.forbidden_refusals, &report.broken_loads, &report.collapses];
    let passed = stopped.is_none()
        && failures.iter().all(|findings| findings.count == 0)
        && report.checks.values().all(|faults| faults.count() == 0);
    Ok(Some(Report { passed, stopped: stopped.map(|failure| format!("{failure:#}")), ..report }))
}

struct Host {
    layout: Layout,
    meeting: Meeting,
    cells: Arc<Cells>,
    parts: Vec<Part>,
    /// By region.
    logs: BTreeMap<u16, Arc<Log>>,
    /// Keeps this run's keys apart from those of earlier runs.
    run: u32,
    start: Instant,
    /// Only the first host's is whole.
    report: Mutex<Report>,
    /// Those of this host that the first has yet to hear of, in words.
    ended_merges: Mutex<Vec<String>>,
}

impl Host {
    async fn run(&self, program: &Path) -> Result<()> {
        let has = |step| self.layout.options.steps.contains(&step);
        self.start_cells().await?;
        self.fill().await?;
        self.balance("ON").await?;
        if self.layout.options.steps == [Step::Fill] {
            return Ok(());
        }
        self.seed().await?;
        if self.layout.options.features {
            self.set_up_features().await?;
        }
        let first_map = self.map_version().await?;
        if has(Step::Calm) {
            self.try_load("calm", PEAK, CALM_PERIODS).await?;
        }
        if has(Step::Most) {
            self.try_load("calm, direct", Demand { is_direct: true, ..PEAK }, 1).await?;
            for (name, peaks) in [("twice the peak", Some(2.0)), ("the most at the core", None)] {
                self.try_load(name, Demand { peaks, ..PEAK }, 1).await?;
                self.try_load(&format!("{name}, direct"), Demand { peaks, is_direct: true, ..PEAK }, 1).await?;
            }
        }
        if has(Step::Storm) {
            self.ride_out_the_blackout().await?;
        }
        self.note(format!("the map changed {} times under load", self.map_version().await? - first_map));
        // The checks are no load that is worth moving slots for.
        self.balance("OFF").await?;
        self.check_keys().await?;
        if self.layout.options.features {
            self.check_features().await?;
        }
        if has(Step::Audit) {
            self.audit().await?;
        }
        self.balance("ON").await?;
        let _joiner = if has(Step::Join) { self.join(program).await? } else { None };
        if self.layout.regions > 0 {
            let mut faults = Faults::default();
            let hot_total = self.check_stock(&mut faults).await?;
            self.note(format!("the hot counter took {hot_total} increments"));
            self.report_check(Check::SharedTag, 0, 0, faults).await?;
        }
        self.meeting.wait().await
    }

    async fn start_cells(&self) -> Result<()> {
        let Layout { core, regions, dark, peak, options, .. } = &self.layout;
        let [field, dark] = [regions, dark].map(|regions| regions * REGION_CELLS);
        let (keys, hosts) = (u64::from(self.layout.shelves) * SHELF_KEYS, options.hosts.len());
        let size = format!(
            "{core} core and {field} field cells on {hosts} hosts, {dark} to go dark; {keys} keys; a peak of {peak} requests a second"
        );
        self.announce(&format_args!("Starting {size}"));
        self.report.lock().size = size;

        let (cluster, host) = (&self.cells.cluster, self.layout.host());
        fs::create_dir_all(cluster.folder("")).with_context(|| format!("cannot write in {}", options.dir.display()))?;
        ensure!(!cluster.folder(&self.layout.joiner()).exists(), "a cell has joined this cluster; use new folders");
        let mut authority = String::new();
        if self.meeting.is_first {
            cluster.provision_host(host).await?;
            authority = fs::read_to_string(cluster.authority_path())?;
        }
        let authority = self.meeting.share(authority, |mut all| all.swap_remove(0)).await?;
        match fs::read_to_string(cluster.authority_path()) {
            Ok(own) => ensure!(own == authority, "{} has the cells of another cluster", options.dir.display()),
            Err(_) => fs::File::options()
                .write(true)
                .create_new(true)
                .mode(0o600)
                .open(cluster.authority_path())?
                .write_all(authority.as_bytes())?,
        }
        cluster.provision_host(host).await?;
        for region in self.layout.own_regions() {
            let shape = self.layout.link(region).shape();
            self.layout.cells_of(region).for_each(|cell| cluster.relay.shape(self.cells.name(cell), shape));
        }
        self.own_cells().into_iter().try_for_each(|cell| cluster.spawn(self.cells.name(cell)))?;
        self.settle().await
    }

    /// Stores the shelves, unless an earlier run has.
    async fn fill(&self) -> Result<()> {
        let (shelves, start) = (self.layout.shelves, Instant::now());
        let mark = self.layout.options.dir.join(format!("has-{shelves}-shelves"));
        if self.meeting.share(mark.exists(), |all| all[0]).await? {
            return Ok(());
        }
        self.balance("OFF").await?;
        self.settle().await?;
        let mut own = Vec::new();
        if let Some(cell) = self.layout.own_core() {
            own = shelves::part_of(&self.cells, cell, shelves).await?;
        }
        let total = self.meeting.share(own.len(), |all| all.into_iter().sum::<usize>()).await?;
        ensure!(total == shelves as usize, "slots were moving while the hosts shared out the keys; run it again");
        for (turn, shelves) in own.chunks(own.len().div_ceil(FILL_TURNS).max(1)).enumerate() {
            self.announce(&format_args!("Storing the keys: {}%", turn * 100 / FILL_TURNS));
            shelves::write(&self.cells, self.layout.place as u16, shelves).await?;
        }
        self.report_finishes("storing the keys", start).await?;
        self.settle().await?;
        self.note(format!("the keys were stored in {:.0?}", start.elapsed()));
        Ok(fs::write(mark, "")?)
    }

    async fn balance(&self, state: &str) -> Result<()> {
        if self.meeting.is_first {
            self.cells.cluster.change_map(self.cells.name(0), format!("MESH BALANCE {state}")).await?;
        }
        self.meeting.wait().await
    }

    /// Writes the data that the mix starts with.
    async fn seed(&self) -> Result<()> {
        self.announce(&"Loading the first data");
        let mut running = Running::default();
        for part in &self.parts {
            held::write_at_fields(&self.cells, part.dark_cells(&self.layout), part.held_keys(&self.layout)).await?;
            let Some(region) = part.region else {
                part.clients.iter().for_each(|clients| running.seed(clients, vec![Tag::Core]));
                continue;
            };
            part.clients.iter().for_each(|clients| running.seed(clients, vec![self.cells.tags(clients.load.cell)[0]]));
            running.seed(
                &part.clients[0],
                [Tag::Region(region)].into_iter().chain((region == 0).then_some(Tag::Stock)).collect(),
            );
        }
        self.finish(running).await?;
        self.settle().await?;
        self.parts.iter().for_each(|part| part.checker.oracle.note_settled());
        Ok(())
    }

    /// Reads every key that the mix has written at every replica.
    async fn check_keys(&self) -> Result<()> {
        self.announce(&"Checking every changed key at every replica");
        let (mut copies, mut repeated, start) = (0, 0, Instant::now());
        let [mut changed, mut changed_again, mut held]: [Faults; 3] = Default::default();
        let (mut failed, mut failed_again) = (0, 0);
        for part in &self.parts {
            let checked = part.checker.check_everything(part.checker.patience).await?;
            let (dark, held_keys) = (part.dark_cells(&self.layout), part.held_keys(&self.layout));
            copies += checked.replica_reads as u64;
            repeated += checked.repeated_batches;
            changed.absorb(checked.faults);
            // These keys fail the run in any case. Another look tells refusals from lost writes.
            failed += checked.wrong_keys.len();
            let again = part.checker.check_keys(&checked.wrong_keys).await?;
            failed_again += again.wrong_keys.len();
            changed_again.absorb(again.faults);
            held.wrong.absorb(held::check_at_fields(&self.cells, dark, held_keys).await?);
        }
        self.report_finishes("checking the keys", start).await?;
        let sum = |count: usize| self.meeting.share(count, |all| all.into_iter().sum::<usize>());
        self.note(format!("{} batches of that check broke off, and were read again", sum(repeated).await?));
        let (failed, failed_again) = (sum(failed).await?, sum(failed_again).await?);
        if failed > 0 {
            self.note(format!("{failed} keys failed that check, and {failed_again} of them another look"));
        }
        self.report_check(Check::ChangedKeys, copies, 0, changed).await?;
        self.report_check(Check::ChangedKeysAgain, 0, 0, changed_again).await?;
        self.report_check(Check::HeldKeys, 0, 0, held).await
    }

    /// Waits until every host has ended the step that began at `start`, and reports when they did.
    async fn report_finishes(&self, name: &str, start: Instant) -> Result<()> {
        let own = (self.layout.host().to_owned(), start.elapsed().as_secs_f64());
        self.meeting.share(own, |all| self.report.lock().finishes.push(Finishes::of(name, &all))).await
    }

    async fn audit(&self) -> Result<()> {
        self.announce(&"Reading the stored keys back");
        // A home that leaves a slot in mid-scan lists only a part of it.
        let stands_still = || async {
            ensure!(self.cells.connect(0).await?.slots().await?.iter().all(|slot| !slot.moving), "some still move");
            Ok(())
        };
        self.wait_long("the slots to stand still", stands_still).await?;
        let (mut keys, mut wrong) = (0, Findings::default());
        if let Some(cell) = self.layout.own_core() {
            let time = self.layout.options.period * JOIN_PERIODS as u32;
            (keys, wrong) = shelves::audit(&self.cells, cell, self.layout.shelves, time).await?;
        }
        let keys = self.meeting.share(keys, |all| all.into_iter().sum::<u64>()).await?;
        self.note(format!("{keys} of the stored keys were read at all their homes"));
        self.report_check(Check::StoredKeys, 0, 0, wrong.into()).await
    }

    /// Returns the new cell at its host. It runs until it is dropped.
    async fn join(&self, program: &Path) -> Result<Option<Cluster>> {
        let (name, running) = (self.layout.joiner(), self.start_load(PEAK).await?);
        let (calm, ()) = self.measure("before the join", &running, 1 + CALM_PERIODS, async { Ok(()) }).await?;
        self.report_load("before the join", calm.get(1..).unwrap_or_default());
        let start = async {
            if !self.layout.has_the_joiner() {
                return Ok(None);
            }
            let (plan, remote) = self.layout.plan(program, true);
            let cluster = Cluster::attach(plan, &remote)?;
            cluster.provision_host(self.layout.host()).await?;
            cluster.serve(&name).await?;
            Ok(Some(cluster))
        };
        let (periods, joiner) = self.measure("joining", &running, JOIN_PERIODS, start).await?;
        self.report_load("while a core cell joins", &periods);
        let slots = self.cells.connect(0).await?.slots().await?;
        let count = slots.iter().filter(|slot| slot.homes.contains(&name)).count();
        self.note(format!("{name} had become a home of {count} of the {} slots by then", slots.len()));
        self.finish(running).await?;
        // The new cell may be filling for long, so the cluster is not waited for.
        sleep(self.layout.options.period).await;
        Ok(joiner)
    }

    fn own_cells(&self) -> Vec<u16> {
        self.parts.iter().flat_map(|part| &part.clients).map(|clients| clients.load.cell).unique().collect()
    }

    async fn map_version(&self) -> Result<u64> {
        Ok(self.cells.connect(0).await?.status().await?.map_version)
    }

    /// Waits until every cell has caught up. A cell may hear of a backlog only after it has said so, hence two rounds.
    async fn settle(&self) -> Result<()> {
        let own = self.own_cells();
        for _ in 0..2 {
            self.meeting.wait().await?;
            let is_level = async |cell: &u16| {
                let status = self.cells.connect(*cell).await?.status().await?;
                ensure!(status.caught_up && status.level != Some(false), "{status:?}");
                Ok(())
            };
            self.wait_long("the cells to catch up", || try_join_all(own.iter().map(is_level))).await?;
        }
        self.meeting.wait().await
    }

    /// Like [`Cluster::wait_for`], with the patience that a large cluster needs.
    async fn wait_long<T, F: Future<Output = Result<T>>>(&self, what: &str, attempt: impl Fn() -> F) -> Result<()> {
        let attempt = || async {
            match self.cells.cluster.check_alive() {
                Ok(()) => attempt().await.map(|_| Ok(())),
                ended => Ok(ended),
            }
        };
        wait_for(what, LONG_PATIENCE, attempt).await?
    }

    async fn report_check(&self, check: Check, copies: u64, reads: u64, faults: Faults) -> Result<()> {
        let add = |all: Vec<(u64, u64, Faults)>| {
            let mut report = self.report.lock();
            for (copies, reads, faults) in all {
                report.copies_checked += copies;
                report.reads_checked += reads;
                report.add_check(check, faults);
            }
        };
        self.meeting.share((copies, reads, faults), add).await
    }

    fn note(&self, note: String) {
        self.announce(&note);
        self.report.lock().notes.push(note);
    }

    fn announce(&self, news: &impl Display) {
        if self.meeting.is_first {
            eprintln!("[{:6.1} s] {news}", self.start.elapsed().as_secs_f64());
        }
    }
}
