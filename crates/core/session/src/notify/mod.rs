//! Keyspace notifications, at any cell and for any key.
//!
//! They come from a replica's history, not from commands. So merged writes are announced like local ones, nothing is
//! announced before it is on disk, and a cell with no listener pays nothing.
//!
//! A cell listens to one replica for each part of a topic: its own where it has one, and otherwise a home, or a field
//! cell while no home is linked. For cluster clients it is the leader. A replica
//! that stops, as in a move, says what knowledge it has announced, and the next one starts from there. When that cannot
//! be done, as after a broken link, the topic's subscribers are closed as soon as another replica begins.

mod announcer;
mod bells;
mod causes;
mod channels;
mod counts;
mod ends;
mod interest;
mod lines;
mod lost;
mod messages;
mod outbox;
mod past;
mod recent;
mod resuming;
mod subscribers;
mod topic;
mod turns;
mod unsent;
mod uplink;
pub(crate) mod wire;

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::task::{Poll, Waker};
use std::time::Duration;

use announcer::{Announcer, Feed, FeedId, offered_spans, own_spans};
pub(crate) use bells::{Bell, BellState};
use cellmesh_crdt::{CellId, Knowledge, Now, Tier, without};
use cellmesh_forward::Forwarder;
use cellmesh_mesh::View;
use cellmesh_resp::Protocol;
pub(crate) use channels::{Channels, Publication};
pub(crate) use counts::Counting;
use interest::Interest;
pub(crate) use lines::{Lines, Place, Yield};
use outbox::Outbox;
use subscribers::Subscribers;
pub(crate) use topic::Topic;
use wire::{Ask, Event, InterestId, Message, Tell};

use crate::access::{Checks, Credentials, User};
use crate::forward::SessionId;
use crate::leaders::Layout;
use crate::work::{Executor, Work};

/// A home that the map lists may not have heard that map yet, and nothing says when it has.
const REFUSAL_PAUSE: Duration = Duration::from_millis(250);

/// The asks that may wait behind a cell's passwords. More than this close its link.
const WAITING_ASKS_MAX: usize = 1 << 16;

/// What subscribers that share an interest have in common: their user, whether they are cluster clients, and the topic.
pub(crate) type InterestKey = (u16, bool, Topic);

/// What [`Notifier::poll`] wants from its driver.
#[derive(Debug, Default)]
pub struct NotifierOutput {
    /// Messages for the notifiers of linked cells.
    pub messages: Vec<(CellId, Vec<u8>)>,
    /// The cells to keep links to, if they may have changed.
    pub wanted: Option<BTreeSet<CellId>>,
    /// The uptime at which to poll again.
    pub wake_at: Option<Duration>,
    /// Whether to poll again whenever the replica has published.
    pub follows_history: bool,
}

/// The messages on their way to linked cells, and to this cell itself.
struct Post {
    cell: CellId,
    tier: Tier,
    /// The user of an open cluster, who needs no password.
    anonymous: Option<Arc<User>>,
    dial_wait: Duration,
    is_stopping: bool,
    links: BTreeMap<CellId, (Tier, Outbox)>,
    /// Asks wait for a place in history where feeds can change.
    asks: VecDeque<(FeedId, Ask)>,
    tells: VecDeque<(CellId, InterestId, Tell)>,
}

impl Post {
    fn ask(&mut self, source: &CellId, id: InterestId, ask: Ask) {
        match self.links.get_mut(source) {
            Some((_, outbox)) => outbox.push(&Message::Ask(id, ask)),
            None => self.asks.push_back(((source.clone(), id), ask)),
        }
    }

    fn tell(&mut self, (listener, id): &FeedId, tell: Tell) {
        match self.links.get_mut(listener) {
            Some((_, outbox)) => outbox.push(&Message::Tell(*id, tell)),
            None => self.tells.push_back((listener.clone(), *id, tell)),
        }
    }

    fn is_linked(&self, cell: &CellId) -> bool {
        self.links.contains_key(cell)
    }

    fn has_room(&self, listener: &CellId) -> bool {
        self.links.get(listener).is_none_or(|(_, outbox)| !outbox.is_full())
    }

    fn keeps_up(&self, listener: &CellId) -> bool {
        self.links.get(listener).is_none_or(|(_, outbox)| outbox.keeps_up())
    }

