//! The drill: load, blackout, splits and moves, return, merge, check.

mod clocks;
mod links;
mod merge;
mod options;
mod report;
mod traffic;
mod upgrade;

use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use cellmesh_harness::{Cluster, Status, Traffic};
use futures_util::future::try_join_all;
use indicatif::{ProgressBar, ProgressFinish};
use tokio::time::sleep;

pub use self::links::run_hook;
use self::merge::Merge;
pub use self::options::{Options, Return};
pub use self::report::Report;
use self::report::{ReadingAhead, Tiers};
use crate::cells::Cells;
use crate::check::Checker;
use crate::load::Tally;
use crate::oracle::Oracle;
use crate::traffic::Clients;
use crate::{held, reshape};

const TICK: Duration = Duration::from_millis(100);
const POLL_PAUSE: Duration = Duration::from_millis(50);
const QUIET_TIME: Duration = Duration::from_millis(500);

/// Runs the drill on a fresh cluster of `program`. A wrong answer is in the report; an error means that it could not go on.
pub async fn run(program: PathBuf, options: Options) -> Result<Report> {
    let oracle = Arc::<Oracle>::default();
    let cluster = match options.remote() {
        Some(remote) => Cluster::attach(options.plan(program), &remote)?,
        None => Cluster::provision(options.plan(program)).await?,
    };
    let progress = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    progress.enable_steady_tick(TICK);
    let cells = Arc::new(Cells::new(cluster, options.copy_count(), progress));
    let checker = Checker {
        cells: Arc::clone(&cells),
        oracle: Arc::clone(&oracle),
        patience: options.patience,
        poll_pause: POLL_PAUSE,
    };
    let clients = (0..cells.fields.end).map(|cell| traffic::clients(&options, &checker, cell)).collect();
    let drill = Drill { options, cells, oracle, checker, clients, dark_bytes: Arc::default() };
    let result = drill.run().await;
    // A cell that has crashed explains more than the broken connection that it left.
    let report = drill.cells.cluster.check_alive().and(result)?;
    // Folders that are kept are left as a clean stop leaves them.
    if drill.options.dir.is_some() {
        for cell in drill.cells() {
            drill.cells.cluster.stop(drill.cells.name(cell)).await?;
        }
    }
    Ok(report)
}

struct Drill {
    options: Options,
    cells: Arc<Cells>,
    oracle: Arc<Oracle>,
    checker: Checker,
    clients: Vec<Clients>,
    dark_bytes: Arc<AtomicU64>,
}

impl Drill {
    async fn run(&self) -> Result<Report> {
        let seeding = self.prepare().await?;

        self.announce("Measuring latency under calm load");
        let calm = self.start_foreground(self.cells());
        sleep(self.options.calm).await;
        let calm = self.finish(calm).await?;
        self.cells.cluster.wait_until_caught_up().await?;

        self.announce("Blackout: field cells write in the dark while their slots are split and moved");
        self.cut_links().await?;
        let dark_ns = self.oracle.note_dark(self.options.dark_cells());
        let linked = self.start_foreground(self.cells().filter(|cell| !self.options.dark_cells().contains(cell)));
        let dark_tags = self.options.dark_tags();
        let (backlog, moves) = tokio::select! {
            both = async { tokio::try_join!(self.finish(self.start_backlog()), reshape::split_and_move(&self.cells, &dark_tags)) } => both?,
            never = self.show_backlog() => match never {},
        };
        let moves = moves.into_iter().sum::<Result<_>>()?;
        let linked = self.finish(linked).await?;
        let dark_writes = backlog[1].writes.percentiles().count;

        self.announce("Restarting every cell");
        self.restart_cells().await?;
        let mut upgrading = Vec::new();
        if let Some(next) = &self.options.upgrade_to {
            upgrading.extend(self.roll_depots(next).await?);
        }

        self.announce("The links are back: merging under load");
        let before = self.dark_statuses().await?;
        let merge = self.merge(dark_ns).await?;

        let reading_ahead = self.reading_ahead(&merge, &before).await?;
        if let Some(next) = self.options.upgrade_to.as_ref().filter(|_| merge.seconds.is_some()) {
            upgrading.extend(self.finish_upgrade(next).await?);
        }

        let outcome = merge.seconds.map_or("never ended".into(), |(ended, _)| format!("took {ended:.1} s"));
        self.announce(&format!("The merge {outcome}. Checking every key at every replica"));
        let patience = if merge.seconds.is_some() { self.options.patience } else { Duration::ZERO };
        let mut checked = self.checker.check_everything(patience).await?;
        if checked.repeated_batches > 0 {
            self.announce(&format!("{} batches broke off, and were read again", checked.repeated_batches));
        }
        checked
            .faults
            .wrong
            .absorb(held::check_at_fields(&self.cells, self.options.dark_cells(), self.options.held_keys()).await?);

        self.announce("Working out the floor, which needs no cell");
        let links = self.links(&merge).await?;

        let both_ways = |traffic: Traffic| traffic.sent_bytes + traffic.received_bytes;
        let floor_bytes: u64 = links.iter().map(|link| both_ways(link.floor)).sum();
        let link_bytes: u64 = links.iter().map(|link| both_ways(link.carried)).sum();
        let busiest_bytes = links.iter().map(|link| link.floor.sent_bytes.max(link.floor.received_bytes)).max();
        let (calm_latency, merging_latency) = (Tiers::of(&calm), Tiers::of(&merge.foreground));
        let mut total = Tally::from(checked.faults);
        [seeding, calm, backlog, linked, merge.foreground]
            .into_iter()
            .flatten()
            .chain(upgrading)
            .for_each(|tally| total.absorb(tally));
        Ok(Report {
            passed: merge.seconds.is_some() && total.wrong.count + total.forbidden_refusals.count == 0,
            wrong_answers: total.wrong.count,
            wrong_examples: total.wrong.examples,
            refusals: total.refusals,
            forbidden_refusals: total.forbidden_refusals,
            dark_writes,
            dark_bytes: self.dark_bytes.load(Relaxed),
            held_keys: self.options.held_keys(),
            splits: dark_tags.len(),
            moves,
            merge_seconds: merge.seconds.map(|(ended, _)| ended),
            merge_confirmed_seconds: merge.seconds.map(|(_, confirmed)| confirmed),
            floor_seconds: self
                .options
                .link()
                .bytes_per_second
                .zip(busiest_bytes)
                .map(|(cap, bytes)| bytes as f64 / cap),
            floor_bytes,
            link_bytes,
            link_bytes_over_floor: link_bytes.saturating_sub(reading_ahead.fetch_bytes) as f64 / floor_bytes as f64,
            links,
            calm: calm_latency,
            merging: merging_latency,
            reading_ahead,
            reads_checked: total.reads_checked,
            replica_reads_checked: checked.replica_reads,
            items_checked: checked.items,
            items_checked_exactly: checked.exact_items,
            merge_progress: merge.progress,
            link_progress: merge.link_progress,
            total_seconds: self.elapsed().as_secs_f64(),
        })
    }

