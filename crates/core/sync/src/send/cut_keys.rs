//! The keys that a sweep has ended a chunk in.
//!
//! The peer shows such a key only when its pieces add up to one state. So all of it is read from one snapshot, however
//! often it is written meanwhile, and history is followed only from then on.

use cellmesh_crdt::{Border, Span, Spans};
use cellmesh_replica::Snapshot;

#[derive(Default)]
pub(super) struct CutKeys(Vec<CutKey>);

struct CutKey {
    span: Span,
    snapshot: Snapshot,
    /// What has been sent from it, and is not followed yet.
    swept: Spans,
}

impl CutKeys {
    /// As much of the span's start as one snapshot can serve, and that snapshot if a cut key lays it down.
    pub fn first_part(&self, span: Span) -> (Span, Option<Snapshot>) {
        if let Some(key) = self.0.iter().find(|key| key.span.contains(&span.start)) {
            return (span.start..span.end.min(key.span.end.clone()), Some(key.snapshot.clone()));
        }
        let later_starts = self.0.iter().map(|key| &key.span.start).filter(|start| **start > span.start);
        let end = later_starts.fold(&span.end, Ord::min).clone();
        (span.start..end, None)
    }

    /// Notes that a piece was swept. Returns what of it lies in no cut key, and so can be followed at once.
    pub fn note_swept(&mut self, piece: Span, snapshot: &Snapshot) -> Spans {
        for span in [&piece.start, &piece.end].into_iter().filter_map(Border::cut_key) {
            if self.0.iter().all(|key| key.span != span) {
                self.0.push(CutKey { span, snapshot: snapshot.clone(), swept: Spans::new() });
            }
        }
        let mut rest = Spans::from_iter([piece.clone()]);
        for key in &mut self.0 {
            key.swept.extend(cellmesh_crdt::overlap(&key.span, &piece));
            rest.remove(key.span.clone());
        }
        rest
    }

    /// Forgets that the span was swept.
    pub fn abandon(&mut self, span: &Span) {
        self.0.iter_mut().for_each(|key| key.swept.remove(span.clone()));
    }

    /// Ends those of which nothing is unswept. Returns the spans to follow, each with its position in history.
    pub fn take_done(&mut self, is_unswept: impl Fn(&Span) -> bool) -> Vec<(Span, u64)> {
        let done = self.0.extract_if(.., |key| !is_unswept(&key.span));
        done.flat_map(|key| key.swept.into_iter().map(move |span| (span, key.snapshot.history_position()))).collect()
    }
}
