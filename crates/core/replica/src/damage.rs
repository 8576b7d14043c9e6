//! Getting past damage: keep what is sound, forget what is not, and remember where, until it has been refilled.
//!
//! Forgetting a range is a drop, so other replicas refill it like any range that this cell has never had.

use std::mem::take;
use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Border, Position, RING, Span, Spans, probe};

use crate::store::meta::Meta;
use crate::store::row::RowCodec;
use crate::store::{Batch, Rows, Store, Table, row_key};
use crate::{Lsn, Note, Positions, Refusal, Replica, StorageError, notes};

/// The note with the spans that may lack saved writes.
const DAMAGED: &[u8] = b"replica/damaged";
/// The note with the ranges that a salvage could not copy whole, and that the next start must drop.
const UNREADABLE: &[u8] = b"replica/unreadable";
/// How much a salvage copies in one batch.
const COPY_BYTES: usize = 8 << 20;

fn write_note(store: &dyn Store, name: &[u8], value: &impl serde::Serialize) -> Result<(), StorageError> {
    let mut batch = Batch::default();
    batch.set(Table::Meta, &notes::row_key(name), Note::encoding(name, value).value.as_deref());
    store.write(&batch)?;
    store.flush()
}

/// Notes in a store that any part of the ring may lack saved writes.
pub fn mark_all_damaged(store: &dyn Store) -> Result<(), StorageError> {
    write_note(store, DAMAGED, &Spans::from_iter([RING.clone()]))
}

/// Copies all that can be read of a damaged store into an empty one, and returns the ranges that are not whole.
///
/// The copy goes with the old store's log. It fails as damaged if the knowledge or a note cannot be read.
pub fn salvage(damaged: &dyn Rows, copy: &dyn Store) -> Result<Vec<Positions>, StorageError> {
    let actors = Meta::read(damaged)?.actors;
    let earlier = damaged.get(Table::Meta, &notes::row_key(UNREADABLE))?;
    let mut salvage = Salvage {
        damaged,
        copy,
        codec: RowCodec { actors, payload_apart_bytes_min: usize::MAX },
        batch: Batch::default(),
        batch_bytes: 0,
        unreadable: earlier.map_or(Ok(Vec::new()), |ranges| postcard::from_bytes(&ranges))?,
    };
    damaged.scan(Table::Meta, &[][..]..&[u8::MAX][..], &mut |row, value| {
        salvage.add(Table::Meta, row, value).map(ControlFlow::Continue)
    })?;
    let mut next = Some(0);
    while let Some(from) = next {
        next = salvage.copy_items(from)?;
    }
    copy.write(&salvage.batch)?;
    write_note(copy, UNREADABLE, &salvage.unreadable)?;
    Ok(salvage.unreadable)
}

struct Salvage<'a> {
    damaged: &'a dyn Rows,
    copy: &'a dyn Store,
    codec: RowCodec,
    batch: Batch,
    batch_bytes: usize,
    unreadable: Vec<Positions>,
}

impl Salvage<'_> {
    fn add(&mut self, table: Table, row: &[u8], value: &[u8]) -> Result<(), StorageError> {
        self.batch_bytes += row.len() + value.len();
        self.batch.set(table, row, Some(value));
        if self.batch_bytes < COPY_BYTES {
            return Ok(());
        }
        self.batch_bytes = 0;
        self.copy.write(&take(&mut self.batch))
    }

    /// Copies from this position on, up to the next damage. Returns the position after that, if there is one.
    fn copy_items(&mut self, from: u64) -> Result<Option<u64>, StorageError> {
        let (damaged, mut reached, mut written) = (self.damaged, from, Ok(()));
        let rows = row_key::span(&Border::around(Position(from)..=Position(u64::MAX)));
        let mut is_one_key = false;
        let read = damaged.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
            reached = row_key::parse(row)?.position.0;
            let payloads = self.payloads(row, value).inspect_err(|_| is_one_key = true)?;
            written = (payloads.into_iter().enumerate())
                .try_for_each(|(ordinal, payload)| self.add(Table::Payloads, &row_key::payload(row, ordinal), &payload))
                .and_then(|()| self.add(Table::Items, row, value));
            Ok(if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        });
        written?;
        if read.is_ok() {
            return Ok(None);
        }
        let last = if is_one_key { reached } else { self.last_unreadable(reached) };
        self.unreadable.push(Position(reached)..=Position(last));
        Ok(last.checked_add(1))
    }

    fn payloads(&self, row: &[u8], value: &[u8]) -> Result<Vec<Blob>, StorageError> {
        let decoded = self.codec.decode(row_key::parse(row)?.unit, value)?;
        decoded.apart.iter().map(|apart| apart.read(self.damaged, row)).collect()
    }

    /// The end of the damage that begins at this position: it doubles its step until it can read, then halves it.
    fn last_unreadable(&self, first: u64) -> u64 {
        let reads_after = |position: u64| {
            let rows = row_key::span(&(Border::after(Position(position))..Border::End));
            let mut stop = |row: &[u8], _: &[u8]| row_key::parse(row).map(|_| ControlFlow::Break(()));
            position == u64::MAX || self.damaged.scan(Table::Items, row_key::borrow(&rows), &mut stop).is_ok()
        };
        let (mut low, mut high) = (first, first);
        while !reads_after(high) {
            (low, high) = (high + 1, high.saturating_add(high - first).saturating_add(1));
        }
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if reads_after(middle) { (low, middle) } else { (middle + 1, high) };
        }
        high
    }
}

impl Replica {
    /// The spans where damage may have taken saved writes. They must not be served until they are refilled.
    pub fn damaged(&self) -> Spans {
        self.damaged.lock().clone()
    }

    /// Notes that a span is whole again, or that what it lost is given up.
    pub fn mark_refilled(&self, span: &Span) -> Result<Lsn, Refusal> {
        let mut damaged = self.damaged.lock();
        if !damaged.overlaps(span) {
            return Ok(Lsn::default());
        }
        let mut rest = damaged.clone();
        rest.remove(span.clone());
        let lsn = self.put_notes(vec![Note::encoding(DAMAGED, &rest)])?;
        *damaged = rest;
        Ok(lsn)
    }

    /// Reads what is damaged, and drops what a salvage left incomplete. It comes after the replay, before all else.
    pub(crate) fn recall_damage(&self) -> Result<(), Refusal> {
        let mut damaged: Spans = self.decoded_note(DAMAGED)?.unwrap_or_default();
        if let Some(unreadable) = self.decoded_note::<Vec<Positions>>(UNREADABLE)? {
            probe!("a salvaged store is opened");
            for positions in unreadable {
                damaged.insert(Border::around(positions.clone()));
                self.drop_range(positions, Vec::new())?;
            }
            let done = Note { name: UNREADABLE.into(), value: None };
            self.put_notes(vec![Note::encoding(DAMAGED, &damaged), done])?;
            self.write_back()?;
        }
        *self.damaged.lock() = damaged;
        Ok(())
    }
}
