//! How a leader puts its writes on a second home's disk without hurrying sync: after each commit it sends one other home of each
//! range a [carbon](Carbon) of them.
//!
//! A carbon can be merged only on top of all that the leader knew when it wrote. So it counts only if the range's earlier writes
//! are in carbons too, and another home has confirmed the rest. Whatever cannot go this way is [left to sync](super::copies).

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Knowledge, Now, Span, Vector, probe};
use cellmesh_map::{DiskId, Stretch};
use cellmesh_mesh::View;
use cellmesh_replica::{Carbon, Serial, Sheet, Tracer, Writer};
use smallvec::SmallVec;

use super::copies::{COPY_TIME, Open};
use super::lease::Line;
use super::missing::may_still_come;
use crate::Service;
use crate::forward::{Job, Outcome, Ticket};
use crate::wire::Noticed;
use crate::work::{Executor, Ran, Work};

/// The least and the most time between two looks at what sync has confirmed of a range that waits for it.
const LOOK_GAP_MIN: Duration = Duration::from_millis(2);
const LOOK_GAP_MAX: Duration = Duration::from_millis(250);
/// A carbon is overdue after this and two round trips. Sync is then hurried, and the next go to another home.
const ANSWER_TIME: Duration = Duration::from_millis(40);
/// How long a series lasts, and the time between two reviews of those that a home keeps.
const SERIES_TIME: Duration = Duration::from_millis(50);
/// How long a home gets none after it has refused one. After a late answer it is four times the delay, up to this.
const REST_MAX: Duration = Duration::from_secs(1);
const _: () = assert!(ANSWER_TIME.as_millis() * 4 < COPY_TIME.as_millis());

/// The bytes that may be under way to one home, at first and once it has answered in time. Bids for leases wait behind them.
const ROOM_BYTES_MIN: usize = 64 << 10;
const ROOM_BYTES_MAX: usize = 2 << 20;
/// Round trips below this count as equal.
const NEAR: Duration = Duration::from_millis(4);

/// Sends this cell's carbons, and reviews those that it keeps.
#[derive(Default)]
pub(super) struct Carbons {
    line: Line,
    tracer: Option<Tracer>,
    lanes: BTreeMap<Stretch, Lane>,
    homes: BTreeMap<CellId, Outlet>,
    /// Numbers carbons and series.
    count: u64,
    due_at: Option<Duration>,
    review_at: Duration,
}

/// One range's writes that are not known to be on a second home, the oldest first.
#[derive(Default)]
struct Lane {
    runs: VecDeque<Run>,
    /// The basis of its last carbon, and that one's series.
    told: Option<(Arc<Knowledge>, u64)>,
    /// The home of its last carbon, and the number of the first since it turned there.
    home: Option<(CellId, u64)>,
    /// The last basis that other homes were found to have.
    shared: Option<Arc<Knowledge>>,
    /// If the first run waits for sync, when that is next looked at.
    look_at: Option<Duration>,
}

struct Run {
    first: Serial,
    /// What other homes must confirm for sync to have brought it.
    writes: Knowledge,
    way: Way,
    made_at: Duration,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Way {
    /// In the carbon with this number, which is overdue from that uptime on.
    Sent(u64, Duration),
    Kept,
    /// It waits for sync, but is in the carbon with this number too, so that later runs can count without waiting for a gap in the writes.
    Bridge(u64),
    BySync,
}

/// The way to one home.
#[derive(Default)]
struct Outlet {
    /// The series that goes on: its number, that of its next carbon, and when it began.
    series: Option<(u64, u64, Duration)>,
    unanswered: VecDeque<Sent>,
    room_bytes: usize,
    rests_until: Duration,
    round_trip: Duration,
    /// The carbon of this turn, with its number and about its size.
    draft: Option<(Carbon, u64, usize)>,
}

struct Sent {
    number: u64,
    bytes: usize,
    due_at: Duration,
}

impl Outlet {
    fn bytes_under_way(&self) -> usize {
        self.unanswered.iter().map(|it| it.bytes).chain(self.draft.as_ref().map(|(.., bytes)| *bytes)).sum()
    }

    fn takes(&self, sheet: &Sheet, now: Duration) -> bool {
        now >= self.rests_until
            && self.unanswered.front().is_none_or(|oldest| now < oldest.due_at)
            && self.bytes_under_way() + sheet.bytes() <= self.room_bytes.max(ROOM_BYTES_MIN)
    }

