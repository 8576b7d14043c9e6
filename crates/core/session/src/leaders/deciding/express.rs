//! The way of a decision to a second home when sync is late: behind a backlog, or by way of a slow home.
//!
//! The leader sends every other home an [excerpt](Excerpts) of the key, from what that home is known to have.
//! It goes as forwarded work, which passes bulk sync. The answer waits for no disk, and says how much is saved.
//!
//! An excerpt has all writes to its key. So the keys that unconfirmed decisions join form a *group*, of which a home merges all or none.
//! It takes in the keys of their tags that any transaction joins to them, if the home lacks that.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use cellmesh_ahead::Excerpts;
use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Vector, hash_tag, overlap, probe};
use cellmesh_replica::Lsn;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::lease::Seat;
use crate::forward::{Job, Outcome};
use crate::wire::{Cargo, Expressed, Held};
use crate::work::{Executor, Ran, Work};

/// The least time between two looks at what is to be sent.
pub(super) const PAUSE: Duration = Duration::from_millis(10);
/// The keys of one message, and the bytes that may be under way to one home. Bids wait behind those.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 64 << 10;
/// A group of more bytes, or of more keys than a message has, goes in parts.
const GROUP_BYTES_MAX: usize = 1 << 20;
/// A key is forgotten this long after a decision last wanted it.
const WANT_TIME: Duration = Duration::from_secs(3);

/// The keys of one lease that go this way.
#[derive(Default)]
pub(super) struct Express {
    keys: BTreeMap<Blob, Wanted>,
    /// The decisions on several keys that are in no group yet. Most have ended before anything goes this way.
    ungrouped: VecDeque<Weak<Writes>>,
    unanswered_bytes: BTreeMap<CellId, usize>,
    /// Messages that may leave once the log is synced so far.
    unsynced: Vec<(Lsn, Errand)>,
    due_at: Duration,
}

struct Wanted {
    /// The last write that is or was waited for, and the first that still may be.
    dot: Dot,
    open_from: Option<u64>,
    /// While any is, the number of its group's first write.
    group: u64,
    wanted_at: Duration,
    held: BTreeMap<CellId, Held>,
    /// The last write about which each home has yet to answer.
    asked: BTreeMap<CellId, Dot>,
}

impl Wanted {
    fn new(dot: Dot, group: u64, now: Duration) -> Self {
        Self { dot, open_from: None, group, wanted_at: now, held: [].into(), asked: [].into() }
    }

    fn due(&self, home: &CellId, (key, dot): (Blob, Dot), group: u64, is_asked: bool) -> Due {
        let held = self.held.get(home);
        let (told, is_fetched) = (held.map(|it| it.known.clone()), held.is_some_and(|it| it.is_fetched));
        Due { group, key, dot, told, is_fetched, is_asked }
    }
}

struct Due {
    group: u64,
    /// The last of its writes that is waited for.
    dot: Dot,
    key: Blob,
    /// What the home has last said of it.
    told: Option<Vector>,
    is_fetched: bool,
    /// Whether the home has yet to answer about that write. The key is then only named, for the sake of its group.
    is_asked: bool,
}

/// The keys of one decision under one lease, each with the last write that it needs.
pub(super) type Writes = [(Blob, Dot)];

/// A message, and what takes its answer.
pub(super) type Errand = (Job, Sent);

pub(super) struct Sent {
    express: Weak<Mutex<Express>>,
    home: CellId,
    writes: Vec<(Blob, Dot)>,
    bytes: usize,
}

impl Express {
    /// Takes the writes of a decision on several keys, for as long as that lasts.
    pub fn join(&mut self, writes: &Arc<Writes>) {
        while self.ungrouped.pop_front_if(|it| it.strong_count() == 0).is_some() {}
        self.ungrouped.push_back(Arc::downgrade(writes));
    }

