//! Whether a listing or a query may run. It cannot name its keys, so none is fetched for it.

use std::sync::atomic::Ordering;
use std::time::Duration;

use cellmesh_crdt::{Knowledge, Span, Vector};

use crate::{Mode, ReadAhead};

impl ReadAhead {
    /// Whether some key in the span may lack a write that a default read must show now.
    pub fn is_overdue(&self, span: &Span, now: Duration) -> bool {
        if !self.is_behind.load(Ordering::Acquire) {
            return false;
        }
        let watch = self.watch.read();
        let age = self.age_of(&watch, now);
        if watch.check_words(Mode::Merged, span, age, now).is_err() {
            return true;
        }
        let due = Knowledge::from(vec![(span.clone(), watch.demand(Mode::Merged, span, age, now))]);
        drop(watch);
        // A mark is dropped once its writes have arrived, so the knowledge must be the later of the two.
        let lists = self.lists.read();
        let known = self.overlay.replica.published().knowledge;
        let is_cleared = |(piece, has, needs): (Span, &Vector, &Vector)| {
            needs.beyond(has).all(|dot| lists.values().any(|list| list.clears(&piece, dot, &known)))
        };
        !known.gains(&due).all(is_cleared)
    }
}
