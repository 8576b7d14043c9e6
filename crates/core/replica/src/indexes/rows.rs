//! The rows of indexes. `FORMATS.md` has their layout.

use std::ops::Range;

use cellmesh_crdt::Position;

use crate::StorageError;
use crate::store::malformed;

/// The length of the longest term.
pub const TERM_BYTES_MAX: usize = u8::MAX as usize;

const START: u8 = 9;
/// Records are filed as entries with this term.
pub(super) const RECORD: &[u8] = &[0];
pub(super) const RECORDS: Range<&[u8]> = RECORD..&[1];
/// Postponed keys are filed as the empty records of an index with this number.
pub(super) const POSTPONED: u32 = 0;
pub(super) const CATALOG: &[u8] = &[START];

/// One key under one term.
#[derive(Clone, Copy, Debug)]
pub struct IndexEntry<'a> {
    /// What it is found by.
    pub term: &'a [u8],
    /// The key's position.
    pub position: Position,
    /// The key.
    pub key: &'a [u8],
    /// What the indexer keeps with it.
    pub value: &'a [u8],
    /// A record's [stamp](super::Indexer::stamp), or 0.
    pub(super) stamp: u64,
}

impl<'a> IndexEntry<'a> {
    #[inline]
    pub(super) fn parse(row: &'a [u8], value: &'a [u8]) -> Result<Self, StorageError> {
        let parse = || {
            let (term_bytes, value) = value.split_first()?;
            let (term, rest) = row.get(CATALOG.len() + size_of::<u32>()..)?.split_at_checked((*term_bytes).into())?;
            let (position, key) = rest.split_first_chunk()?;
            let (stamp, value) = if matches!(term, RECORD) { value.split_first_chunk()? } else { (&[0; _], value) };
            let position = Position(u64::from_be_bytes(*position));
            Some(Self { term, position, key, value, stamp: u64::from_le_bytes(*stamp) })
        };
        parse().ok_or_else(|| malformed("an index's row is cut short"))
    }

    /// Replaces `row` by its row key.
    pub(super) fn write_key(&self, number: u32, row: &mut Vec<u8>) {
        row.clear();
        let pieces = [CATALOG, &number.to_be_bytes(), self.term, &self.position.0.to_be_bytes(), self.key];
        pieces.iter().for_each(|piece| row.extend_from_slice(piece));
    }

    pub(super) fn write_value(&self, value: &mut Vec<u8>) {
        value.push(u8::try_from(self.term.len()).expect("an indexer keeps its terms short"));
        if self.term == RECORD {
            value.extend_from_slice(&self.stamp.to_le_bytes());
        }
        value.extend_from_slice(self.value);
    }
}

/// The row key of an entry, or with an empty key the first of those at a position.
pub(super) fn of_entry(number: u32, term: &[u8], position: Position, key: &[u8]) -> Vec<u8> {
    let mut row = Vec::with_capacity(term.len() + key.len() + 16);
    IndexEntry { term, position, key, value: &[], stamp: 0 }.write_key(number, &mut row);
    row
}

/// Where the entries from this term on begin.
pub(super) fn from_term(number: u32, term: &[u8]) -> Vec<u8> {
    [CATALOG, &number.to_be_bytes(), term].concat()
}

/// All rows of one index.
pub(super) fn of_index(number: u32) -> Range<Vec<u8>> {
    from_term(number, &[])..from_term(number + 1, &[])
}
