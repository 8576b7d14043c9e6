//! The stored form of a number's parts.
//!
//! A part's name is `0xFF`, the place, an id and a role. So the parts of one number lie together at the end of the
//! unit, those about one actor lie together among them, and deletion and expiry find the numbers of any type.

use std::collections::BTreeSet;

use cellmesh_crdt::{Actor, Blob, COUNTS, Dot, Part, Unit, Version};
use itertools::Itertools;

use super::{Amount, OwnStub};
use crate::payload::{self, Buffer};

const NUMBER_PREFIX: u8 = COUNTS[0];

/// What a part is to its number. The numbers are stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Role {
    /// Its id is the actor, and a slot that tells the actor's runs apart.
    Run = 0,
    /// Its id is the run's first dot.
    Cut = 1,
    /// Its id is the run's first dot.
    Mark = 2,
    /// It has no id. It holds the dots of other actors' [resets](super::stubs), if there were any.
    Stub = 3,
    /// Its id is the round. In a key with a deadline, it holds the dot of a write that it expires with.
    Anchor = 4,
    /// Its id is the round.
    Fold = 5,
    /// Its id is the run's first dot, and the sequence number that it notes.
    Notch = 6,
    /// Its id is the run's first dot, and the sequence numbers between which writes do not count.
    Void = 7,
    /// Its id is the dot of a write that ran twice. It has no bearing on the number: see [`crate::once`].
    Rerun = 8,
    /// Its id is that of a void, and then the first dot of the run whose removal makes it one.
    Pairing = 9,
    /// Its id is like a notch's.
    Pledge = 10,
    /// Its id is the dot that it [ties](super::ties). A unit of any type can have one.
    Tie = 11,
    /// Its id is the dot of a run with an [estate](super::estates).
    Forfeit = 12,
    /// Its id is the actor. It came with protocol 8.
    OwnStub = 13,
}

impl Role {
    const ALL: [Self; 14] = {
        use Role::{Anchor, Cut, Fold, Forfeit, Mark, Notch, OwnStub, Pairing, Pledge, Rerun, Run, Stub, Tie, Void};
        [Run, Cut, Mark, Stub, Anchor, Fold, Notch, Void, Rerun, Pairing, Pledge, Tie, Forfeit, OwnStub]
    };

    fn id_bytes(self) -> usize {
        match self {
            Self::Run => size_of::<Actor>() + size_of::<u16>(),
            Self::Cut | Self::Mark | Self::Rerun | Self::Tie | Self::Forfeit => size_of::<Dot>(),
            Self::Notch | Self::Pledge => size_of::<Dot>() + size_of::<u64>(),
            Self::Void => size_of::<Dot>() + 2 * size_of::<u64>(),
            Self::Pairing => Self::Void.id_bytes() + size_of::<Dot>(),
            Self::Stub => 0,
            Self::OwnStub => size_of::<Actor>(),
            Self::Anchor | Self::Fold => size_of::<u32>(),
        }
    }

    pub(crate) fn part_name(self, place: &[u8], id: &[u8]) -> Buffer {
        debug_assert_eq!(id.len(), self.id_bytes());
        payload::join(&[&[NUMBER_PREFIX], place, id, &[self as u8]])
    }

    /// The name of an anchor or a fold.
    pub(crate) fn part_of_round(self, place: &[u8], round: u64) -> Buffer {
        self.part_name(place, &u32::try_from(round).unwrap_or(u32::MAX).to_be_bytes())
    }
}

/// One version of one of a number's parts, with the part's name taken apart.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Item<'a> {
    pub(crate) part: &'a Blob,
    pub(crate) place: &'a [u8],
    pub(crate) role: Role,
    pub(super) id: &'a [u8],
    pub(crate) version: &'a Version,
}

impl<'a> Item<'a> {
    pub(crate) fn all(parts: &'a [Part]) -> impl Iterator<Item = Self> {
        parts.iter().flat_map(|part| part.versions.iter().filter_map(|version| Self::new(&part.name, version)))
    }

