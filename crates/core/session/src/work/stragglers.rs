//! A home that gives a counter its first deadline holds the reply for one round trip, and
//! [claims](cellmesh_types::claim_stragglers) what the other homes have added before they had heard of it.
//!
//! Only what a home has named before the reply is claimed, so one server could have ended it too. What comes later outlives the
//! deadline, as a dark cell's increment does. The limits of time only say how long the reply waits, and the claim is tried.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position, Span, Vector};
use cellmesh_map::Stretch;
use cellmesh_replica::{Access, Lsn, Refusal};
use cellmesh_types::{claim_stragglers, counted_increments, is_before_first_deadline};
use itertools::Itertools;
use parking_lot::Mutex;

use super::{Executor, Ran, Stop, Work};
use crate::Service;
use crate::forward::Job;
use crate::leaders::Decision;
use crate::leaders::relay::Errand;

/// A reply waits for this long and two round trips at most, and never longer than the second.
const WAIT: Duration = Duration::from_millis(500);
const WAIT_MAX: Duration = Duration::from_secs(2);
/// Increments that were named in time are awaited for this much longer.
const LATE_CLAIM_TIME: Duration = Duration::from_secs(10);
/// Stands for a connection, in the fetches of counters.
const READER: u64 = u64::MAX - 1;
/// Increments that come by way of a third home are first hurried again after this long.
const HURRY_PAUSE: Duration = Duration::from_millis(5);

/// What one reply shares with its counters: the place in the log of their last claim, until the reply has taken that.
type Claims = Arc<Mutex<Option<Lsn>>>;

/// A reply's wait. It is over once no counter shares its claims.
pub(crate) struct StragglerWait {
    claims: Claims,
    pub until: Duration,
}

impl StragglerWait {
    /// Ends it if it is over, and gives the place in the log that the reply waits for. No answer counts after that.
    pub fn poll(&self, now: Duration) -> Option<Lsn> {
        let is_over = now >= self.until || Arc::strong_count(&self.claims) == 1;
        is_over.then_some(()).and_then(|()| self.claims.try_lock()?.take())
    }
}

/// A counter, with the write that gave it its deadline.
#[derive(Clone)]
struct Counter {
    key: Blob,
    dot: Dot,
    claims: Claims,
    until: Duration,
}

fn span_of(key: &[u8]) -> Span {
    Border::around_key(Position::of(key), key)
}

#[derive(Default)]
pub(crate) struct Stragglers(Mutex<Unasked>);

/// The counters that no home has been asked about, each with its place in the log.
#[derive(Default)]
struct Unasked {
    counters: Vec<(Lsn, Counter)>,
    driver: Option<Waker>,
}

impl Executor {
    /// The key's other homes that this one hears, each with the round trip to it. One that joins or leaves may serve too.
    fn heard_homes(&self, key: &[u8]) -> Vec<(CellId, Duration)> {
        let view = self.view.load();
        let homes = view.map.iter().flat_map(|map| map.range_at(Position::of(key)).homes());
        let others = homes.map(|home| &home.cell).filter(|home| **home != self.cell);
        others.filter_map(|home| Some((home.clone(), self.leaders.silence.lock().round_trip_if_heard(home)?))).collect()
    }

    /// Whether it ever waits for stragglers.
    #[inline]
    pub fn claims_stragglers(&self) -> bool {
        !self.is_field() && self.host.sends_writes()
    }

    /// Whether a deadline that this key got now would wait for stragglers.
    pub fn may_have_stragglers(&self, key: &[u8], now: Now) -> bool {
        let look = || self.ahead.execute(&[key], Access::Browse, now, |it, _| is_before_first_deadline(it[0]));
        self.claims_stragglers() && look().is_ok_and(|look| look.value) && !self.heard_homes(key).is_empty()
    }

    /// The keys of which that holds, among those that the work is about to give a deadline.
    #[inline]
    pub fn counters_to_end(&self, work: &Work, now: Now) -> Vec<Blob> {
        // This is asked of all work, so a lone command is parsed only if its name may fit.
        // `e` and `g` differ in one bit, and so do the two cases.
        let fits = |it: &[u8]| it.eq_ignore_ascii_case(b"expir") || it.eq_ignore_ascii_case(b"getex");
        let names_it = |request: &[u8]| request.windows(5).take(16).any(|it| it[0] | 0x22 == b'g' && fits(it));
        if matches!(work, Work::Command(request) | Work::Read(request, _) if !names_it(request)) {
            return Vec::new();
        }
        let keys = work.commands().filter(|(it, _)| it.sets_deadline()).filter_map(|(_, args)| args.get(1).copied());
        keys.unique().filter(|key| self.may_have_stragglers(key, now)).map(Blob::new).collect()
    }

