//! Fetching a backlog's small keys before they are read.
//!
//! Where clients read many different keys, most reads are a key's first in a minute, and each would wait for a round trip once
//! the backlog is due. So the small keys that lists name there are fetched shortly before what they lack falls due.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, Knowledge, Position, Spans};

use crate::lists::Lists;
use crate::{Config, Name};

/// Until so many different keys have been read, each is left to its own fetch.
const READ_KEYS_MIN: usize = 32;

/// The keys that one tick looks at.
const KEYS_PER_TICK: usize = 1024;

#[derive(Default)]
pub(crate) struct Foresight {
    /// The first keys that reads have found behind, the stretches of the backlog that have had any, and when the last came.
    read_keys: BTreeSet<Position>,
    read_spans: Spans,
    read_at: Duration,
    /// What is left of this pass over the names, and when it began.
    names: VecDeque<Blob>,
    began_at: Duration,
}

impl Foresight {
    /// A default read has found that this key lacks some of the writes in reach.
    pub fn note_read(&mut self, (position, key): &Name, in_reach: &Knowledge, now: Duration) {
        if self.read_keys.len() < READ_KEYS_MIN {
            self.read_keys.insert(*position);
        }
        self.read_spans.extend(in_reach.stretches_over(Border::around_key(*position, key)).cloned());
        self.read_at = now;
    }

    /// Begins the next pass if that is due.
    pub fn follow(&mut self, lists: &Lists, config: &Config, now: Duration) {
        if now >= self.read_at + 2 * config.merged {
            *self = Self::default();
        }
        if self.names.is_empty() && self.read_keys.len() >= READ_KEYS_MIN && now >= self.began_at + config.round() {
            let names = lists.values().flat_map(|list| self.read_spans.iter().flat_map(|span| list.names(span)));
            (self.names, self.began_at) = (BTreeSet::from_iter(names).into_iter().cloned().collect(), now);
        }
    }

    /// Offers the next few keys, up to one that `fetch` returns false for.
    pub fn pursue(&mut self, mut fetch: impl FnMut(&Blob) -> bool) {
        (0..KEYS_PER_TICK).map_while(|_| self.names.pop_front_if(|key| fetch(key))).for_each(drop);
    }
}
