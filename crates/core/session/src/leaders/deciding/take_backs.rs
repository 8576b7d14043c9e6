//! A leader that was killed takes back an unanswered write whose key a cluster client has deleted meanwhile.
//!
//! 1. The log marks each assignment of a cluster client as [led](cellmesh_replica::LedWrites).
//! 2. While a home is not heard, a leader with most homes behind it notes the keys that its cluster clients delete.
//! 3. After a start, a cell asks the other homes about its last led writes, and deletes each key that has only those and what the deletion saw.
//!
//! A leader has, or refuses the keys of, all writes that an earlier one has answered, unless that answered alone. So those are left out.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::protocol::V9;
use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Key, Now, Position, Vector, Version, probe};
use cellmesh_map::Map;
use cellmesh_replica::{Access, Lsn, Note, Notes, Refusal};
use cellmesh_types::Command;
use itertools::Itertools;

use super::other_homes;
use super::takes::{Take, Unheard};
use crate::Service;
use crate::forward::{Job, Ticket};
use crate::leaders::lease::Line;
use crate::wire::{Deletion, Deletions, Doubted};
use crate::work::{Executor, Ran, Stop, Work};

/// They read as notes of tokens whose user has no name, and so are deleted when those are.
const DELETION_PREFIX: &[u8] = b"once1/user/\0deletion/";
/// Says of an actor that it has answered alone.
const LONE_PREFIX: &[u8] = b"once1/user/\0lone/";
const KEY_BYTES_MAX: usize = u8::MAX as usize;
/// The writes of one question.
const WRITES_MAX: usize = 1024;
/// The time until a home that lacks a write is asked again.
const PAUSE: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(crate) struct TakeBacks {
    line: Line,
    cases: BTreeMap<Blob, Case>,
    /// The keys of which each home has yet to say its last word. They are shared out once there is a map.
    unheard: Option<BTreeMap<CellId, BTreeSet<Blob>>>,
    asked: BTreeMap<u64, (CellId, Vec<Blob>)>,
    asked_count: u64,
    /// The keys with deletions that have yet to be looked at.
    ready: BTreeSet<Blob>,
    due_at: Duration,
}

#[derive(Default)]
struct Case {
    /// The key's led writes, in order.
    dots: Vec<Dot>,
    /// None of them has seen more there.
    known: Vector,
    deletions: Vec<Deletion>,
}

impl Case {
    fn is_ended_by(&self, deletion: &Deletion, version: &Version) -> bool {
        deletion.seen.has(version.dot) || (self.dots.contains(&version.dot) && version.time_ms < deletion.unix_ms)
    }

    /// Whether a deletion would have left nothing, had it seen the led writes.
    fn has_ended(&self, key: &mut dyn Key) -> bool {
        let mut has_ended = true;
        key.scan(b"", &mut |unit| {
            let mut versions = unit.parts.iter().flat_map(|part| &part.versions);
            has_ended = versions.all(|version| self.deletions.iter().any(|it| self.is_ended_by(it, version)));
            if has_ended { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
        });
        has_ended
    }
}

impl TakeBacks {
    pub fn open(executor: &Executor) -> Result<Self, Refusal> {
        let (led, mut cases) = (executor.replica.take_led_writes(), BTreeMap::<Blob, Case>::new());
        for (actor, writes) in &led.writes.into_iter().chunk_by(|(_, dot)| dot.actor) {
            if executor.replica.note(&lone_name(actor))?.is_some() {
                continue;
            }
            for (key, dot) in writes {
                let span = Border::around_key(Position::of(&key), &key);
                let new = || Case { known: led.known.most(&span), ..Case::default() };
                cases.entry(key).or_insert_with(new).dots.push(dot);
            }
        }
        Ok(Self { cases, ..Self::default() })
    }

    /// Takes the answers and asks again. Returns the uptime at which to call it next.
    #[inline]
    pub fn poll(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        if self.cases.is_empty() { None } else { self.advance(service, waker, now) }
    }

    fn advance(&mut self, service: &Service, waker: &Waker, now: Now) -> Option<Duration> {
        let (executor, view) = (&service.executor, service.executor.view.load());
        let map = view.map.as_ref()?;
        let unheard = self.unheard.get_or_insert_with(|| share_out(self.cases.keys(), map, &executor.cell));
        for (ticket, outcome) in self.line.collect(waker) {
            let Ticket::Task(number, _) = ticket else { continue };
            let Some((home, keys)) = self.asked.remove(&number) else { continue };
            for (key, answer) in keys.into_iter().zip(outcome.into_value::<Vec<Deletions>>().unwrap_or_default()) {
                let case = self.cases.get_mut(&key).expect("only cases are asked about");
                // A write that has seen a deletion comes after it.
                case.deletions.extend(answer.unaware.into_iter().filter(|it| !case.known.has(it.dot)));
                case.deletions = std::mem::take(&mut case.deletions).into_iter().unique_by(|it| it.dot).collect();
                self.ready.extend((!case.deletions.is_empty()).then(|| key.clone()));
                if answer.is_final {
                    unheard.entry(home.clone()).or_default().remove(&key);
                }
            }
        }
        let is_held = |key: &Blob| map.range_at(Position::of(key)).member(&executor.cell).is_some();
        self.ready.retain(|key| executor.take_back(key, &self.cases[key], now).is_err() && is_held(key));
        unheard.retain(|home, keys| !keys.is_empty() && map.cell(home).is_some_and(|it| !it.is_retired()));
        if unheard.is_empty() && self.ready.is_empty() && self.asked.is_empty() {
            self.cases.clear();
            return None;
        }
        let is_idle = |home: &CellId| view.linked.contains(home) && self.asked.values().all(|(busy, _)| busy != home);
        let due = Vec::from_iter(unheard.iter().filter(|(home, _)| now.uptime >= self.due_at && is_idle(home)));
        let mut jobs = Vec::new();
        for (home, keys) in due {
            for keys in &keys.iter().cloned().chunks(WRITES_MAX) {
                let keys = keys.collect_vec();
                let last_write = |key: &Blob| Some((key.clone(), *self.cases[key].dots.last()?));
                let work = Work::Deletions(keys.iter().filter_map(last_write).collect());
                self.asked_count += 1;
                self.asked.insert(self.asked_count, (home.clone(), keys));
                jobs.push((Ticket::Task(self.asked_count, 0), Job::ask(work, home.clone()), true));
            }
        }
        if !jobs.is_empty() {
            self.due_at = now.uptime + PAUSE;
            self.line.post(jobs, service, waker, now.uptime);
        }
        Some(now.uptime + PAUSE)
    }
}

fn share_out<'a>(keys: impl Iterator<Item = &'a Blob>, map: &Map, own: &CellId) -> BTreeMap<CellId, BTreeSet<Blob>> {
    let with_homes =
        |key: &'a Blob| other_homes(map.range_at(Position::of(key)), own).map(move |home| (home.clone(), key.clone()));
    keys.flat_map(with_homes).into_grouping_map().collect::<BTreeSet<_>>().into_iter().collect()
}

