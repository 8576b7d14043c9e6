//! An entry's id, as clients write it and as it is stored.

use std::fmt;

use cellmesh_crdt::Actor;
use cellmesh_resp::Reply;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::failure::{Failure, Outcome};

pub(crate) const ID_BYTES: usize = 16;

/// The low bits of an id that `*` makes tell its actor from all others: those of its cell's name, and a hash of the rest.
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

    fn number(self) -> u128 {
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

    /// The first id after this one, and not before the clock, that only this actor makes. Its second part fits 63 bits, since
    /// some clients read it as a signed number. Each salt gives other ids.
    pub fn next_of(self, actor: Actor, salt: u64, clock_ms: u64) -> Option<Self> {
        let own = u64::from(actor.name_bits()) << RUN_BITS
            | xxh3_64_with_seed(&actor.0.to_le_bytes(), salt) >> (u64::BITS - RUN_BITS);
        if clock_ms > self.ms {
            return Some(Self { ms: clock_ms, sequence: own });
        }
        let count = (self.sequence >> ACTOR_BITS) + u64::from(self.sequence % (1 << ACTOR_BITS) >= own);
        Some(match count < 1 << (u64::BITS - 1 - ACTOR_BITS) {
            true => Self { ms: self.ms, sequence: count << ACTOR_BITS | own },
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