    /// The items of one number whose ids start with `id_prefix`.
    pub(crate) fn at(unit: &'a Unit, place: &[u8], id_prefix: &[u8]) -> impl Iterator<Item = Self> + use<'a> {
        let parts = parts_under(&unit.parts, &payload::join(&[place, id_prefix]));
        let place_bytes = place.len();
        Self::all(parts).filter(move |item| item.place.len() == place_bytes)
    }

    /// The versions of one part.
    pub(super) fn named(unit: &'a Unit, part_name: &[u8]) -> impl Iterator<Item = Self> + use<'a> {
        Self::all(unit.find(part_name).map_or(&[][..], |index| &unit.parts[index..=index]))
    }

    fn new(part: &'a Blob, version: &'a Version) -> Option<Self> {
        let [NUMBER_PREFIX, middle @ .., role] = &**part else { return None };
        let role = *Role::ALL.get(usize::from(*role))?;
        let (place, id) = middle.split_at(middle.len().checked_sub(role.id_bytes())?);
        Some(Self { part, place, role, id, version })
    }

    /// The writes with any of which this item expires: its own and, for an anchor, one that its fold takes in.
    pub(crate) fn ends_with(&self) -> impl Iterator<Item = Dot> + use<> {
        let taken_in = (self.role == Role::Anchor).then(|| payload::decode(self.version)).flatten();
        [self.version.dot].into_iter().chain(taken_in)
    }

    /// Writes to its number that must have come before it or with it, though they may be gone. The first is its own.
    pub(super) fn witnessed(&self) -> impl Iterator<Item = Dot> + use<> {
        let replaced: Option<Vec<Dot>> = (self.role == Role::Stub).then(|| payload::decode(self.version)).flatten();
        let named = Cut::decode(*self).map(|cut| cut.seen()).or_else(|| OwnStub::decode(self).map(|own| own.last));
        [self.version.dot].into_iter().chain(replaced.into_iter().flatten()).chain(named)
    }

    pub(crate) fn round_in_id(&self) -> Option<u64> {
        Some(u32::from_be_bytes(self.id.try_into().ok()?).into())
    }
}

pub(crate) fn is_number_part(part: &Part) -> bool {
    is_number_name(&part.name)
}

pub(crate) fn is_number_name(part_name: &[u8]) -> bool {
    part_name.first() == Some(&NUMBER_PREFIX)
}

pub(crate) fn is_run_name(part_name: &[u8]) -> bool {
    is_number_name(part_name) && part_name.last() == Some(&(Role::Run as u8))
}

/// The parts of all the unit's numbers.
pub(crate) fn number_parts(unit: &Unit) -> &[Part] {
    unit.counts()
}

/// Those of the sorted parts that belong to numbers at or under a place, and perhaps a few of one further up.
pub(crate) fn parts_under<'a>(parts: &'a [Part], place: &[u8]) -> &'a [Part] {
    if parts.is_empty() {
        return parts;
    }
    payload::parts_under(parts, &payload::join(&[&[NUMBER_PREFIX], place]))
}

/// The places at which the unit has any part of a number.
pub(crate) fn places(unit: &Unit) -> BTreeSet<&[u8]> {
    Item::all(number_parts(unit)).map(|item| item.place).collect()
}

/// One actor's increments, added up.
#[derive(Clone, Debug)]
pub(crate) struct Run<'a> {
    pub(crate) item: Item<'a>,
    /// The dot of its first increment, which names it.
    pub(crate) first: Dot,
    /// The round that it began in. It is never extended in a later one.
    pub(crate) round: u64,
    pub(crate) total: Amount,
    /// Its encoded [estate](super::estates), or nothing.
    pub(super) estate: &'a [u8],
}

impl<'a> Run<'a> {
    /// Stored for the first dot while that is the version's own dot, which has no number until the commit.
    const OWN_SEQUENCE: u64 = 0;

    pub(crate) fn decode(item: Item<'a>) -> Option<Self> {
        (item.role == Role::Run).then_some(())?;
        let ((round, first_sequence, total), estate) = postcard::take_from_bytes(&item.version.payload).ok()?;
        let dot = item.version.dot;
        let first = if first_sequence == Self::OWN_SEQUENCE { dot } else { Dot { sequence: first_sequence, ..dot } };
        Some(Self { item, first, round, total, estate })
    }

    /// Whether it stands for deleted runs.
    pub(crate) fn is_heir(&self) -> bool {
        !self.estate.is_empty()
    }

    /// The run with this part name.
    pub(crate) fn named(unit: &'a Unit, part_name: &[u8]) -> Option<Self> {
        Item::named(unit, part_name).find_map(Self::decode)
    }

    pub(super) fn part_name(place: &[u8], actor: Actor, slot: u16) -> Buffer {
        Role::Run.part_name(place, &payload::join(&[&actor.0.to_be_bytes(), &slot.to_be_bytes()]))
    }

    pub(super) fn payload(round: u64, first: Dot, total: &Amount) -> Blob {
        payload::encode(&(round, if first.is_pending() { Self::OWN_SEQUENCE } else { first.sequence }, total))
    }

