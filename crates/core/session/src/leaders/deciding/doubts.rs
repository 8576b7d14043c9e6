//! A token's decision is *in doubt* until it is confirmed, and its repeats get `UNCERTAIN` meanwhile. So is one that has lost to an unconfirmed one.
//!
//! That is noted in the decision's own record. A doubt may outlast its lease or its cell's run. Then the other homes are asked, and it ends once
//! all have the write and none has made a *rival*: a decision on one of its keys, of which neither saw the other. With a rival it stays for good.
//!
//! A pop with no token has a doubt too, in memory only. If its lease is lost, its reply waits for the homes' verdict, so that its element keeps its turn.
//!
//! So a leader notes its decisions' keys, unless every other home has promised it the lease and said that it has no doubt there.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Now, Position, Span, Vector, probe};
use cellmesh_map::{DiskId, Map, Status, Stretch};
use cellmesh_replica::{Lsn, Note, Refusal, Replica};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::lease::Seat;
use super::takes::{Take, Watched};
use super::{Deciding, Mandate, other_homes};
use crate::forward::{Job, Outcome};
use crate::wire::{Doubted, Rivalry};
use crate::work::{Executor, Ran, Stop, Token, Work};

/// They read as notes of tokens whose user has no name, and so are deleted when those are.
const DOUBT_PREFIX: &[u8] = b"once1/user/\0doubt/";
const RIVAL_PREFIX: &[u8] = b"once1/user/\0rival/";
/// Beyond so many keys, a lease notes whole hash slots.
const NOTED_KEYS_MAX: usize = 4096;
const ASK_PAUSE: Duration = Duration::from_millis(100);

/// The value of a doubt's note, until a rival is found.
#[derive(Serialize, Deserialize)]
pub(crate) struct Doubt {
    origin: CellId,
    token: Token,
    grounds: Grounds,
}

/// What the homes judge a decision by.
#[derive(Serialize, Deserialize)]
pub(super) struct Grounds {
    run: Actor,
    /// Where its keys lie, and which writes of core cells it saw there.
    seen: Vec<(Position, Vector)>,
    /// The other homes, with the disks that would have their notes.
    homes: BTreeMap<CellId, Option<DiskId>>,
}

/// The value of the note of a decision that may be a rival.
#[derive(Serialize, Deserialize)]
struct Rival {
    /// No earlier write of its cell there reaches this one.
    dot: Dot,
    seen: Vector,
}

/// A cell's doubts, from before their decisions run.
#[derive(Default)]
pub(super) struct Doubts {
    cases: BTreeMap<u64, Case>,
    count: u64,
}

struct Case {
    grounds: Grounds,
    /// That of its note, if it has a token.
    name: Option<Blob>,
    stands: Arc<OnceLock<bool>>,
    /// None until it has run.
    writes: Option<Vec<Doubted>>,
    /// Once its decision is waited for no longer.
    inquiry: Option<Inquiry>,
}

#[derive(Default)]
struct Inquiry {
    asked: BTreeSet<CellId>,
    cleared: BTreeSet<CellId>,
    due_at: Duration,
}

/// A doubt whose decision may yet be confirmed. If a token's is dropped, the homes are asked.
pub(super) struct Pending(Arc<Mutex<Doubts>>, u64, Arc<OnceLock<bool>>);

/// What goes into a decision's record if it writes.
#[derive(Default)]
pub(super) struct Minutes {
    pub rival_notes: Vec<Note>,
    pub doubt_note: Option<Note>,
    pub pending: Option<Pending>,
    pub watched: Vec<Watched>,
    /// Where it may be a rival.
    noted: Vec<(Arc<Seat>, Stretch)>,
}

impl Doubt {
    pub fn name(origin: &CellId, token: &Token) -> Blob {
        let whose = postcard::to_stdvec(&(origin, &token.user)).expect("a name is plain data");
        [DOUBT_PREFIX, &whose, &token.text].concat().into()
    }
}

impl Grounds {
    pub fn homes(&self) -> impl Iterator<Item = &CellId> {
        self.homes.keys()
    }

    pub fn disk_of(&self, home: &CellId) -> Option<DiskId> {
        self.homes.get(home).copied().flatten()
    }

    pub fn writes(&self, dot_at: impl Fn(Position) -> Option<Dot>) -> Vec<Doubted> {
        let write = |(position, seen): &(Position, Vector)| {
            Some(Doubted { position: *position, dot: dot_at(*position)?, seen: seen.clone() })
        };
        self.seen.iter().filter_map(write).collect()
    }
}

impl Doubts {
    pub fn lie_in(&self, stretch: Stretch) -> bool {
        self.cases.values().flat_map(|case| &case.grounds.seen).any(|(at, _)| stretch.contains(*at))
    }
}

