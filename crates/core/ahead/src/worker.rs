//! One turn of reading ahead over all links. This is the part that reads the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Now, Vector};
use cellmesh_replica::{Lsn, Replica};
use cellmesh_sync::fetch::{Carried, Stream};
use cellmesh_sync::{Error, Malformed};
use serde::{Deserialize, Serialize};

use crate::fetches::{Ask, Claim, Fetcher, Note, Progress, Said};
use crate::goals::{
    Announcement, Announcer, Darkness, Holdings, Inventory, Overdue, Own, Reach, Source, Standing, Tenure, Tenures,
};
use crate::lists::{List, Lister, MARK_BYTES, Page, Rounds};
use crate::reads::Offer;
use crate::share::bytes_per_second;
use crate::{AheadLane, Config, LaneMessage, Neighbor, ReadAhead, Step, name_of};

/// A fetch that comes later waits behind what is queued, so that is what the link carries in a tenth of a second, within this.
const QUEUED_BYTES: std::ops::RangeInclusive<usize> = 16 << 10..=1 << 20;

/// The keys that one turn takes in, looks at again, and sends. Goals are worked out only between turns, and reads wait while
/// those are late.
const KEYS_PER_TURN: usize = 1024;

/// The steps in which one tick tidies the overlay.
const TIDY_STEPS: usize = 16;

/// A message on either lane.
#[derive(Serialize, Deserialize)]
enum Message {
    /// What a cell says first.
    Greeting(Tenure),
    Holdings(Holdings),
    Announcement(Announcement),
    Page(Page),
    /// One for each of the message's frames.
    Keys(Vec<Note>),
    Inventory(Inventory),
}

/// This end of one link.
#[derive(Default)]
struct Channel {
    /// By lane.
    streams: [Stream; 2],
    announcer: Announcer,
    /// What the peer was last told that this cell holds.
    holdings: Option<Holdings>,
    has_told_inventory: bool,
    lister: Lister,
    fetcher: Fetcher,
    /// What has come on the fetch lane and waits for a turn: the rest of one message's keys, and the messages after it.
    unread_keys: VecDeque<(Note, Carried)>,
    unread: VecDeque<Bytes>,
    /// Packed messages, in order.
    unsent: Vec<(AheadLane, Bytes)>,
    /// Keys that may leave once the log is synced to here. Goals do not wait for them, since the disk may have failed.
    unsynced: Option<(Lsn, Vec<Said>)>,
}

impl Channel {
    /// Returns its bytes.
    fn send(&mut self, message: &Message, frames: Vec<Frame>, ahead: &ReadAhead) -> usize {
        let lane =
            if matches!(message, Message::Page(_) | Message::Keys(_)) { AheadLane::Fetch } else { AheadLane::Goals };
        let bytes = self.streams[lane as usize].pack(message, frames, &ahead.overlay.replica);
        self.unsent.push((lane, bytes.clone()));
        bytes.len()
    }

    fn send_synced_keys(&mut self, to: &Neighbor, ahead: &ReadAhead) {
        if let Some((_, keys)) = self.unsynced.take_if(|(lsn, _)| *lsn <= ahead.overlay.replica.synced()) {
            self.send_keys(keys, to, ahead);
        }
    }

    fn send_keys(&mut self, keys: Vec<Said>, to: &Neighbor, ahead: &ReadAhead) {
        if !keys.is_empty() {
            let states = keys.iter().filter(|said| matches!(said.note, Note::State(..) | Note::Gift(_)));
            let stream = &mut self.streams[AheadLane::Fetch as usize];
            stream.vouch_for(states.map(|said| &said.frame), to.link, &ahead.overlay.replica);
            let (notes, frames) = keys.into_iter().map(|Said { note, frame }| (note, frame)).unzip();
            self.send(&Message::Keys(notes), frames, ahead);
        }
    }

    fn has_unread(&self) -> bool {
        !self.unread_keys.is_empty() || !self.unread.is_empty()
    }

