//! A message crosses links sooner than its publisher's writes. So it names them, and they become [causes](cellmesh_forward::Causes)
//! at each cell that has a subscriber for it, or soon gets one.

use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Knowledge, Vector};
use cellmesh_map::Stretch;
use itertools::Itertools;

use super::announcer::FeedId;
use super::wire::Tell;
use super::{Notifier, Publication, Topic};
use crate::access::User;

impl Notifier {
    /// Has the cell of an interest that begins follow the causes of the topic's last messages.
    pub(super) fn tell_causes_of_topic(&mut self, id: &FeedId, topic: &Topic, now: Duration) {
        let causes = self.messages.past_causes.tell_of_topic(topic, &id.0, &self.executor.table.load(), now);
        self.tell_causes(id, causes, now);
    }

    /// Has the cell of an interest follow the causes of the message that has just come.
    pub(super) fn tell_causes_of_message(&mut self, id: &FeedId, message: (Actor, &Publication), now: Duration) {
        let causes = self.messages.past_causes.tell_of_message(message, &id.0, &self.executor.table.load(), now);
        self.tell_causes(id, causes, now);
    }

    fn tell_causes(&mut self, id: &FeedId, causes: Vec<(Stretch, Dot)>, now: Duration) {
        if causes.is_empty() {
            return;
        }
        match id.0 == self.post.cell {
            true => self.note_causes(&causes, now),
            false => self.post.tell(id, Tell::Causes(causes)),
        }
    }

    pub(super) fn note_causes(&self, causes: &[(Stretch, Dot)], now: Duration) {
        let (table, mut in_ranges) = (self.executor.table.load(), Knowledge::default());
        let at_keys = causes.iter().filter(|(at, _)| at.start == at.end).map(|(at, dot)| (at.start, *dot));
        self.forwarder.causes().add_keys(&at_keys.collect_vec(), &table, now);
        for (stretch, dot) in causes.iter().filter(|(at, _)| at.start < at.end) {
            in_ranges.raise(&stretch.span(), &Vector::from_iter([*dot]));
        }
        self.forwarder.causes().add(&in_ranges, &table, now);
    }

    /// A false cause holds up reads. So a field cell may name one only in what it holds, or for a user who may do everything.
    pub(super) fn may_name(&self, cell: &CellId, user: &User, (stretch, _): &(Stretch, Dot)) -> bool {
        let mut maps = self.view.map.iter();
        maps.any(|map| map.ranges_in(*stretch).all(|range| range.member(cell).is_some())) || user.limits().is_none()
    }
}
