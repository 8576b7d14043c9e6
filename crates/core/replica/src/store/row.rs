//! Row values: units with their dots. Large payloads are stored apart, so that a sweep need not read them.
//!
//! A head row holds a small key whole, or else the number of units that the key is split into.

use cellmesh_crdt::{Actor, Blob, Dot, Part, Unit, Version};
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::actors::ActorTable;
use super::{Batch, Rows, Table, damaged, malformed, put, row_key, take};
use crate::StorageError;

const WHOLE: u8 = 0;
const SPLIT: u8 = 1;
/// In place of a part's number of versions: it has one, with no time, whose actor was cut out of the part's name at the
/// offset that follows. Counters name their runs so, and runs are most of all metadata.
const NAMED_BY_ACTOR: usize = 0;

pub(crate) type Units = SmallVec<[Unit; 1]>;

/// Which payloads the store holds apart from one row, by their ordinals. Those that stay are not written again.
pub(crate) type Fingerprints = Box<[Fingerprint]>;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Fingerprint {
    hash: u64,
    /// The payload's full length.
    pub bytes: usize,
}

impl Fingerprint {
    /// An item and a dot name one payload for ever.
    fn of(unit: &[u8], part: &[u8], dot: Dot, bytes: usize) -> Self {
        let names = xxh3_64_with_seed(part, xxh3_64_with_seed(unit, dot.actor.0));
        Self { hash: xxh3_64_with_seed(&dot.sequence.to_le_bytes(), names), bytes }
    }

    /// Whether this version is the one, with its payload *unread*. That is empty, as none that is stored apart is.
    pub fn is_unread(&self, unit: &[u8], part: &[u8], version: &Version) -> bool {
        version.payload.is_empty() && *self == Self::of(unit, part, version.dot, self.bytes)
    }
}

