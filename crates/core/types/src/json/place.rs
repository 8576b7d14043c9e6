//! How a place in a document is named among the parts of its unit.
//!
//! A part's name is the place's steps, a zero byte, and the part's kind. So the parts at and under a place are
//! neighbours in the unit, and the elements of an array come in the array's order.

pub mod rank;

use cellmesh_crdt::{NAME_BYTES, Part};
use smallvec::SmallVec;

/// A name that no other write has.
pub type Name = [u8; NAME_BYTES];

/// The steps from the root to a place.
pub type Place = SmallVec<[u8; 64]>;

/// Ends a place, a key and a rank. Stored keys hold no zero byte, because JSON escapes it.
pub const END: u8 = 0;
const FIELD: u8 = 1;
const ELEMENT: u8 = 2;
/// Comes before each level of a rank.
const LEVEL: u8 = 1;
/// Stands in place of a rank, and sorts after every rank in the same gap.
const ORIGINAL: u8 = 0xff;
const LEVEL_BYTES: usize = 1 + size_of::<u64>() + NAME_BYTES;
/// The gap after the last original element, however many there are.
const LAST_GAP: u32 = u32::MAX;

/// One step from an object or array to something in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step<'a> {
    /// An object's member, by the stored spelling of its key.
    Field(&'a [u8]),
    /// An element that came with its array's text. An edit under it can never land in another text.
    Original { index: u32, origin: Name },
    /// An element that was added to an array, before the original one with index `gap`.
    Added { gap: u32, rank: &'a [u8] },
}

impl<'a> Step<'a> {
    /// Takes the first step off a part's name, unless the place ends here.
    pub fn take(name: &mut &'a [u8]) -> Option<Self> {
        let (step, rest) = match name.split_first()? {
            (&FIELD, rest) => {
                let (key, rest) = rest.split_at(memchr::memchr(END, rest)?);
                (Self::Field(key), &rest[1..])
            }
            (&ELEMENT, rest) => {
                let (number, rest) = rest.split_first_chunk()?;
                let number = u32::from_be_bytes(*number);
                if let Some(rest) = rest.strip_prefix(&[ORIGINAL]) {
                    let (origin, rest) = rest.split_first_chunk()?;
                    (Self::Original { index: number, origin: *origin }, rest)
                } else {
                    let levels = rest.iter().step_by(LEVEL_BYTES).position(|&byte| byte == END)?;
                    let (rank, rest) = rest.split_at(levels * LEVEL_BYTES);
                    (Self::Added { gap: number, rank }, &rest[1..])
                }
            }
            _ => return None,
        };
        *name = rest;
        Some(step)
    }

    /// Its key, if it leads to a member.
    pub fn key(self) -> Option<&'a [u8]> {
        if let Self::Field(key) = self { Some(key) } else { None }
    }

    /// Whether it leads to an element that was added after all original ones.
    pub fn is_appended(self) -> bool {
        matches!(self, Self::Added { gap: LAST_GAP, .. })
    }

    /// The place that this step leads to.
    pub fn from(self, parent: &[u8]) -> Place {
        let pieces: [&[u8]; 4] = match &self {
            Self::Field(key) => [&[FIELD], key, &[END], &[]],
            Self::Original { index, origin } => [&[ELEMENT], &index.to_be_bytes(), &[ORIGINAL], origin],
            Self::Added { gap, rank } => [&[ELEMENT], &gap.to_be_bytes(), rank, &[END]],
        };
        let mut place = Place::from_slice(parent);
        pieces.iter().for_each(|piece| place.extend_from_slice(piece));
        place
    }
}

/// The place that a part belongs to.
pub fn place_of(part: &Part) -> &[u8] {
    let mut rest: &[u8] = &part.name;
    while Step::take(&mut rest).is_some() {}
    &part.name[..part.name.len() - rest.len()]
}

/// The bytes with one more at their end.
pub fn extended(bytes: &[u8], tail: &[u8]) -> Place {
    let mut name = Place::from_slice(bytes);
    name.extend_from_slice(tail);
    name
}
