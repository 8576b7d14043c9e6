//! Voids: increments that do not count, because their `MESH ONCE` tokens have made them twice.
//!
//! A void names a stretch of one run by the run's state at each end. So voids that touch or overlap can be joined, a cut
//! may fall inside one, and any number of cells may make the same. It can come before its increments. It stays for as
//! long as they could count, and a fold takes it in with its run.
//!
//! Of a token's writes, the first in a fixed order counts, unless a removal or an expiry has seen any of them. Writes and
//! removals arrive in any order, so a void may have [`Terms`], which each read judges by what the number holds.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Actor, Blob, Dot, Key, Unit};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::parts::{Cut, Item, Role, Run};
use super::{Amount, Number};
use crate::payload::{self, Buffer};

/// One write to one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Increment {
    /// The run's first dot.
    pub(crate) run: Dot,
    /// The write's sequence number.
    pub(crate) sequence: u64,
}

/// A run's state after one write. The default is that before its first.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Point {
    pub(crate) sequence: u64,
    pub(crate) total: Amount,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Void {
    /// The run's first dot.
    pub(crate) run: Dot,
    pub(crate) from: Point,
    pub(crate) to: Point,
    pub(crate) terms: Terms,
}

/// When a void holds. It names the last twin of its stretch.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Terms {
    Sure,
    /// Once one of these has arrived. So the two never show together, and neither is lost if the other never comes.
    WithArrivalOf(Vec<Increment>),
    /// While this one is removed or has expired. A longer life undoes that.
    WithRemovalOf(Increment),
}

impl Terms {
    fn twins(&self) -> &[Increment] {
        match self {
            Self::Sure => &[],
            Self::WithArrivalOf(twins) => twins,
            Self::WithRemovalOf(twin) => std::slice::from_ref(twin),
        }
    }

    /// The same for voids that may be joined.
    fn class(&self) -> (bool, Vec<Dot>) {
        (matches!(self, Self::WithRemovalOf(_)), self.twins().iter().map(|twin| twin.run).collect())
    }

    /// The terms of a joined void, unless a cut or a deadline's end falls between the twins.
    fn join(&self, other: &Self, borders: &BTreeSet<Dot>) -> Option<Self> {
        let later = |(own, other): (&Increment, &Increment)| if own.sequence < other.sequence { *other } else { *own };
        match (self, other) {
            (Self::WithRemovalOf(own), Self::WithRemovalOf(other)) => {
                let between = own.dot().min(other.dot())..own.dot().max(other.dot());
                borders.range(between).next().is_none().then(|| Self::WithRemovalOf(later((own, other))))
            }
            (Self::WithArrivalOf(own), _) => {
                Some(Self::WithArrivalOf(own.iter().zip(other.twins()).map(later).collect()))
            }
            _ => Some(Self::Sure),
        }
    }
}

impl Increment {
    pub(crate) fn dot(self) -> Dot {
        Dot { sequence: self.sequence, ..self.run }
    }

    /// Its run, if that has it.
    pub(crate) fn run_among<'r, 'a>(self, runs: &'r [Run<'a>]) -> Option<&'r Run<'a>> {
        runs.iter().find(|run| self.run == run.first && self.sequence <= run.item.version.dot.sequence)
    }
}

impl Void {
    pub(crate) fn decode(item: &Item) -> Option<Self> {
        let (&[actor, first, from, to, ..], []) = item.id.as_chunks() else { return None };
        let [actor, first, from, to] = [actor, first, from, to].map(u64::from_be_bytes);
        let (from_total, to_total, twins): (_, _, Vec<Increment>) = payload::decode(item.version)?;
        let terms = match (item.role, &twins[..]) {
            (Role::Void, []) => Terms::Sure,
            (Role::Void, _) => Terms::WithArrivalOf(twins),
            (Role::Pairing, &[twin]) => Terms::WithRemovalOf(twin),
            _ => return None,
        };
        let (from, to) = (Point { sequence: from, total: from_total }, Point { sequence: to, total: to_total });
        Some(Self { run: Dot { actor: Actor(actor), sequence: first }, from, to, terms })
    }

    /// Its part's name, and its payload.
    pub(crate) fn encode(&self, place: &[u8]) -> (Buffer, Blob) {
        let mut id = vec![self.run.actor.0, self.run.sequence, self.from.sequence, self.to.sequence];
        let role = match self.terms {
            Terms::WithRemovalOf(twin) => {
                id.extend([twin.run.actor.0, twin.run.sequence]);
                Role::Pairing
            }
            _ => Role::Void,
        };
        let id = id.into_iter().flat_map(u64::to_be_bytes).collect_vec();
        (role.part_name(place, &id), payload::encode(&(&self.from.total, &self.to.total, self.terms.twins())))
    }