    /// Wants all their keys, since the excerpt of any may have a part of them.
    fn form_groups(&mut self, now: Duration) {
        for writes in std::mem::take(&mut self.ungrouped).iter().filter_map(Weak::upgrade) {
            let open = writes.iter().filter_map(|(key, _)| self.keys.get(key)).filter(|it| it.open_from.is_some());
            let groups = BTreeSet::from_iter(open.map(|it| it.group));
            let last = writes.iter().map(|(_, dot)| dot.sequence).max();
            let Some(group) = groups.first().copied().or(last) else { continue };
            if groups.len() > 1 {
                self.keys.values_mut().filter(|it| groups.contains(&it.group)).for_each(|it| it.group = group);
            }
            writes.iter().for_each(|write| self.open(write, group, now));
        }
    }

    pub fn want(&mut self, write: &(Blob, Dot), now: Duration) {
        self.form_groups(now);
        self.open(write, write.1.sequence, now);
    }

    /// A key that is open already stays in its group.
    fn open(&mut self, (key, dot): &(Blob, Dot), group: u64, now: Duration) {
        let new = || Wanted::new(*dot, group, now);
        let wanted = self.keys.entry(key.clone()).or_insert_with(new);
        if wanted.dot.actor != dot.actor {
            *wanted = new();
        }
        if wanted.open_from.is_none() {
            wanted.group = group;
        }
        (wanted.dot, wanted.wanted_at) = (wanted.dot.max(*dot), now);
        wanted.open_from = Some(wanted.open_from.unwrap_or(u64::MAX).min(dot.sequence));
    }

    /// This write is waited for no longer.
    pub fn settle(&mut self, (key, dot): &(Blob, Dot)) {
        if let Some(wanted) = self.keys.get_mut(key).filter(|it| it.dot.actor == dot.actor) {
            let next = wanted.open_from.map(|first| first.max(dot.sequence + 1));
            wanted.open_from = next.filter(|next| *next <= wanted.dot.sequence);
        }
    }

    /// One that no home has stays for as long as its group is wanted, also if its own decision was given up.
    fn forget_unwanted(&mut self, now: Duration) {
        let is_wanted = |it: &Wanted| now < it.wanted_at + WANT_TIME;
        let is_lacked = |it: &Wanted| it.open_from.is_some() && !it.held.values().any(|held| held.known.has(it.dot));
        let open = self.keys.values().filter(|it| is_wanted(it) && it.open_from.is_some());
        let groups = BTreeSet::from_iter(open.map(|it| it.group));
        self.keys.retain(|_, it| is_wanted(it) || (is_lacked(it) && groups.contains(&it.group)));
    }

    /// The groups that a home has yet to be asked about, as far as the leader has published them, the oldest first.
    fn due_for(&self, home: &CellId, published: &Knowledge) -> Vec<Due> {
        let is_asked = |wanted: &Wanted, dot: &Dot| wanted.asked.get(home) >= Some(dot);
        let open = Vec::from_iter(self.keys.iter().filter_map(|(key, wanted)| {
            let first = wanted.open_from?;
            let sendable = published.least(&Border::around_key(Position::of(key), key)).get(wanted.dot.actor);
            let dot = Dot { sequence: wanted.dot.sequence.min(sendable), ..wanted.dot };
            (first <= dot.sequence).then_some((key, wanted, dot))
        }));
        let groups = BTreeSet::from_iter(open.iter().filter(|(_, it, dot)| !is_asked(it, dot)).map(|it| it.1.group));
        let due = open.into_iter().filter(|(_, it, _)| groups.contains(&it.group));
        let due = due.map(|(key, it, dot)| it.due(home, (key.clone(), dot), it.group, is_asked(it, &dot)));
        due.sorted_by_key(|due| due.group).collect()
    }

    /// What a home has said of each key.
    fn told_by(&self, home: &CellId) -> BTreeMap<Blob, Vector> {
        self.keys.iter().filter_map(|(key, it)| Some((key.clone(), it.held.get(home)?.known.clone()))).collect()
    }

