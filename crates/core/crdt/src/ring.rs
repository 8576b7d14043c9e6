//! The ring: where a key lies, and the stretches of it that cells hold and sync.

use std::cmp::Ordering;
use std::fmt;
use std::ops::{Range, RangeInclusive};
use std::str::FromStr;

use crc::{CRC_16_XMODEM, Crc, Table};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Blob;

/// The number of Redis hash slots. A position's top 14 bits are its key's hash slot.
pub const HASH_SLOTS: u16 = 1 << 14;

/// Redis' checksum, 16 bytes at a step.
static CRC16: Crc<u16, Table<16>> = Crc::<u16, Table<16>>::new(&CRC_16_XMODEM);

const KEY_BITS: u32 = 24;
const TAG_BITS: u32 = 26;
const KEY_MASK: u64 = (1 << KEY_BITS) - 1;
const SLOT_SHIFT: u32 = KEY_BITS + TAG_BITS;

/// A place on the ring: the Redis hash slot, a second hash of the tag, then a hash of the whole key.
///
/// So all keys with one hash tag form an exact range, which can still be split.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Position(pub u64);

impl Position {
    /// The position of a key. Stored data depends on this function, so it can never change.
    pub fn of(key: &[u8]) -> Self {
        let key_hash = xxh3_64(key);
        let start = match hash_tag(key) {
            Some(tag) => tag_start(tag, xxh3_64(tag)),
            None => tag_start(key, key_hash),
        };
        Self(start | key_hash & KEY_MASK)
    }

    /// The positions of all keys with this hash tag, given without its braces.
    pub fn of_tag(tag: &[u8]) -> RangeInclusive<Self> {
        let start = tag_start(tag, xxh3_64(tag));
        Self(start)..=Self(start | KEY_MASK)
    }

    /// The positions of these Redis hash slots, which must be below [`HASH_SLOTS`].
    pub fn of_hash_slots(slots: RangeInclusive<u16>) -> RangeInclusive<Self> {
        assert!(*slots.end() < HASH_SLOTS, "hash slot {} is off the ring", slots.end());
        let start_of = |slot: u16| u64::from(slot) << SLOT_SHIFT;
        Self(start_of(*slots.start()))..=Self(start_of(*slots.end()) | ((1 << SLOT_SHIFT) - 1))
    }

    /// The Redis hash slot that this position lies in.
    pub fn hash_slot(self) -> u16 {
        (self.0 >> SLOT_SHIFT) as u16
    }

    /// The positions of all keys that share this one's hash tag.
    pub fn tag_range(self) -> RangeInclusive<Self> {
        Self(self.0 & !KEY_MASK)..=Self(self.0 | KEY_MASK)
    }
}

fn tag_start(tag: &[u8], tag_hash: u64) -> u64 {
    let slot = CRC16.checksum(tag) % HASH_SLOTS;
    u64::from(slot) << SLOT_SHIFT | tag_hash >> (u64::BITS - TAG_BITS) << KEY_BITS
}

/// What lies between a key's first `{` and the next `}`, if that is not empty.
pub fn hash_tag(key: &[u8]) -> Option<&[u8]> {
    let rest = &key[key.iter().position(|&byte| byte == b'{')? + 1..];
    let tag = &rest[..rest.iter().position(|&byte| byte == b'}')?];
    (!tag.is_empty()).then_some(tag)
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:016x}", self.0)
    }
}

impl fmt::Debug for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for Position {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let well_formed = text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| well_formed);
        number.map(Self).ok_or("a position is 16 hex digits")
    }
}

/// A point in the order of (position, key, unit) where a frame may be cut. It lies just before that unit.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Border {
    /// Just before this unit. An empty key or unit sorts before all others.
    At {
        /// The ring position.
        position: Position,
        /// The key, among those at that position.
        key: Blob,
        /// The unit, within that key.
        unit: Blob,
    },
    /// After everything.
    End,
}