    fn room_bytes(&self, to: &Neighbor) -> usize {
        let queued = to.path.queued_bytes + self.unsent.iter().map(|(_, bytes)| bytes.len()).sum::<usize>();
        (bytes_per_second(to.path) / 10).clamp(*QUEUED_BYTES.start(), *QUEUED_BYTES.end()).saturating_sub(queued)
    }
}

#[derive(Default)]
pub(crate) struct Worker {
    reach: Reach,
    channels: BTreeMap<u64, Channel>,
    tenures: Tenures,
    darkness: Darkness,
    overdue: Overdue,
    /// The field cells that have withheld their word, and until when they are kept out.
    shunned: BTreeMap<cellmesh_replica::Source, Duration>,
    own: Own,
    /// What the replica knew when the reach was last worked out.
    known: Arc<Knowledge>,
    rounds: Rounds,
    tick_at: Duration,
    /// Whether a goal has changed since the reach was worked out.
    has_heard: bool,
    /// Whether peers should hear of something before the next tick, and when they last could.
    has_news: bool,
    announced_at: Duration,
    looked_at: Duration,
}

impl Worker {
    pub fn start(config: Config, replica: &Replica) -> Self {
        let ((darkness, tenures), mut reach) = (Darkness::recall(replica, &config), Reach::new(config));
        reach.timeline.undated = (*replica.published().knowledge).clone();
        let overdue = Overdue::recall(replica, &mut reach);
        Self { reach, darkness, overdue, tenures, ..Self::default() }
    }

    pub fn poll(&mut self, ahead: &ReadAhead, messages: Vec<LaneMessage>, neighbors: &[Neighbor], now: Now) -> Step {
        let (config, mut step, uptime) = (&ahead.config, Step::default(), now.uptime);
        ahead.turns.begin().inspect(|due_at| self.own.note_turn(*due_at, config, uptime));
        if !neighbors.is_empty() {
            self.darkness.hand_on_ages(&mut self.tenures, &ahead.overlay.replica, config, now);
        }
        let (has_new_link, has_lost_link) = self.follow_links(ahead, neighbors, uptime);
        let have_links_changed = has_new_link || has_lost_link;
        for (link, lane, bytes) in messages {
            let Some(from) = neighbors.iter().find(|neighbor| neighbor.id == link) else { continue };
            match lane {
                AheadLane::Goals => {
                    step.failures.extend(self.receive(ahead, (lane, bytes), from, now).err().map(|error| (link, error)))
                }
                AheadLane::Fetch => self.channel(from).unread.push_back(bytes),
            }
        }
        let keys_each = self.keys_each(Channel::has_unread);
        for from in neighbors {
            step.failures.extend(self.read_fetches(ahead, from, keys_each, now).err().map(|error| (from.id, error)));
        }
        let is_at_deadline = self.reach.next_deadline().is_some_and(|at| uptime >= at);
        let ticks = uptime >= self.tick_at;
        let is_late = {
            let watch = ahead.watch.read();
            !watch.unexamined.is_empty()
                || !watch.new_links.is_empty()
                || watch.strict_until.is_some_and(|at| uptime >= at)
        };
        // Goals cost in proportion to the links, so a cell with many gathers news for longer.
        let has_rested = uptime >= self.announced_at + config.look() * (1 + neighbors.len() as u32 / 4);
        self.has_news |= neighbors.iter().any(|to| self.channels[&to.id].announcer.is_outdated(to));
        let has_heard = self.has_heard;
        let is_due = ticks || (has_rested && (self.has_heard || self.has_news) && !self.own.is_cut_up());
        if is_due || have_links_changed || is_late || is_at_deadline {
            self.forget_dropped_spans(ahead);
            self.has_news |= ahead.update_reach(&mut self.reach, neighbors, uptime) || have_links_changed;
            self.overdue.follow(&self.reach, &self.known, &ahead.overlay.replica, uptime);
            self.tell_holdings(ahead, neighbors, uptime);
            self.shun_withholders(ahead, neighbors, &mut step, uptime);
        }
        if is_due {
            (self.has_heard, self.announced_at) = (false, uptime);
            if self.has_news || ticks {
                self.announce(ahead, neighbors, uptime);
            }
        }
        if is_due || has_heard || have_links_changed {
            let offer = |source: &Source| Offer { writes: source.offer.clone(), trails_until: source.trails_until() };
            let offers = self.reach.sources.iter().map(|(link, source)| (*link, offer(source))).collect();
            *ahead.offers.lock() = offers;
        }
        if ticks {
            self.tick(ahead, neighbors, now);
        } else if ahead.overlay.is_crowded() {
            ahead.tidy_overlay(now);
        }
        self.review_wants(ahead, now);
        let keys_each = self.keys_each(|channel| channel.fetcher.is_busy());
        let cut_short = neighbors.iter().filter(|to| self.send(ahead, to, keys_each, &mut step, now)).count();
        self.plan_next(ahead, neighbors, &mut step, uptime);
        let owes = |to: &Neighbor| {
            let announcer = &self.channels[&to.id].announcer;
            !announcer.told.is_empty() || announcer.is_outdated(to)
        };
        let is_clear = self.reach.is_clear() && !self.has_heard && !neighbors.iter().any(owes);
        let is_cut_off = neighbors.iter().all(|to| self.own.is_unanswered(to, config, uptime));
        let standing = Standing { is_clear, is_placed: self.reach.is_placed(), has_lost_link, is_cut_off };
        let dark_at =
            self.darkness.follow((neighbors, standing), &mut self.tenures, &ahead.overlay.replica, config, now);
        step.again = step.again.into_iter().chain(dark_at).min();
        if cut_short > 0 || self.channels.values().any(Channel::has_unread) || ahead.wants.lock().has_news() {
            step.again = Some(uptime);
        }
        ahead.turns.plan(step.again, step.on_history.then(|| self.own.published()));
        step.unread_bytes = self.channels.values().flat_map(|channel| &channel.unread).map(Bytes::len).sum();
        step
    }

