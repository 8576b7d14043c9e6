//! Makes the written marks from the very rows that a batch writes, so that no way of writing can miss them.

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Blob, Border, Dot, Knowledge, Position, Vector};
use itertools::Itertools;
use smallvec::SmallVec;

use super::mark::{Mark, Name, positions};
use crate::StorageError;
use crate::store::row::RowCodec;
use crate::store::{Batch, Change, Table, row_key};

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
    for Change { table, key: row, value } in batch.changes() {
        let (Table::Items, Some(value), Some((position, is_head))) = (table, value, row_key::glance(row)) else {
            continue;
        };
        let name = match (!is_head).then(|| row_key::parse(row)).transpose()? {
            Some(row_key::Parsed { key, unit: Some(unit), .. }) => {
                Some(Box::new(Name { key, item: Some((unit.into(), Blob::default())) }))
            }
            _ => None,
        };
        dots.clear();
        let bytes = row.len() + RowCodec::skim(name.is_none(), value, &actors, |dot| dots.push(dot))?;
        unsized_bytes += bytes;
        let mut mark =
            Mark { dot: Dot::pending(cellmesh_crdt::Actor::ROUND), position, name, bulk: Mark::bulk_of(bytes) };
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
    }
    Ok((marks, sizes))
}
