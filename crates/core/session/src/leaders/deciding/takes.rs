//! Which elements a leader has taken from lists and sorted sets while another home may have had an unconfirmed pop there.
//!
//! That home [returns](super::returns) an element only if no such *take* names it, since it would have a second winner otherwise.
//! Takes are noted where [rivals](super::doubts) are, in their decisions' own records. A removal that is no decision
//! notes its takes while its cell does not hear another home.
//!
//! Two homes may both be about to return one element. The one with the later name then asks first, and withdraws its take if it yields.

use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, CellId, Dot, Now, Position, Unit, Vector};
use cellmesh_replica::{Lsn, Notes};
use itertools::Itertools;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::lease::{Seat, SeatState};
use super::{Mandate, other_homes};
use crate::wire::{Doubted, Elements, Ticket};
use crate::work::precedents::Precedents;
use crate::work::{Executor, Ran, Stop};

/// They read as notes of tokens whose user has no name, and so are deleted when those are.
const TAKE_PREFIX: &[u8] = b"once1/user/\0take/";
/// Stands for every element of a key.
const WHOLE_KEY: u64 = 0;
/// Stood for every element of a hash slot, in notes of release 0.8.0.
const WHOLE_HASH_SLOT: u64 = 1;
/// Once a lease has noted so many in a hash slot, it leaves out the elements that no earlier leader can have had.
const TAKES_MAX: usize = 1 << 14;
/// While one home is not heard, removals that are no decisions note at most so many.
const PLAIN_TAKES_MAX: usize = 1 << 16;

/// The value of a take's note.
#[derive(Serialize, Deserialize)]
pub(super) struct Take {
    /// No earlier write of its cell there reaches this one.
    pub dot: Dot,
    pub seen: Vector,
    /// The pledge that has the element.
    pub pledge: Option<Ticket>,
}

/// An element that a decision has removed.
#[derive(Clone, Copy)]
pub(crate) struct Removed {
    /// The hash of its unit's name, or [`WHOLE_KEY`].
    pub element: u64,
    /// The write that made all of it, if one did.
    pub made_by: Option<Dot>,
}

impl Removed {
    /// That unit, or else the whole key.
    pub fn of(unit: Option<&Unit>) -> Self {
        let dots = unit.iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions).map(|it| it.dot);
        Self { element: unit.map_or(WHOLE_KEY, |unit| xxh3_64(&unit.name)), made_by: { dots }.all_equal_value().ok() }
    }
}

/// A key of a decision at which takes are to be noted.
pub(super) type Watched = (Position, Arc<Seat>, Take);

/// A key of other work at which they are, with the home that is not heard.
pub(crate) struct Unheard(pub(super) Position, pub(super) CellId, pub(super) Take);

/// The name of a take's note. The ticket only tells it from others.
pub(super) fn take_name(at: Position, element: u64, ticket: Ticket) -> Blob {
    [take_prefix(at, element), ticket.to_bytes().into()].concat().into()
}

fn take_prefix(at: Position, element: u64) -> Vec<u8> {
    let slot = Position::of_hash_slots(at.hash_slot()..=at.hash_slot());
    let at = if element == WHOLE_HASH_SLOT { *slot.start() } else { at };
    [TAKE_PREFIX, &at.0.to_be_bytes(), &element.to_be_bytes()].concat()
}

impl Mandate {
    #[inline]
    pub fn notes_takes(&self) -> bool {
        !self.minutes.watched.is_empty()
    }
}

impl Executor {
    /// Notes the elements that a decision has taken, each by its key's position. It must still have its keys locked.
    pub fn note_takes(
        &self,
        mandate: &Mandate,
        (taken, pledge): (&[(Position, Removed)], Option<Ticket>),
        notes: &mut Notes,
        now: Now,
    ) {
        for (at, seat, Take { dot, seen, .. }) in &mandate.minutes.watched {
            let mut state = seat.state.lock();
            let SeatState { take_counts, written_before, .. } = &mut *state;
            written_before.entry(dot.actor).or_insert_with(|| self.replica.last_dot().sequence);
            let is_new =
                |dot: Dot| dot.is_pending() || written_before.get(&dot.actor).is_some_and(|it| dot.sequence > *it);
            let count = take_counts.entry(at.hash_slot()).or_default();
            let noted =
                taken.iter().filter(|(its, it)| its == at && (*count < TAKES_MAX || !it.made_by.is_some_and(is_new)));
            let elements = Vec::from_iter(noted.map(|(_, it)| it.element));
            *count += elements.len();
            drop(state);
            if elements.is_empty() {
                continue;
            }
            let value = self.tokens.outlasting(&Take { dot: *dot, seen: seen.clone(), pledge }, now);
            let ticket = pledge.unwrap_or_else(|| self.tokens.new_ticket());
            for element in elements {
                notes.put(&take_name(*at, element, ticket), Some(value.clone()));
            }
        }
    }

