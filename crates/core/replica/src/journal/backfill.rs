//! Gives a store from before the journals what a return needs, a step at a time, while it serves.
//!
//! Its written marks are made from its rows. Its past removals are gone, so the rows are also summed up in [`Block`]s.

use std::ops::ControlFlow;
use std::sync::Arc;

use cellmesh_crdt::{Blob, Border, Knowledge, Packed, RING, Span, Vector, overlap};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::mark::{Mark, Name};
use crate::store::{Batch, Rows, Table, malformed, put, row_key};
use crate::{Refusal, Snapshot, StorageError, StoredUnit};

/// The mean number of units in a block. All cells must agree on it.
pub const BLOCK_UNITS: usize = 256;
/// A border holds a unit's name, so none lies at a longer one.
const BORDER_UNIT_BYTES_MAX: usize = 256;
/// In place of a digest: some of the block was dropped.
const BROKEN: u64 = 0;

/// A run of units as they once were. It starts at a unit with a rare hash, so two cells cut the same data alike.
///
/// It is never brought up to date. If two cells have one digest, then the sender had at that time every version that
/// the receiver had there. So whatever the sender has removed since is in its journal.
pub struct Block {
    /// Where it lies.
    pub span: Span,
    /// A hash of its items and their dots.
    pub digest: u64,
}

/// How far a store has come.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Backfill {
    /// Where the next step starts, if there is one.
    pub next: Option<Border>,
    /// What the rows of each block amounted to.
    #[serde(with = "Packed")]
    known: Knowledge,
}

/// What one step has read.
pub(crate) struct Step {
    pub(super) span: Span,
    pub(super) marks: Vec<Mark>,
    /// The end and the digest of each block.
    blocks: Vec<(Border, u64)>,
}

fn state_row() -> Vec<u8> {
    row_key::of_journal(&[0])
}

/// A block is stored under its end.
fn block_rows(span: &Span) -> std::ops::Range<Vec<u8>> {
    let rows = row_key::span(span);
    row_key::of_block(rows.start)..row_key::of_block(rows.end)
}

fn set_block(batch: &mut Batch, end: &Border, digest: u64) {
    batch.set(Table::Items, &block_rows(&(end.clone()..Border::End)).start, Some(&digest.to_le_bytes()));
}

impl Backfill {
    pub fn read(rows: &dyn Rows) -> Result<Arc<Self>, StorageError> {
        let row = rows.get(Table::Items, &state_row())?;
        Ok(Arc::new(row.map(|row| postcard::from_bytes(&row)).transpose()?.unwrap_or_default()))
    }

    /// Adds to a batch what a step has found and what its drops break. `known` is what the rows amount to after those.
    pub fn after(
        self: &Arc<Self>,
        batch: &mut Batch,
        (begins, step): (bool, Option<&Step>),
        (dropped, known): (&[Span], &Knowledge),
    ) -> Arc<Self> {
        let breaks = |span: &&Span| self.known.stretches_over((*span).clone()).next().is_some();
        if !begins && step.is_none() && !dropped.iter().any(|span| breaks(&span)) {
            return self.clone();
        }
        let mut next = Self::clone(self);
        for span in dropped.iter().filter(breaks) {
            next.known.set(span.clone(), Vector::default());
            batch.cleared.push((Table::Items, block_rows(span)));
            set_block(batch, &span.start, BROKEN);
        }
        if let Some(Step { span, blocks, .. }) = step {
            blocks.iter().for_each(|(end, digest)| set_block(batch, end, *digest));
            next.known.join(&known.within(span));
            next.next = Some(span.end.clone()).filter(|end| *end != Border::End);
        }
        next.next = begins.then(|| RING.start.clone()).or(next.next);
        batch.put(Table::Items, &state_row(), |value| put(value, &next));
        Arc::new(next)
    }
}

impl Step {
    /// Reads whole blocks until it has this many units. There is no step once all is read.
    pub fn read(snapshot: &Snapshot, units_min: usize) -> Result<Option<Self>, Refusal> {
        let Some(start) = snapshot.stored.journals.backfill.next.clone() else { return Ok(None) };
        let (mut step, mut units) = (Self { span: start..Border::End, marks: Vec::new(), blocks: Vec::new() }, 0);
        let mut digest = 1_u64;
        snapshot.scan(&step.span.clone(), |stored| {
            let name = xxh3_64_with_seed(&stored.unit.name, xxh3_64(&stored.key));
            if units > 0 && name.is_multiple_of(BLOCK_UNITS as u64) && stored.unit.name.len() <= BORDER_UNIT_BYTES_MAX {
                if units >= units_min {
                    step.span.end = stored.border();
                    return ControlFlow::Break(());
                }
                step.blocks.push((stored.border(), std::mem::replace(&mut digest, 1)));
            }
            for part in &stored.unit.parts {
                let item = xxh3_64_with_seed(&part.name, name);
                for dot in part.versions.iter().map(|version| version.dot) {
                    let dot = u128::from(dot.actor.0) << 64 | u128::from(dot.sequence);
                    digest = digest.wrapping_add(xxh3_64_with_seed(&dot.to_le_bytes(), item));
                }
            }
            units += 1;
            step.add_marks(&stored);
            ControlFlow::Continue(())
        })?;
        step.blocks.push((step.span.end.clone(), digest));
        Ok(Some(step))
    }

    fn add_marks(&mut self, stored: &StoredUnit) {
        let name = || Name { key: stored.key.clone(), item: Some((stored.unit.name.clone(), Blob::default())) };
        let (position, bulk) = (stored.position, Mark::bulk_of(stored.content_bytes()));
        let first = self.marks.len();
        for dot in stored.unit.parts.iter().flat_map(|part| &part.versions).map(|version| version.dot) {
            match self.marks[first..].iter_mut().find(|mark| mark.dot.actor == dot.actor) {
                Some(mark) => mark.dot = mark.dot.max(dot),
                None => {
                    self.marks.push(Mark { dot, position, name: stored.has_own_row().then(|| name().into()), bulk })
                }
            }
        }
    }
}

impl Snapshot {
    /// What the rows amounted to when their blocks were made. It is empty where there are none.
    pub fn blocks_known(&self) -> &Knowledge {
        &self.stored.journals.backfill.known
    }

    /// The first blocks that reach into the span, cut to it.
    pub fn blocks(&self, span: &Span, count_max: usize) -> Result<Vec<Block>, Refusal> {
        let (mut rest, mut blocks) = (span.clone(), Vec::new());
        let mut rows = block_rows(&(span.start.clone()..Border::End));
        rows.end.push(0);
        let read = self.stored.rows.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
            let end = row_key::block_end(row)?;
            let digest = u64::from_le_bytes(value.try_into().map_err(|_| malformed("a digest is cut short"))?);
            if let Some(span) = overlap(&rest, &(rest.start.clone()..end.clone())) {
                blocks.extend((digest != BROKEN).then_some(Block { span, digest }));
                rest.start = end;
            }
            Ok(if rest.is_empty() || blocks.len() >= count_max {
                ControlFlow::Break(())
            } else {
                ControlFlow::Continue(())
            })
        });
        read.map_err(|error| self.health.read_failed(error))?;
        Ok(blocks)
    }
}
