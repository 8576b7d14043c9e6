//! [Parks](cellmesh_types::parked) the elements whose precedents are out of reach, and shows them again when they have come.
//!
//! A pop that meets an element whose precedents are not [here](Whereabouts) fails without a change. Its cell then fetches them, or parks
//! the element in a write of its own, and tries the command again. So a writer that goes dark after the pop takes no job with it.
//! Every cell that has found parked elements in a list *watches* it, so they come back also if the cell that parked them does not.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Key, Now, Position, RING, Vector, probe};
use cellmesh_forward::succession_at;
use cellmesh_mesh::Contact;
use cellmesh_replica::{Access, Note, Refusal};
use cellmesh_types::parked;
use parking_lot::Mutex;

use super::precedents::{PRECEDENTS_MAX, write_at};
use super::{Caller, Executor, Script, Work, encode_request};
use crate::Service;
use crate::forward::{Job, Outcome, Ticket};
use crate::leaders::Line;

/// Then the name of a list that is watched.
const NOTE_PREFIX: &[u8] = b"parked1/";
/// How many elements are judged, and changed in one write.
const PAGE: usize = 1024;
/// The time between two turns, and how many pages each takes.
const PAUSE: Duration = Duration::from_millis(250);
const PAGES_PER_TURN: usize = 4;
/// A pop that waits for a fetch has those for this many elements at each end go with it.
const FETCHED_AHEAD: usize = 16;
/// For how long pops wait for word of a linked cell's write.
const NEWS_TIME: Duration = Duration::from_secs(10);
const RUMORS_MAX: usize = 4096;

/// A key, and a write to it.
type Write = (Blob, Dot);

/// A write of which news is awaited.
#[derive(Clone)]
struct Rumor {
    write: Write,
    since: Duration,
    /// The last write of its run that is known to have been made by then.
    last: u64,
}

/// Where a precedent is.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Whereabouts {
    /// Reads of this cell show it, or it is none of this cell's keys.
    Here,
    /// A cell in reach has it.
    InReach,
    /// None is known to, though its writer's word on that range is current, or its writer has lost a disk.
    Unannounced,
    /// None is known to. Its writer is said to be linked, but perhaps by links that do not carry that range.
    Unheard,
    /// It may come when its writer is back.
    Stranded,
    /// It never will.
    Lost,
}

#[derive(Default)]
pub(crate) struct Parking {
    /// The watched lists, each with how many of its parked elements the present round has passed.
    lists: Mutex<BTreeMap<Blob, usize>>,
    /// The first of each run with these whereabouts.
    rumors: Mutex<BTreeMap<(Actor, Whereabouts), Rumor>>,
    /// By client: when its script came, its digest, and the precedent that it waits for.
    stalls: Mutex<BTreeMap<u64, (Duration, u64, Write)>>,
    stalls_end_at_ms: AtomicU64,
    waker: std::sync::OnceLock<Waker>,
}

/// Goes round the watched lists.
#[derive(Default)]
pub(crate) struct Attendant {
    line: Line,
    /// The list that has moved away, and that its new leader is being told of.
    handed_over: Option<Blob>,
    last: Blob,
    due_at: Duration,
}

impl Parking {
    pub fn watches(&self, list: &[u8]) -> bool {
        self.lists.lock().contains_key(&Blob::new(list))
    }
}

fn note_name(list: &[u8]) -> Blob {
    Blob::fused(NOTE_PREFIX, list)
}

impl Executor {
    pub(super) fn reopen_parking(&self) -> Result<(), Refusal> {
        let notes = self.replica.notes(NOTE_PREFIX, b"", usize::MAX)?.into_iter();
        self.parking.lists.lock().extend(notes.map(|(name, _)| (Blob::new(&name[NOTE_PREFIX.len()..]), 0)));
        Ok(())
    }

    /// Whether this cell has yet to merge another run's write to one of its keys. It may be asked with keys locked.
    pub(super) fn lacks_precedent(&self, key: &[u8], dot: Dot) -> bool {
        let at = Position::of(key);
        dot.actor != self.replica.actor()
            && self.view.load().serves(at)
            && !self.replica.published().knowledge.covers(&Border::around_key(at, key), &Vector::from_iter([dot]))
    }

