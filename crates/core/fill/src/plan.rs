//! What a cell still has to take, and which of its links takes what.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cellmesh_crdt::{Border, Knowledge, Span, Spans, probe, without};
use cellmesh_replica::{Positions, Replica, whole_positions_in};
use parking_lot::Mutex;

use crate::Config;

/// Frames lose less to a cut, so they take over where so many givers have failed.
const FAILURES_MAX: u8 = 3;
/// A giver takes a piece over only if it should end this many times sooner, so that no two pass one back and forth.
const TAKEOVER_GAIN_MIN: f64 = 4.0;

/// What all the links of one cell share.
pub struct Fills {
    pub(crate) config: Config,
    pub(crate) plan: Mutex<Plan>,
}

impl Fills {
    /// With nothing to take yet.
    pub fn new(config: Config) -> Arc<Self> {
        Arc::new(Self { config, plan: Mutex::default() })
    }

    /// About how much is still to come of what has been surveyed.
    pub fn bytes_left(&self) -> u64 {
        self.plan.lock().entries.values().map(|entry| entry.task.bytes()).sum()
    }

    /// How much has been taken since the cell started.
    pub fn bytes_taken(&self) -> u64 {
        self.plan.lock().bytes_taken
    }
}

#[derive(Clone)]
pub(crate) enum Task {
    Survey(Positions),
    Fetch(Piece),
}

#[derive(Clone)]
pub(crate) struct Piece {
    pub positions: Positions,
    pub bytes: u64,
    pub range: Arc<Surveyed>,
}

/// What the pieces of one survey share. Receipts are not stored by position, so each giver reads them for all of it.
pub(crate) struct Surveyed {
    pub positions: Positions,
    pub receipts_had: Mutex<Knowledge>,
}

impl Task {
    pub fn span(&self) -> Span {
        let (Self::Survey(positions) | Self::Fetch(Piece { positions, .. })) = self;
        Border::around(positions.clone())
    }

    fn bytes(&self) -> u64 {
        if let Self::Fetch(piece) = self { piece.bytes } else { 0 }
    }

    fn is_fetch(&self) -> bool {
        matches!(self, Self::Fetch(_))
    }
}

/// Names a task that a link has taken up.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ticket(u64);

/// How much a giver sent of a piece, and in what time. One that has had no piece counts as fast.
#[derive(Clone, Copy, Default)]
pub(crate) struct Pace {
    pub bytes: u64,
    pub time: Duration,
}

impl Pace {
    fn seconds_for(self, bytes: u64) -> f64 {
        self.time.as_secs_f64() * bytes as f64 / self.bytes.max(1) as f64
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum State {
    Free,
    Coming {
        since: Duration,
        bytes: u64,
    },
    /// Only its ingestion is left, so it stays with its link.
    Whole,
}

struct Entry {
    task: Task,
    state: State,
    failures: u8,
}

pub(crate) enum Turn {
    Now(Ticket, Task),
    Later,
    Never,
}

#[derive(Default)]
pub(crate) struct Plan {
    /// The oldest first, so that one range is finished before the next is begun.
    entries: BTreeMap<Ticket, Entry>,
    last_ticket: Ticket,
    pub bytes_taken: u64,
}

impl Plan {
    pub fn add(&mut self, task: Task) -> Ticket {
        self.last_ticket.0 += 1;
        self.entries.insert(self.last_ticket, Entry { task, state: State::Free, failures: 0 });
        self.last_ticket
    }

    /// The next task for a giver of these spans. Surveys come first, since most end a small move's wait.
    pub fn take_up(&mut self, offered: &Spans, pace: Pace, config: &Config, replica: &Replica, now: Duration) -> Turn {
        let reserved = replica.reserved();
        let encloses = |spans: &Spans, task: &Task| spans.gaps(&task.span()).next().is_none();
        self.entries.retain(|_, entry| entry.state != State::Free || encloses(&reserved, &entry.task));
        let open = &reserved & offered;
        if open.is_empty() {
            return Turn::Never;
        }
        let unplanned = without(&open, &self.entries.values().map(|entry| entry.task.span()).collect());
        unplanned.iter().filter_map(whole_positions_in).for_each(|range| _ = self.add(Task::Survey(range)));
        let fetch_count =
            self.entries.values().filter(|entry| entry.state != State::Free && entry.task.is_fetch()).count();
        // A split may have given a task's parts different homes. What this giver lacks of it is then left to frames.
        let free = self.entries.iter_mut().filter(|(_, it)| it.state == State::Free && open.overlaps(&it.task.span()));
        match free.min_by_key(|(_, entry)| entry.task.is_fetch()) {
            Some((ticket, entry))
                if !entry.task.is_fetch() || (fetch_count < config.pieces_at_once && !replica.is_store_behind()) =>
            {
                entry.state = State::Coming { since: now, bytes: 0 };
                Turn::Now(*ticket, entry.task.clone())
            }
            Some(_) => Turn::Later,
            None => self.take_over(&open, pace, config, now),
        }
    }

    /// Moves a slow giver's piece to a new ticket, for an idle giver of this pace.
    fn take_over(&mut self, open: &Spans, pace: Pace, config: &Config, now: Duration) -> Turn {
        let is_slow = |Entry { task, state, .. }: &Entry| {
            let State::Coming { since, bytes } = *state else { return false };
            let own = Pace { bytes, time: now.saturating_sub(since) };
            // Its size is only an estimate.
            let seconds_left = own.seconds_for(task.bytes().saturating_sub(bytes).max(task.bytes() / 8));
            let seconds_min = TAKEOVER_GAIN_MIN * pace.seconds_for(task.bytes());
            own.time >= config.takeover_time
                && seconds_left > seconds_min.max(config.takeover_time.as_secs_f64())
                && open.gaps(&task.span()).next().is_none()
        };
        let Some((_, slow)) = self.entries.extract_if(.., |_, entry| is_slow(entry)).next() else { return Turn::Later };
        let task = slow.task.clone();
        self.last_ticket.0 += 1;
        self.entries.insert(self.last_ticket, Entry { state: State::Coming { since: now, bytes: 0 }, ..slow });
        Turn::Now(self.last_ticket, task)
    }

    /// None if the task has been taken over.
    pub fn state_of(&mut self, ticket: Ticket) -> Option<&mut State> {
        self.entries.get_mut(&ticket).map(|entry| &mut entry.state)
    }

    /// Ends a task. What it leaves is reserved no longer, but for these pieces.
    pub fn end(&mut self, ticket: Ticket, pieces: Vec<Piece>, replica: &Replica) {
        let mut rest = Spans::from_iter(self.entries.remove(&ticket).map(|entry| entry.task.span()));
        for task in pieces.into_iter().map(Task::Fetch) {
            rest.remove(task.span());
            self.add(task);
        }
        replica.release_reserved(&rest);
    }

    /// Leaves a task to another giver.
    pub fn give_back(&mut self, ticket: Ticket, replica: &Replica) {
        probe!("fill: a giver loses its task");
        let Some(entry) = self.entries.get_mut(&ticket) else { return };
        (entry.state, entry.failures) = (State::Free, entry.failures + 1);
        if entry.failures == FAILURES_MAX {
            self.end(ticket, Vec::new(), replica);
        }
    }
}
