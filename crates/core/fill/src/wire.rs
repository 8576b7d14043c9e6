//! The messages of a fill, and their bytes.

use bytes::Bytes;
use cellmesh_crdt::{Actor, Closing, Knowledge, Packed, Span};
use cellmesh_replica::{Positions, Receipt};
use serde::{Deserialize, Serialize};

/// No chunk's rows unpack to more.
const ROWS_BYTES_MAX: u32 = 64 << 20;

/// Why a link must end.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("bad fill message: {0}")]
pub struct Malformed(pub(crate) String);

/// A taker numbers its requests on a link. Each replaces the last, whose answers it then ignores.
pub(crate) type Job = u64;

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum Message {
    ToGiver(Job, ToGiver),
    ToTaker(Job, ToTaker),
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToGiver {
    /// Cut this range into pieces, and send its receipts if there are any pieces.
    Survey { range: Positions, credit_bytes: usize },
    /// Send this piece, after the receipts of its range that I lack.
    Fetch {
        range: Positions,
        piece: Positions,
        #[serde(with = "Packed")]
        receipts_had: Knowledge,
        credit_bytes: usize,
    },
    /// You may send this much more.
    Credit(usize),
    /// Another giver has taken the piece over.
    Stop,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) enum ToTaker {
    Receipts {
        list: Vec<Receipt>,
        /// The writes whose receipts the giver may lack.
        #[serde(with = "Packed")]
        floor: Knowledge,
    },
    /// It ends a survey. Each piece comes with its size, and what none has is for frames.
    Pieces {
        pieces: Vec<(Positions, u64)>,
        #[serde(with = "Packed")]
        receipts_sent: Knowledge,
    },
    /// What the numbers in the rows stand for.
    Actors(Vec<Actor>),
    /// The payloads follow the message's encoding, so that they are not copied out of it.
    Rows {
        packed: Bytes,
        #[serde(skip)]
        payloads: Bytes,
    },
    /// It ends a piece.
    End(Box<Ending>),
    /// It ends a job that is better left to frames.
    Declined,
}

#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Ending {
    /// The snapshot's, over all of the range. Its receipts have been sent.
    #[serde(with = "Packed")]
    pub knowledge: Knowledge,
    pub closings: Vec<(Span, Closing)>,
    /// What the giver's journals have of the piece.
    pub marks: Bytes,
    /// How far the giver's own transactions go, since the piece may have a part of one.
    #[serde(with = "Packed")]
    pub transactions: Knowledge,
}

impl Message {
    pub fn encode(&self) -> Vec<u8> {
        postcard::to_stdvec(self).expect("a message is plain data")
    }

    pub fn decode(bytes: &Bytes) -> Result<Self, Malformed> {
        let (mut message, rest) = postcard::take_from_bytes(bytes).map_err(|error| Malformed(error.to_string()))?;
        if let Self::ToTaker(_, ToTaker::Rows { payloads, .. }) = &mut message {
            *payloads = bytes.slice_ref(rest);
        }
        Ok(message)
    }
}

pub(crate) fn pack(rows: &[u8]) -> Bytes {
    lz4::block::compress(rows, None, true).expect("a chunk is far below LZ4's limit").into()
}

pub(crate) fn unpack(packed: &[u8]) -> Result<Vec<u8>, Malformed> {
    let fits = packed.first_chunk().is_some_and(|size| u32::from_le_bytes(*size) <= ROWS_BYTES_MAX);
    let rows = fits.then(|| lz4::block::decompress(packed, None).ok()).flatten();
    rows.ok_or_else(|| Malformed("rows do not unpack".to_owned()))
}
