//! Where a cell's own timeline may lack the ages of writes in reach.
//!
//! A peer that has restarted cannot say how old its writes are. Mostly this cell has heard that before, and its earlier date
//! stands. Where a word was late, they are as old as the one before it. Only where the cell is new itself are they due at once.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Spans, without};

use super::words::Expiries;
use crate::Config;

#[derive(Default)]
pub(super) struct Blank {
    /// The spans that the cell has taken up, as it does all at a start.
    pub new: Spans,
    pub late: Expiries,
}

impl Blank {
    pub fn join(&mut self, other: &Self) {
        self.new.extend(other.new.clone());
        self.late.extend(other.late.iter());
    }
}

#[derive(Default)]
pub(super) struct Blanks {
    /// By the second at which they end.
    recent: BTreeMap<u64, Blank>,
    accepted: Spans,
}

impl Blanks {
    /// Returns those of the last few seconds.
    pub fn follow(&mut self, accepted: &Spans, late: Expiries, config: &Config, now: Duration) -> Blank {
        let new = without(accepted, &std::mem::replace(&mut self.accepted, accepted.clone()));
        self.recent.entry((now + config.patience()).as_secs() + 1).or_default().join(&Blank { new, late });
        self.recent.retain(|until, _| now.as_secs() < *until);
        let mut all = Blank::default();
        self.recent.values().for_each(|blank| all.join(blank));
        all
    }
}
