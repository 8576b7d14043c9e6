//! One turn of lists and keys over all links. This is the part that reads the disk.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Now, RING, Spans, Vector};
use cellmesh_replica::Lsn;
use cellmesh_sync::fetch::{Carried, Stream};
use cellmesh_sync::{Error, Malformed};

use crate::fetches::{Ask, Claim, Fetcher, Foresight, Note, Progress, Said};
use crate::goals::{Lead, Offers};
use crate::lists::{List, Lister, Rounds};
use crate::overlay::Room;
use crate::reads::Shown;
use crate::share::bytes_per_second;
use crate::wire::{Message, Packed};
use crate::{KeysStep, LinkMessage, Name, Neighbor, ReadAhead};

/// A fetch that comes later waits behind what is queued, so that is what the link carries in a tenth of a second, within this.
const QUEUED_BYTES: std::ops::RangeInclusive<usize> = 16 << 10..=1 << 20;

/// The keys that one turn takes in, looks at again, and sends. A read that comes later waits for the next.
const KEYS_PER_TURN: usize = 1024;

/// The steps in which one tick tidies the overlay.
const TIDY_STEPS: usize = 16;

/// What one turn goes by.
type Context<'a> = (&'a ReadAhead, &'a Offers);

/// This end of one link.
#[derive(Default)]
struct Channel {
    stream: Stream,
    lister: Lister,
    fetcher: Fetcher,
    /// What has come and waits for a turn: the rest of one message's keys, and the messages after it.
    unread_keys: VecDeque<(Note, Carried)>,
    unread: VecDeque<Bytes>,
    /// Packed messages, in order.
    unsent: Vec<Bytes>,
    /// Keys that may leave once the log is synced to here.
    unsynced: Option<(Lsn, Vec<Said>, Knowledge)>,
    /// What the peer has been told of homes.
    told_homed: Knowledge,
}

impl Channel {
    /// Returns its bytes.
    fn send(&mut self, message: &Message, frames: Vec<Frame>, ahead: &ReadAhead) -> usize {
        let bytes = self.stream.pack(message, frames, &ahead.overlay.replica);
        self.unsent.push(bytes.clone());
        bytes.len()
    }

    fn send_synced_keys(&mut self, to: &Neighbor, ahead: &ReadAhead) {
        if let Some((_, keys, homed)) = self.unsynced.take_if(|(lsn, ..)| *lsn <= ahead.overlay.replica.synced()) {
            if !homed.is_empty() {
                self.send(&Message::Homed(Packed(homed)), Vec::new(), ahead);
            }
            let reckoned_bytes = keys.iter().map(Said::wire_bytes).sum();
            self.send_keys(keys, to, ahead);
            self.fetcher.note_packed(reckoned_bytes, self.unsent.last().map_or(0, Bytes::len));
        }
    }

    /// What homes have of the writes that these answers bring, unless the peer has been told. A fetched key counts with
    /// all that its sender knew, and would otherwise lose its tick to other keys' writes.
    fn news_of_homes(&mut self, answers: &[Said], to: &Neighbor, ahead: &ReadAhead) -> Knowledge {
        let (replica, mut news) = (&ahead.overlay.replica, Knowledge::default());
        if !replica.allows(V9) || !(to.link.is_to_holder() || to.link.is_in_field()) {
            return news;
        }
        for Said { frame, .. } in answers.iter().filter(|said| matches!(said.note, Note::State(..))) {
            let untold = frame.upto.lacked_by(&self.told_homed.least(&frame.span));
            if !untold.is_empty() {
                let (span, homed) = replica.homed_around(&frame.span, !to.link.is_in_field());
                let homed = homed.meet(&untold);
                self.told_homed.raise(&span, &homed);
                news.raise(&span, &homed);
            }
        }
        news.over(to.link.spans().iter())
    }

