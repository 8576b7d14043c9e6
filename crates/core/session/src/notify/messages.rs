//! Spreads what clients publish.
//!
//! A core cell sends each of its own messages to every other. A field cell has one core cell as its *uplink*, which does that for
//! it, and sends it only the messages that it has subscribers for. So each message takes one way to each cell, and keeps its order.
//! When that way changes, [turns](super::turns) restore the order.
//! On a new link, both ends send again what is [recent](super::recent).
//! That takes stamps, which a cell leaves out until it has heard of the finish of 0.7.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::slice;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Actor, CellId, Dot, Now, Tier, Vector};
use cellmesh_types::glob_matches;
use itertools::Itertools;

use super::announcer::FeedId;
use super::channels::Publication;
use super::lost::Baseline;
use super::past::PastCauses;
use super::recent::{GAP_MAX, Heard, Recent};
use super::resuming::Resuming;
use super::topic::Event;
use super::turns::{Point, Turns, Verdict};
use super::wire::{Ask, Content, InterestId, Loss, Missed, PublisherId, Tell};
use super::{Notifier, Topic};
use crate::access::User;

/// The entry of the wanted links that no interest has.
pub(super) const FOR_PUBLISHING: InterestId = 0;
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
    /// When it began, unless that was before this cell's start.
    begun_at: Option<Duration>,
    /// How far earlier uplinks had come, if it wants stamps.
    heard: Option<Vector>,
    subscriber_count: u32,
}

#[derive(Default)]
pub(super) struct Messages {
    /// The interests of this cell, and of the field cells whose uplink it is. The latter come with their users.
    hearers: BTreeMap<Topic, BTreeMap<FeedId, Option<FieldHearer>>>,
    topics: BTreeMap<FeedId, Topic>,
    name_bytes: usize,
    /// The cells that have yet to be sent the recent messages.
    pub new_hops: Vec<CellId>,
    /// When a message was last sent on.
    pub passed_at: Option<Duration>,
    /// The interests that the uplink has yet to confirm.
    pub unconfirmed: BTreeSet<InterestId>,
    /// How far uplinks have come with each of this cell's interests.
    pub heard: BTreeMap<InterestId, Heard>,
    /// When each of those began.
    pub begun_at: BTreeMap<InterestId, Duration>,
    pub resuming: Resuming,
    pub recent: Recent,
    pub turns: Turns,
    pub baseline: Option<Baseline>,
    /// Each run's last message that a link has had no room for.
    pub skipped: BTreeMap<CellId, BTreeMap<Actor, Point>>,
    /// The field cells whose last message was refused. No cell may wait for that.
    pub refused: BTreeSet<CellId>,
    /// For how long each field cell may have heard nothing, before it turned to this one.
    pub away: BTreeMap<CellId, Duration>,
    /// Whether a link between core cells has ended since the last poll.
    pub has_lost_core: bool,
    /// When to tell the others what has come here, after such an end.
    pub tells_had_at: VecDeque<Duration>,
    pub past_causes: PastCauses,
    /// That of the last message of this cell's clients, and its time.
    pub last_stamp: Option<(Dot, Duration)>,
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
        self.heard.entry(id).or_default().note(stamp, now.uptime)
    }

    /// The topic's subscribers at all field cells but this one.
    pub fn count_in_field(&self, topic: &Topic, left_out: Option<&CellId>) -> usize {
        let hearers = self.hearers.get(topic).into_iter().flatten().filter(|((cell, _), _)| Some(cell) != left_out);
        hearers.filter_map(|(_, hearer)| Some(hearer.as_ref()?.subscriber_count as usize)).sum()
    }

    pub fn interests_of(&self, cell: &CellId) -> Vec<FeedId> {
        self.topics.range((cell.clone(), 0)..=(cell.clone(), InterestId::MAX)).map(|(id, _)| id.clone()).collect()
    }
}

