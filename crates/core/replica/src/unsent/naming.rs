//! Names for the removals that a neighbour's frames brought without any.
//!
//! Frames take their names from the journal, which drops them early, since it names each member. The list of the cell that
//! removed still has the keys. So a frame to a neighbour comes with those. A cell that still lacks some, as after a
//! crash, asks its neighbours for them, a page at a time.

use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Frame, Knowledge, Packed, Position, RING, Vector};
use serde::{Deserialize, Serialize};

use super::UnsentRemovals;
use crate::Replica;

/// Control messages wait behind a page, also on a thin line.
const PAGE_BYTES: usize = 32 << 10;

/// The keys with unsent removals by some writes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RemovalNames {
    /// A home has whatever else these writes have removed.
    #[serde(with = "Packed")]
    pub writes: Knowledge,
    /// Each with its last removals by those writers.
    keys: Vec<(Blob, Vector)>,
}

/// The entries of the actors that the other has none for, place by place.
fn without(known: &Knowledge, other: &Knowledge) -> Knowledge {
    let pieces = known.iter().flat_map(|(span, all)| other.pieces(span).into_iter().map(move |piece| (all, piece)));
    let rest = |all: &Vector, other: &Vector| all.dots().filter(|dot| other.get(dot.actor) == 0).collect();
    Vec::from_iter(pieces.map(|(all, (span, other))| (span, rest(all, &other)))).into()
}

impl Replica {
    /// Links start before the sessions that have it do so.
    /// Whether [`Self::follow_unsent`] has been called, or an earlier run had left its list.
    pub fn follows_unsent(&self) -> bool {
        self.unsent.removals.lock().is_some()
    }

    /// The unsent writes that may have removed from keys whose names this cell has not been told.
    pub fn nameless_removals(&self) -> Knowledge {
        let nameless = self.follows_unsent().then(|| self.with_unsent_removals(|list| list.nameless()));
        self.homed_now().lacked_of(&nameless.unwrap_or_default())
    }

    /// The first names for another cell's nameless removals, as far as this cell has them all.
    pub fn name_removals(&self, wanted: &Knowledge) -> Option<RemovalNames> {
        self.name_first_removals(wanted, PAGE_BYTES)
    }

    /// All of them for a frame's nameless removals.
    pub fn name_removals_of(&self, frame: &Frame) -> Option<RemovalNames> {
        let nameless = Some(&frame.removals.forgotten).filter(|it| !it.is_empty())?;
        self.name_first_removals(&vec![(frame.span.clone(), nameless.clone())].into(), usize::MAX)
    }

    fn name_first_removals(&self, wanted: &Knowledge, bytes_max: usize) -> Option<RemovalNames> {
        self.follows_unsent().then_some(())?;
        let (here, homed) = (without(wanted, &wanted.beyond(&self.published().knowledge)), self.homed_now());
        self.with_unsent_removals(|list| {
            let writes = without(&here, &homed.lacked_of(&list.forgotten(&RING)));
            let (mut keys, mut bytes, mut span) = (Vec::new(), 0, RING.clone());
            let (first, last) = (writes.iter().next()?.0.start.position()?, writes.iter().last()?.0.end.position());
            for (position, key) in list.keys_within(first..=last.unwrap_or(Position(u64::MAX)), &homed) {
                let around = Border::around_key(*position, key);
                let dots = homed.lacked_of(&list.of_key(*position, key)).most(&around);
                let dots = dots.for_actors_of(&writes.most(&around));
                if !dots.is_empty() {
                    bytes += key.len() + dots.len() * size_of::<cellmesh_crdt::Dot>();
                    keys.push((key.clone(), dots));
                }
                if bytes >= bytes_max {
                    span.end = around.end;
                    break;
                }
            }
            Some(RemovalNames { writes: writes.within(&span), keys })
        })
    }

    /// Takes those of a neighbour's names that are for the writes that it was asked about.
    pub fn take_removal_names(&self, names: &RemovalNames, asked: &Knowledge) {
        self.with_unsent_removals(|list| names.give_to(list, asked, self));
    }

    /// Has a frame's names count for whatever of it merges while the result is kept, so that no look comes between the two.
    pub fn expect_named(&self, frame: &Frame, names: RemovalNames) -> Option<Arc<RemovalNames>> {
        let writes = names.writes.meet(&vec![(frame.span.clone(), frame.removals.forgotten.clone())].into());
        let names = self.follows_unsent().then(|| Arc::new(RemovalNames { writes, ..names }))?;
        self.with_unsent_removals(|list| list.expect(names.clone()));
        Some(names)
    }
}

impl RemovalNames {
    /// About how much memory they take.
    pub fn memory_bytes(&self) -> usize {
        let of_key = |(key, dots): &(Blob, Vector)| size_of::<(Blob, Vector)>() + key.len() + dots.memory_bytes();
        self.writes.memory_bytes() + self.keys.iter().map(of_key).sum::<usize>()
    }

    /// A neighbour may be stolen, so its names count only for writes that are here.
    pub(super) fn give_to(&self, list: &mut UnsentRemovals, asked: &Knowledge, replica: &Replica) {
        let known = Knowledge::joined(&Vec::from_iter(asked.spans().iter().map(|span| replica.latest(span).0)));
        let (mut writes, mut names) = (self.writes.meet(asked).meet(&known), Vec::new());
        for (key, dots) in &self.keys {
            let (position, around) = (Position::of(key), Border::around_key(Position::of(key), key));
            if known.covers(&around, dots) {
                names.extend(dots.dots().map(|dot| ((position, key.clone()), dot)));
            } else {
                // Only the last removal is told, and it has yet to come. There may have been earlier ones or none.
                writes.set(around, Vector::default());
            }
        }
        if !writes.is_empty() {
            list.name(&writes, names, replica);
        }
    }
}
