//! Spreads what clients publish.
//!
//! A core cell sends each of its own messages to every other. A field cell has one core cell as its *uplink*, which does that for
//! it, and sends it only the messages that it has subscribers for. So each message takes one way to each cell, and keeps its order.
//! When the uplink changes, both ends send again what is [recent](super::recent). That takes stamps, which protocol 6 lacks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Dot, Now, Tier, Vector, protocol};
use itertools::Itertools;

use super::announcer::FeedId;
use super::causes::PastCauses;
use super::channels::Publication;
use super::recent::{Heard, Recent};
use super::resuming::Resuming;
use super::topic::Event;
use super::wire::{Ask, InterestId, Tell};
use super::{Notifier, Topic};
use crate::access::User;

/// The entry of the wanted links that no interest has.
const FOR_PUBLISHING: InterestId = 0;
/// Field cells must wait while a link to the core has this many times what stops a cell's own publishers.
const RELAY_PAUSE_FILL: usize = 3;
/// What they had under way then may fill it this far.
const RELAY_FILL_MAX: usize = 8;

/// A field cell keeps only its own messages, and sends them all again.
fn recent_bytes_max(tier: Tier) -> usize {
    if tier == Tier::Field { 128 << 10 } else { 4 << 20 }
}

/// A message's stamp, and its age in milliseconds if it is sent again.
type Postmark = (Option<Dot>, u32);

pub(super) struct FieldHearer {
    user: Arc<User>,
    wants_stamps: bool,
    subscriber_count: u32,
}

#[derive(Default)]
pub(super) struct Messages {
    /// The interests of this cell, and of the field cells whose uplink it is. The latter come with their users.
    hearers: BTreeMap<Topic, BTreeMap<FeedId, Option<FieldHearer>>>,
    topics: BTreeMap<FeedId, Topic>,
    name_bytes: usize,
    pub uplink: Option<CellId>,
    /// The interests that the uplink has yet to confirm.
    pub unconfirmed: BTreeSet<InterestId>,
    /// How far uplinks have come with each of this cell's interests.
    heard: BTreeMap<InterestId, Heard>,
    /// For each of those, an uptime at which it had yet to begin.
    begun_after: BTreeMap<InterestId, Duration>,
    pub resuming: Resuming,
    recent: Recent,
    past_causes: PastCauses,
    /// That of the last message of this cell's clients.
    last_stamp: Option<Dot>,
    /// A core cell's first message waits until then for links to the others.
    dials_until: Option<Duration>,
}

impl Messages {
    pub fn bytes(&self) -> usize {
        self.name_bytes + self.topics.len() * 4 * size_of::<FeedId>()
    }

    pub fn add(&mut self, id: FeedId, topic: Topic, hearer: Option<FieldHearer>) {
        self.remove(&id);
        self.name_bytes += topic.name.len();
        self.hearers.entry(topic.clone()).or_default().insert(id.clone(), hearer);
        self.topics.insert(id, topic);
    }

    pub fn remove(&mut self, id: &FeedId) {
        let Some(topic) = self.topics.remove(id) else { return };
        self.name_bytes -= topic.name.len();
        if self.hearers.get_mut(&topic).is_some_and(|ids| ids.remove(id).is_some() && ids.is_empty()) {
            self.hearers.remove(&topic);
        }
    }

    /// Expects no more answer from the uplink for this interest.
    pub fn stop_awaiting(&mut self, id: InterestId) {
        self.unconfirmed.remove(&id);
        self.resuming.awaited.remove(&id);
    }

    /// Takes the uplink's answer to [`Ask::HearStamped`].
    pub fn confirm(&mut self, id: InterestId, after: &Vector, now: Now) {
        self.stop_awaiting(id);
        let heard = self.heard.entry(id).or_default();
        after.dots().for_each(|stamp| _ = heard.note(stamp, now.uptime));
    }

    /// Notes a message from the uplink.
    pub fn is_new(&mut self, id: InterestId, stamp: Dot, now: Now) -> bool {
        self.heard.get_mut(&id).is_some_and(|heard| heard.note(stamp, now.uptime))
    }

    /// The topic's subscribers at all field cells but this one.
    pub fn count_in_field(&self, topic: &Topic, left_out: Option<&CellId>) -> usize {
        let hearers = self.hearers.get(topic).into_iter().flatten().filter(|((cell, _), _)| Some(cell) != left_out);
        hearers.filter_map(|(_, hearer)| Some(hearer.as_ref()?.subscriber_count as usize)).sum()
    }

