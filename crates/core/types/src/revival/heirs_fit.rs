//! Tells beforehand whether each write of a saved key will get an heir of its own.

use cellmesh_crdt::{Dot, Key};
use itertools::Itertools;

use super::LINEAGE_BYTES_MAX;
use super::page::Page;
use crate::entry::Entry;
use crate::expiry::Lineage;

/// Whether some of its writes would share an heir, so that a dark cell's deadline could spare too much.
pub fn would_share_heirs(key: &mut dyn Key) -> bool {
    Entry::with(key, |entry| {
        let (mut cursor, mut bytes) = (b"0".to_vec(), 0);
        while let Some(Page { items, heirs, next: Some(next), .. }) = Page::read(entry, &cursor) {
            let writes = items.iter().map(|item| item.dot).sorted().dedup();
            let pairs = writes.zip(1..).map(|(dot, sequence)| (dot, Dot { sequence, ..dot })).collect_vec();
            let added = pairs.chunk_by(|one, next| one.0.actor == next.0.actor).filter_map(Lineage::new).collect_vec();
            bytes += heirs.writes.iter().chain(&added).map(Lineage::bytes).sum::<usize>();
            // The real heirs have gaps where other keys are written between two of them.
            if bytes >= LINEAGE_BYTES_MAX - LINEAGE_BYTES_MAX / 8 {
                return true;
            }
            cursor = next.to_vec();
        }
        false
    })
}