    /// Whether it is a linked field cell.
    fn is_field(&self, cell: &CellId) -> bool {
        self.links.get(cell).is_some_and(|(tier, _)| *tier == Tier::Field)
    }

    fn reaches_core(&self) -> bool {
        self.tier == Tier::Core || self.links.values().any(|(tier, _)| *tier == Tier::Core)
    }

    /// Whether a field cell would announce the topic to this one.
    fn may_ask_field(&self, topic: &Topic) -> bool {
        self.tier == Tier::Core || self.anonymous.iter().any(|user| topic.is_open_to(user))
    }

    /// Other cells trust a field cell only as far as its users' passwords go. Field cells get stolen, so none is sent one.
    fn login(&self, source: &CellId, user: &User) -> Option<Credentials> {
        match self.tier == Tier::Field && *source != self.cell {
            true if self.is_field(source) => {
                self.anonymous.as_ref().map(|user| Credentials { password: Default::default(), ..user.credentials() })
            }
            needs_login => needs_login.then(|| user.credentials()),
        }
    }
}

/// One cell's subscriptions, and what it announces to other cells' subscribers.
pub struct Notifier {
    executor: Arc<Executor>,
    forwarder: Arc<Forwarder<Work>>,
    view: Arc<View>,
    announcer: Announcer,
    interests: BTreeMap<InterestId, Interest>,
    ids: BTreeMap<InterestKey, InterestId>,
    layout: Weak<Layout>,
    next_id: InterestId,
    /// The interests that may have a part with no replica.
    unsettled: BTreeSet<InterestId>,
    wanted: BTreeMap<InterestId, BTreeSet<CellId>>,
    retry_at: Option<Duration>,
    /// The cells whose links are silent, each with the forwarder's count of waivers from before that.
    stalled: BTreeMap<CellId, u64>,
    subscribers: Subscribers,
    /// The interests that are bells which have yet to ring, each with who waits for it.
    bells: BTreeMap<InterestId, Option<Waker>>,
    messages: messages::Messages,
    counts: counts::Counts,
    uplink: uplink::Uplink,
    unsent: unsent::Unsent,
    ends: ends::Ends,
    /// The interests that another cell has refused or dropped. Their subscribers are closed, and the next one asks anew.
    dropped: BTreeSet<InterestId>,
    /// A message that waits for links to come up.
    first_message: Option<Publication>,
    has_new_wants: bool,
    /// Whether a stop has ended the feeds that other homes can take over.
    has_handed_over: bool,
    post: Post,
    checks: Checks,
    driver: Option<Waker>,
    polled_at: Now,
}

impl Notifier {
    pub(crate) fn new(executor: Arc<Executor>, forwarder: Arc<Forwarder<Work>>) -> Self {
        let (announcer, interests, ids, next_id, unsettled, wanted, retry_at, subscribers, driver) = Default::default();
        let (links, asks, tells) = Default::default();
        let (anonymous, dial_wait) = (executor.users.anonymous(), executor.config.forward.dial_wait);
        let post = Post {
            cell: executor.cell.clone(),
            tier: executor.tier,
            anonymous,
            dial_wait,
            is_stopping: false,
            links,
            asks,
            tells,
        };
        let view = executor.view.load_full();
        Self {
            unsent: unsent::Unsent::open(&executor.replica),
            ends: ends::Ends::open(&executor.replica),
            executor,
            forwarder,
            view,
            announcer,
            interests,
            ids,
            layout: Weak::new(),
            next_id,
            unsettled,
            wanted,
            retry_at,
            stalled: BTreeMap::new(),
            subscribers,
            bells: BTreeMap::new(),
            messages: Default::default(),
            counts: Default::default(),
            uplink: Default::default(),
            dropped: BTreeSet::new(),
            first_message: None,
            has_new_wants: false,
            has_handed_over: false,
            post,
            checks: Checks::default(),
            driver,
            polled_at: Now::default(),
        }
    }

    fn wake(&self) {
        self.driver.as_ref().inspect(|driver| driver.wake_by_ref());
    }

