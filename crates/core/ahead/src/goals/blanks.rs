//! Where a cell's own timeline may lack the ages of writes in reach.
//!
//! A peer that has restarted cannot say how old its writes are. Mostly this cell has heard that before, and its earlier date
//! stands. Only where it has not are they due at once.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Spans, without};

use crate::Config;

#[derive(Default)]
pub(super) struct Blanks {
    /// By the second at which they end.
    spans: BTreeMap<u64, Spans>,
    accepted: Spans,
    doubted_since: Option<Duration>,
}

impl Blanks {
    /// Returns the spans that the cell has just taken up, as it does all at a start, or whose word was late for a while.
    pub fn follow(&mut self, accepted: &Spans, doubted: &Spans, config: &Config, now: Duration) -> Spans {
        self.doubted_since = (!doubted.is_empty()).then(|| self.doubted_since.unwrap_or(now));
        let mut new = without(accepted, &std::mem::replace(&mut self.accepted, accepted.clone()));
        // The margin covers a word that is less late.
        if self.doubted_since.is_some_and(|since| now >= since + config.margin() / 3) {
            new.extend(doubted.clone());
        }
        self.spans.entry((now + config.patience()).as_secs() + 1).or_default().extend(new);
        self.spans.retain(|until, _| now.as_secs() < *until);
        self.spans.values().flat_map(Spans::clone).collect()
    }
}
