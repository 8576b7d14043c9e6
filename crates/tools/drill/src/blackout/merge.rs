//! Brings the dark cells back under load, and measures the merge against its floor.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::{Cut, Traffic};
use futures_util::future::try_join_all;
use tokio::task::spawn_blocking;
use tokio::time::{interval, sleep};

use super::Drill;
use super::report::{LinkPoint, LinkReport, ProgressPoint};
use crate::check::{floor, take_sample};
use crate::load::Tally;

/// How long a flapping link stays down.
const FLAP_OUTAGE: Duration = Duration::from_millis(200);
const LINK_COUNT_INTERVAL: Duration = Duration::from_secs(1);

pub struct Merge {
    /// When it was seen to end, and when every key had been read; `None` if it never ended.
    pub seconds: Option<(f64, f64)>,
    pub return_ns: u64,
    pub progress: Vec<ProgressPoint>,
    pub link_progress: Vec<LinkPoint>,
    /// From the cut to the end of the foreground load.
    pub written_ns: Range<u64>,
    /// What each dark cell's link carried from its return until the sample had merged.
    pub carried: Vec<Traffic>,
    pub foreground: [Tally; 2],
}

impl Drill {
    pub(super) async fn merge(&self, dark_ns: u64) -> Result<Merge> {
        let changed = self.oracle.keys_written(&(dark_ns..u64::MAX));
        let targets = self.checker.locate_everywhere(&changed).await?;
        let (sample, rest) = take_sample(targets, self.options.seed);

        let (traffic_before, return_ns) = (self.traffic().await?, self.restore_links().await?);
        let foreground = self.start_foreground(self.cells());
        let mut counts = Vec::new();
        let sampled = tokio::select! {
            sampled = self.checker.watch(sample, return_ns) => sampled?,
            never = self.flap() => match never {},
            Err(error) = self.count_traffic(&mut counts) => return Err(error),
        };
        self.cells.cluster.relay.heal();
        let (sampled_ns, traffic_after) = (self.oracle.now_ns(), self.traffic().await?);
        let foreground = self.finish(foreground).await?;

        let since_return = |time_ns: u64| Duration::from_nanos(time_ns - return_ns).as_secs_f64();
        let mut seconds = None;
        if sampled.is_complete {
            let confirmed = self.checker.watch(rest, return_ns).await?;
            let (ended_ns, confirmed_ns) = (sampled_ns.max(confirmed.last_arrival_ns), self.oracle.now_ns());
            seconds = confirmed.is_complete.then(|| (since_return(ended_ns), since_return(confirmed_ns)));
        }
        let point = |(time_ns, merged_share)| ProgressPoint { seconds: since_return(time_ns), merged_share };
        let carried = |after: Vec<Traffic>| {
            traffic_before.iter().zip(after).map(|(before, after)| after.since(*before)).collect()
        };
        let link_point = |(time_ns, count)| LinkPoint { seconds: since_return(time_ns), carried: carried(count) };
        Ok(Merge {
            seconds,
            return_ns,
            progress: sampled.progress.into_iter().map(point).collect(),
            link_progress: counts.into_iter().map(link_point).collect(),
            written_ns: dark_ns..sampled_ns,
            carried: carried(traffic_after),
            foreground,
        })
    }

    /// Notes what the links have carried, again and again. Where they idle shows what a merge waits for.
    async fn count_traffic(&self, counts: &mut Vec<(u64, Vec<Traffic>)>) -> Result<std::convert::Infallible> {
        let mut ticks = interval(LINK_COUNT_INTERVAL);
        loop {
            ticks.tick().await;
            let count = self.traffic().await?;
            counts.push((self.oracle.now_ns(), count));
        }
    }

    async fn flap(&self) -> std::convert::Infallible {
        let Some(period) = self.options.flap else { return std::future::pending().await };
        loop {
            sleep(period).await;
            self.dark_names().iter().for_each(|cell| self.cells.cluster.relay.isolate(cell, Cut::Reset));
            sleep(FLAP_OUTAGE).await;
            self.cells.cluster.relay.heal();
        }
    }

    /// What each dark cell's link carried, beside its floor.
    pub(super) async fn links(&self, merge: &Merge) -> Result<Vec<LinkReport>> {
        let keys = Arc::new(self.oracle.keys_written(&merge.written_ns));
        let floors = self.options.dark_cells().map(|cell| {
            let (oracle, keys, written_ns) = (Arc::clone(&self.oracle), Arc::clone(&keys), merge.written_ns.clone());
            let tags = self.cells.tags(cell);
            spawn_blocking(move || floor(&oracle, &keys, &written_ns, cell, tags))
        });
        let floors = try_join_all(floors).await?;
        itertools::izip!(self.dark_names(), floors, &merge.carried)
            .map(|(cell, floor, carried)| Ok(LinkReport { cell: cell.clone(), floor: floor?, carried: *carried }))
            .collect()
    }
}