    /// Has the reply of work that has run wait for the stragglers of those.
    pub(super) fn await_stragglers(&self, keys: Vec<Blob>, ran: &mut Ran, now: Now) {
        let Some(last) = ran.dot else { return };
        let round_trip = keys.iter().flat_map(|key| self.heard_homes(key)).map(|(_, round_trip)| round_trip).max();
        let until = self.host.uptime(now) + (WAIT + 2 * round_trip.unwrap_or_default()).min(WAIT_MAX);
        let claims = Claims::new(Some(Lsn::default()).into());
        let counters = Vec::from_iter(keys.into_iter().map(|key| {
            // A write to several ranges raises the knowledge of only those that it has changed.
            let sequence =
                self.replica.latest(&span_of(&key)).0.most(&span_of(&key)).get(last.actor).min(last.sequence);
            (ran.lsn, Counter { key, dot: Dot { sequence, ..last }, claims: claims.clone(), until })
        }));
        let Unasked { counters: new, driver } = &mut *self.stragglers.0.lock();
        new.extend(counters);
        driver.take().into_iter().for_each(Waker::wake);
        ran.decision = Some(Decision::with_stragglers(ran.decision.take(), StragglerWait { claims, until }));
    }

    /// Whether a link has announced that it owes writes by the same actors. They may then be far back in its backlog.
    fn may_be_in_backlog(&self, span: &Span, writes: &Vector) -> bool {
        let backlog = self.ahead.goal(span).most(span);
        writes.dots().any(|dot| backlog.get(dot.actor) > 0)
    }

    /// Whether the key shows these writes. No plain write waits for a backlog, so the key is fetched ahead of one.
    fn poll_shown(&self, key: &[u8], writes: &Vector, now: Now) -> bool {
        let span = span_of(key);
        let lacked = writes.lacked_by(&self.replica.latest(&span).0.least(&span));
        lacked.is_empty()
            || (self.may_be_in_backlog(&span, &lacked)
                && self.ahead.poll_cover(key, writes, READER, Waker::noop(), now).is_ready())
    }

    /// Names this home's last increments of each key, once it will make no more without the deadline that is named there.
    pub(super) fn answer_for_stragglers(
        &self,
        deadlines: &[(Blob, Dot)],
        asker: &CellId,
        now: Now,
    ) -> Result<Ran, Stop> {
        let accepted = self.replica.accepted();
        let increments = |key: &[u8]| {
            self.ahead.execute(&[key], Access::Relay, now, |it, _| counted_increments(it[0])).map(|it| it.value)
        };
        let is_settled = |(key, dot): &&(Blob, Dot)| {
            let (span, deadline) = (span_of(key), Vector::from_iter([*dot]));
            let is_behind = !self.view.load().serves(Position::of(key)) || self.may_be_in_backlog(&span, &deadline);
            // A home that lacks the whole counter counts 1 itself, or gets it with its deadline.
            !accepted.contains(&span.start)
                || (is_behind && !increments(key).is_ok_and(|dots| !dots.is_empty()))
                || self.poll_shown(key, &deadline, now)
        };
        if deadlines.iter().filter(is_settled).count() < deadlines.len() {
            return Err(Stop::Busy);
        }
        let mut own = Vec::new();
        for (key, _) in deadlines {
            let all = increments(key).or_else(|it| if it == Refusal::Busy { Err(it) } else { Ok(Vec::new()) })?;
            let last = Vector::from_iter(all.into_iter().filter(|dot| dot.actor.is_of(&self.cell)));
            (!last.is_empty()).then(|| self.hurry_range(Stretch::from(Position::of(key)..=Position::of(key)), asker));
            own.push(last);
        }
        Ok(Ran::value(&own, Lsn::default(), &[]))
    }

    /// Claims the stragglers among these writes, and returns the place in the log. It is busy until the key shows them all.
    fn claim(&self, key: &[u8], writes: &Vector, now: Now) -> Result<Lsn, Stop> {
        self.view.load().serves(Position::of(key)).then_some(()).ok_or(Stop::NotServed)?;
        self.poll_shown(key, writes, now).then_some(()).ok_or(Stop::Busy)?;
        Ok(self.ahead.execute_plain(&[key], Access::Write, now, |it, _| claim_stragglers(it[0], writes))?.lsn)
    }

    /// Does that for a home that has stopped serving the key since it set the deadline.
    pub(super) fn claim_for_leaver(&self, (key, writes): &(Blob, Vector), now: Now) -> Result<Ran, Stop> {
        self.claim(key, writes, now).map(|lsn| Ran::value(&(), lsn, &[]))
    }

    /// The home that claims in this one's place: the one that has the increments, if it stays.
    fn heir_of_claim(&self, key: &[u8], counted_at: &CellId) -> Option<CellId> {
        let view = self.view.load();
        let homes = view.map.as_ref().filter(|_| self.replica.allows(V9))?.range_at(Position::of(key)).active_homes();
        let is_heard = |home: &&CellId| self.leaders.silence.lock().round_trip_if_heard(home).is_some();
        homes.filter(|home| **home != self.cell).filter(is_heard).min_by_key(|home| *home != counted_at).cloned()
    }
}