    fn interests_of(&self, cell: &CellId) -> Vec<FeedId> {
        self.topics.range((cell.clone(), 0)..=(cell.clone(), InterestId::MAX)).map(|(id, _)| id.clone()).collect()
    }
}

impl Notifier {
    pub(super) fn start_hearing(&mut self, id: InterestId) {
        let interest = &self.interests[&id];
        self.messages.add((self.post.cell.clone(), id), interest.topic.clone(), None);
        self.messages.begun_after.entry(id).or_insert(self.polled_at.uptime);
        if let Some(uplink) = &self.messages.uplink {
            let login = self.post.login(uplink, &interest.user);
            let heard = self.messages.heard.get(&id).map(Heard::stamps);
            self.messages.resuming.awaited.extend(heard.is_some().then_some(id));
            let ask = match self.executor.replica.allows(protocol::V7) {
                true => Ask::HearStamped { topic: interest.topic.clone(), login, heard },
                false => Ask::Hear { topic: interest.topic.clone(), login },
            };
            self.post.ask(uplink, id, ask);
            self.messages.unconfirmed.extend((!interest.topic.is_of_keys()).then_some(id));
            (self.subscribers.count(id) > 1).then(|| self.tell_subscriber_count(id));
        }
    }

    pub(super) fn stop_hearing(&mut self, id: InterestId) {
        self.messages.remove(&(self.post.cell.clone(), id));
        self.messages.stop_awaiting(id);
        self.messages.begun_after.remove(&id);
        self.messages.heard.remove(&id);
        self.messages.uplink.iter().for_each(|uplink| self.post.ask(uplink, id, Ask::HearNoMore));
    }

    /// Forgets a cell that has gone, and has a field cell choose an uplink if it lacks one.
    pub(super) fn follow_links(&mut self, gone: Option<&CellId>) {
        gone.iter()
            .flat_map(|cell| self.messages.interests_of(cell))
            .collect_vec()
            .iter()
            .for_each(|id| self.messages.remove(id));
        if self.post.tier == Tier::Core || self.messages.uplink.as_ref().is_some_and(|uplink| Some(uplink) != gone) {
            return;
        }
        let mut cores = self.post.links.iter().filter(|(_, (tier, _))| *tier == Tier::Core);
        self.messages.uplink = cores.next().filter(|_| !self.view.pauses_messages()).map(|(cell, _)| cell.clone());
        self.messages.resuming.awaited.clear();
        std::mem::take(&mut self.messages.unconfirmed)
            .into_iter()
            .for_each(|id| self.subscribers.handle_begun(id, true));
        self.messages.interests_of(&self.post.cell).into_iter().for_each(|(_, id)| self.start_hearing(id));
        for (stamp, publication, age_ms) in self.messages.recent.among(|_| true, self.polled_at.uptime) {
            self.pass_on((Some(stamp), age_ms), &publication);
        }
    }

    /// Has a field cell give up its uplink at its daily quota, and choose one again afterwards.
    pub(super) fn follow_quota(&mut self) {
        match self.messages.uplink.clone() {
            Some(uplink) if self.view.pauses_messages() => {
                let own = self.messages.interests_of(&self.post.cell);
                own.into_iter().for_each(|(_, id)| self.post.ask(&uplink, id, Ask::HearNoMore));
                self.follow_links(Some(&uplink));
            }
            None if !self.view.pauses_messages() && self.post.reaches_core() => self.follow_links(None),
            _ => {}
        }
    }

