//! Getting past damage: keep what is sound, forget what is not, and remember where, until it has been refilled.
//!
//! Forgetting a range is a drop, so other replicas refill it like any range that this cell has never had.

use std::mem::take;
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Actor, Blob, Border, Knowledge, Packed, Position, RING, Span, Spans, probe, without};
use serde::{Deserialize, Serialize};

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
/// The note that a part of the log, or all of the store, was given up, and that [`LOSS`] does not say so yet.
const GAP: &[u8] = b"replica/gap";
/// The note with the [`Loss`].
const LOSS: &[u8] = b"replica/loss";
/// The note with the same for just the spans that are still damaged. Giving up a loss leaves it.
const AWAITED: &[u8] = b"replica/awaited";
/// How much a salvage copies in one batch.
const COPY_BYTES: usize = 8 << 20;

/// What damage may have taken. It stays until an operator gives it up.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// The run that found the latest of it.
    pub run: Actor,
    /// Whether nothing tells how much it was, as with a part of the log.
    is_unbounded: bool,
    /// What the cell knew where a salvage dropped rows.
    #[serde(with = "Packed")]
    forgotten: Knowledge,
}

impl Loss {
    fn after(mut self, earlier: Option<Self>) -> Self {
        if let Some(earlier) = earlier {
            self.is_unbounded |= earlier.is_unbounded;
            self.forgotten.join(&earlier.forgotten);
        }
        self
    }
}

/// Notes in a store that any part of the ring may lack saved writes.
pub fn mark_all_damaged(store: &dyn Store) -> Result<(), StorageError> {
    let mut batch = Batch::default();
    batch.set(Table::Meta, &notes::row_key(GAP), Some(&[]));
    store.write(&batch)?;
    store.flush()
}

/// Is told of rows of items that a salvage will not read again, and of those among them that it could not copy.
type Copied<'a> = dyn FnMut(Range<&[u8]>, &[Range<Vec<u8>>]) -> Result<(), StorageError> + 'a;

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
        copied(row_key::borrow(&row_key::span(&(RING.start.clone()..end))), &salvage.unreadable_rows())?;
    }
    for rows in salvage.unreadable_rows() {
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
    fn unreadable_rows(&self) -> Vec<Range<Vec<u8>>> {
        self.unreadable.iter().map(|positions| row_key::span(&Border::around(positions.clone()))).collect()
    }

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
        if is_readable(read)? {
            return Ok(next);
        }
        let last = if is_one_key { reached } else { self.last_unreadable(reached)? };
        self.unreadable.push(Position(reached)..=Position(last));
        Ok(last.checked_add(1))
    }

    fn payloads(&self, row: &[u8], value: &[u8]) -> Result<Vec<Blob>, StorageError> {
        let decoded = self.codec.decode(row_key::parse(row)?.unit, value)?;
        decoded.apart.iter().map(|apart| apart.read(self.damaged, row)).collect()
    }

    /// The end of the damage that begins at this position: it doubles its step until it can read, then halves it.
    fn last_unreadable(&self, first: u64) -> Result<u64, StorageError> {
        let reads_after = |position: u64| {
            let rows = row_key::span(&(Border::after(Position(position))..Border::End));
            let mut stop = |row: &[u8], _: &[u8]| row_key::parse(row).map(|_| ControlFlow::Break(()));
            Ok::<_, StorageError>(
                position == u64::MAX
                    || is_readable(self.damaged.scan(Table::Items, row_key::borrow(&rows), &mut stop))?,
            )
        };
        let (mut low, mut high) = (first, first);
        while !reads_after(high)? {
            (low, high) = (high + 1, high.saturating_add(high - first).saturating_add(1));
        }
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if reads_after(middle)? { (low, middle) } else { (middle + 1, high) };
        }
        Ok(high)
    }
}

