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
    /// The late words of the last look, and what that look added.
    late: Expiries,
    latest: Blank,
}

impl Blanks {
    pub fn follow(&mut self, accepted: &Spans, late: Expiries, config: &Config, now: Duration) {
        let new = without(accepted, &std::mem::replace(&mut self.accepted, accepted.clone()));
        let late = late.over(&late.before((now + config.word_life()).saturating_sub(config.lag())));
        let blank = Blank { new, late: late.clone() };
        self.recent.entry((now + config.patience()).as_secs() + 1).or_default().join(&blank);
        self.recent.retain(|until, _| now.as_secs() < *until);
        let is_known = std::mem::replace(&mut self.late, late) == self.late;
        self.latest = if is_known { Blank { late: Expiries::default(), ..blank } } else { blank };
    }

    /// Those of the last few seconds, for a new link.
    pub fn recent(&self) -> Blank {
        let mut all = Blank::default();
        self.recent.values().for_each(|blank| all.join(blank));
        all
    }

    /// Those that older links do not have yet.
    pub fn latest(&self) -> &Blank {
        &self.latest
    }
}
