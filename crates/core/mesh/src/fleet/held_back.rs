//! Tells the core of the writes that a daily quota holds back, which no link reports.

use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};

use super::unsent::writes_near;
use super::{Message, Surroundings};

/// These words cost money too. So the first goes at once, and each gap is twice the last.
const GAP_MIN: Duration = Duration::from_secs(1);
const GAP_MAX: Duration = Duration::from_secs(300);

#[derive(Default)]
pub(crate) struct HeldBack {
    /// About what they would take on a link.
    pub bytes: u64,
    /// The one core cell that is told, and the last word on its present link.
    told: Option<(CellId, Message)>,
    again_at: Duration,
    gap: Duration,
}

impl HeldBack {
    pub(super) fn forget(&mut self, cell: &CellId) {
        self.told.take_if(|(to, _)| to == cell);
    }

    /// Returns the uptime at which there is more to tell.
    pub(super) fn poll(&mut self, outbox: &mut Vec<(CellId, Message)>, around: &Surroundings) -> Option<Duration> {
        let (paused, now) = (around.replica.paused(), around.now.uptime);
        if paused.is_empty() {
            self.told = None;
            return None;
        }
        let mut cores = around.peers.iter().filter(|(_, peer)| peer.tier == Tier::Core).map(|(cell, _)| cell);
        let to = self.told.as_ref().map(|(to, _)| to).or_else(|| cores.next())?.clone();
        let writes = writes_near(around.own.name(), &around.known.over(paused.iter()), around.map);
        let word = (to, Message::HeldBack(writes, self.bytes));
        match &self.told {
            Some(told) if *told == word => return None,
            Some(_) if now < self.again_at => return Some(self.again_at),
            Some(_) if now < self.again_at + self.gap => self.gap = (self.gap * 2).min(GAP_MAX),
            _ => self.gap = GAP_MIN,
        }
        self.again_at = now + self.gap;
        outbox.push(self.told.insert(word).clone());
        None
    }
}