    pub(super) fn whereabouts(&self, key: &[u8], dot: Dot) -> Whereabouts {
        let (span, write) = (Border::around_key(Position::of(key), key), Vector::from_iter([dot]));
        // What ceases to be in reach by arriving is found after that.
        let is_in_reach = || self.ahead.goal(&span).covers(&span, &write);
        let is_in_reach = self.lacks_precedent(key, dot).then(is_in_reach);
        if is_in_reach.is_none() || self.knowledge_shown(&span).covers(&span, &write) {
            return Whereabouts::Here;
        } else if is_in_reach == Some(true) {
            return Whereabouts::InReach;
        }
        let view = self.view.load();
        let Some(map) = &view.map else { return Whereabouts::Unheard };
        let mut cells = map.cells().filter(|cell| !cell.is_retired());
        let Some(writer) = cells.find(|cell| dot.actor.is_of(cell.name())) else { return Whereabouts::Lost };
        let (name, has_lost_a_disk) =
            (writer.name(), view.lost_disks.iter().any(|(disk, _)| disk.cell == *writer.name()));
        let is_linked = *name == self.cell
            || view.linked.contains(name)
            || match self.is_field() {
                // It is not told which other field cells are.
                true => view.attached && (writer.is_core() || has_lost_a_disk),
                false => self.host.fleet().is_linked(name),
            };
        let range = map.range_at(Position::of(key));
        if !is_linked || view.is_paused_with(name, range) {
            return Whereabouts::Stranded;
        }
        let syncs_with =
            |cell: &CellId| *cell == self.cell || (view.linked.contains(cell) && !view.is_paused_with(cell, range));
        // Every link between core cells may carry every range.
        let is_heard = syncs_with(name) || (writer.is_core() && range.active_homes().any(syncs_with));
        let is_held_back = |it: &Contact| it.lacks_a_home || it.is_put_off || it.is_at_quota();
        let may_be_gone =
            has_lost_a_disk && !view.is_at_quota && !self.host.fleet().cells.get(name).is_some_and(is_held_back);
        match may_be_gone || (is_heard && self.ahead.is_complete(&span)) {
            true => Whereabouts::Unannounced,
            false => Whereabouts::Unheard,
        }
    }

    /// The same for a pop, which waits for news only for a while.
    pub(super) fn verdict_on(&self, write: &Write, now: Now) -> Whereabouts {
        match self.whereabouts(&write.0, write.1) {
            it @ Whereabouts::Unannounced if !self.expects_news(write, it, now) => Whereabouts::Lost,
            it @ Whereabouts::Unheard if !self.expects_news(write, it, now) => Whereabouts::Stranded,
            other => other,
        }
    }

    fn is_stranded(&self, key: &[u8], dot: Dot) -> bool {
        matches!(self.whereabouts(key, dot), Whereabouts::Stranded | Whereabouts::Unheard)
    }

    /// Whether a pop must wait for this precedent, which is then being fetched.
    pub(super) fn awaits_precedent(&self, write @ (key, dot): &(Blob, Dot), reader: u64, now: Now) -> bool {
        let may_come = matches!(
            self.verdict_on(write, now),
            Whereabouts::InReach | Whereabouts::Unannounced | Whereabouts::Unheard
        );
        may_come && !self.poll_cover(key, &write_at(key, *dot), reader, Waker::noop(), now)
    }

    /// Whether a script's last try has found a precedent that it must still wait for. Undoing each try would cost a sync.
    #[inline]
    pub(super) fn is_stalled(&self, script: &Script, caller: Caller, now: Now) -> bool {
        let may_be = now.uptime.as_millis() < self.parking.stalls_end_at_ms.load(Ordering::Relaxed).into();
        let stall = may_be.then(|| self.parking.stalls.lock().get(&caller.writer).cloned());
        stall.flatten().is_some_and(|(came_at, digest, write)| {
            came_at == now.uptime.saturating_sub(caller.waited)
                && digest == script.digest()
                && self.awaits_precedent(&write, caller.writer, now)
        })
    }