    fn send_keys(&mut self, keys: Vec<Said>, to: &Neighbor, ahead: &ReadAhead) {
        if !keys.is_empty() {
            let states = keys.iter().filter(|said| matches!(said.note, Note::State(..) | Note::Gift(_)));
            self.stream.vouch_for(states.map(|said| &said.frame), to.link, &ahead.overlay.replica);
            let (notes, frames) = keys.into_iter().map(|said| said.for_wire(to, ahead)).unzip();
            self.send(&Message::Keys(notes), frames, ahead);
        }
    }

    fn has_unread(&self) -> bool {
        !self.unread_keys.is_empty() || !self.unread.is_empty()
    }

    fn room_bytes(&self, to: &Neighbor) -> usize {
        let queued = to.path.queued_bytes + self.unsent.iter().map(Bytes::len).sum::<usize>();
        (bytes_per_second(to.path) / 10).clamp(*QUEUED_BYTES.start(), *QUEUED_BYTES.end()).saturating_sub(queued)
    }
}

#[derive(Default)]
pub(crate) struct Worker {
    channels: BTreeMap<u64, Channel>,
    rounds: Rounds,
    foresight: Foresight,
    tick_at: Duration,
    looked_at: Duration,
    /// The link that last had a page of its list, and when.
    listed: (u64, Duration),
    /// The offers of the last turn.
    offers: Arc<Offers>,
}

impl Worker {
    pub fn poll(
        &mut self,
        ahead: &ReadAhead,
        messages: Vec<LinkMessage>,
        neighbors: &[Neighbor],
        now: Now,
    ) -> KeysStep {
        let latest = ahead.offers();
        let has_heard = !Arc::ptr_eq(&std::mem::replace(&mut self.offers, latest.clone()), &latest);
        let (offers, mut step, uptime) = (&*latest, KeysStep::default(), now.uptime);
        self.follow_links(ahead, neighbors);
        for (link, bytes) in messages {
            self.channels.entry(link).and_modify(|channel| channel.unread.push_back(bytes));
        }
        let keys_each = self.keys_each(Channel::has_unread);
        for from in neighbors {
            let read = self.read_fetches((ahead, offers), from, keys_each, now);
            step.failures.extend(read.err().map(|error| (from.id, error)));
        }
        if uptime >= self.tick_at {
            self.tick((ahead, offers), neighbors, now);
        } else if ahead.overlay.is_crowded() {
            ahead.tidy_overlay(now);
        }
        self.review_wants((ahead, offers), has_heard, now);
        let keys_each = self.keys_each(|channel| channel.fetcher.is_busy());
        let cut_short = neighbors.iter().filter(|to| self.send(ahead, to, keys_each, &mut step, now)).count();
        let has_listed = self.send_page((ahead, offers), neighbors, &mut step, uptime);
        step.again = self.next_turn((ahead, offers), neighbors, uptime);
        if cut_short > 0
            || has_listed
            || self.channels.values().any(Channel::has_unread)
            || ahead.wants.lock().has_news()
        {
            step.again = Some(uptime);
        } else if step.again.is_none() {
            self.channels.values_mut().for_each(|channel| channel.stream.rest());
        }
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
    fn read_fetches(&mut self, (ahead, offers): Context, from: &Neighbor, count: usize, now: Now) -> Result<(), Error> {
        for _ in 0..count {
            let channel = self.channel(from);
            if let Some(said) = channel.unread_keys.pop_front() {
                channel.fetcher.receive(said, from, ahead, now)?;
            } else if let Some(bytes) = channel.unread.pop_front() {
                self.receive((ahead, offers), &bytes, from)?;
            } else {
                break;
            }
        }
        Ok(())
    }

    fn follow_links(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor]) {
        neighbors.iter().for_each(|neighbor| _ = self.channels.entry(neighbor.id).or_default());
        if self.channels.len() > neighbors.len() {
            let ended = self.channels.extract_if(.., |id, _| neighbors.iter().all(|neighbor| neighbor.id != *id));
            ended.for_each(|(link, _)| ahead.wants.lock().forget_peer(link));
        }
    }

