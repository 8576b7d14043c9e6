//! Reads the sound writes that a repair has given up, since they may build on one that damage took.
//!
//! They cannot merge: see `journal/bugs/storage-6-a-bad-log-block.md`. But an operator can make them again.

use std::ops::ControlFlow;

use cellmesh_crdt::{Dot, KeyDelta, Position};
use itertools::Itertools;

use crate::log::block;
use crate::log::entry::{Entry, Head};
use crate::store::meta::Meta;
use crate::store::row::RowCodec;
use crate::store::{Rows, Table, row_key};
use crate::{StorageError, notes, salvage};

/// Is given a change to one key, and the writes that made it.
pub type GivenUpVisitor<'a> = dyn FnMut(KeyDelta, Vec<Dot>) -> Result<(), StorageError> + 'a;

/// Visits the cell's own writes in the sound blocks of a segment of the log, in order.
pub fn writes_in_segment(number: u64, content: &[u8], visit: &mut GivenUpVisitor) -> Result<(), StorageError> {
    for block in block::find_all(number, content)? {
        let mut content = block.content();
        while !content.is_empty() {
            let entry = Entry::take(&mut content)?;
            if let Head::Write { actor, .. } = entry.head {
                entry.keys().try_for_each(|delta| visit(delta?, vec![Dot { actor, sequence: entry.sequence }]))?;
            }
        }
    }
    Ok(())
}

/// Visits those of `items` that lie in the holes of a [salvaged](crate::salvage()) copy, and whose payloads the damaged store still has.
pub fn rows_in_holes(
    (damaged, copy): (&dyn Rows, &dyn Rows),
    items: &dyn Rows,
    visit: &mut GivenUpVisitor,
) -> Result<(), StorageError> {
    let harm = salvage::noted_harm(|name| copy.get(Table::Meta, &notes::row_key(name)))?.unwrap_or_default();
    let codec = RowCodec { actors: Meta::read(copy)?.actors, payload_apart_bytes_min: usize::MAX };
    harm.holes.iter().try_for_each(|hole| {
        items.scan(Table::Items, row_key::borrow(&row_key::span(hole)), &mut |row, value| {
            let parsed = row_key::parse(row)?;
            if let Ok((units, _)) = codec.decode(parsed.unit, value)?.complete(damaged, row) {
                let versions = units.iter().flat_map(|unit| &unit.parts).flat_map(|part| &part.versions);
                let dots = versions.map(|version| version.dot).collect_vec();
                let units = units.into_iter().collect();
                visit(KeyDelta { position: parsed.position, key: parsed.key, whole: false, units }, dots)?;
            }
            Ok(ControlFlow::Continue(()))
        })
    })
}

/// The position of the key that a row of items belongs to.
pub fn position_of_row(row: &[u8]) -> Option<Position> {
    row_key::parse(row).ok().map(|parsed| parsed.position)
}
