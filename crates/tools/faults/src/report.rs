//! What the fault suite found, for people and as JSON.

use std::collections::BTreeMap;
use std::fmt;

use cellmesh_harness::Findings;
use itertools::Itertools;
use serde::Serialize;

use crate::checker::{MERGED_BOUND, Promise};
use crate::history::{Conditions, Event, Outcome, Reads, Source};
use crate::nemesis::Fault;

/// The result of one run.
#[derive(Debug, Default, Serialize)]
pub struct Report {
    /// No promise was broken.
    pub passed: bool,
    pub(crate) seconds: f64,
    pub(crate) rounds: usize,
    pub(crate) faults: BTreeMap<Fault, u64>,
    pub(crate) requests: BTreeMap<&'static str, u64>,
    pub(crate) keys: usize,
    /// The longest time from the last write of a round until all replicas were seen to agree.
    pub(crate) slowest_agreement_seconds: f64,
    /// The longest wait for a reply from a cell that was running.
    pub(crate) slowest_reply_seconds: f64,
    pub(crate) broken: BTreeMap<Promise, Findings>,
}

impl Report {
    pub(crate) fn count(&mut self, event: &Event, conditions: &Conditions) {
        let linked =
            conditions.backlogs.iter().map(|backlog| &backlog.linked).find(|linked| linked.contains(&event.sent));
        let is_late = linked.is_some_and(|linked| linked.start + MERGED_BOUND <= event.sent);
        let kind = match event.outcome {
            _ if event.source == Source::AllReplicas => "reads of all replicas",
            Outcome::Saved { is_copied: false } => "saved",
            Outcome::Saved { is_copied: true } => "saved and confirmed by WAIT",
            Outcome::Read(_) if linked.is_some() && event.reads() == Reads::Strict => "strict reads behind a backlog",
            Outcome::Read(_) if is_late => "default reads after a minute of backlog",
            Outcome::Read(_) => "reads",
            Outcome::Repeated { .. } => "saved and sent again with MESH ONCE",
            Outcome::Refused(_) => "refused",
            Outcome::NoDocument => "edits of no document",
            Outcome::Uncertain => "uncertain",
            Outcome::Silence => "unanswered",
            Outcome::Nonsense(_) => "illegal replies",
        };
        *self.requests.entry(kind).or_default() += 1;
        if event.cell().is_some_and(|cell| !conditions.was_stopped(cell, event.sent..event.answered)) {
            self.slowest_reply_seconds = self.slowest_reply_seconds.max(event.waited.as_secs_f64());
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let faults = self.faults.iter().map(|(fault, count)| format!("{count} {fault:?}")).join(", ");
        let requests = self.requests.iter().map(|(kind, count)| format!("{count} {kind}")).join(", ");
        writeln!(formatter, "faults     {faults}\nrequests   {requests}, on {} keys", self.keys)?;
        writeln!(formatter, "agreement  within {:.1} s of the last write", self.slowest_agreement_seconds)?;
        writeln!(formatter, "replies    within {:.1} s", self.slowest_reply_seconds)?;
        for (promise, findings) in &self.broken {
            writeln!(formatter, "BROKEN     {promise:?}: {findings}")?;
        }
        let verdict = if self.passed { "Every promise held" } else { "A promise was BROKEN" };
        write!(formatter, "{verdict} in {} rounds and {:.0} s.", self.rounds, self.seconds)
    }
}