    /// Those of these keys at which a home may have made a pop that this cell cannot hear of. Ask before they are locked.
    pub fn unheard_homes_of(&self, keys: &[&[u8]]) -> Vec<Unheard> {
        let view = self.view.load();
        let Some(map) = view.map.as_ref().filter(|_| !self.is_field()) else { return Vec::new() };
        let unheard = |key: &&[u8]| {
            let (at, silence) = (Position::of(key), self.leaders.silence.lock());
            let has_room = |home: &&CellId| silence.takes_while_silent(home).is_some_and(|it| it < PLAIN_TAKES_MAX);
            let home = other_homes(map.range_at(at), &self.cell).find(has_room)?.clone();
            drop(silence);
            let span = Border::around_key(at, key);
            Some(Unheard(
                at,
                home,
                Take { dot: self.next_dot_in(&span), seen: self.seen_of_core(map, &span), pledge: None },
            ))
        };
        keys.iter().filter_map(unheard).collect()
    }

    /// Notes what work that is no decision has removed there. It must still have its keys locked.
    #[inline]
    pub fn note_plain_takes(&self, unheard: &[Unheard], precedents: &Precedents, notes: &mut Notes, now: Now) {
        if unheard.is_empty() {
            return;
        }
        let taken = precedents.taken().into_iter().take(PLAIN_TAKES_MAX).into_group_map();
        for (Unheard(at, home, take), taken) in unheard.iter().filter_map(|it| Some((it, taken.get(&it.0)?))) {
            self.leaders.silence.lock().count_takes(home, taken.len());
            let (value, ticket) = (self.tokens.outlasting(take, now), self.tokens.new_ticket());
            taken.iter().for_each(|it| notes.put(&take_name(*at, it.element, ticket), Some(value.clone())));
        }
    }

    /// Says of each element whether this cell may have taken it too, once that is known for good.
    pub fn find_takes(&self, Elements { disk, pop, elements }: &Elements) -> Result<Ran, Stop> {
        let answer = |taken: Option<Vec<bool>>, lsn| Ok(Ran::value(&taken, lsn, &[]));
        // Once it has the pop it takes none of them, so that is asked first.
        let Some(lsn) = self.merged_at(std::slice::from_ref(pop))? else { return answer(None, Lsn::default()) };
        if self.has_lost_notes(*disk) {
            return answer(Some(vec![true; elements.len()]), lsn);
        }
        let whole = [self.has_taken(pop, WHOLE_KEY)?, self.has_taken(pop, WHOLE_HASH_SLOT)?].contains(&Some(true));
        let taken = elements.iter().map(|element| if whole { Ok(Some(true)) } else { self.has_taken(pop, *element) });
        answer(taken.collect::<Result<_, Stop>>()?, lsn)
    }

    fn has_taken(&self, Doubted { position, dot, seen }: &Doubted, element: u64) -> Result<Option<bool>, Stop> {
        let mut has_taken = Some(false);
        for (name, value) in self.replica.notes(&take_prefix(*position, element), b"", usize::MAX)? {
            let take: Take = self.tokens.value_of(&value)?;
            if take.seen.has(*dot) || seen.has(take.dot) {
                continue;
            }
            let may_yield = |pledge| self.leaders.deciding.pledges.is_unsure(pledge);
            if dot.actor < take.dot.actor && take.pledge.is_some_and(may_yield) {
                has_taken = None;
            } else if self.replica.note(&name)?.is_some() {
                // It was not withdrawn after it had been listed.
                return Ok(Some(true));
            }
        }
        Ok(has_taken)
    }
}