    /// Adds keys that transactions join to the groups. Nothing waits for these, so they are only kept for the home's answers.
    fn add_joined(&mut self, due: &mut Vec<Due>, joined: Vec<(u64, Blob, Dot)>, home: &CellId, now: Duration) {
        for (group, key, dot) in joined {
            let wanted = self.keys.entry(key.clone()).or_insert_with(|| Wanted::new(dot, group, now));
            match due.iter_mut().find(|it| it.group == group && it.key == key) {
                Some(it) => (it.dot, it.is_asked) = (it.dot.max(dot), it.is_asked && dot <= it.dot),
                None => {
                    wanted.wanted_at = if wanted.open_from.is_none() { now } else { wanted.wanted_at };
                    due.push(wanted.due(home, (key, dot), group, false));
                }
            }
        }
        due.sort_by_key(|due| due.group);
    }

    /// The homes that have said that they have a write on their disks.
    pub fn holders(&self, (key, dot): &(Blob, Dot)) -> impl Iterator<Item = &CellId> {
        let held = self.keys.get(key).filter(|it| it.dot.actor == dot.actor).into_iter().flat_map(|it| &it.held);
        held.filter(move |(_, it)| it.saved_sequence >= dot.sequence).map(|(home, _)| home)
    }
}

/// One message for a home that has confirmed so much to sync, with its bytes and the place in the log that it waits for.
fn pack(
    due: &[Due],
    confirmed: &Knowledge,
    room_bytes: usize,
    excerpts: &mut Excerpts,
    now: Now,
) -> (Vec<Expressed>, usize, Lsn) {
    let (mut keys, mut bytes, mut lsn) = (Vec::<Expressed>::new(), 0, Lsn::default());
    let groups = due.chunk_by(|one, next| one.group == next.group).flat_map(|it| it.chunks(KEYS_MAX));
    for group in groups.filter(|group| !group.iter().all(|it| it.is_asked)) {
        if keys.len() >= KEYS_MAX || bytes >= room_bytes {
            break;
        }
        let (start, mut cargo_bytes, mut is_complete) = (keys.len(), 0, true);
        for Due { key, dot, told, is_fetched, is_asked, .. } in group {
            if cargo_bytes >= GROUP_BYTES_MAX {
                break;
            }
            let base =
                confirmed.least(&Border::around_key(Position::of(key), key)).join(&told.clone().unwrap_or_default());
            // A link that does not sync the key says nothing of it.
            let (need, is_guess) = (Vector::from_iter([*dot]), told.is_none() && base.is_empty());
            let is_lacking = !base.has(*dot) && !is_asked;
            let cargo = match is_lacking.then(|| excerpts.make(key, [&base, &need], is_guess, now)) {
                None => Cargo::Nothing,
                Some(Some((excerpt, made_at))) => {
                    (cargo_bytes, lsn) = (cargo_bytes + excerpt.len(), lsn.max(made_at));
                    Cargo::Excerpt(excerpt)
                }
                Some(None) => {
                    is_complete &= is_fetched;
                    if told.is_some() { Cargo::TooLarge } else { Cargo::Nothing }
                }
            };
            bytes += key.len() + size_of::<Dot>();
            keys.push(Expressed { key: key.clone(), dot: *dot, cargo, is_joined: keys.len() > start });
        }
        if is_complete {
            bytes += cargo_bytes;
        } else {
            // They would be turned down, and only slow the fetch.
            let made = keys[start..].iter_mut().filter(|it| matches!(it.cargo, Cargo::Excerpt(_)));
            made.for_each(|it| it.cargo = Cargo::Nothing);
        }
    }
    (keys, bytes, lsn)
}

