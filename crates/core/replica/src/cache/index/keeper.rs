//! An order under a lock of its own, so that a write-back can bring it up to date while commands use the key.

use std::mem::take;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Derived, Position};
use parking_lot::Mutex;
use smallvec::SmallVec;

use super::super::Backing;
use super::super::owner::Owner;
use super::Order;
use crate::store::{Batch, sorting};

/// A unit whose entries have changed since the order last heard of it.
pub(super) struct Moved {
    pub hash: u64,
    pub name: Blob,
    pub before: SmallVec<[Blob; 2]>,
    pub after: Derived,
}

pub(super) struct Keeper {
    pub order: Order,
    /// The last changes of an epoch that has ended, until the order has heard of them.
    pub cut: Option<Vec<Moved>>,
    /// The order's rows as of the end of that epoch.
    rows: Batch,
}

impl Keeper {
    pub fn new(order: Order) -> Arc<Mutex<Self>> {
        Arc::new(Mutex::new(Self { order, cut: None, rows: Batch::default() }))
    }

    /// Whoever needs the order first after the end of an epoch writes it.
    pub fn write_cut(&mut self, owner: &Owner) {
        if let Some(moved) = self.cut.take() {
            self.hear(owner, moved);
            self.order.write(owner, &mut self.rows);
        }
    }

    pub fn hear(&mut self, owner: &Owner, moved: Vec<Moved>) {
        let mut changes = Vec::with_capacity(moved.len() * 2);
        for Moved { before, after: Derived { entries: mut after, .. }, .. } in moved {
            for entry in before {
                match after.iter().position(|other| *other == entry) {
                    Some(unchanged) => drop(after.swap_remove(unchanged)),
                    None => changes.push((entry, false)),
                }
            }
            changes.extend(after.into_iter().map(|entry| (entry, true)));
        }
        for at in sorting::places(changes.len(), |at| &changes[at].0) {
            let (entry, is_there) = take(&mut changes[at]);
            self.order.set(owner, entry, is_there);
        }
    }
}

/// What a batch still lacks of one key's index.
pub(crate) struct CutOrder {
    pub(super) position: Position,
    pub(super) key: Blob,
    pub(super) keeper: Arc<Mutex<Keeper>>,
}

impl CutOrder {
    pub(in crate::cache) fn rows(self, backing: &Backing) -> Batch {
        let mut keeper = self.keeper.lock();
        keeper.write_cut(&Owner { backing, position: self.position, key: &self.key });
        take(&mut keeper.rows)
    }
}
