//! Settles a cell's [pledges](super::pledges). Timers only say when to ask.
//!
//! 1. The cell of the pop's client says whether it has given the elements, or never will. It is not asked about a reply that has never left.
//! 2. If it never will and the pop was not confirmed, the other core cells say which of them they have [taken](super::takes) too.
//! 3. The rest go back to the end that they came from, by a write under a token. Only then does the pledge go.
//!
//! Only a home can take the second step, and a dark ship may be asked days later. So a pledge that lasts is saved as confirmed, or if a
//! restart has forgotten that, takes that step first. Its cell leaves the key's range only after that.
//!
//! A drained cell may then be retired. So it first leaves its pledges to an *heir*.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, probe};
use cellmesh_forward::succession_at;
use cellmesh_map::{Map, Standing};
use cellmesh_replica::Note;
use itertools::Itertools;

use super::doubts::Grounds;
use super::pledges::{Pledge, Pledged, pledge_name};
use super::takes::take_name;
use crate::Service;
use crate::forward::{self, Job, Outcome};
use crate::leaders::lease::Line;
use crate::wire::{Elements, Fate, Ticket};
use crate::work::{Attempt, Executor, Script, Step, Token, Work, encode_request};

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
/// A bequest takes no further pledge once it is this large.
const BEQUEST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Returns {
    line: Line,
    /// The unanswered questions, each with its cell.
    asked: BTreeMap<usize, (CellId, Question)>,
    asked_count: usize,
    cases: BTreeMap<Ticket, Case>,
    due_at: Duration,
    calls_at: Duration,
}

#[derive(PartialEq)]
enum Question {
    Fates(Vec<Ticket>),
    Takes(Ticket),
    Return(Ticket),
    Bequest(Vec<Ticket>),
    /// It only makes a link, over which the home can ask.
    Call,
}

/// A pledge whose elements are, or may have to be, returned.
struct Case {
    pledged: Pledged,
    pledge: Pledge,
    /// Whether it is known that no client has been given them.
    is_orphan: bool,
    /// The cells that have said which of its elements they have taken, and whether any has taken each.
    heard: BTreeSet<CellId>,
    taken: Vec<bool>,
    /// Whether the elements to return are chosen for good.
    is_judged: bool,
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
        let mut has_news = false;
        for (ticket, outcome) in self.line.collect(waker) {
            if let forward::Ticket::Task(_, index) = ticket
                && let Some((cell, question)) = self.asked.remove(&index)
            {
                has_news |= self.hear(executor, (cell, question), outcome);
            }
        }
        let (view, is_due) = (executor.view.load(), now.uptime >= self.due_at);
        if is_due {
            self.due_at = now.uptime + PAUSE;
        }
        if let Some(map) = view.map.as_ref().filter(|_| is_due || has_news) {
            if is_due {
                self.review(executor, now);
                questions.extend(self.bequeath(executor, map, now));
                questions.extend(self.ask_origins(executor, map));
                questions.extend(self.call_homes(executor, map, now));
            }
            questions.extend(self.advance_cases(executor, map));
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
            if pledged.is_unanswered() {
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

    /// Returns whether a case can go on at once.
    fn hear(&mut self, executor: &Executor, (cell, question): (CellId, Question), outcome: Outcome) -> bool {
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
                executor.end_pledges(&given, Vec::new());
                orphans.iter().for_each(|id| self.open_case(executor, *id, true));
                !orphans.is_empty()
            }
            Question::Takes(id) => {
                let (Some(case), Ok(Some(taken))) =
                    (self.cases.get_mut(&id), outcome.into_value::<Option<Vec<bool>>>())
                else {
                    return false;
                };
                if !case.is_judged && !case.pledged.is_sure() && taken.len() == case.taken.len() {
                    case.taken.iter_mut().zip(taken).for_each(|(any, this)| *any |= this);
                    return case.heard.insert(cell);
                }
                false
            }
            Question::Return(id) => {
                if matches!(outcome, Outcome::Done { .. }) {
                    probe!("session: a leader returns what a pop has taken");
                    self.end(executor, id);
                }
                false
            }
            Question::Bequest(ids) => {
                if outcome.into_value::<()>().is_ok() {
                    probe!("session: a drained leader has handed over its pledges");
                    executor.end_pledges(&ids, Vec::new());
                }
                false
            }
            Question::Call => {
                if matches!(outcome, Outcome::Failed(_)) {
                    executor.claims.uncalled.lock().insert(cell);
                }
                false
            }
        }
    }

    fn open_case(&mut self, executor: &Executor, id: Ticket, is_orphan: bool) {
        if let Some(case) = self.cases.get_mut(&id) {
            case.is_orphan |= is_orphan;
            return;
        }
        let pledged = executor.leaders.deciding.pledges.all.lock().get(&id).cloned();
        match (pledged, executor.read_pledge(id)) {
            (Some(pledged), Ok(Some(pledge))) => {
                let (heard, taken) = (BTreeSet::new(), vec![false; pledge.elements.len()]);
                self.cases.insert(id, Case { pledged, pledge, is_orphan, heard, taken, is_judged: false });
            }
            // It has had a token's life.
            (_, Ok(_)) => executor.end_pledges(&[id], Vec::new()),
            // The disk may be read again in the next round.
            (_, Err(_)) => {}
        }
    }

    /// Ends an orphan's pledge, and withdraws its takes of the elements that it has left to others.
    fn end(&mut self, executor: &Executor, id: Ticket) {
        let Some(Case { pledged, pledge, taken, .. }) = self.cases.remove(&id) else { return };
        let left = pledge.elements.iter().zip(taken).filter(|(_, is_taken)| *is_taken);
        executor.end_pledges(&[id], left.map(|(element, _)| take_name(pledged.position, *element, id)).collect());
    }