    fn channel(&mut self, with: &Neighbor) -> &mut Channel {
        self.channels.get_mut(&with.id).expect("every link has a channel")
    }

    /// Shares a turn among the links that have work.
    fn keys_each(&self, has_work: impl Fn(&Channel) -> bool) -> usize {
        KEYS_PER_TURN.div_ceil(self.channels.values().filter(|channel| has_work(channel)).count().max(1))
    }

    /// Takes in about so many of the keys that a link has brought.
    fn read_fetches(&mut self, ahead: &ReadAhead, from: &Neighbor, count: usize, now: Now) -> Result<(), Error> {
        for _ in 0..count {
            let channel = self.channel(from);
            if let Some(said) = channel.unread_keys.pop_front() {
                channel.fetcher.receive(said, from, ahead, now)?;
            } else if let Some(bytes) = channel.unread.pop_front() {
                self.receive(ahead, (AheadLane::Fetch, bytes), from, now)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    /// Greets new links, and forgets those that have ended. Returns whether there were any of each.
    fn follow_links(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], now: Duration) -> (bool, bool) {
        let count = self.channels.len();
        self.channels.retain(|id, _| neighbors.iter().any(|neighbor| neighbor.id == *id));
        let (old, new): (Vec<_>, Vec<_>) =
            neighbors.iter().partition(|neighbor| self.channels.contains_key(&neighbor.id));
        old.iter().for_each(|neighbor| _ = self.tenures.note(neighbor, false, &ahead.config, now));
        for to in &new {
            let tenure = self.tenures.note(to, true, &ahead.config, now);
            let source = Source::new(to, tenure, ahead.config, now);
            self.reach.sources.insert(to.id, source);
            self.channels.entry(to.id).or_default().send(&Message::Greeting(tenure), Vec::new(), ahead);
        }
        (!new.is_empty(), old.len() < count)
    }

    fn tell_holdings(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], now: Duration) {
        let holdings = self.reach.holdings.clone();
        for to in neighbors.iter().filter(|to| !to.link.is_to_holder()) {
            let channel = self.channels.get_mut(&to.id).expect("every link has a channel");
            if channel.holdings.as_ref() != Some(&holdings) {
                channel.send(&Message::Holdings(holdings.clone()), Vec::new(), ahead);
                channel.holdings = Some(holdings.clone());
            }
            if !to.link.is_in_core() && !channel.has_told_inventory {
                let inventory = Inventory::take(to.id, &ahead.overlay.replica, &self.reach, now);
                if let Some(inventory) = inventory {
                    channel.send(&Message::Inventory(inventory), Vec::new(), ahead);
                    channel.has_told_inventory = true;
                }
            }
        }
    }

    /// Reads wait at every replica while one is late with its word, so a field cell must not go on like that.
    fn shun_withholders(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], step: &mut Step, now: Duration) {
        self.shunned.retain(|_, until| now < *until);
        for from in neighbors.iter().filter(|from| !from.link.is_uplink() && !from.link.is_in_core()) {
            if self.reach.sources[&from.id].withholds(now) {
                self.shunned.insert(from.link.source(), now + ahead.config.merged);
            }
            step.failures.extend(self.shunned.contains_key(&from.link.source()).then_some((from.id, Error::Withheld)));
        }
    }

