//! The table that lets stored dots name their actor by a small index instead of eight random bytes.

use std::sync::Arc;

use arc_swap::{ArcSwap, Guard};
use cellmesh_crdt::Actor;

use super::malformed;
use crate::StorageError;

#[derive(Default)]
struct Known {
    in_order: Vec<Actor>,
    /// Each with its index, sorted.
    indexes: Vec<(Actor, usize)>,
}

impl Known {
    fn new(in_order: Vec<Actor>) -> Self {
        let mut indexes = Vec::from_iter(in_order.iter().copied().zip(0..));
        indexes.sort_unstable();
        Self { in_order, indexes }
    }
}

/// Every actor that this store has named. It only grows, and is saved with each batch.
#[derive(Default)]
pub(crate) struct ActorTable(ArcSwap<Known>);

/// The table at one moment, which names the actors of all rows that were read before.
pub(crate) struct Actors(Guard<Arc<Known>>);

impl Actors {
    #[inline]
    pub fn actor(&self, index: usize) -> Option<Actor> {
        self.0.in_order.get(index).copied()
    }
}

impl ActorTable {
    pub fn new(in_order: Vec<Actor>) -> Self {
        Self(ArcSwap::from_pointee(Known::new(in_order)))
    }

    pub fn count(&self) -> usize {
        self.0.load().in_order.len()
    }

    pub fn all(&self) -> Vec<Actor> {
        self.after(0)
    }

    /// All but the first so many, in order of index.
    pub fn after(&self, count: usize) -> Vec<Actor> {
        self.0.load().in_order[count..].to_vec()
    }

    #[inline]
    pub fn now(&self) -> Actors {
        Actors(self.0.load())
    }

    pub fn actor(&self, index: usize) -> Result<Actor, StorageError> {
        self.now().actor(index).ok_or_else(|| malformed("a dot names an unknown actor"))
    }

    /// The actor's index, which it is given if it has none.
    pub fn index(&self, actor: Actor) -> usize {
        self.index_by(&mut self.now(), actor)
    }

    /// The same for many that all differ. The table is copied once for all that are new.
    pub fn indexes(&self, actors: &[Actor]) -> Vec<usize> {
        self.0.rcu(|known| {
            let is_new = |actor: &&Actor| known.indexes.binary_search_by_key(*actor, |(actor, _)| *actor).is_err();
            let new = Vec::from_iter(actors.iter().filter(is_new).copied());
            if new.is_empty() { known.clone() } else { Arc::new(Known::new([&known.in_order[..], &new].concat())) }
        });
        let mut now = self.now();
        actors.iter().map(|actor| self.index_by(&mut now, *actor)).collect()
    }

    /// The same by a table that is at hand, and that is brought up to date if it lacks the actor.
    #[inline]
    pub fn index_by(&self, Actors(known): &mut Actors, actor: Actor) -> usize {
        loop {
            match known.indexes.binary_search_by_key(&actor, |(actor, _)| *actor) {
                Ok(at) => return known.indexes[at].1,
                Err(at) => {
                    let mut indexes = known.indexes.clone();
                    indexes.insert(at, (actor, indexes.len()));
                    let more = Known { in_order: [&known.in_order[..], &[actor]].concat(), indexes };
                    self.0.compare_and_swap(&*known, Arc::new(more));
                    *known = self.0.load();
                }
            }
        }
    }
}
