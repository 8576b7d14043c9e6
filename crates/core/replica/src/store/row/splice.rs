//! Merges a frame's listing of a small key into the bytes of its row, with nothing decoded into memory of its own.
//!
//! Nearly always the sender has seen all that the receiver has of a listed item, so the merge rule leaves just the listed
//! versions. A *splice* is that case alone: it copies the other items as they are, and gives up on any key that needs more.

use std::cmp::Ordering;

use cellmesh_crdt::{Dot, Frame, KeyDelta, Part, Reach, Vector, Version, compare_names};
use smallvec::SmallVec;

use super::raw::{Place, RawPayload, RawVersion, RowReader, put_count, put_name};
use super::{Fingerprint, RowCodec, WHOLE};
use crate::store::PayloadChange;
use crate::store::actors::Actors;
use crate::stow::{Lot, Stowed};

/// A key's new row, and what else the store must be told.
#[derive(Default)]
pub(crate) struct Spliced<'a> {
    value: Vec<u8>,
    pub payloads: Vec<PayloadChange>,
    /// The stowed payloads that the row names from now on, each with the index of its version among all of the delta's.
    pub adopted: Vec<(usize, &'a Stowed)>,
    pub unit_count: usize,
    pub part_count: usize,
    /// The bytes of the row, and of the payloads that are stored apart from it.
    pub content_bytes: usize,
}

impl Spliced<'_> {
    /// None if nothing is left of the key.
    pub fn value(&self) -> Option<&[u8]> {
        (self.unit_count > 0).then_some(&self.value)
    }
}

/// Splices the keys of one frame, over a stretch of uniform knowledge.
pub(crate) struct Splicer<'a> {
    codec: &'a RowCodec,
    actors: Actors,
    frame: &'a Frame,
    reach: Reach,
    known: &'a Vector,
    lots: &'a [Lot],
    out: Spliced<'a>,
    /// The key of the row.
    row: &'a [u8],
    /// How many of the listed versions it has so far.
    version_count: usize,
    /// The places of its payloads so far, and of those of the items that were replaced.
    places: SmallVec<[Place; 2]>,
    freed: SmallVec<[Place; 2]>,
}

type Own<'a> = SmallVec<[(Dot, RawPayload<'a>); 2]>;

impl<'a> Splicer<'a> {
    /// The rows must have been read before this.
    pub fn new(codec: &'a RowCodec, frame: &'a Frame, reach: Reach, known: &'a Vector, lots: &'a [Lot]) -> Self {
        let (out, row, version_count, places, freed) = Default::default();
        Self { codec, actors: codec.actors.now(), frame, reach, known, lots, out, row, version_count, places, freed }
    }

