//! Whether this cell may run deciding work now. It may only under a [`lease`], and once it has what the other homes had of the work's keys.
//!
//! The home that has the lease is the key's *leader*. An asking cell only chooses which home to try.

mod case;
mod decision;
mod doubts;
mod express;
mod lease;
mod pledges;
mod promises;
mod returns;
mod rounds;
mod take_backs;
mod takes;
#[cfg(test)]
mod tests;

use std::cell::{Cell, LazyCell};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::task::Waker;
use std::time::Duration;

use cellmesh_crdt::{Actor, Blob, CellId, Knowledge, Now, Position, probe};
use cellmesh_forward::{Work as _, piece_at, succession_at};
use cellmesh_map::{Map, Range};
use cellmesh_replica::Notes;
use cellmesh_types::Command;
pub(crate) use decision::{Decision, Unconfirmed, is_unconfirmed};
pub(crate) use doubts::Doubt;
use doubts::{Doubts, Minutes};
use itertools::Itertools;
use lease::{Entry, Leases, Reach, Seat};
use parking_lot::Mutex;
use pledges::Pledges;
pub(crate) use pledges::{Pledged, Popping, is_of_pledge};
pub(crate) use returns::Returns;
pub(crate) use rounds::Rounds;
use smallvec::SmallVec;
pub(crate) use take_backs::TakeBacks;
pub(crate) use takes::Removed;

use super::Leaders;
use crate::connection::ReadMode;
use crate::work::{Executor, Stop, Work};

/// Work that has waited this long for one lease keeps no others from their bidders.
const TURN_TIME: Duration = Duration::from_secs(1);

pub(crate) struct Deciding {
    leases: Mutex<Leases>,
    /// By their other homes.
    seats_without_lease: Mutex<BTreeMap<Vec<CellId>, Arc<Seat>>>,
    doubts: Arc<Mutex<Doubts>>,
    pub pledges: Pledges,
    /// What is to go out with the next round.
    errands: Mutex<Vec<express::Errand>>,
    /// Whether the leases are to be looked at before their time.
    has_news: AtomicBool,
    waker: OnceLock<Waker>,
}

/// The right to run one piece of deciding work. No lease is given up while it is held.
#[derive(Default)]
pub(crate) struct Mandate {
    /// Each key, with the seat under which its copy is awaited.
    seats: SmallVec<[(Arc<Seat>, Blob); 1]>,
    only_appends: bool,
    minutes: Minutes,
    has_written: Cell<bool>,
    has_saved_doubt: Cell<bool>,
}

/// What work wants a leader for. Several commands want the greatest that any does.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stake {
    /// Only to put its entries in order. It depends on nothing, so it waits for no copy, and for no home that is out of reach.
    Order,
    Decision,
}

impl Stake {
    #[inline]
    pub fn of(command: &Command, args: &[&[u8]]) -> Self {
        let is_blind = command.is_write && (command.only_appends(args) || !command.decides(args));
        if is_blind { Self::Order } else { Self::Decision }
    }

    /// How many of a command's keys its outcome depends on. A move only adds to its second.
    pub fn key_count(command: &Command, args: &[&[u8]]) -> usize {
        match Self::of(command, args) {
            Self::Order => 0,
            Self::Decision if command.name.ends_with("move") || command.name.ends_with("poplpush") => 1,
            Self::Decision => usize::MAX,
        }
    }
}

/// What deciding work asks of a home.
#[derive(Clone, Copy)]
pub(crate) struct Motion<'a> {
    /// The key by which it was sent here. It needs the leases of all its keys with that one's tag.
    pub position: Position,
    pub stake: Stake,
    pub keys: &'a [&'a [u8]],
    /// Those of them whose leases it needs whatever their tags, in order.
    pub decisive: &'a [&'a [u8]],
    /// Whether its cell cannot use the homes that come before this one.
    pub insists: bool,
    pub waited: Duration,
}

impl<'a> Motion<'a> {
    #[inline]
    pub fn of_tag(position: Position, stake: Stake, keys: &'a [&'a [u8]]) -> Self {
        Self { position, stake, keys, decisive: &[], insists: false, waited: Duration::ZERO }
    }
}

impl Deciding {
    pub fn new(run: Actor) -> Self {
        let (seats_without_lease, doubts, pledges, errands, has_news, waker) = Default::default();
        Self { leases: Mutex::new(Leases::new(run)), seats_without_lease, doubts, pledges, errands, has_news, waker }
    }

    /// Has the leases looked at soon.
    pub fn stir(&self) {
        if !self.has_news.swap(true, Ordering::AcqRel) {
            self.waker.get().into_iter().for_each(Waker::wake_by_ref);
        }
    }
}

impl Mandate {
    /// Whether its leases still hold. Ask with the keys locked.
    #[inline]
    pub fn holds(&self, now: Duration) -> bool {
        !self.needs_copy() || self.seats.iter().all(|(seat, _)| now < seat.state.lock().until)
    }

