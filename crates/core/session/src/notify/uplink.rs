//! A field cell's one core cell for messages, and how it turns to the next without losing any.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Now, Tier};
use itertools::Itertools;

use super::messages::FOR_PUBLISHING;
use super::recent::{GAP_MAX, Heard};
use super::wire::{Ask, InterestId, Missed};
use super::{Notifier, Publication};

/// While a field cell expects an uplink, its publishers wait once it keeps this much for that.
const UNSENT_BYTES_MAX: usize = 2 << 20;
/// Beyond this many, or with a longer name, a kept loss counts for every channel.
const LOSSES_MAX: usize = 256;
const LOST_NAME_BYTES_MAX: usize = 1024;

#[derive(Default)]
pub(super) struct Uplink {
    pub cell: Option<CellId>,
    /// Since when there has been none.
    lost_at: Option<Duration>,
    /// For how long there was none before this one, if that is made up for.
    pub last_gap: Duration,
    /// The number of the first message that was sent since the cell was last dark.
    pub first_sent: Option<u64>,
    /// Whether the last one went with messages still queued for this cell.
    was_behind: bool,
    /// Whether it had fallen silent.
    was_silent: bool,
    /// Since when there has been this one.
    found_at: Duration,
    /// By user and channel, the last loss that no uplink has surely taken, and its time. A transaction whose answer was lost has
    /// run at the core, so its subscribers are told however long the cell is dark.
    losses: BTreeMap<(String, Option<Blob>), (Dot, Duration)>,
    /// The numbers of the messages that it has yet to take, each with its end in the link's bytes.
    untaken: VecDeque<(u64, u64)>,
    /// When more was last under way to it than it would leave unconfirmed.
    busy_at: Duration,
}

impl Uplink {
    pub fn note_sent(&mut self, number: u64, end: u64) {
        self.untaken.push_back((number, end));
    }

    pub fn keep_loss(&mut self, stamp: Dot, loss: &Publication, now: Duration) {
        let fits = |name: &Blob| self.losses.len() < LOSSES_MAX && name.len() <= LOST_NAME_BYTES_MAX;
        let channel = loss.as_loss(stamp, 0).channel.filter(fits);
        self.losses.insert((loss.user.clone(), channel), (stamp, now));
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
        let (found_at, now) = (self.uplink.found_at, self.polled_at.uptime);
        // A link that brings nothing ends sooner than that.
        self.uplink.losses.retain(|_, (_, at)| now < found_at.max(*at) + 2 * GAP_MAX);
        self.uplink.was_silent = self.uplink.cell.as_ref().is_some_and(|cell| self.stalled.contains_key(cell));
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
        self.uplink.last_gap = self.uplink.lost_at.filter(|_| is_gap_short).map_or(Duration::ZERO, |at| now - at);
        self.uplink.first_sent.take_if(|_| !is_gap_short);
        self.uplink.found_at = now;
        let cell = cell.clone();
        if is_gap_short && !self.messages.heard.is_empty() {
            let away = self.uplink.last_gap + if self.uplink.was_silent { GAP_MAX } else { Duration::ZERO };
            self.post.ask(&cell, FOR_PUBLISHING, Ask::Away(away.as_millis() as u32));
        }
        self.messages.new_hops.push(cell.clone());
        for (_, id) in self.messages.interests_of(&self.post.cell) {
            self.ask_uplink(id, if is_gap_short { Duration::MAX } else { GAP_MAX }, now);
        }
        (self.uplink.lost_at, self.uplink.was_behind) = (None, false);
    }

    /// Call it for a new uplink, before any message is sent again.
    pub(super) fn tell_losses_again(&mut self, now: Now) {
        let losses = self.uplink.losses.clone().into_iter().sorted_by_key(|(_, (stamp, _))| *stamp);
        for ((user, channel), (stamp, at)) in losses {
            let age = now.uptime.saturating_sub(at);
            // A younger one goes in its place among the messages.
            if age >= GAP_MAX + self.uplink.last_gap {
                let age_ms = age.as_millis().try_into().unwrap_or(u32::MAX);
                self.pass_to(&self.next_hops(), (Some(stamp), age_ms), &Publication::loss(channel, &user));
            }
        }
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
