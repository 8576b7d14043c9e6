//! Writes that have gone out of reach, and may be back already.
//!
//! A short gap keeps a write's age, and the news that it has ended may be late. So a loss counts as in reach wherever a word is
//! late, and is forgotten only when every word is from after the gap.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};

use super::words::Expiries;
use crate::Config;

/// What reads must allow for.
#[derive(Clone, Default)]
pub(super) struct Outlook {
    pub writes: Knowledge,
    pub words: Expiries,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Gap {
    /// When it is too long for writes to keep their age.
    pub until: Duration,
    /// Whether a field cell lost them towards the core, which need not be told.
    pub is_from_core: bool,
}

impl Gap {
    /// Where some word is too old to say whether they have come back.
    fn doubted(&self, late: &Expiries, config: &Config) -> Spans {
        late.before(self.until + config.word_life())
    }
}

/// Those of one tick are kept together. Each has a number, so that a peer is told of it once.
#[derive(Default)]
pub(super) struct Losses {
    all: BTreeMap<Gap, (u64, Knowledge)>,
    pub count: u64,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    /// It leaves out what is here already. A time that has crossed links comes back a little changed.
    pub fn add(&mut self, gap: Gap, mut writes: Knowledge, config: &Config) {
        for (_, (_, other)) in self.all.iter().filter(|(other, _)| other.until + config.lag() >= gap.until) {
            writes = writes.lacked_by(other);
        }
        if !writes.is_empty() {
            self.count += 1;
            let (number, all) = self.all.entry(Gap { until: config.start_of_tick(gap.until), ..gap }).or_default();
            *number = self.count;
            all.join(&writes);
        }
    }

    /// Drops the writes that are back or have arrived.
    pub fn settle(&mut self, in_reach: &Knowledge, known: &Knowledge) {
        self.all.values_mut().for_each(|(_, writes)| *writes = writes.beyond(in_reach).lacked_by(known));
        self.all.retain(|_, (_, writes)| !writes.is_empty());
    }

    /// Drops what has stayed away for the whole gap. Returns whether there was any.
    pub fn expire(&mut self, late: &Expiries, config: &Config, now: Duration) -> bool {
        let mut has_forgotten = false;
        for (gap, (_, writes)) in self.all.iter_mut().take_while(|(gap, _)| now >= gap.until) {
            let rest = writes.over(gap.doubted(late, config).iter());
            has_forgotten |= rest != *writes;
            *writes = rest;
        }
        self.all.retain(|_, (_, writes)| !writes.is_empty());
        has_forgotten
    }

    /// Adds those that may be back behind these late words.
    pub fn add_hidden(&self, in_reach: &mut Knowledge, late: &Expiries, config: &Config) {
        self.all.iter().for_each(|(gap, (_, writes))| in_reach.join(&writes.over(gap.doubted(late, config).iter())));
    }

    pub fn whole(&self) -> Knowledge {
        Knowledge::joined(self.all.values().map(|(_, writes)| writes))
    }

    /// What a peer has yet to be told, if it has heard of the first `told_count` over the spans `told`.
    pub fn news<'a>(
        &'a self,
        (told_count, told): (u64, &Spans),
        spans: &'a Spans,
    ) -> impl Iterator<Item = (Gap, Knowledge)> + 'a {
        let new_spans = if self.is_empty() { Spans::new() } else { without(spans, told) };
        self.all.iter().map(move |(gap, (number, writes))| {
            (*gap, writes.over(if *number > told_count { spans } else { &new_spans }.iter()))
        })
    }
}
