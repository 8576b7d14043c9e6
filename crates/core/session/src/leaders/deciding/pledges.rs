//! A leader keeps what a pop has taken as a *pledge*, in the pop's own record, until it knows that a client has been given that.
//!
//! So an answer may be late or lost, and the leader may crash. [`Returns`](super::Returns) settles the pledges.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Waker;

use cellmesh_crdt::{Actor, Blob, Border, CellId, Dot, Now, Position, Span, protocol};
use cellmesh_map::Stretch;
use cellmesh_replica::{Lsn, Note, Notes, Refusal};
use cellmesh_types::{Precedent, Undoing};
use itertools::Itertools;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Mandate;
use super::doubts::Grounds;
use crate::wire::Ticket;
use crate::work::{Executor, Ran, Stop};

/// They read as notes of tokens whose user has no name, but the sweep of those passes over them.
const PLEDGE_PREFIX: &[u8] = b"once1/user/\0pledge/";
/// From protocol 9 on: says that a pledge is an orphan's, and how many of its pieces have gone back.
const PROGRESS_PREFIX: &[u8] = b"once1/user/\0pledge-progress/";

/// Why a pledge ends. Nothing else ends one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum End {
    /// The reply has left its client's cell, or that cell has died with it.
    Given,
    /// Each element has gone back, or another leader has taken it too, or it has been given up by itself.
    Settled,
    /// An heir keeps it now.
    HandedOn,
    /// Its elements may be lost, for this reason.
    GivenUp(&'static str),
}

/// What a pop has removed: what puts it back, what tells each element from others, and their precedents.
pub(crate) type Popping = (Undoing, Vec<u64>, Vec<Precedent>);

/// The value of a pledge's note.
#[derive(Serialize, Deserialize)]
pub(super) struct Pledge {
    origin: CellId,
    claim: Ticket,
    run: Actor,
    /// There are none if no other home could have led.
    pub grounds: Option<Grounds>,
    pub undoing: Undoing,
    /// What tells each of its elements from all others of their key.
    pub elements: Vec<u64>,
    /// The writes that came with them.
    pub precedents: Vec<Precedent>,
    /// Whether the pop is known to have no rival. That is saved only for a pledge that lasts.
    is_sure: bool,
    /// The cell that it may have been sent to, and that may be settling it. Only that one's retirement frees it for another.
    heir: Option<CellId>,
}

/// What is kept of a pledge in memory.
#[derive(Clone)]
pub(crate) struct Pledged {
    /// The cell of the pop's client, and its claim there.
    pub(super) origin: CellId,
    pub(super) claim: Ticket,
    pub(super) position: Position,
    /// The pop. After a restart it is the last write of the pop's run there.
    pub(super) dot: Dot,
    pub(super) lsn: Lsn,
    /// Whether the pop has no rival, once that is known.
    stands: Arc<OnceLock<bool>>,
    is_of_this_run: bool,
    /// Whether its note says that it stands.
    pub(super) is_saved_as_sure: bool,
    pub(super) heir: Option<CellId>,
    /// Whether another leader has taken some of its elements too, and it waits only for its client's cell.
    pub(super) has_rival: bool,
    /// How many rounds of questions it has seen.
    pub(super) round_count: u8,
    /// How many pieces an earlier run has put back, if that knew it to be an orphan's.
    pub(super) returned_count: Option<usize>,
}

/// A cell's pledges, by [`Pledged::id`].
#[derive(Default)]
pub(crate) struct Pledges {
    pub(super) all: Mutex<BTreeMap<Ticket, Pledged>>,
    /// Whether they are being looked at from time to time.
    pub(super) are_watched: AtomicBool,
    pub(super) waker: OnceLock<Waker>,
    /// How many elements this run has given up.
    pub given_up_count: AtomicU64,
}

/// Whether this note belongs to a pledge, and so must stay until that ends.
pub(crate) fn is_of_pledge(name: &[u8]) -> bool {
    name.starts_with(PLEDGE_PREFIX) || name.starts_with(PROGRESS_PREFIX)
}

fn progress_name(id: Ticket) -> Blob {
    [PROGRESS_PREFIX, &id.to_bytes()].concat().into()
}

fn pledge_name(id: Ticket) -> Blob {
    [PLEDGE_PREFIX, &id.to_bytes()].concat().into()
}

