//! Writes that came unannounced over a link whose word was late, and so may be as old as that word.
//!
//! They cross links that keep up before any goal names them. So their dates are passed on by themselves, before the doubt ends.
//! Taking all that crosses those links meanwhile to be as old would make a whole range fall due for one late ship.

use std::time::Duration;

use cellmesh_crdt::{Knowledge, Spans};

use crate::Config;

#[derive(Default)]
pub(super) struct Stragglers {
    /// Those that a field cell has from the core, which need not be told, and the others.
    from_core: Knowledge,
    others: Knowledge,
    /// How often they have grown, and when they last did.
    pub count: u64,
    grown_at: Duration,
}

impl Stragglers {
    pub fn add(&mut self, writes: &Knowledge, is_from_core: bool, now: Duration) {
        let all = if is_from_core { &mut self.from_core } else { &mut self.others };
        if !all.covers_all(writes) {
            all.join(writes);
            (self.count, self.grown_at) = (self.count + 1, now);
        }
    }

    /// After a minute they are due by any date.
    pub fn expire(&mut self, config: &Config, now: Duration) {
        if now >= self.grown_at + config.merged {
            (self.from_core, self.others) = Default::default();
        }
    }

    /// Those in these spans of which a peer has yet to hear, if it was `told` of some.
    pub fn untold(&self, spans: &Spans, told: &Knowledge, with_those_from_core: bool) -> Knowledge {
        let parts = [&self.others].into_iter().chain(with_those_from_core.then_some(&self.from_core));
        Knowledge::joined(&Vec::from_iter(parts.map(|writes| writes.over(spans.iter()).lacked_by(told))))
    }
}
