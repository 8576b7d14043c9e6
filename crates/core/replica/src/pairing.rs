//! The rule that pairs a key with its knowledge: whoever holds a key's lock finds both as of the same moment.
//!
//! There are no tombstones. So a key that shows as less than its knowledge covers tells every peer to remove the rest.
//!
//! | who | keeps the rule by |
//! | --- | --- |
//! | a write or a merge | raising the knowledge before it unlocks the keys that it has changed |
//! | a fill or a drop | [`Replica::turn_over`] |
//! | a reader of one key | [`Replica::knowledge_of_locked`] |
//! | a reader of many | a [`Snapshot`](crate::Snapshot) or a [`Record`](crate::Record), which has its own knowledge |

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Knowledge, Span};
use parking_lot::MutexGuard;

use crate::scope::change_layout;
use crate::{Positions, Replica};

/// What becomes of a range's stored rows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Turn {
    /// They are hidden until the next batch has deleted them.
    Dropped,
    /// They were [hidden](Replica::hide_arrivals) while they went in, and now show.
    Arrived,
}

impl Replica {
    /// The knowledge that a key amounts to, given its span. The key must be locked from before it is read until after this.
    pub fn knowledge_of_locked(&self, key: &Span) -> Knowledge {
        debug_assert!(key.start.position().is_some_and(|at| self.cache.is_locked(at)), "the key is not locked");
        let (known, _) = self.latest(key);
        // A failed log tells only what it has synced, and the key may have been dropped since.
        if self.health.check_not_stopped().is_ok() { known } else { known.meet(&self.lock_knowledge().within(key)) }
    }

    /// Keeps the rows that are about to be ingested out of sight until they have [arrived](Turn::Arrived), or else ends that.
    pub(crate) fn hide_arrivals(&self, range: Option<&Positions>) {
        change_layout(&mut self.cache.lock_all(), |layout| layout.arriving = range.cloned());
    }

    /// Changes all that a range holds. With every key locked, it forgets those that are cached, turns the rows, and has
    /// `change` set the knowledge.
    pub(crate) fn turn_over<R>(
        &self,
        (range, turn): (&Positions, Turn),
        change: impl FnOnce(MutexGuard<Knowledge>) -> R,
    ) -> R {
        if turn == Turn::Arrived && planted::on(Bug::KnowledgeBeforeKeys) {
            self.hide_arrivals(None);
            let changed = change(self.lock_knowledge());
            self.cache.sift(range);
            self.cache.forget(&mut self.cache.lock_all(), range);
            return changed;
        }
        self.cache.sift(range);
        let mut shards = self.cache.lock_all();
        let (epoch, stored) = (shards[0].ledger.epoch, self.cache.stored_epoch());
        assert!(turn == Turn::Arrived || !shards[0].ledger.layout.serves_any(range), "a served range is dropped");
        change_layout(&mut shards, |layout| match turn {
            Turn::Dropped => {
                layout.dropped.retain(|(_, deleted_in)| *deleted_in > stored);
                layout.dropped.push((range.clone(), epoch));
            }
            Turn::Arrived => layout.arriving = None,
        });
        self.cache.forget(&mut shards, range);
        change(self.lock_knowledge())
    }
}