    /// Sends the next of a drained cell's pledges to their heirs, each once its disk says which that is.
    fn bequeath(&self, executor: &Executor, map: &Map, now: Now) -> Vec<(Work, CellId, Question)> {
        let is_drained = |cell: &CellId| map.cell(cell).is_some_and(|it| it.standing == Standing::Drained);
        let is_retired = |cell: &CellId| map.cell(cell).is_none_or(|it| it.is_retired());
        let has_left = |at| map.range_at(at).active_homes().all(|home| *home != executor.cell);
        let is_leaving = is_drained(&executor.cell);
        let mut all = executor.leaders.deciding.pledges.all.lock();
        all.values_mut().for_each(|it| _ = it.heir.take_if(|heir| is_retired(heir)));
        let is_due = |it: &Pledged| it.heir.is_some() || (is_leaving && it.is_sure() && has_left(it.position));
        let due = all.iter().filter(|(id, it)| is_due(it) && !self.is_orphan(id));
        let due = Vec::from_iter(due.map(|(id, it)| (*id, it.position, it.heir.clone(), it.lsn)));
        drop(all);
        let mut bequests = BTreeMap::<CellId, (Vec<Ticket>, Vec<Blob>, usize)>::new();
        for (id, position, heir, _) in due.into_iter().filter(|(.., lsn)| *lsn <= executor.replica.synced()) {
            let Ok(pledge) = executor.read_pledge(id) else { continue };
            let Some(pledge) = pledge else {
                // It has had a token's life.
                executor.end_pledges(&[id], Vec::new());
                continue;
            };
            let Some(heir) = heir else {
                // A ship calls the homes that its key had at the pop.
                let mut homes = pledge.grounds.iter().flat_map(Grounds::homes).chain(succession_at(map, position));
                if let Some(heir) = homes.find(|home| !is_drained(home) && !is_retired(home)) {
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
        executor.end_pledges(&gone, Vec::new());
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
    fn advance_cases(&mut self, executor: &Executor, map: &Map) -> Vec<(Work, CellId, Question)> {
        let (mut questions, mut ended) = (Vec::new(), Vec::new());
        let is_asked = |question: Question, cell: Option<&CellId>| {
            self.asked.values().any(|(its, it)| *it == question && cell.is_none_or(|cell| cell == its))
        };
        for (&id, case) in self.cases.iter_mut().sorted_by_key(|(_, it)| it.pledged.dot).rev() {
            let Pledged { position, dot, lsn, .. } = case.pledged;
            if lsn > executor.replica.synced() || is_asked(Question::Return(id), None) {
                continue;
            }
            let grounds = case.pledge.grounds.as_ref().filter(|_| !case.is_judged && !case.pledged.is_sure());
            if let Some((grounds, pop)) = grounds.and_then(|it| Some((it, it.writes(|_| Some(dot)).pop()?))) {
                let witnesses = executor.witnesses(map, grounds, std::slice::from_ref(&pop));
                if witnesses.is_none() {
                    case.taken.fill(true);
                }
                let unheard = &witnesses.unwrap_or_default() - &case.heard;
                if !unheard.is_empty() && case.taken.contains(&false) {
                    for cell in unheard.into_iter().filter(|cell| !is_asked(Question::Takes(id), Some(cell))) {
                        let (disk, pop, elements) = (grounds.disk_of(&cell), pop.clone(), case.pledge.elements.clone());
                        questions.push((
                            Work::Takes(Elements { disk, pop, elements }.into()),
                            cell,
                            Question::Takes(id),
                        ));
                    }
                    continue;
                }
            }
            case.is_judged = true;
            if !case.is_orphan {
                probe!("session: the homes judge a pledge of an earlier run");
                let mut all = executor.leaders.deciding.pledges.all.lock();
                all.entry(id)
                    .and_modify(|it| if case.taken.contains(&true) { it.has_rival = true } else { it.clear() });
                continue;
            }
            let is_served = executor.view.load().serves(position);
            let home = if is_served { Some(&executor.cell) } else { succession_at(map, position).first().copied() };
            match case.taken.contains(&false) {
                true => questions.extend(home.map(|home| (case.undoing(id), home.clone(), Question::Return(id)))),
                false => ended.push(id),
            }
        }
        ended.into_iter().for_each(|id| self.end(executor, id));
        questions
    }
}

impl Case {
    /// The write that puts back what nobody else has taken. No client can give its token, since that has no user.
    fn undoing(&self, id: Ticket) -> Work {
        let commands = self.pledge.undoing.commands().zip(&self.taken).rev().filter(|(_, is_taken)| !**is_taken);
        let earlier = self.pledge.precedents.iter().map(|it| Step::After(it.clone().into()));
        let steps = commands.map(|(args, _)| Step::Command(encode_request(&args))).chain(earlier).collect();
        let token = Token { user: Blob::default(), text: id.to_bytes()[..].into(), is_shared: false };
        let attempt = Some(Attempt { token, digest: 0, digest_of_messages: None, ticket: None });
        Work::Script(Script { steps, attempt, ..Script::default() }.into())
    }
}

impl Executor {
    /// Deletes these pledges, and other notes with them.
    fn end_pledges(&self, ids: &[Ticket], others: Vec<Blob>) {
        if ids.is_empty() {
            return;
        }
        let names = ids.iter().map(|id| pledge_name(*id)).chain(others);
        // A disk that fails now has them settled again after its restart.
        drop(self.replica.put_notes_in_reserve(names.map(|name| Note { name, value: None }).collect()));
        let mut all = self.leaders.deciding.pledges.all.lock();
        ids.iter().for_each(|id| _ = all.remove(id));
    }
}
