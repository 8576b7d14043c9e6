//! Drives reading ahead. Each of its halves has a lane of every link, and a thread, so that no other work holds it up.

use std::sync::Arc;
use std::task::Waker;
use std::time::{Duration, Instant};

use bytes::Bytes;
use cellmesh_ahead::{Config, ExpiredWord, KeysStep, LinkMessage, Neighbor, ReadAhead, WordsStep};
use cellmesh_net::{Handler, Hearing, Lane, Link, Network};
use cellmesh_sync::{Error, Half};
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::Notify;

use crate::forward::{alarm, notifying_waker};
use crate::scheduling::{Watched, Work, run_on_thread};
use crate::sync::Connection;
use crate::{Clock, Options, Storage, Syncer};

/// The part of a cell's memory that fetched keys may take.
const MEMORY_DIVISOR: u64 = 16;

/// The messages that may wait on each lane. Most answer a fetch or ask one, so only a broken peer sends this much.
const QUEUED_BYTES_MAX: usize = 128 << 20;

/// Words take one part in this many of a processor, whatever the trouble, unless a single turn takes longer than that allows.
const WORDS_SHARE_PARTS: u32 = 250;
/// What they have not used for this long, they may use at once.
const WORDS_BURST: Duration = Duration::from_secs(5);
/// The bound of `STRICT` reads leaves no time for a longer pause.
const WORDS_PAUSE_MAX: Duration = Duration::from_millis(700);
/// A turn is too dear if it takes the first of these processor times and waits as long for a processor, or takes the second.
const DEAR_TURN_IN_A_CROWD: Duration = Duration::from_millis(10);
const DEAR_TURN: Duration = Duration::from_millis(150);

/// After a turn of fetches that was mostly kept waiting, those that no read waits for rest this many times as long as it took. They
/// would otherwise starve the merges whose lateness they make up for.
const KEYS_REST_FACTOR: u32 = 3;
const KEYS_REST_MAX: Duration = Duration::from_secs(1);
/// All others pause for this many times its processor time. A fetch takes two turns at each cell on its way, all within its read's wait.
const KEYS_PAUSE_FACTOR: u32 = 4;
const KEYS_PAUSE_MAX: Duration = Duration::from_millis(60);

/// One lane's messages with their links' ids, and the bytes of all that have not been handled yet.
#[derive(Default)]
struct Inbox(Mutex<(Vec<LinkMessage>, usize)>);

impl Inbox {
    fn push(&self, link: &Link, message: Bytes) {
        let (messages, bytes) = &mut *self.0.lock();
        if *bytes > QUEUED_BYTES_MAX {
            return link.close("too many fetches are waiting");
        }
        *bytes += message.len();
        messages.push((link.id().0, message));
    }

    fn take(&self) -> Vec<LinkMessage> {
        std::mem::take(&mut self.0.lock().0)
    }

    /// All that was taken has been handled, but for these bytes.
    fn note_handled(&self, unread_bytes: usize) {
        let (later, bytes) = &mut *self.0.lock();
        *bytes = unread_bytes + later.iter().map(|(_, message)| message.len()).sum::<usize>();
    }
}

struct Driver {
    ahead: Arc<ReadAhead>,
    syncer: Syncer,
    storage: Storage,
    clock: Clock,
    words: Inbox,
    keys: Inbox,
    /// Since when a turn of words has been under way.
    turn_since: Mutex<Option<Instant>>,
    /// For what reads wait on, and for what can wait until the words have rested.
    links_changed: Arc<Notify>,
    word_came: Notify,
    keys_waker: Waker,
}

