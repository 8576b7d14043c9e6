//! The way of a decision to a second home when sync is late: behind a backlog, or by way of a slow home.
//!
//! The leader sends every other home an [excerpt](Excerpts) of the key, from what that home is known to have.
//! It goes as forwarded work, which passes bulk sync. The answer waits for no disk, and says how much is saved.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use cellmesh_ahead::Excerpts;
use cellmesh_crdt::{Blob, Border, CellId, Dot, Knowledge, Now, Position, Vector, probe};
use cellmesh_replica::Lsn;
use itertools::Itertools;
use parking_lot::{Mutex, MutexGuard};

use super::lease::Seat;
use crate::forward::{Job, Outcome};
use crate::wire::{Cargo, Expressed, Held};
use crate::work::{Executor, Ran, Work};

/// The least time between two looks at what is to be sent.
const PAUSE: Duration = Duration::from_millis(10);
/// The keys of one message, and the bytes that may be under way to one home. Bids wait behind those.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 64 << 10;
/// A key is forgotten this long after a decision last wanted it.
const WANT_TIME: Duration = Duration::from_secs(3);

/// The keys of one lease that go this way.
#[derive(Default)]
pub(super) struct Express {
    keys: BTreeMap<Blob, Wanted>,
    unanswered_bytes: BTreeMap<CellId, usize>,
    /// Messages that may leave once the log is synced so far.
    unsynced: Vec<(Lsn, Errand)>,
    due_at: Duration,
}

struct Wanted {
    /// The last write that is or was waited for, and the first that still may be.
    dot: Dot,
    open_from: Option<u64>,
    wanted_at: Duration,
    held: BTreeMap<CellId, Held>,
    /// The last write about which each home has yet to answer.
    asked: BTreeMap<CellId, Dot>,
}

struct Due {
    /// The first of its writes that is waited for, and the last.
    first: u64,
    dot: Dot,
    key: Blob,
    /// What the home has last said of it.
    told: Option<Vector>,
}

/// A message, and what takes its answer.
pub(super) type Errand = (Job, Sent);

pub(super) struct Sent {
    express: Weak<Mutex<Express>>,
    home: CellId,
    writes: Vec<(Blob, Dot)>,
    bytes: usize,
}

impl Express {
    pub fn want(&mut self, (key, dot): &(Blob, Dot), now: Duration) {
        let new = || Wanted { dot: *dot, open_from: None, wanted_at: now, held: [].into(), asked: [].into() };
        let wanted = self.keys.entry(key.clone()).or_insert_with(new);
        if wanted.dot.actor != dot.actor {
            *wanted = new();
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

    /// What a home has yet to be asked about and the leader has published, the oldest first.
    fn due_for(&self, home: &CellId, published: &Knowledge) -> Vec<Due> {
        let due = self.keys.iter().filter_map(|(key, wanted)| {
            let first = wanted.open_from?;
            let sendable = published.least(&Border::around_key(Position::of(key), key)).get(wanted.dot.actor);
            let dot = Dot { sequence: wanted.dot.sequence.min(sendable), ..wanted.dot };
            let is_due = first <= dot.sequence && wanted.asked.get(home) < Some(&dot);
            is_due.then(|| Due { first, key: key.clone(), dot, told: wanted.held.get(home).map(|it| it.known.clone()) })
        });
        due.sorted_by_key(|due| due.first).collect()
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
    let (mut keys, mut bytes, mut lsn) = (Vec::new(), 0, Lsn::default());
    // The keys of one decision stay together.
    for together in due.chunk_by(|one, next| one.first == next.first).flat_map(|it| it.chunks(KEYS_MAX)) {
        if keys.len() >= KEYS_MAX || bytes >= room_bytes {
            break;
        }
        for Due { key, dot, told, .. } in together {
            let base =
                confirmed.least(&Border::around_key(Position::of(key), key)).join(&told.clone().unwrap_or_default());
            // A link that does not sync the key says nothing of it.
            let (need, is_guess) = (Vector::from_iter([*dot]), told.is_none() && base.is_empty());
            let is_lacking = !base.has(*dot) && bytes < 16 * BYTES_MAX;
            let cargo = match is_lacking.then(|| excerpts.make(key, [&base, &need], is_guess, now)) {
                Some(Some((excerpt, made_at))) => {
                    (bytes, lsn) = (bytes + excerpt.len(), lsn.max(made_at));
                    Cargo::Excerpt(excerpt)
                }
                Some(None) if told.is_some() => Cargo::TooLarge,
                _ => Cargo::Nothing,
            };
            bytes += key.len() + size_of::<Dot>();
            keys.push(Expressed { key: key.clone(), dot: *dot, cargo });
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
    /// Sends these homes what is due. It may read the disk.
    pub(super) fn send_express(&self, seat: &Seat, homes: &[&CellId], now: Now) {
        let Some(mut express) = seat.express.try_lock().filter(|it| now.uptime >= it.due_at) else { return };
        // No other thread sends until this one is done.
        express.due_at = Duration::MAX;
        express.keys.retain(|_, wanted| now.uptime < wanted.wanted_at + WANT_TIME);
        let (published, mut excerpts) = (self.replica.published().knowledge, self.ahead.excerpts());
        for &home in homes {
            let room_bytes = BYTES_MAX.saturating_sub(express.unanswered_bytes.get(home).copied().unwrap_or(0));
            let due = if room_bytes > 0 { express.due_for(home, &published) } else { Vec::new() };
            if due.is_empty() {
                continue;
            }
            probe!("session: a decision goes by express");
            let (keys, bytes, lsn) = MutexGuard::unlocked(&mut express, || {
                pack(&due, &self.host.confirmed_by(home), room_bytes, &mut excerpts, now)
            });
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

    /// Merges what a leader has sent, and says what this home then has.
    pub fn take_express(&self, keys: &[Expressed], reader: u64, now: Now) -> Ran {
        let held = keys.iter().map(|Expressed { key, dot, cargo }| {
            match cargo {
                Cargo::Nothing => {}
                // What the replica refuses comes again.
                Cargo::Excerpt(excerpt) => drop(self.ahead.merge_excerpt(key, excerpt, now)),
                Cargo::TooLarge => self.ahead.fetch_and_merge(key, &Vector::from_iter([*dot]), reader, now),
            }
            let span = Border::around_key(Position::of(key), key);
            let saved = self.replica.known_since(&span, self.replica.synced());
            let saved_sequence = if saved.1 <= self.replica.synced() { saved.0.least(&span).get(dot.actor) } else { 0 };
            Held { known: self.replica.latest(&span).0.least(&span), saved_sequence }
        });
        let held = Vec::from_iter(held);
        self.replica.expect_sync(Lsn::MAX);
        Ran::value(&held, Lsn::default(), &[])
    }
}