impl Notifier {
    pub(super) fn start_hearing(&mut self, id: InterestId, now: Duration) {
        self.messages.add((self.post.cell.clone(), id), self.interests[&id].topic.clone(), None);
        self.messages.begun_at.insert(id, now);
        // A client may subscribe just too late for a message, and then read.
        self.tell_causes_of_topic(&(self.post.cell.clone(), id), &self.interests[&id].topic.clone(), now);
        self.messages.heard.remove(&id);
        self.ask_uplink(id, Duration::ZERO, now);
    }

    pub(super) fn stop_hearing(&mut self, id: InterestId) {
        self.messages.remove(&(self.post.cell.clone(), id));
        self.messages.stop_awaiting(id);
        self.messages.begun_at.remove(&id);
        self.messages.heard.remove(&id);
        self.uplink.cell.iter().for_each(|uplink| self.post.ask(uplink, id, Ask::HearNoMore));
    }

    /// Sends the last messages that came here first to the cells that have just become hops. One may have been restarting.
    pub(super) fn send_again(&mut self, now: Now) {
        let new_hops = std::mem::take(&mut self.messages.new_hops);
        let hops = self.next_hops().into_iter().filter(|hop| new_hops.contains(hop)).collect_vec();
        if !hops.is_empty() {
            if self.post.tier == Tier::Core {
                self.tell_had(&hops, now);
                self.tell_unrepeated(&hops, now);
            }
            self.tell_losses_again(now);
            for (stamp, publication, age_ms) in self.came_here_first(GAP_MAX + self.uplink.last_gap, now) {
                self.pass_to(&hops, (Some(stamp), age_ms), &publication);
            }
        }
        if self.messages.passed_at.is_some_and(|at| now.uptime < at + GAP_MAX) {
            self.dial_cores(now);
        }
    }

    /// The kept messages below this age of this cell's clients and of its field cells, each with its age in milliseconds.
    /// Those that wait for their turn come last.
    pub(super) fn came_here_first(&self, age: Duration, now: Now) -> Vec<(Dot, Publication, u32)> {
        let is_first_stop = self.is_first_stop();
        let mut all = self.messages.recent.among(|stamp| is_first_stop(stamp.actor), age, now.uptime);
        let held = self.messages.turns.held(now.uptime);
        let held = held.filter(|(stamp, it, _)| is_first_stop(stamp.actor) && it.content != Content::Refused);
        all.extend(held.map(|(stamp, it, age_ms)| (stamp, it.clone(), age_ms)));
        all
    }

    /// Says whether a run is of this cell or of a field cell that is linked to it.
    pub(super) fn is_first_stop(&self) -> impl Fn(Actor) -> bool + use<> {
        let fields = self.post.links.keys().filter(|cell| self.post.is_field(cell));
        let sources = fields.chain([&self.post.cell]).cloned().collect_vec();
        move |actor| sources.iter().any(|cell| actor.is_of(cell))
    }

    /// Stamps the next message of this cell's clients.
    pub(super) fn stamp(&mut self, publication: &mut Publication, now: Duration) -> Dot {
        let first = (Dot { actor: self.executor.replica.actor(), sequence: 0 }, now);
        let (last, at) = self.messages.last_stamp.get_or_insert(first);
        let pause_ms = now.saturating_sub(std::mem::replace(at, now)).as_millis().try_into().unwrap_or(u32::MAX);
        // A core cell's have only one way, on which each gap is told of.
        publication.follows_ms = (self.post.tier == Tier::Field).then_some(pause_ms);
        last.sequence += 1;
        *last
    }

