//! The table that lets stored dots name their actor by a small index instead of eight random bytes.

use std::collections::HashMap;
use std::sync::Arc;

use arc_swap::ArcSwap;
use cellmesh_crdt::Actor;

use super::malformed;
use crate::StorageError;

#[derive(Clone, Default)]
struct Known {
    in_order: Vec<Actor>,
    indexes: HashMap<Actor, usize>,
}

/// Every actor that this store has named. It only grows, and is saved with each batch.
#[derive(Default)]
pub(crate) struct ActorTable(ArcSwap<Known>);

impl ActorTable {
    pub fn new(in_order: Vec<Actor>) -> Self {
        let indexes = in_order.iter().copied().zip(0..).collect();
        Self(ArcSwap::from_pointee(Known { in_order, indexes }))
    }

    pub fn all(&self) -> Vec<Actor> {
        self.0.load().in_order.clone()
    }

    pub fn actor(&self, index: usize) -> Result<Actor, StorageError> {
        self.0.load().in_order.get(index).copied().ok_or_else(|| malformed("a dot names an unknown actor"))
    }

    /// The actor's index, which it is given if it has none.
    pub fn index(&self, actor: Actor) -> usize {
        loop {
            let known = self.0.load();
            if let Some(&index) = known.indexes.get(&actor) {
                return index;
            }
            let mut more = Known::clone(&known);
            more.indexes.insert(actor, more.in_order.len());
            more.in_order.push(actor);
            self.0.compare_and_swap(&known, Arc::new(more));
        }
    }
}
