//! What a storm found, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use cellmesh_harness::Findings;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::time_table::{Finishes, HostFigures, quantile};
use super::usage::{Count, Usage};
use crate::Percentiles;
use crate::check::Faults;
use crate::load::Tally;

/// The aim for a merge is this many times its floor, and this many seconds more.
const MERGE_AIM: (f64, f64) = (1.1, 5.0);

/// Each has its own place in the report, so that the faults of one cannot hide another's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Check {
    ReadsUnderLoad,
    HotCounter,
    Merges,
    ChangedKeys,
    /// Those of them that failed, once more.
    ChangedKeysAgain,
    HeldKeys,
    IndexesAndStreams,
    StoredKeys,
    SharedTag,
}

/// The result of one storm.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Every step ran to its end, no load collapsed, no client broke off, no answer was wrong and no refusal was forbidden.
    pub passed: bool,
    /// Why the run stopped early.
    pub(super) stopped: Option<String>,
    pub(super) size: String,
    pub(super) loads: Vec<LoadFigures>,
    pub(super) merges: Vec<CellMerge>,
    /// When the hosts ended the steps that each does by itself.
    pub(super) finishes: Vec<Finishes>,
    /// What else was done and measured, in words.
    pub(super) notes: Vec<String>,
    pub(super) reads_checked: u64,
    pub(super) copies_checked: u64,
    /// Errors that the manual allows, such as `BEHIND` at a core cell.
    pub(super) refusals: Findings,
    /// Other errors, such as `BEHIND` at a field cell before any backlog has returned.
    pub(super) forbidden_refusals: Findings,
    /// Those of all checks.
    pub(super) wrong_answers: Findings,
    /// Each check that has run. One that a cell refuses fails the run too.
    pub(super) checks: BTreeMap<Check, Faults>,
    /// Clients that got no reply, or whose connections were closed though no cell had been made to fail.
    pub(super) broken_loads: Findings,
    /// The periods in which load was stopped, since much of it had long been refused.
    pub(super) collapses: Findings,
    /// Every period of load by itself.
    pub(super) periods: Vec<LoadFigures>,
}

impl Report {
    pub(super) fn add_check(&mut self, check: Check, faults: Faults) {
        self.wrong_answers.absorb(faults.wrong.clone());
        self.checks.entry(check).or_default().absorb(faults);
    }

    /// Writes one kind of fault, check by check.
    fn describe_checks(
        &self,
        formatter: &mut fmt::Formatter<'_>,
        title: &str,
        kind: fn(&Faults) -> &Findings,
    ) -> fmt::Result {
        writeln!(formatter, "{title}: {}", self.checks.values().map(|faults| kind(faults).count).sum::<u64>())?;
        let mut found = self.checks.iter().filter(|(_, faults)| kind(faults).count > 0);
        found.try_for_each(|(check, faults)| writeln!(formatter, " {check:?}: {}", kind(faults)))
    }
}

/// The requests of some time: at the core, at the field cells that stay linked, and at those that go dark.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Period {
    pub seconds: f64,
    pub tallies: [Tally; 3],
    /// What those cells used.
    pub processor_seconds: [f64; 3],
    /// By name and place.
    pub hosts: BTreeMap<String, Usage>,
}

impl Period {
    pub fn absorb(&mut self, other: Self) {
        self.tallies.iter_mut().zip(other.tallies).for_each(|(total, tally)| total.absorb(tally));
        self.processor_seconds.iter_mut().zip(other.processor_seconds).for_each(|(total, used)| *total += used);
        other.hosts.into_iter().for_each(|(host, usage)| self.hosts.entry(host).or_default().absorb(&usage));
    }
}

/// Latencies count from when each request was due.
#[derive(Debug, Serialize)]
pub struct LoadFigures {
    name: String,
    per_second: f64,
    per_second_at_each_core_cell: f64,
    core: Percentiles,
    /// Of the depots that were sent requests.
    median_depot_p99_ms: f64,
    core_writes: Percentiles,
    /// On the tags of the cells that go dark.
    core_on_dark_tags: Percentiles,
    linked_field: Percentiles,
    dark_field: Percentiles,
    refused: u64,
    forbidden_refusals: u64,
    wrong: u64,
    /// Used by the core, the linked field cells, and those that go dark.
    processors: [f64; 3],
    /// The mean host of a depot, and of field cells.
    mean_hosts: Vec<HostFigures>,
    hosts: Vec<HostFigures>,
}