    pub(crate) fn holds(&self, number: &Number) -> bool {
        match &self.terms {
            Terms::Sure => true,
            Terms::WithArrivalOf(twins) => twins.iter().any(|twin| number.has_had(*twin)),
            Terms::WithRemovalOf(twin) => number.has_removed(*twin) && number.has_had(*twin),
        }
    }

    /// Takes in the next in order of its class, if they meet.
    fn absorb(&mut self, next: &Self, borders: &BTreeSet<Dot>) -> bool {
        let meets = self.run == next.run && next.from.sequence <= self.to.sequence;
        let Some(terms) = meets.then(|| self.terms.join(&next.terms, borders)).flatten() else { return false };
        self.terms = terms;
        if next.to.sequence > self.to.sequence {
            self.to = next.to.clone();
        }
        true
    }

    fn order(&self) -> (Dot, u64) {
        (self.run, self.from.sequence)
    }

    fn lies_in(&self, joined: &[Self]) -> bool {
        let before = joined[..joined.partition_point(|other| other.order() <= self.order())].last();
        before.is_some_and(|other| other.run == self.run && other.to.sequence >= self.to.sequence)
    }
}

fn joined(voids: Vec<Void>, borders: &BTreeSet<Dot>) -> Vec<Void> {
    let mut voids =
        voids.into_iter().sorted_by_cached_key(|it| (it.terms.class(), it.order(), it.to.sequence)).collect_vec();
    voids.dedup_by(|next, last| last.terms.class() == next.terms.class() && last.absorb(next, borders));
    voids
}

/// Adds voids to a number, and leaves as few as say the same.
pub(crate) fn add_voids(key: &mut dyn Key, unit_name: &[u8], place: &[u8], new: Vec<Void>) {
    let no_unit = Unit::default();
    let number = Number::read(key.unit(unit_name).unwrap_or(&no_unit), place, &[]);
    let borders = number.items().filter_map(Cut::decode).map(|cut| cut.seen()).collect();
    // A void whose twins are on their way may hold later than an older one, so the two are not joined.
    let is_waiting = |void: &Void| match void.terms {
        Terms::Sure => false,
        Terms::WithArrivalOf(_) => true,
        Terms::WithRemovalOf(twin) => twin.run_among(&number.runs).is_none(),
    };
    let (old_waiting, old): (Vec<_>, Vec<_>) = number.voids().map(|(_, void)| void).partition(is_waiting);
    let (waiting, new): (Vec<_>, Vec<_>) = new.into_iter().partition(is_waiting);
    let (sure, paired): (Vec<_>, Vec<_>) = old.into_iter().chain(new).partition(|void| void.terms == Terms::Sure);
    let sure = joined(sure, &borders);
    let unsure = [old_waiting, joined(waiting, &borders), joined(paired, &borders)].into_iter().flatten();
    let unsure = unsure.filter(|void| !void.lies_in(&sure)).collect_vec();
    let mut wanted = BTreeMap::from_iter(unsure.iter().chain(&sure).map(|void| void.encode(place)));
    let parts = number.voids().map(|(item, _)| item.part);
    let unwanted = parts.filter(|part| !wanted.contains_key(&***part)).dedup().cloned().collect_vec();
    wanted.retain(|part, payload| number.unit.versions(part).iter().all(|stored| stored.payload != *payload));
    drop(number);
    unwanted.iter().for_each(|part| key.remove(unit_name, part));
    wanted.into_iter().for_each(|(part, payload)| key.put(unit_name, &part, 0, payload));
}

/// What the run has added since `start` outside its voids, or `None` if it has no such write.
pub(super) fn worth_since(mut start: Point, run: &Run, number: &Number) -> Option<Amount> {
    let end = Point { sequence: run.item.version.dot.sequence, total: run.total.clone() };
    let voids = Item::at(number.unit, run.item.place, &run.id()).filter_map(|item| Void::decode(&item));
    let voids = voids.filter(|void| void.holds(number));
    let stretches = voids.map(|void| (void.from, void.to)).take_while(|(from, _)| from.sequence < end.sequence);
    let mut worth = None;
    for (from, to) in stretches.chain([(end.clone(), end.clone())]) {
        if from.sequence > start.sequence {
            worth = Some(&worth.unwrap_or_default() + &(&from.total - &start.total));
        }
        if to.sequence > start.sequence {
            start = to;
        }
    }
    worth
}
