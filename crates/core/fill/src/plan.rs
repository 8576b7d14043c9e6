//! What a cell still has to take, and which of its links takes what.

use std::collections::BTreeMap;
use std::sync::Arc;

use cellmesh_crdt::{Border, Knowledge, Span, Spans, probe, without};
use cellmesh_replica::{Positions, Replica, whole_positions_in};
use parking_lot::Mutex;

use crate::Config;

/// Frames lose less to a cut, so they take over where so many givers have failed.
const FAILURES_MAX: u8 = 3;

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

struct Entry {
    task: Task,
    is_taken_up: bool,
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
        self.entries.insert(self.last_ticket, Entry { task, is_taken_up: false, failures: 0 });
        self.last_ticket
    }

    /// The next task for a giver of these spans. Surveys come first, since most end a small move's wait.
    pub fn take_up(&mut self, offered: &Spans, config: &Config, replica: &Replica) -> Turn {
        let reserved = replica.reserved();
        let encloses = |spans: &Spans, task: &Task| spans.gaps(&task.span()).next().is_none();
        self.entries.retain(|_, entry| entry.is_taken_up || encloses(&reserved, &entry.task));
        let open = &reserved & offered;
        if open.is_empty() {
            return Turn::Never;
        }
        let unplanned = without(&open, &self.entries.values().map(|entry| entry.task.span()).collect());
        unplanned.iter().filter_map(whole_positions_in).for_each(|range| _ = self.add(Task::Survey(range)));
        let fetch_count = self.entries.values().filter(|entry| entry.is_taken_up && entry.task.is_fetch()).count();
        // A split may have given a task's parts different homes. What this giver lacks of it is then left to frames.
        let free = self.entries.iter_mut().filter(|(_, it)| !it.is_taken_up && open.overlaps(&it.task.span()));
        match free.min_by_key(|(_, entry)| entry.task.is_fetch()) {
            Some((ticket, entry))
                if !entry.task.is_fetch() || (fetch_count < config.pieces_at_once && !replica.is_store_behind()) =>
            {
                entry.is_taken_up = true;
                Turn::Now(*ticket, entry.task.clone())
            }
            _ => Turn::Later,
        }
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
        let entry = self.entries.get_mut(&ticket).expect("a task stays while it is taken up");
        (entry.is_taken_up, entry.failures) = (false, entry.failures + 1);
        if entry.failures == FAILURES_MAX {
            self.end(ticket, Vec::new(), replica);
        }
    }
}
