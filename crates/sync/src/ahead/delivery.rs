//! Keys that the overlay cannot take: one that is too large, or that the backlog has brought a part of.
//!
//! The link sends such a key before the rest of its backlog, and the fetch is answered once the peer has confirmed it.
//! That cuts the knowledge around the key, which is affordable because such keys are few.

use std::collections::BTreeMap;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Position};

use super::AheadConfig;
use crate::Link;

/// The most keys that one link sends first.
const KEYS_MAX: usize = 256;

/// The keys that a link sends first.
#[derive(Default)]
pub(super) struct Deliveries {
    keys: BTreeMap<Position, Delivery>,
    /// Whether the link has yet to hear of a change.
    has_news: bool,
}

#[derive(Default)]
struct Delivery {
    asked_at: Duration,
    /// What did not arrive in time. Until it has, fetches are refused at once.
    overdue: Knowledge,
}

pub(super) fn has_arrived(goal: &Knowledge, link: &Link) -> bool {
    goal.iter().all(|(span, vector)| link.confirms(span, vector))
}

impl Deliveries {
    pub fn is_idle(&self) -> bool {
        self.keys.is_empty()
    }

    pub fn contains(&self, position: Position) -> bool {
        self.keys.contains_key(&position)
    }

    /// Has the key sent first. Returns whether a fetch may wait for it.
    pub fn start(&mut self, position: Position, link: &Link, now: Duration) -> bool {
        if self.keys.len() >= KEYS_MAX && !self.contains(position) {
            return false;
        }
        let delivery = self.keys.entry(position).or_default();
        (delivery.asked_at, self.has_news) = (now, true);
        has_arrived(&delivery.overdue, link)
    }

    pub fn note_overdue(&mut self, position: Position, goal: Knowledge) {
        self.keys.get_mut(&position).into_iter().for_each(|delivery| delivery.overdue.join(&goal));
    }

    /// Tells the link which keys are still read. Returns whether its sending half must be polled.
    pub fn update(&mut self, link: &Link, config: &AheadConfig, now: Duration) -> bool {
        let count = self.keys.len();
        self.keys.retain(|_, delivery| now < delivery.asked_at + 2 * config.wait_max);
        let has_news = std::mem::take(&mut self.has_news) || self.keys.len() < count;
        if has_news {
            link.set_urgent(self.keys.keys().map(|position| Border::around(*position..=*position)).collect());
            link.hurry();
        }
        has_news
    }
}
