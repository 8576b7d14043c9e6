//! The encoding of structured payloads and part names.

use cellmesh_crdt::{Blob, Part, Version};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

/// Bytes under construction, which stay off the heap while they are short.
pub(crate) type Buffer = SmallVec<[u8; 64]>;

pub(crate) fn encode(value: &impl Serialize) -> Blob {
    match postcard::to_slice(value, &mut [0; 128]) {
        Ok(short) => Blob::new(short),
        Err(_) => Blob::new(&postcard::to_stdvec(value).expect("payloads are plain data")),
    }
}

/// A payload that does not decode reads as absent, and does so at every cell.
pub(crate) fn decode<'a, T: Deserialize<'a>>(version: &'a Version) -> Option<T> {
    postcard::from_bytes(&version.payload).ok()
}

/// The pieces, one after another.
pub(crate) fn join(pieces: &[&[u8]]) -> Buffer {
    let mut joined = Buffer::new();
    for piece in pieces {
        joined.extend_from_slice(piece);
    }
    joined
}

/// Those of the sorted parts whose names start with the prefix.
pub(crate) fn parts_under<'a>(parts: &'a [Part], prefix: &[u8]) -> &'a [Part] {
    // `memcmp` is very slow on an empty slice.
    if prefix.is_empty() {
        return parts;
    }
    let rest = &parts[parts.partition_point(|part| &*part.name < prefix)..];
    &rest[..rest.partition_point(|part| (*part.name).starts_with(prefix))]
}
