//! What the log says. Each entry is a head, followed by the state after the change of every touched item.
//!
//! Writes also go to other cells in this form, as [carbons](crate::carbons).

use cellmesh_crdt::{Actor, Blob, Border, Dot, KeyDelta, Position, Removals, Span, Vector};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::store::{put, take};
use crate::{Note, Positions, StorageError};

/// A map range in a write's head. Positions are random, so a fixed width is shorter and faster than a varint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct WrittenRange {
    #[serde(with = "postcard::fixint::le")]
    pub first: u64,
    #[serde(with = "postcard::fixint::le")]
    pub last: u64,
}

impl WrittenRange {
    pub fn span(self) -> Span {
        Border::around(self.positions())
    }

    pub fn positions(self) -> Positions {
        Position(self.first)..=Position(self.last)
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Head {
    /// A local write. It has one range for each of its keys, over which it raises its actor's entry.
    Write { actor: Actor, ranges: SmallVec<[WrittenRange; 1]>, notes: Vec<Note> },
    /// A `Merge` in a recap, and what 0.2.0 and earlier logged in place of one.
    MergeWithoutRemovals { span: Span, gain: Vector },
    /// A rise in knowledge that touches no item.
    Raise { span: Span, dot: Dot },
    /// The end of all data and knowledge in a range.
    Drop { positions: Positions, notes: Vec<Note> },
    /// The end of an epoch: the store's next batch shows the state at this place.
    Cut,
    /// A piece of an accepted frame, with the entries by which it raises the knowledge.
    Merge { span: Span, gain: Vector, removals: Removals },
    /// A rise in knowledge whose rows came in sorted files. The store had both durably before this was logged.
    Ingested { span: Span, gain: Vector },
}

/// From protocol 9 on, the first byte of a write to one key with no notes that is [led](crate::LedWrites). No variant will have it.
pub(crate) const LED_WRITE: u8 = 0x7f;

impl Head {
    /// The body of an entry with this head.
    pub fn encode<'a>(&self, keys: impl IntoIterator<Item = &'a KeyDelta>, body: &mut Vec<u8>) {
        put(body, self);
        keys.into_iter().for_each(|delta| put(body, delta));
    }

    /// Reads the head of a write to one key with no notes. Nearly all are such, and serde takes several times as long.
    fn of_plain_write(body: &[u8]) -> Option<(Self, &[u8])> {
        let word = |bytes: &[u8; 8]| u64::from_le_bytes(*bytes);
        let (actor, rest) =
            body.split_first().filter(|(tag, _)| [0, LED_WRITE].contains(*tag))?.1.split_first_chunk()?;
        let (first, rest) = rest.strip_prefix(&[1])?.split_first_chunk()?;
        let (last, rest) = rest.split_first_chunk()?;
        let ranges = SmallVec::from_buf([WrittenRange { first: word(first), last: word(last) }]);
        Some((Self::Write { actor: Actor(word(actor)), ranges, notes: Vec::new() }, rest.strip_prefix(&[0])?))
    }
}

/// The size of what precedes each body in a block: a write's sequence number, and the body's length.
///
/// The number is kept out of the body so that the body can be encoded before the log is locked.
pub(crate) const PREFIX_BYTES: usize = 12;

pub(crate) fn frame(sequence: u64, body: &[u8], block: &mut Vec<u8>) {
    let length = u32::try_from(body.len()).expect("commands and pieces of frames are held to far less than 4 GiB");
    block.extend_from_slice(&sequence.to_le_bytes());
    block.extend_from_slice(&length.to_le_bytes());
    block.extend_from_slice(body);
}

fn unframe<'a>(content: &mut &'a [u8]) -> Option<(u64, &'a [u8])> {
    let (sequence, rest) = content.split_first_chunk()?;
    let (length, rest) = rest.split_first_chunk()?;
    let body;
    (body, *content) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
    Some((u64::from_le_bytes(*sequence), body))
}

/// One entry, with its keys not yet decoded.
pub(crate) struct Entry<'a> {
    pub head: Head,
    pub sequence: u64,
    is_led: bool,
    keys: &'a [u8],
}

impl<'a> Entry<'a> {
    /// Reads one entry off the front of a block's content.
    #[inline]
    pub fn take(content: &mut &'a [u8]) -> Result<Self, StorageError> {
        let (sequence, mut body) =
            unframe(content).ok_or_else(|| crate::store::malformed("a log entry is cut short"))?;
        match Head::of_plain_write(body) {
            Some((head, keys)) => Ok(Self { head, sequence, is_led: body[0] == LED_WRITE, keys }),
            None => Ok(Self { head: take(&mut body)?, sequence, is_led: false, keys: body }),
        }
    }

    /// Its key and dot, if it is a led write.
    pub fn as_led(&self) -> Result<Option<(Blob, Dot)>, StorageError> {
        let (true, &Head::Write { actor, .. }) = (self.is_led, &self.head) else { return Ok(None) };
        let (_, key): (Position, Blob) = take(&mut &*self.keys)?;
        Ok(Some((key, Dot { actor, sequence: self.sequence })))
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// The position of the one key that it has, whose items are not decoded.
    pub fn only_position(&self) -> Result<Position, StorageError> {
        take(&mut &*self.keys)
    }

    /// The touched keys, with a write's pending dots numbered.
    pub fn keys(&self) -> impl Iterator<Item = Result<KeyDelta, StorageError>> + use<'a> {
        let (mut rest, sequence) = (self.keys, self.sequence);
        let next = move || {
            let mut delta: KeyDelta = match (!rest.is_empty()).then(|| take(&mut rest))? {
                Ok(delta) => delta,
                Err(error) => {
                    rest = &[];
                    return Some(Err(error));
                }
            };
            let versions = delta.units.iter_mut().flat_map(|unit| &mut unit.parts).flat_map(|part| &mut part.versions);
            versions.filter(|version| version.dot.is_pending()).for_each(|version| version.dot.sequence = sequence);
            Some(Ok(delta))
        };
        std::iter::from_fn(next)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_plain_writes_are_read_without_serde() {
        let (range, note) = (WrittenRange { first: 1 << 40, last: u64::MAX }, Note { name: "a".into(), value: None });
        for (range_count, note_count) in [(1, 0), (0, 0), (2, 0), (1, 1)] {
            let ranges = SmallVec::from_elem(range, range_count);
            let (head, mut body) =
                (Head::Write { actor: Actor(7), ranges, notes: vec![note.clone(); note_count] }, Vec::new());
            head.encode([], &mut body);
            body.extend([0; 20]);
            assert_eq!(
                Head::of_plain_write(&body),
                ((range_count, note_count) == (1, 0)).then_some((head, &[0; 20][..]))
            );
        }
    }
}