    fn due_at(&self, now: Duration) -> Duration {
        now + ANSWER_TIME + self.round_trip * 2
    }

    /// Takes the answer to a carbon, if that went this way.
    fn hear(&mut self, number: u64, is_kept: bool, now: Duration) {
        let (bytes, index) = (self.bytes_under_way(), self.unanswered.iter().position(|it| it.number == number));
        let Some(Sent { due_at, .. }) = index.and_then(|index| self.unanswered.remove(index)) else { return };
        if is_kept && now < due_at {
            self.room_bytes = self.room_bytes.max(bytes * 4).min(ROOM_BYTES_MAX);
        } else {
            let rest = if is_kept { ((now - due_at) * 4).min(REST_MAX) } else { REST_MAX };
            (self.series, self.room_bytes, self.rests_until) = (None, 0, self.rests_until.max(now + rest));
        }
    }
}

/// The other homes as one turn finds them.
struct Homes<'a> {
    executor: &'a Executor,
    view: &'a View,
    confirmed: BTreeMap<&'a CellId, Knowledge>,
}

impl<'a> Homes<'a> {
    /// Those that are linked, and would be asked in a takeover of any part of the stretch.
    fn of(&self, stretch: Stretch) -> SmallVec<[&'a CellId; 4]> {
        let Some(map) = &self.view.map else { return SmallVec::new() };
        let linked = map.range_at(stretch.start).active_homes().filter(|home| self.view.linked.contains(*home));
        linked.filter(|home| map.ranges_in(stretch).all(|range| range.active_homes().any(|it| it == *home))).collect()
    }

    fn confirmed_by(&mut self, home: &'a CellId) -> &Knowledge {
        self.confirmed.entry(home).or_insert_with(|| self.executor.host.confirmed_by(home))
    }

    /// Whether they have confirmed all this between them.
    fn have(&mut self, knowledge: &Knowledge, stretch: Stretch) -> bool {
        self.view.map.iter().flat_map(|map| map.ranges_in(stretch)).all(|range| {
            let mut lacked = knowledge.within(&range.span());
            for home in self.of(range.stretch) {
                if !lacked.is_empty() {
                    lacked = lacked.beyond(self.confirmed_by(home));
                }
            }
            lacked.is_empty()
        })
    }
}

impl Lane {
    /// Forgets the runs that have reached a second home. Returns when to come again.
    fn settle(&mut self, stretch: Stretch, homes: &mut Homes, now: Duration) -> Option<Duration> {
        while let Some(run) = self.runs.front() {
            match run.way {
                Way::Kept => {}
                Way::Sent(_, due_at) if now < due_at => return Some(due_at),
                _ if self.look_at.is_some_and(|at| now < at) => return self.look_at,
                _ if homes.have(&run.writes, stretch) => {}
                _ => {
                    self.look_at = Some(now + ((now - run.made_at) / 8).clamp(LOOK_GAP_MIN, LOOK_GAP_MAX));
                    return self.look_at;
                }
            }
            self.look_at = None;
            self.runs.pop_front();
        }
        None
    }

    /// Whether sync is so late that no carbon would count, or could be merged.
    fn is_late(&self, now: Duration) -> bool {
        self.runs.front().is_some_and(|first| now >= first.made_at + COPY_TIME)
    }

    /// Whether the other homes could merge a further carbon on this basis without this cell.
    fn is_founded(&mut self, basis: &Arc<Knowledge>, stretch: Stretch, homes: &mut Homes, now: Duration) -> bool {
        if self.shared.as_ref().is_none_or(|shared| !Arc::ptr_eq(shared, basis)) {
            self.shared = homes.have(basis, stretch).then(|| basis.clone());
        }
        // One that is under way to another home might be lost while this one arrives.
        let is_ahead = |number: u64| self.home.as_ref().is_some_and(|(_, first)| number >= *first);
        let is_carried = |run: &Run| match run.way {
            Way::Sent(number, due_at) => is_ahead(number) && now < due_at,
            Way::Bridge(number) => is_ahead(number),
            way => way == Way::Kept,
        };
        self.shared.is_some() && self.runs.iter().all(is_carried)
    }

