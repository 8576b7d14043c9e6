//! What the overlay cannot take: a key that is too large or half merged, and the span of a walk over keys.
//!
//! The link sends it before the rest of its backlog. That cuts the knowledge around it, which is affordable because such
//! keys and spans are few.

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Position, Span, Spans};
use cellmesh_replica::Replica;

use super::AheadConfig;
use super::overlay::versions;
use crate::Link;

/// The most keys, and spans, that one link sends first.
const KEYS_MAX: usize = 256;

/// A span is judged by this many units at most, so that fetches wait little meanwhile.
const JUDGED_UNITS_MAX: usize = 1 << 16;

/// What a link sends first.
#[derive(Default)]
pub(super) struct Deliveries {
    keys: BTreeMap<Position, Delivery>,
    /// With when each was last asked for.
    spans: Vec<(Span, Duration)>,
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

/// Whether the link's peer seems to lack no more than this much content in the span.
pub(super) fn lacks_at_most(bytes_max: usize, span: &Span, link: &Link, replica: &Replica) -> bool {
    let (confirmed, mut bytes, mut units) = (link.confirmed(), 0, 0);
    let scanned = replica.snapshot(span).and_then(|snapshot| {
        snapshot.scan(span, |stored| {
            let theirs = confirmed.at(&Border::at(stored.position, &stored.key, &stored.unit.name));
            let is_lacked = versions(std::slice::from_ref(&stored.unit)).any(|version| !theirs.has(version.dot));
            bytes += if is_lacked { stored.key.len() + stored.content_bytes() } else { 0 };
            units += 1;
            if bytes > bytes_max || units >= JUDGED_UNITS_MAX {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            }
        })
    });
    scanned.is_ok() && bytes <= bytes_max
}

impl Deliveries {
    pub fn is_idle(&self) -> bool {
        self.keys.is_empty() && self.spans.is_empty()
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

    pub fn contains_span(&self, span: &Span) -> bool {
        self.spans.iter().any(|(other, _)| other == span)
    }

    /// Has the span sent first, unless too many are.
    pub fn start_span(&mut self, span: &Span, now: Duration) -> bool {
        self.spans.retain(|(other, _)| other != span);
        let has_room = self.spans.len() < KEYS_MAX;
        self.spans.extend(has_room.then(|| (span.clone(), now)));
        self.has_news = true;
        has_room
    }

    pub fn note_overdue(&mut self, position: Position, goal: Knowledge) {
        self.keys.get_mut(&position).into_iter().for_each(|delivery| delivery.overdue.join(&goal));
    }

    /// Tells the link what is still read. Returns whether its sending half must be polled.
    pub fn update(&mut self, link: &Link, config: &AheadConfig, now: Duration) -> bool {
        let count = self.keys.len() + self.spans.len();
        self.spans.retain(|(_, asked_at)| now < *asked_at + config.recheck_after);
        self.keys.retain(|_, delivery| now < delivery.asked_at + 2 * config.wait_max);
        let has_news = std::mem::take(&mut self.has_news) || self.keys.len() + self.spans.len() < count;
        if has_news {
            let keys = self.keys.keys().map(|position| Border::around(*position..=*position));
            link.set_urgent(Spans::from_iter(keys.chain(self.spans.iter().map(|(span, _)| span.clone()))));
            link.hurry();
        }
        has_news
    }
}
