//! Row keys, which sort as (position, key, unit) does.
//!
//! A key's head row is `1, position, escaped key, 0, 1`. The rows of a split key's units follow it, as
//! `1, position, escaped key, 0, 2, unit`. A zero in the key is escaped as `0, 255`. The rows of a large key's index
//! are named as units are, but start with 3, so they lie beyond every span. The journals' rows start with 5, and
//! those of blocks with 7.

use std::ops::Range;

use cellmesh_crdt::{Blob, Border, Position, Span};

use super::malformed;
use crate::StorageError;

/// Starts every row key, so that the next byte value can stand for the end of the ring.
const START: u8 = 1;
const INDEX_START: u8 = START + 2;
const JOURNAL_START: u8 = INDEX_START + 2;
const BLOCK_START: u8 = JOURNAL_START + 2;
const HEAD: u8 = 1;
const UNIT: u8 = 2;
const AFTER_UNITS: u8 = 3;
const ESCAPED_ZERO: u8 = 255;

fn compose(position: Position, key: &[u8], kind: u8, unit: &[u8]) -> Vec<u8> {
    let mut row = Vec::with_capacity(key.len() + unit.len() + 16);
    row.push(START);
    row.extend_from_slice(&position.0.to_be_bytes());
    for stretch in key.split_inclusive(|&byte| byte == 0) {
        row.extend_from_slice(stretch);
        if stretch.ends_with(&[0]) {
            row.push(ESCAPED_ZERO);
        }
    }
    row.extend_from_slice(&[0, kind]);
    row.extend_from_slice(unit);
    row
}

pub(crate) fn head(position: Position, key: &[u8]) -> Vec<u8> {
    compose(position, key, HEAD, &[])
}

pub(crate) fn unit(position: Position, key: &[u8], unit: &[u8]) -> Vec<u8> {
    compose(position, key, UNIT, unit)
}

/// The rows of a split key's units, from this one on.
pub(crate) fn units_from(position: Position, key: &[u8], from: &[u8]) -> Range<Vec<u8>> {
    unit(position, key, from)..compose(position, key, AFTER_UNITS, &[])
}

/// The place among the indexes' rows that corresponds to a row key, or to the end of the ring.
pub(crate) fn of_index(mut row: Vec<u8>) -> Vec<u8> {
    row[0] += INDEX_START - START;
    row
}

/// The key of the block that ends before a row, or at the end of the ring.
pub(crate) fn of_block(mut row: Vec<u8>) -> Vec<u8> {
    row[0] += BLOCK_START - START;
    row
}

/// The border that a block's row key stands for.
pub(crate) fn block_end(row: &[u8]) -> Result<Border, StorageError> {
    let Some(rest) = row.strip_prefix(&[BLOCK_START]) else { return Ok(Border::End) };
    let row = [&[START], rest].concat();
    parse(&row).map(|Parsed { position, key, unit }| Border::at(position, &key, unit.unwrap_or_default()))
}

/// The key of one of the journals' rows.
pub(crate) fn of_journal(name: &[u8]) -> Vec<u8> {
    [&[JOURNAL_START], name].concat()
}

/// The key, in the table of payloads, of a row's payload with this ordinal.
pub(crate) fn payload(row: &[u8], ordinal: usize) -> Vec<u8> {
    [row, &(ordinal as u32).to_be_bytes()].concat()
}

/// The payloads of the rows in a span, but for any that sort among those of an earlier row.
pub(crate) fn payloads_within(within: &Span) -> Option<Range<Vec<u8>>> {
    let mut rows = span(within);
    // An ordinal starts with a zero, and so may look like the rest of a longer name.
    if let Border::At { unit, .. } = &within.start
        && let Some(zero) = unit.iter().position(|&byte| byte == 0)
    {
        rows.start.truncate(rows.start.len() - unit.len() + zero);
        rows.start.push(1);
    }
    (rows.start < rows.end).then_some(rows)
}

/// What all rows at a position start with.
pub(crate) fn prefix(position: Position) -> Vec<u8> {
    [&[START][..], &position.0.to_be_bytes()].concat()
}

/// The rows that lie in a span. Where the span starts inside a key, they leave out that key's head.
pub(crate) fn span(span: &Span) -> Range<Vec<u8>> {
    let at = |border: &Border| match border {
        Border::At { position, key, unit: name } if name.is_empty() => head(*position, key),
        Border::At { position, key, unit: name } => unit(*position, key, name),
        Border::End => vec![START + 1],
    };
    at(&span.start)..at(&span.end)
}

/// A range of row keys as the store takes it.
pub(crate) fn borrow(rows: &Range<Vec<u8>>) -> Range<&[u8]> {
    &rows.start[..]..&rows.end[..]
}

/// The position of an item row, and whether it is a head. It is quicker than [`parse`].
pub(crate) fn glance(row: &[u8]) -> Option<(Position, bool)> {
    let (position, rest) = row.strip_prefix(&[START])?.split_first_chunk()?;
    let is_head = rest.ends_with(&[0, HEAD]) && !rest.windows(2).any(|pair| pair == [0, UNIT]);
    Some((Position(u64::from_be_bytes(*position)), is_head))
}

/// A row key, taken apart.
pub(crate) struct Parsed<'a> {
    pub position: Position,
    pub key: Blob,
    /// The unit's name, or none for a head row.
    pub unit: Option<&'a [u8]>,
}

pub(crate) fn parse(row: &[u8]) -> Result<Parsed<'_>, StorageError> {
    let refuse = || malformed("a row key is malformed");
    let (position, mut rest) = row.strip_prefix(&[START]).and_then(<[u8]>::split_first_chunk).ok_or_else(refuse)?;
    let position = Position(u64::from_be_bytes(*position));
    let mut key = smallvec::SmallVec::<[u8; 64]>::new();
    loop {
        let zero = rest.iter().position(|&byte| byte == 0).ok_or_else(refuse)?;
        key.extend_from_slice(&rest[..zero]);
        match &rest[zero + 1..] {
            [ESCAPED_ZERO, more @ ..] => {
                key.push(0);
                rest = more;
            }
            [HEAD] => return Ok(Parsed { position, key: Blob::new(&key), unit: None }),
            [UNIT, name @ ..] => return Ok(Parsed { position, key: Blob::new(&key), unit: Some(name) }),
            _ => return Err(refuse()),
        }
    }
}
