//! A home that gives a counter its first deadline holds the reply for one round trip, and
//! [claims](cellmesh_types::claim_stragglers) what the other homes have added before they had heard of it.
//!
//! All that is claimed was made before the reply, so one server could have ended it too. What comes later outlives the deadline, as a
//! dark cell's increment does. The limit of time only says how long the reply waits.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position, Span, Vector};
use cellmesh_map::Stretch;
use cellmesh_replica::{Access, Lsn};
use cellmesh_types::{claim_stragglers, is_before_first_deadline};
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
    /// Ends it if it is over, and gives the place in the log that the reply waits for. Nothing is claimed after that.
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
    /// The key's other homes that this one hears, each with the round trip to it.
    fn heard_homes(&self, key: &[u8]) -> Vec<(CellId, Duration)> {
        let view = self.view.load();
        let homes = view.map.iter().flat_map(|map| map.range_at(Position::of(key)).active_homes());
        let others = homes.filter(|home| **home != self.cell);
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
        let names_it = |request: &[u8]| request.windows(6).take(16).any(|it| it.eq_ignore_ascii_case(b"expire"));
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

    /// Whether these writes are behind a backlog, which no plain write waits for.
    fn are_in_backlog(&self, span: &Span, mut writes: impl Iterator<Item = Dot>) -> bool {
        let backlog = self.ahead.goal(span).most(span);
        writes.any(|dot| backlog.get(dot.actor) > 0)
    }

    /// Says what this home has written at each key, once it has the deadline that is named there.
    pub(super) fn answer_for_stragglers(&self, deadlines: &[(Blob, Dot)], asker: &CellId) -> Result<Ran, Stop> {
        // What is published with a deadline is on disk, and has every increment that was made without it.
        let (known, mut own) = (self.replica.published().knowledge, Vec::new());
        for (key, dot) in deadlines {
            let (span, is_served) = (span_of(key), self.view.load().serves(Position::of(key)));
            if is_served && !known.least(&span).has(*dot) && !self.are_in_backlog(&span, [*dot].into_iter()) {
                return Err(Stop::Busy);
            }
            own.push(Vector::from_iter(known.most(&span).dots_of(&self.cell)));
        }
        deadlines
            .iter()
            .for_each(|(key, _)| self.hurry_range(Stretch::from(Position::of(key)..=Position::of(key)), asker));
        Ok(Ran::value(&own, Lsn::default(), &[]))
    }

    /// Claims a counter's stragglers once this home has these writes. Returns whether it still waits for them.
    fn poll_claim(&self, Counter { key, claims, .. }: &Counter, writes: &Vector, now: Now) -> bool {
        let span = span_of(key);
        let known = self.replica.latest(&span).0.least(&span);
        if !known.covers(writes) && !self.are_in_backlog(&span, writes.beyond(&known)) {
            return true;
        }
        if let Some(lsn) = &mut *claims.lock() {
            match self.ahead.execute(&[key], Access::Write, now, |locked, _| claim_stragglers(locked[0])) {
                Ok(claimed) => *lsn = claimed.lsn.max(*lsn),
                Err(refusal) => return matches!(Stop::from(refusal), Stop::Busy),
            }
        }
        false
    }
}

/// A question to one home.
struct Question {
    errand: Errand,
    /// Each with that home's writes, once it has answered.
    counters: Vec<(Counter, Option<Vector>)>,
}

/// Asks the other homes about all of a cell's counters, and makes the claims.
#[derive(Default)]
pub(crate) struct Roundup {
    questions: Vec<Question>,
    /// When the homes are next asked to send at once, the pause before that, and the last such request.
    hurry: (Duration, Duration, Option<Errand>),
}

impl Roundup {
    /// Returns the uptime at which to call it again. It may read the disk.
    pub fn poll(&mut self, service: &Arc<Service>, waker: &Waker, now: Now) -> Option<Duration> {
        let executor = &service.executor;
        let mut unasked = executor.stragglers.0.lock();
        if unasked.counters.is_empty() && self.questions.is_empty() {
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
        self.questions.retain_mut(|Question { errand, counters }| {
            if let Some((_, outcome)) = errand.collect(waker).next() {
                let mut answers = outcome.into_value::<Vec<Vector>>().unwrap_or_default().into_iter();
                counters.iter_mut().for_each(|(_, writes)| *writes = Some(answers.next().unwrap_or_default()));
            }
            // The answers go by their places, so none leaves before they have come.
            if counters.iter().any(|(_, writes)| writes.is_some()) {
                counters
                    .retain(|(it, writes)| writes.as_ref().is_some_and(|writes| executor.poll_claim(it, writes, now)));
            }
            counters.iter().any(|(counter, _)| now.uptime < counter.until)
        });
        self.hurry(service, now);
        Some(now.uptime + service.config.tick)
    }

    fn ask(&mut self, counters: impl Iterator<Item = Counter>, service: &Arc<Service>, now: Now) {
        let mut by_home = BTreeMap::<_, Vec<_>>::new();
        for counter in counters {
            for (home, _) in service.executor.heard_homes(&counter.key) {
                by_home.entry(home).or_default().push((counter.clone(), None));
            }
        }
        for (home, counters) in by_home {
            service.executor.host.hurry_to(&home);
            let deadlines = counters.iter().map(|(it, _)| (it.key.clone(), it.dot)).collect();
            let errand = Errand::start(service, vec![Job::ask(Work::Stragglers(deadlines), home)], now.uptime);
            self.questions.push(Question { errand, counters });
        }
    }

    /// A third home would keep the increments that it passes on for its next window.
    fn hurry(&mut self, service: &Arc<Service>, now: Now) {
        let answered = self.questions.iter().flat_map(|it| &it.counters).filter(|(_, writes)| writes.is_some());
        let (due_at, pause, _) = self.hurry;
        if answered.clone().next().is_none() {
            (self.hurry.0, self.hurry.1) = (now.uptime + HURRY_PAUSE, HURRY_PAUSE);
        } else if now.uptime >= due_at {
            let homes = answered.flat_map(|(it, _)| service.executor.heard_homes(&it.key)).map(|(home, _)| home);
            let jobs = homes.unique().map(|home| Job::ask(Work::Hurry, home)).collect();
            self.hurry =
                (now.uptime + pause, (pause * 2).min(WAIT / 8), Some(Errand::start(service, jobs, now.uptime)));
        }
    }
}
