//! One turn of words over all links: it takes in what peers have said, publishes what follows for reads, and tells peers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use cellmesh_crdt::{Knowledge, Now, Spans, without};
use cellmesh_replica::Replica;
use cellmesh_sync::fetch::Stream;
use cellmesh_sync::{Error, Malformed};

use super::announce::Announcer;
use super::darkness::{Darkness, Standing};
use super::inventory::Inventory;
use super::news::News;
use super::overdue::Overdue;
use super::own::Own;
use super::pulse::Pulse;
use super::reach::Outline;
use super::{Holdings, Offers, Reach, Source, Tenure, Tenures};
use crate::wire::Word;
use crate::{Config, LinkMessage, Neighbor, ReadAhead, WordsStep};

/// A link's first words go as they are. A compressor takes megabytes to open, and pays only under a lasting backlog.
const PLAIN_BYTES_MAX: usize = 32 << 10;
/// It also pays at a field cell that holds more spans than this, since each of its first words names them all.
const PLAIN_SPANS_MAX: usize = 32;
/// A link that packs words by itself knows those spans. So many go as they are there, however long.
const WORDS_LEFT_TO_LINK: usize = 16;

/// A stolen field cell could make up any number of cells that have doubts.
const SUBJECTS_MAX: usize = 1 << 15;

/// A word's first byte.
const PLAIN: u8 = 0;
const PACKED: u8 = 1;

/// This end of one link.
#[derive(Default)]
struct Channel {
    outgoing: Stream,
    incoming: Stream,
    /// What may still go as it is. Between core cells all does.
    plain_bytes_left: usize,
    is_packed_by_link: bool,
    announcer: Announcer,
    /// What the peer was last told that this cell holds.
    holdings: Option<Arc<Holdings>>,
    has_told_inventory: bool,
    /// Packed words, in order.
    unsent: Vec<Bytes>,
    /// When the last of them left.
    spoke_at: Duration,
}

impl Channel {
    /// Returns its bytes.
    fn send(&mut self, word: &Word, replica: &Replica) -> usize {
        let mut bytes = postcard::to_extend(word, vec![PLAIN]).expect("a word is plain data");
        let counted_max = if self.is_packed_by_link { PLAIN_BYTES_MAX / WORDS_LEFT_TO_LINK } else { usize::MAX };
        self.plain_bytes_left = self.plain_bytes_left.saturating_sub(bytes.len().min(counted_max));
        if self.plain_bytes_left == 0 {
            bytes = [&[PACKED][..], &self.outgoing.pack(word, Vec::new(), replica)].concat();
        }
        let count = if bytes[0] == PLAIN { bytes.len().min(counted_max) } else { bytes.len() };
        self.unsent.push(bytes.into());
        count
    }

    fn read(&mut self, bytes: &[u8]) -> Result<Word, Error> {
        match bytes.split_first() {
            Some((&PACKED, packed)) => Ok(self.incoming.unpack(packed)?.0),
            Some((&PLAIN, plain)) => {
                // The peer has closed its compressor, or has never opened it.
                self.incoming = Stream::default();
                Ok(postcard::from_bytes(plain).map_err(|_| Malformed::new("a word is cut short"))?)
            }
            _ => Err(Malformed::new("a word is of no known form").into()),
        }
    }

    /// Frees the compressor.
    fn rest(&mut self, to: &Neighbor) {
        self.outgoing.rest();
        self.plain_bytes_left = if to.link.is_in_core() { usize::MAX } else { PLAIN_BYTES_MAX };
    }
}

#[derive(Default)]
pub(crate) struct Speaker {
    reach: Reach,
    /// The reach when it was last worked out, and what the replica knew then.
    outline: Outline,
    known: Arc<Knowledge>,
    channels: BTreeMap<u64, Channel>,
    tenures: Tenures,
    darkness: Darkness,
    pulse: Pulse,
    overdue: Overdue,
    /// The field cells that have withheld their word, and until when they are kept out.
    shunned: BTreeMap<cellmesh_replica::Source, Duration>,
    own: Own,
    tick_at: Duration,
    /// Whether a word has come since the reach was worked out.
    has_heard: bool,
    /// Whether peers should hear of something before the next tick, and when they next can.
    has_news: bool,
    rested_at: Duration,
    /// No turn begins before this, whatever happens. So trouble costs a cell with many links a few turns a second at most.
    paused_until: Option<Duration>,
    /// The words that have come meanwhile.
    unread: Vec<LinkMessage>,
    /// When an expired word may next be reported.
    report_at: Duration,
    /// Where this cell or a peer lacks writes that are nearly due, and when that is next worked out.
    pressing: Spans,
    lagging: Spans,
    pressing_at: Duration,
}

