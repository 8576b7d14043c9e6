//! Settles a cell's [pledges](super::pledges). Timers only say when to ask.
//!
//! 1. The cell of the pop's client says whether it has given the elements, or never will. It is not asked about a reply that has never left.
//! 2. If it never will and the pop was not confirmed, the other core cells say which of them they have [taken](super::takes) too.
//! 3. The rest go back to the end that they came from, by a write under a token. Only then does the pledge go.
//!
//! A drained cell may be retired before a dark ship can be asked. So once it has left a key's range, it leaves all that to an *heir*.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::Ordering;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Blob, CellId, Now, probe};
use cellmesh_forward::succession_at;
use cellmesh_map::{Map, Standing};
use cellmesh_replica::{Note, Refusal};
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
/// A bequest takes no further pledge once it is this large.
const BEQUEST_BYTES: usize = 256 << 10;

#[derive(Default)]
pub(crate) struct Returns {
    line: Line,
    /// The unanswered questions, each with its cell.
    asked: BTreeMap<usize, (CellId, Question)>,
    asked_count: usize,
    /// The pledges whose elements no client has been given.
    orphans: BTreeMap<Ticket, Orphan>,
    /// The pledges that have been sent to an heir, which may be settling them. Only its retirement frees them for another.
    heirs: BTreeMap<Ticket, CellId>,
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

struct Orphan {
    pledged: Pledged,
    pledge: Pledge,
    /// The cells that have said which of its elements they have taken, and whether any has taken each.
    heard: BTreeSet<CellId>,
    taken: Vec<bool>,
    /// Whether its return has been sent, so that the elements are chosen for good.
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
                let mut all = pledges.all.lock();
                let unanswered =
                    Vec::from_iter(all.iter_mut().filter_map(|(id, it)| it.is_unanswered().then_some(*id)));
                drop(all);
                unanswered.into_iter().for_each(|id| self.adopt(executor, id));
                questions.extend(self.bequeath(executor, map));
                questions.extend(self.ask_origins(executor, map));
                questions.extend(self.call_homes(executor, map, now));
            }
            questions.extend(self.advance_orphans(executor, map));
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