    /// The name and payload of a cut or a mark at the run's present state.
    pub(super) fn cut(&self, role: Role) -> (Buffer, Blob) {
        (self.cut_name(role), payload::encode(&(self.round, self.item.version.dot.sequence, &self.total)))
    }

    pub(super) fn cut_name(&self, role: Role) -> Buffer {
        role.part_name(self.item.place, &self.id())
    }

    /// What the parts about this run know it by.
    pub(super) fn id(&self) -> Buffer {
        payload::join(&[&self.first.actor.0.to_be_bytes(), &self.first.sequence.to_be_bytes()])
    }

    /// This run's cuts or its marks.
    pub(super) fn all(&self, role: Role, unit: &'a Unit) -> impl Iterator<Item = Cut<'a>> + use<'a> {
        Item::named(unit, &self.cut_name(role)).filter_map(Cut::decode)
    }

    /// The cut or the mark that had seen most of this run.
    pub(crate) fn highest(&self, role: Role, unit: &'a Unit) -> Option<Cut<'a>> {
        self.all(role, unit).max_by_key(|cut| cut.seen_sequence)
    }
}

/// A cut, a mark, a notch or a pledge: how much of a run its writer had seen.
#[derive(Clone, Debug)]
pub(crate) struct Cut<'a> {
    pub(crate) item: Item<'a>,
    /// The run's first dot.
    pub(crate) run: Dot,
    /// The round that the run began in.
    pub(crate) round: u64,
    /// The sequence number of the run's last increment that was seen. It orders cuts as a count of steps would.
    pub(crate) seen_sequence: u64,
    pub(crate) total: Amount,
}

impl<'a> Cut<'a> {
    pub(crate) fn decode(item: Item<'a>) -> Option<Self> {
        matches!(item.role, Role::Cut | Role::Mark | Role::Notch | Role::Pledge).then_some(())?;
        let (&[actor, sequence, ..], []) = item.id.as_chunks() else { return None };
        let run = Dot { actor: Actor(u64::from_be_bytes(actor)), sequence: u64::from_be_bytes(sequence) };
        let (round, seen_sequence, total) = payload::decode(item.version)?;
        Some(Self { item, run, round, seen_sequence, total })
    }

    /// The run's last increment that was seen.
    pub(crate) fn seen(&self) -> Dot {
        Dot { sequence: self.seen_sequence, ..self.run }
    }

    /// The cuts that it stands for, each with the reset that made it. That is itself, unless it was [carried over](Self::carried_over).
    pub(super) fn originals(&self) -> Vec<(Dot, u64, Amount)> {
        let carried = payload::decode::<(u64, u64, Amount, _)>(self.item.version).map(|(.., originals)| originals);
        carried.unwrap_or_else(|| vec![(self.item.version.dot, self.seen_sequence, self.total.clone())])
    }

    /// The payload of one cut that stands for all in a part. Unless they are the present write's, it ends with their
    /// [originals](Self::originals), which only an estate reads.
    pub(super) fn carried_over(part: &'a Part) -> Option<Blob> {
        let Self { item, round, seen_sequence, total, .. } = Self::highest(part)?;
        let cuts = Item::all(std::slice::from_ref(part)).filter_map(Self::decode);
        let originals = Vec::from_iter(cuts.flat_map(|cut| cut.originals()).unique_by(|(reset, ..)| *reset));
        Some(match originals.iter().any(|(reset, ..)| reset.is_pending()) {
            true => item.version.payload.clone(),
            false => payload::encode(&(round, seen_sequence, total, originals)),
        })
    }

    pub(super) fn highest(part: &'a Part) -> Option<Self> {
        Item::all(std::slice::from_ref(part)).filter_map(Self::decode).max_by_key(|cut| cut.seen_sequence)
    }
}

/// The worth of all the runs that one round took in.
#[derive(Clone, Debug)]
pub(crate) struct Fold<'a> {
    pub(crate) item: Item<'a>,
    pub(crate) round: u64,
    pub(crate) anchor: Dot,
    pub(crate) total: Amount,
}

impl<'a> Fold<'a> {
    pub(crate) fn decode(item: Item<'a>) -> Option<Self> {
        let (anchor, total) = (item.role == Role::Fold).then(|| payload::decode(item.version))??;
        Some(Self { item, round: item.round_in_id()?, anchor, total })
    }

    pub(crate) fn payload(anchor: Dot, total: &Amount) -> Blob {
        payload::encode(&(anchor, total))
    }
}