    fn receive(&mut self, (ahead, offers): Context, bytes: &[u8], from: &Neighbor) -> Result<(), Error> {
        let channel = self.channel(from);
        match channel.stream.unpack(bytes)? {
            (Message::Keys(notes), keys) => {
                (notes.len() == keys.len()).then_some(()).ok_or(Malformed::new("a fetch has no key"))?;
                channel.unread_keys.extend(notes.into_iter().zip(keys));
            }
            (Message::Homed(Packed(homed)), _) => channel.fetcher.hear_of_homes(&homed, from)?,
            (Message::Page(page), _) => {
                // A field cell may speak only of what it was given.
                let mut given =
                    if from.link.is_in_core() { Spans::from_iter([RING.clone()]) } else { from.link.spans() };
                given.extend(offers.get(from.id).into_iter().flat_map(|offer| offer.ever_synced.clone()));
                let mut lists = ahead.lists.write();
                let used_bytes = lists.values().map(List::memory_bytes).sum();
                let list = lists.entry(from.id).or_default();
                let page = page.checked(list, &given, &ahead.overlay.replica);
                list.add(page, self.rounds.number, [used_bytes, ahead.config.memory_bytes / 2]);
            }
        }
        Ok(())
    }

    fn tick(&mut self, (ahead, offers): Context, neighbors: &[Neighbor], now: Now) {
        let (config, replica, uptime) = (&ahead.config, &ahead.overlay.replica, now.uptime);
        self.tick_at = uptime + config.tick();
        let needs_rounds = self.channels.values().any(|channel| channel.lister.is_listing);
        let is_new_round = self.rounds.advance(needs_rounds, ahead, uptime);
        for to in neighbors {
            let channel = self.channel(to);
            is_new_round.then(|| channel.lister.begin_round(to, (offers, &ahead.lists.read()), config, uptime));
            channel.fetcher.tick(to, !offers.told(to.id).is_empty());
            let room_bytes = channel.room_bytes(to);
            let gifts = channel.fetcher.gifts.give(room_bytes, to, ahead);
            channel.send_keys(gifts, to, ahead);
        }
        let published = replica.published().knowledge;
        let (links, known) =
            (Vec::from_iter(ahead.lists.read().keys().copied()), self.rounds.known().unwrap_or(&published));
        let is_crowded = ahead.lists.read().values().map(List::memory_bytes).sum::<usize>() > config.memory_bytes / 4;
        for link in links.into_iter().filter(|_| is_new_round || is_crowded || !offers.name_any()) {
            ahead.lists.write().get_mut(&link).into_iter().for_each(|list| list.tidy(known));
        }
        let is_of_use = |link: &u64| self.channels.contains_key(link) || offers.get(*link).is_some();
        ahead.lists.write().retain(|link, list| !list.is_empty() && is_of_use(link));
        let is_behind = !ahead.watch.read().behind.is_empty();
        ahead.evidence.lock().tidy(is_behind, config, uptime);
        (0..TIDY_STEPS).take_while(|_| ahead.tidy_overlay(now)).for_each(drop);
        ahead.overlay.publish_cuts();
        if !ahead.is_resting(uptime) {
            ahead.wishes.pursue(|name, reads| self.renew((ahead, offers), name, reads, uptime));
            let (mut foresight, slow) = (std::mem::take(&mut self.foresight), ahead.watch.read().slow.clone());
            foresight.follow(&ahead.lists.read(), &slow, config, uptime);
            foresight.pursue(|name| self.foresee((ahead, offers), name));
            self.foresight = foresight;
        }
    }

    /// Fetches a key that was read. Returns false if the links or the overlay have no room for it now.
    fn renew(&mut self, (ahead, offers): Context, name @ (position, key): &Name, reads: u16, now: Duration) -> bool {
        let (shown, watch) = (ahead.shown(name), ahead.watch.read());
        self.foresight.note_read(name, &watch.slow, now);
        let lacking = shown.lacks(&watch.in_reach().most(&Border::around_key(*position, key)));
        drop(watch);
        let reads = reads.saturating_add(self.channels.values().any(|channel| channel.fetcher.has_asked(key)).into());
        lacking.is_empty() || self.fetch_in_background((ahead, offers), (name, &shown), &lacking, reads)
    }

