//! Cuts a snapshot into chunks, each of which can be merged without the others.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Closing, Position, Span, Spans, Unit, Vector, overlap};
use cellmesh_replica::{Refusal, Replica, Snapshot};
use serde::{Deserialize, Serialize};

/// The sizes at which chunks and frames are cut.
#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// The bytes of keys, names and payloads. One large unit may pass it.
    pub content_bytes: usize,
    /// The number of units.
    pub units: usize,
}

impl Default for Limits {
    fn default() -> Self {
        Self { content_bytes: 4 << 20, units: 16_384 }
    }
}

/// All that a cell has in a span of uniform knowledge.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Chunk {
    /// Where it lies.
    pub span: Span,
    /// What the writer knew there. A version that this covers and the chunk lacks was removed.
    pub(crate) known: Vector,
    pub(crate) entries: Vec<Entry>,
    /// The closings of collection rounds that go with that knowledge.
    closings: Vec<(Span, Closing)>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Entry {
    pub(crate) position: Position,
    pub(crate) key: Blob,
    pub(crate) unit: Unit,
}

impl Entry {
    pub(crate) fn place(&self) -> (Position, &[u8], &[u8]) {
        (self.position, &self.key, &self.unit.name)
    }

    pub(crate) fn is_before(&self, border: &Border) -> bool {
        !border.precedes(self.position, &self.key, &self.unit.name)
    }
}

impl Chunk {
    /// How many units it holds.
    pub fn units(&self) -> usize {
        self.entries.len()
    }

    /// Its closings in a span. A replica must be given them before the frames there.
    pub fn closings(&self, span: &Span) -> Vec<(Span, Closing)> {
        self.closings.iter().filter_map(|(piece, closing)| Some((overlap(piece, span)?, closing.clone()))).collect()
    }

    /// Whether the chunk keeps the invariants that merging relies on.
    pub(crate) fn is_well_formed(&self) -> bool {
        let entry_is_sound = |entry: &Entry| {
            entry.position == Position::of(&entry.key)
                && !entry.is_before(&self.span.start)
                && entry.is_before(&self.span.end)
                && entry.unit.parts.is_sorted_by(|left, right| left.name < right.name)
                && entry.unit.parts.iter().all(|part| {
                    part.versions.is_sorted_by(|left, right| left.dot < right.dot)
                        && part.versions.iter().all(|version| self.known.has(version.dot))
                })
        };
        !self.span.is_empty()
            && self.entries.is_sorted_by(|left, right| left.place() < right.place())
            && self.entries.iter().all(entry_is_sound)
            && self.closings.iter().all(|(_, closing)| self.known.has(closing.dot))
    }
}

/// The snapshot's state of the spans, in order. Stretches that it knows nothing of are left out.
pub fn chunks<'a>(
    replica: &'a Replica,
    snapshot: &'a Snapshot,
    spans: &'a Spans,
    limits: Limits,
) -> impl Iterator<Item = Result<Chunk, Refusal>> + 'a {
    let pieces = spans.iter().flat_map(|span| snapshot.knowledge().pieces(span));
    pieces.filter(|(_, known)| !known.is_empty()).flat_map(move |(mut rest, known)| {
        std::iter::from_fn(move || (!rest.is_empty()).then(|| next_chunk(replica, snapshot, &mut rest, &known, limits)))
    })
}

/// Takes one chunk off the front of `rest`.
fn next_chunk(
    replica: &Replica,
    snapshot: &Snapshot,
    rest: &mut Span,
    known: &Vector,
    limits: Limits,
) -> Result<Chunk, Refusal> {
    let (mut stored, mut content_bytes, mut end) = (Vec::new(), 0, rest.end.clone());
    snapshot.scan(rest, |next| {
        if stored.len() >= limits.units || content_bytes >= limits.content_bytes {
            end = Border::at(next.position, &next.key, &next.unit.name);
            return ControlFlow::Break(());
        }
        content_bytes += next.key.len() + next.content_bytes();
        stored.push(next);
        ControlFlow::Continue(())
    })?;
    let entries = stored.into_iter().map(|stored| {
        let unit = snapshot.load(&stored, |_| true)?;
        Ok(Entry { position: stored.position, key: stored.key, unit })
    });
    let span = std::mem::replace(&mut rest.start, end.clone())..end;
    let closings = replica.closings_between(&span, &Vector::default(), known);
    Ok(Chunk { span, closings, known: known.clone(), entries: entries.collect::<Result<_, Refusal>>()? })
}
