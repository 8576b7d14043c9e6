//! What each half of each link waits for, and who is polling it.
//!
//! A half that waits costs nothing: it is in the lists of the events that it waits for, and no turn looks at any other.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use cellmesh_replica::Lsn;
use cellmesh_sync::{Half, Step};

use super::Connection;
use crate::storage::Turn;

/// A half, by the network's id of its link.
pub(super) type Key = (u64, Half);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum State {
    /// It is among the timers if it has one.
    Waiting { timer: Option<Duration>, on_record: Due },
    /// The replication thread or a worker has it, and this is what has come up meanwhile.
    Polled { stirred: Option<Turn> },
    /// A task of its own works off its backlog.
    Busy,
}

/// When the replication thread must next take a turn.
#[must_use]
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Due {
    Urgently,
    /// On the first beat from this uptime on.
    At(Duration),
    Never,
}

/// How far the last beat has come. A core cell merges first, so that the same beat can confirm that and pass it on.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Phase {
    Merging,
    Syncing(Lsn),
    #[default]
    Sent,
}

/// Which of the halves that wait for a beat are polled in a turn.
#[derive(Clone, Copy)]
pub(super) struct Scope {
    /// Those with batches to merge.
    pub merges: bool,
    pub others: bool,
}

#[derive(Default)]
pub(super) struct Agenda {
    halves: BTreeMap<Key, (Arc<Connection>, State)>,
    timers: BTreeSet<(Duration, Key)>,
    urgent: BTreeSet<Key>,
    unsynced: BTreeMap<Key, (Lsn, Turn)>,
    /// The sending halves with records to read, each with the position of the first.
    unread: BTreeMap<Key, Option<u64>>,
    /// Whether somebody waits for all that any link has to send.
    pub is_hurried: bool,
    pub phase: Phase,
    /// The halves whose poll may block, and how many workers are taking them.
    pub queue: VecDeque<(Arc<Connection>, Half)>,
    pub workers: usize,
}

impl Agenda {
    pub fn add(&mut self, connection: &Arc<Connection>) {
        let waiting = State::Waiting { timer: None, on_record: Due::Never };
        self.halves.extend(Half::BOTH.map(|half| ((connection.id(), half), (connection.clone(), waiting))));
    }

    pub fn remove(&mut self, connection: &Connection) {
        for key in Half::BOTH.map(|half| (connection.id(), half)) {
            self.take(key);
            self.halves.remove(&key);
            connection.due(key.1).notify_one();
        }
    }

    /// Makes a half due in such a turn. One with a backlog is due after any message.
    pub fn stir(&mut self, key: Key, turn: Option<Turn>) -> Due {
        match self.halves.get_mut(&key) {
            None => {}
            Some((connection, State::Busy)) => connection.due(key.1).notify_one(),
            Some((_, State::Polled { stirred })) => *stirred = turn.max(*stirred),
            Some((_, State::Waiting { .. })) if turn.is_none() => {}
            Some((_, State::Waiting { .. })) if turn == Some(Turn::Beat) => return self.set_timer(key, Duration::ZERO),
            Some((_, State::Waiting { .. })) => {
                self.urgent.insert(key);
                return Due::Urgently;
            }
        }
        Due::Never
    }

    /// History has a record for this sending half.
    pub fn note_record(&mut self, key: Key) -> Due {
        let Some((connection, state)) = self.halves.get(&key) else { return Due::Never };
        if *state == State::Busy {
            connection.fed.notify_one();
            return Due::Never;
        }
        self.unread.entry(key).or_default();
        match *state {
            State::Waiting { on_record: Due::At(from), .. } => self.set_timer(key, from),
            State::Waiting { on_record: Due::Urgently, .. } => self.stir(key, Some(Turn::Urgent)),
            _ => Due::Never,
        }
    }

    fn set_timer(&mut self, key: Key, at: Duration) -> Due {
        let Some((_, State::Waiting { timer, .. })) = self.halves.get_mut(&key) else { return Due::Never };
        if timer.is_some_and(|timer| timer <= at) {
            return Due::Never;
        }
        timer.replace(at).inspect(|later| _ = self.timers.remove(&(*later, key)));
        self.timers.insert((at, key));
        Due::At(at)
    }

