//! The foreground load of one host, and how the hosts measure it together, period by period.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use anyhow::Result;
use cellmesh_harness::Findings;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep_until};

use super::Host;
use super::report::{Check, LoadFigures, Period};
use super::stock::hot_increment;
use super::usage::Meter;
use crate::homes::Homes;
use crate::load::{Routing, Tally};
use crate::traffic::Running;

/// Load is stopped once this share of it has been refused in each of so many periods in a row. The run has then failed,
/// but goes on to its checks.
const COLLAPSE: (f64, usize) = (0.05, 9);

/// What the first host tells all after a period.
#[derive(Serialize, Deserialize)]
struct Verdict {
    are_done: bool,
    has_collapsed: bool,
}

/// How much load to send, and where.
#[derive(Clone, Copy)]
pub struct Demand {
    /// In multiples of the peak. Without it, only the core gets load, as fast as it answers.
    pub peaks: Option<f64>,
    /// Requests at the core go straight to a home, as from cluster clients.
    pub is_direct: bool,
    /// The dark cells get none.
    pub spares_the_dark: bool,
    /// This core cell gets none, and the others its share.
    pub spares: Option<u16>,
}

pub const PEAK: Demand = Demand { peaks: Some(1.0), is_direct: false, spares_the_dark: false, spares: None };

impl Host {
    pub(super) async fn start_load(&self, demand: Demand) -> Result<Running> {
        let (layout, mut running) = (&self.layout, Running::default());
        let total = demand.peaks.map(|peaks| peaks * layout.peak);
        for (part, clients) in
            self.parts.iter().flat_map(|part| part.clients.iter().map(move |clients| (part, clients)))
        {
            let cell = clients.load.cell;
            match (part.region, total) {
                (None, _) if demand.spares == Some(cell) => {}
                (None, _) => {
                    let writers = usize::from(layout.core - u16::from(demand.spares.is_some())) * part.clients.len();
                    let routing = match demand.is_direct {
                        true => Routing::Homes(Arc::new(Homes::ask(self.cells.connect(cell).await?).await?)),
                        false => clients.load.routing.clone(),
                    };
                    running.foreground(
                        &clients.routed(routing),
                        total.map(|total| layout.core_rate(total) / writers as f64),
                    );
                }
                (Some(_), None) => {}
                (Some(region), Some(total)) => {
                    if !demand.spares_the_dark || part.homecoming.is_none() {
                        running.foreground(clients, Some(layout.field_rate(region, total)));
                    }
                    if let Some(rate) = layout.hot_rate(cell) {
                        let increment = hot_increment(layout.recipe(self.run, 0));
                        running.until_stopped(
                            &clients.routed(Routing::Sessions),
                            move || increment.with_command(),
                            Some(rate),
                        );
                    }
                }
            }
        }
        if layout.options.features {
            self.use_features(&mut running, demand.spares);
        }
        Ok(running)
    }

