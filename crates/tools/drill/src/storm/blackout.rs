//! The storm itself: regions go dark and write while their slots move, then all return at once, and a core cell fails.

use std::sync::Arc;

use anyhow::Result;
use cellmesh_harness::{Cut, Findings};
use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};

use super::Host;
use super::load::{Demand, PEAK};
use super::part::{Merge, dark_tags};
use super::report::{CellMerge, Check};
use crate::mix::{Mix, Tag};
use crate::reshape;
use crate::traffic::Running;

/// The first periods of a merge are reported apart, since a long backlog's would hide them.
const FIRST_PERIODS: usize = 6;
/// Reads a second of each dark region's keys at a core cell, which that region's oracle checks.
const CORE_READ_RATE: f64 = 50.0;

impl Host {
    pub(super) async fn ride_out_the_blackout(&self) -> Result<()> {
        let merges = self.go_dark().await?;
        let outage = self.choose_outage().await?;
        self.announce(&"The links are back");
        self.parts.iter().for_each(|part| _ = part.checker.oracle.note_return());
        self.cells.cluster.relay.heal();
        let (returned, hot_reads) = (Instant::now(), Mutex::default());

        let mut running = self.start_load(Demand { spares: outage, ..PEAK }).await?;
        self.read_dark_keys_at_the_core(&mut running, outage);
        let watch = async |merge: Merge| {
            let merged = tokio::spawn(merge.watch()).await??;
            self.ended_merges.lock().push(merged.to_string());
            Ok(merged)
        };
        let work = async { tokio::try_join!(try_join_all(merges.into_iter().map(watch)), self.fail(outage)) };
        let (periods, (merged, ())) = tokio::select! {
            measured = self.measure("merging", &running, 1, work) => measured?,
            never = self.read_hot_counter(returned, &hot_reads) => match never {},
        };
        self.finish(running).await?;
        let (first, later) = periods.split_at(periods.len().min(FIRST_PERIODS));
        self.report_load("merging, the first periods", first);
        self.report_load("merging, the rest", later);

        let (mut wrong, mut merges) = (Findings::default(), Vec::new());
        let checked = self.check_hot_reads(&hot_reads.into_inner(), &mut wrong).await?;
        self.report_check(Check::HotCounter, 0, checked, std::mem::take(&mut wrong).into()).await?;
        for merged in merged {
            merges.push(merged.judge(&mut wrong).await?);
        }
        let keep = |all: Vec<Vec<CellMerge>>| self.report.lock().merges = all.into_iter().flatten().collect();
        self.meeting.share(merges, keep).await?;
        self.report_check(Check::Merges, 0, 0, wrong.into()).await?;
        self.settle().await
    }

    /// Ends with every cell restarted, and the links still cut.
    async fn go_dark(&self) -> Result<Vec<Merge>> {
        let (layout, cells) = (&self.layout, &self.cells);
        self.announce(&"Blackout: field cells write in the dark while their slots are split and moved");
        let (mut backlog, mut dark_times_ns) = (Running::default(), Vec::new());
        for part in &self.parts {
            part.dark_cells(layout).for_each(|cell| cells.cluster.relay.isolate(cells.name(cell), Cut::BlackHole));
            dark_times_ns.push(part.checker.oracle.note_dark(part.dark_cells(layout)));
            if let Some(bytes) = part.backlog_bytes(layout) {
                part.clients.iter().for_each(|clients| backlog.backlog(clients, bytes, Arc::default()));
            }
        }
        let running = self.start_load(Demand { spares_the_dark: true, ..PEAK }).await?;
        let work = async { tokio::try_join!(backlog.finish(), self.move_slots()) };
        let (periods, _) = self.measure("dark", &running, 1, work).await?;
        self.report_load("dark, while slots move", &periods);
        self.finish(running).await?;
        self.finish(backlog).await?;

        self.announce(&"Restarting every cell");
        let (own, start) = (self.own_cells(), Instant::now());
        cells.restart(&own).await?;
        self.meeting.wait().await?;
        let is_ready = |cell: &u16| cells.check_ready(*cell, layout.dark_cells().contains(cell));
        self.wait_long("the cells to serve again", || try_join_all(own.iter().map(is_ready))).await?;
        self.report_finishes("serving after the restart", start).await?;
        let merges = self.parts.iter().zip(dark_times_ns).map(|(part, dark_ns)| part.merges(layout, dark_ns));
        Ok(try_join_all(merges).await?.into_iter().flatten().collect())
    }

    /// The balancer moves only what is uneven, and every dark cell is to find its slots moved.
    async fn move_slots(&self) -> Result<()> {
        if !self.meeting.is_first || self.layout.options.no_moves {
            return Ok(());
        }
        let (tags, start) = (dark_tags(&self.cells, &self.layout), Instant::now());
        reshape::set_apart(&self.cells, &tags).await?;
        let (moved, failed): (Vec<_>, Vec<_>) =
            reshape::split_and_move(&self.cells, &tags).await?.into_iter().partition_result();
        self.note(format!(
            "in the dark: {} tags were split, and {} copies moved, in {:.0?}",
            tags.len(),
            moved.iter().sum::<usize>(),
            start.elapsed()
        ));
        if let Some(first) = failed.first() {
            self.note(format!("{} slots did not move as asked, such as: {first:#}", failed.len()));
        }
        Ok(())
    }

    /// The core cell that will fail: a home of the first dark region. Every host has come this far afterwards.
    async fn choose_outage(&self) -> Result<Option<u16>> {
        let homes = self.cells.connect(0).await?.locate(&Tag::Region(0).to_string()).await?.replicas;
        let home = self.cells.cores().rfind(|cell| homes.iter().any(|home| home == self.cells.name(*cell)));
        let home = home.filter(|_| !self.layout.options.no_outage && self.layout.core > 1);
        home.inspect(|cell| {
            self.note(format!(
                "{} froze one period into the merge, and was killed and started after another",
                self.cells.name(*cell)
            ))
        });
        self.meeting.share(home, |all| all[0]).await
    }

    /// A machine that fails closes no connection, so the cell is frozen before it is killed.
    async fn fail(&self, outage: Option<u16>) -> Result<()> {
        let Some(cell) = outage.filter(|cell| self.layout.own_core() == Some(*cell)) else { return Ok(()) };
        let (cluster, name) = (&self.cells.cluster, self.cells.name(cell));
        sleep(self.layout.options.period).await;
        cluster.pause(name)?;
        sleep(self.layout.options.period).await;
        cluster.kill(name).await?;
        cluster.serve(name).await
    }

    /// The core's own load reads these keys too, but its oracle cannot judge them.
    fn read_dark_keys_at_the_core(&self, running: &mut Running, outage: Option<u16>) {
        let cores = self.cells.cores().filter(|cell| Some(*cell) != outage).collect_vec();
        for part in &self.parts {
            let Some(field) = part.dark_cells(&self.layout).next() else { continue };
            let mix = || Mix::new(self.layout.recipe(self.run, 0), field, self.cells.field_index(field));
            let (core, mut reads) = (cores[usize::from(field) % cores.len()], mix());
            let clients = part.clients_at(&self.layout, core, mix());
            running.until_stopped(&clients, move || reads.read().with_command(), Some(CORE_READ_RATE));
        }
    }
}
