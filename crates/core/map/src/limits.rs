//! What an operator has set for one field cell with `MESH LIMIT`.

use cellmesh_crdt::{CellId, Spans, protocol};
use serde::Serialize;

use crate::{Map, Range, Revision, Setting, Settings, Stretch};

const PREFIX: &str = "limit/";

/// One of a cell's limits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[expect(missing_docs, reason = "each sets a field of `Limits`")]
pub enum Limit {
    Rate,
    Daily,
    MinPriority,
    Knowledge,
}

impl Limit {
    /// Every one.
    pub const ALL: [Self; 4] = [Self::Rate, Self::Daily, Self::MinPriority, Self::Knowledge];

    /// Its name in the command, and among the settings.
    pub fn word(self) -> &'static str {
        match self {
            Self::Rate => "rate",
            Self::Daily => "daily",
            Self::MinPriority => "minpriority",
            Self::Knowledge => "knowledge",
        }
    }
}

/// All that is set for one cell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize)]
pub struct Limits {
    /// What its links to the core may carry each way, all together.
    pub bytes_per_second: Option<u64>,
    /// What they may carry in a day, both ways together.
    pub daily_bytes: Option<u64>,
    /// The lowest priority that they still carry beyond that.
    pub min_priority: Option<i64>,
    /// How many entries of knowledge other cells take on its word, if not the default.
    pub knowledge_entries: Option<u64>,
}

impl Limits {
    /// Whether its links are rationed.
    pub fn is_metered(self) -> bool {
        self.bytes_per_second.or(self.daily_bytes).is_some()
    }
}

impl Settings {
    /// Those of one cell.
    pub fn limits(&self, cell: &CellId) -> Limits {
        let signed = |limit| Some(i64::from_be_bytes(*self.value(&name_of(limit, cell))?.first_chunk()?));
        let amount = |limit| signed(limit).map(i64::unsigned_abs);
        Limits {
            bytes_per_second: amount(Limit::Rate),
            daily_bytes: amount(Limit::Daily),
            min_priority: signed(Limit::MinPriority),
            knowledge_entries: amount(Limit::Knowledge),
        }
    }

    /// Sets a limit, or lifts it.
    pub fn set_limit(&mut self, cell: &CellId, limit: Limit, value: Option<i64>, revision: Revision) {
        self.put(name_of(limit, cell), Setting { revision, value: value.map(|value| value.to_be_bytes().into()) });
    }
}

fn name_of(limit: Limit, cell: &CellId) -> String {
    format!("{PREFIX}{cell}/{}", limit.word())
}

impl Map {
    /// The stretch gets ranges of its own, since a daily quota pauses only whole ones.
    pub(crate) fn set_priority(&mut self, stretch: Stretch, priority: i64) {
        // A voter of 0.6 cuts nothing, and all voters must make the same map of a change.
        let may_cut = self.settings().finished_protocol() >= Some(protocol::V7);
        if may_cut && (priority != 0 || self.policy.priorities.overlaps(&stretch.span())) {
            self.cut_out(stretch, |_| true);
        }
        match priority {
            0 => self.policy_mut().priorities.remove(stretch.span()),
            _ => self.policy_mut().priorities.insert(stretch.span(), priority),
        }
    }

    /// The ranges in which no part has this priority or a higher one. With none given, that is all of them.
    pub fn ranges_below(&self, priority: Option<i64>) -> Spans {
        let is_below = |range: &&Range| {
            let (span, priorities) = (range.span(), &self.policy.priorities);
            let unset = priorities.gaps(&span).next().map(|_| 0);
            let highest = priorities.overlapping(&span).map(|(_, priority)| *priority).chain(unset).max();
            priority.is_none() || highest < priority
        };
        self.ranges().filter(is_below).map(Range::span).collect()
    }
}