impl LoadFigures {
    pub fn of(name: &str, periods: &[Period], core_cells: u16) -> Self {
        let mut all = Period { seconds: periods.iter().map(|period| period.seconds).sum(), ..Period::default() };
        periods.iter().for_each(|period| all.absorb(period.clone()));
        let [core, linked_field, dark_field] = all.tallies.each_ref().map(|tally| tally.latencies().percentiles());
        let mut on_dark_tags = all.tallies[0].watched_writes.clone();
        on_dark_tags.absorb(&all.tallies[0].watched_reads);
        let hosts = all.hosts.iter().map(|(host, usage)| HostFigures::of(host, usage, all.seconds)).collect_vec();
        let mean = |(name, has_a_depot)| {
            let (mut sum, mut count) = (Usage::default(), 0.0);
            for usage in all.hosts.values().filter(|it| it.has_a_depot == has_a_depot && it.of(Count::Cells) > 0.0) {
                sum.absorb(usage);
                count += 1.0;
            }
            (count > 0.0).then(|| HostFigures::of(name, &sum, all.seconds * count))
        };
        Self {
            name: name.to_owned(),
            per_second: (core.count + linked_field.count + dark_field.count) as f64 / all.seconds,
            per_second_at_each_core_cell: core.count as f64 / all.seconds / f64::from(core_cells),
            core_writes: all.tallies[0].writes.percentiles(),
            core_on_dark_tags: on_dark_tags.percentiles(),
            median_depot_p99_ms: quantile(busy_depots(&hosts).map(|depot| depot.p99_ms), 0.5),
            mean_hosts: [("a depot's host", true), ("a host of field cells", false)]
                .into_iter()
                .filter_map(mean)
                .collect(),
            hosts,
            refused: all.tallies.iter().map(|tally| tally.refusals.count).sum(),
            forbidden_refusals: all.tallies.iter().map(|tally| tally.forbidden_refusals.count).sum(),
            wrong: all.tallies.iter().map(|tally| tally.wrong.count).sum(),
            processors: all.processor_seconds.map(|used| used / all.seconds),
            core,
            linked_field,
            dark_field,
        }
    }

    pub fn refused_share(&self) -> f64 {
        let requests = self.core.count + self.linked_field.count + self.dark_field.count;
        (self.refused + self.forbidden_refusals) as f64 / requests.max(1) as f64
    }

    fn describe_hosts(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.mean_hosts.iter().try_for_each(|mean| writeln!(formatter, "  {mean}"))?;
        let slowest = busy_depots(&self.hosts).max_by(|a, b| a.p99_ms.total_cmp(&b.p99_ms));
        slowest
            .map_or(Ok(()), |depot| writeln!(formatter, "  the slowest depot, p99 {:.1} ms, on {depot}", depot.p99_ms))
    }
}

fn busy_depots(hosts: &[HostFigures]) -> impl Iterator<Item = &HostFigures> {
    hosts.iter().filter(|host| host.has_a_depot && host.requests > 0)
}

impl fmt::Display for LoadFigures {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { name, per_second, per_second_at_each_core_cell: each, refused, forbidden_refusals, wrong, .. } =
            self;
        write!(formatter, "{name:<28} {per_second:>8.0}/s, {each:>6.0} a core cell; core p50 {:.1}", self.core.p50_ms)?;
        let p99 = [
            ("; p99 core", self.core),
            (", its writes", self.core_writes),
            (", on dark tags", self.core_on_dark_tags),
            (", linked field", self.linked_field),
            (", dark field", self.dark_field),
        ];
        for (label, latency) in p99.into_iter().filter(|(_, latency)| latency.count > 0) {
            write!(formatter, "{label} {:.1}", latency.p99_ms)?;
        }
        write!(formatter, ", the median depot {:.1}", self.median_depot_p99_ms)?;
        write!(formatter, " ms; {refused} refused, {forbidden_refusals} forbidden refusals, {wrong} wrong")?;
        write!(formatter, "; processors {:.1}", self.processors.iter().format(" + "))?;
        let depots = self.hosts.iter().filter(|host| host.has_a_depot);
        write!(formatter, ", the busiest depot {:.1}", quantile(depots.map(|depot| depot.cell_processors), 1.0))?;
        write!(formatter, "; up to {:.0}% withheld", 100.0 * quantile(self.hosts.iter().map(|host| host.withheld), 1.0))
    }
}

