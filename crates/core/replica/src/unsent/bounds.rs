//! What neighbours have said of the keys that were fetched from them.
//!
//! A fetched key comes with all that its sender knew, and any of those writes may have removed from it. So the sender also
//! says up to which writes the key has changed at all. Once those are homed, so is the rest, as far as this key goes.

use std::collections::BTreeMap;

use cellmesh_crdt::{Blob, Border, Knowledge, Position, Span, Vector};

use super::Homed;
use crate::Replica;

/// Further keys wait for all that their senders knew. Each takes an entry here, and later two stretches of what is homed.
const KEYS_MAX: usize = 2048;

/// Of the writes in `known`, only those in `changes` may have touched the key.
#[derive(Default)]
struct Bound {
    known: Vector,
    changes: Vector,
}

#[derive(Default)]
pub(super) struct Bounds {
    keys: BTreeMap<Blob, Bound>,
    /// How many have been offered since the last pruning.
    offered_count: usize,
}

fn span_of(key: &[u8]) -> Span {
    Border::around_key(Position::of(key), key)
}

impl Homed {
    fn lacked_at(&self, span: &Span, writes: &Vector) -> Vector {
        self.lacked_of(&Knowledge::from(vec![(span.clone(), writes.clone())])).most(span)
    }
}

impl Replica {
    /// The writes that may have touched a key, given those of its live versions and all that its fetched state knows.
    pub fn bound_changes(&self, key: &[u8], (live, fetched): (&Vector, &Vector)) -> Vector {
        // A change passes from the fetched state to the list, and from either to what is homed. So they are read in that order.
        let span = span_of(key);
        let mut unmerged = fetched.lacked_by(&self.latest(&span).0.least(&span));
        if let Some(bound) = self.unsent.bounds.lock().keys.get(key) {
            unmerged = unmerged.lacked_by(&bound.known).join(&bound.changes);
        }
        let removals = self.with_unsent_removals(|list| list.of_key(Position::of(key), key)).most(&span);
        live.join(&unmerged).join(&removals).join(&self.homed_now().known.most(&span))
    }

    /// Takes that from a neighbour.
    pub fn note_bound(&self, key: &Blob, known: &Vector, changes: &Vector) {
        let (span, homed, bounds) = (span_of(key), self.homed_now(), &mut *self.unsent.bounds.lock());
        let (known, changes) = (homed.lacked_at(&span, known), homed.lacked_at(&span, changes));
        bounds.offered_count += 1;
        if bounds.offered_count > KEYS_MAX / 4 {
            bounds.offered_count = 0;
            bounds.keys.retain(|key, bound| !homed.lacked_at(&span_of(key), &bound.known).is_empty());
        }
        if !changes.covers(&known) && bounds.keys.len() < KEYS_MAX {
            let bound = bounds.keys.entry(key.clone()).or_default();
            *bound = Bound { known: bound.known.join(&known), changes: bound.changes.join(&changes) };
        }
    }

    /// Counts all of a key's bound as homed, if its changes are. That is then saved as any other such word is.
    pub fn settle_bound(&self, key: &[u8]) {
        let bounds = &mut *self.unsent.bounds.lock();
        let Some(bound) = bounds.keys.get(key) else { return };
        let (span, homed) = (span_of(key), self.homed_now());
        if homed.lacked_at(&span, &bound.changes).is_empty() && homed.known.stretch_count() < 2 * KEYS_MAX {
            drop(homed);
            self.note_homed_in(&span, &bound.known);
            bounds.keys.remove(key);
        }
    }
}