    /// Takes a linked cell's ask about messages. A field cell's comes with its user, if the password was right.
    pub(super) fn take_message_ask(&mut self, id: FeedId, ask: Ask, user: Option<Arc<User>>, now: Now) {
        match ask {
            Ask::Hear { topic, .. } => {
                if self.add_hearer(&id, topic, user, false) {
                    self.post.tell(&id, Tell::Hearing(true));
                }
            }
            Ask::HearStamped { topic, heard, .. } => {
                if !self.add_hearer(&id, topic, user, true) {
                    return;
                }
                let causes =
                    self.messages.past_causes.of(&self.messages.topics[&id], &self.executor.table.load(), now.uptime);
                self.post.tell_causes(&id, &causes);
                let is_missed = |heard: &Vector, stamp: Dot| !heard.has(stamp) && !stamp.actor.is_of(&id.0);
                let missed = heard.map(|heard| self.messages.recent.among(|it| is_missed(&heard, it), now.uptime));
                for (stamp, publication, _) in missed.into_iter().flatten() {
                    self.deliver((Some(stamp), 0), &publication, |hearer| *hearer == id);
                }
                if self.messages.topics.contains_key(&id) {
                    self.post.tell(&id, Tell::HearingAfter(self.messages.recent.heard.stamps()));
                }
            }
            Ask::HearNoMore => self.messages.remove(&id),
            Ask::Publish { publication, .. } => self.take_published(&id.0, (None, 0), publication, user, now),
            Ask::PublishStamped { stamp, publication, revision, causes, .. } => {
                self.take_published(
                    &id.0,
                    (Some(stamp), 0),
                    Publication { revision, causes, ..publication },
                    user,
                    now,
                );
            }
            Ask::PublishAgain { stamp, publication, revision, causes, age_ms, .. } => {
                self.take_published(
                    &id.0,
                    (Some(stamp), age_ms),
                    Publication { revision, causes, ..publication },
                    user,
                    now,
                );
            }
            Ask::Subscribers(count) => {
                let Messages { topics, hearers, .. } = &mut self.messages;
                if let Some(hearer) = topics.get(&id).and_then(|topic| hearers.get_mut(topic)?.get_mut(&id)?.as_mut()) {
                    hearer.subscriber_count = count;
                }
            }
            Ask::Count { channels, .. } => self.take_count_ask(id, channels, user.as_deref(), now),
            Ask::Listen { .. } | Ask::Stop(_) => {}
        }
    }

    /// Returns whether the field cell's user may hear the topic. If not, it is told so.
    fn add_hearer(&mut self, id: &FeedId, topic: Topic, user: Option<Arc<User>>, wants_stamps: bool) -> bool {
        let has_room = self.messages.bytes() < self.executor.config.notification_bytes_max;
        let Some(user) = user.filter(|user| has_room && topic.is_open_to(user)) else {
            self.post.tell(id, Tell::Hearing(false));
            return false;
        };
        self.messages.add(id.clone(), topic, Some(FieldHearer { user, wants_stamps, subscriber_count: 1 }));
        true
    }

    fn take_published(
        &mut self,
        from: &CellId,
        mark @ (stamp, _): Postmark,
        mut publication: Publication,
        user: Option<Arc<User>>,
        now: Now,
    ) {
        if !self.post.is_field(from) {
            // A depot that returns has old users for a moment.
            let later = publication.revision.and_then(|it| self.executor.users.later_than(&publication.user, it));
            if later.is_none_or(|user| publication.check(&user).is_ok()) {
                self.take_in(mark, &publication, None, now);
            }
        } else if stamp.is_none_or(|it| it.actor.is_of(from))
            && let Some(user) = user.filter(|it| publication.check(it).is_ok())
        {
            publication.causes.retain(|cause| self.may_name(from, &user, cause));
            self.dial_cores(now);
            self.take_in(mark, &publication, Some(from), now);
            // The last uplink may have reached only some cells.
            self.pass_on(mark, &publication);
        }
    }

    /// Delivers a message, unless it is a repeat. The field cell that it came from is left out.
    fn take_in(&mut self, mark @ (stamp, _): Postmark, publication: &Publication, from: Option<&CellId>, now: Now) {
        let (own, bytes_max) = (self.post.cell.clone(), recent_bytes_max(self.post.tier));
        let is_source = |cell: &CellId| Some(cell) == from || stamp.is_some_and(|it| it.actor.is_of(cell));
        if stamp.is_none_or(|stamp| self.messages.recent.add(stamp, publication, bytes_max, now.uptime)) {
            // A client may subscribe just too late for it, and then read. The publisher's own cell shows its writes anyway.
            if stamp.is_some() && !is_source(&own) {
                self.note_causes(&publication.causes, now);
            }
            if self.post.tier == Tier::Core {
                self.messages.past_causes.add(publication, now.uptime);
            }
            self.deliver(mark, publication, |(cell, _)| *cell == own || !is_source(cell));
        }
    }

