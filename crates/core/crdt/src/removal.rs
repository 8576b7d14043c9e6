//! Which write removed from which item. The merge needs none of this, but it lets a cell name a removal long after,
//! where otherwise both ends of a link would have to compare all that they hold.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::item::is_count;
use crate::{Blob, Border, COUNTS, Dot, KeyDelta, Part, Position, Span, Unit, Vector, overlap, probe};

/// A write that takes from more of a unit's counts than this names them all at once.
const NAMED_COUNTS_MAX: usize = 8;

/// A write that took versions from an item without putting its own there.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Removal {
    /// The key's position.
    pub position: Position,
    /// The key.
    pub key: Blob,
    /// The unit and the part, or none for all of the key. The part [`COUNTS`] stands for all of those.
    pub item: Option<(Blob, Blob)>,
    /// The write, or a later one of its actor.
    pub dot: Dot,
}

/// A position, a key and perhaps an item.
type Place<'a> = (Position, &'a [u8], Option<(&'a [u8], &'a [u8])>);

impl Removal {
    /// The removals of a write, from what it did to one key.
    pub fn of_write(delta: &KeyDelta, dot: Dot) -> impl Iterator<Item = Self> {
        let parts = delta.units.iter().flat_map(|unit| unit.parts.iter().map(move |part| (unit, part)));
        let taken_from = parts.filter(move |(_, part)| part.versions.iter().all(|version| version.dot != dot));
        let mut items = SmallVec::from_iter(taken_from.map(|(unit, part)| (unit.name.clone(), part.name.clone())));
        Self::join_counts(&mut items);
        let items = delta.whole.then_some(None).into_iter().chain(items.into_iter().map(Some));
        items.map(move |item| Self { position: delta.position, key: delta.key.clone(), item, dot })
    }

    /// Takes the sorted items that one write has taken from, and leaves one name for the counts of each unit that has many.
    ///
    /// A reset takes a count from each writer. Were each named, a counter's removals would grow as writers times resetters.
    #[inline]
    pub fn join_counts(items: &mut SmallVec<[(Blob, Blob); 1]>) {
        if items.len() <= NAMED_COUNTS_MAX {
            return;
        }
        for counts in items.chunk_by_mut(|one, next| one.0 == next.0 && is_count(&one.1) && is_count(&next.1)) {
            if counts.len() > NAMED_COUNTS_MAX {
                probe!("a write names all of a unit's counts");
                counts.iter_mut().for_each(|(_, part)| *part = COUNTS.into());
            }
        }
        items.dedup();
    }

    /// Where what it names begins.
    pub fn start(&self) -> Border {
        let unit = self.item.as_ref().map(|(unit, _)| unit.clone()).unwrap_or_default();
        Border::At { position: self.position, key: self.key.clone(), unit }
    }

    /// Whether any of what it names lies in the span.
    pub fn meets(&self, span: &Span) -> bool {
        let Self { position, key, item, .. } = self;
        match item {
            Some((unit, _)) => span.start.precedes(*position, key, unit) && !span.end.precedes(*position, key, unit),
            None => overlap(span, &Border::around_key(*position, key)).is_some(),
        }
    }

    /// The same as a step from `base` to `upto` tells it, unless it is no news there.
    ///
    /// Knowledge can change inside a key, so the removal of a whole key may have a dot that `upto` lacks.
    pub fn between(mut self, base: &Vector, upto: &Vector) -> Option<Self> {
        self.dot.sequence = self.dot.sequence.min(upto.get(self.dot.actor));
        (!base.has(self.dot)).then_some(self)
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.key.len() + self.item.as_ref().map_or(0, |(unit, part)| unit.len() + part.len())
    }

    fn place(&self) -> Place<'_> {
        (self.position, &self.key, self.item.as_ref().map(|(unit, part)| (&**unit, &**part)))
    }
}

/// The removals of the writes between two states of knowledge.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Removals {
    /// In order of their items, with the last one of each actor for each.
    pub named: Vec<Removal>,
    /// The writes whose removals may be missing. It is nearly always empty.
    pub forgotten: Vector,
}

impl Removals {
    /// From removals in any order.
    pub fn new(mut named: Vec<Removal>, forgotten: Vector) -> Self {
        let order = |it: &Removal| (it.dot.actor, Reverse(it.dot.sequence));
        named.sort_by(|left, right| left.place().cmp(&right.place()).then_with(|| order(left).cmp(&order(right))));
        named.dedup_by(|later, earlier| later.dot.actor == earlier.dot.actor && later.place() == earlier.place());
        Self { named, forgotten }
    }

    /// For a frame up to this knowledge whose maker cannot name them.
    pub fn unknown(upto: &Vector) -> Self {
        Self { named: Vec::new(), forgotten: upto.clone() }
    }

    /// Whether it is known that there are none.
    pub fn is_empty(&self) -> bool {
        self.named.is_empty() && self.forgotten.is_empty()
    }

    /// Those that belong to a step from `base` to `upto` over the span.
    #[must_use]
    pub fn between(&self, span: &Span, base: &Vector, upto: &Vector) -> Self {
        let first = self.named.partition_point(|removal| Border::after(removal.position) <= span.start);
        let reached = self.named[first..].iter().take_while(|it| !span.end.precedes(it.position, &it.key, &[]));
        let named = reached.filter(|removal| removal.meets(span)).filter_map(|it| it.clone().between(base, upto));
        let forgotten = if self.forgotten.is_empty() { Vector::default() } else { self.forgotten.meet(upto) };
        Self { named: named.collect(), forgotten: forgotten.beyond(base).collect() }
    }

    /// Whether one of them names this item: by itself, among its unit's counts, or by its key.
    pub fn name(&self, position: Position, key: &[u8], unit: &[u8], part: &[u8]) -> bool {
        let has = |item| self.named.binary_search_by(|removal| removal.place().cmp(&(position, key, item))).is_ok();
        has(None) || has(Some((unit, part))) || (is_count(part) && has(Some((unit, COUNTS))))
    }

    /// The deltas that list what they name, with no versions. A frame with these must also list each live item that they [name](Self::name).
    pub fn deltas(&self) -> Vec<KeyDelta> {
        let delta_of = |same_key: &[Removal]| {
            let Removal { position, key, item, .. } = &same_key[0];
            let mut delta = KeyDelta {
                position: *position,
                key: key.clone(),
                whole: item.is_none(),
                units: [].into_iter().collect(),
            };
            for (unit, part) in same_key.iter().filter(|_| item.is_some()).filter_map(|it| it.item.clone()) {
                if delta.units.last().is_none_or(|last| last.name != unit) {
                    delta.units.push(Unit::named(unit));
                }
                delta
                    .units
                    .last_mut()
                    .into_iter()
                    .for_each(|last| last.list(Part { name: part.clone(), ..Part::default() }));
            }
            delta
        };
        self.named.chunk_by(|left, right| left.key == right.key).map(delta_of).collect()
    }

    /// About how much memory they take.
    pub fn memory_bytes(&self) -> usize {
        self.named.iter().map(Removal::memory_bytes).sum()
    }
}
