//! The part of the report that says where the time went, and who was last.

use std::fmt;

use itertools::Itertools;
use serde::Serialize;

use super::usage::{Count, REQUEST_WAITS, Usage};

/// The figure that this share of them does not exceed.
pub fn quantile(figures: impl IntoIterator<Item = f64>, share: f64) -> f64 {
    let figures = figures.into_iter().sorted_by(f64::total_cmp).collect_vec();
    figures.get(((figures.len() as f64 * share).ceil() as usize).saturating_sub(1)).copied().unwrap_or_default()
}

/// When half of some hosts or cells had finished a step, when 90% had, and when the last had.
#[derive(Debug, Serialize)]
pub struct Finishes {
    name: String,
    seconds: [f64; 3],
    last: String,
}

impl Finishes {
    pub fn of(name: &str, all: &[(String, f64)]) -> Self {
        Self {
            name: name.to_owned(),
            seconds: [0.5, 0.9, 1.0].map(|share| quantile(all.iter().map(|(_, seconds)| *seconds), share)),
            last: all.iter().max_by(|a, b| a.1.total_cmp(&b.1)).map(|(who, _)| who.clone()).unwrap_or_default(),
        }
    }
}

impl fmt::Display for Finishes {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, seconds: [half, most, all], last } = self;
        write!(formatter, "{name:<28} half ended by {half:.1} s, 90% by {most:.1} s, the last by {all:.1} s: {last}")
    }
}

/// One host over some periods, or the mean of several. Shares are of all its processors' time.
#[derive(Clone, Debug, Serialize)]
pub struct HostFigures {
    host: String,
    pub has_a_depot: bool,
    /// Of the requests that it sent to the core.
    pub requests: u64,
    pub p99_ms: f64,
    computing: f64,
    pub withheld: f64,
    pub cell_processors: f64,
    /// How many of the cells' threads waited for a processor, on average.
    threads_waiting: f64,
    /// The share of the time in which its busiest disk had work.
    disk_busy: f64,
    sent_bytes_per_second: f64,
    /// The share of their time that requests spent running, in a queue, and waiting for the disk, a link and a backlog.
    request_waits: [f64; 5],
}

impl HostFigures {
    /// `seconds` is the time that `usage` covers, for each of its hosts.
    pub fn of(host: &str, usage: &Usage, seconds: f64) -> Self {
        let share = |part: Count, whole: f64| if whole > 0.0 { usage.of(part) / whole } else { 0.0 };
        let waited = REQUEST_WAITS.iter().map(|(_, count)| usage.of(*count)).sum();
        let percentiles = usage.latencies.percentiles();
        Self {
            host: host.to_owned(),
            has_a_depot: usage.has_a_depot,
            requests: percentiles.count,
            p99_ms: percentiles.p99_ms,
            computing: share(Count::Computing, usage.of(Count::Processors)),
            withheld: share(Count::Withheld, usage.of(Count::Processors)),
            cell_processors: share(Count::Cells, seconds),
            threads_waiting: share(Count::ThreadsWaiting, seconds),
            disk_busy: share(Count::Disk, seconds),
            sent_bytes_per_second: share(Count::Sent, seconds),
            request_waits: REQUEST_WAITS.map(|(_, count)| share(count, waited)),
        }
    }
}

impl fmt::Display for HostFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, cell_processors, threads_waiting, .. } = self;
        let [computing, withheld, disk] = [self.computing, self.withheld, self.disk_busy].map(|share| share * 100.0);
        let waits = REQUEST_WAITS.iter().zip(self.request_waits);
        write!(
            formatter,
            "{host}: {computing:.0}% computing, {withheld:.0}% withheld; cells used {cell_processors:.1} processors, and \
             {threads_waiting:.1} threads waited for one; disk {disk:.0}% busy; sent {:.1} MB/s; requests' time: {}",
            self.sent_bytes_per_second / 1e6,
            waits.map(|((name, _), share)| format!("{name} {:.0}%", share * 100.0)).format(", "),
        )
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_tail_begins_where_nine_in_ten_have_finished() {
        let all = (1..=20).rev().map(|host| (format!("host-{host}"), f64::from(host))).collect_vec();
        let Finishes { seconds, last, .. } = Finishes::of("step", &all);
        assert_eq!((seconds, &*last), ([10.0, 18.0, 20.0], "host-20"));
    }
}
