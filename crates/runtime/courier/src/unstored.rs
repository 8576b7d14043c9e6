//! The saved writes that a full or failed disk has kept out of the store, as chunks.

use cellmesh_crdt::{COUNTS, Frame, Knowledge, Removal, Removals, Spans, overlap};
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
    let records = replica.history(snapshot.history_position().max(1), usize::MAX).unwrap_or_default();
    // An ingestion's record has its knowledge, and none of its rows.
    for record in records.into_iter().filter(|record| record.origin != Origin::Ingested) {
        for span in spans.iter().filter_map(|span| overlap(span, &record.span)) {
            let frame = record.frame(span.clone());
            let follows = known.covers(&span, &frame.base) && frame.removals.forgotten.is_empty();
            if !follows || known.covers(&span, &frame.upto) {
                continue;
            }
            known.raise(&span, &frame.upto);
            let removals = listed_removals(&frame);
            let entries = frame.keys.into_iter().flat_map(|delta| {
                delta.units.into_iter().map(move |mut unit| {
                    unit.expand();
                    Entry { position: delta.position, key: delta.key.clone(), unit }
                })
            });
            let (entries, closings) = (entries.collect(), replica.closings_between(&span, &frame.base, &frame.upto));
            chunks.push(Chunk { span, known: frame.upto, entries, closings, base: frame.base, removals });
        }
    }
    // A range that was dropped meanwhile is no longer this cell's to hand over.
    let due = replica.published().knowledge.meet(&saved);
    if known.covers_all(&due) { Ok(chunks) } else { Err(Error::Unstored) }
}

/// A chunk that names all of a unit's counts must have all that live, and a record has only those that were touched. So
/// those are named one by one, unless the record says that it has all.
fn listed_removals(frame: &Frame) -> Removals {
    let in_full = |removal: &Removal| {
        let (name, _) = removal.item.as_ref().filter(|(_, part)| **part == *COUNTS)?;
        let found = frame.keys.binary_search_by(|delta| delta.order().cmp(&(removal.position, &removal.key)));
        let delta = found.ok().map(|index| &frame.keys[index]);
        let unit = delta.and_then(|delta| delta.units.iter().find(|unit| unit.name == *name));
        let has_all = delta.is_some_and(|delta| delta.whole) || unit.is_some_and(|unit| unit.lists_all_counts());
        let counts = unit.into_iter().flat_map(|unit| unit.counts());
        let named = counts.map(|count| Removal { item: Some((name.clone(), count.name.clone())), ..removal.clone() });
        (!has_all).then(|| Vec::from_iter(named))
    };
    let named =
        frame.removals.named.iter().flat_map(|removal| in_full(removal).unwrap_or_else(|| vec![removal.clone()]));
    Removals::new(named.collect(), frame.removals.forgotten.clone())
}
