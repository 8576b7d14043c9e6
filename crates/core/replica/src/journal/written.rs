//! Makes the written marks from the very rows that a batch writes, so that no way of writing can miss them.

use cellmesh_crdt::planted::{self, Bug};
use cellmesh_crdt::{Actor, Blob, Border, Dot, Knowledge, Position, Span, Vector};
use itertools::Itertools;
use smallvec::SmallVec;

use super::mark::{Mark, Name, positions};
use super::{Before, WRITTEN_SHARE};
use crate::StorageError;
use crate::store::row::RowCodec;
use crate::store::{Batch, Change, Table, row_key, sorting};

/// How many bytes of rows one entry of [`Sizes`] stands for, at least.
const SIZE_STEP_BYTES: usize = 4 << 10;

/// Where a batch's bytes go: some of its rows, each with the bytes since the last of them.
pub(super) type Sizes = Vec<(Border, usize)>;

/// With fewer rows of a key than this, their marks cost too little to be worth a floor.
const SURPLUS_ROWS_MIN: usize = 64;
/// A member's mark takes at least this much of a page.
const MEMBER_MARK_BYTES: usize = 10;

/// What a batch adds to the journal.
pub(super) struct Written {
    /// In no order.
    pub marks: Vec<Mark>,
    /// The writes that got no marks, since their key's budget has no room for them.
    pub floor: Knowledge,
    pub sizes: Sizes,
}

/// The writes to one key's rows that the journal would drop at once: all but each actor's newest.
fn surplus(rows: &[(&[u8], &[u8])], key: &Span, actors: &[Actor], before: &Before) -> Result<Vector, StorageError> {
    let count_min = before.limits.bytes_min / MEMBER_MARK_BYTES;
    if rows.len() <= count_min.max(SURPLUS_ROWS_MIN) {
        return Ok(Vector::default());
    }
    let range = row_key::span(key);
    let stored =
        [Table::Items, Table::Payloads].map(|table| before.store.approximate_bytes(table, row_key::borrow(&range)));
    let (mut dots, mut bytes) = (Vec::with_capacity(rows.len()), stored.iter().sum::<u64>() as usize);
    for (row, value) in rows {
        bytes += row.len() + RowCodec::skim(false, value, actors, |dot| dots.push(dot))?;
    }
    let kept = count_min.max((bytes as f64 * WRITTEN_SHARE) as usize / MEMBER_MARK_BYTES);
    dots.sort_by_key(|dot| dot.actor);
    let last_dropped = |own: &mut [Dot]| Some(*own.select_nth_unstable(own.len().checked_sub(kept + 1)?).1);
    Ok(dots.chunk_by_mut(|left, right| left.actor == right.actor).filter_map(last_dropped).collect())
}

/// `known` is what the store's rows amounted to before the batch.
pub(super) fn marks(batch: &Batch, before: &Before, known: &Knowledge) -> Result<Written, StorageError> {
    let stretches = known.iter().map(|(span, vector)| (positions(span), span, vector)).collect_vec();
    let known_all_over = |position: Position| -> Option<&Vector> {
        let ((first, _), span, vector) = stretches.get(stretches.partition_point(|((_, end), ..)| *end <= position))?;
        (*first < position || span.start == Border::before(position)).then_some(vector)
    };
    let (mut marks, mut sizes, mut unsized_bytes) = (Vec::with_capacity(batch.row_count()), Sizes::new(), 0);
    let (actors, mut dots) = (before.codec.actors.all(), SmallVec::<[Dot; 8]>::new());
    let mut add = |(row, value): (&[u8], &[u8]), position: Position, member: Option<(&Blob, &[u8], &Vector)>| {
        dots.clear();
        let bytes = row.len() + RowCodec::skim(member.is_none(), value, &actors, |dot| dots.push(dot))?;
        unsized_bytes += bytes;
        dots.retain(|dot| member.is_none_or(|(.., surplus)| !surplus.has(*dot)));
        if dots.is_empty() && unsized_bytes < SIZE_STEP_BYTES {
            return Ok(());
        }
        let name =
            member.map(|(key, unit, _)| Name { key: key.clone(), item: Some((unit.into(), Blob::default())) }.into());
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
    let (mut rest, mut floor) = (&units[..], Knowledge::default());
    while let Some((first, _)) = rest.first() {
        let row_key::Parsed { position, key, unit } = row_key::parse(first)?;
        let start = &first[..first.len() - unit.map_or(0, <[u8]>::len)];
        let of_key = rest.split_off(..rest.partition_point(|(row, _)| row.starts_with(start))).unwrap_or_default();
        let span = Border::around_key(position, &key);
        let surplus = surplus(of_key, &span, &actors, before)?;
        for &(row, value) in of_key {
            add((row, value), position, Some((&key, &row[start.len()..], &surplus)))?;
        }
        if !surplus.is_empty() {
            floor.raise(&span, &surplus);
        }
    }
    Ok(Written { marks, floor, sizes })
}
