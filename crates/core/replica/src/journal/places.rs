//! The rows that some marks point to, and a walk that hops from each to the next.

use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Border, Position, Span, overlap};
use itertools::Itertools;

use super::mark::Mark;
use crate::snapshot::visit_units;
use crate::store::{Hop, Table, row_key};
use crate::{Refusal, Snapshot, StoredUnit};

pub(super) struct Places {
    /// Those whose head rows are wanted, in order. A large key at one of them is passed over.
    positions: Vec<Position>,
    /// Other rows, in order of their starts.
    rows: Vec<Range<Vec<u8>>>,
}

impl Places {
    pub fn new<'a>(marks: impl Iterator<Item = &'a Mark>, span: &Span) -> Self {
        let (mut positions, mut rows) = (Vec::new(), Vec::new());
        for mark in marks.filter(|mark| mark.meets(span)) {
            match &mark.name {
                None => positions.push(mark.position),
                Some(name) => {
                    // A key may be one row, or have become one since.
                    let head = row_key::head(mark.position, &name.key);
                    rows.push(head.clone()..[&head[..], &[0]].concat());
                    rows.extend(overlap(&mark.span(), span).as_ref().map(row_key::span));
                }
            }
        }
        positions.sort_unstable();
        rows.sort_unstable_by(|left, right| left.start.cmp(&right.start));
        rows.dedup();
        Self { positions, rows }
    }

    /// Visits their units within the span, in order, until the visitor breaks.
    pub fn scan(
        &self,
        snapshot: &Snapshot,
        span: &Span,
        mut visit: impl FnMut(StoredUnit) -> ControlFlow<()>,
    ) -> Result<(), Refusal> {
        let start_of = |position: &Position| row_key::head(*position, &[]);
        let (mut positions, mut ranges) = (self.positions.iter().peekable(), self.rows.iter().peekable());
        let first = positions.peek().copied().map(start_of).into_iter().chain(ranges.peek().map(|it| it.start.clone()));
        let (Some(first), end) = (first.min(), row_key::span(span).end) else { return Ok(()) };
        let walked = snapshot.stored.rows.hop(Table::Items, &first[..]..&end[..], &mut |row, value| {
            let Some((position, is_head)) = row_key::glance(row) else { return Ok(Hop::Stop) };
            positions.peeking_take_while(|next| **next < position).for_each(drop);
            ranges.peeking_take_while(|next| next.end[..] <= *row).for_each(drop);
            let (is_at_position, range) = (positions.peek() == Some(&&position), ranges.peek());
            if (is_at_position && is_head) || range.is_some_and(|range| range.start[..] <= *row) {
                let flow = visit_units(&snapshot.codec, (row, value), span, &mut visit)?;
                return Ok(if flow.is_break() { Hop::Stop } else { Hop::Next });
            }
            let next_head = match is_at_position {
                true => {
                    Some(row_key::span(&(Border::after_key(position, &row_key::parse(row)?.key)..Border::End)).start)
                }
                false => positions.peek().copied().map(start_of),
            };
            Ok(next_head.into_iter().chain(range.map(|range| range.start.clone())).min().map_or(Hop::Stop, Hop::To))
        });
        walked.map_err(|error| snapshot.health.read_failed(error))
    }
}
