//! Marks: the short names by which peers tell each other of changed keys.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use cellmesh_crdt::{Border, Position, Span, hash_tag};
use xxhash_rust::xxh3::xxh3_64;

pub(crate) use crate::wire::PackedMarks;

/// The bits of a position that tell the keys of one hash tag apart.
const KEY_BITS: u32 = 24;

/// Stands for a key: its position, and a byte more of its hash, or 0 for any key there. A key with no hash tag has
/// enough bits without that byte and the position's last three.
///
/// Unlike the bits of a Bloom filter, marks can be cut to a span and joined by the cells that pass them on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
#[repr(Rust, packed)]
pub(crate) struct Mark(u64, u8);

impl Mark {
    pub fn of(position: Position, key: &[u8]) -> Self {
        match hash_tag(key) {
            Some(_) => Self(position.0, (xxh3_64(key) >> KEY_BITS) as u8),
            None => Self::any_at(*position.tag_range().start()),
        }
    }

    /// The least mark at a position.
    pub fn any_at(position: Position) -> Self {
        Self(position.0, 0)
    }

    pub fn position(self) -> Position {
        Position(self.0)
    }

    /// Where the keys with this mark lie.
    fn positions(self) -> RangeInclusive<Position> {
        let (position, tag) = (self.position(), self.position().tag_range());
        if *tag.start() == position { tag } else { position..=position }
    }

    pub fn span(self) -> Span {
        Border::around(self.positions())
    }
}

impl PackedMarks {
    pub fn of(marks: &BTreeSet<Mark>) -> Self {
        let (mut packed, mut last) = (Self::default(), 0);
        for &Mark(position, byte) in marks {
            let gap = u128::from(position - std::mem::replace(&mut last, position));
            if byte == 0 && gap.trailing_zeros() >= KEY_BITS {
                packed.gaps.push(gap >> KEY_BITS << 1 | 1);
            } else {
                packed.gaps.push(gap << 1);
                packed.bytes.push(byte);
            }
        }
        packed
    }

    pub fn unpack(&self) -> BTreeSet<Mark> {
        let (mut bytes, mut position) = (self.bytes.iter().copied(), 0_u64);
        let unpack = |packed: &u128| {
            let (shift, byte) = if packed & 1 == 1 { (KEY_BITS, None) } else { (0, bytes.next()) };
            position = position.wrapping_add(((packed >> 1) as u64) << shift);
            Mark(position, byte.unwrap_or(0))
        };
        self.gaps.iter().map(unpack).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn marks_come_back_from_a_few_bytes_each() {
        for (prefix, bytes_each) in [("{east}:", 3.1), ("", 4.5)] {
            let keys = (0..10_000).map(|index| format!("{prefix}{index}"));
            let marks = keys.map(|key| Mark::of(Position::of(key.as_bytes()), key.as_bytes())).collect();
            let packed = PackedMarks::of(&marks);
            assert_eq!(packed.unpack(), marks);
            let bytes = postcard::to_stdvec(&packed).expect("it is plain data").len();
            assert!(bytes as f64 <= bytes_each * 10_000.0, "{bytes} bytes");
        }
    }
}
