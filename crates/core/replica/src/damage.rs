//! Getting past damage: keep what is sound, forget what is not, and remember where, until it has been refilled.
//!
//! Forgetting a range is a drop, so other replicas refill it like any range that this cell has never had.

use std::mem::take;
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Blob, Border, Position, RING, Span, Spans, probe};

use crate::store::meta::Meta;
use crate::store::row::RowCodec;
use crate::store::{Batch, Rows, Store, Table, row_key};
use crate::{Lsn, Note, Positions, Refusal, Replica, StorageError, notes};

/// The note with the spans that may lack saved writes.
const DAMAGED: &[u8] = b"replica/damaged";
/// The note with the ranges that a salvage could not copy whole, and that the next start must drop.
const UNREADABLE: &[u8] = b"replica/unreadable";
/// The note with the position that a salvage has yet to copy from.
const UNCOPIED: &[u8] = b"replica/uncopied";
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

/// Is told of rows of items that a salvage has written to its copy, and will not read again.
type Copied<'a> = dyn FnMut(Range<&[u8]>) -> Result<(), StorageError> + 'a;

/// Copies all that can be read of a damaged store into one with no items, and returns the ranges that are not whole.
///
/// Payloads that the copy has already are left as they are. The copy goes with the old store's log. It fails as damaged
/// if the knowledge or a note cannot be read. If it `resumes`, it goes on from the last call of `copied`.
pub fn salvage(
    damaged: &dyn Rows,
    copy: &dyn Store,
    resumes: bool,
    copied: &mut Copied,
) -> Result<Vec<Positions>, StorageError> {
    let note = |name| copy.get(Table::Meta, &notes::row_key(name));
    let mut salvage = Salvage {
        damaged,
        copy,
        codec: RowCodec { actors: Meta::read(damaged)?.actors, payload_apart_bytes_min: usize::MAX },
        batch: Batch::default(),
        batch_bytes: 0,
        unreadable: Vec::new(),
    };
    let mut next = Some(0);
    if resumes {
        next = postcard::from_bytes(&note(UNCOPIED)?.unwrap_or_default())?;
    } else {
        damaged.scan(Table::Meta, &[][..]..&[u8::MAX][..], &mut |row, value| {
            salvage.add(Table::Meta, row, value).map(ControlFlow::Continue)
        })?;
        salvage.write()?;
    }
    salvage.unreadable = note(UNREADABLE)?.map_or(Ok(Vec::new()), |ranges| postcard::from_bytes(&ranges))?;
    while let Some(from) = next {
        next = salvage.copy_items(from)?;
        for note in [Note::encoding(UNCOPIED, &next), Note::encoding(UNREADABLE, &salvage.unreadable)] {
            salvage.batch.set(Table::Meta, &notes::row_key(&note.name), note.value.as_deref());
        }
        salvage.write()?;
        let end = next.map_or(Border::End, |next| Border::before(Position(next)));
        copied(row_key::borrow(&row_key::span(&(RING.start.clone()..end))))?;
    }
    for positions in &salvage.unreadable {
        let rows = row_key::span(&Border::around(positions.clone()));
        salvage.batch.cleared.extend([(Table::Items, rows.clone()), (Table::Payloads, rows)]);
    }
    salvage.write()?;
    copy.flush()?;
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
        // Only a very large key is written in several steps.
        if self.batch_bytes < 2 * COPY_BYTES { Ok(()) } else { self.write() }
    }

    fn write(&mut self) -> Result<(), StorageError> {
        self.batch_bytes = 0;
        self.copy.write(&take(&mut self.batch))
    }

    fn add_item(&mut self, row: &[u8], value: &[u8], payloads: Vec<Blob>) -> Result<(), StorageError> {
        for (ordinal, payload) in payloads.into_iter().enumerate() {
            let name = row_key::payload(row, ordinal);
            if self.copy.get(Table::Payloads, &name)?.is_none() {
                self.add(Table::Payloads, &name, &payload)?;
            }
        }
        self.add(Table::Items, row, value)
    }

    /// Copies a batch from this position on, or up to the next damage. Returns the position after that, if there is one.
    fn copy_items(&mut self, from: u64) -> Result<Option<u64>, StorageError> {
        let (damaged, mut reached, mut written) = (self.damaged, from, Ok(()));
        let rows = row_key::span(&Border::around(Position(from)..=Position(u64::MAX)));
        let (mut is_one_key, mut next) = (false, None);
        let read = damaged.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
            let position = row_key::parse(row)?.position.0;
            if position > reached && self.batch_bytes >= COPY_BYTES {
                next = Some(position);
                return Ok(ControlFlow::Break(()));
            }
            reached = position;
            let payloads = self.payloads(row, value).inspect_err(|_| is_one_key = true)?;
            written = self.add_item(row, value, payloads);
            Ok(if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
        });
        written?;
        if read.is_ok() {
            return Ok(next);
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
            let done = [UNREADABLE, UNCOPIED].map(|name| Note { name: name.into(), value: None });
            self.put_notes(done.into_iter().chain([Note::encoding(DAMAGED, &damaged)]).collect())?;
            self.write_back()?;
        }
        *self.damaged.lock() = damaged;
        Ok(())
    }
}