    /// Takes a half off all lists, to be polled.
    fn take(&mut self, key: Key) -> Option<(Arc<Connection>, Half)> {
        let (connection, state) = self.halves.get_mut(&key)?;
        self.urgent.remove(&key);
        self.unsynced.remove(&key);
        self.unread.remove(&key);
        let State::Waiting { timer, .. } = *state else { return None };
        *state = State::Polled { stirred: None };
        timer.inspect(|at| _ = self.timers.remove(&(*at, key)));
        Some((connection.clone(), key.1))
    }

    /// The halves to poll in a turn. Those that have yet to read history before `old` do not wait for their window.
    pub fn take_due(&mut self, scope: Scope, now: Duration, synced: Lsn, old: u64) -> Vec<(Arc<Connection>, Half)> {
        let timed = self.timers.iter().take_while(|(at, _)| (scope.merges || scope.others) && *at <= now);
        let timed =
            timed.map(|(_, key)| *key).filter(|key| if self.has_batches(*key) { scope.merges } else { scope.others });
        let saved =
            self.unsynced.iter().filter(|(_, (lsn, soon))| *lsn <= synced && (scope.others || *soon == Turn::Urgent));
        let mut keys = Vec::from_iter(self.urgent.iter().copied().chain(saved.map(|(key, _)| *key)).chain(timed));
        let halves = &self.halves;
        let behind = self.unread.iter_mut().filter_map(|(key, oldest)| {
            let (connection, state) = &halves[key];
            *oldest = oldest.or_else(|| connection.link.feed().oldest());
            (matches!(state, State::Waiting { .. }) && oldest.is_some_and(|oldest| oldest < old)).then_some(*key)
        });
        keys.extend(behind);
        keys.into_iter().filter_map(|key| self.take(key)).collect()
    }

    fn has_batches(&self, key: Key) -> bool {
        key.1 == Half::Receive && self.halves[&key].0.link.has_batches()
    }

    /// Whether a beat would now find batches to merge.
    pub fn has_merges(&self, now: Duration) -> bool {
        self.timers.iter().take_while(|(at, _)| *at <= now).any(|(_, key)| self.has_batches(*key))
    }

    /// Hands a half that was polled to a task, which starts with a poll.
    pub fn set_busy(&mut self, key: Key) {
        self.unread.remove(&key);
        self.halves.entry(key).and_modify(|(_, state)| *state = State::Busy);
    }

    /// Takes a half back from its task, and makes it due.
    pub fn set_calm(&mut self, key: Key) -> Due {
        self.halves.entry(key).and_modify(|(_, state)| *state = State::Waiting { timer: None, on_record: Due::Never });
        self.stir(key, Some(Turn::Urgent))
    }

    /// Has a half that was polled wait as the step says.
    pub fn put_back(&mut self, key: Key, step: &Step, now: Duration, synced: Lsn) -> Due {
        let Some((_, state)) = self.halves.get_mut(&key) else { return Due::Never };
        let on_record = match (step.on_history, step.is_awaited) {
            (false, _) => Due::Never,
            (true, false) => Due::At(step.history_from),
            (true, true) => Due::Urgently,
        };
        let State::Polled { stirred } = std::mem::replace(state, State::Waiting { timer: None, on_record }) else {
            unreachable!("a half is put back by whoever took it")
        };
        let soon = if step.is_awaited { Turn::Urgent } else { Turn::Beat };
        self.unsynced.extend(step.on_synced.map(|lsn| (key, (lsn, soon))));
        let is_saved = step.on_synced.is_some_and(|lsn| lsn <= synced);
        let goes_on = step.again.is_some_and(|again| again <= now);
        let timed = step.again.map_or(Due::Never, |at| self.set_timer(key, at));
        let fed = if self.unread.contains_key(&key) { self.note_record(key) } else { Due::Never };
        let stirred = self.stir(key, stirred.max(is_saved.then_some(soon)).max(goes_on.then_some(Turn::Urgent)));
        timed.min(fed).min(stirred)
    }

    /// Whether a turn is due at once when the log is synced to here.
    pub fn is_awaited(&self, synced: Lsn) -> bool {
        matches!(self.phase, Phase::Syncing(lsn) if lsn <= synced)
            || self.unsynced.values().any(|(lsn, soon)| *lsn <= synced && *soon == Turn::Urgent)
    }

    /// The links whose answers wait for the log.
    pub fn unsynced(&self) -> impl Iterator<Item = &Arc<Connection>> {
        self.unsynced.keys().map(|key| &self.halves[key].0)
    }

    pub fn next_timer(&self) -> Due {
        self.timers.first().map_or(Due::Never, |(at, _)| Due::At(*at))
    }
}