    /// Starts the cells, and loads the first data into every replica.
    async fn prepare(&self) -> Result<[Tally; 2]> {
        self.announce(&format!("Starting {} core and {} field cells", self.options.core, self.options.field));
        // A cell judges a link by how it began, so it is capped from the start unless much must cross it first.
        let holds_much = self.options.held_keys() > 0;
        if !holds_much {
            self.cap_links().await?;
        }
        if self.options.hosts.is_empty() {
            self.cells.cluster.serve_all().await?;
        } else {
            self.cells.cluster.wait_until_caught_up().await?;
            self.measure_clocks().await?;
        }
        if !self.options.balance {
            self.cells.cluster.change_map(&self.cells.names[0], "MESH BALANCE OFF").await?;
        }
        self.announce("Loading the first data");
        if holds_much {
            held::write_at_fields(&self.cells, self.options.dark_cells(), self.options.held_keys()).await?;
            self.cells.cluster.wait_until_caught_up().await?;
            self.cap_links().await?;
        }
        let mut seeding = self.finish(self.start_seeding()).await?;
        seeding[0].absorb(self.checker.check_everything(self.options.patience).await?.faults.into());
        self.oracle.note_settled();
        // Reads count as calm only once the cells have heard that this first backlog is over.
        self.cells.cluster.wait_until_caught_up().await?;
        sleep(QUIET_TIME + 2 * self.options.round_trip).await;
        Ok(seeding)
    }

    async fn show_backlog(&self) -> std::convert::Infallible {
        loop {
            let written = ByteSize(self.dark_bytes.load(Relaxed)).display().si();
            self.cells
                .progress
                .set_message(format!("{written} of {} written", self.options.dark_data().display().si()));
            sleep(TICK).await;
        }
    }

    async fn dark_statuses(&self) -> Result<Vec<Status>> {
        let status = async |cell: &String| self.cells.cluster.connect(cell).await?.status().await;
        try_join_all(self.dark_names().iter().map(status)).await
    }

    /// What reading ahead has done at the returning cells since they gave the statuses `before`.
    async fn reading_ahead(&self, merge: &Merge, before: &[Status]) -> Result<ReadingAhead> {
        let (after, [core, field]) = (self.dark_statuses().await?, &merge.foreground);
        let rise = |count: fn(&Status) -> u64| {
            after.iter().map(count).sum::<u64>().saturating_sub(before.iter().map(count).sum())
        };
        let last_behind_ns = core.last_behind_ns.max(field.last_behind_ns);
        Ok(ReadingAhead {
            fetched_reads: rise(|status| status.fetched_reads),
            fetch_bytes: rise(|status| status.fetch_bytes_sent + status.fetch_bytes_received),
            reads_checked: core.reads_checked + field.reads_checked,
            reads_behind: core.reads_behind + field.reads_behind,
            last_behind_seconds: Duration::from_nanos(last_behind_ns.saturating_sub(merge.return_ns)).as_secs_f64(),
        })
    }

    fn announce(&self, phase: &str) {
        self.cells.progress.set_message("");
        self.cells.progress.suspend(|| eprintln!("[{:5.1} s] {phase}", self.elapsed().as_secs_f64()));
    }

    fn elapsed(&self) -> Duration {
        Duration::from_nanos(self.oracle.now_ns())
    }

    fn cells(&self) -> Range<u16> {
        0..self.options.core + self.options.field
    }

    fn dark_names(&self) -> &[String] {
        let cells = self.options.dark_cells();
        &self.cells.names[cells.start.into()..cells.end.into()]
    }
}
