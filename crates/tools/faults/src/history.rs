//! The record: each request with its answer, and what was done to the cluster meanwhile.

use std::fmt;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;

use crate::keys::{Action, LIFE_MAX, Shown, Tag, each};

/// Time since the run began.
pub type Time = Duration;

/// A cell, as far as clients can know it.
#[derive(Clone, Debug)]
pub struct Cell {
    pub name: String,
    pub address: String,
    /// What it is sure to hold. That is nothing for a core cell, whose slots move.
    pub holds: Vec<Tag>,
}

/// The modes of `MESH READS`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Reads {
    #[default]
    Merged,
    Strict,
    Local,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// One connection to the cell with this index.
    Session { cell: usize, opened: Time, reads: Reads },
    /// A read that gave the same at every replica, after a round.
    AllReplicas,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// An acknowledged write. `WAIT` may have said that a second disk has it.
    Saved {
        is_copied: bool,
    },
    Read(Shown),
    /// A saved `MESH ONCE` request was sent again, and got its first reply or another.
    Repeated {
        is_same: bool,
    },
    /// `NOREPLICA`, `BEHIND`, `NOTREADY`, `OVERLOAD` or `CROSSSLOT`: it was not applied.
    Refused(Box<str>),
    /// An edit that found no document, and was not applied.
    NoDocument,
    /// `UNCERTAIN`, or a broken connection.
    Uncertain,
    /// No reply came in time.
    Silence,
    /// A reply that the manual does not allow.
    Nonsense(Box<str>),
}

/// One request to one key.
#[derive(Clone, Debug)]
pub struct Event {
    pub source: Source,
    pub action: Action,
    /// It is a read, or in one transaction with a read.
    pub has_read: bool,
    /// Its command also names a key of another tag.
    pub spans_tags: bool,
    pub sent: Time,
    pub answered: Time,
    /// The longest that the client waited for one of its replies, from the sending or the reply before.
    pub waited: Duration,
    /// The connection broke before its pipeline was answered.
    pub is_broken: bool,
    /// Its connection has been told `UNCERTAIN` for one of its command's keys.
    pub follows_uncertain: bool,
    /// It sends the token of an earlier request again.
    pub is_repeat: bool,
    pub outcome: Outcome,
}

impl Event {
    /// A request that was a command of its own.
    pub fn new(source: Source, action: Action, period: Range<Time>, outcome: Outcome) -> Self {
        let has_read = action == Action::Read;
        let (sent, answered, waited) = (period.start, period.end, Duration::ZERO);
        Self {
            source,
            action,
            has_read,
            spans_tags: false,
            sent,
            answered,
            waited,
            is_broken: false,
            follows_uncertain: false,
            is_repeat: false,
            outcome,
        }
    }

    pub fn cell(&self) -> Option<usize> {
        match self.source {
            Source::Session { cell, .. } => Some(cell),
            Source::AllReplicas => None,
        }
    }

    pub fn reads(&self) -> Reads {
        match self.source {
            Source::Session { reads, .. } => reads,
            Source::AllReplicas => Reads::Local,
        }
    }

    pub fn is_saved(&self) -> bool {
        matches!(self.outcome, Outcome::Saved { .. })
    }

    /// When it may have taken effect. An uncertain write may do so at any later time.
    pub fn possible_period(&self) -> Option<Range<Time>> {
        match self.outcome {
            Outcome::Refused(_) | Outcome::NoDocument => None,
            Outcome::Saved { .. } if self.action == Action::Expire => Some(self.sent..self.answered + LIFE_MAX),
            Outcome::Saved { .. } | Outcome::Read(_) => Some(self.sent..self.answered),
            _ => Some(self.sent..Time::MAX),
        }
    }

    pub fn describe(&self, cells: &[Cell]) -> String {
        let source = match self.source {
            Source::Session { cell, opened, reads } => {
                format!("{} ({reads:?} session of {opened:.6?})", cells[cell].name)
            }
            Source::AllReplicas => "all replicas".to_owned(),
        };
        format!("{:.3?} to {:.3?} at {source}: {:?}, {}", self.sent, self.answered, self.action, self.outcome)
    }
}

impl fmt::Display for Outcome {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Saved { is_copied: true } => write!(formatter, "saved on two disks"),
            Self::Saved { is_copied: false } => write!(formatter, "saved"),
            Self::Read(shown) => write!(formatter, "shows [{}]", each(shown.elements).join(" ")),
            Self::Repeated { is_same: true } => write!(formatter, "repeated"),
            Self::Repeated { is_same: false } => write!(formatter, "repeated, with another reply"),
            Self::Refused(text) | Self::Nonsense(text) => write!(formatter, "{text}"),
            Self::NoDocument => write!(formatter, "no document"),
            Self::Uncertain => write!(formatter, "uncertain"),
            Self::Silence => write!(formatter, "no reply"),
        }
    }
}

/// The faults that bear on what is promised.
#[derive(Clone, Debug, Default)]
pub struct Conditions {
    /// A cell's disk was destroyed, and with it what only that disk had of the writes sent in this period.
    pub lost_disks: Vec<(usize, Range<Time>)>,
    /// A cell was starting or refilling, so it may have refused keys that it holds.
    pub outages: Vec<(usize, Range<Time>)>,
    /// A cell had a new or restored disk, and may not have had its tokens back.
    pub new_disks: Vec<(usize, Range<Time>)>,
    /// A cell was paused, ending or not running, so it answered nothing.
    pub stops: Vec<(usize, Range<Time>)>,
    /// A core cell was dead, and no other fault was on.
    pub dead_homes: Vec<(usize, Range<Time>)>,
    /// A core cell was restarted cleanly or was slow, and no other fault was on.
    pub avoided_homes: Vec<(usize, Range<Time>)>,
    /// Every cell was running and linked, at full speed.
    pub calm: Vec<Range<Time>>,
    pub backlogs: Vec<Backlog>,
    /// Somebody else causes the faults, so a cell may be gone for any time.
    pub are_unknown: bool,
}

/// A slow link had much to carry, and no other fault was on.
#[derive(Clone, Debug)]
pub struct Backlog {
    /// When its first write was made.
    pub began: Time,
    /// Every cell could reach every other.
    pub linked: Range<Time>,
}

impl Conditions {
    pub fn note_backlog(&mut self, began: Time, linked: Range<Time>) {
        self.backlogs.push(Backlog { began, linked });
    }

    /// The period in which every cell could reach every other, if the request lies within one.
    pub fn linked_during(&self, event: &Event) -> Option<&Range<Time>> {
        let mut periods = self.backlogs.iter().map(|backlog| &backlog.linked).chain(&self.calm);
        periods.find(|period| period.contains(&event.sent) && period.contains(&event.answered))
    }

    pub fn was_stopped(&self, cell: usize, during: Range<Time>) -> bool {
        self.stops.iter().any(|(other, stop)| *other == cell && stop.start < during.end && during.start < stop.end)
    }
}

/// Closes the periods of `cell`, or of all cells, that were noted without an end.
pub fn close(periods: &mut [(usize, Range<Time>)], cell: Option<usize>, now: Time) {
    let own = periods.iter_mut().filter(|(other, _)| cell.is_none_or(|cell| cell == *other));
    own.for_each(|(_, period)| period.end = period.end.min(now));
}