    /// The same for a key that may be read, if it lacks a write that will soon be due.
    fn foresee(&mut self, (ahead, offers): Context, name @ (position, key): &Name) -> bool {
        let (span, watch) = (Border::around_key(*position, key), ahead.watch.read());
        let [early, soon] = [Lead::Early, Lead::Backlog].map(|lead| watch.arrears.soon(&span, lead));
        let in_reach = watch.in_reach().most(&span);
        drop(watch);
        let is_time = |shown: &Shown| !shown.has_all(if shown.checked.writes.is_empty() { &early } else { &soon });
        let shown = (!early.is_empty()).then(|| ahead.shown(name)).filter(is_time);
        // One that finds no room is passed over, since those that have some must be renewed.
        let shown = shown.filter(|_| ahead.overlay.has_room_for(key, Room::Half));
        shown.is_none_or(|shown| self.fetch_in_background((ahead, offers), (name, &shown), &shown.lacks(&in_reach), 0))
    }

    fn fetch_in_background(
        &mut self,
        (ahead, offers): Context,
        ((position, key), shown): (&Name, &Shown),
        lacking: &Vector,
        reads: u16,
    ) -> bool {
        let span = Border::around_key(*position, key);
        let offers = offers.behind(None).filter(|(_, offer)| {
            offer.spoken.contains(&span.start) && shown.lacks_any_of(lacking, &offer.writes.most(&span))
        });
        let ask = || Ask { need: lacking.clone(), claim: Claim::Background(reads), as_frames: false };
        offers.filter(|(link, _)| !self.ask(ahead, *link, key, ask())).count() == 0
    }

    fn ask(&mut self, ahead: &ReadAhead, link: u64, key: &Blob, ask: Ask) -> bool {
        let room = if matches!(ask.claim, Claim::Alone(_)) { Room::All } else { Room::Most };
        let has_room = ahead.overlay.has_room_for(key, room);
        has_room && self.channels.get_mut(&link).is_some_and(|channel| channel.fetcher.ask(key, ask))
    }

    fn review_wants(&mut self, (ahead, offers): Context, has_heard: bool, now: Now) {
        let gap = ahead.wants.lock().review_gap(&ahead.config).unwrap_or_default();
        let with_others = has_heard || now.uptime >= self.looked_at + gap;
        self.looked_at = if with_others { now.uptime } else { self.looked_at };
        let names = ahead.wants.lock().next_keys(KEYS_PER_TURN, with_others);
        for name in names {
            let Progress { asks, ready, wakers, strict_until, is_read, is_given_up } = {
                let (shown, watch) = (ahead.shown(&name), ahead.watch.read());
                let age = ahead.age_of(&watch, now.uptime);
                ahead.wants.lock().review((&name, &shown), (offers, &watch, age), &ahead.config, now.uptime)
            };
            is_read.then(|| self.foresight.note_read(&name, &ahead.watch.read().slow, now.uptime));
            if strict_until.is_some() {
                ahead.evidence.lock().add(&name, &Vector::default(), strict_until, now.uptime);
            }
            if is_given_up {
                self.channels.values_mut().for_each(|channel| channel.fetcher.withdraw(&name.1));
                ahead.wishes.note_read(&name);
            }
            wakers.into_iter().for_each(std::task::Waker::wake);
            asks.into_iter().for_each(|(link, ask)| _ = self.ask(ahead, link, &name.1, ask));
            for (link, request) in ready {
                self.channels.get_mut(&link).into_iter().for_each(|channel| channel.fetcher.answer(request.clone()));
            }
        }
    }

