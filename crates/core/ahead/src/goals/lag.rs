//! The writes that another home has long had, and that this one lacks. The mesh tells by them that this home limps.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::Knowledge;

use super::Source;
use crate::Config;

#[derive(Default)]
pub(super) struct Lag {
    /// What other homes had at each look, from the last that is old enough to count.
    offered: VecDeque<(Duration, Knowledge)>,
}

impl Lag {
    pub fn is_idle(&self) -> bool {
        self.offered.is_empty()
    }

    /// Takes a look at the links to other core cells, and returns those writes.
    pub fn follow<'a>(
        &mut self,
        homes: impl Iterator<Item = &'a Source>,
        known: &Knowledge,
        config: &Config,
        now: Duration,
    ) -> Knowledge {
        let offered = Knowledge::joined(homes.filter_map(|source| source.goal()?.by_hops().next())).lacked_by(known);
        if offered.is_empty() {
            self.offered.clear();
            return offered;
        }
        let is_old = |(at, _): &(Duration, Knowledge)| *at + config.patience() <= now;
        while self.offered.get(1).is_some_and(is_old) {
            self.offered.pop_front();
        }
        let old = self.offered.front().filter(|look| is_old(look)).map(|(_, old)| old.meet(&offered).lacked_by(known));
        self.offered.push_back((now, offered));
        old.unwrap_or_default()
    }
}
