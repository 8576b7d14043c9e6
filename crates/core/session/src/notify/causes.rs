//! A message crosses links sooner than its publisher's writes. So it names them, and they become [causes](cellmesh_forward::Causes)
//! at each cell that has a subscriber for it, or soon gets one.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::announcer::FeedId;
use super::wire::Tell;
use super::{Notifier, Post, Publication, Topic};
use crate::access::User;

const PAST_BYTES_MAX: usize = 4 << 20;
/// A new subscription takes this many causes of earlier messages, the newest.
const TOLD_MAX: usize = 256;

struct Past {
    at: Duration,
    channel: Blob,
    causes: Vec<(Stretch, Dot)>,
}

impl Past {
    fn bytes(&self) -> usize {
        size_of::<Self>() + self.channel.len() + size_of_val(&self.causes[..])
    }
}

/// Those of the last messages. A cell follows only those that it has subscribers for, so it needs them when it subscribes.
#[derive(Default)]
pub(super) struct PastCauses {
    kept: VecDeque<Past>,
    bytes: usize,
}

impl PastCauses {
    pub fn add(&mut self, Publication { channel, causes, .. }: &Publication, now: Duration) {
        if !causes.is_empty() {
            let past = Past { at: now, channel: channel.clone(), causes: causes.clone() };
            self.bytes += past.bytes();
            self.kept.push_back(past);
        }
        while let Some(old) = self.kept.pop_front_if(|it| self.bytes > PAST_BYTES_MAX || it.at + CAUSE_LIFE <= now) {
            self.bytes -= old.bytes();
        }
    }

    pub fn of(&self, topic: &Topic, now: Duration) -> Vec<(Stretch, Dot)> {
        let matching = self.kept.iter().filter(|it| now < it.at + CAUSE_LIFE && topic.matches(&it.channel));
        matching.rev().flat_map(|it| it.causes.iter().copied()).unique().take(TOLD_MAX).collect()
    }
}

impl Post {
    pub(super) fn tell_causes(&mut self, id: &FeedId, causes: &[(Stretch, Dot)]) {
        if !causes.is_empty() {
            self.tell(id, Tell::Causes(causes.to_vec()));
        }
    }
}

impl Notifier {
    pub(super) fn note_causes(&self, causes: &[(Stretch, Dot)], now: Duration) {
        let writes = causes.iter().map(|(stretch, dot)| (stretch.start, *dot)).collect_vec();
        self.forwarder.causes().add_keys(&writes, &self.executor.table.load(), now);
    }

    /// A false cause holds up reads. So a field cell may name one only in what it holds, or for a user who may do everything.
    pub(super) fn may_name(&self, cell: &CellId, user: &User, (stretch, _): &(Stretch, Dot)) -> bool {
        let mut maps = self.view.map.iter();
        maps.any(|map| map.ranges_in(*stretch).all(|range| range.member(cell).is_some())) || user.limits().is_none()
    }
}
