//! Whole positions of the ring, and the words that operators use for them.

use std::fmt;
use std::ops::RangeInclusive;
use std::str::FromStr;

use cellmesh_crdt::{Border, HASH_SLOTS, Position, Span, hash_tag};
use serde::{Deserialize, Serialize};

/// The positions from `start` to `end`, both included. It is never empty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(try_from = "(Position, Position)", into = "(Position, Position)")]
pub struct Stretch {
    /// The first position.
    pub start: Position,
    /// The last position.
    pub end: Position,
}

/// Why some words name no part of the ring.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("'{0}' is not a hash tag such as {{east}}, a span of hash slots within 0-16383 such as 0-1023, or *")]
pub struct StretchError(String);

impl Stretch {
    /// The whole ring.
    pub const RING: Self = Self { start: Position(0), end: Position(u64::MAX) };

    /// Reads an entry of `holds`: `{tag}`, a hash slot, a span of hash slots such as `0-1023`, or `*`.
    pub fn parse(what: &[u8]) -> Result<Self, StretchError> {
        if what == b"*" {
            return Ok(Self::RING);
        }
        if let Some(tag) = hash_tag(what).filter(|tag| tag.len() + "{}".len() == what.len()) {
            return Ok(Position::of_tag(tag).into());
        }
        let text = String::from_utf8_lossy(what);
        let (first, last) = text.split_once('-').unwrap_or((&text, &text));
        match (first.parse::<u16>(), last.parse::<u16>()) {
            (Ok(first), Ok(last)) if first <= last && last < HASH_SLOTS => {
                Ok(Position::of_hash_slots(first..=last).into())
            }
            _ => Err(StretchError(text.into_owned())),
        }
    }

    /// The same positions, as a span between borders.
    pub fn span(self) -> Span {
        Border::around(self.positions())
    }

    /// The positions that a span touches, unless it is empty.
    pub fn around(span: &Span) -> Option<Self> {
        let end = match span.end.position() {
            None => u64::MAX,
            Some(position) if span.end == Border::before(position) => position.0.checked_sub(1)?,
            Some(position) => position.0,
        };
        Self::try_from((span.start.position()?, Position(end))).ok()
    }

    /// Its positions.
    pub fn positions(self) -> RangeInclusive<Position> {
        self.start..=self.end
    }

    /// Whether the position lies here.
    pub fn contains(self, position: Position) -> bool {
        self.start <= position && position <= self.end
    }

    /// Whether all of the other stretch lies here.
    pub fn encloses(self, other: Self) -> bool {
        self.start <= other.start && other.end <= self.end
    }

    /// The share of the ring that lies here, from 0 to 1.
    pub fn share(self) -> f64 {
        ((self.end.0 - self.start.0) as f64 + 1.0) / (u64::MAX as f64)
    }

    /// The position halfway along.
    pub fn middle(self) -> Position {
        Position(self.start.0 + (self.end.0 - self.start.0).div_ceil(2))
    }

    /// The parts before `at` and from `at` on, unless one of them would be empty.
    pub fn split(self, at: Position) -> Option<(Self, Self)> {
        (self.start < at && at <= self.end)
            .then(|| (Self { end: Position(at.0 - 1), ..self }, Self { start: at, ..self }))
    }

    /// The position after the last one, unless the ring ends here.
    pub fn next(self) -> Option<Position> {
        self.end.0.checked_add(1).map(Position)
    }
}

impl From<RangeInclusive<Position>> for Stretch {
    fn from(positions: RangeInclusive<Position>) -> Self {
        assert!(!positions.is_empty(), "a stretch is never empty");
        Self { start: *positions.start(), end: *positions.end() }
    }
}

impl TryFrom<(Position, Position)> for Stretch {
    type Error = &'static str;

    fn try_from((start, end): (Position, Position)) -> Result<Self, Self::Error> {
        if start <= end { Ok(Self { start, end }) } else { Err("a stretch ends before it starts") }
    }
}

impl From<Stretch> for (Position, Position) {
    fn from(stretch: Stretch) -> Self {
        (stretch.start, stretch.end)
    }
}

impl FromStr for Stretch {
    type Err = StretchError;

    fn from_str(what: &str) -> Result<Self, Self::Err> {
        Self::parse(what.as_bytes())
    }
}

impl fmt::Debug for Stretch {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.start, self.end)
    }
}
