//! Copying what can be read of a damaged store, and finding the *holes*, which are the spans that cannot.
//!
//! A small key is one row, and goes whole with that. A large key has a row for each unit, so a hole may begin or end
//! inside it. A sound row with a damaged payload makes no hole. It is copied with a [stand-in](Version::stand_in), and
//! *marked* for the next start to [list](crate::lost).

use std::collections::BTreeSet;
use std::mem::take;
use std::ops::{ControlFlow, Range};

use cellmesh_crdt::{Actor, Blob, Border, Position, RING, Span, Spans, Version};

use crate::store::meta::Meta;
use crate::store::row::{Content, Decoded, Head, RowCodec, fill};
use crate::store::row_key::Parsed;
use crate::store::{Batch, Rows, Store, Table, row_key};
use crate::{Note, Positions, StorageError, notes};

/// The note with the holes, which the next start must drop.
const HOLES: &[u8] = b"replica/holes";
/// The note with the spans whose rows have stand-ins.
const MARKED: &[u8] = b"replica/marked";
/// The note with the positions that both reach into. Releases up to 0.5.0 have only this one.
const UNREADABLE: &[u8] = b"replica/unreadable";
/// The note with the position that a salvage has yet to copy from.
const UNCOPIED: &[u8] = b"replica/uncopied";
/// All that a salvage leaves for the next start.
pub(crate) const NOTES: [&[u8]; 4] = [HOLES, MARKED, UNREADABLE, UNCOPIED];
/// How much a salvage copies in one batch.
const COPY_BYTES: usize = 8 << 20;
/// A hole's borders stay in the knowledge, so they name no longer key and unit than this.
const BORDER_BYTES_MAX: usize = 1024;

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
    let mut salvage = Salvage {
        damaged,
        copy,
        codec: RowCodec { actors: Meta::read(damaged)?.actors, payload_apart_bytes_min: usize::MAX },
        batch: Batch::default(),
        batch_bytes: 0,
        harm: Harm::default(),
    };
    let mut next = Some(0);
    if resumes {
        next = postcard::from_bytes(&copy.get(Table::Meta, &notes::row_key(UNCOPIED))?.unwrap_or_default())?;
    } else {
        damaged.scan(Table::Meta, &[][..]..&[u8::MAX][..], &mut |row, value| {
            salvage.add(Table::Meta, row, value).map(ControlFlow::Continue)
        })?;
        salvage.write()?;
    }
    salvage.harm = noted_harm(|name| copy.get(Table::Meta, &notes::row_key(name)))?.unwrap_or_default();
    while let Some(from) = next {
        next = salvage.copy_items(from)?;
        let Harm { holes, marked } = &salvage.harm;
        for note in [
            Note::encoding(UNCOPIED, &next),
            Note::encoding(HOLES, holes),
            Note::encoding(MARKED, marked),
            Note::encoding(UNREADABLE, &salvage.positions()),
        ] {
            salvage.batch.set(Table::Meta, &notes::row_key(&note.name), note.value.as_deref());
        }
        salvage.write()?;
        let end = next.map_or(Border::End, |next| Border::before(Position(next)));
        let holes = Vec::from_iter(salvage.harm.spans().iter().map(row_key::span));
        copied(row_key::borrow(&row_key::span(&(RING.start.clone()..end))), &holes)?;
    }
    for hole in salvage.harm.holes.iter() {
        salvage.batch.cleared.push((Table::Items, row_key::span(hole)));
        salvage.batch.cleared.extend(row_key::payloads_within(hole).map(|rows| (Table::Payloads, rows)));
    }
    salvage.write()?;
    salvage.count_cut_keys()?;
    copy.flush()?;
    Ok(salvage.positions())
}

/// Makes holes of spans of whole keys, whose rows the store should have and does not.
pub fn mark_unreadable(store: &dyn Store, spans: &Spans) -> Result<(), StorageError> {
    let noted = |name: &[u8]| store.get(Table::Meta, &notes::row_key(name));
    let (holes, mut batch) = (&noted_harm(noted)?.unwrap_or_default().holes | spans, Batch::default());
    spans.iter().for_each(|span| batch.clear_items(row_key::span(span)));
    let flag = noted(UNREADABLE)?.is_none().then(|| Note::encoding(UNREADABLE, &Vec::<Positions>::new()));
    for note in flag.into_iter().chain([Note::encoding(HOLES, &holes)]) {
        batch.set(Table::Meta, &notes::row_key(&note.name), note.value.as_deref());
    }
    store.write(&batch)
}

/// The notes that add spans to those whose stand-ins a start must list.
pub(crate) fn marking(earlier: Option<Harm>, spans: &Spans) -> Vec<Note> {
    let Harm { holes, marked } = earlier.unwrap_or_default();
    let flag = Note::encoding(UNREADABLE, &Vec::<Positions>::new());
    vec![flag, Note::encoding(HOLES, &holes), Note::encoding(MARKED, &(&marked | spans))]
}