    /// Gives a message to the chosen interests, here and at field cells. One here that began after it is left out.
    fn deliver(&mut self, (stamp, age_ms): Postmark, publication: &Publication, is_chosen: impl Fn(&FeedId) -> bool) {
        let event = Event::message(publication.channel.clone(), publication.text.clone());
        let published_at = self.polled_at.uptime.checked_sub(Duration::from_millis(age_ms.into()));
        let is_later = |id| age_ms > 0 && self.messages.begun_after.get(id).copied() > published_at;
        let mut ended = Vec::new();
        for (id, hearer) in Topic::matching(&self.messages.hearers, &publication.channel).flatten() {
            match hearer {
                _ if !is_chosen(id) => {}
                None if is_later(&id.1) => {}
                None => self.subscribers.push(id.1, event.clone(), self.executor.config.notification_bytes_max),
                Some(it) if self.post.has_room(&id.0) && it.user.may_subscribe(&publication.channel, false) => {
                    let tell = match stamp.filter(|_| it.wants_stamps) {
                        Some(stamp) => {
                            self.post.tell_causes(id, &publication.causes);
                            Tell::Published(stamp, event.clone())
                        }
                        None => Tell::Event(event.clone()),
                    };
                    self.post.tell(id, tell);
                }
                Some(_) => ended.push(id.clone()),
            }
        }
        for id in ended {
            self.messages.remove(&id);
            self.post.tell(&id, Tell::Hearing(false));
        }
    }

    /// The cells that are sent the messages which come to this one first.
    pub(super) fn next_hops(&self) -> Vec<CellId> {
        let is_hop = |cell: &&CellId| match self.post.tier {
            Tier::Core => !self.post.is_field(cell),
            Tier::Field => self.messages.uplink.as_ref() == Some(cell),
        };
        self.post.links.keys().filter(is_hop).cloned().collect()
    }

    /// Whether field cells may send more.
    pub(super) fn can_relay(&self) -> bool {
        let mut behind =
            self.post.links.iter().filter(|(_, (tier, it))| *tier == Tier::Core && it.is_overfull(RELAY_PAUSE_FILL));
        self.post.tier == Tier::Field || behind.all(|(cell, _)| self.stalled.contains_key(cell))
    }

    /// Sends on a message of this cell's client, or of a field cell. A link that is silent and full loses it.
    fn pass_on(&mut self, (stamp, age_ms): Postmark, publication: &Publication) {
        let user = self.executor.users.named(&publication.user);
        let takes_it = |cell: &&CellId| {
            !self.post.links[*cell].1.is_overfull(if self.stalled.contains_key(*cell) { 1 } else { RELAY_FILL_MAX })
        };
        for cell in self.next_hops().iter().filter(takes_it).collect_vec() {
            let login = user.as_ref().and_then(|user| self.post.login(cell, user));
            let (mut publication, revision) = (publication.clone(), publication.revision);
            let causes = std::mem::take(&mut publication.causes);
            let ask = match stamp {
                Some(stamp) if age_ms == 0 => Ask::PublishStamped { stamp, publication, revision, causes, login },
                Some(stamp) => Ask::PublishAgain { stamp, publication, revision, causes, age_ms, login },
                None => Ask::Publish { publication, login },
            };
            self.post.ask(cell, FOR_PUBLISHING, ask);
        }
    }

    /// Spreads this cell's clients' messages. Returns when to go on, if they wait for links to come up.
    pub(super) fn spread(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        let executor = self.executor.clone();
        let hops = self.next_hops();
        while hops.iter().all(|cell| self.post.has_room(cell) || self.stalled.contains_key(cell)) {
            let publication = self.first_message.take().or_else(|| executor.channels.take(&executor.replica, waker))?;
            if let Some(until) = self.dial_cores(now) {
                self.first_message = Some(publication);
                return Some(until);
            }
            let last = self.messages.last_stamp.get_or_insert(Dot { actor: executor.replica.actor(), sequence: 0 });
            last.sequence += 1;
            let stamp = executor.replica.allows(protocol::V7).then_some(*last);
            self.take_in((stamp, 0), &publication, None, now);
            self.pass_on((stamp, 0), &publication);
        }
        None
    }

    /// Has a core cell keep links to all others from now on. Returns until when that is worth waiting for.
    pub(super) fn dial_cores(&mut self, now: Now) -> Option<Duration> {
        let mut others = self.executor.leaders.up();
        others.remove(&self.post.cell);
        let is_linked = others.iter().all(|cell| self.post.is_linked(cell));
        if self.wanted.get(&FOR_PUBLISHING) != Some(&others) {
            self.wanted.insert(FOR_PUBLISHING, others);
            self.has_new_wants = true;
            self.messages.dials_until = Some(now.uptime + self.post.dial_wait);
        }
        self.messages.dials_until.filter(|until| !is_linked && now.uptime < *until)
    }
}
