//! What a cell knows of its clients' pops, for the leaders that keep [pledges](crate::leaders::Returns) of their elements.
//!
//! Each look has a *claim*. One that may have taken something which no client was given becomes an *orphan*, and is noted on disk.
//! Of all others nothing is kept, so a claim that is neither open nor an orphan was given to its client.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cellmesh_crdt::{Blob, CellId, Now, Position, probe};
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
}

/// A pop, or one look of one that waits. It becomes an orphan if it is dropped before its reply has left the cell.
pub(crate) struct Claim {
    executor: Arc<Executor>,
    ticket: Ticket,
    positions: SmallVec<[Position; 2]>,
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
    /// Gives a command's job a claim, if it is a pop that a leader decides.
    #[inline]
    pub fn open(executor: &Arc<Executor>, (command, job): (&Command, &mut Job)) -> Option<Self> {
        let Work::Script(script) = &mut job.work else { return None };
        (script.decided_at.is_some() && command.can_be_undone()).then(|| {
            let (executor, ticket, positions) = (executor.clone(), executor.tokens.new_ticket(), job.positions.clone());
            executor.claims.unsaved.lock().insert(ticket, Fate::Open);
            script.steps.push(Step::Claim(ticket));
            Self { executor, ticket, positions, taken: Taken::Unknown, unpledged: None, is_settled: false }
        })
    }

    /// That of a pop which this cell has run by itself. Its elements are in its reply.
    pub fn of_own(executor: &Arc<Executor>, popping: Popping) -> Self {
        let (executor, ticket, unpledged) = (executor.clone(), executor.tokens.new_ticket(), Some(popping.into()));
        Self { executor, ticket, positions: SmallVec::new(), taken: Taken::InReply, unpledged, is_settled: false }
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
        let ranges = view.map.iter().flat_map(|map| self.positions.iter().map(|at| map.range_at(*at)));
        let homes = ranges.flat_map(|range| range.active_homes()).filter(|_| executor.is_field());
        let homes = BTreeSet::from_iter(homes.cloned());
        let value = Some(executor.tokens.lasting(&homes));
        executor.claims.uncalled.lock().extend(homes);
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

impl Executor {
    /// Takes up the orphans of a field cell's earlier runs.
    pub(super) fn reopen_claims(&self) -> Result<(), Refusal> {
        for (_, value) in self.replica.notes(ORPHAN_PREFIX, b"", if self.is_field() { usize::MAX } else { 0 })? {
            self.claims.uncalled.lock().extend(self.tokens.value_of::<BTreeSet<CellId>>(&value)?);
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