/// Starts reading ahead of the backlogs of the syncer's links. The network must not have started yet.
pub(crate) fn start(
    network: &Network,
    storage: &Storage,
    syncer: &Syncer,
    clock: Clock,
    options: &Options,
) -> std::io::Result<Arc<ReadAhead>> {
    let memory_bytes = (options.memory_bytes / MEMORY_DIVISOR) as usize;
    let config = Config { memory_bytes, links_pack: true, ..Config::default() };
    let (ahead, (keys_woken, keys_waker)) = (ReadAhead::new(config, storage.replica().clone()), notifying_waker());
    let driver = Arc::new(Driver {
        ahead: ahead.clone(),
        syncer: syncer.clone(),
        storage: storage.clone(),
        clock,
        words: Inbox::default(),
        keys: Inbox::default(),
        turn_since: Mutex::default(),
        links_changed: syncer.pending_changed(),
        word_came: Notify::new(),
        keys_waker,
    });
    syncer.report_spans_to(ahead.clone());
    network.add_handler(&[Lane::Goals, Lane::Fetch], driver.clone());
    run_on_thread("words", driver.clone().run_words())?;
    run_on_thread("fetches", driver.run_keys(keys_woken))?;
    Ok(ahead)
}

impl Handler for Driver {
    fn link_up(&self, link: &Link) {
        self.ahead.note_link(link.id().0, true);
        self.links_changed.notify_one();
    }

    fn link_down(&self, link: &Link) {
        self.ahead.note_link(link.id().0, false);
    }

    fn delay_changed(&self, _: &Link) {
        self.note_word();
    }

    fn spoken_until(&self) -> Option<Instant> {
        let due_since = self.ahead.due_since(self.clock.now()).map(|uptime| self.clock.instant_at(uptime));
        due_since.into_iter().chain(*self.turn_since.lock()).min()
    }

    fn message(&self, link: &Link, lane: Lane, message: Bytes) {
        if lane == Lane::Goals {
            self.words.push(link, message);
            self.note_word();
        } else {
            self.keys.push(link, message);
            self.keys_waker.wake_by_ref();
        }
    }
}

impl Driver {
    fn note_word(&self) {
        self.ahead.note_word(self.clock.now());
        self.word_came.notify_one();
    }

    async fn run_words(self: Arc<Self>) {
        Work::Urgent.take_up();
        let mut published = self.storage.watch_published();
        let (thread, mut used, mut paid_at) = (Watched::this_thread(), Duration::ZERO, Duration::ZERO);
        loop {
            published.mark_unchanged();
            let began_at = self.clock.now().uptime;
            *self.turn_since.lock() = Some(Instant::now());
            let WordsStep { again, on_history, rest_until, .. } = self.poll_words();
            *self.turn_since.lock() = None;
            let (now, used_before) = (self.clock.now().uptime, std::mem::replace(&mut used, thread.used()));
            let cost = used - used_before;
            if cost > if now - began_at > 2 * cost { DEAR_TURN_IN_A_CROWD } else { DEAR_TURN } {
                self.ahead.note_dear_words(now);
            }
            paid_at = (paid_at.max(now) + cost * WORDS_SHARE_PARTS).min(now + WORDS_BURST + WORDS_PAUSE_MAX);
            if paid_at > now + WORDS_BURST {
                alarm(self.clock, Some((began_at + WORDS_PAUSE_MAX).min(paid_at - WORDS_BURST))).await;
            }
            let word_came = async {
                self.word_came.notified().await;
                alarm(self.clock, Some(rest_until)).await;
            };
            tokio::select! {
                () = self.links_changed.notified() => (),
                () = word_came => (),
                Ok(()) = published.changed(), if on_history => (),
                () = alarm(self.clock, again) => (),
            }
        }
    }