impl Pledged {
    /// As its note has it.
    fn of(Pledge { origin, claim, undoing, is_sure, heir, .. }: Pledge, dot: Dot, lsn: Lsn) -> Self {
        let (position, stands) =
            (Position::of(&undoing.key), Arc::new(if is_sure { true.into() } else { OnceLock::new() }));
        Self {
            origin,
            claim,
            position,
            dot,
            lsn,
            stands,
            is_of_this_run: false,
            is_saved_as_sure: is_sure,
            heir,
            has_rival: false,
            round_count: 0,
            returned_count: None,
        }
    }

    pub fn id(&self) -> Ticket {
        self.claim.of(&self.origin)
    }

    /// Whether its decision has ended unconfirmed, so that its reply has never left.
    pub(super) fn is_unanswered(&mut self) -> bool {
        self.is_of_this_run && Arc::get_mut(&mut self.stands).is_some_and(|stands| stands.get() != Some(&true))
    }

    pub(super) fn is_sure(&self) -> bool {
        self.stands.get() == Some(&true)
    }

    /// Whether only an earlier run could have said if it stands.
    pub(super) fn is_forgotten(&self) -> bool {
        !self.is_of_this_run && !self.is_sure()
    }

    /// Every cell that could have taken one of its elements has said that it has not.
    pub(super) fn clear(&self) {
        self.stands.get_or_init(|| true);
    }
}

impl Pledges {
    /// Takes one whose record has been made.
    pub fn add(&self, pledged: Pledged, (dot, lsn): (Dot, Lsn)) {
        self.all.lock().insert(pledged.id(), Pledged { dot, lsn, ..pledged });
        self.stir();
    }

    pub fn stir(&self) {
        if !self.are_watched.swap(true, Ordering::AcqRel) {
            self.waker.get().into_iter().for_each(Waker::wake_by_ref);
        }
    }

    /// Whether it is kept, and another leader may have taken its elements too.
    pub(super) fn is_unsure(&self, id: Ticket) -> bool {
        self.all.lock().get(&id).is_some_and(|it| !it.is_sure())
    }

    /// Whether one could be lost if this cell ceased to be a home of the span now. A cell with no range may be retired at once.
    pub fn bind_to(&self, span: &Span) -> bool {
        self.all.lock().values().any(|it| !it.has_rival && span.contains(&Border::before(it.position)))
    }

    /// Whether any such lies in the stretch.
    pub(super) fn are_unsure_in(&self, stretch: Stretch) -> bool {
        self.all.lock().values().any(|it| stretch.contains(it.position) && !it.is_sure())
    }
}

impl Executor {
    /// Saves the pledge of a pop that has taken these elements, and still has its keys locked.
    pub fn pledge(
        &self,
        mandate: Option<&Mandate>,
        (origin, claim): (&CellId, Ticket),
        (undoing, elements, precedents): Popping,
        notes: &mut Notes,
        now: Now,
    ) -> Pledged {
        let (position, run) = (Position::of(&undoing.key), self.replica.actor());
        let (grounds, stands) = mandate.and_then(|it| it.minutes.pending.as_ref()?.grounds_at(position)).unzip();
        let (origin, is_sure) = (origin.clone(), grounds.is_none());
        let pledge = Pledge { origin, claim, run, grounds, undoing, elements, precedents, is_sure, heir: None };
        notes.put(&pledge_name(claim.of(&pledge.origin)), Some(self.tokens.outlasting(&pledge, now)));
        let (dot, stands) = (Dot { actor: run, sequence: 0 }, stands.unwrap_or_else(|| Arc::new(true.into())));
        Pledged { stands, is_of_this_run: true, ..Pledged::of(pledge, dot, Lsn::default()) }
    }

    /// Saves the pledge of a pop that this cell has run by itself, once its claim is saved as an orphan.
    pub fn pledge_late(&self, claim: Ticket, (undoing, elements, precedents): Popping, orphaned: Result<Lsn, Refusal>) {
        let (origin, run) = (self.cell.clone(), self.replica.actor());
        let pledge =
            Pledge { origin, claim, run, grounds: None, undoing, elements, precedents, is_sure: true, heir: None };
        let note = Note { name: pledge_name(claim.of(&self.cell)), value: Some(self.tokens.lasting(&pledge)) };
        match orphaned.and_then(|_| self.replica.put_notes_in_reserve(vec![note])) {
            Ok(lsn) => self.take_up_pledge(pledge, lsn),
            Err(refusal) => self.give_up_elements(&pledge.undoing.key, pledge.elements.len(), &refusal.to_string()),
        }
    }

    pub(super) fn read_pledge(&self, id: Ticket) -> Result<Option<Pledge>, Refusal> {
        self.replica.note(&pledge_name(id))?.map(|value| self.tokens.value_of(&value)).transpose()
    }