    /// Takes a linked cell's ask about messages. A field cell's comes with its user, if the password was right.
    pub(super) fn take_message_ask(&mut self, id: FeedId, ask: Ask, user: Option<Arc<User>>, now: Now) {
        match ask {
            Ask::Hear { topic, .. } => {
                if self.add_hearer(&id, topic, user, None) {
                    self.post.tell(&id, Tell::Hearing(true));
                }
            }
            Ask::HearStamped { topic, missed: Missed { heard, within_ms, must_be_whole }, .. } => {
                let is_missed = |stamp: Dot| !heard.has(stamp) && !stamp.actor.is_of(&id.0);
                let within = Duration::from_millis(within_ms.into());
                let away = self.messages.away.get(&id.0).map_or(Duration::ZERO, |away| within.min(*away));
                let has_gap = (must_be_whole && self.messages.recent.dropped.stamps().dots().any(is_missed))
                    || (!topic.is_of_keys() && self.messages.turns.dropped_within(away, now.uptime).any(is_missed));
                if !self.add_hearer(&id, topic, user.filter(|_| !has_gap), Some((within, heard.clone()))) {
                    return;
                }
                self.tell_causes_of_topic(&id, &self.messages.topics[&id].clone(), now.uptime);
                for (stamp, publication, age_ms) in self.messages.recent.among(is_missed, within, now.uptime) {
                    let age_ms = if publication.is_loss() { age_ms } else { 0 };
                    self.deliver((Some(stamp), age_ms), &publication, |hearer| *hearer == id);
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
                    Publication { revision, causes, publisher: PublisherId(id.1), ..publication },
                    user,
                    now,
                );
            }
            Ask::PublishAgain { stamp, publication, revision, causes, age_ms, .. } => {
                self.take_published(
                    &id.0,
                    (Some(stamp), age_ms),
                    Publication { revision, causes, publisher: PublisherId(id.1), ..publication },
                    user,
                    now,
                );
            }
            Ask::PublishNext { stamp, publication, revision, causes, age_ms, follows_ms, .. } => {
                let (publisher, follows_ms) = (PublisherId(id.1), Some(follows_ms));
                let publication = Publication { revision, causes, publisher, follows_ms, ..publication };
                self.take_published(&id.0, (Some(stamp), age_ms), publication, user, now);
            }
            Ask::Subscribers(count) => {
                let Messages { topics, hearers, .. } = &mut self.messages;
                if let Some(hearer) = topics.get(&id).and_then(|topic| hearers.get_mut(topic)?.get_mut(&id)?.as_mut()) {
                    hearer.subscriber_count = count;
                }
            }
            Ask::Count { channels, .. } => self.take_count_ask(id, channels, user.as_deref(), now),
            Ask::Lost { loss: Loss { stamp, channel, age_ms }, .. } => {
                self.take_published(&id.0, (Some(stamp), age_ms), Publication::loss(channel, ""), user, now);
            }
            Ask::Away(time_ms) => _ = self.messages.away.insert(id.0, Duration::from_millis(time_ms.into())),
            Ask::Had { lasts, known_ms } => self.take_had(&id.0, lasts, known_ms, now),
            Ask::Listen { .. } | Ask::Stop(_) => {}
        }
    }

    /// Returns whether the field cell's user may hear the topic. If not, it is told so.
    ///
    /// Only an interest that wants stamps gives its age, and what it has heard.
    fn add_hearer(
        &mut self,
        id: &FeedId,
        topic: Topic,
        user: Option<Arc<User>>,
        past: Option<(Duration, Vector)>,
    ) -> bool {
        let has_room = self.messages.bytes() < self.executor.config.notification_bytes_max;
        let Some(user) = user.filter(|user| has_room && topic.is_open_to(user)) else {
            self.post.tell(id, Tell::Hearing(false));
            return false;
        };
        let (age, heard) = past.unzip();
        let begun_at = self.polled_at.uptime.checked_sub(age.unwrap_or_default());
        self.messages.add(id.clone(), topic, Some(FieldHearer { user, begun_at, heard, subscriber_count: 1 }));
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
        if self.post.tier == Tier::Field || stamp.is_some_and(|it| it.actor == self.executor.replica.actor()) {
            return;
        }
        if !self.post.is_field(from) {
            // A depot that returns has old users for a moment.
            let later = publication.revision.and_then(|it| self.executor.users.later_than(&publication.user, it));
            if later.is_some_and(|user| publication.check(&user).is_err()) {
                publication.content = Content::Refused;
            }
            self.take_in(mark, &publication, None, now);
        } else if stamp.is_none_or(|it| it.actor.is_of(from))
            && let Some(user) = user.filter(|it| publication.check(it).is_ok())
        {
            // A message that waits in vain closes the subscribers of every channel.
            if self.messages.refused.remove(from) || !user.may_subscribe(b"*", true) {
                publication.follows_ms = None;
            }
            publication.causes.retain(|cause| self.may_name(from, &user, cause));
            self.dial_cores(now);
            self.take_in(mark, &publication, Some(from), now);
            // The last uplink may have reached only some cells.
            self.pass_on(mark, &publication);
        } else {
            self.messages.refused.insert(from.clone());
        }
    }