    pub(super) fn note_stall(&self, script: &Script, caller: Caller, write: (Blob, Dot), now: Now) {
        let mut stalls = self.parking.stalls.lock();
        self.parking.stalls_end_at_ms.store((now.uptime + NEWS_TIME).as_millis() as u64, Ordering::Relaxed);
        stalls.retain(|_, (came_at, ..)| now.uptime < *came_at + NEWS_TIME);
        stalls.insert(caller.writer, (now.uptime.saturating_sub(caller.waited), script.digest(), write));
    }

    /// Whether news of a write is still waited for. The writes of one run share their wait.
    fn expects_news(&self, write @ (_, dot): &Write, whereabouts: Whereabouts, now: Now) -> bool {
        let (mut rumors, is_unheard) = (self.parking.rumors.lock(), whereabouts == Whereabouts::Unheard);
        // The time in which its writer was not heard does not count toward a loss.
        is_unheard.then(|| rumors.remove(&(dot.actor, Whereabouts::Unannounced)));
        let first = rumors.get(&(dot.actor, whereabouts)).cloned();
        drop(rumors);
        // To park an element too soon loses nothing.
        let is_shared = |Rumor { write: (key, first), last, .. }: &Rumor| {
            self.whereabouts(key, *first) == whereabouts && (is_unheard || dot.sequence <= *last)
        };
        if let Some(first) = first.filter(is_shared) {
            return now.uptime < first.since + NEWS_TIME;
        }
        let last = self.knowledge_shown(&RING).iter().map(|(_, it)| it.get(dot.actor)).fold(dot.sequence, u64::max);
        let mut rumors = self.parking.rumors.lock();
        if rumors.len() == RUMORS_MAX {
            rumors.clear();
        }
        rumors.insert((dot.actor, whereabouts), Rumor { write: write.clone(), since: now.uptime, last });
        true
    }

    /// Starts to fetch the precedents of the elements that are popped next, so that a backlog costs no round trip for each.
    pub(super) fn fetch_precedents(&self, list: &Blob, reader: u64, now: Now) {
        let near = self.at_list(list, Access::Read, now, |key| parked::near_ends(key, FETCHED_AHEAD).0);
        for (key, dot) in near.iter().flatten().flat_map(|(_, writes)| writes.iter().take(PRECEDENTS_MAX)) {
            if self.whereabouts(key, *dot) == Whereabouts::InReach {
                self.poll_cover(key, &write_at(key, *dot), reader, Waker::noop(), now);
            }
        }
    }

    /// Parks what is stranded near the ends of a list. Returns whether anything was.
    pub(super) fn park(&self, list: &Blob, now: Now) -> Result<bool, Refusal> {
        let is_stranded = |(_, writes): &parked::Element| {
            writes.iter().take(PRECEDENTS_MAX).any(|(key, dot)| self.is_stranded(key, *dot))
        };
        let mut reach = PAGE;
        loop {
            let (elements, are_all) = self.at_list(list, Access::Read, now, |key| parked::near_ends(key, reach))?;
            let units = Vec::from_iter(elements.into_iter().filter(is_stranded).map(|(unit, _)| unit));
            if !units.is_empty() {
                probe!("session: elements are parked");
                self.parking.rumors.lock().retain(|(_, its), it| self.whereabouts(&it.write.0, it.write.1) == *its);
                self.watch_list(list)?;
                for page in units.chunks(PAGE) {
                    self.at_list(list, Access::Write, now, |key| parked::park(key, page))?;
                }
            }
            if !units.is_empty() || are_all {
                return Ok(!units.is_empty());
            }
            reach *= 4;
        }
    }

    /// Shows what need no longer be parked in a list that was not watched, and watches the rest.
    pub(super) fn take_up_parked(&self, list: &Blob, now: Now) -> Result<(), Refusal> {
        let mut passed = Some(0);
        while let Some(skipped) = passed {
            passed = self.release_page(list, skipped, now)?;
        }
        self.watch_list(list)
    }

    fn watch_list(&self, list: &Blob) -> Result<(), Refusal> {
        let mut lists = self.parking.lists.lock();
        if !lists.contains_key(list) {
            self.replica.put_notes(vec![Note { name: note_name(list), value: Some(Blob::new(&[0])) }])?;
            lists.insert(list.clone(), 0);
            self.parking.waker.get().into_iter().for_each(Waker::wake_by_ref);
        }
        Ok(())
    }