    /// Returns whether it stopped only because its keys for this turn were used up.
    fn send(&mut self, ahead: &ReadAhead, to: &Neighbor, keys_max: usize, step: &mut KeysStep, now: Now) -> bool {
        let mut keys_left = keys_max;
        let channel = self.channels.get_mut(&to.id).expect("every link has a channel");
        channel.send_synced_keys(to, ahead);
        if channel.unsynced.is_none() && channel.fetcher.is_busy() {
            step.awaited.extend(channel.fetcher.is_awaited().then_some(to.id));
            let (keys, is_hurried) = channel.fetcher.take((channel.room_bytes(to), &mut keys_left), to, ahead, now);
            step.hurried.extend(is_hurried.then_some(to.id));
            let (asks, keys): (_, Vec<_>) =
                keys.into_iter().partition(|said| matches!(said.note, Note::Ask { .. } | Note::Withdraw));
            channel.send_keys(asks, to, ahead);
            // The knowledge that came with a key may be ahead of the key's own last change.
            let homed = channel.news_of_homes(&keys, to, ahead);
            channel.unsynced = (!keys.is_empty()).then(|| (ahead.overlay.replica.appended(), keys, homed));
            channel.send_synced_keys(to, ahead);
        }
        step.messages.extend(channel.unsent.drain(..).map(|message| (to.id, message)));
        step.on_synced = step.on_synced.into_iter().chain(channel.unsynced.as_ref().map(|(lsn, ..)| *lsn)).min();
        keys_left <= keys_max / 8 && channel.unsynced.is_none()
    }

    /// Makes the next page for one link, and returns whether there was one. A page can take a tenth of a second, and nothing
    /// leaves before the turn ends. So a turn has one at most, and few that reads wait for have any.
    fn send_page(
        &mut self,
        (ahead, offers): Context,
        neighbors: &[Neighbor],
        step: &mut KeysStep,
        now: Duration,
    ) -> bool {
        let (last_link, listed_at) = self.listed;
        let is_next = |to: &&Neighbor| {
            let channel @ Channel { lister, .. } = &self.channels[&to.id];
            lister.share.has_room(now) && channel.room_bytes(to) > 0 && lister.has_work(to, &self.rounds)
        };
        let may_list = step.awaited.is_empty() || now >= listed_at + ahead.config.tick() / 2;
        let Some(to) =
            neighbors.iter().filter(|_| may_list).filter(is_next).min_by_key(|to| (to.id <= last_link, to.id))
        else {
            return false;
        };
        self.listed = (to.id, now);
        let channel = self.channels.get_mut(&to.id).expect("every link has a channel");
        let Some(page) = channel.lister.next_page(to, &self.rounds, (offers, &ahead.lists.read())) else {
            return false;
        };
        let bytes = channel.send(&Message::Page(page.into()), Vec::new(), ahead);
        channel.lister.share.pay(bytes, to.path, now);
        step.messages.extend(channel.unsent.drain(..).map(|message| (to.id, message)));
        true
    }

    fn next_turn(&self, (ahead, offers): Context, neighbors: &[Neighbor], now: Duration) -> Option<Duration> {
        let is_busy = |to: &Neighbor| {
            let Channel { fetcher, lister, .. } = &self.channels[&to.id];
            fetcher.is_busy() || lister.has_work(to, &self.rounds)
        };
        // Only what a read waits for is worth a turn of many links so often.
        let is_awaited = self.channels.values().any(|channel| channel.fetcher.is_awaited());
        let look =
            if is_awaited { ahead.config.look() } else { ahead.config.look().max(ahead.config.pause(neighbors.len())) };
        let review_at = ahead.wants.lock().review_gap(&ahead.config).map(|gap| (self.looked_at + gap).max(now + look));
        if let Some(at) = neighbors.iter().any(is_busy).then_some(now + look).or(review_at) {
            return Some(self.tick_at.min(at));
        }
        let lists = self.rounds.is_in_use() || self.channels.values().any(|channel| channel.lister.needs_rounds());
        let has_lists = lists || !ahead.lists.read().is_empty();
        let has_keys = ahead.overlay.has_keys() || !ahead.evidence.lock().is_empty();
        (offers.name_any() || has_lists || has_keys).then_some(self.tick_at)
    }
}