    /// Saves that a pledge stands, and its heir. Neither may be forgotten in a restart.
    pub(super) fn save_as_sure(&self, id: Ticket, heir: Option<CellId>, now: Now) -> Result<(), Refusal> {
        let Some(pledge) = self.read_pledge(id)? else { return Ok(()) };
        let value = Some(self.tokens.outlasting(&Pledge { is_sure: true, heir: heir.clone(), ..pledge }, now));
        let lsn = self.replica.put_notes_in_reserve(vec![Note { name: pledge_name(id), value }])?;
        let mut all = self.leaders.deciding.pledges.all.lock();
        all.entry(id).and_modify(|it| (it.is_saved_as_sure, it.heir, it.lsn) = (true, heir, lsn));
        Ok(())
    }

    /// Takes up the pledges of earlier runs.
    pub fn reopen_pledges(&self) -> Result<(), Refusal> {
        for (_, value) in self.replica.notes(PLEDGE_PREFIX, b"", usize::MAX)? {
            self.take_up_pledge(self.tokens.value_of(&value)?, Lsn::default());
        }
        for (id, pledged) in self.leaders.deciding.pledges.all.lock().iter_mut() {
            let progress = self.replica.note(&progress_name(*id))?;
            pledged.returned_count = progress.map(|value| self.tokens.value_of(&value)).transpose()?;
        }
        Ok(())
    }

    /// The note that says how many pieces of an orphan's pledge have gone back.
    pub(super) fn progress_note(&self, id: Ticket, returned_count: usize) -> Option<Note> {
        let note = || Note { name: progress_name(id), value: Some(self.tokens.lasting(&returned_count)) };
        self.replica.allows(protocol::V9).then(note)
    }

    /// Logs and counts elements that will never go back.
    pub(super) fn give_up_elements(&self, key: &[u8], count: usize, reason: &str) {
        self.leaders.deciding.pledges.given_up_count.fetch_add(count as u64, Ordering::Relaxed);
        self.host.note_unreturned(key, count, reason, true);
    }

    /// Deletes these pledges, and other notes with them.
    pub(super) fn end_pledges(&self, ids: &[Ticket], end: End, others: Vec<Blob>) {
        if ids.is_empty() {
            return;
        }
        if let End::GivenUp(reason) = end {
            for pledge in ids.iter().map(|id| self.read_pledge(*id).ok().flatten()) {
                let (key, count) = pledge.map_or((Blob::default(), 1), |it| (it.undoing.key, it.elements.len()));
                self.give_up_elements(&key, count, reason);
            }
        }
        let may_have_progress = matches!(end, End::Settled | End::GivenUp(_)) && self.replica.allows(protocol::V9);
        let progress = ids.iter().filter(|_| may_have_progress).map(|id| progress_name(*id));
        let names = ids.iter().map(|id| pledge_name(*id)).chain(progress).chain(others);
        // A disk that fails now has them settled again after its restart.
        drop(self.replica.put_notes_in_reserve(names.map(|name| Note { name, value: None }).collect()));
        let mut all = self.leaders.deciding.pledges.all.lock();
        ids.iter().for_each(|id| _ = all.remove(id));
    }

    /// Takes over the pledges of a cell that leaves their ranges. Their pops have no rivals.
    pub fn inherit_pledges(&self, values: &[Blob], now: Now) -> Result<Ran, Stop> {
        let as_own = |pledge| Pledge { grounds: None, is_sure: true, heir: None, ..pledge };
        let pledges = values.iter().map(|value| postcard::from_bytes(value).map(as_own));
        let pledges: Vec<_> = pledges.try_collect().map_err(|_| "ERR a pledge is malformed".to_owned())?;
        let note = |it: &Pledge| Note {
            name: pledge_name(it.claim.of(&it.origin)),
            value: Some(self.tokens.outlasting(it, now)),
        };
        let lsn = self.replica.put_notes(pledges.iter().map(note).collect())?;
        pledges.into_iter().for_each(|pledge| self.take_up_pledge(pledge, lsn));
        Ok(Ran::value(&(), lsn, &[]))
    }

    fn take_up_pledge(&self, pledge: Pledge, lsn: Lsn) {
        let (position, run) = (Position::of(&pledge.undoing.key), pledge.run);
        let span = Border::around(position..=position);
        let dot = Dot { actor: run, sequence: self.replica.latest(&span).0.most(&span).get(run) };
        self.leaders.deciding.pledges.add(Pledged::of(pledge, dot, lsn), (dot, lsn));
    }
}
