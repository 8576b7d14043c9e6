//! Fetching a backlog's keys before they are read.
//!
//! Where clients read many different keys, most reads are a key's first in a minute, and each would wait for a round trip once
//! the backlog is due. So the keys that have been read before, and those that lists name there, are fetched shortly before what
//! they lack falls due.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Border, Spans};

use crate::lists::Lists;
use crate::{Config, Name, name_of};

/// Until so many different keys have been read, no other is fetched.
const READ_KEYS_MIN: usize = 32;
const READ_KEYS_MAX: usize = 1 << 14;

/// The keys that one tick looks at.
const KEYS_PER_TICK: usize = 1024;

#[derive(Default)]
pub(crate) struct Foresight {
    /// The keys that reads have found behind, each with the last time, and the backlogs in which they lie.
    read_keys: BTreeMap<Name, Duration>,
    read_spans: Spans,
    /// What is left of this pass over the keys, and when it began.
    names: VecDeque<Name>,
    began_at: Duration,
}

impl Foresight {
    /// A default read has found that this key lacks some of the writes in reach. `slow` is where backlogs lie.
    pub fn note_read(&mut self, name @ (position, key): &Name, slow: &Spans, now: Duration) {
        if let Some(backlog) = slow.overlapping(Border::around_key(*position, key)).next() {
            self.read_spans.insert(backlog.clone());
            if self.read_keys.len() < READ_KEYS_MAX || self.read_keys.contains_key(name) {
                self.read_keys.insert(name.clone(), now);
            }
        }
    }

    /// Begins the next pass if that is due.
    pub fn follow(&mut self, lists: &Lists, slow: &Spans, config: &Config, now: Duration) {
        if !self.names.is_empty() || now < self.began_at + config.round() {
            return;
        }
        self.began_at = now;
        self.read_keys.retain(|_, read_at| now < *read_at + config.interest());
        if self.read_keys.is_empty() {
            self.read_spans = Spans::new();
        }
        let read = self.read_keys.keys().filter(|(position, key)| slow.overlaps(&Border::around_key(*position, key)));
        self.names.extend(read.cloned());
        if self.read_keys.len() >= READ_KEYS_MIN {
            let spans = &self.read_spans & slow;
            let named = lists.values().flat_map(|list| list.names(&spans)).map(|key| name_of(key));
            self.names.extend(BTreeSet::from_iter(named.filter(|name| !self.read_keys.contains_key(name))));
        }
    }

    /// Offers the next few keys, up to one that `fetch` returns false for.
    pub fn pursue(&mut self, mut fetch: impl FnMut(&Name) -> bool) {
        (0..KEYS_PER_TICK).map_while(|_| self.names.pop_front_if(|name| fetch(name))).for_each(drop);
    }
}
