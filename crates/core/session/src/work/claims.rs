//! What a cell knows of its clients' pops, for the leaders that keep [pledges](crate::leaders::Returns) of their elements.
//!
//! Each look has a *claim*. One that may have taken something which no client was given becomes an *orphan*, and is noted on disk.
//! Of all others nothing is kept, so a claim that is neither open nor an orphan was given to its client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Blob, CellId, Now, Position, probe};
use cellmesh_map::Map;
use cellmesh_replica::{Lsn, Note, Refusal};
use cellmesh_types::{Command, Look};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::{Executor, Ran, Step, Stop, Work};
use crate::forward::{Job, Outcome};
use crate::leaders::{Popping, is_unconfirmed};
use crate::wire::{Fate, Ticket};

/// They read as notes of tokens whose user has no name. Each lasts until a leader has been told of it, and then as long as those.
const ORPHAN_PREFIX: &[u8] = b"once1/user/\0orphan/";

#[derive(Default)]
pub(crate) struct Claims {
    /// Those of this run that are open, and the orphans that its disk has refused.
    unsaved: Mutex<BTreeMap<Ticket, Fate>>,
    /// The homes that may have a pledge for an orphan of this field cell. They cannot ask until it has dialed them.
    pub uncalled: Mutex<BTreeSet<CellId>>,
    /// Where its orphans' keys lie, with all homes that it has known there. A pledge moves with its range.
    homes: Mutex<BTreeMap<Position, BTreeSet<CellId>>>,
}

/// A pop, or one look of one that waits. It becomes an orphan if it is dropped before its reply has left the cell.
pub(crate) struct Claim {
    executor: Arc<Executor>,
    ticket: Ticket,
    positions: SmallVec<[Position; 2]>,
    /// Whether a leader runs it, and not this cell by itself.
    is_decided: bool,
    taken: Taken,
    /// What a pop has removed that has run here with no pledge. It gets one only if it becomes an orphan.
    unpledged: Option<Box<Popping>>,
    is_settled: bool,
}

/// What a pop has taken.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Taken {
    Nothing,
    InReply,
    Unknown,
}

impl Claim {
    /// Gives a command's job a claim, if it is a pop that can be undone.
    #[inline]
    pub fn open(executor: &Arc<Executor>, (command, job): (&Command, &mut Job)) -> Option<Self> {
        let Work::Script(script) = &mut job.work else { return None };
        command.can_be_undone().then(|| {
            let (executor, ticket, positions) = (executor.clone(), executor.tokens.new_ticket(), job.positions.clone());
            executor.claims.unsaved.lock().insert(ticket, Fate::Open);
            script.steps.push(Step::Claim(ticket));
            let is_decided = script.decided_at.is_some();
            Self { executor, ticket, positions, is_decided, taken: Taken::Unknown, unpledged: None, is_settled: false }
        })
    }

    /// That of a pop which this cell has run by itself. Its elements are in its reply.
    pub fn of_own(executor: &Arc<Executor>, popping: Popping) -> Self {
        let positions = [Position::of(&popping.0.key)].into_iter().collect();
        let (executor, ticket, unpledged) = (executor.clone(), executor.tokens.new_ticket(), Some(popping.into()));
        Self { executor, ticket, positions, is_decided: false, taken: Taken::InReply, unpledged, is_settled: false }
    }

    /// Takes the outcome of its job. An error says that nothing was taken only if nothing was written.
    pub fn judge(&mut self, outcome: &Outcome) {
        self.taken = match outcome {
            Outcome::Done { reply, written, .. } if reply.starts_with(b"-") => {
                if written.is_some() || is_unconfirmed(reply) { Taken::Unknown } else { Taken::Nothing }
            }
            Outcome::Done { reply, .. } if Look::is_nil(reply) => Taken::Nothing,
            Outcome::Done { .. } => Taken::InReply,
            Outcome::Failed(failure) if failure.to_string().starts_with("UNCERTAIN") => Taken::Unknown,
            Outcome::Failed(_) | Outcome::Chosen(_) => Taken::Nothing,
        };
        self.is_settled = self.taken == Taken::Nothing;
    }

    /// Whether its elements would go back. The core takes none from a field cell that holds their key no more.
    pub fn can_be_withheld(&self) -> bool {
        let is_served = |at: &Position| self.executor.view.load().serves(*at);
        self.is_decided || !self.executor.is_field() || self.positions.iter().all(is_served)
    }

    pub fn taken(&self) -> Taken {
        self.taken
    }

    /// The last byte of the reply with its elements has left the cell.
    pub fn settle(mut self) {
        assert!(self.taken == Taken::InReply, "only elements that are in a reply are given");
        self.is_settled = true;
    }