#[derive(Debug, Serialize, Deserialize)]
pub struct CellMerge {
    pub cell: String,
    /// Its backlog and link.
    pub kind: String,
    /// `None` if it never ended.
    pub seconds: Option<f64>,
    pub floor_seconds: f64,
    /// How long its link needed for all that it carried meanwhile, in the busier direction.
    pub sending_seconds: f64,
    pub floor_bytes: u64,
    pub link_bytes: u64,
}

fn describe(merges: &[&CellMerge]) -> String {
    let span = |figure: fn(&CellMerge) -> f64| {
        let figures = merges.iter().map(|merge| figure(merge)).sorted_by(f64::total_cmp).collect_vec();
        format!("{:.1} to {:.1} s (median {:.1})", figures[0], figures[figures.len() - 1], figures[figures.len() / 2])
    };
    let meets_the_aim = |merge: &&&CellMerge| {
        merge.seconds.is_some_and(|seconds| seconds <= MERGE_AIM.0 * merge.floor_seconds + MERGE_AIM.1)
    };
    let bytes = |figure: fn(&CellMerge) -> u64| merges.iter().map(|merge| figure(merge)).sum::<u64>() as f64;
    format!(
        "merged in {}; floor {}; {} of {} cells within {} × floor + {} s; links carried {:.2} × the floor's bytes, and were \
         full for {:.0}% of the time",
        span(|merge| merge.seconds.unwrap_or(f64::INFINITY)),
        span(|merge| merge.floor_seconds),
        merges.iter().filter(meets_the_aim).count(),
        merges.len(),
        MERGE_AIM.0,
        MERGE_AIM.1,
        bytes(|merge| merge.link_bytes) / bytes(|merge| merge.floor_bytes),
        100.0 * quantile(merges.iter().filter_map(|merge| Some(merge.sending_seconds / merge.seconds?)), 0.5),
    )
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.size)?;
        for load in &self.loads {
            writeln!(formatter, "{load}")?;
            load.describe_hosts(formatter)?;
        }
        for kind in self.merges.iter().map(|merge| &merge.kind).unique() {
            let merges = self.merges.iter().filter(|merge| merge.kind == *kind).collect_vec();
            writeln!(formatter, "{kind:<28} {}", describe(&merges))?;
            let ends = merges.iter().map(|merge| (merge.cell.clone(), merge.seconds.unwrap_or(f64::INFINITY)));
            writeln!(formatter, "{}", Finishes::of("", &ends.collect_vec()))?;
        }
        self.finishes.iter().try_for_each(|finishes| writeln!(formatter, "{finishes}"))?;
        self.notes.iter().try_for_each(|note| writeln!(formatter, "{note}"))?;
        writeln!(
            formatter,
            "checked: {} reads under load, then {} copies of keys",
            self.reads_checked, self.copies_checked
        )?;
        writeln!(formatter, "checks: {:?}", self.checks.keys().format(", "))?;
        self.describe_checks(formatter, "wrong answers", |faults| &faults.wrong)?;
        self.describe_checks(formatter, "refused checks", |faults| &faults.refused)?;
        writeln!(formatter, "forbidden refusals: {}\nrefusals: {}", self.forbidden_refusals, self.refusals)?;
        writeln!(formatter, "clients that broke off: {}", self.broken_loads)?;
        writeln!(formatter, "collapses: {}", self.collapses)?;
        match &self.stopped {
            Some(failure) => write!(formatter, "The storm STOPPED: {failure}"),
            None => write!(formatter, "The storm {}.", if self.passed { "passed" } else { "FAILED" }),
        }
    }
}

#[cfg(test)]
mod tests {
    use anyhow::anyhow;

    use super::*;

    #[test]
    fn no_number_of_other_faults_hides_a_wrong_value() {
        let (mut report, mut keys, mut tag) = (Report::default(), Faults::default(), Faults::default());
        (0..100).for_each(|_| keys.add("core-1", &anyhow!("BEHIND try again").context("a key")));
        keys.add("core-2", &anyhow!("it is 7").context("one key"));
        (0..100).for_each(|_| tag.add("core-3", &anyhow!("it is 8")));
        report.add_check(Check::HotCounter, tag);
        report.add_check(Check::ChangedKeys, keys);
        let text = report.to_string();
        let parts = ["wrong answers: 101", "ChangedKeys: 1\n  at core-2: one key: it is 7", "refused checks: 100"];
        let places = parts.map(|part| text.find(part));
        assert!(places[0].is_some() && places.is_sorted(), "{text}");
    }
}
