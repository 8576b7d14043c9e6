//! Peers whose links come up, bring no write and die, as they do on a line that drops large packets.
//!
//! Such a peer is not dark between two of them. So what has been lost with its links still counts: the words that it owed, with
//! their age, and the writes that it had named.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::Spans;

use super::Source;
use crate::Config;

/// One link may have been cut as it came up.
const COUNT_MIN: usize = 2;

/// What a link that has stopped working has come to.
pub(super) enum Yield {
    /// It had nothing to bring, or has brought some of it.
    Fruitful,
    /// It has brought nothing in these spans.
    Barren(Spans),
}

/// By the peer. A field cell's links to the core share one line, and count as one peer's.
#[derive(Default)]
pub(super) struct Barren {
    runs: BTreeMap<Option<u64>, Run>,
}

#[derive(Default)]
struct Run {
    count: usize,
    spans: Spans,
    /// When the last link stopped.
    at: Duration,
}

impl Barren {
    pub fn note(&mut self, source: &Source, outcome: Yield, now: Duration) {
        let peer = (!source.is_uplink).then_some(source.peer);
        match outcome {
            Yield::Fruitful => drop(self.runs.remove(&peer)),
            Yield::Barren(spans) => {
                let run = self.runs.entry(peer).or_default();
                (run.count, run.at) = (run.count + 1, now);
                run.spans.extend(spans);
            }
        }
    }

    /// Returns the spans in which another link is about to come.
    pub fn follow(&mut self, config: &Config, now: Duration) -> Spans {
        // A field cell may try each of its other homes in between.
        self.runs.retain(|_, run| now < run.at + config.merged);
        let lasting = self.runs.values().filter(|run| run.count >= COUNT_MIN && now < run.at + config.patience());
        lasting.flat_map(|run| run.spans.clone()).collect()
    }
}
