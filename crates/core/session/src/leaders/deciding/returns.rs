//! Settles a cell's [pledges](super::pledges). Timers only say when to ask.
//!
//! 1. The cell of the pop's client says whether it has given the elements, or never will. It is not asked about a reply that has never left.
//! 2. If it never will and the pop was not confirmed, the other core cells say which of them they have [taken](super::takes) too.
//! 3. The rest go back to the end that they came from, in [pieces](super::case). Only then does the pledge go.
//!
//! Only a home can take the second step, and a dark ship may be asked days later. So a pledge that lasts is saved as confirmed, or if a
//! restart has forgotten that, takes that step first. Its cell leaves the key's range only after that.
//!
//! It may then be retired, and a ship calls only its key's homes. So it first leaves its pledges to one of those, the *heir*.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Dot, Now, probe};
use cellmesh_forward::succession_at;
use cellmesh_map::{Map, Standing, Status};

use super::case::Case;
use super::doubts::Grounds;
use super::pledges::{End, Pledged};
use super::takes::take_name;
use crate::Service;
use crate::forward::{self, Job, Outcome};
use crate::leaders::lease::Line;
use crate::wire::{Elements, Fate, Ticket};
use crate::work::{Executor, Work};

/// The time between two rounds of questions.
const PAUSE: Duration = Duration::from_millis(500);
/// The same for a field cell's calls of the homes that it does not reach.
const CALL_PAUSE: Duration = Duration::from_secs(5);
/// The claims of one question.
const CLAIMS_MAX: usize = 1 << 15;
/// A pledge *lasts* once it has seen so many rounds.
const LASTING_ROUNDS: u8 = 3;
/// So many of those are asked about at a time.
const EARLY_CASES_MAX: usize = 64;
/// No further case asks anything while so many questions are unanswered, or their returns are this large.
const ASKED_MAX: usize = 256;
const RETURNING_BYTES_MAX: usize = 4 << 20;
const NO_NOTE: End = End::GivenUp("the note of their pledge is gone");
/// A bequest takes no further pledge once it is this large.
const BEQUEST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Returns {
    line: Line,
    /// The unanswered questions, each with its cell.
    asked: BTreeMap<usize, (CellId, Question)>,
    asked_count: usize,
    cases: BTreeMap<Ticket, Case>,
    /// Those that have yet to be looked at, by their pops.
    ready: BTreeSet<(Dot, Ticket)>,
    returning_bytes: usize,
    round: u64,
    due_at: Duration,
    calls_at: Duration,
}

enum Question {
    Fates(Vec<Ticket>),
    Takes(Ticket),
    /// With its size.
    Return(Ticket, usize),
    Bequest(Vec<Ticket>),
    /// It only makes a link, over which the home can ask.
    Call,
}

