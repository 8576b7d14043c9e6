//! Swept records in a tail: which are passed on as they came, and how the others go in a window.
//!
//! A chunk that is passed on closes the window over its span, on every link of every replica. Where many cells write, that cuts
//! the knowledge up, and each stretch is a chunk in the next sweep. So only the bulk of a backlog goes that way.

use std::collections::BTreeMap;

use cellmesh_crdt::{Border, Frame, KeyDelta, Knowledge, Span, Unit, Vector, Version};
use cellmesh_replica::{Origin, Record, Source};

use crate::spans::is_inside_key;
use crate::weight::OVERHEAD_BYTES;

/// Where the last bulky chunk from each peer ended.
#[derive(Default)]
pub(super) struct Bulk(BTreeMap<Source, Border>);

impl Bulk {
    /// Whether the record is a chunk of a backlog, from which a window would save little.
    ///
    /// A small piece of one counts too, or it would be left as an island among spans that are swept later.
    pub fn takes(&mut self, record: &Record, weight_min: usize) -> bool {
        let Origin::Frame { swept: true, source, .. } = record.origin else { return false };
        let Span { start, end } = &record.span;
        let is_bulk = self.0.get(&source).is_some_and(|last| last == start)
            || is_inside_key(start)
            || is_inside_key(end)
            || record.keys.iter().try_fold(weight_min, |left, delta| left.checked_sub(breadth(delta))).is_none();
        if is_bulk {
            self.0.insert(source, end.clone());
        }
        is_bulk
    }
}

/// A key's weight if each unit had one writer.
fn breadth(delta: &KeyDelta) -> usize {
    let of_unit = |unit: &Unit| {
        let payloads = unit.parts.iter().flat_map(|part| &part.versions).map(Version::full_bytes);
        OVERHEAD_BYTES + unit.name.len() + payloads.max().unwrap_or(0)
    };
    OVERHEAD_BYTES + delta.key.len() + delta.units.iter().map(of_unit).sum::<usize>()
}

/// The writes in the open window whose removals its records could not name.
#[derive(Default)]
pub(super) struct Forgotten(Knowledge);

impl Forgotten {
    pub fn add(&mut self, record: &Record, span: &Span) {
        if !record.removals.forgotten.is_empty() {
            self.0.raise(span, &record.removals.forgotten);
        }
    }

    /// Where in the span there are any.
    pub fn within(&self, span: &Span) -> Vec<Span> {
        self.0.within(span).spans().into_iter().collect()
    }

    /// Ends the window over the span. Its frames are marked as swept wherever they may lack a removal.
    pub fn mark(&mut self, span: &Span, frames: Vec<Frame>) -> Vec<Frame> {
        if self.0.is_empty() {
            return frames;
        }
        let mut marked = Vec::new();
        for frame in frames {
            for (piece, forgotten) in self.0.pieces(&frame.span) {
                let mut piece = frame.within(&piece).expect("the piece lies in the frame");
                piece.removals.forgotten = forgotten.meet(&piece.upto).beyond(&piece.base).collect();
                piece.swept = !piece.removals.forgotten.is_empty();
                marked.push(piece);
            }
        }
        self.0.set(span.clone(), Vector::default());
        marked
    }
}
