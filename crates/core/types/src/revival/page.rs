//! What `KEY.SAVED` gives and `KEY.REVIVE` takes: a page of a key, in its stored form.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Dot, Key, Unit, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::entry::Entry;
use crate::expiry::{Heirs, Lives};
use crate::failure::{Failure, Outcome};
use crate::kind::{Kind, for_each_unit};
use crate::number::{self, Estate, Number, WHOLE_UNIT};
use crate::value::{self, ASSIGNMENT};
use crate::{json, list, payload, stream};

const FIRST_CURSOR: &[u8] = b"0";
const UNITS_MAX: usize = 10_000;
const BYTES_MAX: usize = 4 << 20;

#[derive(Serialize, Deserialize)]
pub(super) struct Page {
    #[serde(with = "by_tag")]
    pub kind: Kind,
    /// Its own cursor, unless it is the first.
    pub from: Option<Blob>,
    /// A digest of the key's items, and the name of a unit.
    pub next: Option<Blob>,
    pub deadline_ms: Option<u64>,
    /// Those that gave the deadline, or took it away.
    pub lives: Lives,
    /// In the first page, those of a key that had come back before.
    pub heirs: Heirs,
    /// In the first page of a list, the name of its last unit.
    pub last_unit: Option<Blob>,
    pub items: Vec<Saved>,
    pub numbers: Vec<SavedNumber>,
}

/// One item that shows, and is no part of a number.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub unit: Blob,
    pub part: Blob,
    pub time_ms: u64,
    pub payload: Blob,
    /// The write that made it.
    pub dot: Dot,
}

impl Saved {
    pub fn of(unit: &Unit, part: &[u8], version: &Version) -> Self {
        let Version { dot, time_ms, payload } = version.clone();
        Self { unit: unit.name.clone(), part: part.into(), time_ms, payload, dot }
    }

    pub fn winner(unit: &Unit, part: &[u8]) -> Option<Self> {
        Some(Self::of(unit, part, value::winner(unit.versions(part))?))
    }
}

/// The increments of one number.
#[derive(Serialize, Deserialize)]
pub(crate) struct SavedNumber {
    pub unit: Blob,
    pub place: Blob,
    pub estate: Estate,
}

impl SavedNumber {
    pub fn at(unit: &Unit, place: &[u8], assigned_ms: u64, closings: &[Closing]) -> Option<Self> {
        let estate = Estate::of(&Number::read(unit, place, closings), assigned_ms)?;
        Some(Self { unit: unit.name.clone(), place: place.into(), estate })
    }
}

impl Page {
    pub fn read(entry: &mut Entry, cursor: &[u8]) -> Option<Self> {
        let kind = entry.kind().filter(|kind| *kind != Kind::Stock)?;
        let (from, tag) = ((cursor != FIRST_CURSOR).then(|| Blob::new(cursor)), [kind.tag()]);
        let resumed = if from.is_some() { Some(cursor.split_first_chunk()?) } else { None };
        let (closings, mut units, mut bytes, mut next) = (entry.closings(), Vec::new(), 0, None);
        entry.scan(resumed.map_or(&tag, |(_, name)| name.max(&tag)), &mut |unit| {
            if unit.name[0] != kind.tag() || units.len() == UNITS_MAX || bytes >= BYTES_MAX {
                next = (unit.name[0] == kind.tag()).then(|| unit.name.clone());
                return ControlFlow::Break(());
            }
            // What removed numbers have left must not fill a page.
            if kind == Kind::Stream || value::is_visible(unit, &closings) {
                bytes += unit.content_bytes();
                units.push(unit.clone());
            }
            ControlFlow::Continue(())
        });
        entry.take_room(3, bytes);
        let elements = |unit| [ASSIGNMENT, list::REPLACEMENT].map(|part| Saved::winner(unit, part));
        let mut numbers = Vec::new();
        let items = match kind {
            Kind::Stream => stream::saved::items(entry, &units, next.is_none()),
            Kind::Document => units.iter().flat_map(|unit| json::saved::items(unit, &closings, &mut numbers)).collect(),
            Kind::List => units.iter().flat_map(elements).flatten().collect(),
            _ => {
                let assigned_ms = |unit: &Unit| value::winner(unit.versions(ASSIGNMENT)).map_or(0, |it| it.time_ms);
                numbers
                    .extend(units.iter().filter_map(|it| SavedNumber::at(it, WHOLE_UNIT, assigned_ms(it), &closings)));
                units.iter().filter_map(|unit| Saved::winner(unit, ASSIGNMENT)).collect()
            }
        };
        let next = next.map(|name| {
            let digest = resumed.map_or_else(|| digest(entry, kind), |(digest, _)| *digest);
            Blob::new(&payload::join(&[&digest, &name]))
        });
        let heirs = if from.is_none() { Heirs::read(entry.stored()) } else { Heirs::default() };
        let deadline_ms = entry.deadline_ms();
        let lives = Heirs::lives_of(entry.stored(), deadline_ms);
        let length = (kind == Kind::List && from.is_none()).then(|| list::length(entry.shown()));
        let last_unit = length.and_then(|length| list::names(entry.shown(), length - 1..length).pop());
        Some(Self { kind, from, next, deadline_ms, lives, heirs, last_unit, items, numbers })
    }

