//! A field cell's one core cell for messages, and how it turns to the next without losing any.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::{CellId, Tier};

use super::Notifier;
use super::recent::{GAP_MAX, Heard};
use super::wire::{Ask, InterestId, Missed};

/// While a field cell expects an uplink, its publishers wait once it keeps this much for that.
const UNSENT_BYTES_MAX: usize = 2 << 20;

#[derive(Default)]
pub(super) struct Uplink {
    pub cell: Option<CellId>,
    /// Since when there has been none.
    lost_at: Option<Duration>,
    /// Whether the last one went with messages still queued for this cell.
    was_behind: bool,
    /// The numbers of the messages that it has yet to take, each with its end in the link's bytes.
    untaken: VecDeque<(u64, u64)>,
    /// When more was last under way to it than it would leave unconfirmed.
    busy_at: Duration,
}

impl Uplink {
    pub fn note_sent(&mut self, number: u64, end: u64) {
        self.untaken.push_back((number, end));
    }
}

impl Notifier {
    /// Whether a field cell has started or lost its uplink so lately that the next would make up for the gap.
    pub(super) fn expects_uplink(&self, now: Duration) -> bool {
        let Uplink { cell, lost_at, .. } = &self.uplink;
        let is_wanted = self.post.tier == Tier::Field && cell.is_none() && !self.view.pauses_messages();
        is_wanted && lost_at.is_none_or(|at| now < at + GAP_MAX)
    }

    /// Until when its publishers wait for that, if they must.
    pub(super) fn awaits_uplink_until(&self, now: Duration) -> Option<Duration> {
        let must_wait = self.expects_uplink(now) && self.messages.recent.bytes > UNSENT_BYTES_MAX;
        self.uplink.lost_at.filter(|_| must_wait).map(|at| at + GAP_MAX)
    }

    /// Call it while the link's outbox is still there.
    pub(super) fn lose_uplink(&mut self) {
        let outbox = self.uplink.cell.take().and_then(|cell| self.post.links.get(&cell));
        self.uplink.was_behind = outbox.is_some_and(|(_, outbox)| outbox.is_peer_behind);
        self.uplink.untaken.clear();
        self.messages.resuming.awaited.clear();
        for id in std::mem::take(&mut self.messages.unconfirmed) {
            self.subscribers.handle_begun(id, true);
        }
    }

    /// Has a field cell choose an uplink if it lacks one, and give it up at its daily quota.
    pub(super) fn follow_uplink(&mut self, now: Duration) {
        if let Some(uplink) = self.uplink.cell.clone().filter(|_| self.view.pauses_messages()) {
            let own = self.messages.interests_of(&self.post.cell);
            own.into_iter().for_each(|(_, id)| self.post.ask(&uplink, id, Ask::HearNoMore));
            self.lose_uplink();
        }
        if self.post.tier == Tier::Core || self.uplink.cell.is_some() {
            return;
        }
        self.uplink.lost_at.get_or_insert(now);
        let is_gap_short = self.expects_uplink(now);
        self.messages.recent.pinned_from.take_if(|_| !is_gap_short);
        let mut cores = self.post.links.iter().filter(|(_, (tier, _))| *tier == Tier::Core);
        let Some((cell, _)) = cores.next().filter(|_| !self.view.pauses_messages()) else { return };
        self.uplink.cell = Some(cell.clone());
        self.messages.new_hops.push(cell.clone());
        for (_, id) in self.messages.interests_of(&self.post.cell) {
            self.ask_uplink(id, if is_gap_short { Duration::MAX } else { GAP_MAX }, now);
        }
        (self.uplink.lost_at, self.uplink.was_behind) = (None, false);
    }

    /// Asks for an interest's messages, and first for those that it has missed in this time.
    pub(super) fn ask_uplink(&mut self, id: InterestId, time: Duration, now: Duration) {
        let (Some(uplink), interest) = (&self.uplink.cell, &self.interests[&id]) else { return };
        let (topic, login) = (interest.topic.clone(), self.post.login(uplink, &interest.user));
        let time = now.saturating_sub(self.messages.begun_at[&id]).min(time);
        let heard = self.messages.heard.get(&id).map(Heard::stamps);
        let missed = Missed {
            must_be_whole: self.uplink.was_behind && heard.is_some(),
            heard: heard.unwrap_or_default(),
            within_ms: time.as_millis().try_into().unwrap_or(u32::MAX),
        };
        self.messages.unconfirmed.extend((!topic.is_of_keys()).then_some(id));
        self.messages.resuming.awaited.extend((missed.within_ms > 0).then_some(id));
        self.post.ask(uplink, id, Ask::HearStamped { topic, login, missed });
        (self.subscribers.count(id) > 1).then(|| self.tell_subscriber_count(id));
    }

    /// Keeps the messages that the uplink has yet to take, however old or many they are.
    pub(super) fn pin_untaken(&mut self, now: Duration) {
        let Uplink { cell: Some(cell), untaken, busy_at, .. } = &mut self.uplink else { return };
        let outbox = &self.post.links[cell].1;
        while untaken.pop_front_if(|(_, end)| *end <= outbox.confirmed_bytes()).is_some() {}
        if outbox.awaits_confirmation() {
            *busy_at = now;
        }
        self.messages.recent.pinned_from =
            untaken.front().filter(|_| now < *busy_at + GAP_MAX).map(|(number, _)| *number);
    }

    /// When that must be looked at again.
    pub(super) fn pin_ends_at(&self) -> Option<Duration> {
        self.uplink.cell.as_ref().and(self.messages.recent.pinned_from).map(|_| self.uplink.busy_at + GAP_MAX)
    }
}
