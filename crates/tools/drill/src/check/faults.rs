//! What one check has found. A refusal says nothing of the data, so it must never crowd a wrong value out of the report.

use std::fmt::Display;

use cellmesh_harness::Findings;
use serde::{Deserialize, Serialize};

use crate::load::REFUSALS;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Faults {
    pub wrong: Findings,
    /// The reads that it could not judge, since they were refused or broke off.
    pub refused: Findings,
}

impl Faults {
    /// Files the failure of a read at this cell under its kind.
    pub fn add(&mut self, cell: impl Display, fault: &anyhow::Error) {
        let cause = fault.root_cause();
        let is_refusal = REFUSALS.iter().any(|code| cause.to_string().split(' ').next() == Some(code));
        let findings = if is_refusal || cause.is::<std::io::Error>() { &mut self.refused } else { &mut self.wrong };
        findings.add(format_args!("at {cell}: {fault:#}"));
    }

    pub fn count(&self) -> u64 {
        self.wrong.count + self.refused.count
    }

    pub fn absorb(&mut self, other: Self) {
        self.wrong.absorb(other.wrong);
        self.refused.absorb(other.refused);
    }
}

impl From<Findings> for Faults {
    fn from(wrong: Findings) -> Self {
        Self { wrong, refused: Findings::default() }
    }
}