    /// Delivers a message when it is its turn, unless it is a repeat. The field cell that it came from is left out.
    pub(super) fn take_in(&mut self, mark: Postmark, publication: &Publication, from: Option<&CellId>, now: Now) {
        let (Some(stamp), age_ms) = mark else { return self.give_turn(mark, publication, from, now) };
        match self.messages.turns.offer(stamp, age_ms, publication, now.uptime) {
            Verdict::Now => self.give_turn(mark, publication, from, now),
            Verdict::TooLate if publication.content != Content::Refused => {
                self.close_hearers(&publication.as_loss(stamp, age_ms), |_| true);
            }
            Verdict::NotNow | Verdict::TooLate => {}
        }
        self.give_due_turns(now);
    }

    pub(super) fn give_due_turns(&mut self, now: Now) {
        while let Some((stamp, age_ms, publication)) = self.messages.turns.take_due(now.uptime) {
            self.give_turn((Some(stamp), age_ms), &publication, None, now);
        }
    }

    fn give_turn(&mut self, mark @ (stamp, _): Postmark, publication: &Publication, from: Option<&CellId>, now: Now) {
        let (own, bytes_max) = (self.post.cell.clone(), recent_bytes_max(self.post.tier));
        let is_source = |cell: &CellId| Some(cell) == from || stamp.is_some_and(|it| it.actor.is_of(cell));
        if let Some(stamp) = stamp {
            self.messages.recent.add((stamp, mark.1), publication, now.uptime);
            while let Some((actor, point)) = self.messages.recent.drop_one(bytes_max, now.uptime) {
                self.messages.turns.note_dropped(actor, point);
            }
        }
        if publication.content == Content::Refused {
            return;
        }
        if let Some(Dot { actor, .. }) =
            stamp.filter(|_| self.post.tier == Tier::Core && !publication.causes.is_empty())
        {
            self.messages.past_causes.add(actor, publication, &self.executor.table.load(), now.uptime);
            // The publisher's own cell shows its writes anyway.
            let hearers = Topic::matching(&self.messages.hearers, &publication.channel).flatten();
            let others =
                hearers.filter(|(id, it)| !is_source(&id.0) && it.as_ref().is_none_or(|it| it.heard.is_some()));
            for id in others.map(|(id, _)| id.clone()).collect_vec() {
                self.tell_causes_of_message(&id, (actor, publication), now.uptime);
            }
        }
        self.deliver(mark, publication, |(cell, _)| *cell == own || !is_source(cell));
    }

