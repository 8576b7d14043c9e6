//! Where a home's link has failed, though another core cell still hears it.
//!
//! Its writes are then still in reach. If that cell is no replica, it is about to carry a new link, and no word can come until it does.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Spans, without};

use super::Source;
use crate::Config;

/// By the home.
#[derive(Default)]
pub(super) struct Severed(BTreeMap<u64, Gap>);

#[derive(Default)]
struct Gap {
    /// What the link synced, and until when a word is waited for.
    spans: Spans,
    until: Duration,
    /// The part that last had to wait, and until when it does. A peer says that a word has come just before it passes that on.
    waiting: (Spans, Duration),
}

impl Severed {
    /// Call it for each link that is failing, and once when it has ended.
    pub fn note(&mut self, source: &Source, config: &Config, now: Duration) {
        if source.is_in_core() && !source.synced.is_empty() {
            let gap = self.0.entry(source.peer).or_default();
            (gap.spans, gap.until) = (source.synced.clone(), now + config.patience());
        }
    }

    /// Returns the spans that wait for a word.
    pub fn follow(&mut self, sources: &BTreeMap<u64, Source>, config: &Config, now: Duration) -> Spans {
        let sound = || sources.values().filter(|source| source.is_sound_in_core(now));
        self.0.retain(|home, gap| now < gap.until && !sound().any(|it| it.peer == *home && it.has_spoken()));
        for (home, gap) in &mut self.0 {
            let is_heard = sound().any(|source| source.expected.hears.contains_key(home));
            let relays = sound().filter(|source| source.expected.hears.get(home) == Some(&true));
            let waiting = without(&gap.spans, &relays.flat_map(|source| source.expected.held.clone()).collect());
            if is_heard && !waiting.is_empty() {
                gap.waiting = (waiting, now + config.tick());
            }
        }
        self.0.values().filter(|gap| now < gap.waiting.1).flat_map(|gap| gap.waiting.0.clone()).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}
