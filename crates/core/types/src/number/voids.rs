//! Voids: increments that do not count, because the same `MESH ONCE` token has made them twice.
//!
//! A void is named for its run and its write, so any number of cells may make the same one. It can come before its
//! increment. It stays for as long as the increment could count, and a fold takes it in with its run.
//!
//! One that is made before the increment's twin has arrived names that twin, and holds only beside it. So the two never
//! show together, and neither is lost if the other never comes.

use cellmesh_crdt::{Actor, Dot, Key, Unit};
use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::Amount;
use super::parts::{Item, Role, Run};
use crate::payload;

/// One write to one run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Increment {
    /// The run's first dot.
    pub(crate) run: Dot,
    /// The write's sequence number.
    pub(crate) sequence: u64,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Void {
    pub(crate) amount: Amount,
    /// If there are any, it holds only while one of them is here.
    pub(crate) twins: Vec<Increment>,
}

impl Increment {
    /// The increment that a void is about.
    pub(crate) fn named_by(item: &Item) -> Option<Self> {
        let (&[actor, first, sequence], []) = item.id.as_chunks() else { return None };
        let [actor, first, sequence] = [actor, first, sequence].map(u64::from_be_bytes);
        (item.role == Role::Void).then_some(Self { run: Dot { actor: Actor(actor), sequence: first }, sequence })
    }

    /// Its run, if that is here and has it.
    pub(crate) fn run_in<'a>(self, unit: &'a Unit, place: &[u8]) -> Option<Run<'a>> {
        Item::at(unit, place, &self.run.actor.0.to_be_bytes()).filter_map(Run::decode).find(|run| self.is_in(run))
    }

    fn is_in(self, run: &Run) -> bool {
        self.run == run.first && self.sequence <= run.item.version.dot.sequence
    }

    pub(crate) fn void(self, key: &mut dyn Key, unit_name: &[u8], place: &[u8], void: &Void) {
        let id = [self.run.actor.0, self.run.sequence, self.sequence].map(u64::to_be_bytes);
        let name = Role::Void.part_name(place, id.as_flattened());
        let says_as_much = |made: Void| made.twins.is_empty() || made == *void;
        if !key
            .unit(unit_name)
            .is_some_and(|unit| unit.versions(&name).iter().filter_map(payload::decode).any(says_as_much))
        {
            key.put(unit_name, &name, 0, payload::encode(void));
        }
    }

    /// Whether a run has it beyond its cuts.
    pub(crate) fn is_uncut(self, unit: &Unit, place: &[u8]) -> bool {
        let is_beyond = |run: Run| run.highest(Role::Cut, unit).is_none_or(|cut| cut.seen_sequence < self.sequence);
        self.run_in(unit, place).is_some_and(is_beyond)
    }
}

/// The worth of the run's writes after `cut_sequence` without the void ones, or `None` if it has no others.
pub(super) fn subtract(
    worth: Amount,
    run: &Run,
    cut_sequence: Option<u64>,
    runs: &[Run],
    unit: &Unit,
) -> Option<Amount> {
    let holding = |item: Item| {
        let increment = Increment::named_by(&item).filter(|it| it.is_in(run) && Some(it.sequence) > cut_sequence)?;
        let Void { amount, twins } = payload::decode(item.version)?;
        let holds = twins.is_empty() || twins.iter().any(|twin| runs.iter().any(|run| twin.is_in(run)));
        holds.then_some((increment.sequence, amount))
    };
    let voids = Item::at(unit, run.item.place, &run.id())
        .filter_map(holding)
        .dedup_by(|one, next| one.0 == next.0)
        .collect_vec();
    let worth = voids.iter().fold(worth, |worth, (_, amount)| &worth - amount);
    // A run does not count its writes. One that starts and ends void, and is worth nothing, is taken to have no others.
    let starts_void = voids.first().is_some_and(|(first, _)| cut_sequence.is_some() || *first == run.first.sequence);
    let ends_void = voids.last().is_some_and(|(last, _)| *last == run.item.version.dot.sequence);
    (!(starts_void && ends_void && worth == Amount::ZERO)).then_some(worth)
}