/// What a salvage could not copy as it was.
#[derive(Default)]
pub(crate) struct Harm {
    pub holes: Spans,
    pub marked: Spans,
}

impl Harm {
    fn spans(&self) -> Spans {
        &self.holes | &self.marked
    }
}

/// That of a salvage, if no start has dealt with it yet.
pub(crate) fn noted_harm<E: From<StorageError>>(
    note: impl Fn(&[u8]) -> Result<Option<Blob>, E>,
) -> Result<Option<Harm>, E> {
    let Some(unreadable) = note(UNREADABLE)? else { return Ok(None) };
    let decode = |holes: Option<Blob>, marked: Option<Blob>| {
        let spans = |note: Option<Blob>| note.map_or(Ok(Spans::new()), |spans| postcard::from_bytes(&spans));
        let mut harm = Harm { holes: spans(holes)?, marked: spans(marked)? };
        let unreadable = postcard::from_bytes::<Vec<Positions>>(&unreadable)?.into_iter().map(Border::around);
        let noted = harm.spans();
        harm.holes.extend(unreadable.filter(|span| !noted.overlaps(span)));
        Ok::<_, StorageError>(harm)
    };
    Ok(Some(decode(note(HOLES)?, note(MARKED)?)?))
}

struct Salvage<'a> {
    damaged: &'a dyn Rows,
    copy: &'a dyn Store,
    codec: RowCodec,
    batch: Batch,
    batch_bytes: usize,
    harm: Harm,
}

