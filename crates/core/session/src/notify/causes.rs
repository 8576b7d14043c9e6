//! A message crosses links sooner than its publisher's writes. So it names them, and they become [causes](cellmesh_forward::Causes)
//! at each cell that it passes.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Knowledge, Now, Vector};
use cellmesh_forward::CAUSE_LIFE;
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::announcer::FeedId;
use super::wire::Tell;
use super::{Notifier, Post, Publication, Topic};
use crate::access::User;
use crate::forward::Table;

const PAST_BYTES_MAX: usize = 4 << 20;
/// A new subscription with more causes than this is told them by ranges.
const TOLD_MAX: usize = 64;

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

/// Those of the last messages. A field cell is sent only what it has subscribers for, so it needs them when it subscribes.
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

    pub fn of(&self, topic: &Topic, table: &Table, now: Duration) -> Vec<(Stretch, Dot)> {
        let matching = self.kept.iter().filter(|it| now < it.at + CAUSE_LIFE && topic.matches(&it.channel));
        let causes = matching.flat_map(|it| it.causes.iter().copied()).collect_vec();
        if causes.len() <= TOLD_MAX {
            return causes;
        }
        let by_range = causes.into_iter().map(|(at, dot)| ((table.index_of(at.start), dot.actor), dot));
        let last = by_range.into_grouping_map().max_by_key(|_, dot| dot.sequence);
        last.into_iter().map(|((range, _), dot)| (table.stretch(range), dot)).sorted_unstable().collect()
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
    pub(super) fn note_causes(&self, causes: &[(Stretch, Dot)], now: Now) {
        let mut writes = Knowledge::default();
        causes.iter().for_each(|(stretch, dot)| writes.raise(&stretch.span(), &Vector::from_iter([*dot])));
        self.forwarder.causes().add(&writes, &self.executor.table.load(), now.uptime);
    }

    /// A false cause holds up reads. So a field cell may name one only in what it holds, or for a user who may do everything.
    pub(super) fn may_name(&self, cell: &CellId, user: &User, (stretch, _): &(Stretch, Dot)) -> bool {
        let mut maps = self.view.map.iter();
        maps.any(|map| map.ranges_in(*stretch).all(|range| range.member(cell).is_some())) || user.limits().is_none()
    }
}
