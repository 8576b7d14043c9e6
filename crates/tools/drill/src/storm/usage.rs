//! Where each host's time went: to its processors and its disk, and what the requests at its cells waited for.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::Result;
use cellmesh_harness::render;
use futures_util::future::join_all;
use procfs::process::Process;
use procfs::{CurrentSI, KernelStats};
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

use super::Host;
use crate::Latencies;

/// A cell that is frozen or overloaded must not hold up a period. What it has counted meanwhile shows in a later one.
const ANSWER_PATIENCE: Duration = Duration::from_millis(500);

/// Sums that only grow, until what they count is restarted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Count {
    /// Seconds of all the host's processors.
    Processors,
    /// Those that it used, for anything.
    Computing,
    /// Those that its own host gave to other virtual machines.
    Withheld,
    /// Those that the cells used.
    Cells,
    /// Seconds that the cells' threads waited for a processor.
    ThreadsWaiting,
    /// Seconds in which its busiest disk had work.
    Disk,
    /// Bytes on the cells' links.
    Sent,
    /// Seconds that the cells' requests spent on each thing that `INFO waits` names.
    Running,
    Queue,
    Saving,
    Link,
    Backlog,
}

pub const REQUEST_WAITS: [(&str, Count); 5] = [
    ("running", Count::Running),
    ("queue", Count::Queue),
    ("disk", Count::Saving),
    ("link", Count::Link),
    ("backlog", Count::Backlog),
];

/// One host, over some time.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Usage {
    pub has_a_depot: bool,
    /// Of the requests that it sent to the core.
    pub latencies: Latencies,
    counts: BTreeMap<Count, f64>,
}

impl Usage {
    pub fn absorb(&mut self, other: &Self) {
        self.has_a_depot |= other.has_a_depot;
        self.latencies.absorb(&other.latencies);
        other.counts.iter().for_each(|(count, more)| *self.counts.entry(*count).or_default() += more);
    }

    pub fn of(&self, count: Count) -> f64 {
        self.counts.get(&count).copied().unwrap_or_default()
    }
}

/// The last reading of each count, by cell or for the whole host.
#[derive(Default)]
pub struct Meter(HashMap<(Option<u16>, Count), f64>);

impl Meter {
    fn grown(&mut self, cell: Option<u16>, count: Count, now: f64) -> f64 {
        // A restart begins a count anew. Threads that end take their part of one along.
        match self.0.insert((cell, count), now) {
            Some(before) if before <= now => now - before,
            Some(_) if count != Count::ThreadsWaiting => now,
            _ => 0.0,
        }
    }
}

fn read_host() -> Result<Vec<(Count, f64)>> {
    let time = KernelStats::current()?.total;
    let computing_ms = time.user_ms() + time.nice_ms() + time.system_ms();
    let computing_ms = computing_ms + time.irq_ms().unwrap_or(0) + time.softirq_ms().unwrap_or(0);
    let (idle_ms, withheld_ms) = (time.idle_ms() + time.iowait_ms().unwrap_or(0), time.steal_ms().unwrap_or(0));
    let disk_ms = procfs::diskstats()?.iter().map(|disk| disk.time_in_progress).max().unwrap_or(0);
    let counts = [
        (Count::Processors, computing_ms + idle_ms + withheld_ms),
        (Count::Computing, computing_ms),
        (Count::Withheld, withheld_ms),
        (Count::Disk, disk_ms),
    ];
    Ok(counts.map(|(count, ms)| (count, ms as f64 / 1e3)).into())
}

impl Host {
    /// What this host has used since `meter` was last read, and the processor seconds of each of its cells.
    pub(super) async fn read_usage(&self, meter: &mut Meter) -> Result<(Usage, Vec<(u16, f64)>)> {
        let mut usage = Usage { has_a_depot: self.layout.own_core().is_some(), ..Usage::default() };
        usage.counts.extend(read_host()?.into_iter().map(|(count, now)| (count, meter.grown(None, count, now))));
        let (own, mut processor_seconds) = (self.own_cells(), Vec::new());
        for (cell, counts) in own.iter().zip(join_all(own.iter().map(|cell| self.read_cell(*cell))).await) {
            for (count, now) in counts {
                let grown = meter.grown(Some(*cell), count, now);
                *usage.counts.entry(count).or_default() += grown;
                processor_seconds.extend((count == Count::Cells).then_some((*cell, grown)));
            }
        }
        Ok((usage, processor_seconds))
    }

    /// As much as can be learnt, since the cell may be failing.
    async fn read_cell(&self, cell: u16) -> Vec<(Count, f64)> {
        let (cluster, name) = (&self.cells.cluster, self.cells.name(cell));
        let mut counts = Vec::from_iter(cluster.processor_time(name).map(|time| (Count::Cells, time.as_secs_f64())));
        if let Some(threads) = cluster.process_id(name).and_then(|id| Process::new(id as i32).ok()?.tasks().ok()) {
            let waited_ns = threads.filter_map(|thread| Some(thread.ok()?.schedstat().ok()?.run_delay)).sum::<u64>();
            counts.push((Count::ThreadsWaiting, waited_ns as f64 / 1e9));
        }
        let ask = async {
            let mut client = self.cells.connect(cell).await?;
            let text = render(&client.run("INFO waits").await?);
            for (name, count) in REQUEST_WAITS {
                let field = format!("wait_{name}_usec:");
                let micros = text.lines().find_map(|line| line.strip_prefix(&field)?.trim().parse::<f64>().ok());
                counts.extend(micros.map(|micros| (count, micros / 1e6)));
            }
            counts.push((Count::Sent, client.status().await?.link_bytes_sent as f64));
            anyhow::Ok(())
        };
        _ = timeout(ANSWER_PATIENCE, ask).await;
        counts
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_count_that_begins_anew_has_grown_by_all_that_it_shows() {
        let mut meter = Meter::default();
        let grown = [5.0, 8.0, 2.0].map(|now| meter.grown(Some(0), Count::Cells, now));
        assert_eq!(grown, [0.0, 3.0, 2.0]);
    }
}
