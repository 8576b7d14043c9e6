//! What has gone out of reach, and may be back already.
//!
//! A short gap keeps a write's age, and the news that it has ended may be late. So a loss counts as in reach wherever a word is
//! late, and is forgotten only when every word is from after the gap.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans, without};
use serde::{Deserialize, Serialize};

use super::words::Expiries;
use crate::Config;
use crate::knowledge::Packed;

/// What one link had in reach, or may have had.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(super) struct Loss {
    /// When the gap is too long for it to keep its age.
    pub until: Duration,
    pub writes: Packed,
    /// The words that the link still owed.
    pub words: Expiries,
    /// The cell at its other end.
    pub peer: u64,
    /// Whether a field cell lost it towards the core, which need not be told.
    pub is_from_core: bool,
}

impl Loss {
    pub fn is_empty(&self) -> bool {
        self.writes.0.is_empty() && self.words.is_empty()
    }

    pub fn over(&self, spans: &Spans) -> Self {
        Self { writes: Packed(self.writes.0.over(spans.iter())), words: self.words.over(spans), ..*self }
    }

    /// Where some word is too old to say whether it has come back.
    fn doubted(&self, late: &Expiries, config: &Config) -> Spans {
        late.before(self.until + config.word_life())
    }
}

/// What reads must allow for.
#[derive(Clone, Default)]
pub(super) struct Outlook {
    pub writes: Knowledge,
    pub words: Expiries,
}

impl Outlook {
    fn add(&mut self, loss: &Loss) {
        self.writes.join(&loss.writes.0);
        self.words.extend(loss.words.iter());
    }
}

/// Each has a number, so that a peer is told of it once.
#[derive(Default)]
pub(super) struct Losses {
    all: Vec<(u64, Loss)>,
    pub count: u64,
}

impl Losses {
    pub fn is_empty(&self) -> bool {
        self.all.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = (u64, &Loss)> {
        self.all.iter().map(|(number, loss)| (*number, loss))
    }

    /// It leaves out what is here already. A time that has crossed links comes back a little changed.
    pub fn add(&mut self, mut loss: Loss, config: &Config) {
        for (_, other) in self.all.iter().filter(|(_, other)| other.until + config.lag() >= loss.until) {
            loss.writes.0 = loss.writes.0.lacked_by(&other.writes.0);
            if other.peer == loss.peer {
                let new = loss.words.iter().flat_map(|(span, expiry)| {
                    Vec::from_iter(other.words.before(expiry + config.lag()).gaps(&span).map(|gap| (gap, expiry)))
                });
                loss.words = new.collect();
            }
        }
        if !loss.is_empty() {
            self.count += 1;
            self.all.push((self.count, loss));
        }
    }

    /// Drops the writes that are back or have arrived.
    pub fn settle(&mut self, in_reach: &Knowledge, known: &Knowledge) {
        self.all.iter_mut().for_each(|(_, it)| it.writes.0 = it.writes.0.beyond(in_reach).lacked_by(known));
        self.all.retain(|(_, loss)| !loss.is_empty());
    }

    /// Drops the words that a peer owed where it now speaks. It tells of its own doubts and losses there.
    pub fn hear_again(&mut self, peer: u64, spoken: &Spans) {
        for (_, loss) in self.all.iter_mut().filter(|(_, loss)| loss.peer == peer) {
            loss.words = loss.words.over(&without(&loss.words.spans(), spoken));
        }
    }

    /// Drops what has stayed away for the whole gap. Returns whether there were such writes.
    pub fn expire(&mut self, late: &Expiries, config: &Config, now: Duration) -> bool {
        let mut has_forgotten = false;
        for (_, loss) in self.all.iter_mut().filter(|(_, loss)| now >= loss.until) {
            let rest = loss.over(&loss.doubted(late, config));
            has_forgotten |= rest.writes != loss.writes;
            *loss = rest;
        }
        self.all.retain(|(_, loss)| !loss.is_empty());
        has_forgotten
    }

    /// Adds those that may be back.
    pub fn add_doubted(&self, outlook: &mut Outlook, late: &Expiries, config: &Config) {
        if !late.is_empty() {
            self.all.iter().for_each(|(_, loss)| outlook.add(&loss.over(&loss.doubted(late, config))));
        }
    }

    pub fn whole(&self) -> Outlook {
        let mut outlook = Outlook::default();
        self.all.iter().for_each(|(_, loss)| outlook.add(loss));
        outlook
    }

    /// What a peer has yet to be told, if it has heard of the first `told_count` over the spans `told`.
    pub fn news(&self, (told_count, told): (u64, &Spans), spans: &Spans) -> impl Iterator<Item = Loss> {
        let new_spans = without(spans, told);
        self.iter().map(move |(number, loss)| loss.over(if number > told_count { spans } else { &new_spans }))
    }
}