fn deletion_prefix(key: &[u8]) -> Vec<u8> {
    [DELETION_PREFIX, &[key.len() as u8], key].concat()
}

fn lone_name(actor: Actor) -> Blob {
    [LONE_PREFIX, &actor.0.to_be_bytes()].concat().into()
}

impl Executor {
    /// Whether a cluster client's command replaces what it writes. An increment's version also has the earlier ones in it.
    #[inline]
    pub fn can_take_back(&self, command: &Command, keys: &[&[u8]]) -> bool {
        matches!(command.name, "set" | "setex" | "psetex" | "hset" | "hmset")
            && keys[0].len() <= KEY_BYTES_MAX
            && self.replica.allows(V9)
    }

    /// Saves that a cluster client may get a reply which no other home knows of. No such reply leaves until this says that it is on disk.
    #[cold]
    pub fn save_lone_answer(&self) -> bool {
        if !self.replica.allows(V9) {
            return true;
        }
        let (actor, mut noted) = (self.replica.actor(), self.leaders.copies.lone_note.lock());
        if noted.is_none_or(|(its, _)| its != actor) {
            let note = Note { name: lone_name(actor), value: Some(self.tokens.lasting(&())) };
            *noted = self.replica.put_notes_in_reserve(vec![note]).ok().map(|lsn| (actor, lsn));
        }
        noted.is_some_and(|(_, lsn)| lsn <= self.replica.synced())
    }

    /// Notes that a cluster client has deleted all of these keys, which must still be locked.
    pub fn note_deletions(&self, unheard: &[Unheard], keys: &[&[u8]], notes: &mut Notes, now: Now) {
        let view = self.view.load();
        let Some(map) = view.map.as_ref().filter(|_| self.replica.allows(V9)) else { return };
        let unheard = BTreeMap::from_iter(unheard.iter().map(|Unheard(at, home, take)| (*at, (home, take))));
        for key in keys.iter().filter(|key| key.len() <= KEY_BYTES_MAX) {
            let (at, mut silence) = (Position::of(key), self.leaders.silence.lock());
            let Some((home, Take { dot, seen, .. })) = unheard.get(&at) else { continue };
            let heard = Vec::from_iter(other_homes(map.range_at(at), &self.cell).map(|it| silence.of_link(it).0));
            if 2 * heard.iter().filter(|is_heard| **is_heard).count() >= heard.len() {
                silence.count_takes(home, 1);
                let name = [deletion_prefix(key), self.tokens.new_ticket().to_bytes().into()].concat();
                let deletion = Deletion { dot: *dot, seen: seen.clone(), unix_ms: now.unix_ms };
                notes.put(&name, Some(self.tokens.outlasting(&deletion, now)));
            }
        }
    }

    /// Answers [`Work::Deletions`].
    pub fn find_deletions(&self, writes: &[(Blob, Dot)]) -> Result<Ran, Stop> {
        let find = |(key, dot): &(Blob, Dot)| {
            // Once it has the write, each deletion sees it. So that is asked first.
            let write = Doubted { position: Position::of(key), dot: *dot, seen: Vector::default() };
            let (is_final, mut unaware) = (self.merged_at(&[write])?.is_some(), Vec::<Deletion>::new());
            for (_, value) in self.replica.notes(&deletion_prefix(key), b"", usize::MAX)? {
                unaware.push(self.tokens.value_of(&value)?);
            }
            unaware.retain(|it| !it.seen.has(*dot));
            Ok(Deletions { unaware, is_final })
        };
        Ok(Ran::value(&writes.iter().map(find).collect::<Result<Vec<_>, Stop>>()?, Lsn::default(), &[]))
    }

    fn take_back(&self, name: &[u8], case: &Case, now: Now) -> Result<(), Refusal> {
        let del = Command::find(b"del").expect("it is a data command");
        let delete = |locked: &mut [&mut dyn Key], _: &mut Notes| {
            if case.has_ended(&mut *locked[0]) {
                probe!("session: a leader takes back a write whose key was deleted");
                del.run(&[b"del", name], locked);
            }
        };
        self.ahead.execute(&[name], Access::Delete, now, delete).map(drop)
    }
}