    fn forget_list(&self, list: &Blob) {
        let mut lists = self.parking.lists.lock();
        lists.remove(list);
        // A note that stays has the list looked at once more after a restart.
        drop(self.replica.put_notes_in_reserve(vec![Note { name: note_name(list), value: None }]));
    }

    /// Judges the parked elements after the first `skipped`. Returns how many have then been passed, unless those are all.
    fn release_page(&self, list: &Blob, skipped: usize, now: Now) -> Result<Option<usize>, Refusal> {
        let must_wait = |(key, dot): &(Blob, Dot)| self.is_stranded(key, *dot);
        let page = self.at_list(list, Access::Read, now, |key| parked::page(key, skipped, PAGE))?;
        let free = page.iter().filter(|(_, writes)| !writes.iter().take(PRECEDENTS_MAX).any(must_wait));
        let units = Vec::from_iter(free.map(|(unit, _)| unit.clone()));
        if !units.is_empty() {
            self.at_list(list, Access::Delete, now, |key| parked::release(key, &units))?;
        }
        Ok((page.len() == PAGE).then_some(skipped + PAGE - units.len()))
    }

    fn at_list<T>(
        &self,
        list: &[u8],
        access: Access,
        now: Now,
        work: impl FnOnce(&mut dyn Key) -> T,
    ) -> Result<T, Refusal> {
        Ok(self.ahead.execute(&[list], access, now, |locked, _| work(&mut *locked[0]))?.value)
    }
}

impl Attendant {
    /// Takes a turn if it is due. It may read the disk. Returns the uptime at which to call it next.
    #[inline]
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        let (executor, lists) = (&service.executor, &service.executor.parking.lists);
        executor.parking.waker.get_or_init(|| waker.clone());
        if now.uptime < self.due_at {
            return Some(self.due_at);
        }
        let count = lists.lock().len();
        if count == 0 {
            return None;
        }
        for (_, outcome) in self.line.collect(waker) {
            if let (Some(list), Outcome::Done { .. }) = (self.handed_over.take(), outcome) {
                executor.forget_list(&list);
            }
        }
        for _ in 0..count.min(PAGES_PER_TURN) {
            let lists = lists.lock();
            let later = lists.range(self.last.clone()..).find(|(list, _)| **list != self.last);
            let Some((list, skipped)) = later.or(lists.first_key_value()).map(|(list, at)| (list.clone(), *at)) else {
                break;
            };
            drop(lists);
            // What is refused now is tried in the next round.
            drop(self.attend(service, (&list, skipped), waker, now));
            self.last = list;
        }
        self.due_at = now.uptime + PAUSE;
        Some(self.due_at)
    }

    fn attend(
        &mut self,
        service: &Service,
        (list, skipped): (&Blob, usize),
        waker: &Waker,
        now: Now,
    ) -> Result<(), Refusal> {
        let (executor, at) = (&service.executor, Position::of(list));
        let view = executor.view.load();
        let Some(map) = &view.map else { return Ok(()) };
        if view.serves(at) {
            let passed = executor.release_page(list, skipped, now)?;
            executor.parking.lists.lock().entry(list.clone()).and_modify(|it| *it = passed.unwrap_or(0));
            let has_any = || executor.at_list(list, Access::Read, now, parked::has_any);
            if !has_any()? {
                executor.forget_list(list);
                // A pop may have parked more meanwhile.
                if has_any()? {
                    executor.watch_list(list)?;
                }
            }
        } else if map.range_at(at).member(&executor.cell).is_some() {
            // It may serve the list again in a moment.
        } else if executor.is_field() {
            executor.forget_list(list);
        } else if let Some(leader) = succession_at(map, at).first().filter(|_| self.handed_over.is_none()) {
            // A read makes it watch the list.
            let job = Job::ask(Work::Command(encode_request(&[&b"llen"[..], list])), (*leader).clone());
            self.handed_over = Some(list.clone());
            self.line.post(vec![(Ticket::Task(0, 0), job, true)], service, waker, now.uptime);
        }
        Ok(())
    }
}
