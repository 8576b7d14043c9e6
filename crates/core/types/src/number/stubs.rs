//! What says that a number was reset, and by whom.
//!
//! Each reset replaces the number's *stub*, which lists the other actors' last resets, the latest first. That tells two things:
//!
//! - An actor leaves no cut on its own run, so only its reset shows a [void](super::voids) that the run was here.
//! - It tells an [estate](super::estates) which resets a dark assignment had seen.
//!
//! The list is short, since every concurrent reset has a copy. Once it is full, each actor also has an *own stub*, which other
//! resets leave alone until a round clears it away. That keeps the first fact whole. A reset that no stub lists any more is
//! *overtaken*: so many have followed it that it is not the deletion which an undelete takes back.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use cellmesh_crdt::{Actor, Blob, Dot, Part, Unit, Vector, probe};

use super::parts::{Item, Role, Run};
use crate::payload::{self, Buffer};

/// The most resets that a stub lists.
const LISTED_MAX: usize = 8;

/// A reset that takes no more than this many off the list says in their own stubs that they are overtaken. That still shows if
/// their actors have reset again meanwhile. Where hundreds reset at once, it would cost as much as the list did.
const NOTED_MAX: usize = 4;

/// The most own stubs that a reset writes for others. Concurrent resets all write the same, so the long list of an earlier
/// release goes in steps.
const MOVED_MAX: usize = 32;

/// One version of an actor's own stub. Another actor writes it when it takes that one off the list.
#[derive(Clone, Copy)]
pub(crate) struct OwnStub {
    /// The last reset that it shows.
    pub(crate) last: Dot,
    /// The sequence number of the actor's last reset that its writer knew to be overtaken, or 0.
    pub(crate) overtaken: u64,
}

impl OwnStub {
    pub(crate) fn decode(item: &Item) -> Option<Self> {
        (item.role == Role::OwnStub).then_some(())?;
        let actor = Actor(u64::from_be_bytes(item.id.try_into().ok()?));
        let overtaken = payload::decode(item.version).unwrap_or(0);
        let last = if item.version.dot.actor == actor { item.version.dot } else { Dot { actor, sequence: overtaken } };
        Some(Self { last, overtaken })
    }

    fn part_name(place: &[u8], actor: Actor) -> Buffer {
        Role::OwnStub.part_name(place, &actor.0.to_be_bytes())
    }

    fn of_actor<'a>(unit: &'a Unit, place: &[u8], actor: Actor) -> impl Iterator<Item = Self> + use<'a> {
        Item::named(unit, &Self::part_name(place, actor)).filter_map(|item| Self::decode(&item))
    }

    /// The actor's last overtaken reset, given what the stubs list.
    fn overtaken_beside(self, listed: &Vector) -> Dot {
        if listed.has(self.last) { Dot { sequence: self.overtaken, ..self.last } } else { self.last }
    }
}

fn stubs<'a>(unit: &'a Unit, place: &[u8]) -> impl Iterator<Item = Item<'a>> + use<'a> {
    Item::named(unit, &Role::Stub.part_name(place, b""))
}

fn listed(unit: &Unit, place: &[u8]) -> Vector {
    stubs(unit, place).flat_map(|stub| stub.witnessed()).collect()
}

/// Whether a stub may have left off some resets that its writer had seen.
pub(super) fn is_full(listed: &Vector) -> bool {
    listed.dots().count() > LISTED_MAX
}

/// Each actor's last reset that is overtaken.
pub(super) fn overtaken(unit: &Unit, place: &[u8]) -> Vector {
    let listed = listed(unit, place);
    Item::at(unit, place, b"").filter_map(|item| Some(OwnStub::decode(&item)?.overtaken_beside(&listed))).collect()
}

/// What an own stub holds when it is written anew, unless that is nothing.
fn payload_of_own(unit: &Unit, place: &[u8], actor: Actor) -> Option<Blob> {
    let listed = listed(unit, place);
    let overtaken = OwnStub::of_actor(unit, place, actor).map(|own| own.overtaken_beside(&listed).sequence).max();
    overtaken.filter(|sequence| *sequence > 0).map(|sequence| payload::encode(&sequence))
}

/// The last resets of the actors other than this one, the latest first. An estate's run counts as one.
fn latest_first(unit: &Unit, place: &[u8], actor: Actor) -> Vec<Dot> {
    let heirs = Item::at(unit, place, b"").filter_map(Run::decode).filter(Run::is_heir).map(|run| (0, run.first));
    let resets = stubs(unit, place).flat_map(|stub| (1..).zip(stub.witnessed()));
    let mut aged: Vec<(usize, Dot)> = heirs.chain(resets).filter(|(_, dot)| dot.actor != actor).collect();
    aged.sort_unstable_by_key(|(_, dot)| (dot.actor, Reverse(dot.sequence)));
    aged.dedup_by(|(age, dot), (least_age, last)| {
        let is_same = dot.actor == last.actor;
        if is_same {
            *least_age = *age.min(least_age);
        }
        is_same
    });
    aged.sort_by_key(|(age, _)| *age);
    aged.into_iter().map(|(_, dot)| dot).collect()
}

/// Adds the parts by which this actor's reset shows. Without own stubs, which came with protocol 8, the list has no bound.
pub(super) fn leave(unit: &Unit, place: &[u8], actor: Actor, has_own_stubs: bool, puts: &mut BTreeMap<Buffer, Blob>) {
    let mut others = latest_first(unit, place, actor);
    if has_own_stubs && others.len() >= LISTED_MAX {
        probe!("an actor has a stub of its own");
        puts.insert(OwnStub::part_name(place, actor), payload_of_own(unit, place, actor).unwrap_or_default());
        let dropped = others.split_off(LISTED_MAX);
        let (are_noted, mut room) = (dropped.len() <= NOTED_MAX, MOVED_MAX);
        for dot in dropped {
            let shown = OwnStub::of_actor(unit, place, dot.actor).map(|own| own.last.sequence).max().unwrap_or(0);
            if shown >= dot.sequence && !are_noted {
                continue;
            }
            match room.checked_sub(1) {
                Some(left) => {
                    puts.insert(OwnStub::part_name(place, dot.actor), payload::encode(&shown.max(dot.sequence)));
                    room = left;
                }
                None => others.push(dot),
            }
        }
    }
    let list = if others.is_empty() { Blob::default() } else { payload::encode(&others) };
    puts.insert(Role::Stub.part_name(place, b""), list);
}

/// The payload by which one new version stands for all of a part that a reset has left, unless none is needed.
pub(crate) fn carried_over(unit: &Unit, part: &Part) -> Option<Blob> {
    let item = Item::all(std::slice::from_ref(part)).next();
    match item.and_then(|item| Some((item, OwnStub::decode(&item)?))) {
        Some((item, own)) if !own.last.is_pending() => payload_of_own(unit, item.place, own.last.actor),
        _ => super::Cut::carried_over(part).or_else(|| part.versions.first().map(|it| it.payload.clone())),
    }
}