    /// Gives a message to the chosen interests, here and at field cells. One that began after it is left out.
    fn deliver(&mut self, (stamp, age_ms): Postmark, publication: &Publication, is_chosen: impl Fn(&FeedId) -> bool) {
        if let Some(stamp) = stamp.filter(|_| publication.is_loss()) {
            return self.close_hearers(&publication.as_loss(stamp, age_ms), is_chosen);
        }
        let event = Event::message(publication.channel.clone(), publication.text.clone());
        let mut ended = Vec::new();
        for (id, hearer) in Topic::matching(&self.messages.hearers, &publication.channel).flatten() {
            match hearer {
                _ if !is_chosen(id) || self.began_after(age_ms, id, hearer) => {}
                None => self.subscribers.push(id.1, event.clone(), self.executor.config.notification_bytes_max),
                Some(it) if self.post.keeps_up(&id.0) && it.user.may_subscribe(&publication.channel, false) => {
                    let tell = match stamp.filter(|_| it.heard.is_some()) {
                        Some(stamp) => Tell::Published(stamp, event.clone()),
                        None => Tell::Event(event.clone()),
                    };
                    self.post.tell(id, tell);
                }
                Some(_) => ended.push(id.clone()),
            }
        }
        ended.iter().for_each(|id| self.end_hearer(id));
    }

    /// Whether an interest began after a message of this age.
    fn began_after(&self, age_ms: u32, id: &FeedId, hearer: &Option<FieldHearer>) -> bool {
        let begun_at = || hearer.as_ref().map_or_else(|| self.messages.begun_at.get(&id.1).copied(), |it| it.begun_at);
        age_ms > 0 && begun_at() > self.polled_at.uptime.checked_sub(Duration::from_millis(age_ms.into()))
    }

    /// Closes the subscribers of an interest, here or at a field cell.
    fn end_hearer(&mut self, id: &FeedId) {
        if id.0 == self.post.cell {
            return self.drop_interest(id.1);
        }
        self.messages.remove(id);
        self.post.tell(id, Tell::Hearing(false));
    }

    /// Closes the chosen subscribers that a message was for. Those at its own field cell are left to that.
    pub(super) fn close_hearers(
        &mut self,
        Loss { stamp, channel, age_ms }: &Loss,
        is_chosen: impl Fn(&FeedId) -> bool,
    ) {
        let hearers = &self.messages.hearers;
        let topics = match channel {
            Some(pattern) if pattern.iter().any(|byte| b"*?[\\".contains(byte)) => {
                let may_match = |it: &Topic| it.is_pattern || it.name == *pattern || glob_matches(pattern, &it.name);
                hearers.iter().filter(|(it, _)| !it.is_of_keys() && may_match(it)).map(|(_, ids)| ids).collect_vec()
            }
            Some(channel) => Topic::matching(hearers, channel).collect_vec(),
            None => hearers.iter().filter(|(topic, _)| !topic.is_of_keys()).map(|(_, ids)| ids).collect_vec(),
        };
        // A field cell's stamps tell only of its own channels.
        let is_vague = channel.is_none() && self.may_have_had(*stamp, Duration::from_millis((*age_ms).into()));
        let has_had = |it: &FieldHearer| is_vague || it.heard.as_ref().is_some_and(|heard| heard.has(*stamp));
        let missed = topics.into_iter().flatten().filter(|(_, hearer)| !hearer.as_ref().is_some_and(has_had));
        let missed = missed.filter(|(id, hearer)| {
            is_chosen(id) && (hearer.is_none() || !stamp.actor.is_of(&id.0)) && !self.began_after(*age_ms, id, hearer)
        });
        missed.map(|(id, _)| id.clone()).collect_vec().iter().for_each(|id| self.end_hearer(id));
    }

    /// The cells that are sent the messages which come to this one first.
    pub(super) fn next_hops(&self) -> Vec<CellId> {
        let is_hop = |cell: &&CellId| match self.post.tier {
            Tier::Core => !self.post.is_field(cell),
            Tier::Field => self.uplink.cell.as_ref() == Some(cell),
        };
        self.post.links.keys().filter(is_hop).cloned().collect()
    }

    /// Whether field cells may send more.
    pub(super) fn can_relay(&self) -> bool {
        let mut behind =
            self.post.links.iter().filter(|(_, (tier, it))| *tier == Tier::Core && it.is_overfull(RELAY_PAUSE_FILL));
        self.post.tier == Tier::Field || behind.all(|(cell, _)| self.stalled.contains_key(cell))
    }

