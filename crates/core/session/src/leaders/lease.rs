//! A leader answers only while the homes keep saying that they name it.
//!
//! A home's consent holds for the term that the leader asks for, from when it *asked*, by its own clock. It needs that of most homes,
//! or of all that are not [dark](super::silence). A lease that has lapsed is not renewed: the leader takes over anew.
//! Only a cell that has had cluster clients lately asks.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now};
use cellmesh_forward::Login;
use cellmesh_map::Map;
use cellmesh_resp::Protocol;
use itertools::Itertools;

use super::carbons::Carbons;
use super::handover::{self, Word};
use super::notices::Notices;
use super::{Layout, Lead, Leaders};
use crate::Service;
use crate::forward::{Failure, Job, Letter, Mailbox, Outcome, SessionId, Submission, Ticket};
use crate::wire::Claim;
use crate::work::Work;

/// The usual term. A leader whose answers come slowly asks for more, and the next has to wait that much longer.
pub(super) const LEASE: Duration = Duration::from_secs(1);
pub(super) const LEASE_MAX: Duration = Duration::from_secs(4);
/// For how long a slow round keeps the terms long.
const DELAY_MEMORY: Duration = Duration::from_secs(10);
/// The time between two rounds, and the same while a client waits.
pub(super) const RENEWAL: Duration = Duration::from_millis(250);
const RETRY: Duration = Duration::from_millis(25);
/// Leases are kept for this long after a cluster client's last command.
const IDLE_TIME: Duration = Duration::from_secs(60);

/// Keeps the leases of all that this cell leads.
#[derive(Default)]
pub(crate) struct Leases {
    line: Line,
    heeds_reports_at: Duration,
    notices: Notices,
    carbons: Carbons,
    rounds: BTreeMap<u64, Round>,
    round_count: u64,
    asked_at: Option<Duration>,
    used_at: Option<Duration>,
    is_awaited: bool,
    term: Term,
}

/// The term to ask for.
#[derive(Default)]
pub(super) struct Term {
    /// The longest that a recent round has been open, and when that was.
    delay: Duration,
    noted_at: Duration,
}

impl Term {
    pub fn length(&self) -> Duration {
        (self.delay * 3).clamp(LEASE, LEASE_MAX)
    }

    pub fn note_delay(&mut self, delay: Duration, now: Duration) {
        if delay >= self.delay || now >= self.noted_at + DELAY_MEMORY {
            *self = Self { delay, noted_at: now };
        }
    }
}

/// A session with the router, for questions to other core cells.
#[derive(Default)]
pub(crate) struct Line(Option<(SessionId, Arc<Mailbox>)>);

impl Line {
    #[inline]
    pub fn collect(&self, waker: &Waker) -> Vec<(Ticket, Outcome)> {
        self.0.as_ref().map(|(_, mailbox)| mailbox.collect(waker)).unwrap_or_default()
    }

    pub fn post(&mut self, jobs: Vec<(Ticket, Job, bool)>, service: &Service, waker: &Waker, now: Duration) {
        let start = || (service.forwarder.start_session(), Arc::new(Mailbox::new(waker)));
        let (session, mailbox) = self.0.get_or_insert_with(start).clone();
        service.forwarder.post(Letter::Jobs(Submission {
            session,
            user: Arc::new(NoUser),
            protocol: Protocol::default(),
            is_led: false,
            mailbox,
            jobs,
            written_here: Default::default(),
            made_at: now,
            due_at: now + service.config.forward.wait_max,
        }));
    }
}

/// One question to each cell, about all the leads that concern it.
struct Round {
    layout: Weak<Layout>,
    asked_at: Duration,
    term: Duration,
    /// By the index of their lead.
    bids: BTreeMap<usize, Bid>,
    /// Each cell, with the leads that it was asked about.
    questions: Vec<(CellId, Vec<usize>)>,
}

struct Bid {
    is_takeover: bool,
    /// The homes of each of its ranges.
    homes: Vec<Vec<CellId>>,
    /// Of the other homes, and of the former leaders in a takeover.
    words: BTreeMap<CellId, Word>,
}