    pub(crate) fn subscribe(
        &mut self,
        session: SessionId,
        user: &Arc<User>,
        key @ (_, is_led, topic): &InterestKey,
        now: Duration,
    ) {
        let known = self.ids.get(key).copied();
        let id = known.unwrap_or_else(|| self.add_interest(Interest::new(topic.clone(), user.clone(), *is_led)));
        if known.is_none() || self.dropped.remove(&id) {
            self.interests.entry(id).and_modify(|interest| interest.user = user.clone());
            self.unsettled.insert(id);
            self.start_hearing(id, now);
            self.wake();
        }
        self.ids.insert(key.clone(), id);
        self.subscribers.add(session, id, topic.clone());
        known.is_some().then(|| self.tell_subscriber_count(id));
    }

    fn add_interest(&mut self, interest: Interest) -> InterestId {
        self.next_id += 1;
        self.interests.insert(self.next_id, interest);
        self.unsettled.insert(self.next_id);
        self.wake();
        self.next_id
    }

    pub(crate) fn unsubscribe(&mut self, session: SessionId, key: InterestKey) {
        let Some(id) = self.ids.get(&key).copied() else { return };
        if !self.subscribers.remove(session, id) {
            return self.tell_subscriber_count(id);
        }
        self.ids.remove(&key);
        self.dropped.remove(&id);
        self.stop_hearing(id);
        self.end_interest(id);
    }

    fn drop_interest(&mut self, id: InterestId) {
        self.subscribers.close(id);
        self.dropped.insert(id);
    }

    fn end_interest(&mut self, id: InterestId) {
        self.interests.remove(&id).into_iter().for_each(|interest| interest.end(id, &mut self.post));
        self.unsettled.insert(id);
        self.wake();
    }

    /// Counts the session as subscribed, if every later change will be announced or it has waited long enough.
    ///
    /// A field cell in the dark waits only for what it holds, or can hear of from a neighbour.
    pub(crate) fn confirm(
        &mut self,
        session: SessionId,
        key: &InterestKey,
        is_late: bool,
        waker: &Waker,
        now: Duration,
    ) -> bool {
        let Some(&id) = self.ids.get(key) else { return true };
        let (interest, is_dark) = (&self.interests[&id], !self.post.reaches_core() && self.view.map.is_some());
        let in_reach = is_dark.then(|| &own_spans(&self.view) | &interest.spans_at_neighbors(&self.view, &self.post));
        let is_unheard =
            self.messages.unconfirmed.contains(&id) || (!interest.topic.is_of_keys() && self.expects_uplink(now));
        let is_ready = is_late || (interest.has_begun(in_reach.as_ref()) && !is_unheard);
        if is_ready {
            self.subscribers.confirm(session, id);
        }
        self.subscribers.set_waker(session, waker);
        is_ready
    }

    /// Takes up to about this many bytes of a session's messages. There are none if it has missed any.
    pub(crate) fn collect(
        &mut self,
        session: SessionId,
        protocol: Protocol,
        bytes_max: usize,
        waker: &Waker,
    ) -> Option<Vec<u8>> {
        let mut messages = Vec::new();
        self.subscribers.set_waker(session, waker);
        self.subscribers.take(session, protocol, &mut messages, bytes_max).then_some(messages)
    }

    /// Has the listening cells go on at other homes, from where this one has come to.
    pub(crate) fn begin_stop(&mut self) {
        self.post.is_stopping = true;
        self.wake();
    }

    /// Whether no event or message waits here for a link.
    pub(crate) fn is_drained(&self) -> bool {
        let mut links = self.post.links.iter().filter(|(cell, _)| !self.stalled.contains_key(cell));
        self.has_handed_over
            && self.executor.channels.is_empty()
            && self.first_message.is_none()
            && links.all(|(_, (_, outbox))| !outbox.awaits_confirmation())
    }

    /// A link to a cell of this tier came up.
    pub fn handle_link_up(&mut self, peer: &CellId, tier: Tier) {
        self.post.links.insert(peer.clone(), (tier, Outbox::new([tier, self.post.tier])));
        self.messages.new_hops.push(peer.clone());
        self.unsettled.extend(self.interests.keys());
    }