impl Sent {
    pub fn hear(self, outcome: Outcome, now: Duration) {
        let Some(express) = self.express.upgrade() else { return };
        let (express, mut has_news) = (&mut *express.lock(), false);
        *express.unanswered_bytes.entry(self.home.clone()).or_default() -= self.bytes;
        let mut answers = outcome.into_value::<Vec<Held>>().unwrap_or_default().into_iter();
        for (key, dot) in &self.writes {
            let held = answers.next();
            let Some(wanted) = express.keys.get_mut(key).filter(|it| it.dot.actor == dot.actor) else { continue };
            wanted.asked.retain(|home, last| (home, &*last) != (&self.home, dot));
            has_news |= held.is_some_and(|held| wanted.held.insert(self.home.clone(), held).is_none());
        }
        express.due_at = if has_news { now } else { express.due_at };
    }
}

impl Executor {
    /// The keys that must go with each group, for a home that has confirmed so much to sync and has told of some keys.
    fn joined_to(
        &self,
        due: &[Due],
        (confirmed, told): (&Knowledge, &BTreeMap<Blob, Vector>),
        excerpts: &mut Excerpts,
    ) -> Vec<(u64, Blob, Dot)> {
        let (view, mut joined) = (self.view.load(), Vec::new());
        let Some(map) = &view.map else { return joined };
        let knows = |key: &Blob, dot: Dot| {
            told.get(key).is_some_and(|known| known.has(dot))
                || confirmed.least(&Border::around_key(Position::of(key), key)).has(dot)
        };
        for group in due.chunk_by(|one, next| one.group == next.group) {
            let keys = Vec::from_iter(group.iter().map(|it| &it.key));
            let tagged = keys.iter().filter(|key| hash_tag(key).is_some()).map(|key| Position::of(key));
            let near = |at: Position| overlap(&Border::around(at.tag_range()), &map.range_at(at).stretch.span());
            for span in tagged.filter_map(near).dedup() {
                let room = KEYS_MAX.saturating_sub(group.len());
                let found = excerpts.joined(&keys, &span, (&confirmed.least(&span), knows), room);
                joined.extend(found.into_iter().map(|(key, dot)| (group[0].group, key, dot)));
            }
        }
        joined
    }

    /// Sends these homes what is due. It may read the disk.
    pub(super) fn send_express(&self, seat: &Seat, homes: &[&CellId], now: Now) {
        let Some(mut express) = seat.express.try_lock().filter(|it| now.uptime >= it.due_at) else { return };
        // No other thread sends until this one is done.
        express.due_at = Duration::MAX;
        let (published, mut excerpts) = (self.replica.published().knowledge, self.ahead.excerpts());
        express.form_groups(now.uptime);
        express.forget_unwanted(now.uptime);
        for &home in homes {
            let room_bytes = BYTES_MAX.saturating_sub(express.unanswered_bytes.get(home).copied().unwrap_or(0));
            let mut due = if room_bytes > 0 { express.due_for(home, &published) } else { Vec::new() };
            if due.is_empty() {
                continue;
            }
            probe!("session: a decision goes by express");
            let (confirmed, told) = (self.host.confirmed_by(home), express.told_by(home));
            let joined =
                MutexGuard::unlocked(&mut express, || self.joined_to(&due, (&confirmed, &told), &mut excerpts));
            express.add_joined(&mut due, joined, home, now.uptime);
            let (keys, bytes, lsn) =
                MutexGuard::unlocked(&mut express, || pack(&due, &confirmed, room_bytes, &mut excerpts, now));
            *express.unanswered_bytes.entry(home.clone()).or_default() += bytes;
            let writes = Vec::from_iter(keys.iter().map(|it| (it.key.clone(), it.dot)));
            for (key, dot) in &writes {
                express.keys.get_mut(key).into_iter().for_each(|wanted| _ = wanted.asked.insert(home.clone(), *dot));
            }
            let sent = Sent { express: Arc::downgrade(&seat.express), home: home.clone(), writes, bytes };
            express.unsynced.push((lsn, (Job::ask(Work::Express(keys), home.clone()), sent)));
        }
        let synced = self.replica.synced();
        let due = Vec::from_iter(express.unsynced.extract_if(.., |(lsn, _)| *lsn <= synced).map(|(_, errand)| errand));
        express.due_at = now.uptime + PAUSE;
        drop(express);
        if !due.is_empty() {
            self.leaders.deciding.errands.lock().extend(due);
            self.leaders.deciding.stir();
        }
    }

