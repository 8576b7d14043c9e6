//! Who wrote a key, so that setting a deadline need not read every member again.

use std::collections::{BTreeMap, BTreeSet};

use cellmesh_crdt::{Actor, Blob, Dot, Key, Unit};

use crate::kind::{Kind, for_each_unit};
use crate::number;

/// What a new deadline must record of the other actors' writes.
pub(crate) struct Writers {
    /// The actor that would set the deadline, whose own dot covers its earlier writes.
    pub(super) actor: Actor,
    highest_sequences: BTreeMap<Actor, u64>,
    /// The units in which another actor's run has gone beyond its mark.
    unmarked: BTreeSet<Blob>,
}

impl Writers {
    pub(crate) fn read(key: &mut dyn Key) -> Self {
        let mut writers = Self { actor: key.actor(), highest_sequences: BTreeMap::new(), unmarked: BTreeSet::new() };
        match key.index().map(|index| index.writers()) {
            Some(highest) => {
                let others = highest.dots().filter(|dot| dot.actor != writers.actor);
                writers.highest_sequences = others.map(|dot| (dot.actor, dot.sequence)).collect();
                let tags = super::tags(key);
                super::for_each_numbered(key, tags, |unit| writers.note(unit));
            }
            None => for_each_unit(key, b"", |unit| writers.note(unit)),
        }
        writers
    }

    /// The highest dot of each other actor, and the units that need marks.
    pub(crate) fn summary(&self) -> (Vec<Dot>, Vec<Blob>) {
        let dots = self.highest_sequences.iter().map(|(&actor, &sequence)| Dot { actor, sequence });
        (dots.collect(), self.unmarked.iter().cloned().collect())
    }

    pub(super) fn note(&mut self, unit: &Unit) {
        if Kind::of(unit).is_none() {
            return;
        }
        // A pending dot is this cell's own, even if it has taken a new actor since the index was built.
        let dots = unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot);
        for dot in dots.filter(|dot| dot.actor != self.actor && !dot.is_pending()) {
            let highest = self.highest_sequences.entry(dot.actor).or_default();
            *highest = dot.sequence.max(*highest);
        }
        if number::has_unmarked_run(unit, self.actor) {
            self.unmarked.insert(unit.name.clone());
        } else {
            self.unmarked.remove(&unit.name);
        }
    }

    pub(super) fn len(&self) -> usize {
        self.highest_sequences.len() + self.unmarked.len()
    }
}