    /// The link to this cell ended.
    pub fn handle_link_down(&mut self, peer: &CellId) {
        // What it said before still counts.
        self.take_tells(self.polled_at);
        (self.uplink.cell.as_ref() == Some(peer)).then(|| self.lose_uplink());
        if self.post.links.remove(peer).is_some_and(|(tier, _)| [tier, self.post.tier] == [Tier::Core; 2]) {
            self.messages.has_lost_core = true;
        }
        self.unsent.handle_link_down(peer);
        self.messages.skipped.remove(peer);
        self.messages.away.remove(peer);
        self.messages.past_causes.forget_told(peer);
        self.stalled.remove(peer);
        self.post.asks.retain(|((listener, _), _)| listener != peer);
        self.checks.forget(peer);
        self.counts.handle_link_down(peer);
        self.messages.interests_of(peer).iter().for_each(|id| self.messages.remove(id));
        self.announcer.handle_link_down(peer);
        self.ring_bells_at(peer);
        self.interests.values_mut().for_each(|interest| interest.handle_ended(peer, None, None));
        self.unsettled.extend(self.interests.keys());
    }

    /// Call it after the forwarder has heard the same.
    ///
    /// Reads may have gone on without what a silent cell had announced, and it will not announce that again.
    pub(crate) fn handle_link_stall(&mut self, peer: &CellId, is_stalled: bool) {
        let waivers = self.forwarder.waiver_count();
        if is_stalled {
            self.ring_bells_at(peer);
            self.stalled.entry(peer.clone()).or_insert(waivers);
        } else if self.stalled.remove(peer).is_some_and(|before| before != waivers) {
            let listening = self.interests.iter().filter(|(_, interest)| interest.listens_to(peer));
            listening.for_each(|(id, _)| self.subscribers.close(*id));
        }
        self.wake();
    }

    /// Takes a message from a linked cell's notifier. After an error the link must be closed.
    pub fn handle_message(&mut self, peer: &CellId, batch: &[u8]) -> Result<(), postcard::Error> {
        let Some((_, outbox)) = self.post.links.get_mut(peer) else { return Ok(()) };
        if self.checks.is_waiting(peer) && self.post.asks.len() > WAITING_ASKS_MAX {
            return Err(postcard::Error::DeserializeBadEncoding);
        }
        for message in outbox.receive(batch)? {
            match message {
                Message::Ask(id, ask) => self.post.asks.push_back(((peer.clone(), id), ask)),
                Message::Tell(id, tell) => self.post.tells.push_back((peer.clone(), id, tell)),
                Message::Taken(_) | Message::Behind(_) => {}
            }
        }
        Ok(())
    }

    /// Announces some of the new history, and finds replicas for what has none. It may read the disk.
    ///
    /// Call it again after each new view and each other call.
    pub fn poll(&mut self, view: &Arc<View>, waker: &Waker, now: Now) -> NotifierOutput {
        (self.driver, self.polled_at) = (Some(waker.clone()), now);
        self.post.anonymous = self.executor.users.anonymous();
        let was_needed = !self.announcer.is_idle() || !self.post.asks.is_empty();
        let replica = self.executor.replica.clone();
        if self.announcer.is_idle() && !self.post.asks.is_empty() {
            replica.follow_history(true);
        }
        let is_level = self.announcer.advance(&replica, &mut self.post, now);
        if is_level {
            if !Arc::ptr_eq(view, &self.view) {
                self.announcer.follow_view(view, &mut self.post);
                self.unsettled.extend(self.interests.keys());
                self.follow_lost_disks(view);
                self.view = view.clone();
            } else if self.post.is_stopping {
                self.announcer.follow_view(view, &mut self.post);
            }
            self.has_handed_over = self.post.is_stopping;
        }
        self.follow_uplink(now.uptime);
        self.take_in_earlier_runs(now);
        self.tell_skipped(now);
        self.send_unsent(now);
        self.send_again(now);
        is_level.then(|| self.take_asks(waker, now));
        self.give_due_turns(now);
        self.tell_had_if_due(now);
        self.close_run_if_quiet(now);
        self.take_tells(now);
        let spread_at = self.spread(waker, now).or(self.advance_counts(now));
        let has_new_wants = std::mem::take(&mut self.has_new_wants);
        let wanted = self.cover(waker, now).or_else(|| has_new_wants.then(|| self.all_wanted()));
        if was_needed && self.announcer.is_idle() {
            replica.follow_history(false);
        }
        if self.post.asks.iter().any(|((peer, _), _)| !self.checks.is_waiting(peer))
            || self.announcer.is_behind(&replica)
        {
            waker.wake_by_ref();
        }
        let can_relay = self.can_relay();
        let transmit = |(peer, (tier, outbox)): (&CellId, &mut (Tier, Outbox))| {
            Some((peer.clone(), outbox.poll_transmit(can_relay || *tier == Tier::Core, *tier == Tier::Field)?))
        };
        let messages = self.post.links.iter_mut().filter_map(transmit).collect();
        self.pin_untaken(now.uptime);
        let wake_at = [
            self.retry_at,
            self.announcer.wake_at(),
            spread_at,
            self.pin_ends_at(),
            self.messages.turns.wake_at(),
            self.messages.tells_had_at.front().copied(),
            self.ends.wake_at(),
        ]
        .into_iter()
        .flatten()
        .min();
        NotifierOutput { messages, wanted, wake_at, follows_history: !self.announcer.is_idle() }
    }

