//! The way of a decision to a second home when sync is late: behind a backlog, by way of a slow home, or to a slow disk.
//!
//! The leader asks every other home what it has of the key, and then sends it an [excerpt](cellmesh_ahead::Excerpts) of the rest.
//! Both go as forwarded work, which passes bulk sync. The answers wait for no disk, and say how much is saved.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, Weak};
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position, Vector, probe};
use cellmesh_replica::Lsn;
use parking_lot::Mutex;

use super::lease::Seat;
use crate::forward::{Job, Outcome};
use crate::wire::{Cargo, Expressed, Held};
use crate::work::{Executor, Ran, Work};

/// The least time between two looks at what is to be sent.
const PAUSE: Duration = Duration::from_millis(10);
/// The keys of one message, and the bytes at which it ends. Bids wait behind it.
const KEYS_MAX: usize = 1024;
const BYTES_MAX: usize = 64 << 10;
/// A key is forgotten this long after a decision last wanted it.
const WANT_TIME: Duration = Duration::from_secs(3);

/// The keys of one lease that go this way.
#[derive(Default)]
pub(super) struct Express {
    keys: BTreeMap<Blob, Wanted>,
    /// The homes whose answer is awaited.
    asked: BTreeSet<CellId>,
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
}

/// A message, and what takes its answer.
pub(super) type Errand = (Job, Sent);

pub(super) struct Sent {
    express: Weak<Mutex<Express>>,
    home: CellId,
    writes: Vec<(Blob, Dot)>,
}

impl Express {
    pub fn want(&mut self, (key, dot): &(Blob, Dot), now: Duration) {
        let new = || Wanted { dot: *dot, open_from: None, wanted_at: now, held: BTreeMap::new() };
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

    /// The homes that have said that they have a write.
    pub fn holders(&self, (key, dot): &(Blob, Dot), must_be_saved: bool) -> impl Iterator<Item = &CellId> {
        let held = self.keys.get(key).filter(|it| it.dot.actor == dot.actor).into_iter().flat_map(|it| &it.held);
        held.filter(move |(_, it)| if must_be_saved { it.saved_sequence >= dot.sequence } else { it.known.has(*dot) })
            .map(|(home, _)| home)
    }
}

impl Sent {
    pub fn hear(self, outcome: Outcome, now: Duration) {
        let Some(express) = self.express.upgrade() else { return };
        let (express, mut has_news) = (&mut *express.lock(), false);
        express.asked.remove(&self.home);
        for ((key, dot), held) in self.writes.iter().zip(outcome.into_value::<Vec<Held>>().unwrap_or_default()) {
            if let Some(wanted) = express.keys.get_mut(key).filter(|it| it.dot.actor == dot.actor) {
                has_news |= wanted.held.insert(self.home.clone(), held).is_none();
            }
        }
        express.due_at = if has_news { now } else { express.due_at };
    }
}

impl Executor {
    /// Sends the next message to each of these homes that has answered the last. It may read the disk.
    pub(super) fn send_express(&self, seat: &Seat, homes: &[&CellId], now: Now) {
        let Some(mut express) = seat.express.try_lock().filter(|it| now.uptime >= it.due_at) else { return };
        express.due_at = now.uptime + PAUSE;
        express.keys.retain(|_, wanted| now.uptime < wanted.wanted_at + WANT_TIME);
        let (published, mut lists) = (self.replica.published().knowledge, Vec::new());
        for &home in homes.iter().filter(|home| !express.asked.contains(home)) {
            let open = express.keys.iter().filter_map(|(key, wanted)| {
                let sendable = published.least(&Border::around_key(Position::of(key), key)).get(wanted.dot.actor);
                let dot = Dot { sequence: wanted.dot.sequence.min(sendable), ..wanted.dot };
                let known = wanted.held.get(home).map(|held| held.known.clone());
                Some((wanted.open_from.filter(|first| *first <= dot.sequence)?, (key.clone(), dot), known))
            });
            let mut open = Vec::from_iter(open);
            open.sort_unstable_by_key(|(first, ..)| *first);
            lists.extend((!open.is_empty()).then_some((home, open)));
        }
        express.asked.extend(lists.iter().map(|(home, _)| CellId::clone(home)));
        drop(express);
        let mut excerpts = self.ahead.excerpts();
        let made = Vec::from_iter(lists.into_iter().map(|(home, open)| {
            let (mut keys, mut bytes, mut lsn) = (Vec::new(), 0, Lsn::default());
            // The keys of one decision stay together.
            for together in open.chunk_by(|one, next| one.0 == next.0).flat_map(|it| it.chunks(KEYS_MAX)) {
                if keys.len() >= KEYS_MAX || bytes >= BYTES_MAX {
                    break;
                }
                for (_, (key, dot), known) in together {
                    let lacking = known.as_ref().filter(|known| !known.has(*dot) && bytes < 16 * BYTES_MAX);
                    let cargo = match lacking.map(|known| excerpts.make(key, [known, &Vector::from_iter([*dot])], now))
                    {
                        Some(Some((excerpt, made_at))) => {
                            (bytes, lsn) = (bytes + excerpt.len(), lsn.max(made_at));
                            Cargo::Excerpt(excerpt)
                        }
                        Some(None) => Cargo::TooLarge,
                        None => Cargo::Nothing,
                    };
                    bytes += key.len();
                    keys.push(Expressed { key: key.clone(), dot: *dot, cargo });
                }
            }
            probe!("session: a decision goes by express");
            let writes = keys.iter().map(|it| (it.key.clone(), it.dot)).collect();
            let sent = Sent { express: Arc::downgrade(&seat.express), home: home.clone(), writes };
            (lsn, (Job::ask(Work::Express(keys), home.clone()), sent))
        }));
        let (mut express, synced) = (seat.express.lock(), self.replica.synced());
        express.unsynced.extend(made);
        let due = Vec::from_iter(express.unsynced.extract_if(.., |(lsn, _)| *lsn <= synced).map(|(_, errand)| errand));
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
