//! Reads a row's bytes where they lie, and writes its numbers. Sweeps and merges do so for millions of rows a second.

use cellmesh_crdt::Actor;
use serde::{Deserialize, Serialize};

/// In place of a part's number of versions: it has one, with no time, whose actor was cut out of the part's name at the
/// offset that follows. Counters name their runs so, and runs are most of all metadata.
pub(crate) const NAMED_BY_ACTOR: usize = 0;
/// In place of a payload's size: it is stowed, and its number and its full length follow.
const STOWED: usize = 1;

/// What follows a row's key in that of a payload which is stored apart from it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Place {
    /// Its rank among those of its row. It is written again if that changes.
    Ordinal(u32),
    /// A number that it got when it was [stowed](crate::stow), and that no other payload of the row ever has.
    Stowed(u64),
}

impl Place {
    pub fn at(ordinal: usize) -> Self {
        Self::Ordinal(ordinal as u32)
    }

    /// The key in the table of payloads.
    pub fn row_key(self, row: &[u8]) -> Vec<u8> {
        match self {
            Self::Ordinal(ordinal) => [row, &ordinal.to_be_bytes()].concat(),
            Self::Stowed(number) => [row, &number.to_be_bytes()].concat(),
        }
    }

    /// Whether a payload with this ordinal can stay here.
    pub fn suits(self, ordinal: usize) -> bool {
        matches!(self, Self::Stowed(_)) || self == Self::at(ordinal)
    }
}

#[derive(Clone, Copy)]
pub(crate) enum RawPayload<'a> {
    Within(&'a [u8]),
    /// With its full length.
    Apart(Place, usize),
}

impl RawPayload<'_> {
    #[inline]
    pub fn put(self, value: &mut Vec<u8>) {
        match self {
            Self::Within(bytes) => {
                put_count(value, bytes.len() << 1);
                value.extend_from_slice(bytes);
            }
            Self::Apart(Place::Ordinal(_), bytes) => put_count(value, bytes << 1 | 1),
            Self::Apart(Place::Stowed(number), bytes) => {
                put_count(value, STOWED);
                value.extend_from_slice(&number.to_be_bytes());
                put_count(value, bytes);
            }
        }
    }
}

/// What comes before a part's versions.
#[derive(Clone, Copy)]
pub(crate) struct RawPart<'a> {
    pub name: &'a [u8],
    pub version_count: usize,
    /// Where the name lacks the actor of its one version, if it does.
    pub actor_at: Option<usize>,
}

impl<'a> RawPart<'a> {
    /// Its whole name, given the actor of its first version.
    #[inline]
    pub fn full_name<'b>(self, actor: Actor, buffer: &'b mut smallvec::SmallVec<[u8; 64]>) -> &'b [u8]
    where
        'a: 'b,
    {
        let Some((start, end)) = self.actor_at.map(|at| self.name.split_at(at)) else { return self.name };
        buffer.clear();
        [start, &actor.0.to_be_bytes(), end].into_iter().for_each(|piece| buffer.extend_from_slice(piece));
        buffer
    }
}

#[derive(Clone, Copy)]
pub(crate) struct RawVersion<'a> {
    /// Its index in the store's table.
    pub actor: usize,
    pub sequence: u64,
    pub time_ms: u64,
    pub payload: RawPayload<'a>,
}

/// The rest of a row. Each read gives none if the row is malformed.
#[derive(Clone, Copy)]
pub(crate) struct RowReader<'a> {
    pub rest: &'a [u8],
    /// How many payloads that are stored apart it has passed.
    ordinal: usize,
}

impl<'a> RowReader<'a> {
    pub fn new(rest: &'a [u8]) -> Self {
        Self { rest, ordinal: 0 }
    }

    /// One of postcard's varints.
    #[inline]
    fn number(&mut self) -> Option<u64> {
        let (mut number, mut shift) = (0, 0);
        loop {
            let byte = *self.rest.split_off_first()?;
            number |= u64::from(byte & 0x7f).checked_shl(shift)?;
            if byte < 0x80 {
                return Some(number);
            }
            shift += 7;
        }
    }

    #[inline]
    pub fn count(&mut self) -> Option<usize> {
        self.number()?.try_into().ok()
    }

    #[inline]
    pub fn name(&mut self) -> Option<&'a [u8]> {
        let length = self.count()?;
        self.rest.split_off(..length)
    }

    #[inline]
    pub fn part(&mut self) -> Option<RawPart<'a>> {
        let (name, count) = (self.name()?, self.count()?);
        let actor_at = if count == NAMED_BY_ACTOR { Some(self.count().filter(|at| *at <= name.len())?) } else { None };
        Some(RawPart { name, version_count: count.max(1), actor_at })
    }

    #[inline]
    pub fn version(&mut self, part: RawPart) -> Option<RawVersion<'a>> {
        let (actor, sequence) = (self.count()?, self.number()?);
        let time_ms = if part.actor_at.is_some() { 0 } else { self.number()? };
        let payload = match self.count()? {
            size if size & 1 == 0 => RawPayload::Within(self.rest.split_off(..size >> 1)?),
            STOWED => {
                let number = u64::from_be_bytes(*self.rest.split_off(..size_of::<u64>())?.first_chunk()?);
                RawPayload::Apart(Place::Stowed(number), self.count()?)
            }
            size => RawPayload::Apart(Place::at(self.ordinal), size >> 1),
        };
        self.ordinal += usize::from(matches!(payload, RawPayload::Apart(..)));
        Some(RawVersion { actor, sequence, time_ms, payload })
    }
}

#[inline]
pub(crate) fn put_number(value: &mut Vec<u8>, mut number: u64) {
    while number >= 0x80 {
        value.push(number as u8 | 0x80);
        number >>= 7;
    }
    value.push(number as u8);
}

#[inline]
pub(crate) fn put_count(value: &mut Vec<u8>, count: usize) {
    put_number(value, count as u64);
}

#[inline]
pub(crate) fn put_name(value: &mut Vec<u8>, name: &[u8]) {
    put_count(value, name.len());
    value.extend_from_slice(name);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_are_those_of_postcard() {
        for number in (0..64).flat_map(|bit| [(1 << bit) - 1, 1 << bit]).chain([u64::MAX]) {
            let mut value = Vec::new();
            put_number(&mut value, number);
            assert_eq!(postcard::from_bytes(&value), Ok(number));
            assert_eq!(RowReader::new(&value).number(), Some(number));
            assert_eq!(RowReader::new(&value[..value.len() - 1]).number(), None);
        }
        assert_eq!(RowReader::new(&[0xff; 20]).number(), None);
    }
}