    /// Lists and answers leave out what the replica had, so they say nothing where it has since dropped that.
    fn forget_dropped_spans(&mut self, ahead: &ReadAhead) {
        let known = ahead.overlay.replica.published().knowledge;
        let dropped = known.lacks(&self.known);
        self.known = known;
        if !dropped.is_empty() {
            ahead.lists.write().values_mut().for_each(|list| list.forget(&dropped));
            ahead.evidence.lock().forget_spans(&dropped);
        }
    }

    fn receive(
        &mut self,
        ahead: &ReadAhead,
        (lane, bytes): (AheadLane, Bytes),
        from: &Neighbor,
        now: Now,
    ) -> Result<(), Error> {
        let channel = self.channel(from);
        let (message, keys) = channel.streams[lane as usize].unpack(&bytes)?;
        if let Message::Keys(notes) = message {
            (notes.len() == keys.len()).then_some(()).ok_or(Malformed::new("a fetch has no key"))?;
            (lane == AheadLane::Fetch).then_some(()).ok_or(Malformed::new("a fetch came among the goals"))?;
            channel.unread_keys.extend(notes.into_iter().zip(keys));
            return Ok(());
        }
        let Reach { sources, timeline, .. } = &mut self.reach;
        let source = sources.get_mut(&from.id).expect("every link is a source");
        self.has_heard |= lane == AheadLane::Goals;
        match message {
            Message::Greeting(tenure) => source.handle_greeting(tenure),
            Message::Holdings(said) => source.handle_holdings(said, now.uptime),
            Message::Inventory(inventory) => source.handle_inventory(inventory),
            Message::Announcement(said) => {
                let known = ahead.overlay.replica.published().knowledge;
                self.has_news |= source.handle_announcement(said, from, &known, timeline, now.uptime)
            }
            Message::Page(page) => {
                let mut lists = ahead.lists.write();
                let mark_count: usize = lists.values().map(List::mark_count).sum();
                let list = lists.entry(from.id).or_default();
                let page = page.checked(list, &source.ever_synced, &ahead.overlay.replica);
                list.add(page, self.rounds.number, mark_count * MARK_BYTES <= ahead.config.memory_bytes / 2);
            }
            Message::Keys(_) => (),
        }
        Ok(())
    }