    fn push(&mut self, sheet: &Sheet, way: Way, now: Duration) {
        let writes = vec![(Stretch::from(sheet.positions()).span(), Vector::from_iter([sheet.last]))].into();
        // The first must stand still, or sync would never catch up with it.
        let may_join = way == Way::BySync && self.runs.len() > 1;
        match self.runs.back_mut().filter(|last| may_join && last.way == way) {
            Some(last) => last.writes = writes,
            None => self.runs.push_back(Run { first: sheet.first, writes, way, made_at: now }),
        }
    }
}

impl Carbons {
    /// Sends those of the last commits if the cell `has_clients`, and takes the answers. Returns the uptime at which to call it next.
    pub fn poll(&mut self, service: &Service, has_clients: bool, waker: &Waker, now: Duration) -> Option<Duration> {
        let executor = &*service.executor;
        if executor.replica.has_carbons() && now >= self.review_at {
            self.review_at = now + SERIES_TIME;
            executor.review_carbons(now);
        }
        let outcomes = self.line.collect(waker);
        let has_answers = !outcomes.is_empty();
        outcomes.into_iter().for_each(|(ticket, outcome)| self.hear(ticket, outcome, now));
        let view = has_clients.then(|| executor.view.load());
        if let Some(view) = view.filter(|view| !view.linked.is_empty()) {
            let sheets = self.tracer.as_mut().and_then(Tracer::read);
            if has_answers || sheets.as_ref().is_none_or(|it| !it.is_empty()) || self.due_at.is_some_and(|at| at <= now)
            {
                self.advance(sheets, service, &view, waker, now);
            }
        } else if self.tracer.take().is_some() {
            (self.lanes, self.due_at) = Default::default();
            executor.leaders.copies.tell(None, []);
        }
        self.due_at.into_iter().chain(executor.replica.has_carbons().then_some(self.review_at)).min()
    }

    fn advance(&mut self, sheets: Option<Vec<Sheet>>, service: &Service, view: &View, waker: &Waker, now: Duration) {
        let executor = &*service.executor;
        let mut homes = Homes { executor, view, confirmed: BTreeMap::new() };
        match sheets {
            Some(sheets) => sheets.iter().for_each(|sheet| self.add(sheet, &mut homes, now)),
            None => self.begin(executor, waker, now),
        }
        let jobs = Vec::from_iter(self.homes.iter_mut().filter_map(|(home, outlet)| {
            let (carbon, number, _) = outlet.draft.take()?;
            let (bytes, due_at) = (carbon.encode(), outlet.due_at(now));
            outlet.unanswered.push_back(Sent { number, bytes: bytes.len(), due_at });
            Some((Ticket::Task(number, 0), Job::ask(Work::Carbon(bytes), home.clone()), true))
        }));
        if !jobs.is_empty() {
            self.line.post(jobs, service, waker, now);
        }
        self.due_at = self.lanes.iter_mut().filter_map(|(stretch, lane)| lane.settle(*stretch, &mut homes, now)).min();
        let open = self.lanes.iter().filter_map(|(stretch, lane)| {
            Some(Open { stretch: *stretch, first: lane.runs.front()?.first, awaits_sync: lane.look_at.is_some() })
        });
        executor.leaders.copies.tell(self.tracer.as_ref().map(Tracer::read_upto), open);
    }

    /// Follows the log from its end on. All before that is left to sync.
    fn begin(&mut self, executor: &Executor, waker: &Waker, now: Duration) {
        probe!("session: a leader begins to send carbons");
        self.tracer = None;
        let (tracer, served) = Tracer::begin(&executor.replica, waker);
        self.tracer = Some(tracer);
        self.homes.values_mut().for_each(|outlet| outlet.series = None);
        self.lanes = BTreeMap::from_iter(served.into_iter().map(|(positions, writes)| {
            let run = Run { first: Serial::default(), writes, way: Way::BySync, made_at: now };
            (positions.into(), Lane { runs: [run].into(), ..Lane::default() })
        }));
    }

