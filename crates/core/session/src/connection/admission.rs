//! Refuses the requests that an overloaded cell could not answer in time, before it spends anything on them.
//!
//! Each reply starts a connection's clock again, so a bulk pipeline is only slowed. Under overload that would have the cell
//! work on requests whose clients left a minute ago. Two [`Crowd`](crate::crowd::Crowd)s tell the cases apart:
//!
//! | many connections have had, for over `queue_time_max` | then |
//! | --- | --- |
//! | bytes left in their sockets, or requests waiting | the cell reads ahead, and so learns when each request arrives |
//! | requests waiting | a request's wait counts from its arrival, and one that cannot start in time is refused |
//!
//! A refusal takes all that has arrived behind it. So no write runs without one that was sent before it, and the next
//! requests find an empty queue. An operator's command is refused only behind another, so an overloaded cell can still be looked into.

use std::collections::VecDeque;
use std::time::Duration;

use cellmesh_crdt::probe;
use cellmesh_resp::Reply;

use super::Session;
use crate::commands::without_token;
use crate::crowd::Counted;
use crate::forward::Failure;
use crate::{Config, Service};

/// Bytes that come closer together than this share one time.
const GRAIN: Duration = Duration::from_millis(10);
const OPERATORS_COMMANDS: [&str; 5] = ["mesh", "info", "slowlog", "acl", "auth"];

#[derive(Debug, Default)]
pub(crate) struct Admission {
    /// How many bytes of input have come, and how many had run when the turn began.
    received_bytes: u64,
    used_bytes: u64,
    /// Where each stretch of the waiting input ends, and when it arrived.
    arrivals: VecDeque<(u64, Duration)>,
    /// Since when the socket has not been empty. Reading ahead starts that anew.
    unread_since: Option<Duration>,
    reads_ahead: bool,
    /// For how long after its arrival a request can start and still be answered within its wait.
    start_time: Duration,
    /// The end of the last wait that was not for work: a pause of the whole cell, or another cell.
    resumed_at: Duration,
    shedding: Shedding,
    /// Where the first request starts that was last shed for its own wait.
    first_shed: Option<u64>,
    refused: Refused,
    /// Under overload, when the first request of this turn arrived.
    oldest_of_turn: Option<Duration>,
    as_unread: Counted,
    as_late: Counted,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Shedding {
    #[default]
    Nothing,
    /// All input, until the socket is empty.
    All,
    /// The requests that start before this byte.
    Before(u64),
}

/// What has been refused in part, and has not come to its end.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
enum Refused {
    #[default]
    Nothing,
    /// A `WATCH`, which stops only the next transaction, since clients put such a connection back in their pool.
    Watch {
        is_renewed: bool,
    },
    Transaction,
}

/// What holds up a connection's next request at the end of a turn.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Obstacle {
    /// No whole request is left.
    None,
    /// The work of this cell or of those that it asks.
    Work,
    /// The same, but the connection's clock has run since the request arrived, and will end its wait in time.
    Timed,
    /// A key that a link has yet to bring, or a leader's handover. That says nothing of the cell's load, also once it is over.
    OtherCell,
    /// The client itself, which leaves its replies unread or has asked to wait.
    Client,
}

impl Admission {
    /// Takes more input. It has waited in the socket since `arrived_at`.
    #[inline]
    pub(super) fn note_input(&mut self, bytes: usize, arrived_at: Duration) {
        // A cell that reads ahead leaves bytes unread only for want of memory, and they age there too.
        let arrived_at = self.unread_since.filter(|_| self.reads_ahead).map_or(arrived_at, |at| at.min(arrived_at));
        self.received_bytes += bytes as u64;
        match self.arrivals.back_mut() {
            Some((end, at)) if arrived_at < *at + GRAIN => *end = self.received_bytes,
            _ => self.arrivals.push_back((self.received_bytes, arrived_at)),
        }
    }

