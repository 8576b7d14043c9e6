//! Where a home's link has failed, though another core cell still hears it.
//!
//! Its writes are then still in reach. If that cell is no replica, it is about to carry a new link, and no word can come until it does.
//!
//! Nor is a cell dark whose link ended while it was held up. It is waited for just as long. And a field cell whose home has fallen
//! silent is not dark while its link to another works, though it may take seconds to find that out and to say so.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Spans, without};

use super::Source;
use crate::Config;

#[derive(Default)]
pub(super) struct Severed {
    /// By the peer.
    gaps: BTreeMap<u64, Gap>,
    /// Until when field cells may not have noticed that a core cell is silent.
    unnoticed_until: Duration,
}

#[derive(Default)]
struct Gap {
    /// What the link synced, and until when a word is waited for.
    spans: Spans,
    until: Duration,
    was_held_up: bool,
    /// The part that last had to wait, and until when it does. A peer says that a word has come just before it passes that on.
    waiting: (Spans, Duration),
}

impl Severed {
    /// Call it for each link that is failing, and once when it has ended.
    pub fn note(&mut self, source: &Source, config: &Config, now: Duration) {
        let was_held_up = source.has_ended && source.is_held_up(now);
        if (source.is_in_core() || was_held_up) && !source.synced.is_empty() {
            let gap = self.gaps.entry(source.peer).or_default();
            (gap.spans, gap.until) = (source.synced.clone(), now + config.patience());
            gap.was_held_up = was_held_up;
        }
    }

    /// Returns the spans that wait for a word.
    pub fn follow(&mut self, sources: &BTreeMap<u64, Source>, config: &Config, now: Duration) -> Spans {
        let sound = || sources.values().filter(|source| source.is_sound_in_core(now));
        let is_back = |source: &Source| !source.has_ended && !source.is_faltering(now) && source.has_spoken();
        self.gaps.retain(|home, gap| now < gap.until && !sources.values().any(|it| it.peer == *home && is_back(it)));
        for (home, gap) in &mut self.gaps {
            let is_heard = sound().any(|source| source.expected.hears.contains_key(home));
            let relays = sound().filter(|source| source.expected.hears.get(home) == Some(&true));
            let waiting = without(&gap.spans, &relays.flat_map(|source| source.expected.held.clone()).collect());
            if (is_heard || gap.was_held_up) && !waiting.is_empty() {
                gap.waiting = (waiting, now + config.tick());
            }
        }
        self.gaps.values().filter(|gap| now < gap.waiting.1).flat_map(|gap| gap.waiting.0.clone()).collect()
    }

    /// Returns the spans that a linked field cell may have synced with a core cell that has just fallen silent.
    pub fn turning(&mut self, sources: &BTreeMap<u64, Source>, config: &Config, now: Duration) -> Spans {
        let is_silent = |source: &&Source| now + config.tick() >= source.heard_at + config.silence;
        let silent = sources.values().filter(|source| source.is_in_core()).filter(is_silent);
        self.unnoticed_until =
            silent.map(|it| it.heard_at + config.patience()).fold(self.unnoticed_until, Duration::max);
        let holders = sources.values().take_while(|_| now < self.unnoticed_until);
        let holders = holders.filter(|source| source.is_holder && source.is_working() && source.expected.has_heard);
        holders.flat_map(|source| without(&source.expected.held, &source.spoken)).collect()
    }

    pub fn is_empty(&self) -> bool {
        self.gaps.is_empty()
    }
}