impl Speaker {
    pub fn start(config: Config, replica: &Replica) -> Self {
        let ((darkness, tenures), mut reach) = (Darkness::recall(replica, &config), Reach::new(config, replica));
        reach.timeline.undated = (*replica.published().knowledge).clone();
        let overdue = Overdue::recall(replica, &mut reach);
        Self { reach, darkness, pulse: Pulse::recall(replica), overdue, tenures, ..Self::default() }
    }

    pub fn poll(&mut self, ahead: &ReadAhead, words: Vec<LinkMessage>, neighbors: &[Neighbor], now: Now) -> WordsStep {
        let (config, replica, uptime) = (&ahead.config, &*ahead.overlay.replica, now.uptime);
        let mut step = WordsStep::default();
        self.unread.extend(words);
        if let Some(until) = self.paused_until.filter(|until| uptime < *until) {
            ahead.turns.note_cause(until);
            return WordsStep { again: Some(until), rest_until: until, ..step };
        }
        let words = std::mem::take(&mut self.unread);
        ahead.turns.begin().inspect(|due_at| self.own.note_turn(*due_at, config, uptime));
        if !neighbors.is_empty() {
            self.darkness.hand_on_ages(&mut self.tenures, replica, config, now);
        }
        if self.reach.sources.values().any(|source| source.may_relay(uptime)) {
            self.tenures.relayed_at = uptime;
        }
        let links = BTreeMap::from_iter(neighbors.iter().map(|neighbor| (neighbor.id, neighbor)));
        let has_lost_link = self.channels.extract_if(.., |id, _| !links.contains_key(id)).count() > 0;
        let have_links_changed = self.follow_links(ahead, neighbors, now) || has_lost_link;
        for (from, bytes) in words.into_iter().filter_map(|(link, bytes)| Some((*links.get(&link)?, bytes))) {
            step.failures.extend(self.receive(&bytes, from, replica, uptime).err().map(|error| (from.id, error)));
        }
        self.has_news |= self.channels.values().any(|channel| channel.announcer.is_outdated());

        let (ticks, has_heard) = (uptime >= self.tick_at, self.has_heard);
        let is_due = ticks || (uptime >= self.rested_at && (has_heard || self.has_news) && !self.own.is_cut_up());
        let is_at_deadline = self.reach.next_deadline().is_some_and(|at| uptime >= at);
        let is_updated = is_due || have_links_changed || is_at_deadline || ahead.watch.read().holds_up_reads(uptime);
        if is_updated {
            self.forget_dropped_spans(ahead);
            self.has_news |= self.update_reach(ahead, neighbors, uptime) || have_links_changed;
            self.overdue.follow(&self.reach, &self.known, replica, uptime);
            self.tell_holdings(replica, neighbors, uptime);
            self.shun_withholders(neighbors, &mut step, uptime);
        }
        if is_due {
            let stretch_count: usize = self.channels.values().map(|it| it.announcer.told.stretch_count()).sum();
            let size = neighbors.len() + self.reach.in_reach.stretch_count() + stretch_count;
            (self.has_heard, self.rested_at) = (false, uptime + config.rest(size));
            self.tick_at = if ticks { uptime + config.tick() } else { self.tick_at };
            (self.has_news || ticks).then(|| self.announce(replica, neighbors, uptime));
        }
        if ticks {
            step.has_work_for_mesh = self.find_pressing(replica, neighbors, uptime);
            self.keep_links_heard(replica, neighbors, uptime);
        }
        if ticks && uptime >= self.report_at {
            step.expired_word = self.reach.expired_word(uptime);
            step.expired_word.inspect(|_| self.report_at = uptime + config.patience());
        }
        if is_updated || has_heard {
            step.has_work_for_keys = self.publish_offers(ahead) || has_lost_link;
        }
        for (link, channel) in &mut self.channels {
            channel.spoke_at = if channel.unsent.is_empty() { channel.spoke_at } else { uptime };
            step.messages.extend(channel.unsent.drain(..).map(|word| (*link, word)));
        }
        let pause = Some(config.pause(neighbors.len())).filter(|pause| !pause.is_zero());
        self.paused_until = pause.map(|pause| self.tick_at.min(uptime + pause));
        self.plan_next(replica, &mut step, uptime);
        let pulse_at = self.pulse.follow(neighbors, &self.reach, replica, now);
        let dark_at = self.follow_darkness(replica, neighbors, has_lost_link, now);
        step.again = [step.again, dark_at, pulse_at]
            .into_iter()
            .flatten()
            .min()
            .map(|at| at.max(self.paused_until.unwrap_or(at)));
        ahead.turns.plan(step.again, step.on_history.then(|| self.own.published()));
        step
    }