impl Minutes {
    /// The decision has run. `dot_at` gives the write that its reply rests on.
    pub fn close(self, has_written: bool, dot_at: impl Fn(Position) -> Option<Dot>) -> Option<Pending> {
        let noted = self.noted.into_iter().filter(|_| has_written);
        noted.for_each(|(seat, stretch)| _ = seat.state.lock().noted.insert(stretch));
        let Pending(doubts, number, _) = self.pending.as_ref()?;
        doubts.lock().cases.entry(*number).and_modify(|case| case.writes = Some(case.grounds.writes(dot_at)));
        self.pending
    }
}

impl Pending {
    /// Its grounds for one key, and what will say whether it stands.
    pub fn grounds_at(&self, position: Position) -> Option<(Grounds, Arc<OnceLock<bool>>)> {
        let doubts = self.0.lock();
        let Grounds { run, seen, homes } = &doubts.cases.get(&self.1)?.grounds;
        let seen = seen.iter().filter(|(at, _)| *at == position).cloned().collect();
        Some((Grounds { run: *run, seen, homes: homes.clone() }, self.2.clone()))
    }

    /// Ends the doubt. Returns the place in the log from which on a repeat gets the reply.
    pub fn confirm(self, replica: &Replica) -> Lsn {
        self.2.get_or_init(|| true);
        let case = self.0.lock().cases.remove(&self.1);
        let Some(name) = case.and_then(|case| case.name) else { return Lsn::default() };
        // A disk that fails now has the homes asked after its restart.
        replica.put_notes_in_reserve(vec![Note { name, value: None }]).unwrap_or_default()
    }

    /// Whether a decision whose lease is lost stands all the same. It is not known while the homes are asked.
    pub fn poll_verdict(&self, deciding: &Deciding) -> Option<bool> {
        let cases = &mut self.0.lock().cases;
        let Some(case) = cases.get_mut(&self.1) else { return Some(self.2.get() == Some(&true)) };
        // A token's client can ask again.
        if case.name.is_some() || case.writes.as_ref().is_none_or(Vec::is_empty) {
            return Some(false);
        }
        if case.inquiry.is_none() {
            case.inquiry = Some(Inquiry::default());
            deciding.stir();
        }
        None
    }
}

impl Drop for Pending {
    fn drop(&mut self) {
        let cases = &mut self.0.lock().cases;
        match cases.get_mut(&self.1).filter(|case| case.writes.is_some() && case.name.is_some()) {
            Some(case) => case.inquiry = Some(Inquiry::default()),
            None => drop(cases.remove(&self.1)),
        }
    }
}

fn rival_prefix(Stretch { start, end }: Stretch) -> Vec<u8> {
    [RIVAL_PREFIX, &start.0.to_be_bytes(), &end.0.to_be_bytes()].concat()
}

/// The two stretches by which a key may be noted.
fn stretches_of(at: Position) -> [Stretch; 2] {
    [Stretch { start: at, end: at }, Position::of_hash_slots(at.hash_slot()..=at.hash_slot()).into()]
}

impl Executor {
    /// Takes up the doubts of earlier runs.
    pub fn reopen_doubts(&self) -> Result<(), Refusal> {
        let doubts = &mut *self.leaders.deciding.doubts.lock();
        for (_, value) in self.replica.notes(DOUBT_PREFIX, b"", usize::MAX)? {
            let Ok(Some(Doubt { origin, token, grounds })) = self.tokens.value_of(&value) else { continue };
            let mut writes = grounds.writes(|at| self.tokens.own_write(&origin, &token, at));
            // A loser has written nothing, and may have shown any write of its run.
            if writes.is_empty() {
                writes = grounds.writes(|at| {
                    let span = Border::around(at..=at);
                    self.replica.latest(&span).0.most(&span).dots().find(|dot| dot.actor == grounds.run)
                });
            }
            // Its range has gone, so nobody can be asked.
            if !writes.is_empty() {
                doubts.count += 1;
                let (name, writes, inquiry) =
                    (Some(Doubt::name(&origin, &token)), Some(writes), Some(Inquiry::default()));
                doubts.cases.insert(doubts.count, Case { grounds, name, stands: Arc::default(), writes, inquiry });
            }
        }
        Ok(())
    }

    /// The writes of core cells that this cell's next write in the span will have seen.
    pub(super) fn seen_of_core(&self, map: &Map, span: &Span) -> Vector {
        let known = self.knowledge_shown(span).least(span);
        Vector::from_iter(map.cells().filter(|cell| cell.is_core()).flat_map(|cell| known.dots_of(cell.name())))
    }

