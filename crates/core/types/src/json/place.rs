//! How a place in a document is named among the parts of its unit.
//!
//! A part's name is the place's steps, a zero byte, and the part's kind. So the parts at and under a place are
//! neighbours in the unit, and the elements of an array come in the array's order.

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
/// The room left beside a new rank: enough for 32 halvings before a further level is needed.
const STRIDE: u64 = 1 << 32;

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

/// A spot between two neighbours in an array, where any number of new elements fit in the order of their names.
#[derive(Debug)]
pub struct Opening {
    gap: u32,
    /// The new ranks, less the name that ends each.
    stem: Vec<u8>,
    /// A stem that the left neighbour shares, and its name. Appends by one actor that use it stay together.
    shared: Option<(Vec<u8>, Name)>,
}

impl Opening {
    /// The spot between two neighbours, either of which may be the array's end.
    pub fn between(left: Option<Step<'_>>, right: Option<Step<'_>>) -> Self {
        let (gap, high) = match right {
            Some(Step::Added { gap, rank }) => (gap, rank),
            Some(Step::Original { index, .. }) => (index, &[][..]),
            Some(Step::Field(_)) | None => (LAST_GAP, &[][..]),
        };
        let low = match left {
            Some(Step::Added { gap: left_gap, rank }) if left_gap == gap => rank,
            _ => &[],
        };
        let shared = low.split_last_chunk().filter(|_| high.is_empty()).map(|(stem, name)| (stem.to_vec(), *name));
        Self { gap, stem: stem_between(low, high), shared }
    }

    /// The places of new elements, in order, given a rising name for each.
    pub fn places(&self, array: &[u8], names: &[Name]) -> Vec<Place> {
        let shared = self.shared.as_ref().filter(|(_, left)| names.first().is_some_and(|first| first > left));
        let stem = shared.map_or(&self.stem, |(stem, _)| stem);
        names.iter().map(|name| Step::Added { gap: self.gap, rank: &extended(stem, name) }.from(array)).collect()
    }
}

/// A rank is a list of levels, each a number and a name. An empty rank here means no bound on that side.
fn stem_between(low: &[u8], high: &[u8]) -> Vec<u8> {
    const LOWEST: [u8; LEVEL_BYTES] = {
        let mut level = [0; LEVEL_BYTES];
        level[0] = LEVEL;
        level
    };
    let number_of = |level: &[u8; LEVEL_BYTES]| u64::from_be_bytes(std::array::from_fn(|index| level[1 + index]));
    let (mut lows, mut highs) = (low.as_chunks().0.iter(), high.as_chunks().0.iter());
    let mut stem = Vec::new();
    loop {
        let (low, high) = (lows.next(), highs.next());
        let (floor, ceiling) = (low.map_or(0, number_of), high.map_or(u64::MAX, number_of));
        let half = ceiling.saturating_sub(floor) / 2;
        if half > 0 {
            let number = match (low, high) {
                (Some(_), None) => floor + half.min(STRIDE),
                (None, Some(_)) => ceiling - half.min(STRIDE),
                _ => floor + half,
            };
            stem.push(LEVEL);
            stem.extend_from_slice(&number.to_be_bytes());
            return stem;
        }
        let level = low.unwrap_or(&LOWEST);
        stem.extend_from_slice(level);
        if high != Some(level) {
            highs = [].iter();
        }
    }
}
