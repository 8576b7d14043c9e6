//! The writes that the cell has fetched ahead of its backlog. It may pass them on, though the replica lacks them.

use cellmesh_crdt::{Now, Position, Span, Spans, Vector};

use crate::{Refusal, Replica};

pub(crate) type BondTest = Box<dyn Fn(&Span) -> bool + Send + Sync>;
pub(crate) type FetchedMerger = Box<dyn Fn(&Span, Now) -> Result<bool, Refusal> + Send + Sync>;

/// An upper bound on the fetched writes, in any key.
#[derive(Clone, Debug, Default)]
pub struct FetchedWrites {
    /// Those that earlier runs left.
    pub before_start: Vector,
    /// Those of this run.
    pub since_start: Vector,
}

impl Replica {
    /// What each of the [`Self::fetched_marks`] stands for.
    pub const STRETCHES_PER_MARK: usize = 256;

    /// Sets those. Only reading ahead has the keys.
    pub fn set_fetched_marks(&self, marks: Vec<Position>) {
        *self.fetched_marks.lock() = marks;
    }

    /// About where the merge of all fetched keys would add stretches of knowledge, in order.
    pub fn fetched_marks(&self) -> Vec<Position> {
        self.fetched_marks.lock().clone()
    }

    /// Adds to the fetched writes, before any read shows them.
    pub fn note_fetched(&self, add: impl FnOnce(&mut FetchedWrites)) {
        add(&mut self.fetched.lock());
    }

    /// The fetched writes.
    pub fn fetched(&self) -> FetchedWrites {
        self.fetched.lock().clone()
    }

    /// Sets what [`Self::unheard`] gives. Only reading ahead hears the words.
    pub fn set_unheard(&self, spans: Spans) {
        *self.unheard.lock() = spans;
    }

    /// Where the cell is new, and the homes that it syncs with have yet to say which backlogs there are.
    pub fn unheard(&self) -> Spans {
        self.unheard.lock().clone()
    }

    /// Sets what [`Self::pressing`] gives. Only reading ahead knows when writes are due.
    pub fn set_pressing(&self, spans: Spans) {
        *self.pressing.lock() = spans;
    }

    /// Where this cell or its home lacks writes that reads must show, now or within seconds.
    pub fn pressing(&self) -> Spans {
        self.pressing.lock().clone()
    }

    /// Sets what [`Self::lagging`] gives.
    pub fn set_lagging(&self, spans: Spans) {
        *self.lagging.lock() = spans;
    }

    /// Where this home lacks writes that have been in reach for 10 s.
    pub fn lagging(&self) -> Spans {
        self.lagging.lock().clone()
    }

    /// Sets what [`Self::merge_fetched`] calls. Only reading ahead has the keys.
    pub fn merge_fetched_by(&self, merge: impl Fn(&Span, Now) -> Result<bool, Refusal> + Send + Sync + 'static) {
        assert!(self.health.fetched_merger.set(Box::new(merge)).is_ok(), "one overlay has a replica's fetched keys");
    }

    /// Sets what [`Self::is_bound_to`] calls. Only the sessions know what the notes mean.
    pub fn judge_notes_by(&self, test: impl Fn(&Span) -> bool + Send + Sync + 'static) {
        *self.health.bond_test.write() = Some(Box::new(test));
    }

    /// Whether notes about the span must be settled or handed over before the cell leaves it.
    pub fn is_bound_to(&self, span: &Span) -> bool {
        self.health.bond_test.read().as_ref().is_some_and(|test| test(span))
    }

    /// Merges the carbons and some of the fetched keys in a span that the cell is leaving, and returns whether any such keys are left.
    ///
    /// It accepts the span meanwhile, so only the caller of [`Self::set_accepted`] may call it.
    pub fn merge_fetched(&self, span: &Span, now: Now) -> Result<bool, Refusal> {
        self.merge_carbons_for_handover(span, now);
        self.health.fetched_merger.get().map_or(Ok(false), |merge| merge(span, now))
    }
}
