//! Which cells are dark to this one: it has run, and not heard them, for a link's whole timeout.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cellmesh_crdt::CellId;

use super::lease::LEASE;

const LINK_TIMEOUT: Duration = Duration::from_secs(4);
/// What is left of that once a link has been found to stall.
const REST_OF_TIMEOUT: Duration = Duration::from_secs(3);
/// A link that has timed out gets only a moment for a new dial.
const REDIAL_TIME: Duration = Duration::from_millis(200);
/// A long link that was closed gets this time for the first answer to a dial, so that a home that is cut off decides within 5 s.
const FIRST_ANSWER_TIME: Duration = Duration::from_millis(4500);
/// With that answer it gets this many round trips, of at most this long.
const DIAL_ROUND_TRIPS: u32 = 7;
const ROUND_TRIP_MAX: Duration = Duration::from_secs(2);
/// Up to this one a whole dial fits in the rest of the timeout.
const ROUND_TRIP_SHORT: Duration = Duration::from_millis(700);

/// A depot counts this often, also when it is idle. So a gap of a whole [`LEASE`] is a pause.
const TICK: Duration = Duration::from_millis(400);
const _: () = assert!(TICK.as_millis() * 2 < LEASE.as_millis());

/// Its times are those of a clock that stands while the cell is paused.
#[derive(Default)]
pub(crate) struct Silence {
    run_time: Duration,
    /// The uptime at which that was last counted.
    counted_at: Option<Duration>,
    /// When the last pause ended. All that this cell knew of the others, or reads of them just then, is old news.
    resumed_at: Option<Duration>,
    /// The uptime at which that was.
    resumed_uptime: Duration,
    /// Since when each cell has been silent, if it is. One that is not listed has been since the start.
    since: BTreeMap<CellId, Option<Duration>>,
    /// How many removed elements have been noted for the sake of each since then.
    take_counts: BTreeMap<CellId, usize>,
    round_trips: BTreeMap<CellId, Duration>,
    timed_out: BTreeSet<CellId>,
    /// When a core cell last answered a dial. Any may carry a link to the others.
    answered_at: Option<Duration>,
}

impl Silence {
    pub fn note(&mut self, cell: &CellId, is_heard: bool, now: Duration) {
        self.count(now);
        let since = self.since.entry(cell.clone()).or_insert(Some(Duration::ZERO));
        *since = (!is_heard).then(|| since.unwrap_or(self.run_time));
        self.timed_out.remove(cell);
        is_heard.then(|| self.take_counts.remove(cell));
    }

    /// How many takes have been noted for a cell's sake, unless it is heard.
    pub(super) fn takes_while_silent(&self, cell: &CellId) -> Option<usize> {
        (self.since.get(cell) != Some(&None)).then(|| self.take_counts.get(cell).copied().unwrap_or(0))
    }

    pub(super) fn count_takes(&mut self, cell: &CellId, count: usize) {
        *self.take_counts.entry(cell.clone()).or_default() += count;
    }

    pub fn note_round_trip(&mut self, cell: &CellId, round_trip: Duration) {
        self.round_trips.insert(cell.clone(), round_trip.min(ROUND_TRIP_MAX));
    }

    pub fn note_timeout(&mut self, cell: &CellId) {
        self.timed_out.insert(cell.clone());
    }

    pub fn note_answered_dial(&mut self, now: Duration) {
        self.count(now);
        self.answered_at = Some(self.run_time);
    }

    pub fn round_trip_if_heard(&self, cell: &CellId) -> Option<Duration> {
        (self.since.get(cell) == Some(&None)).then(|| self.round_trips.get(cell).copied().unwrap_or_default())
    }

    /// The round trip to a cell, unless it is short.
    pub(super) fn long_round_trip(&self, cell: &CellId) -> Option<Duration> {
        self.round_trips.get(cell).copied().filter(|it| *it > ROUND_TRIP_SHORT)
    }

    fn dial_time(&self, cell: &CellId) -> Duration {
        self.long_round_trip(cell).unwrap_or_default() * DIAL_ROUND_TRIPS
    }

    /// Lets the clock run. Returns when to call again.
    #[inline]
    pub(super) fn count(&mut self, now: Duration) -> Duration {
        match now.saturating_sub(self.counted_at.unwrap_or(now)) {
            gap if gap < LEASE => self.run_time += gap,
            _ => (self.resumed_at, self.resumed_uptime) = (Some(self.run_time), now),
        }
        self.counted_at = self.counted_at.max(Some(now));
        now + TICK
    }

    /// Whether this cell has stood still between these two uptimes, of which the second is the present.
    pub fn has_paused_since(&mut self, since: Duration, now: Duration) -> bool {
        self.count(now);
        self.resumed_uptime > since
    }

    /// One that has stopped is dark at once. Its next run waits a whole timeout before it leads without this cell's word.
    pub(super) fn is_dark(&self, cell: &CellId, has_stopped: bool) -> bool {
        self.has_lasted(cell, if has_stopped { Duration::ZERO } else { LINK_TIMEOUT })
    }

    /// Whether the link to a cell works, and whether it counts as cut.
    pub(super) fn of_link(&self, cell: &CellId) -> (bool, bool) {
        let since = self.since.get(cell);
        let is_answered = since.is_some_and(|since| self.answered_at >= *since);
        let time = match self.timed_out.contains(cell) && !is_answered {
            true => REDIAL_TIME,
            false => self.linking_time(cell, is_answered),
        };
        (since == Some(&None), self.has_lasted(cell, time))
    }

    /// How long a link to a cell that runs takes to come up, at most.
    fn linking_time(&self, cell: &CellId, is_answered: bool) -> Duration {
        match self.long_round_trip(cell) {
            Some(_) if is_answered => REST_OF_TIMEOUT.max(self.dial_time(cell)),
            Some(_) => FIRST_ANSWER_TIME,
            None => REST_OF_TIMEOUT,
        }
    }

    /// A cell may have come back during a pause of this one, and gone on without it. So after a pause each is looked for anew.
    fn has_lasted(&self, cell: &CellId, time: Duration) -> bool {
        let since = self.since.get(cell).copied().unwrap_or(Some(Duration::ZERO));
        let sought_until = self.resumed_at.map(|at| at + self.linking_time(cell, self.answered_at >= Some(at)));
        since.is_some_and(|since| Some(self.run_time) >= sought_until.max(Some(since + time)))
    }
}
