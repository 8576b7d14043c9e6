//! What a storm found, for people and as JSON.

use std::fmt;

use cellmesh_harness::Findings;
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use crate::load::Tally;
use crate::{Latencies, Percentiles};

/// The aim for a merge is this many times its floor, and this many seconds more.
const MERGE_AIM: (f64, f64) = (1.1, 5.0);

/// The result of one storm.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// Every step ran to its end, no client broke off, no answer was wrong and no refusal was forbidden.
    pub passed: bool,
    /// Why the run stopped early.
    pub(super) stopped: Option<String>,
    pub(super) size: String,
    pub(super) loads: Vec<LoadFigures>,
    pub(super) merges: Vec<CellMerge>,
    /// What else was done and measured, in words.
    pub(super) notes: Vec<String>,
    pub(super) reads_checked: u64,
    pub(super) copies_checked: u64,
    /// Errors that the manual allows, such as `BEHIND` at a core cell.
    pub(super) refusals: Findings,
    /// Other errors, such as `BEHIND` at a field cell before any backlog has returned.
    pub(super) forbidden_refusals: Findings,
    pub(super) wrong_answers: Findings,
    /// Clients that got no reply, or whose connections were closed though no cell had been made to fail.
    pub(super) broken_loads: Findings,
    /// Every period of load by itself.
    pub(super) periods: Vec<LoadFigures>,
}

/// The requests of some time: at the core, at the field cells that stay linked, and at those that go dark.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Period {
    pub seconds: f64,
    pub tallies: [Tally; 3],
    /// What those cells used.
    pub processor_seconds: [f64; 3],
}

impl Period {
    pub fn absorb(&mut self, other: Self) {
        self.tallies.iter_mut().zip(other.tallies).for_each(|(total, tally)| total.absorb(tally));
        self.processor_seconds.iter_mut().zip(other.processor_seconds).for_each(|(total, used)| *total += used);
    }
}

/// Latencies count from when each request was due.
#[derive(Debug, Serialize)]
pub struct LoadFigures {
    name: String,
    per_second: f64,
    per_second_at_each_core_cell: f64,
    core: Percentiles,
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
}

impl LoadFigures {
    pub fn of(name: &str, periods: &[Period], core_cells: u16) -> Self {
        let mut all = Period { seconds: periods.iter().map(|period| period.seconds).sum(), ..Period::default() };
        periods.iter().for_each(|period| all.absorb(period.clone()));
        let together = |parts: &[&Latencies]| {
            let mut together = Latencies::default();
            parts.iter().for_each(|part| together.absorb(part));
            together.percentiles()
        };
        let [core, linked_field, dark_field] =
            all.tallies.each_ref().map(|tally| together(&[&tally.writes, &tally.reads, &tally.late_reads]));
        Self {
            name: name.to_owned(),
            per_second: (core.count + linked_field.count + dark_field.count) as f64 / all.seconds,
            per_second_at_each_core_cell: core.count as f64 / all.seconds / f64::from(core_cells),
            core_writes: all.tallies[0].writes.percentiles(),
            core_on_dark_tags: together(&[&all.tallies[0].watched_writes, &all.tallies[0].watched_reads]),
            refused: all.tallies.iter().map(|tally| tally.refusals.count).sum(),
            forbidden_refusals: all.tallies.iter().map(|tally| tally.forbidden_refusals.count).sum(),
            wrong: all.tallies.iter().map(|tally| tally.wrong.count).sum(),
            processors: all.processor_seconds.map(|used| used / all.seconds),
            core,
            linked_field,
            dark_field,
        }
    }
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
        write!(formatter, " ms; {refused} refused, {forbidden_refusals} forbidden refusals, {wrong} wrong")?;
        write!(formatter, "; processors {:.1}", self.processors.iter().format(" + "))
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
        "merged in {}; floor {}; {} of {} cells within {} × floor + {} s; links carried {:.2} × the floor's bytes",
        span(|merge| merge.seconds.unwrap_or(f64::INFINITY)),
        span(|merge| merge.floor_seconds),
        merges.iter().filter(meets_the_aim).count(),
        merges.len(),
        MERGE_AIM.0,
        MERGE_AIM.1,
        bytes(|merge| merge.link_bytes) / bytes(|merge| merge.floor_bytes),
    )
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(formatter, "{}", self.size)?;
        self.loads.iter().try_for_each(|load| writeln!(formatter, "{load}"))?;
        for kind in self.merges.iter().map(|merge| &merge.kind).unique() {
            let merges = self.merges.iter().filter(|merge| merge.kind == *kind).collect_vec();
            writeln!(formatter, "{kind:<28} {}", describe(&merges))?;
        }
        self.notes.iter().try_for_each(|note| writeln!(formatter, "{note}"))?;
        writeln!(
            formatter,
            "checked: {} reads under load, then {} copies of keys",
            self.reads_checked, self.copies_checked
        )?;
        writeln!(formatter, "refusals: {}\nforbidden refusals: {}", self.refusals, self.forbidden_refusals)?;
        writeln!(formatter, "wrong answers: {}", self.wrong_answers)?;
        writeln!(formatter, "clients that broke off: {}", self.broken_loads)?;
        match &self.stopped {
            Some(failure) => write!(formatter, "The storm STOPPED: {failure}"),
            None => write!(formatter, "The storm {}.", if self.passed { "passed" } else { "FAILED" }),
        }
    }
}
