//! The saved writes that a full or failed disk has kept out of the store, as chunks.

use cellmesh_crdt::{Knowledge, Spans, overlap};
use cellmesh_replica::{Origin, Replica, Snapshot};

use crate::chunk::Entry;
use crate::{Chunk, Error};

/// What leads from the snapshot to `saved` within the spans. On a sound disk that is nothing.
///
/// `saved` must have been published before the snapshot was taken.
pub fn unstored(replica: &Replica, snapshot: &Snapshot, spans: &Spans, saved: &Knowledge) -> Result<Vec<Chunk>, Error> {
    let (mut known, saved, mut chunks) = ((**snapshot.knowledge()).clone(), saved.over(spans.iter()), Vec::new());
    if known.covers_all(&saved) {
        return Ok(chunks);
    }
    for record in replica.history(snapshot.history_position().max(1), usize::MAX).unwrap_or_default() {
        for span in spans.iter().filter_map(|span| overlap(span, &record.span)) {
            let frame = record.frame(span.clone());
            // An ingestion's record has its knowledge, and none of its rows.
            let follows = known.covers(&span, &frame.base) && frame.removals.forgotten.is_empty();
            if !follows || record.origin == Origin::Ingested || known.covers(&span, &frame.upto) {
                continue;
            }
            known.raise(&span, &frame.upto);
            let entries = frame.keys.into_iter().flat_map(|delta| {
                delta.units.into_iter().map(move |mut unit| {
                    unit.expand();
                    Entry { position: delta.position, key: delta.key.clone(), unit }
                })
            });
            let (entries, closings) = (entries.collect(), replica.closings_between(&span, &frame.base, &frame.upto));
            chunks.push(Chunk {
                span,
                known: frame.upto,
                entries,
                closings,
                base: frame.base,
                removals: frame.removals,
            });
        }
    }
    // A range that was dropped meanwhile is no longer this cell's to hand over.
    let due = replica.published().knowledge.meet(&saved);
    if known.covers_all(&due) { Ok(chunks) } else { Err(Error::Unstored) }
}