    pub fn strain_until(&mut self, uptime: Duration) {
        self.own.strained_until = uptime;
    }

    /// Greets new links, and returns whether there were any.
    fn follow_links(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], clock: Now) -> bool {
        let now = clock.uptime;
        let (old, new): (Vec<_>, Vec<_>) =
            neighbors.iter().partition(|neighbor| self.channels.contains_key(&neighbor.id));
        old.iter().for_each(|neighbor| _ = self.tenures.note(neighbor, false, &ahead.config, now));
        for to in &new {
            let tenure = self.tenures.note(to, true, &ahead.config, now);
            let mut source = Source::new(to, tenure, ahead.config, now);
            source.discount(self.pulse.unnoted(clock));
            if to.link.is_to_holder() {
                source.listed = ahead.holds.lock()(to.link.peer_name());
            }
            self.reach.sources.insert(to.id, source);
            let channel = self.channels.entry(to.id).or_default();
            let joins_tiers = to.link.is_uplink() || to.link.is_to_holder();
            channel.is_packed_by_link = ahead.config.links_pack && joins_tiers;
            channel.rest(to);
            channel.send(&Word::Greeting(tenure), &ahead.overlay.replica);
        }
        neighbors.iter().for_each(|to| channel(&mut self.channels, to).announcer.follow(to));
        !new.is_empty()
    }

    fn receive(&mut self, bytes: &[u8], from: &Neighbor, replica: &Replica, now: Duration) -> Result<(), Error> {
        let word = channel(&mut self.channels, from).read(bytes)?;
        let Reach { sources, timeline, ledger, .. } = &mut self.reach;
        let source = sources.get_mut(&from.id).expect("every link is a source");
        self.has_heard |= !matches!(word, Word::Greeting(_)) || source.is_new;
        match word {
            Word::Greeting(tenure) => source.handle_greeting(tenure),
            Word::Holdings(said) => source.handle_holdings(said, now),
            Word::Inventory(inventory) => source.handle_inventory(inventory),
            Word::Announcement(said)
                if !from.link.is_in_core()
                    && !from.link.is_uplink()
                    && said.doubts.len() > SUBJECTS_MAX.saturating_sub(ledger.subject_count()) =>
            {
                return Err(Malformed::new("a field cell tells of more doubts than a cluster can have").into());
            }
            Word::Announcement(said) => {
                self.has_news |=
                    source.handle_announcement(said, from, &replica.published().knowledge, (timeline, ledger), now)
            }
        }
        Ok(())
    }

    /// Lists and answers leave out what the replica had, so they say nothing where it has since dropped that.
    fn forget_dropped_spans(&mut self, ahead: &ReadAhead) {
        let before = std::mem::replace(&mut self.known, ahead.overlay.replica.published().knowledge);
        let has_lists = !ahead.lists.read().is_empty();
        let has_any = has_lists || !ahead.evidence.lock().is_empty();
        if let Some(dropped) = has_any.then(|| self.known.lacks(&before)).filter(|dropped| !dropped.is_empty()) {
            ahead.lists.write().values_mut().for_each(|list| list.forget(&dropped));
            ahead.evidence.lock().forget_spans(&dropped);
        }
    }

    /// Publishes what reads go by. Returns whether peers should hear of the change at once.
    fn update_reach(&mut self, ahead: &ReadAhead, neighbors: &[Neighbor], now: Duration) -> bool {
        let examined = ahead.watch.read().unexamined.clone();
        let mut new = self.reach.update(neighbors, &ahead.overlay.replica, now);
        self.reach.forget_spent(&ahead.lists.read(), now);
        ahead.overlay.note_backlog(!self.reach.in_reach.is_empty());
        // A new home must know this by the time that it has heard.
        if !ahead.overlay.replica.unheard().is_empty() {
            self.find_lagging(&ahead.overlay.replica, neighbors, now);
        }
        let mut watch = ahead.watch.write();
        new.unexamined = without(&watch.unexamined, &examined);
        new.new_links = watch.new_links.iter().copied().filter(|id| !self.channels.contains_key(id)).collect();
        let left_out = &new.unexamined | &new.unopened;
        ahead.is_behind.store(!new.behind.is_empty() || !left_out.is_empty(), Ordering::Release);
        ahead.overlay.replica.set_unheard(&left_out | &self.reach.unspoken);
        // The old one is freed outside the lock.
        std::mem::swap(&mut *watch, &mut new);
        drop(watch);
        !std::mem::replace(&mut self.outline, self.reach.outline()).is_like(&self.outline)
    }

    /// Returns whether the worker must have a turn for them.
    fn publish_offers(&self, ahead: &ReadAhead) -> bool {
        let told = |link| self.channels.get(link).map(|channel| channel.announcer.told.clone()).unwrap_or_default();
        let offers =
            Offers(self.reach.sources.iter().map(|(link, source)| (*link, source.offer(told(link)))).collect());
        let is_missed = offers.name_any() && !ahead.is_worker_awake.load(Ordering::Acquire);
        // The old ones are freed outside the lock.
        let _old = std::mem::replace(&mut *ahead.offers.lock(), offers.into());
        is_missed || !ahead.wants.lock().is_empty()
    }

    fn tell_holdings(&mut self, replica: &Replica, neighbors: &[Neighbor], now: Duration) {
        let holdings = &self.reach.holdings;
        for to in neighbors.iter().filter(|to| !to.link.is_to_holder()) {
            let channel = channel(&mut self.channels, to);
            if channel.holdings.replace(holdings.clone()).is_none_or(|told| !Arc::ptr_eq(&told, holdings)) {
                let paused = if to.link.is_uplink() { &self.reach.paused } else { &Spans::new() };
                if holdings.held.len() > PLAIN_SPANS_MAX && !to.link.is_in_core() && !channel.is_packed_by_link {
                    channel.plain_bytes_left = 0;
                }
                channel.send(&Word::Holdings(holdings.without(paused)), replica);
            }
            if !to.link.is_in_core()
                && !channel.has_told_inventory
                && let Some(inventory) = Inventory::take(to.id, replica, &self.reach, now)
            {
                channel.send(&Word::Inventory(inventory), replica);
                channel.has_told_inventory = true;
            }
        }
    }

    /// Reads wait at every replica while one is late with its word, so a field cell whose line is clear must not go on like that.
    fn shun_withholders(&mut self, neighbors: &[Neighbor], step: &mut WordsStep, now: Duration) {
        self.shunned.retain(|_, until| now < *until);
        for from in neighbors.iter().filter(|from| !from.link.is_uplink() && !from.link.is_in_core()) {
            if self.reach.sources[&from.id].withholds(now) {
                self.shunned.insert(from.link.source(), now + self.reach.config.merged);
            }
            if self.shunned.contains_key(&from.link.source()) {
                self.reach.sources.get_mut(&from.id).expect("every link is a source").is_shunned = true;
                step.failures.push((from.id, Error::Withheld));
            }
        }
    }

    fn find_lagging(&mut self, replica: &Replica, neighbors: &[Neighbor], now: Duration) {
        let is_home = neighbors.iter().any(|to| to.link.is_in_core());
        let due_by = now + self.reach.config.due().saturating_sub(self.reach.config.patience());
        self.lagging = if is_home { self.reach.lacked_and_due(&self.known, due_by) } else { Spans::new() };
        replica.set_lagging(self.lagging.clone());
    }

    /// Returns whether the mesh must hear of it.
    fn find_pressing(&mut self, replica: &Replica, neighbors: &[Neighbor], now: Duration) -> bool {
        if now < self.pressing_at {
            return false;
        }
        let (reach, soon) = (&self.reach, now + self.reach.config.gap());
        self.pressing_at = now + reach.config.lag();
        let mut pressing = reach.lacked_and_due(&self.known, soon);
        for to in neighbors.iter().filter(|to| to.link.is_uplink()) {
            let told = &self.channels[&to.id].announcer.told;
            if !told.is_empty() {
                pressing.extend(reach.timeline.overdue(told, &to.link.confirmed(), soon));
            }
        }
        let has_changed = std::mem::replace(&mut self.pressing, pressing) != self.pressing;
        if has_changed {
            replica.set_pressing(self.pressing.clone());
        }
        self.find_lagging(replica, neighbors, now);
        has_changed && neighbors.iter().any(|to| to.link.is_uplink())
    }

    /// An idle link is silent between two pings for as long as one that is down. So while reads may come to depend on one, this
    /// cell says something now and then, which the network acknowledges. A second greeting means nothing else.
    fn keep_links_heard(&mut self, replica: &Replica, neighbors: &[Neighbor], now: Duration) {
        for to in neighbors.iter().filter(|to| !self.pressing.is_empty() && !to.link.is_to_holder()) {
            let channel = channel(&mut self.channels, to);
            if channel.unsent.is_empty() && now >= channel.spoke_at + self.reach.config.lag() {
                channel.send(&Word::Greeting(Tenure::default()), replica);
            }
        }
    }

    fn announce(&mut self, replica: &Replica, neighbors: &[Neighbor], now: Duration) {
        let config = &{ self.reach.config };
        self.own.sample(replica, &self.reach.in_reach, config, now);
        self.own.date(&mut self.reach, neighbors, now);
        let news = News::gather(&self.reach, std::mem::take(&mut self.has_news), now);
        for to in neighbors {
            let channel = channel(&mut self.channels, to);
            if let Some(announcement) = channel.announcer.update(to, &self.own, &news, now) {
                let bytes = channel.send(&Word::Announcement(announcement), replica);
                channel.announcer.share.pay(bytes, to.path, now);
            }
        }
        self.reach.ledger.next_number();
        let (is_steady, is_growing) = (self.own.is_steady(config, now), self.own.is_growing(config, now));
        for to in neighbors {
            let channel = channel(&mut self.channels, to);
            let announcer = &channel.announcer;
            let source = self.reach.sources.get_mut(&to.id).expect("every link is a source");
            let is_whole = || announcer.shares_all_of(&source.synced);
            let trails = is_steady && announcer.is_quiet() && is_whole() && to.silence < config.silence;
            source.trailing_at = trails.then_some(now);
            // A link that only just keeps up would open its compressor again and again.
            if announcer.is_idle() && (!is_growing || now >= announcer.told_at + config.gap()) {
                channel.rest(to);
            }
        }
    }

    fn follow_darkness(
        &mut self,
        replica: &Replica,
        neighbors: &[Neighbor],
        has_lost_link: bool,
        now: Now,
    ) -> Option<Duration> {
        let (reach, config) = (&self.reach, &self.reach.config);
        let is_clear = reach.is_clear() && !self.has_heard && self.channels.values().all(|it| it.announcer.is_quiet());
        let is_cut_off = neighbors.iter().all(|to| self.own.is_unanswered(to, config, now.uptime));
        let standing = Standing { is_clear, is_placed: reach.is_placed(), has_lost_link, is_cut_off };
        self.darkness.follow((neighbors, standing), &mut self.tenures, replica, config, now)
    }

    fn plan_next(&self, replica: &Replica, step: &mut WordsStep, now: Duration) {
        let (reach, is_linked) = (&self.reach, !self.channels.is_empty());
        let has_said_all = || {
            self.own.is_settled(&replica.published().knowledge)
                && self.channels.values().all(|it| it.announcer.is_idle())
        };
        step.rest_until = self.rested_at.min(self.tick_at);
        let next = if self.own.is_cut_up() { self.tick_at } else { step.rest_until.max(now) };
        let due_at = if self.has_news || self.has_heard {
            next
        } else if (!is_linked || has_said_all())
            && reach.is_idle()
            && self.pressing.is_empty()
            && self.lagging.is_empty()
        {
            return (step.on_history, step.again) = (is_linked, reach.next_missed_ping(now));
        } else {
            self.tick_at
        };
        step.again = Some(reach.next_deadline().map_or(due_at, |at| at.min(due_at)));
    }
}

fn channel<'a>(channels: &'a mut BTreeMap<u64, Channel>, with: &Neighbor) -> &'a mut Channel {
    channels.get_mut(&with.id).expect("every link has a channel")
}