    fn announce(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], now: Duration) {
        let (config, replica) = (&ahead.config, &ahead.overlay.replica);
        self.own.sample(replica, &self.reach.in_reach, config, now);
        self.own.date(&mut self.reach, neighbors, now);
        let (is_steady, has_news) = (self.own.is_steady(config, now), std::mem::take(&mut self.has_news));
        for to in neighbors {
            let channel = self.channels.get_mut(&to.id).expect("every link has a channel");
            let announcement = channel.announcer.update(to, &self.own, &self.reach, has_news, now);
            if let Some(announcement) = announcement {
                let bytes = channel.send(&Message::Announcement(announcement), Vec::new(), ahead);
                channel.announcer.share.pay(bytes, to.path, now);
            }
            let is_quiet = channel.announcer.told.is_empty() && !channel.announcer.is_outdated(to);
            let trails = is_steady && is_quiet && to.link.shared() == to.link.spans() && to.silence < config.silence;
            self.reach.sources.entry(to.id).and_modify(|source| source.trailing_at = trails.then_some(now));
            if is_quiet && !ahead.is_active() {
                channel.streams.iter_mut().for_each(Stream::rest);
            }
        }
    }

    fn tick(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], now: Now) {
        let (config, replica, uptime) = (&ahead.config, &ahead.overlay.replica, now.uptime);
        self.tick_at = uptime + config.tick();
        let needs_rounds = self.channels.values().any(|channel| channel.lister.is_listing);
        let is_new_round = self.rounds.advance(needs_rounds, ahead, uptime);
        for to in neighbors {
            let Channel { lister, announcer, fetcher, .. } =
                self.channels.get_mut(&to.id).expect("every link has a channel");
            is_new_round.then(|| lister.begin_round(to, &announcer.told, (&self.reach, &ahead.lists.read()), uptime));
            fetcher.tick(to, !announcer.told.is_empty());
            let channel = self.channel(to);
            let room_bytes = channel.room_bytes(to);
            let gifts = channel.fetcher.gifts.give(room_bytes, to, ahead);
            channel.send_keys(gifts, to, ahead);
        }
        let published = replica.published().knowledge;
        let (links, known) =
            (Vec::from_iter(ahead.lists.read().keys().copied()), self.rounds.known().unwrap_or(&published));
        for link in links {
            ahead.lists.write().get_mut(&link).into_iter().for_each(|list| list.tidy(known));
        }
        ahead.lists.write().retain(|_, list| !list.is_empty());
        let is_behind = !ahead.watch.read().behind.is_empty();
        ahead.evidence.lock().tidy(is_behind, config, uptime);
        (0..TIDY_STEPS).take_while(|_| ahead.tidy_overlay(now)).for_each(drop);
        ahead.wishes.pursue(|key, reads| self.fetch_in_background(ahead, key, reads, uptime));
    }

    /// Returns false if the links or the overlay have no room for it now.
    fn fetch_in_background(&mut self, ahead: &ReadAhead, key: &Blob, reads: u16, now: Duration) -> bool {
        let (name, reach) = (name_of(key), &self.reach);
        let (span, shown) = (Border::around_key(name.0, key), ahead.shown(&name));
        let lacking = shown.lacks(&reach.in_reach.most(&span));
        // A key is renewed well before what it lacks is due, and at once for a cell that has only just come back.
        let is_fresh = now < shown.checked.at + ahead.config.due() / 3;
        if lacking.dots().all(|dot| is_fresh && shown.checked.writes.get(dot.actor) > 0) {
            return true;
        }
        let reads = reads.saturating_add(self.channels.values().any(|channel| channel.fetcher.has_asked(key)).into());
        let offers = reach.behind(None).filter(|(_, source)| source.can_be_asked(&span.start));
        let offers = offers.filter(|(_, source)| !shown.lacks(&lacking.meet(&source.offer.most(&span))).is_empty());
        let ask = || Ask { need: lacking.clone(), claim: Claim::Background(reads), as_frames: false };
        let links = Vec::from_iter(offers.map(|(link, _)| link));
        links.into_iter().filter(|link| !self.ask(ahead, *link, key, ask())).count() == 0
    }

    fn ask(&mut self, ahead: &ReadAhead, link: u64, key: &Blob, ask: Ask) -> bool {
        let has_room =
            ahead.overlay.has_room(matches!(ask.claim, Claim::Alone(_))) || !ahead.overlay.upto(key).is_empty();
        has_room && self.channels.get_mut(&link).is_some_and(|channel| channel.fetcher.ask(key, ask))
    }

    fn review_wants(&mut self, ahead: &ReadAhead, now: Now) {
        let with_others = now.uptime >= self.looked_at + ahead.config.look();
        self.looked_at = if with_others { now.uptime } else { self.looked_at };
        let names = ahead.wants.lock().next_keys(KEYS_PER_TURN, with_others);
        for name in names {
            let Progress { asks, ready, wakers, strict_until, is_given_up } = {
                let (shown, watch) = (ahead.shown(&name), ahead.watch.read());
                ahead.wants.lock().review(&name, (&self.reach, &watch), &shown, now.uptime)
            };
            if strict_until.is_some() {
                ahead.evidence.lock().add(&name, &Vector::default(), strict_until, now.uptime);
            }
            if is_given_up {
                self.channels.values_mut().for_each(|channel| channel.fetcher.withdraw(&name.1));
                ahead.wishes.note_read(&name.1);
            }
            wakers.into_iter().for_each(std::task::Waker::wake);
            asks.into_iter().for_each(|(link, ask)| _ = self.ask(ahead, link, &name.1, ask));
            for (link, request) in ready {
                self.channels.get_mut(&link).into_iter().for_each(|channel| channel.fetcher.answer(request.clone()));
            }
        }
    }

    /// Returns whether it stopped only because its keys for this turn were used up.
    fn send(&mut self, ahead: &ReadAhead, to: &Neighbor, keys_max: usize, step: &mut Step, now: Now) -> bool {
        let mut keys_left = keys_max;
        let channel = self.channels.get_mut(&to.id).expect("every link has a channel");
        channel.send_synced_keys(to, ahead);
        if channel.unsynced.is_none() {
            step.awaited.extend(channel.fetcher.is_awaited().then_some(to.id));
            let (keys, is_hurried) = channel.fetcher.take((channel.room_bytes(to), &mut keys_left), to, ahead, now);
            step.hurried.extend(is_hurried.then_some(to.id));
            // The knowledge that came with a key may be ahead of the key's own last change.
            channel.unsynced = (!keys.is_empty()).then(|| (ahead.overlay.replica.appended(), keys));
            channel.send_synced_keys(to, ahead);
        }
        if channel.room_bytes(to) > 0
            && let Some(page) =
                channel.lister.next_page(to, &self.rounds, (&self.reach, &ahead.lists.read()), now.uptime)
        {
            let bytes = channel.send(&Message::Page(page), Vec::new(), ahead);
            channel.lister.share.pay(bytes, to.path, now.uptime);
        }
        step.messages.extend(channel.unsent.drain(..).map(|(lane, message)| (to.id, lane, message)));
        step.on_synced = step.on_synced.into_iter().chain(channel.unsynced.as_ref().map(|(lsn, _)| *lsn)).min();
        keys_left <= keys_max / 8 && channel.unsynced.is_none()
    }

    fn plan_next(&self, ahead: &ReadAhead, neighbors: &[Neighbor], step: &mut Step, now: Duration) {
        let (config, reach, known) = (&ahead.config, &self.reach, ahead.overlay.replica.published().knowledge);
        let is_busy = |to: &Neighbor| {
            let Channel { fetcher, lister, .. } = &self.channels[&to.id];
            fetcher.is_busy() || lister.has_work(to, &self.rounds)
        };
        let is_quiet = |to: &Neighbor| {
            let Channel { announcer, lister, .. } = &self.channels[&to.id];
            announcer.is_idle(to) && !lister.needs_rounds()
        };
        let is_idle = || {
            let has_said_all = neighbors.is_empty() || (self.own.is_settled(&known) && neighbors.iter().all(is_quiet));
            has_said_all && reach.is_idle() && !ahead.overlay.has_keys() && ahead.evidence.lock().is_empty()
        };
        if self.has_news || self.has_heard || !ahead.wants.lock().is_empty() || neighbors.iter().any(is_busy) {
            step.again = Some(self.tick_at.min(now + config.look()));
        } else if is_idle() {
            (step.on_history, step.again) = (!neighbors.is_empty(), reach.next_missed_ping(now));
        } else {
            step.again = Some(reach.next_deadline().map_or(self.tick_at, |at| at.min(self.tick_at)));
        }
    }
}