impl Salvage<'_> {
    fn positions(&self) -> Vec<Positions> {
        let last = |end: &Border| match end.position() {
            Some(position) if *end == Border::before(position) => Position(position.0 - 1),
            position => position.unwrap_or(Position(u64::MAX)),
        };
        self.harm.spans().iter().filter_map(|hole| Some(hole.start.position()?..=last(&hole.end))).collect()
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

    /// Copies a row. If one of its payloads cannot be read, the copy has them all within it, and is marked.
    fn copy_row(&mut self, (row, parsed): (&[u8], &Parsed), value: &[u8]) -> Result<(), StorageError> {
        let Decoded { mut units, apart } = self.codec.decode(parsed.unit, value)?;
        let names = apart.iter().map(|apart| apart.row_key(row));
        let mut payloads = Vec::new();
        for (apart, name) in apart.iter().zip(names.clone()) {
            let version = &mut units[apart.unit].parts[apart.part].versions[apart.version];
            let stored = unless_damaged(self.damaged.get(Table::Payloads, &name))?.flatten();
            let is_sound = fill(version, apart.bytes, stored.clone()).is_ok();
            payloads.push(stored.filter(|_| is_sound));
            if !is_sound {
                // The next start puts in its own run as the finder.
                version.payload = Version::stand_in(version.dot, Actor(0));
            }
        }
        if payloads.contains(&None) {
            names.for_each(|name| self.batch.set(Table::Payloads, &name, None));
            let content = if parsed.unit.is_some() { Content::Unit(&units[0]) } else { Content::Whole(&units) };
            let mut value = Vec::new();
            self.codec.encode(&content, &mut value, &mut Vec::new());
            self.harm.marked.insert(span_of_row(parsed).unwrap_or(Border::around(parsed.position..=parsed.position)));
            return self.add(Table::Items, row, &value);
        }
        for (name, payload) in names.zip(payloads.into_iter().flatten()) {
            if self.copy.get(Table::Payloads, &name)?.is_none() {
                self.add(Table::Payloads, &name, &payload)?;
            }
        }
        self.add(Table::Items, row, value)
    }

    /// Copies a batch from this position on. Returns the position after that, if there is one.
    fn copy_items(&mut self, from: u64) -> Result<Option<u64>, StorageError> {
        let (damaged, mut start) = (self.damaged, Border::before(Position(from)));
        while let Some(mut reached) = start.position() {
            let rows = row_key::span(&(start.clone()..Border::End));
            let (mut last_row, mut next, mut written) = (rows.start.clone(), None, Ok(()));
            let read = damaged.scan(Table::Items, row_key::borrow(&rows), &mut |row, value| {
                let parsed = row_key::parse(row)?;
                if parsed.position > reached && self.batch_bytes >= COPY_BYTES {
                    next = Some(parsed.position.0);
                    return Ok(ControlFlow::Break(()));
                }
                reached = parsed.position;
                start = span_of_row(&parsed).map_or(Border::before(reached), |unit| unit.end);
                row.clone_into(&mut last_row);
                written = self.copy_row((row, &parsed), value);
                Ok(if written.is_ok() { ControlFlow::Continue(()) } else { ControlFlow::Break(()) })
            });
            written?;
            if unless_damaged(read)?.is_some() {
                return Ok(next);
            }
            let last = self.last_unreadable(reached.0)?;
            let end = self.first_sound_unit(last, &last_row)?.unwrap_or(Border::after(last));
            self.harm.holes.extend((start < end).then(|| start..end.clone()));
            start = end;
        }
        Ok(None)
    }

    /// Whether the first row from here on can be read.
    fn reads_from(&self, row: &[u8]) -> Result<bool, StorageError> {
        let mut stop = |row: &[u8], _: &[u8]| row_key::parse(row).map(|_| ControlFlow::Break(()));
        let end = row_key::span(&RING).end;
        Ok(*row >= *end || unless_damaged(self.damaged.scan(Table::Items, row..&end, &mut stop))?.is_some())
    }

    /// The end of the damage that begins at this position: it doubles its step until it can read, then halves it.
    fn last_unreadable(&self, first: u64) -> Result<Position, StorageError> {
        let reads_after = |at: u64| self.reads_from(&row_key::span(&Border::around(Position(at)..=Position(at))).end);
        let (mut low, mut high) = (first, first);
        while !reads_after(high)? {
            (low, high) = (high + 1, high.saturating_add(high - first).saturating_add(1));
        }
        while low < high {
            let middle = low.midpoint(high);
            (low, high) = if reads_after(middle)? { (low, middle) } else { (middle + 1, high) };
        }
        Ok(Position(high))
    }

    /// Where a large key goes on after the damage that follows a row and ends at this position. It finds the last row key
    /// that cannot be read, byte by byte.
    fn first_sound_unit(&self, position: Position, last_row: &[u8]) -> Result<Option<Border>, StorageError> {
        let mut rows = row_key::span(&Border::around(position..=position));
        let (mut unreadable, mut found) = (row_key::prefix(position), None);
        rows.start = loop {
            let (mut low, mut high) = (0, 1 << u8::BITS);
            while low < high {
                let middle = u16::midpoint(low, high);
                let row = [&unreadable[..], &[middle as u8]].concat();
                if *row > *last_row && self.reads_from(&row)? {
                    (high, found) = (middle, Some(row));
                } else {
                    low = middle + 1;
                }
            }
            let Some(readable) = &mut found else { return Ok(None) };
            match low.checked_sub(1).filter(|_| unreadable.len() < BORDER_BYTES_MAX) {
                Some(byte) => unreadable.push(byte as u8),
                None => break take(readable),
            }
        };
        let mut first = None;
        unless_damaged(self.damaged.scan(Table::Items, row_key::borrow(&rows), &mut |row, _| {
            first = span_of_row(&row_key::parse(row)?).map(|unit| unit.start);
            Ok(if first.is_some() { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        }))?;
        Ok(first)
    }

    /// Gives each key that a hole cuts a head with the number of units that are left.
    fn count_cut_keys(&mut self) -> Result<(), StorageError> {
        let cut_key = |border: &Border| match border {
            Border::At { position, key, unit } if !unit.is_empty() => Some((*position, key.clone())),
            _ => None,
        };
        let borders = self.harm.holes.iter().flat_map(|hole| [&hole.start, &hole.end]);
        for (position, key) in BTreeSet::from_iter(borders.filter_map(cut_key)) {
            let (head, mut units) = (row_key::head(position, &key), 0);
            self.copy.scan(Table::Items, row_key::borrow(&row_key::units_from(position, &key, &[])), &mut |_, _| {
                units += 1;
                Ok(ControlFlow::Continue(()))
            })?;
            // The log may have made it small since an earlier salvage.
            let stored = self.copy.get(Table::Items, &head)?.map(|value| self.codec.decode_head(&value)).transpose()?;
            if !matches!(stored, Some(Head::Whole(_))) {
                let content = if units == 0 { Content::Nothing } else { Content::Split { units } };
                self.codec.write(&head, &content, &mut Default::default(), &mut self.batch);
            }
        }
        self.write()
    }
}

/// The span of a unit's own row, if a hole may have such borders.
fn span_of_row(Parsed { position, key, unit }: &Parsed) -> Option<Span> {
    let (position, unit) = (*position, (*unit)?);
    let before = |unit| Border::At { position, key: key.clone(), unit };
    let is_fit = !unit.is_empty() && key.len() + unit.len() <= BORDER_BYTES_MAX;
    is_fit.then(|| before(unit.into())..before(Blob::fused(unit, &[0])))
}

/// Only damage makes rows unreadable. Any other failure may pass, or is the program's, and must not cost them.
fn unless_damaged<T>(read: Result<T, StorageError>) -> Result<Option<T>, StorageError> {
    match read {
        Err(StorageError::Damaged(_)) => Ok(None),
        read => read.map(Some),
    }
}