    pub fn units(&self) -> impl Iterator<Item = &Blob> {
        self.items.iter().map(|item| &item.unit).chain(self.numbers.iter().map(|number| &number.unit))
    }

    /// A final removal is a decision, which no backup from before it undoes.
    pub fn leave_out_sealed(&mut self, entry: &mut Entry) {
        self.items.retain(|item| !entry.is_member_sealed(&item.unit));
        self.numbers.retain(|number| !entry.is_member_sealed(&number.unit));
    }

    pub fn parse(bytes: &[u8]) -> Outcome<Self> {
        Self::decode(bytes).ok_or(Failure::new("ERR that is no reply of KEY.SAVED"))
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let page: Self = postcard::from_bytes(bytes).ok()?;
        let is_of_kind =
            |unit: &Blob| Kind::named(unit) == Some(page.kind) && (page.kind.is_collection() || unit.len() == 1);
        let is_right = |item: &Saved| {
            let has_right_part = match page.kind {
                Kind::Stock => false,
                Kind::Document => !number::is_number_name(&item.part),
                Kind::List => [ASSIGNMENT, list::REPLACEMENT].contains(&&*item.part),
                _ => item.part.is_empty() || stream::saved::is_claim(item),
            };
            is_of_kind(&item.unit) && has_right_part
        };
        let is_right_number = |number: &SavedNumber| {
            let is_whole_unit =
                matches!(page.kind, Kind::String | Kind::Hash | Kind::Ranked) && number.place.is_empty();
            is_of_kind(&number.unit) && (is_whole_unit || page.kind == Kind::Document)
        };
        let is_right = page.items.iter().all(is_right)
            && page.numbers.iter().all(is_right_number)
            && page.last_unit.iter().all(is_of_kind);
        (is_right && (page.from.is_some() || page.items.len() + page.numbers.len() > 0)).then_some(page)
    }
}

/// Tells the pages of one state of a key from those of another.
fn digest(entry: &mut Entry, kind: Kind) -> [u8; 8] {
    let mut digest = Xxh3Default::new();
    for_each_unit(entry, &[kind.tag()], |unit| {
        digest.update(&unit.name);
        unit.parts.iter().flat_map(|part| &part.versions).for_each(|it| digest.update(&payload::encode(&it.dot)));
    });
    digest.digest().to_be_bytes()
}

mod by_tag {
    use serde::de::Error;
    use serde::{Deserialize, Deserializer, Serializer};

    use crate::kind::Kind;

    pub fn serialize<S: Serializer>(kind: &Kind, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_u8(kind.tag())
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Kind, D::Error> {
        Kind::named(&[u8::deserialize(deserializer)?]).ok_or_else(|| D::Error::custom("no type has this tag"))
    }
}
