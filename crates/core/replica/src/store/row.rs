//! Row values: units with their dots. Large payloads are stored apart, so that a sweep need not read them.
//!
//! A head row holds a small key whole, or else the number of units that the key is split into.

pub(crate) mod raw;
pub(crate) mod splice;

use cellmesh_crdt::{Actor, Blob, Dot, Part, Unit, Version, Versions};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(crate) use self::raw::Place;
use self::raw::{NAMED_BY_ACTOR, RawPayload, RawVersion, RowReader, put_count, put_name, put_number};
use super::actors::{ActorTable, Actors};
use super::{Batch, Rows, Table, damaged, malformed, put, take};
use crate::StorageError;

const WHOLE: u8 = 0;
const SPLIT: u8 = 1;

pub(crate) type Units = SmallVec<[Unit; 1]>;

/// Which payloads the store holds apart from one row, by their ordinals. Those that stay are not written again.
pub(crate) type Fingerprints = Box<[Fingerprint]>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fingerprint {
    hash: u64,
    /// The payload's full length.
    pub bytes: usize,
    pub place: Place,
}

impl Fingerprint {
    /// An item and a dot name one payload for ever.
    pub fn hash(unit: &[u8], part: &[u8], dot: Dot) -> u64 {
        let names = xxh3_64_with_seed(part, xxh3_64_with_seed(unit, dot.actor.0));
        xxh3_64_with_seed(&dot.sequence.to_le_bytes(), names)
    }

    /// Whether this version is the one, with its payload *unread*. That is empty, as none that is stored apart is.
    pub fn is_unread(&self, unit: &[u8], part: &[u8], version: &Version) -> bool {
        version.payload.is_empty() && self.hash == Self::hash(unit, part, version.dot)
    }
}

/// Where a payload that is stored apart belongs in its row's units.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Apart {
    pub place: Place,
    pub unit: usize,
    pub part: usize,
    pub version: usize,
    /// Its full length.
    pub bytes: usize,
}

/// Gives a version what the table of payloads has for it. It is left squeezed, if a frame may carry it so.
pub(crate) fn fill(version: &mut Version, full_bytes: usize, stored: Option<Blob>) -> Result<(), StorageError> {
    version.payload = stored.unwrap_or_default();
    if version.full_bytes() != full_bytes && version.stored_from() == Some(full_bytes) {
        version.expand_from_store();
    }
    (version.full_bytes() == full_bytes).then_some(()).ok_or_else(|| damaged("a large payload is missing"))
}

impl Apart {
    /// Its key in the table of payloads.
    pub fn row_key(&self, row: &[u8]) -> Vec<u8> {
        self.place.row_key(row)
    }

    /// Reads it into its version, perhaps squeezed.
    pub fn read(&self, rows: &dyn Rows, row: &[u8], version: &mut Version) -> Result<(), StorageError> {
        fill(version, self.bytes, rows.get(Table::Payloads, &self.row_key(row))?)
    }
}

/// A row's units. The payloads that are stored apart are unread, and others may be squeezed, until [`Decoded::complete`].
#[derive(Default)]
pub(crate) struct Decoded {
    pub units: Units,
    pub apart: Vec<Apart>,
}

impl Decoded {
    pub fn fingerprints(&self) -> Fingerprints {
        let of = |&Apart { place, unit, part, version, bytes }: &Apart| {
            let Unit { name, parts } = &self.units[unit];
            Fingerprint {
                hash: Fingerprint::hash(name, &parts[part].name, parts[part].versions[version].dot),
                bytes,
                place,
            }
        };
        self.apart.iter().map(of).collect()
    }

    pub fn complete(mut self, rows: &dyn Rows, row: &[u8]) -> Result<(Units, Fingerprints), StorageError> {
        for apart in &self.apart {
            apart.read(rows, row, &mut self.units[apart.unit].parts[apart.part].versions[apart.version])?;
        }
        self.units.iter_mut().for_each(Unit::expand);
        let fingerprints = self.fingerprints();
        Ok((self.units, fingerprints))
    }
}

/// A payload that belongs apart from a row that is being encoded. It is none if the store has it there already.
pub(crate) type Outlying = (Fingerprint, Option<Version>);

pub(crate) enum Head {
    Whole(Decoded),
    Split { units: u64 },
}

/// Where a part's name has the actor of its one version, if that has no time.
fn actor_in_name(part: &Part) -> Option<usize> {
    let [Version { dot, time_ms: 0, .. }] = part.versions[..] else { return None };
    part.name.windows(size_of::<Actor>()).rposition(|window| window == dot.actor.0.to_be_bytes())
}