/// A question to one home.
struct Question {
    home: CellId,
    errand: Errand,
    counters: Vec<Counter>,
}

/// The increments that one home has named for one counter.
struct Claim {
    counter: Counter,
    home: CellId,
    writes: Vector,
    /// Under way if another home makes the claim.
    errand: Option<Errand>,
}

impl Claim {
    /// Returns whether it is still to be made.
    fn poll(&mut self, service: &Arc<Service>, waker: &Waker, now: Now) -> bool {
        let (Counter { key, dot, claims, until }, executor) = (&self.counter, &service.executor);
        if let Some(errand) = &self.errand {
            return errand.collect(waker).next().is_none();
        }
        match executor.claim(key, &self.writes, now) {
            Ok(claimed_at) => claims.lock().iter_mut().for_each(|lsn| *lsn = claimed_at.max(*lsn)),
            Err(Stop::Busy) => return now.uptime < *until + LATE_CLAIM_TIME,
            Err(_) => {
                let work = Work::ClaimStragglers(Box::new((key.clone(), self.writes.join(&Vector::from_iter([*dot])))));
                let job = executor.heir_of_claim(key, &self.home).map(|heir| Job::ask(work, heir));
                self.errand = job.map(|job| Errand::start(service, vec![job], now.uptime));
            }
        }
        self.errand.is_some()
    }
}

/// Asks the other homes about all of a cell's counters, and makes the claims.
#[derive(Default)]
pub(crate) struct Roundup {
    questions: Vec<Question>,
    claims: Vec<Claim>,
    /// When the homes are next asked to send at once, the pause before that, and the last such request.
    hurry: (Duration, Duration, Option<Errand>),
}

impl Roundup {
    /// Returns the uptime at which to call it again. It may read the disk.
    pub fn poll(&mut self, service: &Arc<Service>, waker: &Waker, now: Now) -> Option<Duration> {
        let executor = &service.executor;
        let mut unasked = executor.stragglers.0.lock();
        if unasked.counters.is_empty() && self.questions.is_empty() && self.claims.is_empty() {
            unasked.driver.get_or_insert_with(|| waker.clone());
            self.hurry = Default::default();
            return None;
        }
        executor.replica.wake_when_published(waker);
        unasked.driver = Some(waker.clone());
        let synced = executor.replica.synced();
        let saved =
            Vec::from_iter(unasked.counters.extract_if(.., |(lsn, it)| *lsn <= synced || now.uptime >= it.until));
        drop(unasked);
        self.ask(saved.into_iter().map(|(_, counter)| counter), service, now);
        self.questions.retain_mut(|Question { home, errand, counters }| {
            if let Some((_, outcome)) = errand.collect(waker).next() {
                let answers = counters.drain(..).zip(outcome.into_value::<Vec<Vector>>().unwrap_or_default());
                let in_time = answers.filter(|(counter, writes)| !writes.is_empty() && counter.claims.lock().is_some());
                let claim = |(counter, writes)| Claim { counter, home: home.clone(), writes, errand: None };
                self.claims.extend(in_time.map(claim));
            }
            counters.iter().any(|counter| now.uptime < counter.until)
        });
        self.claims.retain_mut(|claim| claim.poll(service, waker, now));
        self.hurry(service, now);
        Some(now.uptime + service.config.tick)
    }

    fn ask(&mut self, counters: impl Iterator<Item = Counter>, service: &Arc<Service>, now: Now) {
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for counter in counters {
            for (home, _) in service.executor.heard_homes(&counter.key) {
                by_home.entry(home).or_default().push(counter.clone());
            }
        }
        for (home, counters) in by_home {
            service.executor.host.hurry_to(&home);
            let deadlines = counters.iter().map(|it| (it.key.clone(), it.dot)).collect();
            let errand = Errand::start(service, vec![Job::ask(Work::Stragglers(deadlines), home.clone())], now.uptime);
            self.questions.push(Question { home, errand, counters });
        }
    }

    /// A third home would keep the increments that it passes on for its next window.
    fn hurry(&mut self, service: &Arc<Service>, now: Now) {
        let answered = self.claims.iter().map(|claim| &claim.counter).filter(|it| now.uptime < it.until);
        let (due_at, pause, _) = self.hurry;
        if answered.clone().next().is_none() {
            (self.hurry.0, self.hurry.1) = (now.uptime + HURRY_PAUSE, HURRY_PAUSE);
        } else if now.uptime >= due_at {
            let homes = answered.flat_map(|it| service.executor.heard_homes(&it.key)).map(|(home, _)| home);
            let jobs = homes.unique().map(|home| Job::ask(Work::Hurry, home)).collect();
            self.hurry =
                (now.uptime + pause, (pause * 2).min(WAIT / 8), Some(Errand::start(service, jobs, now.uptime)));
        }
    }
}