    fn take_asks(&mut self, waker: &Waker, now: Now) {
        let own = if self.post.asks.is_empty() { return } else { own_spans(&self.view) };
        let (offered, mut held_up) = (offered_spans(&self.view, self.post.is_stopping), BTreeSet::new());
        for (id, ask) in std::mem::take(&mut self.post.asks) {
            let user = match &ask {
                _ if held_up.contains(&id.0) => Poll::Pending,
                Ask::Listen { login: Some(login), .. }
                | Ask::Hear { login: Some(login), .. }
                | Ask::HearStamped { login: Some(login), .. }
                | Ask::PublishStamped { login: Some(login), .. }
                | Ask::PublishAgain { login: Some(login), .. }
                | Ask::PublishNext { login: Some(login), .. }
                | Ask::Count { login: Some(login), .. }
                | Ask::Lost { login: Some(login), .. }
                | Ask::Publish { login: Some(login), .. } => {
                    self.checks.poll(&self.executor.users, &id.0, login, waker)
                }
                _ => Poll::Ready(None),
            };
            let Poll::Ready(user) = user else {
                held_up.insert(id.0.clone());
                self.post.asks.push_back((id, ask));
                continue;
            };
            let (topic, asked, since) = match ask {
                Ask::Listen { topic, spans, since, .. } => (topic, spans, since),
                Ask::Stop(spans) => {
                    self.announcer.stop(&id, &spans, &mut self.post);
                    continue;
                }
                other => {
                    self.take_message_ask(id, other, user, now);
                    continue;
                }
            };
            let is_trusted = self.post.links.get(&id.0).is_none_or(|(tier, _)| *tier == Tier::Core);
            let user = user.filter(|user| topic.is_open_to(user));
            let is_full = self.announcer.bytes() > self.executor.config.notification_bytes_max;
            if id.0 != self.post.cell && (is_full || !is_trusted && user.is_none()) {
                self.post.tell(&id, Tell::Denied);
                continue;
            }
            let spans = &asked & if id.0 == self.post.cell { &own } else { &offered };
            if spans != asked {
                self.post.tell(&id, Tell::NotServed(without(&asked, &spans)));
            }
            if !spans.is_empty() {
                let at = (&*self.executor.replica, now);
                self.announcer.listen(id, Feed { topic, user, spans }, since, at, &mut self.post);
            }
        }
    }

