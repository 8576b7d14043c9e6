//! What the drill found, for people and as JSON.

use std::fmt;

use bytesize::ByteSize;
use cellmesh_harness::{Findings, Traffic};
use serde::Serialize;

use crate::load::Tally;
use crate::{Latencies, Percentiles};

/// The result of one drill.
#[derive(Debug, Serialize)]
pub struct Report {
    /// The merge ended, no answer was wrong and no refusal was forbidden.
    pub passed: bool,
    pub(super) wrong_answers: u64,
    pub(super) wrong_examples: Vec<String>,
    /// Errors that the manual allows, such as `BEHIND` at a core cell.
    pub(super) refusals: Findings,
    /// Other errors, such as `BEHIND` at a dark cell.
    pub(super) forbidden_refusals: Findings,
    pub(super) dark_writes: u64,
    pub(super) dark_bytes: u64,
    /// At each dark cell, besides those of the mix.
    pub(super) held_keys: u64,
    pub(super) splits: usize,
    pub(super) moves: usize,
    /// `None` if the merge never ended.
    pub(super) merge_seconds: Option<f64>,
    /// When every key had been read at every replica: an upper bound on the merge time.
    pub(super) merge_confirmed_seconds: Option<f64>,
    /// `None` without a cap.
    pub(super) floor_seconds: Option<f64>,
    pub(super) floor_bytes: u64,
    pub(super) link_bytes: u64,
    /// Without the bytes of reading ahead.
    pub(super) link_bytes_over_floor: f64,
    pub(super) links: Vec<LinkReport>,
    pub(super) calm: Tiers,
    pub(super) merging: Tiers,
    pub(super) reading_ahead: ReadingAhead,
    pub(super) reads_checked: u64,
    pub(super) replica_reads_checked: usize,
    pub(super) items_checked: usize,
    /// Items for which the known order of writes leaves one legal outcome.
    pub(super) items_checked_exactly: usize,
    pub(super) merge_progress: Vec<ProgressPoint>,
    pub(super) link_progress: Vec<LinkPoint>,
    pub(super) total_seconds: f64,
}

#[derive(Debug, Serialize)]
pub struct LinkReport {
    pub cell: String,
    pub floor: Traffic,
    pub carried: Traffic,
}

/// Reads during the merge.
#[derive(Debug, Serialize)]
pub struct ReadingAhead {
    /// This and the next are the returning cells' own counts.
    pub fetched_reads: u64,
    pub fetch_bytes: u64,
    pub reads_checked: u64,
    /// Those of them that the oracle found to lack a write from the blackout.
    pub reads_behind: u64,
    /// From links up until the last of those was sent.
    pub last_behind_seconds: f64,
}

impl fmt::Display for ReadingAhead {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { fetched_reads, reads_checked, reads_behind, last_behind_seconds, .. } = self;
        let cost = ByteSize(self.fetch_bytes).display().si();
        write!(formatter, "{fetched_reads} fetches for {cost}; {reads_behind} of {reads_checked} reads were behind, ")?;
        write!(formatter, "none after {last_behind_seconds:.1} s")
    }
}

#[derive(Debug, Serialize)]
pub struct ProgressPoint {
    pub seconds: f64,
    pub merged_share: f64,
}

/// What each returning cell's link had carried at some time after its return.
#[derive(Debug, Serialize)]
pub struct LinkPoint {
    pub seconds: f64,
    pub carried: Vec<Traffic>,
}

/// Open-loop latencies, counted from when each request was due.
#[derive(Debug, Serialize)]
pub struct Tiers {
    core_writes: Percentiles,
    core_reads: Percentiles,
    field_writes: Percentiles,
    field_reads: Percentiles,
    /// At cells that never go dark, on the tags of those that do.
    bystander_writes: Percentiles,
    bystander_reads: Percentiles,
    /// At field cells, sent over 60 s after the return. They are not among `field_reads`.
    late_field_reads: Percentiles,
}

impl Tiers {
    pub(super) fn of([core, field]: &[Tally; 2]) -> Self {
        let both = |part: fn(&Tally) -> &Latencies| {
            let mut both = part(core).clone();
            both.absorb(part(field));
            both.percentiles()
        };
        let mut core_reads = core.reads.clone();
        core_reads.absorb(&core.late_reads);
        Self {
            bystander_writes: both(|tally| &tally.watched_writes),
            bystander_reads: both(|tally| &tally.watched_reads),
            late_field_reads: field.late_reads.percentiles(),
            core_writes: core.writes.percentiles(),
            core_reads: core_reads.percentiles(),
            field_writes: field.writes.percentiles(),
            field_reads: field.reads.percentiles(),
        }
    }
}

impl fmt::Display for Tiers {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let groups = [
            ("core", self.core_writes, self.core_reads),
            ("; field", self.field_writes, self.field_reads),
            ("; bystanders", self.bystander_writes, self.bystander_reads),
        ];
        for (name, writes, reads) in groups {
            write!(formatter, "{name}: writes {:.1} ms, reads {:.1} ms", writes.p99_ms, reads.p99_ms)?;
        }
        if self.late_field_reads.count > 0 {
            write!(formatter, "; field reads after 60 s: {:.1} ms", self.late_field_reads.p99_ms)?;
        }
        Ok(())
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let size = |bytes| ByteSize(bytes).display().si();
        let seconds =
            |time: Option<f64>, otherwise: &str| time.map_or(otherwise.to_owned(), |time| format!("{time:.2} s"));
        let wrong =
            Findings { count: self.wrong_answers, examples: self.wrong_examples.clone(), ..Findings::default() };
        let rows = [
            ("in the dark", format!("{} writes, {}", self.dark_writes, size(self.dark_bytes))),
            ("also held", format!("{} keys at each dark cell", self.held_keys)),
            ("meanwhile", format!("{} splits, {} moves", self.splits, self.moves)),
            ("merge time", seconds(self.merge_seconds, "it never ended")),
            ("floor", seconds(self.floor_seconds, "none, as the links have no cap")),
            (
                "link bytes",
                format!("{}, {:.2} × the floor's without fetches", size(self.link_bytes), self.link_bytes_over_floor),
            ),
            ("reading ahead", self.reading_ahead.to_string()),
            ("p99, calm", self.calm.to_string()),
            ("p99, merging", self.merging.to_string()),
            (
                "checked",
                format!(
                    "{} reads under load, then {} copies of keys; {} of {} items have only one legal value",
                    self.reads_checked, self.replica_reads_checked, self.items_checked_exactly, self.items_checked
                ),
            ),
            ("refusals", self.refusals.to_string()),
            ("forbidden", self.forbidden_refusals.to_string()),
            ("wrong answers", wrong.to_string()),
        ];
        rows.iter().try_for_each(|(label, value)| writeln!(formatter, "{label:<14} {value}"))?;
        write!(formatter, "The drill {} in {:.0} s.", if self.passed { "passed" } else { "FAILED" }, self.total_seconds)
    }
}