    /// A dot that no earlier write of this run in the span reaches.
    pub(super) fn next_dot_in(&self, span: &Span) -> Dot {
        let actor = self.replica.actor();
        Dot { actor, sequence: self.replica.latest(span).0.most(span).get(actor) + 1 }
    }

    /// Prepares the notes of a decision, which may be under a token that `origin` took. Ask [`Mandate::holds`] after it.
    pub fn take_minutes(
        &self,
        mandate: &mut Mandate,
        (origin, token): (&CellId, Option<&Token>),
        is_pop: bool,
        now: Now,
    ) {
        let view = self.view.load();
        let Some(map) = view.map.as_ref().filter(|_| mandate.needs_copy()) else { return };
        let seen_in = |span: &Span| self.seen_of_core(map, span);
        let span_of = |key: &Blob| Border::around_key(Position::of(key), key);
        let next_in = |span: &Span| self.next_dot_in(span);
        let (minutes, mut noted) = (&mut mandate.minutes, BTreeSet::new());
        for (seat, key) in &mandate.seats {
            let mut state = seat.state.lock();
            if seat
                .others
                .iter()
                .all(|home| state.is_promised_by(home, now.uptime) && !state.with_doubts.contains(home))
            {
                state.noted.clear();
                state.take_counts.clear();
                continue;
            }
            let both @ [point, hash_slot] = stretches_of(Position::of(key));
            let stretch = if state.noted.len() + noted.len() < NOTED_KEYS_MAX { point } else { hash_slot };
            let is_new = !both.iter().any(|it| state.noted.contains(it)) && noted.insert(stretch);
            drop(state);
            let take = Take { dot: next_in(&span_of(key)), seen: seen_in(&span_of(key)), pledge: None };
            minutes.watched.push((point.start, seat.clone(), take));
            if is_new {
                let span = if stretch == point { span_of(key) } else { stretch.span() };
                let dot = next_in(&span);
                let number = postcard::to_stdvec(&self.tokens.new_ticket()).expect("a ticket is plain data");
                let value = Some(self.tokens.outlasting(&Rival { dot, seen: seen_in(&span) }, now));
                minutes.rival_notes.push(Note { name: [rival_prefix(stretch), number].concat().into(), value });
                minutes.noted.push((seat.clone(), stretch));
            }
        }
        if token.is_none() && !is_pop {
            return;
        }
        let seen = mandate.seats.iter().map(|(_, key)| (Position::of(key), seen_in(&span_of(key)))).collect();
        let homes = mandate.seats.iter().flat_map(|(seat, _)| &seat.others).unique();
        let homes = homes.map(|home| (home.clone(), view.disk_of(home))).collect();
        let (mut grounds, name) =
            (Grounds { run: self.replica.actor(), seen, homes }, token.map(|it| Doubt::name(origin, it)));
        if let Some((token, name)) = token.zip(name.clone()) {
            let doubt = Doubt { origin: origin.clone(), token: token.clone(), grounds };
            minutes.doubt_note = Some(Note { name, value: Some(self.tokens.outlasting(&Some(&doubt), now)) });
            grounds = doubt.grounds;
        }
        let stands = Arc::<OnceLock<bool>>::default();
        let doubts = &mut *self.leaders.deciding.doubts.lock();
        doubts.count += 1;
        doubts.cases.insert(doubts.count, Case { grounds, name, stands: stands.clone(), writes: None, inquiry: None });
        minutes.pending = Some(Pending(self.leaders.deciding.doubts.clone(), doubts.count, stands));
    }

    /// Ends the doubts that all have cleared. Returns the questions that are due, each with its doubt's number and its cell, and when to call again.
    pub(super) fn inquire(&self, now: Now) -> (Vec<(Job, u64, CellId)>, Option<Duration>) {
        let (view, mut questions, mut due_at) = (self.view.load(), Vec::new(), None);
        let Some(map) = &view.map else { return (questions, None) };
        self.leaders.deciding.doubts.lock().cases.retain(|number, Case { grounds, name, stands, writes, inquiry }| {
            let Some((writes, inquiry)) = writes.as_ref().zip(inquiry.as_mut()) else {
                due_at = Some(now.uptime + ASK_PAUSE);
                return true;
            };
            let witnesses = self.witnesses(map, grounds, writes);
            let is_home = witnesses.is_some();
            let cells = &witnesses.unwrap_or_default() - &inquiry.cleared;
            if cells.is_empty() {
                self.end_doubt((name, stands), is_home, now);
                return false;
            }
            if now.uptime >= inquiry.due_at {
                inquiry.due_at = now.uptime + ASK_PAUSE;
                for cell in cells.into_iter().filter(|cell| inquiry.asked.insert(cell.clone())) {
                    let work = Work::Rivals(grounds.disk_of(&cell), writes.clone());
                    questions.push((Job::ask(work, cell.clone()), *number, cell));
                }
            }
            due_at = Some(now.uptime + ASK_PAUSE);
            true
        });
        (questions, due_at)
    }

