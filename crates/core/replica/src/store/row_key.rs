//! Row keys, which sort as (position, key, unit) does.
//!
//! A key's head row is `1, position, escaped key, 0, 1`. The rows of a split key's units follow it, as
//! `1, position, escaped key, 0, 2, unit`. A zero in the key is escaped as `0, 255`. The rows of a large key's index
//! are named as units are, but start with 3, so they lie beyond every span. The journals' rows start with 5, and
//! those of blocks with 7.

use std::ops::Range;

use cellmesh_crdt::{Blob, Border, KeyDelta, Position, Span};
use memchr::memchr;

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
    append(&mut row, position, key, kind);
    row.extend_from_slice(unit);
    row
}

#[inline]
fn append(row: &mut Vec<u8>, position: Position, mut key: &[u8], kind: u8) {
    row.push(START);
    row.extend_from_slice(&position.0.to_be_bytes());
    while let Some(zero) = memchr(0, key) {
        row.extend_from_slice(&key[..=zero]);
        row.push(ESCAPED_ZERO);
        key = &key[zero + 1..];
    }
    row.extend_from_slice(key);
    row.extend_from_slice(&[0, kind]);
}

/// The keys of many head rows, in one buffer.
#[derive(Default)]
pub(crate) struct Heads {
    bytes: Vec<u8>,
    ends: Vec<usize>,
}

impl Heads {
    pub fn of(deltas: &[KeyDelta]) -> Self {
        let mut bytes = Vec::with_capacity(deltas.iter().map(|delta| delta.key.len() + 11).sum());
        let add = |delta: &KeyDelta| {
            append(&mut bytes, delta.position, &delta.key, HEAD);
            bytes.len()
        };
        Self { ends: deltas.iter().map(add).collect(), bytes }
    }

    #[inline]
    pub fn get(&self, index: usize) -> &[u8] {
        &self.bytes[index.checked_sub(1).map_or(0, |last| self.ends[last])..self.ends[index]]
    }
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
    let is_unit = |key: &[u8]| memchr(0, key).is_some() && key.windows(2).any(|pair| pair == [0, UNIT]);
    let is_head = rest.strip_suffix(&[0, HEAD]).is_some_and(|key| !is_unit(key));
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
    let mut escaped = Vec::new();
    loop {
        let (end, after) = rest.split_at(memchr(0, rest).ok_or_else(refuse)?);
        let unit = match &after[1..] {
            [ESCAPED_ZERO, more @ ..] => {
                escaped.extend_from_slice(&rest[..=end.len()]);
                rest = more;
                continue;
            }
            [HEAD] => None,
            [UNIT, name @ ..] => Some(name),
            _ => return Err(refuse()),
        };
        let key = if escaped.is_empty() { Blob::new(end) } else { Blob::fused(&escaped, end) };
        return Ok(Parsed { position, key, unit });
    }
}