    /// Its work has written, and still has its keys locked.
    pub fn note_write(&self, notes: &mut Notes) {
        if self.needs_copy() && !self.has_written.replace(true) {
            self.seats
                .iter()
                .for_each(|(seat, key)| *seat.state.lock().unconfirmed_counts.entry(byte_of(key)).or_default() += 1);
        }
        let Minutes { rival_notes, doubt_note, .. } = &self.minutes;
        rival_notes.iter().chain(doubt_note).for_each(|note| notes.put(&note.name, note.value.clone()));
    }

    /// Whether a write under it is a [`Decision`].
    #[inline]
    pub fn needs_copy(&self) -> bool {
        !self.only_appends && self.seats.iter().any(|(seat, _)| !seat.others.is_empty())
    }
}

fn byte_of(key: &[u8]) -> u8 {
    Position::of(key).0 as u8
}

fn other_homes<'a>(range: &'a Range, own: &'a CellId) -> impl Iterator<Item = &'a CellId> + Clone {
    range.members().iter().filter(move |member| member.home && member.cell != *own).map(|member| &member.cell)
}

/// Whether asking cells try the one home before the other.
fn comes_before(map: &Map, position: Position, one: &CellId, other: &CellId) -> bool {
    succession_at(map, position)
        .into_iter()
        .find(|home| [one, other].contains(home))
        .map_or(one < other, |it| it == one)
}

impl Leaders {
    fn reach(&self, home: &CellId) -> Reach {
        let (is_heard, is_cut) = self.silence.lock().of_link(home);
        let is_gone = || self.has_stopped(home) && self.silence.lock().is_dark(home, true);
        if is_heard {
            Reach::Heard
        } else if is_gone() || (is_cut && !self.is_up(home)) {
            Reach::Away
        } else {
            Reach::Unheard
        }
    }
}

impl Executor {
    /// The key whose leader must run a session's deciding work on these, unless this cell decides by itself.
    pub fn decided_at(&self, positions: &[Position], mode: ReadMode) -> Option<Position> {
        let is_by_itself = |at: &Position| (self.is_field() || mode == ReadMode::Local) && self.view.load().serves(*at);
        positions.first().copied().filter(|_| !positions.iter().all(is_by_itself))
    }

    /// The least that a decision on this position would wait for its copy.
    pub fn copy_time(&self, position: Position) -> Duration {
        self.leaders.deciding.leases.lock().round_trip_at(position).unwrap_or_default()
    }

    /// Gets the leases for work that has found these keys in an earlier try, or begins to if it cannot run yet.
    pub fn prepare_mandate(
        &self,
        work: &Work,
        found: &[Blob],
        (writer, waited): (u64, Duration),
        now: Now,
    ) -> Result<(), Stop> {
        let Some((script, position)) = work.script().zip(work.decided_at()) else { return Ok(()) };
        let named = work.keys();
        let keys = &named.iter().chain(found).map(Blob::as_ref).sorted().collect_vec()[..];
        let (stake, decisive) = if work.has_program() { (Stake::Decision, keys) } else { (Stake::Order, &[][..]) };
        self.mandate(Motion { position, stake, keys, decisive, insists: script.insists(), waited }, writer, now)
            .map(drop)
    }

    /// The right to decide. It fails with [`Stop::Late`] if another home is to, and with [`Stop::Busy`] while a lease changes hands.
    pub fn mandate(&self, motion: Motion, writer: u64, now: Now) -> Result<Mandate, Stop> {
        let Motion { position, stake, keys, decisive, insists, waited } = motion;
        if self.is_field() {
            return Ok(Mandate::default());
        }
        let view = self.view.load();
        let map = view.map.as_ref().ok_or(Stop::NotServed)?;
        let positions = SmallVec::<[_; 2]>::from_iter(keys.iter().map(|key| Position::of(key)));
        if !positions.iter().all(|at| view.serves(*at)) {
            return Err(Stop::NotServed);
        }
        let range = map.range_at(position);
        if self.must_give_way(range) {
            return Err(Stop::Late);
        }
        let lacks_a_key =
            |home: &CellId| positions.iter().any(|at| map.range_at(*at).active_homes().all(|it| it != home));
        let (tag, is_one_range) = (position.tag_range(), positions.iter().all(|at| range.stretch.contains(*at)));
        // Such work cannot go to the homes that come before this one, so the lease must come here.
        let is_needed = |at: Position| {
            let homes = LazyCell::new(|| succession_at(map, at));
            insists
                || (!is_one_range && homes.iter().take_while(|home| ***home != self.cell).any(|home| lacks_a_key(home)))
                || (!tag.contains(&at) && *homes != succession_at(map, position))
        };
        let mut mandate = Mandate { only_appends: stake == Stake::Order, ..Mandate::default() };
        let mut must_wait = false;
        let needs_lease = |(key, at): &(&&[u8], &Position)| tag.contains(at) || decisive.binary_search(key).is_ok();
        for (key, &at) in keys.iter().zip(&positions).filter(needs_lease) {
            let is_ready = match self.seat(map, (at, is_needed(at)), now) {
                Ok(seat) => {
                    let is_level = self.is_level(&seat, key, (writer, mandate.only_appends), now);
                    mandate.seats.push((seat, Blob::new(key)));
                    is_level
                }
                Err(Stop::Busy) => mandate.only_appends && self.may_append(map.range_at(at), (key, at), writer, now),
                Err(stop) => return Err(stop),
            };
            must_wait |= !is_ready;
        }
        if must_wait {
            let (mut leases, since_ms) =
                (self.leaders.deciding.leases.lock(), now.unix_ms.saturating_sub(waited.as_millis() as u64));
            let wanted = keys.iter().zip(&positions).filter(needs_lease).filter(|_| waited < TURN_TIME);
            wanted.for_each(|(_, at)| leases.note_waiting(*at, since_ms, now.uptime));
            return Err(Stop::Busy);
        }
        for (key, &at) in keys.iter().zip(&positions).filter(|it| stake == Stake::Decision && !needs_lease(it)) {
            mandate.seats.push((self.seat_for_copy(map.range_at(at), &mandate), Blob::new(key)));
        }
        Ok(mandate)
    }