    fn take_tells(&mut self, now: Now) {
        let mut reached = BTreeMap::<_, Knowledge>::new();
        while let Some((source, id, tell)) = self.post.tells.pop_front() {
            if let Tell::Counted(counts) = &tell {
                self.counts.handle_answer(id, &source, counts);
            }
            let is_of_messages = matches!(
                &tell,
                Tell::Hearing(_)
                    | Tell::HearingAfter(_)
                    | Tell::Published(..)
                    | Tell::Event(Event { is_message: true, .. })
            );
            let is_from_uplink = self.uplink.cell.as_ref() == Some(&source);
            // They are told only once, and so count even if their interest has ended.
            if let Tell::Causes(causes) = &tell
                && self.post.tier == Tier::Field
                && !self.post.is_field(&source)
            {
                self.note_causes(causes, now.uptime);
            }
            let is_asked_for =
                |it: &&mut Interest| if is_of_messages { is_from_uplink } else { it.listens_to(&source) };
            let Some(interest) = self.interests.get_mut(&id).filter(is_asked_for) else { continue };
            match tell {
                // A field cell announces its own keys to a user whom the core does not know.
                Tell::Hearing(is_heard) => {
                    match is_heard || interest.topic.is_of_keys() {
                        true => self.subscribers.handle_begun(id, true),
                        false => self.drop_interest(id),
                    }
                    self.messages.stop_awaiting(id);
                }
                Tell::HearingAfter(stamps) => {
                    self.subscribers.handle_begun(id, true);
                    self.messages.confirm(id, &stamps, now);
                }
                Tell::Published(stamp, event) => {
                    if event.is_message && self.messages.is_new(id, stamp, now) {
                        self.messages.resuming.hold(stamp, id, event);
                    }
                }
                Tell::Ended { .. } | Tell::Denied if self.bells.contains_key(&id) => self.ring(id),
                // Both channels name the key, so only those who may read it hear of it.
                Tell::Event(event)
                    if !event.is_message && interest.user.check_key(&event.key, true, false).is_err() => {}
                Tell::Event(event) => self.subscribers.push(id, event, self.executor.config.notification_bytes_max),
                Tell::Begun { spans, is_gapless } => {
                    interest.handle_begun(&source, &spans);
                    self.subscribers.handle_begun(id, is_gapless);
                    self.bells.get(&id).into_iter().flatten().for_each(Waker::wake_by_ref);
                }
                Tell::Ended { spans, told } => {
                    interest.handle_ended(&source, Some(&spans), told.as_ref());
                    self.unsettled.insert(id);
                }
                Tell::NotServed(spans) => {
                    interest.handle_ended(&source, Some(&spans), None);
                    interest.refusing.insert(source);
                    self.unsettled.insert(id);
                }
                Tell::Counted(_) | Tell::Causes(_) => {}
                Tell::Denied => {
                    interest.handle_ended(&source, None, None);
                    self.drop_interest(id);
                }
                Tell::Reached(writes) => reached.entry(source).or_default().join(&writes),
            }
        }
        for (id, event) in self.messages.resuming.release() {
            if self.interests.contains_key(&id) {
                self.subscribers.push(id, event, self.executor.config.notification_bytes_max);
            }
        }
        // No subscriber has the events yet, and its reads may go to another replica.
        reached.iter().for_each(|(source, writes)| self.forwarder.note_announced(source, writes, now));
    }

    /// Finds replicas for the unsettled interests. Returns the cells to keep links to, unless there were none.
    fn cover(&mut self, waker: &Waker, now: Now) -> Option<BTreeSet<CellId>> {
        let layout = self.executor.leaders.watch(waker);
        if self.layout.as_ptr() != Arc::as_ptr(&layout) {
            self.layout = Arc::downgrade(&layout);
            self.unsettled.extend(self.interests.iter().filter(|(_, it)| it.is_led).map(|(id, _)| *id));
        }
        if self.retry_at.take_if(|at| *at <= now.uptime).is_some() {
            self.interests.values_mut().for_each(|interest| interest.refusing.clear());
            self.unsettled.extend(self.interests.keys());
        }
        let own = if self.unsettled.is_empty() { return None } else { own_spans(&self.view) };
        let led = LazyCell::new(|| {
            let mut led = self.view.map.as_ref().map(|map| layout.own_parts(map)).unwrap_or_default();
            let rest = led.values().fold(own.clone(), |rest, spans| without(&rest, spans));
            led.entry(self.view.cell.clone()).or_default().extend(rest);
            led
        });
        let here = BTreeMap::from([(self.view.cell.clone(), own.clone())]);
        for id in std::mem::take(&mut self.unsettled) {
            let Some(interest) = self.interests.get_mut(&id) else {
                self.wanted.remove(&id);
                continue;
            };
            let readers = if interest.is_led { &*led } else { &here };
            self.wanted.insert(id, interest.cover(id, &self.view, readers, &mut self.post, now.uptime));
            if !interest.refusing.is_empty() || interest.is_stranded() {
                self.retry_at.get_or_insert(now.uptime + REFUSAL_PAUSE);
            }
        }
        Some(self.all_wanted())
    }

    fn all_wanted(&self) -> BTreeSet<CellId> {
        self.wanted.values().flatten().cloned().collect()
    }
}
