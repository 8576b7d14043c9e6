//! Carries the [lease](super::lease) protocol's messages, and tells it what the map, the links and the replica say.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{CellId, Knowledge, Now, Span};
use cellmesh_map::Stretch;
use cellmesh_replica::Lsn;

use super::express::Sent;
use super::lease::Seat;
use super::{comes_before, other_homes};
use crate::Service;
use crate::forward::{Job, Ticket};
use crate::leaders::lease::{LEASE_MAX, Line};
use crate::wire::{Bid, Bids, Grant};
use crate::work::{Executor, Ran, Stop, Work};

#[derive(Default)]
pub(crate) struct Rounds {
    line: Line,
    /// The unanswered messages by their tickets, each with its home and the stretches that it bids for.
    asked: BTreeMap<(u64, usize), (CellId, Vec<Stretch>)>,
    /// The same for other questions. Their tickets start with 0, which no round has.
    sent: BTreeMap<usize, Question>,
    sent_count: usize,
    due_at: Option<Duration>,
}

enum Question {
    Express(Sent),
    /// With the number of its doubt.
    Rivals(u64, CellId),
}

impl Rounds {
    /// Takes the answers and asks again. Returns the uptime at which to call it next.
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        let (executor, deciding) = (&service.executor, &service.executor.leaders.deciding);
        deciding.waker.get_or_init(|| waker.clone());
        let outcomes = self.line.collect(waker);
        let has_answers = !outcomes.is_empty();
        let has_news = deciding.has_news.swap(false, Ordering::AcqRel) || has_answers;
        if !has_news && self.due_at.is_none_or(|at| now.uptime < at) {
            return self.due_at;
        }
        let (view, mut leases) = (executor.view.load(), deciding.leases.lock());
        let map = view.map.as_ref()?;
        // The cell may have been paused since the turn began.
        let uptime = executor.host.uptime(now);
        for (ticket, outcome) in outcomes {
            let Ticket::Task(number, index) = ticket else { continue };
            if number == 0 {
                match self.sent.remove(&index) {
                    Some(Question::Express(sent)) => sent.hear(outcome, uptime),
                    Some(Question::Rivals(doubt, cell)) => executor.hear_rivalry(doubt, cell, outcome, now),
                    None => {}
                }
                continue;
            }
            let Some((home, stretches)) = self.asked.remove(&(number, index)) else { continue };
            let grants = outcome.into_value::<Vec<Option<Grant>>>().unwrap_or_default();
            stretches.into_iter().zip(grants).for_each(|(at, grant)| leases.hear(&home, number, at, grant, uptime));
        }
        let reach = |home: &CellId| executor.leaders.reach(home);
        leases.review(|stretch, Seat { others, state, .. }| {
            let span = stretch.span();
            state.lock().forgive_bystanders(uptime);
            state.lock().owed.retain(|_, owed| !executor.replica.latest(&span).0.covers_all(owed));
            map.ranges_in(stretch).all(|range| other_homes(range, &executor.cell).eq(others))
                && view.served.gaps(&span).next().is_none()
                && !executor.must_give_way(map.range_at(stretch.start))
        });
        let (messages, due_at) = leases.poll(map.version(), reach, uptime);
        drop(leases);
        // A renewed promise, a copy by express or a verdict may be all that a decision waits for.
        has_answers.then(|| executor.replica.note_confirmation());
        let mut jobs = Vec::from_iter(messages.into_iter().enumerate().map(|(index, (home, bids))| {
            let stretches = bids.bids.iter().map(|bid| bid.stretch).collect();
            self.asked.insert((bids.number, index), (home.clone(), stretches));
            (Ticket::Task(bids.number, index), Job::ask(Work::Bids(bids.into()), home), true)
        }));
        let (errands, (inquiries, asks_at)) = (std::mem::take(&mut *deciding.errands.lock()), executor.inquire(now));
        let inquiries = inquiries.into_iter().map(|(job, doubt, cell)| (job, Question::Rivals(doubt, cell)));
        for (job, sent) in errands.into_iter().map(|(job, sent)| (job, Question::Express(sent))).chain(inquiries) {
            self.sent_count += 1;
            self.sent.insert(self.sent_count, sent);
            jobs.push((Ticket::Task(0, self.sent_count), job, true));
        }
        if !jobs.is_empty() {
            self.line.post(jobs, service, waker, now.uptime);
        }
        self.due_at = due_at.into_iter().chain(asks_at).min();
        self.due_at
    }
}

impl Executor {
    /// Answers another home's bids.
    pub fn answer_bids(&self, bids: &Bids, bidder: &CellId, now: Now) -> Result<Ran, Stop> {
        let mut stretches = bids.bids.iter().map(|bid| &bid.stretch).chain(&bids.released);
        if bids.term > LEASE_MAX || stretches.any(|it| it.start > it.end) {
            return Err(Stop::Failed("ERR a bid for a lease is malformed".into()));
        }
        let view = self.view.load();
        let mut leases = self.leaders.deciding.leases.lock();
        let uptime = self.host.uptime(now);
        leases.hear_releases(bidder, bids);
        let answers = Vec::from_iter(bids.bids.iter().map(|&bid| {
            // Cells that were homes by an old map must not make a majority.
            let later = view.map.iter().filter(|map| map.version() > bids.map_version);
            let are_homes = later.flat_map(|map| map.ranges_in(bid.stretch)).all(|range| {
                [bidder, &self.cell].iter().all(|cell| range.member(cell).is_some_and(|member| member.home))
            });
            let is_first = |at| view.map.as_ref().is_some_and(|map| comes_before(map, at, bidder, &self.cell));
            are_homes.then(|| leases.answer((bidder, bids), bid, (is_first, *bidder < self.cell), uptime))?
        }));
        drop(leases);
        if !bids.released.is_empty() || answers.iter().any(|it| it.as_ref().is_none_or(|(_, is_new)| *is_new)) {
            self.leaders.deciding.stir();
        }
        let grants = Vec::from_iter(answers.into_iter().zip(&bids.bids).map(|(answer, Bid { stretch, .. })| {
            let ((grant, tells_knowledge), span) = (answer?, stretch.span());
            let takes_copies =
                view.served.gaps(&span).next().is_none() && self.replica.health().is_ok() && self.host.sends_writes();
            let known = tells_knowledge.then(|| {
                self.hurry_range(*stretch, bidder);
                self.known_for_leader(&span)
            });
            // A pop's pledge is there before its doubt ends.
            let has_doubts = self.leaders.deciding.doubts.lock().lie_in(*stretch);
            let has_doubts = has_doubts || self.leaders.deciding.pledges.are_unsure_in(*stretch);
            Some(Grant { takes_copies, has_doubts, known, ..grant })
        }));
        Ok(Ran::value(&grants, Lsn::default(), &[]))
    }

    /// All that this home has and that is on some disk. Other cells' writes are on theirs.
    fn known_for_leader(&self, span: &Span) -> Knowledge {
        let (latest, own) = (self.replica.latest(span).0, self.replica.actor());
        let mut known = self.replica.known_since(span, self.replica.synced()).0;
        for (span, all) in latest.iter() {
            known.raise(span, &all.dots().filter(|dot| dot.actor != own).collect());
        }
        known
    }
}
