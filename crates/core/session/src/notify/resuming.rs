//! A new uplink sends what a field cell has missed for one subscription after another. This restores each publisher's order.

use std::collections::BTreeSet;

use cellmesh_crdt::Dot;
use itertools::Itertools;

use super::wire::{Event, InterestId};

#[derive(Default)]
pub(super) struct Resuming {
    /// The interests whose missed messages may still come.
    pub awaited: BTreeSet<InterestId>,
    held: Vec<(Dot, InterestId, Event)>,
}

impl Resuming {
    pub fn hold(&mut self, stamp: Dot, id: InterestId, event: Event) {
        self.held.push((stamp, id, event));
    }

    /// The held messages, once no earlier one can come. Those of one run change places only with each other.
    pub fn release(&mut self) -> Vec<(InterestId, Event)> {
        if self.held.is_empty() || !self.awaited.is_empty() {
            return Vec::new();
        }
        let places = self.held.iter().map(|(stamp, ..)| stamp.actor).zip(0_usize..).sorted();
        let by_run = self.held.drain(..).sorted_by_key(|(stamp, ..)| (stamp.actor, stamp.sequence));
        places.zip(by_run).sorted_by_key(|((_, place), _)| *place).map(|(_, (_, id, event))| (id, event)).collect()
    }
}