    fn save_orphan(&self) -> Result<Lsn, Refusal> {
        probe!("session: a pop is an orphan");
        let (executor, view) = (&self.executor, self.executor.view.load());
        let positions = if executor.is_field() && self.is_decided { &self.positions[..] } else { &[] };
        let ranges = view.map.iter().flat_map(|map| positions.iter().map(|at| map.range_at(*at)));
        let homes = BTreeSet::from_iter(ranges.flat_map(|range| range.active_homes()).cloned());
        let value = Some(executor.tokens.lasting(&(&homes, positions)));
        executor.claims.call(homes, positions);
        // The map may have changed meanwhile.
        executor
            .view
            .load()
            .map
            .iter()
            .filter(|it| view.map.as_ref().is_none_or(|old| old.version() != it.version()))
            .for_each(|map| executor.call_new_homes(map));
        executor.leaders.deciding.pledges.stir();
        executor.replica.put_notes_in_reserve(vec![Note { name: orphan_name(self.ticket), value }])
    }
}

impl Drop for Claim {
    fn drop(&mut self) {
        if let Some(popping) = self.unpledged.take() {
            if !self.is_settled {
                self.executor.pledge_late(self.ticket, *popping, self.save_orphan());
            }
            return;
        }
        let is_unsaved = !self.is_settled && self.save_orphan().is_err();
        let mut unsaved = self.executor.claims.unsaved.lock();
        let was = if is_unsaved { unsaved.insert(self.ticket, Fate::Orphan) } else { unsaved.remove(&self.ticket) };
        assert_eq!(was, Some(Fate::Open), "a claim ends once");
    }
}

impl Claims {
    fn call(&self, homes: BTreeSet<CellId>, positions: &[Position]) {
        positions.iter().for_each(|at| self.homes.lock().entry(*at).or_default().extend(homes.iter().cloned()));
        self.uncalled.lock().extend(homes);
    }
}

impl Executor {
    /// Has a field cell call the homes that its orphans' keys have got since.
    pub fn call_new_homes(&self, map: &Map) {
        for (position, known) in &mut *self.claims.homes.lock() {
            for home in map.range_at(*position).active_homes().filter(|home| known.insert((*home).clone())) {
                self.claims.uncalled.lock().insert(home.clone());
                self.leaders.deciding.pledges.stir();
            }
        }
    }

    /// A home has not answered its call. It may yet leave a pledge to the present homes, so those are called with it.
    pub fn call_again(&self, home: CellId) {
        let (view, homes) = (self.view.load(), self.claims.homes.lock());
        let positions = homes.iter().filter(|(_, known)| known.contains(&home));
        let ranges = positions.filter_map(|(at, _)| Some(view.map.as_ref()?.range_at(*at)));
        self.claims.uncalled.lock().extend(ranges.flat_map(|range| range.active_homes()).chain([&home]).cloned());
    }

    /// Takes up the orphans of a field cell's earlier runs.
    pub(super) fn reopen_claims(&self) -> Result<(), Refusal> {
        for (_, value) in self.replica.notes(ORPHAN_PREFIX, b"", if self.is_field() { usize::MAX } else { 0 })? {
            // The positions follow the homes, unless a leader has been told or release 0.8.0 has made the note.
            let positions = self.tokens.value_of::<(BTreeSet<CellId>, Vec<Position>)>(&value).unwrap_or_default().1;
            self.claims.call(self.tokens.value_of(&value)?, &positions);
        }
        Ok(())
    }

    /// Says what has become of these claims of this cell. Only an open one may yet have another answer.
    pub(super) fn tell_fates(&self, tickets: &[Ticket], now: Now) -> Result<Ran, Stop> {
        let mut told = Vec::new();
        let fate = |ticket: &Ticket| {
            // An orphan is noted before it ceases to be open.
            if let Some(fate) = self.claims.unsaved.lock().get(ticket) {
                return Ok(*fate);
            }
            let name = orphan_name(*ticket);
            let Some(note) = self.replica.note(&name)? else { return Ok(Fate::Given) };
            let value = self.tokens.to_outlasting::<BTreeSet<CellId>>(&note, now)?;
            told.extend(value.is_some().then_some(Note { name, value }));
            Ok(Fate::Orphan)
        };
        let fates = tickets.iter().map(fate).collect::<Result<Vec<_>, Refusal>>()?;
        // A disk that refuses this only keeps them for longer.
        (!told.is_empty()).then(|| self.replica.put_notes(told));
        Ok(Ran::value(&fates, Lsn::default(), &[]))
    }
}

fn orphan_name(ticket: Ticket) -> Blob {
    [ORPHAN_PREFIX, &ticket.to_bytes()].concat().into()
}