    async fn run_keys(self: Arc<Self>, woken: Arc<Notify>) {
        let thread = Watched::this_thread();
        loop {
            let (started_at, used_before) = (self.clock.now().uptime, thread.used());
            let KeysStep { again, on_synced, awaited, .. } = self.poll_keys();
            if let Some(lsn) = on_synced {
                (!awaited.is_empty()).then(|| self.storage.replica().expect_sync(lsn));
                self.storage.replica().wake_when_synced(lsn, &self.keys_waker);
            }
            let (now, used) = (self.clock.now().uptime, thread.used() - used_before);
            if now - started_at > 2 * used {
                if !self.ahead.is_resting(started_at) {
                    self.ahead.rest_until(now + ((now - started_at) * KEYS_REST_FACTOR).min(KEYS_REST_MAX));
                }
                tokio::time::sleep((used * KEYS_PAUSE_FACTOR).min(KEYS_PAUSE_MAX)).await;
            }
            tokio::select! {
                () = woken.notified() => (),
                () = alarm(self.clock, again) => (),
            }
        }
    }

    fn poll_words(&self) -> WordsStep {
        let (messages, links) = (self.words.take(), Links::of(&self.syncer));
        let mut step = self.ahead.poll_words(messages, &links.neighbors(), self.clock.now());
        self.words.note_handled(0);
        links.send(Lane::Goals, step.messages.drain(..), &step.failures);
        if let Some(ExpiredWord { age, cell, is_passed_on, is_lost }) = step.expired_word {
            let peer = links.0.iter().find(|connection| connection.link.source().0 == cell);
            let cell = peer.map_or_else(|| format!("{cell:x}"), |connection| connection.socket.peer().to_string());
            tracing::warn!(?age, cell, is_passed_on, is_lost, "default reads wait for a replica's word");
        }
        step.has_work_for_keys.then(|| self.keys_waker.wake_by_ref());
        if step.has_work_for_mesh {
            self.syncer.note_flow_change();
        }
        step
    }

    fn poll_keys(&self) -> KeysStep {
        let (messages, links) = (self.keys.take(), Links::of(&self.syncer));
        let mut step = self.ahead.poll_keys(messages, &links.neighbors(), &self.keys_waker, self.clock.now());
        self.keys.note_handled(step.unread_bytes);
        links.send(Lane::Fetch, step.messages.drain(..), &step.failures);
        step.hurried.iter().filter_map(|id| links.get(*id)).for_each(|connection| connection.wake(Half::Send));
        step.awaited.iter().filter_map(|id| links.get(*id)).for_each(|it| it.socket.make_room_for_fetches());
        step
    }
}

/// The links of one turn, in order of id.
struct Links(Vec<Arc<Connection>>);

impl Links {
    fn of(syncer: &Syncer) -> Self {
        Self(syncer.connections().into_iter().sorted_by_key(|connection| connection.socket.id()).collect())
    }

    fn get(&self, id: u64) -> Option<&Connection> {
        self.0.binary_search_by_key(&id, |connection| connection.socket.id().0).ok().map(|place| &*self.0[place])
    }

    fn neighbors(&self) -> Vec<Neighbor<'_>> {
        let mut neighbors = Vec::from_iter(self.0.iter().map(|connection| {
            let (socket, Hearing { silence, delay }) = (&connection.socket, connection.socket.hearing());
            let (link, path) = (&connection.link, connection.path(Lane::Fetch));
            Neighbor { id: socket.id().0, link, path, silence, pause_max: socket.pause_max(), delay }
        }));
        // A field cell's links to the core share one line, and one that has yielded it to another shows little of its rate.
        let is_uplink = |neighbor: &Neighbor| neighbor.link.is_uplink();
        let rate = neighbors.iter().filter(|it| is_uplink(it)).map(|it| it.path.bytes_per_second).max().unwrap_or(0);
        neighbors.iter_mut().filter(|it| is_uplink(it)).for_each(|it| it.path.bytes_per_second = rate);
        neighbors
    }

    fn send(&self, lane: Lane, messages: impl Iterator<Item = LinkMessage>, failures: &[(u64, Error)]) {
        for (id, message) in messages {
            self.get(id).map(|connection| connection.socket.send(lane, message));
        }
        for (id, error) in failures {
            self.get(*id).inspect(|connection| connection.fail(error));
        }
    }
}
