//! What `KEY.SAVED` gives and `KEY.REVIVE` takes: a page of a key, in its stored form.

use std::ops::ControlFlow;

use cellmesh_crdt::{Blob, Closing, Dot, Key, Unit, Version};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3Default;

use crate::entry::Entry;
use crate::expiry::{Heirs, Lives};
use crate::kind::{Kind, for_each_unit};
use crate::number::{self, Number, WHOLE_UNIT};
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
    pub items: Vec<Saved>,
}

/// One item that shows. A number's increments are part of its assignment.
#[derive(Serialize, Deserialize)]
pub(crate) struct Saved {
    pub unit: Blob,
    pub part: Blob,
    pub time_ms: u64,
    pub payload: Blob,
    /// Those that made it.
    pub writes: Vec<Dot>,
}

impl Saved {
    pub fn of(unit: &Unit, part: &[u8], version: &Version) -> Self {
        let Version { dot, time_ms, payload } = version.clone();
        Self { unit: unit.name.clone(), part: part.into(), time_ms, payload, writes: vec![dot] }
    }

    pub fn winner(unit: &Unit, part: &[u8]) -> Option<Self> {
        Some(Self::of(unit, part, value::winner(unit.versions(part))?))
    }

    /// A string, a field, a score, a member or an edge.
    fn value(unit: &Unit, closings: &[Closing]) -> Option<Self> {
        let (assigned, number) = (value::winner(unit.versions(ASSIGNMENT)), Number::read(unit, WHOLE_UNIT, closings));
        Some(Self {
            unit: unit.name.clone(),
            part: ASSIGNMENT.into(),
            time_ms: assigned.map_or(0, |version| version.time_ms),
            payload: value::plain(unit, closings)?,
            writes: assigned.into_iter().chain(number.counted().map(|(it, _)| it)).map(|it| it.dot).collect(),
        })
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
        let items = match kind {
            Kind::Stream => stream::saved::items(entry, &units, next.is_none()),
            Kind::Document => units.iter().flat_map(|unit| json::saved::items(unit, &closings)).collect(),
            Kind::List => units.iter().flat_map(elements).flatten().collect(),
            _ => units.iter().filter_map(|unit| Saved::value(unit, &closings)).collect(),
        };
        let next = next.map(|name| {
            let digest = resumed.map_or_else(|| digest(entry, kind), |(digest, _)| *digest);
            Blob::new(&payload::join(&[&digest, &name]))
        });
        let heirs = if from.is_none() { Heirs::read(entry.stored()) } else { Heirs::default() };
        let deadline_ms = entry.deadline_ms();
        Some(Self { kind, from, next, heirs, deadline_ms, lives: Heirs::lives_of(entry.stored(), deadline_ms), items })
    }

    pub fn parse(bytes: &[u8]) -> Option<Self> {
        let page: Self = postcard::from_bytes(bytes).ok()?;
        let is_right = |item: &Saved| {
            let is_of_kind = Kind::named(&item.unit) == Some(page.kind);
            let has_right_part = match page.kind {
                Kind::Stock => false,
                Kind::Document => !number::is_number_name(&item.part),
                Kind::List => [ASSIGNMENT, list::REPLACEMENT].contains(&&*item.part),
                _ => item.part.is_empty(),
            };
            is_of_kind && has_right_part && (page.kind.is_collection() || item.unit.len() == 1)
        };
        (page.items.iter().all(is_right) && (page.from.is_some() || !page.items.is_empty())).then_some(page)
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