/// What a row is to hold.
pub(crate) enum Content<'a> {
    Nothing,
    Whole(&'a [Unit]),
    Split { units: u64 },
    Unit(&'a Unit),
}

pub(crate) struct RowCodec {
    pub actors: ActorTable,
    pub payload_apart_bytes_min: usize,
}

impl RowCodec {
    /// Adds a row to the batch, with the changes to its payloads since `stored` was last brought up to date.
    pub fn write(&self, row: &[u8], content: &Content, stored: &mut Fingerprints, batch: &mut Batch) {
        let mut apart = Vec::new();
        match content {
            Content::Nothing => batch.set(Table::Items, row, None),
            _ => batch.put(Table::Items, row, |value| self.encode_over(content, stored, value, &mut apart)),
        }
        for (ordinal, old) in stored.iter().enumerate() {
            if apart.get(ordinal).is_none_or(|(new, _)| new.place != old.place) {
                batch.set_payload(old.place.row_key(row), None);
            }
        }
        *stored = apart.iter().map(|(fingerprint, _)| *fingerprint).collect();
        for (new, version) in apart.into_iter().filter(|(_, version)| version.is_some()) {
            batch.set_payload(new.place.row_key(row), version);
        }
    }

    /// Appends a row's value. Each payload that belongs apart is added to `apart`.
    pub fn encode(&self, content: &Content, value: &mut Vec<u8>, apart: &mut Vec<Outlying>) {
        self.encode_over(content, &[], value, apart);
    }

    /// The same for a row that has these payloads in the store. Any that are unread must [be in place](Self::are_in_place).
    fn encode_over(&self, content: &Content, stored: &[Fingerprint], value: &mut Vec<u8>, apart: &mut Vec<Outlying>) {
        match *content {
            Content::Nothing => {}
            Content::Split { units } => put(value, &(SPLIT, units)),
            Content::Whole(units) => {
                value.push(WHOLE);
                for unit in units {
                    put_name(value, &unit.name);
                    self.encode_parts(unit, stored, value, apart);
                }
            }
            Content::Unit(unit) => self.encode_parts(unit, stored, value, apart),
        }
    }

    /// A stand-in stays in its row, where a scan sees it, and has no fingerprint that its payload would have.
    pub fn belongs_apart(&self, version: &Version) -> bool {
        // The full length lies in the payload, which is seldom in the processor's cache.
        let is_large = |bytes: usize| bytes >= self.payload_apart_bytes_min;
        (is_large(version.payload.len()) || is_large(version.full_bytes())) && !version.is_lost()
    }

    /// Whether each unread payload would keep its ordinal, so that the row can be written without reading it.
    pub fn are_in_place(&self, units: &[Unit], stored: &[Fingerprint]) -> bool {
        let mut ordinal = 0;
        for (unit, part) in units.iter().flat_map(|unit| unit.parts.iter().map(move |part| (unit, part))) {
            for version in &part.versions {
                match stored.iter().position(|it| it.is_unread(&unit.name, &part.name, version)) {
                    Some(own) if own != ordinal => return false,
                    own => ordinal += usize::from(own.is_some() || self.belongs_apart(version)),
                }
            }
        }
        true
    }

    fn encode_parts(&self, unit: &Unit, stored: &[Fingerprint], value: &mut Vec<u8>, apart: &mut Vec<Outlying>) {
        put_count(value, unit.parts.len());
        let mut actors = self.actors.now();
        for part in &unit.parts {
            self.encode_part(part, &mut actors, value, |version| {
                let here = stored.get(apart.len());
                if !here.is_some_and(|it| it.is_unread(&unit.name, &part.name, version)) && !self.belongs_apart(version)
                {
                    return None;
                }
                let (hash, place) = (Fingerprint::hash(&unit.name, &part.name, version.dot), Place::at(apart.len()));
                let (fingerprint, _) = apart.push_mut(match here.filter(|here| here.hash == hash) {
                    Some(here) => (*here, None),
                    None => (Fingerprint { hash, bytes: version.full_bytes(), place }, Some(version.clone())),
                });
                Some((fingerprint.place, fingerprint.bytes))
            });
        }
    }

    /// `apart` gives the place and the full length of each payload that is stored apart.
    #[inline]
    fn encode_part(
        &self,
        part: &Part,
        actors: &mut Actors,
        value: &mut Vec<u8>,
        mut apart: impl FnMut(&Version) -> Option<(Place, usize)>,
    ) {
        let actor_at = actor_in_name(part);
        match actor_at {
            Some(at) => {
                put_count(value, part.name.len() - size_of::<Actor>());
                value.extend_from_slice(&part.name[..at]);
                value.extend_from_slice(&part.name[at + size_of::<Actor>()..]);
                put_count(value, NAMED_BY_ACTOR);
                put_count(value, at);
            }
            None => {
                put_name(value, &part.name);
                put_count(value, part.versions.len());
            }
        }
        for version @ Version { dot, time_ms, payload } in &part.versions {
            put_count(value, self.actors.index_by(actors, dot.actor));
            put_number(value, dot.sequence);
            if actor_at.is_none() {
                put_number(value, *time_ms);
            }
            apart(version)
                .map_or(RawPayload::Within(payload), |(place, bytes)| RawPayload::Apart(place, bytes))
                .put(value);
        }
    }

    /// Whether a head row is that of a large key.
    pub fn is_split(head: &[u8]) -> bool {
        head.first() == Some(&SPLIT)
    }

    /// Whether this may be the head row of a small key whose first unit has this name.
    #[inline]
    pub fn starts_with_unit(value: &[u8], name: &[u8]) -> bool {
        value.strip_prefix(&[WHOLE]).is_some_and(|units| RowReader::new(units).name() == Some(name))
    }

    pub fn decode_head(&self, mut value: &[u8]) -> Result<Head, StorageError> {
        match take(&mut value)? {
            SPLIT => Ok(Head::Split { units: take(&mut value)? }),
            WHOLE => {
                let (mut decoded, mut row) = (Decoded::default(), RowReader::new(value));
                while !row.rest.is_empty() {
                    row.name().and_then(|name| self.decode_parts(name, &mut row, &mut decoded)).ok_or_else(bad_row)?;
                }
                Ok(Head::Whole(decoded))
            }
            _ => Err(malformed("a head row is of an unknown kind")),
        }
    }

    /// The units in any row. `unit` is the name in its key, or none for a head row.
    pub fn decode(&self, unit: Option<&[u8]>, value: &[u8]) -> Result<Decoded, StorageError> {
        match unit {
            Some(name) => self.decode_unit(name, value),
            None => match self.decode_head(value)? {
                Head::Whole(decoded) => Ok(decoded),
                Head::Split { .. } => Ok(Decoded::default()),
            },
        }
    }

    pub fn decode_unit(&self, name: &[u8], value: &[u8]) -> Result<Decoded, StorageError> {
        let mut decoded = Decoded::default();
        self.decode_parts(name, &mut RowReader::new(value), &mut decoded).ok_or_else(bad_row)?;
        Ok(decoded)
    }

    /// Visits the dots in a row without decoding the rest. Returns its size, with the payloads that are stored apart.
    #[inline]
    pub fn skim(
        is_head: bool,
        value: &[u8],
        actors: &[Actor],
        mut visit: impl FnMut(Dot),
    ) -> Result<usize, StorageError> {
        let (mut bytes, mut row) = (value.len(), RowReader::new(value));
        let mut read = || {
            let is_split = is_head && row.count()? == usize::from(SPLIT);
            while !is_split && !row.rest.is_empty() {
                if is_head {
                    row.name()?;
                }
                for _ in 0..row.count()? {
                    let part = row.part()?;
                    for _ in 0..part.version_count {
                        let RawVersion { actor, sequence, payload, .. } = row.version(part)?;
                        visit(Dot { actor: *actors.get(actor)?, sequence });
                        bytes += if let RawPayload::Apart(_, bytes) = payload { bytes } else { 0 };
                    }
                }
            }
            Some(bytes)
        };
        read().ok_or_else(bad_row)
    }

    fn decode_parts(&self, name: &[u8], row: &mut RowReader, Decoded { units, apart }: &mut Decoded) -> Option<()> {
        let (actors, unit, mut buffer) = (self.actors.now(), units.len(), SmallVec::new());
        units.push(Unit::named(Blob::new(name)));
        let (parts, count) = (&mut units[unit].parts, row.count()?);
        parts.reserve_exact(count.min(row.rest.len()));
        for index in 0..count {
            let (part, mut versions) = (row.part()?, Versions::new());
            for version in 0..part.version_count {
                let RawVersion { actor, sequence, time_ms, payload } = row.version(part)?;
                let payload = match payload {
                    RawPayload::Within(bytes) => Blob::new(bytes),
                    RawPayload::Apart(place, bytes) => {
                        apart.push(Apart { place, unit, part: index, version, bytes });
                        Blob::default()
                    }
                };
                versions.push(Version { dot: Dot { actor: actors.actor(actor)?, sequence }, time_ms, payload });
            }
            parts.push(Part { name: Blob::new(part.full_name(versions[0].dot.actor, &mut buffer)), versions });
        }
        Some(())
    }
}

#[cold]
fn bad_row() -> StorageError {
    malformed("a row is cut short, or names an unknown actor")
}