    /// Measures `running` for at least `count` periods, and until every host has done its `work`. Only the first host
    /// gets the periods.
    pub(super) async fn measure<T>(
        &self,
        name: &str,
        running: &Running,
        count: usize,
        work: impl Future<Output = Result<T>>,
    ) -> Result<(Vec<Period>, T)> {
        let is_done = AtomicBool::new(false);
        let work = async { work.await.inspect(|_| is_done.store(true, Relaxed)) };
        let measure = async {
            let (mut periods, mut start) = (Vec::new(), Instant::now());
            let (mut meter, mut bad_periods) = (Meter::default(), 0);
            self.read_usage(&mut meter).await?;
            for passed in 1.. {
                sleep_until(start + self.layout.options.period).await;
                self.cells.cluster.check_alive()?;
                let seconds = std::mem::replace(&mut start, Instant::now()).elapsed().as_secs_f64();
                let own = self.end_period(seconds, running, &mut meter).await?;
                let combine = |all: Vec<(Period, Vec<String>, bool)>| {
                    let (mut period, mut merged, mut are_done) =
                        (Period { seconds, ..Period::default() }, vec![], true);
                    for (part, ended, is_done) in all {
                        period.absorb(part);
                        merged.extend(ended);
                        are_done &= is_done;
                    }
                    let figures =
                        LoadFigures::of(&format!("{name} {passed}"), std::slice::from_ref(&period), self.layout.core);
                    self.announce(&figures);
                    for Tally { refusals, forbidden_refusals, wrong, .. } in &period.tallies {
                        for findings in [wrong, forbidden_refusals, refusals] {
                            let show =
                                |example| self.announce(&format_args!("  {}, such as {example}", findings.counts()));
                            findings.examples.first().map(show);
                        }
                    }
                    if !merged.is_empty() {
                        self.announce(&format_args!("  merged: {}", merged.join(", ")));
                    }
                    bad_periods = if figures.refused_share() > COLLAPSE.0 { bad_periods + 1 } else { 0 };
                    let has_collapsed = bad_periods == COLLAPSE.1;
                    if has_collapsed {
                        self.announce(&"  The collapse does not pass, so this step's load is stopped");
                        self.report.lock().collapses.add(format_args!("{name} {passed}"));
                    }
                    self.report.lock().periods.push(figures);
                    self.count(period.tallies.clone());
                    periods.push(period);
                    Verdict { are_done, has_collapsed }
                };
                let ended = std::mem::take(&mut *self.ended_merges.lock());
                let verdict = self.meeting.share((own, ended, is_done.load(Relaxed)), combine).await?;
                if verdict.has_collapsed {
                    running.stop();
                }
                if verdict.are_done && passed >= count {
                    break;
                }
            }
            Ok(periods)
        };
        tokio::try_join!(measure, work)
    }

    /// Ends load and counts its last answers. Load that broke off fails the run, but does not stop it.
    pub(super) async fn finish(&self, mut running: Running) -> Result<()> {
        let mut broken = Findings::default();
        while let Err(fault) = running.finish().await {
            broken.add(format_args!("{fault:#}"));
        }
        let [last] = running.take(|_| 0);
        let count = |all: Vec<(Tally, Findings)>| {
            for (last, broken) in all {
                self.count([last]);
                self.report.lock().broken_loads.absorb(broken);
            }
        };
        self.meeting.share((last, broken), count).await
    }

    /// Its place in a [`Period`].
    fn group_of(&self, cell: u16) -> usize {
        usize::from(cell >= self.layout.core) + usize::from(self.layout.dark_cells().contains(&cell))
    }

    /// This host's part of the period that has just ended.
    async fn end_period(&self, seconds: f64, running: &Running, meter: &mut Meter) -> Result<Period> {
        let mut own = Period { seconds, tallies: running.take(|cell| self.group_of(cell)), ..Period::default() };
        let (mut usage, processor_seconds) = self.read_usage(meter).await?;
        processor_seconds.into_iter().for_each(|(cell, used)| own.processor_seconds[self.group_of(cell)] += used);
        usage.latencies = own.tallies[0].latencies();
        own.hosts.insert(format!("{} ({})", self.layout.host(), self.layout.place + 1), usage);
        Ok(own)
    }

    fn count(&self, tallies: impl IntoIterator<Item = Tally>) {
        let mut report = self.report.lock();
        for tally in tallies {
            report.reads_checked += tally.reads_checked;
            report.refusals.absorb(tally.refusals);
            report.forbidden_refusals.absorb(tally.forbidden_refusals);
            report.add_check(Check::ReadsUnderLoad, tally.wrong.into());
        }
    }

    pub(super) fn report_load(&self, name: &str, periods: &[Period]) {
        if !periods.is_empty() {
            self.report.lock().loads.push(LoadFigures::of(name, periods, self.layout.core));
        }
    }

    /// Sends one load for a period to warm up, and then for `count` that are reported.
    pub(super) async fn try_load(&self, name: &str, demand: Demand, count: usize) -> Result<()> {
        let running = self.start_load(demand).await?;
        let (periods, ()) = self.measure(name, &running, 1 + count, async { Ok(()) }).await?;
        self.report_load(name, periods.get(1..).unwrap_or_default());
        self.finish(running).await?;
        // The next load may send a key's writes to another cell, which must have the earlier ones.
        self.settle().await
    }
}
