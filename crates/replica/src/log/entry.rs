//! What the log says. Each entry is a head, followed by the state after the change of every touched item.

use cellmesh_crdt::{Actor, Border, Dot, KeyDelta, Position, Span, Vector};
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
        Border::around(Position(self.first)..=Position(self.last))
    }
}

#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Head {
    /// A local write. It has one range for each of its keys, over which it raises its actor's entry.
    Write { actor: Actor, ranges: SmallVec<[WrittenRange; 1]>, notes: Vec<Note> },
    /// A piece of an accepted frame, with the entries by which it raises the knowledge.
    Merge { span: Span, gain: Vector },
    /// A rise in knowledge that touches no item.
    Raise { span: Span, dot: Dot },
    /// The end of all data and knowledge in a range.
    Drop { positions: Positions, notes: Vec<Note> },
    /// The end of an epoch: the store's next batch shows the state at this place.
    Cut,
}

impl Head {
    /// The body of an entry with this head.
    pub fn encode<'a>(&self, keys: impl IntoIterator<Item = &'a KeyDelta>, body: &mut Vec<u8>) {
        put(body, self);
        keys.into_iter().for_each(|delta| put(body, delta));
    }
}

/// The size of what precedes each body in a block: a write's sequence number, and the body's length.
///
/// The number is kept out of the body so that the body can be encoded before the log is locked.
pub(crate) const PREFIX_BYTES: usize = 12;

pub(crate) fn frame(sequence: u64, body: &[u8], block: &mut Vec<u8>) {
    let length = u32::try_from(body.len()).expect("requests and frames are far below 4 GiB");
    block.extend_from_slice(&sequence.to_le_bytes());
    block.extend_from_slice(&length.to_le_bytes());
    block.extend_from_slice(body);
}

/// One entry, with its keys not yet decoded.
pub(crate) struct Entry<'a> {
    pub head: Head,
    pub sequence: u64,
    keys: &'a [u8],
}

impl<'a> Entry<'a> {
    /// Reads one entry off the front of a block's content.
    pub fn take(content: &mut &'a [u8]) -> Result<Self, StorageError> {
        let (sequence, length): ([u8; 8], [u8; 4]) = take(content)?;
        let body = content.split_off(..u32::from_le_bytes(length) as usize);
        let mut keys = body.ok_or_else(|| crate::store::damaged("a log entry is cut short"))?;
        Ok(Self { head: take(&mut keys)?, sequence: u64::from_le_bytes(sequence), keys })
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
