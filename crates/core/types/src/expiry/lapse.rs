//! The record that a key's life ended and the key was started anew.
//!
//! Adding to an expired key deletes nothing, because a dark cell may have given it a longer life. The writer replaces
//! the deadlines by a *lapse*, which names the writes that had ended. They stay stored and hidden. Each later deadline
//! names what its setter took for ended, so a life that is concurrent with a lapse can *overrule* it: only what both
//! took for ended then stays hidden.
//!
//! Each lapse takes in the one before, so a key has one however often it starts anew.

use cellmesh_crdt::{Dot, Unit};
use serde::{Deserialize, Serialize};

use super::has_passed;
use super::stored::Dots;
use super::stretches::Stretches;
use crate::payload;

/// The name of the part that holds a key's lapses.
pub(super) const LAPSES: &[u8] = &[0; 3];

/// The name of the part in which a keeper notes the [`Past`] that it will delete once that is settled.
pub(super) const EARLIER_PAST: &[u8] = &[0, 0, 1];

/// What a cell took for ended.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Past {
    /// When the last life ended.
    pub(super) ended_ms: u64,
    /// When the key was started anew after that.
    pub(super) restarted_ms: u64,
    pub(super) writes: Stretches,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Lapse {
    /// All but `claimed`.
    pub(super) past: Past,
    /// When the life before the last one ended, or 0.
    pub(super) earlier_ended_ms: u64,
    /// The writes that were made under the last deadlines. They live on if a longer life had replaced those.
    pub(super) claimed: Stretches,
    /// Those deadlines, and their roots.
    pub(super) line: (Dots, Dots),
}

/// A live deadline, as far as it bears on lapses.
pub(super) struct Life<'a> {
    /// When the first deadline of its line was set.
    pub(super) began_ms: u64,
    /// `None` for `PERSIST`.
    pub(super) at_ms: Option<u64>,
    pub(super) past: &'a Past,
    /// The highest dot of each actor that its setter saw.
    pub(super) seen: Vec<Dot>,
}

impl Past {
    pub(super) fn read_earlier(expiry: &Unit) -> Option<Self> {
        expiry.versions(EARLIER_PAST).iter().find_map(payload::decode)
    }
}

impl Lapse {
    pub(super) fn read_all(expiry: &Unit) -> impl Iterator<Item = Self> {
        expiry.versions(LAPSES).iter().filter_map(payload::decode)
    }

    pub(super) fn has(&self, dot: Dot) -> bool {
        self.past.writes.has(dot) || self.claimed.has(dot)
    }

    pub(super) fn writes(&self) -> Stretches {
        self.past.writes.iter().chain(self.claimed.iter()).collect()
    }

    /// The same with nothing set apart.
    pub(super) fn to_past(&self) -> Past {
        Past { writes: self.writes(), ..self.past }
    }

    /// Whether a life that ends at this time was still going when the key was started anew. The reader's clock bounds
    /// that moment, so that a cell whose clock is ahead ends no other cell's life.
    pub(super) fn is_outlasted_by(&self, at_ms: Option<u64>, clock_ms: u64) -> bool {
        at_ms.is_none_or(|at_ms| !has_passed(at_ms, self.past.restarted_ms.min(clock_ms)))
    }

    /// Whether the life was set before its cell saw this end, and goes on beyond it.
    pub(super) fn is_overruled_by(&self, life: &Life, clock_ms: u64) -> bool {
        self.is_outlasted_by(life.at_ms, clock_ms) && {
            let disputed: Stretches = self.writes().iter().filter(|ended| !life.past.writes.has_all(*ended)).collect();
            !disputed.is_empty() && (self.began_before_the_end(life) || Self::was_set_for(&disputed, life))
        }
    }

    /// A rate limit at another cell starts life after life, and none of them is meant to keep this cell's old counts.
    /// A `PERSIST` is meant for whatever the key holds elsewhere.
    fn began_before_the_end(&self, life: &Life) -> bool {
        let mut ends_ms = [self.earlier_ended_ms, self.past.ended_ms].into_iter();
        ends_ms
            .find(|end_ms| *end_ms > life.past.ended_ms)
            .is_some_and(|end_ms| life.at_ms.is_none() || life.began_ms <= end_ms)
    }

    /// Whether its setter saw some of these writes, and took them for live.
    fn was_set_for(writes: &Stretches, life: &Life) -> bool {
        let seen = writes.common(&life.seen.iter().map(|last| (1, *last)).collect());
        seen.iter().any(|(_, last)| !life.past.writes.has(last))
    }

    /// The part of it that had ended in an earlier past.
    pub(super) fn within(&self, past: &Past) -> Self {
        Self { past: Past { writes: self.writes().common(&past.writes), ..*past }, ..Self::default() }
    }

    /// One lapse for two concurrent ones.
    pub(super) fn join(self, other: Self) -> Self {
        let (later, earlier) = if self.past.ended_ms < other.past.ended_ms { (other, self) } else { (self, other) };
        let is_same_end = later.past.ended_ms == earlier.past.ended_ms;
        let is_same_line = later.line == earlier.line;
        let (ended, claimed) = match is_same_line {
            true => (earlier.past.writes.clone(), earlier.claimed.clone()),
            false => (earlier.writes(), Stretches::default()),
        };
        let end_before_ms = if is_same_end { earlier.earlier_ended_ms } else { earlier.past.ended_ms };
        Self {
            past: Past {
                ended_ms: later.past.ended_ms,
                restarted_ms: later.past.restarted_ms.max(earlier.past.restarted_ms),
                writes: later.past.writes.iter().chain(ended.iter()).collect(),
            },
            earlier_ended_ms: later.earlier_ended_ms.max(end_before_ms),
            claimed: later.claimed.iter().chain(claimed.iter()).collect(),
            line: later.line,
        }
    }
}