/// Where a payload that is stored apart belongs in its row's units.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Apart {
    pub ordinal: usize,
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
    /// Reads it into its version, perhaps squeezed.
    pub fn read(&self, rows: &dyn Rows, row: &[u8], version: &mut Version) -> Result<(), StorageError> {
        fill(version, self.bytes, rows.get(Table::Payloads, &row_key::payload(row, self.ordinal))?)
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
        let of = |apart: &Apart| {
            let Unit { name, parts } = &self.units[apart.unit];
            Fingerprint::of(name, &parts[apart.part].name, parts[apart.part].versions[apart.version].dot, apart.bytes)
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
        for ordinal in apart.len()..stored.len() {
            batch.set_payload(row_key::payload(row, ordinal), None);
        }
        *stored = apart.iter().map(|(fingerprint, _)| *fingerprint).collect();
        for (ordinal, (_, version)) in apart.into_iter().enumerate().filter(|(_, (_, version))| version.is_some()) {
            batch.set_payload(row_key::payload(row, ordinal), version);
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
                    put(value, &unit.name);
                    self.encode_parts(unit, stored, value, apart);
                }
            }
            Content::Unit(unit) => self.encode_parts(unit, stored, value, apart),
        }
    }

    /// A stand-in stays in its row, where a scan sees it, and has no fingerprint that its payload would have.
    fn belongs_apart(&self, version: &Version) -> bool {
        version.full_bytes() >= self.payload_apart_bytes_min && !version.is_lost()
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
        put(value, &unit.parts.len());
        for part in &unit.parts {
            let actor_at = actor_in_name(part);
            match actor_at {
                Some(at) => {
                    put(value, &(part.name.len() - size_of::<Actor>()));
                    value.extend(part.name[..at].iter().chain(&part.name[at + size_of::<Actor>()..]));
                    put(value, &(NAMED_BY_ACTOR, at));
                }
                None => put(value, &(&part.name, part.versions.len())),
            }
            for version @ Version { dot, time_ms, payload } in &part.versions {
                let here = stored.get(apart.len());
                let fingerprint = match here.filter(|here| here.is_unread(&unit.name, &part.name, version)) {
                    None if !self.belongs_apart(version) => None,
                    None => Some(Fingerprint::of(&unit.name, &part.name, *dot, version.full_bytes())),
                    unread => unread.copied(),
                };
                let size = fingerprint.map_or(payload.len() << 1, |it| it.bytes << 1 | 1);
                match (self.actors.index(dot.actor), actor_at) {
                    (actor, Some(_)) => put(value, &(actor, dot.sequence, size)),
                    (actor, None) => put(value, &(actor, dot.sequence, time_ms, size)),
                }
                match fingerprint {
                    Some(fingerprint) => {
                        apart.push((fingerprint, (here != Some(&fingerprint)).then(|| version.clone())))
                    }
                    None => value.extend_from_slice(payload),
                }
            }
        }
    }

    /// Whether a head row is that of a large key.
    pub fn is_split(head: &[u8]) -> bool {
        head.first() == Some(&SPLIT)
    }

    pub fn decode_head(&self, mut value: &[u8]) -> Result<Head, StorageError> {
        match take(&mut value)? {
            SPLIT => Ok(Head::Split { units: take(&mut value)? }),
            WHOLE => {
                let mut decoded = Decoded::default();
                while !value.is_empty() {
                    let name = take(&mut value)?;
                    self.decode_parts(name, &mut value, &mut decoded)?;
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

    pub fn decode_unit(&self, name: &[u8], mut value: &[u8]) -> Result<Decoded, StorageError> {
        let mut decoded = Decoded::default();
        self.decode_parts(name.into(), &mut value, &mut decoded)?;
        Ok(decoded)
    }

    /// Visits the dots in a row without decoding the rest. Returns its size, with the payloads that are stored apart.
    pub fn skim(
        is_head: bool,
        mut value: &[u8],
        actors: &[Actor],
        mut visit: impl FnMut(Dot),
    ) -> Result<usize, StorageError> {
        let (mut bytes, value) = (value.len(), &mut value);
        if is_head && take::<u8>(value)? == SPLIT {
            return Ok(bytes);
        }
        while !value.is_empty() {
            is_head.then(|| take::<&[u8]>(value)).transpose()?;
            for _ in 0..take::<usize>(value)? {
                let (_, versions): (&[u8], usize) = take(value)?;
                for _ in 0..versions.max(1) {
                    // The place of the actor in the name comes first, or else the time comes after the dot.
                    let (actor, sequence, size) = match take::<(u64, u64, u64, usize)>(value)? {
                        (_, actor, sequence, size) if versions == NAMED_BY_ACTOR => (actor, sequence, size),
                        (actor, sequence, _, size) => (actor, sequence, size),
                    };
                    let actor = *actors.get(actor as usize).ok_or_else(|| malformed("a dot names an unknown actor"))?;
                    visit(Dot { actor, sequence });
                    match size & 1 {
                        1 => bytes += size >> 1,
                        _ => _ = value.split_off(..size >> 1).ok_or_else(|| malformed("a row is cut short"))?,
                    }
                }
            }
        }
        Ok(bytes)
    }

    fn decode_parts(&self, name: Blob, value: &mut &[u8], decoded: &mut Decoded) -> Result<(), StorageError> {
        let mut unit = Unit::named(name);
        for part_index in 0..take(value)? {
            let mut part = Part { name: take(value)?, versions: SmallVec::new() };
            let versions: usize = take(value)?;
            let actor_at: Option<usize> = (versions == NAMED_BY_ACTOR).then(|| take(value)).transpose()?;
            for version in 0..versions.max(1) {
                let (actor, sequence): (usize, u64) = take(value)?;
                let dot = Dot { actor: self.actors.actor(actor)?, sequence };
                let (time_ms, size): (u64, usize) = if actor_at.is_some() { (0, take(value)?) } else { take(value)? };
                if let Some(at) = actor_at {
                    let (start, end) =
                        part.name.split_at_checked(at).ok_or_else(|| malformed("a name is cut short"))?;
                    let mut name = SmallVec::<[u8; 64]>::from_slice(start);
                    name.extend_from_slice(&dot.actor.0.to_be_bytes());
                    name.extend_from_slice(end);
                    part.name = Blob::new(&name);
                }
                let bytes = size >> 1;
                let payload = if size & 1 == 1 {
                    let (ordinal, unit) = (decoded.apart.len(), decoded.units.len());
                    decoded.apart.push(Apart { ordinal, unit, part: part_index, version, bytes });
                    Blob::default()
                } else {
                    value.split_off(..bytes).ok_or_else(|| malformed("a row is cut short"))?.into()
                };
                part.versions.push(Version { dot, time_ms, payload });
            }
            unit.parts.push(part);
        }
        decoded.units.push(unit);
        Ok(())
    }
}