/// Core cells show each other no user.
pub(super) struct NoUser;

impl Login for NoUser {
    fn index(&self) -> u16 {
        0
    }

    fn credentials(&self) -> Blob {
        Blob::default()
    }
}

impl Leases {
    /// Takes the answers and asks again. Returns the uptime at which to call it next.
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        let (executor, leaders) = (&service.executor, &service.executor.leaders);
        let (is_used, is_awaited) = leaders.take_use(waker);
        self.used_at = is_used.then_some(now.uptime).or(self.used_at.filter(|at| now.uptime < *at + IDLE_TIME));
        self.is_awaited |= is_awaited;
        let counts_at = leaders.silence.lock().count(now.uptime);
        if now.uptime >= self.heeds_reports_at {
            self.heeds_reports_at = now.uptime + RENEWAL;
            leaders.heed_reports(now.uptime);
        }
        self.notices.poll(service, waker, now.uptime);
        let carbons_at = self.carbons.poll(service, self.used_at.is_some(), waker, now.uptime);
        executor.review_missing(now.uptime);
        let outcomes = self.line.collect(waker);
        if self.used_at.is_none() {
            self.rounds.clear();
            return carbons_at.into_iter().chain([counts_at]).min();
        }
        let mut has_news = !outcomes.is_empty();
        outcomes.into_iter().for_each(|(ticket, outcome)| self.hear(ticket, outcome, service, now));
        if now.uptime >= self.next_round_at() {
            has_news = true;
            self.ask(service, waker, now);
        }
        if has_news {
            // The cell may have been paused since the turn began.
            self.judge(service, Now { uptime: executor.host.uptime(now), ..now });
        }
        carbons_at.into_iter().chain([self.next_round_at()]).min()
    }

    fn next_round_at(&self) -> Duration {
        self.asked_at.map_or(Duration::ZERO, |at| at + if self.is_awaited { RETRY } else { RENEWAL })
    }

    fn hear(&mut self, ticket: Ticket, outcome: Outcome, service: &Service, now: Now) {
        let Ticket::Task(number, index) = ticket else { return };
        let Some(Round { bids, questions, .. }) = self.rounds.get_mut(&number) else { return };
        let ((cell, leads), mut answer) = (&questions[index], handover::hear(outcome, &service.executor));
        answer.iter().flatten().flatten().for_each(|consent| service.note_merged_at(cell, &consent.merged, now));
        for (place, lead) in leads.iter().enumerate() {
            let word = match &mut answer {
                Ok(consents) => consents.get_mut(place).and_then(Option::take).map_or(Word::No, Word::Yes),
                Err(Failure::NoReplica) => Word::Silent,
                Err(_) => Word::No,
            };
            bids.entry(*lead).and_modify(|bid| _ = bid.words.insert(cell.clone(), word));
        }
    }

    fn ask(&mut self, service: &Service, waker: &Waker, now: Now) {
        (self.asked_at, self.is_awaited) = (Some(now.uptime), false);
        let (executor, layout) = (&service.executor, service.executor.leaders.layout.load_full());
        let Some(map) = executor.view.load().map.clone() else { return };
        self.rounds.retain(|_, round| round.layout.as_ptr() == Arc::as_ptr(&layout));
        let (mut bids, mut questions) = (BTreeMap::new(), BTreeMap::<CellId, Vec<usize>>::new());
        let mut is_repeat = false;
        for (index, lead) in layout.leads.iter().enumerate().filter(|(_, lead)| lead.leader.cell == executor.cell) {
            lead.debt.is_owed().then(|| lead.debt.pay(&lead.stretch().span(), executor, now.uptime));
            // The answers to a takeover may be large. But one that is slow may outlast its term, so a longer one follows it.
            let is_under_way = |round: &Round| {
                round.takes_over(index) && (round.term == LEASE_MAX || now.uptime < round.asked_at + round.term / 2)
            };
            let is_takeover = !lead.is_confirmed(now.uptime) && !self.rounds.values().any(is_under_way);
            is_repeat |= is_takeover && self.rounds.values().any(|round| round.takes_over(index));
            let homes = homes_of(lead, &map);
            let others = homes.iter().flatten().chain(lead.former.iter().filter(|_| is_takeover));
            let word = |cell| if executor.leaders.is_up(cell) { Word::Awaited } else { Word::Silent };
            let words = others.filter(|cell| **cell != executor.cell).map(|cell| (cell.clone(), word(cell)));
            let bid = Bid { is_takeover, words: words.collect(), homes };
            for (cell, _) in bid.words.iter().filter(|(_, word)| matches!(word, Word::Awaited)) {
                questions.entry(cell.clone()).or_default().push(index);
            }
            bids.insert(index, bid);
        }
        self.round_count += 1;
        let far = questions.keys().filter_map(|cell| executor.leaders.silence.lock().long_round_trip(cell)).max();
        if let Some(round_trip) = far.filter(|it| self.term.delay < *it) {
            self.term.note_delay(round_trip, now.uptime);
        }
        let term = if is_repeat { LEASE_MAX } else { self.term.length() };
        let claim = |index: &usize| Claim {
            hash_slots: layout.leads[*index].hash_slots.clone(),
            // Only the answer to a takeover says what a home has.
            is_takeover: bids[index].is_takeover || executor.misses_any_elsewhere(layout.leads[*index].stretch(), &map),
            term,
        };
        let jobs = Vec::from_iter(questions.iter().enumerate().map(|(place, (cell, leads))| {
            let job = Job::ask(Work::Leads(leads.iter().map(claim).collect()), cell.clone());
            (Ticket::Task(self.round_count, place), job, true)
        }));
        self.line.post(jobs, service, waker, now.uptime);
        let questions = questions.into_iter().collect();
        self.rounds.insert(
            self.round_count,
            Round { layout: Arc::downgrade(&layout), asked_at: now.uptime, term, bids, questions },
        );
    }

    /// Gives leases to the bids that have enough consent, and forgets those that are decided.
    fn judge(&mut self, service: &Service, now: Now) {
        let own = &service.executor.cell;
        self.rounds.retain(|_, round| {
            let Some(layout) = round.layout.upgrade() else { return false };
            let (ends_at, delay) = (round.asked_at + round.term, now.uptime.saturating_sub(round.asked_at));
            self.term.note_delay(delay, now.uptime);
            round.bids.retain(|index, bid| {
                let (lead, is_carried) = (&layout.leads[*index], bid.is_carried(own, &service.executor.leaders));
                let is_open = bid.words.values().any(|word| matches!(word, Word::Awaited));
                let may_take_over = bid.is_takeover && !is_open;
                if is_carried
                    && now.uptime < ends_at
                    && (lead.is_confirmed(now.uptime)
                        || (may_take_over && handover::take_over(lead, &bid.words, round.asked_at, service, now)))
                {
                    lead.confirm_until(ends_at);
                    return false;
                }
                is_open && (bid.is_takeover || now.uptime < ends_at)
            });
            !round.bids.is_empty()
        });
    }
}

impl Round {
    fn takes_over(&self, index: usize) -> bool {
        self.bids.get(&index).is_some_and(|bid| bid.is_takeover)
    }
}

impl Bid {
    fn is_carried(&self, own: &CellId, leaders: &Leaders) -> bool {
        let consents = |home: &&CellId| *home == own || matches!(self.words.get(*home), Some(Word::Yes(_)));
        self.homes.iter().all(|homes| {
            homes.iter().filter(consents).count() * 2 > homes.len()
                || homes.iter().all(|home| consents(&home) || leaders.is_dark(home))
        })
    }
}

fn homes_of(lead: &Lead, map: &Map) -> Vec<Vec<CellId>> {
    let members = map.ranges_in(lead.stretch()).map(|range| range.members().iter().filter(|member| member.home));
    members.map(|homes| homes.map(|home| home.cell.clone()).collect_vec()).dedup().collect()
}
