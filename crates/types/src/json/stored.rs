//! The parts that a document's unit holds, and their payloads.

use cellmesh_crdt::{Blob, Closing, NAME_BYTES, Unit, Version};
use itertools::{EitherOrBoth, Itertools};

use super::place::{END, Name, Place, extended, place_of};
use super::text::Shape;
use crate::number::{self, Amount};
use crate::value;

/// What a part says of its place. Increments are kept by [`crate::number`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(u8)]
pub enum Role {
    /// A [`Value`] that was assigned here. At the root it is the document's text.
    Assigned = 0,
    /// The first [`Value`] of an element that was added to an array. The element exists while this part does.
    Added = 1,
    /// The names of the texts whose value at this place was deleted.
    Absent = 2,
    /// An object that exists only through writes under it stays, though one of them was deleted.
    Kept = 3,
    /// A float was added to the integer here, so the sum is spelled as a float even when it is whole.
    Float = 4,
}

impl Role {
    /// The name of the part with this role.
    pub fn at(self, place: &[u8]) -> Place {
        extended(place, &[END, self as u8])
    }
}

/// An assigned value: its order as a varint, its text, and then the text's name if there can be anything inside it.
#[derive(Clone, Copy, Debug)]
pub struct Value<'a> {
    pub order: u64,
    pub text: &'a [u8],
    pub name: &'a Name,
}

impl<'a> Value<'a> {
    pub fn encode(order: u64, text: &[u8], fresh_name: impl FnOnce() -> Name) -> Blob {
        let mut header = [0; 10];
        let header: &[u8] = postcard::to_slice(&order, &mut header).expect("a varint takes at most ten bytes");
        let name = Shape::of(text).is_container().then(fresh_name);
        [header, text, name.as_ref().map_or(&[], |name| name)].concat().into()
    }

    pub fn decode(version: &'a Version) -> Option<Self> {
        let (order, rest) = postcard::take_from_bytes(&version.payload).ok()?;
        let (text, name) = if Shape::of(rest).is_container() { rest.split_last_chunk()? } else { (rest, &[0; _]) };
        Some(Self { order, text, name })
    }

    /// The one that shows, of concurrent values.
    pub fn winner(versions: &'a [Version]) -> Option<Self> {
        Self::decode(value::winner(versions)?)
    }
}

/// All that a unit holds for one place.
#[derive(Debug, Default)]
pub struct Spot<'a> {
    pub place: &'a [u8],
    pub assigned: &'a [Version],
    pub added: &'a [Version],
    absent: &'a [Version],
    pub is_kept: bool,
    pub is_float: bool,
    pub increments: Option<Amount>,
}

impl<'a> Spot<'a> {
    /// The concurrent values that were written here.
    pub fn values(&self) -> &'a [Version] {
        if self.assigned.is_empty() { self.added } else { self.assigned }
    }

    /// Whether what this text has here was deleted.
    pub fn hides(&self, origin: &Name) -> bool {
        self.absent.iter().any(|marker| marker.payload.as_chunks::<NAME_BYTES>().0.contains(origin))
    }
}

/// The places that the unit says anything of, in order: a place comes just before those under it.
pub fn spots<'a>(unit: &'a Unit, closings: &[Closing]) -> Vec<Spot<'a>> {
    let mut spots: Vec<Spot<'a>> = Vec::with_capacity(unit.parts.len());
    for part in &unit.parts {
        let place = place_of(part);
        let &[END, role] = &part.name[place.len()..] else { continue };
        let mut spot = spots.pop_if(|last| last.place == place).unwrap_or_else(|| Spot { place, ..Spot::default() });
        match role {
            _ if role == Role::Assigned as u8 => spot.assigned = &part.versions,
            _ if role == Role::Added as u8 => spot.added = &part.versions,
            _ if role == Role::Absent as u8 => spot.absent = &part.versions,
            _ if role == Role::Kept as u8 => spot.is_kept = true,
            _ if role == Role::Float as u8 => spot.is_float = true,
            _ => {}
        }
        spots.push(spot);
    }
    let mut sums = number::places(unit)
        .into_iter()
        .filter_map(|place| Some((place, number::sum(unit, place, closings)?)))
        .peekable();
    if sums.peek().is_none() {
        return spots;
    }
    let pairs = spots.into_iter().merge_join_by(sums, |spot, (place, _)| spot.place.cmp(place));
    let merged = pairs.map(|pair| match pair {
        EitherOrBoth::Left(spot) => spot,
        EitherOrBoth::Right((place, sum)) => Spot { place, increments: Some(sum), ..Spot::default() },
        EitherOrBoth::Both(spot, (_, sum)) => Spot { increments: Some(sum), ..spot },
    });
    merged.collect()
}
