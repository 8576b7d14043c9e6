//! The messages by which a frame that is too large for a batch crosses in pieces.
//!
//! The sender offers it. The receiver answers with the signature of a basis: what arrived before a cut, or else its own
//! version of the unit. The frame's bytes then follow as their difference from that. Each piece counts as a batch, and
//! the frame is the one frame of the last.

use cellmesh_crdt::{Blob, Dot};
use serde::{Deserialize, Serialize};

use super::parts::{Run, Signature};
use super::{FrameCodec, Malformed, Parcel};

/// How many oversize frames may be under way on a link.
pub(crate) const OFFERS_MAX: usize = 16;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub id: u64,
    /// The frame's heaviest unit, and a write in it that the receiver lacks.
    pub key: Blob,
    pub unit: Blob,
    pub dot: Option<Dot>,
    /// The length of the frame's bytes, and its weight.
    pub bytes: usize,
    pub weight: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Response {
    pub seed: u32,
    pub signature: Signature,
}

/// Goes with a batch that holds the runs' given bytes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Piece {
    pub offer: u64,
    #[serde(deserialize_with = "super::short_list")]
    pub runs: Vec<Run>,
    pub then: Then,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Then {
    More,
    /// The frame is whole, and has this checksum.
    Done([u8; 8]),
    /// The sender has given it up.
    Withdrawn,
}

impl Parcel {
    /// Bytes that build on no stream, so that they are nearly the same on the next link.
    pub fn to_bytes(&self) -> Vec<u8> {
        let mut columns = FrameCodec::default().encode(std::slice::from_ref(self));
        // The last columns hold the payloads, which are not copied again.
        let [squeezed, mut bytes] = [(); 2].map(|()| columns.pop().unwrap_or_default().0);
        let head = Vec::from_iter(columns.into_iter().flat_map(|column| column.0));
        // The bytes are kept until they have crossed, and count by their length. So the buffer must not double.
        bytes.reserve_exact(head.len() + squeezed.len());
        bytes.extend(squeezed);
        bytes.splice(..0, head);
        bytes.shrink_to_fit();
        bytes
    }

    /// Reads what [`Self::to_bytes`] wrote for a frame of this weight.
    pub fn from_bytes(bytes: &[u8], weight: usize) -> Result<Self, Malformed> {
        let parcels = FrameCodec::default().decode_parts((bytes, &[]), weight)?;
        let [parcel] = <[_; 1]>::try_from(parcels).map_err(|_| Malformed("an offer was not for one frame"))?;
        Ok(parcel)
    }
}
