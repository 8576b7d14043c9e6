//! An entry's id, as clients write it and as it is stored.

use std::fmt;

use cellmesh_resp::Reply;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::lanes::Ticket;
use crate::failure::{Failure, Outcome};

pub(crate) const ID_BYTES: usize = 16;

/// The second part of an id that `*` makes is a turn, the bits of its cell's name, and a count that each run starts elsewhere.
const ACTOR_BITS: u32 = 48;
const RUN_BITS: u32 = 28;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Id {
    pub ms: u64,
    pub sequence: u64,
}

impl Id {
    pub const MIN: Self = Self { ms: 0, sequence: 0 };
    pub const MAX: Self = Self { ms: u64::MAX, sequence: u64::MAX };
    pub const INVALID: Failure = Failure::new("ERR Invalid stream ID specified as stream command argument");

    pub fn parse(text: &[u8]) -> Outcome<Self> {
        Self::parse_with(text, 0).ok_or(Self::INVALID)
    }

    /// The same, or `-` or `+`. An id with no second part gets this one.
    pub fn parse_end(text: &[u8], missing: u64) -> Outcome<Self> {
        match text {
            b"-" => Ok(Self::MIN),
            b"+" => Ok(Self::MAX),
            _ => Self::parse_with(text, missing).ok_or(Self::INVALID),
        }
    }

    /// The first id of an interval, which `(` leaves out.
    pub fn parse_first(text: &[u8]) -> Outcome<Self> {
        let Some(excluded) = text.strip_prefix(b"(") else { return Self::parse_end(text, 0) };
        Self::parse(excluded)?.next().ok_or(Failure::new("ERR invalid start ID for the interval"))
    }

    pub fn parse_last(text: &[u8]) -> Outcome<Self> {
        let Some(excluded) = text.strip_prefix(b"(") else { return Self::parse_end(text, u64::MAX) };
        let excluded = Self::parse_with(excluded, u64::MAX).ok_or(Self::INVALID)?;
        excluded.previous().ok_or(Failure::new("ERR invalid end ID for the interval"))
    }

    fn parse_with(text: &[u8], missing: u64) -> Option<Self> {
        let text = str::from_utf8(text).ok()?;
        Some(match text.split_once('-') {
            Some((ms, sequence)) => Self { ms: ms.parse().ok()?, sequence: sequence.parse().ok()? },
            None => Self { ms: text.parse().ok()?, sequence: missing },
        })
    }

    pub fn number(self) -> u128 {
        u128::from(self.ms) << u64::BITS | u128::from(self.sequence)
    }

    fn of_number(number: u128) -> Self {
        Self { ms: (number >> u64::BITS) as u64, sequence: number as u64 }
    }

    pub fn next(self) -> Option<Self> {
        self.number().checked_add(1).map(Self::of_number)
    }

    pub fn previous(self) -> Option<Self> {
        self.number().checked_sub(1).map(Self::of_number)
    }

    /// The first id after this one, and not before the clock, for the entry with this ticket. Its second part fits 53 bits,
    /// since some clients read it as a float. A run's tickets rise, so a burst of its entries takes one turn.
    pub fn next_for(self, Ticket { lane, number }: Ticket, clock_ms: u64) -> Option<Self> {
        let count = xxh3_64(&lane.0.to_le_bytes()).wrapping_add(number) % (1 << RUN_BITS);
        let own = u64::from(lane.name_bits()) << RUN_BITS | count;
        if clock_ms > self.ms {
            return Some(Self { ms: clock_ms, sequence: own });
        }
        let turn = (self.sequence >> ACTOR_BITS) + u64::from(self.sequence % (1 << ACTOR_BITS) >= own);
        Some(match turn < 1 << (f64::MANTISSA_DIGITS - ACTOR_BITS) {
            true => Self { ms: self.ms, sequence: turn << ACTOR_BITS | own },
            false => Self { ms: self.ms.checked_add(1)?, sequence: own },
        })
    }

    /// Bytes that sort as ids do.
    pub fn bytes(self) -> [u8; ID_BYTES] {
        self.number().to_be_bytes()
    }

    /// The id that a name ends with.
    pub fn ending(name: &[u8]) -> Self {
        name.last_chunk().map_or(Self::MIN, |bytes| Self::of_number(u128::from_be_bytes(*bytes)))
    }
}

impl fmt::Display for Id {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(out, "{}-{}", self.ms, self.sequence)
    }
}

impl From<Id> for Reply {
    fn from(id: Id) -> Self {
        let [mut ms, mut sequence] = [itoa::Buffer::new(); 2];
        Self::bulk(crate::payload::join(&[ms.format(id.ms).as_bytes(), b"-", sequence.format(id.sequence).as_bytes()]))
    }
}