    fn add(&mut self, sheet: &Sheet, homes: &mut Homes, now: Duration) {
        let (stretch, executor) = (Stretch::from(sheet.positions()), homes.executor);
        let (lane, outlets) = (self.lanes.entry(stretch).or_default(), &mut self.homes);
        // The nearest, and of those the next by name, so that few homes get many ranges each.
        let rank = |home: &&CellId| {
            let round_trip = outlets.get(*home).map_or(Duration::ZERO, |it| it.round_trip);
            ((round_trip.as_micros() / NEAR.as_micros()).checked_ilog2(), **home < executor.cell, (*home).clone())
        };
        let takers =
            homes.of(stretch).into_iter().filter(|home| outlets.get(*home).is_none_or(|it| it.takes(sheet, now)));
        let (Some(basis), Some(home), false) = (&sheet.basis, takers.min_by_key(rank), lane.is_late(now)) else {
            return lane.push(sheet, Way::BySync, now);
        };
        let outlet = outlets.entry(home.clone()).or_default();
        if outlet.draft.is_none() {
            self.count += 1;
            let (series, place, began_at) =
                outlet.series.filter(|(.., at)| now < *at + SERIES_TIME).unwrap_or_else(|| {
                    outlet.round_trip = executor.leaders.silence.lock().round_trip_if_heard(home).unwrap_or_default();
                    (self.count, 0, now)
                });
            outlet.series = Some((series, place + 1, began_at));
            outlet.draft = Some((Carbon::new(sheet.last.actor, series, place), self.count, 0));
        }
        let due_at = outlet.due_at(now);
        let (Some((series, ..)), Some((carbon, number, bytes))) = (outlet.series, &mut outlet.draft) else {
            unreachable!("a draft is of a series")
        };
        let is_told =
            lane.told.replace((basis.clone(), series)).is_some_and(|it| Arc::ptr_eq(&it.0, basis) && it.1 == series);
        lane.home = lane.home.take().filter(|(last, _)| last == home).or_else(|| Some((home.clone(), *number)));
        let counts = lane.is_founded(basis, stretch, homes, now);
        carbon.add(sheet, !is_told, counts);
        *bytes += sheet.bytes();
        lane.push(sheet, if counts { Way::Sent(*number, due_at) } else { Way::Bridge(*number) }, now);
    }

    fn hear(&mut self, ticket: Ticket, outcome: Outcome, now: Duration) {
        let Ticket::Task(number, _) = ticket else { return };
        let is_kept = outcome.into_value() == Ok(true);
        self.homes.values_mut().for_each(|outlet| outlet.hear(number, is_kept, now));
        for run in self.lanes.values_mut().flat_map(|lane| &mut lane.runs) {
            run.way = match run.way {
                Way::Sent(it, _) if it == number && is_kept => Way::Kept,
                Way::Sent(it, _) | Way::Bridge(it) if it == number && !is_kept => Way::BySync,
                way => way,
            };
        }
    }
}

impl Executor {
    /// Saves a leader's carbon. The answer says whether it has, and waits for the disk.
    pub fn keep_carbon(&self, writer: &CellId, carbon: &Blob, now: Now) -> Ran {
        let (sender, had_any) =
            ((writer.clone(), self.view.load().disk_of(writer).map(|it| it.0)), self.replica.has_carbons());
        let lsn = self.replica.keep_carbon(sender, carbon, now);
        if !had_any {
            self.leaders.wake();
        }
        Ran::value(&lsn.is_some(), lsn.unwrap_or_default(), &[])
    }

    fn review_carbons(&self, now: Duration) {
        let view = self.view.load();
        let Some(map) = &view.map else { return };
        let writer_of =
            |cell: &CellId, disk: Option<u64>| match may_still_come(&(cell.clone(), disk.map(DiskId)), map, &view) {
                false => Writer::Gone,
                true if self.leaders.silence.lock().round_trip_if_heard(cell).is_some() => Writer::Heard,
                true => Writer::Silent,
            };
        let is_held = |positions| map.ranges_in(Stretch::from(positions)).any(|it| it.member(&self.cell).is_some());
        self.replica.review_carbons(writer_of, is_held, now);
    }

    /// The writes in a span that this home has only in carbons, which a new leader must take for missing.
    pub(super) fn unmerged_in(&self, span: &Span) -> impl Iterator<Item = Noticed> + use<> {
        let unmerged = self.replica.keys_only_in_carbons(span).into_iter();
        unmerged.map(|((writer, disk), writes)| Noticed { writer, disk: disk.map(DiskId), writes })
    }
}