    /// Sends a decision's keys to the home that has asked for it, and still lacks it. That home asks until it has them.
    pub fn send_result(&self, home: &CellId, (dot, keys): (Dot, &[Blob]), now: Now) {
        let mut seats = self.leaders.deciding.seats_without_lease.lock();
        let seat = seats.entry(vec![home.clone()]).or_insert_with_key(|it| Seat::without_lease(it).into()).clone();
        drop(seats);
        let has_it = |key: &&Blob| {
            let span = Border::around_key(Position::of(key), key);
            self.replica.latest(&span).0.most(&span).has(dot)
        };
        let writes = Arc::<Writes>::from_iter(keys.iter().filter(has_it).map(|key| (key.clone(), dot)));
        let mut express = seat.express.lock();
        express.join(&writes);
        writes.iter().for_each(|write| express.want(write, now.uptime));
        drop(express);
        self.send_express(&seat, &[home], now);
    }

    /// Merges what a leader has sent, and says what this home then has.
    pub fn take_express(&self, keys: &[Expressed], reader: u64, now: Now) -> Ran {
        let groups = keys.chunk_by(|_, next| next.is_joined);
        let are_fetched = groups.flat_map(|group| self.take_group(group, reader, now));
        let held = Vec::from_iter(keys.iter().zip(are_fetched).map(|(Expressed { key, dot, .. }, is_fetched)| {
            let span = Border::around_key(Position::of(key), key);
            let saved = self.replica.known_since(&span, self.replica.synced());
            let saved_sequence = if saved.1 <= self.replica.synced() { saved.0.least(&span).get(dot.actor) } else { 0 };
            Held { known: self.replica.latest(&span).0.least(&span), saved_sequence, is_fetched }
        }));
        self.replica.expect_sync(Lsn::MAX);
        Ran::value(&held, Lsn::default(), &[])
    }

    /// Merges a group once all of it is at hand. Returns whether each key has been fetched.
    fn take_group(&self, group: &[Expressed], reader: u64, now: Now) -> Vec<bool> {
        let is_large = |it: &Expressed| matches!(it.cargo, Cargo::TooLarge);
        let are_at_hand = Vec::from_iter(group.iter().map(|Expressed { key, dot, cargo, .. }| {
            let (span, need) = (Border::around_key(Position::of(key), key), Vector::from_iter([*dot]));
            match cargo {
                Cargo::Nothing => self.replica.latest(&span).0.covers(&span, &need),
                Cargo::Excerpt(excerpt) => self.ahead.takes_excerpt(key, excerpt),
                Cargo::TooLarge => self.ahead.poll_cover(key, &need, reader, Waker::noop(), now).is_ready(),
            }
        }));
        if !are_at_hand.contains(&false) {
            // What the replica refuses comes again. That is most likely a large key, so those go first.
            let mut in_order = group.iter().sorted_by_key(|it| !is_large(it));
            drop(in_order.try_for_each(|Expressed { key, cargo, .. }| match cargo {
                Cargo::Nothing => Ok(()),
                Cargo::Excerpt(excerpt) => self.ahead.merge_excerpt(key, excerpt, now),
                Cargo::TooLarge => self.ahead.merge_fetched(key, now),
            }));
        }
        group.iter().zip(are_at_hand).map(|(it, is_at_hand)| is_at_hand && is_large(it)).collect()
    }
}
