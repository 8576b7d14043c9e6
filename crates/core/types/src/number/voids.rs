//! Voids: increments that do not count, because their `MESH ONCE` tokens have made them twice.
//!
//! A void names a stretch of one run by the run's state at each end. So voids that touch or overlap can be joined, a cut
//! may fall inside one, and any number of cells may make the same. It can come before its increments. It stays for as
//! long as they could count, and a fold takes it in with its run.
//!
//! One that is made before the increments' twins have arrived names the last of them, and holds only beside it. So the
//! two never show together, and neither is lost if the other never comes.

use cellmesh_crdt::{Actor, Blob, Dot, Key, Unit};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Amount;
use super::parts::{Item, Role, Run};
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
    /// If there are any, it holds only while one of them is here.
    pub(crate) twins: Vec<Increment>,
}

impl Increment {
    /// Its run, if that has it.
    pub(crate) fn run_among<'r, 'a>(self, runs: &'r [Run<'a>]) -> Option<&'r Run<'a>> {
        runs.iter().find(|run| self.run == run.first && self.sequence <= run.item.version.dot.sequence)
    }
}

impl Void {
    pub(crate) fn decode(item: &Item) -> Option<Self> {
        let (&[actor, first, from, to], []) = item.id.as_chunks() else { return None };
        let [actor, first, from, to] = [actor, first, from, to].map(u64::from_be_bytes);
        let (from_total, to_total, twins) = (item.role == Role::Void).then(|| payload::decode(item.version))??;
        let (from, to) = (Point { sequence: from, total: from_total }, Point { sequence: to, total: to_total });
        Some(Self { run: Dot { actor: Actor(actor), sequence: first }, from, to, twins })
    }

    fn part_name(&self, place: &[u8]) -> Buffer {
        let id = [self.run.actor.0, self.run.sequence, self.from.sequence, self.to.sequence];
        Role::Void.part_name(place, id.map(u64::to_be_bytes).as_flattened())
    }

    fn twin_runs(&self) -> impl Iterator<Item = Dot> {
        self.twins.iter().map(|twin| twin.run)
    }

    /// Takes in the next in order, if they meet and wait for the same runs.
    fn absorb(&mut self, next: &Self) -> bool {
        if self.run != next.run || next.from.sequence > self.to.sequence || self.twin_runs().ne(next.twin_runs()) {
            return false;
        }
        self.twins.iter_mut().zip(&next.twins).for_each(|(own, other)| own.sequence = own.sequence.max(other.sequence));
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

fn joined(voids: impl Iterator<Item = Void>) -> Vec<Void> {
    let mut voids = voids.sorted_by_key(Void::order).collect_vec();
    voids.dedup_by(|next, last| last.absorb(next));
    voids
}

/// Adds voids to a number, and leaves as few as say the same.
pub(crate) fn add_voids(key: &mut dyn Key, unit_name: &[u8], place: &[u8], new: Vec<Void>) {
    let items = key.unit(unit_name).into_iter().flat_map(|unit| Item::at(unit, place, b""));
    let old: Vec<(Blob, Void)> = items.filter_map(|item| Some((item.part.clone(), Void::decode(&item)?))).collect();
    let (sure, unsure): (Vec<_>, Vec<_>) = new.into_iter().partition(|void| void.twins.is_empty());
    let old_sure = old.iter().map(|(_, void)| void).filter(|void| void.twins.is_empty()).cloned();
    let sure = joined(old_sure.chain(sure));
    let unsure = joined(unsure.into_iter()).into_iter().filter(|void| !void.lies_in(&sure)).collect_vec();
    let is_kept =
        |void: &Void| sure.binary_search_by_key(&void.order(), Void::order).is_ok_and(|at| sure[at].to == void.to);
    for (part, _) in old.iter().filter(|(_, void)| void.lies_in(&sure) && !is_kept(void)) {
        key.remove(unit_name, part);
    }
    for void in sure.iter().chain(&unsure) {
        let name = void.part_name(place);
        let namesakes = &old[old.partition_point(|(part, _)| **part < *name)..];
        if !namesakes.iter().take_while(|(part, _)| **part == *name).any(|(_, old)| old == void) {
            key.put(unit_name, &name, 0, payload::encode(&(&void.from.total, &void.to.total, &void.twins)));
        }
    }
}

/// What the run has added since `start` outside its voids, or `None` if it has no such write.
pub(super) fn worth_since(mut start: Point, run: &Run, runs: &[Run], unit: &Unit) -> Option<Amount> {
    let end = Point { sequence: run.item.version.dot.sequence, total: run.total.clone() };
    let holds = |void: &Void| void.twins.is_empty() || void.twins.iter().any(|twin| twin.run_among(runs).is_some());
    let voids = Item::at(unit, run.item.place, &run.id()).filter_map(|item| Void::decode(&item)).filter(holds);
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