    /// The cells that may have made a rival of these writes, if they would know. Leaders note nothing for the sake of a cell that is no home.
    pub(super) fn witnesses(&self, map: &Map, grounds: &Grounds, writes: &[Doubted]) -> Option<BTreeSet<CellId>> {
        let ranges = || writes.iter().map(|write| map.range_at(write.position));
        let homes = ranges().flat_map(|range| other_homes(range, &self.cell)).chain(grounds.homes.keys());
        // Any core cell may have been a home meanwhile.
        let mut cells = self.leaders.up();
        cells.extend(homes.filter(|home| map.cell(home).is_some_and(|it| !it.is_retired())).cloned());
        cells.remove(&self.cell);
        ranges().all(|range| range.member(&self.cell).is_some()).then_some(cells)
    }

    /// Takes a cell's answer about the doubt with this number.
    pub(super) fn hear_rivalry(&self, number: u64, cell: CellId, outcome: Outcome, now: Now) {
        let cases = &mut self.leaders.deciding.doubts.lock().cases;
        let Some(inquiry) = cases.get_mut(&number).and_then(|case| case.inquiry.as_mut()) else { return };
        inquiry.asked.remove(&cell);
        match outcome.into_value() {
            Ok(Rivalry::None) => _ = inquiry.cleared.insert(cell),
            Ok(Rivalry::Possible) => {
                cases.remove(&number).iter().for_each(|it| self.end_doubt((&it.name, &it.stands), false, now))
            }
            Ok(Rivalry::NotYetKnown) | Err(_) => {}
        }
    }

    fn end_doubt(&self, (name, verdict): (&Option<Blob>, &OnceLock<bool>), stands: bool, now: Now) {
        verdict.get_or_init(|| stands);
        let Some(name) = name.clone() else { return };
        probe!("session: the homes settle a token's doubt");
        let value = (!stands).then(|| self.tokens.outlasting(&None::<Doubt>, now));
        // A disk that fails now has them asked again after its restart.
        drop(self.replica.put_notes_in_reserve(vec![Note { name, value }]));
    }

    /// The place in the log from which on this cell has those of the writes that it is a home of, if it has them all.
    pub(super) fn merged_at(&self, writes: &[Doubted]) -> Result<Option<Lsn>, Stop> {
        let (view, mut lsn) = (self.view.load(), Lsn::default());
        let map = view.map.as_ref().ok_or(Stop::NotServed)?;
        let is_complete = writes.iter().all(|&Doubted { position, dot, .. }| {
            let span = Border::around(position..=position);
            let (known, known_at) = self.replica.latest(&span);
            lsn = lsn.max(known_at);
            match map.range_at(position).member(&self.cell) {
                None => true,
                Some(_) if view.serves(position) => known.least(&span).has(dot),
                // It merges and decides no more, and may itself be waiting for the asking cell before it leaves.
                Some(own) => own.status == Status::Leaving,
            }
        });
        Ok(is_complete.then_some(lsn))
    }

    /// Whether this cell was a home with that disk, and has another now.
    pub(super) fn has_lost_notes(&self, disk: Option<DiskId>) -> bool {
        disk.is_some() && disk != self.view.load().disk_of(&self.cell)
    }

    /// Says whether this cell has made a rival of another's decision. `disk` is the one that it had then, if it was a home.
    pub fn find_rivals(&self, disk: Option<DiskId>, writes: &[Doubted]) -> Result<Ran, Stop> {
        // Once it has the write it makes no more rivals, so that is asked first.
        let merged_at = self.merged_at(writes)?;
        let (is_complete, lsn) = (merged_at.is_some(), merged_at.unwrap_or_default());
        let mut has_rival = is_complete && self.has_lost_notes(disk);
        for Doubted { position, dot, seen } in writes {
            for stretch in stretches_of(*position) {
                for (_, value) in self.replica.notes(&rival_prefix(stretch), b"", usize::MAX)? {
                    let rival: Rival = self.tokens.value_of(&value)?;
                    has_rival |= !rival.seen.has(*dot) && !seen.has(rival.dot);
                }
            }
        }
        let rivalry = match is_complete {
            _ if has_rival => Rivalry::Possible,
            true => Rivalry::None,
            false => Rivalry::NotYetKnown,
        };
        Ok(Ran::value(&rivalry, lsn, &[]))
    }
}
