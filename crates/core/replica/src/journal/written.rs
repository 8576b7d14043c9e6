//! Makes the written marks from the very rows that a batch writes, so that no way of writing can miss them.

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Actor, Blob, Border, Dot, Knowledge, Position, Vector};
use itertools::Itertools;
use smallvec::SmallVec;

use super::mark::{Mark, Name, positions};
use crate::StorageError;
use crate::store::row::RowCodec;
use crate::store::{Batch, Change, Table, row_key, sorting};

/// How many bytes of rows one entry of [`Sizes`] stands for, at least.
const SIZE_STEP_BYTES: usize = 4 << 10;

/// Where a batch's bytes go: some of its rows, each with the bytes since the last of them.
pub(super) type Sizes = Vec<(Border, usize)>;

/// The batch's marks in no order. `known` is what the store's rows amounted to before it.
pub(super) fn marks(batch: &Batch, codec: &RowCodec, known: &Knowledge) -> Result<(Vec<Mark>, Sizes), StorageError> {
    let stretches = known.iter().map(|(span, vector)| (positions(span), span, vector)).collect_vec();
    let known_all_over = |position: Position| -> Option<&Vector> {
        let ((first, _), span, vector) = stretches.get(stretches.partition_point(|((_, end), ..)| *end <= position))?;
        (*first < position || span.start == Border::before(position)).then_some(vector)
    };
    let (mut marks, mut sizes, mut unsized_bytes) = (Vec::new(), Sizes::new(), 0);
    let (actors, mut dots) = (codec.actors.all(), SmallVec::<[Dot; 8]>::new());
    let mut add = |(row, value): (&[u8], &[u8]), position: Position, name: Option<Box<Name>>| {
        dots.clear();
        let bytes = row.len() + RowCodec::skim(name.is_none(), value, &actors, |dot| dots.push(dot))?;
        unsized_bytes += bytes;
        let mut mark = Mark { dot: Dot::pending(Actor::ROUND), position, name, bulk: Mark::bulk_of(bytes) };
        if unsized_bytes >= SIZE_STEP_BYTES {
            sizes.push((mark.span().start, std::mem::take(&mut unsized_bytes)));
        }
        if dots.len() > 1 {
            // The older versions of a key that has just been split into rows have marks only at its position.
            if let Some(known) = known_all_over(position).filter(|_| mark.name.is_none()) {
                dots.retain(|dot| !known.has(*dot));
            }
            dots.sort_unstable_by(|left, right| right.cmp(left));
            dots.dedup_by_key(|dot| dot.actor);
        }
        if planted::on(Bug::UnjournaledWrite) {
            dots.truncate(1);
        }
        if let Some((last, others)) = dots.split_last() {
            marks.extend(others.iter().map(|dot| Mark { dot: *dot, ..mark.clone() }));
            mark.dot = *last;
            marks.push(mark);
        }
        Ok::<(), StorageError>(())
    };
    let mut units = Vec::new();
    for Change { table, key: row, value } in batch.changes() {
        match (table, value, row_key::glance(row)) {
            (Table::Items, Some(value), Some((position, true))) => add((row, value), position, None)?,
            (Table::Items, Some(value), Some(_)) => units.push((row, value)),
            _ => {}
        }
    }
    // Names take long to compare as marks. As rows they sort many times faster, and their marks then come in order.
    let units = sorting::places(units.len(), |at| units[at].0).into_iter().map(|at| units[at]).collect_vec();
    let mut rest = &units[..];
    while let Some((first, _)) = rest.first() {
        let row_key::Parsed { position, key, unit } = row_key::parse(first)?;
        let start = &first[..first.len() - unit.map_or(0, <[u8]>::len)];
        let of_key = rest.split_off(..rest.partition_point(|(row, _)| row.starts_with(start))).unwrap_or_default();
        for &(row, value) in of_key {
            let name = Name { key: key.clone(), item: Some((row[start.len()..].into(), Blob::default())) };
            add((row, value), position, Some(name.into()))?;
        }
    }
    Ok((marks, sizes))
}
