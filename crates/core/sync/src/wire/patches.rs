//! The messages by which a batch's values cross as differences from the receiver's own.
//!
//! The sender asks about the units of a batch that it has made. The receiver answers with a signature of its largest
//! payload in each, and keeps those payloads. In the batch, a patched version has only its given bytes as its payload.

use std::io::Cursor as Reader;

use bytes::Bytes;
use cellmesh_crdt::{Blob, Version};
use serde::{Deserialize, Serialize};

use super::column::{Column, Cursor};
use super::meter::UNPACKED_BYTES_MAX;
use super::short_list;
use super::{Malformed, Parcel};
use crate::difference::{self, Matcher, Run, Signature};

/// A question names no more units, nor one whose key and name are longer.
pub(crate) const ASKED_UNITS_MAX: usize = 4096;
pub(crate) const ASKED_NAME_BYTES_MAX: usize = 500;

/// Which of these units do you have a version of?
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Question {
    /// The number of the batch that they are in.
    pub batch: u64,
    /// Whether that batch waits for the answer. If not, the sender only wants to know whether it should have.
    pub is_awaited: bool,
    packed_units: Bytes,
}

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Answer {
    pub seed: u32,
    /// In the question's order, or none at all if the receiver has none of the units.
    #[serde(deserialize_with = "short_list")]
    pub signatures: Vec<Signature>,
}

#[derive(Serialize, Deserialize)]
struct Units(#[serde(deserialize_with = "short_list")] Vec<(Blob, Blob)>);

impl Question {
    /// Each unit is a key and a name.
    pub fn new(batch: u64, is_awaited: bool, units: Vec<(Blob, Blob)>) -> Self {
        let mut column = Column::default();
        column.put(&Units(units));
        let packed = zstd::bulk::compress(&column.0, 0).expect("compressing in memory fails only when memory does");
        Self { batch, is_awaited, packed_units: packed.into() }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of::<Self>() + self.packed_units.len()
    }

    pub fn units(&self) -> Result<Vec<(Blob, Blob)>, Malformed> {
        let bytes = zstd::bulk::decompress(&self.packed_units, ASKED_UNITS_MAX * (ASKED_NAME_BYTES_MAX + 12));
        let Units(units) = Cursor(&bytes.map_err(|_| Malformed("a question does not decompress"))?).get()?;
        (units.len() <= ASKED_UNITS_MAX).then_some(units).ok_or(Malformed("a question is too long"))
    }
}

/// Makes one version's payload of its given bytes and a basis.
#[derive(Serialize, Deserialize)]
struct Patch {
    /// How many of the batch's versions, and of the question's units, lie between the last patch's and this one's.
    skipped: (usize, usize),
    #[serde(deserialize_with = "short_list")]
    runs: Vec<Run>,
}

/// A batch's patches, in the order of its versions.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Patches {
    #[serde(deserialize_with = "short_list")]
    patches: Vec<Patch>,
    #[serde(skip)]
    checksums: Vec<u8>,
}

/// Each version of a batch, with the index of its frame.
fn versions(parcels: &mut [Parcel]) -> impl Iterator<Item = (usize, &mut Version)> {
    parcels.iter_mut().enumerate().flat_map(|(index, parcel)| {
        let parts = parcel.frame.keys.iter_mut().flat_map(|delta| &mut delta.units).flat_map(|unit| &mut unit.parts);
        parts.flat_map(|part| &mut part.versions).map(move |version| (index, version))
    })
}

/// A payload's runs and given bytes, if they save enough to pay for a patch.
pub(crate) fn diff(payload: &[u8], signature: Signature, seed: u32) -> Option<(Vec<Run>, Vec<u8>)> {
    let (runs, given) = Matcher::new(signature, seed).advance(payload, usize::MAX, usize::MAX);
    (given.len() < payload.len() / 8 * 7).then_some((runs, given))
}

impl Patches {
    /// Patches the versions that were asked about, given their places among the batch's. Returns the bytes saved too.
    pub fn make(parcels: &mut [Parcel], places: &[usize], Answer { seed, signatures }: Answer) -> (Self, usize) {
        let (mut all, mut saved_bytes, mut next) = (Self::default(), 0, (0, 0));
        let mut versions = versions(parcels).map(|(_, version)| version).enumerate();
        for (unit, (&place, signature)) in places.iter().zip(signatures).enumerate() {
            let Some((_, version)) = versions.find(|(other, _)| *other == place) else { break };
            version.expand();
            let Some((runs, given)) = diff(&version.payload, signature, seed) else { continue };
            all.patches.push(Patch { skipped: (place - next.0, unit - next.1), runs });
            all.checksums.extend(difference::checksum(&version.payload));
            saved_bytes += version.payload.len() - given.len();
            (version.payload, next) = (given.into(), (place + 1, unit + 1));
        }
        (all, saved_bytes)
    }

    /// They go before the batch's own columns.
    pub(super) fn into_columns(self) -> [Column; 2] {
        let mut head = Column::default();
        head.put(&self);
        [head, Column(self.checksums)]
    }

    pub(super) fn read(input: &mut Cursor) -> Result<Self, Malformed> {
        let Self { patches, .. } = input.get()?;
        Ok(Self { checksums: input.bytes(patches.len() * size_of::<u64>())?.to_vec(), patches })
    }

    /// Restores the payloads. Returns the frames in which one came out wrong, since a block matched falsely.
    pub fn apply(&self, parcels: &mut [Parcel], bases: &[Blob]) -> Result<Vec<usize>, Malformed> {
        let (mut versions, mut bases, mut wrong) = (versions(parcels), bases.iter(), Vec::new());
        let mut room_bytes = UNPACKED_BYTES_MAX as u64;
        for (Patch { skipped, runs }, checksum) in self.patches.iter().zip(self.checksums.chunks(size_of::<u64>())) {
            let found = versions.nth(skipped.0).zip(bases.nth(skipped.1));
            let ((frame, version), basis) = found.ok_or(Malformed("a patch has no version or no basis"))?;
            version.expand();
            let mut payload = Vec::with_capacity(basis.len() + version.payload.len());
            room_bytes -=
                difference::apply(runs, &version.payload, &mut Reader::new(&**basis), &mut payload, room_bytes)
                    .expect("copying in memory cannot fail");
            wrong.extend((difference::checksum(&payload) != checksum).then_some(frame));
            version.payload = payload.into();
        }
        Ok(wrong)
    }
}