/// Only damage makes rows unreadable. Any other failure may pass, or is the program's, and must not cost them.
fn is_readable(read: Result<(), StorageError>) -> Result<bool, StorageError> {
    match read {
        Err(StorageError::Damaged(_)) => Ok(false),
        read => read.map(|()| true),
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

    /// Notes as whole again wherever all that a salvage dropped has come back, from whichever cells.
    pub fn mark_regained(&self) -> Result<(), Refusal> {
        let damaged = self.damaged();
        let Some(loss) = if damaged.is_empty() { None } else { self.awaited()? }.filter(|loss| !loss.is_unbounded)
        else {
            return Ok(());
        };
        let lacked = self.published().knowledge.lacks(&loss.forgotten);
        // Where the cell knew nothing, the damage may be earlier than this loss.
        let regained = without(&(&damaged & &loss.forgotten.spans()), &lacked);
        regained.iter().try_for_each(|span| self.mark_refilled(span).map(drop))
    }

    /// What the damaged spans wait for. Releases up to 0.5.0 note only the loss.
    fn awaited(&self) -> Result<Option<Loss>, Refusal> {
        let (awaited, loss) = (self.decoded_note::<Loss>(AWAITED)?, self.loss()?);
        Ok(awaited.filter(|awaited| loss.as_ref().is_none_or(|loss| loss.run == awaited.run)).or(loss))
    }

    /// What damage may have taken, unless that was given up.
    pub fn loss(&self) -> Result<Option<Loss>, Refusal> {
        self.decoded_note(LOSS)
    }

    /// The writes that a salvage dropped, where no refill has brought them back, unless they were given up.
    pub fn dropped_writes(&self) -> Result<Knowledge, Refusal> {
        Ok(self.loss()?.map(|loss| loss.forgotten.lacked_by(&self.published().knowledge)).unwrap_or_default())
    }

    /// Whether damage may have taken writes that no refill has brought back, and that were not given up.
    pub fn may_lack_saved_writes(&self) -> Result<bool, Refusal> {
        let is_back = |loss: &Loss| !loss.is_unbounded && self.published().knowledge.covers_all(&loss.forgotten);
        Ok(self.loss()?.is_some_and(|loss| !is_back(&loss)))
    }

    /// Gives up what damage may have taken.
    pub fn accept_loss(&self) -> Result<Lsn, Refusal> {
        self.put_notes(vec![Note { name: LOSS.into(), value: None }])
    }

    /// Reads what is damaged, and drops what a salvage left incomplete. It comes after the replay, before all else.
    pub(crate) fn recall_damage(&self) -> Result<(), Refusal> {
        let mut damaged: Spans = self.decoded_note(DAMAGED)?.unwrap_or_default();
        let unreadable: Option<Vec<Positions>> = self.decoded_note(UNREADABLE)?;
        let dropped: Spans = unreadable.iter().flatten().cloned().map(Border::around).collect();
        let is_unbounded = self.note(GAP)?.is_some();
        let found = if is_unbounded { Spans::from_iter([RING.clone()]) } else { dropped.clone() };
        if !found.is_empty() {
            let new = Loss { run: self.actor(), is_unbounded, forgotten: self.latest(&RING).0.over(dropped.iter()) };
            let awaited = new.clone().after(self.awaited()?.filter(|_| !damaged.is_empty()));
            damaged = &damaged | &found;
            self.log_notes(vec![
                Note::encoding(LOSS, &new.after(self.loss()?)),
                Note::encoding(AWAITED, &awaited),
                Note::encoding(DAMAGED, &damaged),
                Note { name: GAP.into(), value: None },
            ]);
        }
        if let Some(unreadable) = unreadable {
            probe!("a salvaged store is opened");
            unreadable.into_iter().try_for_each(|positions| self.drop_range(positions, Vec::new()).map(drop))?;
            self.put_notes([UNREADABLE, UNCOPIED].map(|name| Note { name: name.into(), value: None }).into())?;
            self.write_back()?;
        }
        *self.damaged.lock() = damaged;
        Ok(())
    }
}