    /// What a key waits under that a decision writes and does not depend on. It needs a second home too, but no lease.
    fn seat_for_copy(&self, range: &Range, mandate: &Mandate) -> Arc<Seat> {
        let others = other_homes(range, &self.cell).cloned().collect_vec();
        // Keys under one seat go by express together.
        if let Some((seat, _)) = mandate.seats.iter().find(|(seat, _)| seat.others == others) {
            return seat.clone();
        }
        let mut seats = self.leaders.deciding.seats_without_lease.lock();
        let seat = seats.entry(others).or_insert_with_key(|others| Seat::without_lease(others).into()).clone();
        drop(seats);
        let unwritable = self.leaders.facts.lock().unwritable.clone();
        seat.state.lock().without_copies = unwritable;
        seat
    }

    #[inline]
    fn seat(&self, map: &Map, (at, is_needed): (Position, bool), now: Now) -> Result<Arc<Seat>, Stop> {
        let (deciding, others) = (&self.leaders.deciding, other_homes(map.range_at(at), &self.cell));
        let order = (|| piece_at(map, at), |home: &CellId| comes_before(map, at, home, &self.cell));
        let entry = deciding.leases.lock().enter((at, is_needed), others, order, self.host.uptime(now));
        match entry {
            Entry::Seated(seat) => Ok(seat),
            Entry::Elsewhere(leader) if self.leaders.is_fit(&leader) => {
                probe!("session: deciding work has come to another home than its leader");
                Err(Stop::Late)
            }
            Entry::Elsewhere(_) => Err(Stop::Busy),
            Entry::Awaited => {
                deciding.stir();
                Err(Stop::Busy)
            }
        }
    }

    /// Whether work that only appends may do without the lease, which a home that is not heard may be holding up.
    /// It still waits until those that are heard have given way, and for their entries.
    fn may_append(&self, range: &Range, (key, at): (&[u8], Position), writer: u64, now: Now) -> bool {
        let (is_heard, uptime) = (|home: &CellId| self.leaders.reach(home) == Reach::Heard, self.host.uptime(now));
        if other_homes(range, &self.cell).all(is_heard) {
            return false;
        }
        let leases = self.leaders.deciding.leases.lock();
        if leases.is_bound_to_unheard(at, is_heard, uptime) {
            return true;
        }
        let seat = leases.seat_among_heard(at, is_heard, uptime);
        drop(leases);
        seat.is_some_and(|seat| self.is_level(&seat, key, (writer, true), now))
    }

    /// Whether this home has what the others had of the key, and a second one keeps up with its decisions.
    #[inline]
    fn is_level(&self, seat: &Seat, key: &[u8], (writer, only_appends): (u64, bool), now: Now) -> bool {
        let state = seat.state.lock();
        if state.owed.is_empty() && state.uncopied.is_none() {
            return true;
        }
        let in_reach = state.owed.iter().filter(|(home, _)| match self.leaders.reach(home) {
            Reach::Heard => true,
            Reach::Unheard => !only_appends,
            Reach::Away => false,
        });
        let owed = Knowledge::joined(in_reach.map(|(_, owed)| owed));
        drop(state);
        (only_appends || self.keeps_up(seat, now)) && self.poll_cover(key, &owed, writer, Waker::noop(), now)
    }

    /// Whether this cell stops or takes no writes, and another of the range's homes can decide in its place.
    #[inline]
    fn must_give_way(&self, range: &Range) -> bool {
        (self.leaders.is_stopping.load(Ordering::Acquire) || self.replica.health().is_err())
            && range.active_homes().any(|home| *home != self.cell && self.leaders.is_fit(home))
    }
}