    /// Sends on a message of this cell's client, or of a field cell. A link between core cells that is too full [loses it](super::lost).
    fn pass_on(&mut self, mark: Postmark, publication: &Publication) {
        self.messages.passed_at = Some(self.polled_at.uptime);
        self.pass_to(&self.next_hops(), mark, publication);
    }

    /// Whether a hop is a silent core cell that holds up no publisher. A field cell's publishers wait for their only one.
    fn is_passed_over(&self, hop: &CellId) -> bool {
        self.post.tier == Tier::Core && self.stalled.contains_key(hop)
    }

    /// Whether a hop's link takes no more messages.
    pub(super) fn must_skip(&self, hop: &CellId) -> bool {
        let fill_max = if self.is_passed_over(hop) { 1 } else { RELAY_FILL_MAX };
        self.post.tier == Tier::Core && self.post.links[hop].1.is_overfull(fill_max)
    }

    pub(super) fn pass_to(&mut self, hops: &[CellId], (stamp, age_ms): Postmark, publication: &Publication) {
        let user = self.executor.users.named(&publication.user);
        for cell in hops {
            if self.must_skip(cell) || publication.is_loss() {
                if let Some(stamp) = stamp {
                    self.pass_loss(slice::from_ref(cell), &publication.as_loss(stamp, age_ms), user.as_deref());
                }
                continue;
            }
            let own_number = stamp.filter(|it| it.actor == self.executor.replica.actor()).map(|it| it.sequence);
            let mut follows_ms = publication.follows_ms;
            if let Some(number) = own_number.filter(|_| self.post.tier == Tier::Field) {
                let first = *self.uplink.first_sent.get_or_insert(number);
                // It was published in the dark, and later ones have gone without it.
                if number < first {
                    continue;
                }
                follows_ms.take_if(|_| number == first);
            }
            let login = user.as_ref().and_then(|user| self.post.login(cell, user));
            let (mut publication, revision) = (publication.clone(), publication.revision);
            let (causes, publisher) = (std::mem::take(&mut publication.causes), publication.publisher);
            let ask = match (stamp, follows_ms) {
                (Some(stamp), Some(follows_ms)) => {
                    Ask::PublishNext { stamp, publication, revision, causes, age_ms, follows_ms, login }
                }
                (Some(stamp), _) if age_ms == 0 => Ask::PublishStamped { stamp, publication, revision, causes, login },
                (Some(stamp), _) => Ask::PublishAgain { stamp, publication, revision, causes, age_ms, login },
                (None, _) => Ask::Publish { publication, login },
            };
            self.post.ask(cell, publisher.0, ask);
            if self.post.tier == Tier::Field {
                // One of an earlier run comes before all of this one's.
                self.uplink.note_sent(own_number.unwrap_or(0), self.post.links[cell].1.pushed_bytes);
            }
        }
    }

    /// Spreads this cell's clients' messages. Returns when to go on, if they wait for links to come up.
    pub(super) fn spread(&mut self, waker: &Waker, now: Now) -> Option<Duration> {
        let executor = self.executor.clone();
        let hops = self.next_hops();
        while hops.iter().all(|cell| self.post.has_room(cell) || self.is_passed_over(cell)) {
            let mut publication =
                self.first_message.take().or_else(|| executor.channels.take(&executor.replica, waker))?;
            self.note_busy(now);
            if let Some(until) = self.dial_cores(now).or(self.awaits_uplink_until(now.uptime)) {
                self.first_message = Some(publication);
                return Some(until);
            }
            let stamp = self.stamp(&mut publication, now.uptime);
            if self.uplink.cell.is_some() || self.expects_uplink(now.uptime) {
                self.messages.recent.pinned_from.get_or_insert(stamp.sequence);
            }
            if self.post.tier == Tier::Field && publication.is_loss() {
                self.uplink.keep_loss(stamp, &publication, now.uptime);
            }
            self.take_in((Some(stamp), 0), &publication, None, now);
            self.pass_on((Some(stamp), 0), &publication);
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