impl Returns {
    /// Takes the answers and asks again. Returns the uptime at which to call it next.
    #[inline]
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        let (executor, pledges) = (&service.executor, &service.executor.leaders.deciding.pledges);
        pledges.waker.get_or_init(|| waker.clone());
        if !pledges.are_watched.load(Ordering::Acquire) {
            return None;
        }
        let mut questions = Vec::new();
        for (ticket, outcome) in self.line.collect(waker) {
            if let forward::Ticket::Task(_, index) = ticket
                && let Some((cell, question)) = self.asked.remove(&index)
            {
                self.hear(executor, (cell, question), outcome);
            }
        }
        let (view, is_due) = (executor.view.load(), now.uptime >= self.due_at);
        if is_due {
            (self.due_at, self.round) = (now.uptime + PAUSE, self.round + 1);
        }
        if let Some(map) = view.map.as_ref().filter(|_| is_due || !self.ready.is_empty()) {
            if is_due {
                self.review(executor, now);
                questions.extend(self.bequeath(executor, map, now));
                questions.extend(self.ask_origins(executor, map));
                questions.extend(self.call_homes(executor, map, now));
                if self.ready.is_empty() {
                    self.ready.extend(self.cases.iter().map(|(id, case)| (case.pledged.dot, *id)));
                }
            }
            questions.extend(self.advance_cases(executor, map, waker));
        }
        let jobs = Vec::from_iter(questions.into_iter().map(|(work, cell, question)| {
            self.asked_count += 1;
            self.asked.insert(self.asked_count, (cell.clone(), question));
            (forward::Ticket::Task(0, self.asked_count), Job::ask(work, cell), true)
        }));
        if !jobs.is_empty() {
            self.line.post(jobs, service, waker, now.uptime);
        }
        if is_due && self.asked.is_empty() {
            pledges.are_watched.store(false, Ordering::SeqCst);
            if pledges.all.lock().is_empty() && executor.claims.uncalled.lock().is_empty() {
                return None;
            }
            pledges.are_watched.store(true, Ordering::Release);
        }
        Some(self.due_at)
    }

    /// Opens the cases that need no word from a client's cell, and saves what is known of the pledges that last.
    fn review(&mut self, executor: &Executor, now: Now) {
        let (mut unanswered, mut forgotten, mut sure) = (Vec::new(), Vec::new(), Vec::new());
        let mut all = executor.leaders.deciding.pledges.all.lock();
        self.cases.retain(|id, case| case.is_orphan || all.get(id).is_some_and(Pledged::is_forgotten));
        for (id, pledged) in all.iter_mut() {
            pledged.round_count = pledged.round_count.saturating_add(1);
            if pledged.is_unanswered() || pledged.returned_count.is_some() {
                unanswered.push(*id);
            } else if pledged.round_count >= LASTING_ROUNDS && !self.cases.contains_key(id) {
                forgotten.extend(pledged.is_forgotten().then_some(*id));
                sure.extend((pledged.is_sure() && !pledged.is_saved_as_sure).then_some(*id));
            }
        }
        drop(all);
        unanswered.into_iter().for_each(|id| self.open_case(executor, id, true));
        let room = EARLY_CASES_MAX.saturating_sub(self.cases.values().filter(|it| !it.is_judged).count());
        forgotten.into_iter().take(room).for_each(|id| self.open_case(executor, id, false));
        // What is refused now is tried in the next round.
        sure.into_iter().for_each(|id| drop(executor.save_as_sure(id, None, now)));
    }

    fn is_orphan(&self, id: &Ticket) -> bool {
        self.cases.get(id).is_some_and(|case| case.is_orphan)
    }

    fn hear(&mut self, executor: &Executor, (cell, question): (CellId, Question), outcome: Outcome) {
        match question {
            Question::Fates(ids) => {
                let fates = ids.into_iter().zip(outcome.into_value::<Vec<Fate>>().unwrap_or_default());
                let (mut given, mut orphans) = (Vec::new(), Vec::new());
                let all = executor.leaders.deciding.pledges.all.lock();
                for (id, fate) in fates {
                    match fate {
                        // If it was never given, its cell has died since.
                        _ if self.is_orphan(&id) || all.get(&id).is_none_or(|it| it.heir.is_some()) => {}
                        Fate::Open => {}
                        Fate::Given => given.push(id),
                        Fate::Orphan => orphans.push(id),
                    }
                }
                drop(all);
                executor.end_pledges(&given, End::Given, Vec::new());
                orphans.iter().for_each(|id| self.open_case(executor, *id, true));
            }
            Question::Takes(id) => {
                let Some(case) = self.cases.get_mut(&id) else { return };
                case.asked.remove(&cell);
                match outcome.into_value::<Option<Vec<bool>>>() {
                    _ if case.is_judged || case.pledged.is_sure() => {}
                    Ok(Some(taken)) if taken.len() == case.taken.len() => {
                        case.taken.iter_mut().zip(taken).for_each(|(any, this)| *any |= this);
                        let disk = case.pledge.grounds.as_ref().and_then(|it| it.disk_of(&cell));
                        if disk.is_some() && disk != executor.view.load().disk_of(&cell) {
                            case.doubt = Some("another home has lost the disk that says whether it has given them");
                        }
                        case.heard.insert(cell);
                    }
                    _ => case.due_round = self.round + 1,
                }
                self.ready.insert((case.pledged.dot, id));
            }
            Question::Return(id, bytes) => {
                self.returning_bytes -= bytes;
                let Some(case) = self.cases.get_mut(&id) else { return };
                case.is_returning = false;
                case.hear_return(executor, &outcome, self.round);
                self.ready.insert((case.pledged.dot, id));
            }
            Question::Bequest(ids) => {
                if outcome.into_value::<()>().is_ok() {
                    probe!("session: a drained leader has handed over its pledges");
                    executor.end_pledges(&ids, End::HandedOn, Vec::new());
                }
            }
            Question::Call => {
                if matches!(outcome, Outcome::Failed(_)) {
                    executor.call_again(cell);
                }
            }
        }
    }

    fn open_case(&mut self, executor: &Executor, id: Ticket, is_orphan: bool) {
        if let Entry::Vacant(place) = self.cases.entry(id) {
            let Some(pledged) = executor.leaders.deciding.pledges.all.lock().get(&id).cloned() else { return };
            match executor.read_pledge(id) {
                Ok(Some(pledge)) => _ = place.insert(Case::new(pledged, pledge)),
                Ok(None) => return executor.end_pledges(&[id], NO_NOTE, Vec::new()),
                // The disk may be read again in the next round.
                Err(_) => return,
            }
        }
        if let Some(case) = self.cases.get_mut(&id).filter(|case| is_orphan && !case.is_orphan) {
            case.make_orphan(executor);
            self.ready.insert((case.pledged.dot, id));
        }
    }

    /// Ends an orphan's pledge, and withdraws its takes of the elements that it has left to others.
    fn end(&mut self, executor: &Executor, id: Ticket) {
        let Some(Case { pledged, pledge, taken, doubt, .. }) = self.cases.remove(&id) else { return };
        doubt.inspect(|reason| executor.give_up_elements(&pledge.undoing.key, taken.len(), reason));
        let left = pledge.elements.iter().zip(taken).filter(|(_, is_taken)| *is_taken);
        executor.end_pledges(
            &[id],
            End::Settled,
            left.map(|(element, _)| take_name(pledged.position, *element, id)).collect(),
        );
    }

    /// Sends the next of the pledges of ranges that this cell has left to their heirs, each once its disk says which that is.
    fn bequeath(&self, executor: &Executor, map: &Map, now: Now) -> Vec<(Work, CellId, Question)> {
        let is_drained = |cell: &CellId| map.cell(cell).is_some_and(|it| it.standing == Standing::Drained);
        let is_retired = |cell: &CellId| map.cell(cell).is_none_or(|it| it.is_retired());
        let has_left = |at| map.range_at(at).active_homes().all(|home| *home != executor.cell);
        let mut all = executor.leaders.deciding.pledges.all.lock();
        all.values_mut().for_each(|it| _ = it.heir.take_if(|heir| is_retired(heir)));
        let is_due =
            |it: &Pledged| it.heir.is_some() || (!executor.is_field() && it.is_sure() && has_left(it.position));
        let due = all.iter().filter(|(id, it)| is_due(it) && !self.is_orphan(id));
        let due = Vec::from_iter(due.map(|(id, it)| (*id, it.position, it.heir.clone(), it.lsn)));
        drop(all);
        let mut bequests = BTreeMap::<CellId, (Vec<Ticket>, Vec<Blob>, usize)>::new();
        for (id, position, heir, _) in due.into_iter().filter(|(.., lsn)| *lsn <= executor.replica.synced()) {
            let Ok(pledge) = executor.read_pledge(id) else { continue };
            let Some(pledge) = pledge else {
                executor.end_pledges(&[id], NO_NOTE, Vec::new());
                continue;
            };
            let Some(heir) = heir else {
                // A ship of release 0.8.0 calls only the homes that its key had at the pop.
                let is_new = |home: &&CellId| pledge.grounds.iter().flat_map(Grounds::homes).all(|old| old != *home);
                let homes = succession_at(map, position).into_iter().filter(|it| !is_drained(it) && !is_retired(it));
                if let Some(heir) = homes.min_by_key(is_new) {
                    drop(executor.save_as_sure(id, Some(heir.clone()), now));
                }
                continue;
            };
            let is_busy = self.asked.values().any(|(cell, it)| *cell == heir && matches!(it, Question::Bequest(_)));
            if !is_busy && bequests.get(&heir).is_none_or(|(.., bytes)| *bytes < BEQUEST_BYTES) {
                let value = Blob::from(postcard::to_stdvec(&pledge).expect("a pledge is plain data"));
                let (ids, values, bytes) = bequests.entry(heir).or_default();
                *bytes += value.len();
                ids.push(id);
                values.push(value);
            }
        }
        let ask = |(heir, (ids, values, _))| (Work::Pledges(values), heir, Question::Bequest(ids));
        bequests.into_iter().map(ask).collect()
    }

    fn ask_origins(&self, executor: &Executor, map: &Map) -> Vec<(Work, CellId, Question)> {
        let busy = self.asked.values().filter(|(_, it)| matches!(it, Question::Fates(_))).map(|(cell, _)| cell);
        let (busy, view) = (BTreeSet::from_iter(busy), executor.view.load());
        let (mut by_origin, mut gone) = (BTreeMap::<CellId, Vec<_>>::new(), Vec::new());
        for (id, Pledged { origin, claim, heir, .. }) in &*executor.leaders.deciding.pledges.all.lock() {
            match map.cell(origin) {
                _ if busy.contains(origin) || self.is_orphan(id) || heir.is_some() => {}
                Some(cell) if cell.is_retired() => gone.push(*id),
                // No field cell can be dialed.
                cell if cell.is_some_and(|it| it.is_core())
                    || *origin == executor.cell
                    || view.linked.contains(origin) =>
                {
                    by_origin.entry(origin.clone()).or_default().push((*id, *claim));
                }
                _ => {}
            }
        }
        executor.end_pledges(
            &gone,
            End::GivenUp("the cell of their client was retired before it had told"),
            Vec::new(),
        );
        let ask = |(origin, claims): (CellId, Vec<_>)| {
            let (ids, claims) = claims.into_iter().take(CLAIMS_MAX).unzip();
            (Work::Fates(claims), origin, Question::Fates(ids))
        };
        by_origin.into_iter().map(ask).collect()
    }

    fn call_homes(&mut self, executor: &Executor, map: &Map, now: Now) -> Vec<(Work, CellId, Question)> {
        if now.uptime < self.calls_at {
            return Vec::new();
        }
        self.calls_at = now.uptime + CALL_PAUSE;
        let homes = std::mem::take(&mut *executor.claims.uncalled.lock()).into_iter();
        let homes = homes.filter(|home| map.cell(home).is_some_and(|it| !it.is_retired()));
        homes.map(|home| (Work::Fates(Vec::new()), home, Question::Call)).collect()
    }

    /// The latest pop is undone first, so that the elements come to stand in their old order.
    fn advance_cases(&mut self, executor: &Executor, map: &Map, waker: &Waker) -> Vec<(Work, CellId, Question)> {
        let mut questions = Vec::new();
        // Each cell may have a question about its claims open beside those.
        let asked_max = ASKED_MAX + map.cells().count();
        while self.asked.len() + questions.len() < asked_max
            && self.returning_bytes < RETURNING_BYTES_MAX
            && let Some(&(dot, id)) = self.ready.last()
        {
            let case = self.cases.get_mut(&id).filter(|case| !case.is_returning && case.due_round <= self.round);
            if let Some(case) = case.as_ref().filter(|case| case.pledged.lsn > executor.replica.synced()) {
                executor.replica.wake_when_synced(case.pledged.lsn, waker);
                break;
            }
            self.ready.remove(&(dot, id));
            let Some(case) = case else { continue };
            if !Self::judge(case, executor, map, &mut questions) {
                continue;
            }
            if !case.is_orphan {
                probe!("session: the homes judge a pledge of an earlier run");
                let mut all = executor.leaders.deciding.pledges.all.lock();
                all.entry(id)
                    .and_modify(|it| if case.taken.contains(&true) { it.has_rival = true } else { it.clear() });
                continue;
            }
            let position = case.pledged.position;
            let is_served = executor.view.load().serves(position);
            // A cell that has just started may alone have the last piece, so it waits until it serves the key again.
            let stays = map.range_at(position).member(&executor.cell).is_some_and(|it| it.status != Status::Leaving);
            let other = || succession_at(map, position).first().copied().filter(|_| !stays);
            let home = if is_served { Some(&executor.cell) } else { other() };
            match (case.next_return(executor), home) {
                (None, _) => self.end(executor, id),
                (Some(work), Some(home)) => {
                    let bytes = work.request_bytes();
                    (case.is_returning, self.returning_bytes) = (true, self.returning_bytes + bytes);
                    questions.push((work, home.clone(), Question::Return(id, bytes)));
                }
                (Some(_), None) => {}
            }
        }
        questions
    }

    /// Returns whether it is known which elements other leaders have taken too. If not, those that have yet to say are asked.
    fn judge(case: &mut Case, executor: &Executor, map: &Map, questions: &mut Vec<(Work, CellId, Question)>) -> bool {
        let grounds = case.pledge.grounds.as_ref().filter(|_| !case.is_judged && !case.pledged.is_sure());
        if let Some((grounds, pop)) = grounds.and_then(|it| Some((it, it.writes(|_| Some(case.pledged.dot)).pop()?))) {
            let Some(witnesses) = executor.witnesses(map, grounds, std::slice::from_ref(&pop)) else {
                case.doubt = Some("their leader is no home any more, and cannot tell whether another has given them");
                case.taken.fill(true);
                case.is_judged = true;
                return true;
            };
            let unheard = &witnesses - &case.heard;
            if !unheard.is_empty() && case.taken.contains(&false) {
                for cell in unheard.into_iter().filter(|cell| case.asked.insert(cell.clone())) {
                    let (disk, pop, elements) = (grounds.disk_of(&cell), pop.clone(), case.pledge.elements.clone());
                    let work = Work::Takes(Elements { disk, pop, elements }.into());
                    questions.push((work, cell, Question::Takes(case.pledged.id())));
                }
                return false;
            }
        }
        case.is_judged = true;
        true
    }
}