    /// Returns whether an orphan can go on at once.
    fn hear(&mut self, executor: &Executor, (cell, question): (CellId, Question), outcome: Outcome) -> bool {
        match question {
            Question::Fates(ids) => {
                let fates = ids.into_iter().zip(outcome.into_value::<Vec<Fate>>().unwrap_or_default());
                let (mut given, count) = (Vec::new(), self.orphans.len());
                for (id, fate) in fates {
                    match fate {
                        _ if self.heirs.contains_key(&id) => {}
                        Fate::Open => {}
                        // Its cell has died since, but it was never given.
                        Fate::Given if self.orphans.contains_key(&id) => {}
                        Fate::Given => given.push(id),
                        Fate::Orphan => self.adopt(executor, id),
                    }
                }
                executor.end_pledges(&given, Vec::new());
                self.orphans.len() > count
            }
            Question::Takes(id) => {
                let (Some(orphan), Ok(Some(taken))) =
                    (self.orphans.get_mut(&id), outcome.into_value::<Option<Vec<bool>>>())
                else {
                    return false;
                };
                if !orphan.is_judged && !orphan.pledged.is_sure() && taken.len() == orphan.taken.len() {
                    orphan.taken.iter_mut().zip(taken).for_each(|(any, this)| *any |= this);
                    return orphan.heard.insert(cell);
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
                    ids.iter().for_each(|id| _ = self.heirs.remove(id));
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

    fn adopt(&mut self, executor: &Executor, id: Ticket) {
        if self.orphans.contains_key(&id) {
            return;
        }
        let pledged = executor.leaders.deciding.pledges.all.lock().get(&id).cloned();
        match (pledged, executor.read_pledge(id)) {
            (Some(pledged), Ok(Some(pledge))) => {
                let (heard, taken) = (BTreeSet::new(), vec![false; pledge.elements.len()]);
                self.orphans.insert(id, Orphan { pledged, pledge, heard, taken, is_judged: false });
            }
            // It has had a token's life.
            (_, Ok(_)) => executor.end_pledges(&[id], Vec::new()),
            // The disk may be read again in the next round.
            (_, Err(_)) => {}
        }
    }

    /// Ends an orphan's pledge, and withdraws its takes of the elements that it has left to others.
    fn end(&mut self, executor: &Executor, id: Ticket) {
        let Some(Orphan { pledged, pledge, taken, .. }) = self.orphans.remove(&id) else { return };
        let left = pledge.elements.iter().zip(taken).filter(|(_, is_taken)| *is_taken);
        executor.end_pledges(&[id], left.map(|(element, _)| take_name(pledged.position, *element, id)).collect());
    }

    /// Sends the next of a drained cell's pledges to their heirs.
    fn bequeath(&mut self, executor: &Executor, map: &Map) -> Vec<(Work, CellId, Question)> {
        let is_drained = |cell: &CellId| map.cell(cell).is_some_and(|it| it.standing == Standing::Drained);
        if !is_drained(&executor.cell) {
            return Vec::new();
        }
        let is_retired = |cell: &CellId| map.cell(cell).is_none_or(|it| it.is_retired());
        self.heirs.retain(|_, heir| !is_retired(heir));
        let has_left = |at| map.range_at(at).active_homes().all(|home| *home != executor.cell);
        let all = executor.leaders.deciding.pledges.all.lock();
        let due = all.iter().filter(|(id, it)| it.is_sure() && has_left(it.position) && !self.orphans.contains_key(id));
        let due = Vec::from_iter(due.map(|(id, it)| (*id, it.position)));
        drop(all);
        let mut bequests = BTreeMap::<CellId, (Vec<Ticket>, Vec<Blob>, usize)>::new();
        for (id, position) in due {
            let Ok(Some(pledge)) = executor.read_pledge(id) else { continue };
            // A ship calls the homes that its key had at the pop.
            let mut homes = pledge.grounds.iter().flat_map(Grounds::homes).chain(succession_at(map, position));
            let fit = homes.find(|home| !is_drained(home) && !is_retired(home));
            let Some(heir) = self.heirs.get(&id).or(fit).cloned() else { continue };
            let is_busy = self.asked.values().any(|(cell, it)| *cell == heir && matches!(it, Question::Bequest(_)));
            if !is_busy && bequests.get(&heir).is_none_or(|(.., bytes)| *bytes < BEQUEST_BYTES) {
                let value = Blob::from(postcard::to_stdvec(&pledge).expect("a pledge is plain data"));
                let (ids, values, bytes) = bequests.entry(heir.clone()).or_default();
                *bytes += value.len();
                ids.push(id);
                values.push(value);
                self.heirs.insert(id, heir);
            }
        }
        let ask = |(heir, (ids, values, _))| (Work::Pledges(values), heir, Question::Bequest(ids));
        bequests.into_iter().map(ask).collect()
    }

    fn ask_origins(&self, executor: &Executor, map: &Map) -> Vec<(Work, CellId, Question)> {
        let busy = self.asked.values().filter(|(_, it)| matches!(it, Question::Fates(_))).map(|(cell, _)| cell);
        let (busy, view) = (BTreeSet::from_iter(busy), executor.view.load());
        let (mut by_origin, mut gone) = (BTreeMap::<CellId, Vec<_>>::new(), Vec::new());
        for (id, Pledged { origin, claim, .. }) in &*executor.leaders.deciding.pledges.all.lock() {
            match map.cell(origin) {
                _ if busy.contains(origin) || self.orphans.contains_key(id) || self.heirs.contains_key(id) => {}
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
    fn advance_orphans(&mut self, executor: &Executor, map: &Map) -> Vec<(Work, CellId, Question)> {
        let (mut questions, mut ended) = (Vec::new(), Vec::new());
        let is_asked = |question: Question, cell: Option<&CellId>| {
            self.asked.values().any(|(its, it)| *it == question && cell.is_none_or(|cell| cell == its))
        };
        for (&id, orphan) in self.orphans.iter_mut().sorted_by_key(|(_, it)| it.pledged.dot).rev() {
            let Pledged { position, dot, lsn, .. } = orphan.pledged;
            if lsn > executor.replica.synced() || is_asked(Question::Return(id), None) {
                continue;
            }
            let grounds = orphan.pledge.grounds.as_ref().filter(|_| !orphan.is_judged && !orphan.pledged.is_sure());
            if let Some((grounds, pop)) = grounds.and_then(|it| Some((it, it.writes(|_| Some(dot)).pop()?))) {
                let witnesses = executor.witnesses(map, grounds, std::slice::from_ref(&pop));
                if witnesses.is_none() {
                    orphan.taken.fill(true);
                }
                let unheard = &witnesses.unwrap_or_default() - &orphan.heard;
                if !unheard.is_empty() && orphan.taken.contains(&false) {
                    for cell in unheard.into_iter().filter(|cell| !is_asked(Question::Takes(id), Some(cell))) {
                        let (disk, pop, elements) =
                            (grounds.disk_of(&cell), pop.clone(), orphan.pledge.elements.clone());
                        questions.push((
                            Work::Takes(Elements { disk, pop, elements }.into()),
                            cell,
                            Question::Takes(id),
                        ));
                    }
                    continue;
                }
            }
            orphan.is_judged = true;
            let is_served = executor.view.load().serves(position);
            let home = if is_served { Some(&executor.cell) } else { succession_at(map, position).first().copied() };
            match orphan.taken.contains(&false) {
                true => questions.extend(home.map(|home| (orphan.undoing(id), home.clone(), Question::Return(id)))),
                false => ended.push(id),
            }
        }
        ended.into_iter().for_each(|id| self.end(executor, id));
        questions
    }
}

impl Orphan {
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
    fn read_pledge(&self, id: Ticket) -> Result<Option<Pledge>, Refusal> {
        self.replica.note(&pledge_name(id))?.map(|value| self.tokens.value_of(&value)).transpose()
    }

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