    /// `head` is what the store has under the row key. A delta that is whole must speak for all of its key.
    pub fn splice(&mut self, row: &'a [u8], head: Option<&[u8]>, delta: &KeyDelta) -> Option<&mut Spliced<'a>> {
        let mut old = RowReader::new(head.unwrap_or(&[WHOLE]).strip_prefix(&[WHOLE])?);
        let Spliced { value, payloads, adopted, .. } = &mut self.out;
        value.clear();
        value.push(WHOLE);
        payloads.clear();
        adopted.clear();
        self.version_count = 0;
        self.places.clear();
        self.freed.clear();
        (self.row, self.out.unit_count, self.out.part_count, self.out.content_bytes) = (row, 0, 0, 0);

        let mut listed = delta.units.iter().peekable();
        while !old.rest.is_empty() {
            let (name, part_count) = (old.name()?, old.count()?);
            while let Some(new) = listed.next_if(|unit| compare_names(&unit.name, name).is_lt()) {
                self.unit(&new.name, (&mut old, 0), &new.parts, delta.whole)?;
            }
            let same = listed.next_if(|unit| compare_names(&unit.name, name).is_eq());
            self.unit(name, (&mut old, part_count), same.map_or(&[], |unit| &unit.parts), delta.whole)?;
        }
        listed.try_for_each(|new| self.unit(&new.name, (&mut old, 0), &new.parts, delta.whole))?;

        let emptied = self.freed.iter().filter(|place| !self.places.contains(place));
        self.out.payloads.extend(emptied.map(|place| (place.row_key(row), None)));
        self.out.content_bytes += self.out.value.len();
        Some(&mut self.out)
    }

    /// Joins the next so many parts of the old row with the listed ones.
    fn unit(
        &mut self,
        name: &[u8],
        (old, old_count): (&mut RowReader, usize),
        mut listed: &[Part],
        is_whole: bool,
    ) -> Option<()> {
        let (start, parts_before) = (self.out.value.len(), self.out.part_count);
        put_name(&mut self.out.value, name);
        let count_at = self.out.value.len();
        self.out.value.push(0);
        let (mut own, mut buffer) = (Own::new(), SmallVec::new());
        for _ in 0..old_count {
            let (bytes, part) = (old.rest, old.part()?);
            own.clear();
            for _ in 0..part.version_count {
                let RawVersion { actor, sequence, payload, .. } = old.version(part)?;
                own.push((Dot { actor: self.actors.actor(actor)?, sequence }, payload));
            }
            let (own_name, mut same) = (part.full_name(own[0].0.actor, &mut buffer), None);
            while let Some(next) = listed.first().filter(|_| same.is_none()) {
                match compare_names(&next.name, own_name) {
                    Ordering::Less => self.replace(name, &[], next)?,
                    Ordering::Equal => same = Some(next),
                    Ordering::Greater => break,
                }
                listed = &listed[1..];
            }
            match same {
                Some(part) => self.replace(name, &own, part)?,
                None if is_whole => self.replace(name, &own, &Part::default())?,
                None => self.keep(&own, &bytes[..bytes.len() - old.rest.len()])?,
            }
        }
        listed.iter().try_for_each(|part| self.replace(name, &[], part))?;

        match self.out.part_count - parts_before {
            0 => self.out.value.truncate(start),
            count @ ..0x80 => self.out.value[count_at] = count as u8,
            count => {
                let mut number = Vec::new();
                put_count(&mut number, count);
                self.out.value.splice(count_at..=count_at, number);
            }
        }
        self.out.unit_count += usize::from(self.out.part_count > parts_before);
        Some(())
    }

    /// Copies an item. A payload that would have to move would have to be read.
    fn keep(&mut self, own: &[(Dot, RawPayload)], bytes: &[u8]) -> Option<()> {
        for (dot, payload) in own {
            if self.reach == Reach::Swept && self.frame.upto.has(*dot) && !self.frame.base.has(*dot) {
                return None;
            }
            if let RawPayload::Apart(place, bytes) = *payload {
                place.suits(self.places.len()).then(|| self.places.push(place))?;
                self.out.content_bytes += bytes;
            }
        }
        self.out.value.extend_from_slice(bytes);
        self.out.part_count += 1;
        Some(())
    }

    /// Gives an item the listed versions, if the merge rule does.
    fn replace(&mut self, unit: &[u8], own: &[(Dot, RawPayload)], part: &Part) -> Option<()> {
        let had = |version: &Version| own.iter().find(|(dot, _)| *dot == version.dot).map(|(_, payload)| *payload);
        // Of a version that both have, the receiver keeps its own copy, whatever the sender says that it holds.
        let survives = |version: &Version| match had(version) {
            Some(RawPayload::Within(payload)) => *payload == *version.payload,
            Some(RawPayload::Apart(..)) => false,
            None => !self.known.has(version.dot) && !version.is_lost(),
        };
        if !own.iter().all(|(dot, _)| self.frame.upto.has(*dot)) || !part.versions.iter().all(survives) {
            return None;
        }
        for (_, payload) in own {
            if let RawPayload::Apart(place, _) = payload {
                self.freed.push(*place);
            }
        }
        if part.versions.is_empty() {
            return Some(());
        }
        let Spliced { value, payloads, adopted, part_count, content_bytes, .. } = &mut self.out;
        *part_count += 1;
        self.codec.encode_part(part, &mut self.actors, value, |version| {
            self.version_count += 1;
            if !self.codec.belongs_apart(version) {
                return None;
            }
            let stowed =
                self.lots.iter().find_map(|lot| lot.find(self.row, Fingerprint::hash(unit, &part.name, version.dot)));
            let place = stowed.map_or(Place::at(self.places.len()), |stowed| Place::Stowed(stowed.number));
            match stowed {
                Some(stowed) => adopted.push((self.version_count - 1, stowed)),
                None => payloads.push((place.row_key(self.row), Some(version.clone()))),
            }
            self.places.push(place);
            *content_bytes += version.full_bytes();
            Some((place, version.full_bytes()))
        });
        Some(())
    }
}