impl Ord for Border {
    #[inline]
    fn cmp(&self, other: &Self) -> Ordering {
        // Most borders have only a position, and share it with a neighbouring span.
        let names = |mine: &Blob, theirs: &Blob| match mine.is_empty() || theirs.is_empty() {
            true => mine.len().cmp(&theirs.len()),
            false => mine.cmp(theirs),
        };
        match (self, other) {
            (
                Self::At { position, key, unit },
                Self::At { position: their_position, key: their_key, unit: their_unit },
            ) => position.cmp(their_position).then_with(|| names(key, their_key)).then_with(|| names(unit, their_unit)),
            _ => matches!(self, Self::End).cmp(&matches!(other, Self::End)),
        }
    }
}

impl PartialOrd for Border {
    #[inline]
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Border {
    /// Before everything at this position.
    pub fn before(position: Position) -> Self {
        Self::at(position, &[], &[])
    }

    /// After everything at this position.
    pub fn after(position: Position) -> Self {
        position.0.checked_add(1).map_or(Self::End, |next| Self::before(Position(next)))
    }

    /// Just before one unit of a key, or before the whole key if `unit` is empty.
    pub fn at(position: Position, key: &[u8], unit: &[u8]) -> Self {
        Self::At { position, key: key.into(), unit: unit.into() }
    }

    /// Just after the whole of a key.
    pub fn after_key(position: Position, key: &[u8]) -> Self {
        Self::At { position, key: Blob::fused(key, &[0]), unit: Blob::default() }
    }

    /// The span of these positions.
    pub fn around(positions: RangeInclusive<Position>) -> Span {
        Self::before(*positions.start())..Self::after(*positions.end())
    }

    /// The span of one key.
    pub fn around_key(position: Position, key: &[u8]) -> Span {
        Self::at(position, key, &[])..Self::after_key(position, key)
    }

    /// The position that this border lies in or just before.
    pub fn position(&self) -> Option<Position> {
        match self {
            Self::At { position, .. } => Some(*position),
            Self::End => None,
        }
    }

    /// The start of the key that this border cuts, if it cuts one.
    pub fn start_of_cut_key(&self) -> Option<Self> {
        match self {
            Self::At { position, key, unit } if !unit.is_empty() => Some(Self::at(*position, key, &[])),
            _ => None,
        }
    }

    /// The span of the key that this border cuts, if it cuts one.
    pub fn cut_key(&self) -> Option<Span> {
        match self {
            Self::At { position, key, unit } if !unit.is_empty() => Some(Self::around_key(*position, key)),
            _ => None,
        }
    }

    /// The span, with all of the keys that its ends cut.
    pub fn around_cut_keys(span: &Span) -> Span {
        let start = span.start.start_of_cut_key().unwrap_or_else(|| span.start.clone());
        start..span.end.cut_key().map_or_else(|| span.end.clone(), |key| key.end)
    }

    /// Whether the unit lies at or after this border.
    pub fn precedes(&self, position: Position, key: &[u8], unit: &[u8]) -> bool {
        match self {
            Self::At { position: at, key: at_key, unit: at_unit } => {
                (*at, &**at_key, &**at_unit) <= (position, key, unit)
            }
            Self::End => false,
        }
    }
}

impl fmt::Debug for Border {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::At { position, key, unit } if key.is_empty() && unit.is_empty() => write!(formatter, "{position}"),
            Self::At { position, key, unit } => {
                write!(formatter, "{position}/{}/{}", key.escape_ascii(), unit.escape_ascii())
            }
            Self::End => formatter.write_str("end"),
        }
    }
}

/// A stretch of the ring. It never wraps around.
pub type Span = Range<Border>;

/// The whole ring.
pub static RING: std::sync::LazyLock<Span> = std::sync::LazyLock::new(|| Border::before(Position(0))..Border::End);

/// What two spans share, unless that is nothing.
pub fn overlap(left: &Span, right: &Span) -> Option<Span> {
    let (start, end) = ((&left.start).max(&right.start), (&left.end).min(&right.end));
    (start < end).then(|| start.clone()..end.clone())
}