    /// Says whether the socket has more, after the input that was just noted.
    #[inline]
    pub(super) fn note_socket(&mut self, has_more: bool, now: Duration) {
        self.unread_since = has_more.then(|| self.unread_since.unwrap_or(now));
    }

    /// Whether the socket had more when it was last read.
    pub(super) fn has_unread(&self) -> bool {
        self.unread_since.is_some()
    }

    /// Refuses all that has arrived and not started.
    #[cold]
    pub(super) fn shed(&mut self) {
        self.shedding = Shedding::All;
    }

    /// Whether all that the socket has should be read.
    #[inline]
    pub(super) fn reads_ahead(&self) -> bool {
        self.reads_ahead || self.shedding == Shedding::All
    }

    /// Under overload, the uptime from which the waits of this turn's requests count.
    #[inline]
    pub(super) fn waits_since(&self) -> Option<Duration> {
        self.oldest_of_turn
    }

    /// Whether the next request arrived no earlier than this.
    pub(super) fn is_next_from(&self, uptime: Duration) -> bool {
        self.next_arrived_at().is_some_and(|at| uptime <= at + GRAIN)
    }

    /// When the next request arrived, if any has.
    #[inline]
    fn next_arrived_at(&self) -> Option<Duration> {
        self.arrivals.front().map(|(_, at)| *at)
    }

    /// Later requests are younger, so only the first of a turn is judged.
    #[inline]
    pub(super) fn begin_turn(
        &mut self,
        (id, obstacle): (u64, Obstacle),
        service: &Service,
        wait_max: Duration,
        now: Duration,
    ) {
        let Service { config, unread_crowd, late_crowd, .. } = service;
        self.start_time = wait_max.saturating_sub(config.answer_time);
        let too_long = |since: Option<Duration>| {
            let spell = since.map(|since| since + config.queue_time_max..now);
            spell.filter(|spell| {
                spell.start <= now && matches!(obstacle, Obstacle::None | Obstacle::Work | Obstacle::Timed)
            })
        };
        if obstacle == Obstacle::Client {
            self.excuse(now);
        }
        let resumed_at = late_crowd.note_turn(config.queue_time_max, now);
        // A request that waits through a second standstill is held up by long turns.
        if self.next_arrived_at().is_some_and(|at| self.resumed_at <= at && at + config.queue_time_max < resumed_at) {
            self.resumed_at = resumed_at;
        }
        if obstacle == Obstacle::OtherCell {
            self.resumed_at = now;
        }
        let late = too_long(self.next_arrived_at().map(|at| at.max(self.resumed_at)));
        if let Some(spell) = late.clone().or_else(|| too_long(self.unread_since)) {
            unread_crowd.count((id, &mut self.as_unread), config.crowd_connections, spell);
        }
        if let Some(spell) = late {
            late_crowd.count((id, &mut self.as_late), config.crowd_connections, spell);
        }
        if !std::mem::replace(&mut self.reads_ahead, unread_crowd.is_there(now)) && self.reads_ahead {
            self.unread_since = self.unread_since.map(|_| now);
        }
        self.oldest_of_turn = self.next_arrived_at().filter(|_| late_crowd.is_there(now));
        if obstacle != Obstacle::Timed && self.oldest_of_turn.is_some_and(|at| now >= at + self.start_time) {
            probe!("session: a queue is shed");
            self.first_shed = (self.shedding == Shedding::Nothing).then_some(self.used_bytes).or(self.first_shed);
            self.shed();
            self.oldest_of_turn = None;
        }
    }

    /// What waits now counts as new.
    fn excuse(&mut self, now: Duration) {
        self.arrivals.drain(..self.arrivals.len().saturating_sub(1));
        self.arrivals.iter_mut().for_each(|(_, at)| *at = now);
        self.unread_since = self.unread_since.map(|_| now);
    }

    /// Whether any request may have to be refused.
    #[inline]
    pub(super) fn is_refusing(&self) -> bool {
        self.shedding != Shedding::Nothing || self.refused != Refused::Nothing
    }

    fn sheds(&self, offset: usize) -> bool {
        match self.shedding {
            Shedding::Nothing => false,
            Shedding::All => true,
            Shedding::Before(end) => self.used_bytes + (offset as u64) < end,
        }
    }

    /// Ends a turn that ran `used` bytes, and returns when the next request's wait must be looked at.
    #[inline]
    pub(super) fn end_turn(
        &mut self,
        used: usize,
        obstacle: Obstacle,
        config: &Config,
        now: Duration,
    ) -> Option<Duration> {
        self.used_bytes += used as u64;
        self.shedding = match self.shedding {
            Shedding::All if self.unread_since.is_none() => Shedding::Before(self.received_bytes),
            other => other,
        };
        if matches!(self.shedding, Shedding::Before(end) if end <= self.used_bytes) {
            self.shedding = Shedding::Nothing;
        }
        // A request has arrived only once all of it has.
        if obstacle == Obstacle::None {
            self.arrivals.clear();
            return None;
        }
        while self.arrivals.pop_front_if(|(end, _)| *end <= self.used_bytes).is_some() {}
        let arrived_at = self.next_arrived_at().filter(|_| matches!(obstacle, Obstacle::Work | Obstacle::Timed))?;
        [arrived_at + config.queue_time_max, arrived_at + self.start_time].into_iter().find(|at| *at > now)
    }
}

impl Session {
    /// Whether the request at hand is to be refused.
    pub(super) fn must_refuse(&mut self, args: &[&[u8]]) -> bool {
        let is_first = self.admission.first_shed == Some(self.admission.used_bytes + self.command_offset as u64);
        let is_spared = is_first && self.transaction.is_none() && is_one_of(args, &OPERATORS_COMMANDS);
        if args.is_empty() || (self.admission.sheds(self.command_offset) && !is_spared) {
            return !args.is_empty();
        }
        let is_open = self.transaction.is_some();
        let unwatches = is_one_of(args, &["discard"]) || (!is_open && is_one_of(args, &["unwatch"]));
        self.admission.refused = match self.admission.refused {
            _ if is_one_of(args, &["reset", "quit"]) => Refused::Nothing,
            Refused::Watch { .. } if unwatches => Refused::Nothing,
            Refused::Watch { .. } if !is_open && is_one_of(args, &["watch"]) => Refused::Watch { is_renewed: true },
            before => before,
        };
        match self.admission.refused {
            Refused::Nothing => false,
            Refused::Watch { is_renewed: false } => is_one_of(args, &["multi", "exec"]),
            Refused::Watch { is_renewed: true } => is_open && is_one_of(args, &["exec"]),
            Refused::Transaction => true,
        }
    }

    /// Answers it with `OVERLOAD`. The rest of its transaction must not run without it.
    pub(super) fn refuse(&mut self, args: &[&[u8]]) {
        // A client that watches tries again by itself after a nil. Under a token, a nil would deny an earlier run.
        let is_tripped = self.admission.refused == Refused::Watch { is_renewed: true }
            && args.len() == 1
            && is_one_of(args, &["exec"]);
        let before = if self.transaction.take().is_some() { Refused::Transaction } else { self.admission.refused };
        self.admission.refused = match before {
            _ if is_one_of(args, &["exec", "discard", "reset"]) => Refused::Nothing,
            _ if is_one_of(args, &["multi"]) => Refused::Transaction,
            Refused::Nothing if is_one_of(args, &["watch"]) => Refused::Watch { is_renewed: false },
            Refused::Watch { .. } if is_one_of(args, &["unwatch"]) => Refused::Nothing,
            _ => before,
        };
        self.replies.push(&if is_tripped { Reply::NullArray } else { Failure::Overload.into() }, self.protocol);
    }
}

fn is_one_of(args: &[&[u8]], names: &[&str]) -> bool {
    let name = without_token(args).first().copied().unwrap_or_default();
    names.iter().any(|it| name.eq_ignore_ascii_case(it.as_bytes()))
}
